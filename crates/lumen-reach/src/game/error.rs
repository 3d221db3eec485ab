//! The game's own errors, and the checks of input that several actions share.

use worldcut::{Asset, Context, GameError, ItemId, ObjectId, UniqueId};

use super::GOLD;
use super::actions::Goods;

/// The most items that one action may list, on each side of a trade.
const MAX_ITEM_COUNT: usize = 256;

/// A rule of the game that an action breaks. The client sees the variant's name as the code.
#[derive(Debug, thiserror::Error, GameError)]
pub enum RuleError {
    #[error("object {0} is not a character")]
    NotACharacter(ObjectId),
    #[error("`{0}` must be at least 1")]
    InvalidAmount(&'static str),
    #[error("`{0}` is the actor itself")]
    SelfTarget(&'static str),
    #[error("item {0} is listed twice")]
    DuplicateItem(ItemId),
    #[error("{0} items are listed, but the limit is {MAX_ITEM_COUNT}")]
    TooManyItems(usize),
    #[error("the action names no gold and no items")]
    NoGoods,
    #[error("the actor has no item to sell")]
    NoItems,
    #[error("offer {0} is not open: it was accepted, canceled, expired, or never made")]
    OfferNotFound(UniqueId),
    #[error("offer {0} was made to another character")]
    WrongRecipient(UniqueId),
    #[error("the actor has {0} open offers, which is the limit")]
    TooManyOffers(u32),
    #[error("`x` and `y` must be finite 32-bit floats")]
    InvalidPosition,
    #[error("object {0} is not within {1} units")]
    OutOfReach(ObjectId, f32),
    #[error("{0:#}")]
    InvalidParameter(anyhow::Error),
}

/// Fails if `amount`, the value of `field`, is 0.
pub fn check_amount(field: &'static str, amount: u64) -> Result<(), RuleError> {
    if amount == 0 { Err(RuleError::InvalidAmount(field)) } else { Ok(()) }
}

/// Fails if `target`, the value of `field`, is the actor.
pub fn check_target(
    context: &Context,
    field: &'static str,
    target: ObjectId,
) -> Result<(), RuleError> {
    if target == context.get_id() { Err(RuleError::SelfTarget(field)) } else { Ok(()) }
}

impl Goods {
    pub fn is_empty(&self) -> bool {
        self.gold == 0 && self.items.is_empty()
    }

    /// Fails if there are too many items, or one is listed twice.
    pub(super) fn check_items(&self) -> Result<(), RuleError> {
        if self.items.len() > MAX_ITEM_COUNT {
            return Err(RuleError::TooManyItems(self.items.len()));
        }
        let mut items = self.items.iter().enumerate();
        match items.find(|(index, item)| self.items[..*index].contains(item)) {
            Some((_, item)) => Err(RuleError::DuplicateItem(*item)),
            None => Ok(()),
        }
    }

    /// Like [`Goods::check_items`], but also fails if there is nothing.
    pub(super) fn check_nonempty(&self) -> Result<(), RuleError> {
        if self.is_empty() { Err(RuleError::NoGoods) } else { self.check_items() }
    }

    pub(super) fn to_assets(&self) -> Vec<Asset> {
        let items = self.items.iter().copied().map(Asset::Item);
        items.chain([Asset::Amount(GOLD, self.gold)]).collect()
    }
}
