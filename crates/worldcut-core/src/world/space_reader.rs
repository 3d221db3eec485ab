//! Reads of the members of one space: a shard's own as last committed, and in a continent those of
//! adjacent cells from their mirrors.

use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::topology::Position;

use super::mirrors::{Mirror, MirrorStore};
use super::nearby::Visible;
use super::spaces::SpaceMap;
use super::{Circle, Shard};
use crate::api::{Dimensions, Point};

#[derive(Clone, Copy)]
pub(crate) struct SpaceReader<'a> {
    pub id: ObjectId,
    pub dimensions: Dimensions,
    shard: &'a Shard,
    members: Option<&'a SpaceMap>,
    /// `None` unless the space is a continent.
    mirrors: Option<&'a MirrorStore>,
}

impl Shard {
    /// Returns `None` if this shard has neither a member nor a cell of `space`.
    #[inline]
    pub(crate) fn read_space(&self, space: ObjectId) -> Option<SpaceReader<'_>> {
        let spaces = &self.table.indexes.spaces;
        let (members, mirrors) = (spaces.get_map(space), self.get_cell_mirrors(space));
        let dimensions = match members {
            Some(map) => map.dimensions,
            None => spaces.get_cell(space)?.row.continent.dimensions,
        };
        Some(SpaceReader { id: space, dimensions, shard: self, members, mirrors })
    }
}

impl<'a> SpaceReader<'a> {
    pub(crate) fn get_point(self, member: ObjectId) -> Option<Point> {
        self.members.and_then(|map| map.get_point(member)).or_else(|| {
            let (position, mirror) = self.get_mirror(member)?;
            Some(Point { position, height: mirror.get_height() })
        })
    }

    pub(crate) fn get_visible(self, member: ObjectId) -> Option<Visible<'a>> {
        match self.members.and_then(|map| map.get_point(member)) {
            Some(_) => self.shard.table.get_object(member).map(Visible::Own),
            None => Some(Visible::Mirror(self.get_mirror(member)?.1)),
        }
    }

    /// Calls `visit` with each member within `radius` of `center`, and its squared distance. In a
    /// continent, `radius` is at most the view radius, beyond which there are no mirrors.
    pub(crate) fn visit_nearby(
        self,
        center: Point,
        radius: f32,
        mut visit: impl FnMut(ObjectId, Position, f32),
    ) {
        let max_radius = self.mirrors.map_or(f32::INFINITY, |_| self.dimensions.view_radius);
        let radius = radius.max(0.0).min(max_radius);
        if let Some(map) = self.members {
            map.visit_nearby(center, radius, &mut visit);
        }
        let Some(mirrors) = self.mirrors else { return };
        let circle =
            Circle::with_map_size(self.dimensions.get_wrap_size(), center.position, radius);
        for (id, _) in mirrors.grid.find_nearby(circle) {
            let Some((position, mirror)) = self.get_mirror(id) else { continue };
            let point = Point { position, height: mirror.get_height() };
            let squared_distance = center.measure_squared_distance(point);
            if squared_distance <= radius * radius {
                visit(id, position, squared_distance);
            }
        }
    }

    /// An object that is in this shard, on any map, supersedes the copy that its last cell still reports.
    fn get_mirror(self, member: ObjectId) -> Option<(Position, &'a Mirror)> {
        self.mirrors?.get_mirror(member).filter(|_| self.shard.table.find_object(member).is_none())
    }
}
