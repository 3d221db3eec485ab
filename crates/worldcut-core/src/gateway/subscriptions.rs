//! Serves clients' subscriptions from [feeds](worldcut_protocol::protocol::session::feed).
//!
//! The gateway keeps a replica of each feed. A subscriber that is new, or whose socket was full,
//! catches up from that replica, so nothing is queued for it and its server does no further work.

mod budgets;
mod delivery;
mod feed;
mod replica;
mod requests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use worldcut_client::protocol::{ActionError, GatewayFrame};
use worldcut_client::subscription::{ChangesFrame, Subscribe, SubscriptionId};
use worldcut_protocol::ids::{Incarnation, NodeId, ObjectId, ShardId};
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::session::feed::{FeedContent, FeedFrame, MAX_NAME_BYTES};
use worldcut_protocol::protocol::session::{EventKind, SessionEvent, SessionRequest};

use self::budgets::{Budgets, compute_charge};
use self::delivery::Reservations;
use self::feed::{Feed, FeedKey, Subscriber, SubscriberId};
use self::replica::Cursor;
use super::session::Session;
use super::{Gateway, Identity, SocketId};
use crate::api::Error;

const MAX_SUBSCRIPTION_COUNT: usize = 64;
/// A connection may subscribe once in this period, after a burst of [`BURST_COUNT`].
const SUBSCRIBE_PERIOD: Duration = Duration::from_millis(50);
const BURST_COUNT: u32 = 2 * MAX_SUBSCRIPTION_COUNT as u32;
/// Above this size of all replicas, the largest feed ends.
const MAX_REPLICA_BYTES: usize = 256 << 20;
const ALL_KEYS: RangeInclusive<u64> = 0..=u64::MAX;

type FeedId = u64;

/// The feeds of the current generation.
#[derive(Default)]
pub(super) struct Feeds {
    last_id: FeedId,
    ids: IndexMap<FeedKey, FeedId, FixedState>,
    by_id: IndexMap<FeedId, Feed, FixedState>,
    /// Each feed's [`Feed::deadline`].
    deadlines: BTreeSet<(Time, FeedId)>,
    /// The sum of [`Feed::get_byte_count`].
    byte_count: usize,
    /// The names that have turned out to be topics. A topic ignores the range, so it has one feed.
    topic_names: BTreeSet<String>,
    /// For the feeds that have ended or been suspended since the last poll.
    closing_requests: Vec<SessionRequest>,
    /// For each server, the time of the first request after its last event.
    silent_since: BTreeMap<NodeId, Time>,
    budgets: Budgets,
    reservations: Reservations,
    /// When budgets and reservations expire next.
    next_expiry: Time,
}

impl Feeds {
    /// A server must not mistake a feed for one of an earlier `incarnation`.
    pub(super) fn new(incarnation: Incarnation) -> Self {
        Self { last_id: incarnation >> 1, ..Self::default() }
    }

    pub(super) fn clear(&mut self) {
        *self = Self { last_id: self.last_id, ..Self::default() };
    }

    pub(super) fn get_deadline(&self) -> Option<Time> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }

    /// Runs `update` on a feed, keeps the indices consistent with it, and removes it once it is unused.
    fn update_feed<T>(&mut self, id: FeedId, update: impl FnOnce(&mut Feed) -> T) -> Option<T> {
        let feed = self.by_id.get_mut(&id)?;
        let (old_deadline, old_byte_count) = (feed.deadline, feed.get_byte_count());
        let result = update(feed);
        self.byte_count = self.byte_count + feed.get_byte_count() - old_byte_count;
        if feed.deadline != old_deadline {
            self.deadlines.remove(&(old_deadline, id));
            self.deadlines.insert((feed.deadline, id));
        }
        if feed.subscribers.is_empty() {
            self.byte_count -= feed.get_byte_count();
            self.deadlines.remove(&(feed.deadline, id));
            self.ids.swap_remove(&feed.key);
            self.closing_requests.extend(feed.suspend(id, Time::ZERO));
            self.by_id.swap_remove(&id);
        }
        Some(result)
    }

    /// Ends all the `subscriptions` of a socket that has closed.
    pub(super) fn remove_socket(&mut self, socket: SocketId, subscriptions: &Subscriptions) {
        self.reservations.release_socket(socket);
        for (&id, &feed_id) in &subscriptions.feed_ids {
            self.update_feed(feed_id, |feed| feed.subscribers.remove(&(socket, id)));
        }
    }
}

