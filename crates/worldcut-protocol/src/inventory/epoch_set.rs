//! A set of epochs that is small on the wire, since most of a store's epochs are consecutive.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::ids::Epoch;

/// The ranges are sorted, and neither overlap nor touch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EpochSet(Vec<RangeInclusive<Epoch>>);

impl EpochSet {
    /// Returns the highest epoch up to `limit`.
    pub fn find_newest(&self, limit: Epoch) -> Option<Epoch> {
        let count = self.0.partition_point(|range| *range.start() <= limit);
        self.0[..count].last().map(|range| limit.min(*range.end()))
    }

    pub fn contains(&self, epoch: Epoch) -> bool {
        self.find_newest(epoch) == Some(epoch)
    }

    /// Lists the epochs up to `limit`, newest first.
    pub fn list_descending(&self, limit: Epoch) -> impl Iterator<Item = Epoch> {
        self.0.iter().rev().flat_map(move |range| (*range.start()..=limit.min(*range.end())).rev())
    }

    pub fn iter(&self) -> impl Iterator<Item = Epoch> {
        self.0.iter().cloned().flatten()
    }
}

impl FromIterator<RangeInclusive<Epoch>> for EpochSet {
    fn from_iter<T: IntoIterator<Item = RangeInclusive<Epoch>>>(ranges: T) -> Self {
        let mut ranges = Vec::from_iter(ranges.into_iter().filter(|range| !range.is_empty()));
        ranges.sort_by_key(|range| *range.start());
        ranges.dedup_by(|next, previous| {
            let is_adjacent = *next.start() <= previous.end().saturating_add(1);
            if is_adjacent {
                *previous = *previous.start()..=*previous.end().max(next.end());
            }
            is_adjacent
        });
        Self(ranges)
    }
}

impl FromIterator<Epoch> for EpochSet {
    fn from_iter<T: IntoIterator<Item = Epoch>>(epochs: T) -> Self {
        epochs.into_iter().map(|epoch| epoch..=epoch).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_that_overlap_or_touch_become_one() {
        let set = EpochSet::from_iter([9..=9, 2..=6, 3..=4, 7..=7]);
        assert_eq!(set.0, [2..=7, 9..=9]);
        let newest = [1, 2, 8, 20].map(|limit| set.find_newest(limit));
        assert_eq!(newest, [None, Some(2), Some(7), Some(9)]);
    }
}
