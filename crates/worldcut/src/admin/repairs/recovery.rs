//! Plans the return of the currency that an object has lost, without raising the supply above its old value.
//!
//! The transfer log says where the currency went. Only what was destroyed is minted.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use worldcut_protocol::ids::{Currency, Epoch, ObjectId};

use super::dry_run::Holdings;
use super::preparation::MAX_CONCURRENT_LOOKUPS;
use super::{PlanEntry, RepairPlan, Withdrawal};
use crate::admin::transfers::RecordKind;
use crate::admin::{SnapshotReader, TransferRecord};

/// What an object's records show of one currency.
#[derive(Default)]
struct Outflows {
    /// Less what the object has minted.
    destroyed_amount: i128,
    receivers: BTreeMap<ObjectId, Receiver>,
}

#[derive(Default)]
struct Receiver {
    /// Less what it has paid to the object.
    amount: i128,
    /// It has sent the object items or another currency, so the payment may be the price of those.
    has_traded: bool,
    /// Its main pocket now.
    balance: u128,
}

impl Outflows {
    fn from_records(records: &[TransferRecord], currency: Currency) -> Self {
        let mut outflows = Self::default();
        // A refund returns the object's own assets, so only net amounts show a trade.
        let (mut item_counts, mut other_amounts) = (BTreeMap::new(), BTreeMap::new());
        for record in records {
            let amounts =
                record.currencies.clone().into_iter().chain([(Currency::GOLD, record.gold)]);
            for (id, amount) in amounts {
                match (record.kind, record.counterparty, id == currency) {
                    (RecordKind::Mint | RecordKind::Destroy, _, true) => {
                        outflows.destroyed_amount -= amount;
                    }
                    (_, Some(other), true) => {
                        outflows.receivers.entry(other).or_default().amount -= amount
                    }
                    (_, Some(other), false) => {
                        *other_amounts.entry((other, id)).or_insert(0) += amount
                    }
                    _ => {}
                }
            }
            let sign = if record.kind == RecordKind::Receive { 1 } else { -1 };
            for key in record.items.iter().filter_map(|item| Some((record.counterparty?, *item))) {
                *item_counts.entry(key).or_insert(0) += sign;
            }
        }
        let gains = item_counts.into_iter().map(|((other, _), count)| (other, count));
        let gains = gains.chain(other_amounts.into_iter().map(|((other, _), sum)| (other, sum)));
        for (other, _) in gains.filter(|(_, gain)| *gain > 0) {
            outflows.receivers.entry(other).or_default().has_traded = true;
        }
        outflows.receivers.retain(|_, receiver| receiver.amount > 0);
        outflows
    }

    /// Adds the repairs that return up to `loss` of `currency` to `object`, and notes for the rest.
    fn add_repairs(
        self,
        plan: &mut RepairPlan,
        object: ObjectId,
        currency: Currency,
        loss: u128,
    ) -> Result<()> {
        let name = match currency {
            Currency::GOLD => "gold".into(),
            Currency(id) => format!("of currency {id}"),
        };
        let (mut remainder, mut receivers) = (loss, Vec::from_iter(self.receivers));
        receivers.sort_by_key(|(_, receiver)| Reverse(receiver.amount));
        let mut causes = Vec::new();
        for (source, Receiver { amount: received, has_traded, balance }) in receivers {
            let available = if has_traded { 0 } else { balance.min(received.unsigned_abs()) };
            let amount = remainder.min(available);
            remainder -= amount;
            if amount > 0 {
                plan.repairs.push(PlanEntry::Move(Withdrawal {
                    object: source,
                    amount: amount.try_into()?,
                    currency: currency.0,
                    items: Vec::new(),
                    escrow: None,
                    to: Some(object),
                }));
                plan.notes.push(format!(
                    "the plan takes {amount} {name} from object {source}, which has sent no other asset in return"
                ));
            }
            if available < received.unsigned_abs() {
                let cause = match has_traded {
                    true => "has sent other assets in return".into(),
                    false => format!("now has only {balance} available"),
                };
                causes.push(format!("object {source} has received {received} {name}, but {cause}"));
            }
        }
        let amount = remainder.min(self.destroyed_amount.max(0).unsigned_abs());
        if amount > 0 {
            plan.repairs.push(PlanEntry::Mint {
                object,
                amount: amount.try_into()?,
                currency: currency.0,
            });
        }
        if remainder > amount {
            plan.notes.push(format!(
                "{} {name} is not restored, because no record shows that it was destroyed; add a `move` \
                 or a `mint` to return it",
                remainder - amount
            ));
            plan.notes.extend(causes);
        }
        Ok(())
    }
}

