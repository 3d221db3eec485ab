//! The entry points of [`worldcut_operations::patch`], and this host's side of them.

use anyhow::{Result, ensure};
use worldcut_operations::patch::{self, Incompatibility, PatchEnvironment};
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::topology::MachineIndex;

use super::ports::PortAllocator;
use super::{CommandEnvironment, Operations, PatchExecutables, format_machine};
use crate::admin::AdminClient;

impl Operations<'_> {
    /// Starts standby servers from this executable on `machine`, or on every machine that runs from this
    /// directory, and waits until they have checked the world. `program_hash` is that of the
    /// executable's game. Returns false if that build runs the world already.
    ///
    /// If the build cannot read the world, this aborts the patch, unless the certificate forbids that.
    pub async fn prepare_patch(
        &self,
        admin: &AdminClient,
        program_hash: u64,
        machine: Option<MachineIndex>,
    ) -> Result<bool> {
        self.cluster.config.check_misplaced_settings()?;
        let topology = self.cluster.refresh_topology(admin).await?.topology.clone();
        let mut machines = Vec::from_iter(topology.machines.keys().copied());
        machines.retain(|it| {
            self.cluster.has_local_node(*it) && machine.is_none_or(|other| other == *it)
        });
        let name = machine.map_or("each machine".into(), format_machine);
        ensure!(!machines.is_empty(), "run this command on {name}, in the directory of its nodes");
        PatchExecutables::write_record(self.cluster)?;
        let environment = CommandEnvironment::new(self.cluster, admin);
        match patch::prepare_patch(&environment, program_hash, &machines).await {
            Err(error) if error.is::<Incompatibility>() => {
                let is_aborted =
                    self.cluster.get_certificates().check_operator("patch abort").is_ok()
                        && patch::abort_patch(&environment).await.is_ok();
                let advice = if is_aborted { "" } else { "; run `patch abort`" };
                Err(error.context(format!("the patch is refused, and the old build runs{advice}")))
            }
            result => result,
        }
    }

    /// Moves the whole world to the prepared build at one cut. Without a patch in progress, it succeeds
    /// only if `own_program_hash` is active.
    pub async fn activate_patch(&self, admin: &AdminClient, own_program_hash: u64) -> Result<()> {
        self.cluster.get_certificates().check_operator("patch activate")?;
        patch::activate_patch(&CommandEnvironment::new(self.cluster, admin), own_program_hash).await
    }

    /// Removes the standbys of a patch that is not active. Returns false if none was in progress.
    pub async fn abort_patch(&self, admin: &AdminClient) -> Result<bool> {
        self.cluster.get_certificates().check_operator("patch abort")?;
        patch::abort_patch(&CommandEnvironment::new(self.cluster, admin)).await
    }
}

impl PatchEnvironment for CommandEnvironment<'_> {
    fn allocate_ports(&self, machine: MachineIndex, count: usize) -> Result<Vec<u16>> {
        let (topology, mut ports) = (
            self.cluster.get_topology(),
            PortAllocator::new(&self.cluster.directory, self.cluster.config.get_settings()),
        );
        ports.exclude_topology(&topology);
        (0..count).map(|_| ports.allocate_port(&topology.machines[&machine].host)).collect()
    }

    async fn start_standbys(&self, standbys: &[NodeId]) -> Result<()> {
        self.cluster.start_nodes(standbys)
    }

    fn check_standbys(&self) -> Result<()> {
        self.cluster.supervisors.check_started_nodes()
    }

    fn report_progress(&self, loaded_count: usize, shard_count: usize) {
        self.admin.progress.set_length(shard_count as u64);
        self.admin.progress.set_position(loaded_count as u64);
    }
}
