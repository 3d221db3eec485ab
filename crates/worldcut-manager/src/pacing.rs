//! Finds the shortest interval between cuts that the cluster sustains (`journal/decisions/cut-protocol.md`).
//!
//! The measure of saturation is the queue delay on the way to the median server and back. Unlike the
//! duration of a whole round, it does not grow with distance, a slow disk, a lost message or a
//! straggler, which fewer snapshots would not help. Nor would they help against a constant delay, so
//! one that lasts becomes part of the [`Baseline`] (`journal/decisions/round-latency.md`).

use std::collections::VecDeque;
use std::time::Duration;

use worldcut_protocol::ids::NodeId;
use worldcut_protocol::node::Time;

use super::node_table::NodeTable;

/// Only a delay that lasts for this many cuts, and for this long, counts. A leader whose own machine
/// is the cause has resigned by then.
const SAMPLE_COUNT: usize = 4;
const SAMPLE_WINDOW: Duration = Duration::from_secs(1);
/// A round passes those queues about four times, so at this interval little more than one is open.
const QUEUE_DELAYS_PER_INTERVAL: u32 = 3;
/// A longer interval would save little more.
const MAX_INTERVAL: Duration = Duration::from_millis(300);

/// The baseline rises to the lowest round trip of a window of this length.
const MIN_BASELINE_WINDOW: Duration = Duration::from_secs(10);
/// Each rise that brings saturation back doubles the window, up to this length.
const MAX_BASELINE_WINDOW: Duration = Duration::from_secs(320);
/// A smaller difference between two round trips is noise.
const ROUND_TRIP_TOLERANCE: Duration = Duration::from_millis(2);

/// The round trip without queue delay: a windowed minimum.
///
/// Lasting saturation raises that minimum too. So each rise is a trial for one window: if the shorter
/// interval makes the round trip grow again, the delay was a queue, and the old value returns.
struct Baseline {
    round_trip: Duration,
    /// The value before the rise that is on trial.
    previous_round_trip: Option<Duration>,
    window_length: Duration,
    window_start: Time,
    window_minimum: Duration,
}

impl Baseline {
    fn new(now: Time, round_trip: Duration) -> Self {
        Self {
            round_trip,
            previous_round_trip: None,
            window_length: MIN_BASELINE_WINDOW,
            window_start: now,
            window_minimum: round_trip,
        }
    }

    /// Returns the part of `round_trip` that is queue delay.
    fn measure_queue_delay(&mut self, now: Time, round_trip: Duration) -> Duration {
        self.round_trip = self.round_trip.min(round_trip);
        self.window_minimum = self.window_minimum.min(round_trip);
        let delay = round_trip - self.round_trip;
        if let Some(previous) = self.previous_round_trip {
            if delay > ROUND_TRIP_TOLERANCE.max(self.round_trip.saturating_sub(previous) / 2) {
                self.round_trip = self.round_trip.min(previous);
                self.window_length = MAX_BASELINE_WINDOW.min(2 * self.window_length);
                self.start_window(now, None);
            } else if now >= self.window_start + MIN_BASELINE_WINDOW {
                self.window_length = MIN_BASELINE_WINDOW;
                self.start_window(now, None);
            }
        } else if delay <= ROUND_TRIP_TOLERANCE {
            self.start_window(now, None);
        } else if now >= self.window_start + self.window_length {
            let previous = std::mem::replace(&mut self.round_trip, self.window_minimum);
            self.start_window(now, Some(previous));
        }
        round_trip - self.round_trip
    }

    fn start_window(&mut self, now: Time, previous_round_trip: Option<Duration>) {
        self.previous_round_trip = previous_round_trip;
        (self.window_start, self.window_minimum) = (now, Duration::MAX);
    }
}

#[derive(Default)]
pub(super) struct Pacer {
    /// Oldest first, each with the time of its cut.
    round_trips: VecDeque<(Time, Duration)>,
    queue_delay: Duration,
    baseline: Option<Baseline>,
    /// See [`worldcut_protocol::router::compute_cut_interval`].
    host_intervals: NodeTable<Duration>,
    max_host_interval: Duration,
}

impl Pacer {
    pub(super) fn record_host_interval(&mut self, server: NodeId, interval: Duration) {
        match std::mem::replace(self.host_intervals.get_or_insert_default(server), interval) {
            previous if previous > interval => self.retain_servers(|_| true),
            _ => self.max_host_interval = self.max_host_interval.max(interval),
        }
    }

    pub(super) fn retain_servers(&mut self, is_member: impl Fn(&NodeId) -> bool) {
        self.host_intervals.retain(|server| is_member(&server));
        self.max_host_interval = self.host_intervals.values().copied().max().unwrap_or_default();
    }

