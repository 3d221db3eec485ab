//! The event loop, and the phases of a run: creation, load under faults, and convergence.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::{FixedState, FoldHasher};
use worldcut_client::Outcome;
use worldcut_protocol::codec;
use worldcut_protocol::disk::Disk;
use worldcut_protocol::disk::MemoryDisk;
use worldcut_protocol::ids::{Epoch, NodeId, ObjectId, Role, ShardId};
use worldcut_protocol::node::Time;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, ClusterState, ClusterStatus};
use worldcut_protocol::protocol::session::{
    ConnectionId, RequestKind, SessionRequest, SessionRequests,
};
use worldcut_protocol::settings::Settings;

use crate::check::{Check, Checker, Snapshot, Violation, ensure};
use crate::clients::{ClientEvent, Clients, Sightings};
use crate::cluster::{Cluster, NodeEvent, Outputs};
use crate::faults::{Fault, FaultGenerator, FaultKind};
use crate::game::{ActionIndex, Operation};
use crate::operator::{OPERATOR, Operator, RequestId};
use crate::plan::Plan;
use crate::random::{Random, Stream};
use crate::statistics::Statistics;
use crate::workload::Workload;

/// The simulated time in which a cluster without faults must do whatever it is waited for.
pub const LIVENESS_TIMEOUT: Duration = Duration::from_secs(60);
/// How often the convergence phase tests its conditions, some of which read whole disks.
const CONVERGENCE_PERIOD: Duration = Duration::from_millis(100);
/// The splits and merges of a plan that has them.
const SPLIT_CHANGE_COUNT: usize = 3;

/// Longer than a manager needs to join the quorum again after a restart or a disk error.
const MANAGER_JOIN_DELAY: Duration = Duration::from_secs(1);

pub(crate) enum Event {
    Node(NodeId, NodeEvent),
    Client(ClientEvent),
    AdminRetry(RequestId),
    ActionTimer,
    FaultTimer,
    /// A random fault that involves this node.
    Fault(NodeId),
    RepairDisk(NodeId),
    RepairStorage(NodeId, FaultKind),
}

/// Selects messages by sender, receiver and contents.
type Filter = Box<dyn FnMut(NodeId, NodeId, &Message) -> bool>;
type Edit = Box<dyn FnMut(Time, NodeId, &mut Message)>;

/// A cluster with its clients, operator and checkers.
///
/// Every method that advances time returns the first [`Violation`] that a checker finds.
pub struct Simulation {
    pub(crate) plan: Arc<Plan>,
    pub(crate) cluster: Cluster,
    pub(crate) clients: Clients,
    pub(crate) checker: Checker,
    pub(crate) backups: BTreeMap<NodeId, MemoryDisk>,
    /// When the last fault so far is repaired.
    pub(crate) repair_time: Time,
    /// When the last of the overlapping storage faults of each node and kind ends.
    pub(crate) storage_repair_times: BTreeMap<(NodeId, FaultKind), Time>,
    pub(crate) statistics: Statistics,
    pub(crate) operator: Operator,
    pub(crate) faults: FaultGenerator,
    /// Draws the course of disasters.
    pub(crate) random: Random,
    workload: Workload,
    has_load: bool,
    has_faults: bool,
    /// An [`Event::FaultTimer`] is in the queue.
    has_fault_timer: bool,
    outputs: Outputs,
    filter: Option<Filter>,
    edit: Option<Edit>,
    held_messages: Vec<(NodeId, NodeId, Message)>,
    trace: FoldHasher<'static>,
}

impl Simulation {
    pub fn new(plan: Plan) -> Self {
        let plan = Arc::new(plan);
        let mut cluster = Cluster::new(Arc::clone(&plan));
        Self {
            clients: Clients::new(Arc::clone(&plan), &mut cluster),
            cluster,
            checker: Checker::new(Arc::clone(&plan)),
            backups: BTreeMap::new(),
            repair_time: Time::ZERO,
            storage_repair_times: BTreeMap::new(),
            statistics: Statistics::default(),
            operator: Operator::default(),
            workload: Workload::new(Arc::clone(&plan)),
            faults: FaultGenerator::new(Arc::clone(&plan)),
            has_load: false,
            has_faults: false,
            has_fault_timer: false,
            random: Random::new(plan.seed, Stream::Disasters),
            outputs: Outputs::default(),
            filter: None,
            edit: None,
            held_messages: Vec::new(),
            trace: FixedState::default().build_hasher(),
            plan,
        }
    }

