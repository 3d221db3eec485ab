//! The effects of the patch procedures on a simulated cluster.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use worldcut_operations::patch::PatchEnvironment;
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::topology::MachineIndex;

use super::SimulatedHost;
use crate::cluster::StopMode;
use crate::game::{self, Build};
use crate::simulation::Simulation;

impl Simulation {
    pub fn compute_program_hash(&self, build: Build) -> u64 {
        let mut game = game::build_game(&self.plan, Arc::default(), game::WorkClock::default());
        build.finish_game(&mut game);
        game.get_build().expect("the game is finished").program_hash
    }

    /// Starts the standbys that a patch has added, with their last build, and stops the retired ones.
    pub(crate) fn follow_patched_topology(&mut self) {
        let placement = self.checker.catalog.get_placement().filter(|_| self.plan.build.is_some());
        if let Some(placement) = placement.filter(|it| it.topology != self.cluster.topology) {
            self.cluster.set_topology(placement.topology.clone());
        }
    }
}

impl SimulatedHost {
    /// Returns this host for the commands of the executable `build`.
    pub fn with_build(mut self, build: Build) -> Self {
        self.build = Some(build);
        self
    }
}

impl PatchEnvironment for SimulatedHost {
    fn allocate_ports(&self, _: MachineIndex, count: usize) -> Result<Vec<u16>> {
        let topology = self.cluster.use_simulation(|it| it.cluster.topology.clone());
        let is_unused = |port: &u16| topology.nodes.values().all(|it| it.port != *port);
        Ok((40_000..).filter(is_unused).take(count).collect())
    }

    async fn start_standbys(&self, standbys: &[NodeId]) -> Result<()> {
        self.cluster.use_simulation(|simulation| {
            for &standby in standbys {
                simulation.cluster.builds.extend(self.build.map(|build| (standby, build)));
                simulation.stop_node(standby, StopMode::Crash, Duration::ZERO);
            }
        });
        Ok(())
    }

    fn check_standbys(&self) -> Result<()> {
        Ok(())
    }

    fn report_progress(&self, loaded_count: usize, shard_count: usize) {
        tracing::debug!("the standbys have loaded {loaded_count} of {shard_count} shards");
    }
}
