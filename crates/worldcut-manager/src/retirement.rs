//! Decides when a store may leave a replica group.
//!
//! A store first *retires*: it gets no writes, but keeps its data and serves reads. It is *released*
//! once the members hold everything that it may have.

use std::collections::BTreeSet;

use worldcut_protocol::ids::{Epoch, NodeId};
use worldcut_protocol::placement::ReplicaGroup;
use worldcut_protocol::replicas::{Requirement, StoreStatuses};

use super::groups::REPLACEMENT_TIMEOUTS;
use super::join_names;
use super::observations::LeaderContext;

fn is_dead(LeaderContext { health, .. }: LeaderContext, store: NodeId) -> bool {
    health.get_silence(store) > health.timeout * REPLACEMENT_TIMEOUTS
}

/// Returns whether `store` is dead, or its disk has been failing for as long.
fn has_failed(context @ LeaderContext { health, .. }: LeaderContext, store: NodeId) -> bool {
    is_dead(context, store)
        || health.get_store_outage(store) > health.timeout * REPLACEMENT_TIMEOUTS
}

/// Returns whether `store` has failed, and an operator has removed it.
pub(super) fn is_abandoned(context: LeaderContext, store: NodeId) -> bool {
    context.catalog.is_departing(store) && has_failed(context, store)
}

/// The conditions for leaving the group at `index` of the current placement.
#[derive(Clone, Copy)]
pub(super) struct Retirement<'a> {
    pub context: LeaderContext<'a>,
    pub index: u32,
    /// No later snapshot can have counted a store that is now retiring.
    pub last_affected_epoch: Epoch,
}

impl<'a> Retirement<'a> {
    fn get_group(self) -> &'a ReplicaGroup {
        &self.context.placement.groups[self.index as usize]
    }

    /// Returns whether `store` has every snapshot that a retiring store can supply.
    fn is_filled(self, store: NodeId) -> bool {
        let LeaderContext { placement, catalog, rounds, .. } = self.context;
        let epoch = match rounds.cut > catalog.newest.id.max(placement.first_epoch - 1) {
            true => self.last_affected_epoch,
            // With no snapshot open, the next one is written to the current members only.
            false => self.last_affected_epoch.min(catalog.newest.id),
        };
        let replicas = self.context.get_replicas();
        replicas.has_replica(store, self.index, Requirement::RepairedSince(epoch))
    }

    fn is_in_sync(self, store: NodeId) -> bool {
        let replicas = self.context.get_replicas();
        let requirements = [Requirement::Recent, Requirement::RepairedSince(0)];
        requirements.into_iter().all(|it| replicas.has_replica(store, self.index, it))
    }

    /// A store with a slower disk is never in sync in a busy world, and the quorum hides that.
    fn is_ready(self, store: NodeId) -> bool {
        self.is_in_sync(store) || self.context.health.is_writable(store) && self.is_filled(store)
    }

    /// Returns whether the other members can do without the member `surplus`.
    pub(super) fn may_retire(self, surplus: NodeId) -> bool {
        let group = self.get_group();
        let mut staying = group.stores.iter().copied().filter(|store| *store != surplus);
        // While a departing store completes the quorum, no slower one gets in sync. It keeps its
        // data as a retiring store until one is.
        let min_count =
            if self.context.catalog.is_departing(surplus) { 1 } else { group.get_quorum() };
        staying.clone().filter(|store| self.is_in_sync(*store)).count() >= min_count
            && staying.all(|store| self.is_ready(store))
    }

    /// Returns whether the retiring `store` may leave the group, and so lose its data.
    pub(super) fn may_release(self, store: NodeId) -> bool {
        let (context, group) = (self.context, self.get_group());
        let members = || group.stores.iter().copied();
        let is_current = |member| self.is_filled(member) && self.is_in_sync(member);
        if members().filter(|member| is_current(*member)).count() < group.get_quorum()
            || list_awaited_snapshots(context, self.index, store).next().is_some()
        {
            return false;
        }
        if !members().all(|member| self.is_filled(member) && self.is_ready(member)) {
            return is_abandoned(context, store)
                && members().all(|member| is_current(member) || has_failed(context, member));
        }
        // A store that lacks a lost snapshot may be running on a substitute for a disk that will return.
        context.catalog.is_departing(store)
            || context.get_replicas().list_unrepairable_pins(self.index).next().is_none()
    }
}

/// Lists the snapshots that a member of `group` cannot fetch, and that `store` may still supply.
/// A dead store supplies none.
fn list_awaited_snapshots(
    context: LeaderContext,
    group: u32,
    store: NodeId,
) -> impl Iterator<Item = Epoch> {
    let replicas = context.get_replicas();
    let state = replicas.get_state(store, group);
    let pins = replicas.list_unrepairable_pins(group).filter(move |(pin, silent_sources)| {
        !is_dead(context, store)
            && (silent_sources.contains(&store)
                || state.is_none_or(|it| it.has_unverified_data || !it.missing_pins.contains(pin)))
    });
    pins.map(|(pin, _)| pin)
}

/// Returns a warning if a removal waits for snapshots that the departing store cannot read.
pub(super) fn describe_waiting_removal(context: LeaderContext) -> Option<String> {
    let LeaderContext { catalog, health, placement, .. } = context;
    let retiring = BTreeSet::from_iter(placement.groups.iter().flat_map(|group| &group.retiring));
    retiring.into_iter().filter(|store| catalog.is_departing(**store)).find_map(|store| {
        let status = health.get_store_status(*store)?;
        let groups = (0..).zip(&placement.groups).filter(|(index, group)| {
            let is_damaged = status.replicas.get(index).is_some_and(|it| it.has_unverified_data);
            group.retiring.contains(store) && (is_damaged || status.disk_error.is_some())
        });
        let snapshots =
            groups.flat_map(|(index, _)| list_awaited_snapshots(context, index, *store));
        let snapshots = BTreeSet::from_iter(snapshots);
        (!snapshots.is_empty()).then(|| {
            format!(
                "cannot finish removing {store} until it can read snapshots {}, of which it may have \
                 the last copy; to give them up, run `snapshot delete`",
                join_names(snapshots)
            )
        })
    })
}
