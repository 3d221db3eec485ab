//! Turns the transfer sections of deltas into entries, once their epochs are known to be complete.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;
use worldcut_protocol::archive::{Block, LayerId};
use worldcut_protocol::codec::{self, DecodeError};
use worldcut_protocol::ids::{Epoch, Generation};
use worldcut_protocol::lineage::{HistoryId, Lineage, SnapshotRef};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::transfers::{Batch, RecordId, RecordKeys, SectionHeader, Span};

use super::files::TARGET_FRAME_BYTES;

/// What one block has of its delta's transfer section.
#[derive(Clone)]
pub(super) struct Piece {
    pub history: HistoryId,
    pub layer: LayerId,
    index: u32,
    is_last: bool,
    pub bytes: SmallVec<[u8; 16]>,
}

impl Piece {
    /// Returns `None` for a base, and for the last block of a delta without the section.
    pub(super) fn from_block(history: HistoryId, block: &Block) -> Option<Self> {
        let Block { layer, index, is_last, .. } = *block;
        let section = block.read_transfers().ok()?;
        let bytes = SmallVec::from_slice(section.unwrap_or_default());
        let is_needed = layer.from != 0 && (section.is_some() || !is_last);
        is_needed.then_some(Self { history, layer, index, is_last, bytes })
    }
}

/// The newest snapshot that was known to be complete in a generation.
pub(super) type Completions = BTreeMap<(HistoryId, Generation), Epoch>;

/// A delta's whole section.
struct Section {
    history: HistoryId,
    layer: LayerId,
    header: SectionHeader,
    bytes: SmallVec<[u8; 16]>,
    header_length: usize,
}

impl Section {
    /// Returns whether the sorted `pieces` of one delta are all of them.
    fn has_all_pieces(pieces: &[Piece]) -> bool {
        pieces.last().is_some_and(|last| last.is_last && last.index as usize == pieces.len() - 1)
    }

    /// Joins the sorted `pieces` of one delta, unless some are missing.
    fn join(pieces: &mut [Piece]) -> Option<Self> {
        let has_all_pieces = Self::has_all_pieces(pieces);
        let (first, rest) = pieces.split_first_mut().filter(|_| has_all_pieces)?;
        let mut bytes = std::mem::take(&mut first.bytes);
        rest.iter().for_each(|piece| bytes.extend_from_slice(&piece.bytes));
        let mut records = &bytes[..];
        let header = codec::decode_next(&mut records).ok()?;
        let header_length = bytes.len() - records.len();
        Some(Self { history: first.history, layer: first.layer, header, bytes, header_length })
    }

    /// Appends the section's records to `entries`, in the encoding of [`worldcut_protocol::transfers::Entry`].
    fn push_entries(&self, entries: &mut Vec<u8>) -> Result<(), DecodeError> {
        let (mut rest, LayerId { shard, to: epoch, .. }) =
            (&self.bytes[self.header_length..], self.layer);
        let mut index = 0;
        while !rest.is_empty() {
            let start = rest;
            RecordKeys::decode_record(&mut rest)?;
            codec::encode_into(&(self.history, RecordId { epoch, shard, index }), entries);
            entries.extend_from_slice(&start[..start.len() - rest.len()]);
            index += 1;
        }
        Ok(())
    }
}

