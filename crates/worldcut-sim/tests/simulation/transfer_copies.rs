//! The copies of the transfer log while stores are replaced, drained and removed.

use std::time::Duration;

use worldcut_operations::restart::find_unreadiness;
use worldcut_protocol::ids::{NodeId, Role, ShardId};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};
use worldcut_protocol::topology::Topology;
use worldcut_sim::{Fault, Plan, RequestId, Simulation, StopMode};

use crate::support::*;
use crate::transfers::{SETTLING_TIME, build_merging_plan, check_replica, check_whole_log};

/// Returns a cluster whose deltas are merged, so that only the log itself has their records.
fn start_merged_cluster(machine_count: u32) -> Result<Simulation> {
    let plan = Plan { machine_count, server_count: machine_count, ..build_merging_plan() };
    let mut simulation = start_loaded_cluster(plan)?;
    simulation.finish()?;
    simulation.run_for(SETTLING_TIME)?;
    Ok(simulation)
}

/// It stands for a log whose copy takes much longer than that of the snapshots.
fn hold_copies(simulation: &mut Simulation) {
    simulation.hold_messages(|_, _, message| matches!(message, Message::TransferReply(_)));
}

fn list_first_members(simulation: &Simulation) -> Vec<NodeId> {
    simulation.get_placement().get_group(ShardId(0)).stores.clone()
}

fn request_removal(simulation: &mut Simulation, stores: &[NodeId]) -> RequestId {
    let expected = simulation.get_placement().topology.clone();
    let mut topology = Topology::clone(&expected);
    topology.nodes.retain(|node, _| !stores.contains(node));
    simulation.send_admin_request(AdminRequest::SetTopology { expected, topology: topology.into() })
}

fn wait_for_no_warning(simulation: &mut Simulation) -> Result {
    for _ in 0..1_000 {
        if simulation.get_status()?.warnings.is_empty() {
            return Ok(());
        }
        simulation.run_for(milliseconds(20))?;
    }
    panic!("the warnings remain: {:?}", simulation.get_status()?.warnings);
}

fn cut_power(simulation: &mut Simulation) {
    let nodes = simulation.list_nodes();
    simulation.inject_fault(Fault::Stop(nodes, StopMode::PowerLoss), milliseconds(300));
}

/// Stops `store`, and runs until no group lists it.
fn replace_store(simulation: &mut Simulation, store: NodeId) -> Result {
    simulation.power_off_until_replaced(&[store]);
    simulation.run_until("no group lists the store", |simulation| {
        let groups = simulation.get_placement().groups.iter();
        groups.flat_map(|group| group.list_holders()).all(|holder| holder != store)
    })
}

#[test]
fn the_status_warns_until_a_store_with_a_new_disk_has_saved_the_records() -> Result {
    let mut simulation = start_merged_cluster(3)?;
    for store in STORES {
        hold_copies(&mut simulation);
        simulation.inject_fault(Fault::WipeDisk(store), milliseconds(300));
        simulation.run_for(SETTLING_TIME)?;
        let warnings = simulation.get_status()?.warnings;
        let expected = format!("the transfer log lacks a copy until {store} can fetch and save it");
        assert_eq!(warnings, [expected]);
        take_snapshot(&mut simulation)?;
        simulation.discard_messages();
        wait_for_no_warning(&mut simulation)?;
        hold_copies(&mut simulation);
        simulation.inject_fault(Fault::Stop(vec![store], StopMode::PowerLoss), milliseconds(100));
        simulation.run_for(milliseconds(1_500))?;
    }
    simulation.discard_messages();
    check_whole_log(&mut simulation).map(drop)
}

#[test]
fn a_machine_with_a_new_disk_is_ready_only_once_it_has_copied_the_records() -> Result {
    let ([store, other, _], mut simulation) = (STORES, start_merged_cluster(3)?);
    hold_copies(&mut simulation);
    simulation.inject_fault(Fault::WipeDisk(store), milliseconds(300));
    simulation.run_for(SETTLING_TIME)?;
    let status = simulation.get_status()?;
    let expected = format!("{store} has yet to copy the transfer log");
    assert_eq!([store, other].map(|it| find_unreadiness(&status, &[it])), [Some(expected), None]);
    simulation.discard_messages();
    wait_for_no_warning(&mut simulation)?;
    assert_eq!(find_unreadiness(&simulation.get_status()?, &[store]), None);
    Ok(())
}

