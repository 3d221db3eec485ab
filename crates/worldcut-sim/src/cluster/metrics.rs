//! Reads the game's metrics from the running servers, as their drivers do for the leader.

use crate::Simulation;

impl Simulation {
    /// Returns the sum of the running servers' values of the game's counter or gauge with `name`.
    pub fn sum_game_metric(&self, name: &str) -> f64 {
        let processes = self.cluster.slots.values().filter_map(|slot| slot.process.as_ref());
        let metrics = processes.flat_map(|process| process.program.list_game_metrics());
        metrics.filter(|metric| metric.name == name).map(|metric| metric.value).sum()
    }
}
