//! Records the version of the engine that last ran each store, so that `up` recognizes an upgrade.

use std::fs;
use std::path::PathBuf;

use worldcut_protocol::archive::FORMAT_VERSION;
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::protocol::PROTOCOL_VERSION;

use super::directory::ClusterDirectory;

/// Every release that changes a stored format changes one of these numbers.
pub(super) fn format_engine_version() -> String {
    format!("protocol {PROTOCOL_VERSION}, archive {FORMAT_VERSION}\n")
}

impl ClusterDirectory {
    pub(crate) fn has_run_this_engine(&self, store: NodeId) -> bool {
        let recorded = fs::read_to_string(self.get_engine_version_path(store));
        recorded.is_ok_and(|version| version == format_engine_version())
    }

    /// A failure only makes the next `up` check the store's files again.
    pub(super) fn record_engine_version(&self, store: NodeId) {
        if !self.has_run_this_engine(store) {
            _ = fs::write(self.get_engine_version_path(store), format_engine_version());
        }
    }

    fn get_engine_version_path(&self, store: NodeId) -> PathBuf {
        self.join(format!("run/{store}.engine"))
    }
}
