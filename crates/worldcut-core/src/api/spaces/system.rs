//! The systems of spaces. They run with the space's tick handler, as one task, so no cut divides them.

use std::sync::Arc;

use worldcut_protocol::ids::{ObjectId, Tick};
use worldcut_protocol::quarantine::HandlerId;
use worldcut_protocol::rows::RowKey;
use worldcut_protocol::topology::Position;

use super::{Membership, Point};
use crate::api::{Context, Game, Result, Stored, Zone};
use crate::world::{Dispatcher, SpaceMap};

pub(crate) struct SpaceSystem {
    run: Box<dyn Fn(&mut Space) + Send + Sync>,
    /// Its [`HandlerId::tag`].
    tag: u32,
}

/// A system's access to one space and the members that have arrived in it. In a continent, those are
/// the members of one cell.
pub struct Space<'a> {
    zone: Zone<'a>,
    id: ObjectId,
    local_object: ObjectId,
}

impl Game {
    /// Registers a function that runs once per tick in each space of `kind` that has members, or in
    /// each cell with members if that is a continent.
    /// Operators see it as `system:NAME`.
    ///
    /// # Panics
    /// If another system has `name`.
    pub fn add_space_system(
        &mut self,
        kind: &'static str,
        name: &str,
        system: impl Fn(&mut Space) + Send + Sync + 'static,
    ) {
        let tag = HandlerId::compute_system_tag(name);
        self.name_system(tag, format!("system:{name}"));
        let systems = self.space_systems.entry(HandlerId::compute_tick_tag(kind)).or_default();
        systems.push(SpaceSystem { run: Box::new(system), tag });
    }
}

impl Dispatcher<'_> {
    /// Runs the systems of `id`, if it is a cell with members, or a space other than a continent.
    pub(crate) fn run_space_systems(&mut self, id: ObjectId) {
        let (game, table) = (self.game, &self.shard.table);
        let Some(object) = table.find_object(id).map(|slot| table.get_slot(slot).1) else { return };
        let (spaces, mut space) = (&table.indexes.spaces, id);
        let mut systems = game.space_systems.get(&table.get_tick_tag(object));
        if spaces.has_cells()
            && let Some(row) = object.get_row(RowKey::CELL)
        {
            let Membership { id: continent, kind, .. } = Membership::decode_first(row);
            let tag = spaces.get_map(continent).map(|_| HandlerId::compute_tick_tag(kind));
            (space, systems) = (continent, tag.and_then(|tag| game.space_systems.get(&tag)));
        }
        let Some(systems) = systems else { return };
        if object.get_row(RowKey::SPACE).is_none() || object.get_row(RowKey::CONTINENT).is_some() {
            return;
        }
        self.executor.system_space = Some((space, id));
        for SpaceSystem { run, tag } in systems {
            self.run_system(HandlerId { object: id, tag: *tag }, |zone| {
                run(&mut Space { zone, id: space, local_object: id })
            });
        }
        self.executor.system_space = None;
    }
}

impl Space<'_> {
    /// Returns the id of the space's object, which can hold its components.
    pub fn get_id(&self) -> ObjectId {
        self.id
    }

    /// Returns the object on which [`Self::run_handler`] can create members: the space's own, or in a
    /// continent that of this cell.
    pub fn get_local_object(&self) -> ObjectId {
        self.local_object
    }

    /// Returns the current tick.
    pub fn get_tick(&self) -> Tick {
        self.zone.dispatcher.executor.get_system_tick(self.zone.dispatcher.shard)
    }

    /// Returns a uniform random number. It is not suitable for cryptography.
    pub fn generate_random(&mut self) -> u64 {
        self.zone.generate_random()
    }

    /// Like [`Context::get_resource`].
    pub fn get_resource<R: Stored + Send + Sync>(&self) -> Result<Arc<R>> {
        self.zone.get_resource()
    }

    /// Lists the members and their positions, in no particular order.
    pub fn list_positions(&self) -> impl Iterator<Item = (ObjectId, Position)> {
        let points = self.get_map().into_iter().flat_map(SpaceMap::list_points);
        let points = points.filter(|(id, _)| !self.zone.dispatcher.is_hidden_from_system(*id));
        points.map(|(id, point)| (id, point.position))
    }

    /// Lists the members that have a client connected.
    pub fn list_players(&self) -> impl Iterator<Item = ObjectId> {
        let connections = &self.zone.dispatcher.shard.table.indexes.connections;
        self.list_positions().map(|(id, _)| id).filter(|id| connections.contains_key(id))
    }

    /// Returns the kind of `member`, if it is in this space.
    pub fn get_kind(&self, member: ObjectId) -> Option<&str> {
        let table = &self.zone.dispatcher.shard.table;
        self.get_position(member).and_then(|_| table.get_kind(table.get_object(member)?))
    }

    /// Returns the position of `member`, if it is in this space.
    pub fn get_position(&self, member: ObjectId) -> Option<Position> {
        Some(self.get_map()?.get_point(member)?.position)
    }

    /// Lists the members within `radius` of `position` at `height`, which is 0 in a flat space. In a
    /// continent, it also finds the mirrors of adjacent cells, and `radius` is at most the view radius.
    pub fn find_nearby(
        &self,
        position: Position,
        height: f32,
        radius: f32,
    ) -> impl Iterator<Item = (ObjectId, Position)> + use<> {
        let mut found = Vec::new();
        if let Some(map) = self.zone.dispatcher.shard.read_space(self.id) {
            map.visit_nearby(Point { position, height }, radius, |id, at, _| found.push((id, at)));
        }
        found.into_iter()
    }

    /// Runs `handler` atomically on a member, or on [`Self::get_local_object`].
    pub fn run_handler<T>(
        &mut self,
        object: ObjectId,
        handler: impl FnOnce(&mut Context) -> Result<T>,
    ) -> Result<T> {
        self.zone.run_handler(object, handler)
    }

    fn get_map(&self) -> Option<&SpaceMap> {
        self.zone.dispatcher.shard.table.indexes.spaces.get_map(self.id)
    }
}
