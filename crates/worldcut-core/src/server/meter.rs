//! Measures tick gaps, and how much of the tick thread's time each shard takes.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use worldcut_protocol::ids::ShardId;
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::control::{ServerLoad, ShardLoad};
use worldcut_protocol::protocol::tick_gap::{LongTickGap, ThreadUsage};
use worldcut_protocol::settings::TICK_PERIOD;

use super::Server;
use super::step::Step;
use crate::world::Dispatcher;

/// Longer tick gaps are counted as this long, which bounds the histogram.
const MAX_GAP_MS: u32 = 1_000;
/// Load reports repeat this many long gaps for this long, because a tool does not see each report.
const LONG_GAP_COUNT: usize = 8;
const LONG_GAP_RETENTION: Duration = Duration::from_secs(15);

/// What a shard's handlers and systems have used since the last load report.
#[derive(Default)]
pub(super) struct Usage {
    pub busy_time: Duration,
}

#[derive(Default)]
pub(super) struct Meter {
    last_report: Time,
    tick_count: u64,
    last_tick: Time,
    tick_gaps_ms: BTreeMap<u32, u64>,
    max_tick_gap: Duration,
    /// With the time at which each ended, newest first.
    long_gaps: VecDeque<(Time, LongTickGap)>,
    /// The time in handlers since the start of the last tick.
    handler_time: Duration,
    thread_sampler: Option<Box<dyn FnMut() -> Option<ThreadUsage> + Send>>,
    pub changed_bytes: u64,
}

impl Meter {
    /// `gap` is the time since the previous tick, unless a rollback lies between them. `work_times`
    /// are its shares in that tick and in queued work. Returns the thread's usage in that gap.
    pub(super) fn record_tick(
        &mut self,
        now: Time,
        gap: Option<Duration>,
        work_times: [Duration; 2],
    ) -> Option<ThreadUsage> {
        self.tick_count += 1;
        self.last_tick = now;
        let handler_time = std::mem::take(&mut self.handler_time);
        let thread = self.thread_sampler.as_mut().and_then(|take_usage| take_usage());
        if let Some(gap) = gap {
            let gap_ms = gap.as_micros().div_ceil(1_000).min(MAX_GAP_MS.into()) as u32;
            if gap > 2 * TICK_PERIOD {
                let long_gap = LongTickGap { gap_ms, handler_time, thread };
                let gap_ms = gap.as_millis() as u64;
                let [tick_work_ms, queued_work_ms] = work_times.map(|it| it.as_millis() as u64);
                tracing::warn!(
                    gap_ms,
                    tick_work_ms,
                    queued_work_ms,
                    "a tick gap exceeded two periods ({long_gap})"
                );
                self.long_gaps.push_front((now, long_gap));
                self.long_gaps.truncate(LONG_GAP_COUNT);
            }
            *self.tick_gaps_ms.entry(gap_ms).or_default() += 1;
            self.max_tick_gap = self.max_tick_gap.max(gap);
        }
        gap.and(thread)
    }

    pub(super) fn get_last_report(&self) -> Time {
        self.last_report
    }
}

impl Server {
    /// Sets a function that returns the tick thread's usage since its last call. Each tick calls it.
    pub fn set_thread_sampler(
        &mut self,
        take_usage: impl FnMut() -> Option<ThreadUsage> + Send + 'static,
    ) {
        self.meter.thread_sampler = Some(Box::new(take_usage));
    }

    /// Runs `work` on `shard`, which is loaded, and returns the cost that it charges to the shard.
    pub(super) fn run_metered(
        &mut self,
        shard: ShardId,
        step: &mut Step,
        work: impl FnOnce(&mut Dispatcher),
    ) -> Duration {
        let owned = self.shards.get_mut(&shard).expect("the caller has found the shard");
        work(&mut Dispatcher {
            game: &self.game,
            shard: &mut owned.shard,
            executor: &mut self.executor,
        });
        let cost = step.measure_cost();
        owned.usage.busy_time += cost;
        self.meter.handler_time += cost;
        self.executor.process.handler_meter.finish_task(cost);
        cost
    }

    /// Returns whether this server owns `shard` and has loaded it.
    pub(super) fn runs_shard(&self, shard: ShardId) -> bool {
        self.executor.owns_shard(shard) && self.shards.contains_key(&shard)
    }

    /// Returns the measurements since the previous call.
    pub(super) fn measure_load(&mut self, now: Time) -> ServerLoad {
        let residency = self.measure_residency(now);
        let (meter, statistics) = (&mut self.meter, self.executor.process.statistics);
        let elapsed =
            (now - std::mem::replace(&mut meter.last_report, now)).max(Duration::from_millis(1));
        meter.long_gaps.retain(|(end, _)| now < *end + LONG_GAP_RETENTION);
        let mut shards = Vec::new();
        for (shard, owned) in
            self.shards.iter_mut().filter(|(id, _)| self.executor.owns_shard(**id))
        {
            let Usage { busy_time } = std::mem::take(&mut owned.usage);
            shards.push(ShardLoad {
                shard: *shard,
                object_count: owned.shard.table.indexes.object_count as u32,
                live_bytes: owned.shard.table.get_byte_count() as u64,
                evictable_bytes: owned
                    .shard
                    .estimate_evictable_bytes(self.executor.process.unix_time),
                evicted_bytes: owned.shard.residency.evicted_bytes as u64,
                busy_fraction: busy_time.div_duration_f32(elapsed),
                split: owned.shard.read_split(*shard).map(Box::new),
                cells: owned.shard.measure_cells(self.executor.map, self.executor.tick),
            });
        }
        ServerLoad {
            generation: self.executor.generation,
            allows_splits: self.game.allows_splits(),
            // The `sum` of no shards would be -0.0.
            busy_fraction: shards.iter().fold(0.0, |sum, shard| sum + shard.busy_fraction),
            shards,
            tick_count: meter.tick_count,
            tick_time_us: meter.last_tick.as_micros() as u64,
            tick_gaps_ms: meter.tick_gaps_ms.iter().map(|(gap, count)| (*gap, *count)).collect(),
            max_tick_gap_ms: meter.max_tick_gap.as_secs_f32() * 1e3,
            long_tick_gaps: meter.long_gaps.iter().map(|(_, gap)| *gap).collect(),
            cross_server_message_count: statistics.cross_server_message_count,
            migration_count: statistics.migration_count,
            overloaded_count: statistics.overloaded_count,
            changed_bytes: meter.changed_bytes,
            residency,
        }
    }
}
