//! A saved timer or job that ends its server must not end one server after another.
//!
//! This binary is both the test and, when a cluster starts it as a node, the faulty game.

use std::io::Write;
use std::process::{Command, ExitCode};
use std::time::Duration;

use anyhow::{Result, ensure};
use libtest_mimic::{Arguments, Failed, Trial};
use rustix::thread::{CpuSet, gettid, sched_getcpu, sched_setaffinity};
use serde::{Deserialize, Serialize};
use serde_json::json;
use worldcut::admin::AdminClient;
use worldcut::cluster::{Cluster, Config};
use worldcut::{Context, Game, Message, ObjectId, Outcome, ShardId, Stored};
use worldcut_client::{Client, ClientOptions};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::admin::ClusterStatus;
use worldcut_protocol::protocol::session::Principal;

const TEST_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_PERIOD: Duration = Duration::from_millis(100);
/// With this, a starved server adds no rollback of its own.
const LONG_FAILURE_TIMEOUT_MS: u64 = 12_000;
const OBJECT_COUNT: usize = 200;
/// A line break, a line in the log's format, and escape sequences with 7-bit and 8-bit introducers.
const FORGED_TEXT: &str = "\n2000-01-01T00:00:00Z ERROR forged\n\x1b[2J\u{9b}2J\r\x07";
const SECOND_ROLLBACK_ERROR: &str = "the handler has caused a second rollback";

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1)]
struct Fail {
    mode: String,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 2)]
struct Schedule {
    mode: String,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 3)]
struct FailInJob(String);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 4)]
struct FinishJob;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 5)]
struct StartJob {
    mode: String,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 6)]
struct ScheduleJob {
    mode: String,
}

fn fail(_: &mut Context, Fail { mode }: Fail) -> Outcome<Fail> {
    cause_failure(&mode)
}

fn cause_failure(mode: &str) -> ! {
    match mode {
        "abort" => std::process::abort(),
        "exit" => std::process::exit(3),
        "immediate_exit" => signal_hook::low_level::exit(3),
        "starved_spin" => spin_with_little_cpu_time(),
        "kill" => panic!("{:?}", signal_hook::low_level::raise(signal_hook::consts::SIGKILL)),
        // SAFETY: none. The first page is never mapped, so the write ends the process.
        #[expect(unsafe_code, reason = "safe code cannot cause a segmentation fault")]
        "segfault" => panic!("{:?}", unsafe { (8 as *mut u8).write_volatile(1) }),
        "overflow" => panic!("returned {}", recurse(0)),
        "worker_overflow" => panic!("{:?}", std::thread::spawn(|| recurse(0)).join()),
        "hang" => loop {
            std::thread::sleep(Duration::from_secs(1));
        },
        FORGED_TEXT => {
            tracing::warn!(field = %mode, "the game logs {mode}");
            panic!("{mode}")
        }
        _ => panic!("a deliberate panic"),
    }
}

/// Leaves this thread under 1% of a core. A busy host only lowers that share.
fn spin_with_little_cpu_time() -> ! {
    fn spin_forever() -> ! {
        loop {
            std::hint::spin_loop();
        }
    }
    let mut cores = CpuSet::new();
    cores.set(sched_getcpu());
    sched_setaffinity(None, &cores).unwrap();
    // These threads inherit the affinity, and keep the normal priority.
    (0..2).for_each(|_| drop(std::thread::spawn(|| spin_forever())));
    rustix::process::setpriority_process(Some(gettid()), 19).unwrap();
    spin_forever()
}

fn schedule(context: &mut Context, Schedule { mode }: Schedule) -> Outcome<Schedule> {
    context.start_timer(40, Fail { mode });
    context.reply(())
}

fn recurse(depth: u64) -> u64 {
    if depth == u64::MAX { 0 } else { std::hint::black_box(recurse(depth + 1)) + 1 }
}

