//! Lets machines stop without a rollback or a pause in saving, as on SIGTERM.
//!
//! A supervisor repeats [`AdminRequest::PrepareStop`], and the catalog marks its machine as stopping.
//! The balancer then moves its shards, and its manager loses its vote. The leader releases the
//! machine once [`Departures`] finds no obstacle. The mark ends when the machine returns.
//!
//! If no server remains to take the shards, the world stops as with `down`: the leader suspends
//! every gateway, completes a final snapshot, and releases all stopping machines at once. It issues
//! no ticket from the suspension until other servers run, so a restarted gateway admits no client.
//!
//! [`AdminRequest::PrepareStop`]: worldcut_protocol::protocol::admin::AdminRequest::PrepareStop

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::departure::{DepartureKind, Obstacle};
use worldcut_protocol::ids::{Epoch, Generation, NodeId, Role};
use worldcut_protocol::node::Effects;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{StopProgress, Suspension};
use worldcut_protocol::settings::HEARTBEAT_PERIOD;
use worldcut_protocol::topology::MachineIndex;

use super::Event;
use super::catalog::{Catalog, Change, PlannedStop};
use super::drains::departures::{
    Departure, Departures, Votes, index_machine_nodes, list_absent_machines,
};
use super::handoff_links::HandoffLinks;
use super::observations::LeaderContext;

/// A machine that keeps running, but has not repeated its request for this long, is not stopping:
/// its supervisor has been killed or replaced.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A supervisor asks until it learns of its release. So a request after a longer pause is of a later
/// stop, since a machine needs more time than this to exit after a final snapshot.
const MAX_REQUEST_GAP: Duration = Duration::from_millis(1500);
/// How long a gateway serves no client after each request. It covers a change of leader, and the
/// time from the exit of the managers to that of the servers.
const SUSPENSION_DURATION: Duration = Duration::from_secs(5);
/// A machine that has just started gets this many failure timeouts for its servers to join.
const JOIN_TIMEOUTS: u32 = 2;

#[derive(Default)]
pub(super) struct PlannedStops {
    /// The leader's clock at each machine's last request.
    request_times: BTreeMap<MachineIndex, Duration>,
    /// The machines that have sent a request since the last call of [`Self::plan_marks`].
    new_requests: BTreeSet<MachineIndex>,
    /// The machines whose release may be that of an earlier stop, until their marks are replaced.
    stale_releases: BTreeSet<MachineIndex>,
    /// Why each stopping machine was not released by the last call of [`Self::plan_releases`].
    obstacles: BTreeMap<MachineIndex, StopProgress>,
    shutdown: Option<Shutdown>,
    /// The result of [`find_final_snapshot`] in the last call of [`Self::plan_marks`].
    final_snapshot: Option<Epoch>,
}

/// The stop of the whole world. A new leader or generation starts it again.
struct Shutdown {
    generation: Generation,
    /// The snapshot of this epoch ends the current stage.
    awaited_epoch: Epoch,
    stage: Stage,
    /// The last answer of each gateway.
    suspensions: BTreeMap<NodeId, Suspension>,
    next_send_time: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// A snapshot lets connected clients learn that their actions are durable.
    Notifying,
    Suspending,
    /// Every gateway has been suspended since before the cut of `awaited_epoch`.
    Saving,
}

impl PlannedStops {
    pub(super) fn handle_request(
        &mut self,
        machine: MachineIndex,
        catalog: &Catalog,
        clock: Duration,
    ) -> StopProgress {
        let placement = catalog.placement.as_ref();
        if !placement.is_some_and(|it| it.topology.machines.contains_key(&machine)) {
            return StopProgress::Released { final_snapshot: None };
        }
        let previous_time = self.request_times.insert(machine, clock);
        if previous_time.is_none_or(|time| clock > time + MAX_REQUEST_GAP)
            && catalog.planned_stops.get(&machine).is_some_and(|stop| stop.is_released)
        {
            self.stale_releases.insert(machine);
        }
        self.new_requests.insert(machine);
        match catalog.planned_stops.get(&machine) {
            Some(&PlannedStop { is_released: true, final_snapshot, .. })
                if !self.stale_releases.contains(&machine) =>
            {
                StopProgress::Released { final_snapshot }
            }
            _ if self.shutdown.is_some() => StopProgress::Saving,
            _ => self.obstacles.get(&machine).cloned().unwrap_or_else(|| StopProgress::Draining {
                reason: "the leader has not recorded the stop".into(),
            }),
        }
    }

