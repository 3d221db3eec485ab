//! One feed at its gateway: finds the object's server, detects lost frames, and admits subscribers.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use worldcut_client::subscription::SubscriptionId;
use worldcut_protocol::ids::{ObjectId, ShardId};
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::session::feed::{
    Audience, FeedContent, FeedFrame, FeedRequest, MAX_FEED_BYTES,
};
use worldcut_protocol::protocol::session::{ConnectionId, RequestKind, SessionRequest};

use super::FeedId;
use super::replica::{Cursor, Difference, Replica};
use crate::api::{Error, check_size};
use crate::gateway::SocketId;
use crate::gateway::retry::compute_backoff;

/// Renewals are due at multiples of this, so that those for one server share a batch.
const RENEWAL_PERIOD_MS: u64 = 1_000;
const FIRST_KEYFRAME_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_KEYFRAME_TIMEOUT: Duration = Duration::from_secs(4);
const FIRST_REDIRECT_DELAY: Duration = Duration::from_micros(500);
const MAX_REDIRECT_DELAY: Duration = Duration::from_millis(100);
/// A new subscriber that needs the server's answer waits this long, so that several share a request.
const JOIN_DELAY: Duration = Duration::from_millis(20);

pub(super) type SubscriberId = (SocketId, SubscriptionId);
/// The actors that the rule has refused, and the changes to the rows.
type FrameEffects = (Vec<ObjectId>, Option<Difference>);

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct FeedKey {
    pub object: ObjectId,
    pub name: String,
    pub keys: RangeInclusive<u64>,
}

pub(super) struct Subscriber {
    pub actor: ObjectId,
    /// It has had a first frame, and every change of the replica since.
    pub is_current: bool,
    /// In a topic, the first message that it lacks.
    pub cursor: Option<Cursor>,
    /// It gets nothing before a keyframe of this attempt.
    min_attempt: u64,
}

impl Subscriber {
    pub(super) fn new(actor: ObjectId, cursor: Option<Cursor>) -> Self {
        Self { actor, is_current: false, cursor, min_attempt: 0 }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// The next request asks for a keyframe.
    Interrupted,
    AwaitingKeyframe,
    /// `is_renewal_unanswered` is set from a renewal until any later frame.
    Live {
        next_sequence: u64,
        is_renewal_unanswered: bool,
    },
}

pub(super) struct Feed {
    pub key: FeedKey,
    pub subscribers: BTreeMap<SubscriberId, Subscriber>,
    /// When [`Self::build_request`] is due.
    pub deadline: Time,
    /// The shard that is expected to hold the object.
    shard: ShardId,
    state: State,
    /// See [`FeedRequest::attempt`].
    attempt: u64,
    /// The highest [`Subscriber::min_attempt`].
    min_attempt: u64,
    /// The consecutive timeouts and redirects since the last keyframe.
    timeout_count: u32,
    redirect_count: u32,
    /// The state after the last frame, the attempt of that frame, and who may see it.
    replica: Option<(Replica, u64, Audience)>,
}

impl Feed {
    pub(super) fn new(key: FeedKey, shard: ShardId, now: Time) -> Self {
        Self {
            key,
            subscribers: BTreeMap::new(),
            deadline: now,
            shard,
            state: State::Interrupted,
            attempt: 0,
            min_attempt: 0,
            timeout_count: 0,
            redirect_count: 0,
            replica: None,
        }
    }

    pub(super) fn get_byte_count(&self) -> usize {
        self.replica.as_ref().map_or(0, |(replica, ..)| replica.get_byte_count())
    }

    pub(super) fn add_subscriber(&mut self, now: Time, id: SubscriberId, mut new: Subscriber) {
        // Streams have no order, so the replica's may be older than the one that this client has seen
        // at another gateway. It would then get that stream's messages twice.
        let stream = self.replica.as_ref().and_then(|(replica, ..)| replica.get_stream());
        if new.cursor.is_some_and(|cursor| Some(cursor.stream) != stream) {
            (new.min_attempt, self.min_attempt) = (self.attempt + 1, self.attempt + 1);
        }
        let is_admitted = self.replica.as_ref().is_some_and(|it| is_admitted(&new, it.1, &it.2));
        self.subscribers.insert(id, new);
        if !is_admitted {
            self.advance_renewal(now);
        }
    }

    fn advance_renewal(&mut self, now: Time) {
        if let State::Live { is_renewal_unanswered: false, .. } = self.state {
            self.deadline = self.deadline.min(now + JOIN_DELAY);
        }
    }

    pub(super) fn build_request(&mut self, now: Time, id: FeedId) -> SessionRequest {
        match &mut self.state {
            State::Live { is_renewal_unanswered: is_unanswered @ false, .. }
                if self.min_attempt <= self.attempt =>
            {
                *is_unanswered = true;
                self.deadline = compute_renewal_time(now);
            }
            state => {
                self.timeout_count += u32::from(*state == State::AwaitingKeyframe);
                (*state, self.attempt) = (State::AwaitingKeyframe, self.attempt + 1);
                self.deadline = now
                    + compute_backoff(
                        FIRST_KEYFRAME_TIMEOUT,
                        self.timeout_count,
                        MAX_KEYFRAME_TIMEOUT,
                    );
            }
        }
        let mut subscribers = match self.replica {
            Some((.., Audience::Everyone)) => Vec::new(),
            _ => Vec::from_iter(self.subscribers.values().map(|it| it.actor)),
        };
        subscribers.sort_unstable();
        subscribers.dedup();
        let kind = RequestKind::Feed(Box::new(FeedRequest {
            name: self.key.name.clone(),
            keys: self.key.keys.clone(),
            attempt: self.attempt,
            needs_keyframe: self.state == State::AwaitingKeyframe,
            subscribers,
        }));
        let (shard, actor) = (self.shard, self.key.object);
        SessionRequest { shard, actor, connection: ConnectionId::from_feed(id), kind }
    }

