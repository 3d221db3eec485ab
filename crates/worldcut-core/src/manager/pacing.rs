//! Finds the shortest interval between cuts that the cluster sustains (`journal/cut-protocol.md`).
//!
//! The measure of saturation is the queue delay on the way to the median server and back. Unlike the
//! duration of a whole round, it does not grow with distance, a slow disk, a lost message or a
//! straggler, which fewer snapshots would not help.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::ids::NodeId;

/// Only a delay that lasts for this many cuts counts.
const SAMPLE_COUNT: usize = 4;
/// A round passes those queues about four times, so at this interval little more than one is open.
const QUEUE_DELAYS_PER_INTERVAL: u32 = 3;
/// A longer interval would save little more.
const MAX_INTERVAL: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Pacer {
    /// Newest first.
    round_trips: [Duration; SAMPLE_COUNT],
    /// The round trip without queue delay.
    min_round_trip: Option<Duration>,
    /// See [`crate::router::compute_cut_interval`].
    host_intervals: BTreeMap<NodeId, Duration>,
    max_host_interval: Duration,
}

impl Pacer {
    pub fn record_host_interval(&mut self, server: NodeId, interval: Duration) {
        match self.host_intervals.insert(server, interval) {
            Some(previous) if previous > interval => self.retain_servers(|_| true),
            _ => self.max_host_interval = self.max_host_interval.max(interval),
        }
    }

    pub fn retain_servers(&mut self, is_member: impl Fn(&NodeId) -> bool) {
        self.host_intervals.retain(|server, _| is_member(server));
        self.max_host_interval = self.host_intervals.values().copied().max().unwrap_or_default();
    }

    pub fn record_round_trip(&mut self, round_trip: Duration) {
        self.round_trips.rotate_right(1);
        self.round_trips[0] = round_trip;
        self.min_round_trip = Some(round_trip.min(self.min_round_trip.unwrap_or(round_trip)));
    }

    fn get_queue_delay(&self) -> Duration {
        let round_trip = self.round_trips.into_iter().fold(Duration::MAX, Duration::min);
        round_trip.saturating_sub(self.min_round_trip.unwrap_or_default())
    }

    pub fn get_min_interval(&self) -> Duration {
        (self.get_queue_delay() * QUEUE_DELAYS_PER_INTERVAL)
            .max(self.max_host_interval)
            .min(MAX_INTERVAL)
    }
}

/// Returns the lower median, or zero if there are no `durations`.
pub fn find_median(durations: impl Iterator<Item = Duration>) -> Duration {
    let mut durations = Vec::from_iter(durations);
    let index = durations.len().checked_sub(1).map(|last_index| last_index / 2);
    index.map_or(Duration::ZERO, |index| *durations.select_nth_unstable(index).1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::Role;

    #[test]
    fn the_interval_rises_only_with_a_lasting_delay_and_falls_at_once() {
        let mut pacer = Pacer::default();
        let intervals_ms = [20, 900, 900, 900, 900, 25, 60, 70, 80, 90].map(|round_trip_ms| {
            pacer.record_round_trip(Duration::from_millis(round_trip_ms));
            pacer.get_min_interval().as_millis()
        });
        assert_eq!(intervals_ms, [0, 0, 0, 0, 300, 15, 15, 15, 15, 120]);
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
