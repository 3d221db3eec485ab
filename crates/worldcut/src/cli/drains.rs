//! The commands that prepare machines for their destruction, and check that it is safe.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde_json::json;
use tokio::time::{Instant, sleep};
use worldcut_operations::restart::list_obstacles;
use worldcut_protocol::departure::{DepartureKind, Obstacle};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::admin::ClusterStatus;
use worldcut_protocol::settings::HEARTBEAT_PERIOD;
use worldcut_protocol::topology::MachineIndex;

use super::Options;
use super::output::{print_result, start_progress};
use crate::admin::AdminClient;
use crate::cluster::destruction::{Risk, RiskKind, list_destruction_risks};
use crate::cluster::{Cluster, CommandEnvironment, format_machine};

/// How long a check waits for the stores to report on a placement that has just changed.
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) async fn drain_server(
    cluster: &Cluster,
    admin: &AdminClient,
    server: NodeId,
) -> Result<()> {
    ensure!(server.role == Role::Server, "{server} is not a server of this cluster");
    admin.with_progress(start_progress("moving shards and replicas")).drain_server(server).await?;
    let machines = list_drained_machines(&admin.get_status().await?);
    if cluster.get_topology().get_machine(server).is_some_and(|it| machines.contains(&it)) {
        print_warnings(&machines, &list_risks(cluster, admin, &machines).await?);
    }
    Ok(())
}

pub(super) async fn drain_machine(
    cluster: &Cluster,
    admin: &AdminClient,
    machine: MachineIndex,
) -> Result<()> {
    cluster.refresh_topology(admin).await?;
    let progress = start_progress("moving shards and replicas");
    cluster.get_operations().drain_machine(&admin.with_progress(progress), machine).await?;
    let mut machines = list_drained_machines(&admin.get_status().await?);
    machines.insert(machine);
    let risks = list_risks(cluster, admin, &machines).await?;
    if let Some(Risk { cause, .. }) = risks.iter().find(|risk| risk.kind == RiskKind::Snapshots) {
        bail!(
            "the shards have moved, but without {}, {cause}; start or add a store on another \
             machine, and repeat the command",
            list_names(&machines).join(", ")
        );
    }
    print_warnings(&machines, &risks);
    Ok(())
}

/// Runs `machine safe-to-destroy`.
pub(super) async fn check_destruction(
    cluster: &Cluster,
    admin: &AdminClient,
    options: &Options,
    machines: BTreeSet<MachineIndex>,
) -> Result<()> {
    cluster.refresh_topology(admin).await?;
    for machine in &machines {
        cluster.list_nodes(Some(*machine))?;
    }
    let (risks, names) = (list_risks(cluster, admin, &machines).await?, list_names(&machines));
    let lines = Vec::from_iter(risks.iter().map(|it| format!("{}; {}", it.cause, it.action)));
    let report = json!({"machines": names, "safe": risks.is_empty(), "risks": risks});
    let names = names.join(", ");
    if options.is_json || risks.is_empty() {
        print_result(options, report, format!("It is safe to destroy {names}."))?;
    }
    ensure!(risks.is_empty(), "it is not safe to destroy {names}:\n  {}", lines.join("\n  "));
    Ok(())
}

async fn list_risks(
    cluster: &Cluster,
    admin: &AdminClient,
    machines: &BTreeSet<MachineIndex>,
) -> Result<Vec<Risk>> {
    let environment = CommandEnvironment::new(cluster, admin);
    let failure_timeout = cluster.get_config().get_settings().failure.get_timeout();
    let start_time = Instant::now();
    loop {
        let obstacles =
            list_obstacles(&environment, machines.clone(), DepartureKind::Destruction).await?;
        let get_timeout = |obstacle: &Obstacle| match obstacle {
            Obstacle::UnverifiedLinks => 2 * REPORT_TIMEOUT + failure_timeout,
            Obstacle::WriteQuorum { .. }
            | Obstacle::Snapshot { .. }
            | Obstacle::Transfers { .. }
            | Obstacle::UnfinishedCopy { .. }
            | Obstacle::ColdRows { .. } => REPORT_TIMEOUT,
            _ => Duration::ZERO,
        };
        if obstacles.iter().all(|obstacle| start_time.elapsed() >= get_timeout(obstacle)) {
            return Ok(list_destruction_risks(&obstacles));
        }
        sleep(2 * HEARTBEAT_PERIOD).await;
    }
}

/// Lists the machines that are drained with all their servers.
fn list_drained_machines(status: &ClusterStatus) -> BTreeSet<MachineIndex> {
    let list_machines = |is_drained: bool| {
        let nodes = status.nodes.iter().filter(|(id, node)| {
            node.is_drained == is_drained && (is_drained || id.role == Role::Server)
        });
        BTreeSet::from_iter(
            nodes.filter_map(|(id, _)| status.placement.as_ref()?.topology.get_machine(*id)),
        )
    };
    &list_machines(true) - &list_machines(false)
}

fn list_names(machines: &BTreeSet<MachineIndex>) -> Vec<String> {
    machines.iter().copied().map(format_machine).collect()
}

fn print_warnings(machines: &BTreeSet<MachineIndex>, risks: &[Risk]) {
    let names = list_names(machines).join(", ");
    for Risk { cause, action, .. } in risks {
        eprintln!("warning: do not destroy {names} yet: {cause}; {action}");
    }
}
