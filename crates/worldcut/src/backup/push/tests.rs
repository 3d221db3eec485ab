use worldcut_protocol::lineage::HistoryId;

use super::*;
use crate::backup::Location;
use crate::backup::lineages::tests::write_manifest;
use crate::cluster::Config;

/// Passes a push of a stopped cluster to `check`, and the manifest of the backup's only copy, 1.
async fn check_push(check: impl AsyncFnOnce(Push, Manifest) -> Result<()>) -> Result<()> {
    let [cluster_directory, backup_directory] = [tempfile::tempdir()?, tempfile::tempdir()?];
    let config = Config::parse("[cluster]\nmachines = 1\nservers = 1\n")?;
    let cluster = &Cluster::create(&cluster_directory, &config)?;
    let backup = &Location::Directory(backup_directory.path().into()).open_backup()?;
    let push = Push {
        backup,
        cluster,
        admin: &cluster.connect_admin().await?,
        cluster_id: "test".into(),
        options: PushOptions {
            scrub_duration: Duration::ZERO,
            may_take_over: false,
            required_id: None,
            is_following: false,
        },
        end_id: 0,
        unchanged_since: None,
        disk_ids: BTreeSet::new(),
        has_store_disk_id: false,
        known_ids: vec![1],
        report: PushReport::default(),
    };
    check(push, write_manifest(backup, 1, &Lineage::new(HistoryId(1))).await?).await
}

#[tokio::test]
async fn a_push_commits_nothing_after_a_take_over_has_displaced_its_newest_copy() -> Result<()> {
    check_push(async |mut push, first| {
        let [second, third] = [2, 3].map(|id| Manifest {
            snapshot: SnapshotInfo { id, ..first.snapshot.clone() },
            ..first.clone()
        });
        assert!(push.commit_copy(&second).await?);
        // The other cluster has written neither a manifest nor a fence yet.
        push.backup.displace_manifests(&[2]).await?;
        assert!(!push.commit_copy(&third).await?);
        assert_eq!(push.backup.list_manifest_ids().await?, [1]);
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_restored_cluster_continues_its_own_copy_of_a_recovered_snapshot() -> Result<()> {
    check_push(async |push, first| {
        let origin = push.backup.claim_origin(&first).await?;
        std::fs::write(
            push.cluster.get_directory().join("origin.json"),
            serde_json::to_vec(&origin)?,
        )?;
        let placement = Placement {
            version: 1,
            generation: origin.restore.generation,
            base: 1,
            first_epoch: origin.restore.first_epoch,
            world: None,
            lineage: origin.build_lineage(HistoryId(2)),
            topology: push.cluster.get_topology(),
            members: Default::default(),
            shards: Vec::new(),
            groups: Vec::new(),
            handoff: None,
            later_handoffs: Vec::new(),
            patch: None,
            lossless_generation: 0,
            generation_ends: Vec::new(),
            disputed_epochs: Vec::new(),
            pinned: BTreeSet::new(),
            quarantined: BTreeSet::new(),
        };
        let mut recovered =
            write_manifest(push.backup, placement.first_epoch, &placement.lineage).await?;
        recovered.snapshot.generation = 0;
        assert!(push.check_ownership(&first, &placement).await.is_err());
        assert_eq!(push.check_ownership(&recovered, &placement).await?, None);
        Ok(())
    })
    .await
}
