//! Adds up the servers' batch counts on their way across the grid. See [`Marker`].
//!
//! A router sums the counts of its host, and sends each column's share along its row. There the
//! row's shares are summed and sent along the column, where the sum of all rows goes to the servers.
//! If the row has no owner in that column, each receiver's share goes there unsummed, column first.
//! Either way a marker follows the route of its sender's batches, which therefore wait for no linger.
//! Every step is optional: if a sum never completes, the servers get their totals from the leader.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use serde::{Deserialize, Serialize};

use super::grid::{Grid, RouterIndex};
use crate::defect::{Defect, Defects};
use crate::ids::{Epoch, Generation, NodeId, Role};
use crate::placement::Placement;
use crate::protocol::control::{BatchCounts, MAX_OPEN_SNAPSHOTS};
use crate::protocol::marker::{Marker, ServerSet};

/// The owners that a sum must cover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Stage {
    Host,
    /// Those of this router's row. The receivers are those of one column.
    Row {
        column: usize,
    },
    Grid,
}

/// Where a complete sum goes.
pub(super) enum Output {
    Router(RouterIndex, Stage, Marker),
    Server(NodeId, Marker),
}

/// The indices of the servers that own shards in an epoch, for each router.
struct Owners(Vec<Vec<u32>>);

impl Owners {
    fn new(grid: &Grid, placement: &Placement, epoch: Epoch) -> Self {
        let mut owners = vec![Vec::new(); grid.list_routers().len()];
        for index in ServerSet::from_owners(placement, epoch).list_indices() {
            if let Some(home) = grid.find_home(NodeId::new(Role::Server, index)) {
                owners[home].push(index);
            }
        }
        Self(owners)
    }

    fn list_servers(
        &self,
        routers: impl Iterator<Item = RouterIndex>,
    ) -> impl Iterator<Item = u32> {
        routers.flat_map(|router| self.0[router].iter().copied())
    }
}

pub(super) struct Combiner {
    own_index: RouterIndex,
    generation: Generation,
    /// The owners up to `last_epoch` of a handoff, and after it.
    owners: [Owners; 2],
    last_epoch: Epoch,
    sums: BTreeMap<(Epoch, Stage), Marker>,
}

impl Combiner {
    /// Continues the sums of `previous` if it is of the same generation.
    pub(super) fn new(
        grid: &Grid,
        own_index: RouterIndex,
        placement: &Placement,
        previous: Option<Self>,
    ) -> Self {
        let previous = previous.filter(|previous| previous.generation == placement.generation);
        let handoff = placement.handoff.as_ref();
        Self {
            own_index,
            generation: placement.generation,
            owners: [0, Epoch::MAX].map(|epoch| Owners::new(grid, placement, epoch)),
            last_epoch: handoff.and_then(|handoff| handoff.last_epoch).unwrap_or(Epoch::MAX),
            sums: previous.map(|previous| previous.sums).unwrap_or_default(),
        }
    }

    fn get_owners(&self, epoch: Epoch) -> &Owners {
        &self.owners[usize::from(epoch > self.last_epoch)]
    }

    /// Returns the marker of one server, with a count for every owner.
    pub(super) fn build_marker(
        &self,
        server: NodeId,
        generation: Generation,
        sent: &BatchCounts,
    ) -> Marker {
        let owners = self.get_owners(sent.epoch).0.iter().flatten();
        let mut counts = Vec::from_iter(owners.map(|index| (*index, 0)));
        counts.sort_unstable();
        for (receiver, count) in sent.list_counts() {
            if let Ok(position) = counts.binary_search_by_key(&receiver, |it| it.0 as usize) {
                counts[position].1 = count;
            }
        }
        Marker {
            generation,
            epoch: sent.epoch,
            senders: ServerSet::from_iter([server.index]),
            counts,
        }
    }

    /// Adds `marker` to its sum, and returns the shares of that sum if it is now complete.
    pub(super) fn add_marker(
        &mut self,
        grid: &Grid,
        stage: Stage,
        marker: Marker,
        defects: Defects,
    ) -> Vec<Output> {
        let (epoch, own_index) = (marker.epoch, self.own_index);
        if marker.generation != self.generation {
            return Vec::new();
        }
        while let Some(oldest) = self.sums.first_entry()
            && oldest.key().0 + 2 * MAX_OPEN_SNAPSHOTS < epoch
        {
            oldest.remove();
        }
        let sender_count = match self.sums.entry((epoch, stage)) {
            Entry::Vacant(entry) => entry.insert(marker).senders.count_servers(),
            Entry::Occupied(mut entry) => {
                entry.get_mut().add_marker(&marker);
                entry.get().senders.count_servers()
            }
        };
        let owners = self.get_owners(epoch);
        let expected_count = match stage {
            Stage::Host => owners.0[own_index].len(),
            _ if defects.contains(Defect::SealPartialMarker) => 1,
            Stage::Row { .. } => owners.list_servers(grid.list_row(own_index)).count(),
            Stage::Grid => owners.0.iter().map(Vec::len).sum(),
        };
        if sender_count < expected_count {
            return Vec::new();
        }
        let sum = self.sums.remove(&(epoch, stage)).expect("it was just updated");
        self.divide_sum(grid, stage, &sum)
    }

    fn divide_sum(&self, grid: &Grid, stage: Stage, sum: &Marker) -> Vec<Output> {
        let owners = self.get_owners(sum.epoch);
        let has_owners = |router: &RouterIndex| !owners.0[*router].is_empty();
        let divide_column = |column| {
            Vec::from_iter(grid.list_column(column).filter_map(|router| {
                let share = sum.select_receivers(owners.0[router].iter().copied())?;
                Some(Output::Router(router, Stage::Grid, share))
            }))
        };
        match stage {
            Stage::Host => Vec::from_iter((0..grid.get_width()).flat_map(|column| {
                // A host without shards may be slow or gone, so the round must not depend on it.
                let Some(router) = grid.find_crossing(self.own_index, column).filter(has_owners)
                else {
                    return divide_column(column);
                };
                let share = sum.select_receivers(owners.list_servers(grid.list_column(column)));
                Vec::from_iter(
                    share.map(|share| Output::Router(router, Stage::Row { column }, share)),
                )
            })),
            Stage::Row { column } => divide_column(column),
            Stage::Grid => Vec::from_iter(owners.0[self.own_index].iter().filter_map(|index| {
                let server = NodeId::new(Role::Server, *index);
                Some(Output::Server(server, sum.select_receivers([*index].into_iter())?))
            })),
        }
    }
}
