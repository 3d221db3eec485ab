//! Lets machines stop without a rollback or a pause in saving, as on SIGTERM.
//!
//! A supervisor repeats [`AdminRequest::PrepareStop`], and the catalog marks its machine as stopping.
//! The balancer then moves its shards, and its manager loses its vote. The leader releases the
//! machine once it holds no shard, and no quorum needs it. The mark ends when the machine returns.
//!
//! If no server remains to take the shards, the world stops as with `down`: the leader suspends
//! every gateway, completes a final snapshot, and releases all stopping machines at once.
//!
//! [`AdminRequest::PrepareStop`]: worldcut_protocol::protocol::admin::AdminRequest::PrepareStop

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, Generation, NodeId, Role};
use worldcut_protocol::node::Effects;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{StopProgress, Suspension};
use worldcut_protocol::replicas::Requirement;
use worldcut_protocol::settings::HEARTBEAT_PERIOD;
use worldcut_protocol::topology::MachineIndex;

use super::catalog::{Catalog, Change, PlannedStop};
use super::observations::LeaderContext;
use super::{Event, join_names};

/// A machine that keeps running, but has not repeated its request for this long, is not stopping:
/// its supervisor has been killed or replaced.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a gateway serves no client after each request. It covers a change of leader, and the
/// time from the exit of the managers to that of the servers.
const SUSPENSION_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct PlannedStops {
    /// The leader's clock at each machine's last request.
    request_times: BTreeMap<MachineIndex, Duration>,
    /// The machines that have sent a request since the last call of [`Self::plan_marks`].
    new_requests: BTreeSet<MachineIndex>,
    /// Why each stopping machine was not released by the last call of [`Self::plan_releases`].
    obstacles: BTreeMap<MachineIndex, StopProgress>,
    shutdown: Option<Shutdown>,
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
        self.request_times.insert(machine, clock);
        self.new_requests.insert(machine);
        match catalog.planned_stops.get(&machine) {
            Some(&PlannedStop { is_released: true, final_snapshot, .. }) => {
                StopProgress::Released { final_snapshot }
            }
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

    /// Returns an epoch that must be cut whatever the interval, or 0.
    pub(super) fn get_awaited_epoch(&self) -> Epoch {
        self.shutdown.as_ref().map_or(0, |shutdown| shutdown.awaited_epoch)
    }

    /// Marks the machines that have asked to stop, and unmarks those that have returned. It must
    /// precede the planning of a generation, which avoids marked machines.
    pub(super) fn plan_marks(&mut self, context: LeaderContext) -> Option<Vec<Change>> {
        let LeaderContext { catalog, health, .. } = context;
        let get_incarnation =
            |node| health.get_incarnation(node).filter(|_| health.is_responsive(node));
        let list_incarnations = |machine| {
            let nodes = list_machine_nodes(context, machine);
            BTreeMap::from_iter(nodes.filter_map(|node| Some((node, get_incarnation(node)?))))
        };
        let mut changes = Vec::new();
        for (&machine, stop) in &catalog.planned_stops {
            let request_time = self.request_times.get(&machine).copied().unwrap_or_default();
            let is_expired = health.clock > request_time + REQUEST_TIMEOUT;
            let has_returned = list_incarnations(machine)
                .iter()
                .any(|(node, it)| is_expired || stop.incarnations.get(node) != Some(it));
            if has_returned || !context.placement.topology.machines.contains_key(&machine) {
                tracing::info!("machine-{machine} is no longer stopping");
                changes.push(Change::SetPlannedStop(machine, None));
            }
        }
        for machine in std::mem::take(&mut self.new_requests) {
            if !catalog.planned_stops.contains_key(&machine) {
                tracing::info!("machine-{machine} is stopping");
                let stop =
                    PlannedStop { incarnations: list_incarnations(machine), ..Default::default() };
                changes.push(Change::SetPlannedStop(machine, Some(stop)));
            }
        }
        Some(changes).filter(|changes| !changes.is_empty())
    }

    /// Releases the machines that may stop. `voters` has every manager that a quorum may need.
    pub(super) fn plan_releases(
        &mut self,
        context: LeaderContext,
        voters: &BTreeSet<NodeId>,
        effects: &mut Effects<Event>,
    ) -> Option<Vec<Change>> {
        let final_snapshot = self.advance_shutdown(context, effects);
        let stops = &context.catalog.planned_stops;
        let released = stops.iter().filter(|(_, stop)| stop.is_released);
        let mut released = BTreeSet::from_iter(released.map(|(machine, _)| *machine));
        let mut changes = Vec::new();
        self.obstacles.clear();
        for (&machine, stop) in stops.iter().filter(|(_, stop)| !stop.is_released) {
            match find_obstacle(context, machine, voters, &released) {
                Some(obstacle) if final_snapshot.is_none() => {
                    _ = self.obstacles.insert(machine, obstacle)
                }
                _ => {
                    tracing::info!("machine-{machine} may stop");
                    released.insert(machine);
                    let stop = PlannedStop { is_released: true, final_snapshot, ..stop.clone() };
                    changes.push(Change::SetPlannedStop(machine, Some(stop)));
                }
            }
        }
        if final_snapshot.is_some() && !changes.is_empty() {
            changes.push(super::builds::open_type_lock(context));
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
        let previous = self.shutdown.take().filter(|it| it.generation == placement.generation);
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

/// Returns whether a stopping server runs shards that no other server can take.
fn is_world_stopping(context: LeaderContext) -> bool {
    let LeaderContext { catalog, placement, health, .. } = context;
    let members = placement.members.iter();
    let live = members.filter(|(server, member)| health.describe_loss(**server, member).is_none());
    let mut live = live.map(|(server, _)| *server);
    !catalog.planned_stops.is_empty()
        && live.clone().all(|server| !catalog.is_assignable(server))
        && live.any(|it| catalog.is_stopping(it) && health.is_up(it) && context.is_in_use(it))
}

fn list_machine_nodes(
    context: LeaderContext<'_>,
    machine: MachineIndex,
) -> impl Iterator<Item = NodeId> {
    let nodes = context.placement.topology.nodes.iter();
    nodes.filter(move |(_, address)| address.machine == machine).map(|(node, _)| *node)
}

/// Returns why `machine` cannot stop in addition to the `released` ones.
fn find_obstacle(
    context: LeaderContext,
    machine: MachineIndex,
    voters: &BTreeSet<NodeId>,
    released: &BTreeSet<MachineIndex>,
) -> Option<StopProgress> {
    let nodes = || list_machine_nodes(context, machine);
    let servers =
        join_names(nodes().filter(|it| it.role == Role::Server && context.is_in_use(*it)));
    if !servers.is_empty() {
        return Some(StopProgress::Draining { reason: format!("shards remain on {servers}") });
    }
    if let Some(voter) = nodes().find(|node| voters.contains(node)) {
        return Some(StopProgress::Needed {
            reason: format!("{voter} has no successor as a voter"),
        });
    }
    let (replicas, topology) = (context.get_replicas(), &context.placement.topology);
    (0..).zip(&context.placement.groups).find_map(|(index, group)| {
        let store = group.stores.iter().find(|it| topology.get_machine(**it) == Some(machine))?;
        let remaining = group.stores.iter().filter(|other| {
            topology.get_machine(**other).is_some_and(|it| it != machine && !released.contains(&it))
                && context.health.is_writable(**other)
                && replicas.has_replica(**other, index, Requirement::Recent)
        });
        (remaining.count() < group.get_quorum()).then(|| StopProgress::Needed {
            reason: format!("replica group {index} has no quorum without {store}"),
        })
    })
}