    /// Runs the whole plan.
    pub fn run(&mut self) -> Result<Statistics, Violation> {
        let statistics = self.run_phases()?;
        self.check_transfer_gaps()?;
        Ok(statistics)
    }

    fn run_phases(&mut self) -> Result<Statistics, Violation> {
        if self.plan.has_early_faults {
            self.start_faults();
            self.run_for(self.plan.load_duration / 2)?;
        } else {
            self.create_world()?;
            self.start_faults();
        }
        self.start_load();
        self.run_for(self.plan.load_duration)?;
        let mut statistics = self.finish()?;
        if self.plan.max_padding_bytes > 0 {
            // Only a base shows the checkers the rows that idle objects have in memory.
            let (is_full, is_retained, name) = (true, false, None);
            self.send_admin_request(AdminRequest::CreateSnapshot { is_full, is_retained, name });
            statistics = self.finish()?;
        }
        for _ in 0..if self.plan.has_splits { SPLIT_CHANGE_COUNT } else { 0 } {
            statistics = self.change_split()?;
        }
        if self.plan.has_machine_losses {
            return self.lose_machines();
        }
        for disaster in self.plan.disasters.clone() {
            self.run_disaster(disaster)?;
            statistics = self.finish()?;
        }
        let machine = self.faults.choose_removable_machine(&self.cluster.topology);
        match machine.filter(|_| self.plan.loses_a_machine) {
            Some(nodes) => self.lose_machine(nodes),
            None => Ok(statistics),
        }
    }

    /// Splits or merges a zone. That takes seconds, so load and faults start at a random step of it.
    fn change_split(&mut self) -> Result<Statistics, Violation> {
        let (request, delay) = self.faults.draw_split_request();
        self.send_admin_request(request);
        self.run_for(delay)?;
        self.start_faults();
        self.start_load();
        self.run_for(self.plan.load_duration)?;
        self.finish()
    }

    /// Destroys `nodes` under load, and checks that the cluster recovers without them.
    fn lose_machine(&mut self, nodes: Vec<NodeId>) -> Result<Statistics, Violation> {
        // A manager that has just restarted does not count yet, so two would be missing.
        self.run_for(MANAGER_JOIN_DELAY)?;
        self.start_load();
        self.run_for(self.plan.mean_fault_gap)?;
        self.inject_fault(Fault::Destroy(nodes), Duration::ZERO);
        self.run_for(self.plan.mean_fault_gap)?;
        self.finish()
    }

    /// Runs until the first snapshot is complete and every player is connected.
    pub fn create_world(&mut self) -> Result<(), Violation> {
        self.run_until("the world is created", |simulation| {
            simulation.checker.catalog.get_newest_epoch() > 0
                && simulation.clients.find_busy_player().is_none()
        })
    }

    /// Starts the plan's random actions.
    pub fn start_load(&mut self) {
        self.has_load = true;
        self.cluster.queue.schedule_event(self.get_time(), Event::ActionTimer);
    }

    /// Starts the plan's random faults.
    pub fn start_faults(&mut self) {
        self.has_faults = true;
        if !std::mem::replace(&mut self.has_fault_timer, true) {
            self.faults.handle_timer(&mut self.cluster);
        }
    }

    pub(crate) fn stop_faults(&mut self) {
        self.has_faults = false;
    }

    pub(crate) fn wait_for_repairs(&mut self) -> Result<(), Violation> {
        self.run_for(self.repair_time.saturating_sub(self.get_time()))
    }

