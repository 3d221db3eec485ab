//! Requests, replies, credits and timers.

use std::marker::PhantomData;

use serde::{Deserialize, Serialize};
use worldcut_protocol::codec::Slice;
use worldcut_protocol::ids::{ObjectId, ShardId, Tick};
use worldcut_protocol::protocol::traffic::{Flow, Pressure};
use worldcut_protocol::rows::{AttachedAssets, Body, Envelope, PocketNumber, RowKey, Typed, tag};
use worldcut_protocol::transfers::Carrier;

use super::progress::{
    FAILED_AFTER_COMMIT_BIT, Progress, READ_ONLY_BIT, follows_effects, inherit_effects,
};
use super::{
    ATTACHED_POCKET, Address, Asset, Context, Error, FIRST_WALL_CLOCK_DUE, MAIN_POCKET, Message,
    Pocket, Result, Sender, Stored, check_size,
};
use crate::world::{Executor, Value};

/// The most bytes in a request or a reply, the data of attached items included.
pub const MAX_MESSAGE_BYTES: usize = 1 << 20;

/// The most bytes in all the messages of one handler, credits included.
pub const MAX_SENT_BYTES: usize = 32 << 20;

/// The most bytes in the JSON form of an action's reply.
pub const MAX_RESULT_BYTES: usize = 4 << 20;

/// A longer reply needs capacity. A request counts for much less in the queues than its reply can.
const MAX_SMALL_REPLY_BYTES: usize = 4 << 10;

/// A server reports pressure for this many ticks after a large reply that had no capacity.
const REPLY_BACKLOG_TICKS: Tick = 4;

/// Proof that a handler has arranged a reply of type `R`. Only [`Context::reply`],
/// [`Context::reply_error`], [`Context::call`] and [`Context::call_then`] construct one, and a
/// handler may construct one only.
#[derive(Debug)]
#[must_use]
pub struct Step<R>(PhantomData<R>);

/// What a handler of message `M` returns. An error discards all the handler's effects.
pub type Outcome<M> = Result<Step<<M as Message>::Reply>>;

/// Identifies a timer within its object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimerId(u64);

impl TimerId {
    pub(super) fn get_row_key(self) -> RowKey {
        RowKey::new(tag::TIMER, self.0)
    }
}

/// Where a handler's reply goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Origin {
    /// Nowhere. Attached assets go back to the sending object, if there is one.
    Discard,
    Caller {
        object: ObjectId,
        shard: ShardId,
        call_id: u64,
    },
    /// To the client, through the action row with this key.
    Action {
        key: u64,
    },
    /// A [`Self::Caller`] to which the assets in `pocket` return. Only a [`CallRow`] has it.
    CallerWithRefund {
        object: ObjectId,
        shard: ShardId,
        call_id: u64,
        pocket: PocketNumber,
    },
}

/// The value of a [`tag::CALL`] row.
#[derive(Serialize, Deserialize)]
pub(crate) struct CallRow<'a> {
    pub origin: Origin,
    pub sender: Sender,
    #[serde(borrow)]
    pub continuation: Option<Typed<'a>>,
}

/// The value of a [`tag::TIMER`] row.
#[derive(Serialize, Deserialize)]
pub(crate) struct TimerRow<'a> {
    /// A tick, or a wall-clock time from [`FIRST_WALL_CLOCK_DUE`] on.
    pub due: Tick,
    #[serde(borrow)]
    pub message: Typed<'a>,
}

