//! Stores that cannot read their data: reads fail or hang, or the disk is another store's.

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::AdminRequest;
use worldcut_sim::{Fault, FaultKind, Plan, StopMode};

use crate::support::*;

#[test]
fn every_promise_holds_under_read_errors_and_hung_disks() {
    use FaultKind::{ClusterRestart, Crash, HungDisk, PowerLoss, ReadErrors, Restore, Snapshot};
    let faults =
        [ReadErrors, ReadErrors, HungDisk, Crash, PowerLoss, ClusterRestart, Snapshot, Restore];
    assert!(
        run_seeds(0..100, |seed| Plan::from_seed(seed).with_faults(&faults)).rollback_count > 0
    );
}

#[test]
fn every_promise_holds_when_sync_markers_or_their_files_are_lost() {
    use FaultKind::{ClusterRestart, DiskCorruption, FileLoss, MarkerLoss, Snapshot};
    let faults = [MarkerLoss, MarkerLoss, FileLoss, DiskCorruption, ClusterRestart, Snapshot];
    assert!(run_seeds(0..60, |seed| focus_faults(seed, &faults)).rollback_count > 0);
}

#[test]
fn a_rollback_ends_while_the_reads_of_any_one_store_hang() -> Result {
    for node in STORES {
        let mut simulation = start_loaded_cluster(Plan::without_faults(1))?;
        let fault = Fault::HangDisk { node, includes_writes: false };
        simulation.inject_fault(fault, milliseconds(600_000));
        force_rollback(&mut simulation, SERVERS[1])?;
        simulation.run_for(milliseconds(8_000))?;
        assert!(has_progress(&mut simulation, milliseconds(1_000))?, "{node}");
    }
    Ok(())
}

#[test]
fn a_cold_start_at_which_no_store_can_read_resumes_by_itself() -> Result {
    let mut simulation = start_loaded_cluster(Plan::without_faults(1))?;
    let nodes = list_all_nodes(&simulation);
    simulation.inject_fault(Fault::Stop(nodes, StopMode::PowerLoss), milliseconds(100));
    for node in STORES {
        let fault = Fault::FailReads { node, suffix: "", offset: 0, restarts: false };
        simulation.inject_fault(fault, milliseconds(3_000));
    }
    simulation.finish().map(drop)
}

#[test]
fn stores_that_start_on_each_others_disks_delete_nothing() -> Result {
    let mut plan = Plan { machine_count: 6, server_count: 6, ..Plan::without_faults(1) };
    plan.settings.store.segment_age_ms = 1_000;
    let mut simulation = start_loaded_cluster(plan)?;
    let nodes = simulation.list_nodes();
    for is_exchanged in [true, false] {
        simulation.power_off(&nodes);
        let mut images = simulation.copy_disks();
        for index in 0..3 {
            images.exchange_disks([index, index + 3].map(|index| NodeId::new(Role::Store, index)));
        }
        simulation.replace_disks(&nodes, Some(&images));
        simulation.power_on(&nodes, milliseconds(100));
        simulation.run_for(milliseconds(1_000))?;
        assert_eq!(has_progress(&mut simulation, milliseconds(9_000))?, !is_exchanged);
        // A store's start syncs its directory, so that no power loss undoes a removal.
        simulation.inject_fault(Fault::Stop(nodes.clone(), StopMode::Crash), milliseconds(100));
        simulation.run_for(milliseconds(1_000))?;
    }
    simulation.finish().map(drop)
}

/// The source has stopped its shards at the handoff's last cut, and no store can supply them to the target.
#[test]
#[should_panic(expected = "the read errors have caused a rollback")]
fn known_issue_read_errors_on_every_store_at_the_last_cut_of_a_handoff_cause_no_rollback() {
    let run_scenario = || -> Result<u64> {
        let mut simulation = start_loaded_cluster(Plan::without_faults(1))?;
        simulation.send_admin_request(AdminRequest::DrainServer { server: SERVERS[1] });
        let get_last_epoch =
            |it: &worldcut_sim::Simulation| it.get_placement().handoff.as_ref()?.last_epoch;
        simulation.run_until("the handoff has a last epoch", |it| get_last_epoch(it).is_some())?;
        simulation.hold_messages(|_, _, message| matches!(message, Message::Fetch(_)));
        simulation.run_until("that epoch is complete", |it| {
            Some(it.get_newest_snapshot().epoch) >= get_last_epoch(it)
        })?;
        for node in STORES {
            let mut names = simulation.list_file_names(node).into_iter();
            let suffix = names.rfind(|name| name.ends_with(".log")).expect("it has a log");
            simulation
                .inject_fault(Fault::MisreadDisk { node, suffix, offset: 0 }, milliseconds(20_000));
        }
        simulation.inject_fault(Fault::Stop(STORES.into(), StopMode::Crash), milliseconds(100));
        simulation.discard_messages();
        Ok(simulation.finish()?.rollback_count)
    };
    assert_eq!(run_scenario().unwrap(), 0, "the read errors have caused a rollback");
}
