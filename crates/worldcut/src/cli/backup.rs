//! The `backup` commands.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use indicatif::HumanBytes;
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::MissedTickBehavior;
use worldcut_protocol::ids::Epoch;
use worldcut_protocol::protocol::admin::SnapshotInfo;

use super::output::{format_table, format_time, print_result, start_progress};
use super::{Cli, Options, snapshots};
use crate::admin::SnapshotReport;
use crate::backup::{
    Backup, Follower, Location, Manifest, PruneOptions, PushOptions, S3Credentials,
};
use crate::cluster::InheritedTokenKeys;
use crate::cluster::{Cluster, Config, LOOPBACK_HOST};
use crate::token::{read_public_key, read_secret};

#[derive(Args)]
pub(super) struct LocationArguments {
    /// s3://BUCKET/PREFIX, or an existing directory
    location: String,
    /// A TOML file with endpoint, region, access_key_id and secret_access_key
    #[arg(long, value_name = "FILE")]
    s3_credentials: Option<PathBuf>,
}

#[derive(Args)]
pub(super) struct ScrubArguments {
    /// Read the newest copy's layers for at most this long, to find silent corruption [default:
    /// until all are read]
    #[arg(long, value_name = "SECONDS")]
    scrub_seconds: Option<u64>,
}

#[derive(Subcommand)]
pub(super) enum BackupCommand {
    /// Copy the retained snapshots that are newer than the backup's newest, and repair that one
    Push {
        #[command(flatten)]
        location: LocationArguments,
        #[command(flatten)]
        scrub: ScrubArguments,
        /// Continue the backup that this cluster was restored from, or that of the cluster from which
        /// its files were copied, and refuse the old cluster
        #[arg(long = "take-over")]
        may_take_over: bool,
    },
    /// Copy the world's changes continuously, and push each retained snapshot, until SIGINT or SIGTERM
    Follow {
        #[command(flatten)]
        location: LocationArguments,
        /// How often the changes are copied
        #[arg(long, default_value = "5s")]
        interval: humantime::Duration,
        /// As for `push`
        #[arg(long = "take-over")]
        may_take_over: bool,
    },
    /// List the copied snapshots
    List(LocationArguments),
    /// Download a copied snapshot and recount it
    Verify {
        #[command(flatten)]
        location: LocationArguments,
        /// [default: the newest]
        #[arg(long, value_name = "ID")]
        snapshot: Option<Epoch>,
        /// Also compare every row with that snapshot in the running cluster, which must retain it
        #[arg(long = "compare")]
        is_compared: bool,
    },
    /// Delete old snapshots, except named ones and the last before each cold start
    Prune {
        #[command(flatten)]
        location: LocationArguments,
        /// Keep this many of the newest snapshots
        #[arg(long, value_name = "COUNT", default_value = "288")]
        keep: NonZeroUsize,
        /// Also keep the last snapshot of each of this many days
        #[arg(long, value_name = "COUNT", default_value_t = 30)]
        keep_daily: usize,
        /// Keep the snapshots that `follow` has copied in this time before the newest pushed one
        #[arg(long, value_name = "DURATION", default_value = "1h")]
        keep_continuous: humantime::Duration,
        #[command(flatten)]
        scrub: ScrubArguments,
    },
    /// Create a new cluster directory, whose first `up` loads a copied snapshot
    Restore(RestoreArguments),
}

#[derive(Args)]
pub(super) struct RestoreArguments {
    #[command(flatten)]
    location: LocationArguments,
    /// [default: the newest]
    #[arg(long, value_name = "ID")]
    snapshot: Option<Epoch>,
    /// Create a staging or drill cluster: this only reads the backup, and the cluster can never push to it
    #[arg(long = "clone")]
    is_clone: bool,
    /// The number of servers [default: as many as the world was created with]
    #[arg(long, value_name = "COUNT")]
    servers: Option<u32>,
    /// One real machine for each host [default: cluster.machines, simulated on this one]
    #[arg(long, value_name = "H1,H2,...", value_delimiter = ',')]
    hosts: Vec<String>,
    /// The availability zone of each of --hosts; replicas and managers are spread over the zones
    #[arg(long, value_name = "Z1,Z2,...", value_delimiter = ',', requires = "hosts")]
    zones: Vec<String>,
    /// Keep players' and services' tokens valid: FILE is the lost cluster's credentials/token.key,
    /// or the login service's public key; may be repeated
    #[arg(long = "token-key", value_name = "FILE")]
    token_key_paths: Vec<PathBuf>,
    /// The same for HS256 tokens: FILE is the lost cluster's credentials/token.secret
    #[arg(long, value_name = "FILE")]
    token_secret: Option<PathBuf>,
    /// Override a key of the copied configuration, as in cluster.machines=5
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
}

