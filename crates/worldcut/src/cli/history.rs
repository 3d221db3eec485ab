//! `snapshot history`: one object across the retained snapshots.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde_json::{Value as Json, json};
use worldcut_core::api::Game;
use worldcut_core::compatibility::TypeRecord;
use worldcut_protocol::ids::{Epoch, ObjectId};
use worldcut_protocol::lineage::Lineage;

use super::Options;
use super::inspect::format_change;
use super::objects::take_indexes;
use super::output::{format_table, format_time, print_result, start_progress};
use crate::admin::{AdminClient, ChangeKind, ObjectChange, ObjectRecord, ObjectState};

/// Prints one row for the first snapshot, and for each later one in which `object` differs from its
/// state in the nearest retained ancestor. A restore is therefore never shown as a change: it marks
/// the rows that it has revoked. The last row is always the current state.
pub(super) async fn print_history(
    admin: &AdminClient,
    options: &Options,
    game: &Game,
    object: ObjectId,
    since: Epoch,
) -> Result<()> {
    let newest = admin.open_snapshot(None).await?;
    let (newest_id, lineage) = (newest.get_snapshot().id, &newest.placement.lineage);
    let snapshots = admin.list_snapshots().await?.into_iter().filter(|info| info.is_retained);
    let retained_ids = snapshots.map(|info| info.id).filter(|id| *id < newest_id);
    let (skipped_ids, mut ids): (Vec<_>, Vec<_>) = retained_ids.partition(|id| *id < since);
    ids.push(newest_id);
    ensure!(
        object.get_home().to_index() < newest.placement.shards.len(),
        "{object} is not an id of this world"
    );
    let mut types = newest.read_type_record(object.get_home()).await?;
    types.add_game(game);
    let progress = start_progress("reading snapshots");
    progress.set_length(ids.len() as u64);
    let mut states = BTreeMap::<Epoch, Option<ObjectState>>::new();
    let (mut entries, mut rows, mut kind) = (Vec::new(), Vec::new(), String::new());
    let mut is_last_row_revoked = false;
    for id in progress.wrap_iter(ids.into_iter()) {
        let mut parent_id = find_ancestor(lineage, states.keys(), id);
        if parent_id.is_none() && !states.is_empty() {
            // The world was restored to a snapshot before `since`.
            parent_id = find_ancestor(lineage, skipped_ids.iter(), id);
            if let Some(parent_id) = parent_id {
                let record =
                    admin.open_snapshot(Some(parent_id)).await?.find_object(object).await?;
                states.insert(parent_id, record.as_ref().map(ObjectState::from));
            }
        }
        let reader = admin.open_snapshot(Some(id)).await?;
        let mut record = reader.find_object(object).await?;
        states.insert(id, record.as_ref().map(ObjectState::from));
        let parent = parent_id.and_then(|parent_id| states[&parent_id].as_ref());
        let is_revoked = !lineage.is_ancestor(lineage.locate(id), lineage.locate(newest_id));
        let (change, note) =
            match ObjectChange::compare_states(object, parent, states[&id].as_ref()) {
                Some(change) => (change, if is_revoked { "revoked by a restore" } else { "" }),
                None if is_last_row_revoked && id == newest_id => (
                    build_empty_change(object, &kind, record.is_some()),
                    "current state after a restore",
                ),
                None => continue,
            };
        is_last_row_revoked = is_revoked;
        kind.clone_from(&change.kind);
        let unix_time_ms = reader.get_snapshot().unix_time_ms;
        let [assets, gained, lost, tags] = format_change(&change);
        let gold = record.as_ref().map_or("destroyed".into(), |it| it.assets.gold.to_string());
        rows.push([
            id.to_string(),
            format_time(unix_time_ms),
            gold,
            assets,
            gained,
            lost,
            tags,
            note.into(),
        ]);
        let stored_types = reader.read_type_record(object.get_home()).await?;
        let indexes = record.as_mut().map(|record| take_indexes(game, record));
        let components = record.as_mut().map(|it| take_components(game, &types, &stored_types, it));
        let components = components.transpose()?;
        entries.push(json!({
            "snapshot": id,
            "previous_snapshot": parent_id,
            "revoked": is_revoked,
            "unix_time_ms": unix_time_ms,
            "change": change,
            "object": record,
            "components": components,
            "indexes": indexes,
        }));
    }
    drop(progress);
    ensure!(
        !rows.is_empty(),
        "object {object} is in no retained snapshot; an item's id is not an object's"
    );
    let header =
        ["SNAPSHOT", "TIME", "GOLD", "CHANGE", "ITEMS GAINED", "ITEMS LOST", "COMPONENTS", "NOTE"];
    let text = format!(
        "{}\n\nThis is object {object}, of kind {kind}; not an item.",
        format_table(header, rows)
    );
    print_result(options, entries, text)
}

fn build_empty_change(id: ObjectId, kind: &str, exists: bool) -> ObjectChange {
    ObjectChange {
        id,
        kind: kind.into(),
        change: if exists { ChangeKind::Modified } else { ChangeKind::Destroyed },
        gold_change: 0,
        currency_changes: BTreeMap::new(),
        items_gained: Vec::new(),
        items_lost: Vec::new(),
        changed_tags: Vec::new(),
    }
}

/// Returns the last of the ascending `candidates` from which snapshot `id` results by play alone.
fn find_ancestor<'a>(
    lineage: &Lineage,
    candidates: impl DoubleEndedIterator<Item = &'a Epoch>,
    id: Epoch,
) -> Option<Epoch> {
    candidates.copied().rfind(|it| lineage.is_ancestor(lineage.locate(*it), lineage.locate(id)))
}

/// Decodes the payload, by type name and then by key. Rows that `game` cannot read stay in it,
/// and so do those whose `stored_types` conflict with its `types`.
pub(super) fn take_components(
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
