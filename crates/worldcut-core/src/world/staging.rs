//! The effects of a running handler. One buffer is reused, so a message allocates nothing here.

use worldcut_protocol::archive::IdCounters;
use worldcut_protocol::codec;
use worldcut_protocol::columns::Column;
use worldcut_protocol::envelope::push_credit;
use worldcut_protocol::ids::{Currency, NodeId, ObjectId, ShardId};
use worldcut_protocol::protocol::session::SessionEvent;
use worldcut_protocol::rows::{Envelope, Holding, RowKey};
use worldcut_protocol::transfers::{Cause, Trace};

use super::Value;
use super::sorted_list::SortedList;
use super::staged_rows::StagedRows;
use super::transfers::StagedTransfers;
use crate::api::{CounterId, Error, Progress};

#[derive(Default)]
pub(crate) struct Staging {
    /// The handler starts a chain of messages, so it is the first to be refused under pressure.
    pub is_new_work: bool,
    /// The running game code has declared that it uses no cold rows.
    pub is_hot_only: bool,
    /// Some game code has, so the object may be nonresident.
    pub has_run_hot_handler: bool,
    pub progress: Progress,
    pub rows: StagedRows,
    pub transfers: StagedTransfers,
    /// Encoded envelopes, and the destination and end offset of each.
    pub message_bytes: Vec<u8>,
    pub message_ends: Vec<(ShardId, usize)>,
    /// Events and their gateways.
    pub events: Vec<(NodeId, SessionEvent)>,
    /// Each message's publisher, the index of its topic in the game's sources, and its JSON.
    pub topic_messages: Vec<(ObjectId, usize, bytes::Bytes)>,
    /// Ledger entries and their reasons.
    pub mints: Vec<(Holding, u16)>,
    pub destructions: Vec<(Holding, u16)>,
    /// The sum of the handler's `mint_currency` calls for each currency.
    minted_amounts: SortedList<(Currency, i128)>,
    /// The rows of new objects. Each object's [`RowKey::META`] precedes its other rows.
    pub new_objects: Vec<(ObjectId, RowKey, Value)>,
    /// The new objects that migrate right after the commit, and their targets.
    pub new_object_targets: Vec<(ObjectId, ShardId)>,
    /// The kind and the zone of the running initializer's object, which is in no table yet.
    pub initialized_object: Option<(&'static str, ShardId)>,
    /// Events, jobs and records of repairs to add to the zone's object.
    pub outbox_rows: Vec<(RowKey, Value)>,
    /// The size of the events in `outbox_rows`.
    pub event_bytes: usize,
    /// The number and the size of the jobs in `outbox_rows`.
    pub job_count: usize,
    pub job_bytes: usize,
    pub counters: IdCounters,
    /// They are no change of the world.
    pub counter_increments: Vec<(CounterId, u64)>,
    /// Assets have been put in the attached pocket, so some may have to be returned.
    pub has_used_attached: bool,
    pub step_count: u32,
    /// The id of the handler's call, if it has made one.
    pub call_id: u64,
    /// [`Self::count_effects`] right after that call, if no effect has preceded it.
    pub effect_count_at_call: Option<u64>,
    /// The tag and version of the value in `reply_bytes`, or the error of `reply_error`.
    pub reply: Option<Result<(u32, u16), Box<Error>>>,
    pub reply_bytes: Vec<u8>,
    pub migration_target: Option<ShardId>,
    pub is_destroyed: bool,
    /// The object has entered or left a space, or both.
    pub has_new_membership: bool,
    /// The handler is the engine's and must not fail, so the object may exceed its size limit.
    pub is_exempt_from_limits: bool,
}

impl Staging {
    /// Discards everything, for a handler that starts from `counters`.
    #[inline]
    pub(crate) fn reset(&mut self, counters: IdCounters, is_new_work: bool) {
        self.is_new_work = is_new_work;
        (self.is_hot_only, self.has_run_hot_handler) = (false, false);
        self.progress = Progress::FirstStep;
        self.rows.clear();
        self.message_bytes.clear();
        self.message_ends.clear();
        if self.has_rare_effects() {
            self.events.clear();
            self.topic_messages.clear();
            self.mints.clear();
            self.destructions.clear();
            self.new_objects.clear();
            self.new_object_targets.clear();
            self.outbox_rows.clear();
        }
        self.minted_amounts.clear();
        self.counter_increments.clear();
        self.event_bytes = 0;
        (self.job_count, self.job_bytes) = (0, 0);
        self.counters = counters;
        self.has_used_attached = false;
        self.step_count = 0;
        self.effect_count_at_call = None;
        self.reply = None;
        self.migration_target = None;
        self.is_destroyed = false;
        self.has_new_membership = false;
        self.is_exempt_from_limits = false;
    }

