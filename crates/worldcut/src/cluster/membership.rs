//! Adds and removes nodes, and moves objects, while the world runs.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tokio::time::{sleep, timeout};
use worldcut_client::protocol::ErrorCode;
use worldcut_client::{ActionResult, Client, ClientError, Outcome};
use worldcut_core::ids::{Epoch, NodeId, ObjectId, Role, ShardId};
use worldcut_core::manager::NodeAllocator;
use worldcut_core::names::join_names;
use worldcut_core::placement::Placement;
use worldcut_core::protocol::session::Principal;
use worldcut_core::protocol::trust::CertificateRole;
use worldcut_core::topology::{Machine, MachineIndex, NodeAddress, Topology};

use super::ports::PortAllocator;
use super::{Cluster, LOOPBACK_HOST, check_host, format_machine};
use crate::admin::AdminClient;

const POLL_PERIOD: Duration = Duration::from_millis(100);
const ACTION_TIMEOUT: Duration = Duration::from_secs(60);
/// How long the managers have to show that they still have a quorum.
const QUORUM_PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_MIGRATION_ATTEMPTS: usize = 16;

#[derive(Debug, thiserror::Error)]
#[error("a concurrent command or a restore ended the session; the action's outcome is {0:?}")]
struct SessionEnded(Outcome);

/// Returns whether `error` is what a concurrent command causes by acting as the same zone.
fn is_interruption(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(ClientError::Refused(refusal)) => refusal.code == ErrorCode::Replaced,
        _ => error.is::<SessionEnded>(),
    }
}

impl NodeAllocator for Cluster {
    fn add_node(
        &self,
        topology: &mut Topology,
        role: Role,
        machine: MachineIndex,
    ) -> io::Result<NodeId> {
        Ok(self.allocate_nodes(topology, machine, &[role]).map_err(io::Error::other)?[0])
    }

    fn allows_manager_beside(&self, store: NodeId) -> bool {
        self.credentials.get_reported_role(store) >= Some(CertificateRole::Manager)
    }
}

impl Cluster {
    /// Copies the managers' topology, which supersedes this directory's, into the directory.
    pub async fn refresh_topology(&self, admin: &AdminClient) -> Result<Arc<Placement>> {
        let placement = admin.get_status().await?.placement;
        let placement = placement.context("the world has not been created yet")?;
        self.save_topology(placement.topology.clone())?;
        Ok(placement)
    }

    /// Adds an empty server to `machine`. If that machine runs from this directory, it also starts
    /// the server and waits until it has joined.
    pub async fn add_server(&self, admin: &AdminClient, machine: MachineIndex) -> Result<NodeId> {
        self.refresh_topology(admin).await?;
        let is_local = self.list_nodes(Some(machine))?.iter().any(|node| self.is_local(*node));
        let add = |topology: &mut Topology| self.allocate_nodes(topology, machine, &[Role::Server]);
        let nodes = self.change_topology(admin, add).await?;
        if is_local {
            self.start_nodes(&nodes)?;
            self.wait_until_up(admin, &nodes).await?;
        }
        Ok(nodes[0])
    }

    /// Adds a machine with one node for each of `roles`. Without `host` it is simulated on
    /// loopback and started; otherwise the operator starts it.
    pub async fn add_machine(
        &self,
        admin: &AdminClient,
        host: Option<&str>,
        rack: Option<u32>,
        roles: &[Role],
    ) -> Result<MachineIndex> {
        ensure!(host.is_some() || self.is_on_loopback(), "a real machine needs --host");
        host.map_or(Ok(()), check_host)?;
        let add = |topology: &mut Topology| {
            let machine = self.choose_machine_index();
            let unused_rack = topology.machines.values().map(|machine| machine.rack + 1).max();
            let rack = rack.or(unused_rack).unwrap_or(0);
            topology
                .machines
                .insert(machine, Machine { host: host.unwrap_or(LOOPBACK_HOST).into(), rack });
            Ok((machine, self.allocate_nodes(topology, machine, roles)?))
        };
        let (machine, nodes) = self.change_topology(admin, add).await?;
        if host.is_none() {
            self.start_nodes(&nodes)?;
            self.wait_until_up(admin, &nodes).await?;
        }
        Ok(machine)
    }

    pub(super) fn choose_machine_index(&self) -> MachineIndex {
        self.get_topology().machines.keys().max().map_or(0, |last| last + 1)
    }

    /// Commits `edit` to the current topology. The leader adds standby managers by itself, so an
    /// edit that loses to another change is applied again.
    async fn change_topology<T>(
        &self,
        admin: &AdminClient,
        edit: impl Fn(&mut Topology) -> Result<T>,
    ) -> Result<T> {
        let mut old = self.refresh_topology(admin).await?.topology.clone();
        loop {
            let mut new = old.clone();
            let value = edit(Arc::make_mut(&mut new))?;
            let Err(error) = admin.set_topology(old.clone(), new.clone()).await else {
                self.save_topology(new)?;
                return Ok(value);
            };
            let current = match self.refresh_topology(admin).await {
                Ok(placement) if placement.topology != old => placement.topology.clone(),
                _ => return Err(error),
            };
            // The other change may have followed this one, and preceded a repeat of its request.
            let nodes = old.nodes.keys().chain(new.nodes.keys());
            let mut edited = nodes.filter(|node| old.nodes.get(node) != new.nodes.get(node));
            if edited.all(|node| current.nodes.get(node) == new.nodes.get(node)) {
                return Ok(value);
            }
            old = current;
        }
    }