fn register_game(game: &mut Game) {
    game.add_action("fail", fail);
    game.add_default_handler(fail);
    game.add_action("schedule", schedule);
    // One timer on each of many objects.
    game.add_action("spread", |context, Schedule { mode }| {
        for _ in 0..OBJECT_COUNT {
            context.create_object("chest", Schedule { mode: mode.clone() })?;
        }
        context.reply(())
    });
    game.add_default_handler(schedule);
    game.add_job(|FailInJob(mode)| cause_failure(&mode));
    game.add_continuation(|context, FinishJob, reply| reply.and_then(|()| context.reply(())));
    game.add_default_handler(|context, StartJob { mode }| {
        context.start_job(FailInJob(mode), FinishJob)
    });
    game.add_action("start_job", |context, job: StartJob| {
        context.call(ObjectId::from_zone(ShardId(1)), job, &[])
    });
    game.add_action("schedule_job", |context, ScheduleJob { mode }| {
        context.start_timer(40, StartJob { mode });
        context.reply(())
    });
}

/// Returns the error code of the action's durable result, or "ok".
async fn perform_action(client: &Client, kind: &str, mode: &str) -> Result<String> {
    let outcome =
        client.submit(&json!({"kind": kind, "mode": mode})).await?.wait_for_outcome().await;
    let worldcut_client::Outcome::Durable(result) = outcome else {
        anyhow::bail!("{kind} ended as {outcome:?}");
    };
    Ok(result.value.map_or_else(|error| error.code, |_| "ok".into()))
}

struct Fixture<'a> {
    cluster: &'a Cluster,
    admin: AdminClient,
    client: Client,
}

impl<'a> Fixture<'a> {
    async fn start(cluster: &'a Cluster) -> Result<Self> {
        cluster.start_all()?;
        let admin = cluster.connect_admin().await?;
        cluster.get_startup().wait_until_running(&admin).await?;
        let token = cluster.issue_token(ObjectId::from_zone(ShardId(0)), Principal::Player)?;
        let options = ClientOptions::new(cluster.list_gateway_urls(), token);
        let client = Client::connect(ClientOptions { resubmit_lost: true, ..options }).await?;
        Ok(Self { cluster, admin, client })
    }
}

