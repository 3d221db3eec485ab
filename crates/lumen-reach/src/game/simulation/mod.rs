//! The background simulation: the rates of the workload that no player causes.
//!
//! Every zone does an equal share of each rate. Its load and its progress are components of the
//! zone's own object, so they roll back with the world and follow the shard to another server.

mod control;
mod cpu;
mod lifecycle;
mod migration;
mod rewrite;
mod traffic;
mod walkers;

use std::sync::{Arc, Mutex};

use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;
use serde::{Deserialize, Serialize};
use worldcut::{Component, Context, Error, Game, ObjectId, Result, ShardId, Zone};

pub use self::cpu::burn_cpu;
use super::TICKS_PER_SECOND;
use super::actions::{Counters, upgrade_load};
use super::objects::Blueprint;
use crate::workload::{Kind, Layout, Load, Population, TargetChoice};

/// How far players see.
const VIEW_RADIUS: f32 = 30.0;
/// The most ticks whose work a zone makes up after world time has jumped.
const MAX_CATCH_UP_TICKS: u64 = 4;
/// The most operations of one type in one zone and tick. It bounds a tick under any rate.
const MAX_OPERATION_COUNT: f64 = 20_000.0;
/// The random picks after which a zone gives up its search for a target on another server.
const MAX_PICK_COUNT: usize = 64;
/// The same for a suitable object of its own. It is enough if 1 in 100 is suitable.
const MAX_OBJECT_PICK_COUNT: usize = 1024;
/// The failed operations of one type after which a zone drops the rest of the tick's.
const MAX_FAILURE_COUNT: u64 = 8;

/// The load that the newest `set_load` action gave a zone.
#[derive(Clone, Serialize, Deserialize, Component)]
#[worldcut(tag = 70, version = 1, upgrade = upgrade_load)]
struct Schedule {
    /// Orders the actions, whose messages can overtake each other.
    version: u64,
    load: Load,
    /// The workload's clock at world tick 0.
    start_s: f64,
}

#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 71)]
struct Progress {
    counters: Counters,
    messages: Quota,
    payload_writes: Quota,
    migrations: Quota,
    spawns: Quota,
    despawns: Quota,
}

/// Turns a fractional rate into whole operations without drift, by carrying the remainder.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Quota(f64);

impl Quota {
    /// Staggers the zones at equal distances, so that their sum is the world's amount, rounded down.
    fn new(shard: ShardId, shard_count: usize) -> Self {
        Self((f64::from(shard.0) / shard_count as f64).fract())
    }

    /// Adds `amount`, and takes out the whole operations that are due.
    fn take_due(&mut self, amount: f64) -> u64 {
        let total = self.0 + amount;
        self.0 = total.fract();
        total.min(MAX_OPERATION_COUNT) as u64
    }
}

/// What a [`Load`] implies for the choice of objects. It takes O(servers) to build.
struct Plan {
    load: Load,
    transfer_targets: TargetChoice,
    hot_set: Population,
    /// Every population from which an action or a message picks a target that can despawn.
    target_populations: [Population; 3],
    /// The current hot set, and every one that the workload has.
    protected_sets: Vec<Population>,
}

impl Plan {
    fn new(blueprint: &Blueprint, layout: &Layout, load: Load) -> Self {
        use Kind::{BankAccount, Character, Chest, Shop};
        let get_hot_set = |hotspot| layout.get_hot_set(hotspot, Character..=BankAccount);
        let hotspots = blueprint.workload.list_hotspots().chain([&load.hotspot]);
        let hot_fraction = load.hotspot.message_fraction;
        Self {
            transfer_targets: TargetChoice::new(layout, Shop..=BankAccount, &load, hot_fraction),
            hot_set: get_hot_set(&load.hotspot),
            target_populations: [Shop..=Shop, Chest..=BankAccount, Shop..=BankAccount]
                .map(|kinds| layout.get_population(kinds)),
            protected_sets: hotspots
                .filter(|hotspot| hotspot.has_targets())
                .map(get_hot_set)
                .collect(),
            load,
        }
    }
}

struct Simulation {
    blueprint: Arc<Blueprint>,
    busy_work: cpu::BusyWork,
    /// A cache: the plan for the load that a zone of this process last had.
    plan: Mutex<Option<Arc<Plan>>>,
}

/// One zone's simulation during one tick.
struct ZoneTick<'a, 'b> {
    zone: &'a mut Zone<'b>,
    blueprint: &'a Blueprint,
    plan: &'a Plan,
    generator: Pcg64Mcg,
}

