//! Migration, and finding an object that has migrated.
//!
//! An object moves as one counted message, so every snapshot has it in exactly one of the source,
//! the in-flight log and the target. Its *home*, the shard of its birth, keeps its location. A
//! message that finds no object goes to the home, which forwards it, parks it while the object is
//! in transit, or returns it if the object no longer exists.

use worldcut_protocol::audit::Tally;
use worldcut_protocol::codec::{self, Slice};
use worldcut_protocol::defect::Defect;
use worldcut_protocol::envelope::list_messages;
use worldcut_protocol::ids::{ObjectId, ShardId};
use worldcut_protocol::rows::{
    AttachedAssets, Body, Envelope, Holding, Location, Meta, RowKey, tag,
};
use worldcut_protocol::transfers::Trace;

use super::arrivals::decode_arrival;
use super::dispatch::Dispatcher;
use super::object::get_row_bytes;
use super::outbox::{MIN_LARGE_MESSAGE_BYTES, encode_batch};
use super::session::pack_results;
use super::{Invocation, Value};
use crate::api::{Error, Origin, Sender};

const HINT_COUNT: usize = 4096;

/// A fixed-size cache of where objects last answered from. A wrong hint costs two more hops.
pub(crate) struct Hints {
    /// A byte of each entry's hash, or 0. Most lookups find no hint, and read only this small table.
    fingerprints: Vec<u8>,
    entries: Vec<(ObjectId, ShardId)>,
}

impl Default for Hints {
    fn default() -> Self {
        let entry = (ObjectId(0), ObjectId(0).get_home());
        Self { fingerprints: vec![0; HINT_COUNT], entries: vec![entry; HINT_COUNT] }
    }
}

impl Hints {
    pub(crate) fn guess_shard(&self, object: ObjectId) -> ShardId {
        let (index, fingerprint) = Self::hash_object(object);
        match self.fingerprints[index] == fingerprint && self.entries[index].0 == object {
            true => self.entries[index].1,
            false => object.get_home(),
        }
    }

    pub(super) fn prefetch_fingerprints(&self) {
        super::prefetch_value(&self.fingerprints[..]);
    }

    pub(crate) fn record_shard(&mut self, object: ObjectId, shard: ShardId) {
        // An object at home needs no entry, and must not evict one.
        if self.guess_shard(object) != shard {
            let (index, fingerprint) = Self::hash_object(object);
            (self.fingerprints[index], self.entries[index]) = (fingerprint, (object, shard));
        }
    }

    /// Returns the index and the fingerprint of the object's entry.
    fn hash_object(object: ObjectId) -> (usize, u8) {
        let hash = object.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((hash >> 32) as usize % HINT_COUNT, (hash >> 56) as u8 | 1)
    }
}

