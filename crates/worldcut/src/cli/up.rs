//! `init` and `up`.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use worldcut_operations::supervisor::SupervisorOptions;
use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::protocol::admin::BlockedCause;
use worldcut_protocol::protocol::trust::CertificateRole;
use worldcut_protocol::topology::MachineIndex;

use super::arguments::{InitArguments, UpArguments, WorkloadArguments, parse_machine};
use super::output::{format_table, print_result, start_progress};
use super::supervise::Signals;
use super::upgrade_check::check_upgrade;
use super::{Cli, Options, block_on, nodes};
use crate::admin::AdminClient;
use crate::cluster::supervisor::SupervisorHandle;
use crate::cluster::{Cluster, Config, PatchExecutables, Readiness, config_file, format_machine};

/// How long a foreground `up` waits after an error before it asks for the world's state again.
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
#[error(
    "{0}; the nodes were stopped and no handler has run, so start a compatible game, built with this \
     version of the engine: an older version may no longer read the files"
)]
struct IncompatibleBuild(String);

/// Which nodes `up` runs, and how.
#[derive(Clone, Copy, Debug, Default)]
pub struct UpOptions {
    /// `None` means all machines.
    pub machine: Option<MachineIndex>,
    /// Whether a supervisor restarts the nodes that exit.
    pub restarts_nodes: bool,
}

pub(super) fn run_init(cli: &Cli, options: &Options, arguments: InitArguments) -> Result<()> {
    let hosts = Vec::from_iter(arguments.hosts.iter().map(|host| host.trim().to_owned()));
    let workload = load_workload(cli, options, &arguments.workload)?;
    let mut config = workload.clone();
    config.apply_overrides(&arguments.workload.overrides)?;
    let (expected_count, host_count) = (config.get_shape().machines as usize, hosts.len());
    if expected_count != host_count {
        eprintln!("note: --hosts changes cluster.machines from {expected_count} to {host_count}");
        config.apply_overrides(&[format!("cluster.machines={host_count}")])?;
    }
    config.assign_zones(&arguments.zones)?;
    prepare_creation(cli, options, &workload, &config)?;
    let cluster = Cluster::create_on_hosts(&options.directory, &config, &hosts)?;
    cluster
        .get_membership()
        .describe_zone_risk()
        .inspect(|warning| eprintln!("warning: {warning}"));

    let machines = || (0..).map(format_machine).zip(hosts.iter().cloned());
    let directory = cluster.get_directory();
    let text = format!(
        "{}\n\nCopy {} to each host, and run `up --machine NAME` there. Each copy has an operator's \
         rights; for production, give each host its own directory from `credentials issue` instead.",
        format_table(["NAME", "HOST"], machines().map(Into::into)),
        directory.display()
    );
    let machines =
        Vec::from_iter(machines().map(|(name, host)| json!({"name": name, "host": host})));
    print_result(options, json!({"directory": directory, "machines": machines}), text)
}

pub(super) fn run_up(cli: &Cli, options: &Options, arguments: UpArguments) -> Result<()> {
    let cluster = if Cluster::exists(&options.directory) || arguments.machine.is_some() {
        open_existing(cli, options, &arguments)?
    } else {
        let workload = load_workload(cli, options, &arguments.workload)?;
        let mut config = workload.clone();
        config.apply_overrides(&arguments.workload.overrides)?;
        prepare_creation(cli, options, &workload, &config)?;
        Cluster::create(&options.directory, &config)?
    };
    let machine = arguments.machine.map(|name| find_machine(&cluster, &name)).transpose()?;
    ensure!(
        machine.is_some() || cluster.is_on_loopback(),
        "this cluster is on real machines; run `up --machine NAME` on each"
    );
    if machine.is_some() {
        cluster.check_can_listen(&cluster.list_nodes(machine)?)?;
    }
    let (game, nodes) = (cli.build_game(cluster.get_config())?, cluster.list_nodes(machine)?);
    block_on(check_upgrade(&cluster, &game, &nodes, arguments.restore))?;
    cluster.directory.disable_demo_controls()?;
    let up = UpOptions { machine, restarts_nodes: !arguments.no_restart };
    match arguments.detach {
        true if arguments.no_wait => start_detached_nodes(&cluster, up, false),
        true => block_on(run_detached(&cluster, options, up, arguments.restore)),
        false => block_on(run_foreground(&cluster, options, up, std::future::pending())),
    }
}

/// Returns `--workload`, or else the directory's handwritten file, or else the game's default.
fn load_workload(cli: &Cli, options: &Options, arguments: &WorkloadArguments) -> Result<Config> {
    match &arguments.workload {
        Some(path) => Config::load(path),
        None => config_file::find_config(&options.directory)?
            .map_or_else(|| Config::parse(cli.default_workload), Ok),
    }
}

