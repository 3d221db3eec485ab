//! Finds the newest state of a world from its stores, when the catalog cannot be trusted.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use worldcut_protocol::codec::tagged;
use worldcut_protocol::defect::{Defect, Defects};
use worldcut_protocol::ids::{Epoch, Generation, NodeId, Role, ShardId, Tick};
use worldcut_protocol::inventory::{CheckpointVersion, Inventory, Relation, can_join_fragments};
use worldcut_protocol::lineage::{
    Cause, History, HistoryId, Lineage, MAX_EPOCH_LAG, MIN_SKIPPED_EPOCH_COUNT, SnapshotRef,
};
use worldcut_protocol::placement::{Pins, Placement};
use worldcut_protocol::protocol::admin::RecoveryChoice;
use worldcut_protocol::protocol::store_status::StoreStatus;
use worldcut_protocol::topology::Topology;

use super::catalog::{Catalog, KeptSnapshot};
use super::join_names;

/// The newest known state of one history.
#[derive(Clone, Debug)]
pub(super) struct Branch {
    pub placement: Placement,
    pub pins: Pins,
    pub generation: Generation,
    /// The snapshot from which the branch would continue.
    pub snapshot: Epoch,
    /// The newest snapshot that a node has recorded as complete, or as a generation's base.
    pub recorded_snapshot: Epoch,
    pub stores: Vec<NodeId>,
}

impl Branch {
    pub(super) fn new(placement: Placement, known: (Generation, Epoch)) -> Self {
        let (generation, snapshot) = known.max((placement.generation, placement.base));
        let (pins, stores) = (placement.get_pins(), Vec::new());
        Self { pins, placement, generation, snapshot, recorded_snapshot: snapshot, stores }
    }

    pub(super) fn get_id(&self) -> HistoryId {
        self.placement.lineage.get_current().id
    }

    fn is_below_quorum(&self, store_count: usize) -> bool {
        self.placement.groups.iter().all(|group| store_count < group.get_quorum())
    }

    fn is_covered_by(&self, other: &Self) -> bool {
        let [own, other] = [self, other].map(|branch| &branch.placement.lineage);
        Relation::between(own, self.snapshot, other) == Relation::Covered
    }

    /// Adds what another node knows of the same history.
    fn merge(&mut self, other: Self) {
        let get_order = |placement: &Placement| (placement.generation, placement.version);
        if get_order(&other.placement) > get_order(&self.placement) {
            self.placement = other.placement;
        }
        if other.pins.source > self.pins.source {
            self.pins = other.pins;
        }
        (self.generation, self.snapshot) =
            (self.generation, self.snapshot).max((other.generation, other.snapshot));
        self.recorded_snapshot = self.snapshot;
        self.stores.extend(other.stores);
    }
}

impl fmt::Display for Branch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let history = self.placement.lineage.get_current();
        let count = (self.snapshot + 1).saturating_sub(history.first_epoch);
        let (id, base, snapshot) = (history.id, history.base.epoch, self.snapshot);
        let stores = join_names(&self.stores);
        write!(formatter, "history {id} has {count} epochs from snapshot {base} to {snapshot}")?;
        write!(formatter, ", on {}", if stores.is_empty() { "no store" } else { &stores })
    }
}

/// The stores' inventories, and the branches that they show.
pub(super) struct Branches<'a> {
    /// Those of the stores whose disks are not empty.
    inventories: BTreeMap<NodeId, &'a Inventory>,
    /// The topology of the cluster directory, which may be newer than every known placement.
    topology: &'a Topology,
    /// The stores in `inventories` that have read all their files, and so prove what they do not have.
    witnesses: BTreeSet<NodeId>,
    /// For each store in `inventories`, the highest snapshot that it knows to be complete.
    highest_epochs: BTreeMap<NodeId, Epoch>,
    /// The stores in `inventories` that have layers of each shard.
    holders: BTreeMap<ShardId, Vec<NodeId>>,
    /// The stores' checkpoints, and the managers' own catalog.
    pub catalogs: BTreeMap<CheckpointVersion, Catalog>,
    /// The branches that no other accounts for. There is at least one.
    pub branches: Vec<Branch>,
    /// The epochs that have failed their audit. They count as not whole.
    failed_epochs: Vec<SnapshotRef>,
    defects: Defects,
}

