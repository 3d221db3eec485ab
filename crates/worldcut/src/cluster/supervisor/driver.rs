//! Runs a [`Supervisor`] on threads of this process, with real sockets and processes.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::unix::net::UnixListener;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use tokio_util::sync::CancellationToken;
use worldcut_operations::supervisor::{
    Action, CHECK_PERIOD, ClientId, ProcessState, Reply, Request, Supervisor, SupervisorOptions,
};
use worldcut_protocol::ids::{NodeId, Role};

use super::get_supervisor_name;
use super::processes::{Processes, describe_failure};
use super::socket::{Connection, Responder, bind_listeners};
use super::trackers::Trackers;
use crate::cluster::Cluster;
use crate::cluster::node_configs::remove_node_config;
use crate::runtime::block_on;

enum Input {
    Request(ClientId, Request, Responder),
    Disconnect(ClientId),
    BeginTermination,
    Release,
}

/// The supervisor that runs in this process.
pub(crate) struct SupervisorHandle {
    inputs: Sender<Input>,
    exit: CancellationToken,
}

impl SupervisorHandle {
    /// Makes this process a supervisor, which adopts the running nodes that have no other one. With
    /// `starts_nodes` it also starts those that are not running.
    pub(crate) fn start(
        cluster: &Cluster,
        options: SupervisorOptions,
        starts_nodes: bool,
    ) -> Result<Self> {
        let name = get_supervisor_name(options.machine);
        let lock = cluster.directory.get_lock(&name);
        ensure!(lock.acquire()?, "another process is already the {name}");
        let (inputs, receiver) = mpsc::channel();
        for listener in bind_listeners(&lock, !cluster.is_on_loopback())? {
            let inputs = inputs.clone();
            spawn_thread("listener", move || accept_clients(&listener, &inputs))?;
        }
        let driver = Driver::new(cluster.clone(), options, starts_nodes)?;
        let exit = CancellationToken::new();
        let exit_guard = exit.clone().drop_guard();
        spawn_thread("supervisor", move || {
            driver.run(&receiver);
            drop((receiver, exit_guard));
        })?;
        Ok(Self { inputs, exit })
    }

    /// See [`Supervisor::begin_termination`].
    pub(crate) fn begin_termination(&self) {
        _ = self.inputs.send(Input::BeginTermination);
    }

    /// Makes the supervisor exit once no process is starting or exiting. Its nodes keep running.
    pub(crate) fn release_nodes(&self) {
        _ = self.inputs.send(Input::Release);
    }

    /// Waits until every node has been stopped or released.
    pub(crate) async fn wait_for_exit(&self) {
        self.exit.cancelled().await;
    }
}

fn spawn_thread(name: &str, work: impl FnOnce() + Send + 'static) -> Result<()> {
    let spawned = std::thread::Builder::new().name(name.into()).spawn(work);
    spawned.map(drop).with_context(|| format!("cannot start the {name} thread"))
}

fn accept_clients(listener: &UnixListener, inputs: &Sender<Input>) {
    static NEXT_CLIENT: AtomicU64 = AtomicU64::new(0);
    for stream in listener.incoming() {
        // The host may be out of descriptors.
        let Ok(stream) = stream.inspect_err(|_| std::thread::sleep(CHECK_PERIOD)) else { continue };
        let (client, inputs) = (NEXT_CLIENT.fetch_add(1, Ordering::Relaxed), inputs.clone());
        let forward_requests = move |inputs: &Sender<Input>| -> Result<()> {
            let mut connection = Connection::new(stream.try_clone()?);
            if let Err(error) = connection.check_client() {
                return Ok(connection.write_value(&Reply::Failed(error.to_string()))?);
            }
            while let Some(mut request) = connection.read_value()? {
                if let Err(error) = check_executable(&mut request) {
                    connection.write_value(&Reply::Failed(format!("{error:#}")))?;
                    continue;
                }
                let responder = Responder::new(stream.try_clone()?);
                inputs.send(Input::Request(client, request, responder))?;
            }
            Ok(())
        };
        // After an error the connection closes, and the client repeats its request.
        _ = spawn_thread("client", move || {
            _ = forward_requests(&inputs);
            _ = inputs.send(Input::Disconnect(client));
        });
    }
}

/// Handles an executable that this process cannot run, such as one outside its container. A start
/// keeps the nodes' own instead, and a replacement fails before it has killed a node.
fn check_executable(request: &mut Request) -> Result<()> {
    let check_access = |executable: &OsString| {
        rustix::fs::access(executable.as_os_str(), rustix::fs::Access::EXEC_OK)
            .with_context(|| format!("the supervisor cannot run {}", executable.display()))
    };
    match request {
        Request::Start { options, .. } => {
            options.executable.take_if(|executable| check_access(executable).is_err());
            Ok(())
        }
        Request::BeginRestart { options, .. } | Request::Replace { options, .. } => {
            options.executable.iter().try_for_each(check_access)
        }
        _ => Ok(()),
    }
}

struct Driver {
    cluster: Cluster,
    supervisor: Supervisor,
    start: Instant,
    processes: Processes,
    trackers: Trackers,
    /// The clients that wait for a reply.
    responders: BTreeMap<ClientId, Responder>,
    /// The nodes that this supervisor has killed, and whose exit is therefore not logged.
    killed_nodes: BTreeSet<NodeId>,
    /// The errors of this step and of the previous one. Each is logged only once while it lasts.
    errors: BTreeSet<String>,
    previous_errors: BTreeSet<String>,
}

