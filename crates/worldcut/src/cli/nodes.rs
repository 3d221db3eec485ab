//! The commands that show and change nodes and machines.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::HumanBytes;
use serde_json::json;
use worldcut_core::api::Game;
use worldcut_operations::membership::{finish_replacement, start_replacement};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::admin::RecoveryChoice;
use worldcut_protocol::protocol::session::Principal;
use worldcut_protocol::topology::MachineIndex;

use super::arguments::{
    AdminCommand, MachineCommand, ManagerCommand, ServerCommand, TokenArguments,
};
use super::backup::print_warnings;
use super::output::{format_table, print_result, start_progress};
use super::{Options, drains, handlers, inspect, repair, snapshots, zones};
use crate::admin::AdminClient;
use crate::backup::{Backup, Follower};
use crate::cluster::{
    Cluster, CommandEnvironment, NodeDetails, NodeReport, Status, format_machine,
};

pub(super) const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(45);
/// How long `node start` waits for the node to report to the leader. There may be no leader.
const JOIN_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) async fn run_admin_command(
    cluster: &Cluster,
    options: &Options,
    command: AdminCommand,
    build_game: impl FnOnce() -> Result<Game>,
) -> Result<()> {
    let admin = &cluster.connect_admin().await?;
    if !matches!(
        command,
        AdminCommand::Down { .. }
            | AdminCommand::Status
            | AdminCommand::Manager(_)
            | AdminCommand::Machine(MachineCommand::Readdress { .. })
    ) {
        cluster.check_started()?;
    }
    if !matches!(command, AdminCommand::Status) {
        cluster.get_identity().follow_world_creation(admin).await;
    }
    match command {
        AdminCommand::Down { machine, timeout, push } => {
            run_down(cluster, admin, options, machine, *timeout, push.open_backup().await?).await
        }
        AdminCommand::Status => {
            let status = cluster.get_status_reader().get_status(admin).await?;
            if status.newest_complete_snapshot > 0 {
                cluster.get_identity().follow_world_creation(admin).await;
            }
            let header = ["NAME", "MACHINE", "UP", "PID", "BUILD", "DETAILS"];
            let table = format_table(header, status.nodes.iter().map(format_node));
            let mut sections = vec![format_summary(&status), table];
            let splits = Some(&status.split_zones).filter(|splits| !splits.is_empty());
            sections.extend(splits.map(|splits| zones::format_splits(splits)));
            if !status.quarantined_handlers.is_empty() {
                sections.push(handlers::format_handlers(&status.quarantined_handlers));
            }
            print_result(options, &status, sections.join("\n\n"))
        }
        AdminCommand::Snapshot(command) => {
            snapshots::run_command(admin, options, command, build_game).await
        }
        AdminCommand::Object(command) => {
            super::objects::run_command(admin, options, command, build_game).await
        }
        AdminCommand::Transfers(command) => {
            super::transfers::run_transfers_command(admin, options, command).await
        }
        AdminCommand::Item(command) => {
            super::transfers::run_item_command(admin, options, command).await
        }
        AdminCommand::Repair(command) => {
            repair::run_command(cluster, admin, options, command, build_game).await
        }
        AdminCommand::Migrate { object, to_server } => {
            let snapshot =
                cluster.get_membership().migrate_object(admin, object, to_server).await?;
            let value =
                json!({"object": object, "server": to_server.to_string(), "snapshot": snapshot});
            print_result(options, value, format!("Migrated object {object} to {to_server}."))
        }
        AdminCommand::Handler(command) => {
            handlers::run_command(admin, options, command, build_game).await
        }
        AdminCommand::Resource(command) => {
            cluster.get_certificates().check_operator("resource")?;
            super::resources::run_command(admin, options, command).await
        }
        AdminCommand::Player(command) => super::players::run_command(admin, options, command).await,
        AdminCommand::Zone(command) => zones::run_command(admin, options, command).await,
        AdminCommand::Server(command) => run_server_command(cluster, admin, options, command).await,
        AdminCommand::Patch(command) => {
            super::patches::run_command(cluster, admin, options, command, build_game).await
        }
        AdminCommand::Machine(command) => {
            run_machine_command(cluster, admin, options, command, build_game).await
        }
        AdminCommand::Manager(ManagerCommand::Recover { survivors, accept_data_loss, history }) => {
            let choice = RecoveryChoice { history, accepts_data_loss: accept_data_loss };
            let choice = (accept_data_loss || history.is_some()).then_some(choice);
            cluster.get_operations().recover_managers(admin, &survivors, choice).await?;
            cluster
                .get_startup()
                .wait_until_running(&admin.with_progress(start_progress("loading shards")))
                .await?;
            print_summary(cluster, admin, options).await
        }
    }
}

