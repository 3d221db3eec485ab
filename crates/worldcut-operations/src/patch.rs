//! `patch prepare`, `patch activate` and `patch abort`. A repeat continues an interrupted one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::names::join_names;
use worldcut_protocol::patch::{PatchStage, StandbyState};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::admin::{AdminRequest, ClusterState, ClusterSummary, Conflict};
use worldcut_protocol::topology::MachineIndex;

use crate::Environment;
use crate::environment::{create_snapshot, list_machine_nodes};

const MIN_POLL_PERIOD: Duration = Duration::from_millis(100);
const MAX_POLL_PERIOD: Duration = Duration::from_secs(3);
/// Every machine may run a command at once, and each summary takes the leader a few hundredths of this
/// for each node.
const POLL_PERIOD_PER_MACHINE_AND_NODE: Duration = Duration::from_micros(100);
/// How long a started standby has to report its build to the leader.
const START_TIMEOUT: Duration = Duration::from_mins(2);
/// How long a command whose standbys are loading waits for a leader, as when its zone is cut off.
const LEADER_TIMEOUT: Duration = Duration::from_mins(2);

/// A standby that reports another build for this long is started again. Its report may be about the
/// process before the last start.
const REPLACEMENT_DELAY: Duration = Duration::from_secs(5);

/// The further effects of `patch prepare`, on the host of the machines that it prepares.
#[expect(async_fn_in_trait, reason = "the simulator's futures are not `Send`")]
pub trait PatchEnvironment: Environment {
    /// Returns `count` ports that are unused on the host of `machine`.
    fn allocate_ports(&self, machine: MachineIndex, count: usize) -> Result<Vec<u16>>;

    /// Starts the stopped `standbys` from this command's executable, which their restarts use too.
    async fn start_standbys(&self, standbys: &[NodeId]) -> Result<()>;

    /// Fails if a started standby has exited with an error.
    fn check_standbys(&self) -> Result<()>;

    /// Shows the operator how many of the standbys' shards are loaded.
    fn report_progress(&self, loaded_count: usize, shard_count: usize);
}

/// The new build cannot read the world. The text names the type.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Incompatibility(String);

/// Returns whether every shard's server has `program_hash`, and no patch can change that.
pub fn is_program_active(summary: &ClusterSummary, program_hash: u64) -> bool {
    summary.placement.as_ref().is_some_and(|placement| {
        let mut hashes =
            placement.shards.iter().map(|shard| summary.program_hashes.get(&shard.server));
        placement.get_patch_stage().is_none_or(|stage| stage == PatchStage::Retiring)
            && hashes.all(|hash| hash == Some(&program_hash))
    })
}

fn compute_poll_period(summary: &ClusterSummary) -> Duration {
    let topology = summary.placement.as_ref().map(|placement| &placement.topology);
    let pair_count = topology.map_or(0, |it| it.machines.len() * it.nodes.len());
    (POLL_PERIOD_PER_MACHINE_AND_NODE * pair_count as u32).clamp(MIN_POLL_PERIOD, MAX_POLL_PERIOD)
}

/// Returns the summary once no activation or retirement is in progress, and every owner has reported.
/// It leaves the directory with that summary's topology.
async fn wait_until_settled(
    environment: &impl Environment,
) -> Result<(ClusterSummary, Arc<Placement>)> {
    loop {
        let summary = environment.get_summary().await?;
        if let ClusterState::Blocked { reason, .. } = &summary.state {
            bail!("the cluster is blocked: {reason}");
        }
        if let Some(placement) = summary.placement.clone()
            && placement.get_patch_stage().is_none_or(|stage| stage == PatchStage::Preparing)
            && summary.state == ClusterState::Running
        {
            environment.refresh_topology().await?;
            return Ok((summary, placement));
        }
        environment.sleep(compute_poll_period(&summary)).await;
    }
}

/// Starts a standby with the build `program_hash` for each server of `machines`, and waits until they
/// have checked their shards. Returns false if that build is active already.
///
/// # Errors
/// With an [`Incompatibility`] if the build cannot read a shard. The standbys then remain.
pub async fn prepare_patch(
    environment: &impl PatchEnvironment,
    program_hash: u64,
    machines: &[MachineIndex],
) -> Result<bool> {
    if is_program_active(&wait_until_settled(environment).await?.0, program_hash) {
        return Ok(false);
    }
    for &machine in machines {
        add_standbys(environment, program_hash, machine).await?;
    }
    let (summary, placement) = wait_until_settled(environment).await?;
    let is_selected =
        |it: &NodeId| placement.topology.get_machine(*it).is_some_and(|it| machines.contains(&it));
    let standbys = Vec::from_iter(placement.list_standbys().map(|it| it.1).filter(is_selected));
    // A supervisor starts a new node from the executable of its neighbors.
    let mut outdated = standbys.clone();
    outdated.retain(|it| summary.program_hashes.get(it) != Some(&program_hash));
    environment.stop_local_nodes(&placement.topology, &outdated).await?;
    environment.start_standbys(&outdated).await?;
    let environment = &environment.with_timeout(LEADER_TIMEOUT);
    wait_for_standbys(environment, program_hash, &standbys).await.map(|()| true)
}

