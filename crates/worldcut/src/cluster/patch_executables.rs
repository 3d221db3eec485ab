//! Lets `up` start the servers from the other executable of a live patch.
//!
//! After a reboot, the service manager may run the old build although the patch is active, or the new
//! one although it is not. The leader refuses servers with other types than the world's.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Result};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::admin::ClusterStatus;

use super::directory::ClusterDirectory;
use super::{Cluster, is_present, read_file, write_durably};
use crate::admin::AdminClient;
use crate::runtime::hash_file;

const RECORD_FILE: &str = "run/patch-executables.json";

/// The executables of the last live patch that was prepared from a directory, the new one first.
pub(crate) struct PatchExecutables<'a> {
    cluster: &'a Cluster,
    /// Each path with the hash of its file.
    candidates: Vec<(PathBuf, u64)>,
    /// The hashes of the executables whose servers the leader has refused.
    refused_builds: BTreeSet<u64>,
    /// The hash of the executable of each refused server's current process.
    started_builds: BTreeMap<NodeId, u64>,
}

impl<'a> PatchExecutables<'a> {
    /// Records this command's executable, and those of the local servers.
    pub(super) fn write_record(cluster: &Cluster) -> Result<()> {
        let mut paths = vec![cluster.supervisors.get_executable()];
        for server in cluster.get_topology().list_nodes(Role::Server) {
            let path = std::fs::read_link(cluster.directory.get_executable_link(server)).ok();
            paths.extend(path.filter(|path| !paths.contains(path)));
        }
        write_durably(&cluster.directory.join(RECORD_FILE), &serde_json::to_string(&paths)?)
    }

    /// Restarts each of `nodes` that the leader refuses for its types, from a recorded executable
    /// that it has not refused yet. Never returns.
    pub(crate) async fn replace_refused_servers<T>(
        cluster: &'a Cluster,
        admin: &AdminClient,
        nodes: &[NodeId],
    ) -> T {
        let paths = read_record(&cluster.directory).inspect_err(|it| tracing::warn!("{it:#}"));
        let add_hash = |path: PathBuf| hash_file(&path).ok().map(|hash| (path, hash));
        let candidates = paths.unwrap_or_default().into_iter().filter_map(add_hash).collect();
        let (refused_builds, started_builds) = Default::default();
        let mut executables = Self { cluster, candidates, refused_builds, started_builds };
        while !executables.candidates.is_empty() {
            tokio::time::sleep(2 * cluster.get_startup().compute_poll_period()).await;
            let Ok(status) = admin.get_status().await else { continue };
            for &node in nodes {
                let result = executables.replace_if_refused(&status, node);
                result.unwrap_or_else(|error| tracing::warn!("{error:#}"));
            }
        }
        std::future::pending().await
    }

    fn replace_if_refused(&mut self, status: &ClusterStatus, server: NodeId) -> Result<()> {
        let refused = status.nodes.get(&server).filter(|node| node.has_other_types);
        let Some(refused_build) = refused.and_then(|node| node.build) else { return Ok(()) };
        let link = self.cluster.directory.get_executable_link(server);
        let running_build = match self.started_builds.get(&server) {
            Some(build) => *build,
            None => *self.started_builds.entry(server).or_insert(hash_file(&link)?),
        };
        // The status may be about an earlier process.
        if running_build != refused_build {
            return Ok(());
        }
        self.refused_builds.insert(refused_build);
        let mut candidates = self.candidates.iter();
        let Some((path, build)) = candidates.find(|it| !self.refused_builds.contains(&it.1)) else {
            return Ok(());
        };
        eprintln!(
            "note: {server} has other types than the world, so it restarts from {}",
            path.display()
        );
        self.started_builds.insert(server, *build);
        self.cluster.stop_nodes(&[server])?;
        self.cluster.clone().with_executable(path).start_node(server)
    }
}

fn read_record(directory: &ClusterDirectory) -> Result<Vec<PathBuf>> {
    let path = directory.join(RECORD_FILE);
    if !is_present(&path)? {
        return Ok(Vec::new());
    }
    serde_json::from_str(&read_file(&path)?).with_context(|| format!("invalid {}", path.display()))
}
