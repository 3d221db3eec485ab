//! Applies a message to its object: stages the handler's effects, then commits or discards them.

use std::panic::{AssertUnwindSafe, catch_unwind};

use worldcut_protocol::audit::Tally;
use worldcut_protocol::codec;
use worldcut_protocol::columns::{Column, Word};
use worldcut_protocol::ids::{Currency, ObjectId, ShardId};
use worldcut_protocol::rows::{Body, Envelope, RowKey, Typed, tag};
use worldcut_protocol::transfers::Cause;

use super::continuation_retries::build_retry_key;
use super::object::get_row_bytes;
use super::{ContinuationRetry, Executor, Object, Shard, Value};
use crate::api::{
    ATTACHED_POCKET, CallRow, Context, Error, Game, MAIN_POCKET, MAX_OBJECT_BYTES, MAX_SENT_BYTES,
    Origin, Progress, Result, Sender, Zone, check_size,
};
use crate::compatibility::record_layouts;

/// The object on which a handler runs, and why.
#[derive(Clone, Copy)]
pub(crate) struct Invocation {
    pub slot: usize,
    pub sender: Sender,
    pub origin: Origin,
    pub is_new_work: bool,
    pub cause: Cause,
    /// The handler that the transfer log names until game code is called.
    pub handler_tag: Option<u32>,
}

impl Invocation {
    pub(crate) fn new(slot: usize, sender: Sender, origin: Origin) -> Self {
        Self { slot, sender, origin, is_new_work: false, cause: Cause::Engine, handler_tag: None }
    }

    pub(crate) fn with_cause(self, cause: Cause) -> Self {
        Self { cause, ..self }
    }

    /// Returns the invocation that a request from `envelope` causes, and the request's message.
    pub(crate) fn from_request<'a>(
        slot: usize,
        envelope: &Envelope<'a>,
    ) -> Option<(Self, Typed<'a>)> {
        let (Body::Request { from, call, message }
        | Body::KeyedRequest { from, call, message, .. }) = envelope.body
        else {
            return None;
        };
        let origin = match call {
            Some((shard, call_id)) => Origin::Caller { object: from, shard, call_id },
            None => Origin::Discard,
        };
        let (cause, handler_tag) = (envelope.trace.get_cause(), Some(message.tag));
        Some((
            Self { cause, handler_tag, ..Self::new(slot, Sender::Object(from), origin) },
            message,
        ))
    }
}

/// Runs messages, actions and ticks on one shard. Game code gets the narrower [`Zone`].
pub(crate) struct Dispatcher<'a> {
    pub game: &'a Game,
    pub shard: &'a mut Shard,
    pub executor: &'a mut Executor,
}

