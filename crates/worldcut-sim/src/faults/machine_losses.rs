//! Permanent machine losses, one after the other, until three machines remain.
//!
//! Each loss overlaps the plan's random faults, one manager's stale or empty disk, and a crash of
//! the leader or a cold start in which the machines return at different times.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use worldcut_manager::read_voter_sets;
use worldcut_protocol::disk::Disk;
use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::lineage::Cause;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::admin::RecoveryChoice;
use worldcut_protocol::settings::VOTER_COUNTS;
use worldcut_protocol::topology::{MachineIndex, Topology};

use super::{Fault, FaultKind};
use crate::check::{Check, Violation, ensure};
use crate::cluster::StopMode;
use crate::plan::Plan;
use crate::random::{Random, Stream};
use crate::simulation::{LIVENESS_TIMEOUT, Simulation};
use crate::statistics::Statistics;

/// Together with a machine's loss, these could remove the last copy of a snapshot or the last
/// server, or race with the leader's own topology changes.
const EXCLUDED_FAULTS: [FaultKind; 5] = [
    FaultKind::DiskLoss,
    FaultKind::FileLoss,
    FaultKind::DiskCorruption,
    FaultKind::Drain,
    FaultKind::TopologyChange,
];

impl Plan {
    /// Gives the plan four to eight machines and the default voters, and makes it lose all but three.
    pub fn with_machine_losses(mut self) -> Self {
        let machine_count = 4 + (self.seed % 5) as u32;
        self.settings.manager.voter_count = None;
        self.fault_weights.retain(|(kind, _)| !EXCLUDED_FAULTS.contains(kind));
        Self { machine_count, server_count: machine_count, has_machine_losses: true, ..self }
    }
}

/// Returns whether the recovery that began `placement` continues snapshot `newest`, or else retains it
/// and continues the last restore that an operator started after it.
fn is_snapshot_kept(Placement { lineage, pinned, .. }: &Placement, newest: Epoch) -> bool {
    let base = lineage.get_current().base;
    let restore = lineage.list_histories().iter().rfind(|it| it.cause == Cause::Restore);
    match restore.filter(|restore| restore.first_epoch > newest) {
        Some(restore) => lineage.is_ancestor(restore.base, base) && pinned.contains(&newest),
        None => lineage.is_ancestor(lineage.locate(newest), base),
    }
}

impl Simulation {
    pub(crate) fn lose_machines(&mut self) -> Result<Statistics, Violation> {
        let random = &mut Random::new(self.plan.seed, Stream::MachineLosses);
        loop {
            let (leader, voters) = self.wait_for_voters()?;
            if self.list_live_machines().len() == *VOTER_COUNTS.start() {
                self.inject_cold_start(random);
                return self.finish();
            }
            let sets = self.list_small_voter_sets();
            ensure!(sets.is_empty(), Liveness, "status lists {voters:?}, but a log needs {sets:?}");
            if random.draw_bool(0.5) {
                self.inject_fault(Fault::BackUpDisks, Duration::ZERO);
            }
            self.start_load();
            if !self.plan.has_faults_only_after_losses {
                self.start_faults();
            }
            let [lost, damaged] = [(); 2].map(|()| random.choose_one(&voters));
            self.run_for(self.draw_delay(random))?;
            let mut small_sets = self.list_small_voter_sets();
            // Only earlier faults may have reduced the voters.
            let may_block = !self.plan.has_faults_only_after_losses;
            small_sets.retain(|voters| may_block && voters.contains(&lost));
            let nodes = self.cluster.topology.list_host_nodes(lost).collect();
            self.inject_fault(Fault::Destroy(nodes), Duration::ZERO);
            self.start_faults();
            self.run_for(self.draw_delay(random))?;
            let damage_disk = random.choose_one(&[Fault::RevertDisk, Fault::WipeDisk]);
            self.inject_fault(damage_disk(damaged), self.draw_delay(random));
            if random.draw_bool(0.5) {
                self.inject_cold_start(random);
            } else {
                let crash = Fault::Stop(vec![leader], StopMode::Crash);
                self.inject_fault(crash, self.draw_delay(random));
            }
            self.run_for(self.draw_delay(random))?;
            match self.finish() {
                Err(Violation { check: Check::Liveness, .. })
                    if self.is_quorum_blocked(&small_sets) =>
                {
                    self.recover_blocked_managers()?;
                }
                result => _ = result?,
            }
        }
    }

