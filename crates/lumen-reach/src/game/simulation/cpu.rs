//! `tick_cpu_ms`: busy work on the tick thread that stands for a real game's physics and AI.
//!
//! Every zone costs the same, so a server that takes over shards gets their work too.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use worldcut::{Game, Zone};

use super::read_schedule;
use crate::game::objects::Blueprint;
use crate::workload::GameLogic;

/// The busy work of one system.
#[derive(Clone, Copy)]
pub enum BusyWork {
    /// One of `slice_count` equal parts of a zone's work. Each takes at most a millisecond and has a
    /// system to itself, so that the server serves the network in between.
    Slice { slice_count: u32 },
    /// The work of all the server's zones in one piece. The zones take turns to run it, so that the
    /// balancer still measures an equal cost for each.
    WholeServer,
}

/// Registers a system for every slice but one, and returns the work of the simulation's own system.
pub fn register(game: &mut Game, blueprint: &Arc<Blueprint>) -> BusyWork {
    let workload = &blueprint.workload;
    if workload.game_logic == GameLogic::Indivisible {
        return BusyWork::WholeServer;
    }
    let zone_count = workload.cluster.get_shards_per_server();
    let phase_values = workload.phases.iter().filter_map(|phase| phase.tick_cpu_ms);
    let max_ms = phase_values.fold(workload.load.tick_cpu_ms, f64::max);
    let slice_count = ((max_ms / f64::from(zone_count)).ceil() as u32).max(1);
    let work = BusyWork::Slice { slice_count };
    for _ in 1..slice_count {
        let blueprint = Arc::clone(blueprint);
        game.add_system(move |zone| {
            let id = zone.get_zone_object();
            let schedule = zone.run_handler(id, |context| read_schedule(context, &blueprint));
            work.run(zone, schedule.expect("the schedule is readable").load.tick_cpu_ms);
        });
    }
    work
}

impl BusyWork {
    /// `server_ms` is the cost of one tick of a server that has its initial number of zones.
    pub fn run(self, zone: &Zone, server_ms: f64) {
        if server_ms > 0.0 {
            let map = zone.get_map();
            let zone_ms = server_ms / f64::from(map.get_shards_per_server());
            burn_cpu(Duration::from_secs_f64(zone_ms * self.count_zones(zone) / 1e3));
        }
    }

    /// Returns how many zones' work this system does in the current tick of `zone`.
    fn count_zones(self, zone: &Zone) -> f64 {
        match self {
            Self::Slice { slice_count } => 1.0 / f64::from(slice_count),
            Self::WholeServer => {
                let server = zone.get_server(zone.get_shard());
                let shards = zone.get_map().list_shards();
                let shards = Vec::from_iter(shards.filter(|it| zone.get_server(*it) == server));
                let has_turn = shards[zone.get_tick() as usize % shards.len()] == zone.get_shard();
                if has_turn { shards.len() as f64 } else { 0.0 }
            }
        }
    }
}

/// Computes until this thread has used `budget` of CPU time. Time without the CPU does not count.
pub fn burn_cpu(budget: Duration) {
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

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use worldcut::WorldMap;
    use worldcut::testing::TestWorld;

    use super::*;

    #[test]
    fn indivisible_work_runs_once_for_each_server_and_tick_and_costs_each_zone_the_same() {
        let runs = Arc::new(Mutex::new(Vec::new()));
        let recorded_runs = Arc::clone(&runs);
        let register = move |game: &mut Game| {
            game.add_system(move |zone| {
                let run =
                    (zone.get_tick(), zone.get_shard(), BusyWork::WholeServer.count_zones(zone));
                recorded_runs.lock().unwrap().extend((run.2 > 0.0).then_some(run));
            });
        };
        let map = WorldMap::new(2, 3);
        TestWorld::with_options(register, Default::default(), map, 0).run_ticks(3);
        let runs = runs.lock().unwrap();
        assert!(runs.iter().all(|(.., zone_count)| *zone_count == 3.0), "{runs:?}");
        assert_eq!(Vec::from_iter(runs.iter().map(|(tick, ..)| *tick)), [1, 1, 2, 2, 3, 3]);
        assert!(map.list_shards().all(|shard| runs.iter().any(|run| run.1 == shard)), "{runs:?}");
    }
}
