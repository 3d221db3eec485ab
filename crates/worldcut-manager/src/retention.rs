//! Chooses the snapshots that stores keep beside the newest one.
//!
//! The policy counts snapshots instead of measuring their age, so that neither downtime nor a
//! wrong clock can expire them all at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, NodeId};
use worldcut_protocol::placement::ReplicaGroup;
use worldcut_protocol::protocol::admin::SnapshotInfo;
use worldcut_protocol::protocol::store_status::StoreStatus;
use worldcut_protocol::replicas::Requirement;
use worldcut_protocol::settings::RetentionSettings;

use super::catalog::{Catalog, Change, KeptSnapshot, RetentionReason};
use super::groups::REPLICA_COUNT;
use super::observations::LeaderContext;

const DAY_S: u64 = 24 * 60 * 60;
const DAILY_COUNT: usize = 30;

/// Bounds the snapshots of the last day when `retention.period_s` is very short.
const MAX_PERIODIC_COUNT: u64 = 24 * 60;

/// A snapshot that is early by `retention.period_s` divided by this counts as on time.
const JITTER_DIVISOR: u64 = 100;

/// How long a pin keeps a snapshot readable.
const LEASE_DURATION: Duration = Duration::from_secs(60);
/// The same while space is limited, for a pin that no reader has confirmed. Each `snapshot list`
/// adds such a pin, so a script that polls would keep a minute of deltas from being merged.
const SHORT_LEASE_DURATION: Duration = Duration::from_secs(5);

const RECONCILIATION_PERIOD: Duration = Duration::from_secs(1);

/// The time that stores get to reclaim a snapshot before the disk budget removes more.
const RECLAIM_DELAY: Duration = Duration::from_secs(30);

/// Returns the retained snapshots and the newest one, oldest first.
pub(super) fn list_snapshots(catalog: &Catalog) -> Vec<SnapshotInfo> {
    let retained = catalog.kept.iter().filter(|(_, kept)| kept.info.is_retained);
    let ids: BTreeSet<_> = retained.map(|(id, _)| *id).chain([catalog.newest.id]).collect();
    ids.into_iter().filter_map(|id| catalog.find_snapshot(id)).cloned().collect()
}

/// Returns snapshot `id` if it was the newest a moment ago, as when `status` has just printed it.
///
/// Its layers are unmerged for at least `store.merge_delay_ms`, so a tool can read it. It must not
/// be pinned: a store that had merged them would count as incomplete, and could never be repaired.
pub(super) fn find_just_superseded(context: LeaderContext<'_>, id: Epoch) -> Option<&SnapshotInfo> {
    let recent = &context.catalog.recent_snapshots;
    let (info, next) = recent.iter().zip(recent.iter().skip(1)).find(|(info, _)| info.id == id)?;
    let age_ms = context.unix_time_ms.abs_diff(next.unix_time_ms);
    (age_ms < context.settings.store.merge_delay_ms).then_some(info)
}

/// Retains the snapshot that is about to complete, if a period has passed since the last one.
pub(super) fn retain_if_due(context: LeaderContext, info: &SnapshotInfo) -> Option<Change> {
    let last =
        context.catalog.kept.values().rfind(|kept| kept.retention == RetentionReason::Automatic);
    let mut period_s = context.settings.retention.period_s;
    if is_any_store_low_on_space(context) {
        // The space of a removed snapshot can take this long to become free.
        period_s = period_s.max(LEASE_DURATION.as_secs());
    }
    let (period_ms, interval_ms) =
        (period_s.saturating_mul(1000), context.settings.snapshot.interval_ms);
    let is_due = last.is_none_or(|last| {
        let is_successor = last.info.id == context.catalog.newest.id;
        let last_time_ms = last.info.unix_time_ms;
        is_next_period(last_time_ms, info.unix_time_ms, period_ms, interval_ms, is_successor)
    });
    is_due.then(|| {
        Change::Keep(KeptSnapshot { info: info.clone(), retention: RetentionReason::Automatic })
    })
}

/// Returns whether a snapshot at `time_ms` is the one to retain after that at `last_time_ms`.
///
/// Snapshots differ in how long they take, so it may be early by up to half of `interval_ms`, which
/// the next one would be late by. It must be in another period of the clock, or the count of
/// retained snapshots would cover less than a day. The exception is one that is nearly on time, and
/// `is_successor`: no snapshot lies between the two.
fn is_next_period(
    last_time_ms: u64,
    time_ms: u64,
    period_ms: u64,
    interval_ms: u64,
    is_successor: bool,
) -> bool {
    let early_ms = period_ms.saturating_sub(last_time_ms.abs_diff(time_ms));
    early_ms <= interval_ms.min(period_ms) / 2
        && (early_ms == 0
            || is_successor && early_ms <= period_ms / JITTER_DIVISOR
            || last_time_ms / period_ms != time_ms / period_ms)
}

