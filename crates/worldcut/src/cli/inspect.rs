//! `snapshot check`, `diff`, `ledger` and `history`.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use serde_json::{Value as Json, json};
use worldcut_core::api::{Game, REPAIR_REASON};
use worldcut_core::compatibility::TypeRecord;
use worldcut_protocol::ids::{Currency, Epoch, ItemId, ObjectId};

use super::Options;
use super::output::{format_table, format_time, print_result, start_progress};
use crate::admin::{
    AdminClient, LedgerLine, ObjectChange, ObjectRecord, ObjectState, RepairedComponent,
    SnapshotReader, WorldLedger,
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
    let method =
        if has_same_types { "`machine restart`, or `down` and `up`" } else { "`down` and `up`" };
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

/// Fails unless `game` can run beside the build that wrote the newest snapshot.
pub(super) async fn check_rolling_upgrade(admin: &AdminClient, game: Game) -> Result<()> {
    let (report, has_same_types) =
        open_snapshot(admin, None).await?.check_game(game.into()).await?;
    if let Some(cause) = report.describe_failure() {
        bail!("this build cannot read the stored world: {cause}");
    }
    ensure!(
        has_same_types,
        "this build changes stored types or the set of handlers, so install it with `down` and `up`"
    );
    Ok(())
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
    let after = open_snapshot(admin, id).await?.read_ledger().await?;
    let before = match since {
        Some(_) => open_snapshot(admin, since).await?.read_ledger().await?,
        None => WorldLedger::default(),
    };
    let lines = after.list_lines_since(&before);
    let header = ["ASSET", "REASON", "MINTED", "DESTROYED", "NET"];
    print_result(options, &lines, format_table(header, lines.iter().map(format_ledger_line)))
}

/// Prints one row for the first snapshot, and for each later one in which `object` differs.
pub(super) async fn print_history(
    admin: &AdminClient,
    options: &Options,
    game: &Game,
    object: ObjectId,
    since: Epoch,
) -> Result<()> {
    let newest = admin.open_snapshot(None).await?;
    let newest_id = newest.get_snapshot().id;
    let snapshots = admin.list_snapshots().await?.into_iter().filter(|info| info.is_retained);
    let ids = snapshots.map(|info| info.id).filter(|id| (since..newest_id).contains(id));
    let ids: Vec<_> = ids.chain([newest_id]).collect();
    ensure!(
        object.get_home().to_index() < newest.placement.shards.len(),
        "{object} is not an id of this world"
    );
    let mut types = newest.read_type_record(object.get_home()).await?;
    types.add_game(game);
    let progress = start_progress("reading snapshots");
    progress.set_length(ids.len() as u64);
    let (mut previous, mut entries, mut rows) = (None, Vec::new(), Vec::new());
    for id in progress.wrap_iter(ids.into_iter()) {
        let reader = admin.open_snapshot(Some(id)).await?;
        let mut record = reader.find_object(object).await?;
        let state = record.as_ref().map(ObjectState::from);
        let change = ObjectChange::compare_states(object, previous.as_ref(), state.as_ref());
        previous = state;
        let Some(change) = change else { continue };
        let unix_time_ms = reader.get_snapshot().unix_time_ms;
        let [assets, gained, lost, tags] = format_change(&change);
        let gold = record.as_ref().map_or("destroyed".into(), |r| r.assets.gold.to_string());
        rows.push([id.to_string(), format_time(unix_time_ms), gold, assets, gained, lost, tags]);
        let stored_types = reader.read_type_record(object.get_home()).await?;
        let components = record.as_mut().map(|it| take_components(game, &types, &stored_types, it));
        let components = components.transpose()?;
        entries.push(json!({
            "snapshot": id,
            "unix_time_ms": unix_time_ms,
            "change": change,
            "object": record,
            "components": components,
        }));
    }
    drop(progress);
    ensure!(!rows.is_empty(), "object {object} is in no retained snapshot");
    let header = ["SNAPSHOT", "TIME", "GOLD", "CHANGE", "ITEMS GAINED", "ITEMS LOST", "COMPONENTS"];
    print_result(options, entries, format_table(header, rows))
}

/// Decodes the payload, by type name and then by key. Rows that `game` cannot read stay in it,
/// and so do those whose `stored_types` conflict with its `types`.
fn take_components(
    game: &Game,
    types: &TypeRecord,
    stored_types: &TypeRecord,
    record: &mut ObjectRecord,
) -> Result<BTreeMap<&'static str, BTreeMap<String, Json>>> {
    let mut components = BTreeMap::<_, BTreeMap<_, _>>::new();
    for row in record.payload.take().unwrap_or_default() {
        let bytes = row.decode_bytes();
        let has_conflict = types.find_row_conflict(stored_types, row.tag, &bytes).is_some();
        match (!has_conflict).then(|| game.decode_component(row.tag, &bytes)) {
            Some(Ok((name, json))) => {
                components.entry(name).or_default().insert(row.key, serde_json::from_slice(&json)?);
            }
            _ => record.payload.get_or_insert_default().push(row),
        }
    }
    Ok(components)
}

/// Returns the change of the currencies, the items gained and lost, and the changed tags.
fn format_change(change: &ObjectChange) -> [String; 4] {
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
