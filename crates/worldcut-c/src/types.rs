//! The structs and enums of the C interface.

use std::ffi::c_char;

/// Where and how a client connects. A field that is 0 has its default.
#[repr(C)]
pub struct Options {
    /// `ws://` or `wss://` URLs, tried in a random order.
    pub gateways: *const *const c_char,
    pub gateway_count: usize,
    pub token: *const c_char,
    /// Whether a lost action is sent again instead of finishing as lost.
    pub resubmit_lost: bool,
    /// A gateway that is silent for this long, despite a ping, is abandoned. Default: 2,000.
    pub silence_timeout_ms: u32,
    /// How long `worldcut_connect` tries. Later reconnects have no limit. Default: 30,000.
    pub connect_timeout_ms: u32,
}

#[repr(C)]
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EventKind {
    /// After each connect and each rollback. It has `generation` and `restored`.
    Sync,
    /// The world may lack any durable action, and may have any lost or revoked one.
    HistoryLost,
    /// `json` is an `update` frame.
    Update,
    /// The first result of action `id`, which a rollback can still undo.
    Result,
    /// The outcome of action `id`, or a revision of it. It has `status` and `restored`, and the result
    /// if it is durable.
    Outcome,
    /// `json` has the `rows`, `removed`, `messages` and `has_gap` of subscription `id`. With
    /// `error_code`, the subscription has ended.
    Changes,
    /// The client has stopped, for the reason in `error_code`. It is the last event.
    Closed,
}

/// How an action has ended.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum Status {
    /// A complete snapshot holds the result, which may be a failure.
    Durable,
    /// The action has no effect, unless the history is lost later. It is safe to submit it again.
    Lost,
    /// The world has gone back to a snapshot from before the action started.
    Revoked,
    /// The action may have taken effect, at most once.
    Unknown,
}

/// A string that does not apply is NULL. The others are valid until the client's next poll.
#[repr(C)]
pub struct Event {
    pub kind: EventKind,
    /// The id of the action or the subscription.
    pub id: u64,
    pub status: Status,
    pub generation: u32,
    /// The snapshot to which the world has gone back, if that caused the event, or else -1.
    pub restored: i64,
    /// The epochs in which an action with a result has started and finished.
    pub start_epoch: u64,
    pub epoch: u64,
    /// For a result, its value. It is NULL if the action has failed.
    pub json: *const c_char,
    /// Why an action has failed or its value is missing, or why a subscription or the client has ended.
    pub error_code: *const c_char,
    pub error_message: *const c_char,
}
