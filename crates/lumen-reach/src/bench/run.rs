//! Drives a running cluster through a workload, and records what happens.

use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use worldcut::cli::start_progress;

use super::Plan;
use super::clock::RunClock;
use super::control::record_control;
use super::events::{self, EventRunner};
use super::load::{Order, Share, WorkerPool};
use super::monitor::{ProcessMeter, StatusMonitor, measure_scheduling_delay_ms};
use super::operator::Operator;
use super::recording::{ClusterSummary, Entry, RateLog, RecordingWriter, SnapshotId};
use super::saturation::HostHandshakes;
use super::stall::run_while_saving;

/// For each worker, so that the leader gets as many requests from a hundred as from one.
const BARRIER_POLL_PERIOD: Duration = Duration::from_millis(3);
/// After the load has ended, snapshots are requested at this period, if the interval is long.
const DRAIN_SNAPSHOT_PERIOD: Duration = Duration::from_millis(200);
const PROGRESS_PERIOD: Duration = Duration::from_millis(200);
/// How long the monitor runs on, so that each server has reported the load of the last ticks.
const LAST_LOAD_DELAY_S: f64 = 1.3;
/// How long before the end of the load the last snapshot under load is requested.
const LAST_SAMPLE_LEAD_S: f64 = 0.5;
/// With a longer interval, a snapshot in the middle of the run would change the latencies.
const MAX_CONTINUOUS_INTERVAL_MS: u64 = 1_000;

/// Plays `share` of the players, and returns the paths of the recordings, in `output_directory`.
/// The machine with the first share is the coordinator: it also runs the events and the monitors.
pub async fn record_run(
    plan: &Plan,
    share: Share,
    output_directory: &Path,
) -> Result<Vec<PathBuf>> {
    let progress = start_progress("logging in");
    let workers = WorkerPool::start(plan, share, output_directory).await?;
    let operator = match share.index {
        0 => Some(run_while_saving(plan, Operator::connect(&plan.cluster)).await??),
        _ => None,
    };
    progress.set_message("waiting for the other workers");
    let initial = wait_at_barrier(plan, share).await?;
    let start_time = SystemTime::now();
    let clock = RunClock::new(start_time, plan.workload.warmup_s);
    workers.send_order(&Order::Start(start_time)).await;
    drop(progress);
    if plan.is_attached {
        eprintln!("note: the warm-up starts now, and ends in {} s", plan.workload.warmup_s);
    }

    let mut paths = workers.output_paths.clone();
    let run = async {
        let Some(operator) = operator else { return follow_run(plan, clock, &workers).await };
        let summary = coordinate_run(plan, clock, &workers, &operator, initial).await?;
        let path = output_directory.join("cluster.recording");
        let mut writer = RecordingWriter::create(&path)?;
        writer.append_entry(&Entry::Cluster(Box::new(summary)))?;
        paths.push(path);
        writer.finish()
    };
    let control_path = output_directory.join("control.recording");
    let run_control = async {
        match plan.has_control {
            true => record_control(plan, clock, &control_path).await,
            false => Ok(()),
        }
    };
    let handshakes_path = output_directory.join("handshakes.recording");
    let record_handshakes = async {
        let duration_s = plan.workload.duration_s;
        let handshakes = HostHandshakes::measure(&plan.cluster, share.index, clock, duration_s);
        let mut writer = RecordingWriter::create(&handshakes_path)?;
        writer.append_entry(&Entry::Handshakes(handshakes.await))?;
        writer.finish()
    };
    tokio::select! {
        result = async { tokio::try_join!(run, run_control, record_handshakes) } => result.map(drop)?,
        () = show_progress(plan, clock) => {}
    }
    paths.push(handshakes_path);
    paths.extend(plan.has_control.then_some(control_path));
    Ok(paths)
}

/// Starts the machines of a run together, through the cluster itself: each retains a snapshot with
/// its own name, and waits for all the names. Returns its own, which precedes every action.
async fn wait_at_barrier(plan: &Plan, share: Share) -> Result<SnapshotId> {
    let name_suffix = format!("start-{}", share.index);
    ensure!(
        !list_arrivals(plan).await?.contains(&share.index),
        "snapshot {} is left from an earlier run; choose another --run-name",
        plan.format_snapshot_name(&name_suffix)
    );
    let snapshot = plan.retain_snapshot(&name_suffix, false).await?;
    wait_for_workers(plan, share.count, Duration::ZERO).await?;
    Ok(snapshot)
}

/// Waits until `worker_count` workers are at the barrier. Requests are at least `min_period` apart.
pub async fn wait_for_workers(plan: &Plan, worker_count: u32, min_period: Duration) -> Result<()> {
    while list_arrivals(plan).await?.len() < worker_count as usize {
        tokio::time::sleep(min_period.max(BARRIER_POLL_PERIOD * worker_count)).await;
    }
    Ok(())
}

/// Lists the indices of the workers that are at the barrier.
async fn list_arrivals(plan: &Plan) -> Result<Vec<u32>> {
    let prefix = plan.format_snapshot_name("start-");
    let names = plan.admin.list_snapshots().await?.into_iter().filter_map(|it| it.name);
    Ok(names.filter_map(|name| name.strip_prefix(&prefix)?.parse().ok()).collect())
}