impl Dispatcher<'_> {
    pub(crate) fn get_zone(&mut self) -> Zone<'_> {
        Zone {
            dispatcher: Dispatcher { game: self.game, shard: self.shard, executor: self.executor },
        }
    }

    /// Runs `handler` atomically on `object`, as new work without a sender.
    pub(crate) fn run_handler<T>(
        &mut self,
        object: ObjectId,
        handler: impl FnOnce(&mut Context) -> Result<T>,
    ) -> Result<T> {
        let slot =
            self.shard.table.find_object(object).filter(|_| !self.is_hidden_from_system(object));
        let slot = slot.ok_or_else(|| {
            Error::new(Error::NOT_FOUND, "the object of a system's handler is not in its zone")
        })?;
        let system = self.executor.process.tracker.get_running_handler();
        let invocation = Invocation {
            is_new_work: true,
            cause: if self.executor.generation == 0 { Cause::Genesis } else { Cause::Tick },
            handler_tag: system.map(|(_, handler)| handler.tag),
            ..Invocation::new(slot, Sender::Timer, Origin::Discard)
        };
        self.execute_handler(invocation, |context| {
            let value = handler(context)?;
            context.record_effects_after_call();
            context.return_attached()?;
            Ok(value)
        })
    }

    /// Applies one encoded envelope that is addressed to this shard. Returns the tag of the
    /// continuation that it has run, if any.
    pub(crate) fn apply_message(&mut self, message: &[u8]) -> Option<u32> {
        let envelope: Envelope = codec::decode(message).expect("only the engine writes envelopes");
        self.shard.summary.outstanding += -Tally::from_bytes(message);
        match envelope.body {
            Body::Migration { ref rows } => self.install_object(envelope.to, rows),
            Body::Arrival { shard, migration_count } => {
                self.record_arrival(envelope.to, shard, migration_count);
            }
            Body::Tombstone | Body::SessionTombstone { .. } => {
                if let Body::SessionTombstone { row } = envelope.body {
                    self.shard.store_tombstone(envelope.to, row.0);
                }
                self.executor.destructions.add_object(envelope.to, self.executor.epoch);
                self.remove_key_entry(envelope.to);
                self.set_location(envelope.to, None);
            }
            Body::Split { row } => self.store_split(row.0),
            Body::KeyedRequest { .. } if envelope.to == ObjectId::from_zone(self.shard.id) => {
                self.resolve_key(envelope);
            }
            _ => match self.shard.table.find_object(envelope.to) {
                Some(slot) => return self.deliver_message(slot, &envelope),
                None => self.forward_message(envelope),
            },
        }
        None
    }

    /// Like [`Self::apply_message`], for a credit to `to` whose assets [`worldcut_protocol::envelope::peek_credit`] has
    /// returned. Gold is one write that cannot fail, so it needs no staging.
    #[inline]
    pub(crate) fn apply_credit(&mut self, message: &[u8], to: ObjectId, attached: (Currency, u64)) {
        let (table, (currency, amount)) = (&mut self.shard.table, attached);
        let is_plain = currency == Currency::GOLD && !self.game.has_credit_handlers;
        let Some(slot) = table.find_object(to).filter(|_| is_plain) else {
            self.apply_message(message);
            return;
        };
        self.shard.summary.outstanding += -Tally::from_bytes(message);
        let Word(balance) = table.get_slot(slot).1.get_word(Column::Gold);
        table.write_word(slot, Column::Gold, Word(balance + amount));
        self.record_credit(to, message);
    }

    fn deliver_message(&mut self, slot: usize, envelope: &Envelope) -> Option<u32> {
        let game = self.game;
        if let Some(first_message) = self.match_first_message(slot, envelope) {
            self.deliver_first_message(slot, envelope, first_message);
            return None;
        }
        if let Some(continuation_tag) = self.find_quarantined_continuation(envelope) {
            self.suspend_message(envelope, continuation_tag);
            return None;
        }
        if let Some((invocation, message)) = Invocation::from_request(slot, envelope) {
            self.answer_request(invocation, Some(envelope), |context| {
                game.run_handler(context, message)
            });
            return None;
        }
        self.pay_in_attached_assets(slot, envelope);
        if let Body::Reply { call_id, from: (callee, callee_shard), outcome } = envelope.body {
            self.executor.process.hints.record_shard(callee, callee_shard);
            let reply =
                outcome.map_err(|(code, text)| Error::new(code.to_owned(), text.to_owned()));
            return self.finish_call(slot, call_id, reply, envelope);
        }
        None
    }

    /// Commits assets to the main pocket by themselves, so that no handler can undo it.
    pub(super) fn pay_in_attached_assets(&mut self, slot: usize, envelope: &Envelope) {
        let attached = &envelope.attached;
        if !attached.is_empty() {
            let invocation = Invocation::new(slot, Sender::Timer, Origin::Discard);
            self.execute_engine_step(invocation.with_cause(envelope.trace.get_cause()), |cx| {
                cx.receive_assets(MAIN_POCKET, Some(envelope));
                if envelope.body == Body::Credit && envelope.to == cx.id {
                    cx.report_credit(attached);
                }
                Ok(())
            });
        }
    }

    fn finish_call(
        &mut self,
        slot: usize,
        reply_id: u64,
        reply: Result<Typed>,
        envelope: &Envelope,
    ) -> Option<u32> {
        let cause = envelope.trace.get_cause();
        let (id, object) = self.shard.table.get_slot(slot);
        let (reply_id, row) = find_call(object, reply_id).expect("each call has exactly one reply");
        let (progress, call_id) = Progress::from_reply(reply_id, reply.as_ref().err());
        let (key, row) = (RowKey::new(tag::CALL, call_id), row.clone());
        let call: CallRow = codec::decode(&row).expect("only the engine writes call rows");
        self.shard.table.write_row(id, key, None);
        let (origin, refund) = call.origin.split_refund();
        let (game, invocation) =
            (self.game, Invocation::new(slot, call.sender, origin).with_cause(cause));
        let result = match call.continuation {
            Some(continuation) => {
                let mut has_final_error = false;
                let result = self.execute_handler(invocation, |context| {
                    context.executor.staging.progress = progress;
                    context.attach_refund_after(refund, |cx| {
                        cx.executor.has_refused_call.set(false);
                        game.run_continuation(cx, continuation, reply.clone())
                            .inspect_err(|error| has_final_error = cx.is_final_error(error, &reply))
                    })?;
                    context.conclude_step()
                });
                result.map_err(|error| {
                    if has_final_error || progress < Progress::CallerChanged {
                        return error;
                    }
                    let retry = ContinuationRetry::new(call.sender, continuation, reply);
                    self.schedule_retry(slot, retry, &envelope.attached);
                    let message = format!("a continuation will run again after: {error}");
                    Error::new(Error::INCOMPLETE, message)
                })
            }
            None => reply.and_then(|value| {
                self.execute(invocation, |context| {
                    context.executor.staging.progress = progress;
                    context.attach_refund_after(refund, |_| Ok(()))?;
                    context.answer_origin(Ok(value))
                })
            }),
        };
        if let Err(error) = result {
            let progress = progress.widen_for_origin(origin);
            self.execute_engine_step(invocation, |context| {
                context.executor.staging.progress = progress;
                context.attach_refund_after(refund, |_| Ok(()))?;
                context.answer_origin(Err(&progress.qualify_error(error).truncate()))
            });
        }
        call.continuation.map(|continuation| continuation.tag)
    }

    /// Runs a handler that must reply. If it fails, the error is the reply, and the assets of
    /// `request` return. An action has no such envelope. Returns whether the handler has committed.
    pub(super) fn answer_request(
        &mut self,
        invocation: Invocation,
        request: Option<&Envelope>,
        handler: impl FnOnce(&mut Context) -> Result<()>,
    ) -> bool {
        let result = self.execute_handler(invocation, |context| {
            context.receive_assets(ATTACHED_POCKET, request);
            handler(context)?;
            context.conclude_step()
        });
        result.inspect_err(|error| self.refuse_request(invocation, request, error)).is_ok()
    }

    pub(super) fn refuse_request(
        &mut self,
        invocation: Invocation,
        request: Option<&Envelope>,
        error: &Error,
    ) {
        self.execute_engine_step(invocation, |context| {
            context.receive_assets(ATTACHED_POCKET, request);
            context.answer_origin(Err(&error.truncate()))
        });
    }

    /// Runs game code atomically, and holds it to the object's limits.
    pub(crate) fn execute_handler<T>(
        &mut self,
        invocation: Invocation,
        handler: impl FnOnce(&mut Context) -> Result<T>,
    ) -> Result<T> {
        let result = self.execute(invocation, |context| {
            let value = handler(context)?;
            context.record_effects_after_call();
            check_object_limits(context)
                .inspect_err(|error| context.record_commit_failure(error))?;
            Ok(value)
        });
        let is_overloaded = result.as_ref().is_err_and(|error| error.code == Error::OVERLOADED);
        self.executor.process.statistics.overloaded_count += u64::from(is_overloaded);
        result
    }

    /// Runs a step that involves no game code, and so cannot fail.
    pub(crate) fn execute_engine_step<T>(
        &mut self,
        invocation: Invocation,
        step: impl FnOnce(&mut Context) -> Result<T>,
    ) -> T {
        self.execute(invocation, step).expect("only the engine writes the rows of an engine step")
    }

    /// Runs `step` on a cleared staging buffer, and commits the buffer unless it fails or panics.
    fn execute<T>(
        &mut self,
        Invocation { slot, sender, origin, is_new_work, cause, handler_tag }: Invocation,
        step: impl FnOnce(&mut Context) -> Result<T>,
    ) -> Result<T> {
        self.executor.staging.reset(self.shard.summary.counters, is_new_work);
        self.executor.staging.transfers.reset(cause, handler_tag);
        self.watch_task(|dispatcher| {
            let (game, shard, executor) =
                (dispatcher.game, &*dispatcher.shard, &mut *dispatcher.executor);
            let (id, object) = shard.table.get_slot(slot);
            let mut context = Context { game, shard, executor, object, id, sender, origin };
            let result = context.catch_panic(step);
            if result.is_ok() {
                dispatcher.commit_staging(id, slot);
                if dispatcher.shard.sampler_revision != dispatcher.game.sampler.get_revision() {
                    record_layouts(dispatcher.shard, dispatcher.game);
                }
            } else if dispatcher.executor.generation != 0 {
                // An error can quote an id. The ids of world creation are consecutive instead.
                dispatcher.shard.summary.counters = dispatcher.executor.staging.counters;
            }
            result
        })
    }

    fn commit_staging(&mut self, id: ObjectId, slot: usize) {
        let (staging, shard) = (&mut self.executor.staging, &mut *self.shard);
        let old_space =
            staging.has_new_membership.then(|| shard.table.indexes.spaces.get_space(id));
        shard.summary.counters = staging.counters;
        staging.transfers.commit(&mut shard.table);
        for (counter, amount) in &staging.counter_increments {
            let total = self.executor.process.game_counters.entry(*counter).or_default();
            *total = total.saturating_add(*amount);
        }
        if let Some(word) = staging.rows.get_written_word(Column::Gold) {
            shard.table.write_word(slot, Column::Gold, word);
        }
        if let Some(word) = staging.rows.get_written_word(Column::Position) {
            shard.table.write_word(slot, Column::Position, word);
        }
        if let Some((key, offset, bytes)) = staging.rows.get_patch() {
            shard.table.write_patch(slot, key, offset, bytes);
        }
        if staging.rows.has_row_changes() {
            match staging.rows.get_only_write() {
                Some((key, value)) => shard.table.set_row(id, *key, value),
                None => shard.table.write_rows(id, staging.rows.drain()),
            }
        }
        if staging.has_rare_effects() {
            self.commit_rare_effects();
        }
        let staging = &mut self.executor.staging;
        let (is_destroyed, migration_target) = (staging.is_destroyed, staging.migration_target);
        if !staging.message_ends.is_empty() {
            self.commit_messages();
        }
        while let Some((new_id, target)) = self.executor.staging.new_object_targets.pop() {
            self.migrate_object(new_id, target);
        }
        if is_destroyed {
            self.remove_destroyed_object(id);
        } else if let Some(target) = migration_target {
            self.migrate_object(id, target);
        } else if old_space.is_some_and(|old| old != self.shard.table.indexes.spaces.get_space(id))
        {
            self.shard.record_local_arrival(id);
        }
    }

    #[inline(never)]
    fn commit_rare_effects(&mut self) {
        let (staging, shard) = (&mut self.executor.staging, &mut *self.shard);
        for (new_id, key, row) in staging.new_objects.drain(..) {
            shard.table.write_row(new_id, key, Some(row));
        }
        for (key, row) in staging.outbox_rows.drain(..) {
            shard.table.write_row(ObjectId::from_zone(shard.id), key, Some(row));
        }
        for (holding, reason) in staging.mints.drain(..) {
            shard.ledger_changes.record_mint(holding, reason);
        }
        for (holding, reason) in staging.destructions.drain(..) {
            shard.ledger_changes.record_destruction(holding, reason);
        }
        self.executor.events.append(&mut staging.events);
        for (id, source_index, json) in std::mem::take(&mut staging.topic_messages) {
            self.add_topic_message(id, source_index, json);
        }
    }

    fn commit_messages(&mut self) {
        let message_count = self.executor.staging.message_ends.len();
        if let Some(allowance) = &mut self.executor.send_allowance {
            *allowance = allowance.saturating_sub(message_count as u32);
        }
        let bytes = std::mem::take(&mut self.executor.staging.message_bytes);
        let mut start = 0;
        for index in 0..message_count {
            let (destination, end) = self.executor.staging.message_ends[index];
            self.send_message(destination, &bytes[start..end]);
            start = end;
        }
        self.executor.staging.message_bytes = bytes;
    }

    /// Counts an encoded envelope as sent by this shard, and queues it.
    #[inline]
    pub(super) fn send_message(&mut self, destination: ShardId, message: &[u8]) {
        self.shard.summary.outstanding += Tally::from_bytes(message);
        self.executor.push_message(destination, message);
    }
}

