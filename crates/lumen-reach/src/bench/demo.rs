//! `demo`: a small world in which bots play until it is interrupted.

use std::time::SystemTime;

use anyhow::Result;
use tokio::sync::mpsc;
use worldcut::cli::{Options, UpOptions, run_foreground};
use worldcut::cluster::{Cluster, Config};

use super::load::{Assignment, Order, Share, run_worker};

const WORKLOAD: &str = include_str!("demo.toml");

/// Resumes the world in the cluster directory if there is one.
pub async fn run_demo(options: &Options) -> Result<()> {
    let cluster = match Cluster::exists(&options.directory) {
        true => Cluster::open(&options.directory)?,
        false => Cluster::create(&options.directory, &Config::parse(WORKLOAD)?)?,
    };
    cluster.enable_demo_controls()?;
    // Nothing is measured during the warm-up, so an endless one uses bounded memory.
    let mut config = cluster.get_config().clone();
    config.apply_overrides(&["warmup_s=1e9"])?;
    let assignment = Assignment {
        cluster_directory: cluster.get_directory().to_owned(),
        parameters: config.get_parameters(),
        share: Share::WHOLE,
        output_path: "/dev/null".into(),
    };
    let (sender, orders) = mpsc::channel(1);
    let bots =
        run_worker(assignment, orders, || _ = sender.try_send(Order::Start(SystemTime::now())));
    let up = UpOptions { machine: None, restarts_nodes: true };
    run_foreground(&cluster, options, up, bots).await
}