/// The options of `down` that copy its final snapshot.
#[derive(Args)]
pub(super) struct FinalPushArguments {
    /// Copy the final snapshot to this backup: s3://BUCKET/PREFIX, or an existing directory
    #[arg(long, value_name = "LOCATION", conflicts_with = "machine")]
    push: Option<String>,
    /// As for `backup push`
    #[arg(long, value_name = "FILE", requires = "push")]
    s3_credentials: Option<PathBuf>,
}

impl FinalPushArguments {
    pub(super) async fn open_backup(self) -> Result<Option<Backup>> {
        let Self { push: Some(location), s3_credentials } = self else { return Ok(None) };
        LocationArguments { location, s3_credentials }.open_backup().await.map(Some)
    }
}

impl ScrubArguments {
    fn get_duration(&self) -> Duration {
        self.scrub_seconds.map_or(Duration::MAX, Duration::from_secs)
    }
}

impl LocationArguments {
    async fn parse_location(&self) -> Result<Location> {
        let credentials = self.s3_credentials.as_deref().map(S3Credentials::load).transpose()?;
        Location::parse(&self.location, credentials)?.resolve_prefix().await
    }

    async fn open_backup(&self) -> Result<Backup> {
        self.parse_location().await?.open_backup()
    }
}

pub(super) async fn run_command(
    cli: &Cli,
    options: &Options,
    command: BackupCommand,
) -> Result<()> {
    match command {
        BackupCommand::Push { location, scrub, may_take_over } => {
            let (backup, cluster) = (location.open_backup().await?, cli.open_cluster(options)?);
            cluster.check_started()?;
            let admin = cluster.connect_admin().await?.with_progress(start_progress("copying"));
            let scrub_duration = scrub.get_duration();
            let push_options = PushOptions {
                scrub_duration,
                may_take_over,
                required_id: None,
                is_following: false,
            };
            let report = backup.push_snapshots(&cluster, &admin, push_options).await?;
            drop(admin);
            print_warnings(&report.warnings);
            let (count, size) = (report.snapshots.len(), HumanBytes(report.uploaded_bytes));
            let text = format!("Snapshots copied: {count} ({size}).");
            let printed = print_result(options, &report, text);
            report.describe_omissions().map_or(printed, |omissions| bail!(omissions))
        }
        BackupCommand::Follow { location, interval, may_take_over } => {
            ensure!(!interval.is_zero(), "--interval is 0; expected a positive duration");
            let mut interrupt = signal(SignalKind::interrupt())?;
            let mut terminate = signal(SignalKind::terminate())?;
            tokio::select! {
                result = follow_world(cli, options, &location, may_take_over, *interval) => result,
                _ = interrupt.recv() => Ok(()),
                _ = terminate.recv() => Ok(()),
            }
        }
        BackupCommand::List(location) => {
            let backup = location.open_backup().await?;
            let listing = backup.list_snapshots().await?;
            print_warnings(&backup.describe_forks().await?);
            print_warnings(listing.damaged.iter().map(|(_, error)| error));
            let header = ["ID", "TIME", "OBJECTS", "GOLD", "SIZE", "NAME"];
            let table = format_table(header, listing.copies.iter().map(format_copy));
            let reports = listing.copies.into_iter().map(|(info, _)| SnapshotReport::from(info));
            print_result(options, Vec::from_iter(reports), table)
        }
        BackupCommand::Verify { location, snapshot, is_compared } => {
            let backup = location.open_backup().await?;
            let manifest = backup.find_manifest(snapshot).await?;
            let mut original = None;
            if is_compared {
                let cluster = Cluster::open(&options.directory)?;
                cluster.check_started()?;
                let admin = cluster.connect_admin().await?;
                original = Some(admin.open_snapshot(Some(manifest.snapshot.id)).await?);
            }
            let progress = start_progress("verifying");
            let verification =
                backup.verify_snapshot(&manifest, original.as_ref(), progress).await?;
            snapshots::report_verification(options, &verification)
        }
        BackupCommand::Prune { location, keep, keep_daily, keep_continuous, scrub } => {
            let backup = location.open_backup().await?;
            let prune_options = PruneOptions {
                recent_count: keep,
                day_count: keep_daily,
                segment_duration: *keep_continuous,
                scrub_duration: scrub.get_duration(),
            };
            let report = backup.prune_snapshots(prune_options).await?;
            print_warnings(&report.warnings);
            let (count, size) = (report.snapshots.len(), HumanBytes(report.deleted_bytes));
            print_result(options, &report, format!("Snapshots deleted: {count} ({size})."))
        }
        BackupCommand::Restore(arguments) => restore_cluster(cli, options, arguments).await,
    }
}