/// Returns the entries of the complete epochs in `pieces`, and the pieces of closed epochs whose delta lacks
/// others. It leaves only the pieces that may still complete. The rest are of abandoned epochs.
pub(super) fn extract_entries(
    pieces: &mut Vec<Piece>,
    (placement, complete): (&Placement, Epoch),
    completions: &mut Completions,
) -> (Vec<Batch>, Vec<Piece>) {
    let current = placement.lineage.get_current().id;
    let last_closed = complete.max(placement.first_epoch - 1);
    // By shard and then by epoch, so that a frame has few spans.
    let get_order = |it: &Piece| (it.history, it.layer.shard, it.layer.to, it.layer.from, it.index);
    pieces.sort_unstable_by_key(get_order);
    // A server repeats the delta of an open epoch for as long as the store reports a gap before it.
    pieces.dedup_by_key(|piece| get_order(piece));
    let mut closed = Vec::from_iter(pieces.extract_if(.., |piece| piece.layer.to <= last_closed));
    let is_same_layer =
        |left: &Piece, right: &Piece| (left.history, left.layer) == (right.history, right.layer);
    let sections = Vec::from_iter(closed.chunk_by_mut(is_same_layer).filter_map(Section::join));
    let partial = closed.chunk_by(is_same_layer).filter(|it| !Section::has_all_pieces(it));
    let partial = Vec::from_iter(partial.flatten().cloned());
    completions.insert((current, placement.generation), complete);
    for &(generation, SnapshotRef { history, epoch }) in &placement.generation_ends {
        let complete = completions.entry((history, generation)).or_default();
        *complete = epoch.max(*complete);
    }
    let epochs = (placement.base, placement.first_epoch);
    trace_ancestors(&sections, &placement.lineage, epochs, completions);

    let (mut batches, mut spans, mut entries) = (Vec::new(), Vec::<Span>::new(), Vec::new());
    for section @ &Section { history, layer, header, .. } in &sections {
        let is_complete = completions.get(&(history, header.generation)) >= Some(&layer.to);
        let found = placement.lineage.find_history(history).filter(|_| is_complete);
        let Some(first_epoch) = found.map(|history| history.first_epoch) else { continue };
        let length = entries.len();
        if let Err(error) = section.push_entries(&mut entries) {
            tracing::warn!(?layer, %error, "ignoring the transfer records of a delta");
            entries.truncate(length);
            continue;
        }
        // A delta from the base of a restore says nothing about the epochs that the restore abandoned.
        let first = first_epoch.max(if header.is_first { 0 } else { layer.from + 1 });
        match spans.last_mut() {
            Some(span)
                if (span.history, span.shard, span.last + 1) == (history, layer.shard, first) =>
            {
                span.last = layer.to;
            }
            _ => spans.push(Span { history, shard: layer.shard, first, last: layer.to }),
        }
        if entries.len() >= TARGET_FRAME_BYTES {
            let (spans, entries) = (std::mem::take(&mut spans), std::mem::take(&mut entries));
            batches.push(Batch { coverage: spans.into(), entries: entries.into() });
        }
    }
    batches.push(Batch { coverage: spans.into(), entries: entries.into() });
    (batches, partial)
}

/// Adds the ends of earlier generations to `completions`. A base was complete, the parent of a complete
/// epoch was too, and so was every earlier epoch of the same generation. `base` and `first_epoch` are
/// those of the current generation.
fn trace_ancestors(
    sections: &[Section],
    lineage: &Lineage,
    (base, first_epoch): (Epoch, Epoch),
    completions: &mut Completions,
) {
    let bases = lineage.list_histories().iter().map(|history| history.base);
    let bases = bases.chain([lineage.locate(base)]).map(|it| (it.history, it.epoch));
    let ends = lineage.list_histories().iter().filter_map(|it| Some((it.id, it.end?.1)));
    let mut snapshots = BTreeSet::from_iter(bases.chain(ends));
    // The sections that lead to the end of a history may have been extracted by an earlier job.
    for (history, (generation, epoch)) in
        lineage.list_histories().iter().filter_map(|it| Some((it.id, it.end?)))
    {
        let complete = completions.entry((history, generation)).or_default();
        *complete = epoch.max(*complete);
    }
    let earlier = sections.iter().filter(|section| section.layer.to < first_epoch);
    let mut earlier = Vec::from_iter(earlier);
    earlier.sort_by_key(|section| std::cmp::Reverse(section.layer.to));
    for &Section { history, layer, header, .. } in earlier {
        let complete = completions.entry((history, header.generation)).or_default();
        if layer.to <= *complete || snapshots.contains(&(history, layer.to)) {
            *complete = layer.to.max(*complete);
            snapshots.insert((lineage.locate(layer.from).history, layer.from));
        }
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::lineage::Restore;

    use super::*;

    #[test]
    fn the_last_generation_of_a_history_is_complete_up_to_its_end_without_any_section() {
        let (history, mut completions) = (HistoryId(1), Completions::new());
        let mut lineage = Lineage::new(history);
        lineage.add_restore(HistoryId(2), Restore { snapshot: 2, generation: 5, first_epoch: 100 });
        lineage.set_end(history, Some((4, 9)));
        trace_ancestors(&[], &lineage, (2, 100), &mut completions);
        assert_eq!(completions, [((history, 4), 9)].into());
    }
}
