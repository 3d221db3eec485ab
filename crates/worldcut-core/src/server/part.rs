//! Turns the journals and in-flight messages of one cut into layers, and audits what it writes.

use std::sync::Arc;

use worldcut_protocol::archive::{
    Block, Change, HotTags, LayerId, LayerWriter, MessageLog, Operation, Summary, Tail,
};
use worldcut_protocol::audit::Ledger;
use worldcut_protocol::codec::Slice;
use worldcut_protocol::columns::Column;
use worldcut_protocol::envelope::peek_shard;
use worldcut_protocol::ids::{Currency, Epoch, ShardId};
use worldcut_protocol::node::JobClass;
use worldcut_protocol::protocol::control::PartReport;
use worldcut_protocol::rows::{tag, visit_row_holdings};

use super::batch_list::BatchList;
use crate::world::{CUT_ROW_KEYS, Journal, JournalEntry};

/// Up to this size a part takes less time to encode than a thread takes to wake and answer.
const MAX_INLINE_BYTES: usize = 2 << 20;
const MAX_INLINE_CHANGES: usize = 4096;
/// This many changes to a column take as long as one to another row.
const WORDS_PER_CHANGE: usize = 8;
/// The memory of an entry in a ledger or in totals.
const TAIL_ENTRY_BYTES: usize = 64;
/// A shorter row is written whole.
const MIN_PATCHED_ROW_BYTES: usize = 64;

/// A shard as of one cut.
pub(super) struct ShardCut {
    pub shard: ShardId,
    pub parent: Epoch,
    pub journal: Arc<Journal>,
    /// Its ledger is outdated: the current one is the parent's with `ledger_changes`.
    pub summary: Summary,
    pub ledger_changes: Ledger,
}

/// A server's share of a snapshot, before it is encoded.
#[derive(Default)]
pub(super) struct OpenPart {
    pub epoch: Epoch,
    /// Sorted by shard.
    pub shards: Vec<ShardCut>,
    /// The in-flight log: the inbox at the cut, and the late arrivals.
    pub in_flight: BatchList,
    /// The shards that a handoff had yet to load at the cut. The part is not encoded without them.
    pub unloaded_shards: Vec<ShardId>,
}

pub(super) struct EncodedPart {
    pub report: PartReport,
    pub tails: Vec<(ShardId, Arc<Tail>)>,
    /// Empty for a new world's first cut, which is written as bases.
    pub blocks: Vec<Block>,
    pub changed_bytes: u64,
}

impl OpenPart {
    /// Returns whether the part has all of its shards, and with `sealed` all of its messages.
    pub(super) fn is_ready(&self, sealed: Epoch) -> bool {
        self.epoch <= sealed && self.unloaded_shards.is_empty()
    }

    /// A message costs as much as a change, and every part repeats the inbox's whole backlog. A tick
    /// thread that encoded those would have no time left to apply them (`journal/decisions/bursts.md`).
    /// Each layer also audits the ledger and the totals of its shard's tail in `parents`.
    pub(super) fn choose_job_class(&self, parents: &[Arc<Tail>]) -> JobClass {
        let journals = self.shards.iter().map(|cut| &cut.journal);
        let byte_count = journals.clone().map(|journal| journal.byte_count).sum::<usize>()
            + self.in_flight.get_byte_count();
        let change_count = journals.map(|journal| weigh_changes(journal)).sum::<usize>()
            + parents.iter().map(|parent| parent.count_entries()).sum::<usize>()
            + self.shards.iter().map(|cut| cut.ledger_changes.flows.len()).sum::<usize>()
            + self.in_flight.list_messages().take(MAX_INLINE_CHANGES + 1).count();
        match byte_count <= MAX_INLINE_BYTES && change_count <= MAX_INLINE_CHANGES {
            true => JobClass::Inline,
            false => JobClass::Urgent,
        }
    }

