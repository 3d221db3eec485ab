//! Keeps a server's part of a full snapshot on schedule while shards move
//! (`journal/decisions/full-snapshots.md`).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, NodeId, ShardId};
use worldcut_protocol::node::Time;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::settings::MAX_REWRITE_DURATION;

/// Near the deadline and after it, each queued shard gets this time, and all together at most half of
/// [`MAX_REWRITE_DURATION`]. That bounds the rate after a late arrival or a stall.
const MIN_TIME_PER_SHARD: Duration = Duration::from_secs(20);
/// Notices have no acknowledgement, so they are repeated after this time.
const NOTICE_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct RewriteProgress {
    /// The shards whose bases are on a quorum, whether this server or a previous owner wrote them.
    pub rewritten_shards: BTreeSet<ShardId>,
    /// When the server learned of the full snapshot. Other bases have no start time.
    start_time: Option<Time>,
    /// In bytes per second. It never falls, or the remainder would only decay exponentially once
    /// [`MIN_TIME_PER_SHARD`] applies.
    required_rate: f64,
    /// The placement version of the last notices, and when they are repeated.
    last_notices: (u64, Time),
}

impl RewriteProgress {
    /// Sets the deadline to [`MAX_REWRITE_DURATION`] after the first call.
    pub(super) fn start_clock(&mut self, now: Time) {
        self.start_time.get_or_insert(now);
    }

    /// Returns the bytes per second at which the `remaining_bytes` of `shard_count` shards are written by the deadline.
    pub(super) fn update_required_rate(
        &mut self,
        now: Time,
        remaining_bytes: usize,
        shard_count: usize,
    ) -> f64 {
        let deadline = self.start_time.unwrap_or(now) + MAX_REWRITE_DURATION;
        let min_time =
            (MIN_TIME_PER_SHARD * shard_count.max(1) as u32).min(MAX_REWRITE_DURATION / 2);
        let remaining_time = deadline.saturating_sub(now).max(min_time);
        let rate = remaining_bytes as f64 / remaining_time.as_secs_f64();
        self.required_rate = self.required_rate.max(rate);
        self.required_rate
    }

    /// Returns the rewritten shards by their handoff's target, or else by their owner. The result is
    /// empty unless `placement` is new or [`NOTICE_PERIOD`] has passed.
    pub(super) fn take_due_notices(
        &mut self,
        now: Time,
        placement: &Placement,
    ) -> BTreeMap<NodeId, Vec<ShardId>> {
        let mut notices = BTreeMap::<_, Vec<_>>::new();
        if placement.version != self.last_notices.0 || now >= self.last_notices.1 {
            self.last_notices = (placement.version, now + NOTICE_PERIOD);
            for &shard in &self.rewritten_shards {
                let target = placement.find_move(shard).map(|(_, target)| target);
                let server = target.unwrap_or_else(|| placement.get_owner(shard, Epoch::MAX));
                notices.entry(server).or_default().push(shard);
            }
        }
        notices
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARD_BYTES: usize = 240_000_000;

    /// Returns the second in which a rewrite at the required rate ends, and its highest rate in MB/s.
    /// `arrivals` has a number of shards for each second in which some arrive.
    fn simulate_rewrite(arrivals: &[(u64, usize)]) -> (u64, u64) {
        let mut progress = RewriteProgress::default();
        progress.start_clock(Time::ZERO);
        let (mut remaining_bytes, mut end_s, mut rate) = (0, 0, 0.0);
        for second in 0..1_000 {
            let arrival = arrivals.iter().find(|(time, _)| *time == second);
            remaining_bytes += arrival.map_or(0, |(_, shard_count)| shard_count * SHARD_BYTES);
            if remaining_bytes > 0 {
                let (now, shard_count) =
                    (Duration::from_secs(second), remaining_bytes.div_ceil(SHARD_BYTES));
                rate = progress.update_required_rate(now, remaining_bytes, shard_count);
                remaining_bytes = remaining_bytes.saturating_sub(rate.ceil() as usize);
                end_s = second + 1;
            }
        }
        (end_s, (rate / 1e6).round() as u64)
    }

    #[test]
    fn shards_that_arrive_later_have_the_same_deadline() {
        assert_eq!(simulate_rewrite(&[(0, 8)]), (240, 8));
        assert_eq!(simulate_rewrite(&[(0, 8), (120, 1)]), (240, 10));
        assert_eq!(simulate_rewrite(&[(180, 1)]), (240, 4));
    }

    #[test]
    fn shards_that_arrive_after_the_deadline_take_a_bounded_time_and_rate() {
        assert_eq!(simulate_rewrite(&[(300, 1)]), (320, 12));
        assert_eq!(simulate_rewrite(&[(300, 8)]), (420, 16));
        assert_eq!(simulate_rewrite(&[(0, 8), (250, 2)]), (290, 12));
    }
}
