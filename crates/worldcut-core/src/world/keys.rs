//! Finds or creates the object of a keyed request (`journal/decisions/keyed-objects.md`).
//!
//! A key hashes to one shard, which creates the object and is therefore its home. The home keeps the
//! [`RowKey::OBJECT_KEY`] row as part of the directory entry until it learns of the destruction.

use worldcut_protocol::codec;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::quarantine::HandlerId;
use worldcut_protocol::rows::{Body, Envelope, KeyRow, RowKey};

use super::watched_task::WatchedTask;
use super::{Dispatcher, Invocation, Shard};
use crate::api::{Error, Result};

impl Shard {
    /// Returns the object with `key`, which must hash to this shard.
    pub(crate) fn find_keyed_object(&self, key: KeyRow) -> Option<ObjectId> {
        let first = (codec::encode(&key).into_boxed_slice(), ObjectId(0));
        let (row, id) = self.table.indexes.keys.range(&first..).next()?;
        (*row == first.0).then_some(*id)
    }
}

impl Dispatcher<'_> {
    /// Passes a [`Body::KeyedRequest`] on to the object that has its key.
    pub(super) fn resolve_key(&mut self, envelope: Envelope) {
        let Body::KeyedRequest { key, creates_object, .. } = envelope.body else { unreachable!() };
        if let Some(to) = self.shard.find_keyed_object(key) {
            // The inbox then schedules it by its object, which may also have to load first.
            return self.send_envelope(&Envelope {
                to,
                forwarded_migration_count: None,
                ..envelope
            });
        }
        let result = if creates_object {
            self.watch_task(|dispatcher| dispatcher.create_keyed_object(key, &envelope))
        } else {
            let KeyRow { kind, key } = key;
            Err(Error::new(Error::NOT_FOUND, format!("no {kind} has the key {key:?}")))
        };
        if let Err(error) = result {
            self.return_message(&envelope, &error);
        }
    }

    /// Creates the object, and runs its initializer and the request as one handler. No other message
    /// and no cut comes between these steps, so an object whose handler fails was never seen.
    fn create_keyed_object(&mut self, key: KeyRow, envelope: &Envelope) -> Result<()> {
        let (game, zone) = (self.game, ObjectId::from_zone(self.shard.id));
        let initialize = game.get_key_initializer(key.kind)?;
        let object = Some(HandlerId::compute_key_object(key));
        self.executor.watched_task = Some(WatchedTask { owner: None, object });
        let id = self.run_handler(zone, |context| context.stage_keyed_object(key))?;
        let slot = self.shard.table.find_object(id).expect("it has just been created");
        let (invocation, message) =
            Invocation::from_request(slot, envelope).expect("it is a request");
        let has_committed = self.answer_request(invocation, Some(envelope), |context| {
            context.call_game(message.tag, |context| {
                // The declaration of a hot handler does not apply to the initializer.
                context.executor.staging.is_hot_only = false;
                initialize(context)
            })?;
            game.run_handler(context, message)
        });
        if !has_committed {
            self.remove_destroyed_object(id);
        }
        Ok(())
    }

    /// Frees the key of `id`, which was destroyed in another shard.
    pub(super) fn remove_key_entry(&mut self, id: ObjectId) {
        if self.shard.table.get_row(id, RowKey::OBJECT_KEY).is_some() {
            self.shard.table.write_row(id, RowKey::OBJECT_KEY, None);
        }
    }
}
