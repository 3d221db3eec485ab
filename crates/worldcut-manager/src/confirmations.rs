//! Holds requests until a quorum has confirmed, after their arrival, that this manager still leads.
//!
//! Recent messages of the followers do not prove that: they may have been delayed, or their senders
//! may have stopped since. An answer from a deposed leader's catalog could be behind what a client or
//! a tool has already seen.

use std::collections::VecDeque;

use super::consensus::RaftNode;

/// Senders repeat the requests that are dropped above this count.
const MAX_WAITING_COUNT: usize = 4096;

pub(super) struct ConfirmationQueue<T> {
    /// Each request, and the number of the first confirmation that starts after its arrival.
    waiting: VecDeque<(T, u64)>,
}

impl<T> Default for ConfirmationQueue<T> {
    fn default() -> Self {
        Self { waiting: VecDeque::new() }
    }
}

impl<T> ConfirmationQueue<T> {
    pub(super) fn add_request(&mut self, request: T, raft_node: &mut RaftNode) {
        if self.waiting.len() == MAX_WAITING_COUNT {
            self.waiting.pop_front();
        }
        self.waiting.push_back((request, raft_node.request_confirmation()));
    }

    pub(super) fn pop_confirmed(&mut self, raft_node: &RaftNode) -> Option<T> {
        let confirmed = self.waiting.pop_front_if(|(_, number)| raft_node.is_confirmed(*number));
        confirmed.map(|(request, _)| request)
    }

    /// Removes every request, confirmed or not.
    pub(super) fn drain_requests(&mut self) -> impl Iterator<Item = T> {
        self.waiting.drain(..).map(|(request, _)| request)
    }
}
