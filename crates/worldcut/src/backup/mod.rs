//! Off-site copies of retained snapshots, in an S3 bucket or a directory.
//!
//! | Key | Contents |
//! |---|---|
//! | `layers/CLUSTER/SHARD/FROM-TO` | The archive's blocks that lead one shard between two snapshots. |
//! | `snapshots/ID.json` | A [`Manifest`]. It is written last, so it marks a whole copy. |
//! | `origins/GENERATION.json` | The numbers that a restored cluster has claimed. |
//!
//! No object is ever modified, so an interrupted command leaves nothing to repair.

mod location;
mod manifest;
mod prune;
mod push;
mod restore;

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
pub use location::{Location, S3Credentials};
pub use manifest::Manifest;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
pub use prune::PruneReport;
pub use push::PushReport;
use serde::Serialize;
use serde::de::DeserializeOwned;
use worldcut_core::ids::Epoch;

const SNAPSHOTS_PREFIX: &str = "snapshots";
const ORIGINS_PREFIX: &str = "origins";
const LAYERS_PREFIX: &str = "layers";
const MAX_CONCURRENT_REQUESTS: usize = 8;

/// An open backup location.
#[derive(Clone)]
pub struct Backup {
    store: Arc<dyn ObjectStore>,
}

impl Backup {
    /// Returns every copied snapshot's manifest, oldest first.
    pub async fn list_manifests(&self) -> Result<Vec<Manifest>> {
        let ids = self.list_numbers(SNAPSHOTS_PREFIX).await?;
        let manifests = stream::iter(ids).map(|id| self.read_manifest(id));
        manifests.buffered(MAX_CONCURRENT_REQUESTS).try_collect().await
    }

    /// Returns the manifest of snapshot `id`, or of the newest copied one.
    pub async fn find_manifest(&self, id: Option<Epoch>) -> Result<Manifest> {
        match id {
            Some(id) => {
                let is_copied = self.list_numbers(SNAPSHOTS_PREFIX).await?.contains(&id);
                ensure!(is_copied, "the backup has no snapshot {id}; see `backup list`");
                self.read_manifest(id).await
            }
            None => self.find_newest_manifest().await?.context("the backup has no snapshot"),
        }
    }

    async fn find_newest_manifest(&self) -> Result<Option<Manifest>> {
        match self.list_numbers(SNAPSHOTS_PREFIX).await?.pop() {
            Some(id) => self.read_manifest(id).await.map(Some),
            None => Ok(None),
        }
    }

    async fn read_manifest(&self, id: Epoch) -> Result<Manifest> {
        let manifest: Manifest = self.read_json(SNAPSHOTS_PREFIX, id).await?;
        let (actual, expected) = (manifest.format_version, manifest::FORMAT_VERSION);
        ensure!(
            actual == expected,
            "snapshot {id} has backup format {actual}; expected {expected}"
        );
        Ok(manifest)
    }

    /// Returns the numbers in the names of the JSON objects under `prefix`, in ascending order.
    async fn list_numbers(&self, prefix: &str) -> Result<Vec<u64>> {
        let listing: Result<Vec<_>, _> = self.store.list(Some(&prefix.into())).try_collect().await;
        let parse_name = |path: &Path| path.filename()?.strip_suffix(".json")?.parse().ok();
        let listing = listing.context("cannot list the backup")?;
        let mut numbers: Vec<_> = listing.iter().filter_map(|m| parse_name(&m.location)).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    async fn read_json<T: DeserializeOwned>(&self, prefix: &str, number: u64) -> Result<T> {
        let path = get_json_path(prefix, number);
        let read =
            async { Ok(serde_json::from_slice(&self.store.get(&path).await?.bytes().await?)?) };
        let result: Result<T> = read.await;
        result.with_context(|| format!("cannot read {path} from the backup"))
    }

    /// Fails if the object exists, so that two concurrent commands cannot both succeed.
    async fn create_json(&self, prefix: &str, number: u64, value: &impl Serialize) -> Result<()> {
        let (path, json) = (get_json_path(prefix, number), serde_json::to_vec(value)?);
        let result = self.store.put_opts(&path, json.into(), PutMode::Create.into()).await;
        result.map(drop).with_context(|| format!("cannot create {path} in the backup"))
    }
}

fn get_json_path(prefix: &str, number: u64) -> Path {
    format!("{prefix}/{number}.json").into()
}
