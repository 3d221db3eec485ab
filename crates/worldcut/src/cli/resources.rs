//! The commands that show and replace the game's resources.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use serde::Deserialize;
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

/// Returns the JSON of one value of the resource `name`.
async fn read_resource(admin: &AdminClient, name: &str) -> Result<String> {
    const MAX_ATTEMPT_COUNT: usize = 10;

    #[derive(Deserialize)]
    struct Page {
        json: String,
        is_last: bool,
        hash: u64,
    }

    for _ in 0..MAX_ATTEMPT_COUNT {
        let (mut json, mut first_hash) = (String::new(), None);
        loop {
            let action = json!({"kind": "read_resource_page", "name": name, "offset": json.len()});
            let page: Page =
                serde_json::from_slice(&admin.run_action_with_value(&action).await?.1)?;
            if *first_hash.get_or_insert(page.hash) != page.hash {
                break;
            }
            json += &page.json;
            if page.is_last {
                return Ok(json);
            }
        }
    }
    bail!("the JSON of resource {name} has changed during each of {MAX_ATTEMPT_COUNT} reads")
}

pub(super) async fn run_command(
    admin: &AdminClient,
    options: &Options,
    command: ResourceCommand,
) -> Result<()> {
    let (name, value, verb) = match command {
        ResourceCommand::Show { name } => {
            let value: Json = read_resource(admin, &name).await?.parse()?;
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
