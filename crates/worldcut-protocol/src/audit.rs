//! The conservation laws that every snapshot must satisfy.

use std::collections::BTreeMap;
use std::ops::{AddAssign, Neg};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::ids::Currency;
use crate::rows::Holding;

/// The size and digest of a multiset. Tallies add and subtract in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub count: i64,
    #[serde(with = "postcard::fixint::le")]
    pub digest: u64,
}

impl Tally {
    /// Returns the tally of the multiset whose only element is `bytes`.
    #[inline]
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self { count: 1, digest: xxh3_64(bytes) }
    }

    pub fn from_id(id: u64) -> Self {
        Self::from_bytes(&id.to_le_bytes())
    }

    pub fn is_zero(self) -> bool {
        self == Self::default()
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.count += other.count;
        self.digest = self.digest.wrapping_add(other.digest);
    }
}

impl Neg for Tally {
    type Output = Self;

    fn neg(self) -> Self {
        Self { count: -self.count, digest: self.digest.wrapping_neg() }
    }
}

/// Totals of objects and assets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// A currency whose total is zero has no entry.
    pub currencies: BTreeMap<Currency, i128>,
    pub items: Tally,
    pub objects: Tally,
}

impl Totals {
    pub fn add_holding(&mut self, holding: Holding) {
        match holding {
            Holding::Object(id) => self.objects += Tally::from_id(id.0),
            Holding::Amount(currency, amount) => self.add_amount(currency, amount.into()),
            Holding::Item(id) => self.items += Tally::from_id(id.0),
        }
    }

    pub fn subtract_holding(&mut self, holding: Holding) {
        match holding {
            Holding::Object(id) => self.objects += -Tally::from_id(id.0),
            Holding::Amount(currency, amount) => self.add_amount(currency, -i128::from(amount)),
            Holding::Item(id) => self.items += -Tally::from_id(id.0),
        }
    }

    pub fn add_totals(&mut self, other: &Self) {
        for (currency, amount) in &other.currencies {
            self.add_amount(*currency, *amount);
        }
        self.items += other.items;
        self.objects += other.objects;
    }

    pub fn get_amount(&self, currency: Currency) -> i128 {
        self.currencies.get(&currency).copied().unwrap_or(0)
    }

    pub fn add_amount(&mut self, currency: Currency, amount: i128) {
        let total = self.currencies.entry(currency).or_default();
        *total += amount;
        if *total == 0 {
            self.currencies.remove(&currency);
        }
    }
}

/// What was minted and destroyed for one reason. `currency` is `None` for unique items.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LedgerKey {
    pub currency: Option<Currency>,
    pub reason: u16,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flow {
    pub minted: u128,
    pub destroyed: u128,
}

/// Everything that was ever minted, created or destroyed in a shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    pub flows: BTreeMap<LedgerKey, Flow>,
    pub objects: Flow,
    /// Minted or created, minus destroyed.
    pub net: Totals,
}

impl Ledger {
    pub fn record_mint(&mut self, holding: Holding, reason: u16) {
        self.net.add_holding(holding);
        let (flow, quantity) = self.get_flow(holding, reason);
        flow.minted += quantity;
    }

    pub fn record_destruction(&mut self, holding: Holding, reason: u16) {
        self.net.subtract_holding(holding);
        let (flow, quantity) = self.get_flow(holding, reason);
        flow.destroyed += quantity;
    }

    pub fn add_ledger(&mut self, other: &Self) {
        for (key, flow) in &other.flows {
            *self.flows.entry(*key).or_default() += *flow;
        }
        self.objects += other.objects;
        self.net.add_totals(&other.net);
    }

    fn get_flow(&mut self, holding: Holding, reason: u16) -> (&mut Flow, u128) {
        let (currency, quantity) = match holding {
            Holding::Object(_) => return (&mut self.objects, 1),
            Holding::Amount(currency, amount) => (Some(currency), amount.into()),
            Holding::Item(_) => (None, 1),
        };
        (self.flows.entry(LedgerKey { currency, reason }).or_default(), quantity)
    }
}

impl AddAssign for Flow {
    fn add_assign(&mut self, other: Self) {
        self.minted += other.minted;
        self.destroyed += other.destroyed;
    }
}

/// Both sides of each conservation law, for some of a snapshot's shards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    pub shard_count: usize,
    /// What the ledgers say exists.
    pub expected: Totals,
    /// What the written rows and in-flight messages hold.
    pub actual: Totals,
    /// Messages sent minus messages applied.
    pub outstanding: Tally,
    /// The in-flight messages that were written.
    pub in_flight: Tally,
    /// The most ids that one of the shards has generated.
    pub max_id_count: u64,
}

impl Audit {
    pub fn add_audit(&mut self, other: &Self) {
        self.shard_count += other.shard_count;
        self.expected.add_totals(&other.expected);
        self.actual.add_totals(&other.actual);
        self.outstanding += other.outstanding;
        self.in_flight += other.in_flight;
        self.max_id_count = self.max_id_count.max(other.max_id_count);
    }

    /// Checks the sum over a whole world of `shard_count` shards, and describes the first violation.
    pub fn check(&self, shard_count: usize) -> Result<(), String> {
        let (expected, actual) = (&self.expected, &self.actual);
        check_equal("shards", &shard_count, &self.shard_count)?;
        check_equal("currencies", &expected.currencies, &actual.currencies)?;
        check_equal("items", &expected.items, &actual.items)?;
        check_equal("objects", &expected.objects, &actual.objects)?;
        check_equal("in-flight messages", &self.outstanding, &self.in_flight)
    }
}

fn check_equal<T: PartialEq + std::fmt::Debug>(
    name: &str,
    expected: &T,
    actual: &T,
) -> Result<(), String> {
    match expected == actual {
        true => Ok(()),
        false => Err(format!("audit of {name} failed: expected {expected:?}, found {actual:?}")),
    }
}