    pub(super) fn record_suspension(&mut self, gateway: NodeId, suspension: Suspension) {
        // A gateway whose suspension was interrupted may have accepted more actions.
        if let Some(shutdown) = &mut self.shutdown
            && shutdown.suspensions.insert(gateway, suspension) != Some(suspension)
            && shutdown.stage == Stage::Saving
        {
            shutdown.stage = Stage::Suspending;
        }
    }

    /// Returns whether the final snapshot would lack the actions of a client that connected now.
    pub(super) fn must_refuse_clients(&self) -> bool {
        self.final_snapshot.is_some()
            || self.shutdown.as_ref().is_some_and(|shutdown| shutdown.stage != Stage::Notifying)
    }

    /// Returns an epoch that must be cut whatever the interval, or 0.
    pub(super) fn get_awaited_epoch(&self) -> Epoch {
        self.shutdown.as_ref().map_or(0, |shutdown| shutdown.awaited_epoch)
    }

    /// Marks the machines that have asked to stop, and unmarks those that have returned. It must
    /// precede the planning of a generation, which avoids marked machines.
    pub(super) fn plan_marks(&mut self, context: LeaderContext) -> Option<Vec<Change>> {
        let LeaderContext { catalog, placement, health, .. } = context;
        self.final_snapshot = find_final_snapshot(context);
        self.shutdown.take_if(|it| {
            it.generation != placement.generation || catalog.planned_stops.is_empty()
        });
        self.stale_releases
            .retain(|it| catalog.planned_stops.get(it).is_some_and(|it| it.is_released));
        if catalog.planned_stops.is_empty() && self.new_requests.is_empty() {
            return None;
        }
        let machine_nodes = index_machine_nodes(&placement.topology);
        let get_incarnation =
            |node| health.get_incarnation(node).filter(|_| health.is_responsive(node));
        let list_incarnations = |machine| {
            let nodes = machine_nodes.get(&machine).into_iter().flatten().copied();
            BTreeMap::from_iter(nodes.filter_map(|node| Some((node, get_incarnation(node)?))))
        };
        let mut changes = Vec::new();
        for (&machine, stop) in &catalog.planned_stops {
            let request_time = self.request_times.get(&machine).copied().unwrap_or_default();
            let is_expired = health.clock > request_time + REQUEST_TIMEOUT;
            // The crash of another node must not end the mark that keeps clients from the servers.
            let awaits_server = stop.final_snapshot.is_some()
                && stop.incarnations.keys().any(|node| node.role == Role::Server);
            let has_returned = list_incarnations(machine).iter().any(|(node, incarnation)| {
                is_expired
                    || stop.incarnations.get(node) != Some(incarnation)
                        && (node.role == Role::Server || !awaits_server)
            });
            if has_returned || !placement.topology.machines.contains_key(&machine) {
                tracing::info!("machine-{machine} is no longer stopping");
                changes.push(Change::SetPlannedStop(machine, None));
            }
        }
        for machine in std::mem::take(&mut self.new_requests) {
            if !catalog.planned_stops.contains_key(&machine)
                || self.stale_releases.contains(&machine)
            {
                tracing::info!("machine-{machine} is stopping");
                let stop =
                    PlannedStop { incarnations: list_incarnations(machine), ..Default::default() };
                changes.push(Change::SetPlannedStop(machine, Some(stop)));
            }
        }
        Some(changes).filter(|changes| !changes.is_empty())
    }

