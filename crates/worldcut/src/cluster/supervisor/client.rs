//! Finds, starts and replaces the supervisors of a cluster directory, and sends them requests.
//!
//! A machine belongs to its own supervisor if that runs, and otherwise to the shared one. A *scope*
//! names a supervisor: it is that machine, or `None` for the shared one.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{PipeReader, PipeWriter};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use rustix::process::Signal;
use worldcut_operations::supervisor::{
    REQUEST_TIMEOUT, Reply, Request, StartOptions, SupervisorState,
};
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::topology::{MachineIndex, Topology};

use super::processes::{EXIT_ON_EOF_OPTION, build_command, describe_failure, spawn_command};
use super::socket::Connection;
use super::{RELEASE_SIGNAL, get_supervisor_name};
use crate::cluster::directory::ClusterDirectory;
use crate::cluster::lock::{POLL_PERIOD, ProcessLock, is_stopped_child, terminate_holders};

/// How long a supervisor that holds its lock may refuse connections, as it starts or exits.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

type Scope = Option<MachineIndex>;

#[derive(Default)]
struct SharedState {
    /// The nodes that this process has started, with their scopes, until one has been seen to fail.
    started_nodes: Mutex<BTreeMap<NodeId, Scope>>,
    /// Supervisors and their nodes read this pipe, whose write end closes when this process exits.
    parent_pipe: OnceLock<(PipeReader, PipeWriter)>,
}

/// Clones share their state.
#[derive(Clone)]
pub(crate) struct SupervisorClient {
    directory: ClusterDirectory,
    /// Runs the supervisors and nodes that this value starts.
    executable: Arc<Mutex<PathBuf>>,
    shared: Arc<SharedState>,
}

impl SupervisorClient {
    pub(crate) fn new(directory: ClusterDirectory) -> Result<Self> {
        let executable = Arc::new(Mutex::new(std::env::current_exe()?));
        Ok(Self { directory, executable, shared: Arc::default() })
    }

    pub(crate) fn get_executable(&self) -> PathBuf {
        self.executable.lock().unwrap().clone()
    }

    /// Replaces the executable of this value and of its clones.
    pub(crate) fn set_executable(&self, executable: PathBuf) {
        *self.executable.lock().unwrap() = executable;
    }

    /// Replaces the executable of this value only.
    pub(crate) fn with_executable(self, executable: PathBuf) -> Self {
        Self { executable: Arc::new(Mutex::new(executable)), ..self }
    }

    pub(crate) fn tie_to_this_process(&self) -> Result<()> {
        let pipe = std::io::pipe()?;
        self.shared.parent_pipe.get_or_init(|| pipe);
        Ok(())
    }

    fn get_lock(&self, scope: Scope) -> ProcessLock {
        self.directory.get_lock(get_supervisor_name(scope))
    }

    /// Returns the scope of the running supervisor of `machine`.
    fn find_scope(&self, machine: Option<MachineIndex>) -> Result<Option<Scope>> {
        for scope in [machine, None] {
            if self.get_lock(scope).is_held()? {
                return Ok(Some(scope));
            }
        }
        Ok(None)
    }

    /// Repeats `exchange` on new connections until it has a result. Returns `None` once the
    /// supervisor of `scope` is not running.
    fn run_exchange<T>(
        &self,
        scope: Scope,
        exchange: impl Fn(Connection) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let (lock, mut first_failure_time) = (self.get_lock(scope), None);
        while lock.is_held()? {
            // A paused supervisor would not answer. One of another user or namespace gets no signal.
            _ = lock.send_signal(Signal::CONT);
            if let Some(result) = Connection::open(&lock)?.map(&exchange).transpose()?.flatten() {
                return Ok(Some(result));
            }
            // A supervisor's process may outlast its supervision by a moment.
            if lock.is_held_by_this_process() {
                break;
            }
            ensure!(
                first_failure_time.get_or_insert_with(Instant::now).elapsed() < CONNECT_TIMEOUT,
                "the holder of {} accepts no request, as when it is of another user or an earlier \
                 release; `up` replaces it",
                lock.0.display()
            );
            std::thread::sleep(POLL_PERIOD);
        }
        Ok(None)
    }

    fn send_request(&self, scope: Scope, request: &Request) -> Result<Option<Reply>> {
        self.run_exchange(scope, |mut connection| connection.send_request(request))
    }

