//! Steers the game's background simulation, and measures the rates that it reaches.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use tokio::sync::watch;
use worldcut::cluster::Cluster;
use worldcut_client::{Client, Json};
use worldcut_protocol::ids::{Generation, ObjectId, ShardId};
use worldcut_protocol::protocol::session::Principal;
use worldcut_protocol::topology::WorldMap;

use super::TOKEN_LIFETIME;
use super::clock::RunClock;
use super::readings::{Reading, ZoneReading, log_next_reading};
use super::recording::{Interval, RateLog};
use crate::game::actions::{Action, GetFractionalCounters, SetLoad};
use crate::workload::Workload;

/// The step of a ramp.
pub const LOAD_STEP_S: f64 = 0.1;
const COUNTER_PERIOD_S: f64 = 2.0;
/// Bursts start at round times; a reading inside one would depend on its exact delay.
const FIRST_COUNTER_TIME_S: f64 = 0.7;
const RETRY_DELAY: Duration = Duration::from_millis(100);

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
            let read_counters = || self.read_counters(clock);
            log_next_reading(read_counters, &mut previous, workload, log).await?;
            while due_s < clock.get_time_s() {
                due_s += COUNTER_PERIOD_S;
            }
        }
    }

    /// Returns `None` if the action for some zone was lost or refused.
    async fn read_counters(&self, clock: RunClock) -> Result<Option<Reading>> {
        let read_zone = async |shard| {
            let action = Action::GetFractionalCounters(GetFractionalCounters { shard });
            let counters =
                self.try_action(&action).await?.map(|value| value.parse()).transpose()?;
            anyhow::Ok(
                counters.map(|counters| ZoneReading { counters, time_s: clock.get_time_s() }),
            )
        };
        let start_s = clock.get_time_s();
        let results = try_join_all(self.map.list_shards().map(read_zone)).await?;
        let span = Interval::new(start_s, clock.get_time_s());
        let zones: Option<Vec<_>> = results.into_iter().collect();
        Ok(zones.map(|zones| Reading { zones, span }))
    }
}
