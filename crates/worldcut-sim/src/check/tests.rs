//! The engine's audit stops most defects before these checkers see them, so each one is also
//! given a correct run with one thing falsified.

use std::time::Duration;

use worldcut_client::{ErrorCode, GatewayError, Outcome};
use worldcut_core::api::Stored;
use worldcut_protocol::disk::{Disk, MemoryDisk};
use worldcut_protocol::ids::{ObjectId, Role};
use worldcut_protocol::inventory::Inventory;
use worldcut_protocol::lineage::{History, HistoryId, Lineage};
use worldcut_protocol::placement::ReplicaGroup;
use worldcut_protocol::protocol::admin::{AdminReply, RollbackInfo, SHARDS_NEED_REWRITE};
use worldcut_protocol::protocol::control::Directive;
use worldcut_protocol::protocol::store_status::ReplicaState;
use worldcut_protocol::rows::{RowKey, tag};

use super::*;
use crate::game::{CanvasDigest, Hop, Operation, Receipt, Stage};
use crate::process::InterruptibleDisk;
use crate::{Fault, Simulation, StopMode};

const SERVER: NodeId = NodeId::new(Role::Server, 0);
/// The players of shards 0 and 1.
const PAYER: ObjectId = ObjectId(1 << 14);
const PAYEE: ObjectId = ObjectId(1 << 14 | 1);
const PAYMENT: ActionIndex = 0;

/// Returns a finished run in which the payer made one payment, and each player looted an item.
fn run_payment() -> Simulation {
    let mut simulation = Simulation::new(Plan::without_faults(1));
    simulation.create_world().unwrap();
    simulation.submit_action(0, Operation::Pay { route: vec![Hop::new(PAYEE)], amount: 10 });
    simulation.finish().unwrap();
    simulation
}

fn get_check<T: std::fmt::Debug>(result: Result<T, Violation>) -> Check {
    result.unwrap_err().check
}

fn copy_rows(images: &mut [ShardImage], object: ObjectId, row_tag: u32, new_object: ObjectId) {
    let rows = images[0].rows.clone().into_iter();
    let rows = rows.filter(|((owner, key), _)| (*owner, key.tag) == (object, row_tag));
    images[1].rows.extend(rows.map(|((_, key), value)| ((new_object, key), value)));
}

fn remove_rows(image: &mut ShardImage, object: ObjectId, row_tag: u32) {
    image.rows.retain(|(owner, key), _| (*owner, key.tag) != (object, row_tag));
}

fn build_replica() -> ReplicaState {
    ReplicaState { newest_epoch: Some(0), ..ReplicaState::default() }
}

#[test]
fn the_recount_rejects_each_falsified_snapshot() {
    const RECEIPT_TAG: u32 = tag::FIRST_COMPONENT + Receipt::TAG;
    const DIGEST_KEY: RowKey = RowKey::new(tag::FIRST_COMPONENT + CanvasDigest::TAG, 0);
    const FIRST_STAGE: Stage = Stage { action: PAYMENT, step: 0 };
    type Falsification = fn(&mut [ShardImage]);
    let cases: [(Check, Falsification); 9] = [
        (Check::ObjectCount, |images| copy_rows(images, PAYER, tag::META, PAYER)),
        (Check::ObjectCount, |images| images[0].rows.retain(|(object, _), _| *object != PAYER)),
        (Check::Conservation, |images| copy_rows(images, PAYER, tag::ITEM, PAYEE)),
        (Check::Conservation, |images| remove_rows(&mut images[0], PAYER, tag::ITEM)),
        (Check::Conservation, |images| copy_rows(images, PAYER, tag::BALANCE, PAYEE)),
        (Check::Conservation, |images| images[0].tail.summary.outstanding.count += 1),
        (Check::ConsistentCut, |images| copy_rows(images, PAYER, RECEIPT_TAG, PAYEE)),
        (Check::ConsistentCut, |images| {
            images[0].rows.remove(&(PAYER, RowKey::new(RECEIPT_TAG, FIRST_STAGE.to_key())));
        }),
        (Check::ConsistentCut, |images| {
            drop(images[0].rows.insert((PAYER, DIGEST_KEY), vec![0, 0]))
        }),
    ];
    let Simulation { plan, checker, .. } = run_payment();
    for (index, (expected, falsify)) in cases.into_iter().enumerate() {
        let mut images: Vec<_> = checker.images.iter().map(|(_, image)| image.clone()).collect();
        falsify(&mut images);
        let result = recount::recount_snapshot(&plan, 9, 1, images.iter());
        assert_eq!(get_check(result), expected, "case {index}");
    }
}

