//! Counts the copies of each replica group's transfer log from the stores' reports.
//!
//! A store keeps its records when it leaves a group, so a member's copy is whole only once it has asked
//! every running store that has any.

use std::collections::BTreeMap;

use crate::ids::{Epoch, NodeId, Role};
use crate::replicas::Replicas;

/// The copies of the log on the running stores. A group is an index into the placement's groups.
pub struct Copies<'a> {
    replicas: Replicas<'a>,
    /// By group, the stores that have any of its records.
    sources: BTreeMap<u32, Vec<NodeId>>,
}

impl<'a> Copies<'a> {
    pub fn new(replicas: Replicas<'a>) -> Self {
        let mut sources = BTreeMap::<_, Vec<_>>::new();
        for store in replicas.placement.topology.list_nodes(Role::Store) {
            let status = replicas.statuses.get_store_status(store);
            for group in status.iter().flat_map(|status| status.transfer_log.last_epochs.keys()) {
                sources.entry(*group).or_default().push(store);
            }
        }
        // A status may be of another placement.
        sources.retain(|group, _| (*group as usize) < replicas.placement.groups.len());
        Self { replicas, sources }
    }

    /// Lists each group that has records, with the stores that have any of them.
    pub fn list_sources(&self) -> impl Iterator<Item = (u32, &[NodeId])> {
        self.sources.iter().map(|(group, stores)| (*group, &stores[..]))
    }

    /// Lists the stores that may have records of `group` for which `member` has found no source.
    pub fn list_unasked_sources(&self, member: NodeId, group: u32) -> impl Iterator<Item = NodeId> {
        let state = self.replicas.get_state(member, group);
        let answered = state.and_then(|state| state.transfers.answered_sources.as_ref());
        let sources = answered.and(self.sources.get(&group)).into_iter().flatten().copied();
        sources.filter(move |it| *it != member && answered.is_some_and(|set| !set.contains(it)))
    }

    /// Returns whether `member` has every record of `group` that a running store can supply, apart from
    /// those of the last seconds after `min_epoch`.
    pub fn has_copy(&self, member: NodeId, group: u32, min_epoch: Epoch) -> bool {
        let state = self.replicas.get_state(member, group).map(|state| &state.transfers);
        state.is_some_and(|state| !state.is_copying && state.epoch >= min_epoch)
            && self.list_unasked_sources(member, group).next().is_none()
    }

    /// Lists the running members of `group` that lack a copy, unless three others have one.
    pub fn list_copying_members(&self, group: u32) -> impl Iterator<Item = NodeId> {
        let members = self.replicas.placement.groups[group as usize].stores.iter().copied();
        let running = members.filter(|member| self.replicas.get_state(*member, group).is_some());
        let (whole, copying): (Vec<_>, Vec<_>) =
            running.partition(|member| self.has_copy(*member, group, 0));
        copying.into_iter().filter(move |_| whole.len() < 3)
    }
}
