//! Work that runs off the tick thread (`journal/decisions/jobs.md`).
//!
//! A job is a call whose request waits as a [`tag::JOB`] row of the zone's object. The step that
//! removes the row sends the reply, so a snapshot has exactly one of the two. The reply follows its
//! caller like any other, and a new owner of the shard, or a rollback, runs the job again.

use std::any::type_name;
use std::cell::Cell;
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use worldcut_protocol::codec::{self, Slice};
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::quarantine::HandlerId;
use worldcut_protocol::rows::{AttachedAssets, Body, Envelope, RowKey, Typed, tag};
use worldcut_protocol::transfers::{Cause, Trace};

use super::progress::READ_ONLY_BIT;
use super::{
    Context, Error, Game, MAX_MESSAGE_BYTES, Message, Origin, Outcome, Result, Sender, Stored,
    TypedExt, check_size,
};
use crate::world::{Dispatcher, Invocation, Shard, Value};

/// The most unfinished jobs of one zone.
pub const MAX_PENDING_JOBS: usize = 4_096;

/// The most bytes in the inputs of one zone's unfinished jobs.
pub const MAX_PENDING_JOB_BYTES: usize = 4 << 20;

/// A job that runs for longer fails with `limit_exceeded`.
pub const JOB_TIMEOUT: Duration = Duration::from_secs(30);

/// The tag, the version and the encoding of a job's result.
pub(crate) type JobOutput = (u32, u16, Vec<u8>);
pub(crate) type JobFunction = Box<dyn Fn(&Game, Typed) -> Result<JobOutput> + Send + Sync>;

thread_local! {
    /// It has no destructor, so it can be read in a signal handler and during `exit`.
    static RUNNING_JOB: Cell<Option<HandlerId>> = const { Cell::new(None) };
}

impl Game {
    /// Registers the function that computes the reply to [`Context::start_job`] with an input `J`.
    ///
    /// It runs on another thread, and again after a rollback or a move of its shard, so it must have
    /// no effect but its result. It can capture read-only data, such as a navigation mesh.
    pub fn add_job<J: Message>(
        &mut self,
        job: impl Fn(J) -> Result<J::Reply> + Send + Sync + 'static,
    ) {
        self.add_type::<J>();
        self.add_type::<J::Reply>();
        self.name_handler::<J>();
        self.signatures.sent_replies.insert(J::TAG, J::Reply::TAG);
        let job: JobFunction = Box::new(move |game, input| {
            let mut bytes = Vec::new();
            let Typed { tag, version, .. } = game.encode_value(&job(input.decode()?)?, &mut bytes);
            check_size("a job's result", bytes.len(), MAX_MESSAGE_BYTES)?;
            Ok((tag, version, bytes))
        });
        assert!(
            self.jobs.insert(J::TAG, job).is_none(),
            "job {} is registered twice",
            type_name::<J>()
        );
    }

    /// Runs the job of a [`tag::JOB`] row.
    pub(crate) fn run_job(&self, row: &[u8]) -> Result<JobOutput> {
        let (caller, _, input) = decode_job(row);
        let job = self.jobs.get(&input.tag).ok_or_else(|| {
            Error::new(Error::UNSUPPORTED, format!("no job has the tag {}", input.tag))
        })?;
        RUNNING_JOB.set(Some(HandlerId { object: caller, tag: input.tag }));
        let result = catch_unwind(AssertUnwindSafe(|| job(self, input)));
        RUNNING_JOB.set(None);
        result.unwrap_or_else(|_| Err(Error::new(Error::INTERNAL, "a job panicked")))
    }
}

/// Returns the caller and the input's tag of the job that this thread is running, for the quarantine of
/// one that ends the process. It is async-signal-safe.
#[doc(hidden)]
pub fn get_running_job() -> Option<HandlerId> {
    RUNNING_JOB.get()
}

/// Returns the caller, the call's id and the input of a [`tag::JOB`] row.
fn decode_job(row: &[u8]) -> (ObjectId, u64, Typed<'_>) {
    match codec::decode::<Envelope>(row).map(|envelope| envelope.body) {
        Ok(Body::Request { from, call: Some((_, call_id)), message }) => (from, call_id, message),
        _ => panic!("only the engine writes job rows"),
    }
}

/// Returns the id under which the job of a [`tag::JOB`] row is quarantined.
pub(crate) fn decode_job_handler(row: &[u8]) -> HandlerId {
    let (object, _, input) = decode_job(row);
    HandlerId { object, tag: input.tag }
}