pub(super) async fn run_down(
    cluster: &Cluster,
    admin: &AdminClient,
    options: &Options,
    machine: Option<MachineIndex>,
    timeout: Duration,
    backup: Option<Backup>,
) -> Result<()> {
    if let Some(index) = machine {
        cluster.get_operations().stop_machine(admin, index).await?;
        let name = format_machine(index);
        return print_result(options, json!({"name": name}), format!("Stopped {name}."));
    }
    cluster.get_certificates().check_operator("down")?;
    let mut follower = backup.map(|backup| Follower::new(backup, false));
    if let Some(follower) = &mut follower {
        // This leaves only a moment's changes to copy while the clients are suspended, which may take
        // half of `timeout`.
        let catch_up = async {
            cluster.check_started()?;
            follower.catch_up(cluster, admin, timeout / 2).await
        };
        print_warnings(
            &catch_up.await.context("cannot push to the backup, so no node was stopped")?,
        );
    }
    let copy_final = async {
        let Some(follower) = &mut follower else { return Ok(()) };
        follower.copy_present(cluster, admin, true).await.map(|it| print_warnings(&it.warnings))
    };
    let admin = admin.with_progress(start_progress("taking the final snapshot"));
    let snapshot = cluster.get_operations().shut_down_and_copy(&admin, timeout, copy_final).await?;
    let id = snapshot.map(|snapshot| snapshot.id);
    drop(admin);
    let text =
        id.map_or("No node was running.".into(), |id| format!("Stopped after snapshot {id}."));
    print_result(options, json!({"final_snapshot": id}), text)
}

pub(super) fn print_token(
    cluster: &Cluster,
    options: &Options,
    arguments: TokenArguments,
) -> Result<()> {
    let principal = match arguments.service {
        Some(service) => Principal::Service(service),
        None if arguments.operator => Principal::Operator,
        None => Principal::Player,
    };
    let token =
        cluster.issue_token_with_lifetime(arguments.actor, principal, *arguments.lifetime)?;
    print_result(options, json!({"token": token}), &token)
}

pub(super) async fn start_node(cluster: &Cluster, options: &Options, node: NodeId) -> Result<()> {
    cluster.check_can_listen(&[node])?;
    let lock = cluster.supervisors.replace_passive_supervisor(&cluster.get_topology(), node)?;
    cluster.start_node(node)?;
    drop(lock);
    let admin = cluster.connect_admin().await?;
    if let Ok(joined) =
        tokio::time::timeout(JOIN_TIMEOUT, cluster.get_startup().wait_until_joined(&admin, node))
            .await
    {
        joined?;
    }
    cluster.supervisors.check_started_nodes()?;
    let value = json!({"name": node.to_string(), "pid": cluster.get_pid(node)?});
    print_result(options, value, format!("Started {node}."))
}

pub(super) fn stop_node(cluster: &Cluster, options: &Options, node: NodeId) -> Result<()> {
    cluster.check_node_exists(node)?;
    ensure!(cluster.is_local(node), "{node} does not run from this directory");
    cluster.stop_nodes(&[node])?;
    print_result(options, json!({"name": node.to_string()}), format!("Stopped {node}."))
}

async fn run_server_command(
    cluster: &Cluster,
    admin: &AdminClient,
    options: &Options,
    command: ServerCommand,
) -> Result<()> {
    match command {
        ServerCommand::Add { machine } => {
            let machine = machine.or_else(|| find_emptiest_local_machine(cluster));
            let machine = machine.context("no machine runs from this directory; give --machine")?;
            let (server, machine) = (
                cluster.get_membership().add_server(admin, machine).await?,
                format_machine(machine),
            );
            let value = json!({"name": server.to_string(), "machine": machine});
            print_result(options, value, format!("Added {server} on {machine}."))
        }
        ServerCommand::Drain { name } => {
            drains::drain_server(cluster, admin, name).await?;
            print_result(options, json!({"name": name.to_string()}), format!("Drained {name}."))
        }
        ServerCommand::Undrain { name } => {
            admin.undrain_server(name).await?;
            print_result(options, json!({"name": name.to_string()}), format!("Undrained {name}."))
        }
    }
}

