//! The answer of `status`: the leader's status, corrected by this machine's lock files.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use utoipa::ToSchema;
use worldcut_manager::compute_max_query_delay;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::admin::{ClusterState, ClusterStatus, NodeStatus};
use worldcut_protocol::topology::Topology;

use super::node::get_incarnation_pid;
use super::{Cluster, HandlerSummary, SplitReport, TraceReport, ZoneLossReport, format_machine};
use crate::admin::AdminClient;
use crate::runtime::{CertificateRejection, format_build, wait_for_manager_addresses};

/// Longer than an election, so that a change of leader does not look like a lost quorum.
const LEADER_TIMEOUT: Duration = Duration::from_secs(2);

/// Whether the world runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// The world is being created or loaded.
    Starting,
    /// The world takes actions.
    Running,
    /// The world is returning to a complete snapshot.
    Recovering,
    /// The world cannot run until a node returns or an operator acts.
    Blocked,
}

/// The state of a cluster and of each node.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Status {
    /// Whether the world runs.
    pub state: State,
    /// Whether the world runs and no snapshot is overdue.
    pub saving: bool,
    /// Why a running world is not saving, as a fixed name such as `disks_full`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stall_cause: Option<&'static str>,
    /// Why it does not run or save, and what to do, if that is known.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// The world's random id, in hexadecimal; null until the world is created.
    pub world: Option<String>,
    /// 0 while no manager can answer.
    pub generation: u32,
    /// 0 while no manager can answer.
    pub newest_complete_snapshot: u64,
    /// The age of the newest complete snapshot; null while no manager can answer.
    pub milliseconds_since_snapshot: Option<u64>,
    /// Those that are up come first.
    pub gateways: Vec<String>,
    /// The URL of a manager's dashboard.
    pub dashboard: String,
    /// Conditions that need an operator.
    pub warnings: Vec<String>,
    /// Whether the cluster would survive the loss of an availability zone; null unless the world runs.
    pub zone_loss: Option<ZoneLossReport>,
    /// Every node of the topology.
    pub nodes: Vec<NodeReport>,
    /// The zones that are divided among several shards.
    pub split_zones: Vec<SplitReport>,
    /// What the recent snapshots waited for.
    pub trace: TraceReport,
    /// The handlers that may not run on some or all objects.
    pub quarantined_handlers: Vec<HandlerSummary>,
}

/// The state of one node.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct NodeReport {
    /// The node's name, such as `server-3`.
    pub name: String,
    /// `manager`, `server`, `store` or `gateway`.
    pub role: &'static str,
    /// The machine's name, such as `machine-3`.
    pub machine: String,
    /// Its process runs on this machine, or reports to the leader from another.
    pub up: bool,
    /// It has just reported to the leader, so it is not paused or cut off. Null without a leader.
    pub responsive: Option<bool>,
    /// Known only on the node's own machine.
    pub pid: Option<u32>,
    /// A hash of the node's executable, while it reports to the leader.
    pub build: Option<String>,
    /// The directory in which it keeps its data.
    #[schema(value_type = String)]
    pub data_directory: PathBuf,
    /// The fields of its role.
    #[serde(flatten)]
    pub details: NodeDetails,
}

/// The fields of one role. Measurements are 0 while the node is down.
#[derive(Clone, Debug, Serialize, ToSchema)]
#[serde(untagged)]
pub enum NodeDetails {
    /// The fields of a manager.
    Manager {
        /// Whether it is the Raft leader.
        leader: bool,
        /// Whether it votes in Raft.
        voter: bool,
        /// Its dashboard and admin API.
        url: String,
    },
    /// The fields of a server.
    Server {
        /// The number of objects in its shards.
        object_count: u64,
        /// The number of those whose cold rows are not in memory.
        nonresident_object_count: u64,
        /// The size of the rows that it has in memory.
        resident_bytes: u64,
        /// The number of shards that it runs.
        shard_count: usize,
        /// The share of time for which its tick thread works, from 0 to 1.
        busy_fraction: f32,
        /// The shard that takes most of that time.
        busiest_shard: Option<u16>,
        /// The longest time between two ticks since the process started.
        max_tick_gap_ms: f32,
        /// Whether an operator has drained it.
        drained: bool,
    },
    /// The fields of a store.
    Store {
        /// The size of its archive.
        disk_bytes: u64,
        /// Why it cannot write, if it cannot.
        disk_error: Option<String>,
    },
    /// The fields of a gateway.
    Gateway {
        /// The URL to which clients connect.
        url: String,
        /// The number of connected clients.
        connection_count: u32,
    },
}

