//! Spaces: further maps, which handlers create and close (`journal/decisions/spaces.md`).
//!
//! A space is an object that never migrates after its creation, and its members live in its shard,
//! unless it is a [continent](continents).

mod cell_layout;
mod continents;
mod coordinates;
mod membership;
mod pauses;
mod placement;
mod system;

use serde::{Deserialize, Serialize};
use worldcut_protocol::codec;
use worldcut_protocol::ids::{ObjectId, ShardId};
use worldcut_protocol::rows::{RowKey, tag};
use worldcut_protocol::topology::Position;

use self::cell_layout::CellLayout;
use self::continents::CellOptions;
pub(crate) use self::continents::CellRow;
pub use self::continents::{CELL_KIND, MAX_CONTINENT_CELLS, MAX_CONTINENT_MEMBERS};
pub(crate) use self::coordinates::{
    Dimensions, HEIGHT_TAG, Membership, Point, find_height_row, find_space_row,
};
use self::membership::{Admit, Evict, Exit, FinishAdmission, FinishClosing};
pub use self::system::Space;
pub(crate) use self::system::SpaceSystem;
use super::positions::check_position;
use super::{Context, Error, Game, MAX_TAG, Message, Result, Step};
use crate::world::Value;

/// The most members of one space, including those that are on their way to it.
pub const MAX_SPACE_MEMBERS: u32 = 10_000;

/// The longest side of a space, its greatest height, and its greatest view radius.
pub const MAX_SPACE_SIZE: f32 = 65_536.0;

/// The properties of a new space, which never change.
#[derive(Clone, Copy, Debug)]
pub struct SpaceOptions {
    dimensions: Dimensions,
    shard: Option<ShardId>,
    cells: Option<CellOptions>,
}

impl SpaceOptions {
    /// Describes a flat space from (0, 0) to (`size_x`, `size_y`), in which players see everything.
    pub fn new(size_x: f32, size_y: f32) -> Self {
        let size = Position { x: size_x, y: size_y };
        Self {
            dimensions: Dimensions { size, height: 0.0, view_radius: MAX_SPACE_SIZE },
            shard: None,
            cells: None,
        }
    }

    /// Gives members a height from 0 to `height`. See [`Context::set_height`].
    pub fn with_height(mut self, height: f32) -> Self {
        self.dimensions.height = height;
        self
    }

    /// Limits the players' views to `view_radius`.
    pub fn with_view_radius(mut self, view_radius: f32) -> Self {
        self.dimensions.view_radius = view_radius;
        self
    }

    /// Puts the space in `shard`, and not in one of the engine's choice.
    pub fn with_shard(self, shard: ShardId) -> Self {
        Self { shard: Some(shard), ..self }
    }

    /// Makes the space a continent: its members are spread over `initial_count` cells, each in another
    /// shard, and a cell with more than `capacity` members is split. A continent has at most
    /// [`MAX_CONTINENT_CELLS`] cells, and no more than the world has shards.
    ///
    /// Each cell gets copies of the members within the view radius, so set [that](Self::with_view_radius) too.
    pub fn with_cells(self, initial_count: usize, capacity: u32) -> Self {
        Self { cells: Some(CellOptions { initial_count, capacity }), ..self }
    }
}

/// Tells a member that its space is closing. Handle it with [`Game::add_handler`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 202, crate = crate::api)]
pub struct SpaceClosing {
    /// The argument of [`Context::close_space`].
    pub grace_ticks: u64,
}

/// Tells an open space that a member has left or was destroyed. Handle it with [`Game::add_handler`].
#[derive(Clone, Debug, Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 203, crate = crate::api)]
pub struct MemberLeft {
    /// The former member.
    pub member: ObjectId,
    /// Its kind, or the empty string if it could not enter.
    pub kind: String,
}