#[test]
fn the_history_rejects_outcomes_that_the_snapshots_contradict() {
    let mut simulation = run_payment();
    let Some(Outcome::Durable(loot)) = simulation.get_outcome(1).cloned() else { unreachable!() };
    let finish = |outcome| SessionEvent::Finished { id: 0, outcome };
    for (expected, event) in [
        (Check::DurableResult, finish(Outcome::Durable(loot.clone()))),
        (Check::IdReuse, SessionEvent::Provisional { id: 0, result: loot }),
        (Check::ClientProtocol, finish(Outcome::Unknown)),
        (Check::LostAction, finish(Outcome::Lost)),
    ] {
        let result = simulation.checker.check_client_event(0, SERVER, &[PAYMENT], event);
        assert_eq!(get_check(result), expected);
    }
}

#[test]
fn a_snapshot_may_not_drop_an_action_move_gold_or_change_on_a_replica() {
    let Simulation { plan, mut checker, cluster, .. } = run_payment();
    let newest = checker.catalog.list_snapshots(0).next_back().unwrap().clone();
    let mut falsified = newest.clone();
    falsified.actions.remove(&PAYMENT);
    falsified.digests[0] ^= 1;
    let placement = checker.catalog.get_placement().unwrap();
    let result = checker.replicas.check_contents(placement, &falsified, &cluster);
    assert_eq!(get_check(result), Check::ReplicaContents);
    assert_eq!(get_check(checker.history.check_balances(&plan, &falsified)), Check::Balances);
    let result = checker.history.check_snapshot(&falsified, Some(&newest));
    assert_eq!(get_check(result), Check::DurableResult);
}

#[test]
fn the_catalog_rejects_two_histories_and_an_older_base() {
    let Simulation { mut checker, cluster, .. } = run_payment();
    let current = Placement::clone(checker.catalog.get_placement().unwrap());
    let base = checker.catalog.list_snapshots(0).next().unwrap().epoch;
    let fork = Placement { generation: 2, first_epoch: 99, base, ..current };
    for placement in [fork.clone(), Placement { version: fork.version + 1, ..fork }] {
        assert_eq!(
            get_check(checker.check_placement(&Arc::new(placement), &cluster)),
            Check::Catalog
        );
    }
}

#[test]
fn a_pause_or_crash_that_the_checkers_are_not_told_of_is_a_violation() {
    let duration = Duration::from_millis(200);
    let mut simulation = run_payment();
    simulation.cluster.pause_node(SERVER, simulation.get_time() + duration);
    assert_eq!(get_check(simulation.run_for(2 * duration)), Check::TickGap);

    let mut simulation = run_payment();
    simulation.inject_fault(Fault::Stop(vec![SERVER], StopMode::Crash), duration);
    simulation.checker.causes = causes::Causes::new(&simulation.plan);
    assert_eq!(get_check(simulation.finish()), Check::RollbackCause);
}

#[test]
fn a_rollback_for_a_rewrite_needs_two_recently_wiped_stores_of_one_group() {
    let stores = [0, 1, 2].map(|index| NodeId::new(Role::Store, index));
    let is_explained = |simulation: &mut Simulation, cause: &str| {
        let current = Placement::clone(simulation.get_placement());
        let (causes, generation) = (&mut simulation.checker.causes, current.generation + 1);
        causes.record_generation(&Placement { generation, ..current }).unwrap();
        let (cause, lost_servers) = (cause.into(), Vec::new());
        let rollback = RollbackInfo { generation, base: 1, unix_time_ms: 0, cause, lost_servers };
        causes.check_rollbacks(&[rollback]).is_ok()
    };
    let wipe_stores = |stores: &[NodeId]| {
        let mut simulation = run_payment();
        for store in stores {
            simulation.inject_fault(Fault::WipeDisk(*store), Duration::from_millis(10));
        }
        simulation
    };
    assert!(is_explained(&mut wipe_stores(&stores[..2]), SHARDS_NEED_REWRITE));
    assert!(!is_explained(&mut wipe_stores(&stores[..2]), "server-0 is silent"));
    assert!(!is_explained(&mut wipe_stores(&stores[..1]), SHARDS_NEED_REWRITE));

    let mut simulation = wipe_stores(&stores[..2]);
    simulation.start_load();
    simulation.run_for(3 * simulation.plan.get_failure_timeout()).unwrap();
    simulation.finish().unwrap();
    assert!(!is_explained(&mut simulation, SHARDS_NEED_REWRITE), "the cluster has recovered");

    let mut simulation = run_payment();
    let groups = stores.map(|store| ReplicaGroup { stores: vec![store], retiring: Vec::new() });
    let placement =
        Placement { groups: groups.into(), ..Placement::clone(simulation.get_placement()) };
    stores.iter().for_each(|store| simulation.checker.causes.record_wiped_disk(*store, &placement));
    assert!(!is_explained(&mut simulation, SHARDS_NEED_REWRITE), "the stores share no group");
}

