//! Stops machines, and confirms the stop of remote ones.
//!
//! Only a running node can pass a remote request to its supervisor. A machine whose nodes wait for
//! their restart refuses connections just as a stopped one does, so a refusal alone confirms nothing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::names::join_names;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};
use worldcut_protocol::topology::{MachineIndex, Topology};

use crate::supervisor::{CHECK_PERIOD, MAX_RESTART_DELAY};
use crate::{Environment, format_machine};

/// A node that waits for its restart listens again within this time.
const RESTART_TIMEOUT: Duration = MAX_RESTART_DELAY.saturating_add(Duration::from_secs(2));

/// The stop of one machine or of all, in progress.
pub(crate) struct MachineStop<'a, E> {
    environment: &'a E,
    topology: Arc<Topology>,
    /// The machines to which [`Self::stop_nodes`] applies.
    targets: BTreeSet<MachineIndex>,
    /// The machines whose supervisors may still restart a node.
    unconfirmed: BTreeSet<MachineIndex>,
    /// The nodes that have not reacted to a request to stop.
    unreachable: Vec<NodeId>,
    /// See [`Self::excuse_machines`].
    excused: BTreeSet<MachineIndex>,
}

impl<'a, E: Environment> MachineStop<'a, E> {
    /// Applies to `machine`, or to all machines of `topology`.
    pub(crate) fn new(
        environment: &'a E,
        topology: Arc<Topology>,
        machine: Option<MachineIndex>,
    ) -> Self {
        let mut targets = BTreeSet::from_iter(topology.machines.keys().copied());
        targets.retain(|index| machine.is_none_or(|it| it == *index));
        let unconfirmed = targets.clone();
        Self {
            environment,
            topology,
            targets,
            unconfirmed,
            unreachable: Vec::new(),
            excused: BTreeSet::new(),
        }
    }

    /// Expects no answer from the machines of `nodes`, which are known to be off. They are still asked.
    pub(crate) fn excuse_machines(&mut self, nodes: impl Iterator<Item = NodeId>) {
        self.excused.extend(nodes.filter_map(|node| self.topology.get_machine(node)));
        self.unconfirmed.retain(|machine| !self.excused.contains(machine));
    }

    /// Stops the nodes for which `is_selected` holds: those of this directory and PID namespace with
    /// a signal, and others with a request.
    pub(crate) async fn stop_nodes(&mut self, is_selected: impl Fn(&NodeId) -> bool) -> Result<()> {
        let get_machine = |node: &NodeId| self.topology.nodes[node].machine;
        let (mut local, mut remote) = (Vec::new(), Vec::new());
        for node in self.list_nodes(&self.targets).into_iter().filter(is_selected) {
            match self.environment.is_local(node)? {
                true => local.push(node),
                false => remote.push(node),
            }
        }
        self.environment.stop_local_nodes(&self.topology, &local).await?;
        let build_request =
            |request_id| Message::AdminRequest { request_id, request: AdminRequest::StopMachine };
        let replies = self.environment.collect_replies(remote.clone(), build_request).await;
        let is_done = |node: &&NodeId| matches!(replies.get(node), Some(Some(AdminReply::Done)));
        for node in remote.iter().filter(is_done).chain(&local) {
            self.unconfirmed.remove(&get_machine(node));
        }
        let silent = remote.extract_if(.., |node| !replies.contains_key(node));
        self.unreachable.extend(silent.filter(|node| !self.excused.contains(&get_machine(node))));
        // A node that has restarted on an unconfirmed machine would obey without confirming.
        remote.retain(|node| {
            replies[node].is_some() || !self.unconfirmed.contains(&get_machine(node))
        });
        let exited = self.environment.collect_replies(remote.clone(), |_| Message::Stop).await;
        self.unreachable.extend(remote.into_iter().filter(|node| !exited.contains_key(node)));
        Ok(())
    }

    /// Stops each remaining machine as soon as its supervisor restarts a node. Fails if a node is
    /// unreachable, or if no node of a machine answers within [`RESTART_TIMEOUT`].
    pub(crate) async fn finish(&mut self) -> Result<()> {
        let deadline = self.environment.get_time() + RESTART_TIMEOUT;
        // With an unreachable node the command fails, and has to be repeated.
        while !self.unconfirmed.is_empty()
            && self.unreachable.is_empty()
            && self.environment.get_time() < deadline
        {
            self.environment.sleep(CHECK_PERIOD).await;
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
    pub(crate) fn check_reachable(&self) -> Result<()> {
        let nodes = &self.unreachable;
        ensure!(nodes.is_empty(), "not reachable, so not stopped: {}", join_names(nodes));
        Ok(())
    }

    fn list_nodes(&self, machines: &BTreeSet<MachineIndex>) -> Vec<NodeId> {
        let nodes = self.topology.nodes.iter();
        nodes.filter(|(_, it)| machines.contains(&it.machine)).map(|(node, _)| *node).collect()
    }
}