/// Retains the world that the restore of snapshot `restored_id` replaces, so that the restore can be
/// undone. No other snapshot has its last durable actions, so only an operator removes it.
pub(super) fn retain_replaced(replaced: &SnapshotInfo, restored_id: Epoch) -> Change {
    let mut info = replaced.clone();
    info.name.get_or_insert_with(|| format!("before-restore-of-{restored_id}"));
    Change::Keep(KeptSnapshot { info, retention: RetentionReason::Manual })
}

/// Returns why `store` needs periodic snapshots to be removed, if it does.
pub(super) fn describe_excess(
    store: NodeId,
    status: &StoreStatus,
    settings: &RetentionSettings,
) -> Option<String> {
    let disk_bytes = status.disk_bytes;
    if let Some(free_bytes) = status.free_bytes.filter(|_| status.is_low_on_space()) {
        return Some(format!(
            "{store} is low on disk space: it holds {disk_bytes} bytes, and {free_bytes} are free"
        ));
    }
    (disk_bytes > settings.max_store_bytes)
        .then(|| format!("{store} holds {disk_bytes} bytes, above retention.max_store_bytes"))
}

/// Returns whether `store` is up and in a replica group. No removal would change the last status of
/// one that is down, and one that has been replaced is about to drop all its data. A further
/// member that is still copying is not needed either.
fn is_in_service(context: LeaderContext, store: NodeId) -> bool {
    let is_needed = |(index, group): (usize, &ReplicaGroup)| {
        let is_in_sync = |store: &&NodeId| {
            context.get_replicas().has_replica(**store, index as u32, Requirement::InSync)
        };
        group.stores.contains(&store)
            && (is_in_sync(&&store)
                || group.stores.iter().filter(is_in_sync).count() < REPLICA_COUNT)
    };
    context.health.is_up(store) && context.placement.groups.iter().enumerate().any(is_needed)
}

fn is_any_store_low_on_space(context: LeaderContext) -> bool {
    let mut stores = context.health.stores.iter();
    stores.any(|(store, record)| record.status.is_low_on_space() && is_in_service(context, *store))
}

/// Returns whether a store fills half of the space that it could have, or of its budget. Periodic
/// snapshots are removed only later.
fn is_space_limited(context: LeaderContext) -> bool {
    let mut stores =
        context.health.stores.iter().filter(|(store, _)| is_in_service(context, **store));
    stores.any(|(_, record)| {
        let StoreStatus { disk_bytes, free_bytes, .. } = record.status;
        record.status.is_low_on_space()
            || free_bytes.is_some_and(|free_bytes| free_bytes < disk_bytes)
            || disk_bytes > context.settings.retention.max_store_bytes / 2
    })
}

/// Stops retaining a snapshot. It stays readable while a tool has it pinned.
pub(super) fn stop_retaining(info: &SnapshotInfo) -> Change {
    Change::Keep(KeptSnapshot { info: info.clone(), retention: RetentionReason::Reading })
}

#[derive(Default)]
pub(super) struct Retention {
    lease_end_times: BTreeMap<Epoch, Duration>,
    /// When each lease began that no reader has renewed by its snapshot's id.
    unconfirmed_start_times: BTreeMap<Epoch, Duration>,
    next_reconciliation_time: Duration,
    next_reclaim_time: Duration,
}

impl Retention {
    pub(super) fn renew_lease(&mut self, id: Epoch, clock: Duration) {
        self.lease_end_times.insert(id, clock + LEASE_DURATION);
        self.unconfirmed_start_times.remove(&id);
    }

    /// Like [`Self::renew_lease`], for a tool that may never read snapshot `id`.
    pub(super) fn offer_lease(&mut self, id: Epoch, clock: Duration) {
        let is_new = self.lease_end_times.insert(id, clock + LEASE_DURATION).is_none();
        if is_new || self.unconfirmed_start_times.contains_key(&id) {
            self.unconfirmed_start_times.insert(id, clock);
        }
    }

