//! `demo`: a small world in which bots play, and people through a page, until it is interrupted.

mod http;
mod page_state;

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use tokio::sync::mpsc;
use worldcut::cli::{Options, UpOptions, run_foreground};
use worldcut::cluster::{Cluster, Config};

use super::load::{Assignment, Order, Share, Steps, run_worker};
use crate::workload::Workload;

const WORKLOAD: &str = include_str!("world.toml");

pub async fn run_demo(options: &Options, overrides: &[String]) -> Result<()> {
    let cluster = prepare_cluster(options, overrides)?;
    cluster.enable_demo_controls()?;
    // Nothing is measured during the warm-up, so an endless one uses bounded memory.
    let mut config = cluster.get_config().clone();
    config.apply_overrides(&["warmup_s=1e9"])?;
    let assignment = Assignment {
        cluster_directory: cluster.get_directory().to_owned(),
        parameters: config.get_parameters(),
        share: Share::WHOLE,
        output_path: "/dev/null".into(),
        drain_timeout: Duration::MAX,
    };
    let (sender, orders) = mpsc::channel(1);
    let bots = run_worker(assignment, Steps::Waiting, orders, || {
        _ = sender.try_send(Order::Start(SystemTime::now()))
    });
    let up = UpOptions { machine: None, restarts_nodes: true };
    let play = async { tokio::try_join!(http::serve_page(&cluster, options), bots).map(drop) };
    run_foreground(&cluster, options, up, play).await
}

/// Opens the cluster directory, or creates it with [`WORKLOAD`], and saves `overrides` in it.
fn prepare_cluster(options: &Options, overrides: &[String]) -> Result<Cluster> {
    let configure = |mut config: Config| {
        config.apply_overrides(overrides)?;
        Workload::parse(config.get_parameters()).map(|_| config)
    };
    if !Cluster::exists(&options.directory) {
        return Cluster::create(&options.directory, &configure(Config::parse(WORKLOAD)?)?);
    }
    let mut cluster = Cluster::open(&options.directory)?;
    ensure!(
        cluster.is_on_loopback(),
        "`demo` issues player tokens, so it needs a cluster on loopback; {} is on real machines",
        options.directory.display()
    );
    cluster.save_config(configure(cluster.get_config().clone())?)?;
    Ok(cluster)
}
