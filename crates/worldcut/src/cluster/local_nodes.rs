//! Starts and stops the nodes of this host, through their supervisors.

mod resolution;

use std::io::ErrorKind;
use std::net::TcpListener;

use anyhow::{Result, bail};
use rustix::process::Signal;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::topology::{MachineIndex, NodeAddress};

use super::{Cluster, format_machine, is_present};

impl Cluster {
    /// Makes the supervisors that are started from now on, and their nodes, exit when this process
    /// exits, however it does, or when the last clone of this value is dropped.
    pub fn tie_nodes_to_process(&self) -> Result<()> {
        self.supervisors.tie_to_this_process()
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

    /// Returns the local address on which the nodes of `advertised_host` listen for other nodes.
    pub(super) fn get_listen_host(&self, advertised_host: &str) -> String {
        let listen_host = self.config.get_settings().transport.listen_host;
        listen_host.map_or_else(|| advertised_host.into(), |address| address.to_string())
    }

    /// Fails if `nodes` belong to another host or directory. After a start from this one, even a
    /// failed one, they would count as local for good.
    pub(crate) fn check_can_listen(&self, nodes: &[NodeId]) -> Result<()> {
        let topology = self.get_topology();
        for node in nodes {
            self.check_node_exists(*node)?;
            let NodeAddress { machine, port, .. } = topology.nodes[node];
            let host = self.get_listen_host(&topology.machines[&machine].host);
            let host = host.as_str();
            if let Some(peer) = topology.machines.values().find(|peer| peer.host != host) {
                resolution::check_resolution(host, &peer.host)?;
            }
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
        self.prepare_start(nodes)?;
        self.supervisors.start_nodes(&self.get_topology(), nodes, None)
    }

    /// Starts the stopped `managers` with `voters` as the only voters.
    pub(super) fn start_forced_managers(
        &self,
        managers: &[NodeId],
        voters: &[NodeId],
    ) -> Result<()> {
        self.prepare_start(managers)?;
        self.supervisors.start_nodes(&self.get_topology(), managers, Some(voters))
    }

    fn prepare_start(&self, nodes: &[NodeId]) -> Result<()> {
        self.config.check_misplaced_settings()?;
        nodes.iter().try_for_each(|node| self.check_node_exists(*node))?;
        // A full disk must not keep a node from starting.
        self.get_routing_record()
            .record_routing(nodes)
            .unwrap_or_else(|error| tracing::warn!("{error:#}"));
        Ok(())
    }

    /// Starts a background supervisor for `machine`, or for all machines, in place of the current
    /// one. It starts the nodes that are not running, and restarts those that crash.
    pub fn start_supervisor(&self, machine: Option<MachineIndex>) -> Result<()> {
        self.replace_supervisor(machine, &[])?;
        self.start_nodes(&self.list_nodes(machine)?)
    }

    /// `options` are those of the command `supervise`.
    pub(crate) fn replace_supervisor(
        &self,
        machine: Option<MachineIndex>,
        options: &[&str],
    ) -> Result<()> {
        self.supervisors.release_machines(&self.get_topology(), machine)?;
        self.supervisors.spawn_with_options(machine, options)
    }

    /// Sends `signal` to `node` if it is running.
    pub fn signal_node(&self, node: NodeId, signal: Signal) -> Result<()> {
        self.directory.get_lock(node).send_signal(signal)
    }

    /// Crashes `nodes` and waits until they have exited. Their supervisor may restart them.
    pub fn kill_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        self.directory.kill_nodes(nodes)
    }

    /// Stops those of `nodes` that are local, until they are started again.
    ///
    /// Nodes have no shutdown procedure: all that was reported as durable is already on disk.
    pub fn stop_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        let nodes = Vec::from_iter(nodes.iter().copied().filter(|node| self.is_local(*node)));
        nodes.iter().try_for_each(|node| self.directory.get_lock(node).check_namespace())?;
        self.supervisors.stop_nodes(&self.get_topology(), &nodes)
    }

    /// Stops the supervisors and every local node, without a final snapshot.
    pub fn stop_all(&self) -> Result<()> {
        self.stop_local_machines(None)
    }

    /// Stops the local nodes of `machine`, or of all machines, with their supervisors.
    pub(crate) fn stop_local_machines(&self, machine: Option<MachineIndex>) -> Result<()> {
        let topology = self.get_topology();
        self.supervisors.stop_machines(&topology, machine)?;
        let mut unsupervised = Vec::new();
        for (node, address) in &topology.nodes {
            if machine.is_none_or(|it| it == address.machine) && self.can_signal(*node)? {
                unsupervised.push(*node);
            }
        }
        self.directory.stop_unsupervised_nodes(&unsupervised)
    }

    /// Returns whether `node` runs from this directory and in this PID namespace, if it runs.
    pub(super) fn can_signal(&self, node: NodeId) -> Result<bool> {
        Ok(self.is_local(node) && !self.directory.get_lock(node).is_held_in_other_namespace()?)
    }

    pub(super) fn list_role(&self, role: Role) -> Vec<NodeId> {
        self.get_topology().list_nodes(role).collect()
    }

    /// Returns whether every node is local and none is running.
    pub(crate) fn is_stopped(&self) -> Result<bool> {
        for node in self.list_nodes(None)? {
            if !self.is_local(node) || self.directory.get_lock(node).is_held()? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
