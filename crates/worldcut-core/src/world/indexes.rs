//! Lookup structures derived from a shard's rows. Loading and undo rebuild them as a side effect.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use worldcut_protocol::codec;
use worldcut_protocol::ids::{ObjectId, ShardId, Tick};
use worldcut_protocol::quarantine::HandlerId;
use worldcut_protocol::rows::{RowKey, tag};
use worldcut_protocol::split::Split;

use super::Value;
use super::arrivals::decode_arrival;
use super::feeds::ChangedRows;
use super::job_index::JobIndex;
use super::object::get_row_bytes;
use super::positions::Positions;
use super::session::ConnectionRow;
use super::spaces::Spaces;
use super::suspension::SuspendedMessage;

/// The most timers of one handler that a tick makes due again after a release.
const MAX_RESUMED_TIMER_COUNT: usize = 4_096;

/// A timer's due tick, object and id.
pub(super) type TimerEntry = (Tick, ObjectId, u64);

#[derive(Default)]
pub(crate) struct Indexes {
    pub object_count: usize,
    /// The size of the outbox.
    pub event_bytes: usize,
    pub jobs: JobIndex,
    /// Each timer that is not in `suspended_timers`.
    pub timers: BTreeSet<TimerEntry>,
    /// The timers that have failed because of a quarantine, by the handler whose release they await.
    pub suspended_timers: BTreeMap<HandlerId, BTreeSet<TimerEntry>>,
    /// The tick at which each tombstone expires, and its object.
    pub tombstones: BTreeSet<(Tick, ObjectId)>,
    pub suspended_messages: BTreeSet<SuspendedMessage>,
    pub positions: Positions,
    pub spaces: Spaces,
    /// The [`RowKey::OBJECT_KEY`] rows. An undo or a load can briefly give two objects one key.
    pub keys: BTreeSet<(Box<[u8]>, ObjectId)>,
    /// The zone of each object that is in another zone than this shard's own.
    pub offloaded_objects: IndexMap<ObjectId, ShardId, FixedState>,
    /// The last tick that each object which has just migrated had before.
    pub arrivals: IndexMap<ObjectId, Tick, FixedState>,
    /// The last tick of the tick handler of each such object, until it has caught up.
    pub handled_ticks: IndexMap<ObjectId, Tick, FixedState>,
    /// The zones of the world that are split.
    pub splits: BTreeMap<ShardId, Split>,
    /// Connections that have not been closed. Those of an earlier generation are stale.
    pub connections: IndexMap<ObjectId, ConnectionRow, FixedState>,
    pub changed_rows: ChangedRows,
}

impl Indexes {
    /// Sets aside the jobs in `quarantined`, and returns released jobs and timers to their queues.
    pub(super) fn apply_quarantines(&mut self, quarantined: &BTreeSet<HandlerId>) {
        self.jobs.apply_quarantines(quarantined);
        self.suspended_timers.retain(|handler, timers| {
            if !handler.is_quarantined(quarantined) {
                let released = std::iter::from_fn(|| timers.pop_first());
                self.timers.extend(released.take(MAX_RESUMED_TIMER_COUNT));
            }
            !timers.is_empty()
        });
    }

    /// Accounts for a row that changes from `before` to `after`.
    #[inline]
    pub(super) fn update(
        &mut self,
        id: ObjectId,
        key: RowKey,
        before: Option<&Value>,
        after: Option<&Value>,
    ) {
        self.changed_rows.record_write(id, key);
        let get_due = |row: &Value| codec::decode_next::<Tick>(&mut &row[..]).ok();
        match key.tag {
            tag::META => {
                self.object_count += usize::from(after.is_some());
                self.object_count -= usize::from(before.is_some());
                self.spaces.update_existence(id, after.is_some());
            }
            tag::EVENT => {
                self.event_bytes += get_row_bytes(after.map(|row| &**row));
                self.event_bytes -= get_row_bytes(before.map(|row| &**row));
            }
            tag::JOB => self.jobs.update_row(key.key, after.map(|row| &**row)),
            tag::TIMER => {
                if let Some(timer) = before.and_then(get_due).map(|due| (due, id, key.key))
                    && !self.timers.remove(&timer)
                {
                    self.suspended_timers.values_mut().for_each(|it| _ = it.remove(&timer));
                }
                self.timers.extend(after.and_then(get_due).map(|due| (due, id, key.key)));
            }
            tag::SUSPENDED => {
                let entry = SuspendedMessage::from_row(id, key);
                self.suspended_messages.remove(&entry);
                self.suspended_messages.extend(after.map(|_| entry));
            }
            tag::SPACE => self.spaces.update_row(id, key, after.map(|row| &**row)),
            tag::CONTINENT if key == RowKey::CELL => {
                self.spaces.update_cell(id, after.map(|row| &**row));
            }
            tag::OBJECT_KEY => {
                before.inspect(|row| _ = self.keys.remove(&(row[..].into(), id)));
                self.keys.extend(after.map(|row| (row[..].into(), id)));
            }
            tag::SPLIT => {
                let split = after.and_then(|row| codec::decode::<Split>(row).ok());
                self.splits.remove(&ShardId(key.key as u16));
                let divided = split.filter(|split| !split.is_whole());
                self.splits.extend(divided.map(|split| (split.zone, split)));
            }
            tag::POSITION if key == RowKey::OFFLOADED_ZONE => {
                set_entry(
                    &mut self.offloaded_objects,
                    id,
                    after.and_then(|row| codec::decode(row).ok()),
                );
            }
            tag::LEGACY if key == RowKey::ARRIVAL => {
                set_entry(&mut self.arrivals, id, after.map(|row| decode_arrival(row).tick));
            }
            tag::LEGACY if key == RowKey::HANDLED_TICK => {
                let tick = after.and_then(|row| codec::decode(row).ok());
                set_entry(&mut self.handled_ticks, id, tick);
            }
            tag::LEGACY if key == RowKey::TOMBSTONE => {
                if let Some(due) = before.and_then(get_due) {
                    self.tombstones.remove(&(due, id));
                }
                self.tombstones.extend(after.and_then(get_due).map(|due| (due, id)));
            }
            tag::SESSIONS if key == RowKey::CONNECTION => {
                let row = after.and_then(|row| codec::decode::<ConnectionRow>(row).ok());
                set_entry(&mut self.connections, id, row.filter(|row| row.is_open));
            }
            _ => {}
        }
    }
}

fn set_entry<V>(map: &mut IndexMap<ObjectId, V, FixedState>, id: ObjectId, value: Option<V>) {
    match value {
        Some(value) => map.insert(id, value),
        None => map.swap_remove(&id),
    };
}
