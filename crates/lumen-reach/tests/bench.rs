//! Runs `worldcut bench` on real clusters. A busy machine can miss any deadline, so these tests
//! ignore the violations that concern speed.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use sysinfo::{ProcessRefreshKind, UpdateKind};
use tempfile::TempDir;
use worldcut::cluster::Cluster;
use worldcut_protocol::ids::Role;

const TIMING_RULES: [&str; 3] = ["tick_gap:", "tick_rate:", "rate:"];

/// Shrinks the base workload to suit two cores. The long failure timeout keeps a starved process
/// from counting as lost; a killed one is detected at once anyway.
const OVERRIDES: [&str; 9] = [
    "cluster={machines=3, servers=3, shards_per_server=2}",
    "warmup_s=0.5",
    "duration_s=7",
    "load.players=30",
    "load.actions_per_s=100",
    "load.simulation_messages_per_s=500",
    "load.migrations_per_min=1200",
    "world.objects=600",
    "failure.timeout_ms=5000",
];

fn get_workload_path() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("workloads/faults/base.toml")
}

fn create_command(directory: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_worldcut"));
    command.arg("--json").arg("--dir").arg(directory);
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

fn add_overrides(command: &mut Command) -> &mut Command {
    command.args(OVERRIDES.iter().flat_map(|text| ["--set", text]))
}

fn start_bench(directory: &Path, arguments: &[&str]) -> Child {
    let mut command = create_command(directory);
    add_overrides(command.arg("bench").arg(get_workload_path())).args(arguments).spawn().unwrap()
}

fn run_bench(directory: &Path, arguments: &[&str]) -> Output {
    start_bench(directory, arguments).wait_with_output().unwrap()
}

fn get_error(output: &Output) -> String {
    String::from_utf8_lossy(&output.stderr).into_owned()
}

fn list_violations(output: &Output) -> (Value, Vec<String>) {
    let report = serde_json::from_slice::<Value>(&output.stdout);
    let report = report.unwrap_or_else(|_| panic!("no report: {}", get_error(output)));
    assert_eq!(report["valid"], output.status.success());
    let mut violations: Vec<String> = serde_json::from_value(report["violations"].clone()).unwrap();
    violations.retain(|violation| !TIMING_RULES.iter().any(|rule| violation.starts_with(rule)));
    (report, violations)
}

fn assert_correct(output: &Output) -> Value {
    let (report, violations) = list_violations(output);
    assert!(violations.is_empty(), "{violations:#?}");
    let get_count = |name| report["actions"][name].as_u64().unwrap();
    assert_eq!(get_count("durable"), get_count("scheduled"));
    assert!(get_count("scheduled") >= 699 && get_count("succeeded") > 350, "{report}");
    for cohort in
        ["worst_gateway_durable", "hot_object_durable", "connected_client_durable", "move_result"]
    {
        let latency = &report[format!("{cohort}_latency_ms")];
        assert!(latency["worst_window_p99_with_rollbacks"].as_f64().unwrap() > 0.0, "{report}");
    }
    assert!(report["gateway_moves"].as_u64().unwrap() > 0, "{report}");
    let get_rate = |name| report["network_bytes_per_s"][name].as_f64().unwrap();
    assert!(get_rate("between_machines") >= get_rate("between_racks"), "{report}");
    assert!(get_rate("between_racks") > 1e3 && get_rate("to_clients") > 1e3, "{report}");
    let last = report["checked_snapshots"].as_array().unwrap().last().unwrap();
    assert!(last["checked_characters"].as_u64().unwrap() > 0, "{report}");
    report
}

/// Returns the number of rollbacks.
fn run_events(events: &str) -> u64 {
    let root = TempDir::new().unwrap();
    let directory = root.path().join("cluster");
    let report = assert_correct(&run_bench(&directory, &["--set", &format!("event=[{events}]")]));
    assert!(!directory.exists());
    report["rollbacks"].as_u64().unwrap()
}

/// Like [`run_events`], and checks that each hook of `expected_effects` took effect in its node.
fn run_hook_events(events: &str, expected_effects: &[(&str, &str)]) -> u64 {
    let root = TempDir::new().unwrap();
    let directory = root.path().join("cluster");
    let arguments = ["--keep", "--set", &format!("event=[{events}]")];
    let report = assert_correct(&run_bench(&directory, &arguments));
    let cluster = Cluster::open(directory).unwrap();
    for (node, hook) in expected_effects {
        let log = std::fs::read_to_string(cluster.get_log_path(node)).unwrap();
        assert!(log.contains(&format!("the fault hook {hook} has taken effect")), "{node}: {hook}");
    }
    report["rollbacks"].as_u64().unwrap()
}

#[track_caller]
fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition did not hold in time");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn crashes_and_power_losses_keep_every_durable_action() {
    let rollback_count = run_events(
        r#"{at_s=1, kind="kill", target="server:1", duration_s=1},
           {at_s=4, kind="power_loss", target="all", duration_s=0.5}"#,
    );
    assert!(rollback_count >= 1);
}

