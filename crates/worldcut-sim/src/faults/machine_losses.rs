//! Permanent machine losses, one after the other, until three machines remain.
//!
//! Each loss overlaps the plan's random faults, one manager's stale or empty disk, and a crash of
//! the leader or a cold start in which the machines return at different times.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use worldcut_core::ids::{NodeId, Role};
use worldcut_core::manager::NodeAllocator;
use worldcut_core::settings::VOTER_COUNTS;
use worldcut_core::topology::{MachineIndex, NodeAddress, Topology};

use super::{Fault, FaultKind};
use crate::check::{Check, Violation, ensure};
use crate::cluster::StopMode;
use crate::plan::Plan;
use crate::random::{Random, Stream};
use crate::simulation::{LIVENESS_TIMEOUT, Simulation};
use crate::statistics::Statistics;

/// Together with a machine's loss, these could remove the last copy of a snapshot or the last
/// server, or race with the leader's own topology changes.
const EXCLUDED_FAULTS: [FaultKind; 4] =
    [FaultKind::DiskLoss, FaultKind::DiskCorruption, FaultKind::Drain, FaultKind::TopologyChange];

pub(crate) struct SequentialAllocator;

impl NodeAllocator for SequentialAllocator {
    fn add_node(
        &self,
        topology: &mut Topology,
        role: Role,
        machine: MachineIndex,
    ) -> io::Result<NodeId> {
        let node = NodeId::new(role, topology.list_nodes(role).count() as u32);
        topology.nodes.insert(node, NodeAddress { machine, port: 0, public_port: None });
        Ok(node)
    }
}

impl Plan {
    /// Gives the plan four to eight machines and the default voters, and makes it lose all but three.
    pub fn with_machine_losses(mut self) -> Self {
        let machine_count = 4 + (self.seed % 5) as u32;
        self.settings.manager.voter_count = None;
        self.fault_weights.retain(|(kind, _)| !EXCLUDED_FAULTS.contains(kind));
        Self { machine_count, server_count: machine_count, has_machine_losses: true, ..self }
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
            if random.draw_bool(0.5) {
                self.inject_fault(Fault::BackUpDisks, Duration::ZERO);
            }
            self.start_load();
            self.start_faults();
            let [lost, damaged] = [(); 2].map(|()| random.choose_one(&voters));
            self.run_for(self.draw_delay(random))?;
            let nodes = self.cluster.topology.list_host_nodes(lost).collect();
            self.inject_fault(Fault::Destroy(nodes), Duration::ZERO);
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
                    if self.is_one_of_three_awaited(lost) =>
                {
                    return Ok(self.get_statistics());
                }
                result => _ = result?,
            }
        }
    }

    /// Returns whether earlier faults had left at most three voters, with `lost` among them, and a
    /// restarted manager waits for it. That is the only safe behaviour: one of the others may be stale.
    fn is_one_of_three_awaited(&mut self, lost: NodeId) -> bool {
        let mut sets = self.cluster.list_awaited_voter_sets().into_iter();
        sets.any(|voters| voters.len() <= *VOTER_COUNTS.start() && voters.contains(&lost))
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
