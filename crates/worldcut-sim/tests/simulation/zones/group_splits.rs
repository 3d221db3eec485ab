//! A world whose replica groups form a ring splits those of a lost store, to repair them to more stores.

use std::collections::BTreeSet;
use std::time::Duration;

use worldcut_protocol::ids::NodeId;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::replicas::Requirement;
use worldcut_sim::{Fault, Plan, Simulation, StopMode};

use super::{SECOND, build_plan, to_store};
use crate::support::*;

const FOREVER: Duration = Duration::from_secs(3_600);

/// Each group has eight shards of 10 kB, and one store copies it in 8 s.
fn build_ring_plan(seed: u64, machine_count: u32) -> Plan {
    let mut plan = Plan {
        machine_count,
        machines_per_rack: 1,
        server_count: machine_count,
        shards_per_server: 8,
        player_count: machine_count as usize * 8,
        canvas_bytes: 10_000,
        ..build_plan(seed)
    };
    plan.settings.store.repair_bytes_per_s = 10_000;
    plan
}

/// Creates a world of 16 machines with one group for each, and restarts it with `groups_per_machine`.
fn start_existing_world(groups_per_machine: usize) -> Result<Simulation> {
    let mut plan = build_ring_plan(1, 16);
    plan.settings.store.groups_per_machine = 1;
    let mut simulation = start_cluster(plan)?;
    simulation.edit_settings(|settings| settings.store.groups_per_machine = groups_per_machine);
    simulation.inject_fault(Fault::Stop(list_all_nodes(&simulation), StopMode::Crash), SECOND / 10);
    simulation.run_until("the world saves", |it| it.get_newest_snapshot().generation > 1)?;
    simulation.start_load();
    simulation.run_for(SECOND)?;
    Ok(simulation)
}

fn count_min_replicas(simulation: &mut Simulation) -> Result<usize> {
    let status = simulation.get_status()?;
    let replicas = status.get_replicas().expect("the world runs");
    let groups = 0..replicas.placement.groups.len() as u32;
    Ok(groups.map(|it| replicas.count_writable_replicas(it, Requirement::InSync)).min().unwrap())
}

/// Stops `store` for good. Returns the number of its successors, and the time until every group has
/// three replicas again. Snapshots must keep completing.
fn repair_lost_store(simulation: &mut Simulation, store: NodeId) -> Result<(usize, Duration)> {
    let (old, start_time) = (simulation.get_placement().clone(), simulation.get_time());
    simulation.inject_fault(Fault::Stop(vec![store], StopMode::PowerLoss), FOREVER);
    simulation.run_for(2 * SECOND)?;
    while count_min_replicas(simulation)? < 3 {
        assert!(simulation.get_time() < start_time + 60 * SECOND, "the repair does not end");
        assert!(has_progress(simulation, SECOND / 2)?, "saving has stopped");
    }
    let new = simulation.get_placement();
    assert_eq!(new.generation, old.generation);
    let successors = old.topology.map.list_shards().flat_map(|shard| {
        let old_stores = &old.get_group(shard).stores;
        new.get_group(shard).stores.iter().filter(|store| !old_stores.contains(store))
    });
    Ok((BTreeSet::from_iter(successors).len(), simulation.get_time() - start_time))
}

#[test]
fn twelve_stores_repair_a_lost_store_of_an_existing_world() -> Result {
    let mut copy_durations = Vec::new();
    for (groups_per_machine, expected_count) in [(1, 3), (4, 12)] {
        let mut simulation = start_existing_world(groups_per_machine)?;
        let (successor_count, duration) = repair_lost_store(&mut simulation, to_store(9))?;
        eprintln!("{successor_count} successors have finished after {duration:?}");
        assert_eq!(successor_count, expected_count);
        copy_durations.push(duration - 5 * simulation.get_plan().get_failure_timeout());
        // The members of the split groups now have more groups than the others, but no more shards.
        simulation.run_for(30 * SECOND)?;
        let placement = simulation.get_placement();
        for store in (0..16).filter(|index| *index != 9).map(to_store) {
            let shards = placement.topology.map.list_shards();
            let count =
                shards.filter(|it| placement.get_group(*it).stores.contains(&store)).count();
            let expected = if groups_per_machine == 1 { 24..=32 } else { 24..=26 };
            assert!(expected.contains(&count), "{store} has {count} shards");
        }
        force_rollback(&mut simulation, SERVERS[1])?;
        wait_for_completion(&mut simulation)?;
    }
    assert!(copy_durations[1] < copy_durations[0] / 2, "{copy_durations:?}");
    Ok(())
}

