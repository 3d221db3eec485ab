//! Finds the shortest interval between cuts that the cluster sustains (`journal/decisions/cut-protocol.md`).
//!
//! The measure of saturation is the queue delay on the way to the median server and back. Unlike the
//! duration of a whole round, it does not grow with distance, a slow disk, a lost message or a
//! straggler, which fewer snapshots would not help.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use worldcut_protocol::ids::NodeId;
use worldcut_protocol::node::Time;

/// Only a delay that lasts for this many cuts, and for this long, counts. A leader whose own machine
/// is the cause has resigned by then.
const SAMPLE_COUNT: usize = 4;
const SAMPLE_WINDOW: Duration = Duration::from_secs(1);
/// A round passes those queues about four times, so at this interval little more than one is open.
const QUEUE_DELAYS_PER_INTERVAL: u32 = 3;
/// A longer interval would save little more.
const MAX_INTERVAL: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct Pacer {
    /// Oldest first, each with the time of its cut.
    round_trips: VecDeque<(Time, Duration)>,
    queue_delay: Duration,
    /// The round trip without queue delay.
    min_round_trip: Option<Duration>,
    /// See [`worldcut_protocol::router::compute_cut_interval`].
    host_intervals: BTreeMap<NodeId, Duration>,
    max_host_interval: Duration,
}

impl Pacer {
    pub(super) fn record_host_interval(&mut self, server: NodeId, interval: Duration) {
        match self.host_intervals.insert(server, interval) {
            Some(previous) if previous > interval => self.retain_servers(|_| true),
            _ => self.max_host_interval = self.max_host_interval.max(interval),
        }
    }

    pub(super) fn retain_servers(&mut self, is_member: impl Fn(&NodeId) -> bool) {
        self.host_intervals.retain(|server, _| is_member(server));
        self.max_host_interval = self.host_intervals.values().copied().max().unwrap_or_default();
    }

    pub(super) fn record_round_trip(&mut self, now: Time, round_trip: Duration) {
        self.round_trips.push_back((now, round_trip));
        while self.round_trips.len() > SAMPLE_COUNT && self.round_trips[0].0 + SAMPLE_WINDOW < now {
            self.round_trips.pop_front();
        }
        let recent = self.round_trips.iter().map(|sample| sample.1).fold(round_trip, Duration::min);
        let min_round_trip = recent.min(self.min_round_trip.unwrap_or(recent));
        (self.min_round_trip, self.queue_delay) = (Some(min_round_trip), recent - min_round_trip);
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