    /// Adds to `topology` one node on `machine` for each of `roles`, with an unused name and ports.
    fn allocate_nodes(
        &self,
        topology: &mut Topology,
        machine: MachineIndex,
        roles: &[Role],
    ) -> Result<Vec<NodeId>> {
        let mut ports = PortAllocator::new(&self.directory);
        ports.exclude_topology(topology);
        let entry = topology.machines.get(&machine);
        let host =
            entry.with_context(|| format!("{} was removed", format_machine(machine)))?.host.clone();
        let mut nodes = Vec::new();
        for &role in roles {
            let next_index = topology.list_nodes(role).last().map_or(0, |last| last.index + 1);
            let mut node = NodeId::new(role, next_index);
            // The data directory of a removed node must not become that of a new one.
            while self.is_local(node) {
                node.index += 1;
            }
            let is_public = matches!(role, Role::Manager | Role::Gateway);
            let public_port = is_public.then(|| ports.allocate_port(&host)).transpose()?;
            let port = ports.allocate_port(&host)?;
            topology.nodes.insert(node, NodeAddress { machine, port, public_port });
            nodes.push(node);
        }
        Ok(nodes)
    }

    /// Waits until each of `nodes` has reported to the leader.
    pub async fn wait_until_up(&self, admin: &AdminClient, nodes: &[NodeId]) -> Result<()> {
        loop {
            self.processes.check_children()?;
            let status = admin.get_status().await?;
            if nodes.iter().all(|node| status.nodes.get(node).is_some_and(|node| node.is_up)) {
                return Ok(());
            }
            sleep(POLL_PERIOD).await;
        }
    }

    /// Moves every shard, replica and vote off `machine`, stops its nodes, and revokes its
    /// certificates. The data directories stay.
    pub async fn remove_machine(&self, admin: &AdminClient, machine: MachineIndex) -> Result<()> {
        self.refresh_topology(admin).await?;
        // This fails for an unknown machine.
        self.list_nodes(Some(machine))?;
        let remove = |topology: &mut Topology| {
            topology.machines.remove(&machine);
            let removed = topology.nodes.extract_if(.., |_, address| address.machine == machine);
            let nodes = Vec::from_iter(removed.map(|(node, _)| node));
            for role in [Role::Manager, Role::Server, Role::Store, Role::Gateway] {
                let (machine, role_name) = (format_machine(machine), role.get_name());
                ensure!(
                    topology.list_nodes(role).next().is_some(),
                    "{machine} has the last {role_name}"
                );
            }
            Ok(nodes)
        };
        self.warn_of_operator_certificate(admin, machine).await?;
        // This client keeps the old addresses, which it needs to stop the removed nodes.
        let old_admin = self.connect_admin().await?.with_timeout(QUORUM_PROBE_TIMEOUT);
        let nodes = self.change_topology(admin, remove).await?;
        let nodes = self.stop_everywhere(&old_admin, nodes).await?;
        if !nodes.is_empty() {
            tracing::warn!("removed, but not reachable and so not stopped: {}", join_names(nodes));
        }
        self.revoke_certificates(&format_machine(machine)).await
    }

    /// Migrates `object` to a shard of `server`, and returns a snapshot in which that is durable.
    pub async fn migrate_object(
        &self,
        admin: &AdminClient,
        object: ObjectId,
        server: NodeId,
    ) -> Result<Epoch> {
        let placement = self.refresh_topology(admin).await?;
        self.check_node_exists(server)?;
        let shards = placement.topology.map.list_shards();
        let shards = shards.filter(|shard| placement.shards[shard.to_index()].server == server);
        // In a split zone, the object could land in a cell on another server.
        let splits = admin.get_status().await?.split_zones;
        let is_whole = |shard: &ShardId| splits.iter().all(|zone| zone.split.zone != *shard);
        let shards: Vec<ShardId> = shards.filter(is_whole).collect();
        ensure!(!shards.is_empty(), "{server} has no whole zone to which an object can migrate");
        let shard = shards[rand::random_range(0..shards.len())];
        let action = json!({"kind": "migrate_object", "object": object, "shard": shard});
        // A migration is idempotent, so one that was interrupted can be repeated.
        let mut outcome = self.run_operator_action(action.clone()).await;
        for _ in 1..MAX_MIGRATION_ATTEMPTS {
            if outcome.as_ref().is_err_and(is_interruption) {
                outcome = self.run_operator_action(action.clone()).await;
            }
        }
        outcome.with_context(|| format!("cannot migrate object {object} to {server}"))
    }

    /// Runs `action` exactly once, and returns a snapshot in which it is durable.
    pub async fn run_operator_action(&self, action: serde_json::Value) -> Result<Epoch> {
        let outcome = timeout(ACTION_TIMEOUT, self.submit_operator_action(action)).await;
        outcome.unwrap_or_else(|_| {
            bail!("not durable after {ACTION_TIMEOUT:?}; it may still take effect")
        })
    }

    async fn submit_operator_action(&self, action: serde_json::Value) -> Result<Epoch> {
        // An actor has one connection at a time, so concurrent commands use different zones.
        let shard = rand::random_range(0..self.get_topology().map.get_shard_count()) as u16;
        let token = self.issue_token(ObjectId::from_zone(ShardId(shard)), Principal::Operator)?;
        let mut options = self.build_client_options(token)?;
        options.resubmit_lost = true;
        let client = Client::connect(options).await?;
        match client.submit(&action).await?.wait_for_outcome().await {
            Outcome::Durable(ActionResult { epoch, value, .. }) => Ok(value.map(|_| epoch)?),
            outcome @ (Outcome::Unknown | Outcome::Lost) => bail!(SessionEnded(outcome)),
            outcome => bail!("the action's outcome is {outcome:?}"),
        }
    }
}
