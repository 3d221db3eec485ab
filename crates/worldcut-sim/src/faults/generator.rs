//! Draws random faults that stay within the fault model.

mod storage;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::protocol::admin::AdminRequest;
use worldcut_protocol::protocol::{Lane, Message};
use worldcut_protocol::topology::{Machine, NodeAddress, Topology};

use super::Fault;
use crate::check::Checker;
use crate::cluster::{Cluster, StopMode};
use crate::network::Outage;
use crate::plan::Plan;
use crate::random::{Random, Stream};
use crate::simulation::Event;

/// The families of faults among which a [`Plan`] weights its choice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum FaultKind {
    Partition,
    PartialPartition,
    WorldLaneOutage,
    ConnectionReset,
    Pause,
    Crash,
    PowerLoss,
    ClusterRestart,
    DiskLoss,
    DiskCorruption,
    DiskErrors,
    SlowJobs,
    Reconnect,
    Snapshot,
    Restore,
    Drain,
    TopologyChange,
    ReadErrors,
    HungDisk,
    MarkerLoss,
    FileLoss,
    HiddenFile,
    Misreads,
    FullDisk,
}

impl FaultKind {
    /// The kinds that may strike every replica of a group at once. Only some seeds have them.
    pub(crate) const STORAGE: [Self; 7] = [
        Self::ReadErrors,
        Self::HungDisk,
        Self::MarkerLoss,
        Self::FileLoss,
        Self::HiddenFile,
        Self::Misreads,
        Self::FullDisk,
    ];

    /// The kinds among which every seed chooses.
    pub(crate) const GENERAL: [Self; 17] = [
        Self::Partition,
        Self::PartialPartition,
        Self::WorldLaneOutage,
        Self::ConnectionReset,
        Self::Pause,
        Self::Crash,
        Self::PowerLoss,
        Self::ClusterRestart,
        Self::DiskLoss,
        Self::DiskCorruption,
        Self::DiskErrors,
        Self::SlowJobs,
        Self::Reconnect,
        Self::Snapshot,
        Self::Restore,
        Self::Drain,
        Self::TopologyChange,
    ];
}

/// A fault at a random time seldom meets a protocol step that lasts a millisecond, so some faults
/// wait for one of these messages and then strike its sender or receiver.
const TRIGGERS: [fn(&Message) -> bool; 8] = [
    |message| matches!(message, Message::Placement(_)),
    |message| matches!(message, Message::Placement(placement) if placement.handoff.is_some()),
    |message| matches!(message, Message::Write(_)),
    |message| matches!(message, Message::Written(_)),
    |message| matches!(message, Message::Fetched(_)),
    |message| matches!(message, Message::Traffic(_)),
    |message| matches!(message, Message::BatchTotal(_)),
    |message| matches!(message, Message::ServerStatus(status) if !status.parts.is_empty()),
];

pub(crate) struct FaultGenerator {
    plan: Arc<Plan>,
    random: Random,
    trigger: Option<fn(&Message) -> bool>,
    /// Only one manager ever loses its disk, so each committed entry keeps a copy.
    damaged_manager: Option<NodeId>,
    /// The stores that last lost data, and the newest epoch that they may have acknowledged.
    damaged_stores: (Vec<NodeId>, Epoch),
    has_backups: bool,
    drained_servers: BTreeSet<NodeId>,
    has_changed_topology: bool,
    /// A disaster uses up the redundancy, so no fault beside it may lose data or remove a machine.
    pub is_transient_only: bool,
}

impl FaultGenerator {
    pub fn new(plan: Arc<Plan>) -> Self {
        Self {
            random: Random::new(plan.seed, Stream::Faults),
            plan,
            trigger: None,
            damaged_manager: None,
            damaged_stores: (Vec::new(), 0),
            has_backups: false,
            drained_servers: BTreeSet::new(),
            has_changed_topology: false,
            is_transient_only: false,
        }
    }

