//! Connects a server's watchdog to the managers. See [`worldcut_protocol::quarantine`].

use std::net::ToSocketAddrs;
use std::sync::Arc;

use anyhow::{Context, Result};
use worldcut_core::server::Server;
use worldcut_protocol::ids::Role;
use worldcut_protocol::node::NodeConfig;
use worldcut_protocol::quarantine::HandlerReport;
use worldcut_protocol::topology::Topology;

use super::NodeProcess;
use crate::admin::AdminClient;
use crate::cluster::supervisor::share_tracker;
use crate::runtime::{block_on, start_watchdog};

/// The only file of a server.
const FATAL_HANDLER_FILE: &str = "fatal-handler";

impl NodeProcess {
    /// Call this on the tick thread. Reports use a tool's transport, since its own is stuck.
    pub(super) fn watch_handlers(&self, server: &mut Server) -> Result<()> {
        // Below the failure timeout, so that the report of a hang precedes the rollback.
        let timeout = self.config.settings.failure.get_timeout() * 3 / 4;
        let NodeConfig { id, incarnation, .. } = self.config;
        let (tracker, credentials) =
            (server.get_handler_tracker(), self.cluster.credentials.clone());
        share_tracker(&tracker)
            .unwrap_or_else(|error| tracing::warn!("cannot share the tracker: {error}"));
        let send_report = move |handler, fault| {
            let topology = tracker.get_topology().context("the server has no placement")?;
            block_on(async {
                let admin = AdminClient::new(resolve_manager_hosts(&topology), &credentials);
                let report = HandlerReport { server: id, incarnation, handler, fault };
                admin.with_timeout(timeout).report_handler(report).await
            })
        };
        let path = self.cluster.get_data_directory(id).join(FATAL_HANDLER_FILE);
        if let Some(handler) =
            start_watchdog(server.get_handler_tracker(), &path, timeout, send_report)?
        {
            server.report_fatal_handler(handler);
        }
        Ok(())
    }
}

/// Tokio resolves names on a new thread, and none can start after a stack overflow: the standard
/// library's signal handler holds a lock that each new thread takes.
fn resolve_manager_hosts(topology: &Topology) -> Arc<Topology> {
    let mut resolved = topology.clone();
    for manager in topology.list_nodes(Role::Manager) {
        if let Some(machine) = resolved.machines.get_mut(&topology.nodes[&manager].machine)
            && let Ok(mut addresses) = (machine.host.as_str(), 0).to_socket_addrs()
            && let Some(address) = addresses.next()
        {
            machine.host = address.ip().to_string();
        }
    }
    Arc::new(resolved)
}
