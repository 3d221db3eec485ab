//! The archive files that faults have removed. Each damages its store only until that has repaired
//! it, and has removed its sync marker.

use std::collections::{BTreeMap, BTreeSet};

use worldcut_protocol::disk::Disk;
use worldcut_protocol::ids::NodeId;

use crate::cluster::Cluster;

#[derive(Default)]
pub(crate) struct LostFiles(BTreeSet<(NodeId, String)>);

impl LostFiles {
    pub fn add_file(&mut self, store: NodeId, name: String) {
        self.0.insert((store, name));
    }

    /// Returns the name of a removed file that `store` would miss at a restart.
    pub fn find_unrepaired_file(&self, store: NodeId, cluster: &Cluster) -> Option<&String> {
        let mut names = self.0.iter().filter(|(node, _)| *node == store).map(|(_, name)| name);
        names.find(|name| {
            let files = cluster.get_disk(store).list_files().expect("no fault fails a listing");
            let lengths = BTreeMap::from_iter(files);
            !lengths.contains_key(*name) && lengths.get(&format!("{name}.synced")) > Some(&0)
        })
    }
}
