//! Waits for a world to take actions.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tokio::time::sleep;
use worldcut_manager::compute_max_query_delay;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::names::join_names;
use worldcut_protocol::protocol::admin::{BlockedCause, ClusterState, ClusterStatus};
use worldcut_protocol::topology::{MachineIndex, Topology};

use super::Cluster;
use crate::admin::AdminClient;

const MIN_POLL_PERIOD: Duration = Duration::from_millis(50);
/// Every host may be waiting in `up`, and a status has about 130 bytes for each node. This period,
/// for each pair of a host and a node, keeps the leader's replies below about 5 MB/s in all.
const POLL_PERIOD_PER_HOST_AND_NODE: Duration = Duration::from_micros(25);
/// Other commands, such as load generators, run on one of this many hosts at most.
const HOSTS_PER_TOOL: u32 = 16;
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// A cluster looks blocked while its nodes are still starting, so only a lasting block counts.
const BLOCKED_TIMEOUT: Duration = Duration::from_secs(15);
const BLOCKED_TIMEOUT_PER_NODE: Duration = Duration::from_millis(50);
/// A recovery counts as blocked during about ten consecutive syncs of the leader's disk.
const RECOVERY_TIMEOUT: Duration = Duration::from_mins(1);
/// How long a running world waits for the nodes that it can do without.
const OPTIONAL_NODE_TIMEOUT: Duration = Duration::from_secs(10);

/// The outcome of waiting for a cluster to start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Readiness {
    /// With the managers' topology.
    Running(Arc<Topology>),
    /// The world cannot run until a node returns or an operator acts.
    Blocked {
        cause: BlockedCause,
        /// What the cluster waits for.
        reason: String,
    },
}

/// Waits for a world, or for this host's nodes, to be in service.
#[derive(Clone, Copy)]
pub struct Startup<'a> {
    pub(super) cluster: &'a Cluster,
}

