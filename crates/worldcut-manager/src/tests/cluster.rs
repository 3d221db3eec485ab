//! Runs managers and fake nodes in lockstep, and checks the managers' invariants on every message.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use worldcut_protocol::defect::Defects;
use worldcut_protocol::disk::MemoryDisk;
use worldcut_protocol::ids::{Epoch, Generation, NodeId, Role};
use worldcut_protocol::node::{Effects, Job, Node, NodeConfig, Time};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, ClusterState, ClusterStatus};
use worldcut_protocol::protocol::control::{Directive, ServerStatus};
use worldcut_protocol::protocol::store_status::StoreStatus;
use worldcut_protocol::settings::Settings;
use worldcut_protocol::topology::{Machine, Topology, WorldMap};

use super::SECOND;
use super::nodes::FakeNode;
use crate::{Event, Manager, ManagerOptions};

/// The latency of every message.
const STEP: Duration = Duration::from_millis(5);
const HEARTBEAT_STEPS: u128 = 20;
const TOOL: NodeId = NodeId::new(Role::Tool, 0);

type StatusEdit = Box<dyn Fn(&mut Message)>;

struct ManagerProcess {
    manager: Manager,
    jobs: Vec<(Time, Job<Event>)>,
}

/// What a store keeps across restarts: its watermark and its placement.
type StoreMemory = ((Generation, Epoch), Option<Arc<Placement>>);

pub(super) struct Cluster {
    pub now: Time,
    pub rng: Pcg64Mcg,
    pub topology: Arc<Topology>,
    pub settings: Settings,
    pub defects: Defects,
    pub options: ManagerOptions,
    pub disks: BTreeMap<NodeId, Arc<MemoryDisk>>,
    pub disk_delays: BTreeMap<NodeId, Duration>,
    managers: BTreeMap<NodeId, ManagerProcess>,
    pub nodes: BTreeMap<NodeId, FakeNode>,
    pub store_memory: BTreeMap<NodeId, StoreMemory>,
    pub paused: BTreeSet<NodeId>,
    /// The directions in which messages are lost.
    pub broken_links: BTreeSet<(NodeId, NodeId)>,
    pub loss_probability: f64,
    pub status_edits: BTreeMap<NodeId, StatusEdit>,
    pub busy_fractions: Vec<f32>,
    inboxes: BTreeMap<NodeId, Vec<(NodeId, Message)>>,
    /// The tickets and admin replies that managers have sent.
    pub replies: Vec<Message>,
    /// The highest values that any leader has announced.
    pub newest: Directive,
    placements: BTreeMap<u64, Arc<Placement>>,
    leaders: BTreeMap<u64, NodeId>,
    cuts: BTreeMap<Epoch, Generation>,
}

impl Cluster {
    /// Returns a stopped cluster with two machines in each rack and four shards on each server.
    pub(super) fn new(seed: u64, machine_count: u32, server_count: u32) -> Self {
        let machines = (0..machine_count)
            .map(|index| Machine { host: format!("host-{index}"), rack: index / 2 });
        let topology = Topology::new(machines.collect(), WorldMap::new(server_count, 4), |_| 0);
        let mut settings = Settings::default();
        settings.manager.max_log_bytes = 2_000;
        Self {
            now: Time::ZERO,
            rng: Pcg64Mcg::seed_from_u64(seed),
            busy_fractions: vec![0.02; topology.map.get_shard_count()],
            topology: Arc::new(topology),
            settings,
            defects: Defects::default(),
            options: ManagerOptions { may_create_world: true, ..ManagerOptions::default() },
            disks: BTreeMap::new(),
            disk_delays: BTreeMap::new(),
            managers: BTreeMap::new(),
            nodes: BTreeMap::new(),
            store_memory: BTreeMap::new(),
            paused: BTreeSet::new(),
            broken_links: BTreeSet::new(),
            loss_probability: 0.0,
            status_edits: BTreeMap::new(),
            inboxes: BTreeMap::new(),
            replies: Vec::new(),
            newest: Directive::default(),
            placements: BTreeMap::new(),
            leaders: BTreeMap::new(),
            cuts: BTreeMap::new(),
        }
    }

    /// Returns a cluster whose world is running.
    pub(super) fn launch(machine_count: u32, server_count: u32) -> Self {
        Self::new(1, machine_count, server_count).create_world()
    }

    pub(super) fn with_voter_count(mut self, voter_count: usize) -> Self {
        let machines = self.topology.machines.values().cloned().collect();
        self.topology =
            Arc::new(Topology::with_voter_count(machines, self.topology.map, voter_count, |_| 0));
        self.settings.manager.voter_count = Some(voter_count);
        self
    }

