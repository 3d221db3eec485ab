//! Nine machines in three availability zones lose a zone, on nearly equal disks.

mod group_splits;
mod large_cluster;
mod unfinished_copies;

use std::collections::BTreeSet;
use std::time::Duration;

use worldcut_protocol::capacity::SHARED_RESERVE_BYTES;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, ClusterStatus, ZoneLossForecast};
use worldcut_sim::{Fault, OperationKind, Plan, Simulation, StopMode};

use crate::support::*;

const MACHINE_COUNT: u32 = 9;
const ZONE_SIZE: u32 = 3;
/// The size of a store's archive in the new world.
const ARCHIVE_BYTES: u64 = 3_610_000;
const SECOND: Duration = Duration::from_secs(1);
/// The failure timeout, an election and a load.
const MAX_ROLLBACK_STALL: Duration = Duration::from_secs(4);
/// The longest time without a snapshot that counts as uninterrupted saving.
const MAX_SAVING_GAP: Duration = milliseconds(750);

struct Scenario {
    simulation: Simulation,
    /// The size of a store's archive in the new world.
    archive_bytes: u64,
    lost_machines: BTreeSet<u32>,
}

fn to_store(machine: u32) -> NodeId {
    NodeId::new(Role::Store, machine)
}

fn list_zone_machines(zone: u64) -> Vec<u32> {
    let first = (zone % 3) as u32 * ZONE_SIZE;
    (first..first + ZONE_SIZE).collect()
}

fn list_full_stores(status: &ClusterStatus) -> Vec<NodeId> {
    let nodes = status.nodes.iter().filter(|(_, node)| node.is_up);
    let full = nodes.filter(|(_, it)| it.store.as_ref().is_some_and(|it| it.disk_error.is_some()));
    full.map(|(store, _)| *store).collect()
}

/// Each store holds nine groups of 400 kB, and copies one in a second.
fn build_plan(seed: u64) -> Plan {
    let mut plan = Plan {
        machine_count: MACHINE_COUNT,
        machines_per_rack: ZONE_SIZE,
        server_count: MACHINE_COUNT,
        shards_per_server: 3,
        player_count: 27,
        canvas_bytes: 400_000,
        has_views: false,
        store_bytes_per_s: Some(8_000_000),
        mean_action_gap: milliseconds(50),
        ..Plan::without_faults(seed)
    };
    // These move gold and items between shards, but no object, which would change the groups' sizes.
    plan.operation_weights =
        [OperationKind::Tip, OperationKind::Give, OperationKind::Loot].map(|kind| (kind, 1)).into();
    plan.settings.snapshot.interval_ms = 200;
    plan.settings.store.repair_bytes_per_s = 400_000;
    plan.settings.store.segment_age_ms = 2_000;
    plan.settings.store.merge_delay_ms = 1_000;
    plan
}

impl Scenario {
    /// Starts a cluster under load whose disks are up to 4 points less full than `used_percent`.
    fn start(seed: u64, used_percent: u64) -> Result<Self> {
        Self::start_with_plan(build_plan(seed), ARCHIVE_BYTES, used_percent)
    }

    fn start_with_plan(plan: Plan, archive_bytes: u64, used_percent: u64) -> Result<Self> {
        let Plan { seed, machine_count, .. } = plan;
        let simulation = Simulation::new(plan);
        let mut scenario = Self { simulation, archive_bytes, lost_machines: BTreeSet::new() };
        for machine in 0..machine_count {
            scenario.resize_disk(machine, used_percent - (seed + u64::from(machine)).pow(2) % 5);
        }
        scenario.simulation.create_world()?;
        scenario.simulation.start_load();
        scenario.expect_saving(3 * SECOND)?;
        Ok(scenario)
    }

    /// Sets the capacity of which the initial archive takes `used_percent`.
    fn resize_disk(&mut self, machine: u32, used_percent: u64) {
        let capacity_bytes = SHARED_RESERVE_BYTES + self.archive_bytes * 100 / used_percent;
        self.simulation.set_disk_capacity(to_store(machine), capacity_bytes);
    }

    /// Cuts the power of `machines` for `duration`, and expects one rollback and then a snapshot.
    fn lose_machines(&mut self, machines: &[u32], duration: Duration) -> Result {
        let simulation = &mut self.simulation;
        let (placement, start_time) = (simulation.get_placement().clone(), simulation.get_time());
        let mut nodes = list_all_nodes(simulation);
        nodes.retain(|node| machines.contains(&placement.topology.nodes[node].machine));
        self.lost_machines.extend(machines);
        simulation.inject_fault(Fault::Stop(nodes, StopMode::PowerLoss), duration);
        simulation.run_until("the next generation has saved", |simulation| {
            simulation.get_newest_snapshot().generation > placement.generation
        })?;
        let stall = simulation.get_time() - start_time;
        eprintln!("saving has stopped for {stall:?} without machines {machines:?}");
        assert!(stall < MAX_ROLLBACK_STALL, "saving stopped for {stall:?} without {machines:?}");
        assert_eq!(simulation.get_placement().generation, placement.generation + 1);
        Ok(())
    }

