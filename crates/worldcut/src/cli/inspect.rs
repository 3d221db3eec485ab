//! `snapshot check`, `diff` and `ledger`.

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use worldcut_core::api::{Game, REPAIR_REASON};
use worldcut_protocol::ids::{Currency, Epoch, ItemId, NodeId};
use worldcut_protocol::protocol::admin::ClusterState;

use super::Options;
use super::output::{format_table, print_result, start_progress};
use crate::admin::{
    AdminClient, LedgerLine, ObjectChange, RepairedComponent, SnapshotReader, WorldLedger,
    require_placement,
};

/// The most item ids in one cell of a table.
const MAX_LISTED_ITEMS: usize = 3;

async fn open_snapshot(admin: &AdminClient, id: Option<Epoch>) -> Result<SnapshotReader> {
    admin.with_progress(start_progress("reading shards")).open_snapshot(id).await
}

pub(super) async fn check_snapshot(
    admin: &AdminClient,
    options: &Options,
    game: Game,
    id: Option<Epoch>,
) -> Result<()> {
    let reader = open_snapshot(admin, id).await?;
    let (report, has_same_types) = reader.check_game(game.into()).await?;
    let (id, value_count) = (reader.get_snapshot().id, report.value_count);
    drop(reader);
    let found: Vec<_> = report.list_incompatibilities().collect();
    let method = match has_same_types {
        true => "`patch prepare` and `patch activate`, `machine restart`, or `down` and `up`",
        false => "`patch prepare` and `patch activate`, or `down` and `up`",
    };
    let text = match found.is_empty() {
        true => format!(
            "This build reads all {value_count} values of snapshot {id}. Install it with {method}."
        ),
        false => Vec::from_iter(found.iter().map(|found| found.to_string())).join("\n"),
    };
    let value = json!({
        "id": id,
        "readable": found.is_empty(),
        "same_types": has_same_types,
        "value_count": value_count,
        "incompatibilities": found,
    });
    print_result(options, value, text)?;
    ensure!(found.is_empty(), "this build cannot read snapshot {id}");
    Ok(())
}

/// Fails unless `game` can run beside the build that wrote the newest snapshot. It checks only if no
/// member runs that build yet, so once for all machines. Returns its program hash.
///
/// It reads every shard. A server's own check covers only the shards that it takes, and not the
/// objects that later migrate to it, or the shards that it must take after a failure.
pub(super) async fn check_rolling_upgrade(admin: &AdminClient, game: Game) -> Result<u64> {
    let status = admin.get_status().await?;
    let program_hash = game.get_build().context("the game has no build")?.program_hash;
    let placement = require_placement(&status)?;
    let mut members = placement.members.keys().copied();
    let runs_build = |server: &NodeId| {
        status.nodes.get(server).is_some_and(|node| node.program_hash == Some(program_hash))
    };
    if let Some(server) = members.find(runs_build).filter(|_| status.state == ClusterState::Running)
    {
        eprintln!("note: {server} runs this build, so the world is not checked again");
        return Ok(program_hash);
    }
    let (report, has_same_types) =
        open_snapshot(admin, None).await?.check_game(game.into()).await?;
    if let Some(cause) = report.describe_failure() {
        bail!("this build cannot read the stored world: {cause}");
    }
    ensure!(
        has_same_types,
        "this build changes stored types or the set of handlers, so install it with `patch prepare` \
         and `patch activate`, or with `down` and `up`"
    );
    Ok(program_hash)
}

/// Warns if neither snapshot results from the other by play alone.
fn warn_of_restore(first: &SnapshotReader, second: &SnapshotReader) {
    let lineage = &second.placement.lineage;
    let mut ids = [first, second].map(|reader| reader.get_snapshot().id);
    ids.sort_unstable();
    let [earlier, later] = ids;
    if !lineage.is_ancestor(lineage.locate(earlier), lineage.locate(later)) {
        eprintln!(
            "warning: a restore revoked actions of snapshot {earlier} before snapshot {later}, so \
             the difference includes their reversal"
        );
    }
}

pub(super) async fn print_diff(
    admin: &AdminClient,
    options: &Options,
    (from, to): (Epoch, Option<Epoch>),
    currency: Currency,
    limit: usize,
) -> Result<()> {
    let before = admin.open_snapshot(Some(from)).await?;
    let after = open_snapshot(admin, to).await?;
    warn_of_restore(&before, &after);
    let to = after.get_snapshot().id;
    let (count, changes) = after.rank_changes(&before, currency, limit).await?;
    drop(after);
    let rows = changes.iter().map(|change| {
        let [assets, gained, lost, tags] = format_change(change);
        let state = format!("{:?}", change.change).to_lowercase();
        [change.id.to_string(), change.kind.clone(), state, assets, gained, lost, tags]
    });
    let header = ["OBJECT", "KIND", "CHANGE", "GOLD", "ITEMS GAINED", "ITEMS LOST", "COMPONENTS"];
    let text = format!(
        "{}\n\n{count} objects differ between snapshots {from} and {to}; {} are listed.",
        format_table(header, rows),
        changes.len()
    );
    #[derive(serde::Serialize)]
    struct Diff {
        from: Epoch,
        to: Epoch,
        changed_count: usize,
        objects: Vec<ObjectChange>,
    }
    print_result(options, Diff { from, to, changed_count: count, objects: changes }, text)
}

pub(super) async fn print_ledger(
    admin: &AdminClient,
    options: &Options,
    id: Option<Epoch>,
    since: Option<Epoch>,
) -> Result<()> {
    let reader = open_snapshot(admin, id).await?;
    let after = reader.read_ledger().await?;
    let before = match since {
        Some(_) => {
            let earlier = open_snapshot(admin, since).await?;
            warn_of_restore(&earlier, &reader);
            earlier.read_ledger().await?
        }
        None => WorldLedger::default(),
    };
    drop(reader);
    let lines = after.list_lines_since(&before);
    let header = ["ASSET", "REASON", "MINTED", "DESTROYED", "NET"];
    print_result(options, &lines, format_table(header, lines.iter().map(format_ledger_line)))
}

/// Returns the change of the currencies, the items gained and lost, and the changed tags.
pub(super) fn format_change(change: &ObjectChange) -> [String; 4] {
    let mut currencies = format!("{:+}", change.gold_change);
    for (Currency(number), amount) in &change.currency_changes {
        currencies += &format!(", {amount:+} of currency {number}");
    }
    let tags = Vec::from_iter(change.changed_tags.iter().map(u32::to_string)).join(", ");
    [currencies, format_items(&change.items_gained), format_items(&change.items_lost), tags]
}

fn format_items(items: &[ItemId]) -> String {
    match items.len() {
        ..=MAX_LISTED_ITEMS => Vec::from_iter(items.iter().map(ItemId::to_string)).join(", "),
        count => format!("{count} items"),
    }
}

fn format_ledger_line(line: &LedgerLine) -> [String; 5] {
    let asset = match (line.component, line.currency) {
        (Some(RepairedComponent { object, tag }), _) => format!("component {tag} of {object}"),
        (None, None) => "items".into(),
        (None, Some(Currency::GOLD)) => "gold".into(),
        (None, Some(Currency(number))) => format!("currency {number}"),
    };
    let reason =
        if line.reason == REPAIR_REASON { "repair".into() } else { line.reason.to_string() };
    let net = format!("{:+}", line.minted - line.destroyed);
    [asset, reason, line.minted.to_string(), line.destroyed.to_string(), net]
}
