//! Messages that have arrived and have not been applied.
//!
//! Cheap messages are applied in the order of arrival. Those for an expensive object or of an
//! expensive type move to a queue for that [`Flow`], which is safe because messages have no order.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;
use worldcut_protocol::codec;
use worldcut_protocol::defect::Defect;
use worldcut_protocol::envelope::{
    list_messages, peek_credit, peek_destination, peek_shard, push_message, split_message,
};
use worldcut_protocol::ids::{Currency, ObjectId, ShardId};
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::traffic::{Batch, Flow};
use worldcut_protocol::rows::{Body, Envelope};
use worldcut_protocol::settings::TICK_PERIOD;

use super::Server;
use super::batch_list::BatchList;
use super::fair_queue::{FairQueue, MIN_TRACKED_COST};
use super::step::Step;
use crate::world::{Dispatcher, MIN_LARGE_MESSAGE_BYTES, PREFETCH_COUNT};

/// What a message counts for in the limit, beside its bytes. It keeps a backlog of small messages
/// to about a tick of work, and with it the in-flight log that every snapshot must write.
const MESSAGE_COST: usize = 512;

/// An arrival whose object is being prefetched.
struct Arrival<'a> {
    message: &'a [u8],
    /// The offset at which the next arrival starts.
    end: usize,
    shard: ShardId,
    object: ObjectId,
    /// See [`peek_credit`].
    credit: Option<(Currency, u64)>,
    /// The index of `shard` in [`Server::shards`], if it is loaded, and the object's likely slot.
    location: Option<(usize, usize)>,
}

pub(super) struct DeferredMessage {
    /// A batch of one message.
    batch: Bytes,
    /// [`Inbox::time`] when it was deferred.
    time: Time,
}

#[derive(Default)]
pub(super) struct Inbox {
    arrivals: BatchList,
    arrival_count: usize,
    /// Messages for shards that are still being loaded.
    held: Vec<u8>,
    /// Batches of one message each, by the object whose cold rows or mirrors they wait for.
    waiting: BTreeMap<(ShardId, ObjectId), Vec<Bytes>>,
    waiting_count: usize,
    /// See [`Defect::SkipWaitingMessages`].
    omits_waiting_messages: bool,
    waiting_byte_count: usize,
    pub deferred: FairQueue<Flow, DeferredMessage>,
    deferred_count: usize,
    deferred_byte_count: usize,
    /// A time that advances by at most a tick period between two polls, so that neither a pause of
    /// the process nor one slow handler counts as a backlog.
    time: Time,
    last_poll: Time,
    /// One arrival after another is timed: the messages up to it, its `time`, and the last delay.
    timed_count: Option<usize>,
    timed_since: Time,
    previous_delay: Duration,
}

impl Inbox {
    pub(super) fn is_empty(&self) -> bool {
        !self.has_arrivals() && self.deferred.is_empty() && self.waiting.is_empty()
    }

    pub(super) fn has_arrivals(&self) -> bool {
        self.arrival_count > 0
    }

    /// Returns the size of the backlog, for comparison with `server.max_queue_bytes`.
    pub(super) fn get_cost(&self) -> usize {
        let message_count = self.arrival_count + self.deferred_count + self.waiting_count;
        self.get_byte_count() + message_count * MESSAGE_COST
    }

    pub(super) fn get_byte_count(&self) -> usize {
        let postponed_count = self.held.len() + self.deferred_byte_count + self.waiting_byte_count;
        self.arrivals.get_byte_count() + postponed_count
    }

    /// Returns every message, in a list that shares the bytes of all but the held ones.
    pub(super) fn share_messages(&self) -> BatchList {
        let mut list = self.arrivals.clone();
        let deferred = self.deferred.list_backlogs().flat_map(|(_, messages)| messages);
        deferred.for_each(|message| list.push_shared(&message.batch));
        let waiting = self.waiting.values().filter(|_| !self.omits_waiting_messages);
        waiting.flatten().for_each(|batch| list.push_shared(batch));
        list.push_batch(&self.held);
        list
    }

    pub(super) fn push_batch(&mut self, batch: &[u8]) {
        self.arrival_count += list_messages(batch).count();
        self.arrivals.push_batch(batch);
    }

    /// Like [`Self::push_batch`], without a copy if `batch` is large.
    pub(super) fn push_shared_batch(&mut self, batch: &Batch) {
        if batch.len() < MIN_LARGE_MESSAGE_BYTES {
            return self.push_batch(batch);
        }
        self.arrival_count += list_messages(batch).count();
        self.arrivals.push_shared(&batch.to_bytes());
    }

