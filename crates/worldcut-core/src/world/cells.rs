//! A shard's part in zone splitting: it stores every split, migrates the objects that are outside
//! its cells, and measures those cells for the leader. See [`worldcut_protocol::split`].
//! The members of a continent that are outside its cell migrate at the same pace.

use worldcut_protocol::codec::{self, Slice};
use worldcut_protocol::ids::{ObjectId, ShardId, Tick};
use worldcut_protocol::rows::{Body, RowKey, tag};
use worldcut_protocol::split::{ANNOUNCEMENT_TICKS, CellLoad, Line, Split, SplitOrder};
use worldcut_protocol::topology::{Position, WorldMap};

use super::dispatch::Dispatcher;
use super::{Invocation, LoadPriority, Shard, Value};
use crate::api::{Origin, Sender};

/// The ticks between two searches for objects that are outside their cells.
const SEARCH_PERIOD_TICKS: Tick = 10;

/// In one tick a shard migrates at most this many objects, or stops once it has passed this many
/// bytes. That is well under a millisecond on each side.
const TICK_MIGRATION_COUNT: usize = 32;
const TICK_MIGRATION_BYTES: usize = 256 << 10;
/// An overloaded shard skips ticks, and its next one migrates for up to this many in all.
const MAX_PACED_TICK_COUNT: u64 = 16;

/// The number of positions from which a cell's median is estimated.
const SAMPLE_COUNT: usize = 128;

fn get_split_key(zone: ShardId) -> RowKey {
    RowKey::new(tag::SPLIT, zone.0.into())
}

impl Shard {
    /// Returns the zone that an object of this shard is in.
    pub(crate) fn get_zone(&self, object: ObjectId) -> ShardId {
        self.table.indexes.offloaded_objects.get(&object).copied().unwrap_or(self.id)
    }

    /// Returns this shard's copy of the split of `zone`, unless that zone was never split.
    pub(crate) fn read_split(&self, zone: ShardId) -> Option<Split> {
        let row = self.table.get_row(ObjectId::from_zone(self.id), get_split_key(zone))?;
        Some(codec::decode(row).expect("only the engine writes split rows"))
    }

    /// Lists the splits in which this shard has a cell.
    pub(crate) fn list_own_splits(&self) -> impl Iterator<Item = &Split> {
        self.table.indexes.splits.values().filter(|split| split.involves_shard(self.id))
    }

    /// Returns whether this shard holds all of its own zone, and no part of another.
    #[inline]
    pub(crate) fn is_unsplit_zone(&self) -> bool {
        self.list_own_splits().next().is_none() && self.table.indexes.offloaded_objects.is_empty()
    }

    /// Returns whether this shard gets every mirror that `object` can see from `position`.
    pub(crate) fn covers_object(
        &self,
        map: WorldMap,
        object: ObjectId,
        position: Position,
    ) -> bool {
        let zone = self.get_zone(object);
        match self.table.indexes.splits.get(&zone) {
            Some(split) => split.covers_position(map, self.id, position),
            None => zone == self.id,
        }
    }

    /// Measures this shard's cell of its own zone, and its cells of other zones.
    pub(crate) fn measure_cells(&self, map: WorldMap, tick: Tick) -> Vec<CellLoad> {
        let own = self.read_split(self.id).unwrap_or_else(|| Split::new(self.id));
        let secondary = self.list_own_splits().filter(|split| split.zone != self.id);
        let splits = std::iter::once(&own).chain(secondary);
        splits.map(|split| self.measure_cell(map, tick, split)).collect()
    }

    fn measure_cell(&self, map: WorldMap, tick: Tick, split: &Split) -> CellLoad {
        let positions = || self.list_movable().filter(|(id, _)| self.get_zone(*id) == split.zone);
        // An unsplit zone needs no filter, so its sample skips buckets instead of visiting objects.
        let (is_unsplit_zone, index) = (self.is_unsplit_zone(), &self.table.indexes.positions);
        let is_unfiltered =
            is_unsplit_zone && self.table.get_position(ObjectId::from_zone(self.id)).is_none();
        let object_count = if is_unfiltered { index.get_count() } else { positions().count() };
        let area = split.layout.find_area(map.get_zone_area(split.zone), self.id);
        let step = object_count.div_ceil(SAMPLE_COUNT).max(1);
        let sample = match is_unfiltered {
            true => Vec::from_iter(index.grid.sample_positions(step)),
            false => Vec::from_iter(positions().step_by(step)),
        };
        let sample = sample
            .into_iter()
            .filter_map(|(_, position)| Some(map.clamp_position(position, area?)));
        // By then no shard still sends objects to where the previous layout would put them.
        let is_drained = split.previous.is_some()
            && tick >= split.start_tick + ANNOUNCEMENT_TICKS
            && positions().all(|(_, at)| split.is_near_cell(map, &split.layout, self.id, at));
        CellLoad {
            zone: split.zone,
            shard: self.id,
            version: split.version,
            object_count: object_count as u32,
            median: Line::from_positions(&Vec::from_iter(sample)),
            is_drained,
        }
    }

    /// Lists the objects that have a position and can migrate.
    fn list_movable(&self) -> impl Iterator<Item = (ObjectId, Position)> {
        let positions = self.table.indexes.positions.list_positions();
        positions.filter(|(id, _)| *id != ObjectId::from_zone(self.id))
    }