fn find_emptiest_local_machine(cluster: &Cluster) -> Option<MachineIndex> {
    let topology = cluster.get_topology();
    let count_servers = |machine: &MachineIndex| {
        let servers = topology.list_nodes(Role::Server);
        servers.filter(|server| topology.get_machine(*server) == Some(*machine)).count()
    };
    let gateways = topology.list_nodes(Role::Gateway).filter(|it| cluster.is_local(*it));
    gateways.filter_map(|gateway| topology.get_machine(gateway)).min_by_key(count_servers)
}

async fn run_machine_command(
    cluster: &Cluster,
    admin: &AdminClient,
    options: &Options,
    command: MachineCommand,
    build_game: impl FnOnce() -> Result<Game>,
) -> Result<()> {
    let print_start_note = |machine, host: Option<&str>| {
        if let Some(host) = host {
            eprintln!(
                "note: copy the output of `credentials issue --machine {1}`, or {0} without data/, logs/ \
                 and run/, to {host}, and run `up --machine {1}` there",
                cluster.get_directory().display(),
                format_machine(machine)
            );
        }
    };
    let report_moves = || admin.with_progress(start_progress("moving shards and replicas"));
    let (machine, verb) = match command {
        MachineCommand::Add { host, zone, rack, servers, manager, no_store } => {
            let mut roles = Vec::from_iter((!no_store).then_some(Role::Store));
            roles.push(Role::Gateway);
            roles.extend(std::iter::repeat_n(Role::Server, servers.into()));
            roles.extend(manager.then_some(Role::Manager));
            let rack = cluster.get_membership().resolve_rack(zone.as_deref(), rack)?;
            let machine =
                cluster.get_membership().add_machine(admin, host.as_deref(), rack, &roles).await?;
            print_start_note(machine, host.as_deref());
            (machine, "Added".to_owned())
        }
        MachineCommand::Ready { name } => {
            cluster.get_operations().check_readiness(admin, name).await?;
            (name, "Ready:".to_owned())
        }
        MachineCommand::Restart { name, timeout } => {
            let program_hash = inspect::check_rolling_upgrade(admin, build_game()?).await?;
            let admin = admin.with_progress(start_progress("restarting"));
            cluster
                .get_operations()
                .install_program(&admin, name, *timeout, Some(program_hash))
                .await?;
            (name, "Restarted".to_owned())
        }
        MachineCommand::SafeToDestroy { names } => {
            return drains::check_destruction(cluster, admin, options, names.into_iter().collect())
                .await;
        }
        MachineCommand::Drain { name } => {
            drains::drain_machine(cluster, admin, name).await?;
            (name, "Drained".to_owned())
        }
        MachineCommand::Undrain { name } => {
            cluster.refresh_topology(admin).await?;
            cluster.get_operations().undrain_machine(admin, name).await?;
            (name, "Undrained".to_owned())
        }
        MachineCommand::Remove { name } => {
            cluster.get_operations().remove_machine(&report_moves(), name).await?;
            (name, "Removed".to_owned())
        }
        MachineCommand::SetZone { names, zone, rack } => {
            let membership = cluster.get_membership();
            let rack = membership.resolve_rack(zone.as_deref(), rack)?;
            let rack = rack.expect("the parser requires --zone or --rack");
            membership.set_rack(admin, &names, rack).await?;
            let names = Vec::from_iter(names.into_iter().map(format_machine));
            let location = zone.map_or(format!("rack {rack}"), |zone| format!("zone {zone}"));
            let text = format!("Assigned {} to {location}.", names.join(", "));
            return print_result(options, json!({"names": names, "rack": rack}), text);
        }
        MachineCommand::Readdress { hosts } => return set_hosts(cluster, options, &hosts),
        MachineCommand::Replace { name, host } => {
            let replacement =
                start_replacement(&CommandEnvironment::new(cluster, admin), name, host.as_deref())
                    .await?;
            let machine = replacement.successor;
            print_start_note(machine, host.as_deref());
            finish_replacement(&CommandEnvironment::new(cluster, &report_moves()), replacement)
                .await?;
            (machine, format!("Replaced {} with", format_machine(name)))
        }
    };
    let name = format_machine(machine);
    print_result(options, json!({"name": name}), format!("{verb} {name}."))
}