    /// Schedules the next timer, and either a fault or a trigger for one.
    pub fn handle_timer(&mut self, cluster: &mut Cluster) {
        let now = cluster.get_time();
        let gap = self.random.draw_duration(self.plan.mean_fault_gap * 2);
        cluster.queue.schedule_event(now + gap, Event::FaultTimer);
        if self.random.draw_bool(0.3) {
            self.trigger = Some(self.random.choose_one(&TRIGGERS));
        } else {
            let role = self.random.choose_one(&ROLES);
            let target = self.choose_node(&cluster.topology, role);
            cluster.queue.schedule_event(now + gap / 2, Event::Fault(target));
        }
    }

    pub fn observe_send(&mut self, link: [NodeId; 2], message: &Message, cluster: &mut Cluster) {
        if self.trigger.take_if(|matches| matches(message)).is_some() {
            let delay = self.random.draw_duration(self.plan.network.latency.limit * 2);
            let event = Event::Fault(self.random.choose_one(&link));
            cluster.queue.schedule_event(cluster.get_time() + delay, event);
        }
    }

    /// Returns simultaneous faults that involve `target` where they can, and their durations.
    pub fn draw_faults(
        &mut self,
        target: NodeId,
        cluster: &Cluster,
        checker: &mut Checker,
    ) -> Vec<(Fault, Duration)> {
        match self.random.choose_weighted(&self.plan.fault_weights) {
            Some(kind) if FaultKind::STORAGE.contains(&kind) => {
                self.draw_storage_faults(kind, target, cluster, checker)
            }
            Some(kind) => {
                let fault = self.draw_general_fault(kind, target, cluster, checker);
                Vec::from_iter(fault.map(|fault| (fault, self.draw_short_duration())))
            }
            None => Vec::new(),
        }
    }

    /// Returns a duration of up to two failure timeouts.
    fn draw_short_duration(&mut self) -> Duration {
        let timeout = self.plan.get_failure_timeout();
        let limit = self.random.choose_one(&[timeout / 20, timeout / 4, timeout / 2, timeout * 2]);
        self.random.draw_duration(limit)
    }

    fn draw_general_fault(
        &mut self,
        kind: FaultKind,
        target: NodeId,
        cluster: &Cluster,
        checker: &mut Checker,
    ) -> Option<Fault> {
        let topology = &*cluster.topology;
        Some(match kind {
            FaultKind::DiskLoss | FaultKind::DiskCorruption | FaultKind::TopologyChange
                if self.is_transient_only =>
            {
                return None;
            }
            FaultKind::Partition => {
                let directions = [(true, true), (true, true), (true, false), (false, true)];
                let (drops_incoming, drops_outgoing) = self.random.choose_one(&directions);
                let (nodes, is_buffered) =
                    (self.widen_target(target, topology), self.random.draw_bool(0.4));
                Fault::Isolate { nodes, drops_incoming, drops_outgoing, is_buffered }
            }
            FaultKind::PartialPartition => {
                let role = self.random.choose_one(&ROLES);
                let peer = self.choose_node(topology, role);
                let sides = [target, peer].map(|node| self.widen_target(node, topology));
                self.draw_outage(sides, None)
            }
            FaultKind::WorldLaneOutage => {
                let sides =
                    [list_neighbors(target, topology), topology.nodes.keys().copied().collect()];
                self.draw_outage(sides, Some(Lane::World))
            }
            FaultKind::ConnectionReset => Fault::ResetConnections(target),
            FaultKind::Pause => Fault::Pause(self.widen_target(target, topology)),
            FaultKind::Crash => Fault::Stop(self.widen_target(target, topology), StopMode::Crash),
            FaultKind::PowerLoss => {
                Fault::Stop(self.widen_target(target, topology), StopMode::PowerLoss)
            }
            FaultKind::ClusterRestart => {
                let mode = self.random.choose_one(&[StopMode::Crash, StopMode::PowerLoss]);
                Fault::Stop(topology.nodes.keys().copied().collect(), mode)
            }
            FaultKind::DiskLoss if !self.has_backups && self.random.draw_bool(0.5) => {
                self.has_backups = true;
                Fault::BackUpDisks
            }
            FaultKind::DiskLoss => {
                let node = self.choose_disk_to_damage(target, cluster, checker)?;
                self.random.choose_one(&[Fault::WipeDisk, Fault::RevertDisk])(node)
            }
            FaultKind::DiskCorruption => {
                Fault::CorruptDisk(self.choose_disk_to_damage(target, cluster, checker)?)
            }
            FaultKind::DiskErrors => {
                let node = self.choose_disk(target, topology);
                Fault::FailDisk(node, self.random.choose_one(&[0.1, 0.5, 1.0]))
            }
            FaultKind::SlowJobs => Fault::SlowJobs(target),
            FaultKind::Reconnect => match self.random.draw_index(self.plan.player_count) {
                player if self.random.draw_bool(0.5) => Fault::Reconnect { player },
                player => Fault::DelayHello { player },
            },
            FaultKind::Snapshot => Fault::Admin(self.draw_snapshot_request(checker)),
            FaultKind::Restore => Fault::Admin(match self.choose_pinned_snapshot(checker) {
                Some(id) => AdminRequest::RestoreSnapshot { id },
                None => {
                    AdminRequest::CreateSnapshot { is_full: false, is_retained: true, name: None }
                }
            }),
            FaultKind::Drain => Fault::Admin(self.draw_drain_request(topology)?),
            FaultKind::TopologyChange if cluster.may_create_world => return None,
            FaultKind::TopologyChange => {
                Fault::Admin(self.draw_topology_change(&cluster.topology)?)
            }
            _ => unreachable!("{kind:?} is not in FaultKind::GENERAL"),
        })
    }