async fn show_progress(plan: &Plan, clock: RunClock) {
    let progress = start_progress("playing");
    let warmup_s = plan.workload.warmup_s;
    progress.set_length((warmup_s + plan.workload.duration_s) as u64);
    loop {
        progress.set_position((warmup_s + clock.get_time_s()) as u64);
        tokio::time::sleep(PROGRESS_PERIOD).await;
    }
}

/// The part of a machine that only generates load.
async fn follow_run(plan: &Plan, clock: RunClock, workers: &WorkerPool) -> Result<()> {
    let announce_events = async {
        for (index, event) in events::list_events(&plan.workload) {
            clock.sleep_until(event.at_s).await;
            let nodes = events::resolve_target(plan, event.target).await.unwrap_or_default();
            workers.send_order(&Order::Event { index, nodes }).await;
        }
        Ok(())
    };
    tokio::try_join!(announce_events, drain_workers(plan, clock, workers)).map(drop)
}

fn has_continuous_snapshots(plan: &Plan) -> bool {
    plan.cluster.get_config().get_settings().snapshot.interval_ms <= MAX_CONTINUOUS_INTERVAL_MS
}

async fn drain_workers(plan: &Plan, clock: RunClock, workers: &WorkerPool) -> Result<()> {
    let request_snapshots = async {
        // Requests from each of a hundred workers would slow the last seconds of the run.
        if has_continuous_snapshots(plan) {
            return std::future::pending().await;
        }
        clock.sleep_until(plan.workload.duration_s).await;
        loop {
            // If no snapshot completes, the workers report their unfinished actions.
            _ = plan.admin.create_snapshot(false, false, None).await;
            tokio::time::sleep(DRAIN_SNAPSHOT_PERIOD).await;
        }
    };
    tokio::select! {
        result = workers.wait_for_exit() => result,
        never = request_snapshots => never,
    }
}

async fn coordinate_run(
    plan: &Plan,
    clock: RunClock,
    workers: &WorkerPool,
    operator: &Operator,
    initial: SnapshotId,
) -> Result<ClusterSummary> {
    let workload = &plan.workload;
    let summary = RefCell::new(ClusterSummary::default());
    summary.borrow_mut().snapshots.initial = initial;
    let runner = EventRunner::new(plan, clock, workers, operator, &summary);
    let mut monitor = StatusMonitor::new(initial.generation, workload.duration_s);
    let generation = monitor.watch_generation();
    let mut rates = RateLog::default();
    let finish_operations = async {
        let operations =
            async { tokio::join!(runner.run_events(), sample_snapshots(plan, clock, &summary)) };
        let deadline = async {
            clock.sleep_until(workload.duration_s).await;
            run_while_saving(plan, std::future::pending::<()>()).await
        };
        tokio::select! {
            _ = operations => clock.sleep_until(workload.duration_s + LAST_LOAD_DELAY_S).await,
            Err(error) = deadline => {
                summary.borrow_mut().violations.add_violation("unfinished_operation", error);
            }
        }
        Ok(())
    };
    let measure_nodes = ProcessMeter::measure_nodes(&plan.cluster, clock, workload.duration_s);
    let foreground = async {
        tokio::try_join!(
            measure_nodes,
            measure_scheduling_delay_ms(clock, workload.duration_s),
            finish_operations,
            drain_workers(plan, clock, workers)
        )
    };
    let steer_simulation = async {
        let result = tokio::try_join!(
            operator.follow_phases(workload, clock, generation),
            operator.measure_rates(workload, clock, &mut rates),
        );
        if let Err(error) = result {
            let violations = &mut summary.borrow_mut().violations;
            violations.add_violation("operator_failed", format_args!("{error:#}"));
        }
    };
    let background =
        async { tokio::join!(monitor.poll_status(&plan.admin, clock), steer_simulation) };
    let (meter, scheduling_delay_ms, (), ()) = tokio::select! {
        result = foreground => result?,
        (never, ()) = background => match never {},
    };
    drop(runner);
    let mut observations = monitor.observations;
    meter.write_usage(&mut observations.usage);
    observations.usage.max_scheduling_delay_ms = scheduling_delay_ms;
    Ok(ClusterSummary { observations, rates, ..summary.into_inner() })
}

/// Retains snapshots under load. They are read after the run, when that disturbs nothing.
async fn sample_snapshots(plan: &Plan, clock: RunClock, summary: &RefCell<ClusterSummary>) {
    let duration_s = plan.workload.duration_s;
    let middle_s = has_continuous_snapshots(plan).then_some(duration_s / 2.0);
    for (index, time_s) in middle_s.into_iter().chain([duration_s - LAST_SAMPLE_LEAD_S]).enumerate()
    {
        clock.sleep_until(time_s).await;
        // A fault may keep a snapshot from completing; the final one must.
        if let Ok(snapshot) = plan.retain_snapshot(&format!("load-{index}"), false).await {
            summary.borrow_mut().snapshots.under_load.push(snapshot);
        }
    }
}
