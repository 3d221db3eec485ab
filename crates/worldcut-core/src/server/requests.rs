//! Gateways' requests. Actors share time, and each one's requests keep their order.
//!
//! Every actor therefore makes progress however long the backlog is, so that its gateway's
//! timer repeats nothing, and one with many or slow actions delays no other.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, ObjectId, ShardId};
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::session::{
    ConnectionId, EventKind, MAX_UNACKNOWLEDGED_ACTIONS, Principal, RequestKind, SessionEvent,
    SessionRequest, SessionRequests,
};

use super::actor_limits::ActorLimits;
use super::fair_queue::FairQueue;
use super::step::Step;
use super::{Effects, Server};

/// What a queued request counts for in `server.max_queue_bytes`, beside an action's JSON.
const REQUEST_COST: usize = 256;

/// The queues take this much whatever `server.max_queue_bytes` is. A gateway repeats a dropped
/// request only after a timeout, so they must hold the work for that long.
const MIN_QUEUE_COST: usize = 8 << 20;

/// The requests that precede a `Detach` have this many ticks to start, and are then dropped.
const DETACH_TIMEOUT_TICKS: u64 = 20;

/// The requests that share one queue.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum RequestFlow {
    /// Those of all connections of an actor, so that a reconnect gains no time.
    Actor(ObjectId),
    /// Those that must not wait for an actor's backlog or limits.
    Connection(ConnectionId),
    /// The renewals of all feeds of an object, so that its subscribers get one share of the time.
    Feeds(ObjectId),
    /// The keyframes that an actor has caused, through any gateway, and the requests that cancel them.
    Keyframes(ObjectId),
}

impl RequestFlow {
    fn new(request: &SessionRequest) -> Self {
        match request.kind {
            RequestKind::Action { .. }
            | RequestKind::Input { .. }
            | RequestKind::Query { .. }
            | RequestKind::Detach => Self::Actor(request.actor),
            RequestKind::Feed(ref feed) if feed.needs_keyframe || feed.is_closing => {
                Self::Keyframes(feed.requester)
            }
            RequestKind::Feed(_) => Self::Feeds(request.actor),
            RequestKind::Attach { .. } | RequestKind::Keyframe | RequestKind::Command { .. } => {
                Self::Connection(request.connection)
            }
        }
    }
}

#[derive(Default)]
pub(super) struct RequestQueue {
    /// Each request and its gateway.
    pub queues: FairQueue<RequestFlow, (NodeId, SessionRequest)>,
    cost: usize,
    limits: ActorLimits,
    /// The same limits, for [`RequestFlow::Keyframes`].
    keyframe_limits: ActorLimits,
    /// The flows that are suspended until the actor of their oldest request is resident.
    waiting_flows: BTreeMap<RequestFlow, (ShardId, ObjectId)>,
    tick_count: u64,
    /// Each recent `Detach`, with the `tick_count` of its deadline and its gateway, oldest first.
    detaches: VecDeque<(u64, NodeId, SessionRequest)>,
}

impl RequestQueue {
    pub(super) fn start_tick(&mut self, now: Time) {
        self.limits.resume_actors(now, |actor| {
            self.queues.set_suspended(RequestFlow::Actor(actor), false)
        });
        self.keyframe_limits.resume_actors(now, |actor| {
            self.queues.set_suspended(RequestFlow::Keyframes(actor), false)
        });
        self.tick_count += 1;
        while let Some((_, gateway, detach)) =
            self.detaches.pop_front_if(|(deadline, ..)| *deadline <= self.tick_count)
        {
            self.drop_backlog(gateway, detach);
        }
        self.queues.decay_costs();
    }

    /// If requests of the connection of `detach` still wait in its actor's flow, drops them, and
    /// queues `detach` outside that flow's limits. A client that returns learns which did not start.
    fn drop_backlog(&mut self, gateway: NodeId, detach: SessionRequest) {
        let dropped_cost = self.queues.update_items(RequestFlow::Actor(detach.actor), |queue| {
            let is_closed = |request: &SessionRequest| request.connection == detach.connection;
            let requests = queue.iter().map(|(_, request)| request);
            let cost = requests.filter(|it| is_closed(it)).map(get_cost).sum::<usize>();
            queue.retain(|(_, request)| !is_closed(request));
            cost
        });
        if dropped_cost > 0 {
            self.cost = self.cost - dropped_cost + get_cost(&detach);
            self.queues.push_item(RequestFlow::Connection(detach.connection), (gateway, detach));
        }
    }

