//! The game's own counters and gauges, which the leader exports to Prometheus. Nothing here is saved.

use std::collections::BTreeMap;

use worldcut_protocol::protocol::telemetry::GameMetric;

use super::{Context, Game, Zone};
use crate::world::{Executor, Shard};

/// The most metrics of one game. Every server reports all of them every two seconds.
pub const MAX_METRICS: usize = 256;

/// A counter of [`Game::add_counter`]. Handlers capture it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CounterId(usize);

/// A gauge of [`Game::add_gauge`]. Systems capture it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct GaugeId(usize);

/// A process's total of each counter.
pub(crate) type CounterValues = BTreeMap<CounterId, u64>;
/// A shard's last value of each gauge.
pub(crate) type GaugeValues = BTreeMap<GaugeId, f64>;

impl Game {
    /// Registers the metric `worldcut_game_NAME_total`: the sum of all [`Context::add_to_counter`].
    ///
    /// # Panics
    /// Unless `name` is new and has only `a` to `z`, digits and `_`, and `help` is one line without
    /// backslashes or quotes. Also above [`MAX_METRICS`].
    pub fn add_counter(&mut self, name: &str, help: &str) -> CounterId {
        CounterId(self.add_metric(name, help, true))
    }

    /// Registers the metric `worldcut_game_NAME`: the sum of every zone's last [`Zone::set_gauge`].
    ///
    /// # Panics
    /// As [`Self::add_counter`] does.
    pub fn add_gauge(&mut self, name: &str, help: &str) -> GaugeId {
        GaugeId(self.add_metric(name, help, false))
    }

    fn add_metric(&mut self, name: &str, help: &str, is_counter: bool) -> usize {
        let is_valid = name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'));
        assert!(
            is_valid && !name.is_empty(),
            "the metric name {name:?} must consist of a-z, 0-9 and _"
        );
        assert!(
            !help.contains(['\n', '\\', '"']),
            "the help of metric {name} has a newline, a backslash or a quote"
        );
        assert!(
            self.metrics.iter().all(|other| other.name != name),
            "metric {name} is registered twice"
        );
        assert!(
            self.metrics.len() < MAX_METRICS,
            "metric {name} exceeds the limit of {MAX_METRICS}"
        );
        self.metrics.push(GameMetric {
            name: name.into(),
            help: help.into(),
            is_counter,
            value: 0.0,
        });
        self.metrics.len() - 1
    }

    /// Returns the counters of `executor`'s process, and the gauges of `shards`.
    pub(crate) fn list_metrics<'a>(
        &self,
        executor: &Executor,
        shards: impl Iterator<Item = &'a Shard>,
    ) -> Vec<GameMetric> {
        let mut metrics = self.metrics.clone();
        for (CounterId(index), total) in &executor.process.game_counters {
            metrics[*index].value = *total as f64;
        }
        for (GaugeId(index), value) in shards.flat_map(|shard| &shard.game_gauges) {
            metrics[*index].value += value;
        }
        metrics
    }
}

impl Context<'_> {
    /// Adds `amount` to `counter` if this handler commits. A rollback does not subtract it again.
    pub fn add_to_counter(&mut self, counter: CounterId, amount: u64) {
        self.executor.staging.counter_increments.push((counter, amount));
    }
}

impl Zone<'_> {
    /// Sets this zone's share of `gauge`. That is 0 again after the zone has moved to another server,
    /// so set it regularly.
    pub fn set_gauge(&mut self, gauge: GaugeId, value: f64) {
        self.dispatcher.shard.game_gauges.insert(gauge, value);
    }
}