#[test]
fn an_unrequested_recovery_needs_a_store_that_is_ahead_in_an_unknown_history() {
    let report_store = |is_history_known: bool, is_ahead: bool| {
        let mut simulation = run_payment();
        let mut placement = Placement::clone(simulation.get_placement());
        if !is_history_known {
            placement.lineage = Lineage::new(HistoryId(u64::MAX));
        }
        let newest_known = (placement.generation + u32::from(is_ahead), 1);
        let mut inventory = Box::<Inventory>::default();
        inventory.catalog_copy.placement = Some(placement.into());
        let status = StoreStatus { newest_known, inventory: Some(inventory), ..Default::default() };
        let (store, now) = (NodeId::new(Role::Store, 0), simulation.get_time());
        simulation.checker.record_store_status(store, &status, now);
        simulation
    };
    let is_explained = |simulation: &mut Simulation, cause: Cause| {
        let mut next = Placement::clone(simulation.get_placement());
        next.generation += 1;
        let (first_generation, first_epoch) = (next.generation, 1 << 40);
        let history =
            History { cause, first_generation, first_epoch, ..*next.lineage.get_current() };
        next.lineage.add_history(history);
        simulation.checker.causes.record_generation(&next).is_ok()
    };
    let mut simulation = report_store(false, true);
    assert!(is_explained(&mut simulation, Cause::Recovery));
    assert!(!is_explained(&mut simulation, Cause::Recovery), "one report explains one recovery");
    assert!(!is_explained(&mut run_payment(), Cause::Recovery));
    assert!(!is_explained(&mut report_store(true, true), Cause::Recovery));
    assert!(!is_explained(&mut report_store(false, false), Cause::Recovery));
    assert!(!is_explained(&mut report_store(false, true), Cause::Fork));

    let mut simulation = report_store(false, true);
    simulation.start_load();
    simulation.run_for(3 * simulation.plan.get_failure_timeout()).unwrap();
    simulation.finish().unwrap();
    assert!(!is_explained(&mut simulation, Cause::Recovery), "the cluster has run without one");
}

#[test]
fn repeated_requests_to_restore_a_snapshot_once_explain_one_restore() {
    let mut simulation = run_payment();
    let request = simulation.send_admin_request(AdminRequest::PinSnapshot { id: None });
    let AdminReply::Pinned { snapshot, .. } = simulation.wait_for_reply(request).unwrap() else {
        panic!("expected a pinned snapshot");
    };
    for _ in 0..2 {
        let restore = AdminRequest::RestoreSnapshotOnce { id: snapshot.id };
        let request = simulation.send_admin_request(restore);
        simulation.wait_for_reply(request).unwrap();
    }
    let placement = simulation.get_placement().clone();
    assert_eq!(placement.base, snapshot.id);
    let result = simulation.checker.causes.record_generation(&placement);
    assert_eq!(get_check(result), Check::RollbackCause);
}

#[test]
fn a_pin_that_was_lost_before_a_start_from_old_disks_is_not_excused() {
    let mut simulation = run_payment();
    let images = simulation.copy_disks();
    let (is_full, is_retained, name) = (false, true, None);
    let request = AdminRequest::CreateSnapshot { is_full, is_retained, name };
    let request = simulation.send_admin_request(request);
    simulation.wait_for_reply(request).unwrap();
    simulation.run_for(Duration::from_millis(200)).unwrap();
    let stores = Vec::from_iter(simulation.cluster.topology.list_nodes(Role::Store));
    simulation.power_off(&stores);
    simulation.replace_disks(&stores, Some(&images));
    assert_eq!(get_check(simulation.start_from_stale_disks(&images, &[])), Check::Replication);
}

