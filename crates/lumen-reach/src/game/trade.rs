//! Trades between two characters.
//!
//! The character that makes an offer keeps its side in escrow. Acceptance, cancellation and expiry
//! all run on that character and all start by closing the offer, so exactly one of them succeeds.
//! The accepting side travels with its request, and the escrow with the reply, which cannot be
//! refused. So no failure leaves one character with both sides.

use serde::{Deserialize, Serialize};
use worldcut::Pocket::{Attached, Main};
use worldcut::{
    Asset, Component, Context, Game, Message, ObjectId, Outcome, Pocket, Result, Sender, Stored,
    TimerId, UniqueId,
};

use super::actions::{
    Exchange, Goods, OFFER_LIFETIME_S, OfferReceipt, OfferReceived, TradeAccept, TradeCancel,
    TradeOffer,
};
use super::error::{RuleError, check_target};
use super::presence::has_entered;
use super::{CHARACTER, TICKS_PER_SECOND, add_character_action};

const MAX_OPEN_OFFER_COUNT: u32 = 1024;

/// An open offer, on the character that made it.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 60, key = UniqueId)]
struct Offer {
    terms: TradeOffer,
    escrow: Pocket,
    expiry: TimerId,
}

#[derive(Default, Serialize, Deserialize, Component)]
#[worldcut(tag = 61)]
struct OpenOfferCount(u32);

/// Succeeds if its target is a character.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 62)]
struct CheckTrader;

/// Asks what an offer takes from the character that accepts it.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 63, reply = Goods)]
struct GetPrice(UniqueId);

/// Carries what an offer takes to the deciding step.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 64, reply = Exchange)]
struct Settle(UniqueId);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 65, reply = Goods)]
struct Expire(UniqueId);

/// Lists the open offers that `from` has made to the actor.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 66, reply = OfferList)]
struct TradeList {
    from: ObjectId,
}

/// Asks for its target's open offers to its sender.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 67, reply = OfferList)]
struct ListOffers;

#[derive(Serialize, Deserialize, Stored)]
#[worldcut(tag = 68)]
struct OfferList {
    offers: Vec<OfferReceived>,
}

/// Sends [`OfferReceived`] again for one of the actor's open offers, since an event can be lost.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 69)]
struct TradeRemind {
    offer: UniqueId,
}

/// How an offer has ended. Only a character that [`has_entered`] keeps these rows.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 83, key = UniqueId)]
struct OfferEnd {
    is_accepted: bool,
}

/// Asks what has become of one of the actor's offers.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 84, reply = OfferStatus)]
struct TradeStatus {
    offer: UniqueId,
}

#[derive(Serialize, Deserialize, Stored)]
#[worldcut(tag = 85)]
struct OfferStatus {
    is_open: bool,
    is_accepted: bool,
}

pub fn register(game: &mut Game) {
    game.add_component::<Offer>();
    game.add_component::<OpenOfferCount>();
    game.add_component::<OfferEnd>();

    add_character_action(game, "trade_offer", start_offer);
    game.add_handler(CHARACTER, |context, CheckTrader| context.reply(()));
    game.add_continuation(open_offer);

    add_character_action(game, "trade_accept", start_acceptance);
    game.add_handler(CHARACTER, get_price);
    game.add_continuation(pay_price);
    game.add_handler(CHARACTER, settle_offer);

    add_character_action(game, "trade_cancel", |context, TradeCancel { offer }| {
        refund_offer(context, offer)
    });
    game.add_handler(CHARACTER, |context, Expire(offer)| refund_offer(context, offer));

    add_character_action(game, "trade_list", |context, TradeList { from }| {
        check_target(context, "from", from)?;
        context.call(from, ListOffers, &[])
    });
    game.add_handler(CHARACTER, list_offers);

    add_character_action(game, "trade_remind", |context, TradeRemind { offer }| {
        notify_recipient(context, offer, read_offer(context, offer)?.terms)?;
        context.reply(())
    });
    add_character_action(game, "trade_status", report_status);
}

fn report_status(
    context: &mut Context,
    TradeStatus { offer }: TradeStatus,
) -> Outcome<TradeStatus> {
    if let Some(OfferEnd { is_accepted }) = context.find(offer)? {
        return context.reply(OfferStatus { is_open: false, is_accepted });
    }
    read_offer(context, offer)?;
    context.reply(OfferStatus { is_open: true, is_accepted: false })
}

/// Returns what the character's open offers hold.
pub fn sum_escrow(context: &Context) -> Result<Goods> {
    let (mut sum, mut after) = (Goods::default(), None);
    while let Some((id, Offer { terms, .. })) = context.get_next(after)? {
        sum.gold += terms.give.gold;
        sum.items.extend(terms.give.items);
        after = Some(id);
    }
    Ok(sum)
}

