//! The operator action `apply_repairs`, which applies each repair of a plan at most once.
//!
//! The handler that changes an object also writes a [`tag::APPLIED_REPAIR`] row in it. The row
//! therefore migrates with the effect, and a rollback or a restore removes both or neither.

use std::collections::BTreeSet;
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};
use worldcut_protocol::ids::{Epoch, Generation, ShardId};
use worldcut_protocol::rows::{AttachedAssets, Holding, RowKey, Typed, tag};
use worldcut_protocol::transfers::Movement;

use super::{AcceptAssets, REPAIR_REASON, Repair, Transfer, select_assets, stage_repair};
use crate::api::{
    Asset, Context, Error, Game, ItemId, MAIN_POCKET, MAX_TAG, Message, ObjectId, Outcome, Pocket,
    Result, Stored, TypedExt,
};

/// The code of a refusal that ends after a new scan, or when a concurrent attempt has finished.
const CONFLICT: &str = "repair_conflict";

/// The fields of the operator action `apply_repairs`.
#[derive(Clone, Debug, Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 140, reply = RepairOutcomes, crate = crate::api)]
pub struct ApplyRepairs {
    /// The holder of the operator's certificate.
    pub operator: String,
    /// The plan's ticket.
    pub ticket: String,
    /// They run in this order. A failure does not stop the later ones. A destruction and the directly
    /// following recreations of its items in one object are atomic, and have one outcome together.
    pub repairs: Vec<PlannedRepair>,
}

/// One repair of a plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlannedRepair {
    /// `object` applies one repair with this id.
    pub id: u64,
    /// The object to change, or the source of a move.
    pub object: ObjectId,
    /// The text of [`RepairRecord::description`].
    pub description: String,
    /// The effect.
    pub change: PlannedChange,
}

/// The effect of a [`PlannedRepair`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PlannedChange {
    /// A change that `repair_object` can make too.
    Repair(Repair),
    /// Mints a destroyed item in the main pocket.
    Recreate(Recreation),
}

/// A destroyed item, and a snapshot in which the sender has found no object or message with it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recreation {
    /// The item's former id.
    pub item: ItemId,
    /// The tag of its data's type.
    pub tag: u32,
    /// The version and the bytes of its data, encoded like a component's row.
    pub row: Vec<u8>,
    /// The snapshot that lacks `item`.
    pub scanned_snapshot: Epoch,
    /// The generation of `scanned_snapshot`.
    pub scanned_generation: Generation,
}

/// The result of one [`PlannedRepair`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RepairOutcome {
    /// This attempt has applied it.
    Applied,
    /// An earlier attempt has applied it.
    AlreadyApplied,
    /// It has had no effect, for this cause.
    Failed(String),
    /// It has had no effect, for this temporary cause. The later repairs have not run.
    Deferred(String),
}

/// The outcomes of [`ApplyRepairs::repairs`], up to the first [`RepairOutcome::Deferred`].
#[derive(Clone, Debug, Serialize, Deserialize, Stored)]
#[worldcut(tag = MAX_TAG + 141, crate = crate::api)]
pub struct RepairOutcomes(pub Vec<RepairOutcome>);

/// The value of a [`tag::APPLIED_REPAIR`] row. It is part of the archive format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairRecord {
    /// The holder of the operator's certificate.
    pub operator: String,
    /// The plan's ticket.
    pub ticket: String,
    /// The wall-clock time of the server that applied the repair.
    pub unix_time_ms: u64,
    /// What the repair did.
    pub description: String,
    /// The repair is a move whose target has not replied. If that fails, the record is removed.
    pub is_pending: bool,
}

/// The reply is false if the repair was already applied.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 142, reply = bool, crate = crate::api)]
struct ApplyOnce {
    operator: String,
    ticket: String,
    repair: PlannedRepair,
}

/// Asks the zone object of shard 0, which serializes all recreations, to mint an item and attach it
/// to `request`.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 143, reply = bool, crate = crate::api)]
struct MintItem {
    recreation: Recreation,
    request: ApplyOnce,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 144, reply = RepairOutcomes, crate = crate::api)]
struct ContinueBatch {
    remaining: ApplyRepairs,
    outcomes: Vec<RepairOutcome>,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 145, reply = bool, crate = crate::api)]
