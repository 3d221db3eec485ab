//! The server's side of [feeds](worldcut_protocol::protocol::session::feed).
//!
//! Nothing here is saved or migrates. After a migration, a shard move or a rollback, each gateway
//! asks the object's new owner for a keyframe (`journal/decisions/subscriptions.md`).

mod changed_rows;
mod frames;
mod topic;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use foldhash::fast::FixedState;
use indexmap::IndexMap;
use rand::Rng;
use worldcut_protocol::columns::{Column, Word};
use worldcut_protocol::ids::{NodeId, ObjectId, Tick};
use worldcut_protocol::protocol::session::feed::{Audience, FeedContent, FeedFrame, FeedRequest};
use worldcut_protocol::protocol::session::{ConnectionId, EventKind, SessionEvent};
use worldcut_protocol::rows::RowKey;

pub(super) use self::changed_rows::ChangedRows;
use self::frames::{Cause, FrameEncoder, build_error_frame};
use self::topic::Topic;
use super::Dispatcher;
use crate::api::Error;

/// A feed ends this long after its last renewal, and a topic keeps a message for as long.
const RETENTION_TICKS: Tick = 200;
const EXPIRY_PERIOD_TICKS: Tick = 20;
/// Once a server's tick has encoded changes for this long, each shard sends those of only one more object.
const MAX_ENCODING_TIME: Duration = Duration::from_millis(20);

/// A gateway, and its id for a feed.
type FeedAddress = (NodeId, ConnectionId);

/// The feeds and the topics of one shard's objects.
#[derive(Default)]
pub(crate) struct Feeds {
    objects: IndexMap<ObjectId, ObjectFeeds, FixedState>,
    /// By object, and by the index of the topic's source.
    topics: BTreeMap<(ObjectId, usize), Topic>,
    /// The objects whose topics have messages that their feeds lack.
    publishers: Vec<ObjectId>,
    next_expiry_tick: Tick,
    /// The index in `objects` at which the last tick ran out of time.
    stop_index: usize,
}

#[derive(Default)]
struct ObjectFeeds {
    feeds: BTreeMap<FeedAddress, Feed>,
    /// The gold column as of the last frames. Its writes bypass [`ChangedRows`].
    gold: Word,
}

struct Feed {
    source_index: usize,
    keys: RangeInclusive<u64>,
    /// See [`FeedRequest`].
    attempt: u64,
    subscribers: Vec<ObjectId>,
    /// That of the last frame.
    sequence: u64,
    /// For a topic, the first message that no frame has had.
    next_seq: u64,
    renewal_tick: Tick,
}

impl Feeds {
    /// Returns whether any client subscribes to `object`.
    pub(crate) fn has_subscribers(&self, object: ObjectId) -> bool {
        self.objects.contains_key(&object)
    }
}

