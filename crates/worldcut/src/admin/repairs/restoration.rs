//! Builds the plan that returns one object's assets and components to those of an older snapshot.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use worldcut_protocol::ids::{Currency, Epoch, ItemId, ObjectId};

use super::dry_run::Holdings;
use super::plan::check_ticket;
use super::{PlanEntry, RepairPlan, Withdrawal};
use crate::admin::{AdminClient, ObjectChange, ObjectState};

impl AdminClient {
    /// Compares `object` in `snapshot`, or in the newest one, with its state now.
    pub(crate) async fn plan_restoration(
        &self,
        object: ObjectId,
        snapshot: Option<Epoch>,
        ticket: Option<String>,
    ) -> Result<RepairPlan> {
        let source = self.open_snapshot(snapshot).await?;
        let from_snapshot = source.get_snapshot().id;
        let ticket = ticket.unwrap_or_else(|| format!("restore-{object}-to-{from_snapshot}"));
        check_ticket(&ticket)?;
        let before = source.require_object(object).await?;
        let current = self.open_new_snapshot().await?;
        let now = current.find_object(object).await?.with_context(|| {
            format!("object {object} no longer exists, and no repair recreates an object")
        })?;
        let mut plan = RepairPlan { ticket, notes: Vec::new(), repairs: Vec::new() };
        let [old_state, new_state] = [&before, &now].map(ObjectState::from);
        if before.escrow != now.escrow {
            plan.notes.push(
                "the escrow pockets have changed; returned assets go to the main pocket, so check \
                 the components that refer to escrow"
                    .into(),
            );
        }
        let holdings = Holdings::from(&now);
        plan_item_resets(
            &mut plan,
            (from_snapshot, &before.item_data),
            (object, &now.item_data),
            &holdings,
        );
        let Some(change) = ObjectChange::compare_states(object, Some(&old_state), Some(&new_state))
        else {
            return Ok(plan);
        };
        plan.repairs.extend(plan_asset_repairs(&change, &holdings)?);
        let holders = current.locate_items(&BTreeSet::from_iter(change.items_lost.clone())).await?;
        for item in change.items_lost {
            match holders.get(&item) {
                Some(holder) => plan.notes.push(format!("item {item} still exists, in {holder}")),
                None => plan.repairs.push(PlanEntry::Recreate { object, item, from_snapshot }),
            }
        }
        let tags = change.changed_tags.into_iter();
        plan.repairs.extend(tags.map(|tag| PlanEntry::Component { object, tag, from_snapshot }));
        Ok(plan)
    }
}

/// The tag and the row of each item's data.
type ItemData = BTreeMap<ItemId, (u32, Vec<u8>)>;

/// Destroys and recreates each item that `object` still holds, with other data.
fn plan_item_resets(
    plan: &mut RepairPlan,
    (from_snapshot, old_data): (Epoch, &ItemData),
    (object, new_data): (ObjectId, &ItemData),
    now: &Holdings,
) {
    let changed =
        old_data.iter().filter(|(item, old)| new_data.get(item).is_some_and(|it| it != *old));
    let (items, escrowed): (Vec<_>, Vec<_>) =
        changed.map(|(item, _)| *item).partition(|item| now.items[item].is_none());
    plan.notes.extend(
        escrowed.iter().map(|it| format!("item {it} is in escrow, so it keeps its changed data")),
    );
    if !items.is_empty() {
        let assets = Withdrawal {
            object,
            amount: 0,
            currency: 0,
            items: items.clone(),
            escrow: None,
            to: None,
        };
        plan.repairs.push(PlanEntry::Destroy(assets));
    }
    plan.repairs.extend(items.into_iter().map(|item| PlanEntry::Recreate {
        object,
        item,
        from_snapshot,
    }));
}

/// Mints the currency that `change` has lost, and destroys the currency and items that it has gained.
fn plan_asset_repairs(change: &ObjectChange, now: &Holdings) -> Result<Vec<PlanEntry>> {
    let (object, mut repairs) = (change.id, Vec::new());
    let build_destruction = |currency, amount, items, escrow| {
        PlanEntry::Destroy(Withdrawal { object, amount, currency, items, escrow, to: None })
    };
    let gains = change.currency_changes.clone().into_iter();
    for (currency, gain) in [(Currency::GOLD, change.gold_change)].into_iter().chain(gains) {
        let mut remainder = gain.unsigned_abs();
        if gain < 0 {
            let amount = remainder.try_into()?;
            repairs.push(PlanEntry::Mint { object, amount, currency: currency.0 });
            continue;
        }
        // The main pocket comes first.
        for ((_, escrow), balance) in now.balances.iter().filter(|(key, _)| key.0 == currency) {
            let amount = remainder.min(*balance);
            remainder -= amount;
            if amount > 0 {
                repairs.push(build_destruction(currency.0, amount.try_into()?, vec![], *escrow));
            }
        }
    }
    let mut gained_items = BTreeMap::<_, Vec<_>>::new();
    for item in &change.items_gained {
        gained_items.entry(now.items[item]).or_default().push(*item);
    }
    let pockets = gained_items.into_iter();
    repairs.extend(pockets.map(|(escrow, items)| build_destruction(0, 0, items, escrow)));
    Ok(repairs)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_item_with_changed_data_is_reset_unless_it_is_in_escrow() {
        let build_data =
            |rows: [u8; 3]| (1..).map(ItemId).zip(rows.map(|it| (7, vec![it]))).collect();
        let mut now = Holdings::default();
        now.items = (1..).map(ItemId).zip([None, None, Some(5)]).collect();
        let mut plan = RepairPlan { ticket: "T".into(), notes: Vec::new(), repairs: Vec::new() };
        let (old_data, new_data) = (build_data([0, 0, 0]), build_data([0, 1, 1]));
        plan_item_resets(&mut plan, (9, &old_data), (ObjectId(4), &new_data), &now);
        let actual = Vec::from_iter(plan.repairs.iter().map(ToString::to_string));
        assert_eq!(actual, ["destroy item 2", "recreate item 2 from snapshot 9"]);
        assert_eq!(plan.notes, ["item 3 is in escrow, so it keeps its changed data"]);
    }
}