#[test]
fn a_removal_waits_until_the_successors_have_saved_the_records() -> Result {
    let mut simulation = start_merged_cluster(6)?;
    hold_copies(&mut simulation);
    let stores = list_first_members(&simulation);
    let request = request_removal(&mut simulation, &stores);
    simulation.run_for(2 * SETTLING_TIME)?;
    assert!(stores.iter().all(|it| simulation.get_placement().topology.nodes.contains_key(it)));
    simulation.discard_messages();
    assert!(matches!(simulation.wait_for_reply(request)?, AdminReply::Done));
    cut_power(&mut simulation);
    let stores = Vec::from_iter(simulation.get_placement().topology.list_nodes(Role::Store));
    stores.into_iter().try_for_each(|store| check_replica(&mut simulation, store))
}

#[test]
fn the_members_copy_the_records_that_only_former_members_have() -> Result {
    let mut simulation = start_merged_cluster(6)?;
    let stores = list_first_members(&simulation);
    hold_copies(&mut simulation);
    for store in &stores {
        replace_store(&mut simulation, *store)?;
    }
    simulation.power_on(&stores, Duration::ZERO);
    let request = request_removal(&mut simulation, &stores);
    simulation.run_for(SETTLING_TIME)?;
    simulation.discard_messages();
    assert!(matches!(simulation.wait_for_reply(request)?, AdminReply::Done));
    let stores = Vec::from_iter(simulation.get_placement().topology.list_nodes(Role::Store));
    stores.into_iter().try_for_each(|store| check_replica(&mut simulation, store))
}

#[test]
fn the_records_outlive_the_disks_of_drained_machines() -> Result {
    let mut simulation = start_merged_cluster(6)?;
    let (stores, topology) =
        (list_first_members(&simulation), &simulation.get_placement().topology);
    let machines = Vec::from_iter(stores.iter().map(|store| topology.get_machine(*store)));
    let servers = topology.list_nodes(Role::Server);
    let servers =
        Vec::from_iter(servers.filter(|it| machines.contains(&topology.get_machine(*it))));
    hold_copies(&mut simulation);
    let requests = Vec::from_iter(
        servers
            .into_iter()
            .map(|server| simulation.send_admin_request(AdminRequest::DrainServer { server })),
    );
    simulation.run_for(2 * SETTLING_TIME)?;
    simulation.discard_messages();
    for request in requests {
        assert!(matches!(simulation.wait_for_reply(request)?, AdminReply::Done));
    }
    simulation.inject_fault(Fault::Destroy(stores), Duration::ZERO);
    check_whole_log(&mut simulation).map(drop)
}

/// Returns a cluster whose first group's stores have returned after `rollback_count` rollbacks.
fn miss_rollbacks(rollback_count: usize) -> Result<Simulation> {
    let plan = Plan { machine_count: 6, ..Plan::without_faults(1) };
    let mut simulation = start_loaded_cluster(plan)?;
    let stores = list_first_members(&simulation);
    // The stores never learn that the epochs of these 100 ms are complete, and no other has their deltas.
    let receivers = stores.clone();
    simulation.hold_messages(move |_, to, message| {
        receivers.contains(&to) && matches!(message, Message::Directive(_))
    });
    assert!(has_progress(&mut simulation, milliseconds(100))?);
    simulation.discard_messages();
    simulation.power_off_until_replaced(&stores);
    simulation.run_for(milliseconds(300))?;
    for index in 0..rollback_count {
        wait_for_completion(&mut simulation)?;
        // A server that has crashed may get no shard again.
        let owner = simulation.get_placement().shards[0].server;
        force_rollback(&mut simulation, SERVERS[..2].get(index).copied().unwrap_or(owner))?;
    }
    wait_for_completion(&mut simulation)?;
    simulation.power_on(&stores, Duration::ZERO);
    Ok(simulation)
}

#[test]
fn stores_that_have_missed_two_rollbacks_extract_their_last_complete_epochs() -> Result {
    check_whole_log(&mut miss_rollbacks(2)?).map(drop)
}

#[test]
fn the_end_of_a_generation_stays_in_the_placement_until_its_records_are_copied() -> Result {
    let mut simulation = miss_rollbacks(36)?;
    check_whole_log(&mut simulation)?;
    assert!((33..36).contains(&simulation.get_placement().generation_ends.len()));
    simulation.run_for(3 * SETTLING_TIME)?;
    let owner = simulation.get_placement().shards[0].server;
    force_rollback(&mut simulation, owner)?;
    assert_eq!(simulation.get_placement().generation_ends.len(), 32);
    Ok(())
}