    pub(super) fn with_shards_per_server(mut self, shard_count: u32) -> Self {
        let map = WorldMap::new(self.topology.map.get_initial_server_count(), shard_count);
        Arc::make_mut(&mut self.topology).map = map;
        self.busy_fractions = vec![0.0; map.get_shard_count()];
        self
    }

    pub(super) fn create_world(mut self) -> Self {
        self.start_all();
        self.run_for(2 * SECOND);
        self.expect_progress(SECOND);
        self.options.may_create_world = false;
        self
    }

    pub(super) fn list_all(&self) -> Vec<NodeId> {
        self.topology.nodes.keys().copied().collect()
    }

    /// Starts every node that is not running.
    pub(super) fn start_all(&mut self) {
        for id in self.list_all() {
            if !self.is_running(id) {
                self.start_node(id);
            }
        }
    }

    pub(super) fn kill_all(&mut self) {
        self.list_all().into_iter().for_each(|id| self.kill_node(id));
    }

    fn is_running(&self, id: NodeId) -> bool {
        self.managers.contains_key(&id) || self.nodes.contains_key(&id)
    }

    pub(super) fn start_node(&mut self, id: NodeId) {
        self.kill_node(id);
        let incarnation = self.rng.random();
        if id.role != Role::Manager {
            let (newest_known, placement) = self.store_memory.get(&id).cloned().unwrap_or_default();
            let mut node = FakeNode::new(id, incarnation, newest_known);
            node.placement = placement.filter(|_| id.role == Role::Store);
            self.nodes.insert(id, node);
            return;
        }
        let (topology, settings) = (self.topology.clone(), self.settings.clone());
        let config = NodeConfig { id, incarnation, topology, settings, defects: self.defects };
        let disk = self.disks.entry(id).or_insert_with(|| Arc::new(MemoryDisk::new(incarnation)));
        let options =
            ManagerOptions { unix_time_ms: self.now.as_millis() as u64, ..self.options.clone() };
        let manager = Manager::open(config, disk.clone(), options).unwrap();
        self.managers.insert(id, ManagerProcess { manager, jobs: Vec::new() });
    }

    pub(super) fn kill_node(&mut self, id: NodeId) {
        self.managers.remove(&id);
        self.store_memory
            .extend(self.nodes.remove(&id).map(|node| (id, (node.newest_known, node.placement))));
        self.inboxes.remove(&id);
        self.paused.remove(&id);
    }

    pub(super) fn clear_inbox(&mut self, id: NodeId) {
        self.inboxes.remove(&id);
    }

    pub(super) fn copy_disk(&self, id: NodeId) -> Arc<MemoryDisk> {
        Arc::new(MemoryDisk::clone(&self.disks[&id]))
    }

    /// Breaks the links between `id` and every node that `is_peer` accepts, in both directions.
    pub(super) fn disconnect(&mut self, id: NodeId, is_peer: impl Fn(NodeId) -> bool) {
        for peer in self.list_all().into_iter().filter(|peer| is_peer(*peer)) {
            self.broken_links.extend([(id, peer), (peer, id)]);
        }
    }

    pub(super) fn edit_server_status(
        &mut self,
        id: NodeId,
        edit: impl Fn(&mut ServerStatus) + 'static,
    ) {
        let edit = move |message: &mut Message| {
            if let Message::ServerStatus(status) = message {
                edit(status);
            }
        };
        self.status_edits.insert(id, Box::new(edit));
    }

    pub(super) fn edit_store_status(
        &mut self,
        id: NodeId,
        edit: impl Fn(&mut StoreStatus) + 'static,
    ) {
        let edit = move |message: &mut Message| {
            if let Message::StoreStatus(status) = message {
                edit(status);
            }
        };
        self.status_edits.insert(id, Box::new(edit));
    }

    pub(super) fn get_leader(&self) -> NodeId {
        self.leaders[&self.newest.term]
    }

    pub(super) fn list_followers(&self) -> Vec<NodeId> {
        (0..3).map(super::to_manager).filter(|id| *id != self.get_leader()).collect()
    }

    pub(super) fn get_placement(&self) -> Arc<Placement> {
        self.placements.values().next_back().unwrap().clone()
    }

    pub(super) fn count_shards(&self, server: NodeId) -> usize {
        self.get_placement().shards.iter().filter(|shard| shard.server == server).count()
    }

    pub(super) fn run_for(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        while self.now < end_time {
            self.run_step();
        }
    }

