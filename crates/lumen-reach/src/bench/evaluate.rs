//! The last step of a benchmark: merges the recordings, and checks them against the snapshots.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

use super::Plan;
use super::check::Violations;
use super::check::assets::Prediction;
use super::check::recount::SnapshotReport;
use super::control::ControlSummary;
use super::load::is_whole;
use super::recording::{self, ClientSummary, ClusterSummary, Entry, SnapshotLog};
use super::recounts::{Recounts, find_newest_snapshot};
use super::report::{Report, ReportInput};
use super::saturation::HostHandshakes;

pub async fn evaluate_run(plan: &Plan, paths: &[PathBuf]) -> Result<Report> {
    let Summaries { cluster, clients, controls, handshakes, recounts } = read_summaries(paths)?;
    let (mut snapshots, mut violations) = (Vec::new(), Violations::default());
    let checked =
        check_snapshots(plan, paths, &cluster.snapshots, recounts, &mut snapshots, &mut violations);
    if let Err(error) = checked.await {
        violations.add_violation("unreadable_snapshot", format_args!("{error:#}"));
    }
    check_dungeon_count(plan, &snapshots, &mut violations);
    Ok(Report::new(ReportInput {
        duration_s: plan.workload.duration_s,
        server_count: plan.workload.cluster.servers,
        settings: plan.cluster.get_config().get_settings(),
        cluster: &cluster,
        clients: &clients,
        controls: &controls,
        handshakes: &handshakes,
        snapshots,
        violations,
    }))
}

/// Checks that some snapshot has nearly all the dungeons that the workload keeps open.
fn check_dungeon_count(plan: &Plan, snapshots: &[SnapshotReport], violations: &mut Violations) {
    let (workload, dungeons) = (&plan.workload, plan.workload.dungeons);
    let open_s = dungeons.lifetime_s.min(workload.warmup_s + workload.duration_s);
    let expected = (0.98 * dungeons.opened_per_s * open_s) as u64;
    let found = snapshots.iter().map(|snapshot| snapshot.dungeons).max().unwrap_or(0);
    if found < expected {
        let example = format_args!("at most {found} dungeons were open, below {expected}");
        violations.add_violation("rate", example);
    }
}

/// Everything in a run's recordings but the actions.
struct Summaries {
    cluster: ClusterSummary,
    clients: Vec<ClientSummary>,
    controls: Vec<ControlSummary>,
    handshakes: Vec<HostHandshakes>,
    recounts: Recounts,
}

fn read_summaries(paths: &[PathBuf]) -> Result<Summaries> {
    let (mut recounts, mut controls, mut handshakes) =
        (Recounts::default(), Vec::new(), Vec::new());
    let (mut cluster, mut clients, mut shares) = (None, Vec::new(), Vec::new());
    recording::visit_entries(paths, |entry| match entry {
        Entry::Cluster(summary) => cluster = Some(*summary),
        Entry::Clients(share, summary) => {
            shares.push(share);
            clients.push(*summary);
        }
        Entry::Recount(share, recount) => recounts.add_recount(share, *recount),
        Entry::Control(summary) => controls.push(*summary),
        Entry::Handshakes(summary) => handshakes.push(summary),
        Entry::Action(_) => {}
    })?;
    ensure!(
        is_whole(&shares),
        "the recordings must be those of all workers of one run, each given once"
    );
    let cluster = cluster.context("the recording of worker 0 is missing")?;
    Ok(Summaries { cluster, clients, controls, handshakes, recounts })
}

/// Takes the final snapshot, or uses the newest one if the cluster has stopped saving. Recounts it and
/// the others in `log`, and compares each with the history.
async fn check_snapshots(
    plan: &Plan,
    paths: &[PathBuf],
    log: &SnapshotLog,
    mut recounts: Recounts,
    reports: &mut Vec<SnapshotReport>,
    violations: &mut Violations,
) -> Result<()> {
    let last = match recounts.obtain_final_snapshot(plan).await {
        Ok(snapshot) => snapshot,
        Err(error) => {
            violations.add_violation("saving_stopped", format_args!("{error:#}"));
            find_newest_snapshot(plan).await?
        }
    };
    let mut snapshots = [&log.under_load[..], &[last]].concat();
    snapshots.dedup();
    let mut predictions: Vec<_> =
        snapshots.iter().map(|snapshot| Prediction::new(*snapshot, &log.restores)).collect();
    recording::visit_entries(paths, |entry| {
        if let Entry::Action(action) = entry {
            predictions.iter_mut().for_each(|prediction| prediction.add_action(&action));
        }
    })?;
    let (report, initial) =
        recounts.take_recount(plan, log.initial.epoch).await?.finish(violations);
    reports.push(report);
    for (snapshot, prediction) in snapshots.into_iter().zip(predictions) {
        let (report, characters) =
            recounts.take_recount(plan, snapshot.epoch).await?.finish(violations);
        let checked_characters = prediction.check_characters(&initial, &characters, violations);
        reports.push(SnapshotReport { checked_characters, ..report });
    }
    Ok(())
}