    fn choose_node(&mut self, topology: &Topology, role: Role) -> NodeId {
        self.random.choose_one(&topology.list_nodes(role).collect::<Vec<_>>())
    }

    /// Returns `node` alone, with its machine, or with one other node.
    fn widen_target(&mut self, node: NodeId, topology: &Topology) -> Vec<NodeId> {
        match self.random.draw_index(6) {
            0 | 1 => list_neighbors(node, topology),
            2 => {
                BTreeSet::from([node, self.choose_node(topology, node.role)]).into_iter().collect()
            }
            _ => vec![node],
        }
    }

    fn draw_outage(&mut self, mut sides: [Vec<NodeId>; 2], lane: Option<Lane>) -> Fault {
        sides.rotate_left(self.random.draw_index(2));
        let [senders, receivers] = sides;
        let (is_two_way, is_buffered) = (self.random.draw_bool(0.5), self.random.draw_bool(0.4));
        Fault::Outage(Outage { senders, receivers, is_two_way, lane, is_buffered })
    }

    fn choose_disk(&mut self, target: NodeId, topology: &Topology) -> NodeId {
        match target.role {
            Role::Manager | Role::Store => target,
            _ => self.choose_node(topology, Role::Store),
        }
    }

    /// A snapshot has two certain copies, so a second store may lose data only after the loss of
    /// the first has been repaired.
    fn choose_disk_to_damage(
        &mut self,
        target: NodeId,
        cluster: &Cluster,
        checker: &mut Checker,
    ) -> Option<NodeId> {
        let mut node = self.choose_disk(target, &cluster.topology);
        if node.role == Role::Manager {
            return Some(*self.damaged_manager.get_or_insert(node));
        }
        if self.has_unrepaired_damage(cluster, checker) {
            let [store] = self.damaged_stores.0[..] else { return None };
            node = store;
        }
        self.damaged_stores = (vec![node], checker.catalog.get_newest_cut());
        Some(node)
    }

    fn has_unrepaired_damage(&self, cluster: &Cluster, checker: &mut Checker) -> bool {
        let (stores, epoch) = &self.damaged_stores;
        !stores.is_empty()
            && (checker.catalog.get_newest_epoch() <= *epoch
                || !stores.iter().all(|store| checker.has_repaired_corruption(*store, cluster))
                || checker.find_missing_replica(cluster).is_some())
    }

    pub fn choose_pinned_snapshot(&mut self, checker: &Checker) -> Option<Epoch> {
        let pinned = Vec::from_iter(checker.catalog.get_placement()?.pinned.iter().copied());
        (!pinned.is_empty()).then(|| self.random.choose_one(&pinned))
    }

