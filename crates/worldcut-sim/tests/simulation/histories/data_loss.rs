//! `manager recover --accept-data-loss` passes over no snapshot that the running stores have.

use std::sync::Arc;

use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::AdminRequest;
use worldcut_protocol::topology::{Machine, NodeAddress, Topology};
use worldcut_sim::{Fault, Plan, Simulation};

use super::recoveries::DATA_LOSS;
use super::{lose_catalog, pay_durably};
use crate::support::*;

/// Returns the snapshot from which the world resumes.
fn recover_with_data_loss(mut simulation: Simulation) -> Result<Epoch> {
    // The command's first poll finds every running store.
    simulation.run_for(milliseconds(100))?;
    assert_eq!(simulation.recover_managers(&MANAGERS, Some(DATA_LOSS))?, Ok(()));
    let base = simulation.get_placement().base;
    take_snapshot(&mut simulation)?;
    Ok(base)
}

/// Returns four machines with a retained snapshot and some later ones. No store has every shard, and
/// none is replaced within 10 s.
fn start_four_machines() -> Result<Simulation> {
    let mut plan = Plan { machine_count: 4, server_count: 4, ..build_manual_plan() };
    plan.settings.manager.voter_count = Some(3);
    plan.settings.failure.timeout_ms = 2_000;
    let mut simulation = start_cluster(plan)?;
    let request = request_retained_snapshot(&mut simulation, false);
    wait_for_snapshot(&mut simulation, request)?;
    (0..3).try_for_each(|_| pay_durably(&mut simulation, 0))?;
    simulation.run_for(milliseconds(200))?;
    Ok(simulation)
}

#[test]
fn the_last_snapshot_of_a_store_that_was_down_counts_however_many_followed() -> Result {
    for has_rollback in [false, true] {
        let mut simulation = start_four_machines()?;
        let expected = simulation.get_newest_snapshot().epoch;
        simulation.power_off(&STORES[2..]);
        if has_rollback {
            force_rollback(&mut simulation, SERVERS[1])?;
        }
        (0..100).try_for_each(|_| take_snapshot(&mut simulation).map(drop))?;
        lose_catalog(&mut simulation, &STORES[..2]);
        assert_eq!(recover_with_data_loss(simulation)?, expected, "{has_rollback}");
    }
    Ok(())
}

#[test]
fn the_last_snapshot_of_stores_that_could_not_write_counts() -> Result {
    for rollback_count in [0, 2] {
        let mut simulation = start_four_machines()?;
        let expected = simulation.get_newest_snapshot().epoch;
        for store in [STORES[2], NodeId::new(Role::Store, 3)] {
            simulation.inject_fault(Fault::FailDisk(store, 1.0), milliseconds(20_000));
        }
        take_snapshot(&mut simulation)?;
        for server in &SERVERS[..rollback_count] {
            force_rollback(&mut simulation, *server)?;
            take_snapshot(&mut simulation)?;
        }
        simulation.run_for(milliseconds(200))?;
        simulation.power_off(&[&MANAGERS, &SERVERS, &STORES[..2]].concat());
        simulation.replace_disks(&MANAGERS, None);
        simulation.run_for(milliseconds(20_000))?;
        assert_eq!(recover_with_data_loss(simulation)?, expected, "{rollback_count}");
    }
    Ok(())
}

