//! Runs the real supervisors and operator procedures on a [`Simulation`].
//!
//! A supervisor's kill is not a fault, so the checker rejects any rollback that follows from it.

mod environment;
mod patches;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use worldcut_operations::supervisor::{
    Action, ClientId, ProcessState, Request, Supervisor, SupervisorOptions,
};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};
use worldcut_protocol::topology::MachineIndex;

pub use self::environment::SimulatedHost;
use crate::check::Violation;
use crate::cluster::StopMode;
use crate::faults::Fault;
use crate::operator::{OPERATOR, RequestId};
use crate::simulation::{LIVENESS_TIMEOUT, Simulation};

/// The time between two polls of the supervisors and of the procedure.
const STEP_DURATION: Duration = Duration::from_millis(5);
/// Longer than any run.
const DOWNTIME: Duration = Duration::from_secs(86_400);
/// The client of the requests that a node passes on, and whose replies nobody reads.
const NODE_CLIENT: ClientId = 0;

/// A simulation in which every machine has a supervisor. Clones share their state.
#[derive(Clone)]
pub struct SupervisedCluster(Rc<RefCell<State>>);

struct State {
    simulation: Simulation,
    supervisors: BTreeMap<MachineIndex, Supervisor>,
    supervisor_replies: BTreeMap<ClientId, worldcut_operations::supervisor::Reply>,
    last_client: ClientId,
}

impl SupervisedCluster {
    pub fn new(simulation: Simulation) -> Self {
        let machines = Vec::from_iter(simulation.cluster.topology.machines.keys().copied());
        let cluster = Self::without_supervisors(simulation);
        cluster.start_machines(&machines);
        cluster
    }

    /// Returns a cluster in which a node stays down for as long as its fault lasts.
    pub fn without_supervisors(simulation: Simulation) -> Self {
        let (supervisors, supervisor_replies) = Default::default();
        let state = State { simulation, supervisors, supervisor_replies, last_client: NODE_CLIENT };
        Self(Rc::new(RefCell::new(state)))
    }

    pub fn use_simulation<T>(&self, operation: impl FnOnce(&mut Simulation) -> T) -> T {
        operation(&mut self.0.borrow_mut().simulation)
    }

    /// Returns the environment of a command on `machine`, or on an operator's host.
    pub fn connect_host(&self, machine: Option<MachineIndex>) -> SimulatedHost {
        let mut state = self.0.borrow_mut();
        state.last_client += 1;
        SimulatedHost::new(self.clone(), machine, state.last_client)
    }

    /// Gives each of `machines` a new supervisor, as `up` does.
    pub fn start_machines(&self, machines: &[MachineIndex]) {
        let state = &mut *self.0.borrow_mut();
        let (now, topology) = (state.simulation.get_time(), &state.simulation.cluster.topology);
        for &machine in machines {
            let options = SupervisorOptions {
                machine: Some(machine),
                restarts_nodes: true,
                is_foreground: true,
            };
            let mut supervisor = Supervisor::new(now, options, topology.clone());
            let nodes = topology.nodes.iter().filter(|(_, address)| address.machine == machine);
            nodes.for_each(|(node, _)| supervisor.adopt_node(*node));
            state.supervisors.insert(machine, supervisor);
        }
    }

    /// Starts every machine of a stopped cluster, which explains one new generation.
    pub fn start_cold(&self) {
        let machines = self.use_simulation(|simulation| {
            let stop = Fault::Stop(simulation.list_nodes(), StopMode::Crash);
            let now = simulation.get_time();
            simulation.checker.causes.record_fault(&stop, Duration::ZERO, now);
            Vec::from_iter(simulation.cluster.topology.machines.keys().copied())
        });
        self.start_machines(&machines);
    }

    /// Returns the incarnation of each running node.
    pub fn list_processes(&self) -> BTreeMap<NodeId, u64> {
        self.use_simulation(|simulation| {
            let nodes = simulation.list_nodes().into_iter();
            nodes
                .filter_map(|node| Some((node, simulation.cluster.get_incarnation(node)?)))
                .collect()
        })
    }

    /// Advances the simulation until `procedure` has finished.
    pub fn run_procedure<T>(&self, procedure: impl Future<Output = T>) -> Result<T, Violation> {
        let mut procedure = pin!(procedure);
        for _ in 0..2 * LIVENESS_TIMEOUT.as_millis() / STEP_DURATION.as_millis() {
            if let Poll::Ready(value) =
                procedure.as_mut().poll(&mut Context::from_waker(Waker::noop()))
            {
                return Ok(value);
            }
            let mut state = self.0.borrow_mut();
            state.poll_supervisors();
            state.simulation.run_for(STEP_DURATION)?;
        }
        Err(crate::Check::Liveness.fail("a procedure has not finished"))
    }
}

impl State {
    fn poll_supervisors(&mut self) {
        let Self { simulation, supervisors, supervisor_replies, .. } = self;
        let now = simulation.get_time();
        supervisors.retain(|_, supervisor| {
            supervisor.set_topology(simulation.cluster.topology.clone());
            for (node, _) in supervisor.list_nodes() {
                let incarnation = simulation.cluster.get_incarnation(node);
                supervisor.observe_process(
                    node,
                    incarnation.map_or(ProcessState::Absent, |_| ProcessState::Running),
                );
            }
            for action in supervisor.poll(now) {
                match action {
                    Action::Kill(node) => simulation.stop_node(node, StopMode::Crash, DOWNTIME),
                    Action::Spawn(node, _) => {
                        simulation.cluster.stop_node(node, StopMode::Crash, now)
                    }
                    Action::RecordStop(_) => {}
                    Action::Reply(client, reply) => _ = supervisor_replies.insert(client, reply),
                }
            }
            !supervisor.is_finished(now)
        });
    }

    fn send_to_supervisor(&mut self, machine: MachineIndex, client: ClientId, request: Request) {
        if let Some(supervisor) = self.supervisors.get_mut(&machine) {
            supervisor.handle_request(self.simulation.get_time(), client, request);
        }
    }

    /// Sends `message` to the running `node`, or acts on it where a real node's driver does.
    fn send_to_node(&mut self, id: RequestId, node: NodeId, message: Message) {
        let machine = self.simulation.cluster.topology.nodes[&node].machine;
        let request = match message {
            Message::Stop if node.role == Role::Manager => Request::Stop { nodes: vec![node] },
            Message::Stop => Request::StopAll { machine: None },
            Message::AdminRequest { request, .. } => {
                self.simulation
                    .operator
                    .node_replies
                    .entry(id)
                    .or_default()
                    .insert(node, AdminReply::Done);
                let AdminRequest::StopMachine = request else { return };
                Request::DisableRestarts { machine }
            }
            message => return self.simulation.cluster.send_message(OPERATOR, node, message),
        };
        self.send_to_supervisor(machine, NODE_CLIENT, request);
    }
}
