//! Reads all records in the order of their epochs, a window of epochs at a time.
//!
//! It pins nothing, and within one history it talks only to stores, which keep no state for it. A slow
//! consumer therefore costs the cluster nothing; it learns of whatever has expired meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};
use worldcut_protocol::ids::{Epoch, NodeId, Role, ShardId};
use worldcut_protocol::lineage::{HistoryId, MAX_EPOCH_LAG, SnapshotRef, WorldId};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::ClusterState;
use worldcut_protocol::protocol::transfers::{Query, TransferReplyBody, TransferRequest};
use worldcut_protocol::transfers::{
    Coverage, Entry, EpochRange, Reader, list_complete_spans, list_possible_spans,
};

use super::record::is_revoked;
use super::window::{Part, Window};
use super::{STORE_TIMEOUT, TransferGap, TransferRecord, run_reader};
use crate::admin::AdminClient;
use crate::admin::connection::Incoming;

/// The time between two requests for the newest snapshot.
const POLL_PERIOD: Duration = Duration::from_millis(250);
/// If no store has answered for this long, the addresses may be outdated.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a cursor may be ahead of the leader's newest snapshot, as it is briefly after an election.
const CURSOR_LEAD_TIMEOUT: Duration = Duration::from_secs(3);
const HEAD_TIMEOUT: Duration = Duration::from_millis(500);

/// The records of `history` after `after_epoch` are revoked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Revocation {
    history: HistoryId,
    after_epoch: Epoch,
}

/// What a consumer has received.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct FeedCursor {
    world: Option<WorldId>,
    /// The last epoch of each history.
    epochs: BTreeMap<HistoryId, Epoch>,
    revocations: Vec<Revocation>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    revoked_epochs: Vec<EpochRange>,
    /// The last known [`Placement::disputed_epochs`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    disputed_epochs: Vec<EpochRange>,
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(crate) enum FeedLine {
    Transfer(Box<TransferRecord>),
    Gap(TransferGap),
    /// It replaces the lists of any earlier line, since a restore can undo another.
    Restore {
        snapshot: Option<Epoch>,
        revocations: Vec<Revocation>,
        /// Disputed epochs whose records are revoked too.
        #[serde(skip_serializing_if = "Vec::is_empty")]
        revoked_epochs: Vec<EpochRange>,
    },
    Cursor {
        cursor: FeedCursor,
    },
}

impl FeedCursor {
    /// Returns a gap for each new range of disputed epochs that the cursor has entered. It may have read them
    /// from the branch that has no records of them.
    fn update_disputes(&mut self, placement: &Placement) -> Vec<FeedLine> {
        let known = std::mem::replace(&mut self.disputed_epochs, placement.disputed_epochs.clone());
        let ranges = self.disputed_epochs.iter().filter(|range| !known.contains(range));
        let gaps = ranges.filter_map(|&EpochRange { history, first_epoch, last_epoch }| {
            let last_epoch = last_epoch.min(*self.epochs.get(&history)?);
            let shards = placement.topology.map.list_shards().collect();
            let gap = TransferGap { history, first_epoch, last_epoch, shards, expired: false };
            (first_epoch <= last_epoch).then_some(FeedLine::Gap(gap))
        });
        gaps.collect()
    }

    /// Returns a line if the set of revoked epochs differs from that of the cursor.
    fn update_revocations(&mut self, placement: &Placement, complete: Epoch) -> Option<FeedLine> {
        let lineage = &placement.lineage;
        let mut last_epochs = self.epochs.clone();
        for (history, epochs) in list_complete_spans(lineage, complete) {
            let last_epoch = last_epochs.entry(history).or_default();
            *last_epoch = (*last_epoch).max(*epochs.end());
        }
        last_epochs
            .retain(|&history, &mut epoch| is_revoked(placement, SnapshotRef { history, epoch }));
        let revocations = Vec::from_iter(last_epochs.into_keys().map(|history| {
            let bases = lineage.list_histories().iter().map(|it| it.base);
            let surviving =
                bases.filter(|base| base.history == history && !is_revoked(placement, *base));
            Revocation { history, after_epoch: surviving.map(|base| base.epoch).max().unwrap_or(0) }
        }));
        let mut revoked_epochs = placement.disputed_epochs.clone();
        revoked_epochs.retain(|&EpochRange { history, first_epoch: epoch, .. }| {
            is_revoked(placement, SnapshotRef { history, epoch })
        });
        if (&self.revocations, &self.revoked_epochs) == (&revocations, &revoked_epochs) {
            return None;
        }
        (self.revocations, self.revoked_epochs) = (revocations.clone(), revoked_epochs.clone());
        let snapshot = lineage.find_last_restore().map(|restore| restore.base.epoch);
        Some(FeedLine::Restore { snapshot, revocations, revoked_epochs })
    }
}

