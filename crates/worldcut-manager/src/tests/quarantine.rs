//! Reports of handlers that hang or abort.

use worldcut_protocol::ids::{Generation, ObjectId, ShardId, get_serial_offset, pack_unique_id};
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};
use worldcut_protocol::quarantine::{
    HandlerFault, HandlerId, HandlerReport, ProcessEnd, RunningJob,
};

use super::{Cluster, SECOND, to_server};

const HANDLER: HandlerId = HandlerId { object: ObjectId(1), tag: 1 };

/// Returns whether the leader answers that the handler is quarantined.
fn report_handler(cluster: &mut Cluster, server_index: u32, fault: HandlerFault) -> bool {
    let server = to_server(server_index);
    let incarnation = cluster.get_placement().members[&server].incarnation;
    let report = HandlerReport { server, incarnation, handler: HANDLER, fault };
    matches!(cluster.run_request(AdminRequest::ReportHandler(report)), AdminReply::Done)
}

fn build_interruption(tick: u64, generation: Generation) -> HandlerFault {
    HandlerFault::Interrupted { tick, generation, end: ProcessEnd::default() }
}

fn set_build(cluster: &mut Cluster, server_index: u32, program_hash: u64, has_new_build: bool) {
    cluster.edit_server_status(to_server(server_index), move |status| {
        (status.program_hash, status.has_new_build) = (Some(program_hash), has_new_build);
    });
}

#[test]
fn a_fatal_handler_costs_one_rollback_even_if_its_server_does_not_exit() {
    let mut cluster = Cluster::launch(3, 3);
    assert!(report_handler(&mut cluster, 0, HandlerFault::Fatal));
    cluster.run_for(5 * SECOND);
    assert!(cluster.get_placement().quarantined.contains(&HANDLER));
    let causes = cluster.get_status().rollbacks.into_iter().map(|rollback| rollback.cause);
    assert_eq!(Vec::from_iter(causes), ["server-0 ran a handler that hung or aborted"]);
    cluster.expect_progress(SECOND);
}

#[test]
fn a_stalled_handler_is_quarantined_only_while_it_stalls_two_servers() {
    let mut cluster = Cluster::launch(3, 3);
    for reports in [[(0, 1), (0, 2)], [(1, 1), (2, 1)]] {
        for (index, timeout_count) in reports {
            assert!(!report_handler(&mut cluster, index, HandlerFault::Stalled { timeout_count }));
        }
        cluster.run_for(5 * SECOND);
    }
    assert!(cluster.get_placement().quarantined.is_empty());
    assert_eq!(cluster.newest.generation, 1);
    assert!(!report_handler(&mut cluster, 1, HandlerFault::Stalled { timeout_count: 2 }));
    assert!(report_handler(&mut cluster, 2, HandlerFault::Stalled { timeout_count: 1 }));
    cluster.run_for(SECOND);
    assert!(cluster.get_placement().quarantined.contains(&HANDLER));
}

#[test]
fn stalls_quarantine_no_handler_while_most_servers_are_starved() {
    let mut cluster = Cluster::launch(3, 3);
    for index in 0..3 {
        cluster.edit_server_status(to_server(index), |status| status.heartbeat_delay_ms = 50);
    }
    cluster.run_for(SECOND);
    for index in 0..3 {
        assert!(!report_handler(&mut cluster, index, HandlerFault::Stalled { timeout_count: 2 }));
    }
}

#[test]
fn a_quarantine_outlasts_a_cold_start_and_ends_with_a_new_build() {
    let mut cluster = Cluster::launch(3, 3);
    (0..3).for_each(|index| set_build(&mut cluster, index, 1, false));
    cluster.edit_server_status(to_server(0), |status| {
        (status.program_hash, status.fatal_handler) = (Some(1), Some(HANDLER));
    });
    cluster.run_for(SECOND);
    (0..3).for_each(|index| set_build(&mut cluster, index, 1, true));
    cluster.run_for(SECOND);
    assert!(cluster.get_placement().quarantined.contains(&HANDLER));
    cluster.topology.clone().nodes.keys().for_each(|node| cluster.kill_node(*node));
    cluster.start_all();
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_placement().generation, 2);
    for index in 0..3 {
        assert!(cluster.get_placement().quarantined.contains(&HANDLER), "{index}");
        set_build(&mut cluster, index, 2, true);
        cluster.run_for(SECOND);
    }
    assert!(cluster.get_placement().quarantined.is_empty());
}

