//! Counts replicas from the stores' reports.
//!
//! A store reports only facts, one [`ReplicaState`] for each group. Restores, retirement, deletion
//! proofs, `status` and the tools all evaluate them here, and differ only in their [`Requirement`].

use std::collections::BTreeSet;

use crate::ids::{Epoch, NodeId};
use crate::placement::Placement;
use crate::protocol::admin::ClusterStatus;
use crate::protocol::store_status::{ReplicaState, StoreStatus};

/// What a store must hold of every shard of a group to count as a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Requirement {
    /// A snapshot that is not older than [`StoreStatus::recent_epoch`], so that new deltas extend it.
    Recent,
    /// The same, and every pinned snapshot for which repair has found a source.
    InSync,
    /// This snapshot, which is pinned or the newest complete one.
    Snapshot(Epoch),
    /// Every pinned snapshot, and a complete one that is not older than this epoch.
    AllSince(Epoch),
    /// The same, except for the pinned snapshots for which repair has found no source.
    RepairedSince(Epoch),
}

impl StoreStatus {
    /// Returns whether the store meets `requirement` for `group` of `placement`. A requirement with an
    /// epoch needs a report of that very placement, since another may have other pins or another base.
    pub fn has_replica(&self, placement: &Placement, group: u32, requirement: Requirement) -> bool {
        let Some(state) = self.replicas.get(&group) else { return false };
        let has_reached = |epoch| state.newest_epoch >= Some(epoch);
        match requirement {
            Requirement::Recent => has_reached(self.recent_epoch),
            Requirement::InSync => has_reached(self.recent_epoch) && state.is_repair_finished(),
            _ if self.placement_version != placement.version => false,
            Requirement::Snapshot(id) if placement.pinned.contains(&id) => {
                !state.missing_pins.contains(&id)
            }
            Requirement::Snapshot(id) => state.newest_epoch == Some(id),
            Requirement::AllSince(epoch) => has_reached(epoch) && state.missing_pins.is_empty(),
            Requirement::RepairedSince(epoch) => has_reached(epoch) && state.is_repair_finished(),
        }
    }

    /// Returns the last pin that the store lacks of `group`, or 0, if it would otherwise meet
    /// [`Requirement::AllSince`] for `epoch`.
    pub fn find_last_missing_pin(
        &self,
        placement: &Placement,
        group: u32,
        epoch: Epoch,
    ) -> Option<Epoch> {
        let state = self.replicas.get(&group)?;
        (self.placement_version == placement.version && state.newest_epoch >= Some(epoch))
            .then(|| state.missing_pins.last().copied().unwrap_or(0))
    }

    /// Lists the groups of `placement` for which the store meets [`Requirement::InSync`].
    pub fn list_in_sync_groups(&self, placement: &Placement) -> Vec<u32> {
        let groups = self.replicas.keys().copied();
        groups.filter(|group| self.has_replica(placement, *group, Requirement::InSync)).collect()
    }
}

/// The newest statuses of the stores.
pub trait StoreStatuses {
    /// Returns `None` for a store that is down, since its disk may be lost.
    fn get_store_status(&self, store: NodeId) -> Option<&StoreStatus>;
}

impl StoreStatuses for ClusterStatus {
    fn get_store_status(&self, store: NodeId) -> Option<&StoreStatus> {
        self.nodes.get(&store).filter(|node| node.is_up)?.store.as_ref()
    }
}

impl ClusterStatus {
    /// Returns `None` until the first generation starts.
    pub fn get_replicas(&self) -> Option<Replicas<'_>> {
        Some(Replicas { placement: self.placement.as_ref()?, statuses: self })
    }
}

/// The replicas of `placement` on the running stores. A group is an index into [`Placement::groups`].
#[derive(Clone, Copy)]
pub struct Replicas<'a> {
    pub placement: &'a Placement,
    pub statuses: &'a dyn StoreStatuses,
}

impl<'a> Replicas<'a> {
    pub fn get_state(self, store: NodeId, group: u32) -> Option<&'a ReplicaState> {
        self.statuses.get_store_status(store)?.replicas.get(&group)
    }

    pub fn has_replica(self, store: NodeId, group: u32, requirement: Requirement) -> bool {
        let status = self.statuses.get_store_status(store);
        status.is_some_and(|status| status.has_replica(self.placement, group, requirement))
    }

    /// Lists the holders of `group`, retiring ones included, that meet `requirement`.
    pub fn list_replicas(
        self,
        group: u32,
        requirement: Requirement,
    ) -> impl Iterator<Item = NodeId> + 'a {
        let holders = self.placement.groups[group as usize].list_holders();
        holders.filter(move |store| self.has_replica(*store, group, requirement))
    }

    pub fn count_replicas(self, group: u32, requirement: Requirement) -> usize {
        self.list_replicas(group, requirement).count()
    }

    /// Like [`Self::count_replicas`], for the members whose disks accept writes.
    pub fn count_writable_replicas(self, group: u32, requirement: Requirement) -> usize {
        let is_writable_member = |store: &NodeId| {
            self.placement.groups[group as usize].stores.contains(store)
                && self.statuses.get_store_status(*store).is_some_and(|it| it.disk_error.is_none())
        };
        self.list_replicas(group, requirement).filter(is_writable_member).count()
    }

    /// Returns whether enough stores of `group` work for its parts to become durable.
    pub fn has_write_quorum(self, group: u32) -> bool {
        self.count_writable_replicas(group, Requirement::Recent)
            >= self.placement.groups[group as usize].get_quorum()
    }

    /// Lists each pinned snapshot for which a member of `group` has found no source, with
    /// [`ReplicaState::silent_sources`] of that member.
    pub fn list_unrepairable_pins(
        self,
        group: u32,
    ) -> impl Iterator<Item = (Epoch, &'a BTreeSet<NodeId>)> {
        let members = self.placement.groups[group as usize].stores.iter();
        members.filter_map(move |store| self.get_state(*store, group)).flat_map(|state| {
            state.missing_pins.iter().map_while(|pin| Some((*pin, state.silent_sources.as_ref()?)))
        })
    }

    /// Returns the pinned snapshots of which no running store can supply some group. A member's report
    /// may be from an outage of its sources that has ended.
    pub fn list_unavailable_snapshots(self) -> BTreeSet<Epoch> {
        let can_answer = |store: &NodeId| {
            let status = self.statuses.get_store_status(*store);
            status.is_some_and(|it| it.disk_error.is_none() && it.read_error.is_none())
        };
        let mut snapshots = BTreeSet::new();
        for (index, group) in (0..).zip(&self.placement.groups) {
            for (pin, silent_sources) in self.list_unrepairable_pins(index) {
                let mut states = group.list_holders().filter_map(|it| self.get_state(it, index));
                if !silent_sources.iter().any(can_answer)
                    && states.all(|state| state.missing_pins.contains(&pin))
                {
                    snapshots.insert(pin);
                }
            }
        }
        snapshots
    }
}
