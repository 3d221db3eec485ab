//! Deletes old snapshots from a backup.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use serde::Serialize;
use worldcut_protocol::ids::Epoch;

use super::check::describe_damage;
use super::manifest::parse_layer_epochs;
use super::objects::catch_unreadable;
use super::pending::is_expired;
use super::staging::delete_staging_files;
use super::{Backup, LAYERS_PREFIX, Listing, MAX_CONCURRENT_REQUESTS, SNAPSHOTS_PREFIX};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

#[derive(Debug, Default, Serialize)]
pub(crate) struct PruneReport {
    /// The snapshots that were deleted.
    pub snapshots: Vec<Epoch>,
    pub deleted_bytes: u64,
    /// One for each damaged manifest.
    pub warnings: Vec<String>,
}

#[derive(Clone, Copy)]
pub(crate) struct PruneOptions {
    pub recent_count: NonZeroUsize,
    pub day_count: usize,
    /// How long before the newest copy the [segments](super::segments) are kept.
    pub segment_duration: Duration,
    pub scrub_duration: Duration,
}

impl Backup {
    /// Keeps the named snapshots, the newest `recent_count`, and the last one of each of the
    /// newest `day_count` days that have any, and those of [forks](super::forks). Deletes the
    /// others, and the layers that only they use. Fails instead of deleting a snapshot while the
    /// newest one is not restorable.
    pub(crate) async fn prune_snapshots(&self, options: PruneOptions) -> Result<PruneReport> {
        let PruneOptions { recent_count, day_count, segment_duration, scrub_duration } = options;
        let mut listing = self.list_copies().await?;
        let mut report = PruneReport::default();
        if let Some(directory) = self.directory.clone() {
            let delete = tokio::task::spawn_blocking(move || delete_staging_files(&directory.path));
            report.deleted_bytes += delete.await??;
        }
        let newest_id = listing.copies.last().map(|(snapshot, _)| snapshot.id);
        report.snapshots = list_expired_ids(&listing, recent_count, day_count);
        if let Some(newest_id) = newest_id.filter(|_| !report.snapshots.is_empty()) {
            self.check_newest_copy(newest_id, scrub_duration).await?;
            // During the scrub, a push may have named a copy, or displaced the newest ones.
            listing = self.list_copies().await?;
            let expired_ids = list_expired_ids(&listing, recent_count, day_count);
            report.snapshots.retain(|id| expired_ids.contains(id));
        }
        let base_id = self.find_base_id(&listing).await?;
        report.snapshots.retain(|id| Some(*id) != base_id);
        report.deleted_bytes += self.prune_segments(&listing, segment_duration, base_id).await?;
        // A damaged manifest may be a named snapshot's, and may be repairable.
        let (mut kept_ids, warnings): (BTreeSet<_>, _) = listing.damaged.into_iter().unzip();
        report.warnings = warnings;
        let Some(newest_id) = newest_id.min(listing.copies.last().map(|(it, _)| it.id)) else {
            return Ok(report);
        };
        let listed_ids = listing.copies.iter().map(|(snapshot, _)| snapshot.id);
        kept_ids.extend(listed_ids.filter(|id| !report.snapshots.contains(id)));
        let cluster_ids = listing.ids_by_cluster.into_keys().collect();
        self.delete_copies(report, kept_ids, newest_id, &cluster_ids).await
    }

    /// Returns the copy from which a restore of the newest snapshot starts.
    async fn find_base_id(&self, listing: &Listing) -> Result<Option<Epoch>> {
        let Some((newest, _)) = listing.copies.last() else { return Ok(None) };
        // A concurrent prune may have deleted the copy.
        let Ok(copy) = catch_unreadable(self.read_manifest(newest.id).await)? else {
            return Ok(None);
        };
        Ok(Some(self.find_last_route(&copy).await?.base.snapshot.id))
    }

    /// Fails unless copy `id` is restorable. If a concurrent command deletes or displaces that copy,
    /// the one that is then the newest is checked instead.
    async fn check_newest_copy(&self, mut id: Epoch, scrub_duration: Duration) -> Result<()> {
        while let Err(error) = self.check_copy(id, scrub_duration).await {
            let ids = self.list_manifest_ids().await?;
            id = *ids.last().filter(|_| !ids.contains(&id)).ok_or(error)?;
        }
        Ok(())
    }