#[test]
fn only_a_snapshot_that_was_cut_after_a_fault_ends_its_excuse() {
    for (complete, is_explained) in [(32, true), (33, false)] {
        let mut simulation = run_payment();
        let (mut placement, now) =
            (Placement::clone(simulation.get_placement()), simulation.get_time());
        let causes = &mut simulation.checker.causes;
        causes.record_fault(&Fault::Destroy(vec![SERVER]), Duration::ZERO, now);
        // Epoch 32 was cut before the fault, which the new leader does not know at first.
        for (cut, complete) in [(31, 31), (complete, complete)] {
            let directive = Directive { cut, complete, ..Directive::default() };
            causes.observe_directive(&directive, cut.max(32), now + Duration::from_secs(60));
        }
        placement.generation += 1;
        causes.record_generation(&placement).unwrap();
        let (generation, cause) = (placement.generation, "server-0 was silent".into());
        let rollback =
            RollbackInfo { generation, base: 32, unix_time_ms: 0, cause, lost_servers: Vec::new() };
        assert_eq!(
            causes.check_rollbacks(&[rollback]).is_ok(),
            is_explained,
            "complete = {complete}"
        );
    }
}

#[test]
fn a_fault_explains_one_rollback_for_each_of_its_servers() {
    for server_count in [1, 2] {
        let mut simulation = run_payment();
        let (mut placement, now) =
            (Placement::clone(simulation.get_placement()), simulation.get_time());
        let causes = &mut simulation.checker.causes;
        let servers = (0..server_count).map(|index| NodeId::new(Role::Server, index)).collect();
        causes.record_fault(&Fault::Destroy(servers), Duration::ZERO, now);
        let mut rollbacks = Vec::new();
        for rollback_count in 1..=3 {
            (placement.generation, placement.base) = (placement.generation + 1, 1);
            causes.record_generation(&placement).unwrap();
            let (generation, cause) = (placement.generation, "server-0 was silent".into());
            rollbacks.push(RollbackInfo {
                generation,
                base: 1,
                unix_time_ms: 0,
                cause,
                lost_servers: Vec::new(),
            });
            assert_eq!(causes.check_rollbacks(&rollbacks).is_ok(), rollback_count <= server_count);
        }
    }
}

#[test]
fn a_base_adopted_with_data_loss_needs_two_copies_once_two_stores_were_whole() {
    for whole_store_count in 0..=2 {
        let Simulation { mut checker, cluster, .. } = run_payment();
        let epoch = checker.catalog.get_newest_epoch();
        checker.adopted_base = Some(AdoptedBase::new(epoch));
        let placement = Arc::clone(checker.catalog.get_placement().unwrap());
        let stores = Vec::from_iter(cluster.topology.list_nodes(Role::Store));
        for (index, store) in stores.iter().enumerate() {
            // The other stores report for an earlier placement.
            let status = StoreStatus {
                placement_version: placement.version - u64::from(index >= whole_store_count),
                synced_generation: Some((placement.get_id().0, placement.generation)),
                replicas: (0..placement.groups.len() as u32)
                    .map(|it| (it, build_replica()))
                    .collect(),
                ..Default::default()
            };
            checker.record_store_status(*store, &status, cluster.get_time());
        }
        let results = stores.iter().map(|store| {
            let disk = cluster.get_disk(*store);
            disk.list_files().unwrap().iter().for_each(|it| disk.remove_file(&it.0).unwrap());
            checker.replicas.read_disks(&cluster);
            checker.check_kept_snapshot(epoch, &cluster).is_ok()
        });
        assert_eq!(Vec::from_iter(results), [true, whole_store_count < 2, false]);
    }
}

const STORES: [NodeId; 3] =
    [NodeId::new(Role::Store, 0), NodeId::new(Role::Store, 1), NodeId::new(Role::Store, 2)];

fn remove_all_files(stores: &[NodeId], cluster: &Cluster) {
    for disk in stores.iter().map(|store| cluster.get_disk(*store)) {
        disk.list_files().unwrap().iter().for_each(|(name, _)| disk.remove_file(name).unwrap());
    }
}

