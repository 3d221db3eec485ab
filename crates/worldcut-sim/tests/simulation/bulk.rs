//! Full snapshots within the machines' bulk budgets.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, NodeId, Role, ShardId};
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

/// Returns whether the target of a handoff sends the first block of a base that lacks only its last.
fn move_shard_with_unfinished_base() -> Result<bool> {
    let mut simulation =
        start_cluster(Plan { canvas_bytes: 3_000_000, ..Plan::without_faults(3) })?;
    let first_block_writers = Rc::new(RefCell::new(BTreeSet::new()));
    let writers = first_block_writers.clone();
    simulation.hold_messages(move |from, _, message| match message {
        Message::Write(write) if write.is_bulk() && write.blocks[0].layer.shard == ShardId(0) => {
            writers.borrow_mut().extend((write.blocks[0].index == 0).then_some(from));
            from == SERVERS[0] && write.blocks.iter().any(|block| block.is_last && block.index > 0)
        }
        _ => false,
    });
    let full_snapshot = request_retained_snapshot(&mut simulation, true);
    wait_for_held_message(&mut simulation)?;
    let drain = simulation.send_admin_request(AdminRequest::DrainServer { server: SERVERS[0] });
    simulation.wait_for_reply(drain)?;
    wait_for_snapshot(&mut simulation, full_snapshot)?;
    Ok(first_block_writers.borrow().len() > 1)
}

#[test]
#[should_panic(expected = "the target has started the base again")]
fn known_issue_the_target_of_a_handoff_continues_an_unfinished_base() {
    assert!(!move_shard_with_unfinished_base().unwrap(), "the target has started the base again");
}

/// The servers that have sent a base, for each shard.
type BaseWriters = Rc<RefCell<BTreeMap<ShardId, BTreeSet<NodeId>>>>;

/// Records the writers of bases, and holds the bases of `SERVERS[1]` while `holds_bases` is set.
fn record_base_writers(simulation: &mut Simulation, holds_bases: Rc<Cell<bool>>) -> BaseWriters {
    let writers = BaseWriters::default();
    let recorded_writers = writers.clone();
    simulation.hold_messages(move |from, _, message| match message {
        Message::Write(write) if write.is_bulk() => {
            let shard = write.blocks[0].layer.shard;
            recorded_writers.borrow_mut().entry(shard).or_default().insert(from);
            from == SERVERS[1] && holds_bases.get()
        }
        _ => false,
    });
    writers
}

#[test]
fn a_shard_that_moves_after_its_base_is_not_rewritten_again() -> Result {
    let mut simulation = start_loaded_cluster(Plan::without_faults(3))?;
    let holds_bases = Rc::new(Cell::new(true));
    let writers = record_base_writers(&mut simulation, holds_bases.clone());
    let full_snapshot = request_retained_snapshot(&mut simulation, true);
    wait_for_held_message(&mut simulation)?;
    simulation.run_for(milliseconds(1_000))?;
    // The shards of the first server move twice, so their second owner must inform the third.
    for server in [SERVERS[0], SERVERS[2]] {
        let drain = simulation.send_admin_request(AdminRequest::DrainServer { server });
        simulation.wait_for_reply(drain)?;
    }
    holds_bases.set(false);
    wait_for_snapshot(&mut simulation, full_snapshot)?;
    assert_eq!(writers.borrow().len(), simulation.get_placement().shards.len());
    assert!(writers.borrow().values().all(|servers| servers.len() == 1), "{writers:?}");
    simulation.release_messages();
    assert_eq!(simulation.finish()?.rollback_count, 0);
    Ok(())
}

#[test]
fn a_full_snapshot_does_not_wait_for_the_preload_of_a_handoff() -> Result {
    let mut simulation = start_loaded_cluster(Plan::without_faults(3))?;
    let holds_bases = Rc::new(Cell::new(true));
    let is_holding = holds_bases.clone();
    simulation.hold_messages(move |from, _, message| match message {
        Message::Write(write) => write.is_bulk() && from == SERVERS[1] && is_holding.get(),
        Message::Fetch(_) => from.role == Role::Server,
        _ => false,
    });
    let full_snapshot = request_retained_snapshot(&mut simulation, true);
    wait_for_held_message(&mut simulation)?;
    let drain = simulation.send_admin_request(AdminRequest::DrainServer { server: SERVERS[0] });
    simulation.run_until("a handoff starts", |it| it.get_placement().handoff.is_some())?;
    holds_bases.set(false);
    wait_for_snapshot(&mut simulation, full_snapshot)?;
    assert!(simulation.get_placement().handoff.is_some());
    simulation.release_messages();
    simulation.wait_for_reply(drain)?;
    simulation.finish().map(drop)
}

#[test]
fn stores_learn_whether_any_client_is_connected() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    let has_no_clients = Rc::new(Cell::new(None));
    let recorded_value = has_no_clients.clone();
    simulation.hold_messages(move |_, to, message| {
        if let (Message::Directive(directive), Role::Store) = (message, to.role) {
            recorded_value.set(Some(directive.has_no_clients));
        }
        false
    });
    simulation.run_until("a directive reports clients", |_| has_no_clients.get() == Some(false))?;
    for player in 0..simulation.get_plan().player_count {
        simulation.set_player_online(player, false);
    }
    simulation.run_until("a directive reports none", |_| has_no_clients.get() == Some(true))?;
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
