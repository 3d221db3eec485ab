//! Defines the part of the catalog that the stores keep: every field that is not excluded here.

use worldcut_protocol::codec::tagged;
use worldcut_protocol::ids::Tick;
use worldcut_protocol::inventory::{Checkpoint, CheckpointVersion, EpochSet};

use super::catalog::{Catalog, Change};
use super::kept_owners::KeptOwners;

/// An idle world gets a checkpoint each time that it has been idle for this many more ticks: a minute.
const IDLE_TICKS_PER_CHECKPOINT: Tick = 1_200;

impl Catalog {
    /// Returns `checkpoint`, with this catalog's values for the fields that no checkpoint has. The
    /// stores save the placement separately, and their layers determine the newest snapshot.
    pub(super) fn with_checkpoint(self, checkpoint: Self) -> Self {
        Self {
            placement: self.placement,
            newest: self.newest,
            highest_epoch: self.highest_epoch,
            recent_snapshots: self.recent_snapshots,
            owners: self.owners,
            operations: self.operations,
            last_rewrite_id: self.last_rewrite_id,
            shard_memory_mib: self.shard_memory_mib,
            ..checkpoint
        }
    }

    /// Returns whether the stores need a new checkpoint after `change`.
    pub(super) fn needs_checkpoint(&self, change: &Change) -> bool {
        let count_periods =
            |tick: Tick| tick.saturating_sub(self.newest.tick) / IDLE_TICKS_PER_CHECKPOINT;
        match change {
            Change::SetIdleTick(tick) => count_periods(*tick) > count_periods(self.idle_tick),
            Change::Complete(_)
            | Change::SetPlacement(_)
            | Change::SetOperation(..)
            | Change::SetShardMemory(_)
            | Change::SetRecoveryTime(..)
            | Change::ExpireResults { .. } => false,
            _ => true,
        }
    }

    pub(super) fn get_version(&self) -> CheckpointVersion {
        CheckpointVersion {
            history: self.placement.as_ref().map(|it| it.get_id().0).unwrap_or_default(),
            generation: self.get_generation(),
            snapshot: self.newest.id,
            placement_version: self.get_placement_version(),
            revision: self.checkpoint_revision,
        }
    }

    pub(super) fn build_checkpoint(&self) -> Checkpoint {
        let kept_owners = KeptOwners::new(self.kept.keys().map(|id| (*id, self.get_owners(*id))));
        let catalog = Self { kept_owners, ..Self::default().with_checkpoint(self.clone()) };
        Checkpoint { version: self.get_version(), catalog: tagged::encode(&catalog).into() }
    }
}

/// Returns the epochs that `checkpoint` declares complete, for the simulator's checks.
pub fn list_complete_epochs(checkpoint: &Checkpoint) -> EpochSet {
    let catalog: Catalog = tagged::decode(&checkpoint.catalog).expect("a leader encoded it");
    catalog.list_completions().map(|it| it.first_epoch..=it.last.epoch).collect()
}
