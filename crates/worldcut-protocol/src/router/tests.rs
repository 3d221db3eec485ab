use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};

use super::*;
use crate::ids::Role;
use crate::placement::{Member, ReplicaGroup, ShardPlacement};
use crate::protocol::admin::AdminRequest;
use crate::protocol::control::{BatchCounts, Directive};
use crate::protocol::marker::ServerSet;
use crate::protocol::session::SessionEvents;
use crate::protocol::trust::KeyShare;
use crate::settings::Settings;
use crate::topology::{Machine, WorldMap};

const STEP: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

fn to_server(index: u32) -> NodeId {
    NodeId::new(Role::Server, index)
}

/// Returns a placement that spreads the shards evenly, with one replica group for each machine.
fn build_placement(topology: &Arc<Topology>) -> Placement {
    let [servers, stores] =
        [Role::Server, Role::Store].map(|role| Vec::from_iter(topology.list_nodes(role)));
    let groups = (0..stores.len()).map(|index| ReplicaGroup {
        stores: stores.iter().cycle().skip(index).take(3).copied().collect(),
        retiring: Vec::new(),
    });
    let shards = (0..topology.map.get_shard_count()).map(|index| ShardPlacement {
        server: servers[index % servers.len()],
        group: (index % stores.len()) as u32,
    });
    Placement {
        version: 1,
        generation: 1,
        base: 0,
        first_epoch: 1,
        world: None,
        lineage: Default::default(),
        topology: topology.clone(),
        members: BTreeMap::new(),
        shards: shards.collect(),
        groups: groups.collect(),
        handoff: None,
        later_handoffs: Vec::new(),
        patch: None,
        lossless_generation: 0,
        generation_ends: Vec::new(),
        disputed_epochs: Vec::new(),
        pinned: BTreeSet::new(),
        quarantined: BTreeSet::new(),
    }
}

fn build_events() -> SessionEvents {
    SessionEvents {
        history: Default::default(),
        has_leader: false,
        generation: 1,
        color: 1,
        events: Vec::new(),
    }
}

fn to_router(index: u32) -> Endpoint {
    Endpoint::Router(NodeId::new(Role::Gateway, index))
}

fn build_topology(host_count: u32, machine_count: u32, server_count: u32) -> Arc<Topology> {
    let build_machine = |rack| Machine { host: format!("host-{}", rack % host_count), rack };
    let machines = (0..machine_count).map(build_machine).collect();
    Arc::new(Topology::new(machines, WorldMap::new(server_count, 1), |_| 0))
}

/// Returns the port of a new process.
fn build_port(id: NodeId, topology: &Topology) -> Port {
    static PORT_COUNT: AtomicU64 = AtomicU64::new(0);
    let secret = blake3::hash(&PORT_COUNT.fetch_add(1, Ordering::Relaxed).to_le_bytes());
    Port::new(id, 4, topology, &Settings::default(), Authenticator::new(secret.into())).unwrap()
}

/// Routers, and the ports of two servers on each host. Server `k` is on host `k % host_count`.
struct Network {
    now: Time,
    topology: Arc<Topology>,
    routers: BTreeMap<NodeId, Router>,
    ports: BTreeMap<NodeId, Port>,
    packets: Vec<(Time, Endpoint, Endpoint, Vec<u8>)>,
    /// Returns the delay of a link, or `None` if it is broken.
    get_delay: Box<dyn Fn([Endpoint; 2]) -> Option<Duration>>,
    deliveries: Vec<(NodeId, Message)>,
    /// How many messages each router has received from another.
    message_counts: BTreeMap<NodeId, usize>,
}

impl Network {
    fn new(host_count: u32) -> Self {
        let topology = build_topology(host_count, host_count, 2 * host_count);
        let settings = Settings::default();
        let build_router = |id| (id, Router::new(id, 4, &topology, &settings.transport).unwrap());
        Self {
            now: SECOND,
            routers: topology.list_nodes(Role::Gateway).map(build_router).collect(),
            ports: topology
                .list_nodes(Role::Server)
                .map(|id| (id, build_port(id, &topology)))
                .collect(),
            packets: Vec::new(),
            get_delay: Box::new(|_| Some(STEP)),
            deliveries: Vec::new(),
            message_counts: BTreeMap::new(),
            topology,
        }
    }