#[test]
fn dungeons_open_and_close_through_a_rollback() {
    let root = TempDir::new().unwrap();
    let dungeons = "dungeons={opened_per_s=3, lifetime_s=2, party_size=3, monsters=8}";
    let event = r#"event=[{at_s=2, kind="kill", target="server:1", duration_s=1}]"#;
    let report = assert_correct(&run_bench(
        &root.path().join("cluster"),
        &["--set", dungeons, "--set", event],
    ));
    let snapshots = report["checked_snapshots"].as_array().unwrap();
    assert!(snapshots.iter().any(|it| it["characters_in_dungeons"].as_u64() > Some(0)), "{report}");
    assert!(snapshots.iter().all(|it| it["dungeons"].as_u64() < Some(15)), "{report}");
}

#[test]
fn characters_with_many_components_load_lazily_after_a_crash() {
    let root = TempDir::new().unwrap();
    let event = r#"event=[{at_s=2, kind="kill", target="server:1"}]"#;
    let arguments = ["--set", "world.components_per_character=200", "--set", event];
    let report = assert_correct(&run_bench(&root.path().join("cluster"), &arguments));
    assert!(report["residency"]["resident_ms"].as_u64() > Some(0), "{report}");
}

#[test]
fn a_world_above_the_resident_limit_is_created_played_rewritten_and_failed_over() {
    let root = TempDir::new().unwrap();
    let events =
        r#"event=[{at_s=1, kind="full_snapshot"}, {at_s=3, kind="kill", target="server:1"}]"#;
    let arguments = ["--set", "server.max_resident_bytes=100000", "--set", events];
    let report = assert_correct(&run_bench(&root.path().join("cluster"), &arguments));
    for key in ["evictions", "misses"] {
        assert!(report["residency"][key].as_u64() > Some(0), "{report}");
    }
}

#[test]
fn faults_of_the_other_roles_cause_no_rollback() {
    let rollback_count = run_hook_events(
        r#"{at_s=0, kind="clock_step", target="all", offset_ms=86400000},
           {at_s=0.5, kind="kill", target="gateway:0", duration_s=1},
           {at_s=1, kind="wipe_disk", target="store:1", duration_s=0.5},
           {at_s=2, kind="pause", target="server:2", duration_s=0.5},
           {at_s=3, kind="stale_disk", target="manager:leader", duration_s=1},
           {at_s=4, kind="fill_disk", target="store:0", duration_s=1},
           {at_s=5, kind="slow_net", target="machine:1", duration_s=1, delay_ms=20, loss_fraction=0.05},
           {at_s=5, kind="slow_disk", target="machine:2", duration_s=1, delay_ms=100},
           {at_s=6, kind="corrupt_disk", target="store:2"}"#,
        &[
            ("server-0", "clock_offset_ms"),
            ("store-0", "fill_disk"),
            ("server-1", "slow_net"),
            ("store-2", "slow_disk_ms"),
        ],
    );
    assert_eq!(rollback_count, 0);
}

#[test]
fn a_partitioned_machine_keeps_the_history_consistent() {
    let event = r#"{at_s=0.5, kind="partition", target="machine:1", duration_s=6.4}"#;
    run_hook_events(event, &[("server-1", "partition"), ("store-1", "partition")]);
}

#[test]
fn operations_keep_the_history_consistent() {
    let rollback_count = run_events(
        r#"{at_s=0.5, kind="full_snapshot", label="early"},
           {at_s=1, kind="add_server", target="machine:0"},
           {at_s=1, kind="rewrite", fraction=1.0, over_s=1, size_factor=2},
           {at_s=2, kind="drain", target="server:1"},
           {at_s=3, kind="disconnect", fraction=0.5, over_s=1},
           {at_s=5, kind="restore", label="early"}"#,
    );
    assert_eq!(rollback_count, 1);
}

