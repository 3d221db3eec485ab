//! `manager recover`: the first survivor collects the others' logs, and becomes the only voter.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use raft::prelude::ConfState;
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::FORCED_TERM_STEP;

use super::image::{Image, LogPosition, build_checkpoint};
use super::restart::{PeerRole, PeerState};
use super::{RaftNode, to_raft_id};
use crate::catalog::Catalog;
use crate::join_names;

/// Added to the term and index, to pass any that the lost managers reached.
const POSITION_STEP: LogPosition = (FORCED_TERM_STEP, 1 << 32);

/// Lets the wall clock outrun the terms that repeated recoveries skip.
const TERMS_PER_MS: u64 = 1 << 12;

/// How long peers get to report a working leader.
pub(super) const MIN_QUERY_DURATION: Duration = Duration::from_millis(300);

/// Shorter than the command's own timeout, so that a command that has failed has no later effect.
pub(super) const TIMEOUT: Duration = Duration::from_secs(10);

/// An unfinished recovery ends after this long without contact, as in a pause or a partition. The
/// old managers may run the world by then, and its term would depose their leader.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(4);

pub(super) struct ForcedQuorum {
    id: NodeId,
    /// See [`crate::ManagerOptions::forced_voters`].
    survivors: BTreeSet<NodeId>,
    /// Running nodes ignore a term below one that they have seen, and an empty log has none. No peer
    /// may learn this term before the quorum is forced, or the old history would continue in it.
    min_term: u64,
    start_time: Option<Time>,
    elapsed: Duration,
}

impl ForcedQuorum {
    pub(super) fn new(id: NodeId, survivors: BTreeSet<NodeId>, unix_time_ms: u64) -> Self {
        let min_term = unix_time_ms * TERMS_PER_MS;
        Self { id, survivors, min_term, start_time: None, elapsed: Duration::ZERO }
    }

    /// Returns whether the recovery has timed out.
    pub(super) fn advance_time(&mut self, now: Time) -> bool {
        self.elapsed = now - *self.start_time.get_or_insert(now);
        self.elapsed > TIMEOUT
    }

    pub(super) fn is_first_survivor(&self) -> bool {
        self.survivors.first() == Some(&self.id)
    }

    /// Returns why this manager may not join yet. The other survivors wait until one of them leads.
    pub(super) fn find_wait_reason(&self, replies: &BTreeMap<NodeId, PeerState>) -> Option<String> {
        let peers = self.survivors.iter().filter(|survivor| **survivor != self.id);
        if !self.is_first_survivor() {
            let is_leader = |peer| replies.get(peer).is_some_and(|it| it.role == PeerRole::Leader);
            let first = peers.clone().next().filter(|_| !peers.clone().any(is_leader))?;
            return Some(format!("waits for {first} to form the quorum"));
        }
        let newest = replies.iter().max_by_key(|(_, state)| (state.term, state.role));
        let missing = Vec::from_iter(peers.filter(|peer| !replies.contains_key(peer)));
        match newest {
            Some((peer, state)) if state.role >= PeerRole::Follower && !state.is_catalog_stale => {
                Some(format!("waits for the end of the working quorum that {peer} reports"))
            }
            _ if !missing.is_empty() => Some(format!("waits for {}", join_names(missing))),
            _ => (self.elapsed < MIN_QUERY_DURATION).then(|| "waits for its peers' replies".into()),
        }
    }

    /// Commits all of `log`, with this manager as the only voter. As the leader it then adds the
    /// others.
    pub(super) fn build_image(&self, log: &Image) -> Image {
        let mut catalog = apply_all_entries(log);
        catalog.needs_reconstruction = true;
        let term = log.hard_state.0.term.max(self.min_term) + POSITION_STEP.0;
        let index = log.get_position().1 + POSITION_STEP.1;
        let members = ConfState::from(([to_raft_id(self.id)], []));
        Image::from_checkpoint(build_checkpoint(&catalog, (term, index), members))
    }
}

impl RaftNode {
    /// Records that this manager is in contact with the cluster.
    pub(crate) fn extend_recovery(&mut self, now: Time) {
        self.recovery_deadline = now + CONTACT_TIMEOUT;
    }

    /// Returns whether the log is that of an unfinished recovery that has passed its deadline.
    pub(super) fn is_recovery_expired(&mut self, now: Time) -> bool {
        if now <= self.recovery_deadline {
            return false;
        }
        self.extend_recovery(now);
        self.catalog.needs_reconstruction && is_recovery_unfinished(self.node.store())
    }
}

pub(super) fn apply_all_entries(log: &Image) -> Catalog {
    let mut catalog = log.decode_catalog();
    for entry in &log.entries {
        super::apply_entry(&mut catalog, &entry.0);
    }
    catalog
}

/// Returns whether `log` is that of a forced quorum that has started no generation.
///
/// Such a log outranks every other, so an ordinary restart counts it as an empty disk: the old
/// managers may have returned meanwhile. A repeated `manager recover` uses it.
pub(super) fn is_recovery_unfinished(log: &Image) -> bool {
    let term = log.get_position().0;
    if term < FORCED_TERM_STEP {
        return false;
    }
    let catalog = apply_all_entries(log);
    let first_term = catalog.placement.map_or(0, |it| it.lineage.get_current().first_term);
    catalog.needs_reconstruction && term >= first_term + FORCED_TERM_STEP
}