/// One connection's subscriptions since its last `sync`.
#[derive(Default)]
pub(super) struct Subscriptions {
    feed_ids: BTreeMap<SubscriptionId, FeedId>,
    /// The time at which its past `subscribe` frames no longer count towards the rate limit.
    rate_expiry: Time,
    /// The part of [`Session::unflushed_byte_count`] with which subscriptions catch up.
    catch_up_byte_count: usize,
    last_catch_up_id: Option<SubscriptionId>,
}

impl Subscriptions {
    fn check_limits(&mut self, now: Time) -> Result<(), Error> {
        if self.feed_ids.len() >= MAX_SUBSCRIPTION_COUNT {
            let message = format!("the connection has {MAX_SUBSCRIPTION_COUNT} subscriptions");
            return Err(Error::new(Error::LIMIT_EXCEEDED, message));
        }
        if self.rate_expiry >= now + SUBSCRIBE_PERIOD * BURST_COUNT {
            let message = format!("the connection subscribes more than every {SUBSCRIBE_PERIOD:?}");
            return Err(Error::new(Error::OVERLOADED, message));
        }
        self.rate_expiry = self.rate_expiry.max(now) + SUBSCRIBE_PERIOD;
        Ok(())
    }
}

/// Returns what `frame` subscribes to, and where in a topic it continues.
fn parse_subscription(
    frame: &Subscribe,
    actor: ObjectId,
) -> Result<(FeedKey, Option<Cursor>), Error> {
    let parse_field = |field: &str, text: &Option<String>| {
        text.as_deref().map(str::parse::<u64>).transpose().map_err(|_| {
            Error::new(Error::INVALID_ACTION, format!("`{field}` is not a decimal 64-bit number"))
        })
    };
    if frame.name.len() > MAX_NAME_BYTES {
        let message = format!("`name` has over {MAX_NAME_BYTES} bytes");
        return Err(Error::new(Error::UNSUPPORTED, message));
    }
    let key = FeedKey {
        object: parse_field("object", &frame.object)?.map_or(actor, ObjectId),
        name: frame.name.clone(),
        keys: parse_field("first_key", &frame.first_key)?.unwrap_or(0)
            ..=parse_field("last_key", &frame.last_key)?.unwrap_or(u64::MAX),
    };
    let cursor = parse_field("stream", &frame.stream)?.zip(frame.next_seq);
    Ok((key, cursor.map(|(stream, next_seq)| Cursor { stream, next_seq })))
}

impl Gateway {
    fn find_session(&mut self, socket: SocketId) -> Option<&mut Session> {
        self.connections.get_mut(&socket)?.session.as_mut()
    }

    pub(super) fn add_subscription(&mut self, now: Time, socket: SocketId, frame: Subscribe) {
        let mut is_synced = false;
        self.update_connection(now, socket, |connection, context| {
            is_synced = connection.get_session()?.is_synced_in(frame.generation, context);
            Ok(())
        });
        if is_synced {
            self.remove_subscription((socket, frame.id));
            if let Err(error) = self.join_feed(now, socket, &frame) {
                self.end_subscription((socket, frame.id), &error);
            }
        }
    }

