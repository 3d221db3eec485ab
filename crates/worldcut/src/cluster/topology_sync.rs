//! Keeps `topology.json` equal to the managers' topology on every machine, so that commands and
//! restarted nodes find the managers, and supervisors start the nodes that were added elsewhere.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::topology::Topology;

use super::topology_file::{StoredTopology, decode_topology, encode_topology};
use super::{Cluster, TOPOLOGY_FILE, check_host, read_file, write_durably};
use crate::admin::{AdminClient, unwrap_placement};

impl Cluster {
    /// Records the `topology` that the leader has just reported.
    pub(crate) fn save_topology(&self, topology: Arc<Topology>) -> Result<()> {
        self.edit_topology(|stored| Ok(merge_topology(&stored, &topology)))
    }

    pub(super) fn reload_topology(&self) -> Result<()> {
        *self.topology.lock().unwrap() = Arc::new(load_topology(&self.directory)?.topology);
        Ok(())
    }

    /// Gives the machines of a stopped cluster `hosts`, in the order of their names. The managers
    /// commit them when they next start.
    pub fn set_hosts(&self, hosts: &[String]) -> Result<()> {
        hosts.iter().try_for_each(|host| check_host(host))?;
        for node in self.list_nodes(None)? {
            ensure!(
                !self.directory.get_lock(node).is_held()?,
                "{node} is running; run `down` first"
            );
        }
        self.edit_topology(|StoredTopology { mut topology, .. }| {
            let (host_count, machine_count) = (hosts.len(), topology.machines.len());
            ensure!(
                host_count == machine_count,
                "--hosts has {host_count} hosts, but the cluster has {machine_count} machines"
            );
            for (machine, host) in topology.machines.values_mut().zip(hosts) {
                machine.host.clone_from(host);
            }
            check_distinct_ports(&topology)?;
            Ok(StoredTopology { topology, has_new_hosts: true })
        })
    }

    /// Replaces the file by the result of `edit`, while no other process can.
    pub(super) fn edit_topology(
        &self,
        edit: impl FnOnce(StoredTopology) -> Result<StoredTopology>,
    ) -> Result<()> {
        let lock = File::open(&*self.directory)?;
        lock.lock()?;
        let old = load_topology(&self.directory)?;
        let new = edit(old.clone())?;
        if new != old {
            write_topology(&self.directory, &new)?;
        }
        *self.topology.lock().unwrap() = Arc::new(new.topology);
        Ok(())
    }

    /// Copies the managers' topology, which supersedes this directory's, into the directory.
    pub async fn refresh_topology(&self, admin: &AdminClient) -> Result<Arc<Placement>> {
        let summary = admin.get_summary().await?;
        let placement = unwrap_placement(summary.placement.as_ref(), &summary.state)?;
        self.save_topology(placement.topology.clone())?;
        Ok(placement)
    }
}

/// Returns the `committed` topology, with the new hosts of `stored` until it has them itself.
pub(super) fn merge_topology(stored: &StoredTopology, committed: &Topology) -> StoredTopology {
    match committed.with_hosts(&stored.topology.list_hosts()).filter(|_| stored.has_new_hosts) {
        Some(topology) => StoredTopology { topology, has_new_hosts: true },
        None => StoredTopology { topology: committed.clone(), has_new_hosts: false },
    }
}

fn check_distinct_ports(topology: &Topology) -> Result<()> {
    let mut listeners = BTreeMap::new();
    for (node, address) in &topology.nodes {
        let host = &topology.machines[&address.machine].host;
        for port in address.public_port.into_iter().chain([address.port]) {
            if let Some(other) = listeners.insert((host, port), node) {
                bail!("{other} and {node} would both listen on port {port} of {host}");
            }
        }
    }
    Ok(())
}

pub(super) fn load_topology(directory: &Path) -> Result<StoredTopology> {
    let path = directory.join(TOPOLOGY_FILE);
    decode_topology(&read_file(&path)?).with_context(|| format!("invalid {}", path.display()))
}

pub(super) fn write_topology(directory: &Path, stored: &StoredTopology) -> Result<()> {
    write_durably(&directory.join(TOPOLOGY_FILE), &encode_topology(stored)?)
}