#[test]
fn an_interrupted_handler_is_quarantined_only_if_rollbacks_replay_it() {
    let mut cluster = Cluster::launch(3, 3);
    let reports = [(1, 100), (2, 200), (3, 300), (3, 300), (4, 301), (5, 300)];
    let results = reports.map(|(incarnation, tick)| {
        let fault = build_interruption(tick, incarnation as u32);
        let report = HandlerReport { server: to_server(0), incarnation, handler: HANDLER, fault };
        matches!(cluster.run_request(AdminRequest::ReportHandler(report)), AdminReply::Done)
    });
    assert_eq!(results, [false, false, false, false, false, true]);
}

/// Returns the id of the first object that shard 0 creates in `generation`.
fn compute_new_object(generation: Generation) -> ObjectId {
    ObjectId(pack_unique_id(ShardId(0), get_serial_offset(generation, 1) + 1).unwrap())
}

/// Sends each report from another process. Returns the number after which the handler is
/// quarantined on all objects.
fn count_reports(reports: impl Iterator<Item = (ObjectId, HandlerFault)>) -> Option<u64> {
    let mut cluster = Cluster::launch(3, 3);
    reports.zip(1..).find_map(|((object, fault), incarnation)| {
        let handler = HandlerId { object, ..HANDLER };
        let report = HandlerReport { server: to_server(0), incarnation, handler, fault };
        cluster.run_request(AdminRequest::ReportHandler(report));
        let all = HandlerId { object: HandlerId::ALL_OBJECTS, ..HANDLER };
        all.is_quarantined(&cluster.get_placement().quarantined).then_some(incarnation)
    })
}

#[test]
fn an_interrupted_handler_is_quarantined_if_each_replay_gives_its_object_another_id() {
    let count_interruptions = |build: fn(u32) -> (ObjectId, u64, Generation)| {
        count_reports(
            (1..20)
                .map(build)
                .map(|(object, tick, generation)| (object, build_interruption(tick, generation))),
        )
    };
    assert_eq!(count_interruptions(|index| (compute_new_object(index), 100, index)), Some(6));
    // Kills of a whole machine, of a world that advances, and of zones, whose ids never change.
    assert_eq!(count_interruptions(|index| (compute_new_object(index), 100, index / 8)), None);
    assert_eq!(count_interruptions(|it| (compute_new_object(it), 10 * u64::from(it), it)), None);
    assert_eq!(count_interruptions(|index| (ObjectId(index.into()), 100, index)), None);
}

#[test]
fn exits_that_interrupt_a_handler_on_saved_objects_do_not_quarantine_it() {
    let reports = (2..20).map(|generation| {
        (compute_new_object(generation - 1), build_interruption(100, generation))
    });
    assert_eq!(count_reports(reports), None);
}

#[test]
fn only_exits_quarantine_a_handler_on_new_objects_while_the_world_advances() {
    let counts = [false, true].map(|has_exited| {
        count_reports((1..20).map(|generation| {
            let (tick, end) =
                (100 * u64::from(generation), ProcessEnd { has_exited, ..Default::default() });
            (compute_new_object(generation), HandlerFault::Interrupted { tick, generation, end })
        }))
    });
    assert_eq!(counts, [None, Some(6)]);
}

/// The out-of-memory killer cannot be told from an operator's `kill`.
#[test]
#[should_panic(expected = "the handler is not quarantined")]
fn known_issue_kills_by_a_handler_on_new_objects_quarantine_it_while_the_world_advances() {
    let reports = (1..20).map(|generation| {
        (
            compute_new_object(generation),
            build_interruption(100 * u64::from(generation), generation),
        )
    });
    assert!(count_reports(reports).is_some(), "the handler is not quarantined");
}

