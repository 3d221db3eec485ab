//! The histories that a restored cluster must know, to tell each client which actions it has lost.

use worldcut_protocol::lineage::Lineage;

use super::Manifest;

/// Returns the histories of `newest` and of `restored`, which differ after a take-over. Returns
/// `None` if both have format 1.
pub(super) fn collect_histories(newest: &Manifest, restored: &Manifest) -> Option<Lineage> {
    newest.lineage.as_ref().or(restored.lineage.as_ref())?;
    let [mut lineage, own] = [newest, restored]
        .map(|it| it.lineage.clone().unwrap_or_else(|| Lineage::from_restores(&it.restores)));
    lineage.merge(&own);
    lineage.remove_overlapping(own.locate(restored.snapshot.id));
    Some(lineage)
}

#[cfg(test)]
pub(super) mod tests {
    use anyhow::Result;
    use serde_json::json;
    use worldcut_protocol::ids::Epoch;
    use worldcut_protocol::lineage::{Cause, Continuity, History, HistoryId, Restore};
    use worldcut_protocol::protocol::admin::SnapshotInfo;
    use worldcut_protocol::topology::WorldMap;

    use super::*;
    use crate::backup::manifest::FORMAT_VERSION;
    use crate::backup::{Backup, Location, SNAPSHOTS_PREFIX, get_json_path};

    const BASE_ID: Epoch = 4;

    pub(in crate::backup) async fn write_manifest(
        backup: &Backup,
        id: Epoch,
        lineage: &Lineage,
    ) -> Result<Manifest> {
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

    /// Returns what `lineage` tells a client whose last `sync` was in the current history of `seen`.
    fn check_client(lineage: &Lineage, seen: &Lineage) -> Continuity {
        let History { id, first_generation, .. } = *seen.get_current();
        match lineage.find_history(id) {
            Some(_) => lineage.check_continuity(id, first_generation),
            None => lineage.check_ancestors(&seen.list_ancestors(id)),
        }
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
        let mut unpushed = old.clone();
        let (snapshot, first_epoch) = (first_epoch + 7, first_epoch + (1 << 30));
        unpushed.add_restore(unpushed_id, Restore { snapshot, generation: 3, first_epoch });
        for seen in [&old, &unpushed] {
            assert_eq!(check_client(&lineage, seen), Continuity::Restored(restored.snapshot.id));
        }
        let continuity = check_client(&lineage, &new);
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
    async fn a_restore_skips_the_generations_of_a_recovered_snapshots_history() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let backup = Location::Directory(directory.path().into()).open_backup()?;
        let mut lineage = Lineage::new(HistoryId(1));
        lineage
            .add_restore(HistoryId(2), Restore { snapshot: 1, generation: 9_000, first_epoch: 2 });
        let mut recovered = write_manifest(&backup, BASE_ID, &lineage).await?;
        recovered.snapshot.generation = 0;
        backup.replace_manifest(&recovered).await?;
        assert!(backup.claim_origin(&recovered).await?.restore.generation > 9_000);
        Ok(())
    }

    #[tokio::test]
    async fn a_restore_revokes_the_actions_of_a_restored_cluster_that_never_pushed() -> Result<()> {
        check_outcomes(false, false).await?;
        check_outcomes(false, true).await
    }

    #[tokio::test]
    async fn a_restore_revokes_the_actions_of_a_cluster_from_a_separate_backup() -> Result<()> {
        let directories = [tempfile::tempdir()?, tempfile::tempdir()?];
        let [backup, mirror] = directories
            .each_ref()
            .map(|it| Location::Directory(it.path().into()).open_backup().unwrap());
        let lineage = Lineage::new(HistoryId(1));
        let other = mirror.claim_origin(&write_manifest(&mirror, BASE_ID, &lineage).await?).await?;
        // The original's ids have passed the other cluster's.
        let restored = write_manifest(&backup, other.restore.first_epoch + 9, &lineage).await?;
        let lineage = backup.claim_origin(&restored).await?.build_lineage(HistoryId(2));
        let continuity = check_client(&lineage, &other.build_lineage(HistoryId(3)));
        assert_eq!(continuity, Continuity::Restored(BASE_ID));
        Ok(())
    }
}
