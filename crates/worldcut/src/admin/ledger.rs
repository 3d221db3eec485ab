//! The ledger of a whole snapshot, and what it gained since an earlier one.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::Serialize;
use worldcut_core::api::{ComponentRepair, REPAIR_REASON};
use worldcut_protocol::audit::{Flow, Ledger};
use worldcut_protocol::codec;
use worldcut_protocol::ids::{Currency, ObjectId};
use worldcut_protocol::rows::tag;

use super::SnapshotReader;

/// The sum of every shard's ledger.
#[derive(Default)]
pub struct WorldLedger {
    assets: Ledger,
    repairs: BTreeMap<u64, ComponentRepair>,
}

/// What was minted and destroyed of one asset for one reason. An operator's restore between two
/// snapshots makes the difference negative.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct LedgerLine {
    /// `None` for unique items, and for a `component`.
    pub currency: Option<Currency>,
    /// Present for one `repair component`. The line then counts the rows written and replaced.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub component: Option<RepairedComponent>,
    /// The reason code that was given with the mint or the destruction.
    pub reason: u16,
    /// The amount, or the number of items, that was minted.
    pub minted: i128,
    /// The amount, or the number of items, that was destroyed.
    pub destroyed: i128,
}

/// A component that an operator has replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct RepairedComponent {
    /// The object that has the component.
    pub object: ObjectId,
    /// The tag of the component's type.
    pub tag: u32,
}

impl WorldLedger {
    /// Lists this ledger minus `before`, without the assets whose totals are equal.
    pub fn list_lines_since(&self, before: &Self) -> Vec<LedgerLine> {
        let flows = [self, before].map(|ledger| &ledger.assets.flows);
        let keys: BTreeSet<_> = flows.iter().flat_map(|flows| flows.keys()).collect();
        let lines = keys.into_iter().map(|key| {
            let [new, old]: [Flow; 2] =
                flows.map(|flows| flows.get(key).copied().unwrap_or_default());
            LedgerLine {
                currency: key.currency,
                component: None,
                reason: key.reason,
                minted: new.minted as i128 - old.minted as i128,
                destroyed: new.destroyed as i128 - old.destroyed as i128,
            }
        });
        let lines = lines.filter(|line| (line.minted, line.destroyed) != (0, 0));
        lines.chain(self.list_repairs(before, 1)).chain(before.list_repairs(self, -1)).collect()
    }

    /// Lists the repairs that `other` lacks, with their counts multiplied by `sign`.
    fn list_repairs(&self, other: &Self, sign: i128) -> impl Iterator<Item = LedgerLine> {
        let repairs = self.repairs.iter().filter(|(key, _)| !other.repairs.contains_key(key));
        repairs.map(move |(_, repair)| LedgerLine {
            currency: None,
            component: Some(RepairedComponent { object: repair.object, tag: repair.tag }),
            reason: REPAIR_REASON,
            minted: sign * i128::from(repair.new_row_count),
            destroyed: sign * i128::from(repair.old_row_count),
        })
    }
}

impl SnapshotReader {
    /// Sums the ledgers of all shards.
    pub async fn read_ledger(&self) -> Result<WorldLedger> {
        let read_shard = |reader: Self, shard| async move {
            let image = reader.read_zone_object(shard).await?;
            let rows = image.rows.iter().filter(|((_, key), _)| key.tag == tag::REPAIR);
            let repairs = rows.map(|((_, key), row)| Ok((key.key, codec::decode(row)?)));
            let repairs = repairs.collect::<Result<Vec<(u64, ComponentRepair)>>>()?;
            Ok((image.tail.summary.ledger, repairs))
        };
        let mut total = WorldLedger::default();
        self.map_shards(read_shard, |(ledger, repairs)| {
            total.assets.add_ledger(&ledger);
            total.repairs.extend(repairs);
            Ok(())
        })
        .await?;
        Ok(total)
    }
}
