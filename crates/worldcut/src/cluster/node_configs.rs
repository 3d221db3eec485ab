//! The configuration with which each node last started.
//!
//! Whether a configuration is valid depends on the executable. A patched one may record a last valid
//! version with which the running one could not restart a node.

use std::cmp::Reverse;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use worldcut_core::ids::NodeId;
use worldcut_core::topology::Topology;

use super::{Cluster, read_file, write_durably};
use crate::runtime::hash_executable;

#[derive(Serialize, Deserialize)]
struct NodeConfigRecord {
    executable_hash: u64,
    text: String,
}

fn get_record_path(directory: &Path, node: NodeId) -> PathBuf {
    directory.join(format!("run/{node}.config"))
}

/// Returns the texts of the nodes that this executable was the last to start, newest first.
pub(super) fn list_node_configs(directory: &Path, topology: &Topology) -> Vec<String> {
    let read_record = |node: &NodeId| {
        let path = get_record_path(directory, *node);
        let record: NodeConfigRecord = serde_json::from_str(&read_file(&path).ok()?).ok()?;
        let write_time = path.metadata().ok()?.modified().ok()?;
        (record.executable_hash == hash_executable().ok()?).then_some((write_time, record.text))
    };
    let mut records = Vec::from_iter(topology.nodes.keys().filter_map(read_record));
    records.sort_by_key(|(write_time, _)| Reverse(*write_time));
    records.into_iter().map(|(_, text)| text).collect()
}

impl Cluster {
    /// Records that this executable starts `node` with the current configuration.
    pub(super) fn record_node_config(&self, node: NodeId) -> Result<()> {
        let record =
            NodeConfigRecord { executable_hash: hash_executable()?, text: self.config.to_toml() };
        let (path, json) =
            (get_record_path(&self.directory, node), serde_json::to_string(&record)?);
        match read_file(&path).is_ok_and(|recorded| recorded == json) {
            true => Ok(()),
            false => write_durably(&path, &json),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::Config;

    #[test]
    fn the_records_of_other_executables_and_of_removed_nodes_are_ignored() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let config = Config::parse("[cluster]\nmachines = 1\nservers = 2\n")?;
        let cluster = Cluster::create(&directory, &config)?;
        let [current, removed] = ["server-0", "server-9"].map(|name| name.parse().unwrap());
        cluster.record_node_config(current)?;
        cluster.record_node_config(removed)?;
        let list_texts = || list_node_configs(directory.path(), &cluster.get_topology());
        assert_eq!(list_texts(), [config.to_toml()]);
        let record =
            NodeConfigRecord { executable_hash: !hash_executable()?, text: config.to_toml() };
        std::fs::write(get_record_path(directory.path(), current), serde_json::to_vec(&record)?)?;
        assert!(list_texts().is_empty());
        Ok(())
    }
}
