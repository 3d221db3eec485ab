//! Steers the game's background simulation, and measures the rates that it reaches.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use tokio::sync::watch;
use worldcut::cluster::Cluster;
use worldcut_client::{Client, Json};
use worldcut_core::ids::{Generation, ObjectId, ShardId};
use worldcut_core::protocol::session::Principal;
use worldcut_core::topology::WorldMap;

use super::TOKEN_LIFETIME;
use super::clock::RunClock;
use super::recording::{Interval, Rate, RateLog};
use crate::game::actions::{Action, Counters, GetCounters, SetLoad};
use crate::workload::{Load, Workload};

/// The step of a ramp.
const LOAD_STEP_S: f64 = 0.1;
const COUNTER_PERIOD_S: f64 = 2.0;
/// Bursts start at round times; a reading inside one would depend on its exact delay.
const FIRST_COUNTER_TIME_S: f64 = 0.7;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Each background rate, with its value in a load and its counter in a zone.
type BackgroundRate = (Rate, fn(&Load) -> f64, fn(&Counters) -> u64);
const BACKGROUND_RATES: [BackgroundRate; 5] = [
    (Rate::SimulationMessages, |it| it.simulation_messages_per_s, |it| it.simulation_messages),
    (Rate::PayloadWrites, |it| it.payload_writes_per_s, |it| it.payload_writes),
    (Rate::Migrations, |it| it.migrations_per_min / 60.0, |it| it.migrations),
    (Rate::Spawns, |it| it.spawns_per_s, |it| it.spawns),
    (Rate::Despawns, Load::get_despawns_per_s, |it| it.despawns),
];

/// An operator's session on the first zone object.
pub struct Operator {
    client: Client,
    map: WorldMap,
}

impl Operator {
    pub async fn connect(cluster: &Cluster) -> Result<Self> {
        let actor = ObjectId::from_zone(ShardId(0));
        let token =
            cluster.issue_token_with_lifetime(actor, Principal::Operator, TOKEN_LIFETIME)?;
        let client = Client::connect(cluster.build_client_options(token)?).await?;
        Ok(Self { client, map: cluster.get_topology().map })
    }

    /// Returns the action's provisional value, or `None` if it was lost or refused for overload.
    async fn try_action(&self, action: &Action) -> Result<Option<Json>> {
        let Some(result) = self.client.submit(action).await?.wait_for_result().await else {
            return Ok(None);
        };
        match result.value {
            Err(error) if error.code == "overloaded" => Ok(None),
            value => Ok(Some(value?)),
        }
    }

    /// Submits `action` until it has a provisional value. A later rollback may still undo it.
    pub async fn run_action(&self, action: &Action) -> Result<()> {
        while self.try_action(action).await?.is_none() {
            tokio::time::sleep(RETRY_DELAY).await;
        }
        Ok(())
    }

    /// Keeps the simulation at the workload's load. That load is world state, so it is set again
    /// whenever `generation` changes.
    pub async fn follow_phases(
        &self,
        workload: &Workload,
        clock: RunClock,
        generation: watch::Receiver<Generation>,
    ) -> Result<()> {
        let mut applied = None;
        loop {
            let time_s = clock.get_time_s();
            let load = workload.get_load(time_s + LOAD_STEP_S / 2.0);
            let current = Some((load.clone(), *generation.borrow()));
            if current != applied
                && self.try_action(&Action::SetLoad(SetLoad { load, time_s })).await?.is_some()
            {
                applied = current;
            }
            clock.sleep_until(((time_s / LOAD_STEP_S).round() + 1.0) * LOAD_STEP_S).await;
        }
    }

    /// Compares the zones' counters with the workload's rates.
    pub async fn measure_rates(
        &self,
        workload: &Workload,
        clock: RunClock,
        log: &mut RateLog,
    ) -> Result<()> {
        let mut previous: Option<Reading> = None;
        let mut due_s = FIRST_COUNTER_TIME_S;
        loop {
            clock.sleep_until(due_s).await;
            let reading = self.read_counters(clock).await?;
            while due_s < clock.get_time_s() {
                due_s += COUNTER_PERIOD_S;
            }
            let Some(reading) = reading else { continue };
            if let Some(earlier) = &previous {
                let interval = Interval::new(earlier.mean_time_s, reading.mean_time_s);
                for (rate, get_rate, get_count) in BACKGROUND_RATES {
                    let sum = |it: &Reading| it.zones.iter().map(get_count).sum::<u64>() as f64;
                    let expected = integrate_rate(workload, interval, rate, get_rate);
                    let span = earlier.span.cover(reading.span);
                    log.add_span(rate, span, expected, sum(&reading) - sum(earlier));
                }
            }
            previous = Some(reading);
        }
    }

    /// Returns `None` if the action for some zone was lost or refused.
    async fn read_counters(&self, clock: RunClock) -> Result<Option<Reading>> {
        let read_zone = async |shard| {
            let value = self.try_action(&Action::GetCounters(GetCounters { shard })).await?;
            let counters = value.map(|value| value.parse::<Counters>()).transpose()?;
            anyhow::Ok(counters.map(|counters| (counters, clock.get_time_s())))
        };
        let start_s = clock.get_time_s();
        let results = try_join_all(self.map.list_shards().map(read_zone)).await?;
        let span = Interval::new(start_s, clock.get_time_s());
        let results: Option<(Vec<_>, Vec<f64>)> = results.into_iter().collect();
        Ok(results.map(|(zones, times_s)| Reading {
            zones,
            span,
            mean_time_s: times_s.iter().sum::<f64>() / times_s.len() as f64,
        }))
    }
}

/// The counters of every zone, and when their results arrived.
struct Reading {
    zones: Vec<Counters>,
    span: Interval,
    mean_time_s: f64,
}

fn integrate_rate(
    workload: &Workload,
    interval: Interval,
    rate: Rate,
    get_rate: fn(&Load) -> f64,
) -> f64 {
    let step_count = (interval.get_length_s() / LOAD_STEP_S).ceil();
    let step_s = interval.get_length_s() / step_count;
    let integrate_step = |step: u32| {
        let start_s = interval.start_s + f64::from(step) * step_s;
        let load = workload.get_load(start_s + step_s / 2.0);
        let burst_s =
            load.burst.integrate_factor(start_s + step_s) - load.burst.integrate_factor(start_s);
        let has_bursts = matches!(rate, Rate::SimulationMessages | Rate::PayloadWrites);
        get_rate(&load) * if has_bursts { burst_s } else { step_s }
    };
    (0..step_count as u32).map(integrate_step).sum()
}
