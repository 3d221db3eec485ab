//! Starts and directs the worker processes of one machine.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::thread::available_parallelism;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use serde::Serialize;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, Command};
use tokio::sync::Mutex;

use super::{Assignment, Order, Share};
use crate::bench::Plan;
use crate::workload::{Live, Load};

/// What one worker is given at most. At these rates it uses about half a core, so that its own
/// queueing stays out of the latencies.
const PLAYERS_PER_WORKER: f64 = 3_500.0;
const FRAMES_PER_WORKER_PER_S: f64 = 40_000.0;
/// After a rollback a worker repeats seconds of actions at once, and its time for that counts in
/// `resume_ms`. So up to this many times the workers run, if each has a core.
const BACKLOG_FACTOR: f64 = 4.0;

/// The workers end when this value is dropped, which closes their standard input.
pub struct WorkerPool {
    pub output_paths: Vec<PathBuf>,
    inputs: Mutex<Vec<ChildStdin>>,
    children: Mutex<Vec<Child>>,
}

impl WorkerPool {
    /// Returns when every player of `share` is logged in.
    pub async fn start(plan: &Plan, share: Share, output_directory: &Path) -> Result<Self> {
        let loads =
            plan.workload.phases.iter().map(|it| plan.workload.get_load(it.at_s + it.ramp_s));
        let demand = loads
            .chain([plan.workload.load.clone()])
            .map(|load| estimate_workers(&load, plan.workload.live));
        let demand = demand.fold(0.0, f64::max) / f64::from(share.count);
        // A cluster that the benchmark has started shares this machine's cores.
        let core_count =
            available_parallelism()?.get().div_ceil(if plan.is_attached { 1 } else { 2 });
        let worker_count =
            (demand * BACKLOG_FACTOR).clamp(1.0, core_count as f64).max(demand).ceil();
        let (mut output_paths, mut inputs, mut children) = (Vec::new(), Vec::new(), Vec::new());
        for share in share.split(worker_count as u32) {
            let mut command = Command::new(std::env::current_exe()?);
            command.arg("bench-worker").stdin(Stdio::piped()).stdout(Stdio::piped());
            let mut child = command.process_group(0).spawn().context("cannot start a worker")?;
            let mut input = child.stdin.take().expect("standard input is a pipe");
            let output_path = output_directory.join(format!("worker-{}.recording", share.index));
            output_paths.push(output_path.clone());
            let cluster_directory = plan.cluster.get_directory().to_owned();
            let parameters = plan.config.get_parameters();
            let drain_timeout = plan.drain_timeout;
            let assignment =
                Assignment { cluster_directory, parameters, share, output_path, drain_timeout };
            write_line(&mut input, &assignment).await?;
            inputs.push(input);
            children.push(child);
        }
        for child in &mut children {
            let output = child.stdout.take().expect("standard output is a pipe");
            let line = BufReader::new(output).lines().next_line().await?;
            line.context("a worker ended before its players were logged in")?;
        }
        Ok(Self { output_paths, inputs: inputs.into(), children: children.into() })
    }

    pub async fn send_order(&self, order: &Order) {
        for input in self.inputs.lock().await.iter_mut() {
            // A worker that has ended takes no orders; `wait_for_exit` reports why it ended.
            _ = write_line(input, order).await;
        }
    }

    /// Waits until every worker has written its recording.
    pub async fn wait_for_exit(&self) -> Result<()> {
        let wait_for_child = async |child: &mut Child| {
            let status = child.wait().await?;
            ensure!(status.success(), "a worker failed ({status})");
            Ok(())
        };
        try_join_all(self.children.lock().await.iter_mut().map(wait_for_child)).await.map(drop)
    }
}

fn estimate_workers(load: &Load, live: Live) -> f64 {
    let by_frames = estimate_frames_per_s(load, live) / FRAMES_PER_WORKER_PER_S;
    (f64::from(load.players) / PLAYERS_PER_WORKER).max(by_frames)
}

pub(super) fn estimate_frames_per_s(load: &Load, live: Live) -> f64 {
    // An action has three frames: itself, its result and its `durable`.
    let action_frames = 3.0 * load.actions_per_s * load.burst.get_factor(0.0).max(1.0);
    action_frames
        + f64::from(load.players) * (load.view_updates_per_s + live.estimate_frames_per_s())
}

async fn write_line(input: &mut ChildStdin, value: &impl Serialize) -> Result<()> {
    Ok(input.write_all((serde_json::to_string(value)? + "\n").as_bytes()).await?)
}
