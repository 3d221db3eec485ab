//! Positions, the migration that follows from them, and reads of nearby objects.

use worldcut_protocol::columns::{Column, Word};
use worldcut_protocol::ids::{ObjectId, ShardId};
use worldcut_protocol::rows::RowKey;
use worldcut_protocol::topology::{BORDER_HYSTERESIS, Position, WorldMap, ZONE_SIZE};

use super::{Component, Context, Error, Key, Result, TypedExt, ZONE_KIND};
use crate::world::Circle;

/// The farthest that objects and players can see. Whatever they see is in an adjacent zone.
pub const MAX_VIEW_RADIUS: f32 = ZONE_SIZE - 2.0 * BORDER_HYSTERESIS;

impl Context<'_> {
    /// Returns the world's map, which never changes.
    pub fn get_map(&self) -> WorldMap {
        self.executor.map
    }

    /// Returns the zone that this object is in. If that is split, another shard may hold the object.
    pub fn get_shard(&self) -> ShardId {
        match self.executor.staging.initialized_object {
            Some((_, zone)) => zone,
            None => self.shard.get_zone(self.id),
        }
    }

    /// Places this object on the map, which wraps at its edges. If `position` is more than
    /// [`BORDER_HYSTERESIS`] outside its zone, the object migrates when the handler returns.
    ///
    /// A member of a space moves within that space instead, and stops at its edges.
    ///
    /// Fails with `limit_exceeded` if a coordinate is infinite or NaN.
    #[inline]
    pub fn set_position(&mut self, position: Position) -> Result<()> {
        // An earlier call may have staged a migration, which the general case then has to cancel.
        if self.executor.staging.migration_target.is_none()
            && self.is_on_main_map()
            && self.shard.is_unsplit_zone()
            && self.shard.is_in_own_zone(self.get_map(), position)
        {
            self.write_word(Column::Position, Word::from_position(position));
            return Ok(());
        }
        self.set_any_position(position)
    }

    fn set_any_position(&mut self, position: Position) -> Result<()> {
        check_position(position)?;
        if let Some(membership) = self.read_membership() {
            return self.move_member(membership, position);
        }
        self.check_unbound()?;
        let (map, zone) = (self.get_map(), self.get_shard());
        let position = map.wrap_position(position);
        let stays = map.is_near_zone(position, zone, BORDER_HYSTERESIS);
        self.stage_position(if stays { zone } else { map.find_shard(position) }, position)
    }

    /// Returns whether this object has a position that is in no space.
    #[inline]
    pub(super) fn is_on_main_map(&self) -> bool {
        self.read_word(Column::Position) != Word::ABSENT
    }

    /// Returns the position of this object, or that of a nearby one. A space and its members see
    /// all members of that space, or in a continent the nearby ones, and nothing else.
    #[inline]
    pub fn get_position(&self, object: ObjectId) -> Option<Position> {
        if let Some(space) = self.find_own_map() {
            return Some(self.find_point(space, object)?.position);
        }
        match object == self.id {
            true => self.read_word(Column::Position).to_position(),
            false => self.shard.get_visible_position(object),
        }
    }

    /// Lists the other objects within `radius` of this one, in no particular order.
    ///
    /// Objects of the same shard are read as their last handler left them. Others are read from
    /// mirrors, which exist only within the radius of [`super::Game::enable_views`] and are a few
    /// ticks old. In a space, distances include the height, and `radius` has no limit, but for a
    /// continent's view radius.
    #[inline]
    pub fn find_nearby(&self, radius: f32) -> impl Iterator<Item = (ObjectId, Position)> {
        let center = self.read_word(Column::Position).to_position();
        let members = if center.is_none() { self.find_nearby_members(radius) } else { Vec::new() };
        let (map, radius) = (self.get_map(), radius.clamp(0.0, MAX_VIEW_RADIUS));
        let circle = center.map_or(Circle::default(), |center| Circle::new(map, center, radius));
        self.shard.find_nearby(circle).chain(members).filter(|(id, _)| *id != self.id)
    }

    /// Returns the kind of a nearby object.
    pub fn get_visible_kind(&self, object: ObjectId) -> Option<&str> {
        Some(self.find_visible(object)?.get_kind())
    }

    /// Returns a row of a nearby object, if [`Component::VISIBLE`] is set for `C`.
    pub fn get_visible<C: Component>(&self, object: ObjectId, key: C::Key) -> Option<C> {
        self.find_visible(object)?.get_component(self.game, C::TAG, key.to_u64())?.decode().ok()
    }

    /// Migrates this object to the zone of `shard` when the handler returns. An object with a
    /// position keeps its offset within the zone. Fails with `forbidden` for a space or its member.
    pub fn migrate_to(&mut self, shard: ShardId) -> Result<()> {
        if shard.to_index() >= self.executor.owners.len() {
            return Err(Error::new(Error::NOT_FOUND, format!("shard {shard} does not exist")));
        }
        self.check_unbound()?;
        let Some(position) = self.get_position(self.id) else {
            return self.stage_migration(shard, shard);
        };
        let (map, limit) = (self.get_map(), ZONE_SIZE / 2.0 - 1.0);
        let Position { x, y } = map.measure_offset(map.get_zone_center(self.get_shard()), position);
        let center = map.get_zone_center(shard);
        let [x, y] = [x, y].map(|offset| offset.clamp(-limit, limit));
        self.stage_position(shard, Position { x: center.x + x, y: center.y + y })
    }

    pub(super) fn stage_position(&mut self, zone: ShardId, position: Position) -> Result<()> {
        self.stage_migration(zone, self.choose_holder(zone, position))?;
        self.write_word(Column::Position, Word::from_position(position));
        Ok(())
    }

    /// Returns the shard that should hold this object once it is at `position` in `zone`.
    fn choose_holder(&self, zone: ShardId, position: Position) -> ShardId {
        let (map, tick, shard) = (self.get_map(), self.get_tick(), self.shard.id);
        let indexes = &self.shard.table.indexes;
        let Some(split) = indexes.splits.get(&zone).filter(|_| self.get_kind() != ZONE_KIND) else {
            return zone;
        };
        let is_near = |position| split.is_near_cell(map, &split.layout, shard, position);
        // The objects in an area that changes shards leave at the engine's pace, not all at once.
        let awaits_migration = || {
            let is_outside = self.object.get_position().is_some_and(|old| !is_near(old));
            (tick < split.start_tick || is_outside) && split.covers_position(map, shard, position)
        };
        match is_near(position) || awaits_migration() {
            true => shard,
            false => split.find_holder(map, split.get_layout(tick), position),
        }
    }

    /// Puts this object in `zone`, and migrates it to `holder` when the handler returns.
    pub(crate) fn stage_migration(&mut self, zone: ShardId, holder: ShardId) -> Result<()> {
        let target = Some(holder).filter(|holder| *holder != self.shard.id);
        if (zone, holder) != (self.shard.id, self.shard.id) && self.get_kind() == ZONE_KIND {
            let message = format!("zone object {} cannot migrate to zone {zone}", self.get_id());
            return Err(Error::new(Error::FORBIDDEN, message));
        }
        if target.is_some() {
            self.check_capacity(holder)?;
        }
        self.executor.staging.migration_target = target;
        let offloaded_zone = (zone != holder).then_some(zone);
        if self.decode_row(RowKey::OFFLOADED_ZONE)? != offloaded_zone {
            match offloaded_zone {
                Some(zone) => self.write_row(RowKey::OFFLOADED_ZONE, &zone),
                None => self.remove_row(RowKey::OFFLOADED_ZONE),
            }
        }
        Ok(())
    }
}

pub(super) fn check_position(Position { x, y }: Position) -> Result<()> {
    if !(x.is_finite() && y.is_finite()) {
        let message = format!("the position ({x}, {y}) is not finite");
        return Err(Error::new(Error::LIMIT_EXCEEDED, message));
    }
    Ok(())
}
