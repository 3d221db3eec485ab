//! The files that name a world: the cluster directory's marker, and one in each data directory.

use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result};
use worldcut_protocol::disk::decode_format_version;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::lineage::WorldId;
use worldcut_protocol::node::{Effects, ForeignPeer, Node, Time};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::ClusterStatus;

use super::{Cluster, WORLD_MARKER_FILE, is_present, write_durably};
use crate::admin::AdminClient;
use crate::runtime::{Credentials, block_on};

const WORLD_ID_FILE: &str = "world-id";
/// Stands for the world of a data directory of format 1, which has no id.
const UNKNOWN_WORLD: WorldId = WorldId(0);
/// Covers the first record of a file.
const HEADER_BYTES: u64 = 16;
const MARKER_TEXT: &str =
    "While this file exists, managers with empty disks never create a new world.";
const LEADER_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_PERIOD: Duration = Duration::from_secs(1);
const READ_ATTEMPT_COUNT: u32 = 5;
const PROBED_STORE_COUNT: usize = 16;
const STORE_PROBE_PERIOD: Duration = Duration::from_millis(250);

/// Reads and writes the ids that tie a directory and its nodes' data to one world.
#[derive(Clone, Copy)]
pub struct WorldIdentity<'a> {
    pub(super) cluster: &'a Cluster,
}

impl WorldIdentity<'_> {
    /// Returns the id of the world, once this directory or the leader has named it.
    pub fn get_world_id(&self) -> Option<WorldId> {
        self.cluster.credentials.identity.get_world()
    }

    pub(super) fn mark_world_created(&self) -> Result<()> {
        let line = match self.get_world_id() {
            Some(world) if !self.cluster.directory.is_world_id_recorded()? => {
                self.adopt_format_1_directories(world)?;
                format_world_line(world)
            }
            None if !self.cluster.directory.is_world_created()? => String::new(),
            _ => return Ok(()),
        };
        write_durably(
            &self.cluster.directory.join(WORLD_MARKER_FILE),
            &format!("{line}{MARKER_TEXT}\n"),
        )
    }

    /// Connects to some stores until this process has a world, so that their handshakes can outnumber
    /// that of a foreign manager. A store itself connects only to a leader.
    async fn probe_store_worlds(self) {
        let admin = AdminClient::new(self.cluster.get_topology(), &self.cluster.credentials);
        while self.get_world_id().is_none() {
            let mut stores = self.cluster.list_role(Role::Store);
            stores.truncate(PROBED_STORE_COUNT);
            admin.with_timeout(STORE_PROBE_PERIOD).probe_nodes(stores).await;
            tokio::time::sleep(STORE_PROBE_PERIOD).await;
        }
    }

    /// Writes the marker in a directory that runs no manager, if a leader has a complete snapshot. The
    /// directories that are copied or issued from this one then create no new world.
    pub(crate) async fn follow_world_creation(&self, admin: &AdminClient) {
        let follow = async {
            if !self.cluster.directory.is_world_created()?
                && !self.cluster.is_stopped()?
                && let Ok(snapshots) = admin.with_timeout(LEADER_TIMEOUT).list_snapshots().await
                && !snapshots.is_empty()
            {
                self.mark_world_created()?;
            }
            anyhow::Ok(())
        };
        // A read-only directory must not keep a command from running.
        follow.await.unwrap_or_else(|error| tracing::warn!("{error:#}"));
    }

    /// Records that `directory` was issued for the machine `holder`. If an earlier one was, a world
    /// may have run from that, although this directory has never heard of it.
    pub(super) fn record_issued_machine(&self, holder: &str, directory: &Path) -> Result<()> {
        let issued_path = self.get_issued_path(holder);
        let marker_path = directory.join(WORLD_MARKER_FILE);
        if is_present(&issued_path)? && !is_present(&marker_path)? {
            write_durably(&marker_path, &format!("{MARKER_TEXT}\n"))?;
            tracing::warn!(
                "{holder} has had a directory before, so this one creates no world; if the cluster \
                 has never run, delete {}",
                marker_path.display()
            );
        }
        write_durably(&issued_path, "")
    }

    pub(super) fn has_issued_machine(&self, holder: &str) -> bool {
        self.get_issued_path(holder).exists()
    }

    fn get_issued_path(&self, holder: &str) -> PathBuf {
        self.cluster.directory.join(format!("run/{holder}.issued"))
    }

    /// The data directories that are present at the upgrade from format 1 are this world's, also if
    /// their nodes are stopped.
    fn adopt_format_1_directories(&self, world: WorldId) -> Result<()> {
        for node in self.cluster.list_nodes(None)? {
            let directory = self.cluster.get_data_directory(node);
            let path = directory.join(WORLD_ID_FILE);
            if has_format_1(&directory) && read_world_id(&path)?.is_none() {
                write_durably(&path, &format_world_line(world))?;
            }
        }
        Ok(())
    }

    /// Returns the world of the data directory of `node`. One of format 1 that has appeared since
    /// the upgrade could be any world's.
    fn read_data_world(&self, node: NodeId) -> Result<Option<WorldId>> {
        // The marker is written after the adopted directories' ids, so it is read before them.
        let is_upgraded = self.cluster.directory.is_world_id_recorded()?;
        let directory = self.cluster.get_data_directory(node);
        let world = read_data_world_id(&directory.join(WORLD_ID_FILE));
        Ok(world.or_else(|| (is_upgraded && has_format_1(&directory)).then_some(UNKNOWN_WORLD)))
    }

    pub(super) fn has_foreign_data(&self, node: NodeId) -> Result<bool> {
        let world = self.read_data_world(node)?;
        Ok(world.zip(self.get_world_id()).is_some_and(|(world, expected)| world != expected))
    }

    /// Gives this process the world of the data directory of `node`, or else gives that directory
    /// the world of this process, as soon as it has one.
    ///
    /// If the two differ, it returns the credentials with which an [`ExcludedNode`] tells its peers.
    pub(super) fn identify_data_directory(&self, node: NodeId) -> Result<Option<Credentials>> {
        if !matches!(node.role, Role::Store | Role::Manager) {
            return Ok(None);
        }
        let path = self.cluster.get_data_directory(node).join(WORLD_ID_FILE);
        let identity = self.cluster.credentials.identity.clone();
        let Some(world) = self.read_data_world(node)? else {
            if node.role == Role::Manager && identity.get_world().is_none() {
                let cluster = self.cluster.clone();
                let builder = std::thread::Builder::new().name("store-probe".into());
                builder.spawn(move || block_on(cluster.get_identity().probe_store_worlds()))?;
            }
            std::thread::Builder::new().name("world-id".into()).spawn(move || {
                let world = identity.wait_for_world();
                if record_world_id(&path, world) != world {
                    tracing::error!(%node, "exiting, because {} names another world", path.display());
                    std::process::exit(1);
                }
            })?;
            return Ok(None);
        };
        identity.adopt_world(Some(world));
        let Some(expected_world) = identity.get_world().filter(|expected| *expected != world)
        else {
            return Ok(None);
        };
        tracing::error!(
            "{}; the ids are in {} and {}",
            ForeignPeer { node, world, expected_world },
            path.display(),
            self.cluster.directory.join(WORLD_MARKER_FILE).display()
        );
        let mut credentials = self.cluster.credentials.clone();
        credentials.identity = Arc::default();
        credentials.identity.adopt_world(Some(world));
        Ok(Some(credentials))
    }

    /// Appends the nodes of other worlds to `reason`, since they may be why the cluster is blocked.
    pub(super) fn append_foreign_peers(
        &self,
        reason: &str,
        status: Option<&ClusterStatus>,
    ) -> String {
        let peers = match status {
            Some(status) => status.foreign_peers.clone(),
            None => self.cluster.credentials.identity.list_foreign_peers(),
        };
        peers.iter().fold(reason.to_owned(), |reason, peer| format!("{reason}; {peer}"))
    }
}

