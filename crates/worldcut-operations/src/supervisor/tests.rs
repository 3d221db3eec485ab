use worldcut_protocol::topology::{Machine, NodeAddress, WorldMap};

use super::*;

const SERVER: NodeId = NodeId::new(Role::Server, 0);
const STORE: NodeId = NodeId::new(Role::Store, 0);
const OTHER_SERVER: NodeId = NodeId::new(Role::Server, 1);

/// A shared supervisor, whose processes take one step to start and one to exit.
struct Fixture {
    supervisor: Supervisor,
    now: Time,
    processes: BTreeMap<NodeId, ProcessState>,
    spawns: Vec<(NodeId, StartOptions)>,
    replies: BTreeMap<ClientId, Reply>,
}

/// Puts each of `nodes` on the machine with its index.
fn build_topology(nodes: &[NodeId]) -> Arc<Topology> {
    let build_address =
        |node: &NodeId| (*node, NodeAddress { machine: node.index, port: 0, public_port: None });
    let build_machine = |node: &NodeId| (node.index, Machine { host: "host".into(), rack: 0 });
    Arc::new(Topology {
        machines: nodes.iter().map(build_machine).collect(),
        nodes: nodes.iter().map(build_address).collect(),
        map: WorldMap::new(1, 1),
    })
}

impl Fixture {
    fn start(restarts_nodes: bool) -> Self {
        let nodes = vec![SERVER, STORE, OTHER_SERVER];
        let options = SupervisorOptions { restarts_nodes, ..SupervisorOptions::default() };
        let mut fixture = Self {
            supervisor: Supervisor::new(Time::ZERO, options, build_topology(&nodes)),
            now: Time::ZERO,
            processes: BTreeMap::new(),
            spawns: Vec::new(),
            replies: BTreeMap::new(),
        };
        let start = Request::Start { nodes, options: StartOptions::default() };
        assert_eq!(fixture.send_request(0, start), Reply::Done);
        fixture.spawns.clear();
        fixture
    }

    fn run_step(&mut self) {
        for (node, _) in self.supervisor.list_nodes() {
            let state = self.processes.entry(node).or_default();
            self.supervisor.observe_process(node, *state);
            *state = match *state {
                ProcessState::Starting | ProcessState::Running => ProcessState::Running,
                ProcessState::Exiting | ProcessState::Absent => ProcessState::Absent,
            };
        }
        for action in self.supervisor.poll(self.now) {
            match action {
                Action::Kill(node) => _ = self.processes.insert(node, ProcessState::Exiting),
                Action::Spawn(node, options) => {
                    let previous = self.processes.insert(node, ProcessState::Starting);
                    assert_eq!(previous, Some(ProcessState::Absent), "{node} has two processes");
                    self.spawns.push((node, options));
                }
                Action::RecordStop(_) => {}
                Action::Reply(client, reply) => _ = self.replies.insert(client, reply),
            }
        }
        self.now += self.supervisor.get_poll_delay();
    }

    fn run_for_seconds(&mut self, second_count: u64) {
        let end_time = self.now + Duration::from_secs(second_count);
        while self.now < end_time {
            self.run_step();
        }
    }

    fn send_request(&mut self, client: ClientId, request: Request) -> Reply {
        self.supervisor.handle_request(self.now, client, request);
        while !self.replies.contains_key(&client) {
            self.run_step();
        }
        self.replies.remove(&client).unwrap()
    }

    fn begin_restart(&mut self, client: ClientId) -> Reply {
        let options = StartOptions::default();
        self.send_request(client, Request::BeginRestart { machine: 0, options })
    }

    fn replace_server(&mut self, deadline: Time) -> Reply {
        let options = StartOptions::default();
        self.send_request(1, Request::Replace { nodes: vec![SERVER], options, deadline })
    }

    fn is_running(&self, node: NodeId) -> bool {
        self.processes.get(&node) == Some(&ProcessState::Running)
    }
}

#[track_caller]
fn assert_failure(reply: Reply, expected: &str) {
    assert!(matches!(&reply, Reply::Failed(message) if message.contains(expected)), "{reply:?}");
}

#[test]
fn the_restart_delay_doubles_up_to_its_limit() {
    let mut fixture = Fixture::start(true);
    while fixture.now < Duration::from_secs(60) {
        fixture.processes.remove(&SERVER);
        fixture.run_step();
    }
    // The delays from 0.2 s to 6.4 s take 12.6 s, and four of 10 s follow.
    assert_eq!(fixture.spawns.len(), 11);
}

