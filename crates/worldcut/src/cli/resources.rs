//! The commands that show and replace the game's resources.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use serde_json::{Value as Json, json};

use super::Options;
use super::json_files::{parse_value, read_json_text};
use super::output::print_result;
use crate::admin::AdminClient;

#[derive(Subcommand)]
pub(super) enum ResourceCommand {
    /// Print a resource's current value as JSON
    Show {
        /// The name that the game has registered
        name: String,
    },
    /// Replace a resource in the whole world, at one cut
    Set {
        /// The name that the game has registered
        name: String,
        /// A JSON file with the new value
        file: PathBuf,
    },
    /// Return a resource to the default of the running build
    Reset {
        /// The name that the game has registered
        name: String,
    },
}

pub(super) async fn run_command(
    admin: &AdminClient,
    options: &Options,
    command: ResourceCommand,
) -> Result<()> {
    let (name, value, verb) = match command {
        ResourceCommand::Show { name } => {
            let action = json!({"kind": "read_resource", "name": name});
            let (_, reply) = admin.run_action_with_value(&action).await?;
            let value: Json = serde_json::from_slice::<String>(&reply)?.parse()?;
            return print_result(options, &value, format!("{value:#}"));
        }
        ResourceCommand::Set { name, file } => {
            let read_value = || anyhow::Ok(parse_value(&read_json_text(&file)?)?);
            let value = read_value().with_context(|| format!("cannot read {}", file.display()))?;
            ensure!(
                !value.is_null(),
                "{} holds null; `resource reset` restores the default",
                file.display()
            );
            (name, value, "Replaced")
        }
        ResourceCommand::Reset { name } => (name, Json::Null, "Reset"),
    };
    let snapshot = admin
        .run_action(&json!({"kind": "replace_resource", "name": name, "value": value}))
        .await?;
    let text = format!("{verb} the resource {name}, which snapshot {snapshot} holds.");
    print_result(options, json!({"name": name, "snapshot": snapshot}), text)
}
