//! The effects of operator procedures on a [`SupervisedCluster`].

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use worldcut_manager::{NodeAllocator, SequentialAllocator};
use worldcut_operations::Environment;
use worldcut_operations::membership::{
    LOOPBACK_HOST, MembershipEnvironment, Replacement, change_topology,
};
use worldcut_operations::restart::LocalMachine;
use worldcut_operations::supervisor::{ClientId, Reply, Request, StartOptions};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::node::Time;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, ClusterStatus, ClusterSummary};
use worldcut_protocol::topology::{Machine, MachineIndex, Topology};

use super::{State, SupervisedCluster};
use crate::operator::RequestId;

const REPEAT_PERIOD: Duration = Duration::from_millis(50);
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(15);

/// The host of one command. Its requests to the leader have no timeout, since the simulation has one.
#[derive(Clone)]
pub struct SimulatedHost {
    pub(super) cluster: SupervisedCluster,
    /// The executable of the command.
    pub(super) build: Option<crate::game::Build>,
    machine: Option<MachineIndex>,
    client: ClientId,
    timeout: Duration,
    /// See [`Self::with_leader_timeout`].
    has_leader_timeout: bool,
    replacements: Rc<RefCell<BTreeMap<MachineIndex, Option<Replacement>>>>,
}

/// Ends the repeats of a request when its future is dropped.
struct RequestGuard<'a>(&'a SupervisedCluster, RequestId);

impl Drop for RequestGuard<'_> {
    fn drop(&mut self) {
        self.0.use_simulation(|simulation| simulation.operator.pending.remove(&self.1));
    }
}

impl SimulatedHost {
    pub(super) fn new(
        cluster: SupervisedCluster,
        machine: Option<MachineIndex>,
        client: ClientId,
    ) -> Self {
        Self {
            cluster,
            build: None,
            machine,
            client,
            timeout: DEFAULT_TIMEOUT,
            has_leader_timeout: false,
            replacements: Rc::default(),
        }
    }

    /// Makes a request to the leader fail if it has no final reply within the timeout.
    pub fn with_leader_timeout(self) -> Self {
        Self { has_leader_timeout: true, ..self }
    }

    async fn wait_for_value<T>(&self, mut find_value: impl FnMut(&mut State) -> Option<T>) -> T {
        poll_fn(|_| find_value(&mut self.cluster.0.borrow_mut()).map_or(Poll::Pending, Poll::Ready))
            .await
    }

    /// Returns `None` if this host has no supervisor.
    async fn request_supervisor(&self, request: Request) -> Result<Option<Reply>> {
        let Some(machine) = self.machine else { return Ok(None) };
        self.cluster.0.borrow_mut().send_to_supervisor(machine, self.client, request);
        let reply = self.wait_for_value(|state| {
            let reply = state.supervisor_replies.remove(&self.client);
            (reply.is_some() || !state.supervisors.contains_key(&machine)).then_some(reply)
        });
        match reply.await {
            Some(Reply::Failed(message)) => bail!(message),
            reply => Ok(reply),
        }
    }
}

impl Environment for SimulatedHost {
    fn get_time(&self) -> Time {
        self.cluster.use_simulation(|simulation| simulation.get_time())
    }

    async fn sleep(&self, duration: Duration) {
        let end_time = self.get_time() + duration;
        self.wait_for_value(|state| (state.simulation.get_time() >= end_time).then_some(())).await;
    }

    fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    fn with_step_timeout(&self, _: Duration) -> Self {
        self.clone()
    }

    fn with_addresses(&self, topology: Arc<Topology>) -> Self {
        for (node, address) in &topology.nodes {
            assert!(topology.machines.contains_key(&address.machine), "{node} has no host");
        }
        self.clone()
    }

    async fn get_status(&self) -> Result<ClusterStatus> {
        match Environment::send_request(self, AdminRequest::GetStatus).await? {
            AdminReply::Status(status) => Ok(*status),
            reply => bail!("GetStatus was answered by {reply:?}"),
        }
    }

    async fn get_summary(&self) -> Result<ClusterSummary> {
        match Environment::send_request(self, AdminRequest::GetSummary).await? {
            AdminReply::Summary(summary) => Ok(*summary),
            reply => bail!("GetSummary was answered by {reply:?}"),
        }
    }

    async fn refresh_topology(&self) -> Result<Arc<Placement>> {
        self.get_summary().await?.placement.context("the world has not been created")
    }

    fn get_topology(&self) -> Arc<Topology> {
        self.cluster.use_simulation(|simulation| simulation.cluster.topology.clone())
    }

    async fn send_request(&self, request: AdminRequest) -> Result<AdminReply> {
        let id = self.cluster.use_simulation(|simulation| simulation.send_admin_request(request));
        let _guard = RequestGuard(&self.cluster, id);
        let deadline = self.has_leader_timeout.then(|| self.get_time() + self.timeout);
        let reply = self.wait_for_value(|state| {
            let is_late = deadline.is_some_and(|time| state.simulation.get_time() >= time);
            let failure = is_late.then(|| AdminReply::Failed("no manager is reachable".into()));
            state.simulation.operator.replies.remove(&id).or(failure)
        });
        match reply.await {
            AdminReply::Failed(message) => bail!(message),
            AdminReply::Conflict(conflict) => Err(conflict.into()),
            reply => Ok(reply),
        }
    }

