//! Starts and stops the nodes of this host.

use anyhow::Result;
use rustix::process::Signal;
use worldcut_core::ids::{NodeId, Role};

use super::lock::{ProcessLock, terminate_holders};
use super::{Cluster, remove_if_present};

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

    /// Returns whether `node` has ever been started from this directory.
    pub fn is_local(&self, node: NodeId) -> bool {
        self.directory.get_lock(node).0.exists()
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
        self.start_nodes_with(nodes, &[])
    }

    pub(super) fn start_nodes_with(&self, nodes: &[NodeId], arguments: &[String]) -> Result<()> {
        self.config.check_misplaced_settings()?;
        self.processes.reap_children();
        let mut started = Vec::new();
        // Servers that find no router connect to each other directly, so gateways start first.
        let mut nodes = nodes.to_vec();
        nodes.sort_by_key(|node| node.role != Role::Gateway);
        for node in nodes {
            self.check_node_exists(node)?;
            let is_running = self.directory.get_lock(node).is_held()?;
            // A full disk must not keep a node from starting.
            if !is_running && let Err(error) = self.processes.link_executable(node) {
                tracing::warn!("{error:#}");
            }
            remove_if_present(&self.directory.get_stop_marker(node))?;
            if !is_running {
                started.push((node.to_string(), self.processes.spawn_node(node, arguments)?));
            }
        }
        self.processes.wait_for_locks(started)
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
        let nodes: Vec<_> = nodes.iter().copied().filter(|node| self.is_local(*node)).collect();
        nodes.iter().try_for_each(|node| self.directory.get_lock(node).check_namespace())?;
        // A full disk must not keep a node from being stopped.
        let marked = nodes.iter().try_for_each(|node| self.directory.mark_stopped(*node));
        self.kill_nodes(&nodes).and(marked)
    }

    /// Stops the supervisors and every local node, without a final snapshot.
    pub fn stop_all(&self) -> Result<()> {
        self.stop_supervisors()?;
        // Managers are listed first, so they die before they can answer a loss with a rollback.
        self.stop_nodes(&self.list_nodes(None)?)
    }

    pub(super) fn list_role(&self, role: Role) -> Vec<NodeId> {
        self.get_topology().list_nodes(role).collect()
    }
}
