//! The reference game, with actions that publish outbox events and handlers that fail on request.

mod releases;

use serde::{Deserialize, Serialize};
use worldcut::{Asset, Component, Context, Currency, Game, Message, ObjectId, Outcome};

/// Any effect of a failed handler shows as this much gold in an export.
const MARKER_GOLD: u64 = 777;
const MINT_REASON: u16 = 100;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1000)]
struct Publish {
    number: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Failure {
    Panic,
    Abort,
    Hang,
    Block,
}

/// Runs as an action, a request or a timer. Without `failure` it succeeds and has no effect.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1001)]
struct Fail {
    failure: Option<Failure>,
}

/// Sends `Fail` to the object `to`, with gold that must return to the actor.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1002)]
struct FailInRequest {
    failure: Option<Failure>,
    to: ObjectId,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1003)]
struct FailInTimer {
    failure: Option<Failure>,
    delay_ticks: u64,
}

/// As an action, it makes every later `Fail` on the actor succeed.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1004)]
struct DisableFailures;

impl Component for DisableFailures {
    type Key = ();
}

fn handle_fail(cx: &mut Context, Fail { failure }: Fail) -> Outcome<Fail> {
    let is_enabled = cx.find::<DisableFailures>(())?.is_none();
    let Some(failure) = failure.filter(|_| is_enabled) else { return cx.reply(()) };
    cx.mint_currency(Currency::GOLD, MARKER_GOLD, MINT_REASON)?;
    match failure {
        Failure::Panic => panic!("the checker requested a panic"),
        Failure::Abort => std::process::abort(),
        Failure::Hang => loop {
            std::hint::spin_loop();
        },
        Failure::Block => loop {
            std::thread::park();
        },
    }
}

fn register(game: &mut Game) {
    lumen_reach::game::register(game);
    releases::register(game);
    game.add_action("publish", |cx, event: Publish| {
        cx.publish_event(&event)?;
        cx.reply(())
    });
    game.add_component::<DisableFailures>();
    game.add_action("disable_failures", |cx, marker: DisableFailures| {
        cx.set((), marker);
        cx.reply(())
    });
    game.add_default_handler(handle_fail);
    game.add_action("fail_in_action", handle_fail);
    game.add_action("fail_in_request", |cx, FailInRequest { failure, to }| {
        cx.call(to, Fail { failure }, &[Asset::Amount(Currency::GOLD, MARKER_GOLD)])
    });
    game.add_action("fail_in_timer", |cx, FailInTimer { failure, delay_ticks }| {
        cx.start_timer(delay_ticks, Fail { failure });
        cx.reply(())
    });
}

fn main() -> std::process::ExitCode {
    worldcut::run_cli(register)
}
