//! Measures tick gaps, and how much of the tick thread's time each shard takes.
//!
//! A state machine has no clock. To time a step, `poll` asks to be called again at once, and the
//! `now` of the next call of any kind ends the interval. Gateways' requests are served on arrival,
//! and all the inputs before one poll have the same `now`, so they are timed until that poll.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Server;
use crate::ids::ShardId;
use crate::node::Time;
use crate::protocol::control::{ServerLoad, ShardLoad};
use crate::settings::TICK_PERIOD;

/// Longer tick gaps are counted as this long, which bounds the histogram.
const MAX_GAP_MS: u32 = 1_000;

/// A shard's messages and gateways' requests, since the last load report.
#[derive(Default)]
pub(super) struct Usage {
    pub handler_count: u32,
    pub request_count: u32,
}

/// What one poll did.
#[derive(Clone, Copy)]
pub(super) enum Activity {
    Tick(ShardId),
    /// It applied this many messages.
    Messages(u32),
}

pub(super) struct Meter {
    interval: Option<(Time, Activity)>,
    /// A moving average over the polls that applied messages.
    message_cost: Duration,
    tick_times: BTreeMap<ShardId, Duration>,
    /// The time that the steps of the current tick have taken.
    pub tick_work_time: Duration,
    /// The arrival of the first request since the last poll.
    request_start: Option<Time>,
    /// The time spent on requests, which is divided among the shards by their number.
    request_time: Duration,
    last_report: Time,
    tick_count: u64,
    last_tick: Time,
    tick_gaps_ms: BTreeMap<u32, u64>,
    max_tick_gap: Duration,
    pub changed_bytes: u64,
}

impl Default for Meter {
    fn default() -> Self {
        Self {
            interval: None,
            message_cost: Duration::from_micros(1),
            tick_times: BTreeMap::new(),
            tick_work_time: Duration::ZERO,
            request_start: None,
            request_time: Duration::ZERO,
            last_report: Time::ZERO,
            tick_count: 0,
            last_tick: Time::ZERO,
            tick_gaps_ms: BTreeMap::new(),
            max_tick_gap: Duration::ZERO,
            changed_bytes: 0,
        }
    }
}

impl Meter {
    pub fn start_interval(&mut self, now: Time, activity: Activity) {
        self.interval = Some((now, activity));
    }

    pub fn stop_interval(&mut self, now: Time) {
        let Some((start, activity)) = self.interval.take() else { return };
        let elapsed = now - start;
        match activity {
            Activity::Tick(shard) => {
                *self.tick_times.entry(shard).or_default() += elapsed;
                self.tick_work_time += elapsed;
            }
            // The cap keeps one preemption from dominating the average.
            Activity::Messages(message_count) => {
                let sample = (elapsed / message_count).min(self.message_cost * 4);
                self.message_cost =
                    (self.message_cost * 15 + sample) / 16 + Duration::from_nanos(1);
            }
        }
    }

    pub fn start_requests(&mut self, now: Time) {
        self.request_start.get_or_insert(now);
    }

    pub fn stop_requests(&mut self, now: Time) {
        self.request_time += self.request_start.take().map_or(Duration::ZERO, |start| now - start);
    }

    /// `gap` is the time since the previous tick, unless a rollback lies between them.
    pub fn record_tick(&mut self, now: Time, gap: Option<Duration>) {
        self.tick_count += 1;
        self.last_tick = now;
        if let Some(gap) = gap {
            let gap_ms = gap.as_micros().div_ceil(1_000).min(MAX_GAP_MS.into()) as u32;
            if gap > 2 * TICK_PERIOD {
                tracing::warn!(gap_ms = gap.as_millis() as u64, "a tick gap exceeded two periods");
            }
            *self.tick_gaps_ms.entry(gap_ms).or_default() += 1;
            self.max_tick_gap = self.max_tick_gap.max(gap);
        }
    }

    pub fn get_last_report(&self) -> Time {
        self.last_report
    }
}

impl Server {
    /// Returns the measurements since the previous call.
    pub(super) fn measure_load(&mut self, now: Time) -> ServerLoad {
        let (meter, statistics) = (&mut self.meter, self.executor.statistics);
        let elapsed =
            (now - std::mem::replace(&mut meter.last_report, now)).max(Duration::from_millis(1));
        let tick_times = std::mem::take(&mut meter.tick_times);
        let request_count = self.shards.values().map(|owned| owned.usage.request_count).sum();
        let request_cost =
            std::mem::take(&mut meter.request_time).checked_div(request_count).unwrap_or_default();
        let mut shards = Vec::new();
        for (shard, owned) in
            self.shards.iter_mut().filter(|(id, _)| self.executor.owns_shard(**id))
        {
            let usage = std::mem::take(&mut owned.usage);
            let busy_time = tick_times.get(shard).copied().unwrap_or_default()
                + meter.message_cost * usage.handler_count
                + request_cost * usage.request_count;
            shards.push(ShardLoad {
                shard: *shard,
                object_count: owned.shard.table.indexes.object_count as u32,
                live_bytes: owned.shard.table.get_byte_count() as u64,
                busy_fraction: busy_time.div_duration_f32(elapsed),
                split: owned.shard.read_split(*shard).map(Box::new),
                cells: owned.shard.measure_cells(self.executor.map, self.executor.tick),
            });
        }
        ServerLoad {
            generation: self.executor.generation,
            allows_splits: self.game.allows_splits(),
            busy_fraction: shards.iter().map(|shard| shard.busy_fraction).sum(),
            shards,
            tick_count: meter.tick_count,
            tick_time_us: meter.last_tick.as_micros() as u64,
            tick_gaps_ms: meter.tick_gaps_ms.iter().map(|(gap, count)| (*gap, *count)).collect(),
            max_tick_gap_ms: meter.max_tick_gap.as_secs_f32() * 1e3,
            cross_server_message_count: statistics.cross_server_message_count,
            migration_count: statistics.migration_count,
            overloaded_count: statistics.overloaded_count,
            changed_bytes: meter.changed_bytes,
        }
    }
}
