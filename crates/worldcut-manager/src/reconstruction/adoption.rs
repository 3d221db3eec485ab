//! Builds the reconstructed catalog from the newest checkpoint of the chosen branch.

use std::collections::BTreeMap;
use std::sync::Arc;

use worldcut_protocol::ids::Epoch;
use worldcut_protocol::lineage::Lineage;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::admin::SnapshotInfo;

use crate::branches::{Branch, Branches};
use crate::catalog::{Catalog, Completion, KeptSnapshot, RetentionReason};
use crate::kept_owners::{KeptOwners, list_owners};
use crate::result_expiry::skip_sequences;

/// Returns the managers' `catalog` with the state of `chosen`, which placement `next` continues.
pub(super) fn build_catalog(
    catalog: &Catalog,
    branches: &Branches,
    chosen: &Branch,
    next: &Placement,
) -> Catalog {
    let checkpoint = branches.find_catalog(chosen).map(|(_, catalog)| catalog.clone());
    let mut result = catalog.clone().with_checkpoint(checkpoint.unwrap_or_default());
    // The lost managers may have executed any request.
    skip_sequences(&mut result, next.generation);
    result.kept = collect_pinned(branches, chosen);
    for (id, kept) in collect_abandoned(catalog, branches, chosen, &next.lineage) {
        if result.kept.get(&id).is_none_or(|own| own.retention < kept.retention) {
            result.kept.insert(id, kept);
        }
    }
    let is_needed = |id| id == chosen.snapshot || result.kept.contains_key(&id);
    result.kept_owners = collect_owners(catalog, branches, is_needed);
    if chosen.placement.generation == chosen.generation {
        result.completions.extend(Completion::new(&chosen.placement, chosen.snapshot));
    }
    // `next` has the quarantines of every branch.
    for (_, other) in branches.branches.iter().filter_map(|it| branches.find_catalog(it)) {
        result.fatal_builds.extend(&other.fatal_builds);
        if !other.bans.banned_actors.is_subset(&result.bans.banned_actors) {
            let bans = Arc::make_mut(&mut result.bans);
            bans.banned_actors.extend(&other.bans.banned_actors);
            bans.version = next.get_id().0.0;
        }
    }
    result
}

/// Returns the owners in each snapshot for which `is_needed` holds. Later sources override earlier
/// ones, since a branch's placement can be newer than its last snapshot.
fn collect_owners(
    catalog: &Catalog,
    branches: &Branches,
    is_needed: impl Fn(Epoch) -> bool,
) -> KeptOwners {
    let last_snapshots = branches.branches.iter();
    let last_snapshots =
        last_snapshots.map(|it| (it.snapshot, list_owners(&it.placement, it.snapshot)));
    let saved = branches.catalogs.values().flat_map(|it| it.kept_owners.list_snapshots());
    let known = catalog.kept.keys().chain([&catalog.newest.id]);
    let known = known.map(|id| (*id, catalog.get_owners(*id).to_vec()));
    let mut owners = BTreeMap::new();
    owners.extend(last_snapshots.chain(saved).chain(known).filter(|(id, _)| is_needed(*id)));
    KeptOwners::new(owners.iter().map(|(id, owners)| (*id, &owners[..])))
}

/// Returns the entries for the pins of `branch`. Stores have kept exactly those snapshots, but they
/// save pins and checkpoints separately, so the checkpoint may lack the newest.
fn collect_pinned(branches: &Branches, branch: &Branch) -> BTreeMap<Epoch, KeptSnapshot> {
    let find_entry = |id: Epoch| {
        let (version, catalog) = branches.find_catalog(branch)?;
        // A later history may be a restore, which has retained the last snapshot before it.
        let histories = branch.placement.lineage.list_histories().iter();
        let mut ends = histories.skip_while(|it| it.id != version.history).filter_map(|it| it.end);
        catalog.kept.get(&id).filter(|_| ends.all(|(_, last)| last != id)).cloned()
    };
    // The stores that are left of a branch may know of a pin for which they lack layers.
    let pins = branch.pins.snapshots.range(..branch.placement.first_epoch.max(branch.snapshot + 1));
    let build_entry =
        |id| find_entry(id).unwrap_or_else(|| retain_snapshot(branches, "recovered", id));
    pins.map(|id| (*id, build_entry(*id))).collect()
}

/// Retains the last snapshot and the retained ones of each branch but `chosen`, if the stores have
/// all of them or `catalog` keeps them. It omits those whose epoch, or an ancestor's, the new
/// `lineage` gives to another history.
fn collect_abandoned(
    catalog: &Catalog,
    branches: &Branches,
    chosen: &Branch,
    lineage: &Lineage,
) -> BTreeMap<Epoch, KeptSnapshot> {
    let others = branches.branches.iter().filter(|branch| branch.get_id() != chosen.get_id());
    let ids = others.flat_map(|branch| {
        let is_needed = |id: &Epoch| {
            let kept = branches.find_catalog(branch).and_then(|(_, it)| it.kept.get(id));
            match kept.map(|kept| kept.retention) {
                Some(RetentionReason::Manual) => true,
                Some(RetentionReason::Reading) => false,
                Some(RetentionReason::Automatic) | None => !chosen.pins.snapshots.contains(id),
            }
        };
        let last = Some(branch.snapshot).filter(|id| *id != chosen.snapshot);
        branch.pins.snapshots.iter().copied().filter(is_needed).chain(last).filter(|id| {
            (catalog.kept.contains_key(id) || branches.is_whole(branch, *id))
                && branch.placement.lineage.is_located_equally(*id, lineage)
        })
    });
    // The retention policy still removes the periodic snapshots that the managers know.
    let is_periodic = |kept: &&KeptSnapshot| {
        kept.retention == RetentionReason::Automatic
            && catalog.kept.contains_key(&kept.info.id)
            && branches.branches.iter().all(|it| it.snapshot != kept.info.id)
    };
    let build_entry = |id| match branches.find_kept_snapshot(id).filter(is_periodic) {
        Some(kept) => kept.clone(),
        None => retain_snapshot(branches, "abandoned", id),
    };
    ids.map(|id| (id, build_entry(id))).collect()
}

/// Returns an entry that only an operator removes. Without a known name, it is `{prefix}-{id}`.
fn retain_snapshot(branches: &Branches, prefix: &str, id: Epoch) -> KeptSnapshot {
    let kept = branches.find_kept_snapshot(id).map(|kept| &kept.info);
    let known = kept.or_else(|| branches.catalogs.values().find_map(|it| it.find_snapshot(id)));
    let mut info = SnapshotInfo { id, is_retained: true, ..known.cloned().unwrap_or_default() };
    info.name.get_or_insert_with(|| format!("{prefix}-{id}"));
    KeptSnapshot { info, retention: RetentionReason::Manual }
}
