//! Stops machines, and confirms the stop of remote ones.
//!
//! Only a running node can pass a remote request to its supervisor. A machine whose nodes wait for
//! their restart refuses connections just as a stopped one does, so a refusal alone confirms nothing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::time::sleep;
use worldcut_operations::supervisor::{CHECK_PERIOD, MAX_RESTART_DELAY};
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::names::join_names;
use worldcut_protocol::protocol::admin::AdminReply;
use worldcut_protocol::topology::{MachineIndex, Topology};

use crate::admin::AdminClient;
use crate::cluster::{Cluster, format_machine};

/// A node that waits for its restart listens again within this time.
const RESTART_TIMEOUT: Duration = MAX_RESTART_DELAY.saturating_add(Duration::from_secs(2));

/// The stop of one machine or of all, in progress.
pub(in crate::cluster) struct MachineStop<'a> {
    cluster: &'a Cluster,
    admin: &'a AdminClient,
    topology: Arc<Topology>,
    /// The machines to which [`Self::stop_nodes`] applies.
    targets: BTreeSet<MachineIndex>,
    /// The machines whose supervisors may still restart a node.
    unconfirmed: BTreeSet<MachineIndex>,
    /// The nodes that have not reacted to a request to stop.
    unreachable: Vec<NodeId>,
}

impl<'a> MachineStop<'a> {
    /// Applies to `machine`, or to all machines of `topology`.
    pub(in crate::cluster) fn new(
        cluster: &'a Cluster,
        admin: &'a AdminClient,
        topology: Arc<Topology>,
        machine: Option<MachineIndex>,
    ) -> Self {
        let mut targets = BTreeSet::from_iter(topology.machines.keys().copied());
        targets.retain(|index| machine.is_none_or(|it| it == *index));
        let unconfirmed = targets.clone();
        Self { cluster, admin, topology, targets, unconfirmed, unreachable: Vec::new() }
    }

    /// Stops the nodes for which `is_selected` holds: those of this directory and PID namespace with
    /// a signal, and others with a request.
    pub(in crate::cluster) async fn stop_nodes(
        &mut self,
        is_selected: impl Fn(&NodeId) -> bool,
    ) -> Result<()> {
        let get_machine = |node: &NodeId| self.topology.nodes[node].machine;
        let (mut local, mut remote) = (Vec::new(), Vec::new());
        for node in self.list_nodes(&self.targets).into_iter().filter(is_selected) {
            match self.cluster.can_signal(node)? {
                true => local.push(node),
                false => remote.push(node),
            }
        }
        self.cluster.supervisors.stop_nodes(&self.topology, &local)?;
        let replies = self.admin.stop_machines(remote.clone()).await;
        let is_done = |node: &&NodeId| matches!(replies.get(node), Some(Some(AdminReply::Done)));
        for node in remote.iter().filter(is_done).chain(&local) {
            self.unconfirmed.remove(&get_machine(node));
        }
        self.unreachable.extend(remote.extract_if(.., |node| !replies.contains_key(node)));
        // A node that has restarted on an unconfirmed machine would obey without confirming.
        remote.retain(|node| {
            replies[node].is_some() || !self.unconfirmed.contains(&get_machine(node))
        });
        self.unreachable.extend(self.admin.stop_nodes(remote).await);
        Ok(())
    }

    /// Stops each remaining machine as soon as its supervisor restarts a node. Fails if a node is
    /// unreachable, or if no node of a machine answers within [`RESTART_TIMEOUT`].
    pub(in crate::cluster) async fn finish(&mut self) -> Result<()> {
        let start = Instant::now();
        // With an unreachable node the command fails, and has to be repeated.
        while !self.unconfirmed.is_empty()
            && self.unreachable.is_empty()
            && start.elapsed() < RESTART_TIMEOUT
        {
            sleep(CHECK_PERIOD).await;
            self.targets.clone_from(&self.unconfirmed);
            self.stop_nodes(|_| true).await?;
        }
        self.check_reachable()?;
        ensure!(
            self.unconfirmed.is_empty(),
            "no node of {} has answered, so a supervisor may still restart one; unless that machine \
             was stopped already, run `down --machine` on its host",
            join_names(self.unconfirmed.iter().copied().map(format_machine))
        );
        Ok(())
    }

    /// Fails if a node has not reacted to its stop.
    pub(in crate::cluster) fn check_reachable(&self) -> Result<()> {
        let nodes = &self.unreachable;
        ensure!(nodes.is_empty(), "not reachable, so not stopped: {}", join_names(nodes));
        Ok(())
    }

    fn list_nodes(&self, machines: &BTreeSet<MachineIndex>) -> Vec<NodeId> {
        let nodes = self.topology.nodes.iter();
        nodes.filter(|(_, it)| machines.contains(&it.machine)).map(|(node, _)| *node).collect()
    }
}
