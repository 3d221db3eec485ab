//! The `rewrite` event: each zone goes through the objects that it was created with, at an even
//! pace, and tells each to replace its payload.

use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde::{Deserialize, Serialize};
use worldcut::{Component, Context, Game, Message, ObjectId, Outcome, Result, Tick, ZONE_KIND};

use super::control::broadcast_message;
use super::{convert_to_seconds, read_progress};
use crate::game::actions::Rewrite;
use crate::game::error::RuleError;
use crate::game::objects::Blueprint;
use crate::game::payload::measure_payload;
use crate::workload::EventKind;

/// The most objects that one zone goes through in one tick, however short `over_s` is.
const MAX_STEP_OBJECT_COUNT: u32 = 256;

/// On a zone's object: the rewrite in progress. A new one replaces it.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 76)]
struct Sweep {
    rewrite: Rewrite,
    start_tick: Tick,
    object_count: u32,
    next_index: u32,
}

/// Multiplies the size of the payload by this factor, and gives it new contents.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 77)]
struct ReplacePayload(f64);

pub fn register(game: &mut Game, blueprint: &Arc<Blueprint>) {
    game.add_component::<Sweep>();
    game.add_operator_action("rewrite", |context, rewrite: Rewrite| {
        let Rewrite { fraction, over_s, size_factor, .. } = rewrite;
        let event = EventKind::Rewrite { fraction, over_s, size_factor };
        event.validate().map_err(RuleError::InvalidParameter)?;
        broadcast_message(context, rewrite)?;
        context.reply(())
    });
    let shared = Arc::clone(blueprint);
    game.add_handler(ZONE_KIND, move |context, rewrite| start_sweep(context, rewrite, &shared));
    game.add_tick_handler(ZONE_KIND, continue_sweep);

    let (writer, max_bytes) =
        (blueprint.payload_writer, blueprint.workload.world.payload_max_bytes);
    game.add_default_handler(move |context, ReplacePayload(size_factor)| {
        let size = (measure_payload(context) as f64 * size_factor).min(max_bytes.into());
        let mut generator = Pcg64Mcg::seed_from_u64(context.generate_random());
        writer.replace_payload(context, size as usize, &mut generator);
        context.reply(())
    });
}

fn start_sweep(context: &mut Context, rewrite: Rewrite, blueprint: &Blueprint) -> Outcome<Rewrite> {
    let layout = blueprint.get_layout(context.get_map());
    let server = layout.get_initial_server(context.get_id());
    if rewrite.servers.is_empty() || rewrite.servers.contains(&server) {
        let object_count = layout.list_shard_objects(context.get_shard()).count() as u32;
        context.set(
            (),
            Sweep { rewrite, start_tick: context.get_tick(), object_count, next_index: 0 },
        );
        context.set_ticking(true);
    }
    context.reply(())
}

/// Under overload the whole step fails, and the next tick repeats it.
fn continue_sweep(context: &mut Context) -> Result<()> {
    let sweep: Sweep = context.remove(())?;
    let Rewrite { fraction, over_s, size_factor, .. } = sweep.rewrite;
    let elapsed_s = convert_to_seconds(context.get_tick().saturating_sub(sweep.start_tick) + 1);
    let due_index = ((elapsed_s / over_s).min(1.0) * f64::from(sweep.object_count)) as u32;
    let end_index = due_index.clamp(sweep.next_index, sweep.next_index + MAX_STEP_OBJECT_COUNT);

    let mut generator = Pcg64Mcg::seed_from_u64(context.generate_random());
    let mut progress = read_progress(context)?;
    for index in (sweep.next_index..end_index).filter(|_| generator.random_bool(fraction)) {
        let object = ObjectId::from_genesis(context.get_shard(), index);
        context.send(object, ReplacePayload(size_factor), &[])?;
        progress.counters.rewrites += 1;
    }
    context.set((), progress);
    match end_index < sweep.object_count {
        true => context.set((), Sweep { next_index: end_index, ..sweep }),
        false => context.set_ticking(false),
    }
    Ok(())
}
