//! The operations on spaces, keyed objects, indexes, wall-clock timers, jobs and resources, and the
//! game's metrics.
//!
//! Each leaves receipts like any other action. A handler that sees something impossible writes a
//! [`Contradiction`], and [`crate::check`] compares the engine's own rows.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use worldcut_core::api::{
    Context, CounterId, Currency, Game, ObjectId, ObjectKey, OrderedIndex, Outcome, Position,
    Result, ShardId, Space, SpaceOptions, Step,
};
use worldcut_derive::{Component, Message, Stored};

use super::handlers::write_receipt;
use super::{Effect, FINAL_STEP, PLAYER_KIND, Stage};

pub(crate) const CAVE_KIND: &str = "cave";
const BAT_KIND: &str = "bat";
const GUILD_KIND: &str = "guild";
/// A currency that results do not account for.
const COPPER: Currency = Currency(2);
/// Each entry of a guild has this many rows, so that its index has inner nodes.
const ROWS_PER_ENTRY: u64 = 20;
/// A split of a continent's cell takes about this long, from its request to its end.
const CELL_SPLIT_TICKS: u64 = 70;

/// See [`super::Operation::UseFeature`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Feature {
    /// Creates a space with two bats, brings the player and `guest` there, and closes it later. For
    /// an odd action it is a continent, and for every other one of those it lasts until a cell is split.
    OpenCave { guest: ObjectId, lifetime_ticks: u64 },
    /// Leaves the player's space, if it has one.
    LeaveCave,
    /// Adds rows to the index of a keyed object, which may then migrate or destroy itself.
    JoinGuild { name: String, next_shard: Option<ShardId>, disbands: bool },
    /// Starts a wall-clock timer.
    SetAlarm { delay_ms: u64 },
    /// Starts a job, and may migrate.
    RunJob { next_shard: Option<ShardId> },
    /// Replaces the resource by the action's index.
    ReplaceResource,
}

/// On any object: what its handler has seen, and no correct engine would have shown it.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(crate = worldcut_core::api, tag = 100)]
pub(crate) struct Contradiction(pub String);

/// On a bat: its cave.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(crate = worldcut_core::api, tag = 101, visible)]
struct Home(ObjectId);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(crate = worldcut_core::api, tag = 102)]
struct CloseCave;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(crate = worldcut_core::api, tag = 103, reply = u64)]
struct JoinGuild {
    action: u64,
    next_shard: Option<ShardId>,
    disbands: bool,
}

#[derive(Serialize, Deserialize, Component)]
#[worldcut(crate = worldcut_core::api, tag = 104, key = u64)]
struct Score(u64);

struct ByScore;

impl OrderedIndex for ByScore {
    const TAG: u32 = 105;
    type Component = Score;
    type Key = u64;

    fn get_key(_: u64, Score(score): &Score) -> Option<u64> {
        Some(*score)
    }
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(crate = worldcut_core::api, tag = 106)]
struct Alarm(Stage);

/// On a player, under the action's index: the time of an [`Alarm`] that has yet to fire.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(crate = worldcut_core::api, tag = 107, key = u64)]
pub(crate) struct PendingAlarm(SystemTime);

/// A job that returns its input.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(crate = worldcut_core::api, tag = 108, reply = u64)]
struct Echo(u64);

/// The continuation of a request or a job, which reply with the index of `0`'s action.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(crate = worldcut_core::api, tag = 109, reply = Effect)]
struct Conclude(Stage);

/// Makes the player itself call for a replacement, so that a continuation can follow it.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(crate = worldcut_core::api, tag = 110)]
struct Replace(u64);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(crate = worldcut_core::api, tag = 111, reply = Effect)]
struct ConcludeReplacement(Stage);

/// The resource. Handlers publish the value that they read, since an event records its epoch.
#[derive(Serialize, Deserialize, Stored)]
#[worldcut(crate = worldcut_core::api, tag = 112)]
struct Edition(u64);

