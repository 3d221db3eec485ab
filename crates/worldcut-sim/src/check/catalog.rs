//! P1 and P6: the history of placements and snapshots, as the managers announce it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use worldcut_protocol::ids::{Epoch, Generation, NodeId, ShardId};
use worldcut_protocol::inventory::EpochSet;
use worldcut_protocol::lineage::{Cause, History};
use worldcut_protocol::placement::Placement;

use super::{Check, Snapshot, Violation, ensure};

/// The pins that a forgotten placement had released. Stores may have begun to remove their layers, so
/// they are not required until every store has reported them again.
#[derive(Clone, Default)]
struct ReleasedPins {
    epochs: BTreeSet<Epoch>,
    /// That of the forgotten placement. Its version may be used again within it.
    generation: Generation,
    /// The stores that have had all pins of a later generation.
    confirming_stores: BTreeSet<NodeId>,
}

/// The branch of the world that the cluster follows.
#[derive(Clone, Default)]
pub(crate) struct Catalog {
    placements: BTreeMap<u64, Arc<Placement>>,
    /// The first placement of each generation, by its first epoch.
    generations: BTreeMap<Epoch, Arc<Placement>>,
    snapshots: BTreeMap<Epoch, Snapshot>,
    newest_cut: Epoch,
    /// The epochs that a recovery adopted although they never completed on this branch.
    recovered_cuts: BTreeSet<Epoch>,
    /// The newest of them on which handlers have run, or 0.
    running_cut: Epoch,
    /// The contents of `recovered_cuts`, and the snapshots of other branches.
    other_snapshots: BTreeMap<Epoch, Snapshot>,
    /// For pinned snapshots of other branches, the shards of which a scenario has taken away every
    /// disk. A recovery keeps their pins, since those disks could return.
    pub(super) destroyed_pins: BTreeMap<Epoch, BTreeSet<ShardId>>,
    released_pins: ReleasedPins,
    /// The epochs that the generations of other branches had skipped, and that never completed there.
    abandoned_epochs: Vec<Range<Epoch>>,
    /// The snapshot of another cluster from which this one starts, or 0.
    origin: Epoch,
    recovery_count: u64,
}

impl Catalog {
    pub fn from_origin(origin: Epoch) -> Self {
        Self { origin, ..Self::default() }
    }

    /// Continues from `branch`, as if nothing had happened since.
    pub(super) fn switch_branch(&mut self, branch: Self) {
        let old = std::mem::replace(self, branch);
        self.abandoned_epochs = old.abandoned_epochs;
        for (&first_epoch, placement) in &old.generations {
            if !self.generations.contains_key(&first_epoch) {
                let newest = old.snapshots.range(..first_epoch).next_back().map_or(0, |it| *it.0);
                self.abandoned_epochs.push(newest.max(placement.base) + 1..first_epoch);
            }
        }
        (self.other_snapshots, self.destroyed_pins) = (old.other_snapshots, old.destroyed_pins);
        self.other_snapshots.extend(old.snapshots);
    }

    /// Forgets the current generation's changes after `version`, which a scenario has erased from
    /// every manager's disk. If no store had saved them either, their versions are used again.
    pub fn forget_placements_after(&mut self, version: u64) {
        let first_version = self.generations.values().next_back().map_or(0, |it| it.version);
        let forgotten = self.placements.split_off(&(version.max(first_version) + 1));
        let pins = self.get_placement().map(|it| it.pinned.clone()).unwrap_or_default();
        let is_released = |pin: &Epoch| forgotten.values().any(|it| !it.pinned.contains(pin));
        let mut epochs = std::mem::take(&mut self.released_pins.epochs);
        epochs.extend(pins.into_iter().filter(is_released));
        let generation = self.get_generation();
        self.released_pins = ReleasedPins { epochs, generation, ..ReleasedPins::default() };
    }

