//! What the stores' statuses prove.

use std::ops::RangeInclusive;

use worldcut_protocol::ids::Epoch;
use worldcut_protocol::inventory::{Fragment, Inventory};
use worldcut_protocol::lineage::{History, HistoryId, Lineage};
use worldcut_protocol::topology::{Machine, WorldMap};

use super::*;
use crate::branches::check_restore_record;
use crate::catalog::KeptSnapshot;
use crate::histories::LeaderId;

pub(crate) fn build_topology() -> Arc<Topology> {
    let machines = (0..3).map(|rack| Machine { host: format!("host-{rack}"), rack });
    Arc::new(Topology::new(machines.collect(), WorldMap::new(3, 1), |_| 0))
}

/// Returns the status of a store that has all of snapshot `epoch`, and knows that it is complete.
pub(crate) fn build_status(epoch: Epoch, has_placement: bool) -> StoreStatus {
    let topology = build_topology();
    let mut placement = build_initial_placement(&topology, &Settings::default());
    placement.lineage = Lineage::new(HistoryId(7));
    let mut inventory = Box::<Inventory>::default();
    inventory.catalog_copy.placement = has_placement.then(|| placement.into());
    inventory.epochs =
        topology.map.list_shards().map(|shard| (shard, [epoch].into_iter().collect())).collect();
    let read_error = (!has_placement).then(|| "pins is damaged".into());
    let (newest_known, inventory) = ((1, epoch), Some(inventory));
    StoreStatus { newest_known, inventory, read_error, ..Default::default() }
}

/// `statuses` are those of the first stores. The others are silent.
fn check_statuses(statuses: Vec<StoreStatus>) -> Result<(), String> {
    let topology = build_topology();
    let statuses = topology.list_nodes(Role::Store).zip(statuses).collect();
    check_stores(&topology, &Settings::default(), &statuses, None)
}

#[test]
fn a_store_with_a_damaged_placement_is_no_branch_of_its_own() {
    let statuses = [false, true, true].map(|has_placement| build_status(9, has_placement));
    assert_eq!(check_statuses(statuses.into()), Ok(()));
}

#[test]
fn a_store_that_could_not_read_a_file_proves_nothing() {
    let intact = build_status(9, true);
    assert_eq!(check_statuses(vec![intact.clone(), intact.clone()]), Ok(()));
    let unread = StoreStatus { read_error: Some("cannot read 1.log".into()), ..intact.clone() };
    // The second may have been alone with the silent store in recording a restore.
    for damaged in [unread, build_status(9, false)] {
        let result = check_statuses(vec![intact.clone(), damaged]);
        assert!(result.as_ref().is_err_and(|it| it.contains("store-1, store-2")), "{result:?}");
    }
}

#[test]
fn a_store_without_a_placement_and_far_ahead_has_another_history() {
    let [own, other] = [build_status(9, true), build_status(1 << 33, false)];
    for statuses in [vec![own.clone(), own.clone(), other.clone()], vec![other.clone(), own, other]]
    {
        let reason = check_statuses(statuses).expect_err("the recovery gives up a branch");
        assert!(
            reason.contains("has forked") && reason.matches(" epochs ").count() == 2,
            "{reason}"
        );
    }
}

#[test]
fn a_store_that_was_added_while_the_running_ones_were_down_counts_as_silent() {
    let machines = (0..4).map(|rack| Machine { host: format!("host-{rack}"), rack });
    let grown = Arc::new(Topology::new(machines.collect(), WorldMap::new(3, 1), |_| 0));
    let statuses = grown.list_nodes(Role::Store).zip(vec![build_status(9, true); 2]).collect();
    let result = check_stores(&grown, &Settings::default(), &statuses, None);
    assert!(result.as_ref().is_err_and(|it| it.contains("store-2, store-3")), "{result:?}");
}

fn set_checkpoint(status: &mut StoreStatus, history: u64, catalog: &Catalog) {
    let mut checkpoint = catalog.build_checkpoint();
    checkpoint.version.history = HistoryId(history);
    status.inventory.as_mut().unwrap().checkpoint = checkpoint.into();
}