    /// Returns the shard that should hold `object`, if that is not this one.
    fn find_new_holder(&self, map: WorldMap, tick: Tick, object: ObjectId) -> Option<ShardId> {
        let (indexes, zone) = (&self.table.indexes, self.get_zone(object));
        if let Some(space) = indexes.spaces.get_space(object) {
            let position = indexes.spaces.get_map(space)?.get_point(object)?.position;
            return indexes
                .spaces
                .get_cell(space)?
                .row
                .layout
                .find_new_holder(self.id, position, tick);
        }
        let (Some(split), Some(position)) =
            (indexes.splits.get(&zone), self.table.get_position(object))
        else {
            return (zone != self.id).then_some(zone);
        };
        let is_near = |layout| split.is_near_cell(map, layout, self.id, position);
        let stays = match &split.previous {
            // A shard whose tick is ahead may have started already.
            Some(_) if tick < split.start_tick => split.covers_position(map, self.id, position),
            // A new border has no hysteresis at first, or it would not halve a dense crowd.
            Some(previous) if split.find_holder(map, previous, position) == self.id => false,
            _ => is_near(&split.layout),
        };
        let holder = split.find_holder(map, split.get_layout(tick), position);
        (!stays && holder != self.id).then_some(holder)
    }
}

impl Dispatcher<'_> {
    /// Changes the split of this shard's own zone if `order` applies, and tells every other shard.
    pub(crate) fn apply_split_order(&mut self, order: &SplitOrder) {
        let (zone, executor) = (self.shard.id, &*self.executor);
        let split = self.shard.read_split(zone).unwrap_or_else(|| Split::new(zone));
        let Some(split) = split.apply_order(order, executor.epoch, executor.tick) else { return };
        let row = codec::encode(&split);
        self.store_split(&row);
        for shard in self.executor.map.list_shards().filter(|shard| *shard != zone) {
            self.send_body(shard, ObjectId::from_zone(shard), Body::Split { row: Slice(&row) });
        }
    }

    /// Stores an encoded split, unless a newer one has overtaken it. The row of a merged zone stays
    /// for that comparison.
    pub(super) fn store_split(&mut self, row: &[u8]) {
        let split: Split = codec::decode(row).expect("only the engine writes split rows");
        if self.shard.read_split(split.zone).is_none_or(|known| known.version < split.version) {
            let (object, key) = (ObjectId::from_zone(self.shard.id), get_split_key(split.zone));
            self.shard.table.write_row(object, key, Some(Value::from(row)));
        }
    }

    /// Migrates one tick's worth of the objects that another shard should hold.
    pub(super) fn migrate_misplaced_objects(&mut self) {
        let (map, tick) = (self.executor.map, self.shard.summary.tick);
        if self.shard.misplaced.is_empty() && self.shard.is_period_due(SEARCH_PERIOD_TICKS, 0) {
            self.shard.misplaced = self.list_misplaced_objects();
        }
        let (mut object_count, mut byte_count, mut loading) = (0, 0, Vec::new());
        let tick_count = (self.shard.skipped_tick_count + 1).min(MAX_PACED_TICK_COUNT) as usize;
        while object_count < tick_count * TICK_MIGRATION_COUNT
            && byte_count < tick_count * TICK_MIGRATION_BYTES
            && loading.len() < tick_count * TICK_MIGRATION_COUNT
            && let Some(object) = self.shard.misplaced.pop()
        {
            object_count += 1;
            let Some(slot) = self.shard.table.find_object(object) else { continue };
            let Some(holder) = self.shard.find_new_holder(map, tick, object) else { continue };
            if !self.shard.residency.request_object(object, LoadPriority::Tick) {
                object_count -= 1;
                loading.push(object);
                continue;
            }
            byte_count += self.shard.table.get_slot(slot).1.get_byte_count();
            let invocation = Invocation::new(slot, Sender::Timer, Origin::Discard);
            // It fails while a server is full or the object is too large. The next search retries.
            _ = self.execute_handler(invocation, |context| {
                let zone = context.get_space().map_or(context.get_shard(), |_| holder);
                context.stage_migration(zone, holder)
            });
        }
        // They come first in the next tick. By the next search they could be evicted again.
        self.shard.misplaced.extend(loading.into_iter().rev());
    }

    fn list_misplaced_objects(&self) -> Vec<ObjectId> {
        let (shard, indexes) = (&*self.shard, &self.shard.table.indexes);
        let is_split = indexes.splits.contains_key(&shard.id);
        let own = is_split.then(|| shard.list_movable()).into_iter().flatten();
        let own = own.map(|(id, _)| id).filter(|id| !indexes.offloaded_objects.contains_key(id));
        let (map, tick) = (self.executor.map, self.executor.tick);
        let continents =
            indexes.spaces.list_cells().filter_map(|(id, _)| indexes.spaces.get_map(id));
        let members = continents.flat_map(|continent| continent.list_points()).map(|(id, _)| id);
        let objects = own.chain(indexes.offloaded_objects.keys().copied()).chain(members);
        objects.filter(|object| shard.find_new_holder(map, tick, *object).is_some()).collect()
    }
}