/// Each job has its own caller.
fn build_job(key: u64) -> RunningJob {
    RunningJob { handler: HandlerId { object: ObjectId(key), tag: 9 }, key }
}

/// Reports that a process of `generation` has ended in `tick`, in `handler` and the jobs with `keys`.
/// Returns the quarantined handlers and the directive's `job_isolation_tick` after that.
fn report_end(
    cluster: &mut Cluster,
    (generation, tick): (Generation, u64),
    handler: Option<HandlerId>,
    keys: &[u64],
) -> (Vec<HandlerId>, Option<u64>) {
    report_exit_or_kill(cluster, (generation, tick), handler, keys, true)
}

fn report_exit_or_kill(
    cluster: &mut Cluster,
    (generation, tick): (Generation, u64),
    handler: Option<HandlerId>,
    keys: &[u64],
    has_exited: bool,
) -> (Vec<HandlerId>, Option<u64>) {
    let jobs = std::array::from_fn(|index| keys.get(index).copied().map(build_job));
    let end = ProcessEnd { jobs, has_only_jobs: handler.is_none(), has_exited };
    let report = HandlerReport {
        server: to_server(0),
        incarnation: generation.into(),
        handler: handler.unwrap_or_else(|| build_job(keys[0]).handler),
        fault: HandlerFault::Interrupted { tick, generation, end },
    };
    cluster.run_request(AdminRequest::ReportHandler(report));
    cluster.run_for(SECOND);
    (Vec::from_iter(cluster.get_placement().quarantined.clone()), cluster.newest.job_isolation_tick)
}

#[test]
fn a_fatal_job_is_isolated_and_neither_a_handler_nor_another_job_is_blamed() {
    let cluster = &mut Cluster::launch(3, 3);
    let system = Some(HandlerId { tag: HandlerId::compute_system_tag("long"), ..HANDLER });
    assert_eq!(report_end(cluster, (1, 100), system, &[1, 2]), (vec![], None));
    assert_eq!(report_end(cluster, (2, 101), system, &[1, 2]), (vec![], Some(141)));
    // The next owner had started both before it got the directive.
    assert_eq!(report_end(cluster, (3, 102), system, &[1, 2]), (vec![], Some(142)));
    assert_eq!(report_end(cluster, (4, 500), system, &[2]).0, [build_job(2).handler]);
    cluster.edit_server_status(to_server(1), |status| status.tick = 1_700);
    cluster.run_for(60 * SECOND);
    assert_eq!(cluster.newest.job_isolation_tick, None);
}

#[test]
fn an_isolation_lasts_until_a_long_replay_has_reached_its_tick() {
    let cluster = &mut Cluster::launch(3, 3);
    report_end(cluster, (1, 2_000), None, &[1]);
    report_end(cluster, (2, 2_000), None, &[1]);
    for (tick, expected) in [(2_040, Some(2_040)), (2_700, None)] {
        cluster.edit_server_status(to_server(1), move |status| status.tick = tick);
        cluster.run_for(70 * SECOND);
        assert_eq!(cluster.newest.job_isolation_tick, expected);
    }
}

#[test]
fn a_fatal_handler_is_quarantined_at_once_beside_the_different_jobs_of_each_server() {
    let cluster = &mut Cluster::launch(3, 3);
    let results = [1, 2, 3].map(|it| report_end(cluster, (it, 100), Some(HANDLER), &[it.into()]).0);
    assert_eq!(results, [vec![], vec![], vec![HANDLER]]);
}

#[test]
fn a_long_job_is_not_blamed_for_a_handler_that_runs_at_each_end() {
    let cluster = &mut Cluster::launch(3, 3);
    for generation in 1..10 {
        let time = (generation, 100 * u64::from(generation));
        assert_eq!(report_end(cluster, time, Some(HANDLER), &[7]).0, []);
    }
}

