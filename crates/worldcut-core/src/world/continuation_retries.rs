//! Keeps a continuation that has panicked, could not commit or has returned a temporary error, after
//! an earlier step had effects.
//!
//! Only that continuation can end the exchange: it may have the one key of an escrow pocket. It becomes
//! a timer together with its reply, so it is saved, migrates, and is checked by patches. No retry is
//! dropped to bound their number: an object that has too many cannot start further exchanges.
//!
//! The assets of the reply wait in an escrow pocket, where no other handler can spend them.

use serde::{Deserialize, Serialize};
use worldcut_protocol::codec::Slice;
use worldcut_protocol::ids::Tick;
use worldcut_protocol::quarantine::HandlerId;
use worldcut_protocol::rows::{AttachedAssets, RowKey, Typed, tag};
use worldcut_protocol::transfers::Cause;

use super::dispatch::sum_waiting_bytes;
use super::{Dispatcher, Invocation};
use crate::api::{
    Asset, Context, Error, MAX_OBJECT_BYTES, MAX_TAG, Message, Origin, Pocket, Progress, Result,
    Sender, TimerRow, TypedExt, decode_stored,
};

/// The delay of the first retry. It doubles with each further one, up to [`MAX_DELAY_TICKS`].
const FIRST_DELAY_TICKS: Tick = 60;
const MAX_DELAY_TICKS: Tick = 1_200;

/// An object with this many retries of one continuation starts no exchange with that continuation.
const MAX_RETRIES_PER_TYPE: usize = 32;
/// One with this many in total starts none with any, since a later step may have the faulty one.
const MAX_RETRIES_PER_OBJECT: usize = 256;

/// The id of a retry's timer consists of this bit, which no other timer's has, the continuation's
/// tag, and an index of [`INDEX_BIT_COUNT`] bits. Counting retries therefore decodes no row.
const RETRY_BIT: u64 = 1 << 63;
const INDEX_BIT_COUNT: u32 = 31;
const INDEX_MASK: u64 = (1 << INDEX_BIT_COUNT) - 1;

pub(super) fn build_retry_key(continuation_tag: u32, index: u64) -> RowKey {
    let prefix = RETRY_BIT | (u64::from(continuation_tag) << INDEX_BIT_COUNT);
    RowKey::new(tag::TIMER, prefix | (index & INDEX_MASK))
}

/// The tag, the version and the encoding of a value.
type OwnedValue = (u32, u16, Vec<u8>);

/// The message of the timer.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 131, version = 1, upgrade = upgrade_retry, crate = crate::api)]
pub(crate) struct ContinuationRetry {
    sender: Sender,
    continuation: OwnedValue,
    /// The value, or an error's code and message.
    reply: Result<OwnedValue, (String, String)>,
    /// The time since the previous attempt.
    delay_ticks: Tick,
    /// The pocket with the assets of the reply, unless they are in the main one.
    escrow: Option<Pocket>,
}

/// Version 0 has no `escrow`. A zero byte encodes `None`.
fn upgrade_retry(_version: u16, bytes: &[u8]) -> Result<ContinuationRetry> {
    decode_stored(&[bytes, &[0]].concat())
}

impl ContinuationRetry {
    pub(super) fn new(sender: Sender, continuation: Typed, reply: Result<Typed>) -> Self {
        let copy_value = |value: Typed| (value.tag, value.version, value.bytes.0.to_vec());
        let reply = reply.map(copy_value).map_err(|it| (it.code.into(), it.message.into()));
        Self {
            sender,
            continuation: copy_value(continuation),
            reply,
            delay_ticks: FIRST_DELAY_TICKS,
            escrow: None,
        }
    }

    /// Returns whether `error` most likely rewords the callee's, so that no attempt will ever commit.
    fn is_reworded_error(&self, error: &Error) -> bool {
        self.delay_ticks == MAX_DELAY_TICKS
            && self.reply.as_ref().is_err_and(|(code, _)| *code == error.code)
    }

    pub(crate) fn get_continuation(&self) -> Typed<'_> {
        borrow_value(&self.continuation)
    }

    pub(crate) fn get_reply(&self) -> Result<Typed<'_>> {
        let reply = self.reply.as_ref().map(borrow_value);
        reply.map_err(|(code, message)| Error::new(code.clone(), message.clone()))
    }
}

fn borrow_value((tag, version, bytes): &OwnedValue) -> Typed<'_> {
    Typed { tag: *tag, version: *version, bytes: Slice(bytes) }
}

