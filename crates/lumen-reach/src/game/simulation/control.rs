//! The operator's actions that steer the simulation and read its counters.

use serde::{Deserialize, Serialize};
use worldcut::{Context, Game, Message, ObjectId, Outcome, Result, ShardId, ZONE_KIND};

use super::{Schedule, convert_to_seconds, read_progress};
use crate::game::actions::{
    Counters, FractionalCounters, GetCounters, GetFractionalCounters, SetLoad, upgrade_load,
};
use crate::game::error::RuleError;

#[derive(Clone, Serialize, Deserialize, Message)]
#[worldcut(tag = 72, version = 1, upgrade = upgrade_load)]
struct ApplySchedule(Schedule);

pub fn register(game: &mut Game) {
    // Zone 0 numbers the loads, whichever object the operator's token names.
    game.add_operator_action("set_load", |context, action: SetLoad| {
        action.load.validate(u32::MAX).map_err(RuleError::InvalidParameter)?;
        context.call(ObjectId::from_zone(ShardId(0)), action, &[])
    });
    game.add_handler(ZONE_KIND, distribute_load);
    game.add_handler(ZONE_KIND, |context, ApplySchedule(schedule)| {
        if schedule.version > read_version(context)? {
            context.set((), schedule);
        }
        context.reply(())
    });

    game.add_operator_action("get_counters", |context, action: GetCounters| {
        context.call(ObjectId::from_zone(action.shard), action, &[])
    });
    game.add_handler(ZONE_KIND, |context, _: GetCounters| {
        let (counters, tick) = (read_progress(context)?.counters, context.get_tick());
        // An idle zone does not update its counters, which are then current as they are.
        context.reply(Counters { tick: counters.tick.max(tick.saturating_sub(1)), ..counters })
    });

    game.add_operator_action(
        "get_fractional_counters",
        |context, action: GetFractionalCounters| {
            context.call(ObjectId::from_zone(action.shard), action, &[])
        },
    );
    game.add_handler(ZONE_KIND, |context, _: GetFractionalCounters| {
        let progress = read_progress(context)?;
        let counters = progress.counters;
        context.reply(FractionalCounters {
            tick: counters.tick,
            simulation_messages: counters.simulation_messages as f64 + progress.messages.0,
            payload_writes: counters.payload_writes as f64 + progress.payload_writes.0,
            migrations: counters.migrations as f64 + progress.migrations.0,
            spawns: counters.spawns as f64 + progress.spawns.0,
            despawns: counters.despawns as f64 + progress.despawns.0,
        })
    });
}

/// Sends `message` to the object of every zone.
pub fn broadcast_message(context: &mut Context, message: impl Message + Clone) -> Result<()> {
    let mut zones = context.get_map().list_shards().map(ObjectId::from_zone);
    zones.try_for_each(|zone| context.send(zone, message.clone(), &[]))
}

fn distribute_load(context: &mut Context, SetLoad { load, time_s }: SetLoad) -> Outcome<SetLoad> {
    let start_s = time_s - convert_to_seconds(context.get_tick());
    let schedule = Schedule { version: read_version(context)? + 1, load, start_s };
    context.set((), schedule.clone());
    broadcast_message(context, ApplySchedule(schedule))?;
    context.reply(())
}

fn read_version(context: &Context) -> Result<u64> {
    Ok(context.find::<Schedule>(())?.map_or(0, |schedule| schedule.version))
}