#[test]
fn a_stop_at_any_step_of_a_restart_leaves_no_process() {
    let requests = [Request::Stop { nodes: vec![SERVER] }, Request::StopAll { machine: Some(0) }];
    for (request, step_count) in requests.iter().flat_map(|it| (0..4).map(move |count| (it, count)))
    {
        let mut fixture = Fixture::start(true);
        fixture.processes.remove(&SERVER);
        (0..step_count).for_each(|_| fixture.run_step());
        assert_eq!(fixture.send_request(1, request.clone()), Reply::Done);
        assert_eq!(fixture.processes[&SERVER], ProcessState::Absent);
        fixture.processes.remove(&OTHER_SERVER);
        fixture.run_for_seconds(30);
        assert!(!fixture.is_running(SERVER) && fixture.is_running(OTHER_SERVER));
    }
}

#[test]
fn a_start_replaces_a_process_that_is_exiting() {
    let mut fixture = Fixture::start(false);
    fixture.processes.insert(SERVER, ProcessState::Exiting);
    let start = Request::Start { nodes: vec![SERVER, STORE], options: StartOptions::default() };
    assert_eq!(fixture.send_request(1, start), Reply::Done);
    assert_eq!(fixture.spawns, [(SERVER, StartOptions::default())]);
}

#[test]
fn forced_voters_apply_to_exactly_the_requested_start() {
    let mut fixture = Fixture::start(true);
    fixture.send_request(1, Request::Stop { nodes: vec![SERVER] });
    fixture.run_for_seconds(1);
    let options = StartOptions { forced_voters: Some(vec![SERVER]), ..StartOptions::default() };
    fixture.send_request(1, Request::Start { nodes: vec![SERVER], options: options.clone() });
    fixture.processes.remove(&SERVER);
    fixture.run_for_seconds(1);
    assert_eq!(fixture.spawns, [(SERVER, options), (SERVER, StartOptions::default())]);
}

#[test]
fn a_machine_without_restarts_starts_neither_a_crashed_nor_an_added_node() {
    let mut fixture = Fixture::start(true);
    fixture.processes.remove(&SERVER);
    fixture.run_step();
    assert_eq!(fixture.send_request(1, Request::DisableRestarts { machine: 0 }), Reply::Done);
    let gateways = [0, 1].map(|index| NodeId::new(Role::Gateway, index));
    let nodes = [SERVER, STORE, OTHER_SERVER, gateways[0], gateways[1]];
    fixture.supervisor.set_topology(build_topology(&nodes));
    fixture.run_for_seconds(30);
    assert_eq!(nodes.map(|node| fixture.is_running(node)), [false, true, true, false, true]);
}

#[test]
fn a_replacement_kills_nothing_after_its_deadline() {
    let mut fixture = Fixture::start(true);
    fixture.begin_restart(1);
    let deadline = fixture.now;
    fixture.run_for_seconds(1);
    assert_failure(fixture.replace_server(deadline), "lost its lease");
    assert!(fixture.is_running(SERVER) && fixture.spawns.is_empty());
    assert_eq!(fixture.replace_server(Time::MAX), Reply::Done);
    assert_eq!(fixture.spawns.len(), 1);
}

#[test]
fn a_replacement_starts_no_node_that_was_stopped_during_the_restart() {
    let mut fixture = Fixture::start(true);
    fixture.begin_restart(1);
    fixture.send_request(2, Request::Stop { nodes: vec![SERVER] });
    assert_failure(fixture.replace_server(Time::MAX), "another command has stopped server-0");
    assert!(fixture.spawns.is_empty());
}

#[test]
fn a_restart_excludes_another_until_it_disconnects_and_its_repeat_starts_the_nodes() {
    let mut fixture = Fixture::start(false);
    fixture.processes.remove(&SERVER);
    assert_eq!(fixture.begin_restart(1), Reply::Done);
    assert_failure(fixture.begin_restart(2), "another restart");
    assert!(!fixture.is_running(SERVER));
    fixture.supervisor.handle_disconnect(1);
    assert_eq!(fixture.begin_restart(2), Reply::Done);
    assert!(fixture.is_running(SERVER));
}

#[test]
fn a_supervisor_finishes_only_once_no_node_can_run() {
    for restarts_nodes in [false, true] {
        let mut fixture = Fixture::start(restarts_nodes);
        fixture.processes.clear();
        fixture.run_for_seconds(5);
        assert_eq!(fixture.supervisor.is_finished(fixture.now), !restarts_nodes);
        fixture.send_request(1, Request::StopAll { machine: None });
        assert!(fixture.supervisor.is_finished(fixture.now));
    }
}