#[test]
fn an_unsaved_job_is_blamed_although_its_isolation_postpones_its_end() {
    // The job runs for 60 ticks.
    assert!(is_caller_blamed(&[100, 100, 200], true));
    assert!(is_caller_blamed(&[100, 100, 200, 300, 400, 500], false));
}

#[test]
fn earlier_kills_of_its_callers_other_jobs_do_not_count_against_a_postponed_job() {
    assert!(!is_caller_blamed(&[100, 1_000, 2_000, 3_000, 3_000, 3_100], false));
}

/// Reports an end in each of `ticks`, each in a job of one caller with another key.
fn is_caller_blamed(ticks: &[u64], has_exited: bool) -> bool {
    let cluster = &mut Cluster::launch(3, 3);
    let handler = build_job(1).handler;
    for (generation, &tick) in (1..).zip(ticks) {
        let job = RunningJob { handler, key: u64::from(generation) };
        let jobs = std::array::from_fn(|index| (index == 0).then_some(job));
        let end = ProcessEnd { jobs, has_only_jobs: true, has_exited };
        let fault = HandlerFault::Interrupted { tick, generation, end };
        let (server, incarnation) = (to_server(0), generation.into());
        let report = HandlerReport { server, incarnation, handler, fault };
        cluster.run_request(AdminRequest::ReportHandler(report));
    }
    cluster.get_placement().quarantined.contains(&handler)
}

#[test]
fn a_job_is_blamed_for_three_exits_or_six_kills() {
    let counts = [true, false].map(|has_exited| {
        let cluster = &mut Cluster::launch(3, 3);
        (1..10).find(|generation| {
            let time = (*generation, 100 * u64::from(*generation));
            !report_exit_or_kill(cluster, time, None, &[7], has_exited).0.is_empty()
        })
    });
    assert_eq!(counts, [Some(3), Some(6)]);
}

#[test]
fn a_fatal_handler_is_quarantined_although_jobs_always_run() {
    let cluster = &mut Cluster::launch(3, 3);
    for (first_generation, tick, object) in [(1, 100, 1), (5, 200, 2)] {
        let handler = HandlerId { object: ObjectId(object), ..HANDLER };
        let results = [&[7][..], &[7], &[7], &[]]
            .into_iter()
            .zip(first_generation..)
            .map(|(keys, generation)| report_end(cluster, (generation, tick), Some(handler), keys));
        let counts = Vec::from_iter(results.map(|(handlers, _)| handlers.len() as u64));
        assert_eq!(counts, [object - 1, object - 1, object - 1, object]);
    }
    assert!(cluster.get_placement().quarantined.iter().all(|it| it.tag == HANDLER.tag));
}

#[test]
fn jobs_are_isolated_only_if_the_same_job_or_the_same_ticks_repeat() {
    let cluster = &mut Cluster::launch(3, 3);
    // The servers of one machine, and then kills in a world that advances.
    for (time, key) in [((1, 100), 1), ((1, 101), 2), ((2, 200), 3), ((3, 300), 4)] {
        assert_eq!(report_end(cluster, time, None, &[key]), (vec![], None));
    }
    assert_eq!(report_end(cluster, (4, 300), None, &[5]), (vec![], Some(340)));
}

#[test]
fn a_stalled_handler_is_quarantined_if_each_replay_gives_its_object_another_id() {
    let count_stalls = |timeout_count| {
        let fault = HandlerFault::Stalled { timeout_count };
        count_reports((1..6).map(|generation| (compute_new_object(generation), fault)))
    };
    assert_eq!([1, 2].map(count_stalls), [None, Some(3)]);
}

#[test]
fn a_handler_that_is_fatal_on_three_objects_is_quarantined_on_all() {
    let mut cluster = Cluster::launch(3, 3);
    let results = [(2, 1), (3, 1), (4, 2), (4, 1)].map(|(object, tag)| {
        let handler = HandlerId { object: ObjectId(object), tag };
        let report = HandlerReport {
            server: to_server(0),
            incarnation: 0,
            handler,
            fault: HandlerFault::Fatal,
        };
        cluster.run_request(AdminRequest::ReportHandler(report));
        HANDLER.is_quarantined(&cluster.get_placement().quarantined)
    });
    assert_eq!(results, [false, false, false, true]);
    assert!(!HandlerId { tag: 2, ..HANDLER }.is_quarantined(&cluster.get_placement().quarantined));
}

