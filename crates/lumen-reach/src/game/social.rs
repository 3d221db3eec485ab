//! What all players share: the world's chat and a board of quotes. Both are on the object of zone 0.

use serde::{Deserialize, Serialize};
use worldcut::{Component, Context, Error, Game, Message, ObjectId, Outcome, Target, ZONE_KIND};

use super::add_character_action;

/// The object to which clients subscribe for `chat` and `quotes`.
pub const PLAZA: ObjectId = ObjectId(0);
pub const MAX_QUOTE_PRICE: u32 = 1_000;
const MAX_TEXT_BYTES: usize = 500;

/// Publishes a [`ChatLine`]. The value is `null`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Message)]
#[worldcut(tag = 120)]
pub struct Say {
    pub text: String,
}

/// A message of the topic `chat`.
#[derive(Serialize, Deserialize)]
pub struct ChatLine {
    pub from: ObjectId,
    pub text: String,
}

/// Replaces the [`Quote`] at `price`, or removes it if `quantity` is 0. The value is `null`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Message)]
#[worldcut(tag = 121)]
pub struct SetQuote {
    pub price: u32,
    pub quantity: u64,
}

/// A row of the subscription `quotes`, by price. It is only an advertisement, and holds no assets.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 122, key = u32)]
pub struct Quote {
    pub from: ObjectId,
    pub quantity: u64,
}

pub fn register(game: &mut Game) {
    let is_plaza = |target: &Target| target.get_id() == PLAZA;
    game.add_topic::<ChatLine>("chat", is_plaza);
    add_character_action(game, "say", |context, say: Say| {
        check_limit("the size of `text`", say.text.len(), MAX_TEXT_BYTES)?;
        context.call(PLAZA, say, &[])
    });
    game.add_handler(ZONE_KIND, |context, Say { text }| {
        context.publish_to_topic(ChatLine { from: context.get_sending_object()?, text })?;
        context.reply(())
    });

    game.add_subscription::<Quote>("quotes", is_plaza);
    add_character_action(game, "set_quote", |context, quote: SetQuote| {
        check_limit("`price`", quote.price as usize, MAX_QUOTE_PRICE as usize)?;
        context.call(PLAZA, quote, &[])
    });
    game.add_handler(ZONE_KIND, set_quote);
}

fn set_quote(context: &mut Context, SetQuote { price, quantity }: SetQuote) -> Outcome<SetQuote> {
    if quantity > 0 {
        context.set(price, Quote { from: context.get_sending_object()?, quantity });
    } else {
        context.remove::<Quote>(price)?;
    }
    context.reply(())
}

fn check_limit(subject: &str, value: usize, limit: usize) -> worldcut::Result<()> {
    if value > limit {
        return Err(Error::new(
            Error::LIMIT_EXCEEDED,
            format!("{subject} is {value}, above {limit}"),
        ));
    }
    Ok(())
}