pub(crate) struct TransferFeed {
    admin: AdminClient,
    placement: Arc<Placement>,
    complete: Epoch,
    /// It includes every line that has been returned, unless [`Self::is_within_epoch`].
    pub cursor: FeedCursor,
    window: Window,
    /// The next call of [`Self::set_admin`] prefers the addresses in `placement` to the directory's.
    prefers_known_addresses: bool,
    poll_count: usize,
    /// The leader has said that the world runs, since the last read of a window.
    is_world_running: bool,
    /// The last time at which a store has answered, or [`Self::set_admin`] was called.
    answer_time: Instant,
    /// The connection has addresses from the cluster directory, which may be older than `placement`.
    needs_topology: bool,
}

impl TransferFeed {
    pub(crate) async fn open(admin: &AdminClient, mut cursor: FeedCursor) -> Result<Self> {
        let newest = admin.open_snapshot(None).await?;
        let (placement, complete) = (newest.placement.clone(), newest.get_snapshot().id);
        if let Some((saved, world)) = cursor.world.zip(placement.world) {
            // A world from a backup has a new id, but keeps the histories. All worlds of format 1 have id 0.
            let mut histories = cursor.epochs.keys().filter(|id| **id != HistoryId::default());
            ensure!(
                saved == world || histories.any(|id| placement.lineage.find_history(*id).is_some()),
                "the cursor belongs to world {saved}, and this is world {world}"
            );
        }
        cursor.world = placement.world;
        let (admin, poll_count) = (admin.clone(), 0);
        let mut feed = Self {
            admin,
            placement,
            complete,
            cursor,
            window: Window::default(),
            prefers_known_addresses: false,
            poll_count,
            is_world_running: false,
            answer_time: Instant::now(),
            needs_topology: false,
        };
        let deadline = Instant::now() + CURSOR_LEAD_TIMEOUT;
        while let Some(epoch) = feed.find_future_epoch() {
            ensure!(
                Instant::now() < deadline,
                "the cursor is at epoch {epoch}, but the newest snapshot of its history is {}; \
                 continuing would skip the records between them",
                feed.complete
            );
            sleep(POLL_PERIOD).await;
            feed.refresh_from_leader().await;
        }
        Ok(feed)
    }

    /// Returns the cursor's epoch in the current history, if that has not completed.
    fn find_future_epoch(&self) -> Option<Epoch> {
        let epoch = self.cursor.epochs.get(&self.placement.lineage.get_current().id);
        epoch.copied().filter(|epoch| *epoch > self.complete)
    }

    /// Returns whether only some of the lines of the next epoch have been returned.
    pub(crate) fn is_within_epoch(&self) -> bool {
        self.window.is_within_epoch()
    }

    /// Returns whether no store has answered for [`SILENCE_TIMEOUT`].
    pub(crate) fn is_cluster_silent(&self) -> bool {
        self.answer_time.elapsed() >= SILENCE_TIMEOUT
    }

    /// Does not count `duration`, in which no store was asked, toward [`SILENCE_TIMEOUT`].
    pub(crate) fn extend_silence_timeout(&mut self, duration: Duration) {
        self.answer_time += duration;
    }

    /// Continues on the connections of `admin`, which may have other addresses and credentials. Either those
    /// addresses or the last placement's may be outdated, so successive calls prefer them in turn.
    pub(crate) fn set_admin(&mut self, admin: AdminClient) {
        let mut topologies = [self.placement.topology.clone(), admin.connection.get_topology()];
        topologies.rotate_left(self.prefers_known_addresses.into());
        self.prefers_known_addresses ^= true;
        let [fallback, preferred] = topologies;
        admin.connection.set_topology(Arc::unwrap_or_clone(fallback).union(&preferred).into());
        (self.admin, self.answer_time, self.needs_topology) = (admin, Instant::now(), true);
    }

