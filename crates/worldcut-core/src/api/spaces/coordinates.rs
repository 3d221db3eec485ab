//! The positions and heights of a space's members, and the reads that stay within that space.

use serde::{Deserialize, Serialize};
use worldcut_protocol::codec::{self, Slice};
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::rows::{RowKey, Typed};
use worldcut_protocol::topology::Position;

use super::MAX_SPACE_SIZE;
use crate::api::{Context, Error, Game, MAX_TAG, Result, Stored};
use crate::world::{Object, Visible};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Dimensions {
    pub size: Position,
    /// 0 for a flat space.
    pub height: f32,
    pub view_radius: f32,
}

impl Dimensions {
    pub(super) fn check_limits(self) -> Result<()> {
        let Self { size: Position { x, y }, height, view_radius } = self;
        let values =
            [("size_x", x), ("size_y", y), ("height", height), ("view_radius", view_radius)];
        match values.into_iter().find(|(_, value)| !(0.0..=MAX_SPACE_SIZE).contains(value)) {
            Some((name, value)) => Err(Error::new(
                Error::LIMIT_EXCEEDED,
                format!("the {name} of a space is {value}, not from 0 to {MAX_SPACE_SIZE}"),
            )),
            None => Ok(()),
        }
    }

    fn clamp_position(self, Position { x, y }: Position) -> Position {
        Position { x: x.clamp(0.0, self.size.x), y: y.clamp(0.0, self.size.y) }
    }

    /// Returns the size of a wrapping map on which no path across an edge is shorter than the direct one.
    pub(crate) fn get_wrap_size(self) -> Position {
        Position { x: 2.0 * self.size.x + 1.0, y: 2.0 * self.size.y + 1.0 }
    }
}

/// The value of a [`RowKey::MEMBERSHIP`] row. It repeats what never changes in the space, which can
/// arrive in its shard after its first members. A player's view shows it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Membership<Kind = String> {
    pub id: ObjectId,
    pub dimensions: Dimensions,
    pub kind: Kind,
}

impl Stored for Membership {
    const TAG: u32 = MAX_TAG + 201;
}

impl<'a> Membership<&'a str> {
    pub(crate) fn decode(row: &'a [u8]) -> Self {
        codec::decode(row).expect("only the engine writes membership rows")
    }

    /// Decodes the first field of a [`super::CellRow`].
    pub(super) fn decode_first(mut row: &'a [u8]) -> Self {
        codec::decode_next(&mut row).expect("only the engine writes cell rows")
    }
}

/// A member's height, as a view shows it.
#[derive(Serialize, Deserialize, Stored)]
#[worldcut(tag = MAX_TAG + 200, crate = crate::api)]
struct Height(f32);

pub(crate) const HEIGHT_TAG: u32 = Height::TAG;

/// The value of a [`RowKey::SPACE_POSITION`] row, which omits the height in a flat space.
#[derive(Clone, Copy)]
pub(crate) struct Point {
    pub position: Position,
    pub height: f32,
}

impl Point {
    pub(crate) fn decode(mut row: &[u8]) -> Self {
        let position = codec::decode_next(&mut row).expect("only the engine writes positions");
        Self { position, height: row.first_chunk().map_or(0.0, |bytes| f32::from_le_bytes(*bytes)) }
    }

    #[inline]
    pub(crate) fn measure_squared_distance(self, other: Self) -> f32 {
        let (x, y) = (self.position.x - other.position.x, self.position.y - other.position.y);
        let height = self.height - other.height;
        x * x + y * y + height * height
    }
}

pub(super) fn register_view_rows(game: &mut Game) {
    game.add_type::<Height>();
    game.add_type::<Membership>();
    game.view_names.add_engine_row(Height::TAG, "worldcut::Height");
    game.view_names.add_engine_row(<Membership>::TAG, "worldcut::Space");
}

/// Returns the key and the value that views show for the height of `object`, if it has one.
#[inline]
pub(crate) fn find_height_row(object: &Object) -> Option<(u64, Typed<'_>)> {
    let row = object.get_position().is_none().then(|| object.get_row(RowKey::SPACE_POSITION))??;
    let bytes = Slice(&row[size_of::<Position>()..]);
    (!bytes.0.is_empty()).then_some((0, Typed { tag: Height::TAG, version: 0, bytes }))
}

