//! `credentials`: certificates for machines and operators.

mod token_keys;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use serde::Serialize;
use serde_json::json;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::names::join_names;
use worldcut_protocol::protocol::trust::{CertificateInfo, CertificateRole};

use self::token_keys::TokenKeyCommand;
use super::Options;
use super::arguments::parse_machine;
use super::output::{format_table, print_result};
use crate::cluster::{Cluster, format_machine};
use crate::runtime::credentials::authority::DEFAULT_CERTIFICATE_LIFETIME;
use crate::runtime::expiry::format_unix_time;

const MAX_LIFETIME: Duration = Duration::from_hours(100 * 366 * 24);

#[derive(Subcommand)]
pub(super) enum CredentialsCommand {
    /// Show the certificate that each machine uses
    List,
    /// Write a cluster directory with a certificate of its own for each machine, or for an operator
    Issue(IssueArguments),
    /// Revoke all certificates of a machine or an operator, at once
    Revoke {
        #[arg(value_parser = parse_holder)]
        name: String,
    },
    /// Start a new authority, without downtime; this also upgrades a directory of an earlier release
    Rotate,
    /// Finish a rotation: revoke the certificates of every authority but this directory's
    Retire,
    /// Manage the keys that sign client tokens
    #[command(subcommand)]
    TokenKey(TokenKeyCommand),
}

#[derive(Args)]
pub(super) struct IssueArguments {
    /// Gets one new subdirectory for each certificate
    #[arg(long = "output", value_name = "DIR")]
    output_directory: PathBuf,
    /// [default: all machines]
    #[arg(long = "machine", value_name = "NAME", value_parser = parse_machine, value_delimiter = ',')]
    machines: Vec<u32>,
    /// Let these machines run a manager, even if they have none now
    #[arg(long, requires = "machines")]
    manager: bool,
    /// Issue an operator's certificate instead
    #[arg(long, value_name = "NAME", value_parser = parse_holder, conflicts_with = "machines")]
    operator: Option<String>,
    /// [default: 365 days]
    #[arg(long)]
    lifetime: Option<humantime::Duration>,
}

fn parse_holder(text: &str) -> Result<String> {
    let is_valid = |c: char| c.is_ascii_alphanumeric() || "-_".contains(c);
    ensure!(
        (1..=64).contains(&text.len()) && text.chars().all(is_valid),
        "expected 1 to 64 ASCII letters, digits, hyphens or underscores"
    );
    let name = text.to_ascii_lowercase();
    Ok(parse_machine(&name).map_or(name, format_machine))
}

pub(super) async fn run_command(
    cluster: &Cluster,
    options: &Options,
    command: CredentialsCommand,
) -> Result<()> {
    let text = match command {
        CredentialsCommand::List => return list_certificates(cluster, options).await,
        CredentialsCommand::Issue(arguments) => {
            return issue_directories(cluster, options, arguments).await;
        }
        CredentialsCommand::Revoke { name } => {
            cluster.get_certificates().revoke_certificates(&name).await?;
            for text in cluster.get_certificates().describe_exposed_token_keys(&name)? {
                eprintln!("note: {text}");
            }
            let text = format!("Revoked every certificate that was issued to {name}.");
            return print_result(options, json!({"name": name}), text);
        }
        CredentialsCommand::TokenKey(command) => {
            return token_keys::run_command(cluster, options, command).await;
        }
        CredentialsCommand::Rotate => rotate_authority(cluster).await?,
        CredentialsCommand::Retire => {
            cluster.get_certificates().retire_authorities().await?;
            "Revoked the certificates of every authority but this directory's."
        }
    };
    print_result(
        options,
        json!({"authority": cluster.get_certificates().get_certificate().authority}),
        text,
    )
}

/// Returns the text to print.
async fn rotate_authority(cluster: &Cluster) -> Result<&'static str> {
    let unconfirmed = cluster.get_certificates().rotate_authority().await?;
    if cluster.list_nodes(None)?.into_iter().all(|node| cluster.is_local(node)) {
        cluster.get_certificates().retire_authorities().await?;
        return Ok("Started a new authority, and revoked all earlier certificates.");
    }
    if !unconfirmed.is_empty() {
        eprintln!("note: not reachable, so update their hosts first: {}", join_names(unconfirmed));
    }
    Ok(
        "Started a new authority. Run `credentials issue --output DIR`, install DIR/MACHINE on each \
        host with `install-directory`, and run `credentials retire`.",
    )
}

