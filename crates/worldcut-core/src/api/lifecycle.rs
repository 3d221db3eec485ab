//! The creation and destruction of objects.

use serde::Serialize;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::quarantine::HandlerId;
use worldcut_protocol::rows::{Holding, Meta, RowKey, tag};

use super::{Context, Error, Message, Origin, Progress, Result, ZONE_KIND};
use crate::world::Value;

/// The outbox event for a failure of the first message of [`Context::create_object`].
#[derive(Debug, Serialize)]
pub struct FirstMessageFailed {
    /// The new object, which exists without the effects of that message.
    pub object: ObjectId,
    /// Its kind.
    pub kind: String,
    /// The object whose handler created it.
    pub creator: ObjectId,
    /// Why the message failed.
    pub error: Error,
}

impl Context<'_> {
    /// Creates an object in this zone, and runs `initialize` on it as part of this handler. The
    /// object never exists without the effects of `initialize`, whose sender is this object.
    ///
    /// If `initialize` fails, there is no object and no effect, and this returns its error.
    pub fn create_object_with(
        &mut self,
        kind: &'static str,
        initialize: impl FnOnce(&mut Context) -> Result<()>,
    ) -> Result<ObjectId> {
        self.check_capacity(self.shard.id)?;
        let id = self.allocate_object_id(kind)?;
        self.run_initializer(id, kind, initialize).map(|()| id)
    }

    /// Creates an empty object in this zone, and sends it `first`. Prefer
    /// [`Self::create_object_with`], whose failure this handler sees.
    ///
    /// Fails if the handler of `first` is quarantined, unless that would interrupt work which is under
    /// way. If `first` later fails with `quarantined` or `overloaded`, it is delivered again. Any other
    /// failure publishes [`FirstMessageFailed`].
    pub fn create_object<M: Message>(&mut self, kind: &'static str, first: M) -> Result<ObjectId> {
        self.check_capacity(self.shard.id)?;
        // A handler may ignore the error, so the steps that can fail come before the creation.
        let id = self.allocate_object_id(kind)?;
        // Other work, such as a continuation, would be lost with this error. Its message waits instead.
        let staging = &self.executor.staging;
        if staging.is_new_work
            || self.origin != Origin::Discard && staging.progress < Progress::CallerChanged
        {
            self.executor.check_quarantine(HandlerId { object: id, tag: M::TAG })?;
        }
        self.send(id, first, &[])?;
        self.stage_object(id, kind);
        let row = Value::encode(&(self.id, M::TAG), &mut self.executor.scratch);
        self.executor.staging.new_objects.push((id, RowKey::FIRST_MESSAGE, row));
        Ok(id)
    }

    /// Destroys this object when the handler returns. Fails if it holds assets or awaits a reply.
    pub fn destroy_object(&mut self) -> Result<()> {
        self.check_destructible()?;
        self.executor.staging.is_destroyed = true;
        Ok(())
    }

    pub(crate) fn check_destructible(&self) -> Result<()> {
        let cause = if self.get_kind() == ZONE_KIND {
            "is a zone"
        } else if self.executor.staging.initialized_object.is_some() {
            "is being created"
        } else if self.holds_assets() {
            "holds assets"
        } else if self.read_next_row(tag::CALL, None).is_some() {
            "has an unanswered call"
        } else if self.read_next_row(tag::SPACE_MEMBER, None).is_some() {
            "is a space with members"
        } else if self.is_cell() {
            "is a cell of a continent"
        } else {
            return Ok(());
        };
        let message = format!("object {} {cause}, so it cannot be destroyed", self.id);
        Err(Error::new(Error::FORBIDDEN, message))
    }

    pub(super) fn allocate_object_id(&mut self, kind: &str) -> Result<ObjectId> {
        if kind == ZONE_KIND {
            return Err(Error::new(Error::FORBIDDEN, format!("the kind {kind} is the engine's")));
        }
        // Counter 0 is the zone object's.
        let id = self.pack_id(self.executor.staging.counters.objects + 1)?;
        self.executor.staging.counters.objects += 1;
        Ok(ObjectId(id))
    }

    /// Stages an empty object.
    pub(super) fn stage_object(&mut self, id: ObjectId, kind: &str) {
        let rows = self.encode_first_rows(kind).map(|(key, row)| (id, key, row));
        self.executor.staging.new_objects.extend(rows);
        self.executor.staging.mints.push((Holding::Object(id), 0));
    }

    /// Returns the rows of an empty object of `kind` in this object's zone.
    pub(crate) fn encode_first_rows(
        &mut self,
        kind: &str,
    ) -> impl Iterator<Item = (RowKey, Value)> + use<> {
        let offloaded_zone = Some(self.get_shard()).filter(|zone| *zone != self.shard.id);
        let scratch = &mut self.executor.scratch;
        let meta = (RowKey::META, Value::encode(&Meta { kind, migration_count: 0 }, scratch));
        let zone =
            offloaded_zone.map(|zone| (RowKey::OFFLOADED_ZONE, Value::encode(&zone, scratch)));
        [meta].into_iter().chain(zone)
    }
}
