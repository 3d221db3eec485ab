//! Finds the newest state of a world from its stores, when the catalog cannot be trusted.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use super::join_names;
use crate::defect::{Defect, Defects};
use crate::ids::{Epoch, Generation, NodeId, ShardId};
use crate::inventory::{Inventory, Relation};
use crate::lineage::HistoryId;
use crate::placement::{Pins, Placement};
use crate::protocol::control::StoreStatus;

/// No store trails the newest snapshot of its generation by this many epochs and still has a path
/// to it. Another history's layers are further away.
const MAX_EPOCH_LAG: u64 = 1 << 20;

/// The newest known state of one history.
#[derive(Clone, Debug)]
pub(super) struct Branch {
    pub placement: Placement,
    pub pins: Pins,
    pub generation: Generation,
    /// The snapshot from which the branch would continue.
    pub snapshot: Epoch,
    pub stores: Vec<NodeId>,
}

impl Branch {
    pub(super) fn new(placement: Placement, known: (Generation, Epoch)) -> Self {
        let (generation, snapshot) = known.max((placement.generation, placement.base));
        Self { pins: placement.get_pins(), placement, generation, snapshot, stores: Vec::new() }
    }

    pub(super) fn get_id(&self) -> HistoryId {
        self.placement.lineage.get_current().id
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
    /// The branches that no other accounts for. There is at least one.
    pub branches: Vec<Branch>,
    defects: Defects,
}

impl<'a> Branches<'a> {
    /// `catalog` is what the managers know, which may be no more than a new world's placement.
    pub(super) fn new(
        catalog: Branch,
        statuses: impl IntoIterator<Item = (NodeId, &'a StoreStatus)>,
        defects: Defects,
    ) -> Self {
        let mut inventories = BTreeMap::new();
        let mut histories = BTreeMap::from([(catalog.get_id(), catalog.clone())]);
        let statuses = Vec::from_iter(statuses);
        let copies = statuses.iter().filter_map(|(_, status)| status.inventory.as_ref());
        let placements = copies.filter_map(|it| it.catalog_copy.placement.as_deref());
        let newest_placement = placements.fold(&catalog.placement, |newest, placement| {
            std::cmp::max_by_key(newest, placement, |it| (it.first_epoch, it.version))
        });
        for (store, status) in statuses {
            let Some(inventory) = status.inventory.as_deref() else { continue };
            let copy = &inventory.catalog_copy;
            let placement = match &copy.placement {
                Some(placement) => Placement::clone(placement),
                None if status.newest_known.1 == 0 => continue,
                None => guess_placement(newest_placement, status.newest_known.1),
            };
            let mut branch = Branch::new(placement, status.newest_known);
            (branch.pins, branch.stores) = (copy.pins.clone(), vec![store]);
            match histories.get_mut(&branch.get_id()) {
                Some(known) => known.merge(branch),
                None => drop(histories.insert(branch.get_id(), branch)),
            }
            inventories.insert(store, inventory);
        }
        // An empty catalog is no alternative to what a store has.
        let is_empty = |it: &Branch| it.generation == 0 && !inventories.is_empty();
        histories.retain(|_, branch| !is_empty(branch));
        let mut result = Self { inventories, branches: Vec::new(), defects };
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
        let epochs = self.inventories.values().filter_map(|it| it.epochs.get(&ShardId(0)));
        let candidates = BTreeSet::from_iter(epochs.flatten().copied());
        let mut candidates = candidates.range(first..first + MAX_EPOCH_LAG).copied();
        // Without the last generation's placement, an epoch may be one that a rollback abandoned.
        let is_last_generation = branch.placement.generation == branch.generation
            && !self.defects.contains(Defect::RecoverRecordedSnapshot);
        let is_whole = |epoch: &Epoch| self.list_missing_shards(branch, *epoch).next().is_none();
        candidates.rfind(is_whole).filter(|_| is_last_generation).unwrap_or(branch.snapshot)
    }

    /// Lists the shards for which no store has a path to `epoch`.
    pub(super) fn list_missing_shards(
        &self,
        branch: &Branch,
        epoch: Epoch,
    ) -> impl Iterator<Item = ShardId> {
        branch.placement.topology.map.list_shards().filter(move |shard| {
            let mut held = self.inventories.values().filter_map(|it| it.epochs.get(shard));
            !held.any(|epochs| epochs.contains(&epoch))
        })
    }

    /// Returns the only branch, if enough stores have reported to prove that none has a newer
    /// snapshot. Otherwise it says what may be lost.
    pub(super) fn find_proven(&self) -> Result<&Branch, String> {
        let branch = self.find_branch(None)?;
        let mut missing = BTreeSet::new();
        for index in BTreeSet::from_iter(branch.placement.shards.iter().map(|shard| shard.group)) {
            let group = &branch.placement.groups[index as usize];
            let holders = group.list_holders();
            let silent = Vec::from_iter(holders.filter(|it| !self.inventories.contains_key(it)));
            if silent.len() >= group.get_quorum() {
                missing.extend(silent);
            }
        }
        if missing.is_empty() || self.defects.contains(Defect::RecoverWithoutProof) {
            return Ok(branch);
        }
        Err(format!(
            "durable actions after snapshot {} may be only on {}, which are down or have empty \
             disks; start them, or give those actions up with `manager recover --accept-data-loss`",
            branch.snapshot,
            join_names(missing)
        ))
    }

    /// Returns the branch that an operator chose, if the stores can supply all of it.
    pub(super) fn find_chosen(&self, id: Option<HistoryId>) -> Result<&Branch, String> {
        let branch = self.find_branch(id)?;
        let shards = Vec::from_iter(self.list_missing_shards(branch, branch.snapshot));
        if shards.is_empty() {
            return Ok(branch);
        }
        let (shards, snapshot, id) = (join_names(shards), branch.snapshot, branch.get_id());
        Err(format!("no running store has shards {shards} of snapshot {snapshot} of history {id}"))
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

/// Returns a stand-in for a store's placement, which is damaged or absent, as in format 1. Any other
/// is newer.
fn guess_placement(newest: &Placement, complete: Epoch) -> Placement {
    let mut placement = Placement { generation: 0, version: 0, base: 0, ..newest.clone() };
    placement.lineage.truncate_after(complete);
    placement
}
