//! What a gateway knows of the cluster: the leader, the placement and the epochs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::defect::{Defect, Defects};
use worldcut_protocol::follower::Follower;
use worldcut_protocol::ids::{Epoch, Generation, NodeId, Role, ShardId};
use worldcut_protocol::lineage::{HistoryId, Lineage, SnapshotRef};
use worldcut_protocol::node::{Effects, NodeConfig, Time};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::control::Directive;
use worldcut_protocol::protocol::session::Ticket;
use worldcut_protocol::settings::HEARTBEAT_PERIOD;
use worldcut_protocol::timeouts::SILENT_HEARTBEAT_COUNT;
use worldcut_protocol::topology::Topology;

/// Servers that are this many epochs past the last directive prove that a leader is active.
const CUT_OFF_EPOCH_COUNT: u64 = 3;

/// The state of one generation. Every field only increases, so reordered messages are harmless.
#[derive(Default)]
struct Epochs {
    is_running: bool,
    /// The highest epoch seen in any message.
    color: Epoch,
    /// The highest epoch seen in a directive or a placement.
    announced: Epoch,
    complete: Epoch,
}

pub(super) struct ClusterState {
    topology: Arc<Topology>,
    failure_timeout: Duration,
    defects: Defects,
    follower: Follower,
    leader: Option<NodeId>,
    /// Heartbeats since the last directive. A clock would count this process's pauses.
    silent_heartbeat_count: u32,
    /// Since the leader timed out here, a server has reported that it hears one.
    pub is_leader_active: bool,
    /// From the last directive.
    pub is_blocked: bool,
    /// These two are of the history of `placement`.
    generation: Generation,
    epochs: Epochs,
    /// The newest placement, which may be of an older generation.
    placement: Option<Arc<Placement>>,
    /// When each server last sent events.
    event_times: BTreeMap<NodeId, Time>,
}

impl ClusterState {
    pub(super) fn new(config: NodeConfig) -> Self {
        Self {
            topology: config.topology,
            failure_timeout: config.settings.failure.get_timeout(),
            defects: config.defects,
            follower: Follower::default(),
            leader: None,
            silent_heartbeat_count: 0,
            is_leader_active: false,
            is_blocked: false,
            generation: 0,
            epochs: Epochs::default(),
            placement: None,
            event_times: BTreeMap::new(),
        }
    }

    pub(super) fn apply_directive(&mut self, from: NodeId, directive: Directive) {
        let (placement, has_timed_out) = (self.placement.as_deref(), self.has_leader_timed_out());
        if !self.follower.accept_directive(&directive, placement, has_timed_out) {
            return;
        }
        (self.leader, self.silent_heartbeat_count) = (Some(from), 0);
        (self.is_leader_active, self.is_blocked) = (false, directive.is_blocked);
        if Some(directive.history) != self.get_history() {
            return;
        }
        self.observe_announcement(directive.generation, directive.cut + 1);
        if directive.generation == self.generation {
            self.epochs.is_running |= directive.is_running;
            self.epochs.complete = self.epochs.complete.max(directive.complete);
        }
    }

    pub(super) fn apply_placement<E>(
        &mut self,
        placement: Arc<Placement>,
        effects: &mut Effects<E>,
    ) {
        if !self.follower.is_replacement(&placement, self.placement.as_deref()) {
            return;
        }
        if Some(placement.get_id().0) != self.get_history() {
            (self.generation, self.epochs) = Default::default();
        }
        if placement.topology != self.topology {
            self.topology = Arc::clone(&placement.topology);
            effects.topology = Some(Arc::clone(&placement.topology));
        }
        self.observe_announcement(placement.generation, placement.first_epoch);
        self.placement = Some(placement);
    }

    /// Records that the cluster has reached `epoch` of `generation`.
    pub(super) fn observe_epoch(&mut self, generation: Generation, epoch: Epoch) {
        if generation > self.generation {
            (self.generation, self.epochs) = (generation, Epochs::default());
        }
        if generation == self.generation {
            self.epochs.color = self.epochs.color.max(epoch);
        }
    }

    fn observe_announcement(&mut self, generation: Generation, epoch: Epoch) {
        self.observe_epoch(generation, epoch);
        if generation == self.generation {
            self.epochs.announced = self.epochs.announced.max(epoch);
        }
    }

    pub(super) fn get_term(&self) -> u64 {
        self.follower.term
    }

    pub(super) fn is_current_term(&self, term: u64) -> bool {
        term >= self.follower.term
    }

    /// A ticket of a deposed leader or an abandoned generation may name too low an epoch.
    pub(super) fn is_current_ticket(&self, ticket: &Ticket) -> bool {
        self.is_current_term(ticket.term)
            && Some(ticket.history) == self.get_history()
            && ticket.generation >= self.generation
    }

