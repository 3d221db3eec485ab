//! Full snapshots within the machines' bulk budgets.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, ShardId};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::AdminRequest;
use worldcut_sim::{Plan, Simulation};

use crate::support::*;

/// Returns how long a full snapshot of 5 MB for each server takes after `prepare`.
fn time_full_snapshot(prepare: impl FnOnce(&mut Simulation)) -> Result<Duration> {
    let mut simulation =
        start_cluster(Plan { player_count: 24, canvas_bytes: 600_000, ..build_manual_plan() })?;
    prepare(&mut simulation);
    let start = simulation.get_time();
    let request = request_retained_snapshot(&mut simulation, true);
    wait_for_snapshot(&mut simulation, request)?;
    Ok(simulation.get_time() - start)
}

#[test]
fn a_full_snapshot_speeds_up_with_grants_and_finishes_without_them() -> Result {
    let with_grants = time_full_snapshot(|_| {})?;
    let without_grants = time_full_snapshot(|simulation| {
        simulation.hold_messages(|_, _, message| matches!(message, Message::BulkGrant(_)));
    })?;
    assert!(with_grants * 2 < without_grants, "{with_grants:?}, {without_grants:?}");
    Ok(())
}

#[test]
fn a_drain_does_not_wait_for_a_full_snapshot_and_its_target_rewrites_the_shard() -> Result {
    let mut simulation = start_loaded_cluster(Plan::without_faults(3))?;
    simulation.hold_messages(|_, _, message| {
        matches!(message, Message::Write(it) if it.is_bulk() && it.blocks[0].layer.shard == ShardId(0))
    });
    let full_snapshot = request_retained_snapshot(&mut simulation, true);
    wait_for_held_message(&mut simulation)?;
    let drain = simulation.send_admin_request(AdminRequest::DrainServer { server: SERVERS[0] });
    simulation.wait_for_reply(drain)?;
    simulation.run_until("the target sends a base", |simulation| {
        simulation.get_held_messages().iter().any(|(from, ..)| *from != SERVERS[0])
    })?;
    simulation.run_for(milliseconds(500))?;
    let epoch_without_base = simulation.get_newest_snapshot().epoch;
    simulation.release_messages();
    assert!(wait_for_snapshot(&mut simulation, full_snapshot)?.epoch > epoch_without_base);
    assert_eq!(simulation.finish()?.rollback_count, 0);
    Ok(())
}

/// Returns the epochs of the bases that one server writes for a full snapshot, in shard order.
fn list_base_epochs(mut simulation: Simulation) -> Result<Vec<Epoch>> {
    let epochs = Rc::new(RefCell::new(BTreeMap::new()));
    let recorded_epochs = epochs.clone();
    simulation.hold_messages(move |from, _, message| {
        if let Message::Write(write) = message
            && write.is_bulk()
            && from == SERVERS[0]
        {
            let layer = write.blocks[0].layer;
            recorded_epochs.borrow_mut().insert(layer.shard, layer.to);
        }
        false
    });
    let request = request_retained_snapshot(&mut simulation, true);
    wait_for_snapshot(&mut simulation, request)?;
    simulation.finish()?;
    assert!(epochs.borrow().len() > 1);
    Ok(epochs.take().into_values().collect())
}

#[test]
fn a_server_scans_one_shard_at_a_time_unless_cuts_are_rare() -> Result {
    let plan = Plan { shards_per_server: 3, ..Plan::without_faults(3) };
    let epochs = list_base_epochs(start_loaded_cluster(plan)?)?;
    assert!(epochs.is_sorted_by(|left, right| left < right), "{epochs:?}");
    let plan = Plan { shards_per_server: 3, ..build_manual_plan() };
    let epochs = list_base_epochs(start_cluster(plan)?)?;
    assert!(epochs.iter().all(|epoch| *epoch == epochs[0]), "{epochs:?}");
    Ok(())
}