/// Checks `config`, which is `workload` with its overrides. If `workload` is the directory's own
/// file, that file gets the overrides.
fn prepare_creation(
    cli: &Cli,
    options: &Options,
    workload: &Config,
    config: &Config,
) -> Result<()> {
    config.check_misplaced_settings()?;
    cli.build_game(config)?;
    let directory = &options.directory;
    if !Cluster::exists(directory)
        && config_file::find_config(directory)?.as_ref() == Some(workload)
    {
        config_file::write_config(directory, config)?;
    }
    Ok(())
}

/// A restart uses the last valid configuration, since a service manager cannot correct a typo.
/// `--set` and the start of a whole cluster refuse an invalid one.
fn open_existing(cli: &Cli, options: &Options, arguments: &UpArguments) -> Result<Cluster> {
    let UpArguments { machine, workload: arguments, .. } = arguments;
    let mut cluster = Cluster::open(&options.directory)?;
    if arguments.overrides.is_empty() && (machine.is_some() || !cluster.is_stopped()?) {
        cluster = cli.select_valid_config(cluster);
    } else {
        cluster.check_config_file()?;
    }
    cluster.record_shape();
    let mut config = cluster.get_config().clone();
    config.apply_overrides(&arguments.overrides)?;
    cli.build_game(&config)?;
    config.check_misplaced_settings()?;
    if let Some(path) = &arguments.workload {
        let mut ignored = Config::load(path)?;
        ignored.apply_overrides(&arguments.overrides)?;
        if ignored != config {
            eprintln!("note: --workload is ignored, because the directory already has a world");
        }
    }
    if config.to_toml() != cluster.get_config().to_toml() {
        cluster.save_config(config)?;
        eprintln!(
            "note: --set was saved; a node that is already running reads it when it restarts"
        );
    }
    Ok(cluster)
}

/// Accepts a machine's name, or its host if no other machine shares it.
fn find_machine(cluster: &Cluster, name: &str) -> Result<MachineIndex> {
    let topology = cluster.get_topology();
    let machines = topology.machines.iter().filter(|(_, machine)| machine.host == name);
    match Vec::from_iter(machines)[..] {
        [(index, _)] => Ok(*index),
        _ => parse_machine(name).map_err(anyhow::Error::msg),
    }
}

/// Unless the caller `waits_for_world`, the supervisor replaces the servers that the leader refuses.
fn start_detached_nodes(cluster: &Cluster, up: UpOptions, waits_for_world: bool) -> Result<()> {
    let nodes = cluster.list_nodes(up.machine)?;
    // A service manager or a container would kill the nodes if its foreground `up` exited.
    let keeps_service = up.restarts_nodes
        && up.machine.is_some()
        && matches!(cluster.supervisors.get_state(up.machine), Ok(Some(it)) if it.is_foreground);
    if !keeps_service {
        let replaces_refused = !waits_for_world && PatchExecutables::has_record(cluster);
        let options = [
            (!up.restarts_nodes).then_some("--no-restart"),
            replaces_refused.then_some("--replace-refused"),
        ];
        cluster.replace_supervisor(up.machine, &Vec::from_iter(options.into_iter().flatten()))?;
    }
    start_nodes(cluster, &nodes)
}

async fn run_detached(
    cluster: &Cluster,
    options: &Options,
    up: UpOptions,
    restore: Option<Epoch>,
) -> Result<()> {
    start_detached_nodes(cluster, up, true)?;
    let admin = cluster.connect_admin().await?;
    if let Some(id) = restore {
        restore_once(cluster, &admin, id).await?;
    }
    if let Readiness::Blocked { reason, .. } = wait_for_world(cluster, &admin, up).await? {
        // The operator may be starting the machines one after another.
        let is_awaiting_others = match up.machine {
            Some(machine) => cluster.get_startup().is_other_machine_down(&admin, machine).await,
            None => false,
        };
        if !is_awaiting_others {
            bail!("the cluster is blocked: {reason}; its nodes stay up until `down`");
        }
        eprintln!("note: this machine is up, and the world waits for others: {reason}");
    }
    nodes::print_summary(cluster, &admin, options).await
}

