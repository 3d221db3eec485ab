//! Starts and stops the nodes of this host.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::TcpListener;
use std::process::Child;

use anyhow::{Result, bail};
use rustix::process::Signal;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::topology::{MachineIndex, NodeAddress};

use super::lock::{ProcessLock, terminate_holders};
use super::{Cluster, format_machine, is_present, remove_if_present};

/// How a start treats the marker of a node that an operator has stopped.
#[derive(Clone, Copy)]
pub(super) enum StartMode<'a> {
    /// It removes the marker.
    Always,
    /// It leaves the marker, and the node exits if it finds one.
    UnlessStopped,
    /// The node starts with these voters, and removes the marker once it has its lock.
    ForcedVoters(&'a [NodeId]),
}

impl Cluster {
    /// Makes the nodes that are started from now on exit when this process exits, however it
    /// does, or when the last clone of this value is dropped.
    pub fn tie_nodes_to_process(&self) -> Result<()> {
        self.processes.tie_to_this_process()
    }

    /// Returns the pid of `node` if it runs on this machine.
    pub fn get_pid(&self, node: NodeId) -> Result<Option<u32>> {
        self.directory.get_lock(node).get_pid()
    }

    /// Returns whether `node` has ever been started from this directory. If its lock file cannot be
    /// examined it has, so that the use of that file reports the error.
    pub fn is_local(&self, node: NodeId) -> bool {
        is_present(&self.directory.get_lock(node).0).unwrap_or(true)
    }

    pub(super) fn has_local_node(&self, machine: MachineIndex) -> bool {
        let topology = self.get_topology();
        topology.nodes.iter().any(|(node, it)| it.machine == machine && self.is_local(*node))
    }

    /// Fails if `nodes` belong to another host or directory. After a start from this one, even a
    /// failed one, they would count as local for good.
    pub(crate) fn check_can_listen(&self, nodes: &[NodeId]) -> Result<()> {
        let topology = self.get_topology();
        for node in nodes {
            self.check_node_exists(*node)?;
            let NodeAddress { machine, port, .. } = topology.nodes[node];
            let host = topology.machines[&machine].host.as_str();
            if !self.has_local_node(machine)
                && let Err(error) = TcpListener::bind((host, port))
                && matches!(error.kind(), ErrorKind::AddrInUse | ErrorKind::AddrNotAvailable)
                // A concurrent command may have started the node.
                && !self.has_local_node(machine)
            {
                let name = format_machine(machine);
                bail!(
                    "{node} cannot listen on {host}:{port}: {error}; start it in the directory of {name}"
                );
            }
        }
        Ok(())
    }

    /// Starts every node that is not running.
    pub fn start_all(&self) -> Result<()> {
        self.start_nodes(&self.list_nodes(None)?)
    }

    /// Starts `node` unless it is running, and returns when it has a pid.
    pub fn start_node(&self, node: NodeId) -> Result<()> {
        self.start_nodes(&[node])
    }

