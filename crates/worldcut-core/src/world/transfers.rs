//! Writes the records of the [transfer log](worldcut_protocol::transfers).
//!
//! A handler encodes them into its staging buffer, and its commit appends them to the journal. Both
//! buffers are reused. Assets enter an object only through [`Context::receive_assets`], a plain credit
//! or a mint, and leave it only in a traced message or by a destruction.

use std::fmt::Write;

use worldcut_protocol::codec;
use worldcut_protocol::envelope::split_credit;
use worldcut_protocol::ids::{Currency, Epoch, Generation, ItemId, ObjectId};
use worldcut_protocol::rows::{AttachedAssets, Body, Envelope, KeyRow, PocketNumber, Typed};
use worldcut_protocol::transfers::{
    Carrier, Cause, Movement, Record, RecordId, SectionHeader, Trace, Transfer,
};

use super::table::Table;
use super::{Dispatcher, Executor};
use crate::api::{Context, Game};

/// The encoded records of one shard's epoch.
#[derive(Default)]
pub(crate) struct TransferRecords {
    pub header: SectionHeader,
    pub bytes: Vec<u8>,
    count: u32,
}

impl TransferRecords {
    pub(super) fn clear(&mut self) {
        self.bytes.clear();
        (self.header, self.count) = Default::default();
    }

    /// Finishes the header at a cut. A cut without a `parent` is written as a base, which has no
    /// records, so they move to the next journal of `table`.
    pub(crate) fn end_epoch(&mut self, generation: Generation, parent: Epoch, table: &mut Table) {
        self.header.generation = generation;
        if let Some(journal) = table.get_journal_mut().filter(|_| parent == 0) {
            std::mem::swap(&mut journal.transfers, self);
            journal.transfers.header.is_first = true;
        }
    }
}

/// The records of the running handler, and what they have in common.
#[derive(Default)]
pub(crate) struct StagedTransfers {
    cause: Cause,
    pub handler_tag: Option<u32>,
    omits_currency: bool,
    note: String,
    bytes: Vec<u8>,
    /// It includes the records of the handlers within which this one runs.
    count: u32,
}

impl StagedTransfers {
    #[inline]
    pub(super) fn reset(&mut self, cause: Cause, handler_tag: Option<u32>) {
        (self.cause, self.handler_tag) = (cause, handler_tag);
        (self.omits_currency, self.count) = (false, 0);
        self.note.clear();
        self.bytes.clear();
    }

    /// Returns the buffer of an initializer that runs inside this handler.
    pub(super) fn start_nested(&self) -> Self {
        let Self { cause, handler_tag, count, .. } = *self;
        Self { cause, handler_tag, count, ..Self::default() }
    }

    /// Adds the records of `inner`, which is the last result of [`Self::start_nested`].
    pub(super) fn append(&mut self, inner: &Self) {
        self.bytes.extend_from_slice(&inner.bytes);
        self.count = inner.count;
    }

    #[inline]
    pub(super) fn commit(&self, table: &mut Table) {
        if self.count > 0
            && let Some(journal) = table.get_journal_mut()
        {
            journal.transfers.bytes.extend_from_slice(&self.bytes);
            journal.transfers.count += self.count;
            journal.byte_count += self.bytes.len();
        }
    }
}

impl Executor {
    /// Stages a record, unless it has no assets or is part of world creation.
    fn stage_record(
        &mut self,
        game: &Game,
        (object, handler_tag): (ObjectId, Option<u32>),
        movement: Movement,
        amounts: &[(Currency, u64)],
        items: impl IntoIterator<Item = ItemId>,
    ) {
        if self.generation == 0 {
            return;
        }
        let StagedTransfers { cause, note, bytes, count, .. } = &mut self.staging.transfers;
        let record = Record {
            object,
            movement,
            unix_time_ms: self.process.unix_time.as_millis() as u64,
            handler: handler_tag.and_then(|tag| game.handler_names.get(&tag)).map_or("", |it| it),
            cause: *cause,
            note,
            amounts: amounts.iter().copied().filter(|(_, amount)| *amount > 0).collect(),
            items: items.into_iter().collect(),
        };
        if !record.amounts.is_empty() || !record.items.is_empty() {
            codec::encode_into(&record, bytes);
            *count += 1;
        }
    }

    /// Stages the record of `object` for the assets of a message. `carrier` applies if `trace` has none.
    fn stage_receipt(
        &mut self,
        game: &Game,
        object: ObjectId,
        (trace, carrier): (&Trace, Carrier),
        amounts: &[(Currency, u64)],
        items: &[(ItemId, Typed)],
    ) {
        let (source, handler_tag, carrier, amounts) = match *trace {
            Trace::Excluded(_) => return,
            Trace::Absent | Trace::Cause(_) => (None, None, carrier, amounts),
            Trace::Transfer(_, Transfer { id, sender, handler_tag, carrier, omits_currency }) => (
                Some((id, sender)),
                handler_tag,
                carrier,
                if omits_currency { &[] } else { amounts },
            ),
        };
        let (movement, items) =
            (Movement::Receive { source, carrier }, items.iter().map(|it| it.0));
        self.stage_record(game, (object, handler_tag), movement, amounts, items);
    }
}

