//! The `patch` commands.

use anyhow::{Context, Result};
use clap::Subcommand;
use serde_json::json;
use worldcut_core::api::Game;
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::patch::{PatchStage, StandbyState};
use worldcut_protocol::protocol::admin::ClusterSummary;
use worldcut_protocol::topology::MachineIndex;

use super::Options;
use super::arguments::parse_machine;
use super::output::{format_table, print_result, start_progress};
use crate::admin::{AdminClient, unwrap_placement};
use crate::cluster::{Cluster, format_machine};

#[derive(Subcommand)]
pub(super) enum PatchCommand {
    /// Start standby servers from this binary, and wait until they have loaded and checked the world
    Prepare {
        /// Prepare only this machine [default: all that run from this directory]
        #[arg(long, value_name = "NAME", value_parser = parse_machine)]
        machine: Option<MachineIndex>,
    },
    /// Show the stage of the patch, and the state of each server's standby
    Status,
    /// Move the whole world to the standbys at one cut, and stop the old servers
    Activate,
    /// Stop the standbys of a patch that is not active
    Abort,
}

pub(super) async fn run_command(
    cluster: &Cluster,
    admin: &AdminClient,
    options: &Options,
    command: PatchCommand,
    build_game: impl FnOnce() -> Result<Game>,
) -> Result<()> {
    let hash_program =
        || anyhow::Ok(build_game()?.get_build().context("the game has no build")?.program_hash);
    let with_progress = |message| admin.with_progress(start_progress(message));
    let summary = match command {
        PatchCommand::Prepare { machine } => {
            let admin = with_progress("loading and checking shards");
            match cluster.get_operations().prepare_patch(&admin, hash_program()?, machine).await? {
                true => "The standbys have checked the world.",
                false => "This binary runs the world already.",
            }
        }
        PatchCommand::Status => return print_status(options, &admin.get_summary().await?, None),
        PatchCommand::Activate => {
            cluster
                .get_operations()
                .activate_patch(&with_progress("activating"), hash_program()?)
                .await?;
            "The patch is active."
        }
        PatchCommand::Abort => match cluster.get_operations().abort_patch(admin).await? {
            true => "Aborted the patch.",
            false => "No patch is in progress.",
        },
    };
    print_status(options, &admin.get_summary().await?, Some(summary))
}

/// Without `--json`, a `summary` replaces the status.
fn print_status(options: &Options, status: &ClusterSummary, summary: Option<&str>) -> Result<()> {
    let placement = unwrap_placement(status.placement.as_ref(), &status.state)?;
    let patch = placement.patch.as_deref();
    let stage = match placement.get_patch_stage() {
        None => "none",
        Some(PatchStage::Preparing) => "preparing",
        Some(PatchStage::Pausing | PatchStage::Checking | PatchStage::Starting { .. }) => {
            "activating"
        }
        Some(PatchStage::Retiring) => "retiring",
    };
    let describe_server = |server: NodeId| {
        let standby = patch.and_then(|patch| patch.standbys.get(&server));
        let state = standby.and_then(|standby| status.standbys.get(standby));
        let (state, detail) = describe_standby(state, placement.get_patch_stage());
        let machine = format_machine(placement.topology.nodes[&server].machine);
        let standby = standby.map(NodeId::to_string).unwrap_or_default();
        [machine, server.to_string(), standby, state.into(), detail]
    };
    let servers = placement.list_active_servers().filter(|_| patch.is_some());
    let rows = Vec::from_iter(servers.map(describe_server));
    let servers = Vec::from_iter(rows.iter().map(|[machine, name, standby, state, detail]| {
        let [standby, detail] = [standby, detail].map(|it| Some(it).filter(|it| !it.is_empty()));
        json!({"name": name, "machine": machine, "standby": standby, "state": state, "detail": detail})
    }));
    let failure = patch.and_then(|patch| patch.failure.as_deref());
    let report = json!({"stage": stage, "generation": placement.generation, "failure": failure, "servers": servers});
    let text = match (summary, patch) {
        (Some(summary), _) => summary.into(),
        (None, None) => "No patch is in progress.".into(),
        (None, Some(_)) => {
            let failure = failure.map(|it| format!("The last activation failed: {it}\n"));
            let table = format_table(["MACHINE", "SERVER", "STANDBY", "STATE", "DETAILS"], rows);
            format!("The patch is {stage}.\n{}\n{table}", failure.unwrap_or_default())
        }
    };
    print_result(options, report, text)
}

/// Returns the name of a standby's `state`, and its details.
fn describe_standby(
    state: Option<&StandbyState>,
    stage: Option<PatchStage>,
) -> (&'static str, String) {
    let is_retiring = stage == Some(PatchStage::Retiring);
    match state {
        None if is_retiring => ("retired", String::new()),
        None => ("unprepared", String::new()),
        Some(StandbyState::Down) if is_retiring => ("retired", String::new()),
        Some(_) if is_retiring => ("retiring", String::new()),
        Some(StandbyState::Down) => ("down", String::new()),
        Some(StandbyState::OtherBuild) => ("other_build", String::new()),
        Some(StandbyState::Loading { loaded_count, shard_count }) => {
            ("loading", format!("{loaded_count} of {shard_count} shards"))
        }
        Some(StandbyState::Ready | StandbyState::Following) => ("ready", String::new()),
        Some(StandbyState::Refused(cause)) => ("refused", cause.clone()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_old_servers_of_an_active_patch_are_not_listed_as_failed_standbys() {
        let describe_states = |stage| {
            let states = [StandbyState::OtherBuild, StandbyState::Down];
            states.map(|state| describe_standby(Some(&state), Some(stage)).0)
        };
        assert_eq!(describe_states(PatchStage::Preparing), ["other_build", "down"]);
        assert_eq!(describe_states(PatchStage::Retiring), ["retiring", "retired"]);
    }
}
