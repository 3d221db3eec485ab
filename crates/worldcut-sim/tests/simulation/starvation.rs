//! Servers that lack the CPU time for their shards, but not for their heartbeats.

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_sim::{Fault, Plan, Simulation};

use crate::support::*;

#[test]
#[should_panic(expected = "starved servers get shards again")]
fn known_issue_each_starved_server_costs_at_most_one_rollback() {
    const STARVED_COUNT: u32 = 5;
    let plan = Plan { machine_count: 4, server_count: 12, ..Plan::without_faults(9) };
    let mut simulation = start_cluster(Plan { shards_per_server: 2, ..plan }).unwrap();
    for server_index in (0..STARVED_COUNT).cycle().take(18) {
        let server = NodeId::new(Role::Server, server_index);
        if simulation.get_placement().shards.iter().any(|shard| shard.server == server) {
            simulation.inject_fault(Fault::Pause(vec![server]), milliseconds(3_000));
        }
        simulation.run_for(milliseconds(4_000)).unwrap();
    }
    let count = simulation.get_statistics().rollback_count;
    assert!(count <= STARVED_COUNT.into(), "starved servers get shards again: {count} rollbacks");
}

#[test]
fn a_server_that_keeps_missing_heartbeats_gets_no_shards_after_its_rollback() -> Result {
    let plan = Plan { machine_count: 4, server_count: 12, ..Plan::without_faults(9) };
    let mut simulation = start_cluster(Plan { shards_per_server: 2, ..plan })?;
    // Each machine has one, so none is slower than the median.
    let topology = simulation.get_placement().topology.clone();
    let mut starved = Vec::from_iter(topology.list_nodes(Role::Server));
    starved.sort_by_key(|server| topology.get_machine(*server));
    starved.dedup_by_key(|server| topology.get_machine(*server));
    let count_owners = |simulation: &Simulation| {
        let shards = &simulation.get_placement().shards;
        starved.iter().filter(|server| shards.iter().any(|it| it.server == **server)).count()
    };
    for _ in 0..60 {
        let pause_ms = if count_owners(&simulation) > 0 { 3_000 } else { 400 };
        simulation.inject_fault(Fault::Pause(starved.clone()), milliseconds(pause_ms));
        simulation.run_for(milliseconds(pause_ms + 400))?;
    }
    assert_eq!(simulation.get_statistics().rollback_count, 1);
    simulation.run_for(milliseconds(25_000))?;
    assert_eq!(count_owners(&simulation), starved.len());
    Ok(())
}
