//! Reads the transfer log as a tool does, and compares it with the snapshots.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::ids::{Currency, Epoch, ItemId, NodeId, ObjectId, Role};
use worldcut_protocol::lineage::SnapshotRef;
use worldcut_protocol::protocol::transfers::{KeyFilter, TransferReplyBody};
use worldcut_protocol::transfers::{
    Batch, Coverage, Entry, Key, Movement, Reader, list_complete_spans,
};

use crate::check::{Snapshot, Violation, ensure};
use crate::operator::OPERATOR;
use crate::simulation::Simulation;

const STORE_TIMEOUT: Duration = Duration::from_secs(3);
/// Longer than a store takes to open a segment again, once the read errors of its start have ended.
const REOPEN_TIMEOUT: Duration = Duration::from_secs(12);
/// How long a store may keep an unreadable file of the log, if other stores have every record.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(60);
const READ_STEP: Duration = Duration::from_millis(2);

/// What a reader has found in the transfer log.
pub struct TransferLog {
    batches: Vec<Batch>,
    pub missing: Coverage,
    /// The highest of `expired_epochs`.
    pub expired_epoch: Epoch,
    expired_epochs: BTreeMap<NodeId, Epoch>,
    /// See [`Reader::list_possible_sources`]. A follower passes `missing` only if there is none.
    pub possible_sources: Vec<NodeId>,
}

impl TransferLog {
    /// Returns the distinct entries, in the order of their ids.
    pub fn list_entries(&self) -> Vec<Entry<'_>> {
        let entries = self.batches.iter().flat_map(|batch| Entry::decode_all(&batch.entries));
        let mut entries = Vec::from_iter(entries.map(|it| it.expect("a store has decoded it").0));
        entries.sort_by_key(|entry| (entry.id, entry.history));
        entries.dedup();
        entries
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Asset {
    Currency(Currency),
    Item(ItemId),
}

/// The amount of each asset in each object. It has no zeros.
#[derive(Default, PartialEq)]
struct Holdings(BTreeMap<(ObjectId, Asset), i128>);

impl Holdings {
    fn from_snapshot(snapshot: &Snapshot) -> Self {
        let balances = snapshot.balances.iter().filter(|(_, amount)| **amount != 0);
        let balances =
            balances.map(|(&(object, it), amount)| ((object, Asset::Currency(it)), *amount));
        let items =
            snapshot.item_owners.iter().map(|(item, owner)| ((*owner, Asset::Item(*item)), 1));
        Self(balances.chain(items).collect())
    }

    fn apply_entry(&mut self, Entry { record, .. }: &Entry) {
        let amounts = record.amounts.iter().map(|(it, amount)| (Asset::Currency(*it), *amount));
        for (asset, amount) in amounts.chain(record.items.iter().map(|it| (Asset::Item(*it), 1))) {
            let total = self.0.entry((record.object, asset)).or_default();
            *total += record.movement.get_sign() * i128::from(amount);
            if *total == 0 {
                self.0.remove(&(record.object, asset));
            }
        }
    }
}

impl Simulation {
    /// Reads the log up to the newest snapshot: all of it, or the entries of `key`. With `source`, it
    /// ignores all other stores.
    pub fn read_transfers(
        &mut self,
        key: Option<Key>,
        source: Option<NodeId>,
    ) -> Result<TransferLog, Violation> {
        let (placement, complete) =
            (self.get_placement().clone(), self.get_newest_snapshot().epoch);
        let shards = Vec::from_iter(placement.topology.map.list_shards());
        let epochs = Coverage::from_ranges(
            list_complete_spans(&placement.lineage, complete),
            shards.into_iter(),
        );
        let reader =
            Reader::new(self.operator.start_node_query(), epochs, &placement, STORE_TIMEOUT);
        let mut reader =
            key.into_iter().fold(reader, |reader, key| reader.with_key(KeyFilter::new(key)));
        let (mut batches, mut sends, mut expired_epochs) =
            (Vec::new(), Vec::new(), BTreeMap::new());
        while reader.poll(self.get_time(), &mut sends).is_some() {
            for (store, message) in sends.drain(..) {
                match source.is_none_or(|source| source == store) {
                    true => self.cluster.send_message(OPERATOR, store, message),
                    false => reader.handle_refusal(store),
                }
            }
            self.run_for(READ_STEP)?;
            for (store, reply) in self.operator.transfer_replies.drain(..) {
                if let TransferReplyBody::Entries(excerpt) = &reply.body {
                    expired_epochs.insert(store, excerpt.expired_epoch);
                }
                batches.extend(reader.handle_reply(store, reply));
            }
        }
        let (missing, expired_epoch) = (reader.get_missing().clone(), reader.get_expired_epoch());
        let possible_sources = reader.list_possible_sources().collect();
        Ok(TransferLog { batches, missing, expired_epoch, expired_epochs, possible_sources })
    }

