//! Paces the leader's answers to tools that poll it.
//!
//! A status describes every node, and the thread that builds it also runs the snapshot rounds. So
//! queries wait in a queue, and the time between two answers grows with the cluster, and with the
//! time that the last one took.

use std::collections::VecDeque;
use std::time::Duration;

use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::admin::AdminRequest;

use super::catalog::RequestKey;

const SPACING_PER_NODE: Duration = Duration::from_micros(20);
/// The spacing after a status, divided by that after a summary.
const SUMMARY_SPACING_DIVISOR: u32 = 4;
/// A list of snapshots does not grow with the cluster.
const LIST_SPACING: Duration = Duration::from_micros(500);

/// The thread is free for this multiple of an answer's time, so answers take at most a third of it.
const PAUSE_FACTOR: u32 = 2;
/// A longer answer was a pause of the leader.
const MAX_ANSWER_DURATION: Duration = Duration::from_millis(100);
/// While queries wait for longer, their tools are told so at this period, and do not time out.
const NOTICE_PERIOD: Duration = Duration::from_millis(500);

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
    /// When the last answer began, until its duration is known.
    answer_start: Option<Time>,
    /// When the queue was last empty, or its tools were last notified.
    notice_time: Time,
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
            AdminRequest::GetSummary => status_spacing / SUMMARY_SPACING_DIVISOR,
            _ => status_spacing,
        };
        (self.next_answer_time, self.answer_start) = (now + spacing, Some(now));
        Some(query)
    }

    /// Call this at the start of each poll, and poll at once after an answer. The time between the two
    /// then includes the driver's encoding.
    pub(super) fn measure_answer(&mut self, now: Time) {
        if let Some(start) = self.answer_start.take() {
            let pause = (now - start).min(MAX_ANSWER_DURATION) * PAUSE_FACTOR;
            self.next_answer_time = self.next_answer_time.max(now + pause);
        }
    }

    /// Lists the waiting queries, if their tools are due a notice.
    pub(super) fn take_due_notices(&mut self, now: Time) -> Vec<RequestKey> {
        if !self.waiting.is_empty() && now < self.notice_time + NOTICE_PERIOD {
            return Vec::new();
        }
        self.notice_time = now;
        self.waiting.iter().map(|(key, _)| *key).collect()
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
    fn slow_answers_take_a_third_of_the_thread_and_waiting_tools_hear_of_it() {
        let (mut queries, mut now) = (Queries::default(), Time::ZERO);
        let keys = Vec::from_iter((0..100).map(|index| (NodeId::new(Role::Tool, index), 0)));
        keys.iter().for_each(|key| queries.add_query(*key, AdminRequest::GetStatus));
        let (answer_duration, mut contact_time) = (Duration::from_millis(30), Time::ZERO);
        for _ in &keys {
            now = now.max(queries.get_deadline());
            if queries.take_due_notices(now).contains(&keys[99]) {
                contact_time = now;
            }
            assert!(now < contact_time + Duration::from_secs(1), "the last tool would time out");
            assert!(queries.pop_query(now, CLUSTER_SIZE).is_some());
            now += answer_duration;
            queries.measure_answer(now);
        }
        assert!(now >= 3 * 99 * answer_duration, "{now:?}");
    }

    #[test]
    fn a_full_queue_drains_within_the_delay_that_tools_allow() {
        let status_delay = drain_full_queue(AdminRequest::GetStatus);
        assert!(status_delay <= compute_max_query_delay(CLUSTER_SIZE));
        assert!(drain_full_queue(AdminRequest::ListSnapshots) < status_delay / 10);
    }
}
