//! `machine remove` and `machine replace`. A repeat continues an interrupted one.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, ClusterStatus, Conflict};
use worldcut_protocol::topology::{MachineIndex, Topology};

use crate::environment::{has_local_node, list_machine_nodes, reject_reply};
use crate::machine_stop::MachineStop;
use crate::{Environment, format_machine};

/// The host of the machines that are simulated on the operator's own.
pub const LOOPBACK_HOST: &str = "127.0.0.1";
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long the nodes of a removed machine have to exit.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);

/// The further effects of the procedures that change the topology.
#[expect(async_fn_in_trait, reason = "the simulator's futures are not `Send`")]
pub trait MembershipEnvironment: Environment {
    /// Sends [`AdminRequest::SetTopology`].
    async fn set_topology(&self, expected: Arc<Topology>, new: Arc<Topology>) -> Result<()>;

    /// Returns the index that the next machine gets, which is above those of `known`.
    fn choose_machine_index(&self, known: &Topology) -> MachineIndex;

    /// Adds a machine on `host` with the location of `machine`, and a node for each of `roles`.
    async fn add_successor(
        &self,
        machine: MachineIndex,
        host: Option<&str>,
        roles: &[Role],
    ) -> Result<MachineIndex>;

    /// Waits until `nodes` have reported to the leader. If `are_local`, it starts them first.
    async fn wait_for_new_nodes(&self, nodes: &[NodeId], are_local: bool) -> Result<()>;

    /// Warns if a removal of `machine` cannot revoke the certificate with which it runs.
    async fn check_certificate(&self, machine: MachineIndex) -> Result<()>;

    async fn revoke_certificates(&self, machine: MachineIndex) -> Result<()>;

    fn load_replacement(&self, machine: MachineIndex) -> Result<Option<Replacement>>;

    /// Durably records the replacement of `machine`, or removes that record.
    fn save_replacement(&self, machine: MachineIndex, record: Option<&Replacement>) -> Result<()>;
}

/// A replacement in progress. It is recorded before the successor is added.
#[derive(Clone, Serialize, Deserialize)]
pub struct Replacement {
    machine: MachineIndex,
    pub successor: MachineIndex,
    /// `None` if the successor is simulated on loopback.
    host: Option<String>,
}

async fn list_removed_nodes(environment: &impl Environment) -> Result<Arc<Topology>> {
    match environment.send_request(AdminRequest::ListRemovedNodes).await? {
        AdminReply::RemovedNodes(removed) => Ok(removed),
        reply => reject_reply(&reply),
    }
}

/// Commits `edit` to the current topology. Other commands change that too, and so does the leader,
/// so an edit that loses to another change is applied again.
///
/// `edit` also sees the removed machines and nodes, so that it does not reuse their names.
pub async fn change_topology<T>(
    environment: &impl MembershipEnvironment,
    edit: impl Fn(&mut Topology) -> Result<T>,
) -> Result<T> {
    loop {
        let old = environment.refresh_topology().await?.topology.clone();
        let removed = list_removed_nodes(environment).await?;
        let mut known = Topology::clone(&removed).union(&old);
        let value = edit(&mut known)?;
        match environment.set_topology(old, Arc::new(known.difference(&removed))).await {
            Ok(()) => return environment.refresh_topology().await.map(|_| value),
            Err(error) if error.is::<Conflict>() => environment.sleep(RETRY_DELAY).await,
            Err(error) => return Err(error),
        }
    }
}