    pub(super) fn plan_changes(&mut self, context: LeaderContext) -> Option<Vec<Change>> {
        let clock = context.health.clock;
        if clock < self.next_reconciliation_time {
            return None;
        }
        self.next_reconciliation_time = clock + RECONCILIATION_PERIOD;
        let with_hold = |retention| {
            context
                .catalog
                .kept
                .values()
                .filter(move |kept| kept.retention == retention)
                .map(|kept| &kept.info)
        };
        let automatic: Vec<_> = with_hold(RetentionReason::Automatic).collect();
        let mut expired = list_expired(&automatic, context.settings.retention.period_s);
        let excess = context.health.stores.iter().find_map(|(store, record)| {
            describe_excess(*store, &record.status, &context.settings.retention)
                .filter(|_| is_in_service(context, *store))
        });
        if let Some(excess) = excess
            && automatic.len() > 1
            && clock >= self.next_reclaim_time
        {
            // One more than are retained during the delay, or the stores would never shrink.
            let count = 1 + RECLAIM_DELAY.as_secs() / context.settings.retention.period_s.max(1);
            let oldest = &automatic[..(count as usize).min(automatic.len() - 1)];
            let ids = super::join_names(oldest.iter().map(|info| info.id));
            tracing::warn!("{excess}: removing snapshots {ids}");
            // With a short period, a small disk could fill again within the delay.
            let period = Duration::from_secs(context.settings.retention.period_s);
            let max_delay = if is_any_store_low_on_space(context) { period } else { Duration::MAX };
            self.next_reclaim_time = clock + RECLAIM_DELAY.min(max_delay);
            expired.retain(|info| !oldest.contains(info));
            expired.extend(oldest);
        }
        self.lease_end_times.retain(|_, end_time| clock < *end_time);
        self.unconfirmed_start_times.retain(|id, _| self.lease_end_times.contains_key(id));
        // Leases are not replicated, so a new leader waits until its predecessor's have ended.
        // With little space left it does not: a read can be repeated, and a full disk stops saving.
        let may_release = clock > LEASE_DURATION || is_any_store_low_on_space(context);
        let is_limited = is_space_limited(context);
        let is_unread = |info: &&SnapshotInfo| match self.unconfirmed_start_times.get(&info.id) {
            Some(start_time) => is_limited && clock >= *start_time + SHORT_LEASE_DURATION,
            None => may_release && !self.lease_end_times.contains_key(&info.id),
        };
        let released = with_hold(RetentionReason::Reading)
            .filter(is_unread)
            .map(|info| Change::Release(info.id));
        let changes: Vec<_> = expired.into_iter().map(stop_retaining).chain(released).collect();
        (!changes.is_empty()).then_some(changes)
    }
}

/// Keeps a day's worth of the newest `snapshots`, and before those the first of each of
/// [`DAILY_COUNT`] days. Returns the rest.
fn list_expired<'a>(snapshots: &[&'a SnapshotInfo], period_s: u64) -> Vec<&'a SnapshotInfo> {
    let periodic_count = DAY_S.div_ceil(period_s.max(1)).min(MAX_PERIODIC_COUNT) as usize;
    let older = &snapshots[..snapshots.len().saturating_sub(periodic_count)];
    let get_day = |info: &SnapshotInfo| info.unix_time_ms / 1000 / DAY_S;
    let days = older.chunk_by(|a, b| get_day(a) == get_day(b)).rev().enumerate();
    days.flat_map(|(age, day)| &day[usize::from(age < DAILY_COUNT)..]).copied().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of `times_ms` are retained, with a period and an interval of five minutes.
    fn count_retained(mut times_ms: Vec<u64>) -> usize {
        let mut is_successor = true;
        times_ms.dedup_by(|time_ms, last_ms| {
            is_successor = is_next_period(*last_ms, *time_ms, 300_000, 300_000, is_successor);
            !is_successor
        });
        times_ms.len()
    }

    #[test]
    fn each_period_has_one_retained_snapshot_when_the_interval_equals_it() {
        for (phase_ms, jitter_ms) in [(1_000, 1), (1_000, 20_000), (299_500, 1_000)] {
            let times_ms = (0..100).map(|index| phase_ms + index * 300_000 + index % 2 * jitter_ms);
            assert_eq!(count_retained(times_ms.collect()), 100, "{phase_ms}, {jitter_ms}");
        }
        // Snapshots that servers request in between add none.
        assert_eq!(count_retained((0..3_000).map(|index| index * 10_000).collect()), 100);
    }

    #[test]
    fn frequent_snapshots_leave_one_retained_snapshot_in_each_period() {
        for step_ms in [250, 1_000, 2_900] {
            assert_eq!(
                count_retained((0..30_000_000).step_by(step_ms).collect()),
                100,
                "{step_ms}"
            );
        }
    }

    #[test]
    fn forty_days_leave_a_day_of_periodic_snapshots_and_a_month_of_daily_ones() {
        let mut kept = Vec::new();
        for id in 0..40 * 24 {
            kept.push(SnapshotInfo { id, unix_time_ms: id * 3_600_000, ..Default::default() });
            let expired = list_expired(&kept.iter().collect::<Vec<_>>(), 3600);
            let expired: Vec<_> = expired.iter().map(|info| info.id).collect();
            kept.retain(|info| !expired.contains(&info.id));
        }
        let expected: Vec<_> = (9..39).map(|day| day * 24).chain(39 * 24..40 * 24).collect();
        assert_eq!(kept.iter().map(|info| info.id).collect::<Vec<_>>(), expected);
    }
}