fn set_hosts(cluster: &Cluster, options: &Options, hosts: &[String]) -> Result<()> {
    cluster.set_hosts(&Vec::from_iter(hosts.iter().map(|host| host.trim().to_owned())))?;
    let hosts = cluster.get_topology().list_hosts().into_iter();
    let rows = Vec::from_iter(hosts.map(|(machine, host)| [format_machine(machine), host]));
    let machines =
        Vec::from_iter(rows.iter().map(|[name, host]| json!({"name": name, "host": host})));
    let table = format_table(["NAME", "HOST"], rows);
    let text = format!("{table}\n\nRun this command on every machine, and then `up` on each.");
    print_result(options, json!({"machines": machines}), text)
}

/// Prints the status without the table of nodes.
pub(super) async fn print_summary(
    cluster: &Cluster,
    admin: &AdminClient,
    options: &Options,
) -> Result<()> {
    let status = cluster.get_status_reader().get_status(admin).await?;
    let mut text = format_summary(&status);
    if cluster.directory.is_demo() {
        text = text.replace(
            &status.dashboard,
            &format!("{}/#token={}", status.dashboard, cluster.read_admin_token()?),
        );
    }
    print_result(options, &status, text)
}

fn format_summary(status: &Status) -> String {
    let state = format!("{:?}", status.state).to_lowercase();
    let state = if status.stall_cause.is_some() { format!("{state}, NOT SAVING") } else { state };
    let mut lines = vec![("state", state)];
    lines.extend(status.reason.clone().map(|reason| ("reason", reason)));
    if let Some(age_ms) = status.milliseconds_since_snapshot {
        lines.push(("generation", status.generation.to_string()));
        lines.push(("snapshot", format!("{} ({age_ms} ms ago)", status.newest_complete_snapshot)));
    }
    lines.extend(status.gateways.first().map(|url| ("gateway", url.clone())));
    lines.push(("dashboard", status.dashboard.clone()));
    if let Some(report) = &status.zone_loss {
        let texts = [&report.summary].into_iter().chain(&report.shortages);
        lines.extend(texts.map(|text| ("zone loss", text.clone())));
    }
    lines.extend(status.warnings.iter().map(|warning| ("warning", warning.clone())));
    Vec::from_iter(lines.iter().map(|(key, value)| format!("{key:<11} {value}"))).join("\n")
}

fn format_node(node: &NodeReport) -> [String; 6] {
    let details = match &node.details {
        _ if !node.up => String::new(),
        _ if node.responsive == Some(false) => "not answering".into(),
        NodeDetails::Manager { leader: true, .. } => "leader".into(),
        NodeDetails::Manager { voter: true, .. } => "voter".into(),
        NodeDetails::Manager { .. } => "not voting".into(),
        NodeDetails::Server { drained: true, shard_count: 0, .. } => "drained".into(),
        NodeDetails::Server {
            object_count,
            nonresident_object_count,
            shard_count,
            busy_fraction,
            busiest_shard,
            max_tick_gap_ms,
            ..
        } => {
            let busiest = busiest_shard.map(|shard| format!(" (most in shard {shard})"));
            let nonresident = Some(nonresident_object_count).filter(|count| **count > 0);
            let nonresident =
                nonresident.map_or(String::new(), |it| format!(" ({it} nonresident)"));
            format!(
                "{object_count} objects{nonresident} in {shard_count} shards, {:.0}% busy{}, max tick gap {max_tick_gap_ms:.0} ms",
                busy_fraction * 100.0,
                busiest.unwrap_or_default()
            )
        }
        NodeDetails::Store { disk_error: Some(error), .. } => error.clone(),
        NodeDetails::Store { disk_bytes, .. } => HumanBytes(*disk_bytes).to_string(),
        NodeDetails::Gateway { url, connection_count } => {
            format!("{url}, {connection_count} clients")
        }
    };
    let up = if node.up { "yes" } else { "no" };
    let pid = node.pid.map_or("-".into(), |pid| pid.to_string());
    let build = node.build.clone().unwrap_or("-".into());
    [node.name.clone(), node.machine.clone(), up.into(), pid, build, details]
}
