//! Creates objects as the workload's `[world]` describes them.

use std::sync::{Arc, OnceLock};

use rand::{Rng, RngExt};
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};
use worldcut::{Context, Game, ItemId, Position, Result, Stored, WorldMap, ZONE_SIZE, Zone};

use super::payload::{Payload, PayloadWriter};
use super::{GOLD, reason, skills};
use crate::workload::{Kind, Layout, Workload};

/// The data of a unique item.
#[derive(Serialize, Deserialize, Stored)]
#[worldcut(tag = 40)]
struct Item {
    power: u8,
}

/// The workload, and what follows from it for every zone.
pub struct Blueprint {
    pub workload: Workload,
    pub payload_writer: PayloadWriter,
    /// The map is not known until the first zone runs.
    layout: OnceLock<Layout>,
}

pub fn register(game: &mut Game, blueprint: &Arc<Blueprint>) {
    game.add_type::<Item>();
    game.add_blob::<Payload>();
    skills::register(game);
    // The systems handle `not_resident`.
    game.allow_lazy_loading();
    let blueprint = Arc::clone(blueprint);
    game.set_genesis(move |zone| blueprint.populate_zone(zone));
}

pub fn mint_item(context: &mut Context, reason: u16) -> Result<ItemId> {
    let power = context.generate_random() as u8;
    context.mint_item(Item { power }, reason)
}

impl Blueprint {
    pub fn new(workload: Workload) -> Self {
        let payload_writer = PayloadWriter::new(workload.world.payload_compression_ratio);
        Self { workload, payload_writer, layout: OnceLock::new() }
    }

    pub fn get_layout(&self, map: WorldMap) -> &Layout {
        self.layout.get_or_init(|| Layout::new(&self.workload, map))
    }

    fn populate_zone(&self, zone: &mut Zone) {
        let layout = self.get_layout(zone.get_map());
        for (id, kind) in layout.list_shard_objects(zone.get_shard()) {
            let created = zone.create_object(kind.get_name(), |context| {
                context.mint_currency(GOLD, layout.get_initial_gold(id), reason::GENESIS)?;
                self.equip_object(context, kind, reason::GENESIS, &mut layout.create_generator(id))
            });
            assert_eq!(created, Ok(id), "world creation must follow the layout");
        }
    }

    /// Gives a new object of `kind` its items, its skills, its payload and perhaps a position.
    pub fn equip_object(
        &self,
        context: &mut Context,
        kind: Kind,
        reason: u16,
        generator: &mut impl Rng,
    ) -> Result<()> {
        let world = &self.workload.world;
        // From half the mean to one and a half times it, rounded without bias.
        let item_count = world.get_mean_item_count(kind) * generator.random_range(0.5..1.5);
        for _ in 0..(item_count + generator.random::<f64>()) as u32 {
            mint_item(context, reason)?;
        }
        if kind == Kind::Character {
            skills::create_skills(context, world.components_per_character.into(), generator);
        }
        let (sigma, deviation) = (world.payload_sigma, generator.sample::<f64, _>(StandardNormal));
        let size = world.payload_mean_bytes * (sigma * deviation - sigma * sigma / 2.0).exp();
        let size = size.min(world.payload_max_bytes.into()).round() as usize;
        self.payload_writer.replace_payload(context, size, generator);
        if generator.random_bool(world.positioned_fraction) {
            let origin = context.get_map().get_zone_origin(context.get_shard());
            let [x, y] = [(); 2].map(|()| generator.random_range(0.0..ZONE_SIZE));
            context.set_position(Position { x: origin.x + x, y: origin.y + y })?;
        }
        Ok(())
    }
}