/// Runs instead of a node whose data directory is another world's, and never opens that directory.
pub(super) struct ExcludedNode;

impl Node for ExcludedNode {
    type Event = ();

    fn handle_message(&mut self, _: Time, _: NodeId, _: Message, _: &mut Effects<()>) {}

    fn handle_event(&mut self, _: Time, (): (), _: &mut Effects<()>) {}

    fn poll(&mut self, _: Time, _: &mut Effects<()>) -> Time {
        Time::MAX
    }
}

/// A file that cannot be read counts as no data here. The node's own read reports that error.
fn has_format_1(data_directory: &Path) -> bool {
    ["pins", "catalog.log"].into_iter().any(|name| {
        let (file, mut header) = (fs::File::open(data_directory.join(name)), Vec::new());
        file.and_then(|file| file.take(HEADER_BYTES).read_to_end(&mut header)).is_ok()
            && decode_format_version(&header) == Some(1)
    })
}

/// The checksum keeps a damaged file from naming another world.
fn format_world_line(world: WorldId) -> String {
    let checksum = xxhash_rust::xxh3::xxh3_64(&world.0.to_le_bytes()) as u32;
    format!("world {world} {checksum:08x}\n")
}

fn parse_world_line(text: &str) -> Option<WorldId> {
    let text = text.trim_start_matches('\u{feff}').to_lowercase();
    let words: Vec<_> = text.split_whitespace().take(3).collect();
    let world = WorldId(u64::from_str_radix(words.get(1)?, 16).ok()?);
    format_world_line(world).split_whitespace().eq(words).then_some(world)
}

/// Returns the id in a data directory's file. One that stays unreadable counts as damaged.
fn read_data_world_id(path: &Path) -> Option<WorldId> {
    for _ in 1..READ_ATTEMPT_COUNT {
        match read_world_id(path) {
            Ok(world) => return world,
            Err(_) => std::thread::sleep(RETRY_PERIOD),
        }
    }
    read_world_id(path).inspect_err(|error| tracing::warn!("{error:#}")).ok().flatten()
}

/// Blocks until the file at `path` has an id, and returns it. It writes `world` only to a file that
/// it has found missing or damaged. The node's own writes report a failing disk.
fn record_world_id(path: &Path, world: WorldId) -> WorldId {
    loop {
        match read_world_id(path) {
            Ok(Some(recorded)) => return recorded,
            Ok(None) if write_durably(path, &format_world_line(world)).is_ok() => return world,
            _ => std::thread::sleep(RETRY_PERIOD),
        }
    }
}

/// Returns `None` if the file is missing, damaged, or from before worlds had ids.
pub(super) fn read_world_id(path: &Path) -> Result<Option<WorldId>> {
    match fs::read(path) {
        Ok(bytes) => Ok(parse_world_line(&String::from_utf8_lossy(&bytes))),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_world_line_survives_an_editor_and_a_damaged_one_names_no_world() {
        let world = WorldId(0xabc1);
        let line = format_world_line(world);
        let edited = format!("\u{feff}{line}{MARKER_TEXT}\n").to_uppercase().replace('\n', "\r\n");
        assert_eq!(parse_world_line(&edited), Some(world));
        for text in ["", MARKER_TEXT, &line.replace("abc1", "abc2")] {
            assert_eq!(parse_world_line(text), None, "{text}");
        }
    }
}