impl Context<'_> {
    /// Returns whether `error`, which the continuation has returned for `reply`, ends its exchange. A
    /// temporary one is no decision of the game, unless it repeats `reply`, which no retry changes.
    /// The engine can refuse the continuation's own call with the same text.
    pub(super) fn is_final_error(&self, error: &Error, reply: &Result<Typed>) -> bool {
        let is_repeated =
            |reply: &Error| reply.code == error.code && error.message.contains(&*reply.message);
        !error.is_temporary()
            || !self.executor.has_refused_call.get() && reply.as_ref().is_err_and(is_repeated)
    }

    /// Refuses a call with the continuation `continuation_tag` if too many replies wait in this object.
    /// An exchange in which this object or a callee has had effects must finish, and is not refused.
    pub(crate) fn check_retry_capacity(&self, continuation_tag: u32) -> Result<()> {
        if self.executor.staging.progress >= Progress::CallerChanged {
            return Ok(());
        }
        let has_retries = |first_tag, last_tag, count: usize| {
            let rows = self.object.list_rows(build_retry_key(first_tag, 0));
            let last_key = build_retry_key(last_tag, INDEX_MASK);
            rows.take_while(|(key, _)| *key <= last_key).nth(count - 1).is_some()
        };
        if has_retries(continuation_tag, continuation_tag, MAX_RETRIES_PER_TYPE)
            || has_retries(0, u32::MAX, MAX_RETRIES_PER_OBJECT)
            || self.object.get_byte_count() > MAX_OBJECT_BYTES
                && sum_waiting_bytes(self) > MAX_OBJECT_BYTES
        {
            let message = format!("object {} has too many failed continuations to retry", self.id);
            return Err(self.executor.refuse_call(message));
        }
        Ok(())
    }

    /// Starts the timer for the next attempt.
    fn write_retry(&mut self, retry: &ContinuationRetry) {
        let indexes = self.generate_internal_id()..;
        let mut keys = indexes.map(|index| build_retry_key(retry.continuation.0, index));
        let key = keys.find(|key| self.object.get_row(*key).is_none()).expect("the range is open");
        let (due, mut buffer) = (self.get_tick() + retry.delay_ticks, Vec::new());
        let message = self.game.encode_value(retry, &mut buffer);
        self.write_row(key, &TimerRow { due, message });
    }

    /// Moves the assets of a reply from `escrow` to the main pocket.
    fn release_reply_assets(&mut self, escrow: Option<Pocket>) -> Result<()> {
        escrow.map_or(Ok(()), |escrow| self.move_assets(escrow, Pocket::Main, &[Asset::All]))
    }
}

impl Dispatcher<'_> {
    /// Schedules the first retry on the object at `slot`, whose main pocket has just received `attached`.
    pub(super) fn schedule_retry(
        &mut self,
        slot: usize,
        mut retry: ContinuationRetry,
        attached: &AttachedAssets,
    ) {
        self.execute_engine_step(Invocation::new(slot, Sender::Timer, Origin::Discard), |cx| {
            if !attached.is_empty() {
                let amounts = attached.amounts.iter().map(|it| Asset::Amount(it.0, it.1));
                let items = attached.items.iter().map(|(item, _)| Asset::Item(*item));
                let escrow = *retry.escrow.insert(cx.create_escrow());
                cx.move_assets(Pocket::Main, escrow, &Vec::from_iter(amounts.chain(items)))?;
            }
            cx.write_retry(&retry);
            Ok(())
        });
    }

    /// Fires the timer with `key`, whose `message` is a [`ContinuationRetry`]. Its caller has had an
    /// answer, so assets that the continuation attaches go to the sender as a credit.
    pub(super) fn retry_continuation(&mut self, slot: usize, key: RowKey, message: Typed) {
        let mut retry: ContinuationRetry =
            message.decode().expect("only the engine writes retries");
        let (game, object) = (self.game, self.shard.table.get_slot(slot).0);
        let continuation = retry.get_continuation();
        if self.executor.check_quarantine(HandlerId { object, tag: continuation.tag }).is_err() {
            return;
        }
        self.shard.table.write_row(object, key, None);
        let invocation = Invocation::new(slot, retry.sender, Origin::Discard);
        let (mut has_final_error, mut has_reworded_error) = (false, false);
        let result =
            self.execute_handler(invocation.with_cause(Cause::Timer), |cx: &mut Context| {
                cx.executor.staging.progress = Progress::CalleeCommitted;
                cx.release_reply_assets(retry.escrow)?;
                cx.executor.has_refused_call.set(false);
                game.run_continuation(cx, continuation, retry.get_reply()).inspect_err(
                    |error| {
                        has_final_error = cx.is_final_error(error, &retry.get_reply());
                        has_reworded_error =
                            !cx.executor.has_refused_call.get() && retry.is_reworded_error(error);
                    },
                )?;
                cx.conclude_step()
            });
        if result.is_ok() {
            return;
        }
        self.execute_engine_step(Invocation::new(slot, Sender::Timer, Origin::Discard), |cx| {
            if has_final_error || has_reworded_error {
                cx.release_reply_assets(retry.escrow.take())?;
            }
            if !has_final_error {
                retry.delay_ticks = MAX_DELAY_TICKS.min(2 * retry.delay_ticks);
                cx.write_retry(&retry);
            }
            Ok(())
        });
    }
}