/// Prints a result for each copied snapshot. Only a failure before the first one ends it, since a
/// later one is normally an outage of the cluster or of the backup.
async fn follow_world(
    cli: &Cli,
    options: &Options,
    arguments: &LocationArguments,
    may_take_over: bool,
    interval: Duration,
) -> Result<()> {
    let mut location = arguments.parse_location().await?;
    let mut follower = Follower::new(location.open_backup()?, may_take_over);
    let mut ticks = tokio::time::interval(interval);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut connection, mut copied_id) = (None, None);
    loop {
        ticks.tick().await;
        // The configuration, the topology, the credentials and the mounts can all change while this runs.
        let copy_present = async {
            let admin = connection.take();
            let reload =
                arguments.s3_credentials.as_ref().map(|it| location.reload_credentials(it));
            let has_new_credentials = reload.unwrap_or(Ok(false)).unwrap_or_else(|error| {
                eprintln!("warning: using the previous credentials: {error:#}");
                false
            });
            if has_new_credentials || admin.is_none() {
                follower.replace_backup(location.open_backup()?).await?;
            }
            let cluster = Arc::new(cli.open_cluster(options)?);
            cluster.check_started()?;
            let admin = match admin {
                Some(admin) => admin,
                None => cluster.connect_admin().await?,
            };
            let report = follower.copy_present(&cluster, &admin, false).await?;
            follower.start_due_push(&cluster, &admin).await?;
            connection = Some(admin);
            anyhow::Ok(report)
        };
        match copy_present.await {
            Ok(report) => {
                print_warnings(&report.warnings);
                if copied_id.replace(report.snapshot) != Some(report.snapshot) {
                    let (time, size) =
                        (format_time(report.unix_time_ms), HumanBytes(report.uploaded_bytes));
                    let text = format!("Copied snapshot {} of {time} ({size}).", report.snapshot);
                    print_result(options, &report, text)?;
                }
            }
            Err(error) if copied_id.is_none() => return Err(error),
            Err(error) => eprintln!("warning: the backup is not advancing: {error:#}"),
        }
    }
}

async fn restore_cluster(cli: &Cli, options: &Options, arguments: RestoreArguments) -> Result<()> {
    let RestoreArguments {
        location,
        snapshot,
        is_clone,
        servers,
        mut hosts,
        zones,
        token_key_paths,
        token_secret,
        mut overrides,
    } = arguments;
    let directory = options.directory.display();
    ensure!(!Cluster::exists(&options.directory), "{directory} has a cluster; give a new --dir");
    let token_keys = read_token_keys(&token_key_paths, token_secret)?;
    let location = location.parse_location().await?;
    let backup = location.open_backup()?;
    let manifest = backup.find_manifest(snapshot).await?;
    print_warnings(&backup.describe_forks().await?);

    let next_step = if hosts.is_empty() { "up" } else { "up --machine NAME" };
    overrides.extend((!hosts.is_empty()).then(|| format!("cluster.machines={}", hosts.len())));
    let mut config = select_config(cli, &backup, &manifest, &overrides).await?;
    if let Some(url) = config.get_settings().gateway.public_url.clone()
        && !overrides.iter().any(|text| text.contains("public_url"))
    {
        // A cluster that replaces the old one may take over its names, and a clone never does.
        if is_clone {
            config = config.remove_public_url()?;
        }
        let effect = if is_clone { "the clone omits it" } else { "the new cluster advertises it" };
        eprintln!(
            "warning: gateway.public_url, {url}, is the old cluster's; {effect} unless --set gives another"
        );
    }
    config.assign_zones(&zones)?;
    let (shape, shard_count) = (config.get_shape(), manifest.map.get_shard_count() as u32);
    ensure!(
        shape.get_map() == manifest.map,
        "cluster.servers and cluster.shards_per_server define the map and cannot change; use --servers"
    );
    let server_count = servers.unwrap_or(shape.servers);
    ensure!(
        (1..=shard_count).contains(&server_count),
        "--servers is {server_count}; expected 1 to the world's {shard_count} shards"
    );
    hosts.resize(shape.machines as usize, LOOPBACK_HOST.into());

    let (id, time) = (manifest.snapshot.id, format_time(manifest.snapshot.unix_time_ms));
    let (origin, push_advice) = match is_clone {
        true => (backup.plan_origin(&manifest).await?, "This clone cannot push to that backup."),
        false => (
            backup.claim_origin(&manifest).await?,
            "Then run `backup push --take-over` once to continue this backup. For staging or a \
             drill, use --clone.",
        ),
    };
    let value = json!(origin.restore);
    let has_keys = token_keys.secret.is_some() || !token_keys.public_keys.is_empty();
    let exception = if has_keys { ", and also accepts the given keys' tokens" } else { "" };
    let source = (location, manifest, origin);
    let cluster = Cluster::create_from_backup(
        &options.directory,
        &config,
        &hosts,
        server_count,
        source,
        token_keys,
    )?;
    print_warnings(&cluster.get_membership().describe_zone_risk());
    let text = format!(
        "Created {directory} for snapshot {id} of {time}, with {server_count} servers on {} \
         machines.\nRun `--dir {directory} {next_step}` to load it. The cluster has new credentials{exception}.\n\
         {push_advice}",
        hosts.len()
    );
    print_result(options, value, text)
}