    fn join_feed(&mut self, now: Time, socket: SocketId, frame: &Subscribe) -> Result<(), Error> {
        let session = self.connections.get_mut(&socket).and_then(|it| it.session.as_mut());
        let session = session.expect("the connection is synced");
        let identity @ Identity { actor, .. } = session.identity;
        let (mut key, cursor) = parse_subscription(frame, actor)?;
        if !self.cluster.has_shard(key.object.get_home()) {
            return Err(describe_missing_object(key.object));
        }
        session.subscriptions.check_limits(now)?;
        let shard = if key.object == actor { session.shard } else { key.object.get_home() };
        let Feeds { ids, by_id, topic_names, budgets, .. } = &mut self.feeds;
        if topic_names.contains(&key.name) {
            key.keys = ALL_KEYS;
        }
        // The other subscribers would pay for this keyframe, and wait for it.
        let feed = ids.get(&key).map(|id| &by_id[id]);
        if feed.is_some_and(|feed| feed.has_replica() && feed.has_other_stream(cursor)) {
            if budgets.get_resume_time(identity) > now {
                let message = format!("actor {actor} continues too many ended streams of topics");
                return Err(Error::new(Error::OVERLOADED, message));
            }
            budgets.charge_actor(now, actor, SUBSCRIBE_PERIOD);
        }
        self.add_subscriber(
            now,
            (key, shard),
            (socket, frame.id),
            Subscriber::new(identity, cursor),
        );
        Ok(())
    }

    /// Opens the feed with `key` at `shard`, unless the gateway has it.
    fn add_subscriber(
        &mut self,
        now: Time,
        (key, shard): (FeedKey, ShardId),
        id @ (socket, subscription_id): SubscriberId,
        subscriber: Subscriber,
    ) {
        let Feeds { last_id, ids, by_id, deadlines, .. } = &mut self.feeds;
        let feed_id = *ids.entry(key).or_insert_with_key(|key| {
            *last_id += 1;
            by_id.insert(*last_id, Feed::new(key.clone(), shard, now));
            deadlines.insert((now, *last_id));
            *last_id
        });
        let session = self.find_session(socket).expect("the connection is synced");
        session.subscriptions.feed_ids.insert(subscription_id, feed_id);
        self.feeds.update_feed(feed_id, |feed| feed.add_subscriber(now, id, subscriber));
        self.send_changes(feed_id, Some(id), None);
    }

    /// Moves the subscribers of a topic's feed that has a range to the feed without one.
    fn merge_topic_feed(&mut self, now: Time, id: FeedId, shard: ShardId) {
        let key = FeedKey { keys: ALL_KEYS, ..self.feeds.by_id[&id].key.clone() };
        self.feeds.topic_names.insert(key.name.clone());
        let subscribers = self.feeds.update_feed(id, |feed| std::mem::take(&mut feed.subscribers));
        for (id, Subscriber { identity, cursor, .. }) in subscribers.unwrap_or_default() {
            self.add_subscriber(now, (key.clone(), shard), id, Subscriber::new(identity, cursor));
        }
    }

    pub(super) fn remove_subscription(&mut self, (socket, id): SubscriberId) {
        let feed_ids = self.find_session(socket).map(|it| &mut it.subscriptions.feed_ids);
        if let Some(feed_id) = feed_ids.and_then(|feed_ids| feed_ids.remove(&id)) {
            self.feeds.update_feed(feed_id, |feed| feed.subscribers.remove(&(socket, id)));
        }
    }

    fn end_subscription(&mut self, (socket, id): SubscriberId, error: &Error) {
        self.remove_subscription((socket, id));
        let error =
            ActionError { code: error.code.to_string(), message: error.message.to_string() };
        let frame = ChangesFrame { id, error: Some(error), ..ChangesFrame::default() };
        self.outbox.send_frame(socket, GatewayFrame::Changes(Box::new(frame)));
    }

    /// Ends the subscriptions to a feed whose actors match `has_ended`.
    fn end_subscriptions(
        &mut self,
        id: FeedId,
        error: &Error,
        has_ended: impl Fn(ObjectId) -> bool,
    ) {
        let subscribers = self.feeds.by_id.get(&id).into_iter().flat_map(|feed| &feed.subscribers);
        let ended = subscribers.filter(|(_, it)| has_ended(it.identity.actor)).map(|(id, _)| *id);
        for subscriber_id in Vec::from_iter(ended) {
            self.end_subscription(subscriber_id, error);
        }
    }