    /// Returns the state of the supervisor of exactly `scope`, if it runs.
    pub(crate) fn get_state(&self, scope: Scope) -> Result<Option<SupervisorState>> {
        self.run_exchange(scope, |mut connection| connection.get_state())
    }

    /// Returns a connection to the supervisor of `machine` and its state, if it runs.
    pub(crate) fn connect_to_machine(
        &self,
        machine: MachineIndex,
    ) -> Result<Option<(Connection, SupervisorState)>> {
        let Some(scope) = self.find_scope(Some(machine))? else { return Ok(None) };
        self.run_exchange(scope, |mut it| Ok(it.get_state()?.map(|state| (it, state))))
    }

    /// Nodes get the environment of the command that starts them, unless their supervisor runs in the
    /// foreground, as a service does, or as another user.
    pub(crate) fn build_start_options(
        &self,
        connection: &Connection,
        state: &SupervisorState,
    ) -> StartOptions {
        let passes_environment = connection.is_same_user() && !state.is_foreground;
        StartOptions {
            executable: Some(self.get_executable().into()),
            environment: passes_environment.then(|| std::env::vars_os().collect()),
            forced_voters: None,
        }
    }

    /// Starts a background supervisor unless one has `scope`, and waits until it holds its lock.
    pub(crate) fn spawn_supervisor(&self, scope: Scope, restarts_nodes: bool) -> Result<()> {
        self.spawn_with_options(scope, (!restarts_nodes).then_some("--no-restart").as_slice())
    }

    /// Like [`Self::spawn_supervisor`], with the `options` of the command `supervise`.
    pub(crate) fn spawn_with_options(&self, scope: Scope, options: &[&str]) -> Result<()> {
        let name = get_supervisor_name(scope);
        let mut command = build_command(&self.directory, &self.get_executable(), &name)?;
        command.args(["supervise", "--no-start"]);
        command.args(scope.map(|machine| format!("--machine={machine}")));
        command.args(options);
        if let Some((reader, _)) = self.shared.parent_pipe.get() {
            command.arg(EXIT_ON_EOF_OPTION).stdin(reader.try_clone()?);
        }
        let (mut child, start) = (spawn_command(&mut command)?, Instant::now());
        loop {
            // The child fails if a concurrent command's supervisor has acquired the lock first.
            let exit_status = child.try_wait()?;
            if self.get_lock(scope).is_held()? {
                _ = std::thread::Builder::new().name("reaper".into()).spawn(move || child.wait());
                return Ok(());
            }
            if let Some(status) = exit_status {
                let failure = describe_failure(&self.directory, &name, status);
                return failure.map_or(Ok(()), |failure| bail!(failure));
            }
            ensure!(
                start.elapsed() < REQUEST_TIMEOUT,
                "{name} did not start in {REQUEST_TIMEOUT:?}"
            );
            std::thread::sleep(POLL_PERIOD);
        }
    }

    /// Ends the supervision of `machine`, or of all machines of `topology`. The nodes keep running.
    pub(crate) fn release_machines(&self, topology: &Topology, machine: Scope) -> Result<()> {
        let Some(machine) = machine else { return self.end_supervisors(&list_scopes(topology)) };
        self.send_request(None, &Request::Release { machine })?;
        self.end_supervisors(&[Some(machine)])
    }

    /// Replaces a passive supervisor of `node` by a child of this process, so that the node
    /// inherits this process's limits, control group and debugger. Until the returned file is closed,
    /// no other command does the same.
    ///
    /// A supervisor with a paused child in `topology` stays: its exit would orphan that child's process
    /// group, and the kernel would then send it SIGHUP and SIGCONT.
    pub(crate) fn replace_passive_supervisor(
        &self,
        topology: &Topology,
        node: NodeId,
    ) -> Result<File> {
        let run_directory = File::open(self.directory.join("run"))?;
        run_directory.lock()?;
        if let Some(scope) = self.find_scope(topology.get_machine(node))?
            && let Some(pid) = self.get_lock(scope).get_pid()?
            && self.get_state(scope)?.is_some_and(|state| state.is_passive)
            && !topology.nodes.keys().any(|node| {
                let node_pid = self.directory.get_lock(node).get_pid().ok().flatten();
                node_pid.is_some_and(|node_pid| is_stopped_child(node_pid, pid))
            })
        {
            self.end_supervisors(&[scope])?;
            self.spawn_supervisor(scope, false)?;
        }
        Ok(run_directory)
    }

