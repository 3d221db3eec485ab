//! Refuses the players that are banned or kicked, and logins while the world is full.
//!
//! None of that applies to a service's or an operator's token.

use std::collections::BTreeSet;
use std::sync::Arc;

use worldcut_client::protocol::{ErrorCode, GatewayError, Hello};
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::bans::BanList;
use worldcut_protocol::protocol::session::Principal;

use super::{Gateway, Identity, SocketId};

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
    max_player_count: Option<u32>,
    /// This gateway's connections with a player's session.
    pub player_count: u32,
    /// That of the last ticket.
    pub other_player_count: u32,
}

impl Admission {
    pub(super) fn new(max_player_count: Option<u32>) -> Self {
        Self { max_player_count, ..Self::default() }
    }

    /// Any `hello` with a `resume` counts as a reconnect, since only the actor's server knows its session.
    pub(super) fn check_hello(
        &self,
        socket: SocketId,
        identity: Identity,
        hello: &Hello,
    ) -> Result<(), GatewayError> {
        if identity.principal != Principal::Player {
            return Ok(());
        }
        self.check_ban(identity.actor)?;
        let player_count = self.player_count + self.other_player_count;
        if hello.resume.is_none() && self.max_player_count.is_some_and(|max| player_count >= max) {
            let spread_ms = socket.0.wrapping_mul(RETRY_STRIDE_MS) % RETRY_SPREAD_MS;
            let error =
                GatewayError::new(ErrorCode::Full, "the world has reached gateway.max_players");
            return Err(GatewayError {
                retry_after_ms: Some(MIN_RETRY_DELAY_MS + spread_ms),
                ..error
            });
        }
        Ok(())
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

impl Gateway {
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
