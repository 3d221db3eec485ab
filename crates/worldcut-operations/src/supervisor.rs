//! Decides which processes of a host run.
//!
//! The supervisor is the only one to start and stop its nodes, and it applies requests one at a
//! time. So the last request for a node decides, whatever commands overlap. Its state is in memory:
//! a new supervisor adopts the nodes that are running, and counts all others as stopped.
//!
//! A driver repeats these steps: pass on a request, observe the processes of
//! [`Supervisor::list_nodes`], call [`Supervisor::poll`], and perform the actions in order.

mod messages;
mod node;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::names::join_names;
use worldcut_protocol::node::Time;
use worldcut_protocol::topology::{MachineIndex, Topology};

pub use self::messages::{Reply, Request, StartOptions, SupervisorState};
pub use self::node::ProcessState;
use self::node::SupervisedNode;

/// The time between two checks for crashed nodes.
pub const CHECK_PERIOD: Duration = Duration::from_millis(200);
/// The delay between two restarts of one node doubles up to this.
pub const MAX_RESTART_DELAY: Duration = Duration::from_secs(10);
/// The time between two polls while a process starts or exits.
const CHANGE_POLL_PERIOD: Duration = Duration::from_millis(10);
/// How long a request may wait, with a thousand other processes starting or exiting.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a background supervisor without a process waits for requests. The command that has
/// started it needs that time to send its first one, and to read a failure.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);

/// Identifies a connection to the supervisor.
pub type ClientId = u64;

#[derive(Clone, Copy, Debug, Default)]
pub struct SupervisorOptions {
    /// `None` for a supervisor that the simulated machines of one host share.
    pub machine: Option<MachineIndex>,
    /// Whether it restarts the nodes that crash.
    pub restarts_nodes: bool,
    /// It runs in an `up` without `--detach`, and so exits only once every node has been stopped.
    pub is_foreground: bool,
}

/// What the driver must do.
#[derive(Debug, PartialEq, Eq)]
pub enum Action {
    Kill(NodeId),
    Spawn(NodeId, StartOptions),
    /// A stopped node has exited.
    RecordStop(NodeId),
    Reply(ClientId, Reply),
}

/// A request that is answered once its `nodes` have started or exited.
struct WaitingRequest {
    client: ClientId,
    nodes: Vec<NodeId>,
    is_start: bool,
    deadline: Time,
}

/// A `machine restart` that has not finished.
struct Restart {
    /// `None` once the command has disconnected.
    client: Option<ClientId>,
    /// The nodes that were stopped after the restart began. It must not start them.
    stopped_nodes: BTreeSet<NodeId>,
}

pub struct Supervisor {
    options: SupervisorOptions,
    topology: Arc<Topology>,
    /// The nodes of every topology so far.
    known_nodes: BTreeSet<NodeId>,
    /// A node is removed once it is stopped and has exited.
    nodes: BTreeMap<NodeId, SupervisedNode>,
    restarts: BTreeMap<MachineIndex, Restart>,
    waiting_requests: Vec<WaitingRequest>,
    replies: Vec<(ClientId, Reply)>,
    last_request_time: Time,
    has_had_node: bool,
    is_terminating: bool,
}

impl Supervisor {
    pub fn new(now: Time, options: SupervisorOptions, topology: Arc<Topology>) -> Self {
        Self {
            options,
            known_nodes: topology.nodes.keys().copied().collect(),
            topology,
            nodes: BTreeMap::new(),
            restarts: BTreeMap::new(),
            waiting_requests: Vec::new(),
            replies: Vec::new(),
            last_request_time: now,
            has_had_node: false,
            is_terminating: false,
        }
    }

    /// Supervises `node`, and starts it unless it is running.
    pub fn adopt_node(&mut self, node: NodeId) {
        self.insert_node(node).request_start(StartOptions::default());
    }

