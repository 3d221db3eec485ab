//! `tick_cpu_ms`: busy work on the tick thread that stands for a real game's physics and AI.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use worldcut::{Game, WorldMap, Zone};

use super::read_schedule;
use crate::game::objects::Blueprint;

/// Registers one system for each millisecond that the workload needs of a zone, because the server
/// serves the network only between systems.
pub fn register(game: &mut Game, blueprint: &Arc<Blueprint>) {
    let workload = &blueprint.workload;
    let default_count = WorldMap::get_default_shards_per_server(workload.cluster.servers);
    let zone_count = workload.cluster.shards_per_server.unwrap_or(default_count);
    let phase_values = workload.phases.iter().filter_map(|phase| phase.tick_cpu_ms);
    let max_ms = phase_values.fold(workload.load.tick_cpu_ms, f64::max);
    let slice_count = ((max_ms / f64::from(zone_count)).ceil() as u32).max(1);
    for _ in 0..slice_count {
        let blueprint = Arc::clone(blueprint);
        game.add_system(move |zone| burn_cpu(get_zone_budget(zone, &blueprint) / slice_count));
    }
}

/// Returns this zone's share of its server's `tick_cpu_ms`.
fn get_zone_budget(zone: &mut Zone, blueprint: &Blueprint) -> Duration {
    let schedule = zone.run_handler(zone.get_zone_object(), |cx| read_schedule(cx, blueprint));
    let server_ms = schedule.expect("the schedule is readable").load.tick_cpu_ms;
    if server_ms == 0.0 {
        return Duration::ZERO;
    }
    let server = zone.get_server(zone.get_shard());
    let zone_count = zone.get_map().list_shards().filter(|s| zone.get_server(*s) == server).count();
    Duration::from_secs_f64(server_ms / 1000.0 / zone_count as f64)
}

/// Computes until this thread has used `budget` of CPU time. Time without the CPU does not count.
fn burn_cpu(budget: Duration) {
    if budget.is_zero() {
        return;
    }
    let deadline = read_cpu_time() + budget;
    while read_cpu_time() < deadline {
        // About 5 microseconds in user space for each system call.
        black_box((0..4096).fold(1u64, |state, step| black_box(state).wrapping_mul(31) ^ step));
    }
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}
