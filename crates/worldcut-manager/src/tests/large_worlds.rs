//! The work of one step of the leader, counted in operations.

use std::sync::Arc;

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};

use super::{CANDIDATE_COUNT, Cluster, RACK_SEARCH_COUNT, SECOND, to_server};

const SHARDS_PER_SERVER: usize = 256;

fn launch_large_world() -> Cluster {
    Cluster::new(1, 4, 8).with_shards_per_server(SHARDS_PER_SERVER as u32).create_world()
}

#[test]
fn a_drain_and_a_refill_consider_few_candidates_for_each_moved_shard() {
    let (mut cluster, server) = (launch_large_world(), to_server(0));
    for (request, expected_count) in [
        (AdminRequest::DrainServer { server }, 0),
        (AdminRequest::UndrainServer { server }, SHARDS_PER_SERVER),
    ] {
        CANDIDATE_COUNT.set(0);
        cluster.run_request(request);
        cluster.run_until(5 * SECOND, |cluster| cluster.count_shards(server) == expected_count);
        let count = CANDIDATE_COUNT.get();
        assert!((SHARDS_PER_SERVER..4 * SHARDS_PER_SERVER).contains(&count), "{count}");
    }
}

#[test]
fn many_costly_requests_are_evaluated_in_turns() {
    const REQUEST_COUNT: usize = 250;
    let mut cluster = launch_large_world();
    for request_id in 0..REQUEST_COUNT as u64 {
        // Each is refused at its first evaluation.
        let request = AdminRequest::DrainServer { server: to_server(99) };
        let message = Message::AdminRequest { request_id, request };
        cluster.send_message(NodeId::new(Role::Tool, 0), cluster.get_leader(), message);
    }
    let count_refusals = |cluster: &Cluster| {
        let is_refusal =
            |it: &&_| matches!(it, Message::AdminReply { reply: AdminReply::Failed(_), .. });
        cluster.replies.iter().filter(is_refusal).count()
    };
    cluster.run_until(SECOND, |cluster| count_refusals(cluster) > 0);
    assert!(count_refusals(&cluster) <= 64, "{}", count_refusals(&cluster));
    cluster.run_until(SECOND, |cluster| count_refusals(cluster) == REQUEST_COUNT);
}

#[test]
fn the_groups_that_lack_a_rack_are_searched_in_turns() {
    const MACHINE_COUNT: u32 = 370;
    let mut cluster = Cluster::new(1, MACHINE_COUNT, MACHINE_COUNT);
    let machines = Arc::make_mut(&mut cluster.topology).machines.iter_mut();
    machines.for_each(|(index, machine)| machine.rack = index % 2);
    cluster.settings.snapshot.interval_ms = 500;
    let mut cluster = cluster.with_shards_per_server(1).create_world();
    RACK_SEARCH_COUNT.set(0);
    cluster.run_until(5 * SECOND, |_| RACK_SEARCH_COUNT.get() > 0);
    assert_eq!(cluster.get_placement().groups.len(), MACHINE_COUNT as usize);
    assert_eq!(RACK_SEARCH_COUNT.get(), (1_usize << 17).div_ceil(MACHINE_COUNT as usize));
}
