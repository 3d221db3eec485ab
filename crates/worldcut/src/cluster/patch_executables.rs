//! Lets `up` start the servers from the other executable of a live patch.
//!
//! After a reboot, the service manager may run the old build although the patch is active, or the new
//! one although it is not. The leader refuses servers with other types than the world's, or with
//! the replaced build.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::admin::{ClusterState, ClusterStatus};
use worldcut_protocol::topology::MachineIndex;

use super::directory::ClusterDirectory;
use super::engine_version::format_engine_version;
use super::{Cluster, Readiness, is_present, read_file, remove_if_present, write_durably};
use crate::runtime::hash_file;

const RECORD_FILE: &str = "run/patch-executables.json";
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// A live patch cannot change the engine, so all `paths` have the same one.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Record {
    Current {
        engine: String,
        paths: Vec<PathBuf>,
    },
    /// Written by an earlier engine.
    Legacy(Vec<PathBuf>),
}

/// The executables of the last live patch that was prepared from a directory, the new one last.
pub(crate) struct PatchExecutables<'a> {
    cluster: &'a Cluster,
    servers: Vec<NodeId>,
    /// Each path with the hash of its file.
    candidates: Vec<(PathBuf, u64)>,
    /// The hashes of the executables whose servers the leader has refused.
    refused_builds: BTreeSet<u64>,
    /// The hash of the executable of each refused server's current process.
    started_builds: BTreeMap<NodeId, u64>,
}

impl<'a> PatchExecutables<'a> {
    /// Records the executables of the local servers, and then this command's. If they have the same
    /// types, `up` takes the first, since the patch may never be activated.
    pub(super) fn write_record(cluster: &Cluster) -> Result<()> {
        let (mut paths, new_path) = (Vec::new(), cluster.supervisors.get_executable());
        for server in cluster.get_topology().list_nodes(Role::Server) {
            let path = std::fs::read_link(cluster.directory.get_executable_link(server)).ok();
            paths.extend(path.filter(|path| *path != new_path && !paths.contains(path)));
        }
        paths.push(new_path);
        let record = Record::Current { engine: format_engine_version(), paths };
        write_durably(&cluster.directory.join(RECORD_FILE), &serde_json::to_string(&record)?)
    }

    /// Updates an existing record after `machine restart` has replaced executables.
    pub(super) fn refresh_record(cluster: &Cluster) -> Result<()> {
        match is_present(&cluster.directory.join(RECORD_FILE))? {
            true => Self::write_record(cluster),
            false => Ok(()),
        }
    }

    /// Returns whether the directory has a record of this engine.
    pub(crate) fn has_record(cluster: &Cluster) -> bool {
        read_record(&cluster.directory).is_ok_and(|paths| !paths.is_empty())
    }

