//! Limits how often a gateway's thread wakes up.
//!
//! A client's frame is tiny, so a wake-up costs more than the frame that causes it: a context
//! switch, cold caches, and a packet to the servers that carries one action. A thread that sleeps
//! between passes pays that once for all the frames of a pass.
//! `journal/decisions/sessions.md` and `gateway-cost.md` have the measurements.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use worldcut_core::gateway::RateMeter;
use worldcut_protocol::node::{NodeConfig, Time};
use worldcut_protocol::router::{Grid, Periods};

use crate::runtime::count_cores;

/// At a lower rate of outputs a pass would have about one, so pacing would only add latency.
const UNPACED_OUTPUTS_PER_S: u32 = 1_000;
const PERIOD_PER_FURTHER_OUTPUT_RATE: Duration = Duration::from_nanos(800);
/// A few clients that each wait for a result before their next action have a high rate only
/// because nothing delays them.
const PERIOD_PER_CONNECTION: Duration = Duration::from_micros(6);

pub(super) struct Pacer {
    /// Behind a router, passes that are shorter than the period of its frames would gain little.
    min_period: Duration,
    max_period: Duration,
    /// Only one thread uses it, but the runtime's hooks must be `Sync`.
    state: Mutex<State>,
}

struct State {
    period: Duration,
    pass_start: Instant,
    output_rate: RateMeter,
}

impl Pacer {
    pub(super) fn new(NodeConfig { id, topology, settings, .. }: &NodeConfig) -> Self {
        let min_period = Grid::new(topology, &settings.transport).map_or(Duration::ZERO, |grid| {
            Periods::new(*id, count_cores(), (topology, &grid), &settings.transport)
                .get_local_period(id.role)
        });
        let (now, period) = (Instant::now(), Duration::ZERO);
        let state =
            Mutex::new(State { period, pass_start: now, output_rate: RateMeter::new(Time::ZERO) });
        Self {
            min_period,
            max_period: Duration::from_micros(settings.gateway.max_linger_us),
            state,
        }
    }

    /// Records the `output_count` outputs of a poll.
    pub(super) fn update_period(&self, now: Time, connection_count: u32, output_count: usize) {
        let mut state = self.state.lock().unwrap();
        let rate = state.output_rate.measure_rate(now, output_count);
        let period = compute_period(rate, connection_count);
        state.period = period.max(self.min_period).min(self.max_period);
    }

    /// Blocks the thread for the rest of the period. A pass that took longer is not delayed.
    pub(super) fn wait_for_next_pass(&self) {
        let mut state = self.state.lock().unwrap();
        if let Some(delay) = state.period.checked_sub(state.pass_start.elapsed()) {
            std::thread::sleep(delay);
        }
        state.pass_start = Instant::now();
    }
}

fn compute_period(outputs_per_s: u32, connection_count: u32) -> Duration {
    let further_rate = outputs_per_s.saturating_sub(UNPACED_OUTPUTS_PER_S);
    (PERIOD_PER_FURTHER_OUTPUT_RATE * further_rate).min(PERIOD_PER_CONNECTION * connection_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_outputs_for_many_clients_are_paced() {
        for (outputs_per_s, connection_count, expected_us) in
            [(900, 10_000, 0), (6_000, 10_000, 4_000), (100_000, 10, 60)]
        {
            assert_eq!(compute_period(outputs_per_s, connection_count).as_micros(), expected_us);
        }
    }
}