async fn add_standbys(
    environment: &impl PatchEnvironment,
    program_hash: u64,
    machine: MachineIndex,
) -> Result<()> {
    loop {
        let nodes = list_machine_nodes(&environment.refresh_topology().await?.topology, machine)?;
        let server_count = nodes.iter().filter(|node| node.role == Role::Server).count();
        let ports = environment.allocate_ports(machine, server_count)?;
        let request = AdminRequest::PreparePatch { program_hash, machine, ports };
        match environment.send_request(request).await {
            Err(error) if error.is::<Conflict>() => environment.sleep(MIN_POLL_PERIOD).await,
            result => return result.map(drop),
        }
    }
}

async fn wait_for_standbys(
    environment: &impl PatchEnvironment,
    program_hash: u64,
    standbys: &[NodeId],
) -> Result<()> {
    let mut running_time = environment.get_time();
    let mut replacement_time = running_time;
    // Shards keep moving, so the standbys of a machine may rarely all be ready at once.
    let mut checked_standbys = BTreeSet::new();
    loop {
        environment.check_standbys()?;
        let request_time = environment.get_time();
        let summary = environment.get_summary().await?;
        // While this host does not reach the leader, its standbys may not either.
        running_time += environment.get_time() - request_time;
        let patch = summary.placement.as_ref().and_then(|placement| placement.patch.as_ref());
        if patch
            .is_none_or(|it| it.program_hash != program_hash || it.stage != PatchStage::Preparing)
        {
            let summary = wait_until_settled(environment).await?.0;
            ensure!(
                is_program_active(&summary, program_hash),
                "another command has aborted or tried to activate the patch"
            );
            return Ok(());
        }
        let (mut stopped, mut loading_counts) = (Vec::new(), Vec::new());
        for standby in standbys {
            match summary.standbys.get(standby).cloned() {
                Some(StandbyState::Refused(cause)) => return Err(Incompatibility(cause).into()),
                Some(StandbyState::Down | StandbyState::OtherBuild) => stopped.push(standby),
                Some(StandbyState::Loading { .. }) if checked_standbys.contains(standby) => {}
                Some(StandbyState::Loading { loaded_count, shard_count }) => {
                    loading_counts.push((loaded_count, shard_count));
                }
                Some(StandbyState::Ready | StandbyState::Following) | None => {
                    checked_standbys.insert(standby);
                }
            }
        }
        if stopped.is_empty() && loading_counts.is_empty() {
            return Ok(());
        } else if stopped.is_empty() {
            running_time = environment.get_time();
        }
        ensure!(
            environment.get_time() < running_time + START_TIMEOUT,
            "{} did not report the new build in {START_TIMEOUT:?}; can the supervisor read this executable?",
            join_names(stopped)
        );
        // Another command, such as an `up` of the old build, can start a standby before this one does.
        let has_other_build =
            |standby: &NodeId| summary.standbys.get(standby) == Some(&StandbyState::OtherBuild);
        let outdated = Vec::from_iter(standbys.iter().copied().filter(has_other_build));
        if outdated.is_empty() {
            replacement_time = environment.get_time();
        } else if environment.get_time() >= replacement_time + REPLACEMENT_DELAY {
            environment.stop_local_nodes(&environment.get_topology(), &outdated).await?;
            environment.start_standbys(&outdated).await?;
            replacement_time = environment.get_time();
        }
        let (loaded_counts, shard_counts): (Vec<_>, Vec<_>) = loading_counts.into_iter().unzip();
        environment.report_progress(loaded_counts.iter().sum(), shard_counts.iter().sum());
        environment.sleep(compute_poll_period(&summary)).await;
    }
}

/// Moves the world to the prepared build, and waits until the old servers have left. If no patch is in
/// progress, it succeeds only if `own_program_hash` is active.
///
/// # Errors
/// If the old build has resumed. The patch then stays prepared.
pub async fn activate_patch(environment: &impl Environment, own_program_hash: u64) -> Result<()> {
    let (summary, placement) = wait_until_settled(environment).await?;
    let Some(program_hash) = placement.patch.as_ref().map(|patch| patch.program_hash) else {
        ensure!(
            is_program_active(&summary, own_program_hash),
            "no patch is prepared; run `patch prepare` with the new binary"
        );
        return Ok(());
    };
    // With a long interval between snapshots, the pause would have to save all play since the last.
    create_snapshot(environment).await?;
    let context = "the patch is not active, and the old build runs";
    environment
        .send_request(AdminRequest::ActivatePatch { program_hash })
        .await
        .context(context)?;
    let (summary, placement) = wait_until_settled(environment).await?;
    let failure = placement.patch.as_ref().and_then(|patch| patch.failure.as_deref());
    ensure!(
        is_program_active(&summary, program_hash),
        "{context}: {}",
        failure.unwrap_or("another command has aborted the patch, or has started other binaries")
    );
    Ok(())
}

/// Removes the standbys of a patch that is not active. Returns false if none was in progress.
pub async fn abort_patch(environment: &impl Environment) -> Result<bool> {
    let placement = environment.refresh_topology().await?;
    let Some(program_hash) = placement.patch.as_ref().map(|patch| patch.program_hash) else {
        return Ok(false);
    };
    environment.send_request(AdminRequest::AbortPatch { program_hash }).await?;
    let (summary, _) = wait_until_settled(environment).await?;
    ensure!(
        !is_program_active(&summary, program_hash),
        "the patch is active already; to undo it, prepare and activate the old binary"
    );
    Ok(true)
}