/// Like [`find_height_row`], for the space of `object`. Its tag is the higher one.
#[inline]
pub(crate) fn find_space_row(object: &Object) -> Option<(u64, Typed<'_>)> {
    let row = object.get_position().is_none().then(|| object.get_row(RowKey::MEMBERSHIP))??;
    Some((0, Typed { tag: <Membership>::TAG, version: 0, bytes: Slice(row) }))
}

impl Context<'_> {
    /// Sets this member's height, which stops at 0 and at the height of its space. Fails with
    /// `forbidden` outside a space with a height, and with `limit_exceeded` unless `height` is finite.
    pub fn set_height(&mut self, height: f32) -> Result<()> {
        let Some((_, dimensions)) = self.read_membership().filter(|(_, it)| it.height > 0.0) else {
            let message = format!("object {} is in no space with a height", self.id);
            return Err(Error::new(Error::FORBIDDEN, message));
        };
        if !height.is_finite() {
            return Err(Error::new(
                Error::LIMIT_EXCEEDED,
                format!("the height {height} is not finite"),
            ));
        }
        let position = self.get_position(self.id).expect("a member has a position");
        self.write_point(dimensions, Point { position, height });
        Ok(())
    }

    /// Returns the height of this member, or of another one of its space. It is 0 in a flat space.
    pub fn get_height(&self, object: ObjectId) -> Option<f32> {
        Some(self.find_point(self.find_own_map()?, object)?.height)
    }

    /// Returns the id and the dimensions of this member's space.
    pub(in crate::api) fn read_membership(&self) -> Option<(ObjectId, Dimensions)> {
        let Membership { id, dimensions, .. } =
            Membership::decode(self.read_row(RowKey::MEMBERSHIP)?);
        Some((id, dimensions))
    }

    /// Returns the space that this object is, is in, or is a cell of. `None` stands for the main map.
    #[inline]
    pub(in crate::api) fn find_own_map(&self) -> Option<ObjectId> {
        match self.is_on_main_map() {
            true => None,
            false => self.get_space().or_else(|| {
                self.read_row(RowKey::SPACE)?;
                Some(
                    self.read_row(RowKey::CELL)
                        .map_or(self.id, |it| Membership::decode_first(it).id),
                )
            }),
        }
    }

    /// Returns a nearby object of this one's map.
    #[inline]
    pub(in crate::api) fn find_visible(&self, other: ObjectId) -> Option<Visible<'_>> {
        self.shard.get_visible(self.find_own_map(), other)
    }

    /// Moves this member of `space` to `position`, which may be in another cell of a continent.
    pub(in crate::api) fn move_member(
        &mut self,
        (space, dimensions): (ObjectId, Dimensions),
        position: Position,
    ) -> Result<()> {
        let old = self.find_point(space, self.id).expect("a member has a position");
        self.follow_cell_layout(space, [old.position, dimensions.clamp_position(position)])?;
        self.write_point(dimensions, Point { position, ..old });
        Ok(())
    }

    /// Returns the point of `object`, if it is a member of `space`, which is this object's map.
    pub(in crate::api) fn find_point(&self, space: ObjectId, object: ObjectId) -> Option<Point> {
        match object == self.id {
            true => self.read_row(RowKey::SPACE_POSITION).map(Point::decode),
            false => self.shard.read_space(space)?.get_point(object),
        }
    }

    pub(in crate::api) fn write_point(&mut self, dimensions: Dimensions, point: Point) {
        let position = dimensions.clamp_position(point.position);
        if dimensions.height > 0.0 {
            let height = point.height.clamp(0.0, dimensions.height);
            self.write_row(RowKey::SPACE_POSITION, &(position, height));
        } else {
            self.write_row(RowKey::SPACE_POSITION, &position);
        }
    }

    /// Returns the members within `radius` of this object, if it is one itself.
    pub(in crate::api) fn find_nearby_members(&self, radius: f32) -> Vec<(ObjectId, Position)> {
        let mut found = Vec::new();
        if let Some(space) = self.get_space()
            && let Some(map) = self.shard.read_space(space)
            && let Some(center) = self.find_point(space, self.id)
        {
            map.visit_nearby(center, radius, |id, position, _| found.push((id, position)));
        }
        found
    }
}
