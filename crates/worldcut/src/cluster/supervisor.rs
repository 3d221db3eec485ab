//! Restarts crashed nodes.
//!
//! A supervisor watches lock files, not its own children. So nodes outlive it, and a new one can
//! take over at any time.

mod trackers;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::process::Signal;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::topology::MachineIndex;

use self::trackers::Trackers;
pub(super) use self::trackers::share_tracker;
use super::local_nodes::StartMode;
use super::lock::terminate_holders;
use super::{Cluster, is_present, remove_if_present};
use crate::runtime::block_on;

/// Asks a supervisor to exit and leave its nodes running.
pub(crate) const RELEASE_SIGNAL: Signal = Signal::USR1;
pub(crate) const CHECK_PERIOD: Duration = Duration::from_millis(200);
/// How long a supervisor has to start a node before a command does.
const START_DELAY: Duration = CHECK_PERIOD.saturating_mul(5);
/// The delay between two restarts of one node doubles up to this.
pub(super) const MAX_RESTART_DELAY: Duration = Duration::from_secs(10);

/// Supervises the nodes of one machine, or of all machines.
pub(crate) struct Supervisor {
    cluster: Cluster,
    machine: Option<MachineIndex>,
    restarts_nodes: bool,
    /// For each node, its last restart and the least time until the next one.
    backoffs: BTreeMap<NodeId, (Instant, Duration)>,
    trackers: Trackers,
    /// The errors of the last check, which are logged only once while they last.
    logged_errors: BTreeSet<String>,
}

impl Supervisor {
    /// Makes this process the supervisor.
    pub(crate) fn new(
        cluster: Cluster,
        machine: Option<MachineIndex>,
        restarts_nodes: bool,
    ) -> Result<Self> {
        let name = get_supervisor_name(machine);
        ensure!(
            cluster.directory.get_lock(&name).acquire()?,
            "another process is already the {name}"
        );
        remove_if_present(&cluster.get_service_marker(machine))?;
        Ok(Self {
            cluster,
            machine,
            restarts_nodes,
            backoffs: BTreeMap::new(),
            trackers: Trackers::default(),
            logged_errors: BTreeSet::new(),
        })
    }

    /// Keeps `up --detach --machine` from replacing this process, which a service manager or a
    /// container runs in the foreground.
    pub(crate) fn mark_as_service(&self) {
        if self.machine.is_some() && self.restarts_nodes {
            // A full disk must not keep the machine from starting.
            let _ = std::fs::write(self.cluster.get_service_marker(self.machine), []);
        }
    }

    /// Restarts the nodes that have crashed. Returns false once an operator has stopped all nodes.
    ///
    /// An error, as when the host is out of descriptors, only postpones a restart to the next call.
    pub(crate) fn check_nodes(&mut self) -> bool {
        for (name, status) in self.cluster.processes.reap_children() {
            if !self.is_stopped(&name).unwrap_or(false) {
                tracing::warn!(node = %name, "exited ({status})");
            }
        }
        let mut errors = Vec::from_iter(self.cluster.reload_topology().err());
        let mut has_node = false;
        // A machine that has been removed has no nodes.
        for node in self.cluster.list_nodes(self.machine).unwrap_or_default() {
            has_node |= self.check_node(node).unwrap_or_else(|error| {
                errors.push(error);
                true
            });
        }
        let errors = BTreeSet::from_iter(errors.iter().map(|error| format!("{error:#}")));
        errors.difference(&self.logged_errors).for_each(|error| tracing::error!("{error}"));
        self.logged_errors = errors;
        has_node
    }

    /// Returns whether `node` runs or is to run.
    fn check_node(&mut self, node: NodeId) -> Result<bool> {
        let pid = self.cluster.get_pid(node)?;
        // A stop writes its marker and then kills, so only a check after the exit is conclusive.
        if self.is_stopped(node)? {
            return Ok(pid.is_some());
        }
        if node.role == Role::Server {
            self.report_interrupted_handler(node, pid);
        }
        if self.restarts_nodes && pid.is_none() {
            self.restart_node(node)?;
        }
        Ok(true)
    }

    fn report_interrupted_handler(&mut self, server: NodeId, pid: Option<u32>) {
        let Some(report) = self.trackers.update_server(server, pid) else { return };
        tracing::warn!(node = %server, "ended while running {}", report.handler);
        let cluster = self.cluster.clone();
        // The request fails unless the leader quarantines the handler, and it must not delay a
        // restart.
        _ = std::thread::Builder::new().name("handler-report".into()).spawn(move || {
            block_on(async { cluster.connect_admin().await?.report_handler(report).await })
        });
    }

