//! Fetches the entries that this store should have and lacks from the other holders of their shards,
//! and from the former holders that the leader names.

use std::collections::BTreeSet;
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, NodeId};
use worldcut_protocol::node::{NodeConfig, Time};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::transfers::TransferReply;
use worldcut_protocol::transfers::{Batch, Coverage, Reader};

/// The log gets `store.repair_bytes_per_s` divided by this.
const RATE_DIVISOR: u64 = 4;
/// Some gaps are permanent, such as the time before an upgrade. The delay between two attempts
/// doubles within this range while the gaps stay the same.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(120);
const SOURCE_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct GapRepair {
    store: NodeId,
    bytes_per_s: u64,
    last_reader_id: u64,
    reader: Option<Reader>,
    /// No request is sent before this time.
    resume_time: Time,
    /// What the last attempt has left, with the time and the delay of the next one.
    unavailable: (Coverage, Time, Duration),
    /// The stores that have answered that they lack all of `unavailable`.
    pub answered_sources: BTreeSet<NodeId>,
    /// The stores that the next attempt asks besides the holders.
    other_sources: BTreeSet<NodeId>,
    pub fetched_bytes: u64,
    /// Fetched entries that the log has yet to add.
    pub batches: Vec<Batch>,
}

impl GapRepair {
    pub(super) fn new(config: &NodeConfig) -> Self {
        Self {
            store: config.id,
            bytes_per_s: (config.settings.store.repair_bytes_per_s / RATE_DIVISOR).max(1),
            last_reader_id: config.incarnation,
            reader: None,
            resume_time: Time::ZERO,
            unavailable: Default::default(),
            answered_sources: BTreeSet::new(),
            other_sources: BTreeSet::new(),
            fetched_bytes: 0,
            batches: Vec::new(),
        }
    }

    /// Makes the next attempt ask `sources` too, and starts it soon unless all have answered.
    pub(super) fn add_sources(&mut self, now: Time, sources: &BTreeSet<NodeId>) {
        if !sources.is_subset(&self.answered_sources) {
            self.other_sources.extend(sources);
            self.unavailable.1 = self.unavailable.1.min(now + MIN_RETRY_DELAY);
        }
    }

    /// Starts to fetch `gaps`, unless an attempt is running or has lately failed for the same ones.
    pub(super) fn start_attempt(&mut self, now: Time, gaps: Coverage, placement: &Placement) {
        let (unavailable, retry_time, _) = &self.unavailable;
        let is_due = now >= *retry_time || !gaps.subtract(unavailable).is_empty();
        if is_due && self.reader.is_none() && self.batches.is_empty() && !gaps.is_empty() {
            self.last_reader_id = self.last_reader_id.wrapping_add(1);
            let reader = Reader::new(self.last_reader_id, gaps, placement, SOURCE_TIMEOUT);
            self.reader =
                Some(reader.for_repair(self.store, &std::mem::take(&mut self.other_sources)));
        }
    }

    /// Returns what the last attempt has found on no store.
    pub(super) fn get_unavailable(&self) -> &Coverage {
        &self.unavailable.0
    }

    /// Ends the attempt if the log has expired entries that it would still fetch.
    pub(super) fn skip_expired(&mut self, expired_epoch: Epoch) {
        self.reader.take_if(|reader| !reader.get_missing().clip(0..=expired_epoch).is_empty());
    }

    /// Returns the time of the next call.
    pub(super) fn poll(&mut self, now: Time, sends: &mut Vec<(NodeId, Message)>) -> Time {
        let Some(reader) = self.reader.as_mut().filter(|_| self.batches.is_empty()) else {
            return Time::MAX;
        };
        if now < self.resume_time {
            return self.resume_time;
        }
        reader.poll(now, sends).inspect(|time| self.resume_time = *time).unwrap_or_else(|| {
            let reader = self.reader.take().expect("it has just been polled");
            let (unavailable, _, delay) = &self.unavailable;
            // Otherwise each repair of a missed delta would forget what the former holders have answered.
            if !reader.get_missing().subtract(unavailable).is_empty() {
                self.answered_sources.clear();
            }
            self.answered_sources.extend(reader.list_responsive_sources());
            let is_repeat = reader.get_missing() == unavailable
                && reader.list_silent_holders().next().is_none();
            let delay = if is_repeat { *delay * 2 } else { Duration::ZERO };
            let delay = delay.clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
            self.unavailable = (reader.get_missing().clone(), now + delay, delay);
            Time::MAX
        })
    }

    pub(super) fn handle_reply(&mut self, now: Time, store: NodeId, reply: TransferReply) {
        let Some(batch) = self.reader.as_mut().and_then(|it| it.handle_reply(store, reply)) else {
            return;
        };
        self.fetched_bytes += batch.entries.len() as u64;
        let duration_s = batch.entries.len() as f64 / self.bytes_per_s as f64;
        self.resume_time = now + Duration::from_secs_f64(duration_s);
        self.batches.extend(Some(batch).filter(|batch| !batch.coverage.is_empty()));
    }
}