async fn wait_for_warning(admin: &AdminClient, expected: &str) {
    loop {
        let warnings = admin.get_status().await.map(|status| status.warnings).unwrap_or_default();
        if warnings.iter().any(|warning| warning.contains(expected)) {
            return;
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
}

async fn wait_for_exit(cluster: &Cluster) -> Result<NodeId> {
    loop {
        for server in cluster.get_topology().list_nodes(Role::Server) {
            if cluster.get_pid(server)?.is_none() {
                return Ok(server);
            }
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
}

/// No server restarts, so the processes that the handler ends must report it themselves.
async fn check_saved_timer(
    Fixture { cluster, admin, client }: Fixture<'_>,
    mode: &str,
    rollback_count: usize,
) -> Result<()> {
    ensure!(perform_action(&client, "fail", "panic").await? == "internal");
    ensure!(perform_action(&client, "schedule", mode).await? == "ok");
    wait_for_warning(&admin, "quarantined").await;
    ensure!(perform_action(&client, "fail", mode).await? == "quarantined");
    ensure!(perform_action(&client, "schedule", mode).await? == "ok");
    let rollbacks = admin.get_status().await?.rollbacks;
    ensure!(rollbacks.len() == rollback_count, "expected {rollback_count}, found {rollbacks:?}");
    let path = cluster.get_data_directory(wait_for_exit(cluster).await?).join("fatal-handler");
    ensure!(std::fs::read(path)?.is_empty(), "a patched build would report the handler again");
    Ok(())
}

/// After the quarantine, the job of another object still runs, and a panic is its result.
async fn check_saved_job(
    Fixture { cluster, admin, client }: Fixture<'_>,
    mode: &str,
) -> Result<()> {
    ensure!(perform_action(&client, "schedule_job", mode).await? == "ok");
    wait_for_warning(&admin, "quarantined").await;
    // The quarantine precedes the end of the process.
    while !admin.get_status().await.is_ok_and(|status| !status.rollbacks.is_empty()) {
        tokio::time::sleep(POLL_PERIOD).await;
    }
    ensure!(perform_action(&client, "start_job", "panic").await? == "internal");
    // This timer follows the one that the rollback has restored.
    ensure!(perform_action(&client, "schedule", "panic").await? == "ok");
    let has_failed =
        |handler: &serde_json::Value| handler["name"] == "Fail" && handler["error_count"] == 1;
    while !run_command(cluster, "handler list")?
        .as_array()
        .is_some_and(|it| it.iter().any(has_failed))
    {
        tokio::time::sleep(POLL_PERIOD).await;
    }
    let rollbacks = admin.get_status().await?.rollbacks;
    ensure!(rollbacks.len() == 1, "{SECOND_ROLLBACK_ERROR}: {rollbacks:?}");
    Ok(())
}

/// Only supervisors can report this job. The job of another object still runs afterwards.
async fn check_silent_job(
    Fixture { cluster, admin, client }: Fixture<'_>,
    mode: &str,
) -> Result<()> {
    cluster.start_supervisor(None)?;
    ensure!(perform_action(&client, "schedule_job", mode).await? == "ok");
    wait_for_warning(&admin, "quarantined").await;
    ensure!(perform_action(&client, "start_job", "panic").await? == "internal");
    let handlers = &run_command(cluster, "status")?["quarantined_handlers"];
    let is_job = |handler: &serde_json::Value| handler["tag"] == FailInJob::TAG;
    ensure!(handlers.as_array().is_some_and(|it| it.len() == 1 && is_job(&it[0])), "{handlers}");
    Ok(())
}

/// Ends at the second rollback, without waiting for a later quarantine.
async fn check_single_rollback(
    Fixture { cluster, admin, client }: Fixture<'_>,
    kind: &str,
    mode: &str,
) -> Result<()> {
    cluster.start_supervisor(None)?;
    ensure!(perform_action(&client, "fail", "panic").await? == "internal");
    let _action = client.submit(&json!({"kind": kind, "mode": mode})).await?;
    loop {
        if let Ok(ClusterStatus { rollbacks, warnings, .. }) = admin.get_status().await {
            ensure!(rollbacks.len() < 2, "{SECOND_ROLLBACK_ERROR}: {rollbacks:?}");
            if warnings.iter().any(|warning| warning.contains("quarantined")) {
                return Ok(());
            }
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
}

/// The client's own object has no timer, and its result is durable only if snapshots complete again.
async fn check_many_timers(
    Fixture { cluster, admin, client }: Fixture<'_>,
    mode: &str,
) -> Result<()> {
    cluster.start_supervisor(None)?;
    ensure!(perform_action(&client, "spread", mode).await? == "ok");
    wait_for_warning(&admin, "on all objects").await;
    ensure!(perform_action(&client, "fail", mode).await? == "quarantined");
    Ok(())
}

fn run_command(cluster: &Cluster, arguments: &str) -> Result<serde_json::Value> {
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("--dir").arg(cluster.get_directory()).arg("--json").args(arguments.split(' '));
    let output = command.output()?;
    ensure!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(serde_json::from_slice(&output.stdout)?)
}

async fn check_operator_commands(Fixture { cluster, client, .. }: Fixture<'_>) -> Result<()> {
    const PANIC_COUNT: usize = 50;
    for _ in 1..PANIC_COUNT {
        drop(client.submit(&json!({"kind": "fail", "mode": "panic"})).await?);
    }
    ensure!(perform_action(&client, "fail", "panic").await? == "internal");
    let get_summary = || run_command(cluster, "handler list").map(|handlers| handlers[0].clone());
    while get_summary()?["error_count"] != PANIC_COUNT {
        tokio::time::sleep(POLL_PERIOD).await;
    }
    let summary = get_summary()?;
    ensure!(summary["name"] == "Fail" && summary["busy_seconds"].as_f64() > Some(0.0), "{summary}");
    let log = std::fs::read_to_string(cluster.get_log_path("server-0"))?;
    for line in ["a deliberate panic", "a handler failed"] {
        ensure!((1..PANIC_COUNT / 5).contains(&log.matches(line).count()), "{line}: {log}");
    }

    for (verb, name, code) in
        [("quarantine", Some("Fail"), "quarantined"), ("release", None, "internal")]
    {
        run_command(cluster, &format!("handler {verb} fail"))?;
        ensure!(
            run_command(cluster, "status")?["quarantined_handlers"][0]["name"].as_str() == name
        );
        // The server gets the new placement just after the command returns.
        while perform_action(&client, "fail", "panic").await? != code {}
    }
    ensure!(run_command(cluster, "handler quarantine Missing").is_err());
    Ok(())
}

async fn check_quarantine_without_servers(
    Fixture { cluster, admin, client }: Fixture<'_>,
) -> Result<()> {
    drop(client);
    let list_nodes = |role| Vec::from_iter(cluster.get_topology().list_nodes(role));
    cluster.kill_nodes(&[Role::Server, Role::Manager].map(list_nodes).concat())?;
    cluster.start_nodes(&list_nodes(Role::Manager))?;
    while admin.get_status().await.is_err() {
        tokio::time::sleep(POLL_PERIOD).await;
    }
    ensure!(run_command(cluster, "handler quarantine fail")?["tag"] == 1);
    wait_for_warning(&admin, "quarantined").await;
    Ok(())
}

async fn check_panic_with_blocked_log(Fixture { cluster, client, .. }: Fixture<'_>) -> Result<()> {
    drop(client);
    cluster.stop_all()?;
    for server in cluster.get_topology().list_nodes(Role::Server) {
        let path = cluster.get_log_path(server);
        std::fs::remove_file(&path)?;
        ensure!(Command::new("mkfifo").arg(&path).status()?.success());
        let mut pipe = std::fs::File::options().read(true).write(true).open(path)?;
        // Nobody reads the pipe, so this fills it and never returns.
        std::thread::spawn(move || pipe.write_all(&vec![b'\n'; 16 << 20]));
    }
    let Fixture { client, .. } = Fixture::start(cluster).await?;
    let code = perform_action(&client, "fail", "panic").await?;
    ensure!(code == "internal", "the action ended as {code}");
    Ok(())
}

async fn check_forged_text(Fixture { cluster, client, .. }: Fixture<'_>) -> Result<()> {
    for kind in ["fail", "start_job"] {
        ensure!(perform_action(&client, kind, FORGED_TEXT).await? == "internal");
    }
    loop {
        let servers = cluster.get_topology().list_nodes(Role::Server).collect::<Vec<_>>();
        let logs = servers.into_iter().map(|it| std::fs::read_to_string(cluster.get_log_path(it)));
        let log = logs.collect::<Result<String, _>>()?;
        ensure!(!log.contains("\n2000-"), "the log has a forged line: {log:?}");
        ensure!(!log.contains(|it: char| it.is_control() && it != '\n'), "{log:?}");
        // The handler and the job each have it in a message, a field and a panic.
        if log.matches("ERROR forged").count() >= 6 {
            return Ok(());
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
}

/// The action is in no snapshot, so no other server can run it and report the handler.
async fn check_report_after_restart(Fixture { cluster, admin, client }: Fixture<'_>) -> Result<()> {
    ensure!(perform_action(&client, "fail", "panic").await? == "internal");
    cluster.kill_nodes(&Vec::from_iter(cluster.get_topology().list_nodes(Role::Manager)))?;
    drop(client.submit(&json!({"kind": "fail", "mode": "abort"})).await?);
    wait_for_exit(cluster).await?;
    drop(client);
    cluster.start_all()?;
    wait_for_warning(&admin, "quarantined").await;
    Ok(())
}

fn run_test(
    failure_timeout_ms: u64,
    check: impl AsyncFnOnce(Fixture) -> Result<()>,
) -> Result<(), Failed> {
    run_test_with_settings(&format!("failure.timeout_ms = {failure_timeout_ms}"), check)
}

fn run_test_with_settings(
    settings: &str,
    check: impl AsyncFnOnce(Fixture) -> Result<()>,
) -> Result<(), Failed> {
    let directory = tempfile::tempdir()?;
    let config = Config::parse(&format!(
        "cluster = {{ machines = 3, servers = 3, shards_per_server = 1 }}\n{settings}"
    ))?;
    // A name, unlike an address, must be resolved after the failure.
    let hosts = vec!["localhost".to_owned(); 3];
    let cluster = Cluster::create_on_hosts(directory.path().join("cluster"), &config, &hosts)?;
    let test = async { check(Fixture::start(&cluster).await?).await };
    let test = async { tokio::time::timeout(TEST_TIMEOUT, test).await? };
    let result = tokio::runtime::Runtime::new()?.block_on(test);
    cluster.stop_all()?;
    result.map_err(|error| format!("{error:#}").into())
}

/// Acts as `#[should_panic(expected = ...)]`, which this harness lacks.
fn expect_failure(result: Result<(), Failed>, expected: &str) -> Result<(), Failed> {
    match result {
        Ok(()) => Err(format!("the known issue is fixed: expected the error {expected:?}").into()),
        Err(error) if error.message().is_some_and(|it| it.contains(expected)) => Ok(()),
        Err(error) => Err(error),
    }
}

fn main() -> ExitCode {
    if std::env::args().any(|argument| argument.starts_with("--dir")) {
        return worldcut::run_cli(register_game);
    }
    // A handler that blocks is told from a starved server only when it blocks a second one.
    let cases = [("abort", 1), ("exit", 1), ("overflow", 1), ("segfault", 1), ("hang", 2)];
    let mut trials = Vec::from(cases.map(|(mode, count)| {
        Trial::test(format!("a_saved_{mode}_is_quarantined_by_rollback_{count}"), move || {
            run_test(LONG_FAILURE_TIMEOUT_MS, async |it| check_saved_timer(it, mode, count).await)
        })
    }));
    trials.extend(["abort", "exit", "overflow", "segfault"].map(|mode| {
        Trial::test(format!("a_job_that_ends_in_{mode}_is_quarantined_by_rollback_1"), move || {
            run_test(LONG_FAILURE_TIMEOUT_MS, async |it| check_saved_job(it, mode).await)
        })
    }));
    trials.extend(["immediate_exit", "kill"].map(|mode| {
        Trial::test(format!("a_job_that_ends_in_{mode}_is_quarantined"), move || {
            run_test(LONG_FAILURE_TIMEOUT_MS, async |it| check_silent_job(it, mode).await)
        })
    }));
    trials.push(Trial::test("without_a_leader_the_restarted_server_reports_the_handler", || {
        run_test(2_000, check_report_after_restart)
    }));
    trials.extend(["abort", "kill"].map(|mode| {
        Trial::test(
            format!("a_timer_that_ends_in_{mode}_is_quarantined_on_all_objects"),
            move || run_test(LONG_FAILURE_TIMEOUT_MS, async |it| check_many_timers(it, mode).await),
        )
    }));
    trials.push(Trial::test("an_operator_sees_errors_and_sets_and_ends_a_quarantine", || {
        run_test(LONG_FAILURE_TIMEOUT_MS, check_operator_commands)
    }));
    trials.push(Trial::test("a_panic_does_not_wait_for_a_blocked_log", || {
        run_test(2_000, check_panic_with_blocked_log)
    }));
    trials.push(Trial::test("a_players_text_forges_no_log_line", || {
        run_test(LONG_FAILURE_TIMEOUT_MS, check_forged_text)
    }));
    trials.push(Trial::test("an_operator_names_a_handler_that_no_server_has_reported", || {
        run_test(LONG_FAILURE_TIMEOUT_MS, check_quarantine_without_servers)
    }));
    let known_issues = [
        ("saved_immediate_exit", "schedule", "immediate_exit", LONG_FAILURE_TIMEOUT_MS),
        (
            "job_that_ends_in_immediate_exit",
            "schedule_job",
            "immediate_exit",
            LONG_FAILURE_TIMEOUT_MS,
        ),
        ("job_whose_thread_overflows", "schedule_job", "worker_overflow", LONG_FAILURE_TIMEOUT_MS),
        ("saved_starved_spin", "schedule", "starved_spin", 2_000),
    ];
    trials.extend(known_issues.map(|(name, kind, mode, timeout_ms)| {
        Trial::test(format!("known_issue_a_{name}_is_quarantined_by_rollback_1"), move || {
            // Real-time priority would give the spinning thread its core back.
            let settings =
                format!("failure.timeout_ms = {timeout_ms}\nserver.boost_late_ticks = false");
            let result = run_test_with_settings(&settings, async |it| {
                check_single_rollback(it, kind, mode).await
            });
            expect_failure(result, SECOND_ROLLBACK_ERROR)
        })
    }));
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