pub(super) fn register_features(game: &mut Game) {
    game.add_component::<Contradiction>();
    game.add_component::<Home>();
    game.add_component::<PendingAlarm>();
    game.add_index::<ByScore>();
    game.add_resource("edition", Edition(0));
    let zones = game.add_gauge("zones", "Zones, each of which reports 1");
    game.add_named_system("count_zones", move |zone| zone.set_gauge(zones, 1.0));
    let alarms = game.add_counter("alarms", "Alarms that have fired");
    game.add_tick_handler(BAT_KIND, move_bat);
    game.add_space_system(CAVE_KIND, "cave", inspect_cave);
    game.add_handler(CAVE_KIND, |cx, CloseCave| {
        let grace_ticks = cx.generate_random() % 3;
        cx.close_space(grace_ticks)?;
        cx.reply(())
    });
    game.add_keyed_kind(GUILD_KIND, |_| Ok(()));
    game.add_handler(GUILD_KIND, join_guild);
    game.add_handler(PLAYER_KIND, move |cx, alarm| fire_alarm(cx, alarm, alarms));
    game.add_job(|Echo(value)| Ok(value));
    game.add_continuation(|cx, Conclude(stage), reply: Result<u64>| {
        let is_correct =
            reply.map_or_else(|it| it.code == "overloaded", |it| it == stage.action as u64);
        check_claim(cx, is_correct, "a reply has the index of its action");
        finish_action(cx, Stage { step: FINAL_STEP, ..stage })
    });
    game.add_handler(PLAYER_KIND, |cx, Replace(value)| cx.replace_resource(&Edition(value)));
    game.add_continuation(|cx, ConcludeReplacement(stage), _: Result<()>| {
        finish_action(cx, Stage { step: FINAL_STEP, ..stage })
    });
}

pub(super) fn use_feature(
    cx: &mut Context,
    stage: Stage,
    feature: Feature,
) -> Result<Step<Effect>> {
    let (player, action) = (cx.get_id(), stage.action as u64);
    publish_edition(cx);
    let step = match feature {
        Feature::OpenCave { guest, lifetime_ticks } => {
            let options = SpaceOptions::new(100.0, 100.0).with_height(9.0);
            let (options, lifetime_ticks) = match action % 4 {
                1 => (options.with_cells(2, u32::MAX), lifetime_ticks * 2),
                3 => (options.with_cells(1, 2), lifetime_ticks * CELL_SPLIT_TICKS / 6),
                _ => (options, lifetime_ticks),
            };
            cx.create_space(CAVE_KIND, options, |cave| {
                (0..2).try_for_each(|copper| create_bat(cave, copper))?;
                cave.start_timer(lifetime_ticks, CloseCave);
                [player, guest]
                    .into_iter()
                    .try_for_each(|id| cave.add_member(id, Position::default()))
            })?;
            return finish_action(cx, stage);
        }
        Feature::LeaveCave => return cx.leave_space().and_then(|()| finish_action(cx, stage)),
        Feature::SetAlarm { delay_ms } => {
            let time = cx.get_time() + Duration::from_millis(delay_ms);
            cx.set(action, PendingAlarm(time));
            cx.start_timer_at(time, Alarm(stage));
            return finish_action(cx, stage);
        }
        Feature::JoinGuild { name, next_shard, disbands } => {
            let request = JoinGuild { action, next_shard, disbands };
            cx.call_then(ObjectKey::new(GUILD_KIND, name), request, &[], Conclude(stage))
        }
        Feature::RunJob { next_shard } => {
            next_shard.map(|shard| cx.migrate_to(shard)).transpose()?;
            cx.start_job(Echo(action), Conclude(stage))
        }
        Feature::ReplaceResource => {
            cx.call_then(player, Replace(action), &[], ConcludeReplacement(stage))
        }
    };
    write_receipt(cx, stage, None)?;
    step
}

fn finish_action(cx: &mut Context, stage: Stage) -> Result<Step<Effect>> {
    write_receipt(cx, stage, Some(Effect::default()))?;
    cx.reply(Effect::default())
}

