//! Runs the procedure of `manager recover` on a cluster directory.

use std::time::{Duration, Instant};

use anyhow::Result;
use worldcut_manager::procedure::{Environment, NodeState, Procedure};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::admin::{AdminReply, ClusterStatus, RecoveryChoice};

use super::{Cluster, Operations};
use crate::admin::AdminClient;

impl Operations<'_> {
    /// Restarts the local ones of `survivors` as the only voters, after the quorum is lost for good.
    /// By default they are the running local managers. Without a `choice`, it changes nothing
    /// unless the stores prove that no durable action would be lost.
    pub async fn recover_managers(
        &self,
        admin: &AdminClient,
        survivors: &[NodeId],
        choice: Option<RecoveryChoice>,
    ) -> Result<()> {
        let (topology, settings) =
            (self.cluster.get_topology(), self.cluster.config.get_settings());
        let (poller, start) = (self.cluster.connect_admin().await?, Instant::now());
        let mut environment = DirectoryEnvironment { cluster: self.cluster, admin, poller, start };
        Procedure { topology, settings, survivors, choice }.run(&mut environment).await
    }
}

struct DirectoryEnvironment<'a> {
    cluster: &'a Cluster,
    admin: &'a AdminClient,
    /// `admin` adopts the topology of a status, and an outdated leader's may lack some stores.
    poller: AdminClient,
    start: Instant,
}

impl Environment for DirectoryEnvironment<'_> {
    type Error = anyhow::Error;

    fn get_time(&self) -> Time {
        self.start.elapsed()
    }

    async fn sleep(&mut self, duration: Duration) -> Result<()> {
        tokio::time::sleep(duration).await;
        Ok(())
    }

    async fn get_status(&mut self, timeout: Duration) -> Result<Option<ClusterStatus>> {
        Ok(self.admin.with_timeout(timeout).get_status().await.ok())
    }

    async fn poll_nodes(&mut self, nodes: &[NodeId]) -> Result<Vec<(NodeId, AdminReply)>> {
        Ok(self.poller.poll_nodes(nodes).await)
    }

    fn get_node_state(&self, node: NodeId) -> Result<NodeState> {
        Ok(match self.cluster.get_pid(node)? {
            None if !self.cluster.is_local(node) => NodeState::Remote,
            None => NodeState::Stopped,
            Some(_) => NodeState::Running,
        })
    }

    fn has_foreign_data(&self, node: NodeId) -> Result<bool> {
        self.cluster.get_identity().has_foreign_data(node)
    }

    async fn force_quorum(
        &mut self,
        local_survivors: &[NodeId],
        survivors: &[NodeId],
    ) -> Result<()> {
        self.cluster.stop_nodes(&self.cluster.list_role(Role::Manager))?;
        self.cluster.start_forced_managers(local_survivors, survivors)
    }

    async fn send_choice(&mut self, choice: RecoveryChoice) -> Result<()> {
        self.admin.finish_recovery(choice).await
    }
}
