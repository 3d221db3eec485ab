//! The `transport.mode` and `transport.relay_count` with which this directory's nodes start.
//!
//! Nodes that select different routers cannot exchange messages, so an edit of those settings takes
//! effect only when the whole cluster starts.

use std::time::Duration;

use anyhow::Result;
use rand::seq::SliceRandom;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::admin::{AdminReply, ClusterStatus};
use worldcut_protocol::settings::Settings;

use super::{Cluster, read_file, remove_if_present, write_durably};
use crate::runtime::block_on;
use crate::runtime::routing_majority::Routing;

const ROUTING_FILE: &str = "run/routing.json";
/// How long a first start, or one with edited settings, waits for a host that does not answer.
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
/// The most hosts that such a start asks, since all hosts of a large cluster may start at once.
const SAMPLE_SIZE: usize = 16;

/// The routing with which a directory's nodes start.
#[derive(Clone, Copy)]
pub(super) struct RoutingRecord<'a> {
    pub(super) cluster: &'a Cluster,
}

impl RoutingRecord<'_> {
    /// Returns the configured settings, with the routing of the running cluster.
    pub(super) fn build_node_settings(&self) -> Settings {
        let mut settings = self.cluster.config.get_settings().clone();
        if let Some(routing @ (mode, relay_count)) = self.read_routing()
            && routing != self.get_configured_routing()
        {
            tracing::warn!(
                "keeping transport.mode = {mode:?} and transport.relay_count = {relay_count} until \
                 `down` and `up`"
            );
            (settings.transport.mode, settings.transport.relay_count) = routing;
        }
        settings
    }

    /// Records the configured routing for the nodes that start from now on, unless nodes run with another.
    pub(super) fn record_routing(&self, starting_nodes: &[NodeId]) -> Result<()> {
        let (configured, recorded) = (self.get_configured_routing(), self.read_routing());
        let is_running = |node| self.cluster.directory.get_lock(node).is_held().unwrap_or(true);
        if recorded == Some(configured)
            || recorded.is_some() && self.cluster.list_nodes(None)?.into_iter().any(is_running)
        {
            return Ok(());
        }
        let mut stores = self.cluster.list_role(Role::Store);
        stores.retain(|store| !self.cluster.is_local(*store) && !starting_nodes.contains(store));
        self.write_routing(self.query_routing(stores, recorded.is_none()).unwrap_or(configured))
    }

    /// Records the configured routing although local nodes run, if the other hosts use it.
    pub(super) fn correct_routing(&self, status: &ClusterStatus) -> Result<()> {
        let routing = self.get_configured_routing();
        if self.read_routing() != Some(routing) && self.find_remote_routing(status) == Some(routing)
        {
            self.write_routing(routing)?;
        }
        Ok(())
    }

    fn write_routing(&self, routing: Routing) -> Result<()> {
        // On a full disk, no record is better than an obsolete one.
        let path = self.cluster.directory.join(ROUTING_FILE);
        remove_if_present(&path)?;
        write_durably(&path, &serde_json::to_string(&routing)?)
    }

    /// Returns the most common routing of a sample of the running `stores`.
    ///
    /// A store that has never followed a leader counts only if `is_first_start`. Otherwise it may be on
    /// a host that has missed the edit, and has started first after `down`.
    fn query_routing(&self, mut stores: Vec<NodeId>, is_first_start: bool) -> Option<Routing> {
        if stores.is_empty() {
            return None;
        }
        stores.shuffle(&mut rand::rng());
        stores.truncate(SAMPLE_SIZE);
        let probe_stores = async || {
            anyhow::Ok(
                self.cluster
                    .connect_admin()
                    .await?
                    .with_timeout(QUERY_TIMEOUT)
                    .probe_nodes(stores)
                    .await,
            )
        };
        // The caller may be in a runtime.
        let replies = std::thread::scope(|scope| scope.spawn(|| block_on(probe_stores())).join());
        let routings = replies.ok()?.ok()?.into_values().filter_map(|reply| match reply? {
            AdminReply::Routing { routing, has_followed_leader, .. } => {
                (has_followed_leader || is_first_start).then_some(routing)
            }
            _ => None,
        });
        self.find_most_common(routings.collect())
    }

    /// Returns the most common routing of other hosts' nodes.
    fn find_remote_routing(&self, status: &ClusterStatus) -> Option<Routing> {
        let remote =
            status.nodes.iter().filter(|(id, node)| node.is_up && !self.cluster.is_local(**id));
        self.find_most_common(remote.filter_map(|(_, node)| node.routing).collect())
    }

    /// The configured routing wins a tie.
    fn find_most_common(&self, routings: Vec<Routing>) -> Option<Routing> {
        routings.iter().copied().max_by_key(|routing| {
            let node_count = routings.iter().filter(|it| *it == routing).count();
            (node_count, *routing == self.get_configured_routing())
        })
    }

    fn get_configured_routing(&self) -> Routing {
        let transport = &self.cluster.config.get_settings().transport;
        (transport.mode, transport.relay_count)
    }

    fn read_routing(&self) -> Option<Routing> {
        serde_json::from_str(&read_file(&self.cluster.directory.join(ROUTING_FILE)).ok()?).ok()
    }
}