fn read_token_keys(
    key_paths: &[PathBuf],
    secret_path: Option<PathBuf>,
) -> Result<InheritedTokenKeys> {
    let public_keys = key_paths.iter().map(|path| read_public_key(path)).collect::<Result<_>>()?;
    let secret = secret_path.as_deref().map(read_secret).transpose()?;
    let secret = secret.map(String::from_utf8).transpose().context("--token-secret is not text")?;
    ensure!(
        !secret.as_ref().is_some_and(|text| text.starts_with("-----BEGIN")),
        "--token-secret is a key in PEM; use --token-key"
    );
    Ok(InheritedTokenKeys { public_keys, secret })
}

/// Returns the configuration of `manifest` with `overrides`. An invalid copied configuration never
/// keeps the world from being restored.
async fn select_config(
    cli: &Cli,
    backup: &Backup,
    manifest: &Manifest,
    overrides: &[String],
) -> Result<Config> {
    let apply_overrides = |config: Config, overrides: &[String]| {
        // An earlier release copied `[cluster]` even after it was edited.
        let shape = config.get_shape().with_map(manifest.map);
        let mut config = config.with_shape(shape)?;
        config.apply_overrides(overrides).map(|()| config)
    };
    let prepare_config = |config: Config, overrides: &[String]| {
        let config = apply_overrides(config, overrides)?;
        config.check_misplaced_settings()?;
        cli.build_game(&config).map(|_| config)
    };
    let copied = Config::parse(&manifest.config)?;
    let error = match prepare_config(copied.clone(), overrides) {
        // An override is at fault.
        Err(error) if prepare_config(copied.clone(), &[]).is_ok() => return Err(error),
        Err(error) => format!("the copy's worldcut.toml is invalid: {error:#}"),
        config => return config,
    };
    let prepare = |config| prepare_config(config, overrides);
    if let Some((config, description)) = backup.find_fallback_config(manifest, prepare).await? {
        eprintln!("warning: {error}; using {description}");
        return Ok(config);
    }
    eprintln!("warning: {error}; correct that file in the new directory before `up`");
    apply_overrides(copied, overrides)
}

pub(super) fn print_warnings<'a>(warnings: impl IntoIterator<Item = &'a String>) {
    warnings.into_iter().for_each(|warning| eprintln!("warning: {warning}"));
}

fn format_copy((snapshot, byte_count): &(SnapshotInfo, u64)) -> [String; 6] {
    [
        snapshot.id.to_string(),
        format_time(snapshot.unix_time_ms),
        snapshot.object_count.to_string(),
        snapshot.gold_supply.to_string(),
        HumanBytes(*byte_count).to_string(),
        snapshot.name.clone().unwrap_or_default(),
    ]
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct TestArguments {
        #[command(flatten)]
        scrub: ScrubArguments,
    }

    #[test]
    fn only_an_explicit_option_limits_the_scrub() {
        let parse_duration =
            |arguments: &[&str]| TestArguments::parse_from(arguments).scrub.get_duration();
        assert_eq!(parse_duration(&["push"]), Duration::MAX);
        assert_eq!(parse_duration(&["push", "--scrub-seconds", "10"]), Duration::from_secs(10));
    }
}