    /// Records that `store` has reported every pin of the current placement, for all of its groups.
    pub(super) fn record_held_pins(&mut self, store: NodeId) {
        let released = &mut self.released_pins;
        let placement = self.placements.values().next_back();
        let Some(placement) = placement.filter(|it| it.generation > released.generation) else {
            return;
        };
        released.confirming_stores.insert(store);
        let mut members = placement.groups.iter().flat_map(|group| &group.stores);
        if !released.epochs.is_empty() && members.all(|it| released.confirming_stores.contains(it))
        {
            released.epochs.clear();
        }
    }

    pub fn get_recovery_count(&self) -> u64 {
        self.recovery_count
    }

    pub fn count_rollbacks(&self) -> u64 {
        self.generations.len().saturating_sub(1) as u64
    }

    pub fn count_histories(&self) -> u64 {
        self.get_placement().map_or(0, |it| it.lineage.list_histories().len() as u64 - 1)
    }

    pub fn get_placement(&self) -> Option<&Arc<Placement>> {
        self.placements.values().next_back()
    }

    pub fn get_generation(&self) -> Generation {
        self.get_placement().map_or(0, |placement| placement.generation)
    }

    pub fn get_snapshot(&self, epoch: Epoch) -> Option<&Snapshot> {
        self.snapshots.get(&epoch).or(self.other_snapshots.get(&epoch))
    }

    /// Returns whether `epoch` has completed on this branch, or a recovery has adopted it.
    pub(super) fn is_known(&self, epoch: Epoch) -> bool {
        self.snapshots.contains_key(&epoch) || self.is_recovered_cut(epoch)
    }

    pub(super) fn is_recovered_cut(&self, epoch: Epoch) -> bool {
        self.recovered_cuts.contains(&epoch)
    }

    /// Returns whether another branch had abandoned `epoch`. A cold start from disks that predate
    /// that rollback may still complete it.
    pub(super) fn is_abandoned_on_other_branch(&self, epoch: Epoch) -> bool {
        self.abandoned_epochs.iter().any(|epochs| epochs.contains(&epoch))
    }

    /// Returns the newest snapshot of `generation`, or its base.
    pub(super) fn find_head(&self, generation: Generation) -> Option<&Snapshot> {
        let placement = self.generations.values().rfind(|it| it.generation == generation)?;
        let own =
            self.list_snapshots(placement.first_epoch).rfind(|it| it.generation == generation);
        own.or(self.get_snapshot(placement.base))
    }

    /// Returns the complete snapshots from `epoch` on, oldest first.
    pub fn list_snapshots(&self, epoch: Epoch) -> impl DoubleEndedIterator<Item = &Snapshot> {
        self.snapshots.range(epoch..).map(|(_, snapshot)| snapshot)
    }

    /// Like [`Self::list_snapshots`], followed by those of other branches, which a restore can continue.
    pub(super) fn list_all_snapshots(&self, epoch: Epoch) -> impl Iterator<Item = &Snapshot> {
        self.list_snapshots(epoch).chain(self.other_snapshots.range(epoch..).map(|(_, it)| it))
    }

    pub fn get_newest_epoch(&self) -> Epoch {
        self.snapshots.keys().next_back().copied().unwrap_or(0)
    }

    pub fn get_newest_cut(&self) -> Epoch {
        self.newest_cut
    }

    /// Lists the pins of `placement` that are not in `destroyed_pins`.
    pub fn list_pins(&self, placement: &Placement) -> Vec<Epoch> {
        placement
            .pinned
            .iter()
            .copied()
            .filter(|it| !self.destroyed_pins.contains_key(it))
            .collect()
    }

    /// Lists the remaining shards of the current pins that are in `destroyed_pins`.
    pub(super) fn list_remaining_shards(&self) -> Vec<(ShardId, Epoch)> {
        let Some(placement) = self.get_placement() else { return Vec::new() };
        let pins = self.destroyed_pins.iter().filter(|(pin, _)| placement.pinned.contains(pin));
        let shards = pins.flat_map(|(pin, destroyed)| {
            let shards = placement.topology.map.list_shards();
            shards.filter(|shard| !destroyed.contains(shard)).map(|shard| (shard, *pin))
        });
        shards.collect()
    }

