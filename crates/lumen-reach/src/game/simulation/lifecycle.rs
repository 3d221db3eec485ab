//! Spawns and despawns of objects other than characters.

use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use worldcut::{Asset, Component, Context, Game, Message, ObjectId, Pocket, Result};

use super::ZoneTick;
use crate::game::{GOLD, reason};
use crate::workload::Kind;

const SPAWN_GOLD: u64 = 100_000;

/// On a zone's object: an object that the zone has spawned and not yet despawned.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 74, key = ObjectId)]
struct Spawned;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 75)]
struct Despawn;

pub fn register(game: &mut Game) {
    game.add_component::<Spawned>();
    for kind in [Kind::Shop, Kind::Chest, Kind::BankAccount] {
        game.add_handler(kind.get_name(), |context, Despawn| {
            destroy_with_assets(context)?;
            context.reply(())
        });
    }
}

fn destroy_with_assets(context: &mut Context) -> Result<()> {
    super::walkers::report_despawn(context)?;
    context.destroy_assets(Pocket::Main, &[Asset::All], reason::DESPAWN)?;
    context.destroy_object()
}

impl ZoneTick<'_, '_> {
    pub(super) fn spawn_object(&mut self) -> Option<()> {
        let mix = &self.blueprint.workload.world.kind_mix;
        let get_weight = |kind: &Kind| mix.get(kind).copied().unwrap_or(0.0);
        let kind = Kind::ALL[1..].choose_weighted(&mut self.generator, get_weight);
        let kind = kind.copied().unwrap_or(Kind::Chest);
        let created = self.zone.create_object(kind.get_name(), |context| {
            context.mint_currency(GOLD, SPAWN_GOLD, reason::SPAWN)?;
            self.blueprint.equip_object(context, kind, reason::SPAWN, &mut self.generator)
        });
        let result = self.zone.run_handler(self.zone.get_zone_object(), |context| {
            context.set(created?, Spawned);
            Ok(())
        });
        result.ok()
    }

    /// Despawns the zone's oldest spawn, wherever it is now, so that the targets of actions
    /// outlast any run. Without one, it despawns an unpopular object of world creation.
    pub(super) fn despawn_object(&mut self) -> Option<()> {
        let has_sent = self.zone.run_handler(self.zone.get_zone_object(), |context| {
            let Some((object, Spawned)) = context.get_next(None)? else { return Ok(false) };
            context.remove::<Spawned>(object)?;
            context.send(object, Despawn, &[]).map(|()| true)
        });
        if has_sent.ok()? {
            return Some(());
        }
        let (targets, protected) = (&self.plan.target_populations, &self.plan.protected_sets);
        let object = self.pick_object(|object, _| {
            targets.iter().any(|population| population.contains(object))
                && !targets.iter().any(|population| population.is_popular(object))
                && !protected.iter().any(|hot_set| hot_set.contains(object))
        })?;
        let result = self.zone.run_handler(object, destroy_with_assets);
        self.send_if_nonresident(result, object, Despawn)
    }
}
