//! The `bench` and `demo` commands. `docs/benchmark.md` describes the method and the report.
//!
//! A benchmark has two steps. `run` plays the workload, with the bots of `load` and the faults of
//! `events`, and writes a `recording`. `evaluate` gives that and the stored snapshots to the
//! checkers in `check`, and builds the `report`.

mod check;
mod clock;
mod cohorts;
mod control;
mod demo;
mod evaluate;
mod events;
mod latency;
mod load;
mod monitor;
mod network;
mod operator;
mod readings;
mod recording;
mod recounts;
mod report;
mod residency;
mod run;
mod saturation;
mod scratch;
mod stall;

use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::{Args, Subcommand};
use tokio::signal::unix::{SignalKind, signal};
use worldcut::admin::AdminClient;
use worldcut::cli::{DEFAULT_DIRECTORY, Options, print_json, print_line, start_progress};
use worldcut::cluster::{Cluster, Config};
use worldcut_protocol::settings::MAX_REWRITE_DURATION;

use self::load::Share;
use self::recording::{RecordingWriter, SnapshotId};
use self::report::Report;
use self::scratch::ScratchDirectory;
use crate::workload::Workload;

/// Longer than any `clock_step`, which must not lock the bots out.
const TOKEN_LIFETIME: Duration = Duration::from_secs(50 * 365 * 24 * 60 * 60);
/// How long an operation waits for managers that a fault has left without a leader.
const ADMIN_TIMEOUT: Duration = Duration::from_secs(60);
/// How long an operation may take once the load has ended. The longest is a full snapshot that a
/// rollback restarts at its end.
const OPERATION_TIMEOUT: Duration =
    MAX_REWRITE_DURATION.saturating_mul(2).saturating_add(ADMIN_TIMEOUT);
/// How long after the end of the load every action must be durable.
const MAX_DRAIN_TIMEOUT_S: u64 = 90;

#[derive(Subcommand)]
pub enum Command {
    /// Run a small world with bots and a playable page, until interrupted
    Demo {
        /// Override a key of the workload or the configuration
        #[arg(long = "set", value_name = "KEY=VALUE")]
        overrides: Vec<String>,
    },
    /// Start a cluster for a workload, run it, check it and remove it
    Bench(BenchArguments),
    #[command(hide = true)]
    BenchWorker,
    #[command(hide = true)]
    BenchCleaner {
        #[arg(long)]
        keep: bool,
    },
}

#[derive(Args)]
pub struct BenchArguments {
    /// The workload file
    file: PathBuf,
    /// Override a key of the workload or the configuration
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// Keep the cluster directory, with its logs, after the run
    #[arg(long, conflicts_with = "attach")]
    keep: bool,
    /// Drive the running cluster of --dir; faults are then injected from outside
    #[arg(long)]
    attach: bool,
    /// Generate share I of N of the load; the run starts when all N are ready
    #[arg(long, value_name = "I/N", requires = "output")]
    worker: Option<Share>,
    /// After all workers have ended, read share I of N of the run's snapshots, for --merge
    #[arg(long, value_name = "I/N", requires = "output", conflicts_with = "worker")]
    recount: Option<Share>,
    /// Also run a thread with a server's `tick_cpu_ms` on this host, and report its tick gaps
    #[arg(long, conflicts_with_all = ["recount", "merge"])]
    control: bool,
    /// Run only that control, on a host without load, during the run of N workers
    #[arg(long, value_name = "N", requires = "output", conflicts_with_all = ["worker", "recount", "control"])]
    control_only: Option<NonZeroU32>,
    /// Write the recording to FILE, for --merge, instead of checking it
    #[arg(long, value_name = "FILE", requires = "attach")]
    output: Option<PathBuf>,
    /// Check the recordings of all workers of a run, and print its report
    #[arg(long, value_name = "FILE", num_args = 1.., requires = "attach", conflicts_with = "output")]
    merge: Vec<PathBuf>,
    /// After the load, give up on an action or a snapshot that is not durable in this time
    #[arg(
        long,
        value_name = "SECONDS",
        default_value_t = MAX_DRAIN_TIMEOUT_S,
        value_parser = clap::value_parser!(u64).range(1..=MAX_DRAIN_TIMEOUT_S)
    )]
    drain_timeout: u64,
    /// The prefix of the names of the snapshots that the run retains until it is checked
    #[arg(long, value_name = "NAME", default_value = "bench")]
    run_name: String,
}

pub fn run(options: &Options, command: Command) -> Result<ExitCode> {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    match command {
        Command::Bench(arguments) => {
            let runtime =
                tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build();
            return runtime?.block_on(run_bench(options, &arguments));
        }
        Command::Demo { overrides } => runtime()?.block_on(demo::run_demo(options, &overrides))?,
        Command::BenchWorker => load::serve_standard_input()?,
        Command::BenchCleaner { keep } => scratch::clean_at_end_of_input(&options.directory, keep)?,
    }
    Ok(ExitCode::SUCCESS)
}

/// A workload, and the cluster that it runs on.
struct Plan {
    config: Config,
    workload: Workload,
    cluster: Cluster,
    admin: AdminClient,
    is_attached: bool,
    has_control: bool,
    drain_timeout: Duration,
    run_name: String,
}

impl Plan {
    fn format_snapshot_name(&self, suffix: &str) -> String {
        format!("{}-{suffix}", self.run_name)
    }

    async fn retain_snapshot(&self, name_suffix: &str, is_full: bool) -> Result<SnapshotId> {
        let name = self.format_snapshot_name(name_suffix);
        Ok((&self.admin.create_snapshot(is_full, true, Some(name)).await?).into())
    }