/// The last placement of the removal of `machine` has reached no store, and another store is down.
fn recover_after_removal(machine: u32, is_recorded: bool) -> Result<(), String> {
    let machines = (0..4).map(|rack| Machine { host: format!("host-{rack}"), rack });
    let mut topology = Topology::new(machines.collect(), WorldMap::new(3, 1), |_| 0);
    let stores = Vec::from_iter(topology.list_nodes(Role::Store).filter(|it| it.index != machine));
    let mut status = build_status(9, true);
    if is_recorded {
        let mut removed = topology.clone();
        removed.nodes.retain(|_, address| address.machine == machine);
        set_checkpoint(
            &mut status,
            7,
            &Catalog { removals: vec![removed.into()], ..Default::default() },
        );
    }
    let catalog_copy = &mut status.inventory.as_mut().unwrap().catalog_copy;
    let placement = Arc::make_mut(catalog_copy.placement.as_mut().unwrap());
    placement.topology = Arc::new(topology.clone());
    placement.groups.iter_mut().for_each(|group| group.stores.clone_from(&stores));
    topology.machines.remove(&machine);
    topology.nodes.retain(|_, address| address.machine != machine);
    let statuses = stores[..2].iter().map(|store| (*store, status.clone())).collect();
    check_stores(&Arc::new(topology), &Settings::default(), &statuses, None)
}

#[test]
fn a_recovery_needs_no_store_whose_removal_has_finished() {
    assert_eq!(recover_after_removal(0, false), Ok(()));
}

#[test]
fn a_recovery_needs_no_store_of_the_last_machine_after_its_removal() {
    assert_eq!(recover_after_removal(3, true), Ok(()));
    // The directory may be older than the machine's addition.
    assert!(recover_after_removal(3, false).is_err_and(|it| it.contains("store-2, store-3")));
}

/// `up --restore` does nothing only if the lineage has the restore, so it must fail without one.
#[test]
fn a_lineage_shows_that_its_witnesses_had_damaged_pins() {
    let topology = build_topology();
    let check_record = |statuses: &[StoreStatus], history: HistoryId| {
        let choice = RecoveryChoice::from_history(history);
        let branches = build_branches(&topology, statuses);
        let (mut branch, cause) = select_branch(&branches, Some(choice), false).unwrap();
        branch.placement.base = branch.snapshot;
        branch.placement.first_epoch = branch.snapshot;
        let leader_id = LeaderId { incarnation: 0, term: 1, defects: Defects::default() };
        leader_id.begin_history(&mut branch.placement, &Catalog::default(), cause);
        let lineage = &branch.placement.lineage;
        assert_eq!(check_restore_record(lineage, lineage.get_current().first_epoch), Ok(()));
        check_restore_record(lineage, 9)
    };
    // A store without a placement has the history that a restore of snapshot 9 began.
    let (intact, damaged) = (build_status(9, true), build_status(1 << 33, false));
    let statuses = [intact.clone(), intact.clone(), damaged.clone()];
    assert!(check_record(&statuses, HistoryId(1 << 33)).is_err());
    assert!(check_record(&[damaged], HistoryId::default()).is_err());
    assert_eq!(check_record(&[intact], HistoryId(7)), Ok(()));
}

/// Returns the status of a store whose history `id` continues snapshot 9 with `epochs`.
fn build_branch_status(id: u64, epochs: RangeInclusive<Epoch>) -> StoreStatus {
    let mut status = build_status(*epochs.end(), true);
    let copy = &mut status.inventory.as_mut().unwrap().catalog_copy;
    let placement = Arc::make_mut(copy.placement.as_mut().unwrap());
    let (parent, first_epoch) = (*placement.lineage.get_current(), *epochs.start());
    let base = placement.lineage.locate(9);
    placement.lineage.set_end(parent.id, Some((1, 9)));
    placement.lineage.add_history(History { id: HistoryId(id), base, first_epoch, ..parent });
    (placement.base, placement.first_epoch) = (9, first_epoch);
    status
}

fn build_branches<'a>(topology: &'a Arc<Topology>, statuses: &'a [StoreStatus]) -> Branches<'a> {
    let empty = Branch::new(build_empty_placement(topology, &Settings::default()), (0, 0));
    let statuses = topology.list_nodes(Role::Store).zip(statuses);
    Branches::new(empty, topology, statuses, Vec::new(), Defects::default())
}

#[test]
fn a_branch_does_not_continue_from_an_epoch_that_only_a_sibling_has() {
    let topology = build_topology();
    let statuses = [build_branch_status(1, 100..=150), build_branch_status(2, 120..=160)];
    let choice = RecoveryChoice::from_history(HistoryId(1));
    let branch = build_branches(&topology, &statuses).find_chosen(choice).unwrap();
    assert_eq!(branch.snapshot, 150);
}