    /// Ends a feed whose object is gone. A subscriber that may lack some of a topic's last messages
    /// first gets a frame that skips a number, which is a gap.
    fn end_missing_feed(&mut self, id: FeedId, error: &Error, has_all_frames: bool) {
        for (&(socket, id), subscriber) in &self.feeds.by_id[&id].subscribers {
            if let Some(Cursor { stream, next_seq }) = subscriber.cursor
                && !(has_all_frames && subscriber.is_current)
            {
                let (stream, seq) = (Some(stream.to_string()), Some(next_seq.saturating_add(1)));
                let frame = ChangesFrame { id, stream, seq, ..ChangesFrame::default() };
                self.outbox.send_frame(socket, GatewayFrame::Changes(Box::new(frame)));
            }
        }
        self.end_subscriptions(id, error, |_| true);
    }

    pub(super) fn handle_feed_event(&mut self, now: Time, id: FeedId, event: SessionEvent) {
        let Some(key) = self.feeds.by_id.get(&id).map(|it| &it.key) else { return };
        match event.kind {
            EventKind::Feed(frame)
                if matches!(frame.content, FeedContent::Messages { .. })
                    && key.keys != ALL_KEYS =>
            {
                self.merge_topic_feed(now, id, event.shard);
            }
            EventKind::Feed(frame) => self.handle_feed_frame(now, id, event.shard, *frame),
            EventKind::Refused(_) => {
                self.end_missing_feed(id, &describe_missing_object(key.object), false);
            }
            _ => _ = self.feeds.update_feed(id, |feed| feed.redirect(now, event.shard)),
        }
    }

    fn handle_feed_frame(&mut self, now: Time, id: FeedId, shard: ShardId, frame: FeedFrame) {
        let Feeds { by_id, budgets, .. } = &mut self.feeds;
        let (object, is_keyframe) = (by_id[&id].key.object, frame.is_keyframe);
        let resume_time = compute_charge(&frame.content).map(|charge| {
            let payer = budgets.find_payer(&by_id[&id]);
            budgets.charge_actor(now, payer.actor, charge);
            budgets.get_resume_time(budgets.find_payer(&by_id[&id]))
        });
        match self.feeds.update_feed(id, |it| it.apply_frame(now, shard, frame)).flatten() {
            None => {}
            Some(Err(error)) if error.code == Error::NOT_FOUND => {
                self.end_missing_feed(id, &error, self.feeds.by_id[&id].is_live());
            }
            Some(Err(error)) => self.end_subscriptions(id, &error, |_| true),
            Some(Ok((denied, difference))) => {
                if !denied.is_empty() {
                    let message = format!("object {object} refuses this subscriber");
                    let error = Error::new(Error::FORBIDDEN, message);
                    self.end_subscriptions(id, &error, |it| denied.binary_search(&it).is_ok());
                }
                self.send_changes(id, None, difference.as_ref());
                // Suspending a feed at its keyframe would only repeat that.
                if let Some(resume_time) = resume_time.filter(|time| *time > now && !is_keyframe) {
                    self.feeds.suspend_feed(id, resume_time);
                }
                self.limit_replica_bytes();
            }
        }
    }

    fn limit_replica_bytes(&mut self) {
        while self.feeds.byte_count > MAX_REPLICA_BYTES
            && let Some((&id, _)) = self.feeds.by_id.iter().max_by_key(|it| it.1.get_byte_count())
        {
            let message = format!("the gateway has {MAX_REPLICA_BYTES} bytes of subscribed rows");
            self.end_subscriptions(id, &Error::new(Error::OVERLOADED, message), |_| true);
        }
    }
}

fn describe_missing_object(object: ObjectId) -> Error {
    Error::new(Error::NOT_FOUND, format!("object {object} does not exist"))
}
