//! `object show` and `object restore`: one object as of one snapshot.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use worldcut_core::api::{Game, RepairRecord};
use worldcut_protocol::ids::{Currency, Epoch, ItemId, ObjectId};
use worldcut_protocol::lineage::Lineage;
use worldcut_protocol::protocol::admin::SnapshotInfo;

use super::Options;
use super::history::take_components;
use super::output::{format_time, print_json, print_line, print_result};
use crate::admin::{
    AdminClient, Assets, ComponentRow, ObjectRecord, Record, SnapshotReader, parse_time,
    require_placement,
};

#[derive(Subcommand)]
pub(super) enum ObjectCommand {
    /// Show one object's assets and components; with --json, its record in `snapshot export`
    Show(ObjectArguments),
    /// Write a plan for `repair apply` that returns one object to its state in an older snapshot
    #[command(group = clap::ArgGroup::new("source").args(["snapshot", "at"]).required(true))]
    Restore {
        #[command(flatten)]
        object: ObjectArguments,
        /// [default: restore-ID-to-SNAPSHOT]
        #[arg(long)]
        ticket: Option<String>,
        /// [default: standard output]
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
    },
}

#[derive(Args)]
pub(super) struct ObjectArguments {
    id: ObjectId,
    /// Read this snapshot; `show` defaults to the newest
    #[arg(long, value_name = "ID")]
    snapshot: Option<Epoch>,
    /// Read the last retained snapshot up to this time, such as 2027-01-09T21:30:00Z
    #[arg(long, value_name = "TIME", conflicts_with = "snapshot")]
    #[arg(value_parser = parse_max_time_ms)]
    at: Option<u64>,
}

impl ObjectArguments {
    /// Returns `None` for the newest snapshot.
    async fn resolve_snapshot(&self, admin: &AdminClient) -> Result<Option<Epoch>> {
        if self.at.is_none() && self.snapshot.is_none() {
            return Ok(None);
        }
        let (snapshots, status) = (admin.list_snapshots().await?, admin.get_status().await?);
        let lineage = &require_placement(&status)?.lineage;
        let id = match self.at {
            Some(time) => choose_snapshot(&snapshots, lineage, time)?,
            None => self.snapshot,
        };
        let present = lineage.locate(status.newest_complete_snapshot);
        let is_revoked = |info: &&SnapshotInfo| {
            Some(info.id) == id && !lineage.is_ancestor(lineage.locate(info.id), present)
        };
        if let Some(SnapshotInfo { id, .. }) = snapshots.iter().find(is_revoked) {
            eprintln!("warning: a restore has revoked actions of snapshot {id}");
        }
        Ok(id)
    }
}

pub(super) async fn run_command(
    admin: &AdminClient,
    options: &Options,
    command: ObjectCommand,
    build_game: impl FnOnce() -> Result<Game>,
) -> Result<()> {
    match command {
        ObjectCommand::Show(object) => show_object(admin, options, object, build_game).await,
        ObjectCommand::Restore { object, ticket, output } => {
            let snapshot = object.resolve_snapshot(admin).await?;
            let plan = admin.plan_restoration(object.id, snapshot, ticket).await?;
            let json = serde_json::to_string_pretty(&plan)?;
            let Some(path) = output else { return print_result(options, &plan, json) };
            let name = path.display();
            std::fs::write(&path, json + "\n").with_context(|| format!("cannot write {name}"))?;
            let mut lines = Vec::from_iter(plan.repairs.iter().map(ToString::to_string));
            lines.extend(plan.notes.iter().map(|note| format!("note: {note}")));
            lines
                .push(format!("Nothing has changed yet; `repair apply {name}` applies this plan."));
            print_result(options, &plan, lines.join("\n"))
        }
    }
}

async fn show_object(
    admin: &AdminClient,
    options: &Options,
    object: ObjectArguments,
    build_game: impl FnOnce() -> Result<Game>,
) -> Result<()> {
    let (id, snapshot) = (object.id, object.resolve_snapshot(admin).await?);
    let reader = admin.open_snapshot(snapshot).await?;
    let snapshot_id = reader.get_snapshot().id;
    let record = reader.find_object(id).await?.with_context(|| {
        format!("object {id} is not in snapshot {snapshot_id}; an item's id is not an object's")
    })?;
    match options.is_json {
        true => print_json(&Record::Object(record)),
        false => print_line(format_object(&reader, &build_game()?, record).await?),
    }
}

