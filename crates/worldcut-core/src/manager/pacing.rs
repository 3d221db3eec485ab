//! Finds the shortest interval between cuts that the cluster sustains (`journal/cut-protocol.md`).
//!
//! The measure of saturation is the queue delay on the way to the median server and back. Unlike the
//! duration of a whole round, it does not grow with distance, a slow disk, a lost message or a
//! straggler, for which fewer snapshots would be no remedy.

use std::time::Duration;

use crate::topology::Topology;

/// Only a delay that lasts for this many cuts counts.
const SAMPLE_COUNT: usize = 4;
/// A round passes those queues about four times, so at this interval little more than one is open.
const QUEUE_DELAYS_PER_INTERVAL: u32 = 3;
/// A round takes a fixed CPU time for each server, whatever has changed. This bounds the share of a
/// host that rounds take, up to an interval at which latency matters more (`journal/speed.md`).
const INTERVAL_PER_COLOCATED_SERVER: Duration = Duration::from_micros(360);
const MAX_HOST_INTERVAL: Duration = Duration::from_millis(150);
/// A longer interval would save little more.
const MAX_INTERVAL: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Pacer {
    /// Newest first.
    round_trips: [Duration; SAMPLE_COUNT],
    /// The round trip without queue delay.
    min_round_trip: Option<Duration>,
    /// The most servers that share a host.
    colocated_server_count: u32,
}

impl Pacer {
    pub fn set_topology(&mut self, topology: &Topology) {
        self.colocated_server_count = topology.count_colocated_servers() as u32;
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
        let for_hosts =
            (INTERVAL_PER_COLOCATED_SERVER * self.colocated_server_count).min(MAX_HOST_INTERVAL);
        (self.get_queue_delay() * QUEUE_DELAYS_PER_INTERVAL).max(for_hosts).min(MAX_INTERVAL)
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
    use crate::topology::{Machine, WorldMap};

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
    fn the_interval_grows_with_the_servers_of_a_host_and_not_with_those_of_the_cluster() {
        let intervals_ms = [1, 4, 100].map(|host_count| {
            let build_machine =
                |rack| Machine { host: format!("host-{}", rack % host_count), rack };
            let machines = (0..100).map(build_machine).collect();
            let mut pacer = Pacer::default();
            pacer.set_topology(&Topology::new(machines, WorldMap::new(1_000, 1), |_| 0));
            pacer.get_min_interval().as_millis()
        });
        assert_eq!(intervals_ms, [150, 90, 3]);
    }
}
