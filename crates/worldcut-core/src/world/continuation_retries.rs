//! Keeps a continuation that has panicked or could not commit, after an earlier step had effects.
//!
//! Only that continuation can end the exchange: it may have the one key of an escrow pocket. It becomes
//! a timer together with its reply, so it is saved, migrates, and is checked by patches.

use serde::{Deserialize, Serialize};
use worldcut_protocol::codec::Slice;
use worldcut_protocol::ids::Tick;
use worldcut_protocol::quarantine::HandlerId;
use worldcut_protocol::rows::{RowKey, Typed};
use worldcut_protocol::transfers::Cause;

use super::{Dispatcher, Invocation};
use crate::api::{Context, Error, MAX_TAG, Message, Origin, Progress, Result, Sender, TypedExt};

/// The time between two attempts.
const RETRY_TICKS: Tick = 60;

/// The tag, the version and the encoding of a value.
type OwnedValue = (u32, u16, Vec<u8>);

/// The message of the timer.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 131, crate = crate::api)]
pub(crate) struct ContinuationRetry {
    sender: Sender,
    continuation: OwnedValue,
    /// The value, or an error's code and message.
    reply: Result<OwnedValue, (String, String)>,
}

impl ContinuationRetry {
    pub(super) fn new(sender: Sender, continuation: Typed, reply: Result<Typed>) -> Self {
        let copy_value = |value: Typed| (value.tag, value.version, value.bytes.0.to_vec());
        let reply = reply.map(copy_value).map_err(|it| (it.code.into(), it.message.into()));
        Self { sender, continuation: copy_value(continuation), reply }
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

impl Dispatcher<'_> {
    /// Starts the timer for the next attempt, on the object at `slot`.
    pub(super) fn schedule_retry(&mut self, slot: usize, retry: ContinuationRetry) {
        self.execute_engine_step(Invocation::new(slot, Sender::Timer, Origin::Discard), |cx| {
            cx.start_timer(RETRY_TICKS, retry);
            Ok(())
        });
    }

    /// Fires the timer with `key`, whose `message` is a [`ContinuationRetry`]. Its caller has had an
    /// answer, so assets that the continuation attaches go to the sender as a credit.
    pub(super) fn retry_continuation(&mut self, slot: usize, key: RowKey, message: Typed) {
        let retry: ContinuationRetry = message.decode().expect("only the engine writes retries");
        let (game, object) = (self.game, self.shard.table.get_slot(slot).0);
        let continuation = retry.get_continuation();
        if self.executor.check_quarantine(HandlerId { object, tag: continuation.tag }).is_err() {
            return;
        }
        self.shard.table.write_row(object, key, None);
        let invocation = Invocation::new(slot, retry.sender, Origin::Discard);
        let mut has_returned_error = false;
        let result =
            self.execute_handler(invocation.with_cause(Cause::Timer), |cx: &mut Context| {
                cx.executor.staging.progress = Progress::CalleeCommitted;
                game.run_continuation(cx, continuation, retry.get_reply())
                    .inspect_err(|_| has_returned_error = true)?;
                cx.conclude_step()
            });
        if result.is_err() && !has_returned_error {
            self.schedule_retry(slot, retry);
        }
    }
}
