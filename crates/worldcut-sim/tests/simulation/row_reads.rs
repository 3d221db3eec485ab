//! Reads of hot and cold rows from stores whose disks fail.

use worldcut_sim::{FaultKind, Plan};

use crate::support::*;

#[test]
fn every_promise_holds_when_the_reads_of_cold_rows_meet_damaged_or_lost_disks() {
    use FaultKind::{ClusterRestart, Crash, DiskCorruption, DiskLoss, Drain, Misreads, ReadErrors};
    let faults = [Misreads, ReadErrors, DiskCorruption, DiskLoss, Crash, Drain, ClusterRestart];
    let build_plan = |seed| Plan {
        stream_delay: Some(milliseconds(2_000)),
        player_count: 8,
        ..Plan::from_seed(seed).with_faults(&faults)
    };
    assert!(run_seeds(0..40, build_plan).rollback_count > 0);
}
