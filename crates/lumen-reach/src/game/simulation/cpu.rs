//! `tick_cpu_ms`: busy work on the tick thread that stands for a real game's physics and AI.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use worldcut::{Game, Zone};

use super::read_schedule;
use crate::game::objects::Blueprint;

/// One of the equal parts of a zone's busy work. Each takes at most a millisecond and has a system
/// to itself, because the server serves the network only between systems.
#[derive(Clone, Copy)]
pub struct Slice {
    slice_count: u32,
}

/// Registers a system for every slice but one, which it returns for the simulation's own system.
pub fn register(game: &mut Game, blueprint: &Arc<Blueprint>) -> Slice {
    let workload = &blueprint.workload;
    let zone_count = workload.cluster.get_shards_per_server();
    let phase_values = workload.phases.iter().filter_map(|phase| phase.tick_cpu_ms);
    let max_ms = phase_values.fold(workload.load.tick_cpu_ms, f64::max);
    let slice = Slice { slice_count: ((max_ms / f64::from(zone_count)).ceil() as u32).max(1) };
    for _ in 1..slice.slice_count {
        let blueprint = Arc::clone(blueprint);
        game.add_system(move |zone| {
            let id = zone.get_zone_object();
            let schedule = zone.run_handler(id, |context| read_schedule(context, &blueprint));
            slice.run(zone, schedule.expect("the schedule is readable").load.tick_cpu_ms);
        });
    }
    slice
}

impl Slice {
    /// Uses this slice's share of the `server_ms` that all zones of the server use in one tick.
    pub fn run(self, zone: &Zone, server_ms: f64) {
        if server_ms > 0.0 {
            let (server, shards) =
                (zone.get_server(zone.get_shard()), zone.get_map().list_shards());
            let zone_count = shards.filter(|shard| zone.get_server(*shard) == server).count();
            let zone_budget = Duration::from_secs_f64(server_ms / 1000.0 / zone_count as f64);
            burn_cpu(zone_budget / self.slice_count);
        }
    }
}

/// Computes until this thread has used `budget` of CPU time. Time without the CPU does not count.
fn burn_cpu(budget: Duration) {
    let deadline = read_cpu_time() + budget;
    while read_cpu_time() < deadline {
        // About 5 microseconds in user space for each system call.
        black_box((0..4096).fold(1u64, |state, step| black_box(state).wrapping_mul(31) ^ step));
    }
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}
