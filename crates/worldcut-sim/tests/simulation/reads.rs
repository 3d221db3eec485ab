//! Disks whose reads fail or hang.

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