impl Context<'_> {
    /// Answers the request or action with `value`.
    pub fn reply<R: Stored>(&mut self, value: R) -> Result<Step<R>> {
        // A handler may ignore the error, so failing must leave an earlier reply intact.
        let (staging, buffer) = (&mut self.executor.staging, &mut self.executor.request_buffer);
        check_size(
            "a reply",
            self.game.encode_value(&value, buffer).bytes.0.len(),
            MAX_MESSAGE_BYTES,
        )?;
        std::mem::swap(&mut staging.reply_bytes, buffer);
        staging.reply = Some(Ok((R::TAG, R::VERSION)));
        staging.step_count += 1;
        Ok(Step(PhantomData))
    }

    /// Answers the request or action with `error`, and commits this handler's effects. Returning
    /// `Err` would discard them, so use this to report a failure after a refund.
    pub fn reply_error<R>(&mut self, error: impl Into<Error>) -> Result<Step<R>> {
        let staging = &mut self.executor.staging;
        let error = staging.progress.qualify_error(error.into()).truncate();
        staging.reply = Some(Err(Box::new(error)));
        staging.step_count += 1;
        Ok(Step(PhantomData))
    }

    /// Sends a request whose reply becomes this handler's reply. `attach` leaves the main pocket,
    /// and returns to it if the request fails.
    pub fn call<M: Message>(
        &mut self,
        to: impl Into<Address>,
        request: M,
        attach: &[Asset],
    ) -> Outcome<M> {
        self.start_call(&to.into(), &request, attach, None).map(|()| Step(PhantomData))
    }

    /// Sends a request, and runs the handler registered for `continuation` on its reply. Assets
    /// that come with the reply are already in the main pocket by then. While the continuation is
    /// quarantined, the reply and its assets wait. If it panics, cannot commit, or returns an
    /// `overloaded` or `quarantined` that is not its reply, after an earlier step had effects, the
    /// caller gets `incomplete`, and it runs again until it commits or returns another `Err`.
    /// The reply's assets wait in an escrow pocket between those attempts.
    /// An object with 32 such retries of `C`, or 256 in total, gets `overloaded` for a new exchange.
    pub fn call_then<M: Message, C: Message>(
        &mut self,
        to: impl Into<Address>,
        request: M,
        attach: &[Asset],
        continuation: C,
    ) -> Outcome<C> {
        self.game.check_continuation::<M, C>()?;
        self.check_flow_capacity(self.shard.id, &[Flow::Type(self.shard.id, C::TAG)])?;
        let mut buffer = Vec::new();
        let continuation = Some(self.game.encode_value(&continuation, &mut buffer));
        self.start_call(&to.into(), &request, attach, continuation).map(|()| Step(PhantomData))
    }

    /// Sends a request and ignores its reply. `attach` returns if the request fails.
    pub fn send<M: Message>(
        &mut self,
        to: impl Into<Address>,
        request: M,
        attach: &[Asset],
    ) -> Result<()> {
        self.stage_request(&to.into(), &request, attach, None)
    }

    /// Pays everything in `from` into the main pocket of `to`, which runs no handler and cannot
    /// refuse. If `to` no longer exists, its home zone keeps the assets as unclaimed.
    pub fn credit_object(&mut self, to: ObjectId, from: Pocket) -> Result<()> {
        self.credit_assets(to, from, &[Asset::All])
    }

    /// Like [`Context::credit_object`], for only some of the assets in `from`.
    pub fn credit_assets(&mut self, to: ObjectId, from: Pocket, assets: &[Asset]) -> Result<()> {
        let shard = self.guess_destination(to)?;
        // A credit ends its chain, and may be a refund that nothing would send again.
        if self.executor.staging.is_new_work {
            self.check_flow_capacity(shard, &[Flow::Object(to)])?;
        }
        if let [Asset::Amount(currency, amount @ 1..)] = *assets {
            self.withdraw_amount(from.to_number()?, currency, amount)?;
            let trace = self.trace_message(Some(to), Carrier::Credit, &[(currency, amount)], &[]);
            self.executor.staging.stage_credit(shard, to, (currency, amount), &trace);
            return Ok(());
        }
        let withdrawal = self.withdraw_assets(from.to_number()?, assets)?;
        self.stage_credit(to, withdrawal.to_attached_assets(), Carrier::Credit);
        Ok(())
    }

    /// Runs this object's handler for `message` after `delay_ticks`. The timer is saved with the
    /// object and migrates with it.
    pub fn start_timer<M: Message>(&mut self, delay_ticks: u64, message: M) -> TimerId {
        let due = self.get_tick().saturating_add(delay_ticks.max(1));
        self.write_timer(due.min(FIRST_WALL_CLOCK_DUE - 1), message)
    }

    pub(super) fn write_timer<M: Message>(&mut self, due: Tick, message: M) -> TimerId {
        self.game.assert_registered::<M>(M::TAG, "add_handler");
        let id = self.generate_internal_id();
        let mut buffer = Vec::new();
        let message = self.game.encode_value(&message, &mut buffer);
        self.write_row(RowKey::new(tag::TIMER, id), &TimerRow { due, message });
        TimerId(id)
    }

    /// Cancels a timer, unless it has already run.
    pub fn cancel_timer(&mut self, timer: TimerId) {
        self.remove_row(timer.get_row_key());
    }

    /// Like [`Self::call_then`], for a call whose reply is not this handler's.
    pub(super) fn start_detached_call<M: Message, C: Message>(
        &mut self,
        to: ObjectId,
        request: &M,
        continuation: &C,
    ) -> Result<()> {
        let (call_id, mut buffer) = (self.generate_internal_id(), Vec::new());
        self.stage_request(&to.into(), request, &[], Some(call_id))?;
        let continuation = Some(self.game.encode_value(continuation, &mut buffer));
        let row = CallRow { origin: Origin::Discard, sender: self.sender, continuation };
        self.write_row(RowKey::new(tag::CALL, call_id), &row);
        Ok(())
    }

    /// Like [`Self::send`], for a message of the engine itself, which no overload may refuse.
    pub(crate) fn send_engine_message<M: Message>(&mut self, to: ObjectId, request: &M) {
        let shard = match self.shard.table.find_object(to) {
            Some(_) => self.shard.id,
            None => self.executor.process.hints.guess_shard(to),
        };
        let mut buffer = Vec::new();
        let message = self.game.encode_value(request, &mut buffer);
        let body = Body::Request { from: self.id, call: None, message };
        self.stage_envelope(shard, to, AttachedAssets::default(), body);
    }

    fn start_call<M: Message>(
        &mut self,
        to: &Address,
        request: &M,
        attach: &[Asset],
        continuation: Option<Typed>,
    ) -> Result<()> {
        let send = |cx: &mut Self, call_id| cx.stage_request(to, request, attach, Some(call_id));
        self.await_reply::<()>(continuation, send).map(drop)
    }

    /// Makes this handler's reply wait for that to a new call. `send` gets the call's id, and must
    /// arrange exactly one reply to it, or fail without an effect.
    pub(super) fn await_reply<R>(
        &mut self,
        continuation: Option<Typed>,
        send: impl FnOnce(&mut Self, u64) -> Result<()>,
    ) -> Result<Step<R>> {
        if let Some(continuation) = continuation {
            self.check_retry_capacity(continuation.tag)?;
        }
        let staging = &self.executor.staging;
        let own = if staging.has_effects() { Progress::CallerChanged } else { Progress::Unchanged };
        let progress = own.max(staging.progress);
        let is_unchanged = progress < Progress::CallerChanged;
        let call_id = progress.mark_call_id(self.generate_internal_id());
        let call_id = inherit_effects(self.origin, call_id);
        send(self, call_id)?;
        let row = CallRow { origin: self.origin, sender: self.sender, continuation };
        self.write_row(RowKey::new(tag::CALL, call_id), &row);
        // For an earlier call of this handler, this one is an effect.
        self.record_effects_after_call();
        let staging = &mut self.executor.staging;
        staging.call_id = call_id;
        staging.step_count += 1;
        staging.effect_count_at_call = is_unchanged.then(|| staging.count_effects());
        Ok(Step(PhantomData))
    }

    /// Accounts for the effects that have followed the handler's call. The request already has the
    /// call's id, so only the key of its row changes.
    #[inline]
    pub(crate) fn record_effects_after_call(&mut self) {
        let staging = &mut self.executor.staging;
        if staging.effect_count_at_call.take().is_some_and(|it| it != staging.count_effects()) {
            let key = RowKey::new(tag::CALL, staging.call_id);
            staging.call_id = Progress::CallerChanged.mark_call_id(key.key);
            let new_key = RowKey::new(tag::CALL, staging.call_id);
            let row = Value::from(self.read_row(key).expect("the call has written it"));
            self.remove_row(key);
            self.executor.staging.rows.write_row(new_key, row);
        }
    }

    /// Sends the reply to the call `call_id`, which `caller` has made in this shard.
    pub(crate) fn send_reply(
        &mut self,
        caller: ObjectId,
        call_id: u64,
        outcome: Result<Typed, &Error>,
    ) {
        let (shard, outcome) =
            (self.shard.id, outcome.map_err(|error| (&*error.code, &*error.message)));
        let body = Body::Reply { call_id, from: (self.id, shard), outcome };
        self.stage_envelope(shard, caller, AttachedAssets::default(), body);
    }

    fn stage_request<M: Message>(
        &mut self,
        to: &Address,
        request: &M,
        attach: &[Asset],
        call_id: Option<u64>,
    ) -> Result<()> {
        let (shard, to, key) = match to {
            Address::Id(id) => (self.guess_destination(*id)?, *id, None),
            Address::Key(key) => {
                let home = self.locate_key(key)?;
                (home, ObjectId::from_zone(home), Some(key))
            }
        };
        // The reply to a call waits in the caller's own flow.
        let flows = [Flow::Object(to), Flow::Type(shard, M::TAG), Flow::Object(self.id)];
        self.check_flow_capacity(shard, &flows[..2 + usize::from(call_id.is_some())])?;
        let mut buffer = std::mem::take(&mut self.executor.request_buffer);
        let message = self.game.encode_value(request, &mut buffer);
        let result = self.withdraw_assets(MAIN_POCKET, attach).and_then(|withdrawal| {
            let attached = withdrawal.to_attached_assets();
            let byte_count = message.bytes.0.len() + withdrawal.get_byte_count();
            check_size("a request", byte_count, MAX_MESSAGE_BYTES)
                .inspect_err(|_| self.deposit_attached_assets(MAIN_POCKET, &attached))?;
            let call = call_id.map(|call_id| (self.shard.id, call_id));
            let from = self.id;
            let body = key.map_or(Body::Request { from, call, message }, |key| {
                let (key, creates_object) = (key.to_row(), key.creates_object);
                Body::KeyedRequest { from, call, message, key, creates_object }
            });
            self.stage_envelope(shard, to, attached, body);
            Ok(())
        });
        self.executor.request_buffer = buffer;
        result
    }

    #[inline]
    fn guess_destination(&self, to: ObjectId) -> Result<ShardId> {
        if to.get_home().to_index() >= self.executor.owners.len() {
            return Err(Error::new(Error::NOT_FOUND, format!("object {to} does not exist")));
        }
        Ok(self.executor.process.hints.guess_shard(to))
    }

    /// Refuses new work while this server or that of `destination` is under pressure: first a
    /// tick's, and then actions. Work that is under way has a reserve, so that it finishes.
    pub(crate) fn check_capacity(&self, destination: ShardId) -> Result<()> {
        self.check_flow_capacity(destination, &[])
    }

    /// Like [`Self::check_capacity`], for a message that may also wait in one of `flows`.
    fn check_flow_capacity(&self, destination: ShardId, flows: &[Flow]) -> Result<()> {
        let executor = &*self.executor;
        let limit = match (executor.staging.is_new_work, executor.send_allowance) {
            (false, _) => Pressure::Full,
            (true, None) => Pressure::High,
            (true, Some(0)) => {
                return Err(executor.refuse_call("the zone has used this tick's sends"));
            }
            (true, Some(_)) => Pressure::Elevated,
        };
        self.check_pressure(destination, flows, limit)
    }

    /// Refuses a large reply to the call `call_id` of `caller` like a new action, unless an earlier
    /// step has committed. A reply that must go out makes this server refuse others instead.
    fn admit_large_reply(&mut self, caller: ObjectId, shard: ShardId, call_id: u64) -> Result<()> {
        let check_limit = |limit| self.check_pressure(shard, &[Flow::Object(caller)], limit);
        if self.executor.staging.progress >= Progress::CallerChanged {
            // The report raises the pressure to `High`, so that level must not renew it.
            if self.check_pressure(shard, &[], Pressure::Full).is_err() {
                self.executor.reply_backlog_end = self.executor.tick + REPLY_BACKLOG_TICKS;
            }
            Ok(())
        } else if follows_effects(call_id) {
            check_limit(Pressure::Full)
        } else {
            check_limit(Pressure::High)
        }
    }

    /// Fails if this server, that of `destination` or one of `flows` has reached `limit`.
    #[inline]
    fn check_pressure(&self, destination: ShardId, flows: &[Flow], limit: Pressure) -> Result<()> {
        let executor = &*self.executor;
        let remote = executor.congested.get(&executor.owners[destination.to_index()]);
        if executor.pressure.max(remote.copied().unwrap_or_default()) >= limit {
            Err(executor.refuse_call("a server's queues are full"))
        } else if flows.iter().any(|flow| executor.congested_flows.get(flow) >= Some(&limit)) {
            Err(executor.refuse_call("the object or the message type has a backlog"))
        } else {
            Ok(())
        }
    }

    fn stage_credit(&mut self, to: ObjectId, attached: AttachedAssets, carrier: Carrier) {
        if !attached.is_empty() {
            let shard = self.executor.process.hints.guess_shard(to);
            let trace = self.trace_message(Some(to), carrier, &attached.amounts, &attached.items);
            let (forwarded_migration_count, body) = (None, Body::Credit);
            let envelope = Envelope { shard, to, forwarded_migration_count, attached, body, trace };
            self.executor.staging.stage_message(&envelope);
        }
    }

    fn stage_envelope(
        &mut self,
        shard: ShardId,
        to: ObjectId,
        attached: AttachedAssets,
        body: Body,
    ) {
        let forwarded_migration_count = None;
        let trace = self.trace_envelope(to, &attached, &body);
        let envelope = Envelope { shard, to, forwarded_migration_count, attached, body, trace };
        self.executor.staging.stage_message(&envelope);
    }

    /// Returns the row of the handler's call, if that has no continuation. It then holds no game data.
    pub(crate) fn find_forwarding_row(&self) -> Option<&[u8]> {
        let staging = &self.executor.staging;
        let has_called = staging.step_count == 1 && staging.reply.is_none();
        let row = self.read_row(RowKey::new(tag::CALL, has_called.then_some(staging.call_id)?))?;
        worldcut_protocol::codec::decode::<CallRow>(row).ok()?.continuation.is_none().then_some(row)
    }

    /// Ends a handler that returned a [`Step`]: sends its reply, unless a call will supply one.
    pub(crate) fn conclude_step(&mut self) -> Result<()> {
        self.record_effects_after_call();
        let staging = &mut self.executor.staging;
        if staging.step_count != 1 {
            let message = format!("a handler made {} replies or calls, not 1", staging.step_count);
            let error = Error::new(Error::INTERNAL, message);
            self.record_commit_failure(&error);
            return Err(error);
        }
        let call_id = staging.call_id;
        let (tag, version) = match &staging.reply {
            None => return self.hold_refund(call_id),
            Some(Ok(reply_type)) => *reply_type,
            Some(Err(error)) => {
                let mut error = Error::clone(error);
                // The caller must not conclude from the error that nothing has changed.
                if staging.has_effects() {
                    if matches!(self.origin, Origin::Action { .. }) {
                        error = staging.progress.qualify_committed_error(error).truncate();
                    }
                    staging.progress = staging.progress.max(Progress::CallerChanged);
                } else {
                    // A step without effects has refunded nothing.
                    error = staging
                        .progress
                        .widen_for_origin(self.origin)
                        .qualify_error(error)
                        .truncate();
                }
                return self.answer_origin(Err(&error));
            }
        };
        let bytes = std::mem::take(&mut staging.reply_bytes);
        let result = self.answer_origin(Ok(Typed { tag, version, bytes: Slice(&bytes) }));
        self.executor.staging.reply_bytes = bytes;
        result
    }

    /// Sends `outcome` to whoever waits for it, with what is left in the attached pocket.
    pub(crate) fn answer_origin(&mut self, outcome: Result<Typed, &Error>) -> Result<()> {
        match self.origin {
            Origin::Discard => {
                if let Err(error) = outcome {
                    let Executor { process, staging, tick, .. } = &mut *self.executor;
                    let work = (self.id, staging.transfers.handler_tag);
                    process.handler_meter.log_discarded_error(self.game, *tick, work, error);
                }
                self.return_attached()
            }
            Origin::Action { key } => {
                self.finish_action(key, outcome)?;
                self.return_attached()
            }
            Origin::CallerWithRefund { .. } => unreachable!("a handler's origin has no refund"),
            Origin::Caller { object, shard, call_id } => {
                let staging = &self.executor.staging;
                let call_id = match outcome {
                    Ok(_) if staging.progress == Progress::FirstStep && !staging.has_effects() => {
                        call_id | READ_ONLY_BIT
                    }
                    Err(_) if staging.progress >= Progress::CallerChanged => {
                        call_id | FAILED_AFTER_COMMIT_BIT
                    }
                    _ => call_id,
                };
                let withdrawal = self.withdraw_assets(ATTACHED_POCKET, &[Asset::All])?;
                if let Ok(value) = outcome {
                    let byte_count = value.bytes.0.len() + withdrawal.get_byte_count();
                    check_size("a reply", byte_count, MAX_MESSAGE_BYTES)?;
                    if byte_count > MAX_SMALL_REPLY_BYTES {
                        self.admit_large_reply(object, shard, call_id)?;
                        self.executor.record_large_reply();
                    }
                }
                let outcome = outcome.map_err(|error| (&*error.code, &*error.message));
                let body = Body::Reply { call_id, from: (self.id, self.shard.id), outcome };
                self.stage_envelope(shard, object, withdrawal.to_attached_assets(), body);
                Ok(())
            }
        }
    }

    /// Empties the attached pocket towards the sending object, or else into the main pocket.
    pub(crate) fn return_attached(&mut self) -> Result<()> {
        if !self.executor.staging.has_used_attached {
            return Ok(());
        }
        let withdrawal = self.withdraw_assets(ATTACHED_POCKET, &[Asset::All])?;
        match self.sender {
            Sender::Object(sender) => {
                self.stage_credit(sender, withdrawal.to_attached_assets(), Carrier::Refund)
            }
            _ => self.deposit_attached_assets(MAIN_POCKET, &withdrawal.to_attached_assets()),
        }
        Ok(())
    }
}
