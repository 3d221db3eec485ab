//! Finds servers that send heartbeats but keep snapshots from completing, and bans them for a time.
//!
//! Only traffic shows whether the fault has healed. So a banned server is admitted again, and each
//! further ban lasts twice as long.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::health::Health;
use super::leader::View;
use crate::ids::{Epoch, NodeId, Role};
use crate::protocol::control::ServerStatus;

// These are multiples of the failure timeout.
const FIRST_BAN_TIMEOUTS: u32 = 5;
const MAX_BAN_TIMEOUTS: u32 = 300;
const STALL_TIMEOUTS: u32 = 5;
const SEAL_TIMEOUTS: u32 = 30;

/// What a server has failed to do. A different value means that it has made progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stall {
    Leader { placement_version: u64 },
    Write,
    Read,
}

struct Ban {
    cause: String,
    end_time: Duration,
    duration: Duration,
}

#[derive(Default)]
pub struct Evictions {
    bans: BTreeMap<NodeId, Ban>,
    /// Since when some member has reported another as unreachable.
    partition_time: Option<Duration>,
    stalls: BTreeMap<NodeId, (Stall, Duration)>,
    /// The oldest cut that is not sealed, and since when.
    unsealed: Option<(Epoch, Duration)>,
}

impl Evictions {
    /// Returns why `server` is banned, if it is.
    pub fn get_cause(&self, server: NodeId, health: &Health) -> Option<&str> {
        let ban = self.bans.get(&server).filter(|ban| health.clock < ban.end_time);
        ban.map(|ban| ban.cause.as_str())
    }

    /// Reports a snapshot whose messages have not all arrived although every server is reachable.
    pub fn find_lost_messages(&self, view: View) -> Option<String> {
        let (epoch, since) = self.unsealed?;
        let delay = view.health.clock - since;
        (delay > view.health.timeout * SEAL_TIMEOUTS)
            .then(|| format!("snapshot {epoch}: messages are still missing after {delay:.0?}"))
    }

    pub fn review(&mut self, view: View) {
        let View { placement, health, rounds, .. } = view;
        let is_candidate = |server: &&NodeId| {
            !health.is_nearly_lost(**server) && self.get_cause(**server, health).is_none()
        };
        let statuses = placement.members.keys().filter(is_candidate).filter_map(|server| {
            let status = &health.servers.get(server)?.status;
            (status.incarnation == placement.members[server].incarnation)
                .then_some((*server, status))
        });
        let statuses: BTreeMap<_, _> = statuses.collect();
        self.review_links(view, &statuses);
        self.review_stalls(view, &statuses);
        let is_unexplained =
            rounds.sealed < rounds.cut && statuses.len() == placement.members.len();
        let last = self.unsealed.filter(|(epoch, _)| *epoch == rounds.sealed + 1);
        self.unsealed = is_unexplained.then(|| last.unwrap_or((rounds.sealed + 1, health.clock)));
    }

    /// Bans the servers with the most broken links until the rest are connected.
    fn review_links(&mut self, view: View, statuses: &BTreeMap<NodeId, &ServerStatus>) {
        let mut links = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        for (server, status) in statuses {
            let peers = status.unreachable.iter().filter(|peer| statuses.contains_key(peer));
            for peer in peers.filter(|_| status.generation == view.placement.generation) {
                links.entry(*server).or_default().insert(*peer);
                links.entry(*peer).or_default().insert(*server);
            }
        }
        let clock = view.health.clock;
        self.partition_time = (!links.is_empty()).then(|| self.partition_time.unwrap_or(clock));
        // The delay collects the other servers' reports, and outlasts a pause that has just ended.
        if self.partition_time.is_none_or(|time| clock < time + view.health.timeout / 2) {
            return;
        }
        while let Some((server, peers)) = links.iter().max_by_key(|(server, peers)| {
            (peers.len(), self.bans.contains_key(server), !view.rounds.is_essential(**server))
        }) {
            let (server, peers) = (*server, super::join_names(peers));
            self.ban_server(
                server,
                format!("{server} cannot exchange messages with {peers}"),
                view.health,
            );
            links.retain(|other, peers| {
                peers.remove(&server);
                *other != server && !peers.is_empty()
            });
        }
    }

    fn review_stalls(&mut self, view: View, statuses: &BTreeMap<NodeId, &ServerStatus>) {
        let View { placement, health, .. } = view;
        // A server cannot be blamed for waiting on a group that no server could use.
        let has_quorum: Vec<_> =
            (0..placement.groups.len()).map(|index| health.has_quorum(placement, index)).collect();
        let mut excused = BTreeSet::new();
        for shard in placement.topology.map.list_shards() {
            if !has_quorum[placement.shards[shard.to_index()].group as usize] {
                excused.extend([0, Epoch::MAX].map(|epoch| placement.get_owner(shard, epoch)));
            }
        }
        let stalls = statuses.iter().filter_map(|(server, status)| {
            let stall = find_stall(view, status)?;
            let is_excused =
                matches!(stall, Stall::Write | Stall::Read) && excused.contains(server);
            let last = self.stalls.get(server).filter(|(last, _)| *last == stall && !is_excused);
            Some((*server, last.copied().unwrap_or((stall, health.clock))))
        });
        self.stalls = stalls.collect();
        // If most servers are stalled, the cause is not in them.
        if 2 * self.stalls.len() > statuses.len() {
            self.stalls.clear();
        }
        let is_overdue = |_: &NodeId, (_, since): &mut (Stall, Duration)| {
            health.clock > *since + health.timeout * STALL_TIMEOUTS
        };
        for (server, (stall, _)) in self.stalls.extract_if(.., is_overdue).collect::<Vec<_>>() {
            let failure = match stall {
                Stall::Leader { .. } => "does not receive the leader's messages",
                Stall::Write => "cannot write to stores that are up",
                Stall::Read => "cannot read from stores that are up",
            };
            self.ban_server(server, format!("{server} {failure}"), health);
        }
    }

    fn ban_server(&mut self, server: NodeId, cause: String, health: &Health) {
        let max_duration = health.timeout * MAX_BAN_TIMEOUTS;
        let recent =
            self.bans.get(&server).filter(|ban| health.clock < ban.end_time + max_duration);
        let duration = recent.map_or(health.timeout * FIRST_BAN_TIMEOUTS, |ban| 2 * ban.duration);
        let duration = duration.min(max_duration);
        tracing::warn!("banning {server} for {duration:.0?}: {cause}");
        self.bans.insert(server, Ban { cause, end_time: health.clock + duration, duration });
    }
}

fn find_stall(view: View, status: &ServerStatus) -> Option<Stall> {
    let is_unreachable = |role| status.unreachable.iter().any(|node| node.role == role);
    if is_unreachable(Role::Manager) || status.placement_version < view.placement.version {
        Some(Stall::Leader { placement_version: status.placement_version })
    } else if !status.missing_shards.is_empty() {
        Some(Stall::Read)
    } else {
        is_unreachable(Role::Store).then_some(Stall::Write)
    }
}