    /// Releases the machines that may stop. Unless the world `is_steady`, that needs a final snapshot.
    pub(super) fn plan_releases(
        &mut self,
        context: LeaderContext,
        is_steady: bool,
        get_votes: impl FnOnce() -> Votes,
        links: &mut HandoffLinks,
        effects: &mut Effects<Event>,
    ) -> Option<Vec<Change>> {
        let new_snapshot = is_steady.then(|| self.advance_shutdown(context, effects)).flatten();
        self.obstacles.clear();
        let stops = &context.catalog.planned_stops;
        if stops.values().all(|stop| stop.is_released) {
            return None;
        }
        let (kind, departures) = (DepartureKind::Stop, Departures::new(context, get_votes()));
        let mut absent_machines = list_absent_machines(context.catalog, kind);
        let stopping_machines = BTreeSet::from_iter(stops.keys().copied());
        let mut changes = Vec::new();
        for (&machine, stop) in stops.iter().filter(|(_, stop)| !stop.is_released) {
            // A new server may get shards while its machine announces the final snapshot.
            let old_snapshot = self.final_snapshot.filter(|_| !departures.has_new_server(machine));
            let final_snapshot = old_snapshot.or(new_snapshot);
            let machines = &[machine].into();
            let departure = Departure { kind, machines, absent_machines: &absent_machines };
            let find_obstacle = || {
                let links = Some(&mut *links).filter(|_| is_steady);
                let mut obstacles = departures.list_obstacles(departure, links);
                obstacles.extend((!is_steady).then_some(Obstacle::NotRunning));
                obstacles.pop_first()
            };
            if let Some(obstacle) = final_snapshot.is_none().then(find_obstacle).flatten() {
                let departure = Departure { absent_machines: &stopping_machines, ..departure };
                self.obstacles.insert(machine, describe_obstacle(obstacle, &departures, departure));
                continue;
            }
            tracing::info!("machine-{machine} may stop");
            absent_machines.insert(machine);
            let stop = PlannedStop { is_released: true, final_snapshot, ..stop.clone() };
            changes.push(Change::SetPlannedStop(machine, Some(stop)));
        }
        if new_snapshot.is_some() && !changes.is_empty() {
            let suspension_ms = SUSPENSION_DURATION.as_millis() as u64;
            changes.push(super::builds::open_type_lock(context, Some(suspension_ms)));
        }
        Some(changes).filter(|changes| !changes.is_empty())
    }

    /// Returns a snapshot that has every accepted action, once the world must stop and has one.
    fn advance_shutdown(
        &mut self,
        context: LeaderContext,
        effects: &mut Effects<Event>,
    ) -> Option<Epoch> {
        let LeaderContext { catalog, placement, rounds, health, .. } = context;
        let previous = self.shutdown.take();
        if !is_world_stopping(context) {
            return None;
        }
        let shutdown = self.shutdown.insert(previous.unwrap_or(Shutdown {
            generation: placement.generation,
            awaited_epoch: rounds.cut + 1,
            stage: Stage::Notifying,
            suspensions: BTreeMap::new(),
            next_send_time: Duration::MAX,
        }));
        let is_complete = catalog.newest.id >= shutdown.awaited_epoch;
        let gateways = || placement.topology.list_nodes(Role::Gateway);
        if health.clock >= shutdown.next_send_time {
            shutdown.next_send_time = health.clock + HEARTBEAT_PERIOD;
            let request = Message::SuspendClients { request_id: 0, duration: SUSPENSION_DURATION };
            effects.sends.extend(gateways().map(|gateway| (gateway, request.clone())));
        }
        let are_all_suspended = gateways().filter(|it| !health.is_lost(*it)).all(|gateway| {
            let suspension = shutdown.suspensions.get(&gateway);
            suspension.is_some_and(|it| Some(it.incarnation) == health.get_incarnation(gateway))
        });
        match shutdown.stage {
            Stage::Notifying if is_complete => {
                shutdown.stage = Stage::Suspending;
                shutdown.next_send_time = health.clock + HEARTBEAT_PERIOD;
            }
            // Stores record a completion with their next write, so two snapshots follow.
            Stage::Suspending if are_all_suspended && rounds.is_cut_known => {
                (shutdown.stage, shutdown.awaited_epoch) = (Stage::Saving, rounds.cut + 2);
            }
            Stage::Saving if !are_all_suspended => shutdown.stage = Stage::Suspending,
            Stage::Saving if is_complete => return Some(catalog.newest.id),
            _ => {}
        }
        None
    }
}