    /// Starts the nodes that `topology` adds to a supervised machine. Those that it lacks keep
    /// running, but are not restarted.
    pub fn set_topology(&mut self, topology: Arc<Topology>) {
        self.topology = topology.clone();
        let added = topology.nodes.iter().filter(|(node, address)| {
            !self.known_nodes.contains(node) && self.is_responsible_for(address.machine)
        });
        Vec::from_iter(added).into_iter().for_each(|(node, _)| self.adopt_node(*node));
        self.known_nodes.extend(topology.nodes.keys());
    }

    /// A shared supervisor that restarts nodes also takes the new machines of its host.
    fn is_responsible_for(&self, machine: MachineIndex) -> bool {
        let get_host = |index| self.topology.machines.get(&index).map(|it| &it.host);
        let takes_machine = self.options.machine.is_none()
            && self.options.restarts_nodes
            && self
                .known_nodes
                .iter()
                .all(|node| self.topology.get_machine(*node) != Some(machine));
        let active_nodes = self.nodes.values().filter(|node| !node.is_stopped);
        active_nodes
            .filter_map(|node| node.machine)
            .any(|other| other == machine || takes_machine && get_host(other) == get_host(machine))
    }

    /// Records that the supervisor has been told to exit, and is draining its machines.
    pub fn begin_termination(&mut self) {
        self.is_terminating = true;
    }

    /// Returns the nodes to observe, each with its last state unless a request has invalidated it.
    pub fn list_nodes(&self) -> Vec<(NodeId, Option<ProcessState>)> {
        self.nodes.iter().map(|(id, node)| (*id, node.process)).collect()
    }

    pub fn observe_process(&mut self, node: NodeId, state: ProcessState) {
        self.nodes.entry(node).and_modify(|node| node.process = Some(state));
    }

    /// Reports that `node` has exited with an error, or could not be spawned.
    pub fn report_failure(&mut self, node: NodeId, failure: String) {
        self.nodes.entry(node).and_modify(|node| node.failure = Some(failure));
    }

    /// Fails the requests for `node`, which the driver cannot observe or kill.
    pub fn report_driver_error(&mut self, node: NodeId, error: &str) {
        let failed = self.waiting_requests.extract_if(.., |request| request.nodes.contains(&node));
        self.replies.extend(failed.map(|request| (request.client, Reply::Failed(error.into()))));
    }

    pub fn handle_request(&mut self, now: Time, client: ClientId, request: Request) {
        self.last_request_time = now;
        let is_start = matches!(
            request,
            Request::Start { .. } | Request::BeginRestart { .. } | Request::Replace { .. }
        );
        let changed_nodes = match request {
            Request::GetState => {
                return self.replies.push((client, Reply::State(self.build_state(now))));
            }
            Request::Start { nodes, options } => Ok(self.start_nodes(nodes, &options)),
            Request::Stop { nodes } => Ok(self.stop_nodes(nodes)),
            Request::StopAll { machine } => Ok(self.stop_nodes(self.list_machine_nodes(machine))),
            Request::DisableRestarts { machine } => Ok(self.disable_restarts(machine)),
            Request::Release { machine } => {
                self.nodes.retain(|_, node| node.machine != Some(machine));
                self.restarts.remove(&machine);
                Ok(Vec::new())
            }
            Request::BeginRestart { machine, options } => {
                self.begin_restart(client, machine, &options)
            }
            Request::Replace { deadline, .. } if now > deadline => Err(format!(
                "the restart has lost its lease: its request is {:?} late",
                now - deadline
            )),
            Request::Replace { nodes, options, .. } => self.replace_nodes(client, nodes, &options),
            Request::CheckRestart { machine } => self.check_restart(machine).map(|()| Vec::new()),
            Request::FinishRestart { machine } => {
                self.restarts.remove(&machine);
                Ok(Vec::new())
            }
        };
        match changed_nodes {
            Ok(nodes) => {
                let deadline = now + REQUEST_TIMEOUT;
                self.waiting_requests.push(WaitingRequest { client, nodes, is_start, deadline });
            }
            Err(message) => self.replies.push((client, Reply::Failed(message))),
        }
    }

