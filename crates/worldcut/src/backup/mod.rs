//! Off-site copies of snapshots, in an S3 bucket or a directory.
//!
//! | Key | Contents |
//! |---|---|
//! | `layers/CLUSTER/SHARD/FROM-TO.FINGERPRINT` | The blocks that lead one shard between two snapshots. |
//! | `snapshots/ID.json` | A [`Manifest`]. It is written last, so it marks a whole copy. |
//! | `segments/CLUSTER/FROM-TO.FINGERPRINTS.json` | A [segment](segments), which continues a copy. |
//! | `packs/CLUSTER/FROM-TO.NONCE.INDEX` | The layers of a segment. |
//! | `displaced/ID.json` | A replaced cluster's manifest, whose id would hide the new cluster's. |
//! | `pending/ID.NONCE` | An empty marker of a push that is about to write the manifest `ID`. |
//! | `pending/ID.json` | A second manifest of a copy that a push has named recently. |
//! | `pending/ID.omitted` | An empty marker of a retained snapshot that a push could not copy. |
//! | `fences/ID.json` | A marker: the manifest `ID` is a replaced cluster's, and is ignored. |
//! | `forks/ID.json` | A marker: a second cluster continues the copy `ID`, and has been refused. |
//! | `origins/GENERATION.json` | The numbers that a restored cluster has claimed. |
//!
//! An object is only replaced by an equivalent one, so an interrupted command damages nothing.

mod check;
mod clones;
mod config;
mod directory;
mod fences;
mod follow;
mod forks;
mod lineages;
mod location;
mod manifest;
mod objects;
mod origins;
mod packs;
mod pending;
mod prune;
mod push;
mod restore;
mod restore_point;
mod retry;
mod segment_expiry;
mod segments;
mod staging;
mod upload;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use directory::Directory;
pub(crate) use follow::Follower;
use futures_util::{StreamExt, stream};
pub(crate) use location::{Location, S3Credentials};
pub(crate) use manifest::Manifest;
use object_store::ObjectStore;
use objects::{catch_damage, catch_unreadable, get_json_path};
pub(crate) use prune::PruneOptions;
pub(crate) use push::PushOptions;
use restore_point::RestorePoint;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;
use worldcut_protocol::ids::Epoch;
use worldcut_protocol::protocol::admin::SnapshotInfo;

const SNAPSHOTS_PREFIX: &str = "snapshots";
const ORIGINS_PREFIX: &str = "origins";
const DISPLACED_PREFIX: &str = "displaced";
const FENCES_PREFIX: &str = "fences";
const FORKS_PREFIX: &str = "forks";
const PENDING_PREFIX: &str = "pending";
const LAYERS_PREFIX: &str = "layers";
const SEGMENTS_PREFIX: &str = "segments";
const PACKS_PREFIX: &str = "packs";
const MAX_CONCURRENT_REQUESTS: usize = 8;

/// An open backup location.
#[derive(Clone)]
pub(crate) struct Backup {
    store: Arc<dyn ObjectStore>,
    uploading_bytes: Arc<Semaphore>,
    /// The root of `store`, unless it is a bucket.
    directory: Option<Directory>,
}

/// The copies in a backup, oldest first.
#[derive(Default)]
pub(crate) struct Listing {
    /// Each snapshot with an intact manifest, and the bytes that its restore reads.
    pub copies: Vec<(SnapshotInfo, u64)>,
    /// The id and the error of each damaged or unreadable manifest.
    pub damaged: Vec<(Epoch, String)>,
    /// The copies after which a cluster started from its disks, or from a [clone](forks) of them.
    pre_start_ids: Vec<Epoch>,
    /// The ids of the markers of [`forks`].
    fork_ids: Vec<Epoch>,
    /// The ids of `copies`, by the cluster that pushed them.
    ids_by_cluster: BTreeMap<String, BTreeSet<Epoch>>,
}

