//! What a machine's supervisor does on SIGTERM: it stops its nodes once the leader can spare them.
//!
//! The leader decides, because only it knows which other machines are stopping.

use std::time::Duration;

use anyhow::{Result, bail};
use worldcut_protocol::ids::{Epoch, Role};
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, StopProgress};
use worldcut_protocol::topology::MachineIndex;

use crate::environment::{create_snapshot, list_machine_nodes, reject_reply, run_with_timeout};
use crate::{Environment, format_machine};

const POLL_PERIOD: Duration = Duration::from_millis(100);
/// Without a leader for this long, nothing can be drained.
const LEADER_TIMEOUT: Duration = Duration::from_secs(15);
/// The part of the timeout that is reserved for a snapshot, if shards have not moved by then.
const LAST_SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(2);
/// The time for which managers outlive a final snapshot, so that every machine learns of it.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(1500);
/// The time for which servers outlive the managers, so that no leader starts a rollback.
const MANAGER_EXIT_DELAY: Duration = Duration::from_millis(500);

/// Drains the local `machine` for at most `timeout`, and stops it. Returns the final snapshot if the
/// whole world has stopped. It stops the nodes anyway, and fails, if that may cost a rollback.
pub async fn terminate_machine(
    environment: &impl Environment,
    machine: MachineIndex,
    timeout: Duration,
) -> Result<Option<Epoch>> {
    let environment = &environment.with_timeout(LEADER_TIMEOUT);
    let result = drain_machine(environment, machine, timeout).await;
    if let Ok(Some(_)) = result {
        environment.sleep(ANNOUNCEMENT_DELAY).await;
        let topology = environment.get_topology();
        let mut managers = list_machine_nodes(&topology, machine).unwrap_or_default();
        managers.retain(|node| node.role == Role::Manager);
        environment.stop_local_nodes(&topology, &managers).await?;
        environment.sleep(MANAGER_EXIT_DELAY).await;
    }
    environment.stop_local_machines(Some(machine)).await?;
    let name = format_machine(machine);
    result.map_err(|it| it.context(format!("{name} was stopped, but the world may roll back")))
}

async fn drain_machine(
    environment: &impl Environment,
    machine: MachineIndex,
    timeout: Duration,
) -> Result<Option<Epoch>> {
    let mut progress = StopProgress::Draining { reason: "no leader has answered".into() };
    let follow_progress = async {
        loop {
            progress = match environment.send_request(AdminRequest::PrepareStop { machine }).await?
            {
                AdminReply::StopProgress(progress) => progress,
                reply => return reject_reply(&reply),
            };
            if let StopProgress::Released { .. } = progress {
                return Ok(());
            }
            environment.sleep(POLL_PERIOD).await;
        }
    };
    let snapshot_timeout = LAST_SNAPSHOT_TIMEOUT.min(timeout / 2);
    run_with_timeout(environment, timeout - snapshot_timeout, follow_progress).await.transpose()?;
    match progress {
        StopProgress::Released { final_snapshot } => Ok(final_snapshot),
        StopProgress::Needed { reason } => {
            tracing::warn!("saving may pause until a machine returns or is replaced: {reason}");
            Ok(None)
        }
        StopProgress::Draining { reason } => {
            // At a long interval, this shortens the rollback from minutes to a moment.
            run_with_timeout(environment, snapshot_timeout, create_snapshot(environment)).await;
            bail!("after failure.drain_timeout_ms = {}, {reason}", timeout.as_millis())
        }
    }
}
