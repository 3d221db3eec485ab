//! When a worker looks at its sockets and its schedule.

use std::time::{Duration, Instant};

use tokio::task::yield_now;
use worldcut::websocket::Poller;

use super::Share;
use super::pool::estimate_frames_per_s;
use crate::workload::Workload;

const STEP_PERIOD: Duration = Duration::from_millis(1);
/// A step starts with cold caches, which costs more than its frames. Between hosts, where an action takes
/// tens of milliseconds, it may therefore add 2 ms on average.
const REMOTE_STEP_PERIOD: Duration = Duration::from_millis(2);
/// At a lower rate, most polls would find no frame.
const MIN_POLLING_FRAMES_PER_S: f64 = 2_000.0;
/// A worker with fewer players has the time to poll twice in each [`STEP_PERIOD`].
const LARGE_PLAYER_COUNT: u32 = 2_000;

pub enum Steps {
    /// The thread waits in `epoll`, and each frame wakes it.
    Waiting,
    /// The thread sleeps between its steps, which counts in the measured latencies. Otherwise a
    /// gateway on its host would pay for waking it, as it does not for a remote client.
    Polling { period: Duration, start: Instant },
}

impl Steps {
    pub(super) fn choose(workload: &Workload, share: Share, is_remote: bool) -> Self {
        let frames_per_s =
            estimate_frames_per_s(&workload.load, workload.live) / f64::from(share.count);
        let is_large = workload.get_max_player_count() / share.count >= LARGE_PLAYER_COUNT;
        if frames_per_s < MIN_POLLING_FRAMES_PER_S {
            return Self::Waiting;
        }
        let period = if is_large { STEP_PERIOD } else { STEP_PERIOD / 2 };
        Self::Polling {
            period: if is_remote { REMOTE_STEP_PERIOD } else { period },
            start: Instant::now(),
        }
    }

    /// A polling thread runs its other tasks only if it `has_handshakes`.
    pub(super) async fn wait_for_step(&mut self, poller: &Poller, has_handshakes: bool) {
        match self {
            // The timer rounds this up to the next millisecond.
            Self::Waiting => {
                _ = tokio::time::timeout(Duration::from_nanos(1), poller.wait_for_events()).await
            }
            Self::Polling { period, start } => {
                std::thread::sleep(period.saturating_sub(start.elapsed()));
                *start = Instant::now();
            }
        }
        if has_handshakes {
            yield_now().await;
        }
    }
}
