//! `down`: shuts a world down without losing an accepted action, or stops one machine.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use worldcut_protocol::ids::{Generation, Incarnation, NodeId, Role};
use worldcut_protocol::names::join_names;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{
    AdminReply, AdminRequest, ClusterState, ClusterStatus, SnapshotInfo, Suspension,
};
use worldcut_protocol::settings::HEARTBEAT_PERIOD;
use worldcut_protocol::topology::MachineIndex;

use crate::Environment;
use crate::environment::{create_snapshot, has_local_node, list_machine_nodes, run_with_timeout};
use crate::machine_stop::MachineStop;

/// How long `down` waits for a cluster that is blocked, or for a remote node to exit.
const SHUTDOWN_BLOCKED_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a `down` without a final snapshot waits for the leader to allow other types.
const TYPE_CHANGE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long `down --machine` waits for the leader's topology. There may be no leader.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(1);

/// What a gateway has answered to a request to suspend its clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum GatewayState {
    Suspended(Suspension),
    /// Its host has refused the connection.
    Stopped,
    Silent,
    /// It has not answered, and the leader has seen its machine stop as planned.
    SwitchedOff,
}

impl GatewayState {
    fn has_answered(self) -> bool {
        matches!(self, Self::Suspended(_))
    }
}

type GatewayStates = BTreeMap<NodeId, GatewayState>;

/// Saves every accepted action, stops all nodes on every machine, and returns the final snapshot.
///
/// It stops the nodes anyway, and fails, if no final snapshot completes within `timeout` or that
/// snapshot may lack an accepted action. It also fails if a node may still be running.
///
/// `copy_snapshot` runs between the final snapshot and the first stop.
pub async fn shut_down(
    environment: &impl Environment,
    timeout: Duration,
    copy_snapshot: impl Future<Output = Result<()>>,
) -> Result<SnapshotInfo> {
    let environment = &environment.with_timeout(SHUTDOWN_BLOCKED_TIMEOUT);
    let saved = run_with_timeout(environment, timeout, take_final_snapshot(environment, timeout));
    let saved = saved.await.unwrap_or_else(|| bail!("no snapshot completed in {timeout:?}"));
    // The gateways admit clients again `timeout` after the final snapshot.
    let copy_timeout = timeout / 2;
    let copied = match saved {
        Ok(_) => run_with_timeout(environment, copy_timeout, copy_snapshot).await,
        Err(_) => Some(Ok(())),
    };
    let copied = copied.unwrap_or_else(|| bail!("the copy took over {copy_timeout:?}"));
    // The leader reports the next start as a rollback unless this holds.
    let is_saved = match &saved {
        Ok((_, states)) if !states.values().any(|state| *state == GatewayState::Silent) => {
            check_suspensions(environment, states, timeout).await.is_ok()
        }
        _ => false,
    };
    // The check has renewed the suspensions for `timeout`, of which the request can take a quarter.
    let suspension_ms = is_saved.then_some((timeout / 2).as_millis() as u64);
    // This fails only without a leader. An `up` with other types then says that it needs another `down`.
    let allow_types = environment.send_request(AdminRequest::AllowTypeChange { suspension_ms });
    let allow_timeout = if saved.is_ok() { timeout / 4 } else { TYPE_CHANGE_TIMEOUT.min(timeout) };
    run_with_timeout(environment, allow_timeout, allow_types).await;

    let mut stop = MachineStop::new(environment, environment.get_topology(), None);
    let states = saved.iter().flat_map(|(_, states)| states);
    stop.excuse_machines(states.filter(|it| *it.1 == GatewayState::SwitchedOff).map(|it| *it.0));
    stop.stop_nodes(|node| node.role == Role::Manager).await?;
    // No client can connect without a leader, so this last check is conclusive.
    let saved = match saved {
        Ok((snapshot, states)) => {
            check_suspensions(environment, &states, timeout).await.map(|()| snapshot)
        }
        Err(error) => Err(error),
    };
    stop.stop_nodes(|node| node.role != Role::Manager).await?;
    environment.stop_local_machines(None).await?;
    let loss = "actions that were not yet durable may be lost";
    match (saved, stop.finish().await) {
        (Ok(snapshot), Ok(())) => {
            let id = snapshot.id;
            copied.map(|()| snapshot).with_context(|| {
                format!("the nodes stopped after snapshot {id}, but the backup may lack it")
            })
        }
        (Ok(snapshot), Err(error)) => {
            Err(error.context(format!("snapshot {} has every accepted action", snapshot.id)))
        }
        (Err(error), Ok(())) => Err(error.context(format!("the nodes were stopped, but {loss}"))),
        (Err(error), Err(stop_error)) => Err(anyhow!("{stop_error}; {loss}: {error:#}")),
    }
}

