//! The contract between a role's state machine and the driver that gives it time, network and disk.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::defect::Defects;
use crate::ids::{Epoch, Generation, Incarnation, NodeId};
use crate::lineage::WorldId;
use crate::protocol::Message;
use crate::protocol::control::BatchCounts;
use crate::protocol::telemetry::{GameMetric, HandlerUsage};
use crate::settings::Settings;
use crate::topology::{MachineIndex, Topology};

/// Monotonic time since an arbitrary start. It is not comparable between nodes.
pub type Time = Duration;

/// What every node knows when it starts.
#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub id: NodeId,
    /// Random for each start. It also seeds the node's random number generator.
    pub incarnation: Incarnation,
    /// The topology in the configuration file. The placement's topology supersedes it.
    pub topology: Arc<Topology>,
    pub settings: Settings,
    pub defects: Defects,
}

/// A node whose handshake names another world. The driver passes no message to or from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "{node} belongs to world {world}, so it takes no part in world {expected_world}; \
     a node with the wrong data directory needs its own or an empty one"
)]
pub struct ForeignPeer {
    pub node: NodeId,
    pub world: WorldId,
    pub expected_world: WorldId,
}

/// A deterministic state machine.
///
/// The driver passes every available input to `handle_message` and `handle_event`, calls `poll`,
/// and then performs the effects. `now` never decreases. The network may drop, delay, duplicate
/// or reorder any message, so every protocol is idempotent and retransmits by itself.
pub trait Node {
    /// The result of a [`Job`], or another local input.
    type Event: Send + 'static;

    fn handle_message(
        &mut self,
        now: Time,
        from: NodeId,
        message: Message,
        effects: &mut Effects<Self::Event>,
    );

    fn handle_event(&mut self, now: Time, event: Self::Event, effects: &mut Effects<Self::Event>);

    /// Reports that the host of `peer` refused a connection, so its process is not running.
    fn handle_refusal(&mut self, _now: Time, _peer: NodeId) {}

    /// Reports a refused handshake. It repeats several times a second while the node sends there.
    fn handle_foreign_peer(&mut self, _now: Time, _peer: ForeignPeer) {}

    /// Reports the world that the driver names in its handshakes, once there is one.
    fn set_world(&mut self, _world: WorldId) {}

    /// Reports the [hash](crate::protocol::trust::Trust::compute_hash) of a manager's own trust, or
    /// of the last one that a gateway has received from a manager and applied.
    fn set_trust_hash(&mut self, _hash: u64) {}

    /// Reports how long the node's messages now wait in the transport's queues. That excludes the
    /// network's own latency and any deliberate linger.
    fn set_transport_delay(&mut self, _delay: Duration) {}

    /// Returns the counters of the game's handlers since the start of the process.
    fn list_handler_usage(&self) -> Vec<HandlerUsage> {
        Vec::new()
    }

    /// Returns the game's counters since the start of the process, and the gauges of a server's shards.
    fn list_game_metrics(&self) -> Vec<GameMetric> {
        Vec::new()
    }

    /// Returns the newest snapshot that a store knows to be complete, and 0 for other roles.
    fn get_complete_epoch(&self) -> Epoch {
        0
    }

    /// Does a bounded amount of work, and returns the time of the next call. A time that is not
    /// after `now` asks for another call as soon as the driver has exchanged messages.
    fn poll(&mut self, now: Time, effects: &mut Effects<Self::Event>) -> Time;
}

/// How a driver schedules a [`Job`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobClass {
    /// A computation that costs less than waking a thread. It may run on the node's thread.
    Inline,
    /// Work that a snapshot or a recovery waits for. It may block, so it has a thread to itself.
    Urgent,
    /// Bulk work. It may block, and it runs at a lower priority than the node's thread.
    Background,
    /// Game code. It has the priority of [`Self::Background`] and threads of its own, because it may hang.
    Game,
}

/// The most jobs of [`JobClass::Game`] that a server runs at once.
pub const GAME_JOB_THREAD_COUNT: usize = 4;

/// Work that runs outside the state machine. Jobs run concurrently and finish in any order.
pub struct Job<E> {
    pub class: JobClass,
    pub work: Box<dyn FnOnce() -> E + Send>,
}

/// The outputs of a state machine.
pub struct Effects<E> {
    /// Messages and their destinations. A node may send to itself.
    pub sends: Vec<(NodeId, Message)>,
    /// The result of each job returns through [`Node::handle_event`].
    pub jobs: Vec<Job<E>>,
    /// A server's counts for the markers of its router. A driver without routers drops them.
    pub batch_counts: Vec<(Generation, BatchCounts)>,
    /// A new set of node addresses for the transport.
    pub topology: Option<Arc<Topology>>,
    /// The world of a manager's catalog. Other nodes' drivers read it from their first placement.
    pub world: Option<WorldId>,
    /// Every machine that has been removed from the topology. The driver revokes their certificates.
    pub removed_machines: Vec<MachineIndex>,
}

impl<E> Default for Effects<E> {
    fn default() -> Self {
        Self {
            sends: Vec::new(),
            jobs: Vec::new(),
            batch_counts: Vec::new(),
            topology: None,
            world: None,
            removed_machines: Vec::new(),
        }
    }
}

impl<E> Effects<E> {
    pub fn send(&mut self, to: NodeId, message: Message) {
        self.sends.push((to, message));
    }

    pub fn spawn(&mut self, class: JobClass, work: impl FnOnce() -> E + Send + 'static) {
        self.jobs.push(Job { class, work: Box::new(work) });
    }
}