    fn break_links(&mut self, is_broken: impl Fn([Endpoint; 2]) -> bool + 'static) {
        self.get_delay = Box::new(move |ends| (!is_broken(ends)).then_some(STEP));
        self.run_for(2 * SECOND);
    }

    /// Moves every shard of `host` to server 0, and returns the remaining owners.
    fn vacate_host(&mut self, host: u32) -> ServerSet {
        self.vacate_hosts(&[host])
    }

    fn vacate_hosts(&mut self, hosts: &[u32]) -> ServerSet {
        let mut placement = build_placement(&self.topology);
        let shards = placement.shards.iter_mut();
        let moved =
            shards.filter(|it| hosts.contains(&self.topology.get_machine(it.server).unwrap()));
        moved.for_each(|shard| shard.server = to_server(0));
        let placement = Arc::new(placement);
        self.routers.values_mut().for_each(|router| router.set_placement(&placement));
        ServerSet::from_owners(&placement, 0)
    }

    fn run_for(&mut self, duration: Duration) {
        (0..duration.as_millis()).for_each(|_| self.run_step());
    }

    fn run_step(&mut self) {
        self.now += STEP;
        let now = self.now;
        for (_, from, to, packet) in Vec::from_iter(self.packets.extract_if(.., |it| it.0 <= now)) {
            let id = to.get_node();
            if let Endpoint::Router(_) = to {
                let frames = split_frames(&packet).filter_map(Header::parse);
                let forwarded =
                    frames.filter(|it| it.0.kind == Kind::Message && it.0.hop_count > 0);
                *self.message_counts.entry(id).or_default() += forwarded.count();
                self.routers.get_mut(&id).unwrap().handle_packet(now, from, &packet);
            } else if let Some(port) = self.ports.get_mut(&id) {
                port.handle_packet(now, &packet, |_, it| self.deliveries.push((id, it))).unwrap();
            }
        }
        let mut send = |from, to, packet: &mut Vec<u8>| {
            let delay = (self.get_delay)([from, to]);
            self.packets.extend(delay.map(|delay| (now + delay, from, to, packet.clone())));
        };
        for (id, router) in &mut self.routers {
            router.poll(now, |to, packet| send(Endpoint::Router(*id), to, packet));
        }
        for (id, port) in &mut self.ports {
            port.poll(now, false, |to, packet| {
                send(Endpoint::Node(*id), Endpoint::Router(to), packet)
            });
        }
    }

    /// Routes `sends`, and delivers the key shares that this causes. Returns the number of other
    /// messages that need a direct link.
    fn route_messages(&mut self, from: NodeId, mut sends: Vec<(NodeId, Message)>) -> usize {
        self.ports.get_mut(&from).unwrap().route_messages(self.now, &mut sends);
        for (to, share) in sends.extract_if(.., |(_, it)| matches!(it, Message::KeyShare(_))) {
            let Some(port) = self.ports.get_mut(&to) else { continue };
            port.observe_direct_message(self.now, from, &share);
            self.route_messages(to, Vec::new());
        }
        sends.len()
    }

    /// Returns the number of direct copies.
    fn send_directive(
        &mut self,
        from: NodeId,
        receivers: impl IntoIterator<Item = NodeId>,
    ) -> usize {
        let sends = receivers.into_iter().map(|to| (to, Message::Directive(Directive::default())));
        let copy_count = self.route_messages(from, sends.collect());
        self.run_for(10 * STEP);
        copy_count
    }

    /// Sends a message between each pair of `servers`, and checks that all arrive within 30 ms.
    #[track_caller]
    fn assert_connected(&mut self, servers: impl IntoIterator<Item = u32>) {
        let servers = Vec::from_iter(servers.into_iter().map(to_server));
        let message = Message::SessionEvents(build_events());
        for from in &servers {
            let mut sends = Vec::from_iter(servers.iter().map(|to| (*to, message.clone())));
            self.ports.get_mut(from).unwrap().route_messages(self.now, &mut sends);
        }
        self.run_for(30 * STEP);
        assert_eq!(self.deliveries.drain(..).count(), servers.len() * (servers.len() - 1));
    }
}

#[test]
fn a_message_crosses_at_most_two_links_and_every_router_forwards_an_equal_share() {
    let mut network = Network::new(16);
    network.run_for(SECOND);
    network.assert_connected(0..16);
    // 15 messages for its own server, and 3 × 3 from its row to its column.
    assert!(network.message_counts.values().all(|count| *count == 15 + 9));
}