impl SnapshotReader {
    /// Adds to `plan` what returns the `losses` that `object` has had between `from_snapshot` and this one.
    pub(super) async fn plan_recovery(
        &self,
        plan: &mut RepairPlan,
        (object, from_snapshot): (ObjectId, Epoch),
        losses: &[(Currency, u128)],
    ) -> Result<()> {
        if losses.is_empty() {
            return Ok(());
        }
        // Incomplete records could omit a repayment, or the other half of a trade.
        let records =
            self.list_records_after(object, from_snapshot).await?.unwrap_or_else(|cause| {
                plan.notes
                    .push(format!("the transfer log cannot explain the lost currency: {cause}"));
                Vec::new()
            });
        for &(currency, loss) in losses {
            let mut outflows = Outflows::from_records(&records, currency);
            let lookups =
                Vec::from_iter(outflows.receivers.iter_mut().map(|(id, receiver)| async {
                    let holdings = self.find_any_object(*id).await?.as_ref().map(Holdings::from);
                    let balance =
                        holdings.and_then(|it| it.balances.get(&(currency, None)).copied());
                    receiver.balance = balance.unwrap_or(0);
                    anyhow::Ok(())
                }));
            stream::iter(lookups)
                .buffer_unordered(MAX_CONCURRENT_LOOKUPS)
                .try_collect::<()>()
                .await?;
            outflows.add_repairs(plan, object, currency, loss)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::ids::ItemId;
    use worldcut_protocol::lineage::SnapshotRef;

    use super::*;

    #[test]
    fn only_destroyed_currency_is_minted_and_only_unrequited_payments_are_taken_back() {
        let (object, at) = (ObjectId(1), SnapshotRef { history: Default::default(), epoch: 1 });
        let records = [
            // Object 2 has had a request with an item refunded, object 3 is a seller, and object 4 has spent gold.
            (RecordKind::Send, Some(2), -50, vec![8]),
            (RecordKind::Receive, Some(2), 10, vec![8]),
            (RecordKind::Send, Some(3), -100, vec![]),
            (RecordKind::Receive, Some(3), 0, vec![9]),
            (RecordKind::Send, Some(4), -30, vec![]),
            (RecordKind::Destroy, None, -9, vec![]),
            (RecordKind::Mint, None, 2, vec![]),
        ];
        let records = records.map(|(kind, counterparty, gold, items)| TransferRecord {
            counterparty: counterparty.map(ObjectId),
            gold,
            items: items.into_iter().map(ItemId).collect(),
            ..TransferRecord::new(object, kind, at, 0)
        });
        let mut outflows = Outflows::from_records(&records, Currency::GOLD);
        outflows.receivers.values_mut().zip([500, 500, 5]).for_each(|(it, gold)| it.balance = gold);
        let mut plan = RepairPlan { ticket: "T".into(), notes: Vec::new(), repairs: Vec::new() };
        outflows.add_repairs(&mut plan, object, Currency::GOLD, 177).unwrap();
        let actual =
            Vec::from_iter(plan.repairs.iter().map(|it| format!("{}: {it}", it.get_object())));
        assert_eq!(
            actual,
            ["2: move 40 gold to object 1", "4: move 5 gold to object 1", "1: mint 7 gold"]
        );
        let notes = plan.notes.join("\n");
        for expected in
            ["125 gold is not restored", "object 3 has received 100", "only 5 available"]
        {
            assert!(notes.contains(expected), "{notes}");
        }
    }
}