pub fn register(game: &mut Game, blueprint: &Arc<Blueprint>) {
    game.add_component::<Schedule>();
    game.add_component::<Progress>();
    control::register(game);
    lifecycle::register(game);
    migration::register(game);
    walkers::register(game);
    traffic::register(game, blueprint.payload_writer);
    rewrite::register(game, blueprint);
    let busy_work = cpu::register(game, blueprint);
    let simulation =
        Simulation { blueprint: Arc::clone(blueprint), busy_work, plan: Mutex::default() };
    game.add_system(move |zone| {
        simulation.run_tick(zone).expect("the zone's own components are readable and small");
    });
}

/// Returns the zone's schedule, which is `[load]` until the first `set_load`.
fn read_schedule(context: &Context, blueprint: &Blueprint) -> Result<Schedule> {
    let load = || blueprint.workload.load.clone();
    Ok(context.find(())?.unwrap_or_else(|| Schedule { version: 0, load: load(), start_s: 0.0 }))
}

fn read_progress(context: &Context) -> Result<Progress> {
    let quota = Quota::new(context.get_shard(), context.get_map().get_shard_count());
    Ok(context.find(())?.unwrap_or(Progress {
        counters: Counters { tick: context.get_tick().saturating_sub(1), ..Counters::default() },
        messages: quota,
        payload_writes: quota,
        migrations: quota,
        spawns: quota,
        despawns: quota,
    }))
}

fn convert_to_seconds(tick: u64) -> f64 {
    tick as f64 / TICKS_PER_SECOND as f64
}

impl Simulation {
    fn run_tick(&self, zone: &mut Zone) -> Result<()> {
        let (Schedule { load, start_s, .. }, mut progress) = zone
            .run_handler(zone.get_zone_object(), |context| {
                Ok((read_schedule(context, &self.blueprint)?, read_progress(context)?))
            })?;
        self.busy_work.run(zone, load.tick_cpu_ms);
        send_due_views(zone, &load);
        let layout = self.blueprint.get_layout(zone.get_map());
        let walker_count = match load.moving_objects {
            0 => 0,
            total => {
                layout.compute_shard_share(total, zone.get_shard(), Kind::Shop..=Kind::BankAccount)
            }
        };
        walkers::adjust_walkers(zone, walker_count)?;
        let rates = [
            load.simulation_messages_per_s,
            load.payload_writes_per_s,
            load.migrations_per_min,
            load.spawns_per_s,
            load.get_despawns_per_s(),
        ];
        if rates == [0.0; 5] {
            // An idle world must not change any row.
            return Ok(());
        }
        let plan = self.get_plan(layout, load);
        let generator = Pcg64Mcg::seed_from_u64(zone.generate_random());
        ZoneTick { zone, blueprint: &self.blueprint, plan: &plan, generator }
            .run_due_operations(&mut progress, start_s);
        zone.run_handler(zone.get_zone_object(), |context| {
            context.set((), progress);
            Ok(())
        })
    }

    fn get_plan(&self, layout: &Layout, load: Load) -> Arc<Plan> {
        let mut cached = self.plan.lock().expect("building a plan does not panic");
        cached.take_if(|plan| plan.load != load);
        Arc::clone(cached.get_or_insert_with(|| Plan::new(&self.blueprint, layout, load).into()))
    }
}

fn send_due_views(zone: &mut Zone, load: &Load) {
    // The shard's number spreads the zones of a server over the ticks.
    let tick = zone.get_tick() + u64::from(zone.get_shard().0);
    let count_updates = |tick| (convert_to_seconds(tick) * load.view_updates_per_s) as u64;
    if count_updates(tick + 1) > count_updates(tick.saturating_sub(zone.get_skipped_tick_count())) {
        zone.refresh_views(VIEW_RADIUS, load.get_view_object_count() as usize);
    }
}