    /// Stops the load and the faults, waits for everything to finish, and checks the final state.
    pub fn finish(&mut self) -> Result<Statistics, Violation> {
        (self.has_load, self.has_faults) = (false, false);
        self.release_messages();
        self.wait_for_repairs()?;
        tracing::info!("every fault is repaired");
        self.cluster.network.profile.loss_probability = 0.0;
        for player in 0..self.plan.player_count {
            self.set_player_online(player, true);
            self.submit_action(player, Operation::Loot { amount: 1 });
            self.send_input(player, None);
        }
        let mut deadline = self.get_time() + LIVENESS_TIMEOUT;
        while let Some(work) = self.find_unfinished_work() {
            if self.get_time() >= deadline && self.give_up_lost_logs()? {
                deadline = self.get_time() + LIVENESS_TIMEOUT;
            } else if self.get_time() >= deadline {
                let status = self.get_status().map(|status| (status.state, status.warnings));
                return Err(Check::Liveness.fail(format!("{work}; the status is {status:?}")));
            }
            if self.plan.has_manual_snapshots() && self.operator.pending.is_empty() {
                self.request_snapshot();
            }
            self.run_for(CONVERGENCE_PERIOD)?;
        }
        self.checker.check_final_state(&self.cluster)?;
        let mut state = self.get_status()?.state;
        while state != ClusterState::Running {
            ensure!(self.get_time() < deadline, Liveness, "the state is {state:?}");
            self.run_for(CONVERGENCE_PERIOD)?;
            state = self.get_status()?.state;
        }
        Ok(self.get_statistics())
    }

    fn find_unfinished_work(&mut self) -> Option<String> {
        if let Some(player) = self.clients.find_busy_player() {
            return Some(format!("player {player} is not synced, or has an unfinished action"));
        }
        if let Some(request) = self.operator.pending.values().next() {
            return Some(format!("{request:?} has no reply"));
        }
        let (placement, snapshot) = (self.get_placement(), self.get_newest_snapshot());
        if snapshot.generation < placement.generation || snapshot.unfinished_count > 0 {
            return Some(format!("the world has not come to rest: {snapshot:?}"));
        }
        if let difference @ Some(_) = self.clients.find_outdated_subscriber(snapshot) {
            return difference;
        }
        for store in placement.topology.list_nodes(Role::Store) {
            if let Some(name) = self.checker.lost_files.find_unrepaired_file(store, &self.cluster) {
                return Some(format!("{store} still has the sync marker of the lost file {name}"));
            }
        }
        self.checker.find_missing_replica(&self.cluster)
    }

    pub fn get_time(&self) -> Time {
        self.cluster.get_time()
    }

    /// Limits the disk of `node`, and any that replaces it, to `capacity_bytes`.
    pub fn set_disk_capacity(&mut self, node: NodeId, capacity_bytes: u64) {
        self.cluster.set_disk_capacity(node, capacity_bytes);
    }

    /// Returns the total size of the files of `node`.
    pub fn get_used_bytes(&self, node: NodeId) -> u64 {
        self.cluster.get_disk(node).get_used_bytes()
    }

    /// Edits the settings of the nodes that start from now on.
    pub fn edit_settings(&mut self, edit: impl FnOnce(&mut Settings)) {
        edit(&mut Arc::make_mut(&mut self.cluster.plan).settings);
    }

    pub fn list_file_names(&self, node: NodeId) -> Vec<String> {
        let files = self.cluster.get_disk(node).list_files().expect("no fault fails a listing");
        files.into_iter().map(|(name, _)| name).collect()
    }

    pub fn get_plan(&self) -> &Plan {
        &self.plan
    }

    /// # Panics
    /// Before [`Self::create_world`].
    pub fn get_placement(&self) -> &Placement {
        self.checker.catalog.get_placement().expect("the world was created")
    }

    /// # Panics
    /// Before [`Self::create_world`].
    pub fn get_newest_snapshot(&self) -> &Snapshot {
        self.list_snapshots(0).next_back().expect("the world was created")
    }

