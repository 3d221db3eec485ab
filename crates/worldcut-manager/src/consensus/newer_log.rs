//! Lets a manager with a newer log replace a quorum that has started from old disks.
//!
//! Raft cannot do that: such a quorum reuses terms and indexes, so it overwrites the newer log or
//! takes it for its own. So a manager keeps the log from which it started, and offers it until a leader
//! has a catalog as new. A leader that a node has proved stale accepts one offer, and its sender then
//! forces a quorum, as after `manager recover` without options.

use std::collections::BTreeSet;
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::node::{Effects, NodeConfig, Time};

use super::forced_quorum::{self, ForcedQuorum, MIN_QUERY_DURATION, apply_all_entries};
use super::image::Image;
use super::{PeerMessage, RaftNode, send_to_peer};
use crate::Event;
use crate::catalog::Catalog;

const OFFER_PERIOD: Duration = Duration::from_millis(500);

/// An acceptance counts for this long after its offer, so that a paused manager forces nothing.
const ACCEPTANCE_LIFETIME: Duration = Duration::from_secs(2);

/// A catalog's highest snapshot and its placement version.
pub(super) type Progress = (Epoch, u64);

fn get_progress(catalog: &Catalog) -> Progress {
    (catalog.highest_epoch, catalog.get_placement_version())
}

#[derive(Clone, Copy)]
struct Acceptance {
    offer_time: Time,
    term: u64,
}

pub(super) struct LogOffer {
    log: Image,
    pub progress: Progress,
    next_send_time: Time,
    acceptance: Option<Acceptance>,
}

impl LogOffer {
    pub(super) fn new(log: &Image) -> Self {
        let progress = get_progress(&apply_all_entries(log));
        Self { log: log.clone(), progress, next_send_time: Time::ZERO, acceptance: None }
    }

    pub(super) fn is_accepted(&self) -> bool {
        self.acceptance.is_some()
    }

    pub(super) fn record_acceptance(&mut self, offer_time: Time, term: u64) {
        self.acceptance.get_or_insert(Acceptance { offer_time, term });
    }

    pub(super) fn poll(&mut self, now: Time, config: &NodeConfig, effects: &mut Effects<Event>) {
        self.acceptance.take_if(|it| now > it.offer_time + ACCEPTANCE_LIFETIME);
        if now < self.next_send_time {
            return;
        }
        self.next_send_time = now + OFFER_PERIOD;
        let offer =
            PeerMessage::LogOffer { id: (config.incarnation, now), progress: self.progress };
        let voters = self.log.list_voter_sets().into_iter().flatten();
        let peers = BTreeSet::from_iter(config.topology.list_nodes(Role::Manager).chain(voters));
        for peer in peers.into_iter().filter(|peer| *peer != config.id) {
            send_to_peer(peer, &offer, effects);
        }
    }

    /// Returns the log of the forced quorum, once a working leader has had the time to decline.
    ///
    /// Its term has no wall clock in it, so that it does not outrank a later `manager recover`.
    pub(super) fn build_forced_image(&self, now: Time, id: NodeId) -> Option<Image> {
        let acceptance = self.acceptance.filter(|it| now >= it.offer_time + MIN_QUERY_DURATION)?;
        let mut log = self.log.clone();
        log.hard_state.0.term = log.hard_state.0.term.max(acceptance.term);
        Some(ForcedQuorum::new(id, [id].into(), 0).build_image(&log))
    }
}

impl RaftNode {
    /// Returns whether the leader accepts the log of `peer`, or `None` if it may need it later.
    pub(super) fn answer_offer(
        &mut self,
        now: Time,
        peer: NodeId,
        progress: Progress,
    ) -> Option<bool> {
        if !self.is_established_leader() {
            return None;
        }
        if progress <= get_progress(&self.catalog) {
            return Some(false);
        }
        if self.outdated_term != Some(self.get_term()) {
            return None;
        }
        // Two managers would each force a quorum.
        self.accepted_offer.take_if(|(_, time)| now > *time + forced_quorum::TIMEOUT);
        let (successor, time) = *self.accepted_offer.get_or_insert((peer, now));
        (successor == peer && now < time + ACCEPTANCE_LIFETIME).then_some(true)
    }
}