#[test]
fn grids_of_any_size_connect_every_pair() {
    for host_count in [2, 3, 12, 13, 17, 23] {
        Network::new(host_count).assert_connected(0..2 * host_count);
    }
}

#[test]
fn the_nodes_of_a_lost_router_stay_connected_and_return_to_it() {
    for host_count in [2, 16] {
        let mut network = Network::new(host_count);
        network.break_links(|ends| ends.contains(&to_router(1)));
        network.assert_connected(0..2 * host_count);
        network.break_links(|_| false);
        network.message_counts.clear();
        network.assert_connected([1, 1 + host_count]);
        assert_eq!(network.message_counts.values().sum::<usize>(), 0);
    }
}

#[test]
fn two_hosts_exchange_messages_when_both_forwarders_are_gone() {
    let mut network = Network::new(16);
    network.break_links(|ends| ends.iter().any(|end| [1, 4].map(to_router).contains(end)));
    network.assert_connected([0, 5]);
}

#[test]
fn a_single_broken_link_separates_nobody() {
    for link in [[to_router(0), to_router(1)], [to_router(5), Endpoint::Node(to_server(5))]] {
        let mut network = Network::new(16);
        network.break_links(move |ends| link.iter().all(|end| ends.contains(end)));
        network.assert_connected(0..32);
    }
}

#[test]
fn broken_links_between_two_racks_separate_nobody() {
    for (host_count, left, right) in [(15, 6..9, 9..12), (24, 8..12, 12..20)] {
        let mut network = Network::new(host_count);
        network.break_links(move |ends| {
            let hosts = ends.map(|end| end.get_node().index % host_count);
            [&left, &right].iter().all(|rack| hosts.iter().any(|host| rack.contains(host)))
        });
        network.assert_connected(0..2 * host_count);
    }
}

#[test]
fn routers_use_only_the_links_of_the_grid_whatever_is_broken() {
    let grid = Grid::new(&build_topology(16, 16, 32), &TransportSettings::default()).unwrap();
    let mut network = Network::new(16);
    network.break_links(move |ends| {
        if let [Endpoint::Router(from), Endpoint::Router(to)] = ends {
            assert!(grid.are_neighbors(from.index as usize, to.index as usize), "{ends:?}");
        }
        let is_link = |link: [u32; 2]| link.iter().all(|end| ends.contains(&to_router(*end)));
        [[1, 1], [4, 4], [2, 10], [8, 10]].into_iter().any(is_link)
    });
    network.assert_connected([0, 5, 10]);
}

#[test]
fn a_new_placement_travels_as_a_difference_and_its_repeat_travels_whole() {
    let (mut network, receivers) = (Network::new(16), [1, 2].map(to_server));
    let leader = NodeId::new(Role::Manager, 0);
    network.ports.insert(leader, build_port(leader, &network.topology));
    network.send_directive(leader, receivers);
    let mut placement = build_placement(&network.topology);
    let member = Member { incarnation: 1, joined_version: 1 };
    placement.members.extend((0..31).map(|index| (to_server(index), member)));
    let mut send_placement = |placement: &Placement, receivers: &[NodeId]| {
        let message = Message::Placement(Arc::new(placement.clone()));
        let sends = receivers.iter().map(|to| (*to, message.clone())).collect();
        network.deliveries.clear();
        // A change of the topology replaces the port.
        let mut port = build_port(receivers[0], &network.topology);
        port.inherit_peers(network.ports.remove(&receivers[0]).unwrap());
        network.ports.insert(receivers[0], port);
        network.route_messages(leader, sends);
        network.run_for(10 * STEP);
        let is_equal = |it: &Message| matches!(it, Message::Placement(it) if **it == *placement);
        assert!(network.deliveries.iter().all(|(_, message)| is_equal(message)));
        network.deliveries.len()
    };
    let delivery_counts = [(3, 2), (4, 2), (5, 1), (6, 2)].map(|(index, receiver_count)| {
        placement.version += 1;
        placement.members.remove(&to_server(index));
        placement.members.insert(to_server(index + 30), member);
        placement.shards[index as usize].server = to_server(31);
        placement.groups[index as usize].stores.pop();
        send_placement(&placement, &receivers[..receiver_count])
    });
    // The second receiver has missed a placement, and so cannot use the next difference.
    assert_eq!(delivery_counts, [2, 2, 1, 1]);
    assert_eq!(send_placement(&placement, &receivers[1..]), 1);
}