    pub(super) fn record_round_trip(&mut self, now: Time, round_trip: Duration) {
        self.round_trips.push_back((now, round_trip));
        while self.round_trips.len() > SAMPLE_COUNT && self.round_trips[0].0 + SAMPLE_WINDOW < now {
            self.round_trips.pop_front();
        }
        let recent = self.round_trips.iter().map(|sample| sample.1).fold(round_trip, Duration::min);
        let baseline = self.baseline.get_or_insert_with(|| Baseline::new(now, recent));
        self.queue_delay = baseline.measure_queue_delay(now, recent);
    }

    pub(super) fn get_min_interval(&self) -> Duration {
        (self.queue_delay * QUEUE_DELAYS_PER_INTERVAL).max(self.max_host_interval).min(MAX_INTERVAL)
    }
}

/// Returns the lower median, or zero if there are no `durations`.
pub(super) fn find_median(durations: impl Iterator<Item = Duration>) -> Duration {
    let mut durations = Vec::from_iter(durations);
    let index = durations.len().checked_sub(1).map(|last_index| last_index / 2);
    index.map_or(Duration::ZERO, |index| *durations.select_nth_unstable(index).1)
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::ids::Role;

    use super::*;

    #[test]
    fn the_interval_rises_only_with_a_lasting_delay_and_falls_at_once() {
        let (mut pacer, mut now) = (Pacer::default(), Time::ZERO);
        let intervals_ms = [20, 900, 900, 900, 900, 25, 60, 70, 80, 90].map(|round_trip_ms| {
            now += SAMPLE_WINDOW;
            pacer.record_round_trip(now, Duration::from_millis(round_trip_ms));
            pacer.get_min_interval().as_millis()
        });
        assert_eq!(intervals_ms, [0, 0, 0, 0, 300, 15, 15, 15, 15, 120]);
    }

    #[test]
    fn a_delay_of_under_a_second_does_not_count_however_many_cuts_it_spans() {
        let mut pacer = Pacer::default();
        let rise_index = (0..100).find(|index| {
            let round_trip = Duration::from_millis(if *index == 0 { 1 } else { 150 });
            pacer.record_round_trip(Time::from_millis(20 * index), round_trip);
            !pacer.get_min_interval().is_zero()
        });
        assert_eq!(rise_index, Some(51));
    }

    /// Cuts for 300 s at the pacer's interval, or at least 15 ms apart, and returns each interval. The
    /// round trip is 5 ms for the first second, and then `get_round_trip_ms` of the last interval.
    fn list_intervals(get_round_trip_ms: impl Fn(f64) -> f64) -> Vec<(Time, Duration)> {
        let (mut pacer, mut now, mut intervals) = (Pacer::default(), Time::ZERO, Vec::new());
        while now < Time::from_secs(300) {
            let interval = pacer.get_min_interval().max(Duration::from_millis(15));
            let round_trip_ms = match now < SAMPLE_WINDOW {
                true => 5.0,
                false => get_round_trip_ms(interval.as_secs_f64() * 1e3),
            };
            now += interval;
            pacer.record_round_trip(now, Duration::from_secs_f64(round_trip_ms / 1e3));
            intervals.push((now, interval));
        }
        intervals
    }

    #[test]
    fn a_constant_delay_lengthens_the_interval_for_only_one_window() {
        let intervals = list_intervals(|_| 35.0);
        let (time, interval) = intervals.iter().rfind(|(_, it)| it.as_millis() > 15).unwrap();
        assert_eq!((time.as_secs(), interval.as_millis()), (12, 90));
    }

    #[test]
    fn lasting_saturation_keeps_the_interval_long() {
        // The queue delay is 20 ms at an interval of 60 ms, and grows with the rate of cuts.
        let intervals = list_intervals(|interval_ms| 20.0 + 300.0 / interval_ms);
        let short = intervals.iter().filter(|(time, it)| time.as_secs() > 2 && it.as_millis() < 50);
        let short_time: Duration = short.map(|(_, interval)| *interval).sum();
        assert!(short_time < Duration::from_secs(6), "intervals were short for {short_time:?}");
    }

    #[test]
    fn the_interval_follows_the_most_crowded_host_of_a_member() {
        let mut pacer = Pacer::default();
        let intervals_ms = [(0, 20), (1, 90), (2, 30), (1, 40)].map(|(index, interval_ms)| {
            let server = NodeId::new(Role::Server, index);
            pacer.record_host_interval(server, Duration::from_millis(interval_ms));
            pacer.get_min_interval().as_millis()
        });
        assert_eq!(intervals_ms, [20, 90, 90, 40]);
        pacer.retain_servers(|server| server.index != 1);
        assert_eq!(pacer.get_min_interval().as_millis(), 30);
    }
}
