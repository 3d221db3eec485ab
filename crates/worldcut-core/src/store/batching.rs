//! Decides how long a delta may wait for others to share its sync.
//!
//! A snapshot needs every shard's delta, so syncing the early ones gains it nothing. The store waits
//! for the last one, and then syncs at once: one sync for each snapshot, at no cost in latency.

use std::collections::BTreeMap;

use super::frame::Record;
use crate::ids::Epoch;
use crate::protocol::control::MAX_OPEN_SNAPSHOTS;

/// The sender of a write this large may have more to send once it is acknowledged.
const LARGE_WRITE_BYTES: usize = 256 << 10;

/// Counts the deltas that have arrived for each recent epoch. A miscount costs only time.
#[derive(Default)]
pub(super) struct Arrivals(BTreeMap<Epoch, usize>);

impl Arrivals {
    /// Counts the `records` of one write. Returns whether they may wait for other writes, given that
    /// each epoch brings `shard_count` deltas.
    pub fn count_write(&mut self, records: &[Record], shard_count: usize) -> bool {
        let Some(first) = records.first() else { return false };
        let arrival_count = self.0.entry(first.entry.key.id.to).or_default();
        *arrival_count += records.iter().filter(|record| record.entry.is_last).count();
        let is_epoch_whole = *arrival_count >= shard_count;
        if self.0.len() as u64 > MAX_OPEN_SNAPSHOTS {
            self.0.pop_first();
        }
        let byte_count: usize = records.iter().map(|record| record.bytes.len()).sum();
        let has_more_blocks = records.iter().any(|record| !record.entry.is_last);
        !is_epoch_whole && !has_more_blocks && byte_count < LARGE_WRITE_BYTES
    }
}
