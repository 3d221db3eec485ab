//! Messages between gateways and the servers that hold players' objects.
//!
//! None of them is world state. A server drops what it cannot use at once, and the gateway
//! repeats each request until it has the answer; a repeat has no second effect.

pub mod feed;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ids::{Epoch, Generation, ObjectId, ShardId};
use crate::lineage::{Continuity, HistoryId, Lineage, SnapshotRef};

/// The most actions of one session that may be unacknowledged by the client.
pub const MAX_UNACKNOWLEDGED_ACTIONS: u64 = 16_384;

/// The most bytes in a session id.
pub const MAX_SESSION_ID_BYTES: usize = 128;

/// The frames that a client may send before `gateway.max_frames_per_s` delays it.
pub const BURST_FRAME_COUNT: u32 = 256;

/// Returns how often a frame of `byte_count` bytes counts towards `gateway.max_frames_per_s`.
pub fn count_frame_units(byte_count: usize) -> u32 {
    byte_count.div_ceil(1 << 10).max(1) as u32
}

/// Identifies a client connection, and orders it among all others. The leader issues it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ConnectionId {
    pub term: u64,
    pub counter: u64,
}

/// What a gateway obtains from the leader before it serves a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// The Raft term of the leader that issued it.
    pub term: u64,
    pub connection: ConnectionId,
    pub history: HistoryId,
    pub generation: Generation,
    /// The current epoch: the lowest color for the connection's actions.
    pub epoch: Epoch,
    /// Over the gateways that are up. One that is far above it declines moves.
    pub mean_connection_count: u32,
    /// To use the ticket, the gateway must have this [version](super::bans::BanList::version) of the
    /// bans, or a list that the same leader sent at or after `applied_index`.
    pub ban_version: u64,
    pub applied_index: u64,
    /// It must also have applied the leader's revocations and token keys, which have this hash.
    pub trust_hash: u64,
}

/// Whom a token speaks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Principal {
    Player,
    /// One of the studio's back-end services.
    Service(u32),
    Operator,
}

/// The contents of the client's opaque `resume` string.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resume {
    /// The connection that created the session.
    pub created: ConnectionId,
    /// The generation in which it did so. A value of an earlier release has none.
    pub created_generation: Option<Generation>,
    /// The connection, generation and history of the `sync` that carried this value.
    pub connection: ConnectionId,
    pub generation: Generation,
    /// A value that a world of format 1 issued has none.
    pub history: Option<HistoryId>,
}

impl Resume {
    /// Returns what has become of the actions that the client performed under this value.
    pub fn check_continuity(self, lineage: &Lineage) -> Continuity {
        lineage.check_continuity(self.get_history(lineage), self.generation)
    }

    pub fn get_history(self, lineage: &Lineage) -> HistoryId {
        self.history.unwrap_or_else(|| lineage.locate_generation(self.generation).id)
    }
}

