//! P1 and P6: the history of placements and snapshots, as the managers announce it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use worldcut_core::ids::{Epoch, Generation};
use worldcut_core::placement::Placement;

use super::{Check, Snapshot, Violation, ensure};

#[derive(Default)]
pub(crate) struct Catalog {
    placements: BTreeMap<u64, Arc<Placement>>,
    /// The first placement of each generation, by its first epoch.
    generations: BTreeMap<Epoch, Arc<Placement>>,
    snapshots: BTreeMap<Epoch, Snapshot>,
    newest_cut: Epoch,
}

impl Catalog {
    pub fn get_placement(&self) -> Option<&Arc<Placement>> {
        self.placements.values().next_back()
    }

    pub fn get_generation(&self) -> Generation {
        self.get_placement().map_or(0, |placement| placement.generation)
    }

    pub fn get_snapshot(&self, epoch: Epoch) -> Option<&Snapshot> {
        self.snapshots.get(&epoch)
    }

    /// Returns the complete snapshots from `epoch` on, oldest first.
    pub fn list_snapshots(&self, epoch: Epoch) -> impl DoubleEndedIterator<Item = &Snapshot> {
        self.snapshots.range(epoch..).map(|(_, snapshot)| snapshot)
    }

    pub fn get_newest_epoch(&self) -> Epoch {
        self.snapshots.keys().next_back().copied().unwrap_or(0)
    }

    pub fn get_newest_cut(&self) -> Epoch {
        self.newest_cut
    }

    /// Returns the snapshots that stores must keep.
    pub fn list_kept_epochs(&self) -> BTreeSet<Epoch> {
        let pinned = self.get_placement().into_iter().flat_map(|placement| &placement.pinned);
        pinned.chain(self.snapshots.keys().next_back()).copied().collect()
    }

    /// Returns the number of handoffs that finished without a rollback.
    pub fn count_handoffs(&self) -> u64 {
        let pairs = self.placements.values().zip(self.placements.values().skip(1));
        let is_handoff = |(old, new): &(&Arc<Placement>, &Arc<Placement>)| {
            let mut shards = old.shards.iter().zip(&new.shards);
            old.generation == new.generation && shards.any(|(old, new)| old.server != new.server)
        };
        pairs.filter(is_handoff).count() as u64
    }

    pub(super) fn record_cut(&mut self, cut: Epoch) {
        self.newest_cut = self.newest_cut.max(cut);
    }

    /// Returns whether the version is new, and fails if it stands for two placements.
    pub(super) fn check_version(&self, placement: &Arc<Placement>) -> Result<bool, Violation> {
        let Some(known) = self.placements.get(&placement.version) else { return Ok(true) };
        let is_same = Arc::ptr_eq(known, placement) || known == placement;
        ensure!(is_same, Catalog, "one version names both {known:?} and {placement:?}");
        Ok(false)
    }

    /// Returns whether `placement` starts a generation.
    pub(super) fn add_placement(&mut self, placement: &Arc<Placement>) -> Result<bool, Violation> {
        let Placement { generation, base, first_epoch, .. } = **placement;
        let restore = placement.lineage.find_last_restore();
        let is_new_generation = generation > self.get_generation();
        self.placements.insert(placement.version, Arc::clone(placement));
        if !is_new_generation {
            return Ok(false);
        }
        let newest = self.snapshots.values().next_back();
        let expected_base = match (restore, newest) {
            (Some(restore), Some(newest)) if restore.first_generation > newest.generation => {
                restore.base.epoch
            }
            _ => self.get_newest_epoch(),
        };
        ensure!(
            base == expected_base,
            Catalog,
            "generation {generation} starts from snapshot {base}, not from {expected_base}"
        );
        ensure!(
            self.generations.keys().all(|earlier| *earlier < first_epoch),
            Catalog,
            "generation {generation} reuses epoch {first_epoch}"
        );
        self.generations.insert(first_epoch, Arc::clone(placement));
        Ok(true)
    }

    /// Returns the generation of snapshot `epoch`, and the snapshot from which it descends.
    pub(super) fn find_lineage(&self, epoch: Epoch) -> Result<(Generation, Epoch), Violation> {
        let (_, placement) = self.generations.range(..=epoch).next_back().ok_or_else(|| {
            Check::Catalog.fail(format!("snapshot {epoch} belongs to no generation"))
        })?;
        let Placement { generation, base, first_epoch, .. } = **placement;
        ensure!(
            generation == self.get_generation() || epoch < self.get_newest_epoch(),
            Catalog,
            "snapshot {epoch} of generation {generation} completed after a rollback"
        );
        let previous = self.snapshots.range(first_epoch..epoch).next_back();
        Ok((generation, previous.map_or(base, |(epoch, _)| *epoch)))
    }

    pub(super) fn add_snapshot(&mut self, snapshot: Snapshot) {
        self.snapshots.insert(snapshot.epoch, snapshot);
    }
}
