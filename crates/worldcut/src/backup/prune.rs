//! Deletes old snapshots from a backup.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use serde::Serialize;
use worldcut_core::ids::Epoch;

use super::manifest::{get_layer_path, parse_last_epoch};
use super::{Backup, LAYERS_PREFIX, SNAPSHOTS_PREFIX, get_json_path};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

#[derive(Debug, Default, Serialize)]
pub struct PruneReport {
    /// The snapshots that were deleted.
    pub snapshots: Vec<Epoch>,
    pub deleted_bytes: u64,
}

impl Backup {
    /// Keeps the named snapshots, the newest `recent_count`, and the last one of each of the
    /// newest `day_count` days that have any. Deletes the others, and the layers that only they use.
    pub async fn prune_snapshots(
        &self,
        recent_count: NonZeroUsize,
        day_count: usize,
    ) -> Result<PruneReport> {
        let manifests = self.list_manifests().await?;
        let (mut report, mut days, mut used_paths) =
            (PruneReport::default(), BTreeSet::new(), BTreeSet::new());
        for (rank, manifest) in manifests.iter().rev().enumerate() {
            let snapshot = &manifest.snapshot;
            let is_daily = days.len() < day_count && days.insert(snapshot.unix_time_ms / DAY_MS);
            if is_daily || rank < recent_count.get() || snapshot.name.is_some() {
                let layers =
                    manifest.map.list_shards().flat_map(|shard| manifest.list_layers(shard));
                used_paths.extend(layers.map(|layer| get_layer_path(&manifest.cluster_id, layer)));
            } else {
                self.store.delete(&get_json_path(SNAPSHOTS_PREFIX, snapshot.id)).await?;
                report.snapshots.push(snapshot.id);
            }
        }
        // A layer that ends after the newest manifest belongs to a push that may be in progress.
        let newest_id = manifests.last().map_or(0, |manifest| manifest.snapshot.id);
        let mut unused: Vec<_> = self.store.list(Some(&LAYERS_PREFIX.into())).try_collect().await?;
        unused.retain(|object| {
            parse_last_epoch(&object.location).is_some_and(|epoch| epoch <= newest_id)
                && !used_paths.contains(&object.location)
        });
        report.deleted_bytes = unused.iter().map(|object| object.size).sum();
        let paths = stream::iter(unused).map(|object| Ok(object.location)).boxed();
        self.store.delete_stream(paths).try_for_each(async |_| Ok(())).await?;
        Ok(report)
    }
}
