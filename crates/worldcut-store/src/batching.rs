//! Decides how long a delta may wait for others to share its sync.
//!
//! A snapshot needs every shard's delta, so syncing the early ones gains it nothing. The store waits
//! for the last one, and then syncs at once: one sync for each snapshot, at no cost in latency.
//!
//! A write that is late at this store alone would hold up the others although their snapshot could
//! complete, so the wait is also limited to a part of the interval between cuts.

use std::collections::BTreeMap;
use std::time::Duration;

use worldcut_protocol::ids::Epoch;
use worldcut_protocol::protocol::control::MAX_OPEN_SNAPSHOTS;
use worldcut_protocol::settings::Settings;

use super::frame::Record;

const MAX_SYNCS_PER_INTERVAL: u32 = 4;

/// The sender of a write this large may have more to send once it is acknowledged.
const LARGE_WRITE_BYTES: usize = 256 << 10;

/// Counts the deltas that have arrived for each recent epoch. A miscount costs only time.
#[derive(Default)]
pub(super) struct Arrivals(BTreeMap<Epoch, usize>);

impl Arrivals {
    /// Counts the `records` of one write. Returns whether they may wait for other writes, given that
    /// each epoch brings `shard_count` deltas.
    pub(super) fn count_write(&mut self, records: &[Record], shard_count: usize) -> bool {
        let Some(first) = records.first() else { return false };
        let arrival_count = self.0.entry(first.entry.key.id.to).or_default();
        *arrival_count += records.iter().filter(|record| record.entry.is_last).count();
        let is_epoch_whole = *arrival_count >= shard_count;
        if self.0.len() as u64 > MAX_OPEN_SNAPSHOTS {
            self.0.pop_first();
        }
        !is_epoch_whole && is_whole_part(records)
    }
}

/// Returns whether the sender of `records` has no more to send before its next part.
pub(super) fn is_whole_part(records: &[Record]) -> bool {
    let byte_count: usize = records.iter().map(|record| record.bytes.len()).sum();
    (1..LARGE_WRITE_BYTES).contains(&byte_count) && records.iter().all(|it| it.entry.is_last)
}

/// Returns how long a delta may wait, where cuts are at least `min_interval_ms` apart.
pub(super) fn compute_commit_delay(settings: &Settings, min_interval_ms: u32) -> Duration {
    let interval = Duration::from_millis(settings.snapshot.interval_ms.max(min_interval_ms.into()));
    Duration::from_millis(settings.store.commit_delay_ms).min(interval / MAX_SYNCS_PER_INTERVAL)
}
