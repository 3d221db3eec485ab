//! Chooses the snapshots that a backup lacks, and commits their copies.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use object_store::path::Path;
use serde::Serialize;
use worldcut_protocol::ids::Epoch;
use worldcut_protocol::lineage::{Lineage, SnapshotRef};
use worldcut_protocol::origin::Origin;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::admin::{ClusterState, ClusterStatus, SnapshotInfo};
use worldcut_protocol::protocol::trust::CertificateRole;
use worldcut_protocol::quarantine::HandlerId;
use worldcut_protocol::replicas::Replicas;
use worldcut_protocol::settings::HEARTBEAT_PERIOD;

use super::check::describe_damage;
use super::clones::{collect_disk_ids, has_store_disk_id, is_clone};
use super::manifest::{Chain, FORMAT_VERSION, compute_fingerprint};
use super::objects::catch_unreadable;
use super::{Backup, Manifest, RestorePoint, SNAPSHOTS_PREFIX, get_json_path};
use crate::admin::{AdminClient, SnapshotReader, require_placement};
use crate::cluster::Cluster;

/// A location that is still damaged after this many repairs does not keep what is written to it.
const MAX_REPAIR_COUNT: usize = 3;
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(15);
const FORK_HINT: &str = "if the cluster is stale or a clone, `backup restore` recovers that snapshot; \
                           to keep the cluster, push to another location";

#[derive(Debug, Default, Serialize)]
pub(crate) struct PushReport {
    /// The snapshots that this push copied.
    pub snapshots: Vec<Epoch>,
    pub uploaded_bytes: u64,
    /// The retained snapshots that were passed over, because no running store has all of them.
    pub omitted_snapshots: Vec<Epoch>,
    /// Faults that do not affect the newest copy, such as damage that was repaired.
    pub warnings: Vec<String>,
}

impl PushReport {
    pub(crate) fn describe_omissions(&self) -> Option<String> {
        let ids = Some(&self.omitted_snapshots).filter(|ids| !ids.is_empty())?;
        Some(format!(
            "the newest copy is intact, but the backup omits the retained snapshots {ids:?}, \
             because no running store has all of their shards"
        ))
    }
}

#[derive(Clone, Copy)]
pub(crate) struct PushOptions {
    /// How long the newest copy is read, to find silent corruption.
    pub scrub_duration: Duration,
    /// The operator lets a restored or copied cluster replace the one that wrote the newest copy.
    pub may_take_over: bool,
    /// A pinned snapshot that is copied, unless a later one is.
    pub required_id: Option<Epoch>,
    /// The caller writes segments, so an idle world's last changes need no copy.
    pub is_following: bool,
}

struct Push<'a> {
    backup: &'a Backup,
    cluster: &'a Cluster,
    admin: &'a AdminClient,
    cluster_id: String,
    options: PushOptions,
    /// The highest id of a complete snapshot when the push started. During a restore that is the
    /// replaced world's.
    end_id: Epoch,
    /// See [`ClusterStatus::unchanged_since`]. No later snapshot of an idle world would be retained.
    unchanged_since: Option<Epoch>,
    /// Those that the stores and the managers have reported since the push started.
    disk_ids: BTreeSet<u64>,
    /// Whether `disk_ids` includes that of a store.
    has_store_disk_id: bool,
    /// The ids of the manifests that the current pass has listed or written, in ascending order.
    known_ids: Vec<Epoch>,
    report: PushReport,
}

impl Backup {
    /// Copies each retained snapshot that is newer than the backup's newest, oldest first, and an
    /// idle world's last one. Returns once it has found the newest copy and the
    /// [restore point](super::restore_point) to be intact, and ancestors of the world.
    pub(crate) async fn push_snapshots(
        &self,
        cluster: &Cluster,
        admin: &AdminClient,
        options: PushOptions,
    ) -> Result<PushReport> {
        ensure!(
            cluster.get_certificates().get_certificate().role >= CertificateRole::Manager,
            "`backup push` needs an operator's or a manager's certificate, and this directory's has \
             the role `machine`"
        );
        let status = wait_for_takeover(admin).await?;
        let retained = admin.list_snapshots().await?.into_iter().filter(|it| it.is_retained);
        let mut push = Push {
            backup: self,
            cluster,
            admin,
            cluster_id: cluster.directory.read_id()?,
            options,
            end_id: retained.map(|it| it.id).fold(status.newest_complete_snapshot, Epoch::max),
            unchanged_since: status.unchanged_since.filter(|_| !options.is_following),
            disk_ids: collect_disk_ids(&status),
            has_store_disk_id: has_store_disk_id(&status),
            known_ids: Vec::new(),
            report: PushReport::default(),
        };
        let mut scrub_duration = options.scrub_duration;
        loop {
            if let Some(newest) = push.run_pass(std::mem::take(&mut scrub_duration)).await? {
                if let Err(error) = admin.record_backup(&newest).await {
                    push.report.warnings.push(format!("cannot update the backup's age: {error:#}"));
                }
                if let Err(error) = push.copy_omitted_snapshots().await {
                    push.report
                        .warnings
                        .push(format!("cannot copy an omitted snapshot: {error:#}"));
                }
                return Ok(push.report);
            }
        }
    }
}

