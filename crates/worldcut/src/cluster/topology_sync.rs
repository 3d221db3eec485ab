//! Keeps `topology.json` equal to the managers' topology on every machine, so that commands and
//! restarted nodes find the managers, and supervisors start the nodes that were added elsewhere.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::sync::watch;
use tokio::task::{spawn_blocking, spawn_local};
use worldcut_core::ids::{NodeId, Role};
use worldcut_core::node::NodeConfig;
use worldcut_core::store::Store;
use worldcut_core::topology::Topology;

use super::supervisor::CHECK_PERIOD;
use super::topology_file::{StoredTopology, decode_topology, encode_topology};
use super::{Cluster, TOPOLOGY_FILE, check_host, read_file, write_durably};
use crate::admin::AdminClient;
use crate::runtime::{Credentials, Driver, FaultHooks, block_on};

const RETRY_DELAY: Duration = Duration::from_secs(5);

impl Cluster {
    /// Records the `topology` that the leader has just reported.
    pub(super) fn save_topology(&self, topology: Arc<Topology>) -> Result<()> {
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
            ensure!(!self.get_lock(node).is_held()?, "{node} is running; run `down` first");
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
    fn edit_topology(
        &self,
        edit: impl FnOnce(StoredTopology) -> Result<StoredTopology>,
    ) -> Result<()> {
        let lock = File::open(&self.directory)?;
        lock.lock()?;
        let old = load_topology(&self.directory)?;
        let new = edit(old.clone())?;
        if new != old {
            write_topology(&self.directory, &new)?;
        }
        *self.topology.lock().unwrap() = Arc::new(new.topology);
        Ok(())
    }

    /// Runs `store`, which updates the file because every machine has one.
    pub(super) fn run_store(
        &self,
        store: Store,
        config: &NodeConfig,
        credentials: &Credentials,
        hooks: &FaultHooks,
    ) -> Result<()> {
        let (sender, receiver) = watch::channel(None);
        let publish_topology = move |store: &mut Store| {
            let topology = store.get_topology();
            if topology.map(Arc::as_ptr) != sender.borrow().as_ref().map(Arc::as_ptr) {
                sender.send_replace(topology.cloned());
            }
        };
        block_on(async {
            let driver = Driver::bind(store, config, credentials, hooks).await?;
            spawn_local(self.clone().follow_topology(config.id, receiver));
            Ok(spawn_local(driver.run(publish_topology)).await?)
        })
    }

    async fn follow_topology(
        self,
        store: NodeId,
        mut receiver: watch::Receiver<Option<Arc<Topology>>>,
    ) {
        let mut previous = self.get_topology();
        while receiver.changed().await.is_ok() {
            let Some(topology) = receiver.borrow_and_update().clone() else { continue };
            if let Err(error) = self.synchronize_topology(topology.clone()).await {
                tracing::warn!("cannot update {TOPOLOGY_FILE}: {error:#}");
                tokio::time::sleep(RETRY_DELAY).await;
                receiver.mark_changed();
                continue;
            }
            for manager in topology.list_nodes(Role::Manager) {
                let is_colocated = topology.get_machine(manager) == topology.get_machine(store);
                if is_colocated && !previous.nodes.contains_key(&manager) {
                    let cluster = self.clone();
                    std::thread::spawn(move || cluster.run_added_manager(manager));
                }
            }
            previous = topology;
        }
    }

    /// Runs a `manager` that the leader has added to this machine, unless a supervisor starts it. It
    /// would outlive nodes that are [tied to a process](Self::tie_nodes_to_process), so those get none.
    fn run_added_manager(&self, manager: NodeId) {
        std::thread::sleep(CHECK_PERIOD * 5);
        if self.is_local(manager) || std::env::args_os().any(|argument| argument == "--exit-on-eof")
        {
            return;
        }
        if let Err(error) = self.spawn_node(manager, &[]).and_then(|mut child| Ok(child.wait()?)) {
            tracing::error!(node = %manager, "{error:#}");
        }
    }

    /// A command may have written a newer topology than the `announced` one. So this writes what the
    /// leader reports after the file was read, and only if the file has not changed since.
    async fn synchronize_topology(&self, mut announced: Arc<Topology>) -> Result<()> {
        loop {
            let directory = self.directory.clone();
            let old = spawn_blocking(move || load_topology(&directory)).await??;
            if merge_topology(&old, &announced) == old {
                return Ok(());
            }
            let status = AdminClient::new(announced, &self.credentials).get_status().await?;
            announced = status.placement.context("the leader has no placement")?.topology.clone();
            let (cluster, new) = (self.clone(), merge_topology(&old, &announced));
            let replace_old = move |stored| Ok(if stored == old { new } else { stored });
            spawn_blocking(move || cluster.edit_topology(replace_old)).await??;
        }
    }
}

/// Returns the `committed` topology, with the new hosts of `stored` until it has them itself.
fn merge_topology(stored: &StoredTopology, committed: &Topology) -> StoredTopology {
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
