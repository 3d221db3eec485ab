//! Keeps a handler that hangs or ends its process from doing so again after each rollback.
//!
//! The server publishes the running handler in a [`HandlerTracker`]. If the handler never returns,
//! the driver has the managers add it to the placement, and only then ends the process: the
//! rollback may find its timer or message in the snapshot. From then on it fails at once, as if it
//! had returned an error. If no leader answers in time, the restarted server reports the handler.
//! If the process ends without notice, its supervisor reads the tracker instead, which also has
//! the running jobs.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::codec;
use crate::ids::{Generation, Incarnation, NodeId, ObjectId, Tick};
use crate::node::GAME_JOB_THREAD_COUNT;
use crate::rows::KeyRow;
use crate::topology::Topology;

/// One of the game's handlers, on one object or, in a quarantine, on all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HandlerId {
    pub object: ObjectId,
    /// The tag of the action, message or continuation; or else one of the constants.
    pub tag: u32,
}

impl HandlerId {
    /// In format 1, every kind's tick handler had this tag.
    pub const TICK_TAG: u32 = 1 << 30;
    /// A quarantine that an earlier release stored has this tag plus `n` for system `n`, unless the game
    /// has named it. A system's object is the zone's.
    pub const FIRST_SYSTEM_TAG: u32 = Self::TICK_TAG + 1;
    const FIRST_NAMED_SYSTEM_TAG: u32 = 3 << 29;
    const FIRST_KIND_TAG: u32 = 1 << 31;
    /// Stands for all objects, after the handler has been fatal on several.
    pub const ALL_OBJECTS: ObjectId = ObjectId(u64::MAX - 1);
    /// Stands for all objects, until an operator releases the handler.
    pub const ALL_OBJECTS_BY_OPERATOR: ObjectId = ObjectId(u64::MAX);
    /// The ids from this one on stand for keys. No shard generates that many.
    const FIRST_KEY_OBJECT: ObjectId = ObjectId(u64::MAX << 40);

    /// Returns what stands for the object that a request to `key` creates, whose own id is another
    /// one after each rollback.
    pub fn compute_key_object(key: KeyRow) -> ObjectId {
        ObjectId(Self::FIRST_KEY_OBJECT.0 | xxh3_64(&codec::encode(&key)) >> 25)
    }

    /// Returns the tag of the system with `name`.
    pub fn compute_system_tag(name: &str) -> u32 {
        Self::FIRST_NAMED_SYSTEM_TAG | xxh3_64(name.as_bytes()) as u32 >> 3
    }

    /// Returns the tag of the tick handler of `kind`. Inputs and subscription rules hash their names alike.
    pub fn compute_tick_tag(kind: &str) -> u32 {
        Self::FIRST_KIND_TAG | xxh3_64(kind.as_bytes()) as u32
    }

    pub fn is_system(self) -> bool {
        (Self::FIRST_SYSTEM_TAG..Self::FIRST_KIND_TAG).contains(&self.tag)
    }

    /// Returns whether the tag is that of a system, or one that a tick handler can have.
    pub fn may_run_in_each_tick(self) -> bool {
        self.tag >= Self::FIRST_SYSTEM_TAG
    }

    pub fn is_quarantined(self, quarantined: &BTreeSet<Self>) -> bool {
        let objects = [self.object, Self::ALL_OBJECTS, Self::ALL_OBJECTS_BY_OPERATOR];
        !quarantined.is_empty()
            && objects.into_iter().any(|object| quarantined.contains(&Self { object, ..self }))
    }
}

impl fmt::Display for HandlerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.tag {
            Self::TICK_TAG => write!(formatter, "the tick handler"),
            tag @ Self::FIRST_KIND_TAG.. => {
                write!(formatter, "the tick handler, input or subscription rule with tag {tag}")
            }
            tag @ Self::FIRST_NAMED_SYSTEM_TAG.. => write!(formatter, "the system with tag {tag}"),
            tag @ Self::FIRST_SYSTEM_TAG.. => {
                write!(formatter, "system {}", tag - Self::FIRST_SYSTEM_TAG)
            }
            tag => write!(formatter, "the handler of the type with tag {tag}"),
        }?;
        match self.object {
            Self::ALL_OBJECTS => write!(formatter, " on all objects"),
            Self::ALL_OBJECTS_BY_OPERATOR => write!(formatter, " on all objects, by an operator"),
            object if object >= Self::FIRST_KEY_OBJECT => {
                write!(formatter, " on the new object of the key with hash {object}")
            }
            object => write!(formatter, " on object {object}"),
        }
    }
}

/// What a server's watchdog or supervisor knows of a handler that has not returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HandlerFault {
    /// The process is about to end because of it.
    Fatal,
    /// It is asleep after this many timeouts, perhaps only on a lock that a starved thread holds.
    Stalled { timeout_count: u32 },
    /// It was running in `tick` of `generation` when the process ended, perhaps only because that
    /// was killed.
    Interrupted { tick: Tick, generation: Generation, end: ProcessEnd },
}