impl Push<'_> {
    /// Returns the snapshot of the restore point if nothing is left to do. Otherwise copies
    /// what is missing, until a concurrent push commits first.
    async fn run_pass(&mut self, scrub_duration: Duration) -> Result<Option<SnapshotInfo>> {
        // In this order, another cluster's commit shows in at least one of the two listings.
        let pending_ids = match self.options.may_take_over {
            true => self.backup.collect_pending_ids().await?,
            false => BTreeSet::new(),
        };
        self.known_ids = self.backup.list_manifest_ids().await?;
        let newest = self.backup.find_last_intact_manifest(&self.known_ids).await?;
        // The segments are read before the status, so they are of no later history than its lineage.
        let mut point = match &newest {
            Some(newest) => Some(self.backup.find_restore_point(newest).await?),
            None => None,
        };
        let status = self.admin.get_status().await?;
        self.disk_ids.extend(collect_disk_ids(&status));
        self.has_store_disk_id |= has_store_disk_id(&status);
        let unavailable_ids =
            status.get_replicas().map(|it| it.list_unavailable_snapshots()).unwrap_or_default();
        let is_copyable = |it: &SnapshotInfo| it.is_retained && !unavailable_ids.contains(&it.id);
        let placement = require_placement(&status)?;
        let (lineage, listed) = (&placement.lineage, self.admin.list_snapshots().await?);

        // Snapshots from `next_id` on may be copied. That includes the newest copy's own snapshot,
        // if the cluster still has it and the copy needs a repair.
        let (mut next_id, mut parent) = (1, None);
        // Only a running world proves that the leader's catalog is current.
        let is_running = status.state == ClusterState::Running;
        if let Some((newest, latest)) = newest.zip(point.as_ref().map(|it| &it.manifest)) {
            ensure!(
                newest.cluster_id != self.cluster_id
                    || lineage.contains(latest.locate_snapshot(lineage))
                    || is_running,
                "the backup's newest snapshot, {}, is not in this cluster's history, but the leader's \
                 catalog may be outdated; see `status`, and push again once the cluster runs",
                latest.snapshot.id
            );
            if let Some(first_id) = self.check_ownership(latest, &placement).await?
                && newest.snapshot.id >= first_id
            {
                return self.displace_copies(first_id).await.map(|()| None);
            }
            let id = newest.snapshot.id;
            let original = listed.iter().find(|snapshot| snapshot.id == id);
            let is_same = original.map(|original| is_copy_of(&newest, original, lineage));
            // A chain of format 1 may join two histories, so none is trusted.
            if newest.format_version == FORMAT_VERSION
                && newest.cluster_id == self.cluster_id
                && is_same != Some(false)
            {
                parent = Some(self.drop_damaged_chains(newest, scrub_duration).await?);
            }
            let is_repaired = is_same == Some(true) && !parent.as_ref().is_some_and(is_whole);
            next_id = if is_repaired { id } else { id + 1 };
            if !self.update_manifests(id, &listed, &placement, is_running).await? {
                return Ok(None);
            }
        }

        let highest_id = self.known_ids.last().copied().unwrap_or(0);
        let ids = next_id..=self.end_id;
        // A later snapshot is copied in place of those that the stores have lost.
        let lost = listed.iter().filter(|it| it.is_retained && !is_copyable(it));
        let mut lost_ids: Vec<_> = lost.map(|it| it.id).filter(|id| ids.contains(id)).collect();
        lost_ids.retain(|id| *id > highest_id);
        let min_id = lost_ids.last().copied().unwrap_or(highest_id);
        let min_id = min_id.max(self.unchanged_since.unwrap_or(0));
        // Only a copy from this cluster's own history makes the backup refuse the replaced cluster.
        let own_id = if self.options.may_take_over { lineage.get_current().first_epoch } else { 0 };
        let min_id = min_id.max(own_id).max(self.options.required_id.unwrap_or(0));
        let present = lineage.locate(status.newest_complete_snapshot);
        let is_sufficient =
            |it: SnapshotRef| it.epoch >= min_id && lineage.is_ancestor(it, present);
        let last_retained = listed.iter().rfind(|it| is_copyable(it) && ids.contains(&it.id));
        if last_retained.is_none()
            && let Some(newest) = parent.as_ref().filter(|newest| is_whole(newest))
            && is_sufficient(newest.locate_snapshot(lineage))
            && let Some(point) = &mut point
            && self.check_segments(point, newest.snapshot.id, &placement, is_running).await?
        {
            let latest = &point.manifest;
            ensure!(
                is_running || latest.quarantined_tags == list_quarantined_tags(&placement),
                "the backup keeps its quarantines, which differ from the leader's, because the \
                 leader's catalog may be outdated; see `status`, and push again once the cluster runs"
            );
            let max_own_id = status.newest_complete_snapshot.max(own_id);
            let foreign_ids = pending_ids.into_iter().filter(|id| *id > max_own_id).collect();
            // A fenced push may have committed since the listing.
            let needs_pass = self.backup.create_fences(foreign_ids).await?;
            return Ok((!needs_pass).then(|| latest.snapshot.clone()));
        }
        // A copy supersedes damaged segments only if none of them ends after its snapshot.
        let damaged_point = point.filter(|it| it.damage.is_some());
        let damaged_id = damaged_point.as_ref().map_or(0, |it| it.last_id);
        self.report_damage(damaged_point.and_then(|it| it.damage))?;
        let highest_id = highest_id.max(damaged_id);
        // Without a sufficient retained snapshot, the last copy is of the newest complete one.
        let is_last = |id: &Epoch| self.unchanged_since.is_none() || *id == self.end_id;
        let last_id = last_retained.map(|it| it.id).filter(is_last);
        let required_id = self.options.required_id.filter(|id| *id >= next_id);
        let mut candidate_ids = last_id.into_iter().chain(required_id);
        let last_id =
            candidate_ids.find(|id| *id >= damaged_id && is_sufficient(lineage.locate(*id)));
        let last_reader = self.admin.open_snapshot(last_id).await?;
        let last_id = last_reader.get_snapshot().id;
        let is_behind = last_id < next_id.max(highest_id);
        if is_behind && last_id < last_reader.placement.lineage.get_current().first_epoch {
            // During a restore, the newest snapshot is the restored one, under its old id.
            let snapshot = self.admin.create_snapshot(false, false, None).await;
            return snapshot.map(|_| None).with_context(|| {
                format!("the cluster has not finished restoring snapshot {last_id}")
            });
        }
        ensure!(
            !is_behind,
            "the backup has snapshot {highest_id}, which this cluster does not have (its newest is \
             {last_id}); {FORK_HINT}"
        );
        // Snapshots expire during a long push, so each one is chosen from a new list.
        while next_id <= last_id {
            let mut listed = self.admin.list_snapshots().await?.into_iter();
            let reader =
                match listed.find(|it| is_copyable(it) && (next_id..last_id).contains(&it.id)) {
                    Some(snapshot) => self.admin.open_snapshot(Some(snapshot.id)).await?,
                    None => last_reader.clone(),
                };
            let manifest = self.copy_layers(reader, parent).await?;
            let omitted = lost_ids.iter().filter(|id| (next_id..manifest.snapshot.id).contains(id));
            for id in omitted.clone() {
                self.backup.record_omission(*id).await?;
            }
            if !self.commit_copy(&manifest).await? {
                break;
            }
            self.report.snapshots.push(manifest.snapshot.id);
            self.report.omitted_snapshots.extend(omitted);
            (next_id, parent) = (manifest.snapshot.id + 1, Some(manifest));
        }
        Ok(None)
    }

    /// Copies each snapshot that an earlier push has passed over, once the stores have it again. It is
    /// copied whole, because its marker protects no other copy's layers from a prune.
    async fn copy_omitted_snapshots(&mut self) -> Result<()> {
        for id in self.backup.list_omitted_ids().await? {
            let status = self.admin.get_status().await?;
            let is_unavailable = |it: Replicas| it.list_unavailable_snapshots().contains(&id);
            if status.state != ClusterState::Running
                || status.get_replicas().is_none_or(is_unavailable)
            {
                continue;
            }
            let is_retained =
                self.admin.list_snapshots().await?.iter().any(|it| it.id == id && it.is_retained);
            if is_retained && !self.known_ids.contains(&id) {
                let manifest =
                    self.copy_layers(self.admin.open_snapshot(Some(id)).await?, None).await?;
                if !self.commit_copy(&manifest).await? {
                    break;
                }
                self.report.snapshots.push(id);
            }
            self.backup.delete_omission(id).await?;
        }
        Ok(())
    }

    /// Returns whether a restore may return `point` in place of the copy `newest_id`: it is intact, an
    /// ancestor of the world, and has the quarantines and bans of this push. If not, a later copy
    /// must supersede its segments.
    async fn check_segments(
        &self,
        point: &mut RestorePoint,
        newest_id: Epoch,
        placement: &Placement,
        is_running: bool,
    ) -> Result<bool> {
        if point.last_id == newest_id {
            return Ok(true);
        }
        let (latest, lineage) = (&point.manifest, &placement.lineage);
        if !latest.is_ancestor_of_world(lineage) {
            return Ok(false);
        }
        // A segment of a later snapshot has read them during this push.
        if is_running
            && latest.snapshot.id <= self.end_id
            && (latest.quarantined_tags != list_quarantined_tags(placement)
                || latest.banned_actors != self.admin.list_bans().await?)
        {
            return Ok(false);
        }
        let (start, scrub_duration) = (Instant::now(), self.options.scrub_duration);
        self.backup.check_packs(point, |_| start.elapsed() < scrub_duration).await?;
        if point.damage.is_none() && point.base_id != newest_id {
            let base = Manifest { segments: Vec::new(), ..point.manifest.clone() };
            let remaining_duration = scrub_duration.saturating_sub(start.elapsed());
            let chains = self.backup.check_chains(&base, remaining_duration).await?;
            point.damage = describe_damage(&base, &chains);
        }
        Ok(point.damage.is_none())
    }

    /// Fails unless the cluster continues the world of `newest`, or a branch that an operator chose
    /// instead. Otherwise a drill, a clone or a stale image could displace the real world's copies.
    /// Returns the cluster's first snapshot id if this push takes over the backup.
    async fn check_ownership(
        &self,
        newest: &Manifest,
        placement: &Placement,
    ) -> Result<Option<Epoch>> {
        let (id, lineage) = (newest.snapshot.id, &placement.lineage);
        // The earlier cluster's ids may have jumped past this one's since the restore.
        if let Some(origin @ Origin { restore, .. }) = self.cluster.directory.read_origin()?
            && (restore.first_epoch > id || restore.generation > newest.get_max_generation())
            && self.backup.find_origin(restore.generation.into()).await? == Some(origin)
        {
            ensure!(
                self.options.may_take_over,
                "this cluster was restored from the backup, whose newest snapshot, {id}, is another \
                 cluster's; if this one replaces it, push once with --take-over, after which the \
                 other is refused; for a drill, use another location"
            );
            return Ok(Some(restore.first_epoch));
        }
        ensure!(
            newest
                .world
                .map_or(newest.cluster_id == self.cluster_id, |it| Some(it) == placement.world),
            "the backup's newest snapshot, {id}, is another cluster's; use another location"
        );
        if !lineage.contains(newest.locate_snapshot(lineage)) {
            let error = format!(
                "the backup's newest snapshot, {id}, is not in this cluster's history; {FORK_HINT}"
            );
            let result = self.backup.record_fork(&self.known_ids, newest, lineage).await;
            result.with_context(|| error.clone())?;
            bail!(error);
        }
        // The name of a damaged manifest still tells another history's snapshot.
        let mut damaged_ids = self.known_ids.iter().filter(|damaged_id| **damaged_id > id);
        if let Some(id) = damaged_ids.rfind(|id| !lineage.contains(lineage.locate(**id))) {
            bail!(
                "the backup's snapshot {id} is damaged, and not in this cluster's history; {FORK_HINT}"
            );
        }
        if !self.options.may_take_over && is_clone(newest, lineage, &self.disk_ids) {
            ensure!(self.has_store_disk_id, "no store has reported to the leader; try again");
            bail!(
                "this cluster runs on a copy of the data from which snapshot {id} was pushed; if it \
                 replaces that cluster, push once with --take-over, after which the other is refused; \
                 for a clone, use another location"
            );
        }
        Ok(None)
    }

    /// Moves the earlier cluster's copies from `first_id` on, which would stay the newest.
    async fn displace_copies(&mut self, first_id: Epoch) -> Result<()> {
        let ids = &self.known_ids[self.known_ids.partition_point(|id| *id < first_id)..];
        self.backup.displace_manifests(ids).await?;
        self.report.warnings.push(format!(
            "the earlier cluster's snapshots {ids:?} were moved to displaced/; `--snapshot ID` \
             still reads them"
        ));
        Ok(())
    }

    /// Gives each copy the name that its snapshot has received since, and the copy `newest_id` the
    /// current disks and, if the world `is_running`, quarantines and bans. Returns false if a concurrent
    /// command has changed the backup.
    async fn update_manifests(
        &mut self,
        newest_id: Epoch,
        listed: &[SnapshotInfo],
        placement: &Placement,
        is_running: bool,
    ) -> Result<bool> {
        let named = listed.iter().filter(|it| it.name.is_some());
        let mut ids = BTreeSet::from_iter(named.clone().map(|it| it.id).chain([newest_id]));
        ids.retain(|id| self.known_ids.binary_search(id).is_ok());
        for id in ids {
            let result = catch_unreadable(self.backup.read_manifest(id).await)?;
            let is_writable =
                |it: &Manifest| it.format_version == FORMAT_VERSION && it.world == placement.world;
            let Some(mut manifest) = result.ok().filter(is_writable) else { continue };
            let old_fields = (manifest.snapshot.name.clone(), manifest.quarantined_tags.clone());
            if let Some(original) = named.clone().find(|it| it.id == id)
                && is_copy_of(&manifest, original, &placement.lineage)
            {
                manifest.snapshot.name.clone_from(&original.name);
            }
            let has_new_disk = id == newest_id && !self.disk_ids.is_subset(&manifest.disk_ids);
            if has_new_disk {
                manifest.disk_ids.clone_from(&self.disk_ids);
            }
            let mut has_new_bans = false;
            if id == newest_id && is_running {
                let banned_actors = self.admin.list_bans().await?;
                has_new_bans = banned_actors != manifest.banned_actors;
                manifest.banned_actors = banned_actors;
                manifest.quarantined_tags = list_quarantined_tags(placement);
            }
            let (name, tags) = (&manifest.snapshot.name, &manifest.quarantined_tags);
            if (has_new_disk || has_new_bans || (name, tags) != (&old_fields.0, &old_fields.1))
                && !self.commit_copy(&manifest).await?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Empties each chain of `manifest` that a restore could not read.
    async fn drop_damaged_chains(
        &mut self,
        manifest: Manifest,
        scrub_duration: Duration,
    ) -> Result<Manifest> {
        let chains = self.backup.check_chains(&manifest, scrub_duration).await?;
        self.report_damage(describe_damage(&manifest, &chains))?;
        Ok(Manifest {
            chains: chains.into_iter().map(Result::unwrap_or_default).collect(),
            ..manifest
        })
    }

    fn report_damage(&mut self, damage: Option<String>) -> Result<()> {
        let Some(damage) = damage else { return Ok(()) };
        let count = self.report.warnings.len();
        ensure!(count < MAX_REPAIR_COUNT, "after {count} repairs, {damage}");
        self.report.warnings.push(damage);
        Ok(())
    }

    /// Uploads the snapshot of `reader`, on the chains of `parent` if that is its ancestor.
    async fn copy_layers(
        &mut self,
        mut reader: SnapshotReader,
        parent: Option<Manifest>,
    ) -> Result<Manifest> {
        let (snapshot, placement) = (reader.get_snapshot().clone(), reader.placement.clone());
        let (lineage, map) = (&placement.lineage, self.cluster.get_topology().map);
        let target = lineage.locate(snapshot.id);
        let parent = parent.filter(|it| lineage.is_ancestor(it.locate_snapshot(lineage), target));
        let (mut layer_ends, mut chains) =
            parent.map(|parent| (parent.layer_ends, parent.chains)).unwrap_or_default();
        chains.resize(map.get_shard_count(), Chain::default());
        if layer_ends.last().is_some_and(|(id, _)| *id == snapshot.id) {
            reader = reader.select_shards(|shard| chains[shard.to_index()].is_empty());
        } else {
            layer_ends.push((snapshot.id, compute_fingerprint(target, &snapshot)));
        }
        let mut manifest = Manifest {
            format_version: FORMAT_VERSION,
            cluster_id: self.cluster_id.clone(),
            world: placement.world,
            snapshot,
            map,
            config: self.cluster.get_config().to_toml(),
            lineage: Some(lineage.clone()),
            restores: Vec::new(),
            quarantined_tags: list_quarantined_tags(&placement),
            banned_actors: self.admin.list_bans().await?,
            disk_ids: self.disk_ids.clone(),
            layer_ends,
            chains,
            segments: Vec::new(),
        };
        self.report.uploaded_bytes += self.backup.upload_layers(&reader, &mut manifest).await?;
        manifest.trim_layer_ends();
        Ok(manifest)
    }

    /// Writes `manifest`. Returns false if a concurrent push has committed first, because a prune
    /// that has seen its copy may delete the layers of this one.
    async fn commit_copy(&mut self, manifest: &Manifest) -> Result<bool> {
        let marker = self.backup.create_marker(manifest.snapshot.id).await?;
        let is_committed = self.write_manifest(manifest, &marker).await?;
        self.backup.delete_objects(vec![marker]).await?;
        self.backup.check_fence(manifest.snapshot.id).await?;
        Ok(is_committed)
    }

    async fn write_manifest(&mut self, manifest: &Manifest, marker: &Path) -> Result<bool> {
        let id = manifest.snapshot.id;
        let is_unknown = |id| self.known_ids.binary_search(id).is_err();
        let ids = self.backup.list_manifest_ids().await?;
        let is_pruned = !is_unknown(&id) && !ids.contains(&id);
        let is_displaced = ids.last() < self.known_ids.last();
        if is_pruned || is_displaced || ids.iter().any(is_unknown) {
            return Ok(false);
        }
        let path = get_json_path(SNAPSHOTS_PREFIX, id);
        match self.known_ids.binary_search(&id) {
            Ok(_) => self.backup.replace_manifest(manifest).await?,
            Err(index) => {
                if !self.backup.create_or_find_object(&path, manifest.encode()).await? {
                    return Ok(false);
                }
                self.known_ids.insert(index, id);
            }
        }
        // After a pause that outlasted the marker, a prune may have deleted layers.
        if !self.backup.has_marker(marker).await?
            && self.backup.list_manifest_ids().await?.last() > self.known_ids.last()
            && self.backup.check_chains(manifest, Duration::ZERO).await?.iter().any(Result::is_err)
        {
            return self.backup.delete_manifests(&[id]).await.map(|()| false);
        }
        Ok(true)
    }
}

/// Returns the status once a new leader has heard from the nodes, and so knows whether the world is
/// idle, and which disks it has.
async fn wait_for_takeover(admin: &AdminClient) -> Result<ClusterStatus> {
    let start = Instant::now();
    loop {
        let status = admin.get_status().await?;
        let is_inherited = |it: &Arc<Placement>| it.first_epoch <= status.newest_complete_snapshot;
        let is_taking_over = status.state == ClusterState::Recovering
            && status.placement.as_ref().is_some_and(is_inherited);
        let mut stores = status.nodes.values().filter(|node| node.is_up && node.store.is_some());
        let is_known = !is_taking_over && stores.all(|store| store.disk_id.is_some());
        if is_known || start.elapsed() > TAKEOVER_TIMEOUT {
            return Ok(status);
        }
        tokio::time::sleep(HEARTBEAT_PERIOD).await;
    }
}

pub(super) fn list_quarantined_tags(placement: &Placement) -> Vec<u32> {
    let handlers = placement.quarantined.iter();
    handlers.filter(|it| it.object == HandlerId::ALL_OBJECTS_BY_OPERATOR).map(|it| it.tag).collect()
}

fn is_whole(manifest: &Manifest) -> bool {
    !manifest.chains.iter().any(Chain::is_empty)
}

pub(super) fn is_copy_of(copy: &Manifest, original: &SnapshotInfo, lineage: &Lineage) -> bool {
    compute_fingerprint(copy.locate_snapshot(lineage), &copy.snapshot)
        == compute_fingerprint(lineage.locate(original.id), original)
}

#[cfg(test)]
mod tests;
