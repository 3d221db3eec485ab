//! Keeps a backup a few seconds behind the world.
//!
//! A follower writes [segments](super::segments) that pass through every retained snapshot. It also
//! pushes those snapshots, in the background, because a push that copies whole shards takes long.
//! Once a push has committed, the segments after its snapshot continue the new copy.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use tokio_util::task::AbortOnDropHandle;
use worldcut_protocol::ids::Epoch;
use worldcut_protocol::lineage::{HistoryId, SnapshotRef};
use worldcut_protocol::protocol::admin::SnapshotInfo;

use super::manifest::{FORMAT_VERSION, compute_fingerprint};
use super::objects::catch_unreadable;
use super::push::{PushOptions, PushReport, is_copy_of, list_quarantined_tags};
use super::segments::{Segment, SnapshotKey};
use super::{Backup, Manifest};
use crate::admin::{AdminClient, SnapshotReader};
use crate::cluster::Cluster;

/// Bounds the segments that a restore reads if the cluster retains few snapshots.
const MAX_SEGMENT_COUNT: usize = 180;

pub(crate) struct Follower {
    backup: Backup,
    may_take_over: bool,
    /// The history in which a push has last found that the cluster continues the backup.
    checked_history: Option<HistoryId>,
    /// `None` at the start, and after an error.
    tail: Option<Tail>,
    /// Pins the newest copy's snapshot, so that the next copy can be a delta.
    copy_pin: Option<SnapshotReader>,
    push: Option<BackgroundPush>,
}

/// The segments that this follower extends.
struct Tail {
    /// The snapshot at which the last one ends.
    end: SnapshotReader,
    /// The snapshots that they pass through, from the newest copy on.
    ids: BTreeSet<Epoch>,
}

/// Returns its report, and the pin of the snapshot that it had to copy.
type BackgroundPush = AbortOnDropHandle<Result<(PushReport, Option<SnapshotReader>)>>;

/// The result of [`Follower::copy_present`].
#[derive(Default, Serialize)]
pub(crate) struct FollowReport {
    /// The newest snapshot in the backup.
    pub snapshot: Epoch,
    pub unix_time_ms: u64,
    /// Includes those of the pushes that have finished since the previous report.
    pub uploaded_bytes: u64,
    pub warnings: Vec<String>,
}

impl FollowReport {
    fn add_push(&mut self, push: PushReport) {
        self.uploaded_bytes += push.uploaded_bytes;
        self.warnings.extend(push.describe_omissions());
        self.warnings.extend(push.warnings);
    }
}

impl Follower {
    /// With `may_take_over`, its first push may take over `backup`.
    pub(crate) fn new(backup: Backup, may_take_over: bool) -> Self {
        Self {
            backup,
            may_take_over,
            checked_history: None,
            tail: None,
            copy_pin: None,
            push: None,
        }
    }

    /// Brings the backup up to the newest complete snapshot.
    pub(crate) async fn copy_present(
        &mut self,
        cluster: &Cluster,
        admin: &AdminClient,
    ) -> Result<FollowReport> {
        let (previous, mut report) = (self.tail.take(), FollowReport::default());
        if let Some(push) = self.push.take_if(|push| push.is_finished()) {
            match push.await? {
                Ok((push, pin)) => {
                    report.add_push(push);
                    self.copy_pin = pin.or(self.copy_pin.take());
                }
                Err(error) => report.warnings.push(format!("a push has failed: {error:#}")),
            }
        }
        let present = open_present(admin).await?;
        let mut tail = match self.renew_tail(previous, admin, &present).await? {
            Some(tail) => tail,
            None => self.open_tail(cluster, admin, &present, &mut report).await?,
        };

        let (end_id, present_id) = (tail.end.get_snapshot().id, present.get_snapshot().id);
        let mut ids = collect_retained_ids(admin).await?;
        let status = admin.get_status().await?;
        // The next push reports a retained snapshot that the stores have lost.
        let lost_ids = status.get_replicas().map(|it| it.list_unavailable_snapshots());
        ids.retain(|id| lost_ids.as_ref().is_none_or(|lost_ids| !lost_ids.contains(id)));
        if status.unchanged_since.is_none_or(|id| id > end_id) {
            ids.insert(present_id);
        }
        for id in ids.into_iter().filter(|id| (end_id + 1..=present_id).contains(id)) {
            let reader = admin.open_snapshot(Some(id)).await?;
            report.uploaded_bytes +=
                self.upload_segment(cluster, admin, &tail.end, &reader).await?;
            tail.ids.insert(id);
            tail.end = reader;
        }
        let end = tail.end.get_snapshot();
        if let Err(error) = admin.record_backup(end).await {
            report.warnings.push(format!("cannot update the backup's age: {error:#}"));
        }
        (report.snapshot, report.unix_time_ms) = (end.id, end.unix_time_ms);
        self.tail = Some(tail);
        Ok(report)
    }