/// Returns the last Unix time, in milliseconds, that `text` covers. A time of `snapshot list` covers a
/// whole second. One of the transfer log has a fraction, and is exact.
fn parse_max_time_ms(text: &str) -> Result<u64> {
    let time = parse_time(text)?.duration_since(std::time::UNIX_EPOCH)?;
    Ok(u64::try_from(time.as_millis())? + if text.contains('.') { 0 } else { 999 })
}

/// Returns the last of `snapshots` up to `max_time_ms`. `None` stands for the newest one, which no id
/// can name unless it is retained. Fails if the snapshots' times leave that in doubt, or if a restore
/// may have revoked that snapshot by then.
fn choose_snapshot(
    snapshots: &[SnapshotInfo],
    lineage: &Lineage,
    max_time_ms: u64,
) -> Result<Option<Epoch>> {
    let newest_id = snapshots.last().map(|info| info.id);
    let is_readable = |info: &&SnapshotInfo| info.is_retained || Some(info.id) == newest_id;
    let time = format_time(max_time_ms);
    // `manager recover` records time 0 for a snapshot that only the stores know.
    let is_before = |info: &SnapshotInfo| (1..=max_time_ms).contains(&info.unix_time_ms);
    let (before, after) =
        snapshots.split_at(snapshots.iter().rposition(is_before).map_or(0, |index| index + 1));
    let chosen = before.iter().rfind(is_readable);
    // A clock that has gone back gives an earlier snapshot a later time.
    let overtaken = before.iter().find(|info| info.unix_time_ms > max_time_ms);
    let undated = after.iter().take_while(|info| info.unix_time_ms == 0).find(is_readable);
    if let Some(SnapshotInfo { id, .. }) = overtaken.or(undated) {
        bail!(
            "snapshot {id} may be from before or after {time}; give --snapshot an id from \
             `snapshot list`"
        );
    }
    let info = chosen.with_context(|| {
        format!("no retained snapshot is as old as {time}; see `snapshot list`")
    })?;
    let next = after.iter().find(|next| next.unix_time_ms > 0);
    ensure!(
        next.is_none_or(
            |next| lineage.is_ancestor(lineage.locate(info.id), lineage.locate(next.id))
        ),
        "snapshot {} is the last retained one up to {time}, but a restore may have revoked it by \
         then; give --snapshot an id from `snapshot history`",
        info.id
    );
    Ok(Some(info.id).filter(|id| Some(*id) != newest_id))
}

async fn format_object(
    reader: &SnapshotReader,
    game: &Game,
    mut record: ObjectRecord,
) -> Result<String> {
    let stored_types = reader.read_type_record(record.shard).await?;
    let mut types = stored_types.clone();
    types.add_game(game);
    let index_lines = take_indexes(game, &mut record);
    let components = take_components(game, &types, &stored_types, &mut record)?;
    let ObjectRecord { id, kind, shard, server, .. } = &record;
    let (snapshot, time) = (reader.get_snapshot().id, reader.get_snapshot().unix_time_ms);
    let location = if record.migrating { "migrating to" } else { "in" };
    let mut lines = vec![
        format!("Object {id}, of kind {kind}, in snapshot {snapshot} of {}", format_time(time)),
        format!("It is {location} shard {shard}, on {server}."),
    ];
    lines.extend(record.key.iter().map(|key| format!("Its key is {key:?}.")));
    lines.extend(record.space.map(|space| format!("It is a member of space {space}.")));
    lines.push(format!("assets: {}", format_assets(&record.assets)));
    for (key, assets) in &record.escrow {
        lines.push(format!("of those in escrow {key}: {}", format_assets(assets)));
    }
    let mut repairs = Vec::from_iter(record.repairs.values());
    repairs.sort_by_key(|repair| repair.unix_time_ms);
    for RepairRecord { operator, ticket, unix_time_ms, description, is_pending } in repairs {
        let (time, state) =
            (format_time(*unix_time_ms), if *is_pending { " (pending)" } else { "" });
        lines
            .push(format!("repair of {time} by {operator}, ticket {ticket}: {description}{state}"));
    }
    for (name, rows) in components {
        lines.extend(rows.into_iter().map(|(key, value)| format!("{name}[{key}]: {value}")));
    }
    lines.extend(index_lines);
    for row in record.payload.unwrap_or_default() {
        let byte_count = row.decode_bytes().len();
        lines.push(format!("tag {}[{}]: {byte_count} bytes, not decoded", row.tag, row.key));
    }
    Ok(lines.join("\n"))
}

