//! Measures how long the median server takes to answer a cut.
//!
//! That time grows when processors, relays or links are saturated. Unlike the duration of a whole
//! round, it does not grow with a slow disk, a lost message or a straggler, for which fewer
//! snapshots would be no remedy (`journal/cut-protocol.md`).

use std::time::Duration;

/// Only a delay that lasts for this many cuts counts.
const SAMPLE_COUNT: usize = 4;
/// A snapshot's cost no longer matters at the interval that this round trip gives.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(100);
/// A round takes about four round trips, so at this interval little more than one is open.
const ROUND_TRIPS_PER_INTERVAL: u32 = 3;

#[derive(Default)]
pub struct RoundTripMeter {
    /// Newest first.
    samples: [Duration; SAMPLE_COUNT],
}

impl RoundTripMeter {
    pub fn record_sample(&mut self, round_trip: Duration) {
        self.samples.rotate_right(1);
        self.samples[0] = round_trip;
    }

    pub fn get_round_trip(&self) -> Duration {
        self.samples.into_iter().fold(MAX_ROUND_TRIP, Duration::min)
    }

    /// Returns the shortest interval between cuts that the cluster can keep up with.
    pub fn get_min_interval(&self) -> Duration {
        self.get_round_trip() * ROUND_TRIPS_PER_INTERVAL
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_round_trip_rises_only_with_a_lasting_delay_and_falls_at_once() {
        let mut meter = RoundTripMeter::default();
        let round_trips = [900, 900, 900, 900, 5, 40, 50, 60, 70].map(|sample_ms| {
            meter.record_sample(Duration::from_millis(sample_ms));
            meter.get_round_trip().as_millis()
        });
        assert_eq!(round_trips, [0, 0, 0, 100, 5, 5, 5, 5, 40]);
    }
}