    /// Checks that the entries between each snapshot and its parent add up to their difference, also
    /// in abandoned histories, that both sides of each transfer agree, and that the indexes find the
    /// same entries. Epochs in a gap are skipped, so the caller decides whether the result may have one.
    /// A gap in disputed epochs counts only if a fault explains it, since a shard without records has one too.
    pub fn check_transfer_log(&mut self) -> Result<TransferLog, Violation> {
        let newest = self.get_newest_snapshot().epoch;
        let log = self.read_transfers(None, None)?;
        let entries = log.list_entries();
        let has_distinct_ids = entries.is_sorted_by(|a, b| (a.id, a.history) < (b.id, b.history));
        ensure!(has_distinct_ids, TransferLog, "two different entries have one id");
        let disputed = self.build_checked_disputed_coverage()?;
        let losses = &self.checker.transfer_losses;
        let missing =
            log.missing.subtract(&losses.list_unexcused_gaps(disputed, &log.expired_epochs));
        for snapshot in self.list_snapshots(0).take_while(|snapshot| snapshot.epoch <= newest) {
            self.check_difference(snapshot, &entries, &missing)?;
        }
        check_pairs(&entries, &missing)?;

        let keys = Vec::from_iter(entries.iter().flat_map(|entry| entry.record.list_keys()));
        let last_item = keys.iter().rfind(|key| matches!(key, Key::Item(_)));
        for &key in keys.first().into_iter().chain(last_item) {
            let has_key = |entry: &&Entry| entry.record.list_keys().any(|it| it == key);
            let found = self.read_transfers(Some(key), None)?;
            let actual = found.list_entries();
            let is_found = |entry @ Entry { history, id, .. }: &Entry| {
                actual.contains(entry) || found.missing.contains(*history, id.shard, id.epoch)
            };
            let omitted = entries.iter().filter(has_key).find(|entry| !is_found(entry));
            ensure!(omitted.is_none(), TransferLog, "the index of {key:?} omits {omitted:?}");
            let foreign = actual.iter().find(|entry| !has_key(entry));
            ensure!(foreign.is_none(), TransferLog, "the index of {key:?} has {foreign:?}");
        }
        Ok(log)
    }

    /// Runs [`Self::check_transfer_log`], and checks that the plan's faults explain each lasting gap.
    pub(crate) fn check_transfer_gaps(&mut self) -> Result<(), Violation> {
        let deadline = self.get_time() + REOPEN_TIMEOUT;
        loop {
            let log = self.check_transfer_log()?;
            let gaps = self.clip_to_origin(&log.missing);
            let gaps = gaps.subtract(&self.build_checked_disputed_coverage()?);
            if gaps.is_empty() {
                return self.check_transfer_repairs();
            }
            let gaps = self.checker.transfer_losses.list_unexcused_gaps(gaps, &log.expired_epochs);
            if gaps.is_empty() {
                return Ok(());
            }
            ensure!(self.get_time() < deadline, TransferLog, "the log lacks {gaps:?}");
            self.run_for(REOPEN_TIMEOUT / 4)?;
        }
    }

    /// Removes the epochs before the restore of a backup, which omits the log.
    fn clip_to_origin(&self, coverage: &Coverage) -> Coverage {
        let origin = self.cluster.origin.as_ref().map(|(origin, _)| origin.restore.first_epoch);
        coverage.clip(origin.unwrap_or(0)..=Epoch::MAX)
    }

