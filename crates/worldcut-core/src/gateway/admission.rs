//! Refuses the players that are banned or kicked, and logins while the world is full.
//!
//! None of that applies to a service's or an operator's token. With `gateway.max_players`, each
//! login waits for a grant of the leader; see [`worldcut_protocol::protocol::logins`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use worldcut_client::protocol::{ErrorCode, GatewayError};
use worldcut_protocol::ids::{Incarnation, ObjectId};
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::bans::{BanList, BanRevision};
use worldcut_protocol::protocol::logins::{LoginGrant, PlayerCounts};
use worldcut_protocol::protocol::session::{Principal, Ticket};

use super::cluster_state::ClusterState;
use super::{Gateway, Identity, SocketId};

/// A login is refused only after this time. By then the statuses of other gateways have stopped
/// counting the connections that closed before it, such as an earlier attempt of the same client.
const MIN_REFUSAL_DELAY: Duration = Duration::from_millis(500);
const MIN_RETRY_DELAY_MS: u64 = 5_000;
/// Refused logins return spread over this time.
const RETRY_SPREAD_MS: u64 = 10_000;
/// It is coprime to [`RETRY_SPREAD_MS`], and puts consecutive sockets far apart.
const RETRY_STRIDE_MS: u64 = 6_181;

#[derive(Default)]
pub(super) struct Admission {
    pub bans: Arc<BanList>,
    /// That of the [`Message::Bans`](worldcut_protocol::protocol::Message::Bans) with `bans`.
    position: (u64, u64),
    /// See [`Node::set_trust_hash`](worldcut_protocol::node::Node::set_trust_hash).
    pub trust_hash: u64,
    max_player_count: Option<u32>,
    /// This gateway's connections with a player's session, including `waiting_logins`.
    pub player_count: u32,
    /// The time of the `hello` of each login that waits for a grant.
    waiting_logins: BTreeMap<SocketId, Time>,
    /// See [`PlayerCounts::grant_number`].
    grant_number: u64,
    /// A status has asked for that grant, or the last one has said that the world is full. Only
    /// heartbeats repeat the request.
    is_grant_requested: bool,
}

impl Admission {
    pub(super) fn new(max_player_count: Option<u32>, incarnation: Incarnation) -> Self {
        Self { max_player_count, grant_number: incarnation, ..Self::default() }
    }

    pub(super) fn get_ban_revision(&self) -> BanRevision {
        BanRevision { version: self.bans.version, position: self.position }
    }

    /// Returns whether the gateway knows every ban and revocation that precedes `ticket`.
    pub(super) fn can_use_ticket(&self, ticket: &Ticket) -> bool {
        let position = (ticket.term, ticket.applied_index);
        self.get_ban_revision().is_at_least(BanRevision { version: ticket.ban_version, position })
            && ticket.trust_hash == self.trust_hash
    }

    pub(super) fn check_identity(&self, identity: Identity) -> Result<(), GatewayError> {
        match identity.principal {
            Principal::Player => self.check_ban(identity.actor),
            _ => Ok(()),
        }
    }

    /// Counts a connection with a player's token, and returns whether it needs a grant.
    pub(super) fn add_player(&mut self, now: Time, socket: SocketId, is_reconnect: bool) -> bool {
        self.player_count += 1;
        let needs_grant = self.max_player_count.is_some() && !is_reconnect;
        if needs_grant {
            self.is_grant_requested &= !self.waiting_logins.is_empty();
            self.waiting_logins.insert(socket, now);
        }
        needs_grant
    }

    pub(super) fn remove_player(&mut self, socket: SocketId) {
        self.player_count -= 1;
        self.waiting_logins.remove(&socket);
    }

    /// Returns whether a status must ask for a grant before the next heartbeat.
    pub(super) fn is_request_due(&self) -> bool {
        !self.is_grant_requested && !self.waiting_logins.is_empty()
    }

    /// Returns the counts for a status. While the world does not run, that asks for no grant: a client
    /// would time out, and its connection would count against its own next attempt.
    pub(super) fn report_counts(&mut self, cluster: &ClusterState) -> PlayerCounts {
        let waiting_count = self.waiting_logins.len() as u32;
        self.is_grant_requested = waiting_count > 0;
        PlayerCounts {
            term: cluster.get_term(),
            grant_number: self.grant_number,
            admitted_count: self.player_count - waiting_count,
            waiting_count: if cluster.is_ready() { waiting_count } else { 0 },
            max_count: self.max_player_count,
        }
    }

    fn check_ban(&self, actor: ObjectId) -> Result<(), GatewayError> {
        match self.bans.banned_actors.contains(&actor) {
            true => {
                Err(GatewayError::new(ErrorCode::Unauthorized, format!("player {actor} is banned")))
            }
            false => Ok(()),
        }
    }
}

fn build_full_error(socket: SocketId) -> GatewayError {
    let spread_ms = socket.0.wrapping_mul(RETRY_STRIDE_MS) % RETRY_SPREAD_MS;
    let error = GatewayError::new(ErrorCode::Full, "the world has reached gateway.max_players");
    GatewayError { retry_after_ms: Some(MIN_RETRY_DELAY_MS + spread_ms), ..error }
}

impl Gateway {
    pub(super) fn handle_login_grant(&mut self, now: Time, grant: LoginGrant) {
        let admission = &mut self.admission;
        if (grant.term, grant.grant_number) != (self.cluster.get_term(), admission.grant_number) {
            return;
        }
        admission.grant_number = admission.grant_number.wrapping_add(1);
        admission.is_grant_requested = grant.is_world_full;
        for _ in 0..grant.login_count {
            let Some((socket, _)) = self.admission.waiting_logins.pop_first() else { break };
            self.update_connection(now, socket, |connection, _| {
                connection.needs_grant = false;
                Ok(())
            });
        }
        let refused = (self.admission.waiting_logins.iter())
            .filter(|(_, time)| grant.is_world_full && now >= **time + MIN_REFUSAL_DELAY);
        for socket in Vec::from_iter(refused.map(|(socket, _)| *socket)) {
            self.update_connection(now, socket, |_, _| Err(build_full_error(socket)));
        }
    }

    pub(super) fn handle_bans(&mut self, now: Time, position: (u64, u64), list: Arc<BanList>) {
        // A recovery from older disks can lower the term, so positions compare only within one.
        let (last_term, last_index) = self.admission.position;
        if !self.cluster.is_current_term(position.0)
            || position.0 == last_term && position.1 < last_index
        {
            return;
        }
        let new_kicks = list.kicks.iter().filter(|kick| !self.admission.bans.kicks.contains(kick));
        let kicked_actors = BTreeSet::from_iter(new_kicks.map(|(_, actor)| *actor));
        (self.admission.bans, self.admission.position) = (list, position);
        let refusals = self.connections.iter().filter_map(|(socket, connection)| {
            let actor = connection.get_player()?;
            let kick = kicked_actors.contains(&actor).then(|| {
                GatewayError::new(ErrorCode::Unauthorized, format!("player {actor} was kicked"))
            });
            Some((*socket, self.admission.check_ban(actor).err().or(kick)?))
        });
        for (socket, error) in Vec::from_iter(refusals) {
            self.update_connection(now, socket, |_, _| Err(error));
        }
    }
}