    #[track_caller]
    pub(super) fn run_until(&mut self, timeout: Duration, is_done: impl Fn(&Self) -> bool) {
        let end_time = self.now + timeout;
        while !is_done(self) {
            assert!(self.now < end_time, "timed out after {timeout:?} at {:?}", self.newest);
            self.run_step();
        }
    }

    /// Runs until a snapshot that is cut from now on completes.
    #[track_caller]
    pub(super) fn expect_progress(&mut self, timeout: Duration) {
        let cut = self.newest.cut;
        self.run_until(timeout, |cluster| cluster.newest.complete > cut);
    }

    #[track_caller]
    pub(super) fn expect_no_progress(&mut self, duration: Duration) {
        self.run_for(SECOND / 5);
        let complete = self.newest.complete;
        self.run_for(duration);
        assert_eq!(self.newest.complete, complete);
    }

    pub(super) fn send_message(&mut self, from: NodeId, to: NodeId, message: Message) {
        if self.broken_links.contains(&(from, to)) || self.rng.random_bool(self.loss_probability) {
            return;
        }
        if self.is_running(to) {
            self.inboxes.entry(to).or_default().push((from, message));
        } else {
            self.report_refusal(from, to);
        }
    }

    pub(super) fn report_refusal(&mut self, manager: NodeId, peer: NodeId) {
        if let Some(process) = self.managers.get_mut(&manager) {
            process.manager.handle_refusal(self.now, peer);
        }
    }

    /// Stops checking new leaders against the terms that have been used so far.
    pub(super) fn forget_terms(&mut self) {
        self.leaders.clear();
        self.newest.term = 0;
    }

    /// Sends a request to every manager once, and returns the replies that follow soon.
    pub(super) fn ask_managers(
        &mut self,
        request_id: u64,
        request: &AdminRequest,
    ) -> Vec<AdminReply> {
        for manager in self.managers.keys().copied().collect::<Vec<_>>() {
            self.send_message(
                TOOL,
                manager,
                Message::AdminRequest { request_id, request: request.clone() },
            );
        }
        self.run_for(10 * STEP);
        let replies = mem::take(&mut self.replies).into_iter();
        let replies = replies.filter_map(|message| match message {
            Message::AdminReply { request_id: id, reply } if id == request_id => Some(reply),
            _ => None,
        });
        replies.collect()
    }

    /// Repeats a request as a tool does, and returns its final reply.
    #[track_caller]
    pub(super) fn finish_request(&mut self, request_id: u64, request: AdminRequest) -> AdminReply {
        let is_final = |reply: &AdminReply| {
            !matches!(reply, AdminReply::NotLeader { .. } | AdminReply::Pending { .. })
        };
        let reply = (0..600)
            .find_map(|_| self.ask_managers(request_id, &request).into_iter().find(is_final));
        reply.unwrap_or_else(|| panic!("{request:?} has no final reply"))
    }

    #[track_caller]
    pub(super) fn run_request(&mut self, request: AdminRequest) -> AdminReply {
        let request_id = self.rng.random();
        self.finish_request(request_id, request)
    }

    #[track_caller]
    pub(super) fn get_status(&mut self) -> ClusterStatus {
        match self.run_request(AdminRequest::GetStatus) {
            AdminReply::Status(status) => *status,
            reply => panic!("unexpected {reply:?}"),
        }
    }

    /// Checks that the cluster is blocked, or has no leader, for a reason that contains `text`.
    #[track_caller]
    pub(super) fn expect_blocked(&mut self, text: &str) {
        let replies = self.ask_managers(0, &AdminRequest::GetStatus);
        let reasons = replies.iter().filter_map(|reply| match reply {
            AdminReply::NotLeader { reason, .. } => Some(reason),
            AdminReply::Status(status) => match &status.state {
                ClusterState::Blocked { reason, .. } => Some(reason),
                state => panic!("the cluster is {state:?}"),
            },
            _ => None,
        });
        let reasons: Vec<_> = reasons.collect();
        assert!(reasons.iter().any(|reason| reason.contains(text)), "{reasons:?}");
    }