    async fn check_copy(&self, id: Epoch, scrub_duration: Duration) -> Result<()> {
        let manifest = self.read_manifest(id).await?;
        let chains = self.check_chains(&manifest, scrub_duration).await?;
        if let Some(damage) = describe_damage(&manifest, &chains) {
            bail!("nothing is deleted until `backup push` repairs the newest copy; {damage}");
        }
        Ok(())
    }

    /// Deletes the snapshots of `report`, unless a push has named them, and then the unused layers.
    /// `cluster_ids` are those of the listing that had `newest_id`.
    async fn delete_copies(
        &self,
        mut report: PruneReport,
        mut kept_ids: BTreeSet<Epoch>,
        newest_id: Epoch,
        cluster_ids: &BTreeSet<String>,
    ) -> Result<PruneReport> {
        self.delete_manifests(&report.snapshots).await?;
        self.restore_named_manifests(newest_id).await?;
        kept_ids.extend(self.collect_referenced_ids().await?);
        let remaining_ids = self.list_numbers(SNAPSHOTS_PREFIX).await?;
        report.snapshots.retain(|id| remaining_ids.binary_search(id).is_err());

        for cluster in self.list_prefixes(&LAYERS_PREFIX.into()).await? {
            let shards = stream::iter(self.list_prefixes(&cluster).await?);
            let has_copy = cluster.filename().is_some_and(|id| cluster_ids.contains(id));
            let sizes =
                shards.map(|shard| self.prune_layers(shard, &kept_ids, newest_id, has_copy));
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
        cluster_has_copy: bool,
    ) -> Result<u64> {
        let objects = self.list_objects(&prefix).await?.into_iter();
        let layers = objects.filter_map(|meta| Some((parse_layer_epochs(&meta.location)?, meta)));
        let mut unused = list_unreachable(layers.collect(), kept_ids, newest_id);
        // A cluster without a copy may be taking over, with ids below `newest_id`.
        unused.retain(|layer| cluster_has_copy || is_expired(layer));
        let byte_count = unused.iter().map(|object| object.size).sum();
        self.delete_objects(unused.into_iter().map(|object| object.location).collect()).await?;
        Ok(byte_count)
    }
}

/// Returns the intact copies that [`Backup::prune_snapshots`] does not keep, newest first.
fn list_expired_ids(listing: &Listing, recent_count: NonZeroUsize, day_count: usize) -> Vec<Epoch> {
    let mut kept_ids = BTreeSet::from_iter(listing.pre_start_ids.iter().copied());
    let snapshots = || listing.copies.iter().rev().map(|(snapshot, _)| snapshot);
    // A refused cluster keeps the copies that it would keep without the other's pushes.
    for max_id in listing.fork_ids.iter().chain([&Epoch::MAX]) {
        let mut days = BTreeSet::new();
        for (rank, snapshot) in snapshots().filter(|it| it.id <= *max_id).enumerate() {
            // `manager recover` records time 0 for a snapshot that only the stores know.
            let day = snapshot.unix_time_ms / DAY_MS;
            let is_daily = snapshot.unix_time_ms > 0 && days.len() < day_count && days.insert(day);
            if is_daily || rank < recent_count.get() || snapshot.name.is_some() {
                kept_ids.insert(snapshot.id);
            }
        }
    }
    snapshots().map(|snapshot| snapshot.id).filter(|id| !kept_ids.contains(id)).collect()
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
    use std::fs::{self, File};
    use std::pin::pin;
    use std::task::Poll;
    use std::time::SystemTime;

    use futures_util::future::maybe_done;
    use serde_json::json;
    use worldcut_protocol::protocol::admin::SnapshotInfo;
    use worldcut_protocol::topology::WorldMap;

    use super::*;
    use crate::backup::manifest::{Chain, FORMAT_VERSION};
    use crate::backup::{DISPLACED_PREFIX, Location, Manifest};

    fn build_options(day_count: usize) -> PruneOptions {
        PruneOptions {
            recent_count: NonZeroUsize::MIN,
            day_count,
            segment_duration: Duration::ZERO,
            scrub_duration: Duration::ZERO,
        }
    }

    /// Writes a copy of snapshot `id`. Its layer is intact unless it is downloaded.
    async fn write_copy(backup: &Backup, id: Epoch) -> Result<Manifest> {
        write_cluster_copy(backup, "test", id).await
    }

    async fn write_cluster_copy(backup: &Backup, cluster_id: &str, id: Epoch) -> Result<Manifest> {
        let mut manifest: Manifest = serde_json::from_value(json!({
            "format_version": FORMAT_VERSION,
            "cluster_id": cluster_id,
            "snapshot": SnapshotInfo { id, ..SnapshotInfo::default() },
            "map": WorldMap::new(1, 1),
            "config": "",
            "layer_ends": [[id, "0"]],
            "chains": [{"layer_count": 1}],
        }))?;
        let layer = manifest.map.list_shards().flat_map(|it| manifest.list_layers(it)).next();
        let layer = layer.unwrap();
        let e_tag = backup.write_object(&manifest.get_layer_path(layer), "0".into()).await?;
        manifest.chains[0] = Chain::default();
        manifest.chains[0].push_layer(layer, 1, e_tag.as_deref());
        backup.write_object(&format!("snapshots/{id}.json").into(), manifest.encode()).await?;
        Ok(manifest)
    }

    #[tokio::test]
    async fn a_copy_that_is_named_during_the_scrub_is_kept() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let backup = Location::parse(directory.path().to_str().unwrap(), None)?.open_backup()?;
        let mut named = write_copy(&backup, 1).await?;
        named.snapshot.name = Some("release".into());
        write_copy(&backup, 2).await?;
        write_copy(&backup, 3).await?;
        // A prune deletes this file between its listing and its scrub.
        let staging_path = directory.path().join("snapshots/4.json#1");
        File::create(&staging_path)?.set_modified(SystemTime::UNIX_EPOCH)?;
        let mut prune = pin!(backup.prune_snapshots(build_options(0)));
        let report = std::future::poll_fn(|context| {
            if !staging_path.exists() {
                fs::write(directory.path().join("snapshots/1.json"), named.encode())?;
                File::create(&staging_path)?;
            }
            prune.as_mut().poll(context)
        });
        assert_eq!(report.await?.snapshots, [2]);
        assert!(backup.check_chains(&named, Duration::ZERO).await?[0].is_ok());
        Ok(())
    }