    pub fn handle_disconnect(&mut self, client: ClientId) {
        for restart in self.restarts.values_mut() {
            restart.client.take_if(|holder| *holder == client);
        }
    }

    fn build_state(&self, time: Time) -> SupervisorState {
        let failures =
            self.nodes.iter().filter_map(|(id, node)| Some((*id, node.failure.clone()?)));
        SupervisorState {
            time,
            is_foreground: self.options.is_foreground,
            is_terminating: self.is_terminating,
            is_passive: !(self.options.is_foreground
                || self.options.restarts_nodes
                || self.is_terminating)
                && self.restarts.is_empty(),
            failures: failures.collect(),
        }
    }

    fn insert_node(&mut self, id: NodeId) -> &mut SupervisedNode {
        self.has_had_node = true;
        let node = self.nodes.entry(id).or_default();
        node.machine = self.topology.get_machine(id).or(node.machine);
        node
    }

    fn list_machine_nodes(&self, machine: Option<MachineIndex>) -> Vec<NodeId> {
        let nodes = self.nodes.iter().filter(|(_, it)| machine.is_none() || it.machine == machine);
        nodes.map(|(id, _)| *id).collect()
    }

    fn start_nodes(&mut self, nodes: Vec<NodeId>, options: &StartOptions) -> Vec<NodeId> {
        for node in &nodes {
            self.insert_node(*node).request_start(options.clone());
            self.restarts.values_mut().for_each(|restart| _ = restart.stopped_nodes.remove(node));
        }
        nodes
    }

    fn stop_nodes(&mut self, nodes: Vec<NodeId>) -> Vec<NodeId> {
        nodes.iter().for_each(|node| self.insert_node(*node).request_stop());
        self.restarts.values_mut().for_each(|restart| restart.stopped_nodes.extend(&nodes));
        nodes
    }

    /// Returns the nodes that are killed, because they could not obey a request to exit.
    fn disable_restarts(&mut self, machine: MachineIndex) -> Vec<NodeId> {
        let mut nodes = self.list_machine_nodes(Some(machine));
        self.restarts.entry(machine).and_modify(|restart| restart.stopped_nodes.extend(&nodes));
        nodes.retain(|id| {
            let node = self.insert_node(*id);
            node.is_stopped = true;
            node.is_changing()
        });
        self.stop_nodes(nodes)
    }

    fn begin_restart(
        &mut self,
        client: ClientId,
        machine: MachineIndex,
        options: &StartOptions,
    ) -> Result<Vec<NodeId>, String> {
        if self.is_terminating {
            return Err(format!("machine-{machine} is stopping"));
        }
        if self.nodes.values().all(|node| node.is_stopped || node.machine != Some(machine)) {
            return Err(describe_stopped_machine(machine));
        }
        if self.restarts.get(&machine).is_some_and(|restart| restart.client.is_some()) {
            return Err(format!("another restart of machine-{machine} is running"));
        }
        let restart = Restart { client: Some(client), stopped_nodes: BTreeSet::new() };
        let is_repeat = self.restarts.insert(machine, restart).is_some();
        let nodes = self.topology.nodes.iter().filter(|(_, it)| is_repeat && it.machine == machine);
        Ok(self.start_nodes(nodes.map(|(id, _)| *id).collect(), options))
    }

    fn check_restart(&self, machine: MachineIndex) -> Result<(), String> {
        let stopped = self.restarts.get(&machine).into_iter().flat_map(|it| &it.stopped_nodes);
        let stopped =
            Vec::from_iter(stopped.filter(|it| self.topology.get_machine(**it) == Some(machine)));
        if stopped.is_empty() { Ok(()) } else { Err(describe_stopped_nodes(&stopped)) }
    }

