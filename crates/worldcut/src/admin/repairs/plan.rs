//! The file format of a repair plan, and the ids of its repairs.

use std::collections::{BTreeSet, HashMap};
use std::fmt;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use worldcut_core::api::Repair;
use worldcut_protocol::ids::{Currency, Epoch, ItemId, ObjectId};
use xxhash_rust::xxh3::xxh3_64;

const MAX_TICKET_BYTES: usize = 200;
/// A description lists this many items, because the object keeps it.
const MAX_DESCRIBED_ITEMS: usize = 8;

/// The input of `repair apply`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RepairPlan {
    pub ticket: String,
    /// For the reader of the plan. They have no effect.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub notes: Vec<String>,
    pub repairs: Vec<PlanEntry>,
}

/// One repair. Its JSON is hashed into a stored id, so a new field must be omitted at its default.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub(crate) enum PlanEntry {
    Mint {
        object: ObjectId,
        amount: u64,
        #[serde(default)]
        currency: u16,
    },
    Destroy(Withdrawal),
    Move(Withdrawal),
    Component {
        object: ObjectId,
        tag: u32,
        from_snapshot: Epoch,
    },
    Recreate {
        object: ObjectId,
        item: ItemId,
        from_snapshot: Epoch,
    },
}

/// The assets that leave `object`. Only a move has `to`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Withdrawal {
    pub object: ObjectId,
    #[serde(default)]
    pub amount: u64,
    #[serde(default)]
    pub currency: u16,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub items: Vec<ItemId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub escrow: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub to: Option<ObjectId>,
}

impl Withdrawal {
    /// Returns the repair that moves the assets to `to`, or destroys them if that is `None`.
    pub(crate) fn into_repair(self) -> Repair {
        let Self { amount, items, .. } = self;
        let currency = Currency(self.currency);
        match (self.escrow, self.to) {
            (Some(key), to) => Repair::TakeEscrow { key, currency, amount, items, to },
            (None, Some(to)) => Repair::Move { currency, amount, items, to },
            (None, None) => Repair::Destroy { currency, amount, items },
        }
    }
}

impl RepairPlan {
    /// Fails if any part of `json` is malformed.
    pub(crate) fn parse(json: &str) -> Result<Self> {
        let mut plan: Self = serde_json::from_str(json)?;
        check_ticket(&plan.ticket)?;
        for (index, entry) in plan.repairs.iter_mut().enumerate() {
            entry.normalize().with_context(|| format!("repair {} is invalid", index + 1))?;
        }
        Ok(plan)
    }

    /// Hashes the ticket, each repair, and the number of equal repairs before it. Adding, removing
    /// or reordering other repairs therefore changes no id.
    pub(super) fn compute_ids(&self) -> Vec<u64> {
        let mut counts = HashMap::<_, u64>::new();
        let compute_id = |entry| {
            let occurrence = counts.entry(entry).and_modify(|count| *count += 1).or_default();
            let json = serde_json::to_vec(&(&self.ticket, entry, occurrence));
            xxh3_64(&json.expect("a plan is valid JSON"))
        };
        self.repairs.iter().map(compute_id).collect()
    }
}

pub(super) fn check_ticket(ticket: &str) -> Result<()> {
    ensure!(
        !ticket.trim().is_empty()
            && ticket.len() <= MAX_TICKET_BYTES
            && !ticket.contains(char::is_control),
        "`ticket` must have 1 to {MAX_TICKET_BYTES} bytes and no control character"
    );
    Ok(())
}

impl PlanEntry {
    /// Returns the object that keeps the record of this repair.
    pub(crate) fn get_object(&self) -> ObjectId {
        match *self {
            Self::Destroy(Withdrawal { object, .. })
            | Self::Move(Withdrawal { object, .. })
            | Self::Mint { object, .. }
            | Self::Component { object, .. }
            | Self::Recreate { object, .. } => object,
        }
    }

    /// Returns [`Self::get_object`] and the target of a move, or else that object twice.
    pub(super) fn list_objects(&self) -> [ObjectId; 2] {
        match *self {
            Self::Move(Withdrawal { object, to: Some(to), .. }) => [object, to],
            _ => [self.get_object(); 2],
        }
    }

    pub(super) fn list_items(&self) -> &[ItemId] {
        match self {
            Self::Destroy(assets) | Self::Move(assets) => &assets.items,
            Self::Recreate { item, .. } => std::slice::from_ref(item),
            Self::Mint { .. } | Self::Component { .. } => &[],
        }
    }

    pub(super) fn get_recreated_item(&self) -> Option<ItemId> {
        match self {
            Self::Recreate { item, .. } => Some(*item),
            _ => None,
        }
    }

