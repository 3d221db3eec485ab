//! Servers that lack the CPU time for their shards, but not for their heartbeats.

use worldcut_core::ids::{NodeId, Role};
use worldcut_sim::{Fault, Plan};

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
