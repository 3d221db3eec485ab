//! `moving_objects`: objects other than characters that take a step in every tick.

use std::f32::consts::TAU;

use serde::{Deserialize, Serialize};
use worldcut::{
    Component, Context, Error, Game, Message, ObjectId, Position, Result, ZONE_KIND, Zone,
};

use crate::game::{CHARACTER, TICKS_PER_SECOND};
use crate::workload::Kind;

/// 1.5 map units per second.
const STEP_LENGTH: f32 = 1.5 / TICKS_PER_SECOND as f32;
/// The mean time after which a walker chooses another direction.
const TURN_PERIOD_TICKS: u64 = 10 * TICKS_PER_SECOND;
/// The most objects that a zone tries to start, or stops, in one tick.
const MAX_ATTEMPT_COUNT: u32 = 256;

/// On a walker: its next step, and the object of the zone that started it.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 78)]
struct Walk {
    step: Position,
    zone: ObjectId,
}

/// On a zone's object: a walker that the zone has started, wherever it is now.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 79, key = ObjectId)]
struct Walker;

/// On a zone's object: the number of its [`Walker`] rows.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 80)]
struct WalkerCount(u32);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 81)]
struct StopWalking;

/// Tells a zone that the sender, one of its walkers, has despawned.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 82)]
struct WalkerDespawned;

pub fn register(game: &mut Game) {
    game.add_component::<Walk>();
    game.add_component::<Walker>();
    game.add_component::<WalkerCount>();
    for kind in [Kind::Shop, Kind::Chest, Kind::BankAccount] {
        game.add_tick_handler(kind.get_name(), take_step);
        game.add_handler(kind.get_name(), |context, StopWalking| {
            context.remove::<Walk>(())?;
            context.set_ticking(false);
            context.reply(())
        });
    }
    game.add_handler(ZONE_KIND, |context, WalkerDespawned| {
        remove_walker(context, context.get_sending_object()?)?;
        context.reply(())
    });
}

/// Starts or stops some walkers, until those that this zone has started number `target_count`.
pub fn adjust_walkers(zone: &mut Zone, target_count: u32) -> Result<()> {
    let zone_object = zone.get_zone_object();
    let mut count = zone.run_handler(zone_object, |context| read_count(context))?;
    for _ in 0..MAX_ATTEMPT_COUNT {
        if count < target_count {
            count += u32::from(start_walker(zone)?);
        } else if count > target_count && zone.run_handler(zone_object, stop_walker).is_ok() {
            count -= 1;
        } else {
            break;
        }
    }
    Ok(())
}

/// Lets the zone of a walker that is about to despawn start another one.
pub fn report_despawn(context: &mut Context) -> Result<()> {
    let walk = context.find::<Walk>(())?;
    walk.map_or(Ok(()), |walk| context.send(walk.zone, WalkerDespawned, &[]))
}

/// Returns false if a randomly chosen object cannot start to walk.
fn start_walker(zone: &mut Zone) -> Result<bool> {
    let (zone_object, (object, kind)) = (zone.get_zone_object(), zone.pick_random_object());
    if kind == CHARACTER || zone.get_position(object).is_none() {
        return Ok(false);
    }
    match zone.run_handler(object, |context| context.find::<Walk>(())) {
        Ok(None) => {}
        Err(error) if error.code != Error::NOT_RESIDENT => return Err(error),
        _ => return Ok(false),
    }
    zone.run_handler(object, |context| {
        choose_direction(context, zone_object);
        context.set_ticking(true);
        Ok(())
    })?;
    zone.run_handler(zone_object, |context| {
        context.set(object, Walker);
        context.set((), WalkerCount(read_count(context)? + 1));
        Ok(true)
    })
}

fn stop_walker(context: &mut Context) -> Result<()> {
    let (object, Walker) = context.get_next(None)?.expect("the count is above 0");
    remove_walker(context, object)?;
    context.send(object, StopWalking, &[])
}

fn remove_walker(context: &mut Context, object: ObjectId) -> Result<()> {
    context.remove::<Walker>(object)?;
    context.set((), WalkerCount(read_count(context)? - 1));
    Ok(())
}

fn read_count(context: &Context) -> Result<u32> {
    Ok(context.find(())?.map_or(0, |WalkerCount(count)| count))
}

fn take_step(context: &mut Context) -> Result<()> {
    let Walk { step, zone } = context.get(())?;
    if context.generate_random().is_multiple_of(TURN_PERIOD_TICKS) {
        choose_direction(context, zone);
    }
    let Position { x, y } =
        context.get_position(context.get_id()).expect("a walker has a position");
    context.set_position(Position { x: x + step.x, y: y + step.y })
}

fn choose_direction(context: &mut Context, zone: ObjectId) {
    let (y, x) = (f32::from(context.generate_random() as u16) / 65_536.0 * TAU).sin_cos();
    context.set((), Walk { step: Position { x: x * STEP_LENGTH, y: y * STEP_LENGTH }, zone });
}