#[test]
fn a_difference_is_never_applied_to_a_placement_from_a_server() {
    let (mut network, leader) = (Network::new(3), NodeId::new(Role::Manager, 0));
    let [forger, receiver] = [0, 1].map(to_server);
    network.ports.insert(leader, build_port(leader, &network.topology));
    let first = build_placement(&network.topology);
    let expected = Placement { version: first.version + 1, ..first.clone() };
    let mut forged = first.clone();
    forged.groups[0].stores.clear();
    for (from, placement) in [(leader, first), (forger, forged), (leader, expected.clone())] {
        network.send_directive(from, [receiver]);
        network.route_messages(from, vec![(receiver, Message::Placement(placement.into()))]);
        network.run_for(10 * STEP);
    }
    assert!(
        matches!(network.deliveries.last(), Some((_, Message::Placement(it))) if **it == expected)
    );
}

#[test]
fn a_control_message_without_a_tag_is_dropped() {
    let (leader, receiver) = (NodeId::new(Role::Manager, 0), to_server(0));
    let mut packet = Vec::new();
    for message in
        [Message::Directive(Directive::default()), Message::Consensus(Default::default())]
    {
        for kind in [Kind::Message, Kind::Urgent] {
            Header::new(kind, leader, receiver).append_value(&mut packet, &message);
        }
    }
    let mut port = build_port(receiver, &build_topology(3, 3, 3));
    port.handle_packet(SECOND, &packet, |_, message| panic!("delivered {message:?}")).unwrap();
}

#[test]
fn a_privileged_message_without_a_valid_tag_is_dropped_in_every_kind_of_frame() {
    let request = AdminRequest::DeleteSnapshot { id: 1 };
    let messages = [
        Message::Stop,
        Message::AdminRequest { request_id: 1, request },
        Message::SuspendClients { request_id: 1, duration: SECOND },
        Message::Consensus(Default::default()),
        Message::Trust { request_id: None, trust: Box::default() },
    ];
    let [manager, tool] = [Role::Manager, Role::Tool].map(|role| NodeId::new(role, 1));
    let (receiver, tag) = (NodeId::new(Role::Manager, 0), authenticator::Tag::default());
    let mut port = build_port(receiver, &build_topology(3, 3, 3));
    let share = Message::KeyShare(KeyShare { bytes: [1; _], needs_reply: false });
    let mut packet = Vec::new();
    for sender in [manager, tool] {
        port.observe_direct_message(SECOND, sender, &share);
        let build_header = |kind| Header::new(kind, sender, receiver);
        for message in &messages {
            build_header(Kind::Message).append_value(&mut packet, message);
            build_header(Kind::Urgent).append_value(&mut packet, message);
            build_header(Kind::Control).append_value(&mut packet, &(tag, message));
            let receivers = vec![(receiver, tag)];
            build_header(Kind::Multicast).append_value(&mut packet, &(receivers, message));
        }
    }
    port.handle_packet(SECOND, &packet, |_, message| panic!("delivered {message:?}")).unwrap();
}

#[test]
fn bans_trust_and_tickets_need_no_direct_link_between_the_leader_and_a_gateway() {
    let mut network = Network::new(3);
    let (leader, gateway) = (NodeId::new(Role::Manager, 0), NodeId::new(Role::Gateway, 1));
    network.ports.extend([leader, gateway].map(|id| (id, build_port(id, &network.topology))));
    network.send_directive(leader, [gateway]);
    let messages = [
        (leader, gateway, Message::Bans { position: (1, 1), list: Default::default() }),
        (leader, gateway, Message::Trust { request_id: None, trust: Box::default() }),
        (leader, gateway, Message::SuspendClients { request_id: 1, duration: SECOND }),
        (leader, gateway, Message::ReleaseCopies(Vec::new())),
        (gateway, leader, Message::TicketRequest { request_id: 1, count: 1 }),
    ];
    for (from, to, message) in messages {
        network.deliveries.clear();
        // The network discards direct copies.
        network.route_messages(from, vec![(to, message.clone())]);
        network.run_for(10 * STEP);
        assert_eq!(network.deliveries.len(), 1, "{message:?}");
    }
}

#[test]
fn a_slow_forwarder_delays_nobody_else() {
    let mut network = Network::new(16);
    network.run_for(SECOND);
    network.get_delay =
        Box::new(|[from, _]| Some(STEP * if from == to_router(5) { 150 } else { 1 }));
    network.run_for(SECOND / 4);
    network.assert_connected((0..16).filter(|index| *index != 5));
}

