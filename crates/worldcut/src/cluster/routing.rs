//! The `transport.mode` and `transport.relay_count` with which this directory's nodes start.
//!
//! Nodes that select different routers cannot exchange messages, so an edit of those settings takes
//! effect only when the whole cluster starts.

use std::time::Duration;

use anyhow::Result;
use worldcut_core::protocol::admin::ClusterStatus;
use worldcut_core::settings::{Settings, TransportMode};

use super::{Cluster, read_file, remove_if_present, write_durably};
use crate::runtime::block_on;

const ROUTING_FILE: &str = "run/routing.json";
/// How long a start with edited settings waits for a leader, which a stopped cluster lacks.
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

type Routing = (TransportMode, u32);

impl Cluster {
    /// Returns the configured settings, with the routing of the running cluster.
    pub(super) fn build_node_settings(&self) -> Settings {
        let mut settings = self.config.get_settings().clone();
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
    pub(super) fn record_routing(&self) -> Result<()> {
        let mut routing = self.get_configured_routing();
        if let Some(recorded) = self.read_routing() {
            let is_running = |node| self.directory.get_lock(node).is_held().unwrap_or(true);
            if recorded == routing || self.list_nodes(None)?.into_iter().any(is_running) {
                return Ok(());
            }
            routing = self.query_routing().unwrap_or(routing);
        }
        self.write_routing(routing)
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
        let path = self.directory.join(ROUTING_FILE);
        remove_if_present(&path)?;
        write_durably(&path, &serde_json::to_string(&routing)?)
    }

    /// Returns the routing that nodes on other hosts report to a leader, if there is one.
    fn query_routing(&self) -> Option<Routing> {
        if self.is_stopped().ok()? {
            return None;
        }
        let get_status =
            async || self.connect_admin().await?.with_timeout(STATUS_TIMEOUT).get_status().await;
        // The caller may be in a runtime.
        let status = std::thread::scope(|scope| scope.spawn(|| block_on(get_status())).join());
        self.find_remote_routing(&status.ok()?.ok()?)
    }

    /// Returns the most common routing of other hosts' nodes. The configured one wins a tie.
    fn find_remote_routing(&self, status: &ClusterStatus) -> Option<Routing> {
        // A local node that has just stopped still counts as up.
        let remote = status.nodes.iter().filter(|(id, node)| node.is_up && !self.is_local(**id));
        let routings = Vec::from_iter(remote.filter_map(|(_, node)| node.routing));
        routings.iter().copied().max_by_key(|routing| {
            let node_count = routings.iter().filter(|it| *it == routing).count();
            (node_count, *routing == self.get_configured_routing())
        })
    }

    fn get_configured_routing(&self) -> Routing {
        let transport = &self.config.get_settings().transport;
        (transport.mode, transport.relay_count)
    }

    fn read_routing(&self) -> Option<Routing> {
        serde_json::from_str(&read_file(&self.directory.join(ROUTING_FILE)).ok()?).ok()
    }
}
