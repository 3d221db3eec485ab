//! The exchange by which the leader keeps logins within `gateway.max_players`.
//!
//! Each gateway's status has its [`PlayerCounts`], and the leader answers one that has waiting logins
//! with a [`LoginGrant`]. A gateway applies at most one grant for each `grant_number`, so both
//! messages may be lost, repeated or reordered.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlayerCounts {
    /// The term of the leader that the gateway follows. It applies no grant of another term.
    pub term: u64,
    /// The number of the next grant. `admitted_count` includes all earlier ones. The first number is
    /// the gateway's incarnation, so a grant for an earlier process matches none.
    pub grant_number: u64,
    /// The connections with a player's token that need no grant or have got one.
    pub admitted_count: u32,
    /// The logins that wait for a grant.
    pub waiting_count: u32,
    /// The gateway's `gateway.max_players`.
    pub max_count: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoginGrant {
    pub term: u64,
    pub grant_number: u64,
    /// How many waiting logins the gateway may admit. An unused remainder lapses at once.
    pub login_count: u32,
    /// The limit has made `login_count` lower than the gateway's `waiting_count`.
    pub is_world_full: bool,
}