async fn issue_directories(
    cluster: &Cluster,
    options: &Options,
    arguments: IssueArguments,
) -> Result<()> {
    let lifetime = arguments.lifetime.map_or(DEFAULT_CERTIFICATE_LIFETIME, Into::into);
    ensure!(
        !lifetime.is_zero() && lifetime <= MAX_LIFETIME,
        "--lifetime must be 1s to 100years, not {}",
        humantime::format_duration(lifetime)
    );
    let has_leader = cluster.get_certificates().refresh_directory().await?;
    let mut rows = Vec::new();
    for (holder, role) in list_holders(cluster, &arguments, has_leader)? {
        let directory = arguments.output_directory.join(&holder);
        cluster.get_certificates().issue_directory(&directory, (&holder, role), lifetime)?;
        rows.push([holder, role.get_name().into(), directory.display().to_string()]);
    }
    let build_entry = |[name, role, directory]: &[String; 3]| json!({"name": name, "role": role, "directory": directory});
    let entries = Vec::from_iter(rows.iter().map(build_entry));
    print_result(options, entries, format_table(["NAME", "ROLE", "DIRECTORY"], rows))
}

fn list_holders(
    cluster: &Cluster,
    arguments: &IssueArguments,
    has_leader: bool,
) -> Result<Vec<(String, CertificateRole)>> {
    if let Some(name) = &arguments.operator {
        ensure!(parse_machine(name).is_err(), "--operator {name} is the name of a machine");
        return Ok(vec![(name.clone(), CertificateRole::Operator)]);
    }
    let mut machines = BTreeSet::from_iter(arguments.machines.iter().copied());
    if machines.is_empty() {
        machines.extend(cluster.get_topology().machines.keys());
    }
    let issued_roles = cluster.get_certificates().read_issued_roles()?;
    let choose_role = |machine| {
        // Only a leader knows whether it has since added a manager where that role allowed one.
        let may_have_standby = !has_leader
            && issued_roles.get(&format_machine(machine)) == Some(&CertificateRole::Manager);
        let has_manager =
            cluster.list_nodes(Some(machine))?.iter().any(|it| it.role == Role::Manager);
        let role = match has_manager || may_have_standby || arguments.manager {
            true => CertificateRole::Manager,
            false => CertificateRole::Machine,
        };
        Ok((format_machine(machine), role))
    };
    machines.into_iter().map(choose_role).collect()
}

#[derive(Serialize)]
struct MachineCertificate {
    machine: String,
    #[serde(flatten)]
    certificate: CertificateInfo,
}

async fn list_certificates(cluster: &Cluster, options: &Options) -> Result<()> {
    cluster.check_started()?;
    let status = cluster.connect_admin().await?.get_status().await?;
    if let Err(error) = cluster.get_certificates().refresh_trust().await {
        tracing::warn!("cannot save the managers' revocations: {error:#}");
    }
    let topology = status.placement.map_or(cluster.get_topology(), |it| it.topology.clone());
    let find_machine = |id: &NodeId| topology.get_machine(*id).filter(|_| status.nodes[id].is_up);
    let pairs = status.certificates.iter().flat_map(|(certificate, nodes)| {
        nodes.iter().filter_map(find_machine).map(|machine| (machine, certificate.clone()))
    });
    let entries =
        Vec::from_iter(BTreeSet::from_iter(pairs).into_iter().map(|(machine, certificate)| {
            MachineCertificate { machine: format_machine(machine), certificate }
        }));
    let rows = entries.iter().map(|entry| {
        let CertificateInfo { holder, role, authority, expiry_unix_time_s, .. } =
            entry.certificate.clone();
        let expiry = format_unix_time(expiry_unix_time_s);
        [entry.machine.clone(), holder, role.get_name().into(), authority, expiry]
    });
    let table = format_table(["MACHINE", "HOLDER", "ROLE", "AUTHORITY", "EXPIRES"], rows);
    print_result(options, &entries, table)
}
