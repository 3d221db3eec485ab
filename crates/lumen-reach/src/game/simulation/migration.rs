//! Migrations between servers that neither a `move` nor the balancer causes.

use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde::{Deserialize, Serialize};
use worldcut::{Game, Message, ObjectId, ShardId};

use super::ZoneTick;
use crate::game::CHARACTER;

/// Migrates an object that was nonresident when its zone chose it.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 88)]
struct Migrate(ShardId);

pub fn register(game: &mut Game) {
    game.add_default_handler(|context, Migrate(shard)| {
        context.migrate_to(shard)?;
        context.reply(())
    });
}

impl ZoneTick<'_, '_> {
    /// Returns this zone's rate of migrations, relative to the mean of all zones.
    pub(super) fn get_emigration_weight(&self) -> f64 {
        let outbound_fraction = self.plan.load.hotspot.outbound_fraction;
        let hot_share = if outbound_fraction > 0.0 { self.measure_hot_share() } else { 0.0 };
        match (hot_share > 0.0, self.is_hot(self.zone.get_shard())) {
            (false, _) => 1.0,
            (true, false) => 1.0 - outbound_fraction,
            (true, true) => 1.0 - outbound_fraction + outbound_fraction / hot_share,
        }
    }

    /// Makes this zone's migration number `sequence`.
    pub(super) fn migrate_object(&mut self, sequence: u64) -> Option<()> {
        let object = self.choose_migrant()?;
        let shard = self.choose_hot_shard().or_else(|| self.choose_remote_shard(sequence))?;
        let result = self.zone.run_handler(object, |context| context.migrate_to(shard));
        self.send_if_nonresident(result, object, Migrate(shard))
    }

    /// A zone that has no object of the sort that is due sends one of the other sort.
    fn choose_migrant(&mut self) -> Option<ObjectId> {
        let mut players: Vec<_> = self.zone.list_players().collect();
        players.retain(|player| self.zone.get_kind(*player) == Some(CHARACTER));
        let player = players.iter().copied().choose(&mut self.generator);
        let other = self.pick_object(|object, _| !players.contains(&object));
        match self.generator.random_bool(self.plan.load.online_migration_fraction) {
            true => player.or(other),
            false => other.or(player),
        }
    }

    /// Returns a shard of a hot server, as often as `inbound_fraction` requires.
    fn choose_hot_shard(&mut self) -> Option<ShardId> {
        let hotspot = &self.plan.load.hotspot;
        if hotspot.inbound_fraction == 0.0 || self.is_hot(self.zone.get_shard()) {
            return None;
        }
        // Only this share of all migrations starts on other servers, and so can be inbound.
        let cold_share = (1.0 - hotspot.outbound_fraction) * (1.0 - self.measure_hot_share());
        if self.generator.random::<f64>() * cold_share >= hotspot.inbound_fraction {
            return None;
        }
        let shards: Vec<_> =
            self.zone.get_map().list_shards().filter(|s| self.is_hot(*s)).collect();
        shards.into_iter().choose(&mut self.generator)
    }

    /// Every zone adds the same offset to its shard for the same `sequence`, so each receives as
    /// many objects as it sends. With independent choices, small zones would in time become empty.
    fn choose_remote_shard(&self, sequence: u64) -> Option<ShardId> {
        let (map, source) = (self.zone.get_map(), self.zone.get_shard().to_index());
        let (shard_count, block) = (map.get_shard_count(), map.get_shards_per_server() as usize);
        let offsets = if shard_count > block { block..=shard_count - block } else { 1..=block };
        let offset = Pcg64Mcg::seed_from_u64(sequence).random_range(offsets);
        let get_shard = |step| ShardId(((source + offset + step) % shard_count) as u16);
        let mut shards = (0..shard_count).map(get_shard);
        let other = shards.clone().find(|shard| shard.to_index() != source);
        shards.find(|shard| self.is_remote(*shard)).or(other)
    }

    fn is_hot(&self, shard: ShardId) -> bool {
        let servers = &self.plan.load.hotspot.servers;
        self.zone.get_server(shard).is_some_and(|server| servers.contains(&server.index))
    }

    /// Returns the share of all shards that hot servers run.
    fn measure_hot_share(&self) -> f64 {
        let map = self.zone.get_map();
        let hot_count = map.list_shards().filter(|shard| self.is_hot(*shard)).count();
        hot_count as f64 / map.get_shard_count() as f64
    }
}
