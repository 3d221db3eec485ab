//! The commands that kick, ban and unban players.

use anyhow::Result;
use clap::Subcommand;
use serde_json::json;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::protocol::bans::Sanction;

use super::Options;
use super::output::{format_table, print_result};
use crate::admin::AdminClient;

#[derive(Subcommand)]
pub(super) enum PlayerCommand {
    /// Close a player's connection; it can log in again
    Kick {
        /// The id of the player's actor
        id: ObjectId,
    },
    /// Close a player's connection, and refuse its tokens until `player unban`
    Ban {
        /// The id of the player's actor
        id: ObjectId,
    },
    /// End a ban
    Unban {
        /// The id of the player's actor
        id: ObjectId,
    },
    /// List the banned players
    Bans,
}

pub(super) async fn run_command(
    admin: &AdminClient,
    options: &Options,
    command: PlayerCommand,
) -> Result<()> {
    let (id, sanction, verb) = match command {
        PlayerCommand::Kick { id } => (id, Sanction::Kick, "Kicked"),
        PlayerCommand::Ban { id } => (id, Sanction::Ban, "Banned"),
        PlayerCommand::Unban { id } => (id, Sanction::Unban, "Unbanned"),
        PlayerCommand::Bans => {
            let actors = admin.list_bans().await?;
            let text = format_table(["PLAYER"], actors.iter().map(|id| [id.to_string()]));
            return print_result(options, &actors, text);
        }
    };
    admin.apply_sanction(id, sanction).await?;
    print_result(options, json!({"player": id}), format!("{verb} player {id}."))
}
