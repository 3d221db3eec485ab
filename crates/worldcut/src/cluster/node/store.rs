//! Runs a store, which also keeps its machine's `topology.json` current.

use std::sync::Arc;

use anyhow::Result;
use tokio::sync::watch;
use tokio::task::spawn_local;
use worldcut_store::Store;

use super::NodeProcess;
use crate::runtime::{Driver, block_on};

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
            driver.set_disk_id(self.compute_disk_id()?);
            spawn_local(self.clone().follow_topology(receiver));
            Ok(spawn_local(driver.run(publish_topology)).await?)
        })
    }
}
