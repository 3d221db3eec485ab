//! The position index of each space that has members in a shard, derived from the members' rows.
//!
//! A member has no position column, so the main map's index, mirrors and cells never contain it.

use std::collections::{BTreeMap, HashMap};

use foldhash::fast::FixedState;
use indexmap::IndexSet;
use worldcut_protocol::codec;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::rows::RowKey;
use worldcut_protocol::topology::Position;

use super::grid::{Circle, Grid, Located};
use super::id_map::IdMap;
use crate::api::{CellRow, Dimensions, Membership, Point};

/// A space gets a [`Grid`], which takes over 32 KiB, at this many members. A smaller one is scanned.
const MIN_GRID_MEMBERS: usize = 128;

#[derive(Default)]
pub(crate) struct Spaces {
    /// The space of each object with a [`RowKey::MEMBERSHIP`] row.
    memberships: HashMap<ObjectId, ObjectId, FixedState>,
    maps: HashMap<ObjectId, SpaceMap, FixedState>,
    /// The points of the objects that have no membership, between two row writes of a load or an undo.
    unplaced_points: HashMap<ObjectId, Point, FixedState>,
    /// The cells in this shard, by their continent and object. A continent has several only while the
    /// handler that has created them commits.
    cells: BTreeMap<(ObjectId, ObjectId), Cell>,
    /// Every object of this shard that is no member, and possibly some that have left the shard. It
    /// exists only while `Zone::pick_random_object` needs it.
    pub zone_objects: Option<IndexSet<ObjectId, FixedState>>,
}

pub(crate) struct Cell {
    pub object: ObjectId,
    pub row: CellRow,
}

pub(crate) struct SpaceMap {
    pub dimensions: Dimensions,
    members: IdMap<Member>,
    grid: Option<Box<Grid>>,
}

#[derive(Default)]
struct Member {
    point: Option<Point>,
    index_in_bucket: u32,
}

impl Spaces {
    #[inline]
    pub(crate) fn get_space(&self, member: ObjectId) -> Option<ObjectId> {
        self.memberships.get(&member).copied()
    }

    /// Returns `None` if no member of `space` is in this shard.
    pub(crate) fn get_map(&self, space: ObjectId) -> Option<&SpaceMap> {
        self.maps.get(&space)
    }

    pub(crate) fn get_member_count(&self) -> usize {
        self.memberships.len()
    }

    /// Lists the spaces that have members in this shard, in no particular order.
    pub(crate) fn list_occupied(&self) -> impl Iterator<Item = ObjectId> {
        self.maps.keys().copied()
    }

    pub(crate) fn has_cells(&self) -> bool {
        !self.cells.is_empty()
    }

    /// Returns this shard's cell of `continent`.
    #[inline]
    pub(crate) fn get_cell(&self, continent: ObjectId) -> Option<&Cell> {
        let keys = (continent, ObjectId(0))..=(continent, ObjectId(u64::MAX));
        self.cells.range(keys).next().map(|(_, cell)| cell)
    }

    /// Lists each continent that has a cell in this shard, and that cell.
    pub(crate) fn list_cells(&self) -> impl Iterator<Item = (ObjectId, &Cell)> {
        self.cells.iter().map(|((continent, _), cell)| (*continent, cell))
    }

    /// Accounts for the [`RowKey::CELL`] row of `object`, which becomes `after`.
    pub(super) fn update_cell(&mut self, object: ObjectId, after: Option<&[u8]>) {
        self.cells.retain(|_, cell| cell.object != object);
        if let Some(row) = after {
            let row: CellRow = codec::decode(row).expect("only the engine writes cell rows");
            self.cells.insert((row.continent.id, object), Cell { object, row });
        }
    }

    /// Accounts for an object that appears in this shard, or disappears from it.
    #[inline]
    pub(super) fn update_existence(&mut self, id: ObjectId, exists: bool) {
        if let Some(objects) = &mut self.zone_objects {
            match exists && !self.memberships.contains_key(&id) {
                true => objects.insert(id),
                false => objects.swap_remove(&id),
            };
        }
    }

