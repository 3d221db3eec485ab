//! Finds the shortest interval between cuts that the cluster sustains (`journal/cut-protocol.md`).
//!
//! The measure of saturation is how long the median server takes to answer a cut. Unlike the
//! duration of a whole round, it does not grow with a slow disk, a lost message or a straggler, for
//! which fewer snapshots would be no remedy.

use std::time::Duration;

use crate::topology::Topology;

/// Only a delay that lasts for this many cuts counts.
const SAMPLE_COUNT: usize = 4;
/// A round takes about four round trips, so at this interval little more than one is open.
const ROUND_TRIPS_PER_INTERVAL: u32 = 3;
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
    }

    pub fn get_round_trip(&self) -> Duration {
        self.round_trips.into_iter().fold(Duration::MAX, Duration::min)
    }

    pub fn get_min_interval(&self) -> Duration {
        let for_hosts =
            (INTERVAL_PER_COLOCATED_SERVER * self.colocated_server_count).min(MAX_HOST_INTERVAL);
        (self.get_round_trip() * ROUND_TRIPS_PER_INTERVAL).max(for_hosts).min(MAX_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::topology::{Machine, WorldMap};

    #[test]
    fn the_interval_rises_only_with_a_lasting_delay_and_falls_at_once() {
        let mut pacer = Pacer::default();
        let intervals_ms = [900, 900, 900, 900, 5, 40, 50, 60, 70].map(|round_trip_ms| {
            pacer.record_round_trip(Duration::from_millis(round_trip_ms));
            pacer.get_min_interval().as_millis()
        });
        assert_eq!(intervals_ms, [0, 0, 0, 300, 15, 15, 15, 15, 120]);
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
