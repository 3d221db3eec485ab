//! Chooses actions that are likely to succeed, and reads what they moved from their results.

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use worldcut_client::Json;
use worldcut_protocol::ids::{ItemId, ObjectId};
use worldcut_protocol::topology::{Position, WorldMap};

use crate::bench::recording::Gain;
use crate::game::actions::{
    Action, Buy, Consume, Deposit, Exchange, Give, Goods, Inspect, Inventory, Loot, Move, Pay,
    Payment, Sale, Sell, Steal, TradeAccept, TradeOffer, Withdraw,
};
use crate::workload::{Kind, Layout, Load, MixedAction, TargetChoice, ZipfRanks};

/// The longest move along each axis. About one move in 50 enters another zone.
const MAX_STEP: f32 = 2.0;
const MAX_AMOUNT: u64 = 10;

/// What a bot knows of its character. Other players give it items too, which only `inspect` shows.
pub struct Character {
    pub id: ObjectId,
    /// The index of the server that owned the character's zone in the new world.
    pub server: u32,
    /// The items that no submitted action has named.
    items: Vec<ItemId>,
}

impl Character {
    pub fn new(id: ObjectId, layout: &Layout) -> Self {
        Self { id, server: layout.get_initial_server(id), items: Vec::new() }
    }

    /// Learns from the provisional `value` of a successful `action`.
    pub fn apply_result(
        &mut self,
        action: &Action,
        value: &Json,
        map: WorldMap,
    ) -> serde_json::Result<()> {
        let position = match action {
            Action::Move(_) => Some(value.parse::<Position>()?),
            Action::Inspect(_) => {
                let Inventory { items, position, .. } = value.parse()?;
                self.items = items;
                position
            }
            _ => {
                self.items.extend(read_gain(action, value)?.added_items);
                None
            }
        };
        if let Some(position) = position {
            self.server = map.get_initial_server(map.find_shard(position)).index;
        }
        Ok(())
    }

    /// Returns some gold, and an item if the character has one.
    pub fn reserve_goods(&mut self, generator: &mut impl Rng) -> Goods {
        let gold = generator.random_range(1..=MAX_AMOUNT);
        Goods { gold, items: self.items.pop().into_iter().collect() }
    }
}

/// Chooses actions as one [`Load`] prescribes.
pub struct Chooser {
    pub load: Load,
    pub ranks: ZipfRanks,
    mix: Vec<(MixedAction, f64)>,
    characters: TargetChoice,
    shops: TargetChoice,
    containers: TargetChoice,
}

impl Chooser {
    pub fn new(layout: &Layout, load: &Load) -> Self {
        let create_choice =
            |kinds| TargetChoice::new(layout, kinds, load, load.hotspot.action_fraction);
        Self {
            load: load.clone(),
            ranks: ZipfRanks::new(load.zipf_exponent),
            mix: load.action_mix.clone().into_iter().collect(),
            characters: create_choice(Kind::Character..=Kind::Character),
            shops: create_choice(Kind::Shop..=Kind::Shop),
            containers: create_choice(Kind::Chest..=Kind::BankAccount),
        }
    }

    pub fn choose_kind(&self, generator: &mut impl Rng) -> MixedAction {
        let entry = self.mix.choose_weighted(generator, |(_, weight)| *weight);
        entry.expect("a load with actions has a positive weight").0
    }

    pub fn has_hot_target(&self, action: &Action) -> bool {
        let choices = [&self.characters, &self.shops, &self.containers];
        get_counterparty(action)
            .is_some_and(|target| choices.iter().any(|choice| choice.is_hot(target, &self.load)))
    }

    /// Returns a character other than `actor`, unless a few tries find none.
    pub fn choose_character(
        &self,
        actor: &Character,
        layout: &Layout,
        generator: &mut impl Rng,
    ) -> Option<ObjectId> {
        let neighbors = layout.get_neighbors(actor.server);
        let mut tries = (0..8).filter_map(|_| self.characters.choose_target(neighbors, generator));
        tries.find(|target| *target != actor.id)
    }