fn corrupt_first_frames(stores: &[NodeId], cluster: &Cluster) {
    for disk in stores.iter().map(|store| cluster.get_disk(*store)) {
        for (name, _) in disk.list_files().unwrap().iter().filter(|(_, length)| *length > 0) {
            disk.corrupt_byte(name, 0);
        }
    }
}

#[test]
fn the_only_copy_of_an_adopted_base_must_still_yield_its_rows() {
    let Simulation { mut checker, cluster, .. } = run_payment();
    let epoch = checker.catalog.get_newest_epoch();
    checker.adopted_base = Some(AdoptedBase::new(epoch));
    checker.check_kept_snapshots(&cluster).unwrap();
    corrupt_first_frames(&STORES, &cluster);
    assert_eq!(get_check(checker.check_kept_snapshots(&cluster)), Check::Replication);
}

#[test]
fn removing_the_last_copy_is_a_violation_although_faults_explain_the_other_two() {
    for wiped_count in [1, 2] {
        let mut simulation = run_payment();
        for store in &STORES[..wiped_count] {
            simulation.inject_fault(Fault::WipeDisk(*store), Duration::from_secs(1));
        }
        let Simulation { mut checker, cluster, .. } = simulation;
        let (disk, log) = (Arc::clone(cluster.get_disk(STORES[2])), cluster.removal_log.clone());
        let disk = InterruptibleDisk::new(STORES[2], disk, log);
        disk.list_files().unwrap().iter().for_each(|(name, _)| disk.remove_file(name).unwrap());
        checker.check_kept_snapshots(&cluster).unwrap();
        let check = checker.check_removals(&cluster).err().map(|violation| violation.check);
        assert_eq!(check, (wiped_count == 2).then_some(Check::LastCopy));
    }
}

#[test]
fn a_destroyed_copy_counts_toward_a_quorum_only_until_its_repair() {
    for is_repaired in [false, true] {
        let mut simulation = run_payment();
        simulation.inject_fault(Fault::WipeDisk(STORES[0]), Duration::from_millis(10));
        if is_repaired {
            simulation.finish().unwrap();
        }
        let Simulation { mut checker, cluster, .. } = simulation;
        checker.check_kept_snapshots(&cluster).unwrap();
        // The newest snapshot may be from after the fault.
        let pin = *checker.catalog.get_placement().unwrap().pinned.first().unwrap();
        remove_all_files(&STORES[..2], &cluster);
        checker.replicas.read_disks(&cluster);
        assert_eq!(checker.check_kept_snapshot(pin, &cluster).is_err(), is_repaired);
    }
}

#[test]
fn the_layers_of_a_store_with_a_flipped_bit_count_only_until_its_repair() {
    for is_repaired in [false, true] {
        let Simulation { mut checker, cluster, .. } = run_payment();
        let damaged_disk = cluster.copy_disk(STORES[0]);
        damaged_disk.corrupt_random_byte();
        checker.replicas.record_corruption(STORES[0], &damaged_disk);
        if is_repaired {
            checker.check_kept_snapshots(&cluster).unwrap();
        }
        remove_all_files(&STORES[..2], &cluster);
        assert_eq!(checker.check_kept_snapshots(&cluster).is_err(), is_repaired);
    }
}

#[test]
fn a_recovery_may_abandon_the_cut_of_another_only_before_that_has_run() {
    for has_run in [false, true] {
        let mut catalog = run_payment().checker.catalog;
        let current = Placement::clone(catalog.get_placement().unwrap());
        let newest = catalog.list_snapshots(0).next_back().unwrap().clone();
        let (base, cut) = (current.lineage.locate(newest.epoch), newest.epoch + 1);
        catalog.add_recovered_cut(Snapshot { epoch: cut, ..newest });
        if has_run {
            catalog.record_running_base(cut);
        }
        let history = History { cause: Cause::Recovery, base, ..*current.lineage.get_current() };
        let check = catalog.add_recovery(&current, &history).err().map(|it| it.check);
        assert_eq!(check, has_run.then_some(Check::Catalog));
    }
}