struct FinishMove {
    id: u64,
    transfer: Transfer,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 146, reply = bool, crate = crate::api)]
struct FinishRecreation {
    item: ItemId,
}

/// Applies `request`, which destroys the item of each of `recreations`. One handler destroys and recreates
/// them, so no snapshot lacks them, and this needs no scan. The reply is that of `request`.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 147, reply = bool, crate = crate::api)]
struct ResetItems {
    request: ApplyOnce,
    recreations: Vec<PlannedRepair>,
}

/// Destroys the attached items, and applies `recreations`. A failure refunds them unchanged. Attached
/// currency always returns, so that the transfer log shows no payment.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 148, crate = crate::api)]
struct ReplaceAssets {
    operator: String,
    ticket: String,
    recreations: Vec<PlannedRepair>,
}

/// The continuation of [`ReplaceAssets`].
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 149, reply = bool, crate = crate::api)]
struct FinishReset(FinishMove);

pub(super) fn register_planned_repairs(game: &mut Game) {
    game.add_operator_action("apply_repairs", |context, batch: ApplyRepairs| {
        start_next_repair(context, batch, Vec::new())
    });
    game.add_engine_continuation(continue_batch);
    game.add_engine_handler(apply_once);
    game.add_engine_continuation(finish_move);
    game.add_engine_handler(reset_items);
    game.add_engine_handler(replace_assets);
    game.add_engine_continuation(finish_reset);
    game.add_engine_handler(mint_item);
    game.add_engine_continuation(finish_recreation);
}

fn start_next_repair(
    context: &mut Context,
    mut batch: ApplyRepairs,
    mut outcomes: Vec<RepairOutcome>,
) -> Outcome<ApplyRepairs> {
    while !batch.repairs.is_empty() && !matches!(outcomes.last(), Some(RepairOutcome::Deferred(_)))
    {
        let repair = batch.repairs.remove(0);
        let recreations = take_recreations(&repair, &mut batch.repairs);
        let (operator, ticket) = (batch.operator.clone(), batch.ticket.clone());
        let request = ApplyOnce { operator, ticket, repair };
        let next = ContinueBatch { remaining: batch.clone(), outcomes: outcomes.clone() };
        let call = match request.repair.change.clone() {
            PlannedChange::Repair(_) if !recreations.is_empty() => {
                let object = request.repair.object;
                context.call_then(object, ResetItems { request, recreations }, &[], next)
            }
            PlannedChange::Repair(_) => {
                context.call_then(request.repair.object, request, &[], next)
            }
            PlannedChange::Recreate(recreation) => {
                let coordinator = ObjectId::from_zone(ShardId(0));
                context.call_then(coordinator, MintItem { recreation, request }, &[], next)
            }
        };
        match call {
            Ok(step) => return Ok(step),
            Err(error) => outcomes.push(classify_error(error)),
        }
    }
    context.reply(RepairOutcomes(outcomes))
}

/// Removes the first repairs of `later` that each recreate another item that `repair` destroys, in one object.
fn take_recreations(repair: &PlannedRepair, later: &mut Vec<PlannedRepair>) -> Vec<PlannedRepair> {
    let PlannedChange::Repair(
        Repair::Destroy { items, .. } | Repair::TakeEscrow { items, to: None, .. },
    ) = &repair.change
    else {
        return Vec::new();
    };
    let mut items = BTreeSet::from_iter(items);
    let recreations = later.iter().take_while(|next| {
        next.object == later[0].object
            && matches!(&next.change, PlannedChange::Recreate(it) if items.remove(&it.item))
    });
    later.drain(..recreations.count()).collect()
}

fn continue_batch(
    context: &mut Context,
    ContinueBatch { remaining, mut outcomes }: ContinueBatch,
    reply: Result<bool>,
) -> Outcome<ContinueBatch> {
    outcomes.push(match reply {
        Ok(true) => RepairOutcome::Applied,
        Ok(false) => RepairOutcome::AlreadyApplied,
        Err(error) => classify_error(error),
    });
    start_next_repair(context, remaining, outcomes)
}