/// Every machine may pass `--restore`, also when it restarts. A second restore would revoke the
/// actions that have become durable since the first.
async fn restore_once(cluster: &Cluster, admin: &AdminClient, id: Epoch) -> Result<()> {
    // The leader refuses a restore until the servers and stores have reported.
    cluster
        .get_startup()
        .wait_for_readiness(admin, cluster.get_startup().compute_poll_period(), |_| false)
        .await?;
    let admin = admin.with_progress(start_progress("restoring"));
    let result = match cluster.get_certificates().get_certificate().role {
        CertificateRole::Operator => admin.restore_snapshot_once(id).await,
        _ => admin.await_restore(id).await.map(|()| None),
    };
    match result.with_context(|| format!("--restore {id} failed, and the nodes stay up"))? {
        Some(snapshot) => eprintln!("note: restored snapshot {id} as snapshot {}", snapshot.id),
        None => eprintln!("note: --restore is ignored, because snapshot {id} was already restored"),
    }
    Ok(())
}

/// Runs `up` in this process, and polls `task` once the world takes actions.
///
/// When `task` ends, or on SIGINT or SIGTERM, it runs `down`, or drains and stops
/// [`UpOptions::machine`] if that is set.
/// It also returns when another process runs `up` or `down`. Once it supervises, it only logs an
/// error of its own or of one node, since a service manager would kill the nodes if it exited.
pub async fn run_foreground(
    cluster: &Cluster,
    options: &Options,
    up: UpOptions,
    task: impl Future<Output = Result<()>>,
) -> Result<()> {
    let signals = Signals::register()?;
    let (nodes, admin) = (cluster.list_nodes(up.machine)?, cluster.connect_admin().await?);
    cluster.supervisors.release_machines(&cluster.get_topology(), up.machine)?;
    let UpOptions { machine, restarts_nodes } = up;
    let supervisor_options = SupervisorOptions { machine, restarts_nodes, is_foreground: true };
    let supervisor = SupervisorHandle::start(cluster, supervisor_options, false)?;
    if let Err(error) = start_nodes(cluster, &nodes) {
        if nodes.iter().all(|node| cluster.get_pid(*node).is_ok_and(|pid| pid.is_none())) {
            return Err(error);
        }
        tracing::error!("{error:#}");
    }
    let run_world = async {
        loop {
            match wait_for_world(cluster, &admin, up).await {
                Ok(Readiness::Running(_)) => break,
                Ok(Readiness::Blocked { reason, .. }) => {
                    tracing::warn!("the cluster is blocked: {reason}")
                }
                Err(error) if error.is::<IncompatibleBuild>() => return Err(error),
                Err(error) => tracing::error!("{error:#}"),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
        let printed = nodes::print_summary(cluster, &admin, options).await;
        printed.unwrap_or_else(|error| tracing::error!("{error:#}"));
        task.await
    };
    signals.supervise_nodes(cluster, options, machine, &supervisor, run_world).await
}

fn start_nodes(cluster: &Cluster, nodes: &[NodeId]) -> Result<()> {
    let _progress = start_progress("starting nodes");
    cluster.start_nodes(nodes)
}

/// Returns whether the world has been given to other servers than those of `up.machine`. Their
/// build has failed then, and this one may be needed to replace it.
async fn is_excluded(cluster: &Cluster, admin: &AdminClient, up: UpOptions) -> Result<bool> {
    let mut servers = cluster.list_nodes(up.machine)?;
    servers.retain(|node| node.role == Role::Server);
    let placement = admin.get_status().await.ok().and_then(|status| status.placement);
    let has_member =
        placement.is_none_or(|it| servers.iter().any(|id| it.members.contains_key(id)));
    Ok(!servers.is_empty() && !has_member)
}

async fn wait_for_world(
    cluster: &Cluster,
    admin: &AdminClient,
    up: UpOptions,
) -> Result<Readiness> {
    let admin = admin.with_progress(start_progress("loading shards"));
    let mut executables = PatchExecutables::load(cluster, cluster.list_nodes(up.machine)?);
    let restart_nodes = |status: &_| executables.replace_refused_servers(status);
    let startup = cluster.get_startup();
    let readiness =
        startup.wait_for_readiness(&admin, startup.compute_poll_period(), restart_nodes).await?;
    if let Readiness::Blocked { cause: BlockedCause::IncompatibleBuild, reason } = &readiness
        && !is_excluded(cluster, &admin, up).await?
    {
        // No handler has run, so the game's data is as the previous build left it.
        cluster.stop_local_machines(up.machine)?;
        bail!(IncompatibleBuild(reason.clone()));
    }
    let known_topology = cluster.get_topology();
    if let Readiness::Running(topology) = &readiness {
        cluster.save_topology(topology.clone())?;
        // Nodes were added from another machine's copy of the directory. A known node that is not
        // running has been stopped since this command started it.
        let mut added = cluster.list_nodes(up.machine)?;
        added.retain(|node| {
            known_topology.nodes.get(node) != topology.nodes.get(node) && !cluster.is_local(*node)
        });
        cluster.start_nodes(&added)?;
    }
    Ok(readiness)
}