fn list_offers(context: &mut Context, ListOffers: ListOffers) -> Outcome<ListOffers> {
    let (mut offers, mut after) = (Vec::new(), None);
    while let Some((offer, Offer { terms, .. })) = context.get_next(after)? {
        let TradeOffer { to, give, take } = terms;
        if context.get_sender() == Sender::Object(to) {
            offers.push(OfferReceived { from: context.get_id(), offer, give, take });
        }
        after = Some(offer);
    }
    context.reply(OfferList { offers })
}

fn start_offer(context: &mut Context, terms: TradeOffer) -> Outcome<TradeOffer> {
    check_target(context, "to", terms.to)?;
    terms.give.check_items()?;
    terms.take.check_items()?;
    if terms.give.is_empty() && terms.take.is_empty() {
        return Err(RuleError::NoGoods.into());
    }
    if let Some(item) = terms.give.items.iter().find(|item| terms.take.items.contains(item)) {
        return Err(RuleError::DuplicateItem(*item).into());
    }
    context.call_then(terms.to, CheckTrader, &[], terms)
}

fn open_offer(context: &mut Context, terms: TradeOffer, check: Result<()>) -> Outcome<TradeOffer> {
    check?;
    let OpenOfferCount(count) = context.find(())?.unwrap_or_default();
    if count >= MAX_OPEN_OFFER_COUNT {
        return Err(RuleError::TooManyOffers(count).into());
    }
    context.set((), OpenOfferCount(count + 1));
    let escrow = context.create_escrow();
    context.move_assets(Main, escrow, &terms.give.to_assets())?;
    let offer = context.generate_id()?;
    let expiry = context.start_timer(OFFER_LIFETIME_S * TICKS_PER_SECOND, Expire(offer));
    notify_recipient(context, offer, terms.clone())?;
    context.set(offer, Offer { terms, escrow, expiry });
    context.reply(OfferReceipt { offer })
}

fn notify_recipient(context: &mut Context, offer: UniqueId, terms: TradeOffer) -> Result<()> {
    let TradeOffer { to, give, take } = terms;
    context.notify_player(to, OfferReceived { from: context.get_id(), offer, give, take })
}

fn start_acceptance(context: &mut Context, accept: TradeAccept) -> Outcome<TradeAccept> {
    check_target(context, "from", accept.from)?;
    context.call_then(accept.from, GetPrice(accept.offer), &[], accept)
}

fn get_price(context: &mut Context, GetPrice(id): GetPrice) -> Outcome<GetPrice> {
    let offer = read_offer(context, id)?;
    check_recipient(context, id, offer.terms.to)?;
    context.reply(offer.terms.take)
}

fn pay_price(context: &mut Context, accept: TradeAccept, price: Result<Goods>) -> Outcome<Settle> {
    context.call(accept.from, Settle(accept.offer), &price?.to_assets())
}

/// The deciding step of a trade.
fn settle_offer(context: &mut Context, Settle(id): Settle) -> Outcome<Settle> {
    let Offer { terms, escrow, .. } = close_offer(context, id, OfferEnd { is_accepted: true })?;
    check_recipient(context, id, terms.to)?;
    context.move_assets(Attached, Main, &terms.take.to_assets())?;
    context.move_assets(escrow, Attached, &[Asset::All])?;
    context.reply(Exchange { paid: terms.take, received: terms.give })
}

fn refund_offer(context: &mut Context, id: UniqueId) -> Outcome<TradeCancel> {
    let Offer { terms, escrow, .. } = close_offer(context, id, OfferEnd { is_accepted: false })?;
    context.move_assets(escrow, Main, &[Asset::All])?;
    context.reply(terms.give)
}

fn read_offer(context: &Context, id: UniqueId) -> Result<Offer> {
    Ok(context.find(id)?.ok_or(RuleError::OfferNotFound(id))?)
}

fn close_offer(context: &mut Context, id: UniqueId, end: OfferEnd) -> Result<Offer> {
    let offer = read_offer(context, id)?;
    context.remove::<Offer>(id)?;
    if has_entered(context)? {
        context.set(id, end);
    }
    context.cancel_timer(offer.expiry);
    let OpenOfferCount(count) = context.get(())?;
    context.set((), OpenOfferCount(count - 1));
    Ok(offer)
}

fn check_recipient(context: &Context, id: UniqueId, recipient: ObjectId) -> Result<(), RuleError> {
    let is_recipient = context.get_sender() == Sender::Object(recipient);
    if is_recipient { Ok(()) } else { Err(RuleError::WrongRecipient(id)) }
}
