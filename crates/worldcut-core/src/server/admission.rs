//! Admission control: turns queue delay into limits on new work (`journal/decisions/overload.md`).
//!
//! The byte limits bound memory, but a server that gets a small share of a core needs seconds for a
//! full queue. Snapshots then wait, timers retransmit, and the extra work sustains the overload.
//!
//! A server's delay is the longest of its tick's wait for a core, its inbox's and its transport's.
//! Above [`TARGET_DELAY`] its ticks may send less and less, and [`Pressure::from_delay`] says when
//! work is refused outright. A receiver reports its delay to its senders on that same scale.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use worldcut_protocol::ids::ShardId;
use worldcut_protocol::protocol::traffic::Pressure;
use worldcut_protocol::settings::TICK_PERIOD;

use super::Server;

/// The load that a peer has reported falls by one percent in this many ticks.
const BUSY_DECAY_TICKS: u64 = 20;

/// A queue whose delay is above this is congested.
pub(super) const TARGET_DELAY: Duration = Duration::from_millis(20);
/// The limit starts only when the mean delay of about this many ticks is above the target too.
const MEAN_TICK_COUNT: u32 = 12;
const DECREASE_FACTOR: f32 = 0.75;
const INCREASE_FACTOR: f32 = 1.05;
/// A server reports only this many of its delayed flows, the worst first.
const MAX_REPORTED_FLOW_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct Admission {
    delay: Duration,
    mean_delay: Duration,
    /// The most messages that each shard's systems, timers and tick handlers may send in one tick.
    /// It is at least 1, so that the world goes on whatever causes the delay.
    limit: Option<f32>,
    sent_counts: BTreeMap<ShardId, u32>,
}

impl Admission {
    /// Returns how many more messages `shard` may send in the current tick.
    pub(super) fn get_allowance(&self, shard: ShardId) -> u32 {
        let get_sent_count = || self.sent_counts.get(&shard).copied().unwrap_or_default();
        self.limit.map_or(u32::MAX, |limit| (limit as u32).saturating_sub(get_sent_count()))
    }

    /// Returns the number of messages that the current tick has sent.
    pub(super) fn count_sends(&self) -> usize {
        self.sent_counts.values().map(|count| *count as usize).sum()
    }

    pub(super) fn record_sends(&mut self, shard: ShardId, count: u32) {
        if count > 0 {
            *self.sent_counts.entry(shard).or_default() += count;
        }
    }

    fn start_tick(&mut self, delay: Duration) {
        // A queue grows gradually. The cap keeps one pause from counting as congestion.
        self.delay = delay.min(self.delay + 2 * TICK_PERIOD);
        self.mean_delay = (self.mean_delay * (MEAN_TICK_COUNT - 1) + self.delay) / MEAN_TICK_COUNT;
        let sent_counts = std::mem::take(&mut self.sent_counts);
        let peak_count = sent_counts.into_values().max().unwrap_or_default() as f32;
        if self.delay <= TARGET_DELAY || self.limit.is_none() && self.mean_delay <= TARGET_DELAY {
            let is_needed =
                |limit: &f32| self.mean_delay > TARGET_DELAY / 4 || *limit < 2.0 * peak_count;
            self.limit = self.limit.filter(is_needed).map(|limit| limit * INCREASE_FACTOR);
        } else if peak_count > 0.0 {
            if self.limit.is_none() {
                let queue_delay_ms = self.delay.as_millis() as u64;
                tracing::warn!(queue_delay_ms, "a tick's sends may fail as overloaded");
            }
            self.limit = Some((peak_count * DECREASE_FACTOR).max(1.0));
        }
    }
}

impl Server {
    /// Samples the delays at the start of a tick that has waited `core_delay` for a core.
    pub(super) fn update_admission(&mut self, core_delay: Duration) {
        let run = &mut self.run;
        // Refusing an action saves a starved host little, since its client repeats it.
        let core_delay = core_delay.min(2 * TICK_PERIOD);
        run.admission.start_tick(core_delay.max(run.inbox.get_delay()).max(self.transport_delay));
        let mut delays = Vec::from_iter(run.inbox.list_flow_delays());
        delays.retain(|(_, delay)| Pressure::from_delay(*delay) != Pressure::Normal);
        delays.sort_by_key(|(_, delay)| Reverse(*delay));
        let worst = delays.into_iter().take(MAX_REPORTED_FLOW_COUNT);
        run.channels.flow_pressures =
            worst.map(|(flow, delay)| (flow, Pressure::from_delay(delay))).collect();
        self.executor.congested_flows = run.channels.list_congested_flows().collect();
        self.update_pressure();
        self.update_busy_percents();
    }