fn classify_error(error: Error) -> RepairOutcome {
    match &*error.code {
        Error::OVERLOADED | CONFLICT => RepairOutcome::Deferred(error.message.into()),
        _ => RepairOutcome::Failed(error.message.into()),
    }
}

fn apply_once(
    context: &mut Context,
    ApplyOnce { operator, ticket, repair }: ApplyOnce,
) -> Outcome<ApplyOnce> {
    let PlannedRepair { id, description, change, .. } = repair;
    if is_applied(context, id)? {
        return context.reply(false);
    }
    context.set_repair_note(&operator, &ticket);
    let transfer = match change {
        PlannedChange::Repair(repair) => stage_repair(context, repair)?,
        PlannedChange::Recreate(Recreation { item, .. }) => {
            context.move_assets(Pocket::Attached, Pocket::Main, &[Asset::Item(item)])?;
            None
        }
    };
    write_record(context, id, [operator, ticket, description], transfer.is_some());
    let Some(transfer) = transfer else { return context.reply(true) };
    let Transfer { currency, amount, to, .. } = transfer;
    let assets = select_assets(currency, amount, &transfer.items);
    context.call_then(to, AcceptAssets { currency }, &assets, FinishMove { id, transfer })
}

fn is_applied(context: &Context, id: u64) -> Result<bool> {
    match context.decode_row::<RepairRecord>(RowKey::new(tag::APPLIED_REPAIR, id))? {
        Some(record) if record.is_pending => {
            Err(Error::new(CONFLICT, "another attempt of this move has not finished"))
        }
        record => Ok(record.is_some()),
    }
}

fn write_record(
    context: &mut Context,
    id: u64,
    [operator, ticket, description]: [String; 3],
    is_pending: bool,
) {
    let unix_time = context.get_time().duration_since(UNIX_EPOCH).unwrap_or_default();
    let unix_time_ms = unix_time.as_millis() as u64;
    let record = RepairRecord { operator, ticket, unix_time_ms, description, is_pending };
    context.write_row(RowKey::new(tag::APPLIED_REPAIR, id), &record);
}

fn reset_items(
    context: &mut Context,
    ResetItems { request, recreations }: ResetItems,
) -> Outcome<ResetItems> {
    let ApplyOnce { operator, ticket, repair } = request;
    if is_applied(context, repair.id)? {
        return context.reply(false);
    }
    context.set_repair_note(&operator, &ticket);
    let PlannedRepair { id, object, description, change } = repair;
    let (PlannedChange::Repair(destruction), Some(first)) = (change, recreations.first()) else {
        return Err(Error::new(
            Error::INVALID_ACTION,
            "a reset needs a destruction and a recreation",
        ));
    };
    let target = Some(first.object).filter(|target| *target != object);
    write_record(context, id, [operator.clone(), ticket.clone(), description], target.is_some());
    let request = ReplaceAssets { operator, ticket, recreations };
    // Another object destroys the assets itself, so that they return intact if it is gone or refuses.
    let repair = match (destruction, target) {
        (Repair::Destroy { currency, amount, items }, Some(to)) => {
            Repair::Move { currency, amount, items, to }
        }
        (Repair::TakeEscrow { key, currency, amount, items, .. }, to) => {
            Repair::TakeEscrow { key, currency, amount, items, to }
        }
        (destruction, _) => destruction,
    };
    let Some(transfer) = stage_repair(context, repair)? else {
        stage_recreations(context, request)?;
        return context.reply(true);
    };
    let assets = select_assets(transfer.currency, transfer.amount, &transfer.items);
    context.call_then(transfer.to, request, &assets, FinishReset(FinishMove { id, transfer }))
}

fn finish_reset(
    context: &mut Context,
    FinishReset(finish): FinishReset,
    reply: Result<()>,
) -> Outcome<FinishReset> {
    let Transfer { currency, amount, .. } = finish.transfer;
    if reply.is_ok() {
        let key = RowKey::new(tag::APPLIED_REPAIR, finish.id);
        let record: RepairRecord = context.decode_row(key)?.expect("the reset has written it");
        context.set_repair_note(&record.operator, &record.ticket);
        context.destroy_assets(Pocket::Main, &[Asset::Amount(currency, amount)], REPAIR_REASON)?;
    }
    finish_move(context, finish, reply)
}