#[test]
fn an_operator_releases_a_fatal_handler_until_it_is_fatal_again() {
    let mut cluster = Cluster::launch(3, 3);
    for server_index in 0..2 {
        assert!(report_handler(&mut cluster, server_index, HandlerFault::Fatal));
        cluster
            .run_request(AdminRequest::SetQuarantine { tag: HANDLER.tag, is_quarantined: false });
        cluster.run_for(SECOND);
        assert!(cluster.get_placement().quarantined.is_empty());
    }
}

#[test]
fn a_quarantine_by_an_operator_outlasts_a_new_build() {
    let mut cluster = Cluster::launch(3, 3);
    cluster.run_request(AdminRequest::SetQuarantine { tag: HANDLER.tag, is_quarantined: true });
    for index in 0..3 {
        set_build(&mut cluster, index, 2, true);
    }
    cluster.run_for(SECOND);
    assert!(HANDLER.is_quarantined(&cluster.get_placement().quarantined));
}

#[test]
fn a_quarantine_ends_once_a_rolling_patch_has_reached_every_owner() {
    let mut cluster = Cluster::launch(3, 3);
    (0..3).for_each(|index| set_build(&mut cluster, index, 1, false));
    cluster.run_for(SECOND);
    assert!(report_handler(&mut cluster, 0, HandlerFault::Fatal));
    cluster.run_for(5 * SECOND);
    // Only the first server has loaded a shard from the old build.
    for index in 0..3 {
        set_build(&mut cluster, (index + 1) % 3, 2, index == 0);
        cluster.run_for(SECOND);
        let placement = cluster.get_placement();
        let has_old_owner = (index + 2..4)
            .any(|old| placement.shards.iter().any(|shard| shard.server == to_server(old % 3)));
        assert_eq!(placement.quarantined.contains(&HANDLER), has_old_owner, "{index}");
    }
}

#[test]
fn a_quarantine_ends_with_the_return_to_a_snapshot_of_the_previous_build() {
    let mut cluster = Cluster::launch(3, 3);
    (0..3).for_each(|index| set_build(&mut cluster, index, 2, true));
    cluster.run_for(SECOND);
    assert!(report_handler(&mut cluster, 0, HandlerFault::Fatal));
    cluster.run_for(5 * SECOND);
    assert!(cluster.get_placement().quarantined.contains(&HANDLER));
    (0..3).for_each(|index| set_build(&mut cluster, index, 1, false));
    cluster.run_for(SECOND);
    assert!(cluster.get_placement().quarantined.is_empty());
}

/// Returns a cluster of build 1, in which server-3 is a standby with build 2.
fn launch_with_standby() -> Cluster {
    let mut cluster = Cluster::launch(3, 3);
    (0..3).for_each(|index| set_build(&mut cluster, index, 1, false));
    cluster.run_for(SECOND);
    cluster.run_request(AdminRequest::PreparePatch { program_hash: 2, machine: 0, ports: vec![9] });
    cluster.topology = cluster.get_placement().topology.clone();
    set_build(&mut cluster, 3, 2, false);
    cluster.start_node(to_server(3));
    cluster.run_for(SECOND);
    assert!(cluster.get_status().nodes[&to_server(3)].is_up);
    cluster
}

#[test]
fn the_faults_of_a_standby_quarantine_nothing() {
    let mut cluster = launch_with_standby();
    let (server, fault) = (to_server(3), HandlerFault::Fatal);
    let report = HandlerReport { server, incarnation: u64::MAX, handler: HANDLER, fault };
    cluster.run_request(AdminRequest::ReportHandler(report));
    cluster.run_for(SECOND);
    assert!(cluster.get_placement().quarantined.is_empty(), "after a report");
    cluster.edit_server_status(server, |status| status.fatal_handler = Some(HANDLER));
    cluster.run_for(SECOND);
    assert!(cluster.get_placement().quarantined.is_empty(), "after a restart");
}