    /// Gives the channels this server's load, and the handlers that of every server.
    fn update_busy_percents(&mut self) {
        let (channels, executor) = (&mut self.run.channels, &mut self.executor);
        channels.busy_percent = executor.process.handler_meter.update_busy_percent();
        // A peer that was busy and has since been silent gets a space in the end, and so reports again.
        if executor.tick.is_multiple_of(BUSY_DECAY_TICKS) {
            channels.peer_busy_percents.iter_mut().for_each(|it| *it = it.saturating_sub(1));
        }
        executor.busy_percents.clone_from(&channels.peer_busy_percents);
        if let Some(own) = executor.busy_percents.get_mut(self.config.id.index as usize) {
            *own = channels.busy_percent;
        }
    }

    /// Combines the delay with the byte limits and with the peers' reports.
    pub(super) fn update_pressure(&mut self) {
        let (settings, run) = (&self.config.settings.server, &mut self.run);
        let mut inbox = Pressure::from_usage(run.inbox.get_cost(), settings.max_queue_bytes);
        if self.executor.tick < self.executor.reply_backlog_end {
            inbox = inbox.max(Pressure::High);
        }
        let sent =
            Pressure::from_usage(run.channels.get_unacknowledged_bytes(), settings.max_queue_bytes);
        let journal = Pressure::from_usage(run.ticker.journal_bytes, settings.max_journal_bytes);
        // Reports go to every peer, so they leave out the delays that more packets would lengthen.
        run.channels.pressure = inbox.max(Pressure::from_delay(run.inbox.get_delay()));
        self.executor.congested = run.channels.list_congested().collect();
        // A peer that fills up although no one addresses it gets forwarded messages, which only
        // stopping all new work can stem.
        let is_peer_full = self.executor.congested.values().any(|peer| *peer == Pressure::Full);
        let peers = if is_peer_full { Pressure::High } else { Pressure::Normal };
        let delay = Pressure::from_delay(run.admission.delay);
        self.executor.pressure = delay.max(inbox).max(sent).max(journal).max(peers);
    }

    pub(super) fn is_transport_congested(&self) -> bool {
        self.transport_delay > TARGET_DELAY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a tick in which a shard tries to send 1,000 messages, and returns how many it may.
    fn run_tick(admission: &mut Admission, delay_ms: u32) -> u32 {
        admission.start_tick(Duration::from_millis(delay_ms.into()));
        let is_open = Pressure::from_delay(admission.delay) == Pressure::Normal;
        let count = if is_open { admission.get_allowance(ShardId(0)).min(1_000) } else { 0 };
        admission.record_sends(ShardId(0), count);
        count
    }

    #[test]
    fn a_pause_limits_nothing() {
        let mut admission = Admission::default();
        assert_eq!([0, 900, 50, 0].map(|delay_ms| run_tick(&mut admission, delay_ms)), [1_000; 4]);
    }

    #[test]
    fn a_delay_that_no_limit_shortens_leaves_one_send_and_the_limit_ends_after_it() {
        let mut admission = Admission::default();
        let counts = Vec::from_iter((0..100).map(|_| run_tick(&mut admission, 60)));
        assert_eq!(counts.last(), Some(&1));
        (0..200).for_each(|_| _ = run_tick(&mut admission, 0));
        assert_eq!(admission.limit, None);
    }

    #[test]
    fn a_queue_with_a_quarter_of_the_needed_capacity_stays_short_and_busy() {
        const TICK_CAPACITY: u32 = 250;
        let (mut admission, mut queued_count, mut sent_count) = (Admission::default(), 0, 0);
        for tick in 0..1_200 {
            let delay_ms = queued_count * 50 / TICK_CAPACITY;
            let count = run_tick(&mut admission, delay_ms);
            queued_count = (queued_count + count).saturating_sub(TICK_CAPACITY);
            if tick >= 200 {
                assert!(delay_ms < 100, "the delay is {delay_ms} ms in tick {tick}");
                sent_count += count;
            }
        }
        assert!(sent_count > 700 * TICK_CAPACITY, "1,000 ticks sent {sent_count} messages");
    }
}
