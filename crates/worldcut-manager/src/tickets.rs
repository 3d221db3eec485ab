//! Issues the tickets with which gateways serve connections.
//!
//! A ticket from a deposed leader could carry an old epoch, and let a player who has seen a later
//! one act inside the earlier snapshot. So a quorum confirms the leadership after each request.

use std::cell::LazyCell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::ids::NodeId;
use worldcut_protocol::node::{Effects, Time};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::bans::{BanList, BanRevision};
use worldcut_protocol::protocol::session::{ConnectionId, Ticket};

use super::Event;
use super::confirmations::ConfirmationQueue;
use super::consensus::RaftNode;
use super::health::Health;
use super::observations::{LeaderContext, Observations};
use super::rounds::Rounds;

/// A long list can take several heartbeats to arrive.
const BAN_RESEND_DELAY: Duration = Duration::from_secs(1);

struct Request {
    gateway: NodeId,
    request_id: u64,
    count: u32,
}

#[derive(Default)]
pub(super) struct Tickets {
    waiting: ConfirmationQueue<Request>,
    issued_count: u64,
    /// Replies, and when their epochs start. A ticket that was used sooner would force every announced cut.
    replies: VecDeque<(Time, NodeId, Message)>,
    /// The version of the bans that each gateway was last sent, and when.
    sent_bans: BTreeMap<NodeId, (u64, Time)>,
    enforced_bans: Option<BanRevision>,
}

impl Tickets {
    pub(super) fn add_request(
        &mut self,
        gateway: NodeId,
        request_id: u64,
        count: u32,
        raft_node: &mut RaftNode,
    ) {
        self.waiting.add_request(Request { gateway, request_id, count }, raft_node);
    }

    /// Sends `list` to a gateway that lacks it, and therefore cannot use its tickets.
    pub(super) fn send_bans(
        &mut self,
        now: Time,
        gateway: NodeId,
        position: (u64, u64),
        list: &Arc<BanList>,
        effects: &mut Effects<Event>,
    ) {
        let last = self.sent_bans.get(&gateway).filter(|(version, _)| *version == list.version);
        if last.is_none_or(|(_, send_time)| now >= *send_time + BAN_RESEND_DELAY) {
            self.sent_bans.insert(gateway, (list.version, now));
            effects.send(gateway, Message::Bans { position, list: list.clone() });
        }
    }

    /// Returns the value of `Directive::enforced_bans`. A change is enforced only once the serving
    /// gateways have it, so that it delays none of their actions. A new leader starts with its
    /// catalog's list, for which its predecessor may have answered a command.
    pub(super) fn update_enforced_bans(
        &mut self,
        LeaderContext { catalog, placement, health, .. }: LeaderContext,
        position: (u64, u64),
    ) -> BanRevision {
        let newest = BanRevision { version: catalog.bans.version, position };
        let enforced = self.enforced_bans.get_or_insert(newest);
        if enforced.version != newest.version
            && health.are_bans_applied(&placement.topology, newest.version)
        {
            *enforced = newest;
        }
        *enforced
    }

    pub(super) fn serve_requests(
        &mut self,
        &Observations { leader_id, ref health, trust_hash, .. }: &Observations,
        rounds: Option<&Rounds>,
        raft_node: &RaftNode,
    ) {
        let Some(rounds) = rounds.filter(|rounds| rounds.is_cut_known) else { return };
        let ConnectionId { term, counter } =
            leader_id.get_first_connection(&rounds.placement.lineage);
        let mean_connection_count = LazyCell::new(|| compute_mean_connection_count(health));
        while let Some(request) = self.waiting.pop_confirmed(raft_node) {
            let first = Ticket {
                term: leader_id.term,
                connection: ConnectionId { term, counter: counter + self.issued_count + 1 },
                history: rounds.placement.get_id().0,
                generation: rounds.placement.generation,
                epoch: rounds.cut + 1,
                mean_connection_count: *mean_connection_count,
                ban_version: raft_node.catalog.bans.version,
                applied_index: raft_node.applied_index,
                trust_hash,
            };
            self.issued_count += u64::from(request.count);
            let reply = Message::Tickets { request_id: request.request_id, first };
            let time = rounds.last_cut_time.unwrap_or_default();
            self.replies.push_back((time, request.gateway, reply));
        }
    }

    /// Returns when the next reply is due.
    pub(super) fn send_due_tickets(&mut self, now: Time, effects: &mut Effects<Event>) -> Time {
        while let Some((_, gateway, reply)) = self.replies.pop_front_if(|(time, ..)| *time <= now) {
            effects.send(gateway, reply);
        }
        self.replies.front().map_or(Time::MAX, |(time, ..)| *time)
    }
}

fn compute_mean_connection_count(health: &Health) -> u32 {
    let live = health.gateways.iter().filter(|(gateway, _)| health.is_up(**gateway));
    let counts = Vec::from_iter(live.map(|(_, status)| status.connection_count));
    counts.iter().sum::<u32>() / counts.len().max(1) as u32
}