    /// Lists the run's snapshots whose names continue with one of `name_suffixes`, oldest first.
    async fn list_snapshots(&self, name_suffixes: &[&str]) -> Result<Vec<SnapshotId>> {
        let prefixes = Vec::from_iter(name_suffixes.iter().map(|it| self.format_snapshot_name(it)));
        let is_match = |name: &String| prefixes.iter().any(|prefix| name.starts_with(prefix));
        let snapshots = self.admin.list_snapshots().await?;
        let matches = snapshots.iter().filter(|it| it.name.as_ref().is_some_and(is_match));
        Ok(matches.map(SnapshotId::from).collect())
    }

    async fn delete_snapshots(&self) -> Result<()> {
        for snapshot in self.list_snapshots(&["start-", "load-", "event-", "final"]).await? {
            self.admin.delete_snapshot(snapshot.epoch).await?;
        }
        Ok(())
    }
}

async fn run_bench(options: &Options, arguments: &BenchArguments) -> Result<ExitCode> {
    let mut config = Config::load(&arguments.file)?;
    config.apply_overrides(&arguments.overrides)?;
    let workload = Workload::parse(config.get_parameters())?;
    ensure!(workload.duration_s > 0.0, "`duration_s` must be above 0, not {}", workload.duration_s);
    for (index, _) in events::list_events(&workload) {
        events::find_restored_event(&workload, index)?;
    }
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let uses_directory = !arguments.attach && options.directory != Path::new(DEFAULT_DIRECTORY);
    let scratch =
        ScratchDirectory::create(uses_directory.then_some(&options.directory), arguments.keep)?;
    if arguments.keep {
        eprintln!("note: the cluster directory is {}", scratch.get_path().display());
    }
    let run_workload = async {
        let cluster = match arguments.attach {
            true => open_cluster(&options.directory, &config, &workload)?,
            false => start_cluster(scratch.get_path(), &config)?,
        };
        let admin = cluster.connect_admin().await?.with_timeout(ADMIN_TIMEOUT);
        // A run that has left the world blocked is still checked.
        if arguments.merge.is_empty() && arguments.recount.is_none() {
            let admin = admin.with_progress(start_progress("loading shards"));
            cluster.get_startup().wait_until_running(&admin).await?;
        }
        let (is_attached, run_name) = (arguments.attach, arguments.run_name.clone());
        let has_control = arguments.control;
        let drain_timeout = Duration::from_secs(arguments.drain_timeout);
        let plan = Plan {
            config,
            workload,
            cluster,
            admin,
            is_attached,
            has_control,
            drain_timeout,
            run_name,
        };
        execute_plan(&plan, arguments, scratch.get_path()).await
    };
    let report = tokio::select! {
        report = run_workload => report?,
        _ = interrupt.recv() => bail!("interrupted"),
        _ = terminate.recv() => bail!("terminated"),
    };
    drop(scratch);
    let Some(report) = report else { return Ok(ExitCode::SUCCESS) };
    if options.is_json { print_json(&report) } else { print_line(&report) }?;
    Ok(if report.valid { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn start_cluster(directory: &Path, config: &Config) -> Result<Cluster> {
    let _progress = start_progress("starting nodes");
    let cluster = Cluster::create(directory, config)?;
    cluster.enable_fault_hooks()?;
    cluster.tie_nodes_to_process()?;
    cluster.start_all()?;
    Ok(cluster)
}

/// The bots compute the world's objects from `workload`, so it must describe the cluster's world.
fn open_cluster(directory: &Path, config: &Config, workload: &Workload) -> Result<Cluster> {
    let cluster = Cluster::open(directory)?;
    let own = Workload::parse(cluster.get_config().get_parameters())?;
    let has_same_map = config.get_shape().get_map() == cluster.get_topology().map;
    ensure!(
        has_same_map && (own.seed, &own.world) == (workload.seed, &workload.world),
        "the workload's `seed`, `cluster.servers` and [world] must be those of the cluster in {}",
        directory.display()
    );
    ensure!(
        own.game_logic == workload.game_logic,
        "`game_logic` must be that of the cluster in {}, which is set when its servers start",
        directory.display()
    );
    Ok(cluster)
}

/// Returns no report if `--output` leaves the check to a later `--merge`.
async fn execute_plan(
    plan: &Plan,
    arguments: &BenchArguments,
    scratch_directory: &Path,
) -> Result<Option<Report>> {
    if let (Some(share), Some(path)) = (arguments.recount, &arguments.output) {
        return recounts::write_recounts(plan, share, path).await.map(|()| None);
    }
    if let (Some(worker_count), Some(path)) = (arguments.control_only, &arguments.output) {
        return control::record_only_control(plan, worker_count.get(), path).await.map(|()| None);
    }
    let mut paths = arguments.merge.clone();
    if paths.is_empty() {
        let output = arguments.output.as_deref().map(RecordingWriter::create).transpose()?;
        let share = arguments.worker.unwrap_or(Share::WHOLE);
        paths = run::record_run(plan, share, scratch_directory).await?;
        if let Some(mut output) = output {
            paths.iter().try_for_each(|path| output.append_recording(path))?;
            return output.finish().map(|()| None);
        }
    }
    let report = evaluate::evaluate_run(plan, &paths).await?;
    // The snapshots of an invalid run are the evidence.
    if plan.is_attached && report.valid {
        plan.delete_snapshots().await?;
    }
    Ok(Some(report))
}