impl Dispatcher<'_> {
    /// Removes an object and sends it to `target`, in one step.
    pub(super) fn migrate_object(&mut self, id: ObjectId, target: ShardId) {
        self.redirect_connection(id, target);
        self.record_departure(id, target);
        self.shard.record_handled_tick(id);
        let key_row = self.shard.table.get_row(id, RowKey::OBJECT_KEY).cloned();
        let mut rows = pack_results(self.take_object_rows(id));
        self.shard.add_arrival_row(&mut rows);
        let meta: Meta = codec::decode(&rows[0].1).expect("only the engine writes meta rows");
        let migration_count = meta.migration_count;
        let new_meta = codec::encode(&Meta { migration_count: migration_count + 1, ..meta });
        let byte_count: usize = rows.iter().map(|(_, row)| get_row_bytes(Some(row))).sum();
        let other_rows = rows[1..].iter().map(|(key, value)| (*key, Slice(value)));
        let rows = [(RowKey::META, Slice(&new_meta))].into_iter().chain(other_rows).collect();
        let (attached, body) = (AttachedAssets::default(), Body::Migration { rows });
        let envelope = Envelope {
            shard: target,
            to: id,
            forwarded_migration_count: None,
            attached,
            body,
            trace: Trace::Absent,
        };
        match byte_count < MIN_LARGE_MESSAGE_BYTES {
            true => self.send_envelope(&envelope),
            false => self.send_large_envelope(&envelope),
        }
        if id.get_home() == self.shard.id {
            self.set_location(id, Some(Location { shard: self.shard.id, migration_count }));
            if key_row.is_some() {
                self.shard.table.write_row(id, RowKey::OBJECT_KEY, key_row);
            }
        }
        self.executor.process.statistics.migration_count +=
            u64::from(!self.executor.owns_shard(target));
    }

    pub(super) fn install_object(&mut self, id: ObjectId, rows: &[(RowKey, Slice)]) {
        let values = rows.iter().map(|(key, bytes)| (*key, Some(Value::from(bytes.0))));
        self.shard.table.write_rows(id, values);
        if let Some(row) = self.shard.table.get_row(id, RowKey::ARRIVAL) {
            self.record_incoming_migration(id, decode_arrival(row).source);
        }
        if self.shard.is_late_arrival(id) {
            self.executor.late_arrivals.push((self.shard.id, id));
        }
        self.check_connection(id);
        if id.get_home() == self.shard.id {
            return self.set_location(id, None);
        }
        let meta: Meta = codec::decode(rows[0].1.0).expect("only the engine writes meta rows");
        let arrival = Body::Arrival { shard: self.shard.id, migration_count: meta.migration_count };
        self.send_body(id.get_home(), id, arrival);
    }

    pub(super) fn remove_destroyed_object(&mut self, id: ObjectId) {
        let slot = self.shard.table.find_object(id).expect("a handler just ran on the object");
        let space = self.shard.table.indexes.spaces.get_space(id);
        if space.is_some() {
            self.execute_engine_step(Invocation::new(slot, Sender::Timer, Origin::Discard), |cx| {
                cx.end_membership();
                Ok(())
            });
        }
        let tombstone = self.encode_tombstone(slot);
        self.send_last_frames(id);
        self.announce_destruction(id);
        self.take_object_rows(id);
        self.executor.destructions.add_object(id, self.executor.epoch);
        self.report_destruction(id, space);
        self.shard.ledger_changes.record_destruction(Holding::Object(id), 0);
        if id.get_home() != self.shard.id {
            let body = tombstone.as_ref().map(|row| Body::SessionTombstone { row: Slice(row) });
            self.send_body(id.get_home(), id, body.unwrap_or(Body::Tombstone));
        } else if let Some(tombstone) = tombstone {
            self.shard.store_tombstone(id, &tombstone);
        }
    }

    /// Applies a report at the home. Reports can be reordered, so the highest count wins, and none
    /// counts once the object has come home or been destroyed.
    pub(super) fn record_arrival(&mut self, id: ObjectId, shard: ShardId, migration_count: u64) {
        if self.get_location(id).is_some_and(|known| migration_count > known.migration_count) {
            self.set_location(id, Some(Location { shard, migration_count }));
        }
    }

    /// Updates the home's entry, and sends the parked messages on their way again.
    pub(super) fn set_location(&mut self, id: ObjectId, location: Option<Location>) {
        let row = location.map(|location| Value::encode(&location, &mut self.executor.scratch));
        self.shard.table.write_row(id, RowKey::LOCATION, row);
        let Some(object) = self.shard.table.get_object(id) else { return };
        let rows = object.list_rows(RowKey::new(tag::PARKED, 0));
        let parked = rows.take_while(|(key, _)| key.tag == tag::PARKED);
        let parked: Vec<_> = parked.map(|(key, message)| (key, message.clone())).collect();
        self.shard.table.write_rows(id, parked.iter().rev().map(|(key, _)| (*key, None)));
        for (_, message) in &parked {
            self.send_message(self.shard.id, message);
        }
    }

    /// Routes a message whose object is not in this shard.
    pub(super) fn forward_message(&mut self, envelope: Envelope) {
        let home = envelope.to.get_home();
        if home != self.shard.id {
            return self.send_envelope(&Envelope { shard: home, ..envelope });
        }
        let Some(Location { shard, migration_count }) = self.get_location(envelope.to) else {
            if matches!(envelope.body, Body::KeyedRequest { .. }) {
                // The object was destroyed after the lookup, so its key is free again.
                return self.resolve_key(envelope);
            }
            let message = format!("object {} does not exist", envelope.to);
            return self.return_message(&envelope, &Error::new(Error::NOT_FOUND, message));
        };
        // A bounce under the current count proves that the object has left that shard, so another
        // report will come. An older count proves nothing: the object may have gone back there.
        let has_bounced = envelope.forwarded_migration_count == Some(migration_count)
            || envelope.forwarded_migration_count.is_some()
                && self.executor.process.defects.contains(Defect::ParkStaleBounce);
        if shard == home || has_bounced {
            let key = self.shard.summary.counters.generate_internal_id(home);
            let row = Value::encode(
                &Envelope { forwarded_migration_count: None, ..envelope },
                &mut self.executor.scratch,
            );
            self.shard.table.write_row(envelope.to, RowKey::new(tag::PARKED, key), Some(row));
        } else {
            self.send_envelope(&Envelope {
                shard,
                forwarded_migration_count: Some(migration_count),
                ..envelope
            });
        }
    }

    /// Returns the shard at which to look for an object that is not in this one, or `None` if it
    /// does not exist and no rollback can bring it back.
    pub(super) fn suggest_shard(&self, id: ObjectId) -> Option<ShardId> {
        match id.get_home() == self.shard.id {
            true if self.executor.destructions.contains(id) => Some(self.shard.id),
            true => self.get_location(id).map(|location| location.shard),
            false => Some(id.get_home()),
        }
    }

    /// Disposes of a message to an object that does not exist. The zone object answers a request
    /// with `error`, and keeps the assets of a reply or a credit as unclaimed.
    pub(super) fn return_message(&mut self, envelope: &Envelope, error: &Error) {
        let slot = self.shard.table.find_object(ObjectId::from_zone(self.shard.id));
        let slot = slot.expect("a zone object is never destroyed or migrated");
        match Invocation::from_request(slot, envelope) {
            Some((invocation, _)) => self.refuse_request(invocation, Some(envelope), error),
            None => self.pay_in_attached_assets(slot, envelope),
        }
    }

    fn get_location(&self, id: ObjectId) -> Option<Location> {
        let row = self.shard.table.get_row(id, RowKey::LOCATION)?;
        Some(codec::decode(row).expect("only the engine writes location rows"))
    }

    /// Removes and returns the rows of an object that is here, and so has no directory entry.
    fn take_object_rows(&mut self, id: ObjectId) -> Vec<(RowKey, Value)> {
        self.end_feeds(id);
        self.shard.residency.assert_resident(id);
        let object = self.shard.table.get_object(id).expect("a handler just ran on the object");
        let mut rows = Vec::from_iter(object.copy_rows());
        rows.sort_by_key(|(key, _)| *key);
        self.shard.table.write_rows(id, rows.iter().rev().map(|(key, _)| (*key, None)));
        rows
    }

    pub(super) fn send_body(&mut self, shard: ShardId, to: ObjectId, body: Body) {
        self.send_envelope(&Envelope {
            shard,
            to,
            forwarded_migration_count: None,
            attached: AttachedAssets::default(),
            body,
            trace: Trace::Absent,
        });
    }

    pub(super) fn send_envelope(&mut self, envelope: &Envelope) {
        let mut buffer = std::mem::take(&mut self.executor.scratch);
        buffer.clear();
        codec::encode_into(envelope, &mut buffer);
        self.send_message(envelope.shard, &buffer);
        self.executor.scratch = buffer;
    }

    /// Like [`Self::send_envelope`], but encodes `envelope` directly into a batch of its own.
    fn send_large_envelope(&mut self, envelope: &Envelope) {
        let batch = encode_batch(envelope);
        let message = list_messages(&batch).next().expect("the batch has one message");
        self.shard.summary.outstanding += Tally::from_bytes(message);
        let owner = self.executor.route_message(envelope.shard);
        self.executor.outbox.push_batch(owner, batch);
    }
}
