//! What adjacent shards send to each other. Packets can be lost, repeated and reordered.

use serde::{Deserialize, Serialize};
use worldcut_protocol::ids::{Epoch, ObjectId, ShardId};
use worldcut_protocol::topology::Position;

use crate::world::mirrors::Mirror;

/// The epoch and round in which a set last changed. A shard's rounds restart only in a later epoch.
pub(super) type Version = (Epoch, u64);

/// What one shard sends to an adjacent one.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct BorderSet {
    pub to: ShardId,
    pub from: ShardId,
    /// `None` for the main map.
    pub(super) continent: Option<ObjectId>,
    pub(super) content: Content,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Content {
    /// Turns version `base` of the set, or an empty set if that is `None`, into `version`,
    /// which has no object if `is_empty`. See [`super::Mirrors::has_moved`] for `keeps_copies`.
    Update {
        base: Option<Version>,
        version: Version,
        is_empty: bool,
        keeps_copies: bool,
        delta: Delta,
    },
    /// `id` has arrived in the sender with `migration_count`, and the receiver will get no copy of it from
    /// there. Every copy with a lower count is outdated.
    EndDeparture { id: ObjectId, migration_count: u64 },
    /// Asks for the full set. `missed` is the version of an update that did not apply.
    Request { missed: Option<Version> },
    /// The sender's round has reached [`super::ROUND_COPY_COUNT`], so some of its neighbors lack its current set.
    Backlog,
    /// The changes of the round `version`, for a receiver that is due a full set. That set may be postponed,
    /// or keep the old copies, so the receiver applies them to whatever copies it has.
    Interim { version: Version, delta: Delta },
    /// The sender runs no game code until it has the receiver's set, which is late.
    Probe,
    /// The sender is on a server that runs it, whether or not the game refreshes its views.
    ProbeReply,
}

impl BorderSet {
    /// Returns what the server that runs `self.to` answers at once, if anything.
    #[inline]
    pub(crate) fn build_probe_reply(&self) -> Option<Self> {
        let Self { to, from, continent, content: Content::Probe } = *self else { return None };
        Some(Self { to: from, from: to, continent, content: Content::ProbeReply })
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Delta {
    pub(super) operations: Vec<(ObjectId, Operation)>,
    /// One for each [`Operation::Put`].
    pub(super) mirrors: Vec<Mirror>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Operation {
    Put(Position),
    Move(Position),
    Remove,
}

#[cfg(test)]
impl BorderSet {
    pub(crate) fn count_operations(&self) -> usize {
        let Content::Update { delta, .. } = &self.content else { return 0 };
        delta.operations.len()
    }
}
