//! Paces the leader's answers to tools that poll it.
//!
//! A status describes every node, and the thread that builds it also runs the snapshot rounds. So
//! queries wait in a queue, and the time between two answers grows with the cluster.

use std::collections::VecDeque;
use std::time::Duration;

use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::admin::AdminRequest;

use super::catalog::RequestKey;

const SPACING_PER_NODE: Duration = Duration::from_micros(20);
/// A list of snapshots does not grow with the cluster.
const LIST_SPACING: Duration = Duration::from_micros(500);

/// Further queries are dropped. Their tools repeat them.
const MAX_WAITING_COUNT: usize = 256;
const MAX_WAITING_COUNT_PER_TOOL: usize = 4;

/// Returns how long a query can wait for its turn in a cluster of `node_count` nodes.
pub fn compute_max_query_delay(node_count: usize) -> Duration {
    SPACING_PER_NODE * (node_count * MAX_WAITING_COUNT) as u32
}

#[derive(Default)]
pub(super) struct Queries {
    waiting: VecDeque<(RequestKey, AdminRequest)>,
    next_answer_time: Time,
}

impl Queries {
    pub(super) fn add_query(&mut self, key: RequestKey, request: AdminRequest) {
        let tool_count = self.waiting.iter().filter(|((tool, _), _)| *tool == key.0).count();
        if self.waiting.len() < MAX_WAITING_COUNT
            && tool_count < MAX_WAITING_COUNT_PER_TOOL
            && self.waiting.iter().all(|(other, _)| *other != key)
        {
            self.waiting.push_back((key, request));
        }
    }

    /// Returns the oldest query, if an answer is due.
    pub(super) fn pop_query(
        &mut self,
        now: Time,
        node_count: usize,
    ) -> Option<(RequestKey, AdminRequest)> {
        let query = self.waiting.pop_front_if(|_| now >= self.next_answer_time)?;
        let status_spacing = SPACING_PER_NODE * node_count as u32;
        let spacing = match query.1 {
            AdminRequest::ListSnapshots => status_spacing.min(LIST_SPACING),
            _ => status_spacing,
        };
        self.next_answer_time = now + spacing;
        Some(query)
    }

    pub(super) fn get_deadline(&self) -> Time {
        if self.waiting.is_empty() { Time::MAX } else { self.next_answer_time }
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::ids::{NodeId, Role};

    use super::*;

    const CLUSTER_SIZE: usize = 1_000;

    /// Returns when the last of a full queue of `request` is answered.
    fn drain_full_queue(request: AdminRequest) -> Time {
        let (mut queries, mut now) = (Queries::default(), Time::ZERO);
        for index in 0..2 * MAX_WAITING_COUNT as u32 {
            queries.add_query((NodeId::new(Role::Tool, index), 0), request.clone());
        }
        while queries.get_deadline() != Time::MAX {
            now = queries.get_deadline();
            assert!(queries.pop_query(now, CLUSTER_SIZE).is_some());
        }
        now
    }

    #[test]
    fn a_full_queue_drains_within_the_delay_that_tools_allow() {
        let status_delay = drain_full_queue(AdminRequest::GetStatus);
        assert!(status_delay <= compute_max_query_delay(CLUSTER_SIZE));
        assert!(drain_full_queue(AdminRequest::ListSnapshots) < status_delay / 10);
    }
}