    pub(super) fn release_held(&mut self) {
        let held = std::mem::take(&mut self.held);
        self.push_batch(&held);
    }

    fn push_waiting(&mut self, object: (ShardId, ObjectId), message: &[u8]) {
        let mut batch = Vec::new();
        push_message(&mut batch, message);
        self.waiting_count += 1;
        self.waiting_byte_count += batch.len();
        self.waiting.entry(object).or_default().push(batch.into());
    }

    /// Returns the waiting messages whose object `is_ready` to the arrivals.
    pub(super) fn resume_messages(&mut self, is_ready: impl Fn(ShardId, ObjectId) -> bool) {
        let ready = self.waiting.extract_if(.., |(shard, object), _| is_ready(*shard, *object));
        let batches = Vec::from_iter(ready.flat_map(|(_, batches)| batches));
        for batch in &batches {
            self.waiting_count -= 1;
            self.waiting_byte_count -= batch.len();
            self.push_batch(batch);
        }
    }

    /// Drops the messages for shards that `is_kept` rejects.
    pub(super) fn retain_shards(&mut self, is_kept: impl Fn(ShardId) -> bool) {
        let arrivals = self.share_messages().filter_messages(|it| is_kept(peek_shard(it)));
        let arrival_count = arrivals.list_messages().count();
        *self = Self { arrivals, arrival_count, ..Self::default() };
    }

    /// Returns how long arrivals wait.
    pub(super) fn get_delay(&self) -> Duration {
        self.previous_delay.max(self.time - self.timed_since)
    }

    /// Lists how long the oldest deferred message of each flow has waited.
    pub(super) fn list_flow_delays(&self) -> impl Iterator<Item = (Flow, Duration)> {
        self.deferred.list_backlogs().map(|(flow, messages)| (flow, self.time - messages[0].time))
    }

    /// Call this once in each poll, after its handlers.
    pub(super) fn update_delay(&mut self, now: Time) {
        self.time += (now - std::mem::replace(&mut self.last_poll, now)).min(TICK_PERIOD);
        if self.timed_count.is_none_or(|count| count == 0) {
            let delay = self.time - std::mem::replace(&mut self.timed_since, self.time);
            let is_backlogged = self.timed_count.is_some() && self.has_arrivals();
            self.previous_delay = if is_backlogged { delay } else { Duration::ZERO };
            self.timed_count = self.has_arrivals().then_some(self.arrival_count);
        }
    }

    /// Returns the flow to which a message for `object` belongs, if that is expensive. An object's
    /// own flow comes first, so that it delays no other object's messages of the same type.
    fn find_expensive_flow(
        &self,
        object: ObjectId,
        find_type_flow: impl FnOnce() -> Option<Flow>,
    ) -> Option<Flow> {
        let expensive = self.deferred.get_expensive_flows();
        if expensive.contains(&Flow::Object(object)) {
            Some(Flow::Object(object))
        } else if let Some(Flow::Type(..)) = expensive.last() {
            // Types sort last. While none is expensive, no message is decoded twice.
            find_type_flow().filter(|flow| expensive.contains(flow))
        } else {
            None
        }
    }

    /// `batch` has one message.
    pub(super) fn defer_message(&mut self, flow: Flow, batch: Bytes) {
        self.deferred_count += 1;
        self.deferred_byte_count += list_messages(&batch).map(<[u8]>::len).sum::<usize>();
        self.deferred.push_item(flow, DeferredMessage { batch, time: self.time });
    }

    /// Removes the oldest `count` arrivals, of `byte_count` bytes.
    fn remove_arrivals(&mut self, count: usize, byte_count: usize) {
        self.arrival_count -= count;
        self.timed_count = self.timed_count.map(|timed_count| timed_count.saturating_sub(count));
        self.arrivals.remove_bytes(byte_count);
    }
}