#[test]
fn a_patch_keeps_every_result() {
    assert_eq!(run_events(r#"{at_s=0.5, kind="patch"}"#), 1);
}

/// A cluster that `up` started, which is stopped when the test ends.
struct RunningCluster(TempDir);

impl RunningCluster {
    fn start() -> Self {
        let cluster = Self(TempDir::new().unwrap());
        let mut command = create_command(cluster.0.path());
        command.args(["up", "--detach", "--workload"]).arg(get_workload_path());
        let output = add_overrides(&mut command).output().unwrap();
        assert!(output.status.success(), "{}", get_error(&output));
        cluster
    }
}

impl Drop for RunningCluster {
    fn drop(&mut self) {
        _ = Cluster::open(self.0.path()).and_then(|cluster| cluster.stop_all());
    }
}

#[test]
fn attached_workers_merge_into_one_checked_history() {
    let cluster = RunningCluster::start();
    let directory = cluster.0.path();
    let paths = [0, 1].map(|index| format!("{}/{index}.recording", directory.display()));
    let control_path = format!("{}/host.control", directory.display());
    let workers = [
        &["--control-only", "2", "--output", &control_path][..],
        &["--worker", "0/2", "--output", &paths[0]],
        &["--worker", "1/2", "--output", &paths[1], "--control"],
    ];
    let workers = workers.map(|it| start_bench(directory, &[&["--attach"], it].concat()));
    for output in workers.map(|worker| worker.wait_with_output().unwrap()) {
        assert!(output.status.success(), "{}", get_error(&output));
    }
    let partial = run_bench(directory, &["--attach", "--merge", &paths[0]]);
    assert!(get_error(&partial).contains("all workers"), "{}", get_error(&partial));
    let counts = [0, 1].map(|index| format!("{}/{index}.recount", directory.display()));
    for (share, path) in [("0/2", &counts[0]), ("1/2", &counts[1])] {
        let output = run_bench(directory, &["--attach", "--recount", share, "--output", path]);
        assert!(output.status.success(), "{}", get_error(&output));
    }
    let arguments =
        ["--attach", "--merge", &paths[0], &paths[1], &counts[0], &counts[1], &control_path];
    let (_, violations) = list_violations(&run_bench(directory, &arguments[..5]));
    assert!(violations.iter().any(|it| it.contains("must be all N")), "{violations:?}");
    let report = assert_correct(&run_bench(directory, &arguments));
    let hosts = report["control"]["hosts"].as_array().unwrap();
    assert_eq!(hosts.len(), 2);
    for host in hosts {
        assert_eq!(host["servers"].as_array().unwrap().len(), 3, "{host}");
        assert!(host["control_max_gap_ms"].as_f64().unwrap() >= 50.0, "{host}");
    }
}

#[test]
fn a_run_whose_cluster_stops_saving_is_reported_and_checked() {
    let cluster = RunningCluster::start();
    let directory = cluster.0.path();
    let [recording, recount] =
        ["0.recording", "0.recount"].map(|name| format!("{}/{name}", directory.display()));
    let common = ["--attach", "--set", "duration_s=3", "--drain-timeout", "2"];
    let build_arguments = |arguments: &[_]| [&common, arguments].concat();
    let mut worker = start_bench(directory, &build_arguments(&["--output", &recording]));
    let mut lines = BufReader::new(worker.stderr.as_mut().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("the warm-up starts")));
    // Without a server the world is blocked, and the stores still answer.
    let nodes = Cluster::open(directory).unwrap();
    for server in nodes.get_topology().list_nodes(Role::Server) {
        nodes.signal_node(server, Signal::STOP).unwrap();
    }
    let outputs = [
        worker.wait_with_output().unwrap(),
        run_bench(directory, &build_arguments(&["--recount", "0/1", "--output", &recount])),
    ];
    outputs.iter().for_each(|output| assert!(output.status.success(), "{}", get_error(output)));
    let output = run_bench(directory, &build_arguments(&["--merge", &recording, &recount]));
    let (report, violations) = list_violations(&output);
    let has_violation = |rule| violations.iter().any(|violation| violation.starts_with(rule));
    let rules = ["saving_stopped:", "unfinished_actions:", "history:", "unreadable_snapshot:"];
    assert_eq!(rules.map(has_violation), [true, true, false, false], "{violations:#?}");
    assert!(report["checked_snapshots"].as_array().unwrap().len() >= 2, "{report}");
}

#[test]
fn a_run_reports_a_load_generator_that_lacks_cpu_time() {
    let root = TempDir::new().unwrap();
    let directory = root.path().join("cluster");
    let mut bench = start_bench(&directory, &["--set", "duration_s=4"]);
    let find_worker = || {
        let mut system = sysinfo::System::new().unwrap();
        let fields = ProcessRefreshKind::nothing().without_tasks().with_cmd(UpdateKind::Always);
        system.refresh_processes_specifics(sysinfo::ProcessesToUpdate::All, true, fields);
        let worker = system.processes().values().find(|process| {
            process.parent() == Some(sysinfo::Pid::from_u32(bench.id()))
                && process.cmd().last().is_some_and(|argument| argument == "bench-worker")
        });
        Pid::from_raw(worker?.pid().as_u32() as i32)
    };
    wait_until(|| find_worker().is_some());
    let worker = find_worker().unwrap();
    while bench.try_wait().unwrap().is_none() && kill_process(worker, Signal::STOP).is_ok() {
        std::thread::sleep(Duration::from_millis(700));
        _ = kill_process(worker, Signal::CONT);
        std::thread::sleep(Duration::from_millis(100));
    }
    let (report, _) = list_violations(&bench.wait_with_output().unwrap());
    let generator = &report["load_generator"];
    assert!(generator["send_delay_p99_ms"].as_f64().unwrap() > 500.0, "{generator}");
    // On an overloaded host the cluster can be slower still.
    let is_cluster_slow = report["durable_latency_ms"]["p99"].as_f64().unwrap() > 2_000.0;
    assert!(generator["is_limit"] == true || is_cluster_slow, "{report}");
}

#[test]
fn actions_that_the_history_lacks_are_a_violation() {
    let cluster = RunningCluster::start();
    let directory = cluster.0.path();
    let paths = ["first", "second"].map(|name| {
        let path = format!("{}/{name}.recording", directory.display());
        let arguments =
            ["--attach", "--set", "duration_s=1", "--run-name", name, "--output", &path];
        let output = run_bench(directory, &arguments);
        assert!(output.status.success(), "{}", get_error(&output));
        path
    });
    let arguments =
        ["--attach", "--set", "duration_s=1", "--run-name", "first", "--merge", &paths[0]];
    let (_, violations) = list_violations(&run_bench(directory, &arguments));
    assert!(matches!(&violations[..], [only] if only.starts_with("history:")), "{violations:?}");
}

#[test]
fn a_killed_benchmark_leaves_no_process_and_no_directory() {
    let root = TempDir::new().unwrap();
    let directory = root.path().join("cluster");
    let pause = r#"event=[{at_s=0, kind="pause", target="server:0"}]"#;
    let mut bench = start_bench(&directory, &["--set", "duration_s=600", "--set", pause]);
    let has_started = || directory.join("worker-0.recording").exists();
    wait_until(|| has_started() || bench.try_wait().unwrap().is_some());
    if !has_started() {
        panic!("the benchmark has ended: {}", get_error(&bench.wait_with_output().unwrap()));
    }
    let cluster = Cluster::open(&directory).unwrap();
    let get_pid = |node| sysinfo::Pid::from_u32(cluster.get_pid(node).unwrap().unwrap());
    let pids: Vec<_> = cluster.list_nodes(None).unwrap().into_iter().map(get_pid).collect();
    // An open `Cluster` rewrites a missing `trust-copy.json`, which would fail the removal.
    drop(cluster);
    let mut system = sysinfo::System::new().unwrap();
    let mut list_states = || {
        system.refresh_processes(sysinfo::ProcessesToUpdate::Some(&pids), true);
        Vec::from_iter(pids.iter().filter_map(|pid| Some(system.process(*pid)?.status())))
    };
    wait_until(|| list_states().contains(&sysinfo::ProcessStatus::Stop));
    bench.kill().unwrap();
    bench.wait().unwrap();
    wait_until(|| !directory.exists());
    wait_until(|| list_states().iter().all(|state| *state == sysinfo::ProcessStatus::Zombie));
}

#[test]
fn bad_input_names_its_cause_and_removes_nothing() {
    let directory = TempDir::new().unwrap();
    let existing_file = directory.path().join("existing_file");
    std::fs::write(&existing_file, "").unwrap();
    for (arguments, expected) in [
        (&["--set", "load.playerz=1"][..], "playerz"),
        (&["--set", "duration_s=0"], "duration_s"),
        (&["--set", r#"event=[{at_s=1, kind="restore", label="absent"}]"#], "absent"),
        (&["--attach", "--worker", "2/2", "--output", "unused"], "I/N"),
        (&["--attach"], "not a cluster directory"),
        (&[], "not empty"),
    ] {
        let output = run_bench(directory.path(), arguments);
        assert!(!output.status.success() && get_error(&output).contains(expected), "{output:?}");
        assert!(existing_file.exists());
    }
}