#[test]
fn a_standby_does_not_make_its_build_fatal() {
    let mut cluster = launch_with_standby();
    cluster.edit_server_status(to_server(0), |status| {
        (status.program_hash, status.fatal_handler) = (Some(1), Some(HANDLER));
    });
    cluster.run_for(SECOND);
    assert!(cluster.get_placement().quarantined.contains(&HANDLER));
    (0..3).for_each(|index| set_build(&mut cluster, index, 2, true));
    cluster.run_for(SECOND);
    assert!(cluster.get_placement().quarantined.is_empty());
}

#[test]
fn a_quarantine_lasts_while_one_server_has_the_fatal_build() {
    for is_reinstalled in [false, true] {
        let mut cluster = Cluster::launch(3, 3);
        (0..3).for_each(|index| set_build(&mut cluster, index, 1 + u64::from(index == 0), true));
        cluster.run_for(SECOND);
        // A supervisor does not know the incarnation of the process that has ended.
        let (server, fault) = (to_server(0), HandlerFault::Fatal);
        let report = HandlerReport { server, incarnation: u64::MAX, handler: HANDLER, fault };
        cluster.run_request(AdminRequest::ReportHandler(report));
        cluster.kill_node(server);
        cluster.run_for(3 * SECOND);
        assert!(cluster.get_placement().shards.iter().all(|shard| shard.server != server));
        assert!(cluster.get_placement().quarantined.contains(&HANDLER));
        if is_reinstalled {
            cluster.start_node(server);
            cluster.run_for(15 * SECOND);
            assert!(cluster.get_placement().quarantined.contains(&HANDLER));
            set_build(&mut cluster, 0, 1, true);
        }
        cluster.run_for(10 * SECOND);
        assert!(cluster.get_placement().quarantined.is_empty(), "is_reinstalled {is_reinstalled}");
    }
}

#[test]
fn a_quarantine_outlasts_a_reverted_patch_and_a_change_of_leader() {
    let mut cluster = Cluster::launch(3, 3);
    (0..3).for_each(|index| set_build(&mut cluster, index, 1, false));
    cluster.run_for(SECOND);
    assert!(report_handler(&mut cluster, 0, HandlerFault::Fatal));
    // More operations than the catalog keeps.
    for _ in 0..300 {
        cluster.run_request(AdminRequest::SetQuarantine { tag: 2, is_quarantined: false });
    }
    set_build(&mut cluster, 1, 2, true);
    cluster.kill_node(cluster.get_leader());
    cluster.run_for(5 * SECOND);
    set_build(&mut cluster, 1, 1, true);
    cluster.run_for(SECOND);
    assert!(cluster.get_placement().quarantined.contains(&HANDLER));
}

#[test]
fn only_the_build_that_was_last_fatal_keeps_a_quarantine() {
    let mut cluster = Cluster::launch(3, 3);
    for (fatal_hash, next_hash) in [(1, 2), (2, 1)] {
        // The patch has reached one server when the handler ends another.
        for (index, hash) in [(0, fatal_hash), (1, fatal_hash), (2, next_hash)] {
            set_build(&mut cluster, index, hash, true);
        }
        cluster.run_for(SECOND);
        assert!(report_handler(&mut cluster, fatal_hash as u32 - 1, HandlerFault::Fatal));
        (0..3).for_each(|index| set_build(&mut cluster, index, fatal_hash, true));
        cluster.run_for(5 * SECOND);
        assert!(cluster.get_placement().quarantined.contains(&HANDLER));
        (0..3).for_each(|index| set_build(&mut cluster, index, next_hash, true));
        cluster.run_for(SECOND);
        assert!(cluster.get_placement().quarantined.is_empty());
        cluster.kill_all();
        cluster.start_all();
        cluster.run_for(5 * SECOND);
    }
}
