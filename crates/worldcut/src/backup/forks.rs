//! Keeps the copies of a cluster whose location a clone of its volumes has taken.
//!
//! A backup cannot tell such a clone from the original after a cold start, so the first to push
//! keeps the location. A prune therefore never expires the last copy that was pushed before a cold
//! start. Once the second cluster has been refused, later copies expire none of its copies.

use anyhow::Result;
use bytes::Bytes;
use worldcut_protocol::ids::Epoch;
use worldcut_protocol::lineage::{Cause, History, HistoryId, Lineage};

use super::{Backup, FORKS_PREFIX, Manifest, get_json_path};

impl Backup {
    /// Marks the last copy among `ids` that a cluster with `lineage` has, if the next one is of a
    /// history that the cluster lacks. `newest` is a manifest that the cluster does not continue.
    pub(super) async fn record_fork(
        &self,
        ids: &[Epoch],
        newest: &Manifest,
        lineage: &Lineage,
    ) -> Result<()> {
        let Some(pushed) = &newest.lineage else { return Ok(()) };
        let index = ids.iter().rposition(|id| lineage.contains(pushed.locate(*id)));
        if let Some([id, next_id, ..]) = index.map(|index| &ids[index..])
            && lineage.find_history(pushed.locate(*next_id).history).is_none()
        {
            let path = get_json_path(FORKS_PREFIX, *id);
            self.create_object(&path, Bytes::from_static(b"{}")).await?;
        }
        Ok(())
    }

    /// Returns a warning for each marker.
    pub(crate) async fn describe_forks(&self) -> Result<Vec<String>> {
        let describe_fork = |id| {
            format!(
                "two clusters continue snapshot {id}, and the later copies are of the one that \
                 pushed first; they expire no copy up to {id} until {} is deleted",
                get_json_path(FORKS_PREFIX, id)
            )
        };
        Ok(self.list_numbers(FORKS_PREFIX).await?.into_iter().map(describe_fork).collect())
    }
}

/// Returns the last history that had begun with a start from disks when `copy` was pushed.
pub(super) fn find_last_start(copy: &Manifest) -> Option<HistoryId> {
    let is_start =
        |it: &&History| matches!(it.cause, Cause::ColdStart | Cause::Recovery | Cause::Fork);
    Some(copy.lineage.as_ref()?.list_histories().iter().rfind(is_start)?.id)
}