    /// Returns the sets of at most three voters that may be in force, by the managers' disks.
    fn list_small_voter_sets(&self) -> Vec<BTreeSet<NodeId>> {
        let managers = self.cluster.topology.list_nodes(Role::Manager);
        let disks = Vec::from_iter(managers.map(|manager| self.cluster.copy_disk(manager)));
        let mut sets = read_voter_sets(disks.iter().map(|disk| disk as &dyn Disk));
        sets.retain(|voters| voters.len() <= *VOTER_COUNTS.start());
        sets
    }

    /// Returns whether no manager leads, and a restarted one waits for one of `sets`. If a voter of
    /// such a small set is lost, that is the only safe behaviour: one of the others may be stale.
    fn is_quorum_blocked(&mut self, sets: &[BTreeSet<NodeId>]) -> bool {
        self.cluster.list_awaited_voter_sets().iter().any(|voters| sets.contains(voters))
            && !self.cluster.has_leader()
    }

    /// Runs `manager recover`, which must lose no complete snapshot, and checks the final state.
    fn recover_blocked_managers(&mut self) -> Result<Statistics, Violation> {
        tracing::info!("recovering the managers, which wait for a lost voter");
        let topology = Arc::clone(&self.cluster.topology);
        let live = topology.list_nodes(Role::Manager).filter(|it| !self.cluster.is_lost(*it));
        let survivors = Vec::from_iter(live);
        // The stores prove that nothing is lost only if at most one of them is missing.
        let lost_count = topology.machines.len() - self.list_live_machines().len();
        let choice = RecoveryChoice { history: None, accepts_data_loss: true };
        let newest = self.get_newest_snapshot().epoch;
        let count = self.checker.catalog.get_recovery_count();
        self.recover_managers(&survivors, (lost_count > 1).then_some(choice))?
            .map_err(|reason| Check::Liveness.fail(reason))?;
        self.wait_for_recovery(count)?;
        let is_kept = is_snapshot_kept(self.get_placement(), newest);
        ensure!(is_kept, Catalog, "the recovery has lost snapshot {newest}");
        self.finish()
    }

    /// Starts the managers that the leader has added, as the supervisor of a live machine does.
    pub(crate) fn start_added_managers(&mut self, topology: &Arc<Topology>) {
        if !self.plan.has_machine_losses
            || topology.nodes.len() <= self.cluster.topology.nodes.len()
        {
            return;
        }
        let live_machines = self.list_live_machines();
        self.cluster.set_topology(Arc::clone(topology));
        for (node, address) in &topology.nodes {
            if !live_machines.contains(&address.machine) {
                self.cluster.stop_node(*node, StopMode::PowerLoss, Duration::MAX);
            }
        }
    }

    /// Waits until the live machines have all the voters that they can. Returns the leader and those.
    fn wait_for_voters(&mut self) -> Result<(NodeId, Vec<NodeId>), Violation> {
        let expected = self.plan.settings.manager.get_voter_count(self.list_live_machines().len());
        let deadline = self.get_time() + LIVENESS_TIMEOUT;
        loop {
            let status = self.get_status()?;
            let voters = status.voters;
            if voters.len() == expected && voters.iter().all(|voter| status.nodes[voter].is_up) {
                return Ok((status.leader, voters));
            }
            let is_in_time = self.get_time() < deadline;
            ensure!(is_in_time, Liveness, "expected {expected} live voters, found {voters:?}");
            self.run_for(self.plan.get_failure_timeout())?;
        }
    }

    /// Cuts the power of every machine, and restores that of each at another time.
    fn inject_cold_start(&mut self, random: &mut Random) {
        let topology = Arc::clone(&self.cluster.topology);
        for store in topology.list_nodes(Role::Store) {
            let stop = Fault::Stop(topology.list_host_nodes(store).collect(), StopMode::PowerLoss);
            self.inject_fault(stop, self.draw_delay(random));
        }
    }

    fn list_live_machines(&self) -> BTreeSet<MachineIndex> {
        let nodes = self.cluster.topology.nodes.iter();
        let live = nodes.filter(|(node, _)| !self.cluster.is_lost(**node));
        live.map(|(_, address)| address.machine).collect()
    }

    /// Returns a delay that is far below the failure timeout, or around it.
    fn draw_delay(&self, random: &mut Random) -> Duration {
        let timeout = self.plan.get_failure_timeout();
        let limit = random.choose_one(&[timeout / 20, timeout / 2, timeout * 2]);
        random.draw_duration(limit)
    }
}
