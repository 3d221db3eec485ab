//! The stored form of the world: rows, and messages in flight.
//!
//! All state is rows, `(object, tag, key) -> bytes`. [`tag`] and the constants of [`RowKey`] list
//! the engine's own rows. This module is part of the archive format.

mod registry;

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use self::registry::tag;
use crate::codec::{self, DecodeError, Slice};
use crate::ids::{Currency, ItemId, ObjectId, ShardId};
use crate::transfers::Trace;

/// Identifies a row within an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowKey {
    pub tag: u32,
    pub key: u64,
}

/// By tag and then by key, in one comparison: a search would mispredict a branch between two.
impl Ord for RowKey {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let pack = |row: &Self| u128::from(row.tag) << u64::BITS | u128::from(row.key);
        pack(self).cmp(&pack(other))
    }
}

impl PartialOrd for RowKey {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl RowKey {
    pub const fn new(tag: u32, key: u64) -> Self {
        Self { tag, key }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Meta<'a> {
    pub kind: &'a str,
    pub migration_count: u64,
}

/// The newest report that a home has of its object.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Location {
    /// The home itself, from the object's departure until its first arrival elsewhere.
    pub shard: ShardId,
    pub migration_count: u64,
}

/// A pocket's stored number: 0 is the main pocket, and `n + 1` is escrow `n`.
pub type PocketNumber = u64;

/// Packs a balance row's key. The main pocket's gold has key 0, which encodes in one byte.
pub fn pack_balance_key(pocket: PocketNumber, currency: Currency) -> u64 {
    pocket << u16::BITS | u64::from(currency.0)
}

/// The inverse of [`pack_balance_key`].
pub fn unpack_balance_key(key: u64) -> (PocketNumber, Currency) {
    (key >> u16::BITS, Currency(key as u16))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ItemRow<'a> {
    pub pocket: PocketNumber,
    #[serde(borrow)]
    pub data: Typed<'a>,
}

/// A value of one of the game's types, with what a later build needs to upgrade it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Typed<'a> {
    pub tag: u32,
    pub version: u16,
    #[serde(borrow)]
    pub bytes: Slice<'a>,
}

/// Assets inside a message.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttachedAssets<'a> {
    pub amounts: SmallVec<[(Currency, u64); 1]>,
    #[serde(borrow)]
    pub items: Vec<(ItemId, Typed<'a>)>,
}

impl AttachedAssets<'_> {
    pub fn is_empty(&self) -> bool {
        self.amounts.is_empty() && self.items.is_empty()
    }
}

/// A counted message between objects: every one is applied exactly once or saved as in flight.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope<'a> {
    /// The shard that is expected to hold `to`.
    pub shard: ShardId,
    pub to: ObjectId,
    /// The migration count under which the home of `to` last forwarded this message.
    pub forwarded_migration_count: Option<u64>,
    #[serde(borrow)]
    pub attached: AttachedAssets<'a>,
    #[serde(borrow)]
    pub body: Body<'a>,
    #[serde(
        skip_serializing_if = "Trace::is_absent",
        deserialize_with = "Trace::deserialize_rest"
    )]
    pub trace: Trace,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body<'a> {
    /// Runs a handler. If that fails, the assets return to `from`.
    Request {
        from: ObjectId,
        /// The shard of `from` when it sent the request, and the call id, if it expects a reply.
        call: Option<(ShardId, u64)>,
        #[serde(borrow)]
        message: Typed<'a>,
    },
    /// Answers a request. The assets are always paid in.
    Reply {
        call_id: u64,
        /// The object that answered, and its shard: a location hint for the caller.
        from: (ObjectId, ShardId),
        /// The value, or an error's code and message.
        #[serde(borrow)]
        outcome: Result<Typed<'a>, (&'a str, &'a str)>,
    },
    /// Pays the assets in and runs no game code.
    Credit,
    /// The object `to` itself, with all its rows.
    Migration {
        #[serde(borrow)]
        rows: Vec<(RowKey, Slice<'a>)>,
    },
    /// Tells the home of `to` where it has arrived.
    Arrival { shard: ShardId, migration_count: u64 },
    /// Tells the home of `to` that it has been destroyed.
    Tombstone,
    /// Gives the zone object `to` a new [`tag::SPLIT`] row.
    Split {
        #[serde(borrow)]
        row: Slice<'a>,
    },
    /// Like [`Body::Tombstone`], with the results that the object's client has not acknowledged.
    SessionTombstone {
        #[serde(borrow)]
        row: Slice<'a>,
    },
    /// A [`Body::Request`] for the object with `key`. While `to` is a zone object, that has yet to
    /// look the key up.
    KeyedRequest {
        from: ObjectId,
        call: Option<(ShardId, u64)>,
        #[serde(borrow)]
        message: Typed<'a>,
        #[serde(borrow)]
        key: KeyRow<'a>,
        /// The request creates the object if it does not exist.
        creates_object: bool,
    },
}

/// The value of a [`RowKey::OBJECT_KEY`] row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRow<'a> {
    pub kind: &'a str,
    pub key: &'a str,
}

/// Something that the audit counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holding {
    Object(ObjectId),
    Amount(Currency, u64),
    Item(ItemId),
}

/// Calls `visit` for the object or each asset that a row holds.
pub fn visit_row_holdings(
    object: ObjectId,
    key: RowKey,
    value: &[u8],
    visit: &mut impl FnMut(Holding),
) -> Result<(), DecodeError> {
    match key.tag {
        tag::META => visit(Holding::Object(object)),
        tag::BALANCE => {
            visit(Holding::Amount(unpack_balance_key(key.key).1, codec::decode(value)?))
        }
        tag::ITEM => visit(Holding::Item(ItemId(key.key))),
        tag::PARKED | tag::SUSPENDED => codec::decode::<Envelope>(value)?.visit_holdings(visit)?,
        _ => {}
    }
    Ok(())
}

impl Envelope<'_> {
    /// Calls `visit` for the object and each asset that the message carries.
    pub fn visit_holdings(&self, visit: &mut impl FnMut(Holding)) -> Result<(), DecodeError> {
        for (currency, amount) in &self.attached.amounts {
            visit(Holding::Amount(*currency, *amount));
        }
        for (item, _) in &self.attached.items {
            visit(Holding::Item(*item));
        }
        if let Body::Migration { rows } = &self.body {
            for (key, value) in rows {
                visit_row_holdings(self.to, *key, value.0, visit)?;
            }
        }
        Ok(())
    }
}
