//! Currencies and items. Game code only names them; the engine holds them in pockets and messages.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use worldcut_protocol::codec;
use worldcut_protocol::columns::{Column, Word};
use worldcut_protocol::ids::{Currency, ItemId, MAX_SHARD_COUNT};
use worldcut_protocol::rows::{
    AttachedAssets, Holding, ItemRow, PocketNumber, RowKey, Typed, pack_balance_key, tag,
    unpack_balance_key,
};
use worldcut_protocol::transfers::Movement;

use super::{Context, Error, Result, Stored, TypedExt};
use crate::world::Value;

pub(crate) const MAIN_POCKET: PocketNumber = 0;
/// Its rows exist only in a handler's staging buffer.
pub(crate) const ATTACHED_POCKET: PocketNumber = (1 << 48) - 1;

/// The highest key of a [`Pocket::Escrow`].
pub const MAX_ESCROW_KEY: u64 = ATTACHED_POCKET - 2;

/// The most of one currency that a shard may have minted and not destroyed. The world's supply
/// therefore fits in a balance, so paying in a credit can never overflow.
const MAX_SUPPLY_PER_SHARD: i128 = i64::MAX as i128 / MAX_SHARD_COUNT as i128;

/// Selects assets in a pocket. It owns nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asset {
    /// An amount of one currency.
    Amount(Currency, u64),
    /// One unique item.
    Item(ItemId),
    /// Everything in the pocket.
    All,
}

/// Where an object keeps assets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pocket {
    /// What the object owns and can spend.
    Main,
    /// Assets set aside under a key of the game's choice, up to [`MAX_ESCROW_KEY`].
    Escrow(u64),
    /// What came with the request. What is left in it when the handler ends goes to the sender.
    Attached,
}

impl Pocket {
    pub(crate) fn to_number(self) -> Result<PocketNumber> {
        match self {
            Self::Main => Ok(MAIN_POCKET),
            Self::Attached => Ok(ATTACHED_POCKET),
            Self::Escrow(key @ ..=MAX_ESCROW_KEY) => Ok(key + 1),
            Self::Escrow(key) => {
                let message = format!("escrow key {key} is above {MAX_ESCROW_KEY}");
                Err(Error::new(Error::LIMIT_EXCEEDED, message))
            }
        }
    }
}

/// Assets that have left a pocket. The engine puts them into another pocket, a message or the
/// ledger before it returns to game code.
#[derive(Default)]
#[must_use]
pub(crate) struct Withdrawal {
    amounts: SmallVec<[(Currency, u64); 1]>,
    /// Each item with its encoded [`ItemRow`].
    items: Vec<(ItemId, Value)>,
}

impl Withdrawal {
    pub(crate) fn to_attached_assets(&self) -> AttachedAssets<'_> {
        let items = self.items.iter().map(|(item, row)| (*item, decode_item_row(row).data));
        // Most assets are one amount, for which the general `clone` and `collect` are slow.
        let items = if self.items.is_empty() { Vec::new() } else { items.collect() };
        AttachedAssets { amounts: SmallVec::from_slice(&self.amounts), items }
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.items.iter().map(|(_, row)| size_of::<ItemId>() + row.len()).sum()
    }
}

fn decode_item_row(row: &[u8]) -> ItemRow<'_> {
    codec::decode(row).expect("only the engine writes item rows")
}

#[inline]
fn decode_balance_row(row: &[u8]) -> u64 {
    codec::decode(row).expect("only the engine writes balance rows")
}

fn get_balance_key(pocket: PocketNumber, currency: Currency) -> RowKey {
    RowKey::new(tag::BALANCE, pack_balance_key(pocket, currency))
}

