//! The files of a cluster directory.
//!
//! | Path | Contents |
//! |---|---|
//! | `worldcut.toml` | The workload file with its overrides. |
//! | `shape.json` | Its `[cluster]` section at creation. |
//! | `topology.json` | Machines, nodes and ports. It is written last, so it marks a whole directory. |
//! | `credentials/` | TLS credentials, the token key and the admin token, for the owner only. |
//! | `world-created` | The world's id, once a snapshot has completed: empty disks now mean lost data. |
//! | `origin.json` | Present if the world came from a backup. |
//! | `data/NODE/` | What a store or manager keeps, and nothing else. |
//! | `logs/NODE.log` | Standard output and standard error. |
//! | `run/` | Lock files, the supervisors' sockets, and a link to each node's executable. |

use std::fmt::Display;
use std::io;
use std::ops::Deref;
use std::path::{Path, PathBuf};

use anyhow::Result;
use rustix::process::Signal;
use worldcut_protocol::ids::NodeId;

use super::identity::read_world_id;
use super::lock::{ProcessLock, terminate_holders};
use super::node_configs::remove_node_config;
use super::{read_file, remove_if_present};
use crate::runtime::credentials::files::AUTHORITY_FILE;

pub(super) const TOPOLOGY_FILE: &str = "topology.json";
pub(super) const WORLD_MARKER_FILE: &str = "world-created";
/// Present while the directory is being created, and so after an interrupted creation.
pub(super) const CREATION_MARKER_FILE: &str = "creating";
pub(super) const FAULT_HOOKS_MARKER_FILE: &str = "run/fault-hooks";
pub(super) const DEMO_MARKER_FILE: &str = "run/demo";
pub(super) const CREDENTIALS_DIRECTORY: &str = "credentials";

/// The canonical path of a cluster directory.
#[derive(Clone)]
pub(crate) struct ClusterDirectory(pub(super) PathBuf);

impl Deref for ClusterDirectory {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.0
    }
}

impl ClusterDirectory {
    pub(super) fn get_log_path(&self, name: impl Display) -> PathBuf {
        self.join(format!("logs/{name}.log"))
    }

    pub(crate) fn disable_demo_controls(&self) -> Result<()> {
        remove_if_present(&self.join(DEMO_MARKER_FILE))
    }

    pub(crate) fn is_demo(&self) -> bool {
        self.join(DEMO_MARKER_FILE).exists()
    }

    /// Returns a public name that no other cluster has.
    pub(crate) fn read_id(&self) -> Result<String> {
        let path = self.join(CREDENTIALS_DIRECTORY).join(AUTHORITY_FILE);
        Ok(format!("{:016x}", xxhash_rust::xxh3::xxh3_64(read_file(&path)?.as_bytes())))
    }

    pub(super) fn is_world_created(&self) -> io::Result<bool> {
        self.join(WORLD_MARKER_FILE).try_exists()
    }

    pub(super) fn is_world_id_recorded(&self) -> Result<bool> {
        Ok(read_world_id(&self.join(WORLD_MARKER_FILE))?.is_some())
    }

    pub(super) fn get_lock(&self, name: impl Display) -> ProcessLock {
        ProcessLock(self.join(format!("run/{name}.lock")))
    }

    /// Kills the holders of the locks of `nodes`, and waits until they have exited.
    pub(super) fn kill_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        let locks = Vec::from_iter(nodes.iter().map(|node| self.get_lock(node)));
        locks.iter().try_for_each(ProcessLock::check_namespace)?;
        terminate_holders(&locks, Signal::KILL)
    }

    /// Stops `nodes` that have outlived their supervisor, and that nothing therefore restarts.
    pub(super) fn stop_unsupervised_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        self.kill_nodes(nodes)?;
        nodes.iter().for_each(|node| remove_node_config(self, *node));
        Ok(())
    }

    pub(super) fn get_executable_link(&self, name: impl Display) -> PathBuf {
        self.join(format!("run/{name}.executable"))
    }
}
