//! Keeps a handler that hangs or aborts its process from doing so again after each rollback.
//!
//! The server publishes the running handler in a [`Probe`]. If the handler never returns, the
//! driver has the managers add it to the placement, and only then ends the process: the rollback
//! may find its timer or message in the snapshot. From then on it fails at once, as if it had
//! returned an error. If no leader answers in time, the restarted server reports the handler.

use std::fmt;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};

use crate::ids::{Incarnation, NodeId, ObjectId};
use crate::topology::Topology;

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

/// What a server's watchdog knows of a handler that has not returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// The process is about to end because of it.
    Fatal,
    /// It is asleep after this many timeouts, perhaps only on a lock that a starved thread holds.
    Stalled { timeout_count: u32 },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HandlerReport {
    pub server: NodeId,
    pub incarnation: Incarnation,
    pub handler: HandlerId,
    pub verdict: Verdict,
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
    topology: Mutex<Option<Arc<Topology>>>,
}

impl Probe {
    /// Returns the running handler, with a number that is different for each of its runs.
    pub fn get_running_handler(&self) -> Option<(u64, HandlerId)> {
        let sequence = self.sequence.load(Relaxed);
        let (object, tag) = (ObjectId(self.object.load(Relaxed)), self.tag.load(Relaxed));
        (sequence % 2 == 1).then_some((sequence, HandlerId { object, tag }))
    }

    /// Returns the newest placement's topology, which may have other managers than at the start.
    /// A signal handler must not call this.
    pub fn get_topology(&self) -> Option<Arc<Topology>> {
        self.topology.lock().unwrap().clone()
    }

    pub(crate) fn set_topology(&self, topology: Arc<Topology>) {
        *self.topology.lock().unwrap() = Some(topology);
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
