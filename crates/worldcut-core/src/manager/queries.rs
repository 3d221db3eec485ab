//! Paces the leader's answers to tools that poll it.
//!
//! A status describes every node, and the thread that builds it also runs the snapshot rounds. So
//! queries wait in a queue, and the time between two answers grows with the cluster.

use std::collections::VecDeque;
use std::time::Duration;

use super::catalog::RequestKey;
use crate::node::Time;
use crate::protocol::admin::AdminRequest;

const SPACING_PER_NODE: Duration = Duration::from_micros(20);

/// Further queries are dropped. Their tools repeat them.
const MAX_WAITING_COUNT: usize = 256;
const MAX_WAITING_COUNT_PER_TOOL: usize = 4;

#[derive(Default)]
pub struct Queries {
    waiting: VecDeque<(RequestKey, AdminRequest)>,
    next_answer_time: Time,
}

impl Queries {
    pub fn add_query(&mut self, key: RequestKey, request: AdminRequest) {
        let tool_count = self.waiting.iter().filter(|((tool, _), _)| *tool == key.0).count();
        if self.waiting.len() < MAX_WAITING_COUNT
            && tool_count < MAX_WAITING_COUNT_PER_TOOL
            && self.waiting.iter().all(|(other, _)| *other != key)
        {
            self.waiting.push_back((key, request));
        }
    }

    /// Returns the oldest query, if an answer is due.
    pub fn pop_query(
        &mut self,
        now: Time,
        node_count: usize,
    ) -> Option<(RequestKey, AdminRequest)> {
        let query = self.waiting.pop_front_if(|_| now >= self.next_answer_time)?;
        self.next_answer_time = now + SPACING_PER_NODE * node_count as u32;
        Some(query)
    }

    pub fn get_deadline(&self) -> Time {
        if self.waiting.is_empty() { Time::MAX } else { self.next_answer_time }
    }
}