    /// Returns the placement's disputed epochs, or fails if the checker has not seen such a dispute.
    fn build_checked_disputed_coverage(&self) -> Result<Coverage, Violation> {
        let placement = self.get_placement();
        self.checker.disputes.check_placement(placement, &self.checker.catalog)?;
        Ok(self.clip_to_origin(&placement.build_disputed_coverage()))
    }

    /// Checks that each store replaces its unreadable files. Only disputed epochs may be missing.
    fn check_transfer_repairs(&mut self) -> Result<(), Violation> {
        let deadline = self.get_time() + REPAIR_TIMEOUT;
        for store in Vec::from_iter(self.get_placement().topology.list_nodes(Role::Store)) {
            loop {
                let log = self.read_transfers(Some(Key::Object(ObjectId(0))), Some(store))?;
                let has_answered = log.expired_epochs.contains_key(&store);
                if !has_answered || !log.possible_sources.contains(&store) {
                    break;
                }
                let is_in_time = self.get_time() < deadline;
                ensure!(is_in_time, TransferLog, "{store} does not repair an unreadable file");
                self.run_for(REOPEN_TIMEOUT / 4)?;
            }
        }
        Ok(())
    }

    fn check_difference(
        &self,
        snapshot: &Snapshot,
        entries: &[Entry],
        missing: &Coverage,
    ) -> Result<(), Violation> {
        let (catalog, lineage) = (&self.checker.catalog, &self.get_placement().lineage);
        let parent = catalog.find_lineage(snapshot.epoch).ok();
        let Some(parent) = parent.and_then(|(_, parent)| catalog.get_snapshot(parent)) else {
            return Ok(());
        };
        let (first, last) = (parent.epoch + 1, lineage.locate(snapshot.epoch));
        let ranges = list_complete_spans(lineage, Epoch::MAX);
        let was_read = ranges.into_iter().any(|(_, epochs)| epochs.contains(&last.epoch));
        if !was_read || !missing.clip(first..=last.epoch).is_empty() {
            return Ok(());
        }
        let mut actual = Holdings::from_snapshot(parent);
        let later = entries[entries.partition_point(|entry| entry.id.epoch < first)..].iter();
        for entry in later.take_while(|entry| entry.id.epoch <= last.epoch) {
            let epoch = SnapshotRef { history: entry.history, epoch: entry.id.epoch };
            if self.get_placement().is_ancestor(epoch, last) {
                actual.apply_entry(entry);
            }
        }
        let expected = Holdings::from_snapshot(snapshot);
        let [actual, expected] = [&actual, &expected].map(|it| BTreeSet::from_iter(&it.0));
        ensure!(
            actual == expected,
            TransferLog,
            "snapshot {} and the records lead to {:?}, but snapshot {} has {:?}",
            parent.epoch,
            &actual - &expected,
            last.epoch,
            &expected - &actual
        );
        Ok(())
    }
}

/// Checks that each receipt has the assets and the cause of its send. That exists, or is in `missing`.
fn check_pairs(entries: &[Entry], missing: &Coverage) -> Result<(), Violation> {
    let sends =
        BTreeMap::from_iter(entries.iter().filter_map(|entry| match entry.record.movement {
            Movement::Send { transfer, .. } => Some((transfer, &entry.record)),
            _ => None,
        }));
    for Entry { record, .. } in entries {
        let Movement::Receive { source: Some((transfer, sender)), .. } = record.movement else {
            continue;
        };
        let is_missing = missing.list_spans().any(|span| {
            span.shard == transfer.shard && (span.first..=span.last).contains(&transfer.epoch)
        });
        let is_same = sends.get(&transfer).map_or(is_missing, |send| {
            (send.object, send.cause, send.handler) == (sender, record.cause, record.handler)
                && (&send.amounts, &send.items) == (&record.amounts, &record.items)
        });
        ensure!(is_same, TransferLog, "{record:?} differs from {:?}", sends.get(&transfer));
    }
    Ok(())
}