    fn is_stopped(&self, node: impl Display) -> Result<bool> {
        is_present(&self.cluster.directory.get_stop_marker(node))
    }

    fn restart_node(&mut self, node: NodeId) -> Result<()> {
        let delay = match self.backoffs.get(&node) {
            Some((restarted, delay)) if restarted.elapsed() < *delay => return Ok(()),
            Some((restarted, delay)) if restarted.elapsed() < 2 * MAX_RESTART_DELAY => *delay * 2,
            _ => CHECK_PERIOD,
        };
        self.backoffs.insert(node, (Instant::now(), delay.min(MAX_RESTART_DELAY)));
        tracing::warn!(%node, "restarting node");
        let mut neighbors =
            self.cluster.list_nodes(self.cluster.get_topology().get_machine(node))?;
        neighbors.sort_by_key(|neighbor| neighbor.role != Role::Server);
        // A full disk must not keep a node from starting.
        let linked = self.cluster.processes.inherit_executable(node, &neighbors);
        linked.unwrap_or_else(|error| tracing::warn!("{error:#}"));
        let child = self.cluster.processes.spawn_node(node, &[])?;
        self.cluster.processes.wait_for_locks(vec![(node.to_string(), child)])
    }
}

impl Cluster {
    /// Starts a detached supervisor for `machine`, or for all machines.
    pub fn start_supervisor(&self, machine: Option<MachineIndex>) -> Result<()> {
        let name = get_supervisor_name(machine);
        let mut arguments = vec!["supervise".to_owned()];
        arguments.extend(machine.map(|machine| format!("--machine={machine}")));
        let child = self.processes.spawn_process(&name, &arguments)?;
        self.processes.wait_for_locks(vec![(name, child)])
    }

    pub(super) fn has_supervisor(&self, machine: MachineIndex) -> Result<bool> {
        let is_running = |scope| self.directory.get_lock(get_supervisor_name(scope)).is_held();
        Ok(is_running(Some(machine))? || is_running(None)?)
    }

    /// Returns whether a foreground `up --machine` supervises `machine`.
    pub(crate) fn has_service(&self, machine: Option<MachineIndex>) -> Result<bool> {
        let lock = self.directory.get_lock(get_supervisor_name(machine));
        Ok(is_present(&self.get_service_marker(machine))? && lock.is_held()?)
    }

    fn get_service_marker(&self, machine: Option<MachineIndex>) -> PathBuf {
        self.directory.join(format!("run/{}.service", get_supervisor_name(machine)))
    }

    /// Like [`Self::start_nodes`], but a supervisor gets time to do it. Its children stay in its
    /// service or container, unlike those of this process.
    pub(crate) async fn start_supervised_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        nodes
            .iter()
            .try_for_each(|node| remove_if_present(&self.directory.get_stop_marker(node)))?;
        self.start_unless_stopped(nodes).await
    }

    /// Like [`Self::start_supervised_nodes`], but a node that has a stop marker stays stopped.
    pub(super) async fn start_unless_stopped(&self, nodes: &[NodeId]) -> Result<()> {
        tokio::time::sleep(START_DELAY).await;
        self.start_nodes_with(nodes, StartMode::UnlessStopped)
    }

    /// Ends the supervisor of `machine`, or all supervisors. Their nodes keep running.
    pub(crate) fn stop_supervisor(&self, machine: Option<MachineIndex>) -> Result<()> {
        match machine {
            Some(_) => self.release_supervisors([machine]),
            None => self.stop_supervisors(),
        }
    }

    pub(super) fn stop_supervisors(&self) -> Result<()> {
        let topology = self.get_topology();
        self.release_supervisors(topology.machines.keys().copied().map(Some).chain([None]))
    }

    pub(super) fn release_supervisors(
        &self,
        scopes: impl IntoIterator<Item = Option<MachineIndex>>,
    ) -> Result<()> {
        let locks =
            scopes.into_iter().map(|machine| self.directory.get_lock(get_supervisor_name(machine)));
        let mut locks: Vec<_> = locks.collect();
        // A foreground `up` is the supervisor itself.
        locks.retain(|lock| !lock.is_held_by_this_process());
        terminate_holders(&locks, RELEASE_SIGNAL)
    }
}

pub(super) fn get_supervisor_name(machine: Option<MachineIndex>) -> String {
    machine.map_or("supervisor".into(), |machine| format!("supervisor-machine-{machine}"))
}
