//! Gateways' requests: served on arrival, but no more than one step's worth between two polls.
//!
//! After a long rollback, clients resubmit minutes of actions at once. In one piece, those would
//! stop the ticks for hundreds of milliseconds (`journal/overload.md`).

use std::collections::VecDeque;

use super::{Effects, Server};
use crate::api::Zone;
use crate::ids::NodeId;
use crate::node::Time;
use crate::protocol::session::{EventKind, RequestKind, SessionEvent};
use crate::protocol::session::{SessionRequest, SessionRequests};

/// About half a millisecond of work.
const STEP_REQUEST_COUNT: usize = 128;

/// What a queued request counts for in `server.max_queue_bytes`, beside an action's JSON.
const REQUEST_COST: usize = 256;

#[derive(Default)]
pub(super) struct RequestQueue {
    /// Each request and its gateway, oldest first.
    requests: VecDeque<(NodeId, SessionRequest)>,
    cost: usize,
    /// The requests that the current step has served.
    served_count: usize,
}

impl RequestQueue {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn start_step(&mut self) {
        self.served_count = 0;
    }

    /// Drops `requests` if the queue is above `max_cost`. Their gateway repeats them.
    fn push_requests(&mut self, gateway: NodeId, requests: Vec<SessionRequest>, max_cost: usize) {
        if self.cost <= max_cost {
            self.cost += requests.iter().map(get_cost).sum::<usize>();
            self.requests.extend(requests.into_iter().map(|request| (gateway, request)));
        }
    }

    fn pop_request(&mut self) -> Option<(NodeId, SessionRequest)> {
        let next = self.requests.pop_front_if(|_| self.served_count < STEP_REQUEST_COUNT)?;
        self.served_count += 1;
        self.cost -= get_cost(&next.1);
        Some(next)
    }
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
        self.run.requests.push_requests(gateway, requests, max_cost);
        self.serve_requests(now);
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
    use super::*;
    use crate::ids::{ObjectId, Role, ShardId};

    #[test]
    fn a_burst_is_served_in_order_over_several_steps_and_the_queue_is_bounded() {
        let build_request = |actor| SessionRequest {
            shard: ShardId(0),
            actor: ObjectId(actor),
            connection: Default::default(),
            kind: RequestKind::Detach,
        };
        let (mut queue, gateway) = (RequestQueue::default(), NodeId::new(Role::Gateway, 0));
        for actors in [0..200, 200..300, 300..400] {
            queue.push_requests(gateway, actors.map(build_request).collect(), 250 * REQUEST_COST);
        }
        for expected in [0..128, 128..256, 256..300] {
            queue.start_step();
            let served = std::iter::from_fn(|| queue.pop_request());
            assert!(served.map(|(_, request)| request.actor.0).eq(expected));
        }
        assert_eq!(queue.cost, 0);
    }
}
