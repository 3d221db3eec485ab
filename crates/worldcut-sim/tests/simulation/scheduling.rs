//! Handlers that take time. The checkers fail every run with a tick gap above 100 ms or a rollback.

use std::time::Duration;

use worldcut_protocol::ids::{ObjectId, ShardId};
use worldcut_protocol::protocol::admin::AdminRequest;
use worldcut_sim::game::{Operation, Work};
use worldcut_sim::{Fault, Plan, Simulation};

use crate::support::*;

/// The first two share a shard, and the third is on another server.
const BUSY_PLAYER: usize = 0;
const UNRELATED_PLAYER: usize = 3;
const REMOTE_PLAYER: usize = 1;

fn start_idle_cluster() -> Result<Simulation> {
    let mut plan = Plan { has_views: false, ..Plan::without_faults(1) };
    plan.settings.manager.balance = false;
    start_cluster(plan)
}

fn build_computation(cost_us: u64) -> Box<Work> {
    Work::Compute { cost_us }.into()
}

/// Makes payments to and from the unrelated player for `duration`. Each must succeed within
/// `max_latency`, and snapshots must complete meanwhile.
fn check_unrelated_player(
    simulation: &mut Simulation,
    duration: Duration,
    max_latency: Duration,
) -> Result {
    let end_time = simulation.get_time() + duration;
    while simulation.get_time() < end_time {
        for (from, to) in [(UNRELATED_PLAYER, REMOTE_PLAYER), (REMOTE_PLAYER, UNRELATED_PLAYER)] {
            let (start, action) = (simulation.get_time(), submit_payment(simulation, from, to));
            wait_for_result(simulation, action)?;
            let latency = simulation.get_time() - start;
            assert!(latency <= max_latency, "a payment of player {from} took {latency:?}");
        }
        assert!(has_progress(simulation, milliseconds(400))?, "no snapshot completed");
    }
    Ok(())
}

/// Submits `action_count` actions that each do `work`, and checks the first seconds of the backlog.
fn check_backlog(action_count: usize, work: Work, max_latency_ms: u64) -> Result {
    let mut simulation = start_idle_cluster()?;
    for _ in 0..action_count {
        simulation.submit_action(BUSY_PLAYER, Operation::Work(work.clone()));
    }
    check_unrelated_player(&mut simulation, milliseconds(3_000), milliseconds(max_latency_ms))?;
    assert_eq!(simulation.finish()?.rollback_count, 0);
    Ok(())
}

#[test]
fn pipelined_slow_actions_delay_only_their_player() -> Result {
    check_backlog(200, *build_computation(20_000), 70)
}

#[test]
fn slow_timers_of_one_object_delay_no_other() -> Result {
    check_backlog(1, Work::Repeat(500, Work::Delay(1, build_computation(14_000)).into()), 60)
}

#[test]
fn slow_timers_requests_and_tick_handlers_of_many_objects_delay_no_other() -> Result {
    let work = build_computation(14_000);
    for work in [Work::Delay(1, work.clone()), Work::Tick(1, work.clone()), *work] {
        check_backlog(1, Work::Repeat(500, Work::Spawn(work.into()).into()), 60)?;
    }
    Ok(())
}

#[test]
fn slow_continuations_of_many_objects_delay_no_other() -> Result {
    for request in [*build_computation(0), Work::Fail] {
        let (to, then) = (ObjectId::from_zone(ShardId(1)), build_computation(14_000));
        let call = Work::Call { to, request: request.into(), then };
        check_backlog(1, Work::Repeat(500, Work::Spawn(call.into()).into()), 60)?;
    }
    Ok(())
}

#[test]
#[should_panic(expected = "did not tick for")]
fn known_issue_an_unpredicted_handler_of_70_ms_keeps_tick_gaps_below_100_ms() {
    for delay_ms in (0..50).step_by(10) {
        let mut simulation = start_idle_cluster().unwrap();
        simulation.run_for(milliseconds(delay_ms)).unwrap();
        simulation.submit_action(BUSY_PLAYER, Operation::Work(*build_computation(70_000)));
        simulation.finish().unwrap_or_else(|violation| panic!("{violation}"));
    }
}

#[test]
fn slow_tick_handlers_among_cheap_ones_do_not_stretch_a_tick() -> Result {
    let mut simulation = start_idle_cluster()?;
    for (worker_count, cost_us) in [(40, 0), (20, 14_000)] {
        let worker = Work::Spawn(Work::Tick(30, build_computation(cost_us)).into());
        simulation
            .submit_action(BUSY_PLAYER, Operation::Work(Work::Repeat(worker_count, worker.into())));
        simulation.run_for(milliseconds(100))?;
    }
    check_unrelated_player(&mut simulation, milliseconds(1_000), milliseconds(60))?;
    simulation.finish().map(drop)
}

