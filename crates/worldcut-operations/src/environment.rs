//! The effects that every procedure may have.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::{Either, select};
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::node::Time;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{
    AdminReply, AdminRequest, ClusterStatus, ClusterSummary, SnapshotInfo,
};
use worldcut_protocol::topology::{MachineIndex, Topology};

use crate::format_machine;

/// The clock, the network, the cluster directory and the supervisors of the host that runs a
/// procedure.
#[expect(async_fn_in_trait, reason = "the simulator's futures are not `Send`")]
pub trait Environment: Sized {
    fn get_time(&self) -> Time;

    async fn sleep(&self, duration: Duration);

    /// Returns an environment whose requests fail after `timeout` without an answer, or with the
    /// cluster blocked.
    fn with_timeout(&self, timeout: Duration) -> Self;

    /// Returns an environment whose requests fail after `timeout` without progress.
    fn with_step_timeout(&self, timeout: Duration) -> Self;

    /// Returns an environment that looks for nodes at their addresses in `topology`.
    fn with_addresses(&self, topology: Arc<Topology>) -> Self;

    async fn get_status(&self) -> Result<ClusterStatus>;

    /// Returns the part of the status that every machine can ask for at once.
    async fn get_summary(&self) -> Result<ClusterSummary>;

    /// Returns the leader's placement, and makes its topology that of [`Self::get_topology`].
    async fn refresh_topology(&self) -> Result<Arc<Placement>>;

    fn get_topology(&self) -> Arc<Topology>;

    /// Repeats `request` until the leader's final reply. [`AdminReply::Failed`] is an error.
    async fn send_request(&self, request: AdminRequest) -> Result<AdminReply>;

    /// Repeats a message, which is built from a request id, to each of `nodes`. Returns the first
    /// reply of each, or `None` for one that is not running. It omits those that have timed out.
    async fn collect_replies(
        &self,
        nodes: Vec<NodeId>,
        build_message: impl FnOnce(u64) -> Message,
    ) -> BTreeMap<NodeId, Option<AdminReply>>;

    /// Returns whether [`Self::stop_local_nodes`] can stop `node`.
    fn is_local(&self, node: NodeId) -> Result<bool>;

    /// Stops `nodes` of `topology`, and waits until they have exited.
    async fn stop_local_nodes(&self, topology: &Topology, nodes: &[NodeId]) -> Result<()>;

    /// Stops every local node of `machine`, or of all machines, with their supervisors.
    async fn stop_local_machines(&self, machine: Option<MachineIndex>) -> Result<()>;
}

/// Returns `None` if `future` has not finished after `timeout`.
pub(crate) async fn run_with_timeout<T>(
    environment: &impl Environment,
    timeout: Duration,
    future: impl Future<Output = T>,
) -> Option<T> {
    match select(pin!(future), pin!(environment.sleep(timeout))).await {
        Either::Left((value, _)) => Some(value),
        Either::Right(_) => None,
    }
}

/// Waits for a snapshot that is cut after this call, and is not retained.
pub(crate) async fn create_snapshot(environment: &impl Environment) -> Result<SnapshotInfo> {
    let request = AdminRequest::CreateSnapshot { is_full: false, is_retained: false, name: None };
    match environment.send_request(request).await? {
        AdminReply::Snapshot(snapshot) => Ok(snapshot),
        reply => reject_reply(&reply),
    }
}

pub(crate) fn reject_reply<T>(reply: &AdminReply) -> Result<T> {
    None.with_context(|| format!("unexpected reply from the leader: {reply:?}"))
}

/// Returns the nodes of `machine`, managers first. Fails if `topology` lacks it.
pub(crate) fn list_machine_nodes(
    topology: &Topology,
    machine: MachineIndex,
) -> Result<Vec<NodeId>> {
    ensure!(
        topology.machines.contains_key(&machine),
        "the cluster has no {}",
        format_machine(machine)
    );
    let nodes = topology.nodes.iter().filter(|(_, address)| address.machine == machine);
    Ok(nodes.map(|(node, _)| *node).collect())
}

pub(crate) fn has_local_node(environment: &impl Environment, machine: MachineIndex) -> bool {
    let nodes = list_machine_nodes(&environment.get_topology(), machine).unwrap_or_default();
    nodes.into_iter().any(|node| environment.is_local(node).unwrap_or(true))
}
