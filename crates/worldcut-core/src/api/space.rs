//! Positions, the migration that follows from them, and reads of nearby objects.

use super::{Component, Context, Error, Key, Result, ZONE_KIND};
use crate::ids::{ObjectId, ShardId};
use crate::rows::{RowKey, tag};
use crate::topology::{Position, WorldMap, ZONE_SIZE};

/// How far an object can be outside its zone before it migrates. An object that walks along a
/// border therefore does not migrate back and forth.
pub const BORDER_HYSTERESIS: f32 = 4.0;

/// The farthest that objects and players can see. Whatever they see is in an adjacent zone.
pub const MAX_VIEW_RADIUS: f32 = ZONE_SIZE - 2.0 * BORDER_HYSTERESIS;

const POSITION_KEY: RowKey = RowKey::new(tag::POSITION, 0);

impl Context<'_> {
    pub fn get_map(&self) -> WorldMap {
        self.executor.map
    }

    /// Returns the shard, and so the zone, that holds this object.
    pub fn get_shard(&self) -> ShardId {
        self.shard.id
    }

    /// Places this object on the map, which wraps at its edges. If `position` is more than
    /// [`BORDER_HYSTERESIS`] outside its zone, the object migrates when the handler returns.
    ///
    /// Fails with `limit_exceeded` if a coordinate is infinite or NaN.
    pub fn set_position(&mut self, position: Position) -> Result<()> {
        let Position { x, y } = position;
        if !(x.is_finite() && y.is_finite()) {
            let message = format!("the position ({x}, {y}) is not finite");
            return Err(Error::new(Error::LIMIT_EXCEEDED, message));
        }
        let (map, shard) = (self.get_map(), self.shard.id);
        let position = map.wrap_position(position);
        let stays = map.is_near_zone(position, shard, BORDER_HYSTERESIS);
        self.stage_migration(if stays { shard } else { map.find_shard(position) })?;
        self.write_row(POSITION_KEY, &position);
        Ok(())
    }

    /// Returns the position of this object, or that of another one's replica.
    pub fn get_position(&self, object: ObjectId) -> Option<Position> {
        match object == self.id {
            true => self.decode_row(POSITION_KEY).ok()?,
            false => Some(self.shard.replicas.get_replica(object)?.position),
        }
    }

    /// Lists the other objects within `radius` of this one, in no particular order.
    ///
    /// Like every read of another object, it uses replicas, which exist only within the radius of
    /// [`super::Game::enable_views`] and are a few ticks old, even in the same zone.
    pub fn find_nearby(&self, radius: f32) -> impl Iterator<Item = (ObjectId, Position)> {
        let (replicas, radius) = (&self.shard.replicas, radius.clamp(0.0, MAX_VIEW_RADIUS));
        let centers = self.get_position(self.id).into_iter();
        let nearby = centers.flat_map(move |at| replicas.find_nearby(self.get_map(), at, radius));
        nearby.map(|(_, replica)| (replica.id, replica.position)).filter(|(id, _)| *id != self.id)
    }

    /// Returns the kind of a nearby object.
    pub fn get_visible_kind(&self, object: ObjectId) -> Option<&str> {
        Some(self.shard.replicas.get_replica(object)?.get_meta().kind)
    }

    /// Returns a row of a nearby object, if [`Component::VISIBLE`] is set for `C`.
    pub fn get_visible<C: Component>(&self, object: ObjectId, key: C::Key) -> Option<C> {
        let mut rows = self.shard.replicas.get_replica(object)?.list_components();
        rows.find(|(other, value)| (value.tag, *other) == (C::TAG, key.to_u64()))?.1.decode().ok()
    }

    /// Migrates this object to `shard` when the handler returns. An object with a position keeps
    /// its offset within the zone.
    pub fn migrate_to(&mut self, shard: ShardId) -> Result<()> {
        if shard.to_index() >= self.executor.owners.len() {
            return Err(Error::new(Error::NOT_FOUND, format!("shard {shard} does not exist")));
        }
        self.stage_migration(shard)?;
        if let Some(position) = self.get_position(self.id) {
            let (map, limit) = (self.get_map(), ZONE_SIZE / 2.0 - 1.0);
            let Position { x, y } =
                map.measure_offset(map.get_zone_center(self.shard.id), position);
            let center = map.get_zone_center(shard);
            let [x, y] = [x, y].map(|offset| offset.clamp(-limit, limit));
            let position = Position { x: center.x + x, y: center.y + y };
            self.write_row(POSITION_KEY, &position);
        }
        Ok(())
    }

    fn stage_migration(&mut self, shard: ShardId) -> Result<()> {
        let target = Some(shard).filter(|shard| *shard != self.shard.id);
        if target.is_some() {
            if self.get_kind() == ZONE_KIND {
                return Err(Error::new(Error::FORBIDDEN, "a zone object cannot migrate"));
            }
            self.check_capacity(shard)?;
        }
        self.executor.staging.migration_target = target;
        Ok(())
    }
}