impl Context<'_> {
    /// Like [`Self::call_then`], but the reply comes from the function that [`Game::add_job`] has
    /// registered for `J`. The continuation runs exactly once, wherever this object is by then.
    ///
    /// Fails with `overloaded` at [`MAX_PENDING_JOBS`] or [`MAX_PENDING_JOB_BYTES`]. Quarantined jobs
    /// count only against another quarantined one, which then fails with `quarantined`.
    pub fn start_job<J: Message, C: Message>(&mut self, input: J, continuation: C) -> Outcome<C> {
        let (game, shard) = (self.game, self.shard);
        if !game.jobs.contains_key(&J::TAG) {
            let message = format!("call `game.add_job::<{}>` before starting it", type_name::<J>());
            return Err(Error::new(Error::UNSUPPORTED, message));
        }
        game.check_continuation::<J, C>()?;
        self.check_capacity(shard.id)?;
        let (mut input_buffer, mut continuation_buffer) = (Vec::new(), Vec::new());
        let message = game.encode_value(&input, &mut input_buffer);
        check_size("a job's input", message.bytes.0.len(), MAX_MESSAGE_BYTES)?;
        let (jobs, staging) = (&shard.table.indexes.jobs, &self.executor.staging);
        let mut job_count = jobs.runnable.jobs.len() + staging.job_count;
        let mut job_bytes = jobs.runnable.byte_count + staging.job_bytes;
        let handler = HandlerId { object: self.id, tag: J::TAG };
        if handler.is_quarantined(&self.executor.quarantined) {
            job_count += jobs.suspended.jobs.len();
            job_bytes += jobs.suspended.byte_count;
        }
        if job_count >= MAX_PENDING_JOBS || job_bytes >= MAX_PENDING_JOB_BYTES {
            self.executor.check_quarantine(handler)?;
            let message =
                format!("zone {} has {job_count} unfinished jobs of {job_bytes} bytes", shard.id);
            return Err(self.executor.refuse_call(message));
        }
        let continuation = game.encode_value(&continuation, &mut continuation_buffer);
        self.await_reply(Some(continuation), |context, call_id| {
            let envelope = Envelope {
                shard: shard.id,
                to: ObjectId::from_zone(shard.id),
                forwarded_migration_count: None,
                attached: AttachedAssets::default(),
                body: Body::Request { from: context.id, call: Some((shard.id, call_id)), message },
                trace: Trace::Cause(context.get_cause()),
            };
            let key = RowKey::new(tag::JOB, context.generate_internal_id());
            let row = Value::encode(&envelope, &mut context.executor.scratch);
            let staging = &mut context.executor.staging;
            staging.job_count += 1;
            staging.job_bytes += row.len();
            staging.outbox_rows.push((key, row));
            Ok(())
        })
    }
}

impl Shard {
    /// Lists the id and the row of each unfinished job that is not in `quarantined`, oldest first.
    pub(crate) fn list_jobs(
        &mut self,
        quarantined: &BTreeSet<HandlerId>,
    ) -> impl Iterator<Item = (u64, &Value)> {
        self.table.indexes.jobs.apply_quarantines(quarantined);
        let (table, zone) = (&self.table, ObjectId::from_zone(self.id));
        table.indexes.jobs.runnable.jobs.keys().map(move |&id| {
            (
                id,
                table.get_row(zone, RowKey::new(tag::JOB, id)).expect("the index follows the rows"),
            )
        })
    }
}

impl Dispatcher<'_> {
    /// Sends `result` to the caller of the job `job_id`, unless that has been finished already.
    pub(crate) fn finish_job(&mut self, job_id: u64, result: Result<JobOutput>) {
        let (zone, key) = (ObjectId::from_zone(self.shard.id), RowKey::new(tag::JOB, job_id));
        let Some(row) = self.shard.table.get_row(zone, key) else { return };
        let (caller, call_id, _) = decode_job(row);
        let cause = codec::decode::<Envelope>(row).map_or(Cause::Engine, |it| it.trace.get_cause());
        let slot = self.shard.table.find_object(zone).expect("it has the job's row");
        self.execute_engine_step(
            Invocation::new(slot, Sender::Timer, Origin::Discard).with_cause(cause),
            |context| {
                context.remove_row(key);
                match result {
                    Ok((tag, version, bytes)) => {
                        let value = Typed { tag, version, bytes: Slice(&bytes) };
                        context.send_reply(caller, call_id | READ_ONLY_BIT, Ok(value));
                    }
                    Err(error) => context.send_reply(caller, call_id, Err(&error.truncate())),
                }
                Ok(())
            },
        );
    }
}
