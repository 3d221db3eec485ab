//! What the stores' statuses prove.

use std::ops::RangeInclusive;

use worldcut_protocol::inventory::{Fragment, Inventory};
use worldcut_protocol::lineage::{History, HistoryId};
use worldcut_protocol::topology::{Machine, WorldMap};

use super::*;
use crate::branches::check_restore_record;
use crate::histories::LeaderId;

fn build_topology() -> Arc<Topology> {
    let machines = (0..3).map(|rack| Machine { host: format!("host-{rack}"), rack });
    Arc::new(Topology::new(machines.collect(), WorldMap::new(3, 1), |_| 0))
}

/// Returns the status of a store that has all of snapshot `epoch`, and knows that it is complete.
fn build_status(epoch: Epoch, has_placement: bool) -> StoreStatus {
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
    check_recovery(&topology, &Settings::default(), &statuses, None)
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
    let result = check_recovery(&grown, &Settings::default(), &statuses, None);
    assert!(result.as_ref().is_err_and(|it| it.contains("store-2, store-3")), "{result:?}");
}

/// The last placement of the removal of `machine` has reached no store, and another store is down.
fn recover_after_removal(machine: u32, is_recorded: bool) -> Result<(), String> {
    let machines = (0..4).map(|rack| Machine { host: format!("host-{rack}"), rack });
    let mut topology = Topology::new(machines.collect(), WorldMap::new(3, 1), |_| 0);
    let stores = Vec::from_iter(topology.list_nodes(Role::Store).filter(|it| it.index != machine));
    let mut status = build_status(9, true);
    let Inventory { catalog_copy, record, .. } = &mut **status.inventory.as_mut().unwrap();
    let record = Arc::make_mut(record);
    (record.history, record.version.sequence) = (HistoryId(7), 1);
    record.departing_stores.extend(is_recorded.then_some(NodeId::new(Role::Store, machine)));
    let placement = Arc::make_mut(catalog_copy.placement.as_mut().unwrap());
    placement.topology = Arc::new(topology.clone());
    placement.groups.iter_mut().for_each(|group| group.stores.clone_from(&stores));
    topology.machines.remove(&machine);
    topology.nodes.retain(|_, address| address.machine != machine);
    let statuses = stores[..2].iter().map(|store| (*store, status.clone())).collect();
    check_recovery(&Arc::new(topology), &Settings::default(), &statuses, None)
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
    Branches::new(empty, topology, statuses, Defects::default())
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
        let changes =
            adopt_snapshots(&Catalog::default(), &branches, &chosen, &lineage, Cause::Fork);
        assert_eq!(changes.len(), usize::from(is_retained), "{epochs:?}");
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

/// Returns the entry of a pinned snapshot after a recovery from a catalog that has it under `hold`.
/// With `saved_name`, the stores record that an operator has retained it. That record is from the
/// time of snapshot `record_epoch`, and the catalog from that of the pinned one.
fn recover_pinned_snapshot(
    retention: Option<RetentionReason>,
    saved_name: Option<&str>,
    record_epoch: Epoch,
) -> Option<KeptSnapshot> {
    let info = SnapshotInfo { id: 9, is_retained: true, ..Default::default() };
    let (topology, mut statuses) = (build_topology(), [build_status(9, true)]);
    let record = Arc::make_mut(&mut statuses[0].inventory.as_mut().unwrap().record);
    (record.history, record.version.sequence) = (HistoryId(7), 1);
    record.version.catalog.1 = record_epoch;
    record
        .snapshots
        .extend(saved_name.map(|it| SnapshotInfo { name: Some(it.into()), ..info.clone() }));
    let branches = build_branches(&topology, &statuses);
    let mut chosen = branches.find_chosen(RecoveryChoice::from_history(HistoryId(7))).unwrap();
    chosen.pins.snapshots.insert(9);
    let (mut catalog, lineage) = (Catalog::default(), &chosen.placement.lineage);
    catalog.newest = info.clone();
    catalog.kept.extend(retention.map(|retention| (9, KeptSnapshot { info, retention })));
    catalog.apply_changes(adopt_snapshots(&catalog, &branches, &chosen, lineage, Cause::Recovery));
    catalog.kept.remove(&9)
}

#[test]
fn a_snapshot_that_an_operator_has_retained_replaces_a_weaker_hold_of_an_outdated_catalog() {
    for retention in [RetentionReason::Reading, RetentionReason::Automatic] {
        for (name, expected) in
            [(None, retention), (Some("before-restore-of-2"), RetentionReason::Manual)]
        {
            let kept = recover_pinned_snapshot(Some(retention), name, 10).unwrap();
            assert_eq!((kept.retention, kept.info.name.as_deref()), (expected, name));
        }
    }
}

#[test]
fn a_recovery_does_not_retain_a_deleted_snapshot_that_a_reader_pins() {
    for (record_epoch, expected) in
        [(8, RetentionReason::Manual), (9, RetentionReason::Manual), (10, RetentionReason::Reading)]
    {
        let kept =
            recover_pinned_snapshot(Some(RetentionReason::Manual), None, record_epoch).unwrap();
        assert_eq!(kept.retention, expected, "record_epoch={record_epoch}");
    }
}

/// Returns the hold of a pin of history 2 that a record of `record_history` lists as not retained.
fn recover_unretained_pin(record_history: u64, cause: Cause) -> RetentionReason {
    let (topology, mut statuses) = (build_topology(), [build_branch_status(2, 100..=150)]);
    let record = Arc::make_mut(&mut statuses[0].inventory.as_mut().unwrap().record);
    (record.history, record.version.sequence) = (HistoryId(record_history), 1);
    record.snapshots.push(SnapshotInfo { id: 9, ..Default::default() });
    let branches = build_branches(&topology, &statuses);
    let mut chosen = branches.find_chosen(RecoveryChoice::from_history(HistoryId(2))).unwrap();
    chosen.pins.snapshots.insert(9);
    let (mut catalog, lineage) = (Catalog::default(), &chosen.placement.lineage);
    catalog.apply_changes(adopt_snapshots(&catalog, &branches, &chosen, lineage, cause));
    catalog.kept[&9].retention
}

#[test]
fn a_recovery_retains_a_readers_pin_only_if_another_history_may_have_retained_it() {
    assert_eq!(recover_unretained_pin(2, Cause::Recovery), RetentionReason::Reading);
    assert_eq!(recover_unretained_pin(7, Cause::Recovery), RetentionReason::Manual);
    assert_eq!(recover_unretained_pin(2, Cause::Fork), RetentionReason::Manual);
}