fn get_carrier(body: &Body) -> Carrier {
    match body {
        Body::Reply { outcome: Ok(_), .. } => Carrier::Reply,
        Body::Reply { outcome: Err(_), .. } => Carrier::Refund,
        Body::Credit => Carrier::Credit,
        _ => Carrier::Request,
    }
}

impl Context<'_> {
    /// Omits from the transfer log the currency that this handler sends from now on, for both the
    /// sender and the receiver. Items, mints and destructions are still recorded.
    ///
    /// It is meant for frequent background traffic that no support ticket is about. `transfers list`
    /// then shows an object's unrecorded net amount.
    pub fn exclude_sent_currency(&mut self) {
        self.executor.staging.transfers.omits_currency = true;
    }

    pub(crate) fn get_cause(&self) -> Cause {
        self.executor.staging.transfers.cause
    }

    /// Names the author of a repair in this handler's later records.
    pub(crate) fn set_repair_note(&mut self, operator: &str, ticket: &str) {
        self.executor.staging.transfers.note = format!("operator {operator}, ticket {ticket}");
    }

    /// Records that this object has gained or lost assets.
    pub(crate) fn record_movement(
        &mut self,
        movement: Movement,
        amounts: &[(Currency, u64)],
        items: impl IntoIterator<Item = ItemId>,
    ) {
        let handler = (self.id, self.executor.staging.transfers.handler_tag);
        self.executor.stage_record(self.game, handler, movement, amounts, items);
    }

    /// Puts the assets of `envelope` into `pocket`, and records that.
    pub(super) fn receive_assets(&mut self, pocket: PocketNumber, envelope: Option<&Envelope>) {
        let envelope = envelope.filter(|it| !it.attached.is_empty());
        let Some(Envelope { attached, body, trace, .. }) = envelope else { return };
        self.deposit_attached_assets(pocket, attached);
        let (trace, AttachedAssets { amounts, items }) = ((trace, get_carrier(body)), attached);
        self.executor.stage_receipt(self.game, self.id, trace, amounts, items);
    }

    /// Like [`Self::trace_message`], for an envelope to `to` with `body`.
    pub(crate) fn trace_envelope(
        &mut self,
        to: ObjectId,
        attached: &AttachedAssets,
        body: &Body,
    ) -> Trace {
        let (carrier, AttachedAssets { amounts, items }) = (get_carrier(body), attached);
        let Body::KeyedRequest { key: KeyRow { kind, key }, .. } = body else {
            return self.trace_message(Some(to), carrier, amounts, items);
        };
        let note = &mut self.executor.staging.transfers.note;
        let note_length = note.len();
        write!(note, "to the {kind} with the key {key:?}").expect("a string accepts any write");
        let trace = self.trace_message(None, carrier, amounts, items);
        self.executor.staging.transfers.note.truncate(note_length);
        trace
    }

    /// Records that a message takes assets out of this object, if it has any, and returns its trace.
    #[inline]
    pub(crate) fn trace_message(
        &mut self,
        receiver: Option<ObjectId>,
        carrier: Carrier,
        amounts: &[(Currency, u64)],
        items: &[(ItemId, Typed)],
    ) -> Trace {
        let StagedTransfers { cause, handler_tag, omits_currency, count, .. } =
            self.executor.staging.transfers;
        if items.is_empty() && omits_currency {
            return Trace::Excluded(cause);
        }
        if items.is_empty() && amounts.is_empty() || self.executor.generation == 0 {
            return Trace::Cause(cause);
        }
        let journal = self.shard.table.get_journal();
        let index = journal.map_or(0, |journal| journal.transfers.count) + count;
        let id = RecordId { epoch: self.executor.epoch, shard: self.shard.id, index };
        let movement = Movement::Send { transfer: id, receiver, carrier };
        let amounts = if omits_currency { &[] } else { amounts };
        self.record_movement(movement, amounts, items.iter().map(|(item, _)| *item));
        Trace::Transfer(
            cause,
            Transfer { id, sender: self.id, handler_tag, carrier, omits_currency },
        )
    }
}

impl Dispatcher<'_> {
    /// Records the credit `message`, whose one amount has been added to `object` without a handler.
    #[inline]
    pub(super) fn record_credit(&mut self, object: ObjectId, message: &[u8]) {
        let (attached, trace) = split_credit(message).expect("the caller has peeked it");
        if trace != Trace::EXCLUDED_IN_TICK {
            let trace = codec::decode::<Trace>(trace).unwrap_or_default();
            let executor = &mut *self.executor;
            executor.staging.transfers.reset(trace.get_cause(), None);
            executor.stage_receipt(self.game, object, (&trace, Carrier::Credit), &[attached], &[]);
            executor.staging.transfers.commit(&mut self.shard.table);
        }
    }
}
