//! The directory of a cluster that starts from a backup.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use worldcut_protocol::archive::Block;
use worldcut_protocol::origin::{Origin, OriginReader};

use super::directory::ClusterDirectory;
use super::{CREDENTIALS_DIRECTORY, Cluster, Config, read_file};
use crate::backup::{Location, Manifest};
use crate::token::SECRET_FILE;

/// Managers need it for the life of the cluster.
pub(super) const ORIGIN_FILE: &str = "origin.json";
/// Under `credentials/`. Servers need it until the first snapshot is complete.
pub(super) const SOURCE_FILE: &str = "origin-source.json";

#[derive(Serialize, Deserialize)]
struct Source {
    location: Location,
    manifest: Manifest,
}

/// The keys of a lost cluster whose tokens stay valid in the new one.
pub(crate) struct InheritedTokenKeys {
    pub public_keys: Vec<String>,
    pub secret: Option<String>,
}

impl Cluster {
    /// Creates a cluster of `server_count` servers, whose first `up` loads the snapshot of
    /// `manifest` from `location` instead of creating a world.
    pub(crate) fn create_from_backup(
        directory: &Path,
        config: &Config,
        hosts: &[String],
        server_count: u32,
        (location, manifest, origin): (Location, Manifest, Origin),
        token_keys: InheritedTokenKeys,
    ) -> Result<Self> {
        let map = config.get_shape().get_map();
        ensure!(
            map == manifest.map,
            "the backup has {:?}, but [cluster] gives {map:?}",
            manifest.map
        );
        let source = serde_json::to_string(&Source { location, manifest })?;
        let mut files = vec![
            (Path::new(CREDENTIALS_DIRECTORY).join(SOURCE_FILE), source),
            (ORIGIN_FILE.into(), serde_json::to_string(&origin)?),
        ];
        let secret_path = Path::new(CREDENTIALS_DIRECTORY).join(SECRET_FILE);
        files.extend(token_keys.secret.map(|secret| (secret_path, secret)));
        Self::create_with_files(
            directory,
            config,
            hosts,
            server_count,
            Some(files),
            &token_keys.public_keys,
        )
    }
}

impl ClusterDirectory {
    /// Returns `None` if this cluster created its world.
    pub(crate) fn read_origin(&self) -> Result<Option<Origin>> {
        let path = self.join(ORIGIN_FILE);
        path.try_exists()?.then(|| read_json(&path)).transpose()
    }

    /// The reader opens the source for each shard, so it costs nothing once the world exists.
    pub(super) fn build_origin_reader(&self) -> OriginReader {
        let path = self.join(CREDENTIALS_DIRECTORY).join(SOURCE_FILE);
        Arc::new(move |shard, apply| {
            let mut read_shard = || {
                let Source { location, manifest } = read_json(&path)?;
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                let apply = |blocks: &[Block]| apply(blocks).map_err(anyhow::Error::msg);
                runtime.block_on(location.open_backup()?.read_shard(&manifest, shard, apply))
            };
            read_shard().map_err(|error| format!("{error:#}"))
        })
    }
}

fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&read_file(path)?).with_context(|| format!("invalid {}", path.display()))
}
