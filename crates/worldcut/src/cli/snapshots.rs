//! The `snapshot` commands.

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::HumanBytes;
use serde_json::json;
use worldcut_core::api::Game;
use worldcut_protocol::ids::{Currency, Epoch};
use worldcut_protocol::protocol::admin::{ClusterState, SnapshotInfo};

use super::arguments::SnapshotCommand;
use super::output::{format_table, format_time, ignore_closed_pipe, print_result, start_progress};
use super::{Options, inspect};
use crate::admin::{AdminClient, SnapshotReport, Verification};

/// A blocked cluster may be unable to pin a snapshot, and must still list them.
const PIN_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) async fn run_command(
    admin: &AdminClient,
    options: &Options,
    command: SnapshotCommand,
    build_game: impl FnOnce() -> Result<Game>,
) -> Result<()> {
    let track = |message| admin.with_progress(start_progress(message));
    match command {
        SnapshotCommand::Create { full, name } => {
            let snapshot = track("saving").create_snapshot(full, true, name).await?;
            let text = format!("Snapshot {} is complete.", snapshot.id);
            print_result(options, SnapshotReport::from(snapshot), text)
        }
        SnapshotCommand::List => {
            let snapshots =
                list_readable_snapshots(admin).await?.into_iter().map(SnapshotReport::from);
            let snapshots: Vec<_> = snapshots.collect();
            let header =
                ["ID", "TIME", "RETAINED", "OBJECTS", "IN FLIGHT", "GOLD", "DELTA", "NAME"];
            print_result(
                options,
                &snapshots,
                format_table(header, snapshots.iter().map(format_snapshot)),
            )
        }
        SnapshotCommand::Verify { id } => {
            let verification = track("verifying").open_snapshot(Some(id)).await?.verify().await?;
            report_verification(options, &verification)
        }
        SnapshotCommand::Check { id } => {
            inspect::check_snapshot(admin, options, build_game()?, id).await
        }
        SnapshotCommand::Diff { from, to, currency, limit } => {
            inspect::print_diff(admin, options, (from, to), Currency(currency), limit).await
        }
        SnapshotCommand::Ledger { id, since } => {
            inspect::print_ledger(admin, options, id, since).await
        }
        SnapshotCommand::History { object, since } => {
            super::history::print_history(
                admin,
                options,
                &build_game()?,
                object,
                since.unwrap_or(0),
            )
            .await
        }
        SnapshotCommand::Export { id, no_payload } => {
            // A progress bar would garble records that go to the same terminal.
            let admin = if io::stdout().is_terminal() { admin.clone() } else { track("exporting") };
            let reader = admin.open_snapshot(Some(id)).await?;
            ignore_closed_pipe(reader.export_json_lines(!no_payload, io::stdout()).await)
        }
        SnapshotCommand::Restore { id, yes } => {
            if !yes && io::stdin().is_terminal() {
                confirm_restore(id)?;
            }
            let snapshot = track("restoring").restore_snapshot(id).await?;
            let text = format!("Restored snapshot {id} as snapshot {}.", snapshot.id);
            print_result(options, SnapshotReport::from(snapshot), text)
        }
        SnapshotCommand::Delete { id } => {
            admin.delete_snapshot(id).await?;
            print_result(options, json!({"id": id}), format!("Deleted snapshot {id}."))
        }
    }
}

/// Lists the snapshots and pins the newest one, which would otherwise be superseded before the
/// operator could name it in another command.
async fn list_readable_snapshots(admin: &AdminClient) -> Result<Vec<SnapshotInfo>> {
    let pinned = tokio::time::timeout(PIN_TIMEOUT, admin.pin_newest_snapshot()).await;
    let mut snapshots = admin.list_snapshots().await?;
    // The stores may have snapshots that the catalog does not list.
    let status = admin.get_status().await?;
    if let ClusterState::Blocked { reason, .. } = &status.state {
        ensure!(!status.is_catalog_stale, "the cluster is blocked: {reason}");
    }
    if snapshots.is_empty() && status.is_recovery_pending {
        crate::admin::require_placement(&status)?;
    }
    if let Ok(Ok(newest)) = pinned {
        snapshots.retain(|snapshot| snapshot.is_retained);
        if snapshots.last().is_none_or(|last| last.id < newest.id) {
            snapshots.push(newest);
        }
    }
    Ok(snapshots)
}

pub(super) fn report_verification(options: &Options, verification: &Verification) -> Result<()> {
    print_result(options, verification, format_verification(verification))?;
    let (id, violations) = (verification.id, verification.violations.join("; "));
    ensure!(verification.valid, "snapshot {id} fails verification: {violations}");
    Ok(())
}

fn confirm_restore(id: Epoch) -> Result<()> {
    let question = format!(
        "This revokes every action after snapshot {id}, for all players. Type {id} to go on: "
    );
    // Standard error may be redirected to a file, where nobody would see the question.
    let terminal = File::options().write(true).open("/dev/tty");
    terminal
        .and_then(|mut terminal| terminal.write_all(question.as_bytes()))
        .or_else(|_| io::stderr().write_all(question.as_bytes()))?;
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(answer.trim() == id.to_string(), "not confirmed; nothing was changed");
    Ok(())
}

fn format_snapshot(snapshot: &SnapshotReport) -> [String; 8] {
    [
        snapshot.id.to_string(),
        format_time(snapshot.unix_time_ms),
        if snapshot.retained { "yes" } else { "no" }.into(),
        snapshot.object_count.to_string(),
        snapshot.in_flight_count.to_string(),
        snapshot.gold_supply.to_string(),
        HumanBytes(snapshot.byte_count).to_string(),
        snapshot.name.clone().unwrap_or_default(),
    ]
}

fn format_verification(verification: &Verification) -> String {
    let Verification { id, object_count, item_count, gold_supply, in_flight_count, .. } =
        verification;
    let Verification { intact_replica_count, shard_count, .. } = verification;
    let verdict = if verification.valid { "valid" } else { "not valid" };
    let mut lines = vec![format!(
        "Snapshot {id} is {verdict}: {object_count} objects, {item_count} items, {gold_supply} gold, \
         {in_flight_count} messages in flight, {intact_replica_count} intact replicas of \
         {shard_count} shards."
    )];
    lines.extend(verification.warnings.iter().map(|warning| format!("warning: {warning}")));
    lines.join("\n")
}
