//! The entry points of the procedures in [`worldcut_operations`].

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use worldcut_operations::{membership, restart, shutdown};
use worldcut_protocol::protocol::admin::SnapshotInfo;
use worldcut_protocol::topology::MachineIndex;

use super::restart::RestartingMachine;
use super::{Cluster, CommandEnvironment, PatchExecutables, format_machine};
use crate::admin::AdminClient;

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs the operator's procedures from a cluster directory.
#[derive(Clone, Copy)]
pub struct Operations<'a> {
    pub(super) cluster: &'a Cluster,
}

impl Operations<'_> {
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
        self.shut_down_and_copy(admin, timeout, async { Ok(()) }).await
    }

    /// Like [`Self::shut_down`], and runs `copy_snapshot` after the final snapshot.
    pub(crate) async fn shut_down_and_copy(
        &self,
        admin: &AdminClient,
        timeout: Duration,
        copy_snapshot: impl Future<Output = Result<()>>,
    ) -> Result<Option<SnapshotInfo>> {
        if self.cluster.is_stopped()? {
            return self.cluster.stop_all().map(|()| None);
        }
        shutdown::shut_down(&CommandEnvironment::new(self.cluster, admin), timeout, copy_snapshot)
            .await
            .map(Some)
    }

    /// Stops the supervisor and the nodes of `machine`, without a final snapshot.
    pub async fn stop_machine(&self, admin: &AdminClient, machine: MachineIndex) -> Result<()> {
        shutdown::stop_machine(&CommandEnvironment::new(self.cluster, admin), machine).await
    }

    /// Moves every shard off `machine`.
    pub async fn drain_machine(&self, admin: &AdminClient, machine: MachineIndex) -> Result<()> {
        restart::drain_machine(&CommandEnvironment::new(self.cluster, admin), machine).await
    }

    /// Reverses [`Self::drain_machine`].
    pub async fn undrain_machine(&self, admin: &AdminClient, machine: MachineIndex) -> Result<()> {
        restart::undrain_machine(&CommandEnvironment::new(self.cluster, admin), machine).await
    }

    /// Drains `machine`, restarts its nodes with this executable, one role at a time, and undrains
    /// it. Around each step, it waits up to `timeout` for every node and replica to be in service.
    pub async fn restart_machine(
        &self,
        admin: &AdminClient,
        machine: MachineIndex,
        timeout: Duration,
    ) -> Result<()> {
        self.install_program(admin, machine, timeout, None).await
    }

    /// Like [`Self::restart_machine`]. The leader admits the new servers' `program_hash`, even if a
    /// patch has replaced it.
    pub(crate) async fn install_program(
        &self,
        admin: &AdminClient,
        machine: MachineIndex,
        timeout: Duration,
        program_hash: Option<u64>,
    ) -> Result<()> {
        self.cluster.config.check_misplaced_settings()?;
        self.cluster.refresh_topology(admin).await?;
        let local = RestartingMachine::connect(self.cluster, admin, machine, program_hash)?;
        restart::restart_machine(
            &CommandEnvironment::new(self.cluster, admin),
            local,
            machine,
            timeout,
        )
        .await?;
        PatchExecutables::refresh_record(self.cluster)
    }

    /// Moves every shard, replica and vote off `machine`, stops its nodes, and revokes its
    /// certificates. The data directories stay. A repeat finishes what an interrupted call has left.
    pub async fn remove_machine(&self, admin: &AdminClient, machine: MachineIndex) -> Result<()> {
        membership::remove_machine(&CommandEnvironment::new(self.cluster, admin), machine).await
    }

    /// Fails unless the local `machine` is back in service, so that another one may stop.
    pub(crate) async fn check_readiness(
        &self,
        admin: &AdminClient,
        machine: MachineIndex,
    ) -> Result<()> {
        let (name, nodes) = (format_machine(machine), self.cluster.list_nodes(Some(machine))?);
        let supervisor = self.cluster.supervisors.connect_to_machine(machine)?;
        let (_, state) =
            supervisor.with_context(|| format!("{name} has no supervisor in this directory"))?;
        ensure!(!state.is_terminating, "{name} is stopping");
        let status = admin.with_timeout(PROBE_TIMEOUT).get_status().await?;
        if let Some(reason) = restart::find_unreadiness(&status, &nodes) {
            bail!("{name} is not ready: {reason}");
        }
        ensure!(
            self.cluster.get_startup().has_every_node_joined(&status)?,
            "{name} is not ready: a node has not joined"
        );
        Ok(())
    }
}