/// Combines the leader's status with what this host knows of its processes.
#[derive(Clone, Copy)]
pub struct StatusReader<'a> {
    pub(super) cluster: &'a Cluster,
}

impl StatusReader<'_> {
    /// Answers within a few seconds, whichever nodes are down.
    pub async fn get_status(&self, admin: &AdminClient) -> Result<Status> {
        // When every host of a large cluster ends its `up` at once, the leader's queue is full.
        let timeout =
            LEADER_TIMEOUT + compute_max_query_delay(self.cluster.get_topology().nodes.len());
        let answer = match self.cluster.is_stopped()? {
            true => Err(anyhow::anyhow!("no node is running; start them with `up`")),
            false => {
                wait_for_manager_addresses(&self.cluster.get_topology()).await;
                let answer = admin.with_timeout(timeout).get_status().await;
                // The cluster's state is unknown if it refuses this directory.
                if answer.is_err() {
                    self.cluster.get_certificates().check_certificate_expiry()?;
                }
                match answer {
                    Err(error) if error.is::<CertificateRejection>() => {
                        return Err(error.context(
                            "the cluster's state is unknown; after a rotation or a revocation, \
                             this directory needs new credentials from `credentials issue`",
                        ));
                    }
                    answer => answer,
                }
            }
        };
        self.build_status(answer.as_ref())
    }

    pub(crate) fn build_status(
        &self,
        answer: Result<&ClusterStatus, &anyhow::Error>,
    ) -> Result<Status> {
        let status = answer.ok();
        let placement = status.and_then(|status| status.placement.as_ref());
        let topology =
            placement.map_or(self.cluster.get_topology(), |placement| placement.topology.clone());
        let nodes =
            topology.nodes.keys().map(|node| self.build_node_report(*node, &topology, status));
        let nodes = nodes.collect::<Result<Vec<_>>>()?;
        let reports = || topology.nodes.keys().zip(&nodes);

        let has_lost_member = placement.is_some_and(|placement| {
            reports().any(|(node, report)| !report.up && placement.members.contains_key(node))
        });
        let stall = status.and_then(|it| it.save_stall.as_ref()).filter(|_| !has_lost_member);
        let (state, reason) = match answer.map(|status| &status.state) {
            Ok(ClusterState::Starting) => (State::Starting, None),
            Ok(ClusterState::Running) if !has_lost_member => {
                (State::Running, stall.map(ToString::to_string))
            }
            Ok(ClusterState::Running | ClusterState::Recovering) => (State::Recovering, None),
            Ok(ClusterState::Blocked { reason, .. }) => (State::Blocked, Some(reason.clone())),
            Err(error) => (State::Blocked, Some(format!("{error:#}"))),
        };
        let list_nodes = |role| {
            let mut listed: Vec<_> = reports().filter(|(node, _)| node.role == role).collect();
            listed.sort_by_key(|(_, report)| (!report.up, report.responsive == Some(false)));
            listed.into_iter().map(|(node, _)| *node)
        };
        let dashboard =
            list_nodes(Role::Manager).next().map(|node| self.format_manager_url(&topology, node));
        let gateways =
            list_nodes(Role::Gateway).map(|node| self.cluster.format_gateway_url(&topology, node));
        Ok(Status {
            state,
            saving: state == State::Running && stall.is_none(),
            stall_cause: stall.map(|stall| stall.cause.get_name()),
            reason: reason
                .map(|reason| self.cluster.get_identity().append_foreign_peers(&reason, status)),
            world: self.cluster.get_identity().get_world_id().map(|world| world.to_string()),
            generation: placement.map_or(0, |placement| placement.generation),
            newest_complete_snapshot: status.map_or(0, |status| status.newest_complete_snapshot),
            milliseconds_since_snapshot: status.map(|status| status.milliseconds_since_snapshot),
            gateways: gateways.collect(),
            dashboard: dashboard.unwrap_or_default(),
            warnings: status.map(|status| status.warnings.clone()).unwrap_or_default(),
            zone_loss: status.and_then(|status| status.zone_loss.clone()).map(Into::into),
            nodes,
            quarantined_handlers: status
                .into_iter()
                .flat_map(HandlerSummary::list_from_status)
                .filter(HandlerSummary::is_quarantined)
                .collect(),
            trace: status.map(|status| TraceReport::from(&status.trace)).unwrap_or_default(),
            split_zones: status.map(SplitReport::list_from_status).unwrap_or_default(),
        })
    }

    fn format_manager_url(&self, topology: &Topology, manager: NodeId) -> String {
        let has_tls = self.cluster.get_config().get_settings().manager.tls_certificate.is_some();
        topology.format_public_url(manager, if has_tls { "https" } else { "http" })
    }

    fn build_node_report(
        &self,
        node: NodeId,
        topology: &Topology,
        status: Option<&ClusterStatus>,
    ) -> Result<NodeReport> {
        let reported = status.and_then(|status| status.nodes.get(&node));
        let pid = self.cluster.get_pid(node)?;
        let up = pid.is_some()
            || !self.cluster.is_local(node) && reported.is_some_and(|node| node.is_up);
        let NodeStatus { server, store, gateway, .. } =
            reported.filter(|_| up).cloned().unwrap_or_default();
        let details = match node.role {
            Role::Manager => NodeDetails::Manager {
                leader: up && status.is_some_and(|status| status.leader == node),
                voter: status.is_some_and(|status| status.voters.contains(&node)),
                url: self.format_manager_url(topology, node),
            },
            Role::Store => {
                let store = store.unwrap_or_default();
                NodeDetails::Store { disk_bytes: store.disk_bytes, disk_error: store.disk_error }
            }
            Role::Gateway => NodeDetails::Gateway {
                url: self.cluster.format_gateway_url(topology, node),
                connection_count: gateway.unwrap_or_default().connection_count,
            },
            Role::Server | Role::Tool => {
                // Until a restarted server has joined, the leader has its predecessor's load.
                let member =
                    status.and_then(|status| status.placement.as_ref()?.members.get(&node));
                let member_pid = member.map(|member| get_incarnation_pid(member.incarnation));
                let load =
                    server.filter(|_| pid.is_none() || pid == member_pid).unwrap_or_default();
                let busiest =
                    load.shards.iter().max_by(|a, b| a.busy_fraction.total_cmp(&b.busy_fraction));
                NodeDetails::Server {
                    object_count: load
                        .shards
                        .iter()
                        .map(|shard| u64::from(shard.object_count))
                        .sum(),
                    nonresident_object_count: load.residency.nonresident_count,
                    resident_bytes: load.shards.iter().map(|shard| shard.live_bytes).sum(),
                    shard_count: load.shards.len(),
                    busy_fraction: load.busy_fraction,
                    busiest_shard: busiest.map(|shard| shard.shard.0),
                    max_tick_gap_ms: load.max_tick_gap_ms,
                    drained: reported.is_some_and(|node| node.is_drained),
                }
            }
        };
        Ok(NodeReport {
            name: node.to_string(),
            role: node.role.get_name(),
            machine: format_machine(topology.nodes[&node].machine),
            up,
            responsive: status.map(|_| up && reported.is_some_and(NodeStatus::is_responsive)),
            pid,
            build: reported
                .filter(|node| up && node.is_up)
                .and_then(|node| node.build)
                .map(format_build),
            data_directory: self.cluster.get_data_directory(node),
            details,
        })
    }
}