    pub(super) fn get_source_snapshot(&self) -> Option<Epoch> {
        match *self {
            Self::Component { from_snapshot, .. } | Self::Recreate { from_snapshot, .. } => {
                Some(from_snapshot)
            }
            _ => None,
        }
    }

    /// Validates the fields, and sorts `items` so that their order does not affect the id.
    fn normalize(&mut self) -> Result<()> {
        let is_move = matches!(self, Self::Move(_));
        match self {
            Self::Mint { amount, .. } => ensure!(*amount > 0, "`amount` is 0"),
            Self::Destroy(Withdrawal { object, amount, items, to, .. })
            | Self::Move(Withdrawal { object, amount, items, to, .. }) => {
                ensure!(to.is_some() == is_move, "`move` needs `to`, and `destroy` takes none");
                ensure!(*amount > 0 || !items.is_empty(), "it has no `amount` and no `items`");
                let is_unique = BTreeSet::from_iter(&*items).len() == items.len();
                ensure!(is_unique, "`items` has an item of object {object} twice");
                items.sort_unstable();
            }
            Self::Component { .. } | Self::Recreate { .. } => {}
        }
        Ok(())
    }
}

/// The arguments of the equivalent `repair` command, without the object.
impl fmt::Display for PlanEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let format_amount = |amount: &u64, currency: &u16| match (amount, currency) {
            (0, _) => String::new(),
            (_, 0) => format!(" {amount} gold"),
            _ => format!(" {amount} of currency {currency}"),
        };
        match self {
            Self::Mint { amount, currency, .. } => {
                write!(formatter, "mint{}", format_amount(amount, currency))
            }
            Self::Destroy(assets) | Self::Move(assets) => {
                let Withdrawal { amount, currency, items, escrow, to, .. } = assets;
                let verb = if to.is_some() { "move" } else { "destroy" };
                write!(formatter, "{verb}{}", format_amount(amount, currency))?;
                for item in items.iter().take(MAX_DESCRIBED_ITEMS) {
                    write!(formatter, " item {item}")?;
                }
                if items.len() > MAX_DESCRIBED_ITEMS {
                    write!(formatter, " and {} more", items.len() - MAX_DESCRIBED_ITEMS)?;
                }
                escrow.map_or(Ok(()), |key| write!(formatter, " from escrow {key}"))?;
                to.map_or(Ok(()), |to| write!(formatter, " to object {to}"))
            }
            Self::Component { tag, from_snapshot, .. } => {
                write!(formatter, "set component {tag} from snapshot {from_snapshot}")
            }
            Self::Recreate { item, from_snapshot, .. } => {
                write!(formatter, "recreate item {item} from snapshot {from_snapshot}")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_repairs(repairs: &str) -> Result<RepairPlan> {
        RepairPlan::parse(&format!(r#"{{"ticket": "T-1", "repairs": [{repairs}]}}"#))
    }

    #[test]
    fn an_id_depends_on_the_ticket_the_repair_and_its_occurrence_only() {
        let mint = r#"{"mint": {"object": "7", "amount": 1}}"#;
        let destroy = |items| format!(r#"{{"destroy": {{"object": "7", "items": {items}}}}}"#);
        let compute_ids = |repairs: String| parse_repairs(&repairs).unwrap().compute_ids();
        let ids = compute_ids(format!("{mint}, {mint}, {}", destroy(r#"["1", "2"]"#)));
        let reordered = compute_ids(format!("{}, {mint}", destroy(r#"["2", "1"]"#)));
        assert_eq!(reordered, [ids[2], ids[0]]);
        // Objects store these ids, so the hashed text must never change.
        let hashed = br#"["T-1",{"mint":{"object":"7","amount":1,"currency":0}},1]"#;
        assert_eq!(ids[1], xxh3_64(hashed));
    }

    #[test]
    fn a_malformed_repair_is_refused_with_its_cause() {
        for (repair, expected) in [
            (r#"{"mint": {"object": "7", "amount": 1, "curency": 1}}"#, "unknown field"),
            (r#"{"mint": {"object": "7", "amount": 0}}"#, "`amount` is 0"),
            (r#"{"move": {"object": "7", "amount": 1}}"#, "needs `to`"),
            (r#"{"destroy": {"object": "7", "amount": 1, "to": "8"}}"#, "takes none"),
            (r#"{"destroy": {"object": "7"}}"#, "no `amount`"),
            (r#"{"destroy": {"object": "7", "items": ["1", "1"]}}"#, "twice"),
        ] {
            let actual = format!("{:#}", parse_repairs(repair).err().unwrap());
            assert!(actual.contains(expected), "{actual}");
        }
    }
}
