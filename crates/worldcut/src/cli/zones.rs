//! The commands that split and merge zones.

use anyhow::Result;
use clap::Subcommand;
use serde_json::json;
use worldcut_protocol::ids::ShardId;

use super::Options;
use super::output::{format_table, print_result, start_progress};
use crate::admin::AdminClient;
use crate::cluster::SplitReport;

#[derive(Subcommand)]
pub(super) enum ZoneCommand {
    /// Divide a zone's objects among servers, and keep it so until `zone merge`
    Split {
        /// The zone's shard number
        zone: u16,
        /// The least number of cells, each on another server
        #[arg(long = "cells", value_name = "COUNT", default_value_t = 2)]
        cell_count: usize,
    },
    /// Return all of a zone's objects to its own shard
    Merge {
        /// The zone's shard number
        zone: u16,
    },
}

pub(super) async fn run_command(
    admin: &AdminClient,
    options: &Options,
    command: ZoneCommand,
) -> Result<()> {
    let moving = admin.with_progress(start_progress("migrating objects"));
    match command {
        ZoneCommand::Split { zone, cell_count } => {
            moving.split_zone(ShardId(zone), cell_count).await?;
            drop(moving);
            let mut splits = SplitReport::list_from_status(&admin.get_status().await?);
            splits.retain(|split| split.zone == zone);
            let text = format!("Split zone {zone}.\n\n{}", format_splits(&splits));
            print_result(options, splits.first(), text)
        }
        ZoneCommand::Merge { zone } => {
            moving.merge_zone(ShardId(zone)).await?;
            drop(moving);
            print_result(options, json!({"zone": zone}), format!("Merged zone {zone}."))
        }
    }
}

/// Returns a table with a row for each cell.
pub(super) fn format_splits(splits: &[SplitReport]) -> String {
    let rows = splits.iter().flat_map(|split| {
        let origin = if split.pinned { "operator" } else { "balancer" };
        let note = if split.migrating { ", migrating" } else { "" };
        split.cells.iter().map(move |cell| {
            let ([min_x, max_x], [min_y, max_y]) = (cell.x, cell.y);
            [
                split.zone.to_string(),
                format!("x {min_x:.1} to {max_x:.1}, y {min_y:.1} to {max_y:.1}"),
                cell.shard.to_string(),
                cell.server.clone(),
                cell.object_count.map_or("-".into(), |count| count.to_string()),
                format!("{origin}{note}"),
            ]
        })
    });
    format_table(["ZONE", "CELL", "SHARD", "SERVER", "OBJECTS", "SPLIT BY"], rows)
}
