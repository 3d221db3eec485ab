//! Gateways' requests: served on arrival, but no more than one step's worth between two polls.
//!
//! After a long rollback, clients resubmit minutes of actions at once. In one piece, those would
//! stop the ticks for hundreds of milliseconds (`journal/overload.md`).

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Included, Unbounded};

use super::{Effects, Server};
use crate::api::Zone;
use crate::ids::NodeId;
use crate::node::Time;
use crate::protocol::session::{ConnectionId, EventKind, RequestKind, SessionEvent};
use crate::protocol::session::{SessionRequest, SessionRequests};

/// About half a millisecond of work.
const STEP_REQUEST_COUNT: usize = 128;

/// The results of one turn share the writes to their client's socket.
const TURN_REQUEST_COUNT: usize = 64;

/// What a queued request counts for in `server.max_queue_bytes`, beside an action's JSON.
const REQUEST_COST: usize = 256;

/// Serves connections in turn. Each then makes progress however long the backlog is, so that its
/// gateway's timer repeats nothing, and one that floods delays no other.
#[derive(Default)]
pub(super) struct RequestQueue {
    /// Each request and its gateway, oldest first. No queue is empty.
    queues: BTreeMap<ConnectionId, VecDeque<(NodeId, SessionRequest)>>,
    last_served: ConnectionId,
    cost: usize,
    /// The requests that the current step has served.
    served_count: usize,
}

impl RequestQueue {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn start_step(&mut self) {
        self.served_count = 0;
    }

    /// Returns `request` if it can be served at once. Otherwise it is queued, or dropped for its
    /// gateway to repeat if the queues are above `max_cost`.
    fn admit_request(
        &mut self,
        gateway: NodeId,
        request: SessionRequest,
        max_cost: usize,
    ) -> Option<SessionRequest> {
        if self.is_empty() && self.served_count < STEP_REQUEST_COUNT {
            self.served_count += 1;
            return Some(request);
        }
        if self.cost <= max_cost {
            let queue = self.queues.entry(request.connection).or_default();
            // A gateway repeats every action from the oldest unanswered one on.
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
        }
        None
    }

    fn pop_request(&mut self) -> Option<(NodeId, SessionRequest)> {
        if self.served_count == STEP_REQUEST_COUNT {
            return None;
        }
        let is_turn_over = self.served_count.is_multiple_of(TURN_REQUEST_COUNT);
        let start = if is_turn_over { Excluded } else { Included };
        let later = self.queues.range((start(self.last_served), Unbounded));
        self.last_served = *later.chain(&self.queues).next()?.0;
        let queue = self.queues.get_mut(&self.last_served)?;
        let next = queue.pop_front()?;
        if queue.is_empty() {
            self.queues.remove(&self.last_served);
        }
        self.served_count += 1;
        self.cost -= get_cost(&next.1);
        Some(next)
    }
}

fn get_seq(request: &SessionRequest) -> Option<u64> {
    if let RequestKind::Action { seq, .. } = request.kind { Some(seq) } else { None }
}

fn get_cost(request: &SessionRequest) -> usize {
    match &request.kind {
        RequestKind::Action { json, .. } => REQUEST_COST + json.len(),
        _ => REQUEST_COST,
    }
}

impl Server {
    pub(super) fn handle_requests(
        &mut self,
        now: Time,
        gateway: NodeId,
        SessionRequests { generation, color, requests }: SessionRequests,
        effects: &mut Effects,
    ) {
        if !self.run.is_member || generation != self.executor.generation {
            return;
        }
        // A gateway sends nothing in a generation until the leader has said that it runs.
        self.run.is_running = true;
        self.advance_epoch(color, effects);
        let max_cost = self.config.settings.server.max_queue_bytes;
        self.meter.start_requests(now);
        for request in requests {
            if let Some(request) = self.run.requests.admit_request(gateway, request, max_cost) {
                self.serve_request(gateway, &request);
            }
        }
    }

    /// Serves what the current step has room for, and returns whether that was anything.
    pub(super) fn serve_requests(&mut self, now: Time) -> bool {
        let mut has_served = false;
        while let Some((gateway, request)) = self.run.requests.pop_request() {
            self.meter.start_requests(now);
            self.serve_request(gateway, &request);
            has_served = true;
        }
        has_served
    }

    fn serve_request(&mut self, gateway: NodeId, request: &SessionRequest) {
        let is_owned = self.executor.owns_shard(request.shard);
        if let Some(owned) = self.shards.get_mut(&request.shard).filter(|_| is_owned) {
            owned.usage.request_count += 1;
            let (game, executor) = (&*self.game, &mut self.executor);
            Zone { game, shard: &mut owned.shard, executor }
                .serve_session_request(gateway, request);
        } else {
            let (connection, shard) = (request.connection, request.shard);
            let event = SessionEvent { connection, shard, kind: EventKind::Moved };
            self.executor.events.push((gateway, event));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::ids::{ObjectId, Role, ShardId};

    /// Offers actions of connection `number`, and returns how many were served at once.
    fn offer_actions(queue: &mut RequestQueue, number: u64, seqs: Range<u64>) -> usize {
        let offer_action = |seq| {
            let request = SessionRequest {
                shard: ShardId(0),
                actor: ObjectId(number),
                connection: ConnectionId { term: number, ..Default::default() },
                kind: RequestKind::Action { seq, ack_seq: 0, json: Default::default() },
            };
            queue.admit_request(NodeId::new(Role::Gateway, 0), request, 499 * REQUEST_COST)
        };
        seqs.filter_map(offer_action).count()
    }

    /// Returns the connection's number and the `seq` of each action that a new step serves.
    fn run_step(queue: &mut RequestQueue) -> Vec<(u64, u64)> {
        queue.start_step();
        let served = std::iter::from_fn(|| queue.pop_request());
        served.map(|(_, request)| (request.actor.0, get_seq(&request).unwrap())).collect()
    }

    #[test]
    fn a_backlog_is_served_in_steps_and_delays_no_other_connection() {
        let mut queue = RequestQueue::default();
        assert_eq!(offer_actions(&mut queue, 1, 0..400), STEP_REQUEST_COUNT);
        assert_eq!(offer_actions(&mut queue, 2, 0..2), 0);
        let served = run_step(&mut queue);
        assert_eq!(served.len(), STEP_REQUEST_COUNT);
        assert_eq!(served[63..67], [(1, 191), (2, 0), (2, 1), (1, 192)]);
    }

    #[test]
    fn repeats_take_no_space_and_the_queue_is_bounded() {
        let mut queue = RequestQueue::default();
        for seqs in [0..400, 200..400, 300..1_000] {
            offer_actions(&mut queue, 1, seqs);
        }
        let served = (0..5).flat_map(|_| run_step(&mut queue));
        assert!(served.map(|(_, seq)| seq).eq(128..628));
        assert!(queue.is_empty() && queue.cost == 0);
    }
}
