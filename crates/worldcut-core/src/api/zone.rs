//! A system's access to one zone.

use rand::Rng;
use worldcut_protocol::columns::{Column, Word};
use worldcut_protocol::ids::{NodeId, ObjectId, ShardId, Tick};
use worldcut_protocol::protocol::traffic::Pressure;
use worldcut_protocol::topology::{Position, WorldMap};

use super::{Context, Error, MAX_VIEW_RADIUS, Result};
use crate::world::{Circle, Dispatcher, PREFETCH_COUNT};

/// Access to the objects of one zone, for systems and for world creation.
///
/// In a game that calls [`super::Game::allow_zone_splits`], "the objects of this zone" are those that its
/// shard holds: it can lack some of its own, and have some of a crowded zone elsewhere.
pub struct Zone<'a> {
    pub(crate) dispatcher: Dispatcher<'a>,
}

impl Zone<'_> {
    /// Returns the zone's shard.
    pub fn get_shard(&self) -> ShardId {
        self.dispatcher.shard.id
    }

    /// Returns the id of the zone's own object, which can hold the zone's components.
    pub fn get_zone_object(&self) -> ObjectId {
        ObjectId::from_zone(self.dispatcher.shard.id)
    }

    /// Returns the world's map, which never changes.
    pub fn get_map(&self) -> WorldMap {
        self.dispatcher.executor.map
    }

    /// Returns the current tick.
    pub fn get_tick(&self) -> Tick {
        self.dispatcher.shard.summary.tick
    }

    /// Returns how many ticks an overloaded server has skipped right before the current one.
    pub fn get_skipped_tick_count(&self) -> u64 {
        self.dispatcher.shard.skipped_tick_count
    }

    /// Returns the server that runs `shard` now. Game rules should not depend on it.
    pub fn get_server(&self, shard: ShardId) -> Option<NodeId> {
        self.dispatcher.executor.owners.get(shard.to_index()).copied()
    }

    /// Returns the shard to which a message for `object` would go first: its home, or a hint.
    pub fn guess_shard(&self, object: ObjectId) -> ShardId {
        self.dispatcher.executor.process.hints.guess_shard(object)
    }

    /// Returns a uniform random number. It is not suitable for cryptography.
    pub fn generate_random(&mut self) -> u64 {
        self.dispatcher.executor.process.random.next_u64()
    }

    /// Returns the number of objects in the zone, its own object included. Members of spaces are in no zone.
    pub fn get_object_count(&self) -> usize {
        let indexes = &self.dispatcher.shard.table.indexes;
        indexes.object_count - indexes.spaces.get_member_count()
    }

    /// Returns the kind of `object`, if it is in this zone.
    pub fn get_kind(&self, object: ObjectId) -> Option<&str> {
        let table = &self.dispatcher.shard.table;
        let kind = table.get_kind(table.get_object(object)?);
        kind.filter(|_| table.indexes.spaces.get_space(object).is_none())
    }

    /// Returns the position of `object`, if it is in this zone and has one.
    pub fn get_position(&self, object: ObjectId) -> Option<Position> {
        self.dispatcher.shard.table.get_position(object)
    }

    /// Lists the objects of this zone that have a position, in no particular order.
    pub fn list_positions(&self) -> impl Iterator<Item = (ObjectId, Position)> {
        let positions = self.dispatcher.shard.table.indexes.positions.list_positions();
        positions.filter(|(id, _)| !self.dispatcher.is_hidden_from_system(*id))
    }

    /// Like [`Context::find_nearby`], around any `center` in this zone.
    pub fn find_nearby(
        &self,
        center: Position,
        radius: f32,
    ) -> impl Iterator<Item = (ObjectId, Position)> {
        let (map, radius) = (self.get_map(), radius.clamp(0.0, MAX_VIEW_RADIUS));
        self.dispatcher.shard.find_nearby(Circle::new(map, map.wrap_position(center), radius))
    }

    /// Has the effect of one handler for each of `moves` that calls [`Context::set_position`], in
    /// less time. A move that fails changes nothing and stops no other. Returns the first error.
    pub fn set_positions(&mut self, moves: &[(ObjectId, Position)]) -> Result<()> {
        let (map, is_unsplit_zone, mut result) =
            (self.get_map(), self.dispatcher.shard.is_unsplit_zone(), Ok(()));
        for (index, &(id, position)) in moves.iter().enumerate() {
            if index.is_multiple_of(PREFETCH_COUNT) {
                let (table, ids) =
                    (&self.dispatcher.shard.table, moves[index..].iter().map(|(id, _)| *id));
                table.indexes.positions.prefetch_moves(table.get_objects().prefetch_entries(ids));
            }
            if is_unsplit_zone
                && self.dispatcher.shard.is_in_own_zone(map, position)
                && !self.dispatcher.is_hidden_from_system(id)
                && let Some(slot) = self.dispatcher.shard.table.find_object(id)
                && self.dispatcher.shard.table.get_slot(slot).1.get_position().is_some()
            {
                self.dispatcher.shard.table.write_word(
                    slot,
                    Column::Position,
                    Word::from_position(position),
                );
            } else {
                result = result.and(self.run_handler(id, |context| context.set_position(position)));
            }
        }
        result
    }

    /// Returns the id and kind of a uniformly chosen object, which may be the zone's own.
    #[inline]
    pub fn pick_random_object(&mut self) -> (ObjectId, &str) {
        // The zone's own object never migrates, so the loop ends.
        let slot = loop {
            let slot = self.dispatcher.draw_zone_slot();
            if !self.dispatcher.is_hidden_from_system(self.dispatcher.shard.table.get_slot(slot).0)
            {
                break slot;
            }
        };
        let table = &self.dispatcher.shard.table;
        let (id, object) = table.get_slot(slot);
        (id, table.get_kind(object).expect("the objects that are here have the lowest slots"))
    }

    /// Returns whether every send of a system would now fail with `overloaded`, whatever its
    /// destination. A system can then skip the work that leads to one.
    pub fn is_overloaded(&self) -> bool {
        self.dispatcher.executor.send_allowance == Some(0)
            || self.dispatcher.executor.pressure != Pressure::Normal
    }

    /// Lists the objects in this zone that have a client connected.
    pub fn list_players(&self) -> impl Iterator<Item = ObjectId> {
        // The caller is about to look each one up.
        let table = &self.dispatcher.shard.table;
        _ = table.get_objects().prefetch_entries(table.indexes.connections.keys().copied());
        let players = table.indexes.connections.keys().copied();
        players.filter(|id| !self.dispatcher.is_hidden_from_system(*id))
    }

    /// Runs `handler` atomically on an object of this zone. It fails with `not_resident` only in a
    /// game that calls [`super::Game::allow_lazy_loading`].
    pub fn run_handler<T>(
        &mut self,
        object: ObjectId,
        handler: impl FnOnce(&mut Context) -> Result<T>,
    ) -> Result<T> {
        self.dispatcher.check_residency(object)?;
        let Dispatcher { shard, executor, .. } = &self.dispatcher;
        if executor.is_in_tick_function
            && shard.has_load_backlog(object, executor.get_system_tick(shard))
        {
            let message = format!("object {object} has yet to make up for the ticks of its load");
            return Err(Error::new(Error::NOT_RESIDENT, message));
        }
        self.dispatcher.run_handler(object, handler)
    }

    /// Creates an object and runs `initialize` on it. If that fails, the object is destroyed.
    /// Like a send, it fails with `overloaded` while the server's queues or journals are full.
    pub fn create_object(
        &mut self,
        kind: &'static str,
        initialize: impl FnOnce(&mut Context) -> Result<()>,
    ) -> Result<ObjectId> {
        let id = self.run_handler(self.get_zone_object(), |context| {
            context.check_capacity(context.shard.id)?;
            context.allocate_object_id(kind).inspect(|id| context.stage_object(*id, kind))
        })?;
        if let Err(error) = self.run_handler(id, initialize) {
            self.run_handler(id, |context| context.destroy_object())?;
            return Err(error);
        }
        Ok(id)
    }

    /// Refreshes the mirrors that [`crate::api::Context::find_nearby`] reads in adjacent zones,
    /// and sends each player that has a position its view: the nearest `max_object_count` objects
    /// within `radius`, which is at most [`MAX_VIEW_RADIUS`], or those that
    /// [`crate::api::Game::set_view_policy`] chooses.
    ///
    /// Call it from a system at the same rate in every zone, or use
    /// [`crate::api::Game::enable_views`].
    pub fn refresh_views(&mut self, radius: f32, max_object_count: usize) {
        self.dispatcher.refresh_views(radius, max_object_count);
    }
}
