//! The players that an operator has banned or kicked (`journal/decisions/bans.md`).

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use crate::ids::ObjectId;

/// Each change sends the whole list to every gateway and store.
pub const MAX_BAN_COUNT: usize = 100_000;
/// No more commands than this wait at the leader, and each waits until the gateways have its kick.
const MAX_KICK_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sanction {
    /// Closes the player's connection.
    Kick,
    /// Also refuses later ones.
    Ban,
    Unban,
}

/// A part of the catalog, of which each gateway has a copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BanList {
    /// Random, since a counter could repeat after `manager recover`. It is 0 before the first change.
    pub version: u64,
    pub banned_actors: BTreeSet<ObjectId>,
    /// The last kicks, each with the `version` that added it.
    pub kicks: VecDeque<(u64, ObjectId)>,
}

/// Identifies a [`BanList`] that a leader had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BanRevision {
    /// See [`BanList::version`].
    pub version: u64,
    /// The leader's term, and an applied index at which its catalog had that list.
    pub position: (u64, u64),
}

impl BanRevision {
    /// Returns whether this list is known to be `other` or a later one. A recovery from older disks
    /// can lower the term, so positions compare only within one.
    pub fn is_at_least(self, other: Self) -> bool {
        self.version == other.version
            || self.position.0 == other.position.0 && self.position.1 >= other.position.1
    }
}

impl BanList {
    pub fn apply_sanction(&mut self, actor: ObjectId, sanction: Sanction, version: u64) {
        self.version = version;
        match sanction {
            Sanction::Kick => {
                self.kicks.drain(..self.kicks.len().saturating_sub(MAX_KICK_COUNT - 1));
                self.kicks.push_back((version, actor));
            }
            Sanction::Ban => _ = self.banned_actors.insert(actor),
            Sanction::Unban => _ = self.banned_actors.remove(&actor),
        }
    }
}