#[test]
fn a_recovered_cut_counts_as_complete_only_with_a_completion_record_and_a_quorum() {
    for (has_record, lost_count) in [(true, 1), (true, 2), (false, 0)] {
        let mut simulation = run_payment();
        let mut status = simulation.get_status().unwrap();
        let Simulation { mut checker, cluster, .. } = simulation;
        let record = status.recent_snapshots.last_mut().unwrap();
        record.unix_time_ms = has_record.into();
        let epoch = record.id;
        checker.catalog.add_recovered_cut(checker.catalog.get_snapshot(epoch).unwrap().clone());
        checker.completed_epochs.clear();
        remove_all_files(&STORES[..lost_count], &cluster);
        checker.record_unannounced_snapshots(&status, &cluster);
        assert_eq!(checker.completed_epochs.contains(&epoch), has_record && lost_count == 1);
    }
}

#[test]
fn a_fork_excuses_an_unknown_outcome_or_a_lost_history_only_until_the_next_sync() {
    for has_synced in [false, true] {
        let Simulation { mut checker, .. } = run_payment();
        let generation = checker.catalog.get_generation();
        checker.history.record_fork();
        checker.history.record_generation(checker.catalog.get_placement().unwrap());
        let mut is_accepted =
            |event| checker.check_client_event(0, SERVER, &[PAYMENT], event).is_ok();
        assert!(!has_synced || is_accepted(SessionEvent::Synced { generation, restored: None }));
        let (code, message) = (ErrorCode::SessionExpired, String::new());
        let error = GatewayError { code, message, history_lost: true, retry_after_ms: None };
        assert_eq!(is_accepted(SessionEvent::Error(error)), !has_synced);
        let outcome = Outcome::Unknown;
        assert_eq!(is_accepted(SessionEvent::Finished { id: 0, outcome }), !has_synced);
    }
}

#[test]
fn a_restore_excuses_no_unknown_outcome_after_its_sync() {
    let mut simulation = run_payment();
    let id = *simulation.get_placement().pinned.first().unwrap();
    let request = simulation.send_admin_request(AdminRequest::RestoreSnapshot { id });
    simulation.wait_for_reply(request).unwrap();
    simulation.finish().unwrap();
    assert!(simulation.get_placement().lineage.find_last_restore().is_some());
    let event = SessionEvent::Finished { id: 0, outcome: Outcome::Unknown };
    let result = simulation.checker.check_client_event(0, SERVER, &[PAYMENT], event);
    assert_eq!(get_check(result), Check::ClientProtocol);
}

#[test]
fn a_lost_file_damages_its_store_only_until_the_repair() {
    let mut simulation = run_payment();
    let is_damaged = |it: &Simulation| it.checker.is_damaged(STORES[0], &it.cluster);
    let fault = Fault::RemoveArchiveFile { node: STORES[0], index: 0 };
    simulation.inject_fault(fault, Duration::from_millis(10));
    assert!(is_damaged(&simulation));
    simulation.finish().unwrap();
    assert!(!is_damaged(&simulation));
}

#[test]
fn a_pin_that_a_forgotten_placement_had_released_is_kept_again_once_every_store_has_it() {
    let mut catalog = run_payment().checker.catalog;
    let current = Placement::clone(catalog.get_placement().unwrap());
    let (pin, version) = (*current.pinned.first().unwrap(), current.version);
    catalog.forget_placements_after(version);
    assert!(pin < catalog.get_newest_epoch() && catalog.list_kept_epochs().contains(&pin));
    let next = Placement { version: version + 1, pinned: BTreeSet::new(), ..current.clone() };
    catalog.add_placement(&Arc::new(next)).unwrap();
    catalog.forget_placements_after(version);
    STORES.into_iter().for_each(|store| catalog.record_held_pins(store));
    let (generation, base) = (current.generation + 1, catalog.get_newest_epoch());
    let first_epoch = base + 100;
    let next = Placement { version: version + 1, generation, base, first_epoch, ..current };
    catalog.add_placement(&Arc::new(next)).unwrap();
    for store in STORES {
        assert!(!catalog.list_kept_epochs().contains(&pin));
        catalog.record_held_pins(store);
    }
    assert!(catalog.list_kept_epochs().contains(&pin));
}

