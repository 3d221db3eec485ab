//! Runs a store, which also keeps its machine's `topology.json` current.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use tokio::sync::watch;
use tokio::task::spawn_local;
use worldcut_protocol::codec;
use worldcut_store::Store;
use xxhash_rust::xxh3::xxh3_64;

use super::NodeProcess;
use crate::runtime::{Driver, block_on};

/// Hashes the inode and the creation time of `path`. A reboot can change the number of its device.
fn compute_disk_id(path: &Path) -> Result<u64> {
    let metadata = path.metadata().with_context(|| format!("cannot stat {}", path.display()))?;
    let created = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(xxh3_64(&codec::encode(&(metadata.ino(), created))))
}

impl NodeProcess {
    /// Runs `store`, and follows the topology of its placements.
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
}