#[test]
fn a_snapshot_counts_although_no_survivor_saw_it_complete() -> Result {
    for is_catalog_lost in [true, false] {
        let mut plan = Plan { machine_count: 6, server_count: 6, ..build_manual_plan() };
        plan.settings.manager.voter_count = Some(3);
        plan.settings.failure.timeout_ms = 4_000;
        let store = &mut plan.settings.store;
        (store.segment_age_ms, store.merge_delay_ms) = (200, 100);
        let mut simulation = start_cluster(plan)?;
        // Each replica group has one of the early stores.
        let [early, lost, late] = [&[0, 3][..], &[1, 2, 4], &[5]]
            .map(|indexes| Vec::from_iter(indexes.iter().map(|it| NodeId::new(Role::Store, *it))));
        take_snapshot(&mut simulation)?;
        simulation.hold_messages(|_, to, message| {
            to.role == Role::Store && to.index % 3 == 0 && matches!(message, Message::Directive(_))
        });
        pay_durably(&mut simulation, 0)?;
        let expected = simulation.get_newest_snapshot().epoch;
        simulation.run_for(milliseconds(200))?;
        simulation.power_off(&early);
        simulation.discard_messages();
        // Neither the catalog's recent snapshots nor a store's layers may lead back to `expected`.
        for server in &SERVERS[..2] {
            (0..170).try_for_each(|_| take_snapshot(&mut simulation).map(drop))?;
            force_rollback(&mut simulation, *server)?;
        }
        take_snapshot(&mut simulation)?;
        let (is_full, is_retained, name) = (true, false, None);
        let request = simulation.send_admin_request(AdminRequest::CreateSnapshot {
            is_full,
            is_retained,
            name,
        });
        wait_for_snapshot(&mut simulation, request)?;
        simulation.run_for(milliseconds(3_000))?;
        if is_catalog_lost {
            lose_catalog(&mut simulation, &lost);
        } else {
            simulation.power_off(&[&MANAGERS[..], &lost, &late].concat());
            simulation.power_on(&early, milliseconds(10));
        }
        assert_eq!(recover_with_data_loss(simulation)?, expected, "{is_catalog_lost}");
    }
    Ok(())
}

#[test]
fn an_epoch_that_a_rollback_abandoned_does_not_count() -> Result {
    let mut simulation = start_four_machines()?;
    let expected = simulation.get_newest_snapshot().epoch;
    // Every layer of the next epoch is stored, but no node learns that.
    simulation.hold_messages(|from, _, message| {
        from.role == Role::Store && !matches!(message, Message::StoreStatus(_))
    });
    cut_servers(&mut simulation, &SERVERS)?;
    simulation.run_for(milliseconds(200))?;
    simulation.power_off(&STORES[2..]);
    force_rollback(&mut simulation, SERVERS[1])?;
    simulation.discard_messages();
    (0..3).try_for_each(|_| take_snapshot(&mut simulation).map(drop))?;
    lose_catalog(&mut simulation, &STORES[..2]);
    assert_eq!(recover_with_data_loss(simulation)?, expected);
    Ok(())
}

#[test]
fn stores_that_the_catalog_lacks_are_asked_before_the_choice() -> Result {
    for lost_stores in [&STORES[..2], &STORES] {
        let mut simulation = start_cluster(build_manual_plan())?;
        let images = simulation.copy_disks();
        let expected = Arc::clone(&simulation.get_placement().topology);
        let mut topology = Topology::clone(&expected);
        for machine in 3..5 {
            let address = NodeAddress { machine, ..topology.nodes[&STORES[0]].clone() };
            topology.nodes.insert(NodeId::new(Role::Store, machine), address);
            let host = format!("host-{machine}");
            topology.machines.insert(machine, Machine { host, rack: machine });
        }
        let topology = Arc::new(topology);
        let request =
            simulation.send_admin_request(AdminRequest::SetTopology { expected, topology });
        simulation.wait_for_reply(request)?;
        simulation.run_for(milliseconds(300))?;
        // The new stores replace the old ones in every group.
        for store in STORES.iter().rev() {
            simulation.power_off(&[*store]);
            simulation.run_for(milliseconds(5_000))?;
        }
        pay_durably(&mut simulation, 0)?;
        let expected = simulation.get_newest_snapshot().epoch;
        lose_catalog(&mut simulation, lost_stores);
        simulation.replace_disks(&MANAGERS, Some(&images));
        assert_eq!(recover_with_data_loss(simulation)?, expected, "{lost_stores:?}");
    }
    Ok(())
}
