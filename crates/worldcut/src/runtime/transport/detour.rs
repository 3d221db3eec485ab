//! Decides which relayed messages also get a copy on a direct connection.
//!
//! Relays route around most failures by themselves. This covers the rest, such as a relay that
//! answers its nodes but reaches no other relay. Overload causes retransmissions too, so only
//! those and their answers are copied, to a bounded number of peers, and only in a small cluster.

use std::time::Duration;

use foldhash::HashMap;
use tokio::time::Instant;
use worldcut_core::ids::NodeId;
use worldcut_core::protocol::Message;
use worldcut_core::protocol::session::RequestKind;
use worldcut_core::protocol::traffic::{Payload, Traffic};

/// How long a peer must have failed to answer before it gets direct copies.
const DETOUR_DELAY: Duration = Duration::from_millis(500);

/// The time without a retransmission after which a peer's state is forgotten.
const EXPIRY_TIME: Duration = Duration::from_secs(2);

/// The most peers to which a node sends direct copies on its own initiative.
const MAX_DETOUR_COUNT: usize = 32;

/// A snapshot needs every link, so beyond this many servers the detours cannot replace a relay.
/// Their handshakes would only go to the slowest servers (`journal/overload.md`).
const MAX_SERVER_COUNT: u32 = 2 * MAX_DETOUR_COUNT as u32;

pub struct Detours {
    max_detour_count: usize,
    unanswered: HashMap<NodeId, Unanswered>,
    /// The number of entries of `unanswered` that have a detour.
    detour_count: usize,
    /// When each peer last sent a direct copy. Its answers may need a direct copy too.
    requests: HashMap<NodeId, Instant>,
}

struct Unanswered {
    first: Instant,
    last: Instant,
    has_detour: bool,
}

impl Detours {
    pub fn new(server_count: u32) -> Self {
        let max_detour_count = if server_count <= MAX_SERVER_COUNT { MAX_DETOUR_COUNT } else { 0 };
        let (unanswered, requests) = Default::default();
        Self { max_detour_count, unanswered, detour_count: 0, requests }
    }

    /// Records that `message` is being relayed, and returns whether it needs a direct copy.
    pub fn record_send(&mut self, now: Instant, to: NodeId, message: &Message) -> bool {
        if !may_be_retransmission(message) {
            return self.requests.contains_key(&to);
        }
        let new_entry = Unanswered { first: now, last: now, has_detour: false };
        let entry = self.unanswered.entry(to).or_insert(new_entry);
        entry.last = now;
        if !entry.has_detour
            && now - entry.first >= DETOUR_DELAY
            && self.detour_count < self.max_detour_count
        {
            entry.has_detour = true;
            self.detour_count += 1;
        }
        entry.has_detour
    }

    pub fn record_relayed_arrival(&mut self, from: NodeId, message: &Message) {
        if matches!(message, Message::SessionEvents(_)) {
            let entry = self.unanswered.remove(&from);
            self.detour_count -= usize::from(entry.is_some_and(|entry| entry.has_detour));
        }
    }

    pub fn record_direct_arrival(&mut self, now: Instant, from: NodeId, message: &Message) {
        if may_be_retransmission(message) {
            self.requests.insert(from, now);
        }
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.requests.retain(|_, last| now - *last < EXPIRY_TIME);
        self.unanswered.retain(|_, entry| now - entry.last < EXPIRY_TIME);
        self.detour_count = self.unanswered.values().filter(|entry| entry.has_detour).count();
    }
}

/// Session requests have no flag for it, so all count until their server answers.
fn may_be_retransmission(message: &Message) -> bool {
    match message {
        Message::Traffic(Traffic { payload: Payload::Batch { is_retransmission, .. }, .. }) => {
            *is_retransmission
        }
        Message::SessionRequests(batch) => {
            batch.requests.iter().any(|request| !matches!(request.kind, RequestKind::Detach))
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use worldcut_core::ids::Role;

    use super::*;
    use crate::runtime::transport::tests::harness::create_batch;

    #[test]
    fn retransmitting_to_every_peer_opens_a_bounded_number_of_detours() {
        let (mut detours, start) = (Detours::new(MAX_SERVER_COUNT), Instant::now());
        let mut count_copies = |now, is_retransmission| {
            detours.remove_expired(now);
            let message = create_batch(0, is_retransmission);
            let peers = (0..MAX_SERVER_COUNT).map(|index| NodeId::new(Role::Server, index));
            peers.filter(|peer| detours.record_send(now, *peer, &message)).count()
        };
        assert_eq!(count_copies(start, true), 0);
        assert_eq!(count_copies(start + DETOUR_DELAY, true), MAX_DETOUR_COUNT);
        assert_eq!(count_copies(start + DETOUR_DELAY, false), 0);
        assert_eq!(count_copies(start + DETOUR_DELAY + EXPIRY_TIME, true), 0);
    }

    #[test]
    fn a_large_cluster_opens_no_detour() {
        let (mut detours, start) = (Detours::new(MAX_SERVER_COUNT + 1), Instant::now());
        let (peer, message) = (NodeId::new(Role::Server, 0), create_batch(0, true));
        assert!((0..4).all(|step| !detours.record_send(
            start + DETOUR_DELAY * step,
            peer,
            &message
        )));
    }
}
