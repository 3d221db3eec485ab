//! What a round waits for, and what it does not.

use worldcut_core::protocol::Message;
use worldcut_sim::Plan;

use crate::support::*;

#[test]
fn store_reports_complete_snapshots_and_no_write_is_acknowledged() -> Result {
    let mut simulation = start_loaded_cluster(Plan::without_faults(1))?;
    simulation.hold_messages(|_, _, message| matches!(message, Message::Written(_)));
    for _ in 0..3 {
        assert!(has_progress(&mut simulation, milliseconds(300))?);
    }
    assert_eq!(simulation.get_held_messages().len(), 0);
    simulation.finish().map(drop)
}

#[test]
fn the_servers_reports_suffice_when_no_store_report_arrives() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    simulation.hold_messages(|_, _, message| matches!(message, Message::StoreReport(_)));
    let start_time = simulation.get_time();
    take_snapshot(&mut simulation)?;
    // A server would repeat its write after this long.
    assert!(simulation.get_time() < start_time + milliseconds(250));
    assert!(!simulation.get_held_messages().is_empty());
    simulation.finish().map(drop)
}

#[test]
fn a_request_in_an_idle_world_causes_one_snapshot_however_long_that_takes() -> Result {
    let mut plan = build_manual_plan();
    plan.settings.snapshot.interval_ms = 15;
    let mut simulation = start_cluster(plan)?;
    simulation.run_for(milliseconds(1_000))?;
    assert!(simulation.get_status()?.is_idle);
    simulation.hold_messages(|_, _, message| matches!(message, Message::Write(_)));
    let request = simulation.request_snapshot();
    simulation.run_for(milliseconds(100))?;
    assert!(!simulation.get_status()?.is_idle);
    simulation.release_messages();
    let epoch = wait_for_snapshot(&mut simulation, request)?.epoch;
    simulation.run_for(milliseconds(300))?;
    let ids = Vec::from_iter(simulation.get_status()?.recent_snapshots.iter().map(|it| it.id));
    assert!(ids.ends_with(&[epoch - 1, epoch]), "{ids:?}");
    Ok(())
}
