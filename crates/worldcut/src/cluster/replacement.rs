//! Replaces a machine, in steps that a repeat of an interrupted command continues.

use std::path::PathBuf;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use worldcut_protocol::protocol::admin::ClusterStatus;
use worldcut_protocol::topology::{MachineIndex, Topology};

use super::{
    Cluster, LOOPBACK_HOST, format_machine, is_present, read_file, remove_if_present, write_durably,
};
use crate::admin::AdminClient;

/// A replacement in progress. It is recorded before the successor is added.
#[derive(Serialize, Deserialize)]
pub(crate) struct Replacement {
    machine: MachineIndex,
    pub successor: MachineIndex,
    /// `None` if the successor is simulated on loopback.
    host: Option<String>,
}

impl Cluster {
    /// Adds a machine on `host` with the roles of `machine`, unless an earlier call has.
    pub(crate) async fn start_replacement(
        &self,
        admin: &AdminClient,
        machine: MachineIndex,
        host: Option<&str>,
    ) -> Result<Replacement> {
        self.refresh_topology(admin).await?;
        let earlier = match self.find_replacement(machine)? {
            Some(earlier) if earlier.host.as_deref() == host => return Ok(earlier),
            earlier => earlier,
        };
        let nodes = self.list_nodes(Some(machine))?;
        if let Some(Replacement { successor, .. }) = earlier
            && !self.has_ever_served(&admin.get_status().await?, successor)?
        {
            let name = format_machine(successor);
            tracing::warn!("removing {name}, a successor on another host that has not started");
            self.remove_machine(admin, successor).await?;
        }
        let (topology, removed) = (self.get_topology(), admin.list_removed_nodes().await?);
        let successor = self.choose_machine_index(&Topology::clone(&removed).union(&topology));
        let rack = topology.machines.get(&machine).map(|machine| machine.rack);
        let roles = Vec::from_iter(nodes.iter().map(|node| node.role));
        let mut replacement = Replacement { machine, successor, host: host.map(Into::into) };
        self.save_replacement(&replacement)?;
        // A concurrent command may take the expected name.
        replacement.successor = self.add_machine(admin, host, rack, &roles).await?;
        self.save_replacement(&replacement)?;
        Ok(replacement)
    }

    /// Returns whether a node of `machine` has reported to the leader, or holds a shard or replica.
    fn has_ever_served(&self, status: &ClusterStatus, machine: MachineIndex) -> Result<bool> {
        let nodes = self.list_nodes(Some(machine))?;
        let mut reports = nodes.iter().filter_map(|node| status.nodes.get(node));
        let mut holders = status.placement.iter().flat_map(|placement| {
            let stores = placement.groups.iter().flat_map(|group| group.list_holders());
            stores.chain(placement.members.keys().copied())
        });
        Ok(reports.any(|it| it.is_up || it.store.is_some() || it.gateway.is_some())
            || holders.any(|node| nodes.contains(&node)))
    }

    fn save_replacement(&self, replacement: &Replacement) -> Result<()> {
        let path = self.get_replacement_path(replacement.machine);
        write_durably(&path, &serde_json::to_string(replacement)?)
    }

    /// Waits until the successor is up, and removes the replaced machine.
    pub(crate) async fn finish_replacement(
        &self,
        admin: &AdminClient,
        replacement: Replacement,
    ) -> Result<()> {
        let Replacement { machine, successor, host } = replacement;
        let new_nodes = self.list_nodes(Some(successor))?;
        if host.is_none() {
            self.start_nodes(&new_nodes)?;
        }
        self.wait_until_up(admin, &new_nodes).await?;
        self.remove_machine(admin, machine).await?;
        remove_if_present(&self.get_replacement_path(machine))
    }

    /// Returns the recorded replacement of `machine`, if its successor was added.
    fn find_replacement(&self, machine: MachineIndex) -> Result<Option<Replacement>> {
        let path = self.get_replacement_path(machine);
        if !is_present(&path)? {
            return Ok(None);
        }
        let replacement: Replacement = serde_json::from_str(&read_file(&path)?)?;
        let actual_host = self.get_topology().list_hosts().remove(&replacement.successor);
        let is_added =
            actual_host.as_deref() == replacement.host.as_deref().or(Some(LOOPBACK_HOST));
        Ok(is_added.then_some(replacement))
    }

    fn get_replacement_path(&self, machine: MachineIndex) -> PathBuf {
        self.directory.join(format!("run/{}.replacing", format_machine(machine)))
    }
}
