//! Markers that keep a prune from deleting the layers of a manifest that is about to be written.
//!
//! A push writes a marker, lists the manifests, writes its own if none is new, and deletes the
//! marker. A prune lists the markers and then the manifests, so it sees at least one of the two,
//! wherever the push is paused.
//!
//! A prune may have chosen a copy for deletion just before a push names it. So that push first leaves
//! the named manifest among the markers, and the prune writes it back after its deletions.
//!
//! A push that passes over a retained snapshot leaves a marker for it, so that a later one copies it.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use bytes::Bytes;
use object_store::ObjectMeta;
use object_store::path::Path;
use worldcut_protocol::ids::Epoch;

use super::objects::{catch_damage, catch_unreadable, get_json_path};
use super::{Backup, DISPLACED_PREFIX, Manifest, PENDING_PREFIX, SNAPSHOTS_PREFIX};

/// An older marker is taken for a killed push's, and is deleted.
const MAX_MARKER_AGE: Duration = Duration::from_secs(7 * 24 * 60 * 60);
const OMISSION_SUFFIX: &str = "omitted";

impl Backup {
    pub(super) async fn record_omission(&self, id: Epoch) -> Result<()> {
        self.write_object(&get_omission_path(id), Bytes::new()).await.map(drop)
    }

    pub(super) async fn list_omitted_ids(&self) -> Result<Vec<Epoch>> {
        let paths = self.list_keys(&PENDING_PREFIX.into()).await?;
        let markers = paths.iter().filter(|path| path.extension() == Some(OMISSION_SUFFIX));
        Ok(markers.filter_map(parse_marker_id).collect())
    }

    pub(super) async fn delete_omission(&self, id: Epoch) -> Result<()> {
        self.delete_objects(vec![get_omission_path(id)]).await
    }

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

    /// Returns the ids that have a marker.
    pub(super) async fn collect_pending_ids(&self) -> Result<BTreeSet<Epoch>> {
        let markers = self.list_objects(&PENDING_PREFIX.into()).await?;
        Ok(markers.iter().filter_map(|marker| parse_marker_id(&marker.location)).collect())
    }

    /// Replaces the manifest of a copy. The caller has a marker, and has since listed that copy.
    pub(super) async fn replace_manifest(&self, manifest: &Manifest) -> Result<()> {
        let (id, name) = (manifest.snapshot.id, &manifest.snapshot.name);
        if name.is_some()
            && !catch_unreadable(self.read_manifest(id).await)?
                .is_ok_and(|old| old.snapshot.name == *name)
        {
            self.write_object(&get_json_path(PENDING_PREFIX, id), manifest.encode()).await?;
        }
        self.write_object(&get_json_path(SNAPSHOTS_PREFIX, id), manifest.encode()).await.map(drop)
    }

    /// Writes back the copies before `newest_id` that a prune has deleted although a push had named them.
    pub(super) async fn restore_named_manifests(&self, newest_id: Epoch) -> Result<()> {
        let mut ids = self.list_numbers(PENDING_PREFIX).await?;
        for prefix in [SNAPSHOTS_PREFIX, DISPLACED_PREFIX] {
            let present_ids = self.list_numbers(prefix).await?;
            ids.retain(|id| *id < newest_id && present_ids.binary_search(id).is_err());
        }
        for id in ids {
            if let Ok(manifest) = catch_damage(self.read_manifest_from(PENDING_PREFIX, id).await)? {
                self.create_object(&get_json_path(SNAPSHOTS_PREFIX, id), manifest.encode()).await?;
            }
        }
        Ok(())
    }

    /// Deletes the expired markers, and returns the ids that have a marker or a manifest.
    pub(super) async fn collect_referenced_ids(&self) -> Result<BTreeSet<Epoch>> {
        let markers = self.list_objects(&PENDING_PREFIX.into()).await?;
        let (expired, markers): (Vec<_>, Vec<_>) = markers.into_iter().partition(is_expired);
        self.delete_objects(expired.into_iter().map(|marker| marker.location).collect()).await?;
        let ids = markers.iter().filter_map(|marker| parse_marker_id(&marker.location));
        // A take-over writes a displaced manifest before it deletes the original.
        let ids = ids.chain(self.list_numbers(SNAPSHOTS_PREFIX).await?);
        Ok(ids.chain(self.list_numbers(DISPLACED_PREFIX).await?).collect())
    }
}

/// Returns whether the push that wrote `object` counts as finished or killed.
pub(super) fn is_expired(object: &ObjectMeta) -> bool {
    SystemTime::from(object.last_modified).elapsed().is_ok_and(|age| age > MAX_MARKER_AGE)
}

fn get_omission_path(id: Epoch) -> Path {
    format!("{PENDING_PREFIX}/{id}.{OMISSION_SUFFIX}").into()
}

fn parse_marker_id(path: &Path) -> Option<Epoch> {
    path.filename()?.split_once('.')?.0.parse().ok()
}
