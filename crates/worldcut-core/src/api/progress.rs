//! What a chain of calls has already changed, which decides how a later failure is reported.
//!
//! A call's id reaches its row, its request and its reply, so its highest bits carry that fact.

use super::{Error, Origin};

/// A step of a caller further up the chain had effects.
const UPSTREAM_CHANGED_BIT: u64 = 1 << 60;
const CALLER_CHANGED_BIT: u64 = 1 << 61;
const CALLEE_COMMITTED_BIT: u64 = 1 << 62;
/// Only a reply with a value has this bit: the callee has changed nothing.
pub(super) const READ_ONLY_BIT: u64 = 1 << 63;
/// The same bit in a reply with an error: an earlier step of the callee, or its own callee, had effects.
pub(super) const FAILED_AFTER_COMMIT_BIT: u64 = READ_ONLY_BIT;

/// The codes of failures that the engine imposes on a handler.
const ENGINE_CODES: [&str; 6] = [
    Error::OVERLOADED,
    Error::UNSUPPORTED,
    Error::LIMIT_EXCEEDED,
    Error::UNREADABLE,
    Error::QUARANTINED,
    Error::INTERNAL,
];

/// What the earlier steps of a request or an action have committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Progress {
    #[default]
    FirstStep,
    Unchanged,
    /// An earlier handler on this object had effects.
    CallerChanged,
    /// A callee had effects.
    CalleeCommitted,
}

impl Progress {
    /// Returns the id of a call that follows this progress.
    pub(crate) fn mark_call_id(self, internal_id: u64) -> u64 {
        match self {
            Self::FirstStep | Self::Unchanged => internal_id,
            Self::CallerChanged => internal_id | CALLER_CHANGED_BIT,
            Self::CalleeCommitted => internal_id | CALLEE_COMMITTED_BIT,
        }
    }

    /// Returns the progress after a reply with `reply_id` and `error`, and the id of its call.
    pub(crate) fn from_reply(reply_id: u64, error: Option<&Error>) -> (Self, u64) {
        let has_committed = match error {
            None => reply_id & READ_ONLY_BIT == 0,
            Some(error) => {
                reply_id & FAILED_AFTER_COMMIT_BIT != 0 || error.code == Error::INCOMPLETE
            }
        };
        let progress = if has_committed || reply_id & CALLEE_COMMITTED_BIT != 0 {
            Self::CalleeCommitted
        } else if reply_id & CALLER_CHANGED_BIT != 0 {
            Self::CallerChanged
        } else {
            Self::Unchanged
        };
        (progress, reply_id & !READ_ONLY_BIT)
    }

    /// Returns this progress as `origin` sees it: for its caller or its client, the object is a callee.
    pub(crate) fn widen_for_origin(self, origin: Origin) -> Self {
        match (self, origin) {
            (Self::CallerChanged, Origin::Caller { .. } | Origin::Action { .. }) => {
                Self::CalleeCommitted
            }
            _ => self,
        }
    }

    /// Replaces an error that says that nothing happened, if a callee has committed.
    pub(crate) fn qualify_error(self, error: Error) -> Error {
        if self < Self::CalleeCommitted || !ENGINE_CODES.contains(&&*error.code) {
            return error;
        }
        Error::new(Error::INCOMPLETE, format!("an earlier step has committed, and then: {error}"))
    }

    /// Like [`Self::qualify_error`], for the error reply of a step with effects. Those can be a
    /// refund only if an earlier step had effects.
    pub(super) fn qualify_committed_error(self, error: Error) -> Error {
        if self >= Self::CallerChanged || !ENGINE_CODES.contains(&&*error.code) {
            return error;
        }
        Error::new(Error::INCOMPLETE, format!("the handler has committed despite: {error}"))
    }
}

/// Returns whether any step before the call `call_id` had effects, on any object of its chain.
pub(super) fn follows_effects(call_id: u64) -> bool {
    call_id & (UPSTREAM_CHANGED_BIT | CALLER_CHANGED_BIT | CALLEE_COMMITTED_BIT) != 0
}

/// Passes that fact on from `origin` to the id of a call that its handler makes.
pub(super) fn inherit_effects(origin: Origin, call_id: u64) -> u64 {
    match origin {
        Origin::Caller { call_id: served_id, .. } if follows_effects(served_id) => {
            call_id | UPSTREAM_CHANGED_BIT
        }
        _ => call_id,
    }
}
