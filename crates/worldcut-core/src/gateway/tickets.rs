//! Requests tickets from the leader, for many sockets at a time.

use std::collections::BTreeSet;
use std::time::Duration;

use worldcut_protocol::ids::Incarnation;
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::session::{ConnectionId, Ticket};

use super::SocketId;

const RETRY_PERIOD: Duration = Duration::from_millis(100);

/// At most one request is outstanding. A socket never joins a request that was already sent,
/// because its ticket must be issued after the socket opened.
pub(super) struct TicketQueue {
    request_id: u64,
    requested: Vec<SocketId>,
    retry_deadline: Time,
    waiting: BTreeSet<SocketId>,
    /// The first reply to the request that waits for the leader's bans or revocations. Later ones
    /// would each wait for a later list, for as long as an operator keeps banning.
    pub held_reply: Option<(u64, Ticket)>,
}

impl TicketQueue {
    /// Request ids start at `incarnation`, so a reply to an earlier process matches none.
    pub(super) fn new(incarnation: Incarnation) -> Self {
        Self {
            request_id: incarnation,
            requested: Vec::new(),
            retry_deadline: Time::ZERO,
            waiting: BTreeSet::new(),
            held_reply: None,
        }
    }

    pub(super) fn add_socket(&mut self, socket: SocketId) {
        self.waiting.insert(socket);
    }

    pub(super) fn remove_socket(&mut self, socket: SocketId) {
        self.waiting.remove(&socket);
    }

    pub(super) fn hold_reply(&mut self, request_id: u64, first: Ticket) {
        if request_id == self.request_id && !self.requested.is_empty() {
            self.held_reply.get_or_insert((request_id, first));
        }
    }

    pub(super) fn get_deadline(&self) -> Option<Time> {
        (!self.requested.is_empty()).then_some(self.retry_deadline)
    }

    pub(super) fn poll_request(&mut self, now: Time) -> Option<Message> {
        if self.requested.is_empty() && !self.waiting.is_empty() {
            self.requested.extend(std::mem::take(&mut self.waiting));
            self.request_id = self.request_id.wrapping_add(1);
            self.retry_deadline = now;
        }
        self.get_deadline().filter(|deadline| *deadline <= now)?;
        self.retry_deadline = now + RETRY_PERIOD;
        let count = self.requested.len() as u32;
        Some(Message::TicketRequest { request_id: self.request_id, count })
    }

    /// Pairs the sockets of the request with consecutive ids. A repeated reply yields nothing.
    pub(super) fn assign_ids(
        &mut self,
        request_id: u64,
        first: ConnectionId,
    ) -> Vec<(SocketId, ConnectionId)> {
        if request_id != self.request_id {
            return Vec::new();
        }
        let ids = (first.counter..).map(|counter| ConnectionId { counter, ..first });
        self.requested.drain(..).zip(ids).collect()
    }
}
