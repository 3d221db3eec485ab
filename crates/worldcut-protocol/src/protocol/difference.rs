//! The difference between two placements, which does not grow with the cluster as a placement does.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::codec;
use crate::ids::NodeId;
use crate::placement::{Member, Placement, ReplicaGroup, ShardPlacement};
use crate::topology::Topology;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlacementDifference {
    /// The new placement, without machines, nodes, members, shards and groups.
    header: Placement,
    members: Vec<(NodeId, Option<Member>)>,
    shards: Vec<(usize, ShardPlacement)>,
    groups: Vec<(usize, ReplicaGroup)>,
    /// Of the whole new placement.
    checksum: u32,
}

impl PlacementDifference {
    /// Returns `None` if the topology has changed, or there are fewer groups.
    pub fn between(old: &Placement, new: &Placement) -> Option<Self> {
        if old.topology != new.topology || old.groups.len() > new.groups.len() {
            return None;
        }
        let (machines, nodes) = Default::default();
        let header = Placement {
            topology: Arc::new(Topology { machines, nodes, map: new.topology.map }),
            members: BTreeMap::new(),
            shards: Vec::new(),
            groups: Vec::new(),
            ..new.clone()
        };
        let servers = old.members.keys().chain(new.members.keys());
        let servers = servers.filter(|server| old.members.get(server) != new.members.get(server));
        Some(Self {
            header,
            members: servers.map(|server| (*server, new.members.get(server).copied())).collect(),
            shards: list_changes(&old.shards, &new.shards),
            groups: list_changes(&old.groups, &new.groups),
            checksum: compute_checksum(new),
        })
    }

    /// Returns the new placement, or `None` if it does not follow from `old`.
    pub fn apply_to(self, old: &Placement) -> Option<Placement> {
        let Placement { topology, mut members, shards, groups, .. } = old.clone();
        for (server, member) in self.members {
            match member {
                Some(member) => members.insert(server, member),
                None => members.remove(&server),
            };
        }
        let (shards, groups) =
            (apply_changes(shards, self.shards)?, apply_changes(groups, self.groups)?);
        let new = Placement { topology, members, shards, groups, ..self.header };
        (compute_checksum(&new) == self.checksum).then_some(new)
    }
}

fn compute_checksum(placement: &Placement) -> u32 {
    crc32c::crc32c(&codec::encode(placement))
}

fn list_changes<T: Clone + PartialEq>(old: &[T], new: &[T]) -> Vec<(usize, T)> {
    let changes = new.iter().enumerate().filter(|(index, value)| old.get(*index) != Some(value));
    changes.map(|(index, value)| (index, value.clone())).collect()
}

fn apply_changes<T>(mut values: Vec<T>, changes: Vec<(usize, T)>) -> Option<Vec<T>> {
    for (index, value) in changes {
        if index == values.len() {
            values.push(value);
        } else {
            *values.get_mut(index)? = value;
        }
    }
    Some(values)
}
