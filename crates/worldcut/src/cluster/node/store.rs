//! Runs a store, which also keeps its machine's `topology.json` current.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use tokio::sync::watch;
use tokio::task::{spawn_blocking, spawn_local};
use worldcut_protocol::codec;
use worldcut_protocol::topology::Topology;
use worldcut_store::Store;
use xxhash_rust::xxh3::xxh3_64;

use super::NodeProcess;
use crate::admin::AdminClient;
use crate::cluster::TOPOLOGY_FILE;
use crate::cluster::lifecycle::draw_delay;
use crate::cluster::topology_file::StoredTopology;
use crate::cluster::topology_sync::{load_topology, merge_topology};
use crate::runtime::{Driver, block_on};

const RETRY_DELAY: Duration = Duration::from_secs(5);

/// Hashes the inode and the creation time of `path`. A reboot can change the number of its device.
fn compute_disk_id(path: &Path) -> Result<u64> {
    let metadata = path.metadata().with_context(|| format!("cannot stat {}", path.display()))?;
    let created = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(xxh3_64(&codec::encode(&(metadata.ino(), created))))
}

impl NodeProcess {
    /// Runs `store`, which updates the file because every machine has one.
    pub(super) fn run_store(&self, store: Store) -> Result<()> {
        let (sender, receiver) = watch::channel(None);
        let publish_topology = move |store: &mut Store| {
            let topology = store.get_topology();
            if topology.map(Arc::as_ptr) != sender.borrow().as_ref().map(Arc::as_ptr) {
                sender.send_replace(topology.cloned());
            }
        };
        block_on(async {
            let mut driver =
                Driver::bind(store, &self.config, &self.cluster.credentials, &self.hooks).await?;
            driver.set_disk_id(compute_disk_id(&self.cluster.get_data_directory(self.config.id))?);
            spawn_local(self.clone().follow_topology(receiver));
            Ok(spawn_local(driver.run(publish_topology)).await?)
        })
    }

    async fn follow_topology(self, mut receiver: watch::Receiver<Option<Arc<Topology>>>) {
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
                tokio::time::sleep(draw_delay(self.cluster.compute_poll_period())).await;
            }
            let addresses = Arc::new(merge_topology(&old, &announced).topology);
            let status =
                AdminClient::new(addresses, &self.cluster.credentials).get_status().await?;
            announced = status.placement.context("the leader has no placement")?.topology.clone();
            let new =
                StoredTopology { topology: Topology::clone(&announced), has_new_hosts: false };
            let cluster = self.cluster.clone();
            let replace_old = move |stored| Ok(if stored == old { new } else { stored });
            spawn_blocking(move || cluster.edit_topology(replace_old)).await??;
        }
    }
}