impl Dispatcher<'_> {
    /// Answers `request` for the object `id`, which is in this shard.
    pub(super) fn serve_feed_request(
        &mut self,
        address: FeedAddress,
        id: ObjectId,
        request: &FeedRequest,
    ) {
        let &FeedRequest { ref name, ref keys, attempt, needs_keyframe, ref subscribers, .. } =
            request;
        if request.is_closing {
            return self.close_feed(address, id, attempt);
        }
        let Some(source_index) = self.game.find_source(name) else {
            let error = Error::new(Error::UNSUPPORTED, format!("no subscription is named {name}"));
            return self.send_feed_event(address, build_error_frame(attempt, &error));
        };
        if !self.can_read_source(id, source_index) {
            return;
        }
        let (feeds, renewal_tick) = (&mut self.shard.feeds, self.executor.tick);
        let known = feeds.objects.get_mut(&id).and_then(|object| object.feeds.get_mut(&address));
        let cause = match known {
            Some(feed) if attempt < feed.attempt => return,
            Some(feed) if attempt == feed.attempt => {
                feed.renewal_tick = renewal_tick;
                feed.subscribers.clone_from(subscribers);
                Cause::Renewal
            }
            _ if !needs_keyframe => return self.send_feed_event(address, EventKind::Moved),
            _ => {
                let feed = Feed {
                    source_index,
                    keys: keys.clone(),
                    attempt,
                    subscribers: subscribers.clone(),
                    sequence: self.executor.process.random.next_u64(),
                    next_seq: 0,
                    renewal_tick,
                };
                self.add_feed(address, id, feed);
                Cause::Keyframe
            }
        };
        self.send_feed_frames(id, cause, Some(address));
    }

    fn close_feed(&mut self, address: FeedAddress, id: ObjectId, attempt: u64) {
        let Some(object) = self.shard.feeds.objects.get_mut(&id) else { return };
        object
            .feeds
            .extract_if(address..=address, |_, feed| feed.attempt <= attempt)
            .for_each(drop);
        if object.feeds.is_empty() {
            self.take_feeds(id);
        }
    }

    fn take_feeds(&mut self, id: ObjectId) -> BTreeMap<FeedAddress, Feed> {
        let Some(object) = self.shard.feeds.objects.swap_remove(&id) else {
            return BTreeMap::new();
        };
        self.shard.table.indexes.changed_rows.remove_object(id);
        object.feeds
    }

    fn add_feed(&mut self, address: FeedAddress, id: ObjectId, feed: Feed) {
        // The changes that precede the keyframe belong to the earlier feeds only.
        if self.shard.feeds.has_subscribers(id) {
            self.send_row_changes(id);
        }
        match self.game.sources[feed.source_index].kind.get_row_tag() {
            Some(row_tag) => self.shard.table.indexes.changed_rows.watch_object(id, row_tag),
            None => _ = self.get_topic(id, feed.source_index),
        }
        let gold = self.shard.table.get_object(id).map(|object| object.get_word(Column::Gold));
        let object = self.shard.feeds.objects.entry(id).or_default();
        object.gold = gold.unwrap_or_default();
        object.feeds.insert(address, feed);
    }

    /// Returns whether the rows are in memory that the source and its rule read.
    fn can_read_source(&self, id: ObjectId, source_index: usize) -> bool {
        self.game.sources[source_index].rule.is_none() || self.shard.request_residency(id)
    }

    fn get_topic(&mut self, id: ObjectId, source_index: usize) -> &mut Topic {
        let random = &mut self.executor.process.random;
        let entry = self.shard.feeds.topics.entry((id, source_index));
        entry.or_insert_with(|| Topic::new(random.next_u64()))
    }

    /// Adds a committed message to a topic of `id`. [`Self::send_topic_messages`] sends it.
    pub(super) fn add_topic_message(&mut self, id: ObjectId, source_index: usize, json: Bytes) {
        let tick = self.executor.tick;
        self.get_topic(id, source_index).push_message(tick, json);
        let feeds = &mut self.shard.feeds;
        if feeds.has_subscribers(id) && feeds.publishers.last() != Some(&id) {
            feeds.publishers.push(id);
            if self.executor.publishing_shards.last() != Some(&self.shard.id) {
                self.executor.publishing_shards.push(self.shard.id);
            }
        }
    }

    pub(crate) fn send_topic_messages(&mut self) {
        for id in std::mem::take(&mut self.shard.feeds.publishers) {
            self.send_feed_frames(id, Cause::Messages, None);
        }
    }

    /// Sends the rows that have changed since the last tick. Objects that [`MAX_ENCODING_TIME`] leaves
    /// out keep their changes, and go first in the next tick.
    pub(super) fn update_feeds(&mut self) {
        if self.executor.tick >= self.shard.feeds.next_expiry_tick {
            self.remove_expired_feeds();
        }
        let object_count = self.shard.feeds.objects.len();
        if object_count == 0 {
            return;
        }
        let (last_tick, used_time) = self.executor.feed_usage;
        let mut used_time =
            if last_tick == self.executor.tick { used_time } else { Duration::ZERO };
        let mut last_reading = (self.executor.process.clock)();
        let stop_index = std::mem::take(&mut self.shard.feeds.stop_index).min(object_count);
        // A frame can remove the object at `index`, which moves the last one there.
        for index in (stop_index..object_count).chain(0..stop_index).rev() {
            let Some((&id, _)) = self.shard.feeds.objects.get_index(index) else { continue };
            if self.send_row_changes(id) {
                let reading = (self.executor.process.clock)();
                used_time += reading - std::mem::replace(&mut last_reading, reading);
                if used_time > MAX_ENCODING_TIME {
                    self.shard.feeds.stop_index = index;
                    break;
                }
            }
        }
        self.executor.feed_usage = (self.executor.tick, used_time);
    }

    /// Returns whether `id` has had any changes.
    fn send_row_changes(&mut self, id: ObjectId) -> bool {
        let (table, object) = (&mut self.shard.table, &mut self.shard.feeds.objects[&id]);
        let mut keys = table.indexes.changed_rows.take_keys(id);
        let gold = table.get_object(id).map(|it| it.get_word(Column::Gold)).unwrap_or_default();
        if std::mem::replace(&mut object.gold, gold) != gold {
            keys.insert(RowKey::GOLD);
        }
        if !keys.is_empty() {
            self.send_feed_frames(id, Cause::Rows(&keys), None);
        }
        !keys.is_empty()
    }

    /// Sends a frame to each feed of `id` that `cause` concerns, or only to that at `address`.
    fn send_feed_frames(&mut self, id: ObjectId, cause: Cause, address: Option<FeedAddress>) {
        // A renewal's frame can admit a subscriber, who then sees the gateway's copy of the rows.
        if let Cause::Renewal = cause {
            self.send_row_changes(id);
        }
        let Feeds { objects, topics, .. } = &mut self.shard.feeds;
        let Some(object) = objects.get_mut(&id) else { return };
        let mut encoder = FrameEncoder::new(self.game, &self.shard.table, id);
        let mut ended_addresses = Vec::new();
        let feeds = match address {
            Some(address) => object.feeds.range_mut(address..=address),
            None => object.feeds.range_mut(..),
        };
        for (&(gateway, connection), feed) in feeds {
            let topic = topics.get(&(id, feed.source_index));
            let Some((kind, has_ended)) = encoder.encode_frame(self.executor, feed, topic, cause)
            else {
                continue;
            };
            let event = SessionEvent { connection, shard: self.shard.id, kind };
            self.executor.events.push((gateway, event));
            ended_addresses.extend(has_ended.then_some((gateway, connection)));
        }
        ended_addresses.iter().for_each(|address| _ = object.feeds.remove(address));
        if object.feeds.is_empty() {
            self.take_feeds(id);
        }
    }

    /// Sends the unsent messages of an object that is being destroyed, and then the end of its feeds.
    pub(super) fn send_last_frames(&mut self, id: ObjectId) {
        if !self.shard.feeds.has_subscribers(id) {
            return;
        }
        let system = self.executor.process.tracker.get_running_handler();
        self.send_feed_frames(id, Cause::Messages, None);
        // A system that has destroyed the object goes on after the rules, under the watchdog.
        if let Some((_, handler)) = system {
            self.executor.process.tracker.enter_handler(handler, self.executor.tick);
        }
        for (address, feed) in self.take_feeds(id) {
            let (code, message) = (Error::NOT_FOUND.into(), format!("object {id} was destroyed"));
            let frame = FeedFrame {
                attempt: feed.attempt,
                sequence: feed.sequence.wrapping_add(1),
                is_keyframe: false,
                audience: Audience::Everyone,
                content: FeedContent::Error { code, message },
            };
            self.send_feed_event(address, EventKind::Feed(Box::new(frame)));
        }
    }

    /// Ends the feeds and topics of an object that leaves this shard, and sends the gateways after it.
    pub(super) fn end_feeds(&mut self, id: ObjectId) {
        let feeds = &mut self.shard.feeds;
        feeds.topics.extract_if((id, 0)..=(id, usize::MAX), |_, _| true).for_each(drop);
        for address in self.take_feeds(id).into_keys() {
            self.send_feed_event(address, EventKind::Moved);
        }
    }

    fn remove_expired_feeds(&mut self) {
        let (feeds, tick) = (&mut self.shard.feeds, self.executor.tick);
        let min_tick = tick.saturating_sub(RETENTION_TICKS);
        feeds.next_expiry_tick = tick + EXPIRY_PERIOD_TICKS;
        feeds.objects.retain(|id, object| {
            object.feeds.retain(|_, feed| feed.renewal_tick >= min_tick);
            if object.feeds.is_empty() {
                self.shard.table.indexes.changed_rows.remove_object(*id);
            }
            !object.feeds.is_empty()
        });
        feeds.topics.retain(|(id, _), topic| {
            topic.remove_messages_before(min_tick);
            !topic.is_empty() || feeds.objects.contains_key(id)
        });
    }

    fn send_feed_event(&mut self, (gateway, connection): FeedAddress, kind: EventKind) {
        let event = SessionEvent { connection, shard: self.shard.id, kind };
        self.executor.events.push((gateway, event));
    }
}