    async fn collect_replies(
        &self,
        mut nodes: Vec<NodeId>,
        build_message: impl FnOnce(u64) -> Message,
    ) -> BTreeMap<NodeId, Option<AdminReply>> {
        let id = self.cluster.use_simulation(|simulation| simulation.operator.start_node_query());
        let (message, deadline) = (build_message(id), self.get_time() + self.timeout);
        let mut replies = BTreeMap::new();
        while !nodes.is_empty() && self.get_time() < deadline {
            let processes = self.cluster.list_processes();
            for &node in &nodes {
                match processes.contains_key(&node) {
                    true => self.cluster.0.borrow_mut().send_to_node(id, node, message.clone()),
                    false => _ = replies.insert(node, None),
                }
            }
            self.sleep(REPEAT_PERIOD).await;
            let answers = self.cluster.use_simulation(|it| it.operator.node_replies[&id].clone());
            replies.extend(answers.into_iter().map(|(node, reply)| (node, Some(reply))));
            nodes.retain(|node| !replies.contains_key(node));
        }
        replies
    }

    fn is_local(&self, node: NodeId) -> Result<bool> {
        Ok(self.machine.is_some() && self.get_topology().get_machine(node) == self.machine)
    }

    async fn stop_local_nodes(&self, _: &Topology, nodes: &[NodeId]) -> Result<()> {
        self.request_supervisor(Request::Stop { nodes: nodes.into() }).await.map(drop)
    }

    async fn stop_local_machines(&self, machine: Option<MachineIndex>) -> Result<()> {
        self.request_supervisor(Request::StopAll { machine }).await.map(drop)
    }
}

/// Simulated nodes have one executable and one configuration.
impl LocalMachine for SimulatedHost {
    async fn send_request(&mut self, request: Request) -> Result<Reply> {
        self.request_supervisor(request).await?.context("the supervisor has exited")
    }

    fn get_start_options(&self) -> StartOptions {
        StartOptions::default()
    }

    fn get_failure_timeout(&self) -> Duration {
        self.cluster.use_simulation(|simulation| simulation.plan.get_failure_timeout())
    }

    fn check_configuration(&self, _: &ClusterStatus, _: &[NodeId]) -> Result<()> {
        Ok(())
    }

    fn find_missing_process(
        &self,
        status: &ClusterStatus,
        replaced: &[NodeId],
    ) -> Result<Option<String>> {
        let get_reported = |node: &NodeId| match node.role {
            Role::Server => Some(status.placement.as_ref()?.members.get(node)?.incarnation),
            Role::Store => Some(status.nodes[node].store.as_ref()?.incarnation),
            _ => Some(status.nodes[node].gateway?.incarnation),
        };
        let processes = self.cluster.list_processes();
        let mut nodes = replaced.iter().filter(|node| node.role != Role::Manager);
        let missing = nodes.find(|node| get_reported(node) != processes.get(node).copied());
        Ok(missing.map(|node| format!("{node} has not joined")))
    }

    fn report_wait(&self, reason: &str) {
        tracing::debug!("a restart is waiting: {reason}");
    }
}

/// Simulated nodes have no certificates.
impl MembershipEnvironment for SimulatedHost {
    async fn set_topology(&self, expected: Arc<Topology>, topology: Arc<Topology>) -> Result<()> {
        Environment::send_request(self, AdminRequest::SetTopology { expected, topology })
            .await
            .map(drop)
    }

    fn choose_machine_index(&self, known: &Topology) -> MachineIndex {
        known.machines.keys().max().map_or(0, |last| last + 1)
    }

    async fn add_successor(
        &self,
        machine: MachineIndex,
        host: Option<&str>,
        roles: &[Role],
    ) -> Result<MachineIndex> {
        let add = |topology: &mut Topology| {
            let (successor, host) =
                (self.choose_machine_index(topology), host.unwrap_or(LOOPBACK_HOST).into());
            let entry = Machine { host, ..topology.machines[&machine].clone() };
            topology.machines.insert(successor, entry);
            for role in roles {
                SequentialAllocator.add_node(topology, *role, successor)?;
            }
            Ok(successor)
        };
        change_topology(self, add).await
    }

    async fn wait_for_new_nodes(&self, nodes: &[NodeId], _: bool) -> Result<()> {
        self.cluster.start_machines(&[self.get_topology().nodes[&nodes[0]].machine]);
        loop {
            let status = self.get_status().await?;
            if nodes.iter().all(|node| status.nodes.get(node).is_some_and(|it| it.is_up)) {
                return Ok(());
            }
            self.sleep(REPEAT_PERIOD).await;
        }
    }

    async fn check_certificate(&self, _: MachineIndex) -> Result<()> {
        Ok(())
    }

    async fn revoke_certificates(&self, _: MachineIndex) -> Result<()> {
        Ok(())
    }

    fn load_replacement(&self, machine: MachineIndex) -> Result<Option<Replacement>> {
        Ok(self.replacements.borrow().get(&machine).cloned().flatten())
    }

    fn save_replacement(&self, machine: MachineIndex, record: Option<&Replacement>) -> Result<()> {
        self.replacements.borrow_mut().insert(machine, record.cloned());
        Ok(())
    }
}
