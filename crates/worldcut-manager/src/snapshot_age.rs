//! The time since a snapshot last completed, which advances whatever the wall clock does.

use worldcut_protocol::ids::Epoch;
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::admin::SnapshotInfo;

#[derive(Default)]
pub(super) struct SnapshotAge {
    id: Epoch,
    /// When this leader first saw snapshot `id` as the newest.
    first_seen_time: Time,
    /// The age at that time, by the wall clock. It is 0 if that is behind the snapshot's.
    initial_age_ms: u64,
    /// The time of the last call of [`Self::observe_newest`].
    observed_time: Time,
}

impl SnapshotAge {
    pub(super) fn observe_newest(&mut self, now: Time, unix_time_ms: u64, newest: &SnapshotInfo) {
        if newest.id != self.id {
            let initial_age_ms = match newest.unix_time_ms {
                0 => 0,
                time_ms => unix_time_ms.saturating_sub(time_ms),
            };
            (self.id, self.first_seen_time, self.initial_age_ms) = (newest.id, now, initial_age_ms);
        }
        self.observed_time = now;
    }

    /// Returns the age at the last call of [`Self::observe_newest`].
    pub(super) fn get_observed_age_ms(&self, newest_id: Epoch) -> u64 {
        self.get_age_ms(self.observed_time, newest_id)
    }

    /// Returns 0 before the first snapshot, and for one that has completed since the last call of
    /// [`Self::observe_newest`].
    pub(super) fn get_age_ms(&self, now: Time, newest_id: Epoch) -> u64 {
        match self.id != 0 && self.id == newest_id {
            true => self.initial_age_ms + (now - self.first_seen_time).as_millis() as u64,
            false => 0,
        }
    }
}
