//! Markers that keep a prune from deleting the layers of a manifest that is about to be written.
//!
//! A push writes a marker, lists the manifests, writes its own if none is new, and deletes the
//! marker. A prune lists the markers and then the manifests, so it sees at least one of the two,
//! wherever the push is paused.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use bytes::Bytes;
use object_store::path::Path;
use worldcut_core::ids::Epoch;

use super::{Backup, DISPLACED_PREFIX, PENDING_PREFIX, SNAPSHOTS_PREFIX};

/// An older marker is taken for a killed push's, and is deleted.
const MAX_MARKER_AGE: Duration = Duration::from_secs(7 * 24 * 60 * 60);

impl Backup {
    /// Announces the manifest of snapshot `id`, and returns the marker's path.
    pub(super) async fn create_marker(&self, id: Epoch) -> Result<Path> {
        let path = format!("{PENDING_PREFIX}/{id}.{:016x}", rand::random::<u64>()).into();
        self.write_object(&path, Bytes::new()).await?;
        Ok(path)
    }

    pub(super) async fn has_marker(&self, path: &Path) -> Result<bool> {
        let markers = self.list_objects(&PENDING_PREFIX.into()).await?;
        Ok(markers.iter().any(|marker| marker.location == *path))
    }

    /// Deletes the expired markers, and returns the ids that have a marker or a manifest.
    pub(super) async fn collect_referenced_ids(&self) -> Result<BTreeSet<Epoch>> {
        let markers = self.list_objects(&PENDING_PREFIX.into()).await?;
        let (expired, markers): (Vec<_>, Vec<_>) = markers.into_iter().partition(|marker| {
            SystemTime::from(marker.last_modified).elapsed().is_ok_and(|age| age > MAX_MARKER_AGE)
        });
        self.delete_objects(expired.into_iter().map(|marker| marker.location).collect()).await?;
        let parse_id = |path: &Path| path.filename()?.split_once('.')?.0.parse::<Epoch>().ok();
        let ids = markers.iter().filter_map(|marker| parse_id(&marker.location));
        // A take-over writes a displaced manifest before it deletes the original.
        let ids = ids.chain(self.list_numbers(SNAPSHOTS_PREFIX).await?);
        Ok(ids.chain(self.list_numbers(DISPLACED_PREFIX).await?).collect())
    }
}