    fn replace_nodes(
        &mut self,
        client: ClientId,
        nodes: Vec<NodeId>,
        options: &StartOptions,
    ) -> Result<Vec<NodeId>, String> {
        let restart = self.restarts.values().find(|restart| restart.client == Some(client));
        let restart = restart.ok_or("another supervisor has taken over the machine")?;
        let stopped = Vec::from_iter(nodes.iter().filter(|it| restart.stopped_nodes.contains(it)));
        if !stopped.is_empty() {
            return Err(describe_stopped_nodes(&stopped));
        }
        nodes.iter().for_each(|node| self.insert_node(*node).must_exit = true);
        Ok(self.start_nodes(nodes, options))
    }

    pub fn poll(&mut self, now: Time) -> Vec<Action> {
        let mut actions = Vec::new();
        self.nodes.retain(|id, node| {
            let is_in_topology = self.topology.nodes.contains_key(id);
            let may_restart = self.options.restarts_nodes && is_in_topology;
            actions.extend(node.reconcile_process(now, *id, may_restart));
            if node.is_absent() && node.is_stopped {
                actions.push(Action::RecordStop(*id));
            } else if node.is_absent() && !is_in_topology {
                // A topology that has the node again starts it.
                self.known_nodes.remove(id);
            }
            !node.is_absent() || !node.is_stopped && is_in_topology
        });
        // Kills stay in the order of the ids, so managers die before they can answer a loss with a
        // rollback. Gateways start first, since servers that find no router connect directly.
        actions
            .sort_by_key(|it| matches!(it, Action::Spawn(node, _) if node.role != Role::Gateway));
        for request in std::mem::take(&mut self.waiting_requests) {
            match self.find_reply(now, &request) {
                Some(reply) => self.replies.push((request.client, reply)),
                None => self.waiting_requests.push(request),
            }
        }
        actions.extend(self.replies.drain(..).map(|(client, reply)| Action::Reply(client, reply)));
        actions
    }

    /// Returns `None` while `request` has to wait.
    fn find_reply(&self, now: Time, request: &WaitingRequest) -> Option<Reply> {
        let is_changing = |id: &&NodeId| self.nodes.get(id).is_some_and(|it| it.is_changing());
        let changing = Vec::from_iter(request.nodes.iter().filter(is_changing));
        if !changing.is_empty() {
            let verb = if request.is_start { "start" } else { "exit" };
            return (now >= request.deadline).then(|| {
                let names = join_names(changing);
                Reply::Failed(format!("{names} did not {verb} in {REQUEST_TIMEOUT:?}"))
            });
        }
        if !request.is_start {
            return Some(Reply::Done);
        }
        let is_stopped = |id: &&NodeId| self.nodes.get(id).is_none_or(|node| node.is_stopped);
        let stopped = Vec::from_iter(request.nodes.iter().filter(is_stopped));
        let failure = match stopped.is_empty() {
            true => request.nodes.iter().find_map(|id| self.nodes[id].failure.clone()),
            false => Some(describe_stopped_nodes(&stopped)),
        };
        Some(failure.map_or(Reply::Done, Reply::Failed))
    }

    /// Returns the time until the next call of [`Self::poll`], if no request arrives.
    pub fn get_poll_delay(&self) -> Duration {
        match self.nodes.values().any(SupervisedNode::is_changing) {
            true => CHANGE_POLL_PERIOD,
            false => CHECK_PERIOD,
        }
    }

    /// Returns whether no process runs or will be started, so that the supervisor can exit.
    pub fn is_finished(&self, now: Time) -> bool {
        let SupervisorOptions { restarts_nodes, is_foreground, .. } = self.options;
        let is_idle = !is_foreground
            && now >= self.last_request_time + IDLE_TIMEOUT
            && self.nodes.values().all(|node| node.is_absent() && !restarts_nodes);
        is_idle || self.has_had_node && self.nodes.is_empty()
    }
}

/// Returns the error of a restart of `machine` while none of its nodes runs.
pub fn describe_stopped_machine(machine: MachineIndex) -> String {
    format!("machine-{machine} is stopped; run `up --machine machine-{machine}` first")
}

fn describe_stopped_nodes(nodes: &[&NodeId]) -> String {
    format!("another command has stopped {}", join_names(nodes.iter().copied()))
}