    /// Returns the snapshots that stores must keep.
    pub fn list_kept_epochs(&self) -> BTreeSet<Epoch> {
        let pinned = self.get_placement().into_iter().flat_map(|it| self.list_pins(it));
        let pinned = pinned.filter(|pin| !self.released_pins.epochs.contains(pin));
        // A second recovery may abandon the cut of the first, within the limits of `add_recovery`.
        let recovered_cut = self.recovered_cuts.iter().rfind(|epoch| {
            self.get_placement().is_none_or(|it| it.lineage.contains(it.lineage.locate(**epoch)))
        });
        let newest = self.snapshots.keys().next_back().max(recovered_cut).copied();
        let head = newest.map(|newest| match self.find_given_up_epochs() {
            Some(given_up) if given_up.contains(&newest) => given_up.start - 1,
            _ => newest,
        });
        pinned.chain(head).collect()
    }

    /// Returns the epochs between the current history and its base, if an operator has given up a
    /// complete snapshot among them.
    fn find_given_up_epochs(&self) -> Option<Range<Epoch>> {
        let history = self.get_placement()?.lineage.get_current();
        let epochs = history.base.epoch + 1..history.first_epoch;
        let has_snapshot = self.snapshots.range(epochs.clone()).next().is_some();
        (history.cause == Cause::Fork && has_snapshot).then_some(epochs)
    }

    /// Returns the number of handoffs that finished without a rollback, while at least
    /// `min_concurrency` were in progress.
    pub fn count_handoffs(&self, min_concurrency: usize) -> u64 {
        let pairs = self.placements.values().zip(self.placements.values().skip(1));
        let is_handoff = |(old, new): &(&Arc<Placement>, &Arc<Placement>)| {
            let mut shards = old.shards.iter().zip(&new.shards);
            old.generation == new.generation
                && old.later_handoffs.len() + 1 >= min_concurrency
                && shards.any(|(old, new)| old.server != new.server)
        };
        pairs.filter(is_handoff).count() as u64
    }

    pub(super) fn record_cut(&mut self, cut: Epoch) {
        self.newest_cut = self.newest_cut.max(cut);
    }

    /// Records that handlers may run, with `complete` as the newest complete snapshot.
    pub(super) fn record_running_base(&mut self, complete: Epoch) {
        if self.is_recovered_cut(complete) {
            self.running_cut = self.running_cut.max(complete);
        }
    }

    /// Returns whether the version is new, and fails if it stands for two placements.
    pub(super) fn check_version(&self, placement: &Arc<Placement>) -> Result<bool, Violation> {
        let Some(known) = self.placements.get(&placement.version) else { return Ok(true) };
        let is_same = Arc::ptr_eq(known, placement) || known == placement;
        ensure!(is_same, Catalog, "one version names both {known:?} and {placement:?}");
        Ok(false)
    }