    /// Starts a push if none is running, and the segments have passed a retained snapshot or are
    /// too many.
    pub(crate) async fn start_due_push(
        &mut self,
        cluster: &Arc<Cluster>,
        admin: &AdminClient,
    ) -> Result<()> {
        let (Some(tail), None) = (&self.tail, &self.push) else { return Ok(()) };
        let retained_ids = collect_retained_ids(admin).await?;
        let has_retained = tail.ids.iter().skip(1).any(|id| retained_ids.contains(id));
        if !has_retained && tail.ids.len() <= MAX_SEGMENT_COUNT {
            return Ok(());
        }
        let pin = (!has_retained).then(|| tail.end.clone());
        let options = self.build_push_options(pin.as_ref());
        let (backup, cluster, admin) = (self.backup.clone(), cluster.clone(), admin.clone());
        let push =
            async move { Ok((backup.push_snapshots(&cluster, &admin, options).await?, pin)) };
        self.push = Some(AbortOnDropHandle::new(tokio::spawn(push)));
        Ok(())
    }

    /// Returns `tail` if it is still pinned, leads to `present`, and has or will reach the newest copy.
    async fn renew_tail(
        &mut self,
        tail: Option<Tail>,
        admin: &AdminClient,
        present: &SnapshotReader,
    ) -> Result<Option<Tail>> {
        let is_checked = self.checked_history == Some(get_history(present));
        let Some(mut tail) = tail.filter(|_| is_checked) else { return Ok(None) };
        let Some(copy_id) = self.backup.list_manifest_ids().await?.pop() else { return Ok(None) };
        let end_id = tail.end.get_snapshot().id;
        if tail.ids.contains(&copy_id) {
            tail.ids = tail.ids.split_off(&copy_id);
        } else if copy_id < end_id || !collect_retained_ids(admin).await?.contains(&copy_id) {
            return Ok(None);
        }
        if self.copy_pin.as_ref().is_none_or(|pin| pin.get_snapshot().id < copy_id) {
            self.copy_pin = admin.open_snapshot(Some(copy_id)).await.ok();
        }
        Ok(admin.open_snapshot(Some(end_id)).await.is_ok().then_some(tail))
    }

    /// Continues the backup's last segment, or else its newest copy. Pushes first in a new history,
    /// or if the cluster no longer has that copy's snapshot.
    async fn open_tail(
        &mut self,
        cluster: &Cluster,
        admin: &AdminClient,
        present: &SnapshotReader,
        report: &mut FollowReport,
    ) -> Result<Tail> {
        let mut newest = self.open_newest_copy(cluster, admin).await?;
        if newest.is_none() || self.checked_history != Some(get_history(present)) {
            self.push = None;
            let options = self.build_push_options(newest.is_none().then_some(present));
            report.add_push(self.backup.push_snapshots(cluster, admin, options).await?);
            (self.checked_history, self.may_take_over) = (Some(get_history(present)), false);
            newest = self.open_newest_copy(cluster, admin).await?;
        }
        let (copy, reader) =
            newest.context("the cluster no longer has the newest copy's snapshot")?;
        self.copy_pin = Some(reader.clone());
        let mut tail = Tail { end: reader, ids: [copy.snapshot.id].into() };
        let latest = self.backup.append_intact_segments(&copy).await?;
        if let Some(reader) = open_original(admin, &latest).await {
            tail.ids.extend(latest.segments.iter().map(|segment| segment.to));
            tail.end = reader;
        }
        Ok(tail)
    }

