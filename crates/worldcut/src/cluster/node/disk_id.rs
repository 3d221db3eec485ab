//! Identifies the data directory of a store or a manager, so that a backup can detect a clone.

use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use worldcut_protocol::codec;
use xxhash_rust::xxh3::xxh3_64;

use super::NodeProcess;

impl NodeProcess {
    /// Hashes the inode and the creation time of the node's data directory. A reboot can change the
    /// number of its device.
    pub(super) fn compute_disk_id(&self) -> Result<u64> {
        let path = self.cluster.get_data_directory(self.config.id);
        let metadata =
            path.metadata().with_context(|| format!("cannot stat {}", path.display()))?;
        let created = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Ok(xxh3_64(&codec::encode(&(metadata.ino(), created))))
    }
}
