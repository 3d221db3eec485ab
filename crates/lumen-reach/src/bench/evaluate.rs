//! The last step of a benchmark: merges the recordings, and checks them against the snapshots.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use worldcut::cli::start_progress;

use super::check::Violations;
use super::check::assets::{AssetsByObject, Prediction};
use super::check::recount::{Recount, SnapshotReport};
use super::recording::{self, ClientSummary, ClusterSummary, Entry, SnapshotId, SnapshotLog};
use super::report::{Evidence, Report};
use super::{Plan, limit_wait};

pub async fn evaluate_run(plan: &Plan, paths: &[PathBuf]) -> Result<Report> {
    let (cluster, clients) = read_summaries(paths)?;
    let (mut snapshots, mut violations) = (Vec::new(), Violations::default());
    let checked = check_snapshots(plan, paths, &cluster.snapshots, &mut snapshots, &mut violations);
    if let Err(error) = checked.await {
        violations.add_violation("unreadable_snapshot", format_args!("{error:#}"));
    }
    Ok(Report::new(Evidence {
        duration_s: plan.workload.duration_s,
        server_count: plan.workload.cluster.servers,
        settings: plan.cluster.get_config().get_settings(),
        cluster: &cluster,
        clients: &clients,
        snapshots,
        violations,
    }))
}

fn read_summaries(paths: &[PathBuf]) -> Result<(ClusterSummary, Vec<ClientSummary>)> {
    let (mut cluster, mut clients, mut shares) = (None, Vec::new(), Vec::new());
    recording::visit_entries(paths, |entry| match entry {
        Entry::Cluster(summary) => cluster = Some(*summary),
        Entry::Clients(share, summary) => {
            shares.push(share);
            clients.push(*summary);
        }
        Entry::Action(_) => {}
    })?;
    let indices: BTreeSet<_> = shares.iter().map(|share| share.index).collect();
    ensure!(
        shares.iter().all(|share| [shares.len(), indices.len()] == [share.count as usize; 2]),
        "the recordings must be those of all workers of one run, each given once"
    );
    Ok((cluster.context("the recording of worker 0 is missing")?, clients))
}

/// Takes the final snapshot. Recounts it and the others in `log`, and compares each with the history.
async fn check_snapshots(
    plan: &Plan,
    paths: &[PathBuf],
    log: &SnapshotLog,
    reports: &mut Vec<SnapshotReport>,
    violations: &mut Violations,
) -> Result<()> {
    let last = limit_wait(plan.retain_snapshot("final", false)).await.flatten();
    let snapshots = [&log.under_load[..], &[last.context("no final snapshot")?]].concat();
    let mut predictions: Vec<_> =
        snapshots.iter().map(|snapshot| Prediction::new(*snapshot, &log.restores)).collect();
    recording::visit_entries(paths, |entry| {
        if let Entry::Action(action) = entry {
            predictions.iter_mut().for_each(|prediction| prediction.add_action(&action));
        }
    })?;
    let (report, initial) = recount_snapshot(plan, log.initial, violations).await?;
    reports.push(report);
    for (snapshot, prediction) in snapshots.into_iter().zip(predictions) {
        let (report, characters) = recount_snapshot(plan, snapshot, violations).await?;
        let checked_characters = prediction.check_characters(&initial, &characters, violations);
        reports.push(SnapshotReport { checked_characters, ..report });
    }
    Ok(())
}

async fn recount_snapshot(
    plan: &Plan,
    SnapshotId { epoch, .. }: SnapshotId,
    violations: &mut Violations,
) -> Result<(SnapshotReport, AssetsByObject)> {
    let admin = plan.admin.with_progress(start_progress("checking a snapshot"));
    let mut recount = Recount::new(epoch);
    let read = async {
        let reader = admin.open_snapshot(Some(epoch)).await?;
        reader.visit_records(|record| recount.add_record(record)).await
    };
    read.await.with_context(|| format!("cannot read snapshot {epoch}"))?;
    Ok(recount.finish(violations))
}
