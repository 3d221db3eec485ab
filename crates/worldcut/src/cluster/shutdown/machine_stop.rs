//! Stops machines, and confirms the stop of remote ones.
//!
//! Only a running node can mark its machine as stopped. A machine whose nodes wait for their restart
//! refuses connections just as a stopped one does, so a refusal alone confirms nothing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::time::sleep;
use worldcut_core::ids::NodeId;
use worldcut_core::names::join_names;
use worldcut_core::topology::{MachineIndex, Topology};

use crate::admin::AdminClient;
use crate::cluster::supervisor::{CHECK_PERIOD, MAX_RESTART_DELAY};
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
    /// The remote machines on which no node has answered.
    unconfirmed: BTreeSet<MachineIndex>,
    /// The nodes that have not reacted to a request to stop.
    unreachable: Vec<NodeId>,
}

impl<'a> MachineStop<'a> {
    /// Probes `machine`, or all machines of `topology`, unless their nodes can be signaled.
    pub(in crate::cluster) async fn prepare(
        cluster: &'a Cluster,
        admin: &'a AdminClient,
        topology: Arc<Topology>,
        machine: Option<MachineIndex>,
    ) -> Result<Self> {
        let mut unconfirmed = BTreeSet::from_iter(topology.machines.keys().copied());
        unconfirmed.retain(|index| machine.is_none_or(|it| it == *index));
        let mut targets = BTreeSet::new();
        for (node, address) in &topology.nodes {
            if unconfirmed.contains(&address.machine) && cluster.can_signal(*node)? {
                targets.extend(unconfirmed.take(&address.machine));
            }
        }
        let mut stop =
            Self { cluster, admin, topology, targets, unconfirmed, unreachable: Vec::new() };
        stop.probe_machines().await;
        Ok(stop)
    }

    /// Stops the nodes for which `is_selected` holds, on the machines that may have a running node.
    pub(in crate::cluster) async fn stop_nodes(
        &mut self,
        is_selected: impl Fn(&NodeId) -> bool,
    ) -> Result<()> {
        let mut nodes = self.list_nodes(&self.targets);
        nodes.retain(is_selected);
        self.unreachable.extend(self.cluster.stop_everywhere(self.admin, nodes).await?);
        Ok(())
    }

    /// Stops each remaining machine as soon as its supervisor restarts a node. Fails if a node is
    /// unreachable, or if no node of a machine answers within [`RESTART_TIMEOUT`].
    pub(in crate::cluster) async fn finish(mut self) -> Result<()> {
        let start = Instant::now();
        // With an unreachable node the command fails, and has to be repeated.
        while !self.unconfirmed.is_empty()
            && self.unreachable.is_empty()
            && start.elapsed() < RESTART_TIMEOUT
        {
            sleep(CHECK_PERIOD).await;
            self.targets.clear();
            self.probe_machines().await;
            self.stop_nodes(|_| true).await?;
        }
        self.check_reachable()?;
        ensure!(
            self.unconfirmed.is_empty(),
            "no node of {} has answered, so a supervisor may still restart one; unless that machine \
             was stopped already, run `down --machine` on its host",
            join_names(self.unconfirmed.into_iter().map(format_machine))
        );
        Ok(())
    }

    /// Fails if a node has not reacted to its stop.
    pub(in crate::cluster) fn check_reachable(&self) -> Result<()> {
        let nodes = &self.unreachable;
        ensure!(nodes.is_empty(), "not reachable, so not stopped: {}", join_names(nodes));
        Ok(())
    }

    /// Confirms the machines on which a node answers, and adds to `targets` all but those that only
    /// refuse. A node that restarted on one of those would obey a stop without confirming it.
    async fn probe_machines(&mut self) {
        let nodes = self.list_nodes(&self.unconfirmed);
        let replies = self.admin.probe_nodes(nodes.clone()).await;
        for node in nodes {
            let machine = self.topology.nodes[&node].machine;
            match replies.get(&node) {
                Some(None) => continue,
                Some(Some(_)) => _ = self.unconfirmed.remove(&machine),
                None => {}
            }
            self.targets.insert(machine);
        }
    }

    fn list_nodes(&self, machines: &BTreeSet<MachineIndex>) -> Vec<NodeId> {
        let nodes = self.topology.nodes.iter();
        nodes.filter(|(_, it)| machines.contains(&it.machine)).map(|(node, _)| *node).collect()
    }
}
