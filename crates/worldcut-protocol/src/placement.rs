//! Who owns and stores each shard. The managers commit every change through Raft.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ids::{Epoch, Generation, Incarnation, NodeId, ShardId};
use crate::lineage::{HistoryId, Lineage, SnapshotRef, WorldId};
use crate::patch::Patch;
use crate::quarantine::HandlerId;
use crate::topology::Topology;
use crate::transfers::EpochRange;

/// The length of [`Placement::generation_ends`] while the transfer log needs no older entry. Every difference
/// of two placements repeats the list.
pub const RECENT_GENERATION_END_COUNT: usize = 32;

/// The committed layout of the cluster, as sent to every node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Placement {
    /// Incremented by every change, across generations. The first version is 1.
    pub version: u64,
    pub generation: Generation,
    /// The snapshot from which this generation starts; 0 creates the world.
    pub base: Epoch,
    /// The first epoch of this generation. Its epochs are consecutive from here.
    pub first_epoch: Epoch,
    /// `None` until a leader has committed one.
    pub world: Option<WorldId>,
    /// Its current history is the one of this generation.
    pub lineage: Lineage,
    pub topology: Arc<Topology>,
    /// The live servers. A server that is not listed with its own incarnation runs no shard.
    pub members: BTreeMap<NodeId, Member>,
    /// Indexed by shard.
    pub shards: Vec<ShardPlacement>,
    pub groups: Vec<ReplicaGroup>,
    /// The first handoff in progress. Handoffs end when they finish or the generation changes.
    pub handoff: Option<Handoff>,
    /// The others, which move other shards and have no [`Handoff::last_epoch`] yet.
    #[serde(default)]
    pub later_handoffs: Vec<Handoff>,
    /// Complete snapshots that stores keep beside the newest one: retained snapshots, those being
    /// read, and [`Handoff::preload`]. A snapshot is only ever pinned while it is the newest.
    pub pinned: BTreeSet<Epoch>,
    /// Handlers that must not run. See [`HandlerId::is_quarantined`].
    pub quarantined: BTreeSet<HandlerId>,
    #[serde(default)]
    pub patch: Option<Box<Patch>>,
    /// The last generation whose base had everything that the generation before it did, or 0.
    #[serde(default)]
    pub lossless_generation: Generation,
    /// The last complete snapshot of each of the latest earlier generations that had one, oldest first.
    /// A store that has missed them learns from it which of its deltas have records of the transfer log.
    #[serde(default)]
    pub generation_ends: Vec<(Generation, SnapshotRef)>,
    /// The epochs that one branch of a fork has completed and another has abandoned, in ascending order.
    #[serde(default)]
    pub disputed_epochs: Vec<EpochRange>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub incarnation: Incarnation,
    /// The placement version in which this incarnation joined. It identifies its channels.
    pub joined_version: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardPlacement {
    /// The owner, except after [`Handoff::last_epoch`].
    pub server: NodeId,
    /// An index into [`Placement::groups`].
    pub group: u32,
}

/// The stores that replicate a set of shards, each on another machine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaGroup {
    pub stores: Vec<NodeId>,
    /// Replaced stores. They get no writes, but keep their data and serve reads until every store
    /// in `stores` holds all of it.
    pub retiring: Vec<NodeId>,
}

impl ReplicaGroup {
    /// Returns how many of `stores` must hold a shard's whole chain for a snapshot to complete.
    pub fn get_quorum(&self) -> usize {
        self.stores.len().min(2)
    }

    /// Returns every store that may hold the group's data.
    pub fn list_holders(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.stores.iter().chain(&self.retiring).copied()
    }
}

