//! Chooses how much of the log a feed holds in memory: several epochs, or some shards of one.

use std::ops::{Range, RangeInclusive};

use worldcut_protocol::ids::Epoch;
use worldcut_protocol::lineage::HistoryId;

/// A window grows while its entries are below the first size, and is read again as a smaller one if
/// they exceed the second.
const MIN_WINDOW_BYTES: usize = 2 << 20;
const MAX_WINDOW_BYTES: usize = 32 << 20;
const WINDOW_FACTOR: usize = 4;

/// What one read requests. It has several epochs only if it has every shard.
pub(super) struct Part {
    pub history: HistoryId,
    pub epochs: RangeInclusive<Epoch>,
    pub shards: Range<usize>,
    shard_count: usize,
}

impl Part {
    fn count_pairs(&self) -> usize {
        (self.epochs.end() - self.epochs.start() + 1) as usize * self.shards.len()
    }

    /// Returns whether entries of `byte_count` bytes must be read again in smaller parts.
    pub(super) fn is_oversized(&self, byte_count: usize) -> bool {
        byte_count > MAX_WINDOW_BYTES && self.count_pairs() > 1
    }
}

#[derive(Default)]
pub(super) struct Window {
    /// The most pairs of an epoch and a shard in a part, once a part has been read.
    pair_count: Option<usize>,
    /// The epoch of which only some shards have been read, and the index of its next shard.
    position: Option<(HistoryId, Epoch, usize)>,
}

impl Window {
    pub(super) fn is_within_epoch(&self) -> bool {
        self.position.is_some()
    }

    /// Returns the next part of the unread `epochs`.
    pub(super) fn select_part(
        &mut self,
        history: HistoryId,
        epochs: RangeInclusive<Epoch>,
        shard_count: usize,
    ) -> Part {
        let (first, pair_count) =
            (*epochs.start(), *self.pair_count.get_or_insert(1024 * shard_count));
        self.position.take_if(|position| (position.0, position.1) != (history, first));
        let first_shard = self.position.map_or(0, |position| position.2);
        let epoch_count = if first_shard == 0 { (pair_count / shard_count).max(1) } else { 1 };
        let last = (*epochs.end()).min(first.saturating_add(epoch_count as Epoch - 1));
        let shards = first_shard..shard_count.min(first_shard.saturating_add(pair_count));
        Part { history, epochs: first..=last, shards, shard_count }
    }

    pub(super) fn shrink_below(&mut self, part: &Part) {
        self.pair_count = Some(part.count_pairs().div_ceil(WINDOW_FACTOR));
    }

    /// Moves past `part`, whose entries have `byte_count` bytes.
    pub(super) fn finish_part(&mut self, part: &Part, byte_count: usize) {
        if byte_count < MIN_WINDOW_BYTES {
            self.pair_count =
                self.pair_count.max(Some(part.count_pairs().saturating_mul(WINDOW_FACTOR)));
        }
        let position = (part.history, *part.epochs.start(), part.shards.end);
        self.position = (part.shards.end < part.shard_count).then_some(position);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_epoch_is_read_once_and_in_order_in_parts_within_the_limit() {
        let (shard_count, last_epoch) = (50, 20);
        let count_bytes = |&(epoch, shard): &(Epoch, usize)| match epoch {
            7 | 8 if shard % 20 < 12 => MAX_WINDOW_BYTES / 3,
            _ => 1,
        };
        let (mut window, mut next_epoch, mut actual) = (Window::default(), 1, Vec::new());
        let list_pairs = |epochs: RangeInclusive<Epoch>, shards: Range<usize>| {
            Vec::from_iter(epochs.flat_map(|epoch| shards.clone().map(move |shard| (epoch, shard))))
        };
        while next_epoch <= last_epoch {
            let part =
                window.select_part(HistoryId::default(), next_epoch..=last_epoch, shard_count);
            let pairs = list_pairs(part.epochs.clone(), part.shards.clone());
            let byte_count = pairs.iter().map(count_bytes).sum();
            if part.is_oversized(byte_count) {
                window.shrink_below(&part);
                continue;
            }
            assert!(byte_count <= MAX_WINDOW_BYTES, "a part has {byte_count} bytes");
            window.finish_part(&part, byte_count);
            actual.extend(pairs);
            next_epoch = part.epochs.end() + u64::from(!window.is_within_epoch());
        }
        assert_eq!(actual, list_pairs(1..=last_epoch, 0..shard_count));
    }
}
