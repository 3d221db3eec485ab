//! Runs a store, which also keeps its machine's `topology.json` current.

use std::fs::File;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Instant;

use anyhow::Result;
use tokio::sync::watch;
use tokio::task::spawn_local;
use worldcut_store::Store;

use super::NodeProcess;
use super::disk_id::{CopyDetector, RenewalSchedule};
use crate::runtime::{Driver, block_on};

impl NodeProcess {
    /// Runs `store`, whose files are in `directory`, and follows the topology of its placements.
    pub(super) fn run_store(&self, mut store: Store, directory: File) -> Result<()> {
        let detector = CopyDetector::new(directory);
        if detector.is_copy() {
            tracing::warn!("the store's files are copies, so they may be outdated");
            store.mark_as_copy();
        } else if !detector.has_record() {
            store.mark_as_started_empty();
        }
        let (mut schedule, mut renewal) = (RenewalSchedule::default(), None);
        let (sender, receiver) = watch::channel(None);
        let follow_store = move |store: &mut Store| {
            // Two threads would write the same temporary file.
            if store.is_confirmed()
                && renewal.as_ref().is_none_or(JoinHandle::is_finished)
                && schedule.start_renewal(Instant::now(), store.get_complete_epoch())
            {
                let detector = detector.clone();
                renewal = Some(std::thread::spawn(move || {
                    detector.record_original().unwrap_or_else(|error| tracing::warn!("{error:#}"));
                }));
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
