//! Deletes old snapshots from a backup.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use serde::Serialize;
use worldcut_core::ids::Epoch;

use super::check::describe_damage;
use super::manifest::parse_layer_epochs;
use super::staging::delete_staging_files;
use super::{Backup, LAYERS_PREFIX, MAX_CONCURRENT_REQUESTS};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

#[derive(Debug, Default, Serialize)]
pub(crate) struct PruneReport {
    /// The snapshots that were deleted.
    pub snapshots: Vec<Epoch>,
    pub deleted_bytes: u64,
    /// One for each damaged manifest.
    pub warnings: Vec<String>,
}

impl Backup {
    /// Keeps the named snapshots, the newest `recent_count`, and the last one of each of the
    /// newest `day_count` days that have any. Deletes the others, and the layers that only they
    /// use. Fails instead of deleting a snapshot while the newest one is not restorable.
    pub(crate) async fn prune_snapshots(
        &self,
        recent_count: NonZeroUsize,
        day_count: usize,
        scrub_duration: Duration,
    ) -> Result<PruneReport> {
        let listing = self.list_copies().await?;
        // A damaged manifest may be a named snapshot's, and may be repairable.
        let (mut kept_ids, warnings): (BTreeSet<_>, _) = listing.damaged.into_iter().unzip();
        let mut report = PruneReport { warnings, ..PruneReport::default() };
        if let Some(directory) = self.directory.clone() {
            let delete = tokio::task::spawn_blocking(move || delete_staging_files(&directory.0));
            report.deleted_bytes += delete.await??;
        }
        let Some((newest, _)) = listing.copies.last() else { return Ok(report) };
        let mut days = BTreeSet::new();
        for (rank, (snapshot, _)) in listing.copies.iter().rev().enumerate() {
            let is_daily = days.len() < day_count && days.insert(snapshot.unix_time_ms / DAY_MS);
            if is_daily || rank < recent_count.get() || snapshot.name.is_some() {
                kept_ids.insert(snapshot.id);
            } else {
                report.snapshots.push(snapshot.id);
            }
        }
        if !report.snapshots.is_empty() {
            let manifest = self.read_manifest(newest.id).await?;
            let chains = self.check_chains(&manifest, scrub_duration).await?;
            if let Some(damage) = describe_damage(&manifest, &chains) {
                bail!("nothing is deleted until `backup push` repairs the newest copy; {damage}");
            }
        }
        self.delete_manifests(&report.snapshots).await?;
        kept_ids.extend(self.collect_referenced_ids().await?);

        for cluster in self.list_prefixes(&LAYERS_PREFIX.into()).await? {
            let shards = stream::iter(self.list_prefixes(&cluster).await?);
            let sizes = shards.map(|shard| self.prune_layers(shard, &kept_ids, newest.id));
            let sizes: Vec<_> = sizes.buffered(MAX_CONCURRENT_REQUESTS).try_collect().await?;
            report.deleted_bytes += sizes.iter().sum::<u64>();
        }
        Ok(report)
    }

    /// Deletes the unreachable layers under one shard's `prefix`, and returns their size.
    async fn prune_layers(
        &self,
        prefix: Path,
        kept_ids: &BTreeSet<Epoch>,
        newest_id: Epoch,
    ) -> Result<u64> {
        let objects = self.list_objects(&prefix).await?.into_iter();
        let layers = objects.filter_map(|meta| Some((parse_layer_epochs(&meta.location)?, meta)));
        let unused = list_unreachable(layers.collect(), kept_ids, newest_id);
        let byte_count = unused.iter().map(|object| object.size).sum();
        self.delete_objects(unused.into_iter().map(|object| object.location).collect()).await?;
        Ok(byte_count)
    }
}

/// Returns those of one shard's `((from, to), value)` layers that lead neither to one of `kept_ids`
/// nor beyond `newest_id`. A layer that ends beyond it belongs to a push that may be in progress.
fn list_unreachable<T>(
    mut layers: Vec<((Epoch, Epoch), T)>,
    kept_ids: &BTreeSet<Epoch>,
    newest_id: Epoch,
) -> Vec<T> {
    layers.sort_by_key(|((_, to), _)| Reverse(*to));
    let (mut required, mut last_kept_to) = (kept_ids.clone(), None);
    layers.retain(|&((from, to), _)| {
        // A required epoch above `to` has lost its layer. The layers before it stay, for a repair.
        let is_required = !required.split_off(&to).is_empty();
        let is_kept = is_required || to > newest_id || last_kept_to == Some(to);
        if is_kept {
            required.insert(from);
            last_kept_to = Some(to);
        }
        !is_kept
    });
    layers.into_iter().map(|(_, value)| value).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_deleted(layers: &[(Epoch, Epoch)], kept_ids: &[Epoch]) -> Vec<(Epoch, Epoch)> {
        let layers = layers.iter().map(|layer| (*layer, *layer)).collect();
        list_unreachable(layers, &kept_ids.iter().copied().collect(), *kept_ids.last().unwrap())
    }

    #[test]
    fn only_the_chains_of_kept_snapshots_remain() {
        let layers = [(0, 1), (1, 2), (2, 3), (0, 4), (0, 5), (5, 6)];
        assert_eq!(list_deleted(&layers, &[2, 6]), [(0, 4), (2, 3)]);
    }

    #[test]
    fn a_push_in_progress_keeps_the_chain_that_it_extends() {
        assert_eq!(list_deleted(&[(0, 1), (0, 2), (2, 3), (0, 4), (3, 5)], &[4]), [(0, 1)]);
    }

    #[test]
    fn alternative_layers_and_those_before_a_missing_one_remain() {
        assert_eq!(list_deleted(&[(0, 1), (0, 2), (0, 3), (2, 3)], &[3]), [(0, 1)]);
        assert_eq!(list_deleted(&[(0, 1), (0, 2), (3, 4)], &[4]), [(0, 1)]);
    }
}