impl Server {
    /// Applies or defers the oldest arrivals, as many as are prefetched together.
    pub(super) fn apply_arrivals(&mut self, step: &mut Step) {
        // Handlers send to the executor's outbox, so nothing arrives while the buffer is taken.
        let arrivals = std::mem::take(&mut self.run.inbox.arrivals);
        let mut upcoming = SmallVec::new();
        self.prefetch_arrivals(arrivals.get_first_batch(), &mut upcoming);
        let (mut count, mut byte_count) = (0, 0);
        let mut credited_shards = SmallVec::<[_; PREFETCH_COUNT]>::new();
        while step.has_time()
            && let Some(&Arrival { message, end, shard, object, credit, location }) =
                upcoming.get(count)
        {
            let range = byte_count..end;
            (count, byte_count) = (count + 1, end);
            let expensive_flow = self.run.inbox.find_expensive_flow(object, || {
                let shard = location.map(|(shard_index, _)| &self.shards[shard_index].shard);
                find_type_flow(message, |reply_id| shard?.find_continuation_tag(object, reply_id))
            });
            let owned = location.map(|(shard_index, slot)| {
                self.shards[shard_index].shard.table.suggest_slot(slot);
                &mut self.shards[shard_index]
            });
            if expensive_flow.is_none()
                && let Some(attached) = credit
                && let Some(owned) = owned
            {
                let (game, executor) = (&*self.game, &mut self.executor);
                Dispatcher { game, shard: &mut owned.shard, executor }
                    .apply_credit(message, object, attached);
                credited_shards.push(shard);
                continue;
            }
            self.charge_credits(&std::mem::take(&mut credited_shards), step);
            if let Some(flow) = expensive_flow {
                self.run.inbox.defer_message(flow, arrivals.slice_first_batch(range));
                step.measure_cost();
                continue;
            }
            let (cost, continuation_tag) = self.apply_message(shard, message, step);
            if cost >= MIN_TRACKED_COST {
                let type_flow = find_type_flow(message, |_| continuation_tag);
                for flow in type_flow.into_iter().chain([Flow::Object(object)]) {
                    self.run.inbox.deferred.charge_flow(flow, cost);
                }
            }
        }
        self.charge_credits(&credited_shards, step);
        drop(upcoming);
        self.run.inbox.arrivals = arrivals;
        self.run.inbox.remove_arrivals(count, byte_count);
    }

    /// Measures consecutive credits together: each runs no game code, and takes about as long as
    /// two readings of the clock. The first one's shard is charged, as a sample of `shards`.
    fn charge_credits(&mut self, shards: &[ShardId], step: &mut Step) {
        if let Some(owned) = shards.first().and_then(|shard| self.shards.get_mut(shard)) {
            owned.usage.busy_time += step.measure_total_cost(shards.len() as u32);
        }
    }

    pub(super) fn apply_deferred_message(&mut self, flow: Flow, step: &mut Step) {
        let inbox = &mut self.run.inbox;
        let Some(message) = inbox.deferred.pop_item(flow) else { return };
        let bytes = list_messages(&message.batch).next().expect("the batch has one message");
        let (shard, object) = peek_destination(bytes);
        let object_flow = Some(Flow::Object(object)).filter(|object_flow| *object_flow != flow);
        let expensive = inbox.deferred.get_expensive_flows();
        if let Some(object_flow) = object_flow.filter(|flow| expensive.contains(flow)) {
            inbox.deferred.push_item(object_flow, message);
            step.measure_cost();
            return;
        }
        inbox.deferred_count -= 1;
        inbox.deferred_byte_count -= bytes.len();
        let (cost, _) = self.apply_message(shard, bytes, step);
        for flow in object_flow.filter(|_| cost >= MIN_TRACKED_COST).into_iter().chain([flow]) {
            self.run.inbox.deferred.charge_flow(flow, cost);
        }
    }

    /// Applies `message`, or keeps it until `shard` has loaded its rows and its mirrors. Returns the
    /// cost, and the tag of the continuation that has run, if any.
    fn apply_message(
        &mut self,
        shard: ShardId,
        message: &[u8],
        step: &mut Step,
    ) -> (Duration, Option<u32>) {
        if let Some(owned) = self.shards.get(&shard) {
            let awaited = owned.shard.find_awaited_object(&self.game, message).or_else(|| {
                let is_blocked = owned.shard.mirrors.is_awaited() && may_run_game_code(message);
                is_blocked.then(|| peek_destination(message).1)
            });
            if let Some(object) = awaited {
                self.run.inbox.omits_waiting_messages =
                    self.config.defects.contains(Defect::SkipWaitingMessages);
                self.run.inbox.push_waiting((shard, object), message);
                return (step.measure_cost(), None);
            }
            let mut tag = None;
            let cost = self.run_metered(shard, step, |it| tag = it.apply_message(message));
            return (cost, tag);
        }
        push_message(&mut self.run.inbox.held, message);
        (step.measure_cost(), None)
    }

