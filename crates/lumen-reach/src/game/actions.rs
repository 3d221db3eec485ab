//! Every action of the game, and the value of each result.

use serde::{Deserialize, Serialize};
use worldcut::{ItemId, Message, ObjectId, Position, ShardId, Stored, Tick, UniqueId};

use super::social::{Say, SetQuote};
use crate::workload::Load;

/// What a shop charges for an item.
pub const BUY_PRICE: u64 = 10;
/// What a shop pays for an item.
pub const SELL_PRICE: u64 = 5;
/// The time after which an offer expires and its escrow returns.
pub const OFFER_LIFETIME_S: u64 = 30;

/// Any action, in the JSON form that a client sends.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Action {
    Inspect(Inspect),
    Pay(Pay),
    Give(Give),
    Steal(Steal),
    TradeOffer(TradeOffer),
    TradeAccept(TradeAccept),
    TradeCancel(TradeCancel),
    Buy(Buy),
    Sell(Sell),
    Deposit(Deposit),
    Withdraw(Withdraw),
    Loot(Loot),
    Consume(Consume),
    Move(Move),
    Say(Say),
    SetQuote(SetQuote),
    SetLoad(SetLoad),
    Rewrite(Rewrite),
    GetCounters(GetCounters),
    GetFractionalCounters(GetFractionalCounters),
}

/// Some gold and some items.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Stored)]
#[worldcut(tag = 1)]
#[serde(default, deny_unknown_fields)]
pub struct Goods {
    pub gold: u64,
    pub items: Vec<ItemId>,
}

/// Reads the actor's holdings. The value is an [`Inventory`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Message)]
#[worldcut(tag = 2, reply = Inventory)]
pub struct Inspect {}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Stored)]
#[worldcut(tag = 3)]
pub struct Inventory {
    /// What the character can spend; `escrow` is not included.
    pub gold: u64,
    pub items: Vec<ItemId>,
    /// The sum of the character's open offers.
    pub escrow: Goods,
    pub position: Option<Position>,
}

/// Transfers gold to any other object. The value is a [`Payment`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Message)]
#[worldcut(tag = 4, reply = Payment)]
pub struct Pay {
    pub to: ObjectId,
    pub amount: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Stored)]
#[worldcut(tag = 5)]
pub struct Payment {
    pub amount: u64,
}

/// Transfers an item to any other object. The value is the [`Goods`] that moved.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Message)]
#[worldcut(tag = 6, reply = Goods)]
pub struct Give {
    pub to: ObjectId,
    pub item: ItemId,
}

/// Takes `max_amount` gold from any other object, or all that it has. The value is a [`Payment`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Message)]
#[worldcut(tag = 7, reply = Payment)]
pub struct Steal {
    pub from: ObjectId,
    pub max_amount: u64,
}

/// Puts `give` into escrow for another character. The value is an [`OfferReceipt`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Message)]
#[worldcut(tag = 8, reply = OfferReceipt)]
pub struct TradeOffer {
    pub to: ObjectId,
    #[serde(default)]
    pub give: Goods,
    #[serde(default)]
    pub take: Goods,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Stored)]
#[worldcut(tag = 9)]
pub struct OfferReceipt {
    pub offer: UniqueId,
}

/// Tells the client of an offer's recipient, in an `update` frame.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OfferReceived {
    pub from: ObjectId,
    pub offer: UniqueId,
    pub give: Goods,
    pub take: Goods,
}

/// Accepts an offer that `from` made to the actor. The value is an [`Exchange`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Message)]
#[worldcut(tag = 10, reply = Exchange)]
pub struct TradeAccept {
    pub from: ObjectId,
    pub offer: UniqueId,
}

/// The two sides of a trade, as the accepting character sees them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Stored)]
#[worldcut(tag = 11)]
pub struct Exchange {
    pub paid: Goods,
    pub received: Goods,
}

/// Withdraws the actor's own offer. The value is the [`Goods`] that left escrow.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Message)]
#[worldcut(tag = 12, reply = Goods)]
pub struct TradeCancel {
    pub offer: UniqueId,
}

/// Buys `item`, or else any item, which a shop without stock mints. The value is a [`Sale`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Message)]
#[worldcut(tag = 13, reply = Sale)]
pub struct Buy {
    pub shop: ObjectId,
    pub item: Option<ItemId>,
}

/// Sells `item`, or else the actor's item with the lowest id. The value is a [`Sale`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Message)]
#[worldcut(tag = 14, reply = Sale)]
pub struct Sell {
    pub shop: ObjectId,
    pub item: Option<ItemId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Stored)]
