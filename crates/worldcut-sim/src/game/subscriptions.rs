//! The test game's inputs, topics and subscriptions.

use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};
use worldcut_core::api::{
    Asset, Context, Credit, Currency, Game, ObjectId, Outcome, Pocket, Result, ShardId,
};
use worldcut_derive::{Component, Message};

use super::{PLAYER_KIND, Receipt};

/// The object that publishes a [`Beat`] in every tick.
pub(crate) const BEAT_OBJECT: ObjectId = ObjectId(0);

/// A server numbers these from 0, so those of one stream are consecutive.
#[derive(Serialize, Deserialize)]
pub(crate) struct Beat(pub u64);

/// An input that repeats its own number, may migrate its player, and starts a [`PayToken`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Steer {
    pub number: u64,
    pub shard: Option<ShardId>,
    pub payment: PayToken,
}

/// The last [`Steer`] of a player.
#[derive(Default, Serialize, Deserialize, Component)]
#[worldcut(crate = worldcut_core::api, tag = 40)]
pub(crate) struct LastInput {
    pub number: u64,
    /// Some input has run twice, or after a later one.
    pub has_regressed: bool,
}

/// A timer that mints one unit of `currency`, and credits it to `payee`.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(crate = worldcut_core::api, tag = 41)]
pub(crate) struct PayToken {
    payee: ObjectId,
    currency: u16,
}

/// What a player's credit handler has counted, by currency.
#[derive(Default, Serialize, Deserialize, Component)]
#[worldcut(crate = worldcut_core::api, tag = 42, key = u32)]
struct CreditSum(u64);

pub(super) fn register_subscriptions(game: &mut Game) {
    game.add_component::<LastInput>();
    game.add_input("steer", run_input);
    game.add_handler(PLAYER_KIND, pay_token);
    game.add_credit_handler(PLAYER_KIND, add_up_credits);
    game.add_subscription::<CreditSum>("credit_sums", |_| true);
    // This rule depends on the subscriber, and that of the topic does not.
    game.add_subscription::<Receipt>("receipts", |it| it.get_subscriber() != it.get_id());
    game.add_topic::<Beat>("beats", |_| true);
    let next_beat = AtomicU64::new(0);
    game.add_system(move |zone| {
        if zone.get_zone_object() == BEAT_OBJECT {
            let beat = Beat(next_beat.fetch_add(1, Ordering::Relaxed));
            zone.run_handler(BEAT_OBJECT, |cx| cx.publish_to_topic(beat)).expect("it is small");
        }
    });
}

fn run_input(cx: &mut Context, Steer { number, shard, payment }: Steer) -> Result<()> {
    let last: LastInput = cx.find(())?.unwrap_or_default();
    cx.set((), LastInput { number, has_regressed: last.has_regressed || number <= last.number });
    cx.start_timer(0, payment);
    // An overloaded server refuses the migration, and the input must still count.
    _ = shard.map(|shard| cx.migrate_to(shard));
    Ok(())
}

fn pay_token(cx: &mut Context, PayToken { payee, currency }: PayToken) -> Outcome<PayToken> {
    cx.mint_currency(Currency(currency), 1, 1)?;
    cx.credit_assets(payee, Pocket::Main, &[Asset::Amount(Currency(currency), 1)])?;
    cx.reply(())
}

fn add_up_credits(cx: &mut Context, Credit { amounts, .. }: Credit) -> Result<()> {
    for (Currency(currency), amount) in amounts {
        let CreditSum(sum) = cx.find(currency.into())?.unwrap_or_default();
        cx.set(currency.into(), CreditSum(sum + amount));
    }
    Ok(())
}