impl Startup<'_> {
    /// Returns once the world takes actions. Fails if it stays blocked, or a node cannot start.
    pub async fn wait_until_running(&self, admin: &AdminClient) -> Result<()> {
        match self
            .wait_for_readiness(
                admin,
                MIN_POLL_PERIOD.max(self.compute_poll_period() / HOSTS_PER_TOOL),
                |_| false,
            )
            .await?
        {
            Readiness::Running(_) => Ok(()),
            Readiness::Blocked { reason, .. } => bail!("the cluster is blocked: {reason}"),
        }
    }

    /// Waits until the world takes actions or has been blocked for a while. `restart_nodes` gets each
    /// status, and returns whether it has restarted a node. The wait then starts again.
    pub(crate) async fn wait_for_readiness(
        &self,
        admin: &AdminClient,
        poll_period: Duration,
        mut restart_nodes: impl FnMut(&ClusterStatus) -> bool,
    ) -> Result<Readiness> {
        let node_count = self.cluster.get_topology().nodes.len() as u32;
        let blocked_timeout = BLOCKED_TIMEOUT + BLOCKED_TIMEOUT_PER_NODE * node_count;
        // A request that is abandoned in the leader's queue has still used its turn.
        let status_timeout = STATUS_TIMEOUT + compute_max_query_delay(node_count as usize);
        // Hosts that were started together must not poll in step.
        sleep(draw_delay(poll_period - MIN_POLL_PERIOD)).await;
        let (mut unblocked_at, mut running_since) = (Instant::now(), None);
        loop {
            self.cluster.supervisors.check_started_nodes()?;
            let status = admin.with_timeout(status_timeout).get_status().await;
            if status.as_ref().is_ok_and(&mut restart_nodes) {
                (unblocked_at, running_since) = (Instant::now(), None);
            }
            let blocking_reason = match &status {
                Ok(status) => self.follow_start(status, admin)?,
                Err(error) => Some(format!("{error:#}")),
            };
            let cause = match status.as_ref().map(|status| &status.state) {
                Ok(ClusterState::Blocked { cause, .. }) => *cause,
                _ => BlockedCause::Other,
            };
            match blocking_reason {
                Some(_)
                    if cause == BlockedCause::Reconstruction
                        && unblocked_at.elapsed() < RECOVERY_TIMEOUT => {}
                Some(reason)
                    if unblocked_at.elapsed() > blocked_timeout
                        || cause == BlockedCause::IncompatibleBuild =>
                {
                    let reason = self
                        .cluster
                        .get_identity()
                        .append_foreign_peers(&reason, status.as_ref().ok());
                    return Ok(Readiness::Blocked { cause, reason });
                }
                Some(_) => {}
                None => unblocked_at = Instant::now(),
            }
            if let Ok(status) = status.as_ref()
                && status.state == ClusterState::Running
                && let Some(placement) = &status.placement
            {
                let running_for = running_since.get_or_insert_with(Instant::now).elapsed();
                if running_for > OPTIONAL_NODE_TIMEOUT || self.has_every_node_joined(status)? {
                    self.cluster.supervisors.check_started_nodes()?;
                    return Ok(Readiness::Running(placement.topology.clone()));
                }
            }
            sleep(poll_period.mul_f64(rand::random_range(0.5..1.5))).await;
        }
    }

    /// Returns whether a machine other than `machine` seems not to have been started. It asks the
    /// stores, which answer with or without a leader.
    pub(crate) async fn is_other_machine_down(
        &self,
        admin: &AdminClient,
        machine: MachineIndex,
    ) -> bool {
        let (topology, mut stores) =
            (self.cluster.get_topology(), self.cluster.list_role(Role::Store));
        stores.retain(|store| topology.get_machine(*store) != Some(machine));
        admin.with_timeout(PROBE_TIMEOUT).list_answering(stores.clone()).await != stores
    }

    /// Waits until the leader knows the current process of the local `node`, and not just its
    /// predecessor. Fails if that process exits with an error.
    pub(crate) async fn wait_until_joined(&self, admin: &AdminClient, node: NodeId) -> Result<()> {
        loop {
            self.cluster.supervisors.check_started_nodes()?;
            let status = admin.get_status().await?;
            if self.cluster.get_pid(node)?.is_some_and(|pid| has_process_joined(&status, node, pid))
            {
                return Ok(());
            }
            sleep(MIN_POLL_PERIOD).await;
        }
    }

    /// Returns how often every host may ask the leader for its status.
    pub(crate) fn compute_poll_period(&self) -> Duration {
        let topology = self.cluster.get_topology();
        let pair_count = (topology.count_hosts() * topology.nodes.len()) as u32;
        MIN_POLL_PERIOD.max(POLL_PERIOD_PER_HOST_AND_NODE * pair_count)
    }

    /// Records what `status` says about the world, and returns the reason if it cannot start.
    fn follow_start(&self, status: &ClusterStatus, admin: &AdminClient) -> Result<Option<String>> {
        if status.newest_complete_snapshot > 0 {
            self.cluster.get_identity().mark_world_created()?;
        }
        admin.progress.set_length(self.cluster.get_topology().map.get_shard_count() as u64);
        admin.progress.set_position(count_reported_shards(status) as u64);
        Ok(match (&status.state, &status.placement) {
            (ClusterState::Blocked { reason, .. }, _) => Some(reason.clone()),
            (_, None) => {
                let down = status.nodes.iter().filter(|(_, node)| !node.is_up).map(|(id, _)| *id);
                Some(format!("the world is not created yet; down: {}", join_names(down)))
            }
            (_, Some(_)) => None,
        })
    }

    /// Returns whether the leader knows each process that runs here, and not just its predecessor.
    pub(super) fn has_every_node_joined(&self, status: &ClusterStatus) -> Result<bool> {
        let Some(placement) = &status.placement else { return Ok(false) };
        // Otherwise the next `status` would show a world without objects.
        if count_reported_shards(status) < placement.shards.len() {
            return Ok(false);
        }
        let is_foreign = |node: NodeId| status.foreign_peers.iter().any(|peer| peer.node == node);
        for node in status.nodes.keys().filter(|node| !is_foreign(**node)) {
            let Some(pid) = self.cluster.get_pid(*node)? else { continue };
            if node.role != Role::Manager && !has_process_joined(status, *node, pid) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Returns whether `status` is about process `pid` of `node`. It does not name a manager's process.
fn has_process_joined(status: &ClusterStatus, node: NodeId, pid: u32) -> bool {
    let Some(reported) = status.nodes.get(&node).filter(|it| it.is_up) else { return false };
    let incarnation = match node.role {
        // A standby is no member, and the world does not wait for it.
        Role::Server if reported.standby.is_some() => return true,
        Role::Server => {
            status.placement.as_ref().and_then(|it| it.members.get(&node)).map(|it| it.incarnation)
        }
        Role::Store => reported.store.as_ref().map(|store| store.incarnation),
        Role::Gateway => reported.gateway.map(|gateway| gateway.incarnation),
        Role::Manager | Role::Tool => return true,
    };
    incarnation.map(super::node::get_incarnation_pid) == Some(pid)
}

pub(super) fn draw_delay(limit: Duration) -> Duration {
    limit.mul_f64(rand::random())
}

fn count_reported_shards(status: &ClusterStatus) -> usize {
    let loads = status.nodes.values().filter_map(|node| node.server.as_ref());
    loads.map(|load| load.shards.len()).sum()
}
