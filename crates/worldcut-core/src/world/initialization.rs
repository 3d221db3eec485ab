//! Runs the initializer of a new object, either inside its creator's handler or as its first message.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use worldcut_protocol::codec;
use worldcut_protocol::columns::Column;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::rows::{Body, Envelope, Holding, RowKey, Typed};

use super::dispatch::check_object_limits;
use super::object::encode_word;
use super::staging::Staging;
use super::{Dispatcher, Invocation, Object};
use crate::api::{Context, Error, FirstMessageFailed, Origin, Result, Sender};

impl Context<'_> {
    /// Runs `initialize` on the new object `id` with a staging buffer of its own, which is added to
    /// this handler's only if `initialize` succeeds.
    pub(crate) fn run_initializer(
        &mut self,
        id: ObjectId,
        kind: &'static str,
        initialize: impl FnOnce(&mut Context) -> Result<()>,
    ) -> Result<()> {
        let mut inner = self.executor.staging.start_nested();
        inner.initialized_object = Some((kind, self.get_shard()));
        self.encode_first_rows(kind).for_each(|(key, row)| inner.rows.write_row(key, row));
        let outer = std::mem::replace(&mut self.executor.staging, inner);
        let mut context = Context {
            game: self.game,
            shard: self.shard,
            executor: self.executor,
            object: &Object::new(0),
            id,
            sender: Sender::Object(self.id),
            origin: Origin::Discard,
        };
        // The game may catch a panic itself, and must then continue with its own buffer.
        let result = catch_unwind(AssertUnwindSafe(|| {
            initialize(&mut context)?;
            context.return_attached()?;
            check_object_limits(&context)
        }));
        let mut inner = std::mem::replace(&mut self.executor.staging, outer);
        self.executor.staging.finish_nested(&mut inner);
        result.unwrap_or_else(|panic| resume_unwind(panic))?;
        self.executor.staging.add_new_object(id, inner);
        Ok(())
    }
}

impl Staging {
    /// Adds the effects of the initializer of `id`.
    fn add_new_object(&mut self, id: ObjectId, mut inner: Self) {
        let words = Column::ALL.map(|column| {
            Some((column.get_key(), encode_word(column, inner.rows.get_written_word(column)?)?))
        });
        let rows = inner.rows.drain().filter_map(|(key, row)| Some((key, row?)));
        let rows = rows.chain(words.into_iter().flatten());
        self.new_objects.extend(rows.map(|(key, row)| (id, key, row)));
        self.new_objects.append(&mut inner.new_objects);
        self.new_object_targets.extend(inner.migration_target.map(|target| (id, target)));
        self.new_object_targets.append(&mut inner.new_object_targets);
        let offset = self.message_bytes.len();
        self.message_bytes.append(&mut inner.message_bytes);
        self.message_ends.extend(inner.message_ends.iter().map(|&(to, end)| (to, offset + end)));
        self.events.append(&mut inner.events);
        self.counter_increments.append(&mut inner.counter_increments);
        self.topic_messages.append(&mut inner.topic_messages);
        self.transfers.append(&inner.transfers);
        self.mints.push((Holding::Object(id), 0));
        self.mints.append(&mut inner.mints);
        self.destructions.append(&mut inner.destructions);
        self.outbox_rows.append(&mut inner.outbox_rows);
        self.event_bytes = inner.event_bytes;
        (self.job_count, self.job_bytes) = (inner.job_count, inner.job_bytes);
    }
}

impl Dispatcher<'_> {
    /// Returns the sender and the contents of `envelope`, if the object at `slot` awaits that as the
    /// first message of [`Context::create_object`].
    #[inline]
    pub(super) fn match_first_message<'a>(
        &self,
        slot: usize,
        envelope: &Envelope<'a>,
    ) -> Option<(ObjectId, Typed<'a>)> {
        let Body::Request { from, call: None, message } = envelope.body else { return None };
        let row = self.shard.table.get_slot(slot).1.get_row(RowKey::FIRST_MESSAGE)?;
        let is_first =
            envelope.attached.is_empty() && codec::decode(row) == Ok((from, message.tag));
        is_first.then_some((from, message))
    }

    /// Runs the handler of a first message. Its creator has committed, and awaits no reply.
    pub(super) fn deliver_first_message(
        &mut self,
        slot: usize,
        envelope: &Envelope,
        (creator, message): (ObjectId, Typed),
    ) {
        let (game, counters) = (self.game, self.shard.summary.counters);
        let invocation = Invocation::new(slot, Sender::Object(creator), Origin::Discard)
            .with_cause(envelope.trace.get_cause());
        let result = self.execute_handler(invocation, |context| {
            context.remove_row(RowKey::FIRST_MESSAGE);
            game.run_handler(context, message)?;
            context.conclude_step()
        });
        match result {
            Ok(()) => {}
            Err(error) if error.is_temporary() => {
                // Nobody receives the error, so the next attempt can generate the same ids.
                self.shard.summary.counters = counters;
                self.suspend_message(envelope, message.tag);
            }
            Err(error) => self.report_failure(invocation, creator, message.tag, error.truncate()),
        }
    }

    fn report_failure(
        &mut self,
        invocation: Invocation,
        creator: ObjectId,
        tag: u32,
        error: Error,
    ) {
        self.execute_engine_step(invocation, |context| {
            context.remove_row(RowKey::FIRST_MESSAGE);
            let (object, kind) = (context.id, context.get_kind().to_owned());
            let event = FirstMessageFailed { object, kind, creator, error };
            let is_published = context.publish_event(&event).is_ok();
            let (meter, tick) =
                (&mut context.executor.process.handler_meter, context.executor.tick);
            if meter.admit_log_line(tag, "first message", tick) {
                tracing::warn!(?event, tag, is_published, "a new object's first message failed");
            }
            Ok(())
        });
    }
}