    /// Fills `upcoming` with the first messages of `batch`, and prefetches their objects.
    fn prefetch_arrivals<'a>(
        &self,
        batch: &'a [u8],
        upcoming: &mut SmallVec<[Arrival<'a>; PREFETCH_COUNT]>,
    ) {
        let get_objects = |shard_index: usize| self.shards[shard_index].shard.table.get_objects();
        let mut rest = batch;
        while upcoming.len() < PREFETCH_COUNT
            && let Some(message) = split_message(&mut rest)
        {
            let ((shard, object), credit) = (peek_destination(message), peek_credit(message));
            let location = self.shards.get_index_of(&shard).map(|shard_index| (shard_index, 0));
            location.inspect(|(shard_index, _)| get_objects(*shard_index).prefetch_link(object));
            let end = batch.len() - rest.len();
            upcoming.push(Arrival { message, end, shard, object, credit, location });
        }
        for Arrival { object, location, .. } in upcoming.iter_mut() {
            if let Some((shard_index, slot)) = location {
                *slot = get_objects(*shard_index).prefetch_entry(*object);
            }
        }
        for arrival in upcoming.iter().filter(|it| !matches!(it.credit, Some((Currency::GOLD, _))))
        {
            let object =
                arrival.location.and_then(|(index, slot)| get_objects(index).get_value(slot));
            object.inspect(|object| object.prefetch_outer_rows());
        }
    }
}

fn may_run_game_code(message: &[u8]) -> bool {
    let envelope: Envelope = codec::decode(message).expect("only the engine writes envelopes");
    matches!(envelope.body, Body::Request { .. } | Body::KeyedRequest { .. } | Body::Reply { .. })
}

/// Returns `None` for a message that involves no type of the game's. A reply belongs to the type of
/// its continuation, whose tag `find_continuation_tag` returns for the reply's id.
fn find_type_flow(
    message: &[u8],
    find_continuation_tag: impl FnOnce(u64) -> Option<u32>,
) -> Option<Flow> {
    if peek_credit(message).is_some() {
        return None;
    }
    let envelope: Envelope = codec::decode(message).expect("only the engine writes envelopes");
    let tag = match envelope.body {
        Body::Request { message: value, .. } | Body::KeyedRequest { message: value, .. } => {
            value.tag
        }
        Body::Reply { call_id, outcome, .. } => {
            find_continuation_tag(call_id).or(outcome.ok().map(|value| value.tag))?
        }
        _ => return None,
    };
    Some(Flow::Type(envelope.shard, tag))
}

/// Returns the messages of `batch` that are for shards that `is_kept` accepts.
pub(super) fn filter_batch(batch: &[u8], is_kept: impl Fn(ShardId) -> bool) -> Vec<u8> {
    let mut kept = Vec::with_capacity(batch.len());
    let messages = list_messages(batch).filter(|message| is_kept(peek_shard(message)));
    messages.for_each(|message| push_message(&mut kept, message));
    kept
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay after polls that each apply 500 messages of a constant backlog.
    fn measure_delay_ms(poll_period_ms: u64, poll_count: u64, backlog_count: usize) -> u128 {
        let mut inbox = Inbox::default();
        for index in 1..=poll_count {
            inbox.arrival_count = backlog_count + 500;
            inbox.remove_arrivals(500, 0);
            inbox.update_delay(Time::from_millis(poll_period_ms * index));
        }
        inbox.get_delay().as_millis()
    }

    #[test]
    fn the_delay_is_that_of_a_backlog_and_not_its_length_or_a_pause() {
        assert_eq!(measure_delay_ms(1, 1_000, 50_000), 100);
        assert_eq!(measure_delay_ms(1_000, 3, 5_000), 100);
        assert_eq!(measure_delay_ms(30, 100, 0), 0);
        assert!((30..100).all(|poll_count| measure_delay_ms(30, poll_count, 5_000) == 300));
    }

    #[test]
    fn cuts_and_handoffs_share_the_bytes_of_a_backlog() {
        let (mut inbox, message, mut batch) = (Inbox::default(), vec![0; 500_000], Vec::new());
        push_message(&mut batch, &message);
        for _ in 0..10 {
            inbox.push_batch(&batch);
            inbox.defer_message(Flow::Object(ObjectId(0)), batch.clone().into());
        }
        let list_addresses =
            |list: &BatchList| Vec::from_iter(list.list_messages().map(<[u8]>::as_ptr));
        let first_cut = inbox.share_messages();
        assert_eq!(list_addresses(&first_cut).len(), 20);
        assert_eq!(list_addresses(&inbox.share_messages()), list_addresses(&first_cut));
        inbox.retain_shards(|_| true);
        assert_eq!(list_addresses(&inbox.share_messages()), list_addresses(&first_cut));
    }
}
