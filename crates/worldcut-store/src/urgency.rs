//! Decides which of a store's bulk work cannot wait for the machine's budget ([`worldcut_protocol::bulk`]).

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use worldcut_protocol::archive::{ObjectSet, RowFilter, Selection};
use worldcut_protocol::bulk::{Budget, Work};
use worldcut_protocol::capacity::CopyClass;
use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::node::{Effects, JobClass, Time};
use worldcut_protocol::protocol::bulk::Signal;
use worldcut_protocol::protocol::storage::FetchRequest;
use worldcut_protocol::settings::StoreSettings;

use super::cluster_view::ClusterView;
use super::file::{File, FileKind, FileTable};
use super::log_cache::LogCache;
use super::policy::count_draining_logs;
use super::repair::Repairer;
use super::streams::ReadClass;
use super::{Event, StoreEvent};

/// When a snapshot has been awaited for this long, it may be waiting for a repair.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The logs may exceed the size of the other files by this many times `store.segment_bytes`.
const EXTRA_SEGMENT_COUNT: u64 = 8;
/// Stores stay low on space for as long as a zone is down, so that alone must not end the pacing.
const LOW_SPACE_URGENCY: f64 = 8.0;
const UNPACED: f64 = f64::INFINITY;

/// Returns how the reads of `request` for `client` are scheduled.
pub(super) fn classify_fetch(
    client: NodeId,
    request: &FetchRequest,
    view: &ClusterView,
    repairer: &Repairer,
) -> ReadClass {
    if let Selection::Rows(query) = &request.selection {
        return match (&query.objects, client.role) {
            (ObjectSet::Listed(_), _) if request.is_urgent => ReadClass::Miss,
            (_, Role::Server) if request.is_urgent => ReadClass::Awaited,
            (ObjectSet::Listed(_), Role::Server) if query.filter != RowFilter::All => {
                ReadClass::TickMiss
            }
            (_, Role::Server) => ReadClass::Paced(Work::ColdRead),
            _ => ReadClass::Paced(Work::ToolRead),
        };
    }
    let shard = request.shard;
    let placement = view.placement.as_ref().filter(|it| shard.to_index() < it.shards.len());
    let owner = placement.map(|placement| placement.get_owner(shard, Epoch::MAX));
    let target = placement.and_then(|it| it.find_move(shard)).map(|(_, target)| target);
    let group = placement.map(|placement| placement.shards[shard.to_index()].group);
    let class = group.map(|index| repairer.get_plan().get_class(index, client));
    let is_standby = placement.is_some_and(|it| it.find_standby_preload(client, shard).is_some());
    match client.role {
        Role::Server if owner == Some(client) => ReadClass::Awaited,
        Role::Server if target == Some(client) => ReadClass::Paced(Work::Preload),
        Role::Server if is_standby && placement.is_some_and(|it| it.is_paused()) => {
            ReadClass::Awaited
        }
        Role::Server if is_standby => ReadClass::Paced(Work::Preload),
        Role::Server => ReadClass::Failover,
        Role::Store if class == Some(CopyClass::Quorum) => ReadClass::Awaited,
        Role::Store => ReadClass::Paced(Work::RepairRead),
        _ => ReadClass::Paced(Work::ToolRead),
    }
}

pub(super) struct Pacer {
    /// The bulk budget of the store's machine.
    pub budget: Budget,
    /// Until when servers count as loading their shards, as they do after a rollback.
    pub loading_until: Time,
    /// When the world last ran with no snapshot open.
    last_without_open_snapshot: Time,
    /// When at most one log last waited for compaction.
    last_without_backlog: Time,
    log_lifetime: Duration,
    segment_bytes: u64,
    log_cache: LogCache,
}

impl Pacer {
    pub(super) fn new(settings: &StoreSettings) -> Self {
        Self {
            budget: Budget::new(settings),
            loading_until: Time::ZERO,
            last_without_open_snapshot: Time::ZERO,
            last_without_backlog: Time::ZERO,
            log_lifetime: Duration::from_millis(settings.segment_age_ms.max(1)),
            segment_bytes: settings.segment_bytes,
            log_cache: LogCache::default(),
        }
    }

