//! Runs a range of seeds in parallel, replays one with logs, or measures a large cluster.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::{Parser, Subcommand};
use indicatif::{ProgressBar, ProgressStyle};
use tracing::Level;
use worldcut_sim::{
    Check, Disaster, FaultKind, Plan, ScaleOptions, Statistics, measure_scale, run_plan,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs simulated worldcut clusters under faults, and checks every promise.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Injects only these kinds of faults, instead of the mix that each seed chooses.
    #[arg(long, global = true, value_delimiter = ',')]
    faults: Option<Vec<FaultKind>>,
    /// Loses machines for good until three remain, with cold starts and stale disks in between.
    #[arg(long, global = true)]
    machine_losses: bool,
    /// Starts the random faults only after each loss of a machine, and lets the managers never block.
    #[arg(long, global = true)]
    faults_after_losses: bool,
    /// Gives the players of every seed inputs, a topic and subscriptions.
    #[arg(long, global = true)]
    subscriptions: bool,
    /// Makes half of the actions use spaces, keyed objects, indexes, alarms, jobs or resources.
    #[arg(long, global = true)]
    features: bool,
    /// Lets every seed load lazily, with only misses for this long after each load.
    #[arg(long, global = true)]
    stream_delay_ms: Option<u64>,
    /// Lets the servers of every seed evict cold rows.
    #[arg(long, global = true)]
    evictions: bool,
    /// Makes the servers' rows cross their limit in both directions, with streams of many chunks.
    #[arg(long, global = true)]
    memory_oscillation: bool,
    /// Gives every seed the default interval between snapshots, and cuts on demand.
    #[arg(long, global = true)]
    cuts_on_demand: bool,
    /// Gives every seed routers.
    #[arg(long, global = true)]
    routers: bool,
    /// Gives every seed this many servers, with four on each machine, and routers.
    #[arg(long, global = true)]
    server_count: Option<u32>,
    /// Adds these disasters to every seed, in this order, instead of those that it chooses.
    #[arg(long, global = true, value_delimiter = ',')]
    disasters: Option<Vec<Disaster>>,
}

impl Arguments {
    fn build_plan(&self, seed: u64) -> Plan {
        let mut plan = match &self.faults {
            Some(kinds) => Plan::from_seed(seed).with_faults(kinds),
            None => Plan::from_seed(seed),
        };
        plan.disasters = self.disasters.clone().unwrap_or(plan.disasters);
        plan.stream_delay = self.stream_delay_ms.map(Duration::from_millis).or(plan.stream_delay);
        if self.evictions {
            plan = plan.with_random_resident_limit();
        }
        if self.memory_oscillation {
            plan = plan.with_memory_oscillation();
        }
        if let Some(count) = self.server_count {
            (plan.server_count, plan.machine_count) = (count, count.div_ceil(4).max(3));
        }
        if self.routers || self.server_count.is_some() {
            plan = plan.with_routers();
        }
        if self.cuts_on_demand {
            (plan.settings.snapshot.interval_ms, plan.settings.snapshot.cut_on_demand) = (15, true);
        }
        plan.has_subscriptions = self.subscriptions;
        plan.uses_features = self.features;
        plan.has_faults_only_after_losses = self.faults_after_losses;
        if self.machine_losses { plan.with_machine_losses() } else { plan }
    }
}

#[derive(Subcommand)]
enum Command {
    /// Runs consecutive seeds, and prints those that fail.
    Run {
        #[arg(long, default_value_t = 0)]
        first: u64,
        #[arg(long, default_value_t = 1_000)]
        count: u64,
        /// Default: one for each core.
        #[arg(long)]
        threads: Option<NonZeroUsize>,
    },
    /// Runs one seed, and prints its plan and logs.
    Replay {
        seed: u64,
        /// `info` shows faults, placements and snapshots, `debug` adds the clients' frames, and
        /// `trace` adds every message.
        #[arg(long, default_value_t = Level::INFO)]
        level: Level,
    },
    /// Prints a large cluster's log, and then the duration and cost of its rounds as JSON.
    Scale(ScaleOptions),
}

#[derive(Default)]
struct Totals {
    statistics: Statistics,
    failure_counts: BTreeMap<Check, u64>,
}

fn run_seeds(arguments: &Arguments, first: u64, count: u64, thread_count: usize) -> bool {
    let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} seeds, {eta} left");
    let progress = ProgressBar::new(count).with_style(style.expect("the template is valid"));
    let (next_index, totals) = (AtomicU64::new(0), Mutex::new(Totals::default()));
    let run_worker = || {
        let indices = std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
        for seed in indices.take_while(|index| *index < count).map(|i| first.wrapping_add(i)) {
            let result = run_plan(arguments.build_plan(seed));
            let mut totals = totals.lock().expect("no worker panics");
            match result {
                Ok(statistics) => totals.statistics.add_run(&statistics),
                Err(violation) => {
                    progress.suspend(|| println!("seed {seed}: {violation}"));
                    *totals.failure_counts.entry(violation.check).or_default() += 1;
                }
            }
            progress.inc(1);
        }
    };
    let start_time = Instant::now();
    std::thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_worker))));
    progress.finish_and_clear();

    let Totals { statistics, failure_counts } = totals.into_inner().expect("no worker panics");
    let failure_count: u64 = failure_counts.values().sum();
    println!("{statistics:#?}");
    println!(
        "{count} seeds in {:.1?}, {failure_count} failed {failure_counts:?}",
        start_time.elapsed()
    );
    failure_count == 0
}

fn start_logger(level: Level) {
    let logger = tracing_subscriber::fmt().without_time().with_target(false).with_ansi(false);
    logger.with_max_level(level).init();
}

fn replay_plan(plan: Plan, level: Level) -> bool {
    start_logger(level);
    println!("{plan:?}");
    let result = run_plan(plan);
    println!("{result:?}");
    result.is_ok()
}

fn main() -> anyhow::Result<ExitCode> {
    let arguments = Arguments::parse();
    let has_passed = match arguments.command {
        Command::Run { first, count, threads } => {
            let thread_count = threads.map_or_else(std::thread::available_parallelism, Ok)?;
            run_seeds(&arguments, first, count, thread_count.get())
        }
        Command::Replay { seed, level } => replay_plan(arguments.build_plan(seed), level),
        Command::Scale(options) => {
            start_logger(Level::INFO);
            let report = measure_scale(&options).context("too few snapshots in --duration-ms")?;
            println!("{}", serde_json::to_string(&report)?);
            true
        }
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