    /// Returns the next lines, or `None` if the cursor has reached the newest known snapshot. It returns no
    /// line, and keeps the cursor, while any store may still supply missing records.
    pub(crate) async fn read_lines(&mut self) -> Result<Option<Vec<FeedLine>>> {
        let mut lines = self.cursor.update_disputes(&self.placement);
        lines.extend(self.cursor.update_revocations(&self.placement, self.complete));
        if !lines.is_empty() {
            return Ok(Some(lines));
        }
        let ranges = list_possible_spans(&self.placement.lineage, self.complete);
        let mut unread = ranges.map(|(history, epochs)| {
            let next_epoch = self.cursor.epochs.get(&history).map_or(0, |it| it.saturating_add(1));
            (history, next_epoch.max(*epochs.start()), *epochs.end())
        });
        let Some((history, first, end)) = unread.find(|(_, first, end)| first <= end) else {
            return Ok(None);
        };
        drop(unread);
        let shard_count = self.placement.topology.map.get_shard_count();
        let part = self.window.select_part(history, first..=end, shard_count);
        let lines = self.read_window(&part).await?;
        let is_finished = lines.is_some() && part.shards.end == shard_count;
        self.cursor.epochs.extend(is_finished.then_some((history, *part.epochs.end())));
        Ok(Some(lines.unwrap_or_default()))
    }

    /// Returns `None` if the caller must try again.
    async fn read_window(&mut self, part: &Part) -> Result<Option<Vec<FeedLine>>> {
        let (was_world_running, first) =
            (std::mem::take(&mut self.is_world_running), part.epochs.start());
        let shards = part.shards.clone().map(|index| ShardId(index as u16));
        let epochs = Coverage::from_ranges([(part.history, part.epochs.clone())], shards);
        let mut mailbox = self.admin.connection.open_mailbox();
        let mut reader = Reader::new(mailbox.id, epochs, &self.placement, STORE_TIMEOUT);
        let (mut batches, mut byte_count) = (Vec::new(), 0);
        run_reader(&self.admin.connection, &mut mailbox, &mut reader, |batch| {
            (byte_count, self.answer_time) = (byte_count + batch.entries.len(), Instant::now());
            batches.push(batch);
            Ok(!part.is_oversized(byte_count))
        })
        .await?;
        if part.is_oversized(byte_count) {
            self.window.shrink_below(part);
            return Ok(None);
        }
        // Each store expires records for space by itself, so only the answers of all prove a gap.
        let sources = Vec::from_iter(reader.list_possible_sources());
        if !sources.is_empty() {
            tracing::warn!(
                "waiting for {sources:?}, which may have records after epoch {first}, and are down, behind or cannot read a file"
            );
            sleep(4 * POLL_PERIOD).await;
            self.wait_for_snapshot().await;
            return Ok(None);
        }
        // Stores with old or empty disks answer too, while the world waits for the current disks. So only
        // a read that began while the world ran proves a gap.
        if !reader.is_missing_too_old() && !was_world_running {
            let status = self.admin.get_status().await;
            self.is_world_running = status.is_ok_and(|it| it.state == ClusterState::Running);
            if !self.is_world_running {
                tracing::warn!(
                    "no store has the records after epoch {first}; waiting until the world runs"
                );
                sleep(4 * POLL_PERIOD).await;
            }
            return Ok(None);
        }
        self.window.finish_part(part, byte_count);
        let entries = batches.iter().flat_map(|batch| Entry::decode_all(&batch.entries));
        let mut entries = entries.collect::<Result<Vec<_>, _>>()?;
        entries.sort_by_key(|(entry, _)| entry.id);
        let records = entries.iter().map(|(it, _)| TransferRecord::from_entry(it, &self.placement));
        let gaps = TransferGap::list_all(&reader).into_iter().map(FeedLine::Gap);
        Ok(Some(gaps.chain(records.map(|record| FeedLine::Transfer(record.into()))).collect()))
    }