#[test]
fn many_short_timers_do_not_stretch_a_tick() -> Result {
    check_backlog(1, Work::Repeat(2_000, Work::Delay(1, build_computation(900)).into()), 60)
}

#[test]
fn a_handler_that_is_known_to_outlast_a_period_starts_right_after_a_tick() -> Result {
    let mut simulation = start_idle_cluster()?;
    for index in 0..20 {
        let work = *build_computation(90_000.min(40_000 + index * 10_000));
        let action = simulation.submit_action(BUSY_PLAYER, Operation::Work(work));
        wait_for_result(&mut simulation, action)?;
        simulation.run_for(milliseconds(990 + index * 7 % 50))?;
    }
    simulation.finish().map(drop)
}

#[test]
fn deferred_messages_are_saved_and_survive_a_rollback() -> Result {
    let mut simulation = start_idle_cluster()?;
    let request = Work::Send(ObjectId::from_zone(ShardId(0)), build_computation(10_000));
    simulation.submit_action(BUSY_PLAYER, Operation::Work(Work::Repeat(200, request.into())));
    simulation.run_for(milliseconds(500))?;
    force_rollback(&mut simulation, SERVERS[0])?;
    wait_for_completion(&mut simulation)?;
    assert!(simulation.get_newest_snapshot().in_flight_count > 100);
    simulation.finish().map(drop)
}

/// Starts `worker_count` workers beside `player`, which each try to send a request of `cost_us` to
/// the unrelated player's zone in 60 ticks. Returns the most work that a snapshot had in flight.
fn measure_backlog(player: usize, worker_count: u32, cost_us: u64) -> Result<Duration> {
    let mut simulation = start_idle_cluster()?;
    let request = Work::Send(ObjectId::from_zone(ShardId(0)), build_computation(cost_us));
    let worker = Work::Spawn(Work::Tick(60, request.into()).into());
    simulation.submit_action(player, Operation::Work(Work::Repeat(worker_count, worker.into())));
    check_unrelated_player(&mut simulation, milliseconds(3_000), milliseconds(600))?;
    let counts = simulation.list_snapshots(0).map(|snapshot| snapshot.in_flight_count);
    Ok(Duration::from_micros(counts.max().unwrap_or_default() * cost_us))
}

/// Without admission control, both backlogs would grow to 3 s of work.
#[test]
fn senders_adapt_to_the_delay_of_a_receiver_with_half_the_needed_capacity() -> Result {
    for player in [BUSY_PLAYER, REMOTE_PLAYER] {
        let backlog = measure_backlog(player, 20, 5_000)?;
        assert!((milliseconds(150)..milliseconds(600)).contains(&backlog), "{backlog:?}");
    }
    Ok(())
}

/// These messages are too cheap to be deferred. The byte limit alone would admit over 1 s of them.
#[test]
fn senders_adapt_to_the_delay_of_an_inbox_of_cheap_messages() -> Result {
    let backlog = measure_backlog(REMOTE_PLAYER, 5_000, 19)?;
    assert!((milliseconds(150)..milliseconds(600)).contains(&backlog), "{backlog:?}");
    Ok(())
}

/// Each run of the game's system mints one unit, so the supply counts the ticks of all shards.
#[test]
fn a_shard_makes_up_for_the_ticks_of_a_move_or_a_pause() -> Result {
    let mut simulation = start_cluster(Plan { credits_per_tick: 1, ..build_manual_plan() })?;
    let count_skipped_ticks = |simulation: &mut Simulation| -> Result<i128> {
        simulation.run_for(milliseconds(600))?;
        let snapshot = take_snapshot(simulation)?;
        Ok(i128::from(snapshot.tick_sum) - snapshot.supplies.values().sum::<i128>())
    };
    let expected = count_skipped_ticks(&mut simulation)?;
    for server in SERVERS.repeat(2) {
        for request in
            [AdminRequest::DrainServer { server }, AdminRequest::UndrainServer { server }]
        {
            let request = simulation.send_admin_request(request);
            simulation.wait_for_reply(request)?;
        }
        assert_eq!(count_skipped_ticks(&mut simulation)?, expected, "after a drain of {server}");
    }
    for server in SERVERS {
        simulation.inject_fault(Fault::Pause(vec![server]), milliseconds(400));
        assert_eq!(count_skipped_ticks(&mut simulation)?, expected, "after a pause of {server}");
    }
    Ok(())
}
