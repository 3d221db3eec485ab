//! Storage faults while the stores overwrite prewritten logs. Random plans end too soon to have many.

use worldcut_sim::FaultKind;

use crate::support::*;

/// Lets `seed` draw its faults from `faults`, once the stores have begun to reuse their logs.
fn run_seed(seed: u64, faults: &[FaultKind]) -> Result {
    let mut plan = focus_faults(seed, faults);
    plan.settings.snapshot.interval_ms = 20;
    let store = &mut plan.settings.store;
    (store.segment_bytes, store.merge_delay_ms) = (64 << 20, 100);
    store.segment_age_ms = [3_000, 2_000, 8_000][seed as usize % 3];
    plan.load_duration = plan.load_duration.max(milliseconds(3_000));
    plan.mean_fault_gap = plan.mean_fault_gap.max(milliseconds(400));
    let load_duration = plan.load_duration;
    let mut simulation = start_loaded_cluster(plan)?;
    simulation.run_until("a store has a spare log", |simulation| {
        let nodes = simulation.list_nodes().into_iter();
        let mut names = nodes.flat_map(|node| simulation.list_file_names(node));
        names.any(|name| name.ends_with(".spare"))
    })?;
    simulation.run_for(milliseconds(1_500))?;
    simulation.start_faults();
    simulation.run_for(load_duration)?;
    simulation.finish().map(drop)
}

fn run_sweep(faults: &[FaultKind]) {
    for seed in 0..15 {
        run_seed(seed, faults).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn every_promise_holds_when_writes_to_prewritten_logs_fail_or_are_interrupted() {
    use FaultKind::{ClusterRestart, Crash, DiskErrors, DiskLoss, PowerLoss, Restore, SlowJobs};
    run_sweep(&[
        PowerLoss,
        PowerLoss,
        DiskErrors,
        ClusterRestart,
        Crash,
        DiskLoss,
        SlowJobs,
        Restore,
    ]);
}

#[test]
fn every_promise_holds_when_prewritten_logs_are_corrupted_or_lost() {
    use FaultKind::{ClusterRestart, DiskCorruption, FileLoss, HiddenFile, MarkerLoss, Snapshot};
    run_sweep(&[DiskCorruption, MarkerLoss, FileLoss, HiddenFile, ClusterRestart, Snapshot]);
}

#[test]
fn every_promise_holds_when_prewritten_logs_are_misread_or_their_disks_hang_or_fill() {
    use FaultKind::{ClusterRestart, FullDisk, HungDisk, Misreads, PowerLoss, ReadErrors};
    run_sweep(&[Misreads, ReadErrors, HungDisk, FullDisk, PowerLoss, ClusterRestart]);
}
