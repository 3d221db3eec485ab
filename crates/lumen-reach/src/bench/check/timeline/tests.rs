use super::*;
use crate::bench::recording::SnapshotId;

const SERVER_COUNT: u32 = 4;

fn list_servers(indices: &[u32]) -> Vec<NodeId> {
    indices.iter().map(|index| NodeId::new(Role::Server, *index)).collect()
}

/// Returns an event at 10 s.
fn create_event(impact: Impact, servers: &[u32], duration_s: f64) -> EventRecord {
    EventRecord {
        kind: String::new(),
        target: String::new(),
        impact,
        nodes: list_servers(servers),
        interval: Interval::new(10.0, 10.0 + duration_s),
        is_external: false,
    }
}

/// Each of `rollbacks` has the time at which it was seen and its lost servers. The first one starts
/// generation 2, and all have base 100.
fn create_run(event: EventRecord, rollbacks: &[(f64, &[u32])]) -> ClusterSummary {
    let mut cluster = ClusterSummary { events: vec![event], ..ClusterSummary::default() };
    for (generation, (seen_s, servers)) in (2..).zip(rollbacks) {
        let (cause, lost_servers) = (String::new(), list_servers(servers));
        let info = RollbackInfo { generation, base: 100, unix_time_ms: 0, cause, lost_servers };
        cluster.observations.rollbacks.insert(generation, (info, *seen_s));
    }
    cluster
}

fn assert_rules(cluster: &ClusterSummary, clients: &[ClientSummary], expected: &[&str]) {
    let mut violations = Violations::default();
    Timeline::new(cluster, clients, &Settings::default(), SERVER_COUNT)
        .check_rollbacks(&mut violations);
    assert_eq!(violations.list_rules(), expected, "{:?}", cluster.events);
}

#[test]
fn losing_a_server_explains_a_rollback() {
    for cluster in [
        create_run(create_event(Impact::Terminates, &[1], 0.1), &[(10.2, &[1])]),
        create_run(create_event(Impact::Terminates, &[1, 2], 5.0), &[(10.2, &[1]), (10.4, &[2])]),
        create_run(create_event(Impact::Silences, &[1], 3.0), &[(12.2, &[1])]),
        create_run(create_event(Impact::Terminates, &[0, 1, 2, 3], 1.0), &[(12.0, &[])]),
    ] {
        assert_rules(&cluster, &[], &[]);
    }
}

#[test]
fn nothing_else_explains_a_rollback() {
    let kill = create_event(Impact::Terminates, &[1], 5.0);
    for cluster in [
        create_run(create_event(Impact::Silences, &[1], 0.9), &[(10.8, &[1])]),
        create_run(create_event(Impact::Degrades, &[1], 30.0), &[(15.0, &[1])]),
        create_run(create_event(Impact::Terminates, &[], 5.0), &[(10.2, &[])]),
        create_run(kill.clone(), &[(9.0, &[1])]),
        create_run(kill.clone(), &[(10.2, &[1, 2])]),
        create_run(kill.clone(), &[(10.2, &[1]), (16.0, &[1])]),
        create_run(kill, &[(10.2, &[1]), (16.0, &[])]),
    ] {
        assert_rules(&cluster, &[], &["rollback_without_cause"]);
    }
}

#[test]
fn a_patch_explains_only_its_activation_which_undoes_no_result() {
    let mut cluster = create_run(create_event(Impact::Patches, &[], 0.5), &[(10.2, &[])]);
    assert_rules(&cluster, &[], &["rollback_without_cause"]);
    cluster.observations.rollbacks.get_mut(&2).unwrap().0.cause = PATCH_ACTIVATED.into();
    assert_rules(&cluster, &[], &[]);
    let recovery = Recovery { undone: Some(Interval::new(10.0, 10.1)), ..Default::default() };
    let recoveries = [(Disruption::Rollback(2), recovery)].into();
    let clients = [ClientSummary { recoveries, ..Default::default() }];
    assert_rules(&cluster, &clients, &["patch_undid_result"]);
}