    /// Replaces the refused servers of `machine`, or of all machines, until the world runs on each local
    /// server that has a usable executable. For a start that no command waits for.
    pub(crate) async fn watch_servers(
        cluster: &'a Cluster,
        machine: Option<MachineIndex>,
    ) -> Result<()> {
        let (admin, startup) = (cluster.connect_admin().await?, cluster.get_startup());
        let mut executables = Self::load(cluster, cluster.list_nodes(machine)?);
        loop {
            let restart_nodes = |status: &_| executables.replace_refused_servers(status);
            match startup
                .wait_for_readiness(&admin, startup.compute_poll_period(), restart_nodes)
                .await
            {
                Ok(Readiness::Running(_)) => return Ok(()),
                Ok(Readiness::Blocked { .. }) => {}
                Err(error) => tracing::warn!("{error:#}"),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Reads the record for the servers among `nodes`. An invalid record counts as empty.
    pub(crate) fn load(cluster: &'a Cluster, mut nodes: Vec<NodeId>) -> Self {
        let paths = read_record(&cluster.directory).inspect_err(|it| tracing::warn!("{it:#}"));
        let add_hash = |path: PathBuf| hash_file(&path).ok().map(|hash| (path, hash));
        let candidates = paths.unwrap_or_default().into_iter().filter_map(add_hash).collect();
        let (refused_builds, started_builds) = Default::default();
        nodes.retain(|node| node.role == Role::Server);
        Self { cluster, servers: nodes, candidates, refused_builds, started_builds }
    }

    /// Restarts each server that the leader refuses for its types, from a recorded executable that
    /// it has not refused yet. Returns whether it has restarted any.
    pub(crate) fn replace_refused_servers(&mut self, status: &ClusterStatus) -> bool {
        if self.candidates.is_empty() {
            return false;
        }
        let mut results = Vec::new();
        for server in self.servers.clone() {
            results.push(self.replace_if_refused(status, server));
        }
        results.push(self.remove_outdated_record(status).map(|()| false));
        results.iter().filter_map(|it| it.as_ref().err()).for_each(|it| tracing::warn!("{it:#}"));
        results.iter().any(|result| matches!(result, Ok(true)))
    }

    /// Removes the record if the world runs on local servers whose executables it lacks. Those were
    /// installed after the patch, whose executables must not return.
    fn remove_outdated_record(&self, status: &ClusterStatus) -> Result<()> {
        let Some(placement) = &status.placement else { return Ok(()) };
        let has_later_build = |server: &NodeId| {
            let node = status.nodes.get(server).filter(|it| it.is_up && !it.has_other_types);
            let build = node.and_then(|node| node.build);
            placement.members.contains_key(server)
                && build.is_some_and(|build| self.candidates.iter().all(|it| it.1 != build))
        };
        let is_outdated = status.state == ClusterState::Running
            && status.nodes.values().all(|node| node.standby.is_none())
            && !self.servers.is_empty()
            && self.servers.iter().all(has_later_build);
        match is_outdated {
            true => remove_if_present(&self.cluster.directory.join(RECORD_FILE)),
            false => Ok(()),
        }
    }

    fn replace_if_refused(&mut self, status: &ClusterStatus, server: NodeId) -> Result<bool> {
        let refused = status.nodes.get(&server).filter(|node| node.has_other_types);
        let Some(refused_build) = refused.and_then(|node| node.build) else { return Ok(false) };
        let link = self.cluster.directory.get_executable_link(server);
        let running_build = match self.started_builds.get(&server) {
            Some(build) => *build,
            None => *self.started_builds.entry(server).or_insert(hash_file(&link)?),
        };
        // The status may be about an earlier process.
        if running_build != refused_build {
            return Ok(false);
        }
        self.refused_builds.insert(refused_build);
        let mut candidates = self.candidates.iter();
        let Some((path, build)) = candidates.find(|it| !self.refused_builds.contains(&it.1)) else {
            return Ok(false);
        };
        eprintln!(
            "note: {server} has another build than the world, so it restarts from {}",
            path.display()
        );
        self.started_builds.insert(server, *build);
        self.cluster.stop_nodes(&[server])?;
        self.cluster.clone().with_executable(path).start_node(server)?;
        Ok(true)
    }
}

/// Returns the executable of the last `patch prepare` in `directory`, whether or not it is active.
pub(super) fn find_prepared_executable(directory: &ClusterDirectory) -> Option<PathBuf> {
    read_record(directory).ok()?.pop()
}

/// Omits the executables of another engine, whose servers could not reach this one's managers.
fn read_record(directory: &ClusterDirectory) -> Result<Vec<PathBuf>> {
    let path = directory.join(RECORD_FILE);
    if !is_present(&path)? {
        return Ok(Vec::new());
    }
    let record = serde_json::from_str(&read_file(&path)?);
    Ok(match record.with_context(|| format!("invalid {}", path.display()))? {
        Record::Current { engine, paths } if engine == format_engine_version() => paths,
        _ => Vec::new(),
    })
}