#[test]
fn the_chosen_branch_keeps_the_epochs_that_an_abandoned_one_has_also_used() {
    let topology = build_topology();
    // The chosen branch has epochs 100 to 150.
    for (epochs, is_retained) in [
        (120..=140, false),
        (120..=160, false),
        (90..=110, false),
        (90..=99, true),
        (151..=160, true),
    ] {
        let statuses = [build_branch_status(1, 100..=150), build_branch_status(2, epochs.clone())];
        let branches = build_branches(&topology, &statuses);
        let chosen = branches.find_chosen(RecoveryChoice::from_history(HistoryId(1))).unwrap();
        let mut lineage = chosen.placement.lineage.clone();
        lineage.merge_after(branches.branches.iter().map(|it| &it.placement.lineage), &[150]);
        assert!(
            (100..=150).all(|epoch| lineage.locate(epoch).history == HistoryId(1)),
            "{epochs:?}"
        );
        let void_epochs = chosen.placement.lineage.list_reassigned_epochs(150, &lineage);
        assert!(void_epochs.iter().all(|it| it.end <= 100 || it.start > 150), "{epochs:?}");
        let next = Placement { lineage, ..chosen.placement.clone() };
        let kept = build_catalog(&Catalog::default(), &branches, &chosen, &next).kept;
        assert_eq!(kept.len(), usize::from(is_retained), "{epochs:?}");
    }
}

#[test]
fn a_snapshot_is_whole_if_one_store_has_the_layer_that_another_has_lost() {
    // The first store has lost layer 4, and the second `lost_layer`.
    for (lost_layer, complete, expected) in [(7, 9, 9), (4, 9, 3), (7, 3, 6)] {
        let statuses = [4, lost_layer].map(|lost_layer| {
            let mut status = build_status(complete, true);
            let inventory = status.inventory.as_mut().unwrap();
            inventory.complete_epochs = (1..=complete).collect();
            for (shard, epochs) in &mut inventory.epochs {
                *epochs = (1..lost_layer).collect();
                let origins = [lost_layer].into_iter().collect();
                let fragment = Fragment { origins, epochs: lost_layer + 1..=9 };
                inventory.fragments.insert(*shard, vec![fragment]);
            }
            status
        });
        let choice = RecoveryChoice { history: None, accepts_data_loss: true };
        let branch = build_branches(&build_topology(), &statuses).find_chosen(choice).unwrap();
        assert_eq!(branch.snapshot, expected);
    }
}

/// Returns a catalog of history 7 whose newest snapshot is `newest`, and which keeps snapshot 9.
fn build_keeping_catalog(newest: Epoch, retention: RetentionReason, name: Option<&str>) -> Catalog {
    let info = SnapshotInfo { id: 9, name: name.map(Into::into), ..Default::default() };
    Catalog {
        placement: build_status(9, true).inventory.unwrap().catalog_copy.placement,
        newest: SnapshotInfo { id: newest, ..Default::default() },
        kept: [(9, KeptSnapshot { info, retention })].into(),
        ..Default::default()
    }
}

/// Returns the entry of snapshot 9, which is pinned, after a reconstruction from `catalog` and one store.
fn reconstruct_pin(catalog: &Catalog, status: StoreStatus) -> KeptSnapshot {
    let (topology, statuses) = (build_topology(), [status]);
    let mut branches = build_branches(&topology, &statuses);
    branches.catalogs.insert(catalog.get_version(), catalog.clone());
    let mut chosen = branches.branches[0].clone();
    chosen.pins.snapshots.insert(9);
    build_catalog(catalog, &branches, &chosen, &chosen.placement).kept.remove(&9).unwrap()
}

#[test]
fn the_newer_of_the_catalog_and_the_checkpoint_decides_why_a_snapshot_is_kept() {
    use RetentionReason::{Automatic, Manual, Reading};
    let entries = [(Reading, None), (Automatic, None), (Manual, Some("before-restore-of-2"))];
    for (own, saved) in entries.into_iter().flat_map(|own| entries.map(|saved| (own, saved))) {
        for (checkpoint_epoch, expected) in [(8, own), (9, own), (10, saved)] {
            let mut status = build_status(9, true);
            set_checkpoint(
                &mut status,
                7,
                &build_keeping_catalog(checkpoint_epoch, saved.0, saved.1),
            );
            let kept = reconstruct_pin(&build_keeping_catalog(9, own.0, own.1), status);
            assert_eq!((kept.retention, kept.info.name.as_deref()), expected);
        }
    }
}

#[test]
fn a_readers_pin_is_retained_only_if_a_history_after_the_checkpoint_may_have_retained_it() {
    for (history, expected) in [(2, RetentionReason::Reading), (7, RetentionReason::Manual)] {
        let mut status = build_branch_status(2, 100..=150);
        set_checkpoint(
            &mut status,
            history,
            &build_keeping_catalog(9, RetentionReason::Reading, None),
        );
        assert_eq!(reconstruct_pin(&Catalog::default(), status).retention, expected);
    }
}