/// With a linger of 14 ms, the round trips of equal links differ by 28 ms.
#[test]
fn a_delay_that_lingers_can_explain_changes_no_route() {
    let grid = Grid::new(&build_topology(16, 16, 16), &TransportSettings::default()).unwrap();
    let [preferred, other] = grid.list_forwarders(0, 5)[..] else {
        panic!("expected two forwarders")
    };
    for (round_trip_ms, expected) in [(30, preferred), (60, other)] {
        let mut routes = Routes::new(&grid, 0, 14 * STEP);
        for (router, round_trip_ms) in [(preferred, round_trip_ms), (other, 2)] {
            let pong = Pong {
                ping_time: Time::ZERO,
                queue_delay: Duration::ZERO,
                has_recent_stall: false,
                has_repeated_stalls: false,
                round_trips_us: vec![(grid.list_routers()[5].index, 2_000)],
                unreachable: Vec::new(),
                unroutable_nodes: Vec::new(),
            };
            routes.handle_pong(round_trip_ms * STEP, router, pong);
        }
        routes.start_period(&grid);
        assert_eq!(routes.find_next_hop(5, 0), Some(expected), "{round_trip_ms} ms");
    }
}

#[test]
fn a_host_without_shards_forwards_only_what_has_no_other_route() {
    let mut network = Network::new(16);
    network.vacate_host(5);
    // Its round trips are the shortest, as those of a lossy host are between two losses.
    network.get_delay =
        Box::new(|ends| Some(STEP * if ends.contains(&to_router(5)) { 1 } else { 4 }));
    network.run_for(SECOND);
    network.assert_connected((0..16).filter(|index| *index != 5));
    assert_eq!(network.message_counts[&to_router(5).get_node()], 0);
    network.break_links(|ends| ends.contains(&to_router(0)));
    network.assert_connected([1, 4]);
    assert_eq!(network.message_counts[&to_router(5).get_node()], 0);
    network.break_links(|ends| {
        ends.iter().any(|end| ![1, 4, 5].contains(&(end.get_node().index % 16)))
    });
    network.assert_connected([1, 4]);
    assert_eq!(network.message_counts[&to_router(5).get_node()], 2);
}

#[test]
fn a_directive_reaches_each_receiver_once_and_needs_no_copy_once_they_answer() {
    let mut network = Network::new(17);
    // The first one has only direct copies, and makes the ports exchange their shares.
    for _ in 0..2 {
        assert_eq!(network.send_directive(to_server(0), (1..34).map(to_server)), 33);
    }
    let receivers = Vec::from_iter(network.deliveries.iter().map(|(to, _)| to));
    assert_eq!((receivers.len(), BTreeSet::from_iter(&receivers).len()), (33, 33));
    assert_eq!(network.send_directive(to_server(7), [to_server(0)]), 0);
    network.run_for(SECOND / 2);
    assert_eq!(network.send_directive(to_server(7), [to_server(0)]), 1);
}

#[test]
fn only_a_manager_answers_a_direct_copy_with_one() {
    let [manager, server] = [Role::Manager, Role::Server].map(|role| NodeId::new(role, 0));
    for (id, peer, expected_count) in [(manager, server, 1), (server, manager, 0)] {
        let mut network = Network::new(3);
        network.ports.insert(manager, build_port(manager, &network.topology));
        (0..2).for_each(|_| _ = network.send_directive(peer, [id]));
        let (port, directive) = (network.ports.get_mut(&id).unwrap(), Directive::default());
        port.observe_direct_message(network.now, peer, &Message::Directive(directive));
        assert_eq!(network.send_directive(id, [peer]), expected_count, "{id}");
        network.run_for(400 * STEP);
        assert_eq!(network.send_directive(id, [peer]), 0, "{id}");
    }
}

#[test]
fn a_manager_that_becomes_the_leader_reaches_every_node_without_a_direct_link() {
    let (mut network, manager) = (Network::new(17), NodeId::new(Role::Manager, 2));
    network.ports.insert(manager, build_port(manager, &network.topology));
    network.run_for(10 * SECOND);
    network.route_messages(manager, Vec::new());
    network.send_directive(manager, (0..34).map(to_server));
    assert_eq!(network.deliveries.len(), 34);
}

