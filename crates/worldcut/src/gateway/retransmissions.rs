//! Measures the share of its TCP segments that this host sends again.
//!
//! TCP repairs most losses within a round trip, so the leader cannot see them in its own
//! measurements. The rest take a retransmission timeout, and each of those delays a snapshot.

use std::time::{Duration, Instant};

const SAMPLE_PERIOD: Duration = Duration::from_millis(500);

/// A sample goes on until it has this many segments.
const MIN_SEGMENT_COUNT: u64 = 200;

pub(super) struct RetransmissionMeter {
    sample_time: Instant,
    /// The result of [`parse_counters`] at the start of the current sample.
    counters: Option<[u64; 2]>,
    percent: u32,
}

impl RetransmissionMeter {
    pub fn new() -> Self {
        Self { sample_time: Instant::now(), counters: None, percent: 0 }
    }

    /// Returns the percentage in the last sample, or 0 if the kernel has no such counters.
    pub fn measure_percent(&mut self) -> u32 {
        if self.sample_time.elapsed() >= SAMPLE_PERIOD {
            self.sample_time = Instant::now();
            self.add_sample(&std::fs::read_to_string("/proc/net/snmp").unwrap_or_default());
        }
        self.percent
    }

    fn add_sample(&mut self, snmp: &str) {
        let Some(counters) = parse_counters(snmp) else { return };
        let start = self.counters.get_or_insert(counters);
        let [new_count, repeated_count] = [0, 1].map(|i| counters[i].saturating_sub(start[i]));
        if new_count + repeated_count >= MIN_SEGMENT_COUNT {
            self.percent = (100 * repeated_count / (new_count + repeated_count)) as u32;
            *start = counters;
        }
    }
}

/// Returns the numbers of segments sent for the first time, and sent again.
fn parse_counters(snmp: &str) -> Option<[u64; 2]> {
    let mut lines = snmp.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
    let fields = lines.next()?.zip(lines.next()?);
    let find_value = |key| fields.clone().find(|(name, _)| *name == key)?.1.parse().ok();
    Some([find_value("OutSegs")?, find_value("RetransSegs")?])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_percentage_is_that_of_the_last_sample_with_enough_segments() {
        let mut meter = RetransmissionMeter::new();
        let percents = [(5_000, 900), (5_010, 910), (5_850, 1_050), (7_000, 1_050)].map(|counts| {
            let (new_count, repeated_count) = counts;
            meter.add_sample(&format!(
                "Tcp: MaxConn OutSegs RetransSegs\nTcp: -1 {new_count} {repeated_count}\n"
            ));
            meter.percent
        });
        assert_eq!(percents, [0, 0, 15, 0]);
    }
}
