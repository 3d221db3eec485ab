//! Adds and removes nodes, and moves objects, while the world runs.

use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, io};

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tokio::time::sleep;
use worldcut_manager::NodeAllocator;
use worldcut_operations::membership::change_topology;
use worldcut_protocol::ids::{Epoch, NodeId, ObjectId, Role, ShardId};
use worldcut_protocol::names::join_names;
use worldcut_protocol::protocol::trust::CertificateRole;
use worldcut_protocol::topology::{Machine, MachineIndex, NodeAddress, Topology};

use super::ports::PortAllocator;
use super::{Cluster, CommandEnvironment, LOOPBACK_HOST, check_host, format_machine};
use crate::admin::AdminClient;

const POLL_PERIOD: Duration = Duration::from_millis(100);
const LOCAL_JOIN_TIMEOUT: Duration = Duration::from_mins(2);
const REMOTE_JOIN_TIMEOUT: Duration = Duration::from_hours(1);

impl NodeAllocator for Cluster {
    fn add_node(
        &self,
        topology: &mut Topology,
        role: Role,
        machine: MachineIndex,
    ) -> io::Result<NodeId> {
        Ok(self
            .get_membership()
            .allocate_nodes(topology, machine, &[role])
            .map_err(io::Error::other)?[0])
    }

    fn allows_manager_beside(&self, store: NodeId) -> bool {
        self.credentials.get_reported_role(store) >= Some(CertificateRole::Manager)
    }
}

/// Adds machines and servers to a running cluster, and moves objects to them.
#[derive(Clone, Copy)]
pub struct Membership<'a> {
    pub(super) cluster: &'a Cluster,
}