    /// Waits a moment, and asks the next store for its newest complete snapshot.
    pub(crate) async fn wait_for_snapshot(&mut self) {
        sleep(POLL_PERIOD).await;
        let connection = &self.admin.connection;
        let stores: Vec<NodeId> = connection.get_topology().list_nodes(Role::Store).collect();
        self.poll_count += 1;
        let (store, mut mailbox) =
            (stores[self.poll_count % stores.len()], connection.open_mailbox());
        // A store omits its placement if that has the version in the query.
        let placement_version = if self.needs_topology { u64::MAX } else { self.placement.version };
        let query = Query::Head { placement_version };
        let request = TransferRequest { reader_id: mailbox.id, sequence: 0, min_epoch: 0, query };
        connection.send(store, Message::TransferRequest(request.into()));
        let deadline = Instant::now() + HEAD_TIMEOUT;
        let body = loop {
            match timeout_at(deadline, mailbox.receive()).await {
                Ok(Incoming::Transfers(_, reply)) => break reply.body,
                Ok(Incoming::Refusal(node)) if node != store => {}
                _ => return,
            }
        };
        (self.answer_time, self.prefers_known_addresses) = (Instant::now(), false);
        let TransferReplyBody::Head { placement, complete, .. } = body else { return };
        let get_order = |placement: &Placement| (placement.generation, placement.version);
        match placement {
            None if complete.abs_diff(self.complete) < MAX_EPOCH_LAG => {
                self.complete = self.complete.max(complete);
            }
            Some(new) if new.world != self.placement.world => {}
            Some(new) if get_order(&new) > get_order(&self.placement) => {
                connection.set_topology(new.topology.clone());
                (self.placement, self.complete, self.needs_topology) = (new, complete, false);
            }
            Some(new)
                if self.placement.lineage.find_history(new.lineage.get_current().id).is_some() =>
            {
                if get_order(&new) == get_order(&self.placement) {
                    connection.set_topology(new.topology.clone());
                    self.needs_topology = false;
                }
            }
            // A cold start from old disks uses generations and versions again, in a new history.
            _ => self.refresh_from_leader().await,
        }
    }

    /// Adopts the leader's placement and newest snapshot. After a failure the next poll tries again.
    async fn refresh_from_leader(&mut self) {
        if let Ok(newest) = self.admin.open_snapshot(None).await
            && newest.placement.world == self.placement.world
        {
            (self.placement, self.complete) = (newest.placement.clone(), newest.get_snapshot().id);
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};
    use worldcut_protocol::lineage::{Cause, History, Lineage};
    use worldcut_protocol::topology::{Machine, Topology, WorldMap};

    use super::*;

    /// Another branch has abandoned epochs 6 and 7 of history 1, which history 2 continues. An operator
    /// has then chosen the branch of snapshot `base_epoch`.
    fn build_forked_placement(base_epoch: Epoch) -> Placement {
        let mut lineage = Lineage::new(HistoryId(1));
        for (id, cause, base_epoch) in [(2, Cause::ColdStart, 7), (3, Cause::Fork, base_epoch)] {
            let (id, base, first_epoch) = (HistoryId(id), lineage.locate(base_epoch), 100 * id);
            lineage.add_history(History { id, cause, base, first_epoch, ..*lineage.get_current() });
        }
        let machines = vec![Machine { host: "localhost".into(), rack: 0 }];
        let topology = Topology::new(machines, WorldMap::new(1, 1), |_| 0);
        let disputed = EpochRange { history: HistoryId(1), first_epoch: 6, last_epoch: 7 };
        Placement {
            version: 1,
            generation: 9,
            base: base_epoch,
            first_epoch: 300,
            world: None,
            lineage,
            topology: topology.into(),
            members: BTreeMap::new(),
            shards: Vec::new(),
            groups: Vec::new(),
            handoff: None,
            later_handoffs: Vec::new(),
            pinned: Default::default(),
            quarantined: Default::default(),
            patch: None,
            lossless_generation: 0,
            generation_ends: Vec::new(),
            disputed_epochs: vec![disputed],
        }
    }

    #[test]
    fn disputed_epochs_are_revoked_while_the_world_continues_the_branch_that_abandoned_them() {
        let mut cursor = FeedCursor::default();
        let range = json!([{ "history": HistoryId(1), "first_epoch": 6, "last_epoch": 7 }]);
        for (base_epoch, expected) in [(30, range), (205, Value::Null)] {
            let placement = build_forked_placement(base_epoch);
            let line = json!(cursor.update_revocations(&placement, 300).unwrap());
            assert_eq!(line["revoked_epochs"], expected);
            assert!(cursor.update_revocations(&placement, 300).is_none());
        }
    }

    #[test]
    fn a_cursor_that_has_passed_disputed_epochs_gets_one_gap() {
        let placement = build_forked_placement(205);
        for (epoch, expected) in [(5, Value::Null), (6, json!(6)), (30, json!(7))] {
            let epochs = [(HistoryId(1), epoch)].into();
            let mut cursor = FeedCursor { epochs, ..FeedCursor::default() };
            assert_eq!(json!(cursor.update_disputes(&placement))[0]["last_epoch"], expected);
            assert!(cursor.update_disputes(&placement).is_empty());
        }
    }
}
