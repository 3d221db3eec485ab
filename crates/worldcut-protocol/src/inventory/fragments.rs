//! The layers to which a store has no path. Repairs can join those of several stores.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::EpochSet;
use crate::ids::Epoch;

/// How many of its newest epochs a store offers as the origins of a repair. It exceeds the open
/// epochs that a rollback can abandon.
pub const REPAIR_ORIGIN_COUNT: usize = 32;

/// Layers of one shard, of which each but the first applies to the previous epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fragment {
    /// The epochs to which the first layer applies.
    pub origins: EpochSet,
    /// The epochs at which the layers end.
    pub epochs: RangeInclusive<Epoch>,
}

impl Fragment {
    /// Lists the epochs up to `limit` to which the layers lead from one of `origins`.
    fn list_reachable(&self, origins: &BTreeSet<Epoch>, limit: Epoch) -> RangeInclusive<Epoch> {
        let first = match origins.iter().any(|origin| self.origins.contains(*origin)) {
            true => *self.epochs.start(),
            false => origins.range(self.epochs.start()..).next().map_or(Epoch::MAX, |it| it + 1),
        };
        first..=limit.min(*self.epochs.end())
    }
}

/// Returns whether a series of repairs leads to `target`, given the `whole` epochs and the
/// `fragments` that the stores have of one shard.
pub fn can_join_fragments<'a>(
    whole: impl Iterator<Item = &'a EpochSet>,
    fragments: &[&Fragment],
    target: Epoch,
) -> bool {
    if !fragments.iter().any(|fragment| fragment.epochs.contains(&target)) {
        return false;
    }
    let newest = whole.flat_map(|epochs| epochs.list_descending(target).take(REPAIR_ORIGIN_COUNT));
    let (mut origins, mut previous) = (BTreeSet::from_iter(newest), BTreeSet::new());
    while origins != previous {
        previous.clone_from(&origins);
        for fragment in fragments {
            while origins.len() > REPAIR_ORIGIN_COUNT {
                origins.pop_first();
            }
            let reachable = fragment.list_reachable(&origins, target);
            origins.extend(reachable.rev().take(REPAIR_ORIGIN_COUNT));
        }
    }
    origins.contains(&target)
}
