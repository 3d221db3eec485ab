//! Handlers that take simulated time, and change no assets.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use worldcut_core::api::{Context, Game, ObjectId, Result};
use worldcut_derive::{Component, Message};

const WORKER_KIND: &str = "worker";

/// The time that the handlers of one process have taken. It is that server's clock.
#[derive(Clone, Default)]
pub(crate) struct WorkClock(Arc<AtomicU64>);

impl WorkClock {
    pub fn get_time(&self) -> Duration {
        Duration::from_micros(self.0.load(Ordering::Relaxed))
    }

    fn add_cost(&self, cost_us: u64) {
        self.0.fetch_add(cost_us, Ordering::Relaxed);
    }
}

/// A request or a timer, and what its handler does.
#[derive(Clone, Debug, Serialize, Deserialize, Message)]
#[worldcut(crate = worldcut_core::api, tag = 30)]
pub enum Work {
    Compute {
        cost_us: u64,
    },
    /// Repeats the work in one handler, until it fails.
    Repeat(u32, Box<Work>),
    Send(ObjectId, Box<Work>),
    /// Does the work in a timer, after this many ticks.
    Delay(u64, Box<Work>),
    /// Does the work in this many runs of a worker's tick handler.
    Tick(u32, Box<Work>),
    /// Creates a worker, and sends it the work.
    Spawn(Box<Work>),
}

#[derive(Serialize, Deserialize, Component)]
#[worldcut(crate = worldcut_core::api, tag = 31)]
struct TickWork {
    remaining_count: u32,
    work: Work,
}

pub(super) fn register_work(game: &mut Game, clock: &WorkClock) {
    game.add_component::<TickWork>();
    let [request_clock, tick_clock] = [clock.clone(), clock.clone()];
    game.add_default_handler(move |cx, work: Work| {
        run_work(cx, work, &request_clock)?;
        cx.reply(())
    });
    game.add_tick_handler(WORKER_KIND, move |cx| {
        let TickWork { remaining_count, work } = cx.get(())?;
        run_work(cx, work.clone(), &tick_clock)?;
        run_work(cx, Work::Tick(remaining_count - 1, work.into()), &tick_clock)
    });
}

pub(super) fn run_work(cx: &mut Context, work: Work, clock: &WorkClock) -> Result<()> {
    match work {
        Work::Compute { cost_us } => clock.add_cost(cost_us),
        Work::Repeat(count, work) => {
            _ = (0..count).try_for_each(|_| run_work(cx, (*work).clone(), clock));
        }
        Work::Send(to, work) => cx.send(to, *work, &[])?,
        Work::Delay(delay_ticks, work) => _ = cx.start_timer(delay_ticks, *work),
        Work::Tick(remaining_count, work) => {
            cx.set_ticking(remaining_count > 0);
            cx.set((), TickWork { remaining_count, work: *work });
        }
        Work::Spawn(work) => _ = cx.create_object(WORKER_KIND, *work)?,
    }
    Ok(())
}