fn fire_alarm(cx: &mut Context, Alarm(stage): Alarm, counter: CounterId) -> Outcome<Alarm> {
    let PendingAlarm(time) = cx.remove(stage.action as u64)?;
    check_claim(cx, cx.get_time() >= time, "an alarm fires no earlier than its time");
    write_receipt(cx, Stage { step: 1, ..stage }, None)?;
    cx.add_to_counter(counter, 1);
    cx.reply(())
}

fn check_claim(cx: &mut Context, is_true: bool, claim: &str) {
    if !is_true {
        cx.set((), Contradiction(claim.into()));
    }
}

fn publish_edition(cx: &mut Context) {
    // Both fail only with `overloaded`, and then there is no reading to compare.
    _ = cx.get_resource::<Edition>().and_then(|edition| cx.publish_event(edition.0));
}

/// `creator` is a cave or its member. A bat with copper outlives its cave.
fn create_bat(creator: &mut Context, copper: u64) -> Result<()> {
    let home = Home(creator.get_space().unwrap_or(creator.get_id()));
    let initialize = |bat: &mut Context| {
        bat.set((), home);
        bat.set_ticking(true);
        if copper > 0 { bat.mint_currency(COPPER, copper, 1) } else { Ok(()) }
    };
    creator.create_member(BAT_KIND, Position::default(), initialize).map(drop)
}

fn move_bat(cx: &mut Context) -> Result<()> {
    let Some(cave) = cx.get_space() else {
        cx.set_ticking(false);
        return Ok(());
    };
    let mut nearby = Vec::from_iter(cx.find_nearby(f32::INFINITY).map(|(id, _)| id));
    nearby.sort_unstable();
    check_claim(cx, nearby.is_sorted_by(|a, b| a < b), "a search finds each member once");
    let mut homes = Vec::from_iter(nearby.into_iter().filter_map(|id| cx.get_visible(id, ())));
    homes.push(cx.get(())?);
    check_claim(cx, homes.iter().all(|Home(home)| *home == cave), "a bat sees only its own cave");
    if homes.len() < 3 && cx.generate_random().is_multiple_of(16) {
        // It fails while the cave is closing, or still in transit.
        _ = create_bat(cx, 0);
    }
    let [x, y, height] = [(); 3].map(|()| (cx.generate_random() % 100) as f32);
    cx.set_position(Position { x, y })?;
    cx.set_height(height)
}

fn inspect_cave(space: &mut Space) {
    let cave = space.get_id();
    for (member, position) in Vec::from_iter(space.list_positions()) {
        // It fails while the member is being loaded.
        _ = space.run_handler(member, |cx| {
            let is_indexed =
                (cx.get_space(), cx.get_position(member)) == (Some(cave), Some(position));
            check_claim(cx, is_indexed, "a cave's position index equals its members' rows");
            Ok(())
        });
    }
    _ = space.run_handler(space.get_local_object(), |cx| {
        publish_edition(cx);
        Ok(())
    });
}

fn join_guild(
    cx: &mut Context,
    JoinGuild { action, next_shard, disbands }: JoinGuild,
) -> Outcome<JoinGuild> {
    check_claim(
        cx,
        cx.find::<Score>(action * ROWS_PER_ENTRY)?.is_none(),
        "a keyed request runs once",
    );
    for key in action * ROWS_PER_ENTRY..(action + 1) * ROWS_PER_ENTRY {
        let score = Score(cx.generate_random() % 50);
        cx.set(key, score);
    }
    let mut rows = Vec::new();
    while let Some((key, Score(score))) = cx.get_next(rows.last().map(|(_, key)| *key))? {
        rows.push((score, key));
    }
    rows.sort_unstable();
    let index = cx.get_index::<ByScore>()?;
    let listed = index.list_rows(..).map(|row| row.ok().map(|(key, Score(score))| (score, key)));
    let is_equal = listed.eq(rows.into_iter().map(Some));
    check_claim(cx, is_equal, "an index lists its component's rows in order");
    next_shard.map(|shard| cx.migrate_to(shard)).transpose()?;
    if disbands && cx.find::<Contradiction>(())?.is_none() {
        cx.destroy_object()?;
    }
    cx.reply(action)
}
