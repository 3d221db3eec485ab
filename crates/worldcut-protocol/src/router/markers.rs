//! Adds up the servers' batch counts on their way across the grid. See [`Marker`].
//!
//! A router sums the counts of its host, and sends each column's share along its row. There the
//! row's shares are summed and sent along the column, where the sum of all rows goes to the servers.
//! A receiver whose batches take another route, as around a slow host, gets its share unsummed.
//! Either way a marker follows the route of its sender's batches, which therefore wait for no linger.
//! Every step is optional: if a sum never completes, the servers get their totals from the leader.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::grid::{Grid, RouterIndex};
use super::routes::Routes;
use crate::defect::{Defect, Defects};
use crate::ids::{Epoch, Generation, NodeId, Role};
use crate::placement::Placement;
use crate::protocol::control::{BatchCounts, MAX_OPEN_SNAPSHOTS};
use crate::protocol::marker::{Marker, ServerSet};

/// The owners that a sum must cover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Stage {
    Host,
    /// Those of this router's row. The receivers are those of one column that the sender reaches
    /// through this router, and may be none.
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

/// The markers of one epoch and stage that have arrived.
#[derive(Default)]
struct Sums {
    senders: ServerSet,
    /// One for each list of receivers.
    markers: Vec<Marker>,
}

impl Sums {
    fn add_marker(&mut self, marker: Marker) {
        if !self.senders.add_disjoint(&marker.senders) {
            return;
        }
        match self.markers.iter_mut().find(|sum| sum.has_same_receivers(&marker)) {
            Some(sum) => sum.add_marker(&marker),
            None => self.markers.push(marker),
        }
    }
}

pub(super) struct Combiner {
    own_index: RouterIndex,
    generation: Generation,
    /// The owners up to `last_epoch` of a handoff, and after it.
    owners: [Owners; 2],
    last_epoch: Epoch,
    sums: BTreeMap<(Epoch, Stage), Sums>,
    /// Most of the row avoided this router in the last epoch, so its own shares wait for no sum.
    is_bypassed: bool,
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
            is_bypassed: previous.as_ref().is_some_and(|previous| previous.is_bypassed),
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
        (grid, routes): (&Grid, &Routes),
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
        let sums = self.sums.entry((epoch, stage)).or_default();
        sums.add_marker(marker);
        let sender_count = sums.senders.count_servers();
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
        let sums = self.sums.remove(&(epoch, stage)).expect("it was just updated").markers;
        if let Stage::Row { .. } = stage {
            let empty_sum = sums.iter().find(|sum| sum.counts.is_empty());
            let bypassing_count = empty_sum.map_or(0, |sum| sum.senders.count_servers());
            self.is_bypassed = 2 * bypassing_count > sender_count;
        }
        sums.iter().flat_map(|sum| self.divide_sum((grid, routes), stage, sum)).collect()
    }

    fn divide_sum(
        &self,
        (grid, routes): (&Grid, &Routes),
        stage: Stage,
        sum: &Marker,
    ) -> Vec<Output> {
        let owners = self.get_owners(sum.epoch);
        let select_share = |router: RouterIndex| {
            let share = sum.select_receivers(owners.0[router].iter().copied())?;
            Some(Output::Router(router, Stage::Grid, share))
        };
        match stage {
            Stage::Host => Vec::from_iter((0..grid.get_width()).flat_map(|column| {
                // A host without shards may be slow or gone, so the round must not depend on it.
                let crossing = grid.find_crossing(self.own_index, column);
                let crossing = crossing.filter(|router| !owners.0[*router].is_empty());
                let (summed, unsummed): (Vec<_>, Vec<_>) =
                    grid.list_column(column).partition(|router| match crossing {
                        Some(crossing) if crossing == *router => false,
                        Some(crossing) if crossing == self.own_index => !self.is_bypassed,
                        _ => crossing.is_some() && routes.find_next_hop(*router, 0) == crossing,
                    });
                let row_share = crossing.map(|crossing| {
                    let share = sum.select_receivers(owners.list_servers(summed.into_iter()));
                    let share = share.unwrap_or_else(|| sum.select_no_receivers());
                    Output::Router(crossing, Stage::Row { column }, share)
                });
                unsummed.into_iter().filter_map(select_share).chain(row_share)
            })),
            Stage::Row { column } => grid.list_column(column).filter_map(select_share).collect(),
            Stage::Grid => Vec::from_iter(owners.0[self.own_index].iter().filter_map(|index| {
                let server = NodeId::new(Role::Server, *index);
                Some(Output::Server(server, sum.select_receivers([*index].into_iter())?))
            })),
        }
    }
}