/// The value of a [`RowKey::SPACE`] row.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct SpaceRow {
    dimensions: Dimensions,
    /// The number of [`tag::SPACE_MEMBER`] rows.
    member_count: u32,
    /// Present once the space is closing.
    grace_ticks: Option<u64>,
}

impl SpaceRow {
    fn check_open(&self, space: ObjectId) -> Result<()> {
        match self.grace_ticks {
            Some(_) => Err(Error::new(Error::SPACE_CLOSED, format!("space {space} is closing"))),
            None => Ok(()),
        }
    }
}

pub(super) fn register_spaces(game: &mut Game) {
    game.add_type::<SpaceClosing>();
    game.add_type::<MemberLeft>();
    coordinates::register_view_rows(game);
    membership::register_messages(game);
    continents::register_messages(game);
    pauses::register_messages(game);
}

impl Context<'_> {
    /// Like [`Self::create_object_with`], for an object that is a map of its own. `initialize` can
    /// already create and add members.
    ///
    /// The space starts on a lightly loaded server, in a shard that is not part of a split zone. Its
    /// kind's tick handler and [systems](Game::add_space_system) run while it has members.
    pub fn create_space(
        &mut self,
        kind: &'static str,
        SpaceOptions { dimensions, shard, cells }: SpaceOptions,
        initialize: impl FnOnce(&mut Context) -> Result<()>,
    ) -> Result<ObjectId> {
        dimensions.check_limits()?;
        let shard = shard.unwrap_or_else(|| self.choose_space_shard(&[]));
        self.create_space_object(kind, dimensions, shard, |space| {
            cells.map(|options| space.create_cells(options, shard)).transpose()?;
            initialize(space)
        })
    }

    /// Returns the space of which this object is a member.
    pub fn get_space(&self) -> Option<ObjectId> {
        self.read_membership().map(|(space, _)| space)
    }

    /// In a space's handler, records `object` as a member, and brings it to `position` from wherever
    /// it is. The handler's reply follows once `object` is in the space, or else is the error that
    /// kept it out. Fails with `space_closed` after [`Self::close_space`].
    pub fn admit_member(&mut self, object: ObjectId, position: Position) -> Result<Step<()>> {
        self.start_admission(object, position, |cx, request, continuation| {
            cx.call_then(object, request, &[], continuation)
        })
    }

    /// Like [`Self::admit_member`], but does not wait, so a handler can add several. If `object` cannot
    /// enter, the space removes its record again.
    pub fn add_member(&mut self, object: ObjectId, position: Position) -> Result<()> {
        self.start_admission(object, position, |cx, request, continuation| {
            cx.start_detached_call(object, &request, &continuation)
        })
    }

    /// In a handler of a space or of its member, creates an object at `position` in that space, as
    /// [`Self::create_object_with`] does. When the space closes, the object is destroyed, unless it
    /// holds assets or has had a client.
    pub fn create_member(
        &mut self,
        kind: &'static str,
        position: Position,
        initialize: impl FnOnce(&mut Context) -> Result<()>,
    ) -> Result<ObjectId> {
        check_position(position)?;
        let (membership, recorder, row) = self.find_recorder()?;
        let row = self.count_new_member(recorder, row)?;
        let zone = self.find_member_shard(membership.id, position);
        let id = self.create_object_with(kind, |member| {
            member.executor.staging.initialized_object = Some((kind, zone));
            member.start_membership(&membership, recorder, zone, position)?;
            let exit =
                Exit { zone, position: None, is_temporary: true, closing_timers: Vec::new() };
            member.write_row(RowKey::SPACE_EXIT, &exit);
            initialize(member)
        })?;
        if recorder == self.id {
            self.record_admission(id, row);
        } else {
            let rows =
                [(RowKey::SPACE, codec::encode(&row)), (get_member_key(id), codec::encode(&1u32))];
            let rows = rows.map(|(key, row)| (recorder, key, Value::from(&row[..])));
            self.executor.staging.new_objects.extend(rows);
        }
        Ok(id)
    }

    /// In a space's handler, lists its members, including those that are on their way to or from it.
    /// A continent lists those that it has admitted or created, and each cell object the others.
    pub fn list_members(&self) -> impl Iterator<Item = ObjectId> {
        let cells = self.read_continent_row().map(|row| row.cells).unwrap_or_default();
        self.list_records().filter(move |id| cells.iter().all(|(_, cell)| cell != id))
    }

    /// Returns this member to the zone and the position that it had before it entered a space. A
    /// later [`Self::set_position`] in this handler chooses another one on the main map.
    pub fn leave_space(&mut self) -> Result<()> {
        let Some(Exit { zone, position, .. }) = self.decode_row(RowKey::SPACE_EXIT)? else {
            return Err(Error::new(Error::FORBIDDEN, format!("object {} is in no space", self.id)));
        };
        match position {
            Some(position) => self.stage_position(zone, position)?,
            None => self.stage_migration(zone, zone)?,
        }
        self.end_membership();
        Ok(())
    }

    /// In a space's handler, starts to close it: it takes no more members, and each one gets
    /// [`SpaceClosing`]. One that is still there `grace_ticks` later leaves, or is destroyed if
    /// [`Self::create_member`] says so. The empty space is then destroyed, unless it holds assets.
    ///
    /// A second call has no effect.
    pub fn close_space(&mut self, grace_ticks: u64) -> Result<()> {
        if self.is_cell() {
            let message = format!("cell {} closes only with its continent", self.id);
            return Err(Error::new(Error::FORBIDDEN, message));
        }
        self.start_closing(grace_ticks)
    }

    /// Fails if this object is a space or a member of one, and so cannot migrate.
    pub(super) fn check_unbound(&self) -> Result<()> {
        let message = match self.find_own_map() {
            None => return Ok(()),
            Some(_) if self.get_space().is_none() => format!("space {} cannot move", self.id),
            Some(space) => format!("object {} must first leave space {space}", self.id),
        };
        Err(Error::new(Error::FORBIDDEN, message))
    }

    /// Creates an object that records members, and sends it to `shard`.
    fn create_space_object(
        &mut self,
        kind: &'static str,
        dimensions: Dimensions,
        shard: ShardId,
        initialize: impl FnOnce(&mut Context) -> Result<()>,
    ) -> Result<ObjectId> {
        self.create_object_with(kind, |space| {
            space.migrate_to(shard)?;
            space.executor.staging.initialized_object = Some((kind, shard));
            space.write_row(
                RowKey::SPACE,
                &SpaceRow { dimensions, member_count: 0, grace_ticks: None },
            );
            initialize(space)
        })
    }

    /// Starts to close this space or cell, unless it is closing already.
    fn start_closing(&mut self, grace_ticks: u64) -> Result<()> {
        let row = self.read_space_row()?;
        if row.grace_ticks.is_none() {
            self.write_row(RowKey::SPACE, &SpaceRow { grace_ticks: Some(grace_ticks), ..row });
            for member in Vec::from_iter(self.list_records()) {
                self.send_engine_message(member, &Evict { grace_ticks });
            }
            if row.member_count == 0 {
                self.start_timer(1, FinishClosing);
            }
        }
        Ok(())
    }

    /// Lists the members that this object has recorded, and a continent's cells.
    fn list_records(&self) -> impl Iterator<Item = ObjectId> {
        self.list_rows(tag::SPACE_MEMBER).map(|(id, _)| ObjectId(id))
    }

    /// Returns `row`, which is that of `recorder`, with one more member.
    fn count_new_member(&self, recorder: ObjectId, row: SpaceRow) -> Result<SpaceRow> {
        row.check_open(recorder)?;
        if row.member_count >= MAX_SPACE_MEMBERS {
            let continent = self.read_continent_row();
            let limit = continent.as_ref().map_or(MAX_SPACE_MEMBERS, |_| MAX_CONTINENT_MEMBERS);
            if row.member_count >= limit + continent.map_or(0, |it| it.cells.len() as u32) {
                let message = format!("space {recorder} has {limit} members, the limit");
                return Err(Error::new(Error::LIMIT_EXCEEDED, message));
            }
        }
        Ok(SpaceRow { member_count: row.member_count + 1, ..row })
    }

    /// Returns the shard of this space or member. That of a new one is still ahead of it.
    fn get_space_shard(&self) -> ShardId {
        self.executor.staging.migration_target.unwrap_or(self.shard.id)
    }

    fn read_space_row(&self) -> Result<SpaceRow> {
        let row = self.decode_row(RowKey::SPACE)?;
        row.ok_or_else(|| {
            Error::new(Error::FORBIDDEN, format!("object {} is not a space", self.id))
        })
    }

    /// Returns what a member of this space stores.
    fn describe_space(&self, row: SpaceRow) -> Membership {
        self.read_cell_row().map(|cell| cell.continent).unwrap_or_else(|| Membership {
            id: self.id,
            dimensions: row.dimensions,
            kind: self.get_kind().into(),
        })
    }

    /// Returns the space in which [`Self::create_member`] creates objects, the space or cell that records
    /// them, and the current row of that.
    fn find_recorder(&self) -> Result<(Membership, ObjectId, SpaceRow)> {
        let Some(membership) = self.decode_row::<Membership>(RowKey::MEMBERSHIP)? else {
            return self.read_space_row().map(|row| (self.describe_space(row), self.id, row));
        };
        let cell = self.shard.table.indexes.spaces.get_cell(membership.id);
        let (space, staging) = (cell.map_or(membership.id, |it| it.object), &self.executor.staging);
        // The handler around the initializer may have changed the space, unseen from here.
        if staging.initialized_object.is_some() {
            let message = format!("member {} cannot create members in its initializer", self.id);
            return Err(Error::new(Error::FORBIDDEN, message));
        }
        let staged = staging.new_objects.iter().rfind(|it| (it.0, it.1) == (space, RowKey::SPACE));
        let row = staged.map(|it| &it.2).or_else(|| self.shard.table.get_row(space, RowKey::SPACE));
        let row = row.ok_or_else(|| {
            self.executor.refuse_call(format!("the new space {space} is still in transit"))
        })?;
        Ok((membership, space, codec::decode(row)?))
    }

    /// Records an admission of `member`, if `send` succeeds in telling it.
    fn start_admission<T>(
        &mut self,
        member: ObjectId,
        position: Position,
        send: impl FnOnce(&mut Self, Admit, FinishAdmission) -> Result<T>,
    ) -> Result<T> {
        check_position(position)?;
        let row = self.read_space_row()?;
        let row = match self.count_admissions(member) {
            0 => self.count_new_member(self.id, row)?,
            _ => row.check_open(self.id).map(|()| row)?,
        };
        let space = self.describe_space(row);
        let request = Admit { shard: self.find_member_shard(space.id, position), space, position };
        let value = send(self, request, FinishAdmission { member })?;
        self.record_admission(member, row);
        Ok(value)
    }

    fn count_admissions(&self, member: ObjectId) -> u32 {
        let count = self.decode_row(get_member_key(member));
        count.expect("only the engine writes member rows").unwrap_or(0)
    }

    /// `row` already counts `member`.
    fn record_admission(&mut self, member: ObjectId, row: SpaceRow) {
        self.write_row(RowKey::SPACE, &row);
        if self.list_records().next().is_none() && !self.is_cell() {
            // Even if this build has nothing to run, since a patch can add something.
            self.set_ticking(true);
        }
        self.write_row(get_member_key(member), &(self.count_admissions(member) + 1));
    }
}

fn get_member_key(member: ObjectId) -> RowKey {
    RowKey::new(tag::SPACE_MEMBER, member.0)
}
