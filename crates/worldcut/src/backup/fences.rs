//! Keeps a replaced cluster's paused push from undoing a take-over.
//!
//! Such a push has a [marker](super::pending), and may write its manifest at any later time. If that
//! id is above the new cluster's, the take-over fences it, and every command ignores the manifest.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use bytes::Bytes;
use worldcut_protocol::ids::Epoch;

use super::{Backup, FENCES_PREFIX, SNAPSHOTS_PREFIX, get_json_path};

impl Backup {
    /// Returns the ids of the manifests that are not fenced, in ascending order.
    pub(super) async fn list_manifest_ids(&self) -> Result<Vec<Epoch>> {
        let mut ids = self.list_numbers(SNAPSHOTS_PREFIX).await?;
        let fenced_ids = self.list_numbers(FENCES_PREFIX).await?;
        ids.retain(|id| !fenced_ids.contains(id));
        Ok(ids)
    }

    /// Fences `ids`, and returns whether one of them had no fence.
    pub(super) async fn create_fences(&self, ids: BTreeSet<Epoch>) -> Result<bool> {
        let mut has_new_fence = false;
        for id in ids {
            if !self.list_numbers(FENCES_PREFIX).await?.contains(&id) {
                self.write_object(&get_json_path(FENCES_PREFIX, id), Bytes::from_static(b"{}"))
                    .await?;
                has_new_fence = true;
            }
        }
        Ok(has_new_fence)
    }

    /// If `id` is fenced, deletes its manifest and fails.
    pub(super) async fn check_fence(&self, id: Epoch) -> Result<()> {
        if self.list_numbers(FENCES_PREFIX).await?.contains(&id) {
            self.delete_manifests(&[id]).await?;
            bail!(
                "another cluster has taken over the backup, and {} excludes snapshot {id}",
                get_json_path(FENCES_PREFIX, id)
            );
        }
        Ok(())
    }
}
