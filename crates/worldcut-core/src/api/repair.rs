//! The built-in operator action that repairs one object.

pub(super) mod planned;

use serde::{Deserialize, Serialize};
use worldcut_protocol::rows::{Holding, RowKey, Typed, tag};

use super::{
    Asset, Context, Currency, Error, Game, ItemId, MAX_TAG, Message, ObjectId, Outcome, Pocket,
    Result, TypedExt,
};
use crate::world::Value;

/// The ledger's reason for operators' repairs. A game must not use it.
pub const REPAIR_REASON: u16 = u16::MAX;

/// The fields of the operator action `repair_object`.
#[derive(Clone, Debug, Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 101, crate = super)]
pub struct RepairObject {
    /// The object to change.
    pub object: ObjectId,
    /// The change.
    pub repair: Repair,
}

/// One atomic change to an object. Assets enter and leave its main pocket, unless stated.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Repair {
    /// Mints an amount of a currency.
    Mint {
        /// The currency of `amount`.
        currency: Currency,
        /// The amount of `currency`.
        amount: u64,
    },
    /// Destroys an amount of a currency, and items.
    Destroy {
        /// The currency of `amount`.
        currency: Currency,
        /// The amount of `currency`.
        amount: u64,
        /// The unique items.
        items: Vec<ItemId>,
    },
    /// The ledger records the assets as destroyed and minted. Items keep their ids.
    Move {
        /// The currency of `amount`.
        currency: Currency,
        /// The amount of `currency`.
        amount: u64,
        /// The unique items.
        items: Vec<ItemId>,
        /// The object that receives the assets.
        to: ObjectId,
    },
    /// Replaces every row of one component by keys and stored bytes.
    SetComponent {
        /// The tag of the component's type.
        tag: u32,
        /// The key and the stored bytes of each new row.
        rows: Vec<(u64, Vec<u8>)>,
    },
    /// Destroys assets of [`Pocket::Escrow`] `key`, or moves them to the main pocket of `to`.
    TakeEscrow {
        /// The key of the escrow pocket.
        key: u64,
        /// The currency of `amount`.
        currency: Currency,
        /// The amount of `currency`.
        amount: u64,
        /// The unique items.
        items: Vec<ItemId>,
        /// The object that receives the assets.
        to: Option<ObjectId>,
    },
}

/// The ledger's entry for a [`Repair::SetComponent`]. It is part of the archive format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComponentRepair {
    /// The object that has the component.
    pub object: ObjectId,
    /// The tag of the component's type.
    pub tag: u32,
    /// The number of rows that were replaced.
    pub old_row_count: u64,
    /// The number of rows that were written.
    pub new_row_count: u64,
}

/// Carries the assets of a [`Repair::Move`]. Unlike a credit, it fails if its target is missing.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 102, crate = super)]
struct AcceptAssets {
    currency: Currency,
}

/// The assets that a move has yet to send. They are in the main pocket, and came from `source`.
#[derive(Serialize, Deserialize)]
struct Transfer {
    source: Pocket,
    currency: Currency,
    amount: u64,
    items: Vec<ItemId>,
    to: ObjectId,
}

pub(super) fn register_repairs(game: &mut Game) {
    game.add_operator_action("repair_object", |context, action: RepairObject| {
        context.call(action.object, action, &[])
    });
    game.add_default_handler(apply_repair);
    game.add_default_handler(accept_assets);
    planned::register_planned_repairs(game);
}

fn select_assets(currency: Currency, amount: u64, items: &[ItemId]) -> Vec<Asset> {
    items.iter().copied().map(Asset::Item).chain([Asset::Amount(currency, amount)]).collect()
}

fn apply_repair(context: &mut Context, request: RepairObject) -> Outcome<RepairObject> {
    match stage_repair(context, request.repair)? {
        Some(Transfer { currency, amount, items, to, .. }) => {
            context.call(to, AcceptAssets { currency }, &select_assets(currency, amount, &items))
        }
        None => context.reply(()),
    }
}

/// Stages the part of `repair` that changes this object, and returns the rest of a move.
fn stage_repair(context: &mut Context, repair: Repair) -> Result<Option<Transfer>> {
    match repair {
        Repair::Mint { currency, amount } => {
            context.mint_currency(currency, amount, REPAIR_REASON)?;
        }
        Repair::Destroy { currency, amount, items } => {
            let assets = select_assets(currency, amount, &items);
            context.destroy_assets(Pocket::Main, &assets, REPAIR_REASON)?;
        }
        Repair::Move { currency, amount, items, to } => {
            return Ok(Some(Transfer { source: Pocket::Main, currency, amount, items, to }));
        }
        Repair::SetComponent { tag, rows } => replace_component(context, tag, &rows)?,
        Repair::TakeEscrow { key, currency, amount, items, to } => {
            let (source, assets) = (Pocket::Escrow(key), select_assets(currency, amount, &items));
            context.move_assets(source, Pocket::Main, &assets)?;
            match to {
                Some(to) => return Ok(Some(Transfer { source, currency, amount, items, to })),
                None => context.destroy_assets(Pocket::Main, &assets, REPAIR_REASON)?,
            }
        }
    }
    Ok(None)
}

fn accept_assets(context: &mut Context, request: AcceptAssets) -> Outcome<AcceptAssets> {
    let amount = context.get_balance(Pocket::Attached, request.currency);
    let mut holdings: Vec<_> = context.list_items(Pocket::Attached).map(Holding::Item).collect();
    holdings.extend((amount > 0).then_some(Holding::Amount(request.currency, amount)));
    for holding in holdings {
        context.executor.staging.destructions.push((holding, REPAIR_REASON));
        context.executor.staging.mints.push((holding, REPAIR_REASON));
    }
    context.move_assets(Pocket::Attached, Pocket::Main, &[Asset::All])?;
    context.reply(())
}

pub(crate) fn replace_component(
    context: &mut Context,
    type_tag: u32,
    rows: &[(u64, Vec<u8>)],
) -> Result<()> {
    let entry = context.game.types.get(&type_tag).filter(|_| type_tag <= MAX_TAG);
    let entry = entry.ok_or_else(|| {
        Error::new(Error::INVALID_ACTION, format!("the game has no type with tag {type_tag}"))
    })?;
    let row_tag = tag::FIRST_COMPONENT + type_tag;
    let old_keys: Vec<_> = context.list_rows(row_tag).map(|(key, _)| key).collect();
    let (old_row_count, new_row_count) = (old_keys.len() as u64, rows.len() as u64);
    let record =
        ComponentRepair { object: context.id, tag: type_tag, old_row_count, new_row_count };
    let record_key = RowKey::new(tag::REPAIR, context.generate_id()?.0);
    let record = Value::encode(&record, &mut context.executor.scratch);
    context.executor.staging.outbox_rows.push((record_key, record));
    old_keys.into_iter().for_each(|key| context.remove_row(RowKey::new(row_tag, key)));
    for (key, row) in rows {
        context.run_type_code(type_tag, |game| {
            game.check_key(type_tag, *key)?;
            let typed = Typed::from_row(type_tag, row)?;
            (entry.check_value)(typed).map(|()| game.sampler.observe_value(typed))
        })?;
        let value = Value::from(&row[..]);
        context.executor.staging.rows.write_row(RowKey::new(row_tag, *key), value);
    }
    context.invalidate_indexes(type_tag);
    Ok(())
}
