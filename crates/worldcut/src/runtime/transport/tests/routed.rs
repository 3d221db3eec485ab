use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::control::{Directive, ServerStatus};
use worldcut_protocol::settings::TransportMode;

use super::harness::*;
use crate::runtime::{Delivery, Faults, Partition, SlowNet};

/// Starts three machines. Server `k` attaches to the router of gateway `k`.
fn start_cluster() -> (TestCluster, [TestNode; 3], [TestNode; 3]) {
    let cluster = TestCluster::new(3, TransportMode::Relay);
    let (gateways, servers) =
        (cluster.start_nodes(Role::Gateway), cluster.start_nodes(Role::Server));
    servers[0].assert_connected(&servers[1]);
    (cluster, servers, gateways)
}

/// Starts three machines whose servers have no working direct connections to each other.
fn start_cluster_without_direct_routes() -> (TestCluster, [TestNode; 3], [TestNode; 3]) {
    let cluster = TestCluster::new(3, TransportMode::Relay);
    let gateways = cluster.start_nodes(Role::Gateway);
    let servers = start_servers_without_direct_routes(&cluster);
    (cluster, servers, gateways)
}

/// Returns once the first two have exchanged messages.
fn start_servers_without_direct_routes(cluster: &TestCluster) -> [TestNode; 3] {
    let servers = [0, 1, 2].map(|index| {
        let (id, mut view) = (NodeId::new(Role::Server, index), cluster.clone());
        let nodes = &mut std::sync::Arc::make_mut(&mut view.topology).nodes;
        nodes.retain(|other, _| other.role != Role::Server || *other == id);
        view.start_node(id)
    });
    servers[0].assert_connected(&servers[1]);
    servers
}

#[test]
fn routers_on_several_hosts_carry_messages_between_servers_and_to_the_leader() {
    let cluster = TestCluster::new(3, TransportMode::Relay).with_separate_hosts();
    let _gateways: [_; 3] = cluster.start_nodes(Role::Gateway);
    let [manager] = cluster.start_nodes(Role::Manager);
    let servers = start_servers_without_direct_routes(&cluster);
    assert_control_contact(&manager, &servers[2]);
}

fn build_status(term: u64) -> Message {
    Message::ServerStatus(Box::new(ServerStatus { term, ..Default::default() }))
}

fn build_directive(term: u64) -> Message {
    Message::Directive(Directive { term, ..Default::default() })
}

/// Exchanges statuses and directives until one of each has arrived.
fn assert_control_contact(manager: &TestNode, node: &TestNode) {
    let (term, deadline) = (rand::random(), Instant::now() + TIMEOUT);
    let (mut has_status, mut has_directive) = (false, false);
    while !(has_status && has_directive) {
        assert!(Instant::now() < deadline, "status: {has_status}, directive: {has_directive}");
        node.send(manager.id, build_status(term));
        manager.send(node.id, build_directive(term));
        std::thread::sleep(Duration::from_millis(20));
        for delivery in manager.deliveries.try_iter().chain(node.deliveries.try_iter()) {
            match delivery {
                Delivery::Message { message: Message::ServerStatus(status), .. } => {
                    has_status |= status.term == term
                }
                Delivery::Message { message: Message::Directive(directive), .. } => {
                    has_directive |= directive.term == term
                }
                _ => {}
            }
        }
    }
}

/// Sends messages with rising terms until one arrives twice. `receiver` does not answer, so each has a
/// direct copy, and the other has gone through the routers.
fn assert_routed_copy(sender: &TestNode, receiver: &TestNode, build_message: fn(u64) -> Message) {
    let (mut terms, deadline) = (BTreeSet::new(), Instant::now() + TIMEOUT);
    let first_term = u64::from(rand::random::<u32>()) << 32;
    let get_term = |delivery| match delivery {
        Delivery::Message { message: Message::Directive(it), .. } => Some(it.term),
        Delivery::Message { message: Message::ServerStatus(it), .. } => Some(it.term),
        _ => None,
    };
    for term in first_term.. {
        assert!(Instant::now() < deadline, "no message of {} arrived twice", sender.id);
        sender.send(receiver.id, build_message(term));
        std::thread::sleep(Duration::from_millis(20));
        let mut received_terms = receiver.deliveries.try_iter().filter_map(get_term);
        if received_terms.any(|it| (first_term..=term).contains(&it) && !terms.insert(it)) {
            return;
        }
    }
}

