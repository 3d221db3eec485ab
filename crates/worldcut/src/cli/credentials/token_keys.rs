//! `credentials token-key`: the keys that sign client tokens.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Subcommand;
use serde_json::json;
use worldcut_protocol::names::join_names;

use crate::cli::Options;
use crate::cli::output::{format_table, print_result};
use crate::cluster::Cluster;
use crate::token::{format_key_name, read_public_key};

#[derive(Subcommand)]
pub(in crate::cli) enum TokenKeyCommand {
    /// Show the keys whose tokens gateways accept, and the retired ones
    List,
    /// Accept the tokens of a login service's own Ed25519 key
    Add {
        /// The public key in PEM; of a private key, only its public key is used
        file: PathBuf,
    },
    /// Replace credentials/token.key by a new key; earlier keys stay valid until they are retired
    Rotate,
    /// Refuse all tokens of a key, for good
    Retire {
        /// A name from `list`, or token.secret
        name: String,
    },
}

pub(super) async fn run_command(
    cluster: &Cluster,
    options: &Options,
    command: TokenKeyCommand,
) -> Result<()> {
    let (name, text) = match command {
        TokenKeyCommand::List => return list_keys(cluster, options).await,
        TokenKeyCommand::Add { file } => {
            let name = add_key(cluster, &file).await?;
            let text = format!("Added {name}.");
            (name, text)
        }
        TokenKeyCommand::Rotate => {
            let name = cluster.get_certificates().rotate_token_key().await?;
            let text = format!(
                "credentials/token.key is now {name}. Give it to the login service, and run \
                 `credentials token-key retire NAME` for the previous key once its tokens have \
                 expired."
            );
            (name, text)
        }
        TokenKeyCommand::Retire { name } => {
            cluster.get_certificates().retire_token_key(&name).await?;
            let text = format!("Retired {name}. Its tokens open no new connection.");
            (name, text)
        }
    };
    print_result(options, json!({"name": name}), text)
}

/// Returns the key's name.
async fn add_key(cluster: &Cluster, path: &Path) -> Result<String> {
    let public_key = read_public_key(path)?;
    let unconfirmed = cluster.get_certificates().add_token_key(&public_key).await?;
    if !unconfirmed.is_empty() {
        eprintln!(
            "warning: these nodes are not reachable, and get the key from a manager that has it, \
             or from the next `credentials issue`: {}",
            join_names(unconfirmed)
        );
    }
    Ok(format_key_name(&public_key))
}

async fn list_keys(cluster: &Cluster, options: &Options) -> Result<()> {
    if let Err(error) = cluster.get_certificates().refresh_trust().await {
        tracing::warn!("cannot save the managers' keys: {error:#}");
    }
    let keys = cluster.get_certificates().list_token_keys()?;
    let rows = keys.iter().map(|key| {
        let state = if key.is_retired { "retired" } else { "active" };
        let is_local = if key.is_local { "yes" } else { "no" };
        [&key.name, key.algorithm, state, is_local, &key.owners.join(",")].map(String::from)
    });
    let table = format_table(["NAME", "ALGORITHM", "STATE", "LOCAL", "ADDED BY"], rows);
    print_result(options, &keys, table)
}