    /// Runs for `duration`, in which snapshots must keep completing and no disk may fill.
    fn expect_saving(&mut self, duration: Duration) -> Result {
        let simulation = &mut self.simulation;
        let end_time = simulation.get_time() + duration;
        while simulation.get_time() < end_time {
            let is_saving = has_progress(simulation, MAX_SAVING_GAP)?;
            let (status, time) = (simulation.get_status()?, simulation.get_time());
            assert!(is_saving, "saving has stopped at {time:?}: {:?}", status.warnings);
            assert_eq!(list_full_stores(&status), [], "disks have filled at {time:?}");
        }
        Ok(())
    }

    /// Returns the fewest replicas that any group has on machines that were never lost.
    fn count_min_replicas(&self) -> usize {
        let is_running = |store: &&NodeId| !self.lost_machines.contains(&store.index);
        let groups = self.simulation.get_placement().groups.iter();
        groups.map(|group| group.stores.iter().filter(is_running).count()).min().unwrap()
    }

    fn get_forecast(&mut self) -> Result<ZoneLossForecast> {
        Ok(self.simulation.get_status()?.zone_loss.expect("the world runs"))
    }

    fn has_warning(&mut self, text: &str) -> Result<bool> {
        Ok(self.simulation.get_status()?.warnings.iter().any(|warning| warning.contains(text)))
    }

    /// Keeps saving until every group has one replica in each zone again, and checks the final state.
    fn finish(mut self, expected_rollback_count: u64) -> Result {
        let zone_size = self.simulation.get_plan().machines_per_rack;
        let deadline = self.simulation.get_time() + 90 * SECOND;
        while let Some(group) = self.simulation.get_placement().groups.iter().find(|group| {
            let zones = BTreeSet::from_iter(group.stores.iter().map(|it| it.index / zone_size));
            zones.len() < 3 || group.list_holders().count() > 3
        }) {
            assert!(self.simulation.get_time() < deadline, "{group:?} does not span the zones");
            self.expect_saving(SECOND)?;
        }
        eprintln!("the groups span the zones at {:?}", self.simulation.get_time());
        assert_eq!(self.simulation.finish()?.rollback_count, expected_rollback_count);
        Ok(())
    }
}

#[test]
fn a_lost_zone_is_replaced_on_half_full_disks_and_returns_without_a_rollback() -> Result {
    for seed in 0..3 {
        let mut scenario = Scenario::start(seed, 50)?;
        assert_eq!(scenario.get_forecast()?.shortages, [""; 0]);
        scenario.lose_machines(&list_zone_machines(seed), 28 * SECOND)?;
        scenario.expect_saving(22 * SECOND)?;
        assert_eq!(scenario.count_min_replicas(), 3, "seed {seed}");
        assert!(!scenario.has_warning("replica")?, "seed {seed}");
        scenario.finish(1)?;
    }
    Ok(())
}

#[test]
fn groups_stay_at_two_replicas_until_the_disks_have_space_for_a_third() -> Result {
    for seed in 3..5 {
        let mut scenario = Scenario::start(seed, 62)?;
        let forecast = scenario.get_forecast()?;
        assert!(forecast.missing_disk_bytes > 0 && forecast.shortages.len() == 1, "{forecast:?}");
        scenario.lose_machines(&list_zone_machines(seed), 36 * SECOND)?;
        scenario.expect_saving(20 * SECOND)?;
        assert_eq!(scenario.count_min_replicas(), 2, "seed {seed}");
        assert!(scenario.has_warning("stay at two replicas")?, "seed {seed}");
        (0..MACHINE_COUNT).for_each(|machine| scenario.resize_disk(machine, 40));
        scenario.expect_saving(8 * SECOND)?;
        assert_eq!(scenario.count_min_replicas(), 3, "seed {seed}");
        assert!(!scenario.has_warning("replica")?, "seed {seed}");
        scenario.finish(1)?;
    }
    Ok(())
}

#[test]
fn the_loss_of_a_machine_and_then_a_zone_costs_one_rollback_each() -> Result {
    // The zone is lost before, during and after the repair of the machine's replicas.
    for (seed, delay_ms) in [(5, 2_000), (6, 8_000), (7, 18_000)] {
        let mut scenario = Scenario::start(seed, 50)?;
        let (machine, delay) = (list_zone_machines(seed + 1)[2], milliseconds(delay_ms));
        scenario.lose_machines(&[machine], delay + 24 * SECOND)?;
        scenario.expect_saving(delay)?;
        scenario.lose_machines(&list_zone_machines(seed), 20 * SECOND)?;
        scenario.expect_saving(16 * SECOND)?;
        scenario.finish(2)?;
    }
    Ok(())
}

