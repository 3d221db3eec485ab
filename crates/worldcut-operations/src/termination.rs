//! What a machine's supervisor does on SIGTERM: it stops its nodes once the leader can spare them.
//!
//! The leader decides, because only it knows which other machines are stopping.

use std::cell::RefCell;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, anyhow};
use worldcut_protocol::ids::{Epoch, Role};
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, StopProgress};
use worldcut_protocol::topology::MachineIndex;

use crate::environment::{create_snapshot, list_machine_nodes, reject_reply, run_with_timeout};
use crate::{Environment, format_machine};

const POLL_PERIOD: Duration = Duration::from_millis(100);
/// Without a leader for this long, nothing can be drained.
const LEADER_TIMEOUT: Duration = Duration::from_secs(15);
/// The time in which a machine learns that the last one has received its signal.
const SIGNAL_DELAY: Duration = Duration::from_millis(300);
/// How long a snapshot may delay the stop after the timeout: the final one, or one that shortens a rollback.
const LAST_SNAPSHOT_TIMEOUT: Duration = Duration::from_millis(1700);
/// The time for which managers outlive a final snapshot, so that every machine learns of it.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(1500);
/// The time for which servers outlive the managers, so that no leader starts a rollback.
const MANAGER_EXIT_DELAY: Duration = Duration::from_millis(500);

/// Drains the local `machine` for `timeout`, and stops it at most four seconds later. Returns the final
/// snapshot if the whole world has stopped. It stops the nodes anyway, and fails, if that may cost a
/// rollback, or if only the stopping machines have a retained snapshot or a transfer record.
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
    result
}

async fn drain_machine(
    environment: &impl Environment,
    machine: MachineIndex,
    timeout: Duration,
) -> Result<Option<Epoch>> {
    let nodes = list_machine_nodes(&environment.get_topology(), machine).unwrap_or_default();
    let reason = "no leader has answered".into();
    let progress = RefCell::new(match nodes.iter().any(|node| node.role == Role::Server) {
        true => StopProgress::Draining { reason },
        false => StopProgress::Needed { reason },
    });
    let mut follow_progress = pin!(async {
        loop {
            match environment.send_request(AdminRequest::PrepareStop { machine }).await? {
                AdminReply::StopProgress(StopProgress::Released { final_snapshot }) => {
                    return Ok(final_snapshot);
                }
                AdminReply::StopProgress(reported) => _ = progress.replace(reported),
                reply => return reject_reply(&reply),
            }
            environment.sleep(POLL_PERIOD).await;
        }
    });
    let mut result =
        run_with_timeout(environment, timeout + SIGNAL_DELAY, &mut follow_progress).await;
    let last_progress = progress.borrow().clone();
    match last_progress {
        _ if result.is_some() => {}
        StopProgress::Saving => {
            result = run_with_timeout(environment, LAST_SNAPSHOT_TIMEOUT, follow_progress).await;
        }
        // At a long interval, this shortens the rollback from minutes to a moment.
        StopProgress::Draining { .. } => {
            run_with_timeout(environment, LAST_SNAPSHOT_TIMEOUT, create_snapshot(environment))
                .await;
        }
        _ => {}
    }
    let cause = match result {
        Some(Ok(final_snapshot)) => return Ok(final_snapshot),
        Some(Err(error)) => error,
        None => anyhow!("failure.drain_timeout_ms = {} has passed", timeout.as_millis()),
    };
    let name = format_machine(machine);
    let problem = match progress.borrow().clone() {
        StopProgress::Released { final_snapshot } => return Ok(final_snapshot),
        StopProgress::Needed { reason } => {
            tracing::warn!("stopping {name}, although {reason}: {cause:#}");
            return Ok(None);
        }
        StopProgress::LastCopy { reason } => format!("its disk must be kept, since {reason}"),
        StopProgress::Saving => "the world may roll back, since it has no final snapshot".into(),
        StopProgress::Draining { reason } => format!("the world may roll back, since {reason}"),
    };
    Err(cause.context(format!("{name} was stopped, but {problem}")))
}
