//! Ends the process of a server that a patch has replaced, or of a standby that it no longer needs.

use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use worldcut_protocol::node::NodeConfig;
use worldcut_protocol::protocol::admin::ClusterState;
use worldcut_protocol::topology::Topology;

use super::NodeProcess;
use crate::cluster::TOPOLOGY_FILE;
use crate::runtime::block_on;

const CHECK_PERIOD: Duration = Duration::from_secs(2);

impl NodeProcess {
    /// Has the supervisor end this server's process, and not restart it.
    pub(super) fn retire_server(self) {
        let server = self.config.id;
        tracing::info!(node = %server, "exiting, because no patch needs this standby any more");
        std::thread::spawn(move || {
            self.cluster.stop_nodes(&[server]).unwrap_or_else(|error| tracing::warn!("{error:#}"));
            std::process::exit(0);
        });
    }

    /// Starts a thread that retires this server if it has missed its retirement, as when it was cut
    /// off. The leader sends nothing to a server that has left the topology, so the thread watches the
    /// directory's copy of that.
    pub(super) fn spawn_retirement_watcher(&self) -> Result<()> {
        let process = self.clone();
        std::thread::Builder::new().name("retirement".into()).spawn(move || {
            let mut file_version = None;
            loop {
                std::thread::sleep(CHECK_PERIOD);
                if process.reload_changed_topology(&mut file_version).is_ok()
                    && process.is_retired_in(&process.cluster.get_topology())
                    && block_on(process.confirm_retirement()).unwrap_or(false)
                {
                    if process.cluster.get_topology().nodes.contains_key(&process.config.id) {
                        tracing::info!("exiting, because a patch has given this name another port");
                        std::process::exit(0);
                    }
                    return process.retire_server();
                }
            }
        })?;
        Ok(())
    }

    /// Reads the topology unless its file still has the inode and modification time in `file_version`.
    /// With 1,000 servers, parsing it at each check took a twentieth of their CPU time.
    fn reload_changed_topology(&self, file_version: &mut Option<(u64, SystemTime)>) -> Result<()> {
        let metadata = self.cluster.directory.join(TOPOLOGY_FILE).metadata()?;
        let new_version = Some((metadata.ino(), metadata.modified()?));
        if new_version != *file_version {
            self.cluster.reload_topology()?;
            *file_version = new_version;
        }
        Ok(())
    }

    /// A later patch may have used the name again. `machine remove` stops its machine's nodes itself.
    fn is_retired_in(&self, topology: &Topology) -> bool {
        let NodeConfig { id, topology: initial, .. } = &self.config;
        topology.nodes.get(id) != initial.nodes.get(id)
            && topology.machines.contains_key(&initial.nodes[id].machine)
    }

    /// The directory's topology may be an outdated one, and so may that of a blocked cluster.
    async fn confirm_retirement(&self) -> Result<bool> {
        let summary = self.cluster.connect_admin().await?.get_summary().await?;
        let placement = summary.placement.filter(|_| summary.state == ClusterState::Running);
        Ok(placement.is_some_and(|placement| self.is_retired_in(&placement.topology)))
    }
}