/// An action that has started is in any later snapshot, and finishes after the restart. So the
/// snapshot only has to be cut after the last client has gone. Returns it, and the state that
/// each gateway has had since before that cut.
async fn take_final_snapshot(
    environment: &impl Environment,
    timeout: Duration,
) -> Result<(SnapshotInfo, GatewayStates)> {
    let start_time = environment.get_time();
    let status = environment.get_status().await?;
    let generation = find_running_generation(&status, environment.get_time() - start_time);
    // Gateways may have been added from another machine's copy of the directory.
    environment.refresh_topology().await?;
    // This one lets connected clients learn that their actions are durable.
    create_snapshot(environment).await?;
    environment.sleep(HEARTBEAT_PERIOD).await;
    let mut before = observe_gateways(environment, timeout).await?;
    loop {
        create_snapshot(environment).await?;
        // Stores record a completion with their next write. `manager recover` relies on that record.
        let last = create_snapshot(environment).await?;
        // A gateway that has restarted or returned meanwhile may have accepted more actions.
        let after = observe_gateways(environment, timeout).await?;
        if std::mem::replace(&mut before, after) == before {
            ensure!(
                Some(last.generation) == generation,
                "the world rolled back during the shutdown, to generation {}",
                last.generation
            );
            return Ok((last, before.0));
        }
    }
}

/// Suspends the gateways. Also returns the last process that the leader knows of each one that
/// is not running, since another may start and exit between two calls.
async fn observe_gateways(
    environment: &impl Environment,
    duration: Duration,
) -> Result<(GatewayStates, Vec<Option<Incarnation>>)> {
    let mut states = suspend_gateways(environment, duration).await?;
    let nodes = environment.get_status().await?.nodes;
    for (node, state) in states.iter_mut().filter(|(_, state)| !state.has_answered()) {
        if nodes.get(node).is_some_and(|status| status.is_switched_off) {
            *state = GatewayState::SwitchedOff;
        }
    }
    let stopped = states
        .iter()
        .filter(|(_, it)| matches!(it, GatewayState::Stopped | GatewayState::SwitchedOff));
    let incarnations = stopped.map(|(node, _)| Some(nodes.get(node)?.gateway?.incarnation));
    let incarnations = incarnations.collect();
    Ok((states, incarnations))
}

/// The snapshots need the gateways' routers, so only a gateway that does not answer is stopped.
async fn suspend_gateways(
    environment: &impl Environment,
    duration: Duration,
) -> Result<GatewayStates> {
    let topology = environment.get_topology();
    let gateways = Vec::from_iter(topology.list_nodes(Role::Gateway));
    let build_request = |request_id| Message::SuspendClients { request_id, duration };
    let replies = environment.collect_replies(gateways.clone(), build_request).await;
    let mut states = GatewayStates::new();
    for gateway in gateways {
        let state = match replies.get(&gateway) {
            Some(Some(AdminReply::Suspended(suspension))) => GatewayState::Suspended(*suspension),
            _ if environment.is_local(gateway)? => {
                environment.stop_local_nodes(&topology, &[gateway]).await?;
                GatewayState::Stopped
            }
            Some(None) => GatewayState::Stopped,
            _ => GatewayState::Silent,
        };
        states.insert(gateway, state);
    }
    Ok(states)
}

/// Fails if a gateway may have served a client since it had its state in `expected`.
async fn check_suspensions(
    environment: &impl Environment,
    expected: &GatewayStates,
    duration: Duration,
) -> Result<()> {
    let mut states = suspend_gateways(environment, duration).await?;
    states.retain(|node, state| match expected.get(node) {
        Some(GatewayState::SwitchedOff) => state.has_answered(),
        expected => *state == GatewayState::Silent || expected != Some(state),
    });
    ensure!(
        states.is_empty(),
        "{} may have served clients after the final snapshot",
        join_names(states.keys())
    );
    Ok(())
}

/// Stops the supervisor and the nodes of `machine`, without a drain or a final snapshot.
pub async fn stop_machine(environment: &impl Environment, machine: MachineIndex) -> Result<()> {
    // Only the machine's own directory follows the nodes that are added to it.
    if !has_local_node(environment, machine) {
        _ = environment.with_timeout(REFRESH_TIMEOUT).refresh_topology().await;
    }
    let topology = environment.get_topology();
    // This fails for an unknown machine.
    list_machine_nodes(&topology, machine)?;
    let environment = &environment.with_timeout(SHUTDOWN_BLOCKED_TIMEOUT);
    let mut stop = MachineStop::new(environment, topology, Some(machine));
    stop.stop_nodes(|_| true).await?;
    environment.stop_local_machines(Some(machine)).await?;
    stop.finish().await
}

/// Returns the generation of `status`, unless a rollback is under way or began within `delay`.
fn find_running_generation(status: &ClusterStatus, delay: Duration) -> Option<Generation> {
    let newest = status.recent_snapshots.iter().find(|it| it.id == status.newest_complete_snapshot);
    let leader_time_ms = newest.map(|it| it.unix_time_ms + status.milliseconds_since_snapshot);
    let is_recent =
        status.rollbacks.last().zip(leader_time_ms).is_some_and(|(rollback, now_ms)| {
            Duration::from_millis(now_ms.abs_diff(rollback.unix_time_ms)) < delay
        });
    let placement = status.placement.as_ref()?;
    let is_loading = status.state == ClusterState::Recovering
        && status.newest_complete_snapshot < placement.first_epoch;
    (!is_recent && !is_loading).then_some(placement.generation)
}