    pub(super) fn get_placement(&self) -> Option<&Placement> {
        self.placement.as_deref()
    }

    pub(super) fn get_lineage(&self) -> Option<&Lineage> {
        self.placement.as_ref().map(|placement| &placement.lineage)
    }

    pub(super) fn get_history(&self) -> Option<HistoryId> {
        self.get_lineage().map(|lineage| lineage.get_current().id)
    }

    /// Lists the ancestors of the current history.
    pub(super) fn list_ancestors(&self) -> Vec<SnapshotRef> {
        self.get_lineage().map(|it| it.list_ancestors(it.get_current().id)).unwrap_or_default()
    }

    pub(super) fn get_generation(&self) -> Generation {
        self.generation
    }

    /// Returns whether the generation has undone nothing of the one before it.
    pub(super) fn is_generation_lossless(&self) -> bool {
        self.placement.as_ref().is_some_and(|it| it.lossless_generation == self.generation)
    }

    pub(super) fn get_placement_version(&self) -> u64 {
        self.get_followed_placement().map_or(0, |placement| placement.version)
    }

    pub(super) fn get_failure_timeout(&self) -> Duration {
        self.failure_timeout
    }

    pub(super) fn has_shard(&self, shard: ShardId) -> bool {
        shard.to_index() < self.topology.map.get_shard_count()
    }

    /// Returns whether the servers of this generation take requests.
    pub(super) fn is_ready(&self) -> bool {
        self.get_running_placement().is_some()
    }

    /// Returns the server for requests to `shard`, if the generation is ready.
    pub(super) fn find_server(&self, shard: ShardId) -> Option<NodeId> {
        Some(self.get_running_placement()?.get_owner(shard, self.epochs.color))
    }

    /// Returns the placement, unless the leader has begun a history that it does not know.
    fn get_followed_placement(&self) -> Option<&Placement> {
        self.placement.as_deref().filter(|it| !self.follower.is_superseded(Some(it)))
    }

    fn get_running_placement(&self) -> Option<&Placement> {
        let placement = self.get_followed_placement()?;
        let is_running = self.epochs.is_running && placement.generation == self.generation;
        is_running.then_some(placement)
    }

    /// Returns the color of requests: no client of this gateway has seen a later epoch.
    pub(super) fn get_color(&self) -> Epoch {
        if self.defects.contains(Defect::SkipActionColor) { 0 } else { self.epochs.color }
    }

    /// Returns the highest epoch whose results of this generation are durable.
    pub(super) fn get_durable_epoch(&self) -> Epoch {
        self.epochs.complete + u64::from(self.defects.contains(Defect::EarlyDurable))
    }

    pub(super) fn record_events(&mut self, now: Time, server: NodeId) {
        self.event_times.insert(server, now);
    }

    /// Returns whether the server of `shard` has sent this gateway nothing for the failure timeout,
    /// although it has saved its part of a snapshot that was cut after `epoch`.
    pub(super) fn is_link_broken(&self, now: Time, shard: ShardId, epoch: Epoch) -> bool {
        let event_time = self.find_server(shard).and_then(|server| self.event_times.get(&server));
        self.epochs.complete > epoch
            && event_time.is_none_or(|time| now > *time + self.failure_timeout)
    }

    pub(super) fn count_heartbeat(&mut self) {
        self.silent_heartbeat_count = self.silent_heartbeat_count.saturating_add(1);
    }

    pub(super) fn is_leader_silent(&self) -> bool {
        self.silent_heartbeat_count >= SILENT_HEARTBEAT_COUNT
    }

    pub(super) fn has_leader_timed_out(&self) -> bool {
        HEARTBEAT_PERIOD * self.silent_heartbeat_count > self.failure_timeout
    }

    /// Returns whether there is a leader that this gateway does not hear. Its clients would get
    /// results, and so see no fault, but never `durable`, and no ban or revocation would reach them.
    pub(super) fn is_cut_off_from_leader(&self) -> bool {
        self.has_leader_timed_out()
            && (self.is_leader_active
                || self.epochs.color >= self.epochs.announced + CUT_OFF_EPOCH_COUNT)
    }

    pub(super) fn send_to_leader<E>(&self, message: Message, effects: &mut Effects<E>) {
        match self.leader.filter(|_| !self.is_leader_silent()) {
            Some(leader) => effects.send(leader, message),
            None => {
                for manager in self.topology.list_nodes(Role::Manager) {
                    effects.send(manager, message.clone());
                }
            }
        }
    }
}
