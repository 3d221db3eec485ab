//! Reads `pins` and `recovery` again if their reads failed, or returned invalid bytes, at the start.

use std::time::Duration;

use worldcut_protocol::node::{Effects, JobClass, Time};
use worldcut_protocol::placement::Placement;

use super::catalog_copy::CatalogRead;
use super::cluster_view::ClusterView;
use super::damage::Damage;
use super::recovery_file::RecoveryFileRead;
use super::{Event, StoreEvent};

/// The delay between two attempts is the time since the start, within these limits.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(8);
/// How long a store with unread files stays out of a new history, of which they may prove a fork.
/// It also stays fenced for at least this long if it cannot read its fence.
pub(super) const ADOPTION_DELAY: Duration = Duration::from_secs(30);

/// The outcome of one attempt.
pub(super) struct RecordReads {
    catalog: Option<CatalogRead>,
    recovery_file: Option<RecoveryFileRead>,
}

#[derive(Default)]
pub(super) struct RecordRetry {
    /// The time of the first heartbeat.
    start_time: Option<Time>,
    /// `Time::MAX` while an attempt runs.
    next_attempt_time: Time,
}

impl RecordRetry {
    fn get_uptime(&self, now: Time) -> Duration {
        now - self.start_time.unwrap_or(now)
    }

    /// Returns whether a running leader's checkpoint may replace an unread `recovery` file. Its fence
    /// holds only in one history, and a reconstruction that still runs repeats its directive.
    pub(super) fn may_lose_fence(&self, now: Time, view: &ClusterView) -> bool {
        view.catalog.has_left_history || self.get_uptime(now) >= ADOPTION_DELAY
    }

    /// Returns whether the store should first read its files, which may show that `placement` lacks
    /// a complete snapshot.
    pub(super) fn must_read_before_adopting(
        &self,
        now: Time,
        placement: &Placement,
        view: &ClusterView,
        damage: &Damage,
    ) -> bool {
        (damage.has_unreadable_layers(None) || view.catalog.is_unread())
            && view.catalog.get_history() != Some(placement.lineage.get_current().id)
            && self.get_uptime(now) < ADOPTION_DELAY
    }

    pub(super) fn start_attempt(
        &mut self,
        now: Time,
        view: &mut ClusterView,
        effects: &mut Effects<StoreEvent>,
    ) {
        self.start_time.get_or_insert(now);
        let read_catalog = view.catalog.prepare_read();
        let read_recovery_file = view.recovery_file.prepare_read();
        if read_catalog.is_none() && read_recovery_file.is_none() || now < self.next_attempt_time {
            return;
        }
        self.next_attempt_time = Time::MAX;
        effects.spawn(JobClass::Urgent, move || {
            let catalog = read_catalog.map(|read| read());
            let recovery_file = read_recovery_file.map(|read| read());
            StoreEvent(Event::RecordsRead(RecordReads { catalog, recovery_file }))
        });
    }

    pub(super) fn handle_reads(&mut self, now: Time, reads: RecordReads, view: &mut ClusterView) {
        let delay = self.get_uptime(now).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        self.next_attempt_time = now + delay;
        if let Some(read) = reads.catalog {
            view.catalog.handle_read(read);
        }
        if let Some(read) = reads.recovery_file {
            view.recovery_file.handle_read(read);
        }
        view.is_status_due = true;
    }
}