    async fn open_newest_copy(
        &self,
        cluster: &Cluster,
        admin: &AdminClient,
    ) -> Result<Option<(Manifest, SnapshotReader)>> {
        let Some(id) = self.backup.list_manifest_ids().await?.pop() else { return Ok(None) };
        let Ok(copy) = catch_unreadable(self.backup.read_manifest(id).await)? else {
            return Ok(None);
        };
        if copy.format_version != FORMAT_VERSION
            || copy.cluster_id != cluster.directory.read_id()?
        {
            return Ok(None);
        }
        Ok(open_original(admin, &copy).await.map(|reader| (copy, reader)))
    }

    /// A scrub would download the world, so it is left to `backup verify`.
    fn build_push_options(&self, required: Option<&SnapshotReader>) -> PushOptions {
        PushOptions {
            scrub_duration: Duration::ZERO,
            may_take_over: self.may_take_over,
            required_id: required.map(|reader| reader.get_snapshot().id),
        }
    }

    /// Returns the bytes uploaded.
    async fn upload_segment(
        &self,
        cluster: &Cluster,
        admin: &AdminClient,
        from: &SnapshotReader,
        to: &SnapshotReader,
    ) -> Result<u64> {
        let cluster_id = cluster.directory.read_id()?;
        let segment = Segment {
            format_version: FORMAT_VERSION,
            snapshot: to.get_snapshot().clone(),
            config: cluster.get_config().to_toml(),
            lineage: to.placement.lineage.clone(),
            quarantined_tags: list_quarantined_tags(&to.placement),
            banned_actors: admin.list_bans().await?,
            layers: self.backup.upload_packs(&cluster_id, from.get_snapshot().id, to).await?,
        };
        let ends = (&compute_key(from), &compute_key(to));
        let byte_count = self.backup.write_segment(&cluster_id, ends, &segment).await?;
        Ok(byte_count + segment.layers.get_byte_count())
    }
}

/// Opens the newest complete snapshot. A restore or a cold start first completes one of its own.
async fn open_present(admin: &AdminClient) -> Result<SnapshotReader> {
    let reader = admin.open_snapshot(None).await?;
    if reader.get_snapshot().id >= reader.placement.lineage.get_current().first_epoch {
        return Ok(reader);
    }
    admin.create_snapshot(false, false, None).await?;
    admin.open_snapshot(None).await
}

/// Opens the snapshot of `copy`, if the cluster still has it and the world descends from it.
async fn open_original(admin: &AdminClient, copy: &Manifest) -> Option<SnapshotReader> {
    let reader = admin.open_snapshot(Some(copy.snapshot.id)).await.ok()?;
    let lineage = &reader.placement.lineage;
    let world = SnapshotRef { history: get_history(&reader), epoch: Epoch::MAX };
    let is_ancestor = lineage.is_ancestor(copy.locate_snapshot(lineage), world);
    (is_ancestor && is_copy_of(copy, reader.get_snapshot(), lineage)).then_some(reader)
}

async fn collect_retained_ids(admin: &AdminClient) -> Result<BTreeSet<Epoch>> {
    let get_retained_id = |snapshot: SnapshotInfo| snapshot.is_retained.then_some(snapshot.id);
    Ok(admin.list_snapshots().await?.into_iter().filter_map(get_retained_id).collect())
}

fn get_history(reader: &SnapshotReader) -> HistoryId {
    reader.placement.lineage.get_current().id
}

fn compute_key(reader: &SnapshotReader) -> SnapshotKey {
    let snapshot = reader.get_snapshot();
    (snapshot.id, compute_fingerprint(reader.placement.lineage.locate(snapshot.id), snapshot))
}