    /// Returns an action of `kind`, or `None` if the actor lacks an item or the world a target.
    /// A trade needs a second bot, so see [`create_offer`].
    pub fn choose_action(
        &self,
        kind: MixedAction,
        actor: &mut Character,
        layout: &Layout,
        generator: &mut impl Rng,
    ) -> Option<Action> {
        let amount = generator.random_range(1..=MAX_AMOUNT);
        let neighbors = layout.get_neighbors(actor.server);
        Some(match kind {
            MixedAction::Move => {
                let [x, y] = [(); 2].map(|()| generator.random_range(-MAX_STEP..MAX_STEP));
                Action::Move(Move { x, y, is_relative: true })
            }
            MixedAction::Inspect => Action::Inspect(Inspect {}),
            MixedAction::Pay => {
                Action::Pay(Pay { to: self.choose_character(actor, layout, generator)?, amount })
            }
            MixedAction::Give => {
                let to = self.choose_character(actor, layout, generator)?;
                Action::Give(Give { to, item: actor.items.pop()? })
            }
            MixedAction::Steal => {
                let from = self.choose_character(actor, layout, generator)?;
                Action::Steal(Steal { from, max_amount: amount })
            }
            MixedAction::Buy => Action::Buy(Buy {
                shop: self.shops.choose_target(neighbors, generator)?,
                item: None,
            }),
            MixedAction::Sell => {
                let shop = self.shops.choose_target(neighbors, generator)?;
                Action::Sell(Sell { shop, item: Some(actor.items.pop()?) })
            }
            MixedAction::Deposit => {
                let target = self.containers.choose_target(neighbors, generator)?;
                Action::Deposit(Deposit { target, gold: amount, items: Vec::new() })
            }
            MixedAction::Withdraw => {
                let target = self.containers.choose_target(neighbors, generator)?;
                Action::Withdraw(Withdraw { target, gold: amount, items: Vec::new() })
            }
            MixedAction::Loot => Action::Loot(Loot {}),
            MixedAction::Consume => {
                Action::Consume(Consume { gold: Some(amount), item: actor.items.pop() })
            }
            MixedAction::Trade => return None,
        })
    }
}

pub fn create_offer(
    actor: &mut Character,
    partner: &mut Character,
    generator: &mut impl Rng,
) -> Action {
    let (give, take) = (actor.reserve_goods(generator), partner.reserve_goods(generator));
    Action::TradeOffer(TradeOffer { to: partner.id, give, take })
}

/// Returns whether the latency figures and the history cover `action`.
pub fn is_economic(action: &Action) -> bool {
    !matches!(action, Action::Move(_) | Action::Inspect(_) | Action::Say(_) | Action::SetQuote(_))
}

/// Returns the acceptance of the offer that an `update` frame announces, if it announces one.
pub fn parse_offer(frame: &[u8]) -> Option<TradeAccept> {
    // Nearly all frames are views, which end with their array of objects and are costly to parse.
    if frame.ends_with(b"]}") {
        return None;
    }
    let frame: serde_json::Value = serde_json::from_slice(frame).ok()?;
    serde::Deserialize::deserialize(&frame["event"]["value"]).ok()
}

/// Returns the other object whose assets `action` can change.
pub fn get_counterparty(action: &Action) -> Option<ObjectId> {
    match action {
        Action::Pay(Pay { to, .. }) | Action::Give(Give { to, .. }) => Some(*to),
        Action::Steal(steal) => Some(steal.from),
        Action::TradeAccept(accept) => Some(accept.from),
        Action::Buy(Buy { shop, .. }) | Action::Sell(Sell { shop, .. }) => Some(*shop),
        Action::Deposit(Deposit { target, .. }) | Action::Withdraw(Withdraw { target, .. }) => {
            Some(*target)
        }
        _ => None,
    }
}

/// Returns what the actor gained by a successful `action`. Escrow is still the actor's own.
/// Where the action fixes what moves, `value` is not trusted.
pub fn read_gain(action: &Action, value: &Json) -> serde_json::Result<Gain> {
    let create_gold = |gold| Goods { gold, items: Vec::new() };
    let create_item = |item| Goods { gold: 0, items: vec![item] };
    let nothing = Goods::default();
    let (received, paid) = match action {
        Action::Pay(pay) => (nothing, create_gold(pay.amount)),
        Action::Give(give) => (nothing, create_item(give.item)),
        Action::Steal(_) => (create_gold(value.parse::<Payment>()?.amount), nothing),
        Action::TradeAccept(_) => value.parse().map(|it: Exchange| (it.received, it.paid))?,
        Action::Buy(_) => {
            value.parse().map(|it: Sale| (create_item(it.item), create_gold(it.price)))?
        }
        Action::Sell(_) => {
            value.parse().map(|it: Sale| (create_gold(it.price), create_item(it.item)))?
        }
        Action::Deposit(it) => (nothing, Goods { gold: it.gold, items: it.items.clone() }),
        Action::Withdraw(it) => (Goods { gold: it.gold, items: it.items.clone() }, nothing),
        Action::Loot(_) => (value.parse()?, nothing),
        Action::Consume(_) => (nothing, value.parse()?),
        _ => return Ok(Gain::default()),
    };
    let gold = received.gold as i64 - paid.gold as i64;
    Ok(Gain { gold, added_items: received.items, removed_items: paid.items })
}
