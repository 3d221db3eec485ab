//! Keeps a handler that hangs or aborts its process from doing so again after each rollback.
//!
//! The server publishes the running handler in a [`Probe`]. If the handler never returns, the
//! driver saves its id and ends the process. The restarted server reports it, the managers add it
//! to the placement, and from then on it fails at once, like a handler that returns an error.

use std::fmt;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

use crate::ids::ObjectId;

/// One of the game's handlers, on one object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HandlerId {
    pub object: ObjectId,
    /// The tag of the action, message or continuation; or else one of the constants.
    pub tag: u32,
}

impl HandlerId {
    pub const TICK_TAG: u32 = 1 << 30;
    /// System `n` has this tag plus `n`, and the zone's object.
    pub const FIRST_SYSTEM_TAG: u32 = Self::TICK_TAG + 1;
}

impl fmt::Display for HandlerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.tag {
            Self::TICK_TAG => write!(formatter, "the tick handler"),
            tag @ Self::FIRST_SYSTEM_TAG.. => {
                write!(formatter, "system {}", tag - Self::FIRST_SYSTEM_TAG)
            }
            tag => write!(formatter, "the handler of the type with tag {tag}"),
        }?;
        write!(formatter, " on object {}", self.object)
    }
}

/// Tells another thread, or a signal handler, what the tick thread is running.
///
/// Only the tick thread writes, and a reader acts only on values that have stopped changing, so
/// relaxed ordering is enough.
#[derive(Default)]
pub struct Probe {
    /// Odd while a handler runs.
    sequence: AtomicU64,
    object: AtomicU64,
    tag: AtomicU32,
}

impl Probe {
    /// Returns the running handler, with a number that is different for each of its runs.
    pub fn get_running_handler(&self) -> Option<(u64, HandlerId)> {
        let sequence = self.sequence.load(Relaxed);
        let (object, tag) = (ObjectId(self.object.load(Relaxed)), self.tag.load(Relaxed));
        (sequence % 2 == 1).then_some((sequence, HandlerId { object, tag }))
    }

    pub(crate) fn enter_handler(&self, handler: HandlerId) {
        self.object.store(handler.object.0, Relaxed);
        self.tag.store(handler.tag, Relaxed);
        self.sequence.store((self.sequence.load(Relaxed) + 2) | 1, Relaxed);
    }

    pub(crate) fn leave_handler(&self) {
        self.sequence.store(self.sequence.load(Relaxed) & !1, Relaxed);
    }
}