    /// `parents` has the tail of each shard's previous snapshot.
    pub(super) fn encode(self, parents: &[Arc<Tail>], hot_tags: &HotTags) -> EncodedPart {
        let capacity = 2 * self.in_flight.get_byte_count() / self.shards.len().max(1);
        let mut logs =
            Vec::from_iter(self.shards.iter().map(|_| MessageLog::with_capacity(capacity)));
        for message in self.in_flight.list_messages() {
            // A message for a foreign shard is left out, and the audit then reports it.
            let shard = peek_shard(message);
            if let Ok(index) = self.shards.binary_search_by_key(&shard, |cut| cut.shard) {
                logs[index].push_message(message);
            }
        }
        let report = PartReport { epoch: self.epoch, ..PartReport::default() };
        let mut part =
            EncodedPart { report, tails: Vec::new(), blocks: Vec::new(), changed_bytes: 0 };
        let mut writer = LayerWriter::new(LayerId { shard: ShardId(0), from: 0, to: self.epoch })
            .with_hot_tags(hot_tags);
        for ((cut, parent), in_flight) in self.shards.into_iter().zip(parents).zip(logs) {
            part.add_shard(&mut writer, cut, parent, in_flight);
        }
        part.report.byte_count = part.blocks.iter().map(|block| block.bytes.len() as u64).sum();
        part
    }
}

impl EncodedPart {
    fn add_shard(
        &mut self,
        writer: &mut LayerWriter,
        cut: ShardCut,
        parent: &Tail,
        in_flight: MessageLog,
    ) {
        let (mut held, mut ledger) = (parent.held.clone(), parent.summary.ledger.clone());
        if cut.ledger_changes != Ledger::default() {
            Arc::make_mut(&mut ledger).add_ledger(&cut.ledger_changes);
        }
        let layer = LayerId { shard: cut.shard, from: cut.parent, to: self.report.epoch };
        writer.start_layer(layer);
        let balances = cut.journal.get_column_entries(Column::Gold).iter();
        let differences = balances.map(|it| i128::from(it.after.0) - i128::from(it.before.0));
        held.add_amount(Currency::GOLD, differences.sum());
        for column in Column::ALL {
            let entries = cut.journal.get_column_entries(column).iter();
            for entry in entries.filter(|entry| entry.before != entry.after) {
                self.changed_bytes += column.measure_row(entry.after).unwrap_or(0) as u64;
                self.report.change_count += 1;
                if let Some(block) = writer.push_word(column, entry.object, entry.after) {
                    self.blocks.push(block);
                }
            }
        }
        for (entry, [before, after]) in cut.journal.list_patches() {
            if before != after {
                let operation = Operation::Patch { offset: entry.offset, bytes: Slice(after) };
                self.add_change(writer, Change { object: entry.object, key: entry.key, operation });
            }
        }
        for entry in cut.journal.get_row_entries() {
            let Some(operation) = describe_change(entry) else { continue };
            let JournalEntry { object, key, before, after } = entry;
            let before = before.as_ref().map_or(Ok(()), |row| {
                visit_row_holdings(*object, *key, row, &mut |holding| {
                    held.subtract_holding(holding)
                })
            });
            let after = after.as_ref().map_or(Ok(()), |row| {
                visit_row_holdings(*object, *key, row, &mut |holding| held.add_holding(holding))
            });
            before.and(after).expect("only the engine writes asset rows");
            self.add_change(writer, Change { object: *object, key: *key, operation });
        }
        let tail = Tail { summary: Summary { ledger, ..cut.summary }, held, in_flight };
        tail.add_to_audit(&mut self.report.audit).expect("only the engine writes envelopes");
        match layer.from {
            0 => drop(writer.finish(&tail)),
            _ => {
                let transfers = &cut.journal.transfers;
                writer.push_transfers(transfers.header, &transfers.bytes, &mut self.blocks);
                writer.finish_delta(&tail, parent, &mut self.blocks);
            }
        }
        self.tails.push((cut.shard, Arc::new(tail)));
    }

    #[inline]
    fn add_change(&mut self, writer: &mut LayerWriter, change: Change) {
        if let Operation::Put(bytes) | Operation::Patch { bytes, .. } = change.operation {
            self.changed_bytes += bytes.0.len() as u64;
        }
        // Cuts write that row themselves, so it would keep an idle world from pausing them.
        self.report.change_count += u64::from(!CUT_ROW_KEYS.contains(&change.key));
        self.blocks.extend(writer.push_change(&change));
    }
}

pub(super) fn estimate_tail_bytes(tail: &Tail) -> usize {
    tail.in_flight.get_byte_count() + tail.count_entries() * TAIL_ENTRY_BYTES
}