impl ZoneTick<'_, '_> {
    fn run_due_operations(&mut self, progress: &mut Progress, start_s: f64) {
        let (plan, counters) = (self.plan, &mut progress.counters);
        let (load, tick) = (&plan.load, self.zone.get_tick());
        let last_tick = counters.tick.clamp(tick.saturating_sub(MAX_CATCH_UP_TICKS), tick);
        counters.tick = tick;
        let [from_s, to_s] = [last_tick, tick].map(|tick| start_s + convert_to_seconds(tick));
        // This zone's share of the elapsed time, without and with the burst factor.
        let zone_count = self.zone.get_map().get_shard_count() as f64;
        let share_s = (to_s - from_s) / zone_count;
        let burst_share_s =
            (load.burst.integrate_factor(to_s) - load.burst.integrate_factor(from_s)) / zone_count;

        let due = progress.messages.take_due(load.simulation_messages_per_s * burst_share_s);
        counters.simulation_messages += self.repeat_operation(due, Self::send_transfer);
        let due = progress.payload_writes.take_due(load.payload_writes_per_s * burst_share_s);
        counters.payload_writes += self.repeat_operation(due, Self::write_payload);
        let migrations_per_s = load.migrations_per_min / 60.0 * self.get_emigration_weight();
        for _ in 0..progress.migrations.take_due(migrations_per_s * share_s) {
            counters.migrations += u64::from(self.migrate_object(counters.migrations).is_some());
        }
        // Despawns come first, so that an object lives until the zone's next spawn is due.
        let due = progress.despawns.take_due(load.get_despawns_per_s() * share_s);
        counters.despawns += self.repeat_operation(due, Self::despawn_object);
        let due = progress.spawns.take_due(load.spawns_per_s * share_s);
        counters.spawns += self.repeat_operation(due, Self::spawn_object);
    }

    /// Runs `operation` until it has succeeded `count` times, and returns how often it did. Under
    /// overload, or without a suitable object, the rest is dropped and not queued.
    fn repeat_operation(&mut self, count: u64, operation: impl Fn(&mut Self) -> Option<()>) -> u64 {
        let (mut success_count, mut failure_count) = (0, 0);
        while success_count < count && failure_count < MAX_FAILURE_COUNT {
            match operation(self) {
                Some(()) => success_count += 1,
                None => failure_count += 1,
            }
        }
        success_count
    }

    /// Returns a uniformly chosen game object of this zone that `is_suitable` accepts.
    fn pick_object(&mut self, is_suitable: impl Fn(ObjectId, Kind) -> bool) -> Option<ObjectId> {
        // In a zone that most objects have left, few picks are needed to try them all.
        (0..MAX_OBJECT_PICK_COUNT.min(16 * self.zone.get_object_count())).find_map(|_| {
            let (object, kind) = self.zone.pick_random_object();
            is_suitable(object, Kind::from_name(kind)?).then_some(object)
        })
    }

    /// Returns whether another server than this one runs `shard`.
    fn is_remote(&self, shard: ShardId) -> bool {
        self.zone.get_server(shard) != self.zone.get_server(self.zone.get_shard())
    }

    /// If `result` is a refusal for residency, sends `message`, which does the same once `object` has
    /// loaded. The operation is then late, and neither lost nor applied to another object.
    fn send_if_nonresident(
        &mut self,
        result: Result<()>,
        object: ObjectId,
        message: impl worldcut::Message,
    ) -> Option<()> {
        match result {
            Err(error) if error.code == Error::NOT_RESIDENT => self.send_message(object, message),
            result => result.ok(),
        }
    }

    /// Sends `message` from the zone's own object.
    fn send_message(&mut self, to: ObjectId, message: impl worldcut::Message) -> Option<()> {
        let from = self.zone.get_zone_object();
        self.zone.run_handler(from, |context| context.send(to, message, &[])).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn staggered_quotas_add_up_to_a_low_rate_at_every_tick() {
        let mut quotas: Vec<_> = (0..128).map(|shard| Quota::new(ShardId(shard), 128)).collect();
        let mut total = 0;
        for tick in 1..=10_000 {
            total += quotas.iter_mut().map(|quota| quota.take_due(0.13 / 128.0)).sum::<u64>();
            assert!((total as f64 - 0.13 * f64::from(tick)).abs() < 3.0, "tick {tick}: {total}");
        }
    }

    #[test]
    fn the_zones_together_miss_less_than_one_operation_in_any_span() {
        let mut quotas: Vec<_> = (0..24).map(|shard| Quota::new(ShardId(shard), 24)).collect();
        let rate = 0.97;
        let counts: Vec<u64> = (0..1_000)
            .map(|_| quotas.iter_mut().map(|quota| quota.take_due(rate / 24.0)).sum())
            .collect();
        for span in counts.windows(39) {
            let count = span.iter().sum::<u64>();
            assert!((count as f64 - rate * 39.0).abs() < 1.0, "{count} operations in 39 ticks");
        }
    }
}