impl Backup {
    fn new(store: impl ObjectStore, directory: Option<Directory>) -> Self {
        let uploading_bytes = Arc::new(Semaphore::new(objects::MAX_UPLOADING_BYTES));
        Self { store: Arc::new(store), uploading_bytes, directory }
    }

    /// Reads every manifest, and no layer.
    pub(crate) async fn list_copies(&self) -> Result<Listing> {
        let spawn_read = |id| {
            let backup = self.clone();
            AbortOnDropHandle::new(tokio::spawn(
                async move { (id, backup.read_manifest(id).await) },
            ))
        };
        let ids = self.list_manifest_ids().await?;
        let mut results = stream::iter(ids).map(spawn_read).buffered(MAX_CONCURRENT_REQUESTS);
        let (mut listing, mut previous_start) = (Listing::default(), None);
        while let Some((id, result)) = results.next().await.transpose()? {
            match catch_unreadable(result)? {
                Ok(copy) => {
                    let start = forks::find_last_start(&copy);
                    if std::mem::replace(&mut previous_start, start) != start {
                        listing.pre_start_ids.extend(listing.copies.last().map(|it| it.0.id));
                    }
                    listing.copies.push((copy.snapshot.clone(), copy.get_byte_count()));
                    listing.ids_by_cluster.entry(copy.cluster_id).or_default().insert(id);
                }
                Err(error) => listing.damaged.push((id, error)),
            }
        }
        // A manifest that a concurrent prune has deleted is not damaged.
        let ids = self.list_manifest_ids().await?;
        listing.damaged.retain(|(id, _)| ids.binary_search(id).is_ok());
        listing.fork_ids = self.list_numbers(FORKS_PREFIX).await?;
        Ok(listing)
    }

    /// Like [`Self::list_copies`], but also lists the [`restore_point`].
    pub(crate) async fn list_snapshots(&self) -> Result<Listing> {
        let mut listing = self.list_copies().await?;
        let Some(id) = listing.copies.last().map(|(snapshot, _)| snapshot.id) else {
            return Ok(listing);
        };
        // A concurrent prune may have deleted the copy.
        let Ok(copy) = catch_unreadable(self.read_manifest(id).await)? else { return Ok(listing) };
        let RestorePoint { manifest, damage, .. } = self.find_restore_point(&copy).await?;
        match damage {
            Some(damage) => listing.damaged.push((id, damage)),
            None if manifest.segments.is_empty() => {}
            None => listing.copies.push((manifest.snapshot.clone(), manifest.get_byte_count())),
        }
        Ok(listing)
    }

    /// Returns the last intact manifest of `ids`. Fails if a later one cannot be read.
    async fn find_last_intact_manifest(&self, ids: &[Epoch]) -> Result<Option<Manifest>> {
        for id in ids.iter().rev() {
            if let Ok(manifest) = catch_damage(self.read_manifest(*id).await)? {
                return Ok(Some(manifest));
            }
        }
        Ok(None)
    }

    async fn read_manifest(&self, id: Epoch) -> Result<Manifest> {
        self.read_manifest_from(SNAPSHOTS_PREFIX, id).await
    }

    /// Moves the manifests `ids` out of the order of the copies. They stay restorable by id.
    async fn displace_manifests(&self, ids: &[Epoch]) -> Result<()> {
        for id in ids {
            let result = self.read_object(&get_json_path(SNAPSHOTS_PREFIX, *id), Ok).await;
            // A concurrent prune or take-over may have deleted it.
            let Ok(bytes) = catch_damage(result)? else { continue };
            self.write_object(&get_json_path(DISPLACED_PREFIX, *id), bytes).await?;
        }
        self.delete_manifests(ids).await
    }

    async fn read_manifest_from(&self, prefix: &str, id: Epoch) -> Result<Manifest> {
        let path = get_json_path(prefix, id);
        Ok(self.read_object(&path, |bytes| Manifest::decode(id, &bytes)).await??)
    }
}