#[test]
fn the_loss_of_a_zone_and_then_a_machine_costs_one_rollback_each() -> Result {
    for (seed, delay_ms) in [(8, 4_000), (9, 8_000), (10, 18_000)] {
        let mut scenario = Scenario::start(seed, 50)?;
        let delay = milliseconds(delay_ms);
        scenario.lose_machines(&list_zone_machines(seed), delay + 24 * SECOND)?;
        scenario.expect_saving(delay)?;
        scenario.lose_machines(&[list_zone_machines(seed + 1)[seed as usize % 3]], 20 * SECOND)?;
        scenario.expect_saving(16 * SECOND)?;
        scenario.finish(2)?;
    }
    Ok(())
}

#[test]
fn stores_that_fill_after_a_repair_give_up_third_replicas_until_they_can_save() -> Result {
    // The disks shrink during the copies, and after them.
    for (seed, delay_ms) in [(11, 10_700), (12, 18_000)] {
        let mut scenario = Scenario::start(seed, 45)?;
        scenario.lose_machines(&list_zone_machines(seed), 80 * SECOND)?;
        scenario.simulation.run_for(milliseconds(delay_ms))?;
        for store in
            (0..MACHINE_COUNT).filter(|it| !scenario.lost_machines.contains(it)).map(to_store)
        {
            let used_bytes = scenario.simulation.get_used_bytes(store);
            let capacity_bytes = SHARED_RESERVE_BYTES + used_bytes * 11 / 10;
            scenario.simulation.set_disk_capacity(store, capacity_bytes);
        }
        scenario.simulation.run_for(SECOND)?;
        assert!(!has_progress(&mut scenario.simulation, SECOND / 2)?, "seed {seed}");
        scenario.simulation.run_for(40 * SECOND)?;
        scenario.expect_saving(5 * SECOND)?;
        (0..MACHINE_COUNT).for_each(|machine| scenario.resize_disk(machine, 45));
        scenario.finish(1)?;
    }
    Ok(())
}

#[test]
fn a_full_store_keeps_most_of_its_groups() -> Result {
    let mut scenario = Scenario::start(13, 40)?;
    scenario.resize_disk(4, 92);
    scenario.simulation.run_for(35 * SECOND)?;
    scenario.expect_saving(3 * SECOND)?;
    let groups = scenario.simulation.get_placement().groups.iter();
    let group_count = groups.filter(|group| group.stores.contains(&to_store(4))).count();
    assert!((5..9).contains(&group_count), "group_count = {group_count}");
    scenario.finish(0)
}

#[test]
fn a_slow_store_does_not_copy_the_bases_that_their_servers_are_sending_it() -> Result {
    for seed in 0..3 {
        let plan = Plan { store_bytes_per_s: Some(1_500_000), ..build_plan(seed) };
        let mut simulation = start_loaded_cluster(plan)?;
        simulation.run_for(4 * SECOND)?;
        for store in (0..MACHINE_COUNT).map(to_store) {
            let used_bytes = simulation.get_used_bytes(store);
            assert!(used_bytes < 3_800_000, "seed {seed}: {store} holds {used_bytes} bytes");
        }
    }
    Ok(())
}

/// A retained snapshot keeps the old bases, and the new ones would take 65% of each disk too.
#[test]
fn a_full_snapshot_that_does_not_fit_is_refused() -> Result {
    let mut scenario = Scenario::start(14, 65)?;
    let request = request_retained_snapshot(&mut scenario.simulation, false);
    wait_for_snapshot(&mut scenario.simulation, request)?;
    let request = request_retained_snapshot(&mut scenario.simulation, true);
    scenario.expect_saving(10 * SECOND)?;
    let reply = scenario.simulation.wait_for_reply(request)?;
    assert!(matches!(&reply, AdminReply::Failed(it) if it.contains("does not fit")), "{reply:?}");

    scenario.expect_saving(SECOND)?;
    scenario.simulation.hold_messages(|_, _, it| matches!(it, Message::Write(it) if it.is_bulk()));
    scenario.expect_saving(3 * SECOND)?;
    assert!(scenario.simulation.get_held_messages().is_empty(), "a server still writes a base");
    scenario.simulation.release_messages();

    (0..MACHINE_COUNT).for_each(|machine| scenario.resize_disk(machine, 20));
    let request = request_retained_snapshot(&mut scenario.simulation, true);
    wait_for_snapshot(&mut scenario.simulation, request).map(drop)
}

#[test]
#[should_panic(expected = "saving waits for the copy")]
fn known_issue_saving_continues_after_a_second_loss_during_a_repair() {
    let mut simulation = Scenario::start(15, 30).unwrap().simulation;
    let stores = simulation.get_placement().groups[0].stores.clone();
    simulation
        .hold_messages(|_, to, it| to.role == Role::Store && matches!(it, Message::Fetched(_)));
    simulation.inject_fault(Fault::Destroy(vec![stores[0]]), Duration::ZERO);
    simulation.run_for(12 * SECOND).unwrap();
    assert!(has_progress(&mut simulation, SECOND).unwrap());
    simulation.inject_fault(Fault::Destroy(vec![stores[1]]), Duration::ZERO);
    simulation.run_for(SECOND).unwrap();
    assert!(has_progress(&mut simulation, 10 * SECOND).unwrap(), "saving waits for the copy");
}
