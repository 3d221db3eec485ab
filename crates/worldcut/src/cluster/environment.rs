//! Gives the procedures of [`worldcut_operations`] a real clock, network and cluster directory.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use worldcut_operations::Environment;
use worldcut_operations::membership::{MembershipEnvironment, Replacement};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::node::Time;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, ClusterStatus, ClusterSummary};
use worldcut_protocol::topology::{MachineIndex, Topology};

use super::{Cluster, format_machine, is_present, read_file, remove_if_present, write_durably};
use crate::admin::AdminClient;

pub(crate) struct CommandEnvironment<'a> {
    pub(super) cluster: &'a Cluster,
    pub(super) admin: AdminClient,
    start: Instant,
}

impl<'a> CommandEnvironment<'a> {
    pub(crate) fn new(cluster: &'a Cluster, admin: &AdminClient) -> Self {
        Self { cluster, admin: admin.clone(), start: Instant::now() }
    }

    fn get_replacement_path(&self, machine: MachineIndex) -> PathBuf {
        self.cluster.directory.join(format!("run/{}.replacing", format_machine(machine)))
    }
}

impl Environment for CommandEnvironment<'_> {
    fn get_time(&self) -> Time {
        self.start.elapsed()
    }

    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }

    fn with_timeout(&self, timeout: Duration) -> Self {
        Self { admin: self.admin.with_timeout(timeout), ..*self }
    }

    fn with_step_timeout(&self, timeout: Duration) -> Self {
        Self { admin: self.admin.with_step_timeout(timeout), ..*self }
    }

    fn with_addresses(&self, topology: Arc<Topology>) -> Self {
        Self { admin: AdminClient::new(topology, &self.cluster.credentials), ..*self }
    }

    async fn get_status(&self) -> Result<ClusterStatus> {
        self.admin.get_status().await
    }

    async fn get_summary(&self) -> Result<ClusterSummary> {
        self.admin.get_summary().await
    }

    async fn refresh_topology(&self) -> Result<Arc<Placement>> {
        self.cluster.refresh_topology(&self.admin).await
    }

    fn get_topology(&self) -> Arc<Topology> {
        self.cluster.get_topology()
    }

    async fn send_request(&self, request: AdminRequest) -> Result<AdminReply> {
        self.admin.send_unless_blocked(request).await
    }

    async fn collect_replies(
        &self,
        nodes: Vec<NodeId>,
        build_message: impl FnOnce(u64) -> Message,
    ) -> BTreeMap<NodeId, Option<AdminReply>> {
        self.admin.collect_replies(nodes, build_message).await
    }

    fn is_local(&self, node: NodeId) -> Result<bool> {
        self.cluster.can_signal(node)
    }

    async fn stop_local_nodes(&self, topology: &Topology, nodes: &[NodeId]) -> Result<()> {
        self.cluster.supervisors.stop_nodes(topology, nodes)
    }

    async fn stop_local_machines(&self, machine: Option<MachineIndex>) -> Result<()> {
        self.cluster.stop_local_machines(machine)
    }
}

impl MembershipEnvironment for CommandEnvironment<'_> {
    async fn set_topology(&self, expected: Arc<Topology>, new: Arc<Topology>) -> Result<()> {
        self.admin.set_topology(expected, new).await
    }

    fn choose_machine_index(&self, known: &Topology) -> MachineIndex {
        self.cluster.get_membership().choose_machine_index(known)
    }

    async fn add_successor(
        &self,
        machine: MachineIndex,
        host: Option<&str>,
        roles: &[Role],
    ) -> Result<MachineIndex> {
        let rack = self.get_topology().machines.get(&machine).map(|machine| machine.rack);
        self.cluster.get_membership().add_machine(&self.admin, host, rack, roles).await
    }

    async fn wait_for_new_nodes(&self, nodes: &[NodeId], are_local: bool) -> Result<()> {
        if are_local {
            self.cluster.start_nodes(nodes)?;
        }
        self.cluster.get_membership().wait_until_up(&self.admin, nodes).await
    }

    async fn check_certificate(&self, machine: MachineIndex) -> Result<()> {
        self.cluster.get_certificates().warn_of_operator_certificate(&self.admin, machine).await
    }

    async fn revoke_certificates(&self, machine: MachineIndex) -> Result<()> {
        self.cluster.get_certificates().revoke_certificates(&format_machine(machine)).await
    }

    fn load_replacement(&self, machine: MachineIndex) -> Result<Option<Replacement>> {
        let path = self.get_replacement_path(machine);
        is_present(&path)?.then(|| Ok(serde_json::from_str(&read_file(&path)?)?)).transpose()
    }

    fn save_replacement(&self, machine: MachineIndex, record: Option<&Replacement>) -> Result<()> {
        let path = self.get_replacement_path(machine);
        match record {
            Some(record) => write_durably(&path, &serde_json::to_string(record)?),
            None => remove_if_present(&path),
        }
    }
}