/// Lists the machines that may stop or have stopped, and have neither a store nor a manager.
pub(super) fn list_released_storeless_machines(catalog: &Catalog) -> BTreeSet<MachineIndex> {
    let released = catalog.planned_stops.iter().filter(|(_, stop)| stop.is_released);
    let mut machines = BTreeSet::from_iter(released.map(|(machine, _)| *machine));
    if let Some(placement) = catalog.placement.as_ref().filter(|_| !machines.is_empty()) {
        let nodes = placement.topology.nodes.iter();
        let with_disk = nodes.filter(|(node, _)| matches!(node.role, Role::Store | Role::Manager));
        with_disk.for_each(|(_, address)| _ = machines.remove(&address.machine));
    }
    machines
}

/// Returns the snapshot after which an owner of this generation was released, if one was. The
/// servers exit at different times, so a rollback may have given their shards to the last ones.
fn find_final_snapshot(context: LeaderContext) -> Option<Epoch> {
    let LeaderContext { catalog, rounds, .. } = context;
    catalog.planned_stops.values().find_map(|stop| {
        let id = stop.final_snapshot?;
        stop.incarnations.keys().any(|node| rounds.is_essential(*node)).then_some(id)
    })
}

/// Returns whether a stopping server runs shards that no other server can take.
fn is_world_stopping(context: LeaderContext) -> bool {
    let LeaderContext { catalog, placement, health, rounds, .. } = context;
    let members = placement.members.iter();
    let live = members.filter(|(server, member)| health.describe_loss(**server, member).is_none());
    let mut live = live.map(|(server, _)| *server);
    !catalog.planned_stops.is_empty()
        && live.clone().all(|server| !catalog.is_assignable(server))
        && live.any(|it| catalog.is_stopping(it) && health.is_up(it) && rounds.is_essential(it))
        && !is_server_joining(context)
}

/// Returns whether a machine whose server may be given shards has just started.
fn is_server_joining(LeaderContext { catalog, placement, health, .. }: LeaderContext) -> bool {
    let topology = &placement.topology;
    let servers = topology.list_nodes(Role::Server).filter(|it| catalog.is_assignable(*it));
    let machines = BTreeSet::from_iter(servers.filter_map(|server| topology.get_machine(server)));
    topology.nodes.iter().any(|(node, address)| {
        machines.contains(&address.machine)
            && health.is_responsive(*node)
            && health.get_uptime(*node) < health.timeout * JOIN_TIMEOUTS
    })
}

/// Returns what a stop at the timeout would cost, given the most urgent `obstacle`. The other
/// stopping machines have a timeout too, so `departure` counts them as absent.
fn describe_obstacle(
    obstacle: Obstacle,
    departures: &Departures,
    departure: Departure,
) -> StopProgress {
    let is_last_copy = |it: &Obstacle| {
        matches!(
            it,
            Obstacle::Snapshot { remaining_count: 0, .. }
                | Obstacle::Transfers { remaining_count: 0, .. }
        )
    };
    let last_copy = match obstacle {
        Obstacle::Shards { .. } => return StopProgress::Draining { reason: obstacle.to_string() },
        Obstacle::Snapshot { .. } | Obstacle::Transfers { .. } => {
            departures.list_obstacles(departure, None).into_iter().find(is_last_copy)
        }
        _ => None,
    };
    match last_copy {
        Some(last_copy) => StopProgress::LastCopy { reason: last_copy.to_string() },
        None => StopProgress::Needed { reason: obstacle.to_string() },
    }
}
