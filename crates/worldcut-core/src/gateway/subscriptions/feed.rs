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
use crate::gateway::retry::compute_backoff;
use crate::gateway::{Identity, SocketId};

/// Renewals are due at multiples of this, so that those for one server share a batch.
const RENEWAL_PERIOD_MS: u64 = 1_000;
const FIRST_KEYFRAME_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_KEYFRAME_TIMEOUT: Duration = Duration::from_secs(4);
const FIRST_REDIRECT_DELAY: Duration = Duration::from_micros(500);
const MAX_REDIRECT_DELAY: Duration = Duration::from_millis(100);
/// A new subscriber that needs the server's answer waits this long, so that several share a request.
const JOIN_DELAY: Duration = Duration::from_millis(20);
/// A frame this far behind is no duplicate: its server has started the attempt a second time.
const MAX_DUPLICATE_DISTANCE: u64 = 1 << 32;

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
    pub identity: Identity,
    /// It has had a first frame, and every change of the replica since.
    pub is_current: bool,
    /// In a topic, the first message that it lacks.
    pub cursor: Option<Cursor>,
    /// It gets nothing before a keyframe of this attempt.
    min_attempt: u64,
}

impl Subscriber {
    pub(super) fn new(identity: Identity, cursor: Option<Cursor>) -> Self {
        Self { identity, is_current: false, cursor, min_attempt: 0 }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// The next request starts another attempt.
    Interrupted,
    /// `is_overtaken` is set once a later frame has arrived, so that the keyframe is probably lost.
    AwaitingKeyframe { is_overtaken: bool },
    /// `is_renewal_unanswered` is set from a renewal until any later frame.
    Live { next_sequence: u64, is_renewal_unanswered: bool },
}

pub(super) struct Feed {
    pub key: FeedKey,
    pub subscribers: BTreeMap<SubscriberId, Subscriber>,
    /// When [`Self::build_request`] is due.
    pub deadline: Time,
    /// The shard that is expected to hold the object.
    pub shard: ShardId,
    state: State,
    /// See [`FeedRequest::attempt`].
    attempt: u64,
    /// The highest [`Subscriber::min_attempt`].
    min_attempt: u64,
    /// See [`FeedRequest::requester`]. It is `None` while no server has been asked for frames.
    requester: Option<ObjectId>,
    /// The requests for a keyframe since the last redirect, and the redirects since the last keyframe.
    timeout_count: u32,
    redirect_count: u32,
    /// When the last request was sent, until a frame applies.
    request_time: Option<Time>,
    /// How long the requests before that one have waited without such a frame. It sums the scheduled
    /// waits, so a pause of this process does not count.
    pub stale_duration: Duration,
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
            requester: None,
            request_time: None,
            stale_duration: Duration::ZERO,
            replica: None,
        }
    }

    pub(super) fn get_byte_count(&self) -> usize {
        self.replica.as_ref().map_or(0, |(replica, ..)| replica.get_byte_count())
    }

    pub(super) fn has_replica(&self) -> bool {
        self.replica.is_some()
    }

    /// Returns whether the replica has every frame that has arrived, and no frame is overdue.
    pub(super) fn is_live(&self) -> bool {
        matches!(self.state, State::Live { .. }) && self.stale_duration.is_zero()
    }

    pub(super) fn is_new(&self) -> bool {
        self.attempt == 0
    }

    /// Returns whether a subscriber at `cursor` needs a keyframe that is requested after it has joined.
    ///
    /// Streams have no order, so the replica's may be older than the one that this client has seen
    /// at another gateway. It would then get that stream's messages twice.
    pub(super) fn has_other_stream(&self, cursor: Option<Cursor>) -> bool {
        let stream = self.replica.as_ref().and_then(|(replica, ..)| replica.get_stream());
        cursor.is_some_and(|cursor| Some(cursor.stream) != stream)
    }

    pub(super) fn add_subscriber(&mut self, now: Time, id: SubscriberId, mut new: Subscriber) {
        if self.has_other_stream(new.cursor) {
            (new.min_attempt, self.min_attempt) = (self.attempt + 1, self.attempt + 1);
        }
        let is_admitted = self.replica.as_ref().is_some_and(|it| is_admitted(&new, it.1, &it.2));
        self.subscribers.insert(id, new);
        if !is_admitted || self.state == State::Interrupted {
            self.advance_renewal(now);
        }
    }

    fn advance_renewal(&mut self, now: Time) {
        if let State::Live { is_renewal_unanswered: false, .. } | State::Interrupted = self.state {
            self.deadline = self.deadline.min(now + JOIN_DELAY);
        }
    }

    /// Adds the wait that has ended at [`Self::deadline`] to [`Self::stale_duration`].
    pub(super) fn record_deadline(&mut self) {
        if let Some(request_time) = self.request_time.take() {
            self.stale_duration += self.deadline.saturating_sub(request_time);
        }
    }

    /// Returns whether [`Self::start_attempt`] has to precede the next request. A timeout is no reason:
    /// the answer may only be late, and another attempt would make it obsolete.
    pub(super) fn needs_attempt(&self) -> bool {
        match self.state {
            State::Interrupted => true,
            State::AwaitingKeyframe { is_overtaken } => is_overtaken,
            State::Live { .. } => self.min_attempt > self.attempt,
        }
    }

    pub(super) fn start_attempt(&mut self, requester: ObjectId) {
        self.state = State::AwaitingKeyframe { is_overtaken: false };
        (self.attempt, self.requester) = (self.attempt + 1, Some(requester));
    }

    pub(super) fn build_request(&mut self, now: Time, id: FeedId) -> SessionRequest {
        self.request_time = Some(now);
        if let State::Live { is_renewal_unanswered, .. } = &mut self.state {
            *is_renewal_unanswered = true;
            self.deadline = compute_renewal_time(now);
        } else {
            self.deadline = now
                + compute_backoff(FIRST_KEYFRAME_TIMEOUT, self.timeout_count, MAX_KEYFRAME_TIMEOUT);
            self.timeout_count += 1;
        }
        let mut subscribers = match self.replica {
            Some((.., Audience::Everyone)) => Vec::new(),
            _ => Vec::from_iter(self.subscribers.values().map(|it| it.identity.actor)),
        };
        subscribers.sort_unstable();
        subscribers.dedup();
        self.address_request(id, self.requester.expect("an attempt has started"), Some(subscribers))
    }

    /// Stops the feed until `resume_time`. Returns the request that closes it, if a server may have it.
    pub(super) fn suspend(&mut self, id: FeedId, resume_time: Time) -> Option<SessionRequest> {
        (self.state, self.deadline) = (State::Interrupted, resume_time);
        (self.request_time, self.stale_duration) = Default::default();
        self.requester.take().map(|requester| self.address_request(id, requester, None))
    }

    /// Without `subscribers`, the request closes the feed.
    fn address_request(
        &self,
        id: FeedId,
        requester: ObjectId,
        subscribers: Option<Vec<ObjectId>>,
    ) -> SessionRequest {
        let kind = RequestKind::Feed(Box::new(FeedRequest {
            name: self.key.name.clone(),
            keys: self.key.keys.clone(),
            attempt: self.attempt,
            needs_keyframe: matches!(self.state, State::AwaitingKeyframe { .. }),
            is_closing: subscribers.is_none(),
            requester,
            subscribers: subscribers.unwrap_or_default(),
        }));
        let (shard, actor) = (self.shard, self.key.object);
        SessionRequest { shard, actor, connection: ConnectionId::from_feed(id), kind }
    }

    /// Asks `shard` for a keyframe. One that is awaited still applies, since the redirect may be the
    /// late answer to an earlier request.
    pub(super) fn redirect(&mut self, now: Time, shard: ShardId) {
        match self.state {
            State::AwaitingKeyframe { .. } => {
                self.deadline = self.deadline.min(now + self.count_redirect());
            }
            _ => self.interrupt(now),
        }
        self.shard = shard;
    }

    fn interrupt(&mut self, now: Time) {
        if self.state != State::Interrupted {
            (self.state, self.deadline) = (State::Interrupted, now + self.count_redirect());
        }
    }

    /// Returns the delay of the next request, which grows while the object is in transit.
    fn count_redirect(&mut self) -> Duration {
        let delay = compute_backoff(FIRST_REDIRECT_DELAY, self.redirect_count, MAX_REDIRECT_DELAY);
        (self.timeout_count, self.redirect_count) = (0, self.redirect_count + 1);
        delay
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
        if matches!(content, FeedContent::Error { .. } | FeedContent::Withheld) {
            (self.requester, self.request_time, self.stale_duration) = Default::default();
        }
        let denied = match &mut audience {
            Audience::Everyone => Vec::new(),
            Audience::Listed { denied, .. } => std::mem::take(denied),
        };
        match (content, self.state) {
            (FeedContent::Error { code, message }, state) => {
                if !matches!(state, State::Live { next_sequence, .. } if next_sequence == sequence)
                {
                    self.state = State::Interrupted;
                }
                Some(Err(Error::new(code, message)))
            }
            (FeedContent::Withheld, _) => {
                self.replica.iter_mut().for_each(|replica| replica.2 = audience.clone());
                self.shard = shard;
                self.interrupt(now);
                Some(Ok((denied, None)))
            }
            (_, State::AwaitingKeyframe { .. }) if !is_keyframe => {
                self.state = State::AwaitingKeyframe { is_overtaken: true };
                self.deadline = self.deadline.min(now + JOIN_DELAY);
                None
            }
            (content, State::AwaitingKeyframe { .. }) => {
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
                if next_sequence.wrapping_sub(sequence) > MAX_DUPLICATE_DISTANCE {
                    self.interrupt(now);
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
        let is_keyframe = matches!(self.state, State::AwaitingKeyframe { .. });
        (self.request_time, self.stale_duration) = Default::default();
        let next_sequence = sequence.wrapping_add(1);
        self.state = State::Live { next_sequence, is_renewal_unanswered: false };
        let mut replica = self.replica.take().map(|(replica, ..)| replica).unwrap_or_default();
        let (difference, byte_count) =
            (replica.apply_content(content, is_keyframe)?, replica.get_byte_count());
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
    /// `send` returns whether the subscriber is up to date. Nobody catches up from a stale replica.
    pub(super) fn visit_subscribers(
        &mut self,
        id: Option<SubscriberId>,
        mut send: impl FnMut(SubscriberId, &mut Subscriber, &mut Replica) -> bool,
    ) {
        let is_live = self.is_live();
        let Some((replica, attempt, audience)) = &mut self.replica else { return };
        let subscribers = match id {
            Some(id) => self.subscribers.range_mut(id..=id),
            None => self.subscribers.range_mut(..),
        };
        for (id, subscriber) in subscribers {
            subscriber.is_current = (subscriber.is_current || is_live)
                && is_admitted(subscriber, *attempt, audience)
                && send(*id, subscriber, replica);
        }
    }
}

/// Returns whether `subscriber` may see a replica whose last frame had `attempt` and `audience`.
fn is_admitted(subscriber: &Subscriber, attempt: u64, audience: &Audience) -> bool {
    attempt >= subscriber.min_attempt
        && match audience {
            Audience::Everyone => true,
            Audience::Listed { allowed, .. } => {
                allowed.binary_search(&subscriber.identity.actor).is_ok()
            }
        }
}

/// Leaves at least half a period for the answer to the last request.
fn compute_renewal_time(now: Time) -> Time {
    let earliest_ms = now.as_millis() as u64 + RENEWAL_PERIOD_MS / 2;
    Time::from_millis(earliest_ms.next_multiple_of(RENEWAL_PERIOD_MS))
}