fn replace_assets(context: &mut Context, request: ReplaceAssets) -> Outcome<ReplaceAssets> {
    context.set_repair_note(&request.operator, &request.ticket);
    let items = Vec::from_iter(context.list_items(Pocket::Attached).map(Asset::Item));
    context.destroy_assets(Pocket::Attached, &items, REPAIR_REASON)?;
    stage_recreations(context, request)?;
    context.reply(())
}

fn stage_recreations(
    context: &mut Context,
    ReplaceAssets { operator, ticket, recreations }: ReplaceAssets,
) -> Result<()> {
    for PlannedRepair { id, description, change, .. } in recreations {
        if is_applied(context, id)? {
            return Err(Error::new(CONFLICT, format!("`{description}` is already applied")));
        }
        if let PlannedChange::Recreate(recreation) = change {
            stage_recreation(context, &recreation)?;
        }
        write_record(context, id, [operator.clone(), ticket.clone(), description], false);
    }
    Ok(())
}

/// Mints the item of `recreation` in the main pocket.
fn stage_recreation(context: &mut Context, recreation: &Recreation) -> Result<()> {
    let Recreation { item, tag: type_tag, ref row, .. } = *recreation;
    let entry = context.game.types.get(&type_tag).ok_or_else(|| {
        Error::new(Error::INVALID_ACTION, format!("the game has no type with tag {type_tag}"))
    })?;
    let data = Typed::from_row(type_tag, row)?;
    context.run_type_code(type_tag, |game| {
        (entry.check_value)(data).map(|()| game.sampler.observe_value(data))
    })?;
    let minted = AttachedAssets { items: vec![(item, data)], ..AttachedAssets::default() };
    context.deposit_attached_assets(MAIN_POCKET, &minted);
    context.executor.staging.mints.push((Holding::Item(item), REPAIR_REASON));
    context.record_movement(Movement::Mint { reason: REPAIR_REASON }, &[], [item]);
    Ok(())
}

fn finish_move(
    context: &mut Context,
    FinishMove { id, transfer }: FinishMove,
    reply: Result<()>,
) -> Outcome<FinishMove> {
    let key = RowKey::new(tag::APPLIED_REPAIR, id);
    let Err(error) = reply else {
        let record: RepairRecord = context.decode_row(key)?.expect("the move has written it");
        context.write_row(key, &RepairRecord { is_pending: false, ..record });
        return context.reply(true);
    };
    context.remove_row(key);
    // The reply has just paid the assets into the main pocket.
    let assets = select_assets(transfer.currency, transfer.amount, &transfer.items);
    context.move_assets(Pocket::Main, transfer.source, &assets)?;
    context.reply_error(error)
}

/// An item that the scanned snapshot lacks can have returned only by a rollback or a restore, which
/// change the generation, or by this handler in a later epoch. Both cases need a new scan.
fn mint_item(
    context: &mut Context,
    MintItem { recreation, request }: MintItem,
) -> Outcome<MintItem> {
    let Recreation { item, scanned_snapshot, scanned_generation, .. } = recreation;
    let key = RowKey::new(tag::RECREATED_ITEM, item.0);
    if context.executor.generation != scanned_generation
        || context.decode_row::<Epoch>(key)?.is_some_and(|epoch| epoch > scanned_snapshot)
    {
        let message = format!("item {item} may have returned since snapshot {scanned_snapshot}");
        return Err(Error::new(CONFLICT, message));
    }
    context.set_repair_note(&request.operator, &request.ticket);
    stage_recreation(context, &recreation)?;
    let epoch = context.executor.epoch;
    context.write_row(key, &epoch);
    // The item travels attached, so a scan of any later snapshot finds it.
    let to = request.repair.object;
    context.call_then(to, request, &[Asset::Item(item)], FinishRecreation { item })
}

fn finish_recreation(
    context: &mut Context,
    FinishRecreation { item }: FinishRecreation,
    reply: Result<bool>,
) -> Outcome<FinishRecreation> {
    if reply != Ok(true) {
        context.destroy_assets(Pocket::Main, &[Asset::Item(item)], REPAIR_REASON)?;
    }
    match reply {
        Ok(is_applied) => context.reply(is_applied),
        Err(error) => context.reply_error(error),
    }
}
