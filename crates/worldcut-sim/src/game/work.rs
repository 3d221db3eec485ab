//! Handlers that take simulated time, and change no assets.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use worldcut_core::api::{Context, Error, Game, ObjectId, Result};
use worldcut_derive::{Component, Message, Stored};

use crate::cluster::CpuCosts;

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
    /// Makes a call with `request`, and does `then` in its continuation.
    Call {
        to: ObjectId,
        request: Box<Work>,
        then: Box<Work>,
    },
    /// Calls `to` for a reply of `byte_count` bytes, and does `then` if that arrives.
    Download {
        to: ObjectId,
        byte_count: usize,
        then: Box<Work>,
    },
    Fail,
}

/// A request to the caller itself, since only a request's handler can make a call.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(crate = worldcut_core::api, tag = 32)]
struct StartCall(Work);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(crate = worldcut_core::api, tag = 33)]
struct FinishCall(Work);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(crate = worldcut_core::api, tag = 34, reply = Text)]
struct ReadText {
    byte_count: usize,
}

#[derive(Serialize, Deserialize, Stored)]
#[worldcut(crate = worldcut_core::api, tag = 35)]
struct Text(String);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(crate = worldcut_core::api, tag = 36)]
struct FinishDownload(Work);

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
    register_calls(game, clock);
    game.add_tick_handler(WORKER_KIND, move |cx| {
        let TickWork { remaining_count, work } = cx.get(())?;
        run_work(cx, work.clone(), &tick_clock)?;
        run_work(cx, Work::Tick(remaining_count - 1, work.into()), &tick_clock)
    });
}

/// Registers the systems that take [`CpuCosts::zone_tick`], if that is not zero.
pub(super) fn register_game_logic(game: &mut Game, costs: CpuCosts, clock: &WorkClock) {
    let zone_us = costs.zone_tick.as_micros() as u64;
    let slice_count = zone_us.div_ceil(if costs.is_tick_indivisible { u64::MAX } else { 1_000 });
    for _ in 0..slice_count {
        let clock = clock.clone();
        game.add_system(move |zone| {
            if !costs.is_tick_indivisible {
                return clock.add_cost(zone_us / slice_count);
            }
            let (server, shards) =
                (zone.get_server(zone.get_shard()), zone.get_map().list_shards());
            let mut shards = shards.filter(|shard| zone.get_server(*shard) == server);
            if shards.next() == Some(zone.get_shard()) {
                clock.add_cost(zone_us * (1 + shards.count() as u64));
            }
        });
    }
}

fn register_calls(game: &mut Game, clock: &WorkClock) {
    let [call_clock, read_clock, download_clock] = [(); 3].map(|()| clock.clone());
    game.add_default_handler(|cx, StartCall(work)| match work {
        Work::Call { to, request, then } => cx.call_then(to, *request, &[], FinishCall(*then)),
        Work::Download { to, byte_count, then } => {
            cx.call_then(to, ReadText { byte_count }, &[], FinishDownload(*then))
        }
        _ => unreachable!("only a call is sent as `StartCall`"),
    });
    game.add_continuation(move |cx, FinishCall(work), _: Result<()>| {
        run_work(cx, work, &call_clock)?;
        cx.reply(())
    });
    game.add_default_handler(move |cx, ReadText { byte_count }| {
        read_clock.add_cost(byte_count as u64 / 100);
        cx.reply(Text("x".repeat(byte_count)))
    });
    game.add_continuation(move |cx, FinishDownload(work), text: Result<Text>| {
        text?;
        run_work(cx, work, &download_clock)?;
        cx.reply(())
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
        Work::Call { .. } | Work::Download { .. } => cx.send(cx.get_id(), StartCall(work), &[])?,
        Work::Fail => return Err(Error::new("failed", "the work is `Work::Fail`")),
    }
    Ok(())
}
