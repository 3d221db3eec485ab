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
//! | `run/` | Lock files, and markers of the nodes that an operator has stopped. |

use std::fmt::Display;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result};
use worldcut_protocol::ids::NodeId;

use super::identity::read_world_id;
use super::lock::ProcessLock;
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

    pub(super) fn mark_stopped(&self, node: NodeId) -> Result<()> {
        let path = self.get_stop_marker(node);
        // A write can wait for a busy disk, and every node of a machine repeats this.
        if path.is_file() {
            return Ok(());
        }
        fs::write(&path, []).with_context(|| format!("cannot create {}", path.display()))
    }

    /// Returns the file whose presence means that an operator stopped `node`.
    pub(super) fn get_stop_marker(&self, node: impl Display) -> PathBuf {
        self.join(format!("run/{node}.stopped"))
    }

    pub(super) fn get_executable_link(&self, name: impl Display) -> PathBuf {
        self.join(format!("run/{name}.executable"))
    }
}