/// Moves every shard, replica and vote off `machine`, stops its nodes, and revokes its certificates.
pub async fn remove_machine(
    environment: &impl MembershipEnvironment,
    machine: MachineIndex,
) -> Result<()> {
    let (name, topology) =
        (format_machine(machine), environment.refresh_topology().await?.topology.clone());
    let mut is_down = false;
    if let Ok(nodes) = list_machine_nodes(&topology, machine) {
        is_down =
            !has_local_node(environment, machine) && !is_any_answering(environment, &nodes).await;
        environment.check_certificate(machine).await?;
        for role in [Role::Manager, Role::Server, Role::Store, Role::Gateway] {
            let has_other = topology.list_nodes(role).any(|node| !nodes.contains(&node));
            ensure!(has_other, "{name} has the last {}", role.get_name());
        }
        let remove = |topology: &mut Topology| {
            topology.machines.remove(&machine);
            topology.nodes.retain(|_, address| address.machine != machine);
            Ok(())
        };
        change_topology(environment, remove).await?;
    }
    let mut removed = Arc::unwrap_or_clone(list_removed_nodes(environment).await?);
    ensure!(removed.machines.contains_key(&machine), "the cluster has no {name}");
    // A patch removes servers from machines that stay, so `removed` has no address for them.
    removed.nodes.retain(|_, address| removed.machines.contains_key(&address.machine));
    let removed = Arc::new(removed);
    let stop_environment = environment.with_addresses(removed.clone()).with_timeout(STOP_TIMEOUT);
    let mut stop = MachineStop::new(&stop_environment, removed, Some(machine));
    stop.stop_nodes(|_| true).await?;
    // A machine that the leader has stopped cannot be told from one that has crashed meanwhile.
    let result = stop.finish().await;
    let result = if is_down { result } else { stop.check_reachable() };
    result.unwrap_or_else(|error| tracing::warn!("{name} is removed; {error}"));
    environment.revoke_certificates(machine).await
}

async fn is_any_answering(environment: &impl Environment, nodes: &[NodeId]) -> bool {
    let build_request =
        |request_id| Message::AdminRequest { request_id, request: AdminRequest::GetTopology };
    let environment = environment.with_timeout(STOP_TIMEOUT);
    environment.collect_replies(nodes.into(), build_request).await.values().any(Option::is_some)
}

/// Adds a machine on `host` with the roles of `machine`, unless an earlier call has.
pub async fn start_replacement(
    environment: &impl MembershipEnvironment,
    machine: MachineIndex,
    host: Option<&str>,
) -> Result<Replacement> {
    let placement = environment.refresh_topology().await?;
    let topology = environment.get_topology();
    let is_added = |record: &Replacement| {
        let successor = topology.machines.get(&record.successor);
        successor.is_some_and(|it| it.host == record.host.as_deref().unwrap_or(LOOPBACK_HOST))
    };
    let earlier = match environment.load_replacement(machine)?.filter(is_added) {
        Some(earlier) if earlier.host.as_deref() == host => return Ok(earlier),
        earlier => earlier,
    };
    let nodes = list_machine_nodes(&topology, machine)?.into_iter();
    let roles = Vec::from_iter(nodes.filter(|it| !placement.is_standby(*it)).map(|it| it.role));
    if let Some(Replacement { successor, .. }) = earlier
        && !has_ever_served(
            &environment.get_status().await?,
            &list_machine_nodes(&topology, successor)?,
        )
    {
        let name = format_machine(successor);
        tracing::warn!("removing {name}, a successor on another host that has not started");
        remove_machine(environment, successor).await?;
    }
    let removed = list_removed_nodes(environment).await?;
    let known = Topology::clone(&removed).union(&environment.get_topology());
    let successor = environment.choose_machine_index(&known);
    let mut replacement = Replacement { machine, successor, host: host.map(Into::into) };
    environment.save_replacement(machine, Some(&replacement))?;
    // A concurrent command may take the expected name.
    replacement.successor = environment.add_successor(machine, host, &roles).await?;
    environment.save_replacement(machine, Some(&replacement))?;
    Ok(replacement)
}

/// Returns whether one of `nodes` has reported to the leader, or holds a shard or replica.
fn has_ever_served(status: &ClusterStatus, nodes: &[NodeId]) -> bool {
    let mut reports = nodes.iter().filter_map(|node| status.nodes.get(node));
    let mut holders = status.placement.iter().flat_map(|placement| {
        let stores = placement.groups.iter().flat_map(|group| group.list_holders());
        stores.chain(placement.members.keys().copied())
    });
    reports.any(|it| it.is_up || it.store.is_some() || it.gateway.is_some())
        || holders.any(|node| nodes.contains(&node))
}

/// Waits until the successor is up, and removes the replaced machine.
pub async fn finish_replacement(
    environment: &impl MembershipEnvironment,
    Replacement { machine, successor, host }: Replacement,
) -> Result<()> {
    let new_nodes = list_machine_nodes(&environment.get_topology(), successor)?;
    environment.wait_for_new_nodes(&new_nodes, host.is_none()).await?;
    remove_machine(environment, machine).await?;
    environment.save_replacement(machine, None)
}