/// Returns the row of the call that the reply `reply_id` answers, and that id with the effects that
/// [`Context::record_effects_after_call`] has added.
#[inline]
fn find_call(object: &Object, reply_id: u64) -> Option<(u64, &Value)> {
    [reply_id, Progress::CallerChanged.mark_call_id(reply_id)].into_iter().find_map(|id| {
        let (_, call_id) = Progress::from_reply(id, None);
        Some((id, object.get_row(RowKey::new(tag::CALL, call_id))?))
    })
}

impl Shard {
    /// Returns the tag of the continuation that the reply `reply_id` would run on `object`.
    pub(crate) fn find_continuation_tag(&self, object: ObjectId, reply_id: u64) -> Option<u32> {
        let (_, row) = find_call(self.table.get_object(object)?, reply_id)?;
        Some(codec::decode::<CallRow>(row).ok()?.continuation?.tag)
    }
}

impl Context<'_> {
    /// Counts and logs an `error` of the latest handler that the game's code has not returned.
    #[cold]
    pub(crate) fn record_commit_failure(&mut self, error: &Error) {
        self.executor.process.handler_meter.record_error(self.game, self.executor.tick, error);
    }

    /// Turns a panic of `step` into the error `internal`.
    #[inline]
    pub(super) fn catch_panic<T>(
        &mut self,
        step: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        catch_unwind(AssertUnwindSafe(|| step(self))).unwrap_or_else(|_| {
            let message = format!("a handler of object {} panicked", self.id);
            let error = Error::new(Error::INTERNAL, message);
            match self.executor.process.tracker.get_running_handler() {
                // The system that has run `step` goes on, and the watchdog must still see it.
                Some((_, handler)) if handler.is_system() => self.record_commit_failure(&error),
                _ => self.leave_failed_handler(&error),
            }
            Err(error)
        })
    }
}

