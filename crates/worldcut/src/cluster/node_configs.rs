//! The configuration with which each node last started.
//!
//! Whether a configuration is valid depends on the executable. A patched one may record a last valid
//! version with which the running one could not restart a node.

use std::cmp::Reverse;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::topology::Topology;

use super::directory::ClusterDirectory;
use super::supervisor::get_supervisor_name;
use super::{Config, is_present, read_file, remove_if_present, write_durably};
use crate::runtime::hash_executable;

#[derive(Serialize, Deserialize)]
struct NodeConfigRecord {
    executable_hash: u64,
    text: String,
}

fn get_record_path(directory: &Path, node: NodeId) -> PathBuf {
    directory.join(format!("run/{node}.config"))
}

/// Removes the record of a `node` that has been stopped. A failing disk must not fail the stop.
pub(super) fn remove_node_config(directory: &Path, node: NodeId) {
    remove_if_present(&get_record_path(directory, node))
        .unwrap_or_else(|it| tracing::warn!("{it:#}"));
}

/// Returns whether `node` runs, or a supervisor is about to restart it.
fn is_in_service(directory: &ClusterDirectory, topology: &Topology, node: NodeId) -> bool {
    let supervisors = [topology.get_machine(node), None].map(get_supervisor_name);
    let mut names = supervisors.into_iter().chain([node.to_string()]);
    names.any(|name| directory.get_lock(name).is_held().unwrap_or(false))
}

/// Returns the texts with which this executable's nodes run, or ran until a crash, newest first.
///
/// The world may have run with other values since a node was stopped, or since a crash after which
/// another node has started with another text. The records of such nodes are omitted.
pub(super) fn list_node_configs(directory: &Path, topology: &Topology) -> Vec<String> {
    let directory = ClusterDirectory(directory.into());
    let read_record = |node: &NodeId| {
        let path = get_record_path(&directory, *node);
        let record: NodeConfigRecord = serde_json::from_str(&read_file(&path).ok()?).ok()?;
        Some((path.metadata().ok()?.modified().ok()?, *node, record))
    };
    let mut records = Vec::from_iter(topology.nodes.keys().filter_map(read_record));
    records.sort_by_key(|(write_time, ..)| Reverse(*write_time));
    let newest_text = records.first().map(|(.., record)| record.text.clone());
    records.retain(|(_, node, record)| {
        // A node without a lock file is not local, so a stop does not remove its record.
        is_present(&directory.get_lock(node).0).unwrap_or(false)
            && hash_executable().is_ok_and(|hash| hash == record.executable_hash)
            && (newest_text.as_ref() == Some(&record.text)
                || is_in_service(&directory, topology, *node))
    });
    records.into_iter().map(|(.., record)| record.text).collect()
}

/// Records that this executable starts `node` with `config`.
pub(super) fn record_node_config(directory: &Path, node: NodeId, config: &Config) -> Result<()> {
    let record = NodeConfigRecord { executable_hash: hash_executable()?, text: config.to_toml() };
    let (path, json) = (get_record_path(directory, node), serde_json::to_string(&record)?);
    match read_file(&path).is_ok_and(|recorded| recorded == json) {
        true => Ok(()),
        false => write_durably(&path, &json),
    }
}

/// Leaves the files of a `node` that has started and crashed.
#[cfg(test)]
pub(super) fn simulate_node_start(cluster: &super::Cluster, node: NodeId) -> Result<()> {
    std::fs::write(&cluster.directory.get_lock(node).0, "")?;
    record_node_config(&cluster.directory, node, &cluster.config)
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::time::SystemTime;

    use super::*;
    use crate::cluster::Cluster;

    #[test]
    fn the_records_of_other_executables_and_of_removed_nodes_are_ignored() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let config = Config::parse("[cluster]\nmachines = 1\nservers = 2\n")?;
        let cluster = Cluster::create(&directory, &config)?;
        let [current, removed] = ["server-0", "server-9"].map(|name| name.parse().unwrap());
        simulate_node_start(&cluster, current)?;
        simulate_node_start(&cluster, removed)?;
        let list_texts = || list_node_configs(directory.path(), &cluster.get_topology());
        assert_eq!(list_texts(), [config.to_toml()]);
        let record =
            NodeConfigRecord { executable_hash: !hash_executable()?, text: config.to_toml() };
        fs::write(get_record_path(directory.path(), current), serde_json::to_vec(&record)?)?;
        assert!(list_texts().is_empty());
        Ok(())
    }

    #[test]
    fn the_record_of_a_crashed_node_ends_when_another_node_starts_with_another_text() -> Result<()>
    {
        let directory = tempfile::tempdir()?;
        let config = Config::parse("[cluster]\nmachines = 1\nservers = 2\n")?;
        let cluster = Cluster::create(&directory, &config)?;
        let [crashed, patched] = ["server-0", "server-1"].map(|name| name.parse().unwrap());
        simulate_node_start(&cluster, crashed)?;
        File::open(get_record_path(directory.path(), crashed))?
            .set_modified(SystemTime::UNIX_EPOCH)?;
        let list_texts = || list_node_configs(directory.path(), &cluster.get_topology());
        assert_eq!(list_texts(), [config.to_toml()]);
        let record =
            NodeConfigRecord { executable_hash: !hash_executable()?, text: "seed = 2".into() };
        fs::write(get_record_path(directory.path(), patched), serde_json::to_vec(&record)?)?;
        assert!(list_texts().is_empty());
        Ok(())
    }
}