    /// Resumes the waiting flows whose actor `is_ready`.
    pub(super) fn resume_flows(&mut self, is_ready: impl Fn(ShardId, ObjectId) -> bool) {
        let ready = self.waiting_flows.extract_if(.., |_, (shard, actor)| is_ready(*shard, *actor));
        ready.for_each(|(flow, _)| self.queues.set_suspended(flow, false));
    }

    /// Drops `request`, for its gateway to repeat, if the queues are above `max_cost`. As much again
    /// is reserved for flows that have nothing queued.
    fn push_request(&mut self, gateway: NodeId, request: SessionRequest, max_cost: usize) {
        let flow = RequestFlow::new(&request);
        if let RequestKind::Detach = request.kind {
            let detach = SessionRequest { kind: RequestKind::Detach, ..request };
            self.detaches.push_back((self.tick_count + DETACH_TIMEOUT_TICKS, gateway, detach));
        }
        self.queues.update_items(flow, |queue| {
            // A feed's request takes the turn of an earlier one, so a repeat or a closed feed costs no keyframe.
            if let RequestFlow::Keyframes(_) = flow
                && let Some((_, queued)) = (queue.iter_mut())
                    .find(|(from, it)| (*from, it.connection) == (gateway, request.connection))
            {
                if get_attempt(queued) <= get_attempt(&request) {
                    self.cost = self.cost + get_cost(&request) - get_cost(queued);
                    *queued = request;
                }
                return;
            }
            if self.cost / 2 > max_cost || self.cost > max_cost && !queue.is_empty() {
                return;
            }
            // An input replaces an older one that is last in the queue.
            if let Some((_, last)) = queue.back()
                && last.connection == request.connection
                && let [Some(queued), Some(new)] = [last, &request].map(get_input_number)
                && queued <= new
            {
                self.cost -= get_cost(last);
                queue.pop_back();
            }
            // A gateway repeats every action from the oldest unanswered one on.
            let get_seq =
                |it: &SessionRequest| get_seq(it).filter(|_| it.connection == request.connection);
            let last_seq = queue.iter().rev().find_map(|(_, queued)| get_seq(queued));
            if let seq @ Some(_) = get_seq(&request)
                && seq <= last_seq
            {
                let repeated = queue.iter().filter(|(_, queued)| get_seq(queued) >= seq);
                self.cost -= repeated.map(|(_, queued)| get_cost(queued)).sum::<usize>();
                queue.retain(|(_, queued)| get_seq(queued) < seq);
            }
            self.cost += get_cost(&request);
            queue.push_back((gateway, request));
        });
    }

    /// Returns a query one result at a time, since each can have megabytes.
    fn pop_request(&mut self, flow: RequestFlow) -> Option<(NodeId, SessionRequest)> {
        let (gateway, mut request) = self.queues.pop_item(flow)?;
        if let RequestKind::Query { first_seq, count: count @ 2.. } = request.kind {
            let count = count.min(MAX_UNACKNOWLEDGED_ACTIONS as u32) - 1;
            let kind = RequestKind::Query { first_seq: first_seq.saturating_add(1), count };
            let rest = (gateway, SessionRequest { kind, ..request });
            self.queues.update_items(flow, |queue| queue.push_front(rest));
            request.kind = RequestKind::Query { first_seq, count: 1 };
        } else {
            self.cost -= get_cost(&request);
        }
        Some((gateway, request))
    }
}

fn get_seq(request: &SessionRequest) -> Option<u64> {
    if let RequestKind::Action { seq, .. } = request.kind { Some(seq) } else { None }
}

fn get_input_number(request: &SessionRequest) -> Option<u64> {
    if let RequestKind::Input { number, .. } = request.kind { Some(number) } else { None }
}

fn get_attempt(request: &SessionRequest) -> Option<u64> {
    if let RequestKind::Feed(feed) = &request.kind { Some(feed.attempt) } else { None }
}

fn get_cost(request: &SessionRequest) -> usize {
    match &request.kind {
        RequestKind::Action { json, .. }
        | RequestKind::Command { json, .. }
        | RequestKind::Input { json, .. } => REQUEST_COST + json.len(),
        RequestKind::Feed(feed) => REQUEST_COST + size_of_val(&feed.subscribers[..]),
        _ => REQUEST_COST,
    }
}

