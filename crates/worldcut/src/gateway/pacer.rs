//! Limits how often a gateway's thread wakes up.
//!
//! A client's frame is tiny, so a wake-up costs more than the frame that causes it: a context
//! switch, cold caches, and a packet to the servers that carries one action. A thread that sleeps
//! between passes pays that once for all the frames of a pass.
//! `journal/decisions/sessions.md` has the measurements.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use worldcut_protocol::node::NodeConfig;
use worldcut_protocol::router::{Grid, Periods};

use crate::runtime::count_cores;

/// With fewer clients a pass would have about one frame, so pacing would only add latency.
const UNPACED_CONNECTION_COUNT: u32 = 500;
const PERIOD_PER_FURTHER_CONNECTION: Duration = Duration::from_micros(6);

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
}

impl Pacer {
    pub(super) fn new(NodeConfig { id, topology, settings, .. }: &NodeConfig) -> Self {
        let min_period = Grid::new(topology, &settings.transport).map_or(Duration::ZERO, |grid| {
            Periods::new(*id, count_cores(), (topology, &grid), &settings.transport)
                .get_local_period(id.role)
        });
        let state = Mutex::new(State { period: Duration::ZERO, pass_start: Instant::now() });
        Self {
            min_period,
            max_period: Duration::from_micros(settings.gateway.max_linger_us),
            state,
        }
    }

    pub(super) fn set_connection_count(&self, connection_count: u32) {
        let further_count = connection_count.saturating_sub(UNPACED_CONNECTION_COUNT);
        let period =
            self.min_period.max(PERIOD_PER_FURTHER_CONNECTION * further_count).min(self.max_period);
        self.state.lock().unwrap().period = period;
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