#[test]
fn a_group_at_one_replica_saves_again_sooner_because_several_stores_copy_it() -> Result {
    let mut stalls = Vec::new();
    for groups_per_machine in [1, 4] {
        // One store writes a group in 4 s.
        let mut plan = Plan { canvas_bytes: 60_000, ..build_ring_plan(1, 16) };
        (plan.store_bytes_per_s, plan.settings.store.groups_per_machine) = (Some(120_000), 1);
        // Every snapshot that may be open is then cut before the split.
        plan.settings.snapshot.interval_ms = 10;
        let mut simulation = start_cluster(plan)?;
        simulation.run_for(15 * SECOND)?;
        simulation.edit_settings(|settings| settings.store.groups_per_machine = groups_per_machine);
        let nodes = list_all_nodes(&simulation);
        simulation.inject_fault(Fault::Stop(nodes, StopMode::Crash), SECOND / 10);
        simulation.run_until("the world saves", |it| it.get_newest_snapshot().generation > 1)?;
        simulation.start_load();
        simulation.run_for(SECOND)?;

        let stores = vec![to_store(9), to_store(11)];
        simulation.inject_fault(Fault::Stop(stores, StopMode::PowerLoss), FOREVER);
        let start_time = simulation.get_time();
        simulation.run_for(SECOND / 2)?;
        wait_for_completion(&mut simulation)?;
        stalls.push(simulation.get_time() - start_time);
        assert_eq!(simulation.get_placement().generation, 2);
    }
    eprintln!("saving has stopped for {stalls:?}");
    assert!(stalls[1] < stalls[0] * 2 / 3, "{stalls:?}");
    Ok(())
}

/// Eight machines form a ring by default, in which two servers write to each group.
#[test]
fn a_snapshot_that_is_open_during_a_split_needs_a_quorum_of_every_part() -> Result {
    let mut simulation = start_loaded_cluster(build_ring_plan(2, 8))?;
    let (placement, timeout) =
        (simulation.get_placement().clone(), simulation.get_plan().get_failure_timeout());
    let [lost, slow, _] = placement.groups[4].stores[..] else { panic!("expected three stores") };
    let owners = placement.shards.iter().filter(|shard| shard.group == 4);
    let last_owner = owners.map(|shard| shard.server).max().unwrap();
    simulation.inject_fault(Fault::Stop(vec![lost], StopMode::PowerLoss), 20 * timeout);
    simulation.run_for(4 * timeout)?;
    simulation.hold_messages(move |from, to, message| {
        matches!(message, Message::Fetched(_))
            || (from, to) == (last_owner, slow) && matches!(message, Message::Write(_))
    });
    simulation.run_for(timeout / 8)?;
    let epoch = simulation.get_newest_snapshot().epoch;
    simulation.run_until("the groups split", |it| it.get_placement().groups.len() > 8)?;
    simulation.run_for(timeout / 3)?;
    assert!(simulation.get_newest_snapshot().epoch <= epoch + 1);
    simulation.discard_messages();
    simulation.run_for(15 * timeout)?;
    assert_eq!(simulation.finish()?.rollback_count, 0);
    Ok(())
}

#[test]
fn every_promise_holds_while_groups_split_under_faults() {
    let mut split_count = 0;
    for seed in 0..8 {
        let mut plan = Plan {
            machine_count: 8,
            machines_per_rack: 1,
            server_count: 8,
            shards_per_server: 2,
            player_count: 16,
            canvas_bytes: 20_000,
            ..Plan::from_seed(seed)
        };
        plan.settings.store.repair_bytes_per_s = 30_000;
        let timeout = plan.get_failure_timeout();
        let mut simulation = start_cluster(plan).unwrap();
        // The random faults begin around the split, and the store returns after them.
        let store = to_store(seed as u32 % 8);
        simulation.inject_fault(Fault::Stop(vec![store], StopMode::PowerLoss), 8 * timeout);
        simulation.run_for(timeout * (16 + seed as u32 % 5) / 4).unwrap();
        simulation.run().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        split_count += usize::from(simulation.get_placement().groups.len() > 8);
    }
    assert!(split_count >= 2, "split_count = {split_count}");
}

#[test]
#[ignore = "takes minutes; run it after a change of the planner"]
fn twelve_stores_of_250_repair_a_lost_one() -> Result {
    let mut plan = build_ring_plan(3, 250).with_routers();
    plan.settings.snapshot.interval_ms = 400;
    let mut simulation = start_loaded_cluster(plan)?;
    assert_eq!(simulation.get_placement().groups.len(), 250);
    let (successor_count, duration) = repair_lost_store(&mut simulation, to_store(17))?;
    eprintln!("{successor_count} successors have finished after {duration:?}");
    assert_eq!((successor_count, simulation.get_placement().groups.len()), (12, 259));
    Ok(())
}