    /// Records that a frame of the log `file` took `duration` to write and sync.
    pub(super) fn record_log_frame(
        &mut self,
        now: Time,
        duration: Duration,
        file: Arc<File>,
        effects: &mut Effects<StoreEvent>,
    ) {
        self.budget.record_delay(Signal::Log, duration);
        if self.log_cache.record_frame(now, duration) && now >= self.loading_until {
            effects.spawn(JobClass::Urgent, move || {
                file.disk.release_cache(&file.name);
                StoreEvent(Event::Finished)
            });
        }
    }

    pub(super) fn update_urgencies(
        &mut self,
        now: Time,
        files: &FileTable,
        view: &ClusterView,
        repairer: &Repairer,
    ) {
        self.budget.set_has_clients(!view.get_directive().is_some_and(|it| it.has_no_clients));
        let has_play = view.get_directive().is_some_and(|it| it.is_running && !it.is_idle);
        if has_play && view.get_directive().is_some_and(|it| it.cut <= it.complete) {
            self.last_without_open_snapshot = now;
        }
        let is_stalled = view.requirements.as_ref().is_none_or(|requirements| {
            now >= requirements.last_completion.max(self.last_without_open_snapshot) + STALL_TIMEOUT
        });
        // Loads and the repair of a quorum end the stall, so other copies must not compete with them.
        let has_awaited_work = now < self.loading_until || repairer.is_restoring_quorum();
        let plan = repairer.get_plan();
        for (work, min_bytes_per_s) in [
            (Work::Repair, plan.min_write_bytes_per_s),
            (Work::RepairRead, plan.min_read_bytes_per_s),
        ] {
            let urgency = match (has_awaited_work, is_stalled) {
                (true, _) => 1.0,
                (false, true) => UNPACED,
                (false, false) => work.compute_urgency(min_bytes_per_s),
            };
            self.budget.set_urgency(work, urgency);
        }
        for (work, is_unpaced) in [
            (Work::Preload, !has_play || view.get_directive().is_some_and(|it| it.is_evacuating)),
            (Work::ColdRead, !has_play),
            (Work::ToolRead, !has_play),
        ] {
            self.budget.set_urgency(work, if is_unpaced { UNPACED } else { 1.0 });
        }
        let urgency = self.compute_compaction_urgency(now, files, view);
        self.budget.set_urgency(Work::Compaction, urgency);
    }

    /// While several logs wait, the minimum rate doubles in each log's lifetime, so it overtakes
    /// any rate of writes. Until then, waiting about doubles disk use at most.
    fn compute_compaction_urgency(
        &mut self,
        now: Time,
        files: &FileTable,
        view: &ClusterView,
    ) -> f64 {
        if view
            .requirements
            .as_ref()
            .is_none_or(|requirements| count_draining_logs(files, requirements) <= 1)
        {
            self.last_without_backlog = now;
        }
        if !files.space.admits_copy(CopyClass::Redundancy, 0)
            || has_excess_logs(files, self.segment_bytes)
        {
            return UNPACED;
        }
        let min_urgency = if files.space.is_low() { LOW_SPACE_URGENCY } else { 1.0 };
        2_f64
            .powi((now - self.last_without_backlog).div_duration_f64(self.log_lifetime) as i32)
            .max(min_urgency)
    }
}

fn has_excess_logs(files: &FileTable, segment_bytes: u64) -> bool {
    let logs = files.list_files().filter(|file| file.kind == FileKind::Log);
    // Compaction cannot free a log that only the transfer log needs.
    let logs =
        logs.filter(|file| file.has_live_blocks() || !file.has_unsaved_transfers.load(Relaxed));
    let log_bytes: u64 = logs.map(|file| file.length.load(Relaxed)).sum();
    let other_bytes = files.get_archive_bytes().saturating_sub(log_bytes);
    log_bytes.saturating_sub(other_bytes) > segment_bytes.saturating_mul(EXTRA_SEGMENT_COUNT)
}