impl Server {
    pub(super) fn handle_requests(
        &mut self,
        gateway: NodeId,
        batch: SessionRequests,
        effects: &mut Effects,
    ) {
        let SessionRequests { history, generation, color, is_budget_low, mut requests, .. } = batch;
        let current = (self.executor.lineage.get_current().id, self.executor.generation);
        if !self.run.is_member || (history, generation) != current {
            return;
        }
        // A gateway sends nothing in a generation until the leader has said that it runs.
        self.start_running();
        self.executor.unanswered_checks.record_answer(gateway, self.executor.tick);
        self.advance_epoch(color, effects);
        if is_budget_low && color == self.executor.epoch {
            self.executor.low_budget_epoch = Some(color);
        }
        // The gateway repeats those of the players that it keeps once it has the leader's bans.
        if let Some(enforced) = self.enforced_bans
            && batch.bans.is_some_and(|bans| !bans.is_at_least(enforced))
        {
            requests.retain(|it| {
                !matches!(it.kind, RequestKind::Action { .. } | RequestKind::Input { .. })
            });
        }
        let max_cost = self.config.settings.server.max_queue_bytes.max(MIN_QUEUE_COST);
        for request in requests {
            self.run.requests.push_request(gateway, request, max_cost);
        }
    }

    /// Suspends `flow` if its oldest request would run game code on a nonresident actor or without
    /// mirrors, so that the later ones keep their order. Returns whether it has.
    fn suspend_for_residency(&mut self, flow: RequestFlow) -> bool {
        if self.run.cold.loaders.is_empty()
            && self.get_resident_limit().is_none()
            && self.run.ticker.mirror_waits.is_empty()
        {
            return false;
        }
        let (shards, requests) = (&self.shards, &mut self.run.requests);
        let mirror_waits = &self.run.ticker.mirror_waits;
        let awaited = requests.queues.update_items(flow, |queue| {
            let (_, SessionRequest { shard, actor, kind, .. }) = queue.front()?;
            let runs_handler = !matches!(
                kind,
                RequestKind::Attach { .. }
                    | RequestKind::Query { .. }
                    | RequestKind::Detach
                    | RequestKind::Keyframe
            );
            let host = &shards.get(shard).filter(|_| runs_handler)?.shard;
            (!host.request_residency(*actor) || mirror_waits.contains(shard))
                .then_some((*shard, *actor))
        });
        if let Some(actor) = awaited {
            requests.queues.set_suspended(flow, true);
            requests.waiting_flows.insert(flow, actor);
        }
        awaited.is_some()
    }