/// The newest epoch of a result that a client was told is durable.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DurableEpoch {
    pub epoch: Epoch,
    /// False if the client's `hello` acknowledged results without naming their epoch. `epoch` is then
    /// a lower bound.
    pub is_exact: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionRequests {
    pub history: HistoryId,
    pub generation: Generation,
    /// The highest epoch of this generation that the gateway has seen.
    pub color: Epoch,
    /// The gateway holds so many results of `color` that it needs an early snapshot.
    pub is_budget_low: bool,
    /// The sender's list, or `None` for a command, which has no players. See
    /// [`Directive::enforced_bans`](super::control::Directive::enforced_bans).
    pub bans: Option<super::bans::BanRevision>,
    pub requests: Vec<SessionRequest>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionRequest {
    /// The shard that is expected to hold `actor`; at first its home.
    pub shard: ShardId,
    pub actor: ObjectId,
    pub connection: ConnectionId,
    pub kind: RequestKind,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RequestKind {
    /// Binds the actor to the connection, after `hello` and after each rollback. `resume` is the
    /// newest one that the client sent or was sent. Answered by `Attached` or `Refused`.
    Attach {
        session: String,
        ack_seq: u64,
        durable_epoch: DurableEpoch,
        resume: Option<Resume>,
        /// Until the first `sync`, the last `resume` of the evicted session that this one succeeds.
        expired_resume: Option<Box<Resume>>,
        /// The [ancestors](Lineage::list_ancestors) of the history of a `resume` from the client.
        ancestors: Vec<SnapshotRef>,
        principal: Principal,
        /// If this connection follows an affinity hint, the last one of its session that followed none.
        moved_from: Option<ConnectionId>,
    },
    /// Starts action `seq` if it is the next one. Answered by `Result` when it finishes, or at once
    /// if it had finished. A later `seq` is dropped and answered by `Expected`.
    Action { seq: u64, ack_seq: u64, json: Bytes },
    /// Asks for `Result` again, for each finished action in `first_seq..first_seq + count`.
    Query { first_seq: u64, count: u32 },
    /// The connection closed: stop sending updates. It has no answer.
    Detach,
    /// A `View` was lost, so the next one must be a keyframe. It has no other answer.
    Keyframe,
    /// From an operator's tool to a zone object: runs one operator action, without a session. Only a
    /// repeat of the random `id` is answered, by `Result`. Snapshot `earlier_epoch` was complete before
    /// the first request; if a later result has been evicted, an unknown `id` is `Refused`.
    Command { id: u64, earlier_epoch: Epoch, json: Bytes },
    /// Runs an input, unless its session has had one whose `number` is as high. Only a repeat is
    /// answered, by `InputApplied`.
    Input { number: u64, is_repeat: bool, json: Bytes },
    /// Its `actor` is the subscribed object, and its `connection` is from [`ConnectionId::from_feed`].
    Feed(Box<feed::FeedRequest>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionEvents {
    pub history: HistoryId,
    pub generation: Generation,
    /// The server's current epoch.
    pub color: Epoch,
    /// The server has heard a leader throughout the last failure timeout.
    pub has_leader: bool,
    pub events: Vec<SessionEvent>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionEvent {
    pub connection: ConnectionId,
    /// Where to send the connection's next request.
    pub shard: ShardId,
    pub kind: EventKind,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EventKind {
    /// The contents of `sync`. The gateway then queries the results above `ack_seq`.
    Attached {
        next_seq: u64,
        /// The highest acknowledgement that the session has applied; no result up to it exists.
        ack_seq: u64,
        resume: Resume,
        restored: Option<Revocation>,
    },
    /// The connection must close.
    Refused(Refusal),
    /// The actor is not in the shard that was tried: repeat every unanswered
    /// request at the event's `shard`. If that is the shard just tried, the actor is in transit
    /// or its shard is loading, so wait a few milliseconds first.
    Moved,
    /// The actor has just left for the event's `shard`: repeat every unanswered request there.
    Departed,
    /// An action arrived out of order: repeat the actions from `next_seq` on.
    Expected {
        next_seq: u64,
    },
    /// The result is durable once a snapshot of this generation, or its base, reaches its epoch.
    Result {
        seq: u64,
        result: SavedResult,
    },
    /// A whole `update` frame for the client. A gateway that does not have the connection answers
    /// with `Detach`, for which it needs `actor`.
    Update {
        actor: ObjectId,
        json: Bytes,
    },
    /// A frame of [`worldcut_client::view`]. A difference applies only to the frame whose
    /// `sequence` is one less. `actor` is as in `Update`.
    View {
        actor: ObjectId,
        sequence: u32,
        frame: Bytes,
    },
    /// Asks for `Detach` if the gateway does not have the connection.
    CheckConnection {
        actor: ObjectId,
    },
    /// The input with `number`, or a later one, has run.
    InputApplied {
        number: u64,
    },
    Feed(Box<feed::FeedFrame>),
    /// The actor has just been destroyed, which a rollback can undo. The gateway repeats `Attach`
    /// until it has an answer.
    Destroyed,
}

/// The actions of a client that the world no longer has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// The world has none of the actions that started after this snapshot.
    pub snapshot: Epoch,
    /// The first action of the client's session that had not started in it, if that is known.
    pub first_seq: Option<u64>,
}

/// An action's result, as its row has it. It is part of the archive format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedResult {
    pub start_epoch: Epoch,
    pub epoch: Epoch,
    pub kind: ResultKind,
    pub json: Bytes,
}

/// What the JSON of a result is. It is part of the archive format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ResultKind {
    Value,
    Error,
    /// The action succeeded, and this error kept its value from the client.
    ValueError,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The actor does not exist.
    UnknownActor,
    /// The actor has a newer connection.
    Replaced,
    /// A later login is connected. The client still gets the notice of `restored`.
    LaterLogin { restored: Option<Revocation> },
    /// The session was evicted, so the outcomes of its actions are unknown.
    SessionExpired,
    /// The world has no record of the client's history, so any of its actions may be gone.
    HistoryLost,
    /// The session needs a new connection, as to start afresh.
    Reconnect,
    /// The session has [`MAX_UNACKNOWLEDGED_ACTIONS`] unacknowledged actions.
    Overloaded,
    /// The actor has been destroyed, but the results of the actions below `next_seq` remain.
    Destroyed { next_seq: u64 },
}