    fn draw_snapshot_request(&mut self, checker: &Checker) -> AdminRequest {
        match (self.random.draw_index(5), self.choose_pinned_snapshot(checker)) {
            (0, Some(id)) => AdminRequest::DeleteSnapshot { id },
            (1, _) => AdminRequest::PinSnapshot { id: None },
            _ => AdminRequest::CreateSnapshot {
                is_full: self.random.draw_bool(0.6),
                is_retained: self.random.draw_bool(0.5),
                name: None,
            },
        }
    }

    /// Returns a request for one of the first zones, which have players, and how far it gets
    /// before the faults start.
    pub fn draw_split_request(&mut self) -> (AdminRequest, Duration) {
        let zone = self.plan.get_player(self.random.draw_index(2)).get_home();
        let request = match self.random.choose_one(&[1, 2, 2, 3]) {
            1 => AdminRequest::MergeZone { zone },
            cell_count => AdminRequest::SplitZone { zone, cell_count },
        };
        (request, self.random.draw_duration(Duration::from_millis(2_500)))
    }

    /// Drains a server, but never the last one.
    fn draw_drain_request(&mut self, topology: &Topology) -> Option<AdminRequest> {
        let server = self.choose_node(topology, Role::Server);
        let has_spare = self.drained_servers.len() + 1 < self.plan.server_count as usize;
        (has_spare && self.drained_servers.insert(server))
            .then_some(AdminRequest::DrainServer { server })
    }

    /// Adds a server or a machine, or replaces a machine.
    fn draw_topology_change(&mut self, current: &Arc<Topology>) -> Option<AdminRequest> {
        if std::mem::replace(&mut self.has_changed_topology, true) {
            return None;
        }
        let mut topology = Topology::clone(current);
        let old_machine = self.random.draw_index(current.machines.len()) as u32;
        let (mut machine, mut roles) = (old_machine, vec![Role::Server]);
        if self.random.draw_bool(0.7) {
            machine = self.plan.machine_count;
            topology.machines.insert(machine, Machine { host: "simulated".into(), rack: machine });
            roles.extend([Role::Store, Role::Gateway]);
            if self.random.draw_bool(0.6) {
                topology.machines.remove(&old_machine);
                let removed = topology.nodes.extract_if(.., |_, node| node.machine == old_machine);
                roles.extend(
                    removed.map(|(node, _)| node.role).filter(|role| *role == Role::Manager),
                );
            }
        }
        for role in roles {
            let nodes = current.list_nodes(role).chain(topology.list_nodes(role));
            let index = nodes.map(|node| node.index + 1).max().unwrap_or(0);
            let address = NodeAddress { machine, port: 0, public_port: None };
            topology.nodes.insert(NodeId::new(role, index), address);
        }
        Some(AdminRequest::SetTopology {
            expected: Arc::clone(current),
            topology: Arc::new(topology),
        })
    }

    /// Returns the nodes of a machine that the cluster can lose for good, if it has one.
    pub fn choose_removable_machine(&mut self, topology: &Topology) -> Option<Vec<NodeId>> {
        let store = self.choose_node(topology, Role::Store);
        let nodes = list_neighbors(store, topology);
        let has_other_server =
            topology.list_nodes(Role::Server).any(|server| !nodes.contains(&server));
        let manager_count = nodes.iter().filter(|node| node.role == Role::Manager).count();
        (topology.machines.len() >= 3 && has_other_server && manager_count <= 1).then_some(nodes)
    }
}

/// Servers and managers are listed twice, because their faults start the longest protocols.
const ROLES: [Role; 6] =
    [Role::Server, Role::Server, Role::Manager, Role::Manager, Role::Store, Role::Gateway];

/// Returns the nodes on the machine of `node`.
fn list_neighbors(node: NodeId, topology: &Topology) -> Vec<NodeId> {
    let machine = topology.get_machine(node);
    topology.nodes.keys().copied().filter(|other| topology.get_machine(*other) == machine).collect()
}