    /// Returns the complete snapshots from `epoch` on, oldest first.
    pub fn list_snapshots(&self, epoch: Epoch) -> impl DoubleEndedIterator<Item = &Snapshot> {
        self.checker.catalog.list_snapshots(epoch)
    }

    /// Returns the epoch in the last status that `server` sent.
    pub fn get_server_epoch(&self, server: NodeId) -> Epoch {
        self.checker.server_epochs.get(&server).copied().unwrap_or(0)
    }

    /// Returns whether a client has received a successful result of `action`, durable or not.
    pub fn has_result(&self, action: ActionIndex) -> bool {
        self.checker.history.has_result(action)
    }

    pub fn get_outcome(&self, action: ActionIndex) -> Option<&Outcome> {
        self.checker.history.outcomes.get(&action)
    }

    /// Returns the last `restored` that `player` has received in a `sync`.
    pub fn get_restored_snapshot(&self, player: usize) -> Option<Epoch> {
        self.checker.history.restored_snapshots.get(&player).copied()
    }

    pub fn get_statistics(&self) -> Statistics {
        let sum_snapshots = |count: fn(&Snapshot) -> u64| self.list_snapshots(0).map(count).sum();
        let outcomes = self.checker.history.outcomes.values();
        let count_outcomes =
            |matches: fn(&&Outcome) -> bool| outcomes.clone().filter(matches).count();
        Statistics {
            simulated_time: self.get_time(),
            rollback_count: self.checker.catalog.count_rollbacks(),
            history_count: self.checker.catalog.count_histories(),
            handoff_count: self.checker.catalog.count_handoffs(1),
            concurrent_handoff_count: self.checker.catalog.count_handoffs(2),
            snapshot_count: sum_snapshots(|_| 1),
            in_flight_count: sum_snapshots(|snapshot| snapshot.in_flight_count),
            migrating_object_count: sum_snapshots(Snapshot::count_migrating_objects),
            parked_message_count: sum_snapshots(|snapshot| snapshot.parked_count),
            offloaded_count: sum_snapshots(|snapshot| snapshot.offloaded_count),
            durable_action_count: count_outcomes(|o| matches!(o, Outcome::Durable(_))) as u64,
            lost_action_count: count_outcomes(|o| matches!(o, Outcome::Lost)) as u64,
            trace_hash: self.trace.finish(),
            ..self.statistics.clone()
        }
    }

    pub fn submit_action(&mut self, player: usize, operation: Operation) -> ActionIndex {
        self.clients.submit_action(player, operation, &mut self.cluster, &mut self.checker)
    }

    /// Sends an input that migrates `player` to `shard`, if the plan has subscriptions.
    pub fn send_input(&mut self, player: usize, shard: Option<ShardId>) {
        self.clients.send_player_input(player, shard, &mut self.cluster, &mut self.checker);
    }

    /// # Panics
    /// Unless the plan has subscriptions.
    pub fn get_sightings(&self, player: usize) -> &Sightings {
        self.clients.get_sightings(player)
    }

    pub fn set_player_online(&mut self, player: usize, is_online: bool) {
        self.clients.set_online(player, is_online, &mut self.cluster);
    }

    /// Starts to reconnect `player` through `gateway`.
    pub fn move_player(&mut self, player: usize, gateway: NodeId) {
        self.clients.set_gateway(player, gateway, &mut self.cluster);
    }

    /// Reconnects `player` through `gateway`, and waits for its `sync`.
    pub fn connect_player(&mut self, player: usize, gateway: NodeId) -> Result<(), Violation> {
        self.move_player(player, gateway);
        self.run_until("the player is synced", |simulation| simulation.clients.is_synced(player))
    }

    pub fn send_admin_request(&mut self, request: AdminRequest) -> RequestId {
        self.checker.record_request(&request);
        self.operator.start_request(request, &mut self.cluster)
    }

    /// Asks for a snapshot that is not retained.
    pub fn request_snapshot(&mut self) -> RequestId {
        let (is_full, is_retained) = (false, false);
        self.send_admin_request(AdminRequest::CreateSnapshot { is_full, is_retained, name: None })
    }