/// Returns the number of changes to ordinary rows that take as long to encode as `journal`.
fn weigh_changes(journal: &Journal) -> usize {
    let word_counts = Column::ALL.map(|column| journal.get_column_entries(column).len());
    journal.get_row_entries().len()
        + journal.list_patches().len()
        + word_counts.iter().sum::<usize>() / WORDS_PER_CHANGE
}

/// Returns the shortest operation that turns the entry's before-image into its after-image.
fn describe_change(entry: &JournalEntry) -> Option<Operation<'_>> {
    match (entry.before.as_deref(), entry.after.as_deref()) {
        (before, after) if before == after => None,
        (Some(before), Some(after))
            if (tag::FIRST_COMPONENT..=tag::LAST_COMPONENT).contains(&entry.key.tag)
                && before.len() == after.len()
                && after.len() >= MIN_PATCHED_ROW_BYTES =>
        {
            let range = find_changed_range(before, after);
            Some(match range.len() < after.len() / 2 {
                true => Operation::Patch { offset: range.start, bytes: Slice(&after[range]) },
                false => Operation::Put(Slice(after)),
            })
        }
        (_, Some(after)) => Some(Operation::Put(Slice(after))),
        (_, None) => Some(Operation::Remove),
    }
}

/// Returns the smallest range outside of which two different rows of one length are equal.
fn find_changed_range(before: &[u8], after: &[u8]) -> std::ops::Range<usize> {
    // Whole chunks compare with vector instructions; only the two at the edges go byte by byte.
    const CHUNK_BYTES: usize = 64;
    let chunks = || before.chunks(CHUNK_BYTES).zip(after.chunks(CHUNK_BYTES));
    let start = chunks().position(|(old, new)| old != new).unwrap_or(0) * CHUNK_BYTES;
    let end = (chunks().rposition(|(old, new)| old != new).unwrap_or(0) + 1) * CHUNK_BYTES;
    let mut changed = (start..end.min(after.len())).filter(|index| before[*index] != after[*index]);
    let first = changed.next().unwrap_or(start);
    first..changed.next_back().unwrap_or(first) + 1
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::rows::Holding;

    use super::*;

    #[test]
    fn a_backlog_of_small_messages_is_encoded_off_the_tick_thread() {
        let is_inline = |message_count| {
            let mut part = OpenPart { epoch: 1, ..OpenPart::default() };
            let mut batch = Vec::new();
            (0..message_count)
                .for_each(|_| worldcut_protocol::envelope::push_message(&mut batch, &[0; 16]));
            part.in_flight.push_batch(&batch);
            matches!(part.choose_job_class(&[]), JobClass::Inline)
        };
        assert_eq!([1_000, 10_000].map(is_inline), [true, false]);
    }

    #[test]
    fn a_large_ledger_is_encoded_off_the_tick_thread() {
        let is_inline = |currency_count| {
            let mut parent = Tail::default();
            let ledger = Arc::make_mut(&mut parent.summary.ledger);
            (0..currency_count)
                .for_each(|id| ledger.record_mint(Holding::Amount(Currency(id), 1), 0));
            let part = OpenPart { epoch: 1, ..OpenPart::default() };
            matches!(part.choose_job_class(&[Arc::new(parent)]), JobClass::Inline)
        };
        assert_eq!([10, 10_000].map(is_inline), [true, false]);
    }

    #[test]
    fn a_layer_omits_a_ledger_that_has_not_changed() {
        let mut parent = Tail::default();
        let ledger = Arc::make_mut(&mut parent.summary.ledger);
        (0..10_000).for_each(|id| ledger.record_mint(Holding::Amount(Currency(id), 1), 0));
        let (journal, summary, ledger_changes) = Default::default();
        let cut = ShardCut { shard: ShardId(0), parent: 1, journal, summary, ledger_changes };
        let part = OpenPart { epoch: 2, shards: vec![cut], ..OpenPart::default() };
        let byte_count = part.encode(&[Arc::new(parent)], &HotTags::default()).report.byte_count;
        assert!(byte_count < 1_000, "the layer repeats the ledger in {byte_count} bytes");
    }

    #[test]
    fn the_changed_range_is_exact_at_every_chunk_boundary() {
        let before = [0; 200];
        for first in 0..before.len() {
            for last in first..before.len() {
                let mut after = before;
                (after[first], after[last]) = (1, 1);
                assert_eq!(find_changed_range(&before, &after), first..last + 1);
            }
        }
    }
}