    /// Starts those of `nodes` that are not running, and returns when each has a pid.
    pub fn start_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        self.start_nodes_with(nodes, StartMode::Always)
    }

    pub(super) fn start_nodes_with(&self, nodes: &[NodeId], mode: StartMode) -> Result<()> {
        self.config.check_misplaced_settings()?;
        self.processes.reap_children();
        nodes.iter().try_for_each(|node| self.check_node_exists(*node))?;
        // A full disk must not keep a node from starting.
        self.record_routing(nodes).unwrap_or_else(|error| tracing::warn!("{error:#}"));
        // Servers that find no router connect to each other directly, so gateways start first.
        let mut nodes = nodes.to_vec();
        nodes.sort_by_key(|node| node.role != Role::Gateway);
        // One node's error must not keep the others down.
        let (mut started, mut result) = (Vec::new(), Ok(()));
        for node in nodes {
            match self.spawn_unless_running(node, mode) {
                Ok(child) => started.extend(child.map(|child| (node.to_string(), child))),
                Err(error) => result = result.and(Err(error)),
            }
        }
        result.and(self.processes.wait_for_locks(started))
    }

    fn spawn_unless_running(&self, node: NodeId, mode: StartMode) -> Result<Option<Child>> {
        let is_running = self.directory.get_lock(node).is_held()?;
        // A full disk must not keep a node from starting.
        if !is_running && let Err(error) = self.processes.link_executable(node) {
            tracing::warn!("{error:#}");
        }
        let (removes_marker, forced_voters) = match mode {
            StartMode::Always => (true, None),
            StartMode::UnlessStopped => (false, None),
            StartMode::ForcedVoters(voters) => (is_running, Some(voters)),
        };
        if removes_marker {
            remove_if_present(&self.directory.get_stop_marker(node))?;
        }
        let names = forced_voters.map(|it| Vec::from_iter(it.iter().map(NodeId::to_string)));
        let arguments = Vec::from_iter(names.map(|it| format!("--forced-voters={}", it.join(","))));
        (!is_running).then(|| self.processes.spawn_node(node, &arguments)).transpose()
    }

    /// Sends `signal` to `node` if it is running.
    pub fn signal_node(&self, node: NodeId, signal: Signal) -> Result<()> {
        self.directory.get_lock(node).send_signal(signal)
    }

    /// Kills `nodes` and waits until they have exited. A supervisor restarts them.
    pub fn kill_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        let locks: Vec<_> = nodes.iter().map(|node| self.directory.get_lock(node)).collect();
        locks.iter().try_for_each(ProcessLock::check_namespace)?;
        terminate_holders(&locks, Signal::KILL)?;
        self.processes.reap_children();
        Ok(())
    }

    /// Kills those of `nodes` that are local, and keeps a supervisor from restarting them.
    ///
    /// Nodes have no shutdown procedure: all that was reported as durable is already on disk.
    pub fn stop_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        self.stop_nodes_with(nodes, Err)
    }

    /// Like [`Self::stop_nodes`], for the stop of whole machines. If a marker cannot be written, it
    /// ends the supervisors that would restart `nodes` instead.
    pub(super) fn shut_down_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        self.stop_nodes_with(nodes, |error| {
            tracing::error!("ending the supervisor: {error:#}");
            let topology = self.get_topology();
            let machines = nodes.iter().map(|node| topology.get_machine(*node));
            self.release_supervisors(BTreeSet::from_iter(machines.chain([None])))
        })
    }

    fn stop_nodes_with(
        &self,
        nodes: &[NodeId],
        handle_marker_error: impl FnOnce(anyhow::Error) -> Result<()>,
    ) -> Result<()> {
        let nodes: Vec<_> = nodes.iter().copied().filter(|node| self.is_local(*node)).collect();
        nodes.iter().try_for_each(|node| self.directory.get_lock(node).check_namespace())?;
        // A full disk must not keep a node from being stopped.
        let marked = nodes.iter().try_for_each(|node| self.directory.mark_stopped(*node));
        let marked = marked.or_else(handle_marker_error);
        self.kill_nodes(&nodes).and(marked)
    }

    /// Returns those of `nodes` that have a stop marker.
    pub(super) fn list_stopped_nodes(&self, nodes: &[NodeId]) -> Result<Vec<NodeId>> {
        let mut stopped = Vec::new();
        for node in nodes {
            stopped.extend(is_present(&self.directory.get_stop_marker(node))?.then_some(*node));
        }
        Ok(stopped)
    }

    /// Stops the supervisors and every local node, without a final snapshot.
    pub fn stop_all(&self) -> Result<()> {
        self.stop_supervisors()?;
        // Managers are listed first, so they die before they can answer a loss with a rollback.
        self.shut_down_nodes(&self.list_nodes(None)?)
    }

    pub(super) fn list_role(&self, role: Role) -> Vec<NodeId> {
        self.get_topology().list_nodes(role).collect()
    }
}
