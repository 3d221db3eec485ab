//! Positions, and the migration that follows from them.

use super::{Context, Error, Result, ZONE_KIND};
use crate::ids::{ObjectId, ShardId};
use crate::rows::{RowKey, tag};
use crate::topology::{Position, WorldMap, ZONE_SIZE};

const POSITION_KEY: RowKey = RowKey::new(tag::POSITION, 0);

impl Context<'_> {
    pub fn get_map(&self) -> WorldMap {
        self.executor.map
    }

    /// Returns the shard, and so the zone, that holds this object.
    pub fn get_shard(&self) -> ShardId {
        self.shard.id
    }

    /// Places this object on the map, which wraps at its edges. If `position` is in another zone,
    /// the object migrates there when the handler returns.
    pub fn set_position(&mut self, position: Position) -> Result<()> {
        self.stage_migration(self.get_map().find_shard(position))?;
        self.write_row(POSITION_KEY, &self.get_map().wrap_position(position));
        Ok(())
    }

    /// Returns the position of this object, or of another one in its zone.
    pub fn get_position(&self, object: ObjectId) -> Option<Position> {
        match object == self.id {
            true => self.decode_row(POSITION_KEY).ok()?,
            false => self.shard.table.indexes.positions.get(&object).copied(),
        }
    }

    /// Migrates this object to `shard` when the handler returns. An object with a position keeps
    /// its offset within the zone.
    pub fn migrate_to(&mut self, shard: ShardId) -> Result<()> {
        if shard.to_index() >= self.executor.owners.len() {
            return Err(Error::new(Error::NOT_FOUND, format!("shard {shard} does not exist")));
        }
        self.stage_migration(shard)?;
        if let Some(Position { x, y }) = self.get_position(self.id) {
            let origin = self.get_map().get_zone_origin(shard);
            // The margin keeps rounding from carrying the sum over the border.
            let get_offset = |value: f32| (value % ZONE_SIZE).min(ZONE_SIZE - 1.0);
            let position = Position { x: origin.x + get_offset(x), y: origin.y + get_offset(y) };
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
            self.check_capacity()?;
        }
        self.executor.staging.migration_target = target;
        Ok(())
    }
}
