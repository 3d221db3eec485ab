//! `repair apply`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;
use worldcut_core::api::{Game, RepairOutcome};

use super::Options;
use super::json_files::read_json_text;
use super::output::print_result;
use crate::admin::{AdminClient, RepairPlan};
use crate::cluster::Cluster;

#[derive(Args)]
pub(super) struct ApplyArguments {
    /// A JSON file with `ticket` and `repairs`, such as `object restore` writes
    plan: PathBuf,
    /// Check each repair against a new snapshot, and change nothing
    #[arg(long)]
    dry_run: bool,
}

pub(super) async fn apply_plan(
    cluster: &Cluster,
    admin: &AdminClient,
    options: &Options,
    ApplyArguments { plan: path, dry_run }: ApplyArguments,
    build_game: impl FnOnce() -> Result<Game>,
) -> Result<()> {
    cluster.get_certificates().check_operator("repair apply")?;
    let json = read_json_text(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let plan = RepairPlan::parse(&json)
        .with_context(|| format!("{} is malformed, and nothing was applied", path.display()))?;
    let operator = cluster.get_certificates().get_certificate().holder;
    let outcomes = match dry_run {
        true => admin.predict_outcomes(&plan, &build_game()?).await?,
        false => admin.apply_plan(&plan, &operator).await?,
    };
    let labels = match dry_run {
        true => ["would apply", "already applied", "would fail"],
        false => ["applied", "already applied", "failed"],
    };
    let (mut counts, mut lines, mut results) = ([0; 3], Vec::new(), Vec::new());
    for (number, (entry, outcome)) in (1..).zip(plan.repairs.iter().zip(outcomes)) {
        let (label_index, error) = match outcome {
            RepairOutcome::Applied => (0, None),
            RepairOutcome::AlreadyApplied => (1, None),
            RepairOutcome::Failed(cause) | RepairOutcome::Deferred(cause) => (2, Some(cause)),
        };
        counts[label_index] += 1;
        let (object, label) = (entry.get_object(), labels[label_index]);
        if dry_run || error.is_some() {
            let cause = error.as_ref().map(|cause| format!(": {cause}")).unwrap_or_default();
            lines.push(format!("{number}. object {object}, {entry}: {label}{cause}"));
        }
        let (description, outcome) = (entry.to_string(), label.replace(' ', "_"));
        results.push(
            json!({"object": object, "description": description, "outcome": outcome, "error": error}),
        );
    }
    let totals =
        Vec::from_iter(counts.iter().zip(labels).map(|(it, label)| format!("{it} {label}")));
    lines.push(format!("Ticket {}: {}.", plan.ticket, totals.join(", ")));
    let value = json!({"ticket": plan.ticket, "operator": operator, "dry_run": dry_run, "repairs": results});
    print_result(options, value, lines.join("\n"))?;
    ensure!(counts[2] == 0, "{} of {} repairs {}", counts[2], plan.repairs.len(), labels[2]);
    Ok(())
}