    fn end_supervisors(&self, scopes: &[Scope]) -> Result<()> {
        let mut locks = Vec::from_iter(scopes.iter().map(|scope| self.get_lock(*scope)));
        locks.retain(|lock| !lock.is_held_by_this_process());
        terminate_holders(&locks, RELEASE_SIGNAL)
    }

    /// Groups `nodes` by the scope of their running supervisor.
    fn group_nodes(
        &self,
        topology: &Topology,
        nodes: &[NodeId],
    ) -> Result<BTreeMap<Option<Scope>, Vec<NodeId>>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for node in nodes {
            groups.entry(self.find_scope(topology.get_machine(*node))?).or_default().push(*node);
        }
        Ok(groups)
    }

    /// Starts those of `nodes` that are not running. Those without a supervisor get one that
    /// restarts no node. One node's error does not keep the others down.
    pub(crate) fn start_nodes(
        &self,
        topology: &Topology,
        nodes: &[NodeId],
        forced_voters: Option<&[NodeId]>,
    ) -> Result<()> {
        let mut result = Ok(());
        for (scope, nodes) in self.group_nodes(topology, nodes)? {
            let scope = scope.unwrap_or_else(|| {
                let machine = topology.get_machine(nodes[0]);
                machine.filter(|_| nodes.iter().all(|node| topology.get_machine(*node) == machine))
            });
            result = result.and(self.start_in_scope(scope, &nodes, forced_voters));
        }
        result
    }

    fn start_in_scope(
        &self,
        scope: Scope,
        nodes: &[NodeId],
        forced_voters: Option<&[NodeId]>,
    ) -> Result<()> {
        let request_start = |mut connection: Connection| {
            let Some(state) = connection.get_state()? else { return Ok(None) };
            let mut options = self.build_start_options(&connection, &state);
            options.forced_voters = forced_voters.map(Vec::from);
            connection.send_request(&Request::Start { nodes: nodes.into(), options })
        };
        let start = Instant::now();
        while self.run_exchange(scope, request_start)?.is_none() {
            let name = get_supervisor_name(scope);
            ensure!(start.elapsed() < REQUEST_TIMEOUT, "{name} keeps exiting; see its log");
            self.spawn_supervisor(scope, false)?;
        }
        self.shared.started_nodes.lock().unwrap().extend(nodes.iter().map(|node| (*node, scope)));
        Ok(())
    }

    /// Fails, once for each node, if one that this value has started has exited with an error.
    pub(crate) fn check_started_nodes(&self) -> Result<()> {
        let mut started_nodes = self.shared.started_nodes.lock().unwrap();
        for scope in BTreeSet::from_iter(started_nodes.values().copied()) {
            for (node, failure) in self.get_state(scope)?.into_iter().flat_map(|it| it.failures) {
                ensure!(started_nodes.remove(&node).is_none(), failure);
            }
        }
        Ok(())
    }

    /// Stops `nodes`, and waits until they have exited.
    pub(crate) fn stop_nodes(&self, topology: &Topology, nodes: &[NodeId]) -> Result<()> {
        for (scope, nodes) in self.group_nodes(topology, nodes)? {
            let request = Request::Stop { nodes: nodes.clone() };
            let reply = scope.map(|scope| self.send_request(scope, &request)).transpose()?;
            if reply.flatten().is_none() {
                self.directory.stop_unsupervised_nodes(&nodes)?;
            }
        }
        Ok(())
    }

    /// Stops every supervised node of `machine`, or of all machines, even one that `topology` lacks.
    /// Returns once the supervisors that have no other machine have exited.
    pub(crate) fn stop_machines(&self, topology: &Topology, machine: Scope) -> Result<()> {
        let scopes = machine.map_or_else(|| list_scopes(topology), |_| vec![machine]);
        for scope in scopes.iter().copied().chain(machine.map(|_| None)) {
            if let Err(error) = self.send_request(scope, &Request::StopAll { machine }) {
                tracing::error!("ending the supervisor: {error:#}");
                terminate_holders(&[self.get_lock(scope)], Signal::KILL)?;
            }
        }
        self.end_supervisors(&scopes)
    }

    /// See [`Request::DisableRestarts`].
    pub(crate) fn disable_restarts(&self, machine: MachineIndex) -> Result<()> {
        let request = Request::DisableRestarts { machine };
        [Some(machine), None]
            .into_iter()
            .try_for_each(|it| self.send_request(it, &request).map(drop))
    }
}

fn list_scopes(topology: &Topology) -> Vec<Scope> {
    topology.machines.keys().copied().map(Some).chain([None]).collect()
}
