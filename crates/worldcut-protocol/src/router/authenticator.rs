//! Authenticates routed control messages end to end, since a router could forge any sender.
//!
//! A manager and a node exchange [`KeyShare`]s once, over their direct link, where TLS proves who
//! they are. Each routed message then has a [`Tag`] under a key that only those two processes know.
//! A multicast has one tag for each receiver, so that no receiver can forge it for another.
//!
//! A router can still drop, delay, repeat or reorder a message, as any network may.

use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};
use subtle::ConstantTimeEq;

use super::cost;
use crate::codec;
use crate::ids::{NodeId, Role};
use crate::protocol::Message;
use crate::protocol::trust::KeyShare;
use crate::topology::Topology;

/// A process has keys for all its running peers this many heartbeat periods after its start.
const EXCHANGE_PERIOD_COUNT: usize = 100;

/// The keyed BLAKE3 hash of a message's digest, truncated.
pub(super) type Tag = [u8; 16];

type Key = [u8; blake3::KEY_LEN];

/// Both keys depend on both shares, so a restart of either process invalidates all earlier tags.
#[derive(Clone, Copy, PartialEq)]
struct PeerKeys {
    outgoing: Key,
    incoming: Key,
}

/// The keys of one process.
pub struct Authenticator {
    secret: Key,
    keys: HashMap<NodeId, PeerKeys>,
    /// The peers that have been asked for their share in this heartbeat period.
    requested_peers: HashSet<NodeId>,
    /// Shares that wait for their direct links.
    pub(super) sends: Vec<(NodeId, Message)>,
}

impl Authenticator {
    /// `secret` must be unpredictable, and new for each process.
    pub fn new(secret: Key) -> Self {
        let (keys, requested_peers, sends) = Default::default();
        Self { secret, keys, requested_peers, sends }
    }

    /// Returns `None` if there is no key for `receiver`.
    pub(super) fn create_tag(&self, receiver: NodeId, digest: &blake3::Hash) -> Option<Tag> {
        self.keys.get(&receiver).map(|keys| compute_tag(&keys.outgoing, digest))
    }

    /// Returns whether `sender` made `tag` for `message`. If not, one of the two processes may have
    /// restarted, so this starts an exchange of shares.
    ///
    /// A leader that has restarted gets such a message from every node, so it asks only a few
    /// senders without keys in each heartbeat period.
    pub(super) fn verify_tag(&mut self, sender: NodeId, tag: Tag, message: &[u8]) -> bool {
        let is_valid = self.keys.get(&sender).is_some_and(|keys| {
            let expected = compute_tag(&keys.incoming, &blake3::hash(message));
            u128::from_ne_bytes(expected).ct_eq(&u128::from_ne_bytes(tag)).into()
        });
        if !is_valid
            && (self.keys.contains_key(&sender)
                || self.requested_peers.len() < cost::count_direct_peers(1))
        {
            self.request_share(sender);
        }
        is_valid
    }

    /// Handles a `share` from the direct link to `peer`, and returns whether their keys changed.
    pub(super) fn handle_share(&mut self, peer: NodeId, share: &KeyShare) -> bool {
        if share.needs_reply {
            self.send_share(peer, false);
        }
        let own_bytes = self.derive_share(peer);
        let keys = PeerKeys {
            outgoing: blake3::keyed_hash(&own_bytes, &share.bytes).into(),
            incoming: blake3::keyed_hash(&share.bytes, &own_bytes).into(),
        };
        self.keys.insert(peer, keys) != Some(keys)
    }

    /// Lets an exchange whose messages were lost start again, and starts one with each of `peers`
    /// that has no keys.
    pub(super) fn start_period(&mut self, peers: &[NodeId]) {
        self.requested_peers.clear();
        self.request_missing_shares(peers);
    }

    pub(super) fn request_missing_shares(&mut self, peers: &[NodeId]) {
        for peer in peers {
            if !self.keys.contains_key(peer) {
                self.request_share(*peer);
            }
        }
    }

    fn request_share(&mut self, peer: NodeId) {
        if self.requested_peers.insert(peer) {
            self.send_share(peer, true);
        }
    }

    fn send_share(&mut self, peer: NodeId, needs_reply: bool) {
        let share = KeyShare { bytes: self.derive_share(peer), needs_reply };
        self.sends.push((peer, Message::KeyShare(share)));
    }

    fn derive_share(&self, peer: NodeId) -> Key {
        blake3::keyed_hash(&self.secret, &codec::encode(&peer)).into()
    }
}

/// Returns, for each heartbeat period of a cycle, the peers with which node `id` exchanges shares
/// before it needs them. So a new leader waits for no handshake, and no manager gets all at once.
pub(super) fn schedule_exchanges(id: NodeId, topology: &Topology) -> VecDeque<Vec<NodeId>> {
    let mut schedule = VecDeque::from(vec![Vec::new(); EXCHANGE_PERIOD_COUNT]);
    for peer in topology.nodes.keys() {
        if (id.role == Role::Manager) != (peer.role == Role::Manager) {
            schedule[(id.index + peer.index) as usize % EXCHANGE_PERIOD_COUNT].push(*peer);
        }
    }
    schedule
}

fn compute_tag(key: &Key, digest: &blake3::Hash) -> Tag {
    let hash = blake3::keyed_hash(key, digest.as_bytes());
    *hash.as_bytes().first_chunk().expect("a tag is shorter than a hash")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restarted_leader_spreads_its_requests_for_shares_over_heartbeat_periods() {
        let mut authenticator = Authenticator::new([1; _]);
        for _ in 0..30 {
            authenticator.start_period(&[]);
            for server in (0..1_000).map(|index| NodeId::new(Role::Server, index)) {
                if !authenticator.keys.contains_key(&server) {
                    assert!(!authenticator.verify_tag(server, Tag::default(), b"status"));
                }
            }
            let requests = std::mem::take(&mut authenticator.sends);
            assert!(requests.len() <= cost::count_direct_peers(1), "{} requests", requests.len());
            for (server, _) in requests {
                authenticator.handle_share(server, &KeyShare { bytes: [2; _], needs_reply: false });
            }
        }
        assert_eq!(authenticator.keys.len(), 1_000);
    }
}