impl<'a> Branches<'a> {
    /// `catalog` is what the managers know, which may be no more than a new world's placement.
    pub(super) fn new(
        catalog: Branch,
        topology: &'a Topology,
        statuses: impl IntoIterator<Item = (NodeId, &'a StoreStatus)>,
        failed_epochs: Vec<SnapshotRef>,
        defects: Defects,
    ) -> Self {
        let (mut inventories, mut witnesses) = (BTreeMap::new(), BTreeSet::new());
        let (mut highest_epochs, mut holders) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        let mut histories = BTreeMap::from([(catalog.get_id(), catalog)]);
        let mut statuses = Vec::from_iter(
            statuses
                .into_iter()
                .filter_map(|(store, status)| Some((store, status, status.inventory.as_deref()?))),
        );
        let copies = statuses.iter().filter(|(_, status, _)| status.head.is_copy);
        let copies = BTreeSet::from_iter(copies.map(|(store, ..)| *store));
        // A guess uses every placement, and the guesses for lower epochs.
        statuses.sort_by_key(|(_, status, inventory)| {
            inventory.catalog_copy.placement.is_none().then_some(status.newest_known.1)
        });
        for (store, status, inventory) in statuses {
            let (copy, complete) = (&inventory.catalog_copy, status.newest_known.1);
            let placement = match &copy.placement {
                Some(placement) => Placement::clone(placement),
                None if complete == 0 => continue,
                None => guess_placement(&histories, complete),
            };
            let last_pin = copy.pins.snapshots.last().copied().unwrap_or(0);
            highest_epochs.insert(store, complete.max(placement.base).max(last_pin));
            inventory.epochs.keys().for_each(|it| holders.entry(*it).or_default().push(store));
            let mut branch = Branch::new(placement, status.newest_known);
            (branch.pins, branch.stores) = (copy.pins.clone(), vec![store]);
            match histories.get_mut(&branch.get_id()) {
                Some(known) => known.merge(branch),
                None => drop(histories.insert(branch.get_id(), branch)),
            }
            inventories.insert(store, inventory);
            witnesses.extend(status.read_error.is_none().then_some(store));
        }
        // Copied files may be outdated, so they say nothing about a store that is missing.
        if topology.list_nodes(Role::Store).any(|store| !witnesses.contains(&store)) {
            witnesses = &witnesses - &copies;
        }
        // An empty catalog is no alternative to what a store has.
        let is_empty = |it: &Branch| it.generation == 0 && !inventories.is_empty();
        histories.retain(|_, branch| !is_empty(branch));
        let checkpoints =
            inventories.values().map(|it| (it.checkpoint.version, &it.checkpoint.catalog));
        let checkpoints =
            BTreeMap::from_iter(checkpoints.filter(|(_, bytes)| !bytes.is_empty())).into_iter();
        let catalogs =
            checkpoints.filter_map(|(version, bytes)| Some((version, tagged::decode(bytes).ok()?)));
        let mut result = Self {
            inventories,
            topology,
            witnesses,
            highest_epochs,
            holders,
            catalogs: catalogs.collect(),
            branches: Vec::new(),
            failed_epochs,
            defects,
        };
        for (id, branch) in &histories {
            let is_successor = |other: &&Branch| {
                other.get_id() != *id && other.placement.lineage.find_history(*id).is_some()
            };
            if !histories.values().filter(is_successor).any(|other| branch.is_covered_by(other)) {
                let snapshot = result.find_newest_stored(branch);
                result.branches.push(Branch { snapshot, ..branch.clone() });
            }
        }
        // What remains of a history in which nothing completed is no alternative.
        result.branches.sort_by_key(|it| (it.snapshot, it.placement.first_epoch));
        let newest = result.branches.pop().expect("the newest history has no successor");
        result.branches.retain(|branch| !branch.is_covered_by(&newest));
        result.branches.push(newest);
        result
    }

    /// Returns the newest snapshot of `branch` that may have completed.
    ///
    /// Clients learn of a completion before any store has recorded it. But two stores had synced
    /// each of its layers, and an epoch whose layers all exist is a consistent cut.
    fn find_newest_stored(&self, branch: &Branch) -> Epoch {
        let first = (branch.snapshot + 1).max(branch.placement.first_epoch);
        let candidates = self.list_candidates();
        let mut candidates = candidates.range(first..first + MAX_EPOCH_LAG).copied();
        // Without the last generation's placement, an epoch may be one that a rollback abandoned.
        let is_last_generation = branch.placement.generation == branch.generation
            && !self.defects.contains(Defect::RecoverRecordedSnapshot);
        let is_whole = |epoch: &Epoch| self.is_whole(branch, *epoch);
        candidates.rfind(is_whole).filter(|_| is_last_generation).unwrap_or(branch.snapshot)
    }

    /// Lists the epochs that may be whole, by the layers of the first shard.
    fn list_candidates(&self) -> BTreeSet<Epoch> {
        let whole = self.inventories.values().filter_map(|it| it.epochs.get(&ShardId(0)));
        let fragments = self.inventories.values().filter_map(|it| it.fragments.get(&ShardId(0)));
        let fragments = fragments.flatten().flat_map(|fragment| fragment.epochs.clone());
        whole.flat_map(|it| it.iter()).chain(fragments).collect()
    }

    /// Returns whether a node knows that no rollback has abandoned `epoch` of `branch`.
    fn is_known_complete(&self, branch: &Branch, epoch: Epoch) -> bool {
        let placement = &branch.placement;
        let is_known_to = |(store, inventory): (&NodeId, &&Inventory)| {
            inventory.complete_epochs.contains(epoch) && !self.is_foreign(*store, branch, epoch)
        };
        placement.generation == branch.generation && epoch >= placement.first_epoch
            || self.inventories.iter().any(is_known_to)
            || self.catalogs.values().flat_map(Catalog::list_completions).any(|it| {
                (it.first_epoch..=it.last.epoch).contains(&epoch)
                    && it.last.history == placement.lineage.locate(epoch).history
            })
    }

    /// Returns the newest whole snapshot from which `branch` descends, or else one that it retains.
    fn find_older_whole(&self, branch: &Branch) -> Option<Epoch> {
        let lineage = &branch.placement.lineage;
        let head = lineage.locate(branch.snapshot);
        let is_ancestor = |epoch: &Epoch| lineage.is_ancestor(lineage.locate(*epoch), head);
        let mut candidates = Vec::from_iter(self.list_candidates());
        candidates.retain(|epoch| is_ancestor(epoch) || branch.pins.snapshots.contains(epoch));
        // A snapshot that a restore has replaced is the last resort.
        candidates.sort_by_key(is_ancestor);
        // Hundreds of consecutive epochs may lack the same shard, so that one is checked first.
        let mut missing = ShardId(0);
        candidates.into_iter().rfind(|epoch| {
            self.has_shard(branch, missing, *epoch)
                && self.list_missing_shards(branch, *epoch).next().map(|it| missing = it).is_none()
                && self.is_known_complete(branch, *epoch)
        })
    }

    /// Returns whether `epoch` on `store` is a snapshot of another history than in `branch`.
    fn is_foreign(&self, store: NodeId, branch: &Branch, epoch: Epoch) -> bool {
        let Some(own) = &self.inventories[&store].catalog_copy.placement else { return false };
        let lineage = &branch.placement.lineage;
        let highest_epoch = self.highest_epochs[&store].max(own.first_epoch);
        own.lineage.locate(epoch) != lineage.locate(epoch)
            && (own.lineage.list_reassigned_epochs(highest_epoch, lineage).iter())
                .any(|epochs| epochs.contains(&epoch))
    }

    /// Lists the stores that have layers of `shard`, and in which `epoch` is one of `branch`.
    fn list_holders(
        &self,
        branch: &Branch,
        shard: ShardId,
        epoch: Epoch,
    ) -> impl Iterator<Item = (NodeId, &Inventory)> + Clone {
        let holders = self.holders.get(&shard).into_iter().flatten();
        let holders = holders.filter(move |store| !self.is_foreign(**store, branch, epoch));
        holders.map(|store| (*store, self.inventories[store]))
    }

    /// Lists the stores that have a layer of `shard` that ends at the snapshot of `branch`.
    pub(super) fn list_layer_holders(&self, branch: &Branch, shard: ShardId) -> Vec<NodeId> {
        let epoch = branch.snapshot;
        let holders = self.list_holders(branch, shard, epoch).filter(|(_, inventory)| {
            let mut fragments = inventory.fragments.get(&shard).into_iter().flatten();
            inventory.epochs[&shard].contains(epoch)
                || fragments.any(|fragment| fragment.epochs.contains(&epoch))
        });
        holders.map(|(store, _)| store).collect()
    }

    /// Returns whether a store has a path to `epoch` of `shard`, or repairs will join one.
    fn has_shard(&self, branch: &Branch, shard: ShardId, epoch: Epoch) -> bool {
        if self.failed_epochs.contains(&branch.placement.lineage.locate(epoch)) {
            return false;
        }
        let inventories = self.list_holders(branch, shard, epoch).map(|(_, inventory)| inventory);
        let whole = inventories.clone().map(|inventory| &inventory.epochs[&shard]);
        if whole.clone().any(|epochs| epochs.contains(epoch)) {
            return true;
        }
        let fragments = inventories.filter_map(|inventory| inventory.fragments.get(&shard));
        can_join_fragments(whole, &Vec::from_iter(fragments.flatten()), epoch)
            // Two stores had all of a complete snapshot, and a witness still has it.
            && (epoch <= branch.snapshot || self.list_unproven_stores(branch).len() > 1)
    }

    fn list_missing_shards(&self, branch: &Branch, epoch: Epoch) -> impl Iterator<Item = ShardId> {
        let shards = branch.placement.topology.map.list_shards();
        shards.filter(move |shard| !self.has_shard(branch, *shard, epoch))
    }

    pub(super) fn is_whole(&self, branch: &Branch, epoch: Epoch) -> bool {
        self.list_missing_shards(branch, epoch).next().is_none()
    }

    /// Lists the stores of the topology of `branch`, and those that were added later, that cannot
    /// show what they have acknowledged.
    pub(super) fn list_unproven_stores(&self, branch: &Branch) -> Vec<NodeId> {
        let known = Vec::from_iter(branch.placement.topology.list_nodes(Role::Store));
        let added = self.topology.list_nodes(Role::Store).filter(|it| Some(it) > known.last());
        let stores = known.iter().copied().chain(added);
        stores.filter(|it| !self.witnesses.contains(it) && !self.is_removed(branch, *it)).collect()
    }

    /// Returns whether `store` has left since the placement of `branch`. Indexes only grow, and the
    /// cluster directory drops a store only after its data has moved. The directory may also be older
    /// than its highest store, so that one needs a record of its removal.
    pub(super) fn is_removed(&self, branch: &Branch, store: NodeId) -> bool {
        let is_departing = |(_, catalog): (_, &Catalog)| {
            catalog.removals.iter().any(|it| it.nodes.contains_key(&store))
        };
        !self.topology.nodes.contains_key(&store)
            && (self.topology.list_nodes(Role::Store).any(|other| other > store)
                || self.find_catalog(branch).is_some_and(is_departing))
            && branch.placement.groups.iter().all(|group| !group.stores.contains(&store))
    }

    /// Returns the newest catalog of the history of `branch`, or else of an earlier one.
    pub(super) fn find_catalog(&self, branch: &Branch) -> Option<(CheckpointVersion, &Catalog)> {
        let mut histories = branch.placement.lineage.list_histories().iter().rev();
        let newest = histories
            .find_map(|history| self.catalogs.iter().rfind(|(it, _)| it.history == history.id));
        newest.map(|(version, catalog)| (*version, catalog))
    }

    /// Returns the entry for snapshot `id` with the strongest reason that any catalog has.
    pub(super) fn find_kept_snapshot(&self, id: Epoch) -> Option<&KeptSnapshot> {
        self.catalogs.values().filter_map(|it| it.kept.get(&id)).max_by_key(|it| it.retention)
    }

    /// Fails if the stores that cannot read their checkpoints may be the only ones with the newest.
    pub(super) fn check_checkpoints(&self, branch: &Branch) -> Result<(), String> {
        let unread = self.inventories.iter().filter(|(_, it)| it.is_checkpoint_unread);
        let unread = BTreeSet::from_iter(unread.map(|(store, _)| *store));
        let missing = &unread | &BTreeSet::from_iter(self.list_unproven_stores(branch));
        if unread.is_empty() || branch.is_below_quorum(missing.len()) {
            return Ok(());
        }
        Err(format!(
            "the snapshots' names and the operators' last changes may be only on {}, which are down or \
             cannot read the file `recovery`; start or repair them, or give those up with \
             `manager recover --accept-data-loss`",
            join_names(missing)
        ))
    }

    /// Returns the highest idle tick that a node has for the snapshot of `branch`, or 0.
    pub(super) fn find_idle_tick(&self, branch: &Branch) -> Tick {
        let ticks = self.inventories.values().map(|inventory| inventory.idle_tick);
        let ticks =
            ticks.filter(|it| (it.history, it.snapshot) == (branch.get_id(), branch.snapshot));
        let saved =
            self.find_catalog(branch).filter(|(version, _)| version.snapshot == branch.snapshot);
        ticks.map(|it| it.tick).fold(saved.map_or(0, |(_, catalog)| catalog.idle_tick), Tick::max)
    }

    /// Returns the only branch, if enough stores have reported to prove that none has a newer
    /// snapshot. Otherwise it says what may be lost.
    ///
    /// The known groups decide nothing: any two stores may have become the quorum of every group,
    /// while the others were down.
    pub(super) fn find_proven(&self) -> Result<&Branch, String> {
        let branch = self.find_branch(None)?;
        let missing = self.list_unproven_stores(branch);
        if branch.is_below_quorum(missing.len())
            || self.defects.contains(Defect::RecoverWithoutProof)
        {
            return Ok(branch);
        }
        Err(format!(
            "durable actions after snapshot {} may be only on {}, which are down, have empty disks \
             or copied files, or cannot read all their files; start or repair them, or give those actions up with \
             `manager recover --accept-data-loss`",
            branch.snapshot,
            join_names(missing)
        ))
    }

    /// Returns the branch that an operator chose, with a snapshot of which the stores have all.
    pub(super) fn find_chosen(&self, choice: RecoveryChoice) -> Result<Branch, String> {
        let branch = self.find_branch(choice.history)?;
        let newest = Some(branch.snapshot).filter(|epoch| self.is_whole(branch, *epoch));
        let find_older = || choice.accepts_data_loss.then(|| self.find_older_whole(branch))?;
        if let Some(snapshot) = newest.or_else(find_older) {
            return Ok(Branch { snapshot, ..branch.clone() });
        }
        let shards = join_names(self.list_missing_shards(branch, branch.snapshot));
        let advice = match choice.accepts_data_loss {
            true => "and no earlier snapshot is whole",
            false => "and only `--accept-data-loss` resumes from an earlier one",
        };
        let (snapshot, id) = (branch.snapshot, branch.get_id());
        Err(format!(
            "no running store has shards {shards} of snapshot {snapshot} of history {id}, {advice}"
        ))
    }

    fn find_branch(&self, id: Option<HistoryId>) -> Result<&Branch, String> {
        let found = match (id, &self.branches[..]) {
            (None, [only]) => Some(only),
            (None, _) => None,
            (Some(id), branches) => branches.iter().find(|branch| branch.get_id() == id),
        };
        found.ok_or_else(|| self.describe_fork())
    }

    pub(super) fn describe_fork(&self) -> String {
        let branches = Vec::from_iter(self.branches.iter().map(Branch::to_string)).join("; ");
        format!(
            "the world's history has forked: {branches}. Choose one with \
             `manager recover --history ID`"
        )
    }
}

/// Fails if `lineage` continues a result of [`guess_placement`] that may hide a restore of snapshot `id`.
pub(super) fn check_restore_record(lineage: &Lineage, id: Epoch) -> Result<(), String> {
    let find_guessed_epoch = |history: &History| match history.cause {
        Cause::ColdStart if history.id == HistoryId(history.first_epoch) => history.first_epoch,
        // No store had a placement, and the world was far beyond its first history.
        Cause::Fork if history.base.history == HistoryId::default() => {
            Some(history.base.epoch).filter(|epoch| *epoch >= MIN_SKIPPED_EPOCH_COUNT).unwrap_or(0)
        }
        _ => 0,
    };
    if lineage.list_histories().iter().all(|history| find_guessed_epoch(history) <= id) {
        return Ok(());
    }
    Err(format!(
        "`manager recover` continued from a store that had lost its record of restores, so snapshot \
         {id} may have been restored already; remove `--restore`, or run `snapshot restore {id}`"
    ))
}

/// Returns a stand-in for a store's placement, which is damaged or absent, as in format 1. Any other
/// is newer.
fn guess_placement(histories: &BTreeMap<HistoryId, Branch>, complete: Epoch) -> Placement {
    let newest =
        histories.values().max_by_key(|it| (it.placement.first_epoch, it.placement.version));
    let Branch { placement: newest, snapshot, .. } = newest.expect("the catalog has a history");
    let mut placement = Placement { generation: 0, version: 0, base: 0, ..newest.clone() };
    placement.lineage.truncate_after(complete);
    if newest.generation > 0 && complete > newest.first_epoch.max(*snapshot) + MAX_EPOCH_LAG {
        // No known history has come near that epoch, so it is taken for a sibling of the newest.
        let current = *newest.lineage.get_current();
        placement.first_epoch = complete;
        placement.lineage.set_end(current.id, Some((newest.generation, current.base.epoch)));
        let (id, cause) = (HistoryId(complete), Cause::ColdStart);
        placement.lineage.add_history(History { id, cause, first_epoch: complete, ..current });
    }
    placement
}