    /// Serves the oldest request of `flow`.
    pub(super) fn serve_request(&mut self, flow: RequestFlow, step: &mut Step) {
        if self.suspend_for_residency(flow) {
            step.measure_cost();
            return;
        }
        let Some((gateway, request)) = self.run.requests.pop_request(flow) else { return };
        let SessionRequest { shard, actor, connection, .. } = request;
        let (start_time, mut started_by) = (step.now, None);
        let cost = if self.runs_shard(shard) {
            self.run_metered(shard, step, |dispatcher| {
                started_by = dispatcher.serve_session_request(gateway, &request);
            })
        } else {
            let event = SessionEvent { connection, shard, kind: EventKind::Moved };
            self.executor.events.push((gateway, event));
            step.measure_cost()
        };
        let RequestQueue { queues, limits, keyframe_limits, .. } = &mut self.run.requests;
        queues.charge_flow(flow, cost);
        if let RequestFlow::Keyframes(actor) = flow
            && keyframe_limits.charge_action(actor, start_time, 0, cost, &self.config.settings)
        {
            queues.set_suspended(flow, true);
        }
        if let (
            Some(principal),
            RequestKind::Action { json, .. } | RequestKind::Input { json, .. },
        ) = (started_by, &request.kind)
        {
            // The studio's own services and operators may use all idle time.
            let handler_time = if principal == Principal::Player { cost } else { Duration::ZERO };
            if limits.charge_action(
                actor,
                start_time,
                json.len(),
                handler_time,
                &self.config.settings,
            ) {
                queues.set_suspended(flow, true);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use worldcut_protocol::ids::{Role, ShardId};
    use worldcut_protocol::protocol::session::feed::FeedRequest;

    use super::*;

    /// The connection's `term` is also the id of its actor.
    fn push_actions(queue: &mut RequestQueue, connection: ConnectionId, seqs: Range<u64>) {
        for seq in seqs {
            let kind = RequestKind::Action { seq, ack_seq: 0, json: Default::default() };
            let request = SessionRequest {
                shard: ShardId(0),
                actor: ObjectId(connection.term),
                connection,
                kind,
            };
            queue.push_request(NodeId::new(Role::Gateway, 0), request, 499 * REQUEST_COST);
        }
    }

    #[test]
    fn repeats_take_no_space_and_a_full_queue_still_admits_an_idle_connection() {
        let mut queue = RequestQueue::default();
        let [busy, idle] = [1, 2].map(|term| ConnectionId { term, counter: 1 });
        for seqs in [0..400, 200..400, 300..1_000] {
            push_actions(&mut queue, busy, seqs);
        }
        push_actions(&mut queue, idle, 0..5);
        for (connection, expected) in [(busy, 0..500), (idle, 0..1)] {
            let served = std::iter::from_fn(|| {
                queue.pop_request(RequestFlow::Actor(ObjectId(connection.term)))
            });
            assert!(served.filter_map(|(_, request)| get_seq(&request)).eq(expected));
        }
        assert!(queue.queues.is_empty() && queue.cost == 0);
    }

    #[test]
    fn a_late_action_of_an_earlier_connection_is_no_repeat_of_a_later_one() {
        let mut queue = RequestQueue::default();
        for counter in [2, 1] {
            push_actions(&mut queue, ConnectionId { term: 1, counter }, 1..3);
        }
        let served = std::iter::from_fn(|| queue.pop_request(RequestFlow::Actor(ObjectId(1))));
        assert!(served.map(|(_, request)| request.connection.counter).eq([2, 2, 1, 1]));
    }

    #[test]
    fn repeated_and_closed_feeds_cost_no_keyframe_and_no_renewal_waits_for_one() {
        let mut queue = RequestQueue::default();
        let mut push_request = |feed_id, needs_keyframe, is_closing| {
            let kind = RequestKind::Feed(Box::new(FeedRequest {
                name: "orders".into(),
                keys: 0..=feed_id,
                attempt: 1,
                needs_keyframe,
                is_closing,
                requester: ObjectId(2),
                subscribers: Vec::new(),
            }));
            let connection = ConnectionId::from_feed(feed_id);
            let request =
                SessionRequest { shard: ShardId(0), actor: ObjectId(1), connection, kind };
            queue.push_request(NodeId::new(Role::Gateway, 0), request, MIN_QUEUE_COST);
        };
        (0..3).for_each(|_| (0..100).for_each(|feed_id| push_request(feed_id, true, false)));
        (10..100).for_each(|feed_id| push_request(feed_id, false, true));
        push_request(100, false, false);
        let (_, renewal) = queue.pop_request(RequestFlow::Feeds(ObjectId(1))).unwrap();
        assert_eq!(renewal.connection.to_feed(), Some(100));
        let served = std::iter::from_fn(|| {
            let (flow, _) = queue.queues.find_next(Duration::MAX)?;
            queue.pop_request(flow)
        });
        let keyframes =
            served.filter(|(_, it)| matches!(&it.kind, RequestKind::Feed(it) if it.needs_keyframe));
        assert!(keyframes.filter_map(|(_, it)| it.connection.to_feed()).eq(0..10));
        assert_eq!(queue.cost, 0);
    }

    #[test]
    fn a_detach_that_a_full_queue_has_dropped_still_ends_the_backlog() {
        let (mut queue, connection) =
            (RequestQueue::default(), ConnectionId { term: 1, counter: 1 });
        push_actions(&mut queue, connection, 0..1_000);
        let kind = RequestKind::Detach;
        let request = SessionRequest { shard: ShardId(0), actor: ObjectId(1), connection, kind };
        queue.push_request(NodeId::new(Role::Gateway, 0), request, 499 * REQUEST_COST);
        (0..DETACH_TIMEOUT_TICKS).for_each(|_| queue.start_tick(Time::ZERO));
        let served = queue.pop_request(RequestFlow::Connection(connection));
        assert!(served.is_some_and(|(_, it)| matches!(it.kind, RequestKind::Detach)));
        assert!(queue.queues.is_empty() && queue.cost == 0);
    }

    #[test]
    fn a_query_is_served_one_result_at_a_time() {
        let (mut queue, connection) = (RequestQueue::default(), ConnectionId::default());
        let kind = RequestKind::Query { first_seq: 5, count: 3 };
        let request = SessionRequest { shard: ShardId(0), actor: ObjectId(1), connection, kind };
        queue.push_request(NodeId::new(Role::Gateway, 0), request, REQUEST_COST);
        for seq in 5..8 {
            let kind = queue.pop_request(RequestFlow::Actor(ObjectId(1))).unwrap().1.kind;
            assert!(matches!(kind, RequestKind::Query { first_seq, count: 1 } if first_seq == seq));
        }
        assert!(queue.queues.is_empty() && queue.cost == 0);
    }
}
