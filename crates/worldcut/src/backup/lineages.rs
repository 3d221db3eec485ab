//! The histories that a restored cluster must know, to tell each client which actions it has lost.

use anyhow::Result;
use worldcut_core::lineage::{HistoryId, Lineage};

use super::{Backup, Manifest, ORIGINS_PREFIX};

impl Backup {
    /// Returns the histories of `newest` and of `restored`, which differ after a take-over, and those
    /// of other restores whose epochs are below `restored`. Returns `None` for format 1.
    pub(super) async fn collect_histories(
        &self,
        newest: &Manifest,
        restored: &Manifest,
    ) -> Result<Option<Lineage>> {
        let (Some(mut lineage), Some(own)) = (newest.lineage.clone(), &restored.lineage) else {
            return Ok(newest.lineage.clone());
        };
        lineage.merge(own);
        let mut generations = self.list_numbers(ORIGINS_PREFIX).await?;
        generations.retain(|generation| *generation > restored.snapshot.generation.into());
        for generation in generations {
            let Some(origin) = self.find_origin(generation).await? else { continue };
            let first_epoch = origin.restore.first_epoch;
            if first_epoch > restored.snapshot.id {
                break;
            }
            // A cluster that has never pushed has an unknown id, so only its generation identifies it.
            if lineage.list_histories().iter().all(|history| history.first_epoch != first_epoch) {
                lineage.merge(&origin.build_lineage(HistoryId(rand::random())));
            }
        }
        lineage.remove_overlapping(own.locate(restored.snapshot.id));
        Ok(Some(lineage))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use worldcut_core::ids::Epoch;
    use worldcut_core::lineage::{Cause, Continuity, History};
    use worldcut_core::protocol::admin::SnapshotInfo;
    use worldcut_core::topology::WorldMap;

    use super::*;
    use crate::backup::manifest::FORMAT_VERSION;
    use crate::backup::{Location, SNAPSHOTS_PREFIX, get_json_path};

    const BASE_ID: Epoch = 4;

    async fn write_manifest(backup: &Backup, id: Epoch, lineage: &Lineage) -> Result<Manifest> {
        let generation = lineage.get_current().first_generation;
        let manifest: Manifest = serde_json::from_value(json!({
            "format_version": FORMAT_VERSION,
            "cluster_id": "test",
            "snapshot": SnapshotInfo { id, generation, ..SnapshotInfo::default() },
            "map": WorldMap::new(1, 1),
            "config": "",
            "lineage": lineage,
            "layer_ends": [[id, "0"]],
            "chains": [{"layer_count": 1}],
        }))?;
        backup.write_object(&get_json_path(SNAPSHOTS_PREFIX, id), manifest.encode()).await?;
        Ok(manifest)
    }

    /// After a restore, the old cluster starts cold and pushes. That copy is then restored too.
    async fn check_outcomes(has_taken_over: bool, are_old_ids_higher: bool) -> Result<()> {
        let directory = tempfile::tempdir()?;
        let backup = Location::Directory(directory.path().into()).open_backup()?;
        let [first_id, cold_id, unpushed_id, new_id, last_id] = [1, 2, 3, 4, 5].map(HistoryId);
        let mut old = Lineage::new(first_id);
        let origin = backup.claim_origin(&write_manifest(&backup, BASE_ID, &old).await?).await?;
        let (new, new_epoch) = (origin.build_lineage(new_id), origin.restore.first_epoch);
        let first_epoch = if are_old_ids_higher { new_epoch + (1 << 30) } else { 1 << 30 };
        old.set_end(first_id, Some((1, 9)));
        old.add_history(History {
            id: cold_id,
            cause: Cause::ColdStart,
            base: old.locate(9),
            first_generation: 2,
            first_epoch,
            first_term: 2,
            end: None,
        });
        let restored = write_manifest(&backup, first_epoch + 5, &old).await?;
        if has_taken_over {
            if are_old_ids_higher {
                backup.displace_manifests(&[restored.snapshot.id]).await?;
            }
            write_manifest(&backup, new_epoch + 5, &new).await?;
        }

        let lineage = backup.claim_origin(&restored).await?.build_lineage(last_id);
        for (id, generation) in [(cold_id, 2), (unpushed_id, 3)] {
            let expected = Continuity::Restored(restored.snapshot.id);
            assert_eq!(lineage.check_continuity(id, generation), expected);
        }
        let continuity = lineage.check_continuity(new_id, origin.restore.generation);
        assert!(matches!(continuity, Continuity::Restored(id) if id < new_epoch), "{continuity:?}");
        Ok(())
    }

    #[tokio::test]
    async fn a_restore_of_a_copy_from_before_a_take_over_revokes_only_what_it_lacks() -> Result<()>
    {
        check_outcomes(true, false).await?;
        check_outcomes(true, true).await
    }

    #[tokio::test]
    async fn a_restore_revokes_the_actions_of_a_restored_cluster_that_never_pushed() -> Result<()> {
        check_outcomes(false, false).await?;
        check_outcomes(false, true).await
    }

    #[tokio::test]
    #[should_panic(expected = "an action that the world lacks stays durable")]
    async fn known_issue_a_restore_revokes_the_actions_of_a_cluster_from_a_separate_backup() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [backup, mirror] = directories
            .each_ref()
            .map(|it| Location::Directory(it.path().into()).open_backup().unwrap());
        let lineage = Lineage::new(HistoryId(1));
        let base = write_manifest(&mirror, BASE_ID, &lineage).await.unwrap();
        let other = mirror.claim_origin(&base).await.unwrap().restore;
        // The original's cold starts have taken its ids past the other cluster's.
        let restored = write_manifest(&backup, other.first_epoch + 9, &lineage).await.unwrap();
        let lineage = backup.claim_origin(&restored).await.unwrap().build_lineage(HistoryId(2));
        // Both generations are random, and the other cluster's is the lower one in half of the cases.
        let generation = lineage.get_current().first_generation - 1;
        let continuity = lineage.check_continuity(HistoryId(3), generation);
        let is_durable = matches!(continuity, Continuity::Restored(id) if id >= other.first_epoch);
        assert!(!is_durable, "an action that the world lacks stays durable");
    }
}
