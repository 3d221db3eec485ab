//! Keeps a backup a few seconds behind the world.
//!
//! A follower writes [segments](super::segments) that pass through every retained snapshot. It also
//! pushes those snapshots, in the background, because a push that copies whole shards takes long.
//! Once a push has committed, the segments after its snapshot continue the new copy.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tokio_util::task::AbortOnDropHandle;
use worldcut_protocol::ids::{Epoch, ObjectId};
use worldcut_protocol::lineage::HistoryId;
use worldcut_protocol::protocol::admin::{ClusterState, SnapshotInfo};

use super::check::RollingCheck;
use super::clones::collect_disk_ids;
use super::directory::describe_unmounted;
use super::manifest::{FORMAT_VERSION, compute_fingerprint};
use super::objects::catch_unreadable;
use super::push::{PushOptions, PushReport, is_copy_of, list_quarantined_tags};
use super::restore_point::SegmentObjects;
use super::segments::{Segment, SnapshotKey};
use super::{Backup, Manifest};
use crate::admin::{AdminClient, SnapshotReader};
use crate::cluster::Cluster;

/// Bounds the segments that a restore reads if the cluster retains few snapshots.
const MAX_SEGMENT_COUNT: usize = 180;
/// How long each background push reads the newest copy, to find and repair silent corruption.
const SCRUB_DURATION: Duration = Duration::from_secs(1);
/// After this many intervals without a push, as in an idle world, one starts only to scrub.
const MAX_INTERVALS_WITHOUT_SCRUB: usize = 60;
/// [`Follower::catch_up`] ends after this many copies that were hardly faster than an earlier one.
const MAX_STALLED_COPY_COUNT: usize = 3;
/// How long a preliminary copy waits for a new snapshot, at least.
const MIN_SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(15);

pub(crate) struct Follower {
    backup: Backup,
    may_take_over: bool,
    /// The history in which a push has last found that the cluster continues the backup.
    checked_history: Option<HistoryId>,
    /// `None` at the start, and after an error.
    tail: Option<Tail>,
    /// The newest copy that it has seen.
    copy_id: Epoch,
    /// The last snapshot that it has reported.
    copied_id: Epoch,
    /// Pins the newest copy's snapshot, so that the next copy can be a delta.
    copy_pin: Option<SnapshotReader>,
    push: Option<BackgroundPush>,
    intervals_without_scrub: usize,
}