#[test]
fn a_tag_holds_for_one_message_between_two_processes_in_one_direction() {
    let (mut network, [sender, receiver, other]) = (Network::new(3), [0, 1, 2].map(to_server));
    network.send_directive(sender, [receiver, other]);
    network.send_directive(other, [receiver]);
    network.route_messages(sender, vec![(receiver, Message::Directive(Directive::default()))]);
    let mut payload = Vec::new();
    network.ports.get_mut(&sender).unwrap().poll(network.now, false, |_, packet| {
        payload = split_frames(packet).find_map(Header::parse).unwrap().1.to_vec();
    });
    let is_accepted = |network: &mut Network, from, to, payload: &[u8]| {
        let (mut packet, mut is_delivered) = (Vec::new(), false);
        Header::new(Kind::Control, from, to).append_frame(&mut packet, |it| it.extend(payload));
        let port = network.ports.get_mut(&to).unwrap();
        port.handle_packet(network.now, &packet, |_, _| is_delivered = true).unwrap();
        is_delivered
    };
    for (from, to) in [(other, receiver), (sender, other), (receiver, sender)] {
        assert!(!is_accepted(&mut network, from, to, &payload), "from {from} to {to}");
    }
    for index in 0..payload.len() {
        let mut altered = payload.clone();
        altered[index] ^= 1;
        assert!(!is_accepted(&mut network, sender, receiver, &altered), "byte {index}");
    }
    assert!(is_accepted(&mut network, sender, receiver, &payload));

    // The rejection makes a restarted receiver ask for new keys.
    network.ports.insert(receiver, build_port(receiver, &network.topology));
    for _ in 0..2 {
        assert!(!is_accepted(&mut network, sender, receiver, &payload));
        network.route_messages(receiver, Vec::new());
    }
    network.send_directive(sender, [receiver]);
    assert_eq!(network.deliveries.len(), 1);
}

#[test]
fn failovers_back_off_until_a_router_answers() {
    let grid = Grid::new(&build_topology(3, 3, 3), &TransportSettings::default()).unwrap();
    let mut uplink = uplink::Uplink::new(&grid, to_server(0));
    for _ in 0..2 {
        assert!(!uplink.is_searching());
        let failover_periods = Vec::from_iter((0..50).filter(|_| {
            let previous_router = uplink.get_router();
            uplink.start_period();
            uplink.get_router() != previous_router
        }));
        assert_eq!(failover_periods, [3, 6, 12, 24, 48]);
        assert!(uplink.is_searching());
        uplink.handle_pong(uplink.get_home());
    }
}

#[test]
fn a_mesh_replaces_silent_routers_unless_a_host_would_have_too_many_sockets() {
    let message = Message::SessionEvents(build_events());
    let direct_counts =
        [(1, 250), (1, 1_000), (4, 1_000), (50, 1_000)].map(|(host_count, server_count)| {
            let topology = build_topology(host_count, host_count, server_count);
            let mut port = build_port(to_server(0), &topology);
            (0..=100).for_each(|period| _ = port.poll(period * 100 * STEP, false, |_, _| {}));
            let mut sends = vec![(to_server(1), message.clone())];
            port.route_messages(10 * SECOND, &mut sends);
            sends.iter().filter(|(_, message)| !matches!(message, Message::KeyShare(_))).count()
        });
    assert_eq!(direct_counts, [1, 0, 0, 1]);
}

#[test]
fn markers_give_each_owner_its_total_without_the_hosts_that_own_nothing() {
    for host_count in [3, 18] {
        let mut network = Network::new(host_count);
        let owners = network.vacate_host(1);
        network.break_links(|ends| ends.contains(&to_router(1)));
        for sender in owners.list_indices() {
            assert!(network.deliveries.is_empty());
            let counts = Vec::from_iter((0..2 * host_count).map(|receiver| sender * receiver));
            let port = network.ports.get_mut(&to_server(sender)).unwrap();
            (0..2).for_each(|_| port.send_counts(network.now, &(1, BatchCounts::new(9, &counts))));
            network.run_for(10 * STEP);
        }
        assert_eq!(network.deliveries.len(), owners.count_servers());
        for (server, message) in network.deliveries {
            let Message::Marker(marker) = message else { panic!("unexpected {message:?}") };
            let expected = server.index * owners.list_indices().sum::<u32>();
            assert_eq!(
                (&marker.senders, &marker.counts[..]),
                (&owners, &[(server.index, expected)][..])
            );
        }
    }
}