    pub fn wait_for_reply(&mut self, request: RequestId) -> Result<AdminReply, Violation> {
        self.run_until("a manager replies", |simulation| {
            simulation.operator.replies.contains_key(&request)
        })?;
        Ok(self.operator.replies[&request].clone())
    }

    pub fn get_status(&mut self) -> Result<ClusterStatus, Violation> {
        let request = self.send_admin_request(AdminRequest::GetStatus);
        match self.wait_for_reply(request)? {
            AdminReply::Status(status) => Ok(*status),
            reply => Err(Check::Liveness.fail(format!("GetStatus was answered by {reply:?}"))),
        }
    }

    /// Sends the operator's command `id` once, to the zone object of shard 0. The reply is dropped.
    pub fn send_command(&mut self, id: u64, action: &serde_json::Value) {
        let (placement, shard) = (self.get_placement(), ShardId(0));
        let earlier_epoch = self.get_newest_snapshot().epoch;
        let request = SessionRequest {
            shard,
            actor: ObjectId::from_zone(shard),
            connection: ConnectionId { term: 0, counter: id },
            kind: RequestKind::Command { id, earlier_epoch, json: action.to_string().into() },
        };
        let requests = SessionRequests {
            history: placement.lineage.get_current().id,
            generation: placement.generation,
            color: earlier_epoch.max(placement.first_epoch),
            is_budget_low: false,
            bans: None,
            requests: vec![request],
        };
        let server = placement.shards[shard.to_index()].server;
        self.cluster.send_message(OPERATOR, server, Message::SessionRequests(requests));
    }

    /// Holds back every message that `filter` selects, until [`Self::release_messages`].
    pub fn hold_messages(
        &mut self,
        filter: impl FnMut(NodeId, NodeId, &Message) -> bool + 'static,
    ) {
        self.filter = Some(Box::new(filter));
    }

    /// Passes each sent message to `edit`, with the time and its sender, so that a status can report
    /// what the simulator does not model.
    pub fn edit_messages(&mut self, edit: impl FnMut(Time, NodeId, &mut Message) + 'static) {
        self.edit = Some(Box::new(edit));
    }

    /// Returns the sender, receiver and contents of each held message.
    pub fn get_held_messages(&self) -> &[(NodeId, NodeId, Message)] {
        &self.held_messages
    }

    /// Removes the filter, and loses the held messages.
    pub fn discard_messages(&mut self) {
        self.held_messages.clear();
        self.filter = None;
    }

    /// Removes the filter, and sends the held messages.
    pub fn release_messages(&mut self) {
        self.filter = None;
        for (from, to, message) in self.held_messages.drain(..) {
            self.cluster.send_message(from, to, message);
        }
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let deadline = self.get_time() + duration;
        while self.run_event(deadline)? {}
        Ok(())
    }