/// The ticks in a job's longest running time.
pub const MAX_JOB_TICKS: Tick = 600;

/// What else is known of a process that has ended without notice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessEnd {
    pub jobs: [Option<RunningJob>; GAME_JOB_THREAD_COUNT],
    /// The tick thread was in no handler, so the report names one of `jobs`.
    pub has_only_jobs: bool,
    /// It has exited with a nonzero status, aborted or faulted, so nothing has killed it.
    pub has_exited: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunningJob {
    /// Its caller, and the tag of its input.
    pub handler: HandlerId,
    /// The key of its row, which a saved job keeps in a rollback.
    pub key: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HandlerReport {
    pub server: NodeId,
    pub incarnation: Incarnation,
    pub handler: HandlerId,
    pub fault: HandlerFault,
}

/// Tells another thread, or a signal handler, what the tick thread is running.
///
/// Only the tick thread writes, and a reader acts only on values that have stopped changing, so
/// relaxed ordering is enough.
#[derive(Default)]
pub struct HandlerTracker {
    private_state: TrackerState,
    shared_state: OnceLock<&'static TrackerState>,
    topology: Mutex<Option<Arc<Topology>>>,
}

/// The part of a [`HandlerTracker`] that can be in shared memory. Its first record has a sequence number,
/// which is odd while a handler runs, and then that handler's object, tag, tick and generation. Each
/// further one has 1 if it is in use, and then a job's object, tag and key.
pub type TrackerState<T = AtomicU64> = [[T; 5]; 1 + GAME_JOB_THREAD_COUNT];

fn decode_handler([sequence, object, tag, ..]: [u64; 5]) -> Option<HandlerId> {
    (sequence % 2 == 1).then_some(HandlerId { object: ObjectId(object), tag: tag as u32 })
}

/// Returns the report of a process that has ended with `state`, if it was running a handler or a job.
pub fn decode_tracker_state(
    state: TrackerState<u64>,
    has_exited: bool,
) -> Option<(HandlerId, HandlerFault)> {
    let [record @ [.., tick, generation], job_records @ ..] = state;
    let jobs = job_records
        .map(|record @ [.., key, _]| Some(RunningJob { handler: decode_handler(record)?, key }));
    let handler = decode_handler(record);
    let end = ProcessEnd { jobs, has_only_jobs: handler.is_none(), has_exited };
    let fault = HandlerFault::Interrupted { tick, generation: generation as Generation, end };
    Some((handler.or(jobs.iter().flatten().next().map(|job| job.handler))?, fault))
}

impl HandlerTracker {
    /// Moves the state to memory that outlives the process. Call it before any handler runs.
    pub fn share_state(&self, state: &'static TrackerState) {
        self.shared_state.get_or_init(|| state);
    }

    fn get_state(&self) -> &TrackerState {
        self.shared_state.get().copied().unwrap_or(&self.private_state)
    }

    /// Returns the running handler, with a number that changes at each [`Self::leave_handler`].
    pub fn get_running_handler(&self) -> Option<(u64, HandlerId)> {
        let values @ [sequence, ..] =
            self.get_state()[0].each_ref().map(|value| value.load(Relaxed));
        decode_handler(values).map(|handler| (sequence, handler))
    }

    /// Returns the newest placement's topology, which may have other managers than at the start.
    /// A signal handler must not call this.
    pub fn get_topology(&self) -> Option<Arc<Topology>> {
        self.topology.lock().unwrap().clone()
    }

    pub fn set_topology(&self, topology: Arc<Topology>) {
        *self.topology.lock().unwrap() = Some(topology);
    }

    pub fn set_generation(&self, current_generation: Generation) {
        let [.., generation] = &self.get_state()[0];
        generation.store(current_generation.into(), Relaxed);
    }

    /// If another handler has not been left, `handler` replaces it and inherits its elapsed time.
    pub fn enter_handler(&self, handler: HandlerId, current_tick: Tick) {
        let [sequence, object, tag, tick, _] = &self.get_state()[0];
        object.store(handler.object.0, Relaxed);
        tag.store(handler.tag.into(), Relaxed);
        tick.store(current_tick, Relaxed);
        sequence.store(sequence.load(Relaxed) | 1, Relaxed);
    }

    /// Replaces the running jobs. Call it before one starts.
    pub fn set_jobs(&self, mut jobs: impl Iterator<Item = RunningJob>, current_tick: Tick) {
        let [[.., tick, _], job_records @ ..] = self.get_state();
        tick.store(current_tick, Relaxed);
        for [is_used, object, tag, key, _] in job_records {
            let job = jobs.next();
            if let Some(job) = job {
                object.store(job.handler.object.0, Relaxed);
                tag.store(job.handler.tag.into(), Relaxed);
                key.store(job.key, Relaxed);
            }
            is_used.store(job.is_some().into(), Relaxed);
        }
    }

    pub fn leave_handler(&self) {
        let [sequence, ..] = &self.get_state()[0];
        sequence.store(sequence.load(Relaxed).next_multiple_of(2), Relaxed);
    }
}