    /// Accounts for a row of `id` that becomes `after`. An object's rows can change in any order.
    pub(super) fn update_row(&mut self, id: ObjectId, key: RowKey, after: Option<&[u8]>) {
        if key == RowKey::SPACE_POSITION {
            self.replace_point(id, after.map(Point::decode));
        } else if key == RowKey::MEMBERSHIP {
            let point = self.replace_point(id, None);
            self.remove_member(id);
            if let Some(Membership { id: space, dimensions, .. }) = after.map(Membership::decode) {
                self.memberships.insert(id, space);
                let create_map = || SpaceMap { dimensions, members: IdMap::default(), grid: None };
                self.maps.entry(space).or_insert_with(create_map).add_member(id);
            }
            self.replace_point(id, point);
            self.update_existence(id, true);
        }
    }

    fn replace_point(&mut self, id: ObjectId, point: Option<Point>) -> Option<Point> {
        match (self.get_space(id).and_then(|space| self.maps.get_mut(&space)), point) {
            (Some(map), _) => map.replace_point(id, point),
            (None, Some(point)) => self.unplaced_points.insert(id, point),
            (None, None) => self.unplaced_points.remove(&id),
        }
    }

    /// `id` must have no point.
    fn remove_member(&mut self, id: ObjectId) {
        let Some(space) = self.memberships.remove(&id) else { return };
        let members = &mut self.maps.get_mut(&space).expect("a member's space has a map").members;
        members.swap_remove(members.find_index(id).expect("a map has all members of its space"));
        if members.len() == 0 {
            self.maps.remove(&space);
        }
    }
}

impl SpaceMap {
    pub(crate) fn get_member_count(&self) -> usize {
        self.members.len()
    }

    pub(crate) fn get_point(&self, member: ObjectId) -> Option<Point> {
        self.members.get(member)?.point
    }

    pub(crate) fn list_points(&self) -> impl Iterator<Item = (ObjectId, Point)> {
        self.members.iter().filter_map(|(id, member)| Some((id, member.point?)))
    }

    /// Calls `visit` with each member within `radius` of `center`, and its squared distance.
    pub(super) fn visit_nearby(
        &self,
        center: Point,
        radius: f32,
        mut visit: impl FnMut(ObjectId, Position, f32),
    ) {
        let test_member = |(id, point): (ObjectId, Point)| {
            let squared_distance = center.measure_squared_distance(point);
            if squared_distance <= radius * radius {
                visit(id, point.position, squared_distance);
            }
        };
        let Some(grid) = &self.grid else { return self.list_points().for_each(test_member) };
        let circle =
            Circle::with_map_size(self.dimensions.get_wrap_size(), center.position, radius);
        let candidates = grid.find_nearby(circle);
        candidates.filter_map(|(id, _)| Some((id, self.get_point(id)?))).for_each(test_member);
    }

    fn add_member(&mut self, id: ObjectId) {
        self.members.push_entry(id, Member::default());
        if self.grid.is_none() && self.members.len() >= MIN_GRID_MEMBERS {
            let grid = self.grid.insert(Box::default());
            (0..self.members.len()).for_each(|it| grid.update_object(&mut self.members, it, None));
        }
    }

    fn replace_point(&mut self, id: ObjectId, point: Option<Point>) -> Option<Point> {
        let index = self.members.find_index(id).expect("a map has all members of its space");
        let before = std::mem::replace(&mut self.members[index].point, point);
        if let Some(grid) = &mut self.grid {
            grid.update_object(&mut self.members, index, before.map(|point| point.position));
        }
        before
    }
}

impl Located for Member {
    fn get_position(&self) -> Option<Position> {
        self.point.map(|point| point.position)
    }

    fn get_index_in_bucket(&self) -> usize {
        self.index_in_bucket as usize
    }

    fn set_index_in_bucket(&mut self, index: usize) {
        self.index_in_bucket = index as u32;
    }
}
