//! Predicts the outcomes of a plan, by applying it to the holdings in a new snapshot.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use worldcut_core::api::{Game, RepairOutcome};
use worldcut_protocol::ids::{Currency, ItemId, ObjectId};

use super::preparation::{MAX_CONCURRENT_LOOKUPS, check_item_is_absent};
use super::{PlanEntry, RepairPlan, Withdrawal};
use crate::admin::{AdminClient, Assets, ObjectRecord};

/// An escrow key, or `None` for the main pocket.
pub(super) type PocketKey = Option<u64>;

/// The assets of one object, by pocket, and the ids of its applied repairs.
#[derive(Default)]
pub(super) struct Holdings {
    pub balances: BTreeMap<(Currency, PocketKey), u128>,
    pub items: BTreeMap<ItemId, PocketKey>,
    repair_ids: BTreeSet<u64>,
}

impl From<&ObjectRecord> for Holdings {
    fn from(record: &ObjectRecord) -> Self {
        let list_amounts = |assets: &Assets| {
            assets.currencies.clone().into_iter().chain([(Currency::GOLD, assets.gold)])
        };
        let mut holdings = Self {
            balances: list_amounts(&record.assets).map(|(it, sum)| ((it, None), sum)).collect(),
            items: record.assets.items.iter().map(|item| (*item, None)).collect(),
            repair_ids: record.repairs.keys().copied().collect(),
        };
        for (key, assets) in &record.escrow {
            holdings.items.extend(assets.items.iter().map(|item| (*item, Some(*key))));
            for (currency, amount) in list_amounts(assets) {
                *holdings.get_balance(currency, None) -= amount;
                *holdings.get_balance(currency, Some(*key)) += amount;
            }
        }
        holdings
    }
}

impl Holdings {
    fn get_balance(&mut self, currency: Currency, pocket: PocketKey) -> &mut u128 {
        self.balances.entry((currency, pocket)).or_default()
    }

    /// Takes all of `assets`, or fails and takes nothing.
    fn withdraw_assets(&mut self, assets: &Withdrawal) -> Result<()> {
        let Withdrawal { object, amount, currency, items, escrow, .. } = assets;
        for item in items {
            let is_held = self.items.get(item) == Some(escrow);
            ensure!(is_held, "object {object} does not have item {item} available");
        }
        let balance = self.get_balance(Currency(*currency), *escrow);
        ensure!(*balance >= u128::from(*amount), "object {object} has {balance}, not {amount}");
        *balance -= u128::from(*amount);
        items.iter().for_each(|item| _ = self.items.remove(item));
        Ok(())
    }

    fn deposit_assets(&mut self, currency: u16, amount: u64, items: &[ItemId]) {
        *self.get_balance(Currency(currency), None) += u128::from(amount);
        self.items.extend(items.iter().map(|item| (*item, None)));
    }
}

/// The objects that a plan names, as its repairs so far would leave them.
struct Model {
    objects: BTreeMap<ObjectId, Option<Holdings>>,
    /// Has each item that the plan recreates, while it exists.
    item_holders: BTreeMap<ItemId, String>,
}

impl Model {
    fn get_object(&mut self, id: ObjectId) -> Result<&mut Holdings> {
        let holdings = self.objects.get_mut(&id).and_then(Option::as_mut);
        holdings.with_context(|| format!("object {id} does not exist"))
    }

    fn apply_entry(&mut self, game: &Game, entry: &PlanEntry) -> Result<()> {
        entry.list_objects().into_iter().try_for_each(|id| self.get_object(id).map(drop))?;
        match entry {
            PlanEntry::Mint { object, amount, currency } => {
                self.get_object(*object)?.deposit_assets(*currency, *amount, &[]);
            }
            PlanEntry::Destroy(assets) | PlanEntry::Move(assets) => {
                self.get_object(assets.object)?.withdraw_assets(assets)?;
                assets.items.iter().for_each(|item| _ = self.item_holders.remove(item));
                if let Withdrawal { to: Some(to), currency, amount, items, .. } = assets {
                    self.get_object(*to)?.deposit_assets(*currency, *amount, items);
                    self.item_holders.extend(items.iter().map(|it| (*it, format!("object {to}"))));
                }
            }
            PlanEntry::Component { tag, .. } => {
                ensure!(game.has_type(*tag), "the game has no type with tag {tag}");
            }
            PlanEntry::Recreate { object, item, .. } => {
                check_item_is_absent(entry, &self.item_holders)?;
                self.item_holders.insert(*item, format!("object {object}"));
                self.get_object(*object)?.deposit_assets(0, 0, &[*item]);
            }
        }
        Ok(())
    }
}

impl AdminClient {
    /// Returns the outcome that each repair of `plan` would have now, and changes nothing.
    pub(crate) async fn predict_outcomes(
        &self,
        plan: &RepairPlan,
        game: &Game,
    ) -> Result<Vec<RepairOutcome>> {
        let current = &self.open_new_snapshot().await?;
        let entries = Vec::from_iter(plan.compute_ids().into_iter().zip(&plan.repairs));
        let sources = self.open_sources(&plan.repairs).await;
        let (preparations, _) = self.prepare_repairs(current, &sources, &entries).await?;
        let ids = BTreeSet::from_iter(plan.repairs.iter().flat_map(PlanEntry::list_objects));
        let lookups = stream::iter(ids).map(|id| async move {
            anyhow::Ok((id, current.find_any_object(id).await?.as_ref().map(Holdings::from)))
        });
        let objects = lookups.buffer_unordered(MAX_CONCURRENT_LOOKUPS).try_collect().await?;
        let prepared = plan.repairs.iter().zip(&preparations).filter(|(_, it)| it.is_ok());
        let items = prepared.filter_map(|(entry, _)| entry.get_recreated_item()).collect();
        let mut model = Model { objects, item_holders: current.locate_items(&items).await? };
        let outcomes = entries.into_iter().zip(preparations).map(|((id, entry), preparation)| {
            if model.get_object(entry.get_object()).is_ok_and(|it| it.repair_ids.contains(&id)) {
                return RepairOutcome::AlreadyApplied;
            }
            match preparation.map(|_| model.apply_entry(game, entry)) {
                Ok(Ok(())) => RepairOutcome::Applied,
                Ok(Err(error)) => RepairOutcome::Failed(error.to_string()),
                Err(outcome) => outcome,
            }
        });
        Ok(outcomes.collect())
    }
}