#[test]
fn periods_and_router_counts_follow_each_hosts_cores_links_and_nodes() {
    let describe = |host_count, machine_count, server_count, core_count| {
        let topology = build_topology(host_count, machine_count, server_count);
        let settings = TransportSettings::default();
        let grid = Grid::new(&topology, &settings)?;
        let periods = Periods::new(to_server(0), core_count, (&topology, &grid), &settings);
        Some((grid.list_routers().len(), periods.remote.as_millis(), periods.server.as_millis()))
    };
    assert_eq!(describe(1, 4, 8, 32), None);
    assert_eq!(describe(1, 32, 250, 32), Some((6, 0, 9)));
    assert_eq!(describe(64, 64, 250, 4), Some((64, 6, 1)));
    assert_eq!(describe(250, 250, 250, 2), Some((250, 18, 1)));
}

/// The grid of 18 hosts has a short last row.
#[test]
fn the_batches_of_an_epoch_arrive_with_its_markers_on_every_route() {
    let mut network = Network::new(18);
    let settings = TransportSettings { linger_us: Some(40_000), ..TransportSettings::default() };
    for (id, router) in &mut network.routers {
        *router = Router::new(*id, 4, &network.topology, &settings).unwrap();
    }
    let owners = network.vacate_host(1);
    let servers = Vec::from_iter(owners.list_indices().map(to_server));
    let events = build_events();
    // The first messages and the pings start each link's linger.
    for is_cut in [false, true] {
        network.deliveries.clear();
        for from in &servers {
            let sends = servers.iter().filter(|to| *to != from);
            let sends = sends.map(|to| (*to, Message::SessionEvents(events.clone())));
            network.route_messages(*from, sends.collect());
            if is_cut {
                let counts = BatchCounts::new(9, &[1; 36]);
                network.ports.get_mut(from).unwrap().send_counts(network.now, &(1, counts));
            }
        }
        network.run_for(if is_cut { 25 * STEP } else { 6 * STEP });
    }
    let markers = network.deliveries.iter().filter(|(_, it)| matches!(it, Message::Marker(_)));
    assert_eq!(markers.count(), servers.len());
    network.deliveries.clear();
    network.run_for(SECOND);
    assert_eq!(network.deliveries.len(), 0, "messages have waited for a linger");
}

fn is_between_routers(ends: [Endpoint; 2], host: u32) -> bool {
    ends.contains(&to_router(host)) && ends.iter().all(|end| matches!(end, Endpoint::Router(_)))
}

#[test]
fn a_link_with_queue_delay_gets_fewer_packets_and_a_long_one_does_not() {
    let count_packets = |first_delay_ms: u32, delay_ms: u32| {
        let mut network = Network::new(4);
        for delay in [first_delay_ms * STEP, delay_ms * STEP] {
            network.get_delay =
                Box::new(move |ends| Some(if is_between_routers(ends, 1) { delay } else { STEP }));
            network.run_for(SECOND);
        }
        let events = build_events();
        for _ in 0..100 {
            let message = Message::SessionEvents(events.clone());
            network.route_messages(to_server(0), vec![(to_server(1), message)]);
            network.run_step();
        }
        let packets = network.packets.iter();
        packets.filter(|(_, from, to, _)| (*from, *to) == (to_router(0), to_router(1))).count()
    };
    assert_eq!((count_packets(20, 20), count_packets(1, 20)), (20, 1));
}

/// The grid of 23 hosts has a short last row, so even one vacant host is the only forwarder of some pair.
#[test]
fn no_batch_or_marker_waits_for_slow_hosts_without_shards() {
    for hosts in [&[1][..], &[1, 7], &[1, 7, 13, 14, 21]] {
        let mut network = Network::new(23);
        let owners = network.vacate_hosts(hosts);
        let is_slow = move |end: &Endpoint| hosts.iter().any(|host| *end == to_router(*host));
        network.get_delay =
            Box::new(move |ends| Some(if ends.iter().any(is_slow) { 40 * STEP } else { STEP }));
        network.run_for(SECOND);
        network.assert_connected(owners.list_indices());
        for sender in owners.list_indices() {
            let port = network.ports.get_mut(&to_server(sender)).unwrap();
            port.send_counts(network.now, &(1, BatchCounts::new(9, &[1; 46])));
        }
        network.run_for(30 * STEP);
        assert_eq!(network.deliveries.len(), owners.count_servers(), "vacant hosts: {hosts:?}");
    }
}