/// Removes the nodes of each index from the payload of `record`, and returns a line for that index.
pub(super) fn take_indexes(game: &Game, record: &mut ObjectRecord) -> Vec<String> {
    let rows = record.payload.get_or_insert_default();
    let nodes = Vec::from_iter(rows.extract_if(.., |row| game.is_index(row.tag)));
    let format_index = |rows: &[ComponentRow]| {
        let decoded = game.decode_component(rows[0].tag, &rows[0].decode_bytes());
        let byte_count: usize = rows.iter().map(|row| row.decode_bytes().len()).sum();
        let name = decoded.map_or_else(|_| format!("with tag {}", rows[0].tag), |it| it.0.into());
        format!("index {name}: {} rows, {byte_count} bytes", rows.len())
    };
    nodes.chunk_by(|first, second| first.tag == second.tag).map(format_index).collect()
}

fn format_assets(assets: &Assets) -> String {
    let mut parts = vec![format!("{} gold", assets.gold)];
    let currencies = assets.currencies.iter();
    parts.extend(currencies.map(|(Currency(id), amount)| format!("{amount} of currency {id}")));
    if !assets.items.is_empty() {
        let ids = Vec::from_iter(assets.items.iter().map(ItemId::to_string));
        parts.push(format!("items {}", ids.join(" ")));
    }
    parts.join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_selects_the_last_readable_snapshot_up_to_its_second() {
        let snapshots =
            [(1, 10_900, true), (2, 20_000, false), (3, 30_000, true), (4, 40_000, false)];
        let snapshots = snapshots.map(|(id, unix_time_ms, is_retained)| SnapshotInfo {
            id,
            unix_time_ms,
            is_retained,
            ..SnapshotInfo::default()
        });
        let select_snapshot = |seconds: &str| {
            let time = parse_max_time_ms(&format!("1970-01-01T00:00:{seconds}Z")).unwrap();
            choose_snapshot(&snapshots, &Lineage::default(), time).ok()
        };
        let actual = ["09", "10", "29", "39", "40"].map(select_snapshot);
        assert_eq!(actual, [None, Some(Some(1)), Some(Some(1)), Some(Some(3)), Some(None)]);
        let actual = ["10.000", "10.899", "10.900"].map(select_snapshot);
        assert_eq!(actual, [None, None, Some(Some(1))]);
    }

    #[test]
    fn a_time_has_its_offset() {
        let parse = |text| parse_max_time_ms(text).unwrap();
        assert_eq!(parse("1970-01-01T09:00:01.5+09:00"), 1_500);
        assert_eq!(parse("1970-01-01T00:00:01-00:01"), 61_999);
    }

    #[test]
    fn a_time_is_refused_next_to_a_snapshot_whose_time_is_unknown_or_out_of_order() {
        let snapshots = [(1, 10), (2, 0), (3, 30), (4, 60), (5, 50), (6, 70), (7, 90)];
        let snapshots = snapshots.map(|(id, unix_time_ms)| SnapshotInfo {
            id,
            unix_time_ms,
            is_retained: true,
            ..SnapshotInfo::default()
        });
        let actual = [5, 20, 40, 55, 80]
            .map(|it| choose_snapshot(&snapshots, &Lineage::default(), it).ok().flatten());
        assert_eq!(actual, [None, None, Some(3), None, Some(6)]);
        assert!(choose_snapshot(&snapshots[..2], &Lineage::default(), 20).is_err());
    }
}