#[worldcut(tag = 15)]
pub struct Sale {
    pub item: ItemId,
    pub price: u64,
}

/// Puts goods into a chest or a bank account. The value is the [`Goods`] that moved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Message)]
#[worldcut(tag = 16, reply = Goods)]
pub struct Deposit {
    pub target: ObjectId,
    #[serde(default)]
    pub gold: u64,
    #[serde(default)]
    pub items: Vec<ItemId>,
}

/// Takes all of these goods from a chest or a bank account, or none. The value is the [`Goods`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Message)]
#[worldcut(tag = 17, reply = Goods)]
pub struct Withdraw {
    pub target: ObjectId,
    #[serde(default)]
    pub gold: u64,
    #[serde(default)]
    pub items: Vec<ItemId>,
}

/// Mints a random amount of gold and one item. The value is the minted [`Goods`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Message)]
#[worldcut(tag = 18, reply = Goods)]
pub struct Loot {}

/// Destroys `gold` and `item`. With neither, it destroys up to 5 gold and the item with the lowest
/// id, if there is one. The value is the destroyed [`Goods`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, Message)]
#[worldcut(tag = 19, reply = Goods)]
pub struct Consume {
    pub gold: Option<u64>,
    pub item: Option<ItemId>,
}

/// Moves the actor to any point; the map wraps. The value is a [`Destination`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Message)]
#[worldcut(tag = 20, reply = Destination)]
pub struct Move {
    pub x: f32,
    pub y: f32,
    /// Whether `x` and `y` are added to the actor's position.
    #[serde(default)]
    pub is_relative: bool,
}

/// A point inside the map.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Stored)]
#[worldcut(tag = 21)]
pub struct Destination {
    pub x: f32,
    pub y: f32,
}

/// An operator's action on any zone object: replaces the load of the background simulation in
/// every zone. The value is `null`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Message)]
#[worldcut(tag = 22, version = 1, upgrade = upgrade_load)]
pub struct SetLoad {
    pub load: Load,
    /// The workload's clock now. Burst periods count from its 0.
    #[serde(default)]
    pub time_s: f64,
}

/// Upgrades a type that ends with a [`Load`] and an `f64`. In version 0 the load lacks
/// `view_object_count` and `moving_objects`, whose defaults are encoded as one zero byte each.
pub(super) fn upgrade_load<T: Stored>(_version: u16, bytes: &[u8]) -> worldcut::Result<T> {
    let (start, seconds) = bytes.split_at(bytes.len().saturating_sub(size_of::<f64>()));
    worldcut::decode_stored(&[start, &[0, 0], seconds].concat())
}

/// An operator's action on any zone object: gives `fraction` of the objects of world creation a
/// new payload, of `size_factor` times the old size, within `over_s`. The value is `null`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Message)]
#[worldcut(tag = 23)]
pub struct Rewrite {
    pub fraction: f64,
    pub over_s: f64,
    pub size_factor: f64,
    /// The indices of the servers whose objects to rewrite; empty means every server.
    #[serde(default)]
    pub servers: Vec<u32>,
}

/// An operator's action on any zone object: reads the [`Counters`] of the zone of `shard`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Message)]
#[worldcut(tag = 24, reply = Counters)]
pub struct GetCounters {
    pub shard: ShardId,
}

/// What the background simulation of one zone has done since the world was created. The counters
/// are world state, so a rollback takes them back together with `tick`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, Stored)]
#[worldcut(tag = 25)]
pub struct Counters {
    /// The world time of the last tick that is counted.
    pub tick: Tick,
    pub simulation_messages: u64,
    pub payload_writes: u64,
    pub migrations: u64,
    pub spawns: u64,
    pub despawns: u64,
    pub rewrites: u64,
}

/// An operator's action on any zone object: reads the [`FractionalCounters`] of the zone of `shard`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Message)]
#[worldcut(tag = 26, reply = FractionalCounters)]
pub struct GetFractionalCounters {
    pub shard: ShardId,
}

/// The [`Counters`] of the rates, each plus the fraction of its next operation that is due. Unless
/// an operation is dropped, each grows by exactly the zone's share of its rate in every tick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, Stored)]
#[worldcut(tag = 27)]
pub struct FractionalCounters {
    /// The world time of the last tick that is counted. It may stop while every rate is 0.
    pub tick: Tick,
    pub simulation_messages: f64,
    pub payload_writes: f64,
    pub migrations: f64,
    pub spawns: f64,
    pub despawns: f64,
}
