//! The commands that list, quarantine and release the game's handlers.

use anyhow::{Result, bail};
use clap::Subcommand;
use serde_json::json;
use worldcut_core::api::Game;

use super::Options;
use super::output::{format_table, print_result};
use crate::admin::AdminClient;
use crate::cluster::HandlerSummary;

#[derive(Subcommand)]
pub(super) enum HandlerCommand {
    /// Show each handler's runs, errors, time and quarantine
    List,
    /// Keep a handler from running on any object, until `handler release`
    Quarantine {
        /// A name or a tag from `handler list`
        name: String,
    },
    /// End every quarantine of a handler; its due timers run at once
    Release {
        /// A name or a tag from `handler list`
        name: String,
    },
}

pub(super) async fn run_command(
    admin: &AdminClient,
    options: &Options,
    command: HandlerCommand,
    build_game: impl FnOnce() -> Result<Game>,
) -> Result<()> {
    let mut status = admin.get_status().await?;
    // A new leader has no server's report yet. It never gets one while the handler keeps them all down.
    if status.handlers.is_empty() && !matches!(command, HandlerCommand::List) {
        status.handlers = build_game()?.list_handlers();
    }
    let handlers = HandlerSummary::list_from_status(&status);
    let (name, is_quarantined, verb) = match command {
        HandlerCommand::List => {
            return print_result(options, &handlers, format_handlers(&handlers));
        }
        HandlerCommand::Quarantine { name } => (name, true, "Quarantined"),
        HandlerCommand::Release { name } => (name, false, "Released"),
    };
    let HandlerSummary { tag, name, .. } = find_handler(&handlers, &name)?;
    admin.set_quarantine(*tag, is_quarantined).await?;
    let value = json!({"name": name, "tag": tag, "quarantined": is_quarantined});
    print_result(options, value, format!("{verb} {name} on all objects."))
}

fn find_handler<'a>(handlers: &'a [HandlerSummary], name: &str) -> Result<&'a HandlerSummary> {
    let matches = handlers
        .iter()
        .filter(|it| it.name.eq_ignore_ascii_case(name) || name.parse() == Ok(it.tag));
    match Vec::from_iter(matches)[..] {
        [handler] => Ok(handler),
        [] => bail!("no server has reported a handler {name:?}; `handler list` shows them"),
        _ => bail!("several handlers are named {name}; give a tag from `handler list`"),
    }
}

pub(super) fn format_handlers(handlers: &[HandlerSummary]) -> String {
    let rows = handlers.iter().map(|handler| {
        let scope = match (handler.quarantined_by_operator, handler.quarantined_everywhere) {
            (true, _) => "all objects, by an operator".into(),
            (_, true) => "all objects".into(),
            _ => handler.quarantined_objects.join(", "),
        };
        [
            handler.name.clone(),
            handler.tag.to_string(),
            handler.run_count.to_string(),
            handler.error_count.to_string(),
            format!("{:.3}", handler.busy_seconds),
            scope,
        ]
    });
    format_table(["HANDLER", "TAG", "RUNS", "ERRORS", "SECONDS", "QUARANTINED ON"], rows)
}