    /// Lists the histories of `placement` that began since the earlier placements, newest first.
    fn list_new_histories<'a>(
        &self,
        placement: &'a Placement,
    ) -> impl Iterator<Item = &'a History> {
        let is_new = |history: &&History| {
            let mut earlier = self.generations.values();
            earlier.len() > 0 && earlier.all(|it| it.lineage.find_history(history.id).is_none())
        };
        placement.lineage.list_histories().iter().rev().take_while(is_new)
    }

    /// Returns the history of a recovery, if `placement` is the first that shows it.
    pub(super) fn find_new_recovery<'a>(&self, placement: &'a Placement) -> Option<&'a History> {
        self.list_new_histories(placement)
            .find(|it| matches!(it.cause, Cause::Recovery | Cause::Fork))
    }

    /// Checks that the recovery that began `history` lost neither a complete snapshot nor a recovered
    /// cut that has run, unless an operator has confirmed that.
    pub(super) fn add_recovery(
        &mut self,
        placement: &Placement,
        history: &History,
    ) -> Result<(), Violation> {
        self.recovery_count += 1;
        let base = history.base.epoch;
        let expected = if history.cause == Cause::Fork {
            self.running_cut = 0;
            0
        } else {
            self.get_newest_epoch().max(self.running_cut)
        };
        // A restore that had not completed may or may not take effect.
        let is_restore = |it: &History| {
            it.cause.is_revoking() && it.id != history.id && it.first_epoch > expected
        };
        let mut restores = placement.lineage.list_histories().iter().filter(|it| is_restore(it));
        ensure!(
            base >= expected || restores.any(|restore| restore.base.epoch == base),
            Catalog,
            "a recovery continues snapshot {base}, although snapshot {expected} was complete"
        );
        // It may reuse the numbers of generations that no surviving node knows, and that never ran.
        self.placements.retain(|version, _| *version < placement.version);
        self.generations.retain(|epoch, _| *epoch < placement.first_epoch);
        self.other_snapshots.append(&mut self.snapshots.split_off(&placement.first_epoch));
        self.newest_cut = self.newest_cut.min(placement.first_epoch);
        Ok(())
    }

    /// Returns whether `placement` starts a generation.
    pub(super) fn add_placement(&mut self, placement: &Arc<Placement>) -> Result<bool, Violation> {
        let Placement { generation, base, first_epoch, .. } = **placement;
        let is_new_generation =
            generation > self.get_generation() || self.find_new_recovery(placement).is_some();
        let chosen = self.list_new_histories(placement).find(|it| it.cause != Cause::ColdStart);
        let expected_base = match chosen {
            Some(history) => history.base.epoch,
            None => self.find_head(self.get_generation()).map_or(0, |head| head.epoch),
        };
        let previous =
            self.placements.values().next_back().filter(|it| it.version < placement.version);
        for released in previous.iter().flat_map(|it| it.pinned.difference(&placement.pinned)) {
            self.destroyed_pins.remove(released);
        }
        self.placements.insert(placement.version, Arc::clone(placement));
        if !is_new_generation {
            return Ok(false);
        }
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
    pub fn find_lineage(&self, epoch: Epoch) -> Result<(Generation, Epoch), Violation> {
        let (_, placement) = self.generations.range(..=epoch).next_back().ok_or_else(|| {
            Check::Catalog.fail(format!("snapshot {epoch} belongs to no generation"))
        })?;
        let Placement { generation, base, first_epoch, .. } = **placement;
        let previous = self.snapshots.range(first_epoch..epoch).next_back();
        Ok((
            generation,
            previous.map_or(if base == 0 { self.origin } else { base }, |(epoch, _)| *epoch),
        ))
    }

    /// Fails if one of `epochs`, which `node` takes for complete, is one that a rollback has abandoned.
    pub(super) fn check_complete_epochs(
        &self,
        node: NodeId,
        epochs: &EpochSet,
    ) -> Result<(), Violation> {
        let pairs = self.generations.values().zip(self.generations.values().skip(1));
        for (old, new) in pairs.filter(|(old, new)| old.get_id().0 == new.get_id().0) {
            // A recovery may undo a rollback that no store had recorded, and that never ran.
            let recovered = self.recovered_cuts.range(..new.first_epoch).next_back();
            let first_abandoned = old.first_epoch.max(new.base.max(*recovered.unwrap_or(&0)) + 1);
            let epoch = epochs.find_newest(new.first_epoch - 1).unwrap_or(0);
            ensure!(
                epoch < first_abandoned,
                Catalog,
                "{node} takes abandoned epoch {epoch} for complete"
            );
        }
        Ok(())
    }

    /// Adds an epoch that never completed.
    pub(super) fn add_recovered_cut(&mut self, snapshot: Snapshot) {
        self.recovered_cuts.insert(snapshot.epoch);
        self.other_snapshots.insert(snapshot.epoch, snapshot);
    }

    pub(super) fn add_snapshot(&mut self, snapshot: Snapshot) -> Result<(), Violation> {
        let Snapshot { epoch, generation, .. } = snapshot;
        ensure!(
            generation == self.get_generation() || epoch < self.get_newest_epoch(),
            Catalog,
            "snapshot {epoch} of generation {generation} completed after a rollback"
        );
        self.snapshots.insert(epoch, snapshot);
        Ok(())
    }
}