    fn run_step(&mut self) {
        self.now += STEP;
        let mut sends = Vec::new();
        let now = self.now;
        for (id, process) in self.managers.iter_mut().filter(|(id, _)| !self.paused.contains(id)) {
            let mut effects = Effects::default();
            for (from, message) in self.inboxes.remove(id).unwrap_or_default() {
                process.manager.handle_message(now, from, message, &mut effects);
            }
            for (_, job) in process.jobs.extract_if(.., |(time, _)| *time <= now) {
                process.manager.handle_event(now, (job.work)(), &mut effects);
            }
            assert!(process.manager.poll(now, &mut effects) > now, "{id} polls in a busy loop");
            let end_time = now + self.disk_delays.get(id).copied().unwrap_or_default();
            process.jobs.extend(effects.jobs.into_iter().map(|job| (end_time, job)));
            sends.extend(effects.sends.into_iter().map(|(to, message)| (*id, to, message)));
        }
        let step_count = now.as_millis() / STEP.as_millis();
        for (id, node) in self.nodes.iter_mut().filter(|(id, _)| !self.paused.contains(id)) {
            let inbox = self.inboxes.remove(id).unwrap_or_default();
            let is_due = !inbox.is_empty()
                || (step_count + u128::from(id.index) * 7).is_multiple_of(HEARTBEAT_STEPS);
            let mut effects = Effects::<()>::default();
            for (from, message) in inbox {
                match message {
                    Message::Probe(probe) => probe.forward(&mut effects),
                    message => node.handle_message(from, message),
                }
            }
            sends.extend(effects.sends.into_iter().map(|(to, message)| (*id, to, message)));
            if let Some(leader) = node.leader.filter(|_| is_due) {
                let mut status = node.build_status(&self.busy_fractions);
                // A store has the layers of a snapshot before it learns of its completion.
                if let Message::StoreStatus(status) = &mut status
                    && let Some(inventory) = &mut status.inventory
                {
                    let shards = self.topology.map.list_shards();
                    inventory.epochs = shards
                        .map(|shard| (shard, [self.newest.complete].into_iter().collect()))
                        .collect();
                }
                self.status_edits.get(id).inspect(|edit| edit(&mut status));
                sends.push((*id, leader, status));
            }
        }
        for (from, to, message) in sends {
            match &message {
                Message::Directive(directive) => self.check_directive(from, *directive),
                Message::Placement(placement) => self.check_placement(placement),
                Message::AdminReply { .. } | Message::Tickets { .. } | Message::Bans { .. } => {
                    self.replies.push(message.clone())
                }
                _ => {}
            }
            self.send_message(from, to, message);
        }
    }

    fn check_directive(&mut self, from: NodeId, directive: Directive) {
        assert_eq!(
            *self.leaders.entry(directive.term).or_insert(from),
            from,
            "two leaders of a term"
        );
        let cut = directive.scheduled_cut;
        if cut > 0 {
            let generation = self.cuts.entry(cut).or_insert(directive.generation);
            assert_eq!(*generation, directive.generation, "epoch {cut} is reused");
        }
        let newest = &mut self.newest;
        newest.term = newest.term.max(directive.term);
        newest.generation = newest.generation.max(directive.generation);
        newest.cut = newest.cut.max(cut);
        newest.sealed = newest.sealed.max(directive.sealed);
        newest.complete = newest.complete.max(directive.complete);
        newest.job_isolation_tick = directive.job_isolation_tick;
    }

    fn check_placement(&mut self, placement: &Arc<Placement>) {
        if let Some(known) = self.placements.get(&placement.version) {
            return assert_eq!(known, placement, "two placements with one version");
        }
        let previous =
            self.placements.values().next_back().filter(|last| last.version < placement.version);
        if let Some(previous) = previous {
            let is_restore = placement
                .lineage
                .find_last_restore()
                .is_some_and(|restore| restore.base.epoch == placement.base);
            if placement.generation > previous.generation && !is_restore {
                assert!(
                    placement.base >= self.newest.complete,
                    "snapshot {} is lost: base = {}",
                    self.newest.complete,
                    placement.base
                );
            }
            let get_last_epoch = |placement: &Placement| placement.handoff.as_ref()?.last_epoch;
            if let (None, Some(last_epoch)) = (get_last_epoch(previous), get_last_epoch(placement))
            {
                assert!(last_epoch > self.newest.cut, "a handoff ends with an announced cut");
            }
        }
        assert!(placement.shards.iter().all(|shard| placement.members.contains_key(&shard.server)));
        for group in &placement.groups {
            let staying =
                group.stores.iter().filter(|store| self.topology.nodes.contains_key(store));
            let machines: Vec<_> =
                staying.map(|store| placement.topology.get_machine(*store)).collect();
            assert_eq!(machines.iter().collect::<BTreeSet<_>>().len(), machines.len(), "{group:?}");
        }
        self.placements.insert(placement.version, placement.clone());
    }
}