#[test]
fn statuses_and_directives_go_through_routers_also_after_a_restart() {
    let (cluster, [server, ..], _gateways) = start_cluster();
    for _ in 0..2 {
        let [manager] = cluster.start_nodes(Role::Manager);
        assert_routed_copy(&manager, &server, build_directive);
        assert_routed_copy(&server, &manager, build_status);
    }
}

#[test]
fn statuses_and_directives_bypass_routers_that_cannot_reach_the_manager() {
    let (cluster, servers, gateways) = start_cluster();
    let [manager] = cluster.start_nodes(Role::Manager);
    assert_control_contact(&manager, &servers[1]);
    manager.set_partition(&gateways.each_ref().map(|gateway| gateway.id));
    assert_control_contact(&manager, &servers[1]);
}

#[test]
fn servers_and_gateways_reach_each_other_through_routers() {
    let (_cluster, servers, gateways) = start_cluster_without_direct_routes();
    for server in &servers {
        for peer in servers.iter().chain(&gateways) {
            server.assert_connected(peer);
        }
    }
}

#[test]
fn nodes_fail_over_from_a_stopped_router_and_return_to_it() {
    let (cluster, servers, [first, second, third]) = start_cluster_without_direct_routes();
    let id = first.id;
    drop(first);
    servers[0].assert_connected(&servers[1]);
    drop(second);
    servers[0].assert_connected(&servers[1]);
    let _first = cluster.start_node(id);
    drop(third);
    servers[0].assert_connected(&servers[2]);
}

#[test]
fn nodes_fail_over_from_a_silent_router() {
    let (_cluster, servers, gateways) = start_cluster_without_direct_routes();
    gateways[0].hooks.set_faults(Faults { partition: Some(Partition::All), ..Faults::default() });
    servers[0].assert_connected(&servers[1]);
    gateways[0].set_partition(&[]);
    servers[1].assert_connected(&gateways[0]);
}

#[test]
fn two_routers_that_cannot_reach_each_other_use_a_third() {
    let (_cluster, servers, gateways) = start_cluster_without_direct_routes();
    gateways[0].set_partition(&[gateways[1].id]);
    servers[0].assert_connected(&servers[1]);
}

#[test]
fn a_router_that_reaches_no_other_connects_to_the_receiver() {
    let (_cluster, [a, b, _], gateways) = start_cluster();
    gateways[0].set_partition(&[gateways[1].id, gateways[2].id]);
    a.assert_connected(&b);
}

#[test]
fn servers_connect_directly_when_no_router_is_left() {
    let (_cluster, servers, gateways) = start_cluster();
    drop(gateways);
    servers[0].assert_connected(&servers[2]);
}

#[test]
fn slow_net_delays_what_a_router_forwards_for_other_hosts() {
    let cluster = TestCluster::new(3, TransportMode::Relay).with_separate_hosts();
    let forwarder = cluster.start_node(NodeId::new(Role::Gateway, 2));
    let servers = start_servers_without_direct_routes(&cluster);
    let slow_net = Some(SlowNet { delay_ms: 150.0, ..SlowNet::default() });
    forwarder.hooks.set_faults(Faults { slow_net, ..Faults::default() });
    let start = Instant::now();
    assert!(servers[0].try_reach(&servers[1], false, TIMEOUT));
    assert!(start.elapsed() >= Duration::from_millis(150));
}