    /// Asks `shard` for a keyframe, after a delay that grows while the object is in transit.
    pub(super) fn redirect(&mut self, now: Time, shard: ShardId) {
        if self.state != State::Interrupted {
            let delay =
                compute_backoff(FIRST_REDIRECT_DELAY, self.redirect_count, MAX_REDIRECT_DELAY);
            (self.state, self.deadline) = (State::Interrupted, now + delay);
            self.redirect_count += 1;
        }
        self.shard = shard;
    }

    /// Returns `None` if `frame` does not apply, and an error if it ends the feed.
    pub(super) fn apply_frame(
        &mut self,
        now: Time,
        shard: ShardId,
        FeedFrame { attempt, sequence, is_keyframe, mut audience, content }: FeedFrame,
    ) -> Option<Result<FrameEffects, Error>> {
        if attempt != self.attempt {
            return None;
        }
        let denied = match &mut audience {
            Audience::Everyone => Vec::new(),
            Audience::Listed { denied, .. } => std::mem::take(denied),
        };
        match (content, self.state) {
            (FeedContent::Error { code, message }, _) => Some(Err(Error::new(code, message))),
            (FeedContent::Withheld, _) => {
                self.replica.iter_mut().for_each(|replica| replica.2 = audience.clone());
                self.redirect(now, shard);
                Some(Ok((denied, None)))
            }
            (content, State::AwaitingKeyframe) if is_keyframe => {
                (self.timeout_count, self.redirect_count, self.shard) = (0, 0, shard);
                self.deadline = compute_renewal_time(now);
                Some(self.apply_content(now, sequence, audience, content).map(|it| (denied, it)))
            }
            (content, State::Live { next_sequence, .. }) if !is_keyframe => {
                if sequence == next_sequence {
                    let difference = self.apply_content(now, sequence, audience, content);
                    return Some(difference.map(|it| (denied, it)));
                }
                // A lower `sequence` is a duplicate.
                if sequence.wrapping_sub(next_sequence).cast_signed() > 0 {
                    self.redirect(now, self.shard);
                }
                None
            }
            _ => None,
        }
    }

    fn apply_content(
        &mut self,
        now: Time,
        sequence: u64,
        audience: Audience,
        content: FeedContent,
    ) -> Result<Option<Difference>, Error> {
        let is_keyframe = self.state == State::AwaitingKeyframe;
        let next_sequence = sequence.wrapping_add(1);
        self.state = State::Live { next_sequence, is_renewal_unanswered: false };
        let mut replica = self.replica.take().map(|(replica, ..)| replica).unwrap_or_default();
        let (difference, byte_count) =
            (replica.apply_content(content, is_keyframe), replica.get_byte_count());
        // An unlisted subscriber needs a renewal, and one with a higher `min_attempt` a keyframe.
        let is_waiting = self.min_attempt > self.attempt
            || audience != Audience::Everyone
                && self.subscribers.values().any(|it| !is_admitted(it, self.attempt, &audience));
        self.replica = Some((replica, self.attempt, audience));
        if is_waiting {
            self.advance_renewal(now);
        }
        check_size("a subscription's rows", byte_count, MAX_FEED_BYTES).map(|()| difference)
    }

    /// Calls `send` for each subscriber that may see the replica, or only for the one with `id`.
    /// `send` returns whether the subscriber is up to date.
    pub(super) fn visit_subscribers(
        &mut self,
        id: Option<SubscriberId>,
        mut send: impl FnMut(SubscriberId, &mut Subscriber, &mut Replica) -> bool,
    ) {
        let Some((replica, attempt, audience)) = &mut self.replica else { return };
        let subscribers = match id {
            Some(id) => self.subscribers.range_mut(id..=id),
            None => self.subscribers.range_mut(..),
        };
        for (id, subscriber) in subscribers {
            subscriber.is_current =
                is_admitted(subscriber, *attempt, audience) && send(*id, subscriber, replica);
        }
    }
}

/// Returns whether `subscriber` may see a replica whose last frame had `attempt` and `audience`.
fn is_admitted(subscriber: &Subscriber, attempt: u64, audience: &Audience) -> bool {
    attempt >= subscriber.min_attempt
        && match audience {
            Audience::Everyone => true,
            Audience::Listed { allowed, .. } => allowed.binary_search(&subscriber.actor).is_ok(),
        }
}

/// Leaves at least half a period for the answer to the last request.
fn compute_renewal_time(now: Time) -> Time {
    let earliest_ms = now.as_millis() as u64 + RENEWAL_PERIOD_MS / 2;
    Time::from_millis(earliest_ms.next_multiple_of(RENEWAL_PERIOD_MS))
}
