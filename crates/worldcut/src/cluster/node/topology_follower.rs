//! Keeps a machine's `topology.json` current. Its store does that, or else its gateway.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::seq::IteratorRandom;
use tokio::sync::watch;
use tokio::task::{spawn_blocking, spawn_local};
use worldcut_protocol::ids::Role;
use worldcut_protocol::protocol::admin::AdminReply;
use worldcut_protocol::topology::Topology;

use super::NodeProcess;
use crate::admin::AdminClient;
use crate::cluster::TOPOLOGY_FILE;
use crate::cluster::lifecycle::draw_delay;
use crate::cluster::topology_file::StoredTopology;
use crate::cluster::topology_sync::{load_topology, merge_topology};
use crate::runtime::block_on;

const RETRY_DELAY: Duration = Duration::from_secs(5);
const POLL_PERIOD: Duration = Duration::from_secs(2);

impl NodeProcess {
    /// If this node's machine has no store, starts a thread that polls the managers for the topology.
    pub(super) fn spawn_topology_poller(&self) -> Result<()> {
        let (process, topology) = (self.clone(), &self.config.topology);
        let neighbors = self.cluster.list_nodes(topology.get_machine(self.config.id))?;
        if neighbors.iter().all(|node| node.role != Role::Store) {
            std::thread::Builder::new()
                .name("topology".into())
                .spawn(|| block_on(process.poll_topology()))?;
        }
        Ok(())
    }

    async fn poll_topology(self) {
        let (sender, receiver) = watch::channel(None);
        spawn_local(self.clone().follow_topology(receiver));
        loop {
            tokio::time::sleep(POLL_PERIOD.max(self.cluster.get_startup().compute_poll_period()))
                .await;
            self.cluster.reload_topology().unwrap_or_else(|error| tracing::warn!("{error:#}"));
            let topology = self.cluster.get_topology();
            let manager = topology.list_nodes(Role::Manager).choose(&mut rand::rng());
            let admin =
                AdminClient::new(topology, &self.cluster.credentials).with_timeout(POLL_PERIOD);
            if let Some((_, Some(AdminReply::Topology(announced)))) =
                admin.probe_nodes(Vec::from_iter(manager)).await.pop_first()
            {
                sender.send_replace(Some(announced));
            }
        }
    }

    pub(super) async fn follow_topology(
        self,
        mut receiver: watch::Receiver<Option<Arc<Topology>>>,
    ) {
        while receiver.changed().await.is_ok() {
            let Some(topology) = receiver.borrow_and_update().clone() else { continue };
            if let Err(error) = self.synchronize_topology(topology).await {
                tracing::warn!("cannot update {TOPOLOGY_FILE}: {error:#}");
                tokio::time::sleep(RETRY_DELAY).await;
                receiver.mark_changed();
            }
        }
    }

    /// A command may have written a newer topology than the `announced` one. So this writes what the
    /// leader reports after the file was read, and only if the file has not changed since. A leader
    /// has committed its own new hosts, so they replace any others that the file has.
    async fn synchronize_topology(&self, mut announced: Arc<Topology>) -> Result<()> {
        loop {
            let directory = self.cluster.directory.clone();
            let old = spawn_blocking(move || load_topology(&directory)).await??;
            if !old.has_new_hosts && old.topology == *announced {
                return Ok(());
            }
            // Every store has the same announcement. Only a machine whose nodes change cannot wait.
            let id = self.config.id;
            if old.topology.list_host_nodes(id).eq(announced.list_host_nodes(id)) {
                tokio::time::sleep(draw_delay(self.cluster.get_startup().compute_poll_period()))
                    .await;
            }
            let addresses = Arc::new(merge_topology(&old, &announced).topology);
            let summary =
                AdminClient::new(addresses, &self.cluster.credentials).get_summary().await?;
            announced = summary.placement.context("the leader has no placement")?.topology.clone();
            let new =
                StoredTopology { topology: Topology::clone(&announced), has_new_hosts: false };
            let cluster = self.cluster.clone();
            let replace_old = move |stored| Ok(if stored == old { new } else { stored });
            spawn_blocking(move || cluster.edit_topology(replace_old)).await??;
        }
    }
}
