//! Keeps an object that has just migrated out of the ticks that it has already had.
//!
//! Shards run one tick at different moments. A migration therefore carries the last tick of its
//! source, and the target's tick handlers and systems skip the object up to that tick. A move into or
//! out of a space of the same shard counts as a migration, since each space has a task of its own.

use serde::{Deserialize, Serialize};
use worldcut_protocol::codec;
use worldcut_protocol::ids::{ObjectId, ShardId, Tick};
use worldcut_protocol::rows::RowKey;

use super::dispatch::Dispatcher;
use super::{MAX_MISSED_TICKS, Shard, Value};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Arrival {
    pub source: ShardId,
    /// The last tick that has seen the object.
    pub tick: Tick,
}

impl Shard {
    /// Adds the [`Arrival`] to the sorted `rows` of an object that leaves this shard.
    pub(super) fn add_arrival_row(&self, rows: &mut Vec<(RowKey, Value)>) {
        let mut arrival = Arrival { source: self.id, tick: self.summary.tick };
        let index = rows.partition_point(|(key, _)| *key < RowKey::ARRIVAL);
        if rows.get(index).is_some_and(|(key, _)| *key == RowKey::ARRIVAL) {
            arrival.tick = arrival.tick.max(decode_arrival(&rows.remove(index).1).tick);
        }
        rows.insert(index, (RowKey::ARRIVAL, Value::encode(&arrival, &mut Vec::new())));
    }

    /// Records that `id` has entered or left a space without leaving this shard.
    pub(super) fn record_local_arrival(&mut self, id: ObjectId) {
        self.record_handled_tick(id);
        let arrival = Arrival { source: self.id, tick: self.get_latest_tick(id) };
        self.table.write_row(id, RowKey::ARRIVAL, Some(Value::encode(&arrival, &mut Vec::new())));
    }

    /// Returns whether `id` has had this shard's current tick in another shard.
    #[inline]
    pub(super) fn has_had_tick(&self, id: ObjectId) -> bool {
        self.table.indexes.arrivals.get(&id).is_some_and(|tick| *tick >= self.summary.tick)
    }

    /// Returns this shard's tick, or the later one at which `id` has left another shard.
    #[inline]
    pub(super) fn get_latest_tick(&self, id: ObjectId) -> Tick {
        self.table.indexes.arrivals.get(&id).copied().unwrap_or(0).max(self.summary.tick)
    }

    /// Removes the rows that no longer hide their objects.
    pub(super) fn remove_past_arrivals(&mut self) {
        let arrivals = self.table.indexes.arrivals.iter();
        let past = arrivals.filter(|(id, tick)| **tick < self.get_next_system_tick(**id));
        for id in Vec::from_iter(past.map(|(id, _)| *id)) {
            self.table.write_row(id, RowKey::ARRIVAL, None);
        }
    }

    /// Returns the earliest tick for which a system may yet see `id`. Its space can be behind the shard.
    fn get_next_system_tick(&self, id: ObjectId) -> Tick {
        let spaces = &self.table.indexes.spaces;
        let Some(space) = spaces.get_space(id) else { return self.summary.tick };
        let local_object = spaces.get_cell(space).map_or(space, |cell| cell.object);
        match self.table.find_object(local_object) {
            Some(_) => self.get_object_tick(local_object).min(self.summary.tick),
            // It is in transit, and will make up for the ticks that it has missed.
            None => self.summary.tick.saturating_sub(MAX_MISSED_TICKS),
        }
    }
}

pub(super) fn decode_arrival(row: &[u8]) -> Arrival {
    codec::decode(row).expect("only the engine writes arrival rows")
}

impl Dispatcher<'_> {
    /// Returns whether the running system must treat `id` as absent: it is on another map than the
    /// system, has had this tick on another one, or has arrived with a tick handler that is behind.
    #[inline]
    pub(crate) fn is_hidden_from_system(&self, id: ObjectId) -> bool {
        let (space, object) = self.executor.system_space.unzip();
        let (shard, indexes) = (&*self.shard, &self.shard.table.indexes);
        let is_out_of_step = |arrival_tick: &Tick| {
            let tick = self.executor.get_system_tick(shard);
            *arrival_tick >= tick || shard.get_object_tick(id) < tick
        };
        self.executor.is_in_tick_function
            && Some(id) != object
            && (indexes.arrivals.get(&id).is_some_and(is_out_of_step)
                || indexes.spaces.get_space(id) != space)
    }
}
