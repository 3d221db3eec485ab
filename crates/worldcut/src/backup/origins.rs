//! Chooses the generation and the epoch at which a restored cluster starts.

use std::ops::Range;

use anyhow::{Result, ensure};
use rand::seq::IteratorRandom;
use worldcut_protocol::ids::{Epoch, Generation, MAX_GENERATION};
use worldcut_protocol::lineage::Restore;
use worldcut_protocol::origin::Origin;

use super::lineages::collect_histories;
use super::objects::{catch_damage, catch_unreadable, get_json_path};
use super::{Backup, DISPLACED_PREFIX, Manifest, ORIGINS_PREFIX, SNAPSHOTS_PREFIX};

/// The lost cluster went on after its last push, so a restore skips numbers that it may have used.
/// The skip is random, because another copy of the backup may be restored too. An id has 20 bits
/// for its generation, which leaves room for about 340 successive take-overs.
const SKIPPED_GENERATIONS: Range<Generation> = 1_024..5_120;
/// At least nine years of snapshots at the default interval. The epoch also sets the id counters.
const SKIPPED_EPOCHS: Range<Epoch> = 1 << 32..1 << 40;

impl Backup {
    /// Plans an origin and records it, which lets its cluster take over the backup.
    pub(crate) async fn claim_origin(&self, restored: &Manifest) -> Result<Origin> {
        let origin = self.plan_origin(restored).await?;
        let generation = origin.restore.generation;
        let path = get_json_path(ORIGINS_PREFIX, generation.into());
        let is_created =
            self.create_or_find_object(&path, serde_json::to_vec(&origin)?.into()).await?;
        ensure!(is_created, "a concurrent restore has claimed generation {generation}; try again");
        Ok(origin)
    }

    /// Draws the numbers of a cluster that starts from `restored`, and writes nothing. They are above
    /// those of every copied snapshot, and of every claim.
    ///
    /// Claims above the newest copy are of clusters that never pushed, normally drills. Once they
    /// span half of the remaining generations, new ones are drawn between them instead, so that no
    /// number of drills prevents a recovery.
    pub(crate) async fn plan_origin(&self, restored: &Manifest) -> Result<Origin> {
        let ids = self.list_manifest_ids().await?;
        let displaced_ids = self.list_numbers(DISPLACED_PREFIX).await?;
        // A take-over that was interrupted may have displaced every manifest.
        let (newest, last_id) = match self.find_last_intact_manifest(&ids).await? {
            Some(copy) => {
                self.find_restore_point(&copy).await.map(|it| (it.manifest, it.last_id))?
            }
            None => (restored.clone(), 0),
        };
        // The name of a damaged object still gives a lower bound.
        let mut generation = newest.get_max_generation().max(restored.get_max_generation());
        let mut epoch = ids
            .iter()
            .chain(&displaced_ids)
            .copied()
            .fold(last_id.max(restored.snapshot.id), Epoch::max);
        let claims = self.list_numbers(ORIGINS_PREFIX).await?;
        let max_skipped_claim = u64::from(generation.midpoint(MAX_GENERATION));
        let skipped_claims =
            if claims.last() > Some(&max_skipped_claim) { &[] } else { &claims[..] };
        let mut unread_claim_count = 0;
        for &number in skipped_claims.iter().rev() {
            generation = generation.max(number.try_into()?);
            if let Ok(claimed) = catch_unreadable(self.read_origin(number).await)? {
                epoch = epoch.max(claimed.restore.first_epoch);
                break;
            }
            unread_claim_count += 1;
        }
        epoch += unread_claim_count * SKIPPED_EPOCHS.end;
        let generation = (generation + SKIPPED_GENERATIONS.start..)
            .filter(|candidate| claims.binary_search(&u64::from(*candidate)).is_err())
            .take(SKIPPED_GENERATIONS.len())
            .choose(&mut rand::rng())
            .expect("the range is unbounded");
        ensure!(
            generation + SKIPPED_GENERATIONS.start <= MAX_GENERATION,
            "the backup's restores have used up the {MAX_GENERATION} generations that an id can name"
        );
        let first_epoch = epoch + rand::random_range(SKIPPED_EPOCHS);
        let restore = Restore { snapshot: restored.snapshot.id, generation, first_epoch };
        // After a take-over, another cluster has copied `restored`, and its last push counts too.
        let (mut quarantined_tags, mut banned_actors) =
            (newest.quarantined_tags.clone(), newest.banned_actors.clone());
        if newest.cluster_id != restored.cluster_id {
            let last = self.find_last_copy_of_cluster(restored).await?;
            let tags = last.quarantined_tags.iter();
            quarantined_tags.extend(tags.filter(|it| !newest.quarantined_tags.contains(it)));
            banned_actors.extend(last.banned_actors);
        }
        Ok(Origin {
            restore,
            earlier_lineage: collect_histories(&newest, restored),
            quarantined_tags,
            banned_actors,
            earlier_restores: newest.restores,
        })
    }

    /// Returns the claim of `generation`, unless it is missing or damaged.
    pub(super) async fn find_origin(&self, generation: u64) -> Result<Option<Origin>> {
        Ok(catch_damage(self.read_origin(generation).await)?.ok())
    }