/// The segments that this follower extends.
struct Tail {
    /// The snapshot at which the last one ends.
    end: SnapshotReader,
    /// Has a key for each snapshot that they pass through, from the newest copy on.
    objects: SegmentObjects,
    copy_check: RollingCheck,
    /// The quarantined tags and the banned players that a restore of `end` gets.
    restrictions: (Vec<u32>, BTreeSet<ObjectId>),
    /// The disks that the copy and the segments list.
    disk_ids: BTreeSet<u64>,
    /// The highest id that the backup has had. A restore must return no earlier snapshot.
    min_id: Epoch,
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
            copy_id: 0,
            copied_id: 0,
            copy_pin: None,
            push: None,
            intervals_without_scrub: 0,
        }
    }

    /// Continues on `backup`, which is the same location, opened again.
    pub(crate) async fn replace_backup(&mut self, backup: Backup) -> Result<()> {
        // A new mount of a file system can change its device, but an unused mount point has no copy.
        if let Some(directory) = &backup.directory
            && backup.directory != self.backup.directory
        {
            let newest_id = backup.list_manifest_ids().await?.pop().unwrap_or(0);
            ensure!(newest_id >= self.copy_id, describe_unmounted(&directory.path));
        }
        self.backup = backup;
        Ok(())
    }

    /// Copies the changes until a further copy is likely to take less than `timeout`, or fails.
    /// Returns the warnings.
    pub(crate) async fn catch_up(
        &mut self,
        cluster: &Cluster,
        admin: &AdminClient,
        timeout: Duration,
    ) -> Result<Vec<String>> {
        let (mut warnings, mut min_duration, mut stalled_count) = (Vec::new(), Duration::MAX, 0);
        loop {
            // Each copy has the changes that were made during the previous one. The newest
            // periodic snapshot may be a whole interval old, and so lack them. A world that
            // cannot save needs the copy of its newest complete snapshot all the more.
            let snapshot = admin.create_snapshot(false, false, None);
            _ = tokio::time::timeout(timeout.max(MIN_SNAPSHOT_TIMEOUT), snapshot).await;
            let start = Instant::now();
            warnings.extend(self.copy_present(cluster, admin, false).await?.warnings);
            let duration = start.elapsed();
            stalled_count += usize::from(duration > min_duration - min_duration / 10);
            min_duration = min_duration.min(duration);
            if duration <= timeout / 2 || stalled_count == MAX_STALLED_COPY_COUNT {
                ensure!(
                    duration <= timeout,
                    "a copy of the latest changes takes {duration:.1?}, and --timeout allows {timeout:?}"
                );
                return Ok(warnings);
            }
        }
    }

    /// Brings the backup up to the newest complete snapshot. An idle world's snapshots differ only in
    /// their time, and are copied only if `is_final`.
    pub(crate) async fn copy_present(
        &mut self,
        cluster: &Cluster,
        admin: &AdminClient,
        is_final: bool,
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
        let mut present = open_present(admin).await?;
        let mut tail = match self.renew_tail(previous, cluster, admin, &present).await? {
            Some(tail) => tail,
            None => self.open_tail(cluster, admin, &present, &mut report).await?,
        };

        let (end_id, status) = (tail.end.get_snapshot().id, admin.get_status().await?);
        // Only a running world proves that the leader's catalog is current.
        let is_running = status.state == ClusterState::Running;
        // A cluster that has begun another history since `present` was opened may be a clone.
        let history = status.placement.as_ref().map(|it| it.lineage.get_current().id);
        let is_checked = history == self.checked_history;
        let disk_ids = if is_checked { collect_disk_ids(&status) } else { BTreeSet::new() };
        let has_new_metadata = is_running
            && (!disk_ids.is_subset(&tail.disk_ids)
                || tail.restrictions != read_restrictions(admin, &present).await?);
        if has_new_metadata && present.get_snapshot().id <= end_id {
            present = admin.open_new_snapshot().await?;
        }
        let present_id = present.get_snapshot().id;
        let mut ids = collect_retained_ids(admin).await?;
        // The next push reports a retained snapshot that the stores have lost.
        let lost_ids = status.get_replicas().map(|it| it.list_unavailable_snapshots());
        ids.retain(|id| lost_ids.as_ref().is_none_or(|lost_ids| !lost_ids.contains(id)));
        let has_changed = status.unchanged_since.is_none_or(|id| id > end_id);
        if has_changed || has_new_metadata || is_final || end_id < tail.min_id {
            ids.insert(present_id);
        }
        let mut may_push = true;
        for id in ids.into_iter().filter(|id| *id <= present_id) {
            while id > tail.end.get_snapshot().id {
                let reader = admin.open_snapshot(Some(id)).await?;
                // The push of a retained snapshot would upload the rewritten shards again.
                let stops_at_bases = may_push && reader.get_snapshot().is_retained;
                let extension =
                    self.extend_tail(cluster, admin, &mut tail, reader, &disk_ids, stops_at_bases);
                match extension.await? {
                    Some(byte_count) => report.uploaded_bytes += byte_count,
                    None => {
                        (self.checked_history, may_push) = (None, false);
                        tail = self.open_tail(cluster, admin, &present, &mut report).await?;
                    }
                }
            }
        }
        let end = tail.end.get_snapshot();
        if let Err(error) = admin.record_backup(end).await {
            report.warnings.push(format!("cannot update the backup's age: {error:#}"));
        }
        (report.snapshot, report.unix_time_ms) = (end.id, end.unix_time_ms);
        (self.copied_id, self.tail) = (report.snapshot, Some(tail));
        Ok(report)
    }

    /// Starts a push if none is running, and the segments have passed a retained snapshot or are
    /// too many, or a scrub is due. Call it once in each interval.
    pub(crate) async fn start_due_push(
        &mut self,
        cluster: &Arc<Cluster>,
        admin: &AdminClient,
    ) -> Result<()> {
        let (Some(tail), None) = (&self.tail, &self.push) else { return Ok(()) };
        let retained_ids = collect_retained_ids(admin).await?;
        let has_retained = tail.objects.keys().skip(1).any(|id| retained_ids.contains(id));
        let is_too_long = tail.objects.len() > MAX_SEGMENT_COUNT;
        self.intervals_without_scrub += 1;
        if !has_retained
            && !is_too_long
            && self.intervals_without_scrub <= MAX_INTERVALS_WITHOUT_SCRUB
        {
            return Ok(());
        }
        self.intervals_without_scrub = 0;
        let pin = (is_too_long && !has_retained).then(|| tail.end.clone());
        let options = self.build_push_options(pin.as_ref(), SCRUB_DURATION);
        let (backup, cluster, admin) = (self.backup.clone(), cluster.clone(), admin.clone());
        let push =
            async move { Ok((backup.push_snapshots(&cluster, &admin, options).await?, pin)) };
        self.push = Some(AbortOnDropHandle::new(tokio::spawn(push)));
        Ok(())
    }

    /// Returns `tail` if it is still pinned and in the backup, leads to `present`, and has or will reach
    /// the newest copy.
    async fn renew_tail(
        &mut self,
        tail: Option<Tail>,
        cluster: &Cluster,
        admin: &AdminClient,
        present: &SnapshotReader,
    ) -> Result<Option<Tail>> {
        let is_checked = self.checked_history == Some(get_history(present));
        let Some(mut tail) = tail.filter(|_| is_checked) else { return Ok(None) };
        let Some(copy_id) = self.backup.list_manifest_ids().await?.pop() else { return Ok(None) };
        let end_id = tail.end.get_snapshot().id;
        if tail.objects.contains_key(&copy_id) {
            tail.objects = tail.objects.split_off(&copy_id);
        } else if copy_id < end_id || !collect_retained_ids(admin).await?.contains(&copy_id) {
            return Ok(None);
        }
        let base_id = *tail.objects.keys().next().expect("a tail starts at a copy");
        let cluster_id = cluster.directory.read_id()?;
        if self.backup.find_lost_object(&cluster_id, base_id, &tail.objects).await?.is_some() {
            return Ok(None);
        }
        self.copy_id = copy_id;
        if !self.check_copy(&mut tail.copy_check).await? {
            // The push that this causes repairs the copy.
            self.checked_history = None;
            return Ok(None);
        }
        if self.copy_pin.as_ref().is_none_or(|pin| pin.get_snapshot().id < copy_id) {
            self.copy_pin = admin.open_snapshot(Some(copy_id)).await.ok();
        }
        Ok(admin.open_snapshot(Some(end_id)).await.is_ok().then_some(tail))
    }

    /// Returns whether the next part of the newest copy is intact.
    async fn check_copy(&self, check: &mut RollingCheck) -> Result<bool> {
        if check.get_copy_id() != self.copy_id {
            let Ok(copy) = catch_unreadable(self.backup.read_manifest(self.copy_id).await)? else {
                return Ok(false);
            };
            *check = RollingCheck::new(copy);
        }
        check.check_next(&self.backup).await
    }

    /// Continues the restore point if it is intact, or else the newest copy. Pushes first in a new
    /// history, or if the cluster no longer has that copy's snapshot.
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
            let options =
                self.build_push_options(newest.is_none().then_some(present), Duration::ZERO);
            report.add_push(self.backup.push_snapshots(cluster, admin, options).await?);
            (self.checked_history, self.may_take_over) = (Some(get_history(present)), false);
            newest = self.open_newest_copy(cluster, admin).await?;
        }
        let (copy, reader) =
            newest.context("the cluster no longer has the newest copy's snapshot")?;
        (self.copy_id, self.copy_pin) = (copy.snapshot.id, Some(reader.clone()));
        let mut point = self.backup.find_restore_point(&copy).await?;
        self.backup.check_packs(&mut point, |layers| layers.to > self.copied_id).await?;
        if point.last_id < self.copied_id {
            report.warnings.push(format!("the backup has lost snapshot {}", self.copied_id));
        }
        let is_extensible = point.damage.is_none() && point.base_id == copy.snapshot.id;
        report.warnings.extend(point.damage);
        let mut objects = SegmentObjects::from([(copy.snapshot.id, Vec::new())]);
        let copy_check = RollingCheck::new(copy.clone());
        let (end, manifest) = match open_original(admin, &point.manifest).await {
            Some(end) if is_extensible => {
                objects.extend(point.objects);
                (end, point.manifest)
            }
            _ => (reader, copy),
        };
        let restrictions = (manifest.quarantined_tags, manifest.banned_actors);
        Ok(Tail {
            end,
            objects,
            copy_check,
            restrictions,
            disk_ids: manifest.disk_ids,
            min_id: point.last_id.max(self.copied_id),
        })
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

    fn build_push_options(
        &self,
        required: Option<&SnapshotReader>,
        scrub_duration: Duration,
    ) -> PushOptions {
        PushOptions {
            scrub_duration,
            is_following: true,
            may_take_over: self.may_take_over,
            required_id: required.map(|reader| reader.get_snapshot().id),
        }
    }

    /// Writes the segment that leads `tail` to the snapshot of `to`. Returns the bytes uploaded, or `None`
    /// if it has stopped as [`Backup::upload_packs`] describes.
    async fn extend_tail(
        &self,
        cluster: &Cluster,
        admin: &AdminClient,
        tail: &mut Tail,
        to: SnapshotReader,
        disk_ids: &BTreeSet<u64>,
        stops_at_bases: bool,
    ) -> Result<Option<u64>> {
        let cluster_id = cluster.directory.read_id()?;
        let from = tail.end.get_snapshot().id;
        let layers = self.backup.upload_packs(&cluster_id, from, &to, stops_at_bases).await?;
        let Some(layers) = layers else { return Ok(None) };
        tail.restrictions = read_restrictions(admin, &to).await?;
        let (quarantined_tags, banned_actors) = tail.restrictions.clone();
        let segment = Segment {
            format_version: FORMAT_VERSION,
            snapshot: to.get_snapshot().clone(),
            config: cluster.get_config().to_toml(),
            lineage: to.placement.lineage.clone(),
            quarantined_tags,
            banned_actors,
            new_disk_ids: disk_ids - &tail.disk_ids,
            layers,
        };
        let link = (compute_key(&tail.end), compute_key(&to));
        let objects = self.backup.write_segment(&cluster_id, &link, &segment).await?;
        let byte_count = objects.iter().map(|(_, size)| size).sum();
        tail.objects.insert(segment.snapshot.id, objects);
        tail.disk_ids.extend(disk_ids);
        tail.end = to;
        Ok(Some(byte_count))
    }
}

/// Returns the tags that were quarantined when `reader` was opened, and the banned players.
async fn read_restrictions(
    admin: &AdminClient,
    reader: &SnapshotReader,
) -> Result<(Vec<u32>, BTreeSet<ObjectId>)> {
    Ok((list_quarantined_tags(&reader.placement), admin.list_bans().await?))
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
    (copy.is_ancestor_of_world(lineage) && is_copy_of(copy, reader.get_snapshot(), lineage))
        .then_some(reader)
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