impl Driver {
    fn new(cluster: Cluster, options: SupervisorOptions, starts_nodes: bool) -> Result<Self> {
        let (start, topology) = (Instant::now(), cluster.get_topology());
        let mut supervisor = Supervisor::new(start.elapsed(), options, topology.clone());
        for node in cluster.list_nodes(options.machine)? {
            let is_held =
                |name: String| cluster.directory.get_lock(name).is_held().unwrap_or(false);
            let machine = topology.get_machine(node);
            if (starts_nodes || is_held(node.to_string()))
                && (machine == options.machine || !is_held(get_supervisor_name(machine)))
            {
                supervisor.adopt_node(node);
            }
        }
        let executable = cluster.supervisors.get_executable();
        Ok(Self {
            processes: Processes::new(cluster.directory.clone(), executable),
            cluster,
            supervisor,
            start,
            trackers: Trackers::default(),
            responders: BTreeMap::new(),
            killed_nodes: BTreeSet::new(),
            errors: BTreeSet::new(),
            previous_errors: BTreeSet::new(),
        })
    }

    /// An error, as when the host is out of descriptors, only postpones an action to the next step.
    fn run(mut self, inputs: &Receiver<Input>) {
        let mut is_released = false;
        loop {
            self.observe_processes();
            for action in self.supervisor.poll(self.start.elapsed()) {
                self.perform_action(action);
            }
            self.previous_errors = std::mem::take(&mut self.errors);
            // A successor could not see a child that does not hold its lock yet.
            let is_starting = |(_, state): &(_, _)| *state == Some(ProcessState::Starting);
            if self.supervisor.is_finished(self.start.elapsed())
                || is_released && !self.supervisor.list_nodes().iter().any(is_starting)
            {
                return;
            }
            let input = inputs.recv_timeout(self.supervisor.get_poll_delay());
            match self.cluster.reload_topology() {
                Ok(()) => self.supervisor.set_topology(self.cluster.get_topology()),
                Err(error) => _ = self.log_error(&error),
            }
            match input {
                Ok(Input::Request(client, request, responder)) => {
                    self.responders.insert(client, responder);
                    // The reply must have the failures since the last step.
                    self.observe_processes();
                    self.supervisor.handle_request(self.start.elapsed(), client, request);
                }
                Ok(Input::Disconnect(client)) => self.supervisor.handle_disconnect(client),
                Ok(Input::BeginTermination) => self.supervisor.begin_termination(),
                Ok(Input::Release) => is_released = true,
                Err(_) => {}
            }
        }
    }

    /// Returns the text of `error`.
    fn log_error(&mut self, error: &anyhow::Error) -> String {
        let text = format!("{error:#}");
        if self.errors.insert(text.clone()) && !self.previous_errors.contains(&text) {
            tracing::error!("{text}");
        }
        text
    }

    fn report_driver_error(&mut self, node: NodeId, error: &anyhow::Error) {
        let text = self.log_error(error);
        self.supervisor.report_driver_error(node, &text);
    }

    fn observe_processes(&mut self) {
        for (node, status) in self.processes.reap_children() {
            self.trackers.record_status(node, status);
            if self.killed_nodes.remove(&node) || status.success() {
                continue;
            }
            tracing::warn!(%node, "exited ({status})");
            if let Some(it) = describe_failure(&self.cluster.directory, &node.to_string(), status) {
                self.supervisor.report_failure(node, it);
            }
        }
        for (node, last_state) in self.supervisor.list_nodes() {
            let state = match last_state {
                Some(state @ ProcessState::Running) if self.processes.is_child(node) => Ok(state),
                _ => self.processes.observe_process(node),
            };
            match state {
                Ok(state) => self.supervisor.observe_process(node, state),
                Err(error) => self.report_driver_error(node, &error),
            }
            if node.role == Role::Server {
                self.report_interrupted_handler(node);
            }
        }
    }

    fn report_interrupted_handler(&mut self, server: NodeId) {
        let pid = self.processes.get_pid(server).filter(|_| !self.killed_nodes.contains(&server));
        let Some(report) = self.trackers.update_server(server, pid) else { return };
        tracing::warn!(node = %server, "ended while running {}", report.handler);
        let cluster = self.cluster.clone();
        // The request fails unless the leader quarantines the handler, and it must not delay a
        // restart.
        _ = spawn_thread("handler-report", move || {
            _ = block_on(async { cluster.connect_admin().await?.report_handler(report).await });
        });
    }

    fn perform_action(&mut self, action: Action) {
        match action {
            Action::Kill(node) => {
                // The handler that a kill interrupts is not at fault.
                self.trackers.update_server(node, None);
                self.killed_nodes.insert(node);
                if let Err(error) = self.processes.kill_node(node) {
                    self.report_driver_error(node, &error);
                }
            }
            Action::Spawn(node, options) => {
                self.killed_nodes.remove(&node);
                let topology = self.cluster.get_topology();
                if let Err(error) = self.processes.spawn_node(node, options, &topology) {
                    let text = self.log_error(&error);
                    self.supervisor.report_failure(node, text);
                }
            }
            Action::RecordStop(node) => remove_node_config(&self.cluster.directory, node),
            Action::Reply(client, reply) => {
                if let Some(responder) = self.responders.remove(&client) {
                    responder.send_reply(&reply);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;
    use std::time::Duration;

    use super::*;

    /// The process of a foreground supervisor outlives it, and may be the client.
    #[test]
    fn a_request_that_is_queued_when_the_supervisor_exits_closes_its_connection() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("socket");
        let (listener, (inputs, receiver)) = (UnixListener::bind(&path).unwrap(), mpsc::channel());
        std::thread::spawn(move || accept_clients(&listener, &inputs));
        std::thread::spawn(move || assert!(matches!(receiver.recv(), Ok(Input::Request(..)))));
        let stream = UnixStream::connect(path).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        let reply = Connection::new(stream).send_request(&Request::StopAll { machine: None });
        assert_eq!(reply.unwrap(), None);
    }
}