    #[tokio::test]
    async fn a_copy_that_is_named_after_the_last_listing_is_kept() -> Result<()> {
        for is_prune_killed in [false, true] {
            let directory = tempfile::tempdir()?;
            let backup = Location::Directory(directory.path().into()).open_backup()?;
            let mut named = write_copy(&backup, 1).await?;
            write_copy(&backup, 2).await?;
            write_copy(&backup, 3).await?;
            let snapshots = list_expired_ids(&backup.list_copies().await?, NonZeroUsize::MIN, 0);
            named.snapshot.name = Some("release".into());
            backup.replace_manifest(&named).await?;
            if is_prune_killed {
                backup.delete_manifests(&snapshots).await?;
                backup.prune_snapshots(build_options(0)).await?;
            } else {
                let report = PruneReport { snapshots, ..PruneReport::default() };
                assert_eq!(
                    backup
                        .delete_copies(report, [3].into(), 3, &["test".into()].into())
                        .await?
                        .snapshots,
                    [2]
                );
            }
            let copies = backup.list_copies().await?.copies;
            assert_eq!((copies.len(), &copies[0].0), (2, &named.snapshot));
            assert!(backup.check_chains(&named, Duration::ZERO).await?[0].is_ok());
        }
        Ok(())
    }

    #[tokio::test]
    async fn a_recovered_copy_without_a_time_is_kept_and_counts_as_no_day() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let backup = Location::Directory(directory.path().into()).open_backup()?;
        for (id, day) in [(1, 100), (2, 101), (3, 0), (4, 102)] {
            let mut manifest = write_copy(&backup, id).await?;
            manifest.snapshot.unix_time_ms = day * DAY_MS;
            manifest.snapshot.name = (day == 0).then(|| format!("recovered-{id}"));
            backup.replace_manifest(&manifest).await?;
        }
        let report = backup.prune_snapshots(build_options(2)).await?;
        assert_eq!(report.snapshots, [1]);
        Ok(())
    }

    /// Runs a prune that keeps one copy, and suspends it for `action` at its deletion of the expired
    /// file `trigger_key`. The layers of the manifest that `action` returns must remain.
    async fn run_during_prune(
        backup: &Backup,
        trigger_key: &str,
        action: impl Future<Output = Result<Manifest>>,
    ) -> Result<()> {
        let trigger_path = backup.directory.as_ref().unwrap().path.join(trigger_key);
        fs::create_dir_all(trigger_path.parent().unwrap())?;
        File::create(&trigger_path)?.set_modified(SystemTime::UNIX_EPOCH)?;
        let mut prune = pin!(maybe_done(backup.prune_snapshots(build_options(0))));
        std::future::poll_fn(|context| match trigger_path.exists() {
            true => prune.as_mut().poll(context),
            false => Poll::Ready(()),
        })
        .await;
        assert!(!trigger_path.exists(), "the prune has not deleted {trigger_key}");
        let pushed = action.await?;
        prune.as_mut().await;
        prune.take_output().unwrap()?;
        assert_eq!(backup.check_chains(&pushed, Duration::ZERO).await?[0].as_ref().err(), None);
        Ok(())
    }

    #[tokio::test]
    async fn a_prune_succeeds_although_another_deletes_the_newest_copy_that_it_listed() -> Result<()>
    {
        let directory = tempfile::tempdir()?;
        let backup = write_two_copies(directory.path()).await?;
        let push_and_prune = async {
            let pushed = write_copy(&backup, 10).await?;
            backup.prune_snapshots(build_options(0)).await.map(|_| pushed)
        };
        run_during_prune(&backup, "snapshots/4.json#1", push_and_prune).await
    }

    #[tokio::test]
    async fn a_prune_keeps_the_layers_of_a_cluster_that_takes_over_with_lower_ids() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let backup = write_two_copies(directory.path()).await?;
        let upload_layers = async {
            backup.displace_manifests(&[9]).await?;
            write_foreign_layers(&backup).await
        };
        run_during_prune(&backup, "pending/1.0", upload_layers).await
    }

    #[tokio::test]
    async fn the_layers_of_a_cluster_without_a_copy_expire() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let backup = write_two_copies(directory.path()).await?;
        write_foreign_layers(&backup).await?;
        let layer_path = directory.path().join("layers/other/0/0-5.0");
        File::open(&layer_path)?.set_modified(SystemTime::UNIX_EPOCH)?;
        backup.prune_snapshots(build_options(0)).await?;
        assert!(!layer_path.exists());
        Ok(())
    }

    #[tokio::test]
    async fn a_take_over_skips_a_manifest_that_a_prune_has_deleted() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let backup = write_two_copies(directory.path()).await?;
        backup.displace_manifests(&[8, 9]).await?;
        assert_eq!(backup.list_numbers(DISPLACED_PREFIX).await?, [9]);
        Ok(())
    }

    /// Writes two chains of another cluster without their manifests, and returns the first's manifest.
    async fn write_foreign_layers(backup: &Backup) -> Result<Manifest> {
        let first = write_cluster_copy(backup, "other", 5).await?;
        write_cluster_copy(backup, "other", 6).await?;
        backup.delete_manifests(&[5, 6]).await.map(|()| first)
    }

    /// Returns a backup with the copies 1 and 9.
    async fn write_two_copies(directory: &std::path::Path) -> Result<Backup> {
        let backup = Location::Directory(directory.into()).open_backup()?;
        write_copy(&backup, 1).await?;
        write_copy(&backup, 9).await.map(|_| backup)
    }

    /// A directory of procfs can be listed, and its `fsync` fails.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn no_layer_is_deleted_until_the_deletion_of_its_manifest_is_synced() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let backup = Location::Directory(directory.path().into()).open_backup()?;
        let deleted = write_copy(&backup, 1).await?;
        write_copy(&backup, 2).await?;
        fs::remove_dir_all(directory.path().join(SNAPSHOTS_PREFIX))?;
        std::os::unix::fs::symlink("/proc/self/ns", directory.path().join(SNAPSHOTS_PREFIX))?;
        let result = backup
            .delete_copies(PruneReport::default(), [2].into(), 2, &["test".into()].into())
            .await;
        assert!(backup.check_chains(&deleted, Duration::ZERO).await?[0].is_ok());
        assert!(result.unwrap_err().to_string().contains("cannot sync"));
        Ok(())
    }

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
