//! A live patch, which moves the whole world to another build at one cut.
//!
//! Each server gets a *standby*: a second server on its machine, which is no member and so exchanges
//! no game message. It loads the shards of its server. One new generation then makes all standbys the
//! members, and the old servers their standbys.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::ids::{Epoch, NodeId, Role, ShardId};
use crate::placement::Placement;

/// The cause of the generation that activates a patch.
pub const PATCH_ACTIVATED: &str = "an operator activated a patch";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patch {
    /// The program hash of the new build.
    pub program_hash: u64,
    pub standbys: Standbys,
    /// The snapshot that the standbys load. It is pinned.
    pub preload: Epoch,
    /// An earlier `preload`, at which the standbys had checked every shard. It is pinned too, and changes
    /// only with `preload`. A standby that gets a further shard checks only the changes since then.
    #[serde(default)]
    pub checked_snapshot: Option<Epoch>,
    /// The hash of the new build's executable, once it has been seen to differ from the members'.
    #[serde(default)]
    pub new_executable: Option<u64>,
    pub stage: PatchStage,
    /// Why the last activation ended in [`PatchStage::Preparing`].
    pub failure: Option<String>,
}

/// The standby of each server that has one, indexed in both directions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "BTreeMap<NodeId, NodeId>", into = "BTreeMap<NodeId, NodeId>")]
pub struct Standbys {
    by_server: BTreeMap<NodeId, NodeId>,
    standbys: BTreeSet<NodeId>,
}

impl From<BTreeMap<NodeId, NodeId>> for Standbys {
    fn from(by_server: BTreeMap<NodeId, NodeId>) -> Self {
        Self { standbys: by_server.values().copied().collect(), by_server }
    }
}

impl From<Standbys> for BTreeMap<NodeId, NodeId> {
    fn from(standbys: Standbys) -> Self {
        standbys.by_server
    }
}

impl FromIterator<(NodeId, NodeId)> for Standbys {
    fn from_iter<I: IntoIterator<Item = (NodeId, NodeId)>>(pairs: I) -> Self {
        BTreeMap::from_iter(pairs).into()
    }
}

impl Deref for Standbys {
    type Target = BTreeMap<NodeId, NodeId>;

    fn deref(&self) -> &Self::Target {
        &self.by_server
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PatchStage {
    /// The old build runs, and [`Patch::preload`] follows its snapshots.
    Preparing,
    /// The old build runs no handler. The leader cuts once every owner has confirmed that.
    Pausing,
    /// [`Patch::preload`] has everything that the old build has done, and the standbys check it.
    Checking,
    /// The new build runs. Until it has completed a snapshot, the world can return to the standbys,
    /// which have the old build.
    Starting { old_type_hash: Option<u64> },
    /// The patch is active or aborted, and the standbys exit.
    Retiring,
}

/// What the leader knows of a standby.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StandbyState {
    Down,
    /// Its process does not have the build that the standbys need.
    OtherBuild,
    Loading {
        loaded_count: usize,
        shard_count: usize,
    },
    /// It has checked each of its server's shards at [`Patch::preload`].
    Ready,
    /// It has checked each of them at an earlier snapshot, and is catching up. Operators see it as ready.
    Following,
    /// Its build cannot read a stored value. The text names the type.
    Refused(String),
}

impl StandbyState {
    /// Returns whether the standby runs the expected build, and has yet to reach [`Patch::preload`].
    pub fn is_loading(&self) -> bool {
        matches!(self, Self::Loading { .. } | Self::Following)
    }
}

impl Placement {
    pub fn is_standby(&self, server: NodeId) -> bool {
        self.patch.as_ref().is_some_and(|patch| patch.standbys.standbys.contains(&server))
    }

    /// Lists the topology's servers that are no standbys.
    pub fn list_active_servers(&self) -> impl Iterator<Item = NodeId> {
        self.topology.list_nodes(Role::Server).filter(|server| !self.is_standby(*server))
    }

    /// Lists each server that has a standby, with that standby.
    pub fn list_standbys(&self) -> impl Iterator<Item = (NodeId, NodeId)> {
        self.patch
            .iter()
            .flat_map(|it| it.standbys.iter())
            .map(|(server, standby)| (*server, *standby))
    }

    pub fn get_patch_stage(&self) -> Option<PatchStage> {
        self.patch.as_ref().map(|patch| patch.stage)
    }

    /// Returns whether servers must run no handler, because a patch is being activated.
    pub fn is_paused(&self) -> bool {
        matches!(self.get_patch_stage(), Some(PatchStage::Pausing | PatchStage::Checking))
    }

    /// Returns the snapshot at which `standby` has to hold `shard`, if it is the standby of its owner.
    pub fn find_standby_preload(&self, standby: NodeId, shard: ShardId) -> Option<Epoch> {
        let patch = self.patch.as_ref().filter(|patch| patch.stage != PatchStage::Retiring)?;
        let owner = self.shards.get(shard.to_index())?.server;
        (patch.standbys.get(&owner) == Some(&standby)).then_some(patch.preload)
    }
}