    /// Returns an empty buffer for game code that runs inside this handler, and shares its limits.
    pub(super) fn start_nested(&mut self) -> Self {
        let Self { is_new_work, counters, event_bytes, job_count, job_bytes, .. } = *self;
        let minted_amounts = std::mem::take(&mut self.minted_amounts);
        Self {
            is_new_work,
            counters,
            event_bytes,
            job_count,
            job_bytes,
            minted_amounts,
            transfers: self.transfers.start_nested(),
            ..Self::default()
        }
    }

    /// Takes back what [`Self::start_nested`] has passed to `inner`, even if that has failed: its
    /// error can quote an id.
    pub(super) fn finish_nested(&mut self, inner: &mut Self) {
        self.counters = inner.counters;
        self.minted_amounts = std::mem::take(&mut inner.minted_amounts);
    }

    /// Returns whether a commit would change the world.
    #[inline]
    pub(crate) fn has_effects(&self) -> bool {
        let has_word = |column| self.rows.get_written_word(column).is_some();
        has_word(Column::Gold)
            || has_word(Column::Position)
            || self.rows.has_row_changes()
            || self.rows.get_patch().is_some()
            || !self.message_ends.is_empty()
            || self.has_rare_effects()
            || self.migration_target.is_some()
            || self.is_destroyed
    }

    /// Returns a number that increases with each effect that [`Self::has_effects`] detects.
    #[inline]
    pub(crate) fn count_effects(&self) -> u64 {
        let end_count = usize::from(self.migration_target.is_some() || self.is_destroyed);
        self.rows.change_count
            + (self.message_ends.len() + self.count_rare_effects() + end_count) as u64
    }

    /// Returns whether anything is staged for another object, the ledger or a client.
    #[inline]
    pub(crate) fn has_rare_effects(&self) -> bool {
        self.count_rare_effects() > 0
    }

    #[inline]
    fn count_rare_effects(&self) -> usize {
        let ledger_count = self.mints.len() + self.destructions.len();
        let client_count = self.events.len() + self.topic_messages.len();
        ledger_count + self.new_objects.len() + self.outbox_rows.len() + client_count
    }

    /// Returns whether a commit would move, mint, destroy or rewrite an asset.
    pub(crate) fn changes_assets(&self) -> bool {
        let mut holdings = self.mints.iter().chain(&self.destructions);
        self.rows.has_asset_changes() || holdings.any(|it| !matches!(it.0, Holding::Object(_)))
    }

    pub(crate) fn stage_message(&mut self, envelope: &Envelope) {
        codec::encode_into(envelope, &mut self.message_bytes);
        self.message_ends.push((envelope.shard, self.message_bytes.len()));
    }

    /// Like [`Self::stage_message`] for a credit of one amount, and faster.
    #[inline]
    pub(crate) fn stage_credit(
        &mut self,
        shard: ShardId,
        to: ObjectId,
        attached: (Currency, u64),
        trace: &Trace,
    ) {
        push_credit(&mut self.message_bytes, shard, to, attached);
        match trace {
            Trace::Excluded(Cause::Tick) => self.message_bytes.extend(Trace::EXCLUDED_IN_TICK),
            _ => codec::encode_into(trace, &mut self.message_bytes),
        }
        self.message_ends.push((shard, self.message_bytes.len()));
    }

    pub(crate) fn get_minted_amount(&self, currency: Currency) -> i128 {
        self.minted_amounts.get(currency).map_or(0, |(_, amount)| *amount)
    }

    pub(crate) fn stage_currency_mint(&mut self, currency: Currency, amount: u64, reason: u16) {
        let total = self.get_minted_amount(currency) + i128::from(amount);
        self.minted_amounts.insert((currency, total));
        self.mints.push((Holding::Amount(currency, amount), reason));
    }
}