    /// Fails with `description` if `condition` does not hold within [`LIVENESS_TIMEOUT`].
    pub fn run_until(
        &mut self,
        description: &str,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> Result<(), Violation> {
        let deadline = self.get_time() + LIVENESS_TIMEOUT;
        while !condition(self) {
            ensure!(self.run_event(deadline)?, Liveness, "timed out waiting until {description}");
        }
        Ok(())
    }

    /// Returns false if no event is due by `deadline`.
    fn run_event(&mut self, deadline: Time) -> Result<bool, Violation> {
        let Some(event) = self.cluster.queue.pop_event(deadline) else { return Ok(false) };
        let _span = tracing::error_span!("at", time = ?self.get_time()).entered();
        self.statistics.event_count += 1;
        match event {
            Event::Node(node, event) => self.handle_node_event(node, event)?,
            Event::Client(event) => {
                self.clients.handle_event(event, &mut self.cluster, &mut self.checker)?;
            }
            Event::AdminRetry(request) => self.operator.repeat_request(request, &mut self.cluster),
            Event::ActionTimer if self.has_load => {
                let (player, operation, gap) =
                    self.workload.draw_action(&self.checker.history.chests);
                // Disasters last long enough for a backlog that would outlast the liveness timeout.
                if !self.faults.is_transient_only || !self.clients.has_backlog(player) {
                    self.submit_action(player, operation);
                }
                if self.plan.has_subscriptions {
                    let (player, shard) = self.workload.draw_input();
                    self.send_input(player, shard);
                }
                self.cluster.queue.schedule_event(self.get_time() + gap, Event::ActionTimer);
            }
            Event::FaultTimer if self.has_faults => self.faults.handle_timer(&mut self.cluster),
            Event::Fault(target) if self.has_faults && target.role != Role::Tool => {
                let faults = self.faults.draw_faults(target, &self.cluster, &mut self.checker);
                faults.into_iter().for_each(|(fault, duration)| self.inject_fault(fault, duration));
            }
            Event::RepairDisk(node) => self.cluster.get_disk(node).set_error_probability(0.0),
            Event::RepairStorage(node, kind) => self.repair_storage(node, kind),
            Event::FaultTimer => self.has_fault_timer = false,
            Event::ActionTimer | Event::Fault(_) => {}
        }
        self.checker.check_removals(&self.cluster)?;
        Ok(true)
    }

    fn handle_node_event(&mut self, node: NodeId, event: NodeEvent) -> Result<(), Violation> {
        let _span = tracing::error_span!("on", %node).entered();
        if let NodeEvent::Message { from, message, .. } = &event {
            tracing::trace!(?message, "received from {from}");
        }
        match event {
            NodeEvent::Message { from, message, .. } if node.role == Role::Tool => {
                self.operator.handle_message(from, message, &mut self.cluster);
                return Ok(());
            }
            event => self.cluster.handle_event(node, event, &mut self.outputs),
        }
        for (socket, output) in self.outputs.sockets.drain(..) {
            self.clients.send_output(socket, output, &mut self.cluster);
        }
        self.statistics.held_result_count +=
            std::mem::take(&mut self.outputs.held_result_count) as u64;
        for placement in self.outputs.placements.drain(..) {
            self.checker.ticks.record_placement(node, &placement);
        }
        if std::mem::take(&mut self.outputs.has_ticked) {
            self.checker.ticks.check_tick(node, self.cluster.get_time())?;
        }
        let mut sends = std::mem::take(&mut self.outputs.sends);
        // A placement starts the generation to which the other messages of its poll refer.
        sends.sort_by_key(|(_, message)| !matches!(message, Message::Placement(_)));
        sends.iter().try_for_each(|(to, message)| self.observe_send(node, *to, message))?;
        if let Some(edit) = &mut self.edit {
            sends.iter_mut().for_each(|(_, it)| edit(self.cluster.get_time(), node, it));
        }
        if let Some(filter) = &mut self.filter {
            let held = sends.extract_if(.., |(to, message)| filter(node, *to, message));
            self.held_messages.extend(held.map(|(to, message)| (node, to, message)));
        }
        if std::mem::take(&mut self.outputs.was_polled) {
            self.cluster.send_messages(node, &mut sends);
        }
        self.outputs.sends = sends;
        Ok(())
    }

    fn observe_send(
        &mut self,
        from: NodeId,
        to: NodeId,
        message: &Message,
    ) -> Result<(), Violation> {
        (self.get_time(), from, to).hash(&mut self.trace);
        if self.plan.hashes_messages {
            self.trace.write(&codec::encode(message));
        }
        let generation = self.checker.catalog.get_generation();
        self.checker.check_send(from, message, &self.cluster)?;
        if self.checker.catalog.get_generation() > generation.max(1) {
            self.send_admin_request(AdminRequest::GetStatus);
        }
        self.cluster.may_create_world = self.checker.catalog.get_newest_epoch() == 0;
        if let Message::Placement(placement) = message {
            self.start_added_managers(&placement.topology);
            self.follow_patched_topology();
        }
        self.faults.observe_send([from, to], message, &mut self.cluster);
        Ok(())
    }
}
