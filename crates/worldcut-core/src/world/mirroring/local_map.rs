//! The objects of which one [`super::Mirrors`] sends copies.

use worldcut_protocol::ids::{ObjectId, ShardId};
use worldcut_protocol::topology::Position;

use super::packets::{BorderSet, Content};
use crate::world::table::Table;

/// The objects that one shard has on the main map, or else in `continent`.
#[derive(Clone, Copy)]
pub(super) struct LocalMap<'a> {
    pub shard: ShardId,
    pub table: &'a Table,
    pub continent: Option<ObjectId>,
}

impl LocalMap<'_> {
    pub(super) fn get_position(self, id: ObjectId) -> Option<Position> {
        match self.continent {
            None => self.table.get_position(id),
            Some(space) => Some(self.table.indexes.spaces.get_map(space)?.get_point(id)?.position),
        }
    }

    pub(super) fn list_positions(self) -> impl Iterator<Item = (ObjectId, Position)> {
        let indexes = &self.table.indexes;
        let objects = self.continent.is_none().then(|| indexes.positions.list_positions());
        let members = self.continent.and_then(|space| indexes.spaces.get_map(space));
        let members = members.into_iter().flat_map(|map| map.list_points());
        objects.into_iter().flatten().chain(members.map(|(id, point)| (id, point.position)))
    }

    pub(super) fn build_packet(self, to: ShardId, content: Content) -> BorderSet {
        BorderSet { to, from: self.shard, continent: self.continent, content }
    }
}