/// Returns whether `inject_fault` explains a series of rollbacks for a rewrite. `open_counts` has the
/// number of open snapshots at each.
fn explains_rewrites(inject_fault: fn(&mut Simulation), open_counts: &[u64]) -> bool {
    let mut simulation = run_payment();
    inject_fault(&mut simulation);
    let Simulation { mut checker, cluster, .. } = simulation;
    let base = checker.catalog.get_newest_epoch();
    let rollbacks = Vec::from_iter(open_counts.iter().map(|open_count| {
        let current = Placement::clone(checker.catalog.get_placement().unwrap());
        let cut = base.max(current.first_epoch - 1) + open_count;
        checker.catalog.record_cut(cut);
        let (version, generation) = (current.version + 1, current.generation + 1);
        let next = Placement { version, generation, base, first_epoch: cut + 100, ..current };
        checker.check_placement(&Arc::new(next), &cluster).unwrap();
        let (cause, lost_servers) = (SHARDS_NEED_REWRITE.into(), Vec::new());
        RollbackInfo { generation, base, unix_time_ms: 0, cause, lost_servers }
    }));
    checker.causes.check_rollbacks(&rollbacks).is_ok()
}

#[test]
fn a_stopped_group_explains_one_rewrite_and_only_while_no_cut_is_possible() {
    let is_explained =
        |open_counts| explains_rewrites(|it| it.power_off_until_replaced(&STORES), open_counts);
    assert!(is_explained(&[MAX_OPEN_SNAPSHOTS]));
    assert!(!is_explained(&[MAX_OPEN_SNAPSHOTS - 1]), "a cut was possible");
    assert!(!is_explained(&[MAX_OPEN_SNAPSHOTS; 2]), "one rollback suffices");
}

#[test]
fn read_faults_explain_no_rewrite_without_a_handoff() {
    let inject_misreads = |simulation: &mut Simulation| {
        for node in STORES {
            let fault = Fault::MisreadDisk { node, suffix: ".log".into(), offset: 0 };
            simulation.inject_fault(fault, Duration::from_secs(60));
        }
    };
    assert!(!explains_rewrites(inject_misreads, &[MAX_OPEN_SNAPSHOTS]));
}

#[test]
fn a_recovery_may_join_the_disks_only_for_a_snapshot_that_has_completed() {
    for has_completed in [true, false] {
        let mut simulation = run_payment();
        let (images, branch) = (simulation.copy_disks(), simulation.checker.catalog.clone());
        // The first store gets only the later layers, and the others keep only the earlier ones.
        simulation.hold_messages(|_, to, it| to == STORES[0] && matches!(it, Message::Fetched(_)));
        simulation.inject_fault(Fault::WipeDisk(STORES[0]), Duration::ZERO);
        simulation.run_for(Duration::from_millis(300)).unwrap();
        simulation.submit_action(0, Operation::Pay { route: vec![Hop::new(PAYEE)], amount: 10 });
        simulation.run_for(Duration::from_millis(300)).unwrap();
        let snapshot = simulation.get_newest_snapshot().clone();
        simulation.power_off(&STORES);
        simulation.replace_disks(&STORES[1..], Some(&images));
        let Simulation { mut checker, cluster, .. } = simulation;
        checker.switch_branch(branch);
        checker.images.fill(Default::default());
        checker.completed_epochs.retain(|_| has_completed);
        let result = checker.check_recovered_cut(snapshot.epoch, Cause::Fork, &cluster);
        let expected = (!has_completed).then_some(Check::Replication);
        assert_eq!(result.as_ref().err().map(|it| it.check), expected, "{result:?}");
    }
}

/// From seed 321000295. In an idle world, only a status acknowledges the layers of a repair.
#[test]
fn the_layers_of_a_store_with_a_flipped_bit_count_from_its_next_status() {
    let Simulation { mut checker, cluster, .. } = run_payment();
    checker.replicas = Default::default();
    corrupt_first_frames(&STORES[..2], &cluster);
    let earlier_disk = MemoryDisk::new(0);
    earlier_disk.append("file", &[&[0]]).unwrap();
    earlier_disk.corrupt_byte("file", 0);
    checker.replicas.record_corruption(STORES[0], &earlier_disk);
    let placement = checker.catalog.get_placement().unwrap();
    let groups = BTreeSet::from_iter(placement.shards.iter().map(|shard| shard.group));
    let mut status = StoreStatus::default();
    let mut check_status = |status: &StoreStatus| {
        checker.check_send(STORES[0], &Message::StoreStatus(status.clone().into()), &cluster)?;
        checker.check_kept_snapshots(&cluster)
    };
    for group in groups {
        assert_eq!(get_check(check_status(&status)), Check::Replication);
        status.replicas.insert(group, build_replica());
    }
    check_status(&status).unwrap();
}
