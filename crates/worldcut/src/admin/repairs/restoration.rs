//! Builds the plan that returns one object's assets and components to those of an older snapshot.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use worldcut_protocol::ids::{Currency, Epoch, ItemId, ObjectId};

use super::dry_run::Holdings;
use super::plan::check_ticket;
use super::preparation::MAX_REPAIR_BYTES;
use super::{PlanEntry, RepairPlan, Withdrawal};
use crate::admin::{AdminClient, ObjectChange, ObjectState};

/// More than the bytes of a recreation and of its item's id in the destruction, without the item's data.
const RECREATION_OVERHEAD_BYTES: usize = 256;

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
        let losses = list_currency_changes(&change).filter(|(_, gain)| *gain < 0);
        let losses = Vec::from_iter(losses.map(|(currency, gain)| (currency, gain.unsigned_abs())));
        current.plan_recovery(&mut plan, (object, from_snapshot), &losses).await?;
        plan.repairs.extend(plan_destructions(&change, &holdings)?);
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
    let mut items = &items[..];
    while !items.is_empty() {
        // A destruction and its recreations must fit in one message.
        let mut byte_count = 0;
        let fitting = items.iter().take_while(|item| {
            byte_count += old_data[item].1.len() + RECREATION_OVERHEAD_BYTES;
            byte_count <= MAX_REPAIR_BYTES / 2
        });
        let batch;
        (batch, items) = items.split_at(fitting.count().max(1));
        plan.repairs.push(PlanEntry::Destroy(Withdrawal {
            object,
            amount: 0,
            currency: 0,
            items: batch.into(),
            escrow: None,
            to: None,
        }));
        let recreations =
            batch.iter().map(|&item| PlanEntry::Recreate { object, item, from_snapshot });
        plan.repairs.extend(recreations);
    }
}

fn list_currency_changes(change: &ObjectChange) -> impl Iterator<Item = (Currency, i128)> {
    [(Currency::GOLD, change.gold_change)].into_iter().chain(change.currency_changes.clone())
}

/// Destroys the currency and the items that `change` has gained.
fn plan_destructions(change: &ObjectChange, now: &Holdings) -> Result<Vec<PlanEntry>> {
    let (object, mut repairs) = (change.id, Vec::new());
    let build_destruction = |currency, amount, items, escrow| {
        PlanEntry::Destroy(Withdrawal { object, amount, currency, items, escrow, to: None })
    };
    for (currency, gain) in list_currency_changes(change).filter(|(_, gain)| *gain > 0) {
        let mut remainder = gain.unsigned_abs();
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

    #[test]
    fn large_items_are_reset_by_several_destructions() {
        let build_data =
            |byte| (1..=3).map(|id| (ItemId(id), (7, vec![byte; MAX_REPAIR_BYTES / 5]))).collect();
        let mut now = Holdings::default();
        now.items = (1..=3).map(|id| (ItemId(id), None)).collect();
        let mut plan = RepairPlan { ticket: "T".into(), notes: Vec::new(), repairs: Vec::new() };
        plan_item_resets(&mut plan, (9, &build_data(0)), (ObjectId(4), &build_data(1)), &now);
        let actual = Vec::from_iter(plan.repairs.iter().map(|entry| entry.list_items().len()));
        assert_eq!(actual, [2, 1, 1, 1, 1]);
    }
}
