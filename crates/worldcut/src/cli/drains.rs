//! The commands that prepare machines for their destruction, and check that it is safe.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde_json::json;
use tokio::time::{Instant, sleep};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::admin::ClusterStatus;
use worldcut_protocol::settings::HEARTBEAT_PERIOD;
use worldcut_protocol::topology::MachineIndex;

use super::Options;
use super::output::{print_result, start_progress};
use crate::admin::AdminClient;
use crate::cluster::destruction::{Risk, RiskKind, list_destruction_risks};
use crate::cluster::{Cluster, format_machine};

/// How long a check waits for the stores to report on a placement that has just changed.
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) async fn drain_server(
    cluster: &Cluster,
    admin: &AdminClient,
    server: NodeId,
) -> Result<()> {
    admin.with_progress(start_progress("moving shards and replicas")).drain_server(server).await?;
    let machines = list_drained_machines(&admin.get_status().await?);
    if cluster.get_topology().get_machine(server).is_some_and(|it| machines.contains(&it)) {
        print_warnings(&machines, &list_risks(admin, &machines).await?);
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
    let risks = list_risks(admin, &machines).await?;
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
    let (risks, names) = (list_risks(admin, &machines).await?, list_names(&machines));
    let lines = Vec::from_iter(risks.iter().map(|it| format!("{}; {}", it.cause, it.action)));
    let report = json!({"machines": names, "safe": risks.is_empty(), "risks": risks});
    let names = names.join(", ");
    if options.is_json || risks.is_empty() {
        print_result(options, report, format!("It is safe to destroy {names}."))?;
    }
    ensure!(risks.is_empty(), "it is not safe to destroy {names}:\n  {}", lines.join("\n  "));
    Ok(())
}

async fn list_risks(admin: &AdminClient, machines: &BTreeSet<MachineIndex>) -> Result<Vec<Risk>> {
    let deadline = Instant::now() + REPORT_TIMEOUT;
    let snapshots = admin.list_snapshots().await?.into_iter();
    let retained_ids = snapshots.filter(|it| it.is_retained).map(|it| it.id).collect();
    loop {
        let status = admin.get_status().await?;
        let risks = list_destruction_risks(&status, &retained_ids, machines);
        let is_of_stores = |it: &Risk| {
            matches!(it.kind, RiskKind::Snapshots | RiskKind::Replicas | RiskKind::Transfers)
        };
        if !risks.iter().any(is_of_stores) || Instant::now() >= deadline {
            return Ok(risks);
        }
        sleep(4 * HEARTBEAT_PERIOD).await;
    }
}

/// Lists the machines whose servers are all drained.
fn list_drained_machines(status: &ClusterStatus) -> BTreeSet<MachineIndex> {
    let list_machines = |is_drained: bool| {
        let servers = status.nodes.iter().filter(|(id, _)| id.role == Role::Server);
        let servers = servers.filter(|(_, node)| node.is_drained == is_drained);
        BTreeSet::from_iter(
            servers.filter_map(|(id, _)| status.placement.as_ref()?.topology.get_machine(*id)),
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