/// Returns the size of the object's suspended messages and retries of continuations.
#[cold]
pub(super) fn sum_waiting_bytes(context: &Context) -> usize {
    let sum_bytes = |first: RowKey| {
        let rows = context.object.list_rows(first).take_while(|(key, _)| key.tag == first.tag);
        rows.map(|(_, row)| get_row_bytes(Some(row))).sum::<usize>()
    };
    sum_bytes(RowKey::new(tag::SUSPENDED, 0)) + sum_bytes(build_retry_key(0, 0))
}

#[inline]
pub(super) fn check_object_limits(context: &Context) -> Result<()> {
    let staging = &context.executor.staging;
    check_size("a handler's messages", staging.message_bytes.len(), MAX_SENT_BYTES)?;
    if staging.is_destroyed {
        return context.check_destructible();
    }
    // Credits cannot be refused, so an object can be above the limit. It may shrink, but not move.
    let may_stay_large = staging.migration_target.is_none();
    let current_bytes = if may_stay_large { context.object.get_byte_count() } else { 0 };
    let missing_bytes = if staging.has_run_hot_handler { context.count_missing_bytes() } else { 0 };
    let limit = MAX_OBJECT_BYTES.saturating_sub(missing_bytes).max(current_bytes);
    match staging.rows.find_excess_size(context.object, limit) {
        None => Ok(()),
        Some(_) if staging.is_exempt_from_limits => Ok(()),
        // Only a continuation that commits can remove a waiting reply.
        Some(size)
            if may_stay_large
                && size + missing_bytes <= MAX_OBJECT_BYTES + sum_waiting_bytes(context) =>
        {
            Ok(())
        }
        // Operators and services act through a zone's object, which unclaimed assets can fill.
        Some(size)
            if may_stay_large && size <= limit + get_row_bytes(context.find_forwarding_row()) =>
        {
            Ok(())
        }
        Some(size) => {
            let (id, size) = (context.id, size + missing_bytes);
            let message = format!("object {id} would have {size} bytes, above {MAX_OBJECT_BYTES}");
            Err(Error::new(Error::LIMIT_EXCEEDED, message))
        }
    }
}