impl Context<'_> {
    /// Returns how much of `currency` this object has in `pocket`.
    pub fn get_balance(&self, pocket: Pocket, currency: Currency) -> u64 {
        pocket.to_number().map_or(0, |pocket| self.read_balance(pocket, currency))
    }

    /// Returns an escrow pocket that this object has not created before. The keys count down from
    /// [`MAX_ESCROW_KEY`], so they stay clear of small keys that the game chooses itself.
    pub fn create_escrow(&mut self) -> Pocket {
        let key = RowKey::ESCROW_COUNT;
        let count: u64 = self.decode_row(key).expect("only the engine writes it").unwrap_or(0);
        self.write_row(key, &(count + 1));
        Pocket::Escrow(MAX_ESCROW_KEY - count)
    }

    /// Lists the items in `pocket`, in id order.
    pub fn list_items(&self, pocket: Pocket) -> impl Iterator<Item = ItemId> {
        let find_next = move |item: &ItemId| self.get_next_item(pocket, Some(*item));
        std::iter::successors(self.get_next_item(pocket, None), find_next)
    }

    /// Returns the item in `pocket` with the lowest id above `after`.
    pub fn get_next_item(&self, pocket: Pocket, after: Option<ItemId>) -> Option<ItemId> {
        self.find_next_item(pocket.to_number().ok()?, after.map(|item| item.0)).map(ItemId)
    }

    /// Returns the data of an item in any of this object's pockets.
    pub fn get_item_data<D: Stored>(&self, item: ItemId) -> Result<D> {
        self.game.check_tag_owner::<D>(D::TAG);
        decode_item_row(self.read_item_row(item)?).data.decode()
    }

    /// Replaces the data of an item in any of this object's pockets. It travels with the item.
    pub fn set_item_data<D: Stored>(&mut self, item: ItemId, data: D) -> Result<()> {
        self.game.assert_registered::<D>(D::TAG, "add_type");
        let pocket = decode_item_row(self.read_item_row(item)?).pocket;
        self.write_item(item, pocket, self.game.encode_value(&data, &mut Vec::new()));
        Ok(())
    }

    /// Moves all of `assets`, or fails and moves nothing.
    pub fn move_assets(&mut self, from: Pocket, to: Pocket, assets: &[Asset]) -> Result<()> {
        let to = to.to_number()?;
        let withdrawal = self.withdraw_assets(from.to_number()?, assets)?;
        self.deposit_attached_assets(to, &withdrawal.to_attached_assets());
        Ok(())
    }

    /// Creates currency in the main pocket. The ledger keeps a total for each `reason`;
    /// [`super::REPAIR_REASON`] is reserved.
    pub fn mint_currency(&mut self, currency: Currency, amount: u64, reason: u16) -> Result<()> {
        let staged = self.executor.staging.get_minted_amount(currency);
        let supply = self.shard.get_supply(currency) + staged;
        // A shard that has destroyed more than it minted gains no larger allowance for one mint.
        if supply.max(0) + i128::from(amount) > MAX_SUPPLY_PER_SHARD {
            let message = format!("minting {amount} would pass a supply of {MAX_SUPPLY_PER_SHARD}");
            return Err(Error::new(Error::LIMIT_EXCEEDED, message));
        }
        self.add_to_balance(MAIN_POCKET, currency, amount);
        self.executor.staging.stage_currency_mint(currency, amount, reason);
        self.record_movement(Movement::Mint { reason }, &[(currency, amount)], []);
        Ok(())
    }

    /// Creates an item in the main pocket.
    pub fn mint_item<D: Stored>(&mut self, data: D, reason: u16) -> Result<ItemId> {
        self.game.assert_registered::<D>(D::TAG, "add_type");
        let item = ItemId(self.generate_id()?.0);
        self.write_item(item, MAIN_POCKET, self.game.encode_value(&data, &mut Vec::new()));
        self.executor.staging.mints.push((Holding::Item(item), reason));
        self.record_movement(Movement::Mint { reason }, &[], [item]);
        Ok(item)
    }

    /// Destroys all of `assets`, or fails and destroys nothing.
    pub fn destroy_assets(&mut self, from: Pocket, assets: &[Asset], reason: u16) -> Result<()> {
        let Withdrawal { amounts, items } = self.withdraw_assets(from.to_number()?, assets)?;
        self.record_movement(Movement::Destroy { reason }, &amounts, items.iter().map(|it| it.0));
        let amounts = amounts.iter().map(|(currency, amount)| Holding::Amount(*currency, *amount));
        let holdings = amounts.chain(items.iter().map(|(item, _)| Holding::Item(*item)));
        self.executor.staging.destructions.extend(holdings.map(|holding| (holding, reason)));
        Ok(())
    }

    /// Takes `assets` out of `pocket`. A handler may ignore the error, so failing takes nothing.
    pub(crate) fn withdraw_assets(
        &mut self,
        pocket: PocketNumber,
        assets: &[Asset],
    ) -> Result<Withdrawal> {
        let mut withdrawal = Withdrawal::default();
        for asset in assets {
            if let Err(error) = self.withdraw_asset(pocket, *asset, &mut withdrawal) {
                self.deposit_attached_assets(pocket, &withdrawal.to_attached_assets());
                return Err(error);
            }
        }
        Ok(withdrawal)
    }

    fn withdraw_asset(
        &mut self,
        pocket: PocketNumber,
        asset: Asset,
        withdrawal: &mut Withdrawal,
    ) -> Result<()> {
        match asset {
            Asset::Amount(_, 0) => {}
            Asset::Amount(currency, amount) => {
                self.withdraw_amount(pocket, currency, amount)?;
                withdrawal.amounts.push((currency, amount));
            }
            Asset::Item(item) => {
                let row = self.read_item_row(item)?;
                if decode_item_row(row).pocket != pocket {
                    return Err(self.describe_missing_item(item));
                }
                withdrawal.items.push((item, row.into()));
                self.remove_row(RowKey::new(tag::ITEM, item.0));
            }
            Asset::All => {
                for asset in self.list_assets(pocket) {
                    self.withdraw_asset(pocket, asset, withdrawal)?;
                }
            }
        }
        Ok(())
    }

    #[inline]
    pub(super) fn withdraw_amount(
        &mut self,
        pocket: PocketNumber,
        currency: Currency,
        amount: u64,
    ) -> Result<()> {
        let balance = self.read_balance(pocket, currency);
        let rest = balance.checked_sub(amount).ok_or_else(|| {
            let message = format!("object {} has {balance}, not {amount}", self.id);
            Error::new(Error::INSUFFICIENT_FUNDS, message)
        })?;
        self.write_balance(pocket, currency, rest);
        Ok(())
    }

    pub(crate) fn deposit_attached_assets(
        &mut self,
        pocket: PocketNumber,
        attached: &AttachedAssets,
    ) {
        self.executor.staging.has_used_attached |=
            pocket == ATTACHED_POCKET && !attached.is_empty();
        for (currency, amount) in &attached.amounts {
            self.add_to_balance(pocket, *currency, *amount);
        }
        for (item, data) in &attached.items {
            self.write_item(*item, pocket, *data);
        }
    }

    /// Returns whether a pocket other than the attached one holds anything.
    pub(crate) fn holds_assets(&self) -> bool {
        // The attached pocket has the highest number, so its balances come last.
        let first_balance = self.read_next_row(tag::BALANCE, None);
        self.read_word(Column::Gold) != Word::ABSENT
            || first_balance.is_some_and(|(key, _)| unpack_balance_key(key).0 < ATTACHED_POCKET)
            || self.executor.staging.rows.has_item_below(self.object, ATTACHED_POCKET)
    }

    fn list_assets(&self, pocket: PocketNumber) -> SmallVec<[Asset; 2]> {
        let first_key = get_balance_key(pocket, Currency(0));
        let to_amount = |(key, row): (u64, &[u8])| {
            let (row_pocket, currency) = unpack_balance_key(key);
            (row_pocket == pocket).then(|| Asset::Amount(currency, decode_balance_row(row)))
        };
        let to_item = |item| Asset::Item(ItemId(item));
        if pocket == ATTACHED_POCKET {
            // Every request empties this pocket, and the object's own rows have none of it.
            let staged = &self.executor.staging.rows;
            let rows = staged.list_written_rows(first_key);
            let balances =
                rows.map_while(|(key, row)| (key.tag == tag::BALANCE).then_some((key.key, row)));
            let items = staged.list_written_items(pocket);
            return balances.map_while(to_amount).chain(items.map(to_item)).collect();
        }
        let balances = self.list_rows_after(tag::BALANCE, first_key.key.checked_sub(1));
        let find_next = |item: &u64| self.find_next_item(pocket, Some(*item));
        let items = std::iter::successors(self.find_next_item(pocket, None), find_next);
        // The balance in the gold column has the lowest key, and is not among the listed rows.
        let gold = Some(Asset::Amount(Currency::GOLD, self.read_word(Column::Gold).0));
        let gold = gold.filter(|_| pocket == MAIN_POCKET).into_iter();
        gold.chain(balances.map_while(to_amount)).chain(items.map(to_item)).collect()
    }

    fn find_next_item(&self, pocket: PocketNumber, after: Option<u64>) -> Option<u64> {
        self.executor.staging.rows.find_next_item(self.object, pocket, after)
    }

    #[inline]
    fn read_balance(&self, pocket: PocketNumber, currency: Currency) -> u64 {
        match get_balance_key(pocket, currency) {
            RowKey::GOLD => self.read_word(Column::Gold).0,
            key => self.read_row(key).map_or(0, decode_balance_row),
        }
    }

    #[inline]
    fn write_balance(&mut self, pocket: PocketNumber, currency: Currency, amount: u64) {
        match get_balance_key(pocket, currency) {
            RowKey::GOLD => self.write_word(Column::Gold, Word(amount)),
            key if amount == 0 => self.remove_row(key),
            key => self.write_row(key, &amount),
        }
    }

    fn add_to_balance(&mut self, pocket: PocketNumber, currency: Currency, amount: u64) {
        self.write_balance(pocket, currency, self.read_balance(pocket, currency) + amount);
    }

    fn read_item_row(&self, item: ItemId) -> Result<&[u8]> {
        self.read_row(RowKey::new(tag::ITEM, item.0))
            .ok_or_else(|| self.describe_missing_item(item))
    }

    fn write_item(&mut self, item: ItemId, pocket: PocketNumber, data: Typed) {
        self.write_row(RowKey::new(tag::ITEM, item.0), &ItemRow { pocket, data });
    }

    fn describe_missing_item(&self, item: ItemId) -> Error {
        let message = format!("object {} does not have item {item} available", self.id);
        Error::new(Error::ITEM_NOT_OWNED, message)
    }
}