/// Moves whole shards between servers through the archive, without a rollback.
///
/// 1. Each target loads snapshot `preload` in the background, while the source runs the shard.
///    If that took long, the manager commits a newer `preload`, and the targets catch up on it.
/// 2. The manager commits `last_epoch`, an epoch that no server has cut, and announces that cut
///    only when every owner and target has this placement.
/// 3. The source stops at that cut. When the snapshot is complete, the target loads the remaining
///    layers and the in-flight messages. Cuts continue meanwhile, and the target holds back
///    its parts until it can add the shard to them, unchanged.
/// 4. The manager commits the targets as owners and removes the handoff.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handoff {
    pub targets: BTreeMap<ShardId, NodeId>,
    pub preload: Epoch,
    pub last_epoch: Option<Epoch>,
    /// The shards must leave their servers, so the targets load only hot rows before they take over.
    #[serde(default)]
    pub is_evacuation: bool,
}

/// The pinned snapshots of one placement.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pins {
    /// The placement's generation and version.
    pub source: (Generation, u64),
    pub snapshots: BTreeSet<Epoch>,
}

impl Placement {
    /// Returns what identifies this placement, even among forked histories.
    pub fn get_id(&self) -> (HistoryId, u64) {
        (self.lineage.get_current().id, self.version)
    }

    /// Returns whether this placement follows `other`, or `None` if their histories are siblings.
    pub fn is_newer_than(&self, other: &Self) -> Option<bool> {
        let knows = |it: &Self, other: &Self| it.lineage.find_history(other.get_id().0).is_some();
        match (knows(self, other), knows(other, self)) {
            (true, true) => {
                Some((self.generation, self.version) > (other.generation, other.version))
            }
            (false, false) => None,
            (is_descendant, _) => Some(is_descendant),
        }
    }

    pub fn get_pins(&self) -> Pins {
        Pins { source: (self.generation, self.version), snapshots: self.pinned.clone() }
    }

    /// Returns the server that owns `shard` during `epoch`.
    pub fn get_owner(&self, shard: ShardId, epoch: Epoch) -> NodeId {
        let handoff = self.handoff.as_ref();
        let handoff = handoff.filter(|handoff| handoff.last_epoch.is_some_and(|last| epoch > last));
        let target = handoff.and_then(|handoff| handoff.targets.get(&shard));
        target.copied().unwrap_or(self.shards[shard.to_index()].server)
    }

    pub fn list_handoffs(&self) -> impl Iterator<Item = &Handoff> {
        self.handoff.iter().chain(&self.later_handoffs)
    }

    /// Only the first of `handoffs` may have a last epoch. Those without a move are left out.
    pub fn set_handoffs(&mut self, handoffs: impl IntoIterator<Item = Handoff>) {
        let mut handoffs = handoffs.into_iter().filter(|handoff| !handoff.targets.is_empty());
        (self.handoff, self.later_handoffs) = (handoffs.next(), handoffs.collect());
    }

    /// Returns the handoff that moves `shard`, and its target.
    pub fn find_move(&self, shard: ShardId) -> Option<(&Handoff, NodeId)> {
        self.list_handoffs().find_map(|handoff| Some((handoff, *handoff.targets.get(&shard)?)))
    }

    /// Lists each shard that a handoff moves, with its target.
    pub fn list_moves(&self) -> impl Iterator<Item = (ShardId, NodeId)> {
        self.list_handoffs().flat_map(|it| &it.targets).map(|(shard, target)| (*shard, *target))
    }

    pub fn retain_moves(&mut self, mut is_kept: impl FnMut(ShardId, NodeId) -> bool) {
        let mut handoffs = Vec::from_iter(self.list_handoffs().cloned());
        for handoff in &mut handoffs {
            handoff.targets.retain(|shard, target| is_kept(*shard, *target));
        }
        self.set_handoffs(handoffs);
    }

    /// Returns whether every shard has the same group as in `other`, and every group the same stores.
    pub fn has_same_groups(&self, other: &Self) -> bool {
        let get_group = |shard: &ShardPlacement| shard.group;
        self.groups == other.groups
            && self.shards.iter().map(get_group).eq(other.shards.iter().map(get_group))
    }

    pub fn get_group(&self, shard: ShardId) -> &ReplicaGroup {
        &self.groups[self.shards[shard.to_index()].group as usize]
    }
}