impl Membership<'_> {
    /// Adds an empty server to `machine`. If that machine runs from this directory, it also starts
    /// the server and waits until it has joined.
    pub async fn add_server(&self, admin: &AdminClient, machine: MachineIndex) -> Result<NodeId> {
        self.cluster.refresh_topology(admin).await?;
        // This fails for an unknown machine.
        self.cluster.list_nodes(Some(machine))?;
        let is_local = self.cluster.has_local_node(machine);
        let add = |topology: &mut Topology| self.allocate_nodes(topology, machine, &[Role::Server]);
        let nodes = change_topology(&CommandEnvironment::new(self.cluster, admin), add).await?;
        if is_local {
            let mut cluster = self.cluster.clone();
            if let Some(executable) = self.find_member_executable(admin, machine).await? {
                cluster = cluster.with_executable(executable);
            }
            cluster.start_nodes(&nodes)?;
            self.wait_until_up(admin, &nodes).await?;
        }
        Ok(nodes[0])
    }

    /// During a patch, returns the executable of a member on `machine`, since this command may have
    /// either build.
    async fn find_member_executable(
        &self,
        admin: &AdminClient,
        machine: MachineIndex,
    ) -> Result<Option<PathBuf>> {
        let placement = admin.get_status().await?.placement;
        let Some(placement) = placement.filter(|it| it.patch.is_some()) else { return Ok(None) };
        let nodes = self.cluster.list_nodes(Some(machine))?.into_iter();
        let mut members = nodes.filter(|node| placement.members.contains_key(node));
        Ok(members
            .find_map(|it| fs::read_link(self.cluster.directory.get_executable_link(it)).ok()))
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
        ensure!(host.is_some() || self.cluster.is_on_loopback(), "a real machine needs --host");
        host.map_or(Ok(()), check_host)?;
        let add = |topology: &mut Topology| {
            let machine = self.choose_machine_index(topology);
            let racks = topology.machines.values().map(|machine| machine.rack);
            let unused_rack = racks.filter_map(|rack| rack.checked_add(1)).max();
            let rack = rack.or(unused_rack).unwrap_or(0);
            topology
                .machines
                .insert(machine, Machine { host: host.unwrap_or(LOOPBACK_HOST).into(), rack });
            Ok((machine, self.allocate_nodes(topology, machine, roles)?))
        };
        let (machine, nodes) =
            change_topology(&CommandEnvironment::new(self.cluster, admin), add).await?;
        if host.is_none() {
            self.cluster.start_nodes(&nodes)?;
            self.wait_until_up(admin, &nodes).await?;
        }
        Ok(machine)
    }

    /// Assigns `machines` to `rack`. The leader then moves replicas and votes in the background.
    pub async fn set_rack(
        &self,
        admin: &AdminClient,
        machines: &[MachineIndex],
        rack: u32,
    ) -> Result<()> {
        let current = self.cluster.refresh_topology(admin).await?.topology.clone();
        if let Some(machine) = machines.iter().find(|it| !current.machines.contains_key(it)) {
            bail!("the cluster has no {}", format_machine(*machine));
        }
        let assign = |topology: &mut Topology| {
            let entries = topology.machines.iter_mut();
            entries.filter(|it| machines.contains(it.0)).for_each(|(_, it)| it.rack = rack);
            Ok(())
        };
        change_topology(&CommandEnvironment::new(self.cluster, admin), assign).await
    }

    /// Returns an index above those of `known`. A catalog that an earlier release or `manager recover`
    /// wrote may lack a removed machine, which this directory may have revoked, issued or run. The
    /// leader revokes the indexes that are skipped.
    pub(super) fn choose_machine_index(&self, known: &Topology) -> MachineIndex {
        let first = known.machines.keys().max().map_or(0, |last| last + 1);
        let revoked = self.cluster.credentials.get_trust().revoked_serials;
        let was_used = |index: &MachineIndex| {
            // A machine's store has the machine's index, unless a name has been reused before.
            let (name, store) = (format_machine(*index), NodeId::new(Role::Store, *index));
            revoked.contains_key(&name)
                || self.cluster.get_identity().has_issued_machine(&name)
                || self.cluster.is_local(store) && !known.nodes.contains_key(&store)
        };
        (first..).find(|index| !was_used(index)).expect("it is unbounded")
    }

    /// Adds to `topology` one node on `machine` for each of `roles`, with an unused name and ports.
    fn allocate_nodes(
        &self,
        topology: &mut Topology,
        machine: MachineIndex,
        roles: &[Role],
    ) -> Result<Vec<NodeId>> {
        let mut ports =
            PortAllocator::new(&self.cluster.directory, self.cluster.config.get_settings());
        ports.exclude_topology(topology);
        let entry = topology.machines.get(&machine);
        let host =
            entry.with_context(|| format!("{} was removed", format_machine(machine)))?.host.clone();
        let mut nodes = Vec::new();
        for &role in roles {
            let next_index = topology.list_nodes(role).last().map_or(0, |last| last.index + 1);
            let mut node = NodeId::new(role, next_index);
            // The data directory of a removed node must not become that of a new one.
            while self.cluster.is_local(node) {
                node.index += 1;
            }
            let public_port = ports.allocate_public_port(&host, role)?;
            let port = ports.allocate_port(&host)?;
            topology.nodes.insert(node, NodeAddress { machine, port, public_port });
            nodes.push(node);
        }
        Ok(nodes)
    }

    /// Waits until each of `nodes` has reported to the leader. Fails after a timeout, which is long
    /// for nodes that an operator starts on another host.
    pub async fn wait_until_up(&self, admin: &AdminClient, nodes: &[NodeId]) -> Result<()> {
        let start = Instant::now();
        loop {
            self.cluster.supervisors.check_started_nodes()?;
            let status = admin.get_status().await?;
            let is_down = |node: &&NodeId| !status.nodes.get(node).is_some_and(|node| node.is_up);
            let down = Vec::from_iter(nodes.iter().filter(is_down));
            if down.is_empty() {
                return Ok(());
            }
            let is_local = down.iter().all(|node| self.cluster.is_local(**node));
            let timeout = if is_local { LOCAL_JOIN_TIMEOUT } else { REMOTE_JOIN_TIMEOUT };
            ensure!(
                start.elapsed() < timeout,
                "{} did not report to the leader in {timeout:?}",
                join_names(down)
            );
            sleep(POLL_PERIOD).await;
        }
    }

    /// Migrates `object` to a shard of `server`, and returns a snapshot in which that is durable.
    pub async fn migrate_object(
        &self,
        admin: &AdminClient,
        object: ObjectId,
        server: NodeId,
    ) -> Result<Epoch> {
        let placement = self.cluster.refresh_topology(admin).await?;
        self.cluster.check_node_exists(server)?;
        let shards = placement.topology.map.list_shards();
        let shards = shards.filter(|shard| placement.shards[shard.to_index()].server == server);
        // In a split zone, the object could land in a cell on another server.
        let splits = admin.get_status().await?.split_zones;
        let is_whole = |shard: &ShardId| splits.iter().all(|zone| zone.split.zone != *shard);
        let shards: Vec<ShardId> = shards.filter(is_whole).collect();
        ensure!(!shards.is_empty(), "{server} has no whole zone to which an object can migrate");
        let shard = shards[rand::random_range(0..shards.len())];
        let action = json!({"kind": "migrate_object", "object": object, "shard": shard});
        let outcome = self.cluster.run_operator_action(action).await;
        outcome.with_context(|| format!("cannot migrate object {object} to {server}"))
    }
}
