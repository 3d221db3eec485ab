//! Runs a store, which also keeps its machine's `topology.json` current.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::sync::watch;
use tokio::task::spawn_local;
use worldcut_store::Store;

use super::NodeProcess;
use super::disk_id::CopyDetector;
use crate::runtime::{Driver, block_on};

/// A restore into the existing directory is detected if the copy is at least this much older.
const FILE_ID_PERIOD: Duration = Duration::from_secs(60);

impl NodeProcess {
    /// Runs `store`, and follows the topology of its placements.
    pub(super) fn run_store(&self, mut store: Store) -> Result<()> {
        let detector = CopyDetector::new(&self.cluster.get_data_directory(self.config.id));
        if detector.is_copy() {
            tracing::warn!("the store's files are copies, so they may be outdated");
            store.mark_as_copy();
        }
        let mut next_record_time = Instant::now();
        let (sender, receiver) = watch::channel(None);
        let follow_store = move |store: &mut Store| {
            if store.is_confirmed() && Instant::now() >= next_record_time {
                next_record_time = Instant::now() + FILE_ID_PERIOD;
                let detector = detector.clone();
                std::thread::spawn(move || {
                    detector.record_original().unwrap_or_else(|error| tracing::warn!("{error:#}"));
                });
            }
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
            Ok(spawn_local(driver.run(follow_store)).await?)
        })
    }
}
