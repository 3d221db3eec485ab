//! Shuts a world down without losing an accepted action, and stops machines.

mod machine_stop;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use tokio::time::sleep;
use worldcut_protocol::ids::{Generation, Incarnation, NodeId, Role};
use worldcut_protocol::names::join_names;
use worldcut_protocol::protocol::admin::{ClusterState, ClusterStatus, SnapshotInfo};
use worldcut_protocol::settings::HEARTBEAT_PERIOD;
use worldcut_protocol::topology::MachineIndex;

pub(super) use self::machine_stop::MachineStop;
use super::Cluster;
use crate::admin::{AdminClient, GatewayState, require_placement};

/// How long `down` waits for a cluster that is blocked, or for a remote node to exit.
const SHUTDOWN_BLOCKED_TIMEOUT: Duration = Duration::from_secs(5);
/// How long `down --machine` waits for the leader's topology. There may be no leader.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(1);

type GatewayStates = BTreeMap<NodeId, GatewayState>;

impl Cluster {
    /// Saves every accepted action and stops all nodes, on every machine. Returns the final
    /// snapshot, or `None` if nothing was running.
    ///
    /// It stops the nodes anyway, and fails, if no final snapshot completes within `timeout` or that
    /// snapshot may lack an accepted action. It also fails if a node may still be running.
    pub async fn shut_down(
        &self,
        admin: &AdminClient,
        timeout: Duration,
    ) -> Result<Option<SnapshotInfo>> {
        if self.is_stopped()? {
            return self.stop_all().map(|()| None);
        }
        let admin = &admin.with_timeout(SHUTDOWN_BLOCKED_TIMEOUT);
        let saved = tokio::time::timeout(timeout, self.take_final_snapshot(admin, timeout)).await;
        let saved = saved.unwrap_or_else(|_| bail!("no snapshot completed in {timeout:?}"));

        let mut stop = MachineStop::new(self, admin, self.get_topology(), None);
        stop.stop_nodes(|node| node.role == Role::Manager).await?;
        // No client can connect without a leader, so this last check is conclusive.
        let saved = match saved {
            Ok((snapshot, states)) => {
                self.check_suspensions(admin, &states, timeout).await.map(|()| snapshot)
            }
            Err(error) => Err(error),
        };
        stop.stop_nodes(|node| node.role != Role::Manager).await?;
        self.stop_all()?;
        let loss = "actions that were not yet durable may be lost";
        match (saved, stop.finish().await) {
            (Ok(snapshot), Ok(())) => Ok(Some(snapshot)),
            (Ok(snapshot), Err(error)) => {
                Err(error.context(format!("snapshot {} has every accepted action", snapshot.id)))
            }
            (Err(error), Ok(())) => {
                Err(error.context(format!("the nodes were stopped, but {loss}")))
            }
            (Err(error), Err(stop_error)) => Err(anyhow!("{stop_error}; {loss}: {error:#}")),
        }
    }

    /// An action that has started is in any later snapshot, and finishes after the restart. So the
    /// snapshot only has to be cut after the last client has gone. Returns it, and the state that
    /// each gateway has had since before that cut.
    async fn take_final_snapshot(
        &self,
        admin: &AdminClient,
        timeout: Duration,
    ) -> Result<(SnapshotInfo, GatewayStates)> {
        let start = Instant::now();
        let status = admin.get_status().await?;
        let generation = find_running_generation(&status, start.elapsed());
        // Gateways may have been added from another machine's copy of the directory.
        let placement = require_placement(&status)?;
        self.save_topology(placement.topology.clone())?;
        // This one lets connected clients learn that their actions are durable.
        admin.create_snapshot(false, false, None).await?;
        sleep(HEARTBEAT_PERIOD).await;
        let mut before = self.observe_gateways(admin, timeout).await?;
        loop {
            admin.create_snapshot(false, false, None).await?;
            // Stores record a completion with their next write. `manager recover` relies on that record.
            let last = admin.create_snapshot(false, false, None).await?;
            // A gateway that has restarted or returned meanwhile may have accepted more actions.
            let after = self.observe_gateways(admin, timeout).await?;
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
        &self,
        admin: &AdminClient,
        duration: Duration,
    ) -> Result<(GatewayStates, Vec<Option<Incarnation>>)> {
        let states = self.suspend_gateways(admin, duration).await?;
        let nodes = admin.get_status().await?.nodes;
        let stopped = states.iter().filter(|(_, state)| **state == GatewayState::Stopped);
        let incarnations = stopped.map(|(node, _)| Some(nodes.get(node)?.gateway?.incarnation));
        let incarnations = incarnations.collect();
        Ok((states, incarnations))
    }

    /// The snapshots need the gateways' routers, so only a gateway that does not answer is stopped.
    async fn suspend_gateways(
        &self,
        admin: &AdminClient,
        duration: Duration,
    ) -> Result<GatewayStates> {
        let mut states = admin.suspend_clients(self.list_role(Role::Gateway), duration).await;
        for (gateway, state) in &mut states {
            if !matches!(state, GatewayState::Suspended(_)) && self.can_signal(*gateway)? {
                self.stop_nodes(&[*gateway])?;
                *state = GatewayState::Stopped;
            }
        }
        Ok(states)
    }

    /// Fails if a gateway may have served a client since it had its state in `expected`.
    async fn check_suspensions(
        &self,
        admin: &AdminClient,
        expected: &GatewayStates,
        duration: Duration,
    ) -> Result<()> {
        let mut states = self.suspend_gateways(admin, duration).await?;
        states.retain(|node, state| {
            *state == GatewayState::Silent || expected.get(node) != Some(state)
        });
        ensure!(
            states.is_empty(),
            "{} may have served clients after the final snapshot",
            join_names(states.keys())
        );
        Ok(())
    }

    /// Stops the supervisor and the nodes of `machine`, without a final snapshot.
    pub async fn stop_machine(&self, admin: &AdminClient, machine: MachineIndex) -> Result<()> {
        // Only the machine's own directory follows the nodes that are added to it.
        if !self.has_local_node(machine) {
            _ = self.refresh_topology(&admin.with_timeout(REFRESH_TIMEOUT)).await;
        }
        // This fails for an unknown machine.
        self.list_nodes(Some(machine))?;
        let admin = admin.with_timeout(SHUTDOWN_BLOCKED_TIMEOUT);
        let mut stop = MachineStop::new(self, &admin, self.get_topology(), Some(machine));
        stop.stop_nodes(|_| true).await?;
        self.stop_local_machines(Some(machine))?;
        stop.finish().await
    }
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