#[test]
fn only_a_restore_may_go_behind_a_durable_notice() {
    let clients = [ClientSummary { newest_durable: [(1, 101)].into(), ..Default::default() }];
    let cluster = create_run(create_event(Impact::Terminates, &[1], 5.0), &[(10.2, &[1])]);
    assert_rules(&cluster, &clients, &["stale_base"]);
    let mut cluster = create_run(create_event(Impact::Restores, &[], 0.0), &[(10.2, &[])]);
    cluster.snapshots.restores.insert(2, SnapshotId { epoch: 100, generation: 1 });
    assert_rules(&cluster, &clients, &[]);
}

#[test]
fn a_rollback_after_a_restore_keeps_what_was_restored_or_became_durable_since() {
    let restore = create_event(Impact::Restores, &[], 0.0);
    let mut cluster = create_run(restore, &[(10.2, &[]), (10.3, &[1])]);
    cluster.events.push(create_event(Impact::Terminates, &[1], 5.0));
    for (restored, durable, expected) in [
        (100, (1, 101), &[][..]),
        (100, (2, 101), &["stale_base"]),
        (101, (1, 50), &["stale_base"]),
    ] {
        cluster.snapshots.restores.insert(2, SnapshotId { epoch: restored, generation: 1 });
        let clients = [ClientSummary { newest_durable: [durable].into(), ..Default::default() }];
        assert_rules(&cluster, &clients, expected);
    }
}

/// Returns 1,000 players who stall at 9.9 s and resume one each millisecond from 11 s on.
fn create_recovering_clients() -> [ClientSummary; 1] {
    let list_times = |first_s| (0..1000).map(|index| first_s + f64::from(index) / 1e3).collect();
    let recovery = Recovery {
        sync_times_s: Vec::new(),
        start_s: 9.9,
        result_times_s: list_times(11.0),
        durable_times_s: list_times(12.0),
        undone: Some(Interval::new(9.75, 10.0)),
    };
    [ClientSummary {
        recoveries: [(Disruption::Rollback(2), recovery)].into(),
        newest_durable_times_s: [(1, 9.5), (2, 14.0)].into(),
        close_times_s: vec![3.0, 10.5, 60.0],
        ..Default::default()
    }]
}

#[test]
fn a_rollback_that_the_status_hides_is_a_violation() {
    let cluster = create_run(create_event(Impact::Terminates, &[1], 5.0), &[]);
    assert_rules(&cluster, &create_recovering_clients(), &["unreported_rollback"]);
}

#[test]
fn resume_times_count_from_the_fault_or_else_from_the_stall() {
    let (clients, settings) = (create_recovering_clients(), Settings::default());
    for (is_external, start_s, resume_ms) in [(false, 10.0, 1997.0), (true, 9.9, 2097.0)] {
        let event = EventRecord { is_external, ..create_event(Impact::Terminates, &[1], 5.0) };
        let cluster = create_run(event, &[(10.2, &[1])]);
        let timeline = Timeline::new(&cluster, &clients, &settings, SERVER_COUNT);
        let report = &timeline.report_events()[0];
        assert_eq!(report.resume_ms.map(f64::round), Some(resume_ms));
        assert_eq!(report.durable_resume_ms.map(f64::round), Some(resume_ms + 1000.0));
        assert_eq!((report.lost_play_ms, report.closed_connections), (250.0, 1));
        assert_eq!(report.durable_pause_ms.map(f64::round), (!is_external).then_some(3497.0));
        let outage = timeline.list_outages()[0];
        assert_eq!(outage.start_s, start_s);
        assert!((12.8..13.0).contains(&outage.end_s), "{outage:?}");
    }
}

#[test]
fn the_resume_after_an_outside_fault_counts_from_the_first_stall_of_any_worker() {
    let mut late_clients = create_recovering_clients();
    late_clients[0].recoveries.values_mut().for_each(|recovery| recovery.start_s += 1.0);
    let event = EventRecord { is_external: true, ..create_event(Impact::Terminates, &[1], 5.0) };
    let (cluster, settings) = (create_run(event, &[(10.2, &[1])]), Settings::default());
    let measure_median = |clients: &[ClientSummary]| {
        Timeline::new(&cluster, clients, &settings, SERVER_COUNT).report_events()[0]
            .median_resume_ms
    };
    let [mixed, punctual] = [late_clients, create_recovering_clients()]
        .map(|clients| Vec::from_iter(clients.into_iter().chain(create_recovering_clients())));
    assert_eq!(measure_median(&mixed), measure_median(&punctual));
}