    async fn read_origin(&self, generation: u64) -> Result<Origin> {
        let path = get_json_path(ORIGINS_PREFIX, generation);
        self.read_object(&path, |json| Ok(serde_json::from_slice(&json)?)).await
    }

    /// Returns the newest readable manifest of the cluster that wrote `copy`.
    async fn find_last_copy_of_cluster(&self, copy: &Manifest) -> Result<Manifest> {
        let mut later = Vec::new();
        for prefix in [SNAPSHOTS_PREFIX, DISPLACED_PREFIX] {
            let ids = self.list_numbers(prefix).await?.into_iter();
            later.extend(ids.filter(|id| *id > copy.snapshot.id).map(|id| (id, prefix)));
        }
        later.sort_unstable();
        for (id, prefix) in later.into_iter().rev() {
            let result = catch_unreadable(self.read_manifest_from(prefix, id).await)?;
            if let Some(manifest) = result.ok().filter(|it| it.cluster_id == copy.cluster_id) {
                return Ok(self.find_restore_point(&manifest).await?.manifest);
            }
        }
        Ok(copy.clone())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tempfile::TempDir;
    use worldcut_protocol::lineage::{HistoryId, Lineage};

    use super::*;
    use crate::backup::Location;
    use crate::backup::lineages::tests::write_manifest;

    /// Returns a backup with one copy, of snapshot 4.
    async fn create_backup() -> Result<(TempDir, Backup, Manifest)> {
        let directory = tempfile::tempdir()?;
        let backup = Location::Directory(directory.path().into()).open_backup()?;
        let manifest = write_manifest(&backup, 4, &Lineage::default()).await?;
        Ok((directory, backup, manifest))
    }

    #[tokio::test]
    async fn a_restore_skips_the_numbers_of_an_unreadable_or_damaged_claim() -> Result<()> {
        for is_unreadable in [true, false] {
            let (directory, backup, manifest) = create_backup().await?;
            let first = backup.claim_origin(&manifest).await?.restore;
            let path = directory.path().join(format!("origins/{}.json", first.generation));
            fs::remove_file(&path)?;
            match is_unreadable {
                true => std::os::unix::fs::symlink(&path, &path)?,
                false => fs::write(&path, "{")?,
            }
            let second = backup.claim_origin(&manifest).await?.restore;
            assert!(second.generation >= first.generation + SKIPPED_GENERATIONS.start);
            assert!(second.first_epoch >= SKIPPED_EPOCHS.end + SKIPPED_EPOCHS.start, "{second:?}");
        }
        Ok(())
    }

    #[tokio::test]
    async fn a_backup_allows_any_number_of_restores() -> Result<()> {
        let (_directory, backup, manifest) = create_backup().await?;
        let mut generations = Vec::new();
        for _ in 0..=MAX_GENERATION / SKIPPED_GENERATIONS.start {
            generations.push(backup.claim_origin(&manifest).await?.restore.generation);
        }
        assert!(generations[..100].is_sorted_by(|a, b| a + SKIPPED_GENERATIONS.start <= *b));
        assert!(generations.last() < Some(&(2 * SKIPPED_GENERATIONS.end)), "{generations:?}");
        Ok(())
    }

    #[tokio::test]
    async fn a_displaced_copy_is_restored_if_no_other_is_left() -> Result<()> {
        let (_directory, backup, manifest) = create_backup().await?;
        backup.displace_manifests(&[4]).await?;
        assert_eq!(backup.claim_origin(&manifest).await?.restore.snapshot, 4);
        Ok(())
    }

    #[tokio::test]
    async fn a_restore_of_a_replaced_clusters_copy_keeps_the_quarantines_of_both() -> Result<()> {
        let (_directory, backup, restored) = create_backup().await?;
        let origin = backup.claim_origin(&restored).await?;
        let new_id = origin.restore.first_epoch;
        let mut old = write_manifest(&backup, new_id + 9, &Lineage::default()).await?;
        old.quarantined_tags = vec![7];
        backup.replace_manifest(&old).await?;
        backup.displace_manifests(&[old.snapshot.id]).await?;
        let mut new = write_manifest(&backup, new_id, &origin.build_lineage(HistoryId(1))).await?;
        (new.cluster_id, new.quarantined_tags) = ("new".into(), vec![8]);
        backup.replace_manifest(&new).await?;
        assert_eq!(backup.claim_origin(&restored).await?.quarantined_tags, [8, 7]);
        Ok(())
    }

    #[tokio::test]
    async fn a_copy_of_format_1_keeps_its_restores_after_a_take_over() -> Result<()> {
        let (_directory, backup, base) = create_backup().await?;
        let origin = backup.claim_origin(&base).await?;
        let lineage = origin.build_lineage(HistoryId(1));
        write_manifest(&backup, origin.restore.first_epoch, &lineage).await?;
        let restores = vec![Restore { snapshot: 2, generation: 2, first_epoch: 10 }];
        let expected = Lineage::from_restores(&restores).locate(12);
        let mut restored = Manifest { lineage: None, restores, ..base };
        restored.snapshot.id = 12;
        let lineage = backup.claim_origin(&restored).await?.build_lineage(HistoryId(2));
        assert_eq!(lineage.get_current().base, expected);
        Ok(())
    }
}
