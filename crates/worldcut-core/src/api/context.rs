//! One handler's view of one object: identity and components.

use std::any::type_name;

use rand::Rng;
use serde::{Deserialize, Serialize};
use worldcut_protocol::codec;
use worldcut_protocol::columns::{Column, Word};
use worldcut_protocol::ids::{
    ITEM_SERIAL_OFFSET, MAX_IDS_PER_EPOCH, ObjectId, Tick, UniqueId, get_serial_offset,
    pack_unique_id,
};
use worldcut_protocol::protocol::session::Principal;
use worldcut_protocol::quarantine::HandlerId;
use worldcut_protocol::rows::{RowKey, Typed, tag};

use super::{Blob, Component, Error, Game, Key, MAX_TAG, Origin, Result, TypedExt};
use crate::compatibility::assert_round_trip;
use crate::world::{Executor, Object, Shard, Value};

/// The most bytes of rows that a handler may leave in an object.
pub const MAX_OBJECT_BYTES: usize = 16 << 20;

/// Who caused a handler to run. The engine sets it, so it cannot be forged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sender {
    /// A client with a player's token for this object.
    Player,
    /// A handler of this object sent the message.
    Object(ObjectId),
    /// A client with the token of the service that has this id.
    Service(u32),
    /// A client with an operator's token.
    Operator,
    /// A timer, a tick handler, a system, or world creation.
    Timer,
}

impl From<Principal> for Sender {
    fn from(principal: Principal) -> Self {
        match principal {
            Principal::Player => Self::Player,
            Principal::Service(number) => Self::Service(number),
            Principal::Operator => Self::Operator,
        }
    }
}

/// A handler's access to its object. Effects are staged, and committed only if it returns `Ok`.
pub struct Context<'a> {
    pub(crate) game: &'a Game,
    pub(crate) shard: &'a Shard,
    pub(crate) executor: &'a mut Executor,
    pub(crate) object: &'a Object,
    pub(crate) id: ObjectId,
    pub(crate) sender: Sender,
    pub(crate) origin: Origin,
}

impl<'a> Context<'a> {
    /// Returns the id of the object on which the handler runs.
    pub fn get_id(&self) -> ObjectId {
        self.id
    }

    /// Returns the shard that holds this object. It differs from [`Self::get_shard`] in a split zone.
    pub fn get_host_shard(&self) -> worldcut_protocol::ids::ShardId {
        self.shard.id
    }

    /// Returns the kind with which the object was created.
    pub fn get_kind(&self) -> &'a str {
        match self.executor.staging.initialized_object {
            Some((kind, _)) => kind,
            None => self.shard.table.get_kind(self.object).unwrap_or_default(),
        }
    }

    /// In a continuation, this is the sender of the handler that made the call.
    pub fn get_sender(&self) -> Sender {
        self.sender
    }

    /// Returns the object that sent the request, or a `forbidden` error if no object did.
    pub fn get_sending_object(&self) -> Result<ObjectId> {
        match self.sender {
            Sender::Object(object) => Ok(object),
            sender => Err(Error::new(Error::FORBIDDEN, format!("{sender:?} is not an object"))),
        }
    }

    /// Returns world time, which is saved and is comparable between servers.
    pub fn get_tick(&self) -> Tick {
        match self.executor.is_in_tick_function {
            true => self.executor.get_system_tick(self.shard),
            false => self.shard.get_object_tick(self.id).min(self.executor.max_object_tick),
        }
    }

    /// Returns whether a client is connected to this object. After a rollback or a restart, a client
    /// counts as connected until its time to return has ended.
    pub fn is_online(&self) -> bool {
        self.shard.table.indexes.connections.contains_key(&self.id)
    }

    /// Returns a uniform random number. It is not suitable for cryptography.
    pub fn generate_random(&mut self) -> u64 {
        self.executor.process.random.next_u64()
    }

    /// Returns an id that is never generated again, even if a rollback undoes this handler.
    pub fn generate_id(&mut self) -> Result<UniqueId> {
        let id = self.pack_id(self.executor.staging.counters.others + ITEM_SERIAL_OFFSET)?;
        self.executor.staging.counters.others += 1;
        Ok(UniqueId(id))
    }

    /// Returns a copy of a component's row, or a `not_found` error.
    pub fn get<C: Component>(&self, key: C::Key) -> Result<C> {
        self.find(key)?.ok_or_else(|| {
            let name = super::shorten_type_name(type_name::<C>());
            let message = format!("object {} has no {name} with key {}", self.id, key.to_u64());
            Error::new(Error::NOT_FOUND, message)
        })
    }

    /// Returns a copy of a component's row, if it exists.
    pub fn find<C: Component>(&self, key: C::Key) -> Result<Option<C>> {
        let row = self.read_row(RowKey::new(self.get_component_tag::<C>(), key.to_u64()));
        row.map(|row| Typed::from_row(C::TAG, row)?.decode()).transpose()
    }

    /// Returns the row with the lowest key above `after`, or the first row if that is `None`.
    pub fn get_next<C: Component>(&self, after: Option<C::Key>) -> Result<Option<(C::Key, C)>> {
        let row = self.read_next_row(self.get_component_tag::<C>(), after.map(Key::to_u64));
        let Some((key, row)) = row else { return Ok(None) };
        Ok(Some((Key::from_u64(key), Typed::from_row(C::TAG, row)?.decode()?)))
    }

    /// Adds or replaces a component's row.
    ///
    /// # Panics
    /// If `C` is not registered: its tag could then be another type's too. Also if `value` would not
    /// read back, as with `skip_serializing_if`, or its key in an index exceeds
    /// [`super::MAX_INDEX_KEY_BYTES`].
    pub fn set<C: Component>(&mut self, key: C::Key, value: C) {
        assert!(
            self.game.check_tag_owner::<C>(C::TAG),
            "call `game.add_component::<{}>()` before setting that component",
            type_name::<C>()
        );
        let key = RowKey::new(const { get_row_tag(C::TAG) }, key.to_u64());
        self.check_row_access(key.tag);
        let row = Value::encode(&(C::VERSION, &value), &mut self.executor.scratch);
        let stored = Typed::from_row(C::TAG, &row).expect("the row starts with a version");
        assert_round_trip(&value, stored.bytes.0);
        self.game.sampler.observe_value(stored);
        self.update_indexes(C::TAG, key.key, Some(&row));
        self.executor.staging.rows.write_row(key, row);
    }

    /// Removes a component's row and returns it, or returns a `not_found` error.
    pub fn remove<C: Component>(&mut self, key: C::Key) -> Result<C> {
        let value = self.get(key)?;
        self.update_indexes(C::TAG, key.to_u64(), None);
        self.remove_row(RowKey::new(self.get_component_tag::<C>(), key.to_u64()));
        Ok(value)
    }

    /// Returns this object's blob of type `B` at `key`, if it has one.
    pub fn get_blob<B: Blob>(&self, key: u64) -> Option<&[u8]> {
        self.read_row(self.get_blob_key::<B>(key))?.get(1..)
    }

    /// Creates or replaces this object's blob of type `B` at `key`.
    ///
    /// # Panics
    /// If `B` is not registered.
    pub fn set_blob<B: Blob>(&mut self, key: u64, bytes: &[u8]) {
        self.game.assert_registered::<B>(B::TAG, "add_blob");
        // The leading 0 is the version that starts every component's row.
        let value = Value::from_parts(&[&[0], bytes], &mut self.executor.scratch);
        let row_key = self.get_blob_key::<B>(key);
        self.executor.staging.rows.write_row(row_key, value);
    }

    /// Overwrites part of a blob. A snapshot saves only the range that changed.
    pub fn patch_blob<B: Blob>(&mut self, key: u64, offset: usize, bytes: &[u8]) -> Result<()> {
        let (row_key, staged) = (self.get_blob_key::<B>(key), &mut self.executor.staging.rows);
        staged.patch_row(self.object, row_key, offset.saturating_add(1), bytes).ok_or_else(|| {
            let message = format!("blob {key} has no {} bytes at offset {offset}", bytes.len());
            Error::new(Error::NOT_FOUND, message)
        })
    }

    /// Removes this object's blob of type `B` at `key`, if it has one.
    pub fn remove_blob<B: Blob>(&mut self, key: u64) {
        self.remove_row(self.get_blob_key::<B>(key));
    }

    /// Starts or stops running the kind's tick handler on this object, and the systems of a space.
    pub fn set_ticking(&mut self, is_ticking: bool) {
        self.write_ticking(is_ticking);
        if self.read_row(RowKey::SPACE).is_some() && !self.is_cell() {
            self.record_pause(!is_ticking);
        }
    }

    pub(super) fn write_ticking(&mut self, is_ticking: bool) {
        let key = RowKey::TICKING;
        let is_ticking = is_ticking && !self.is_empty_space();
        if is_ticking { self.write_row(key, &()) } else { self.remove_row(key) }
    }

    /// Calls the game's `handler` for `tag`, unless it is quarantined on this object.
    pub(crate) fn call_game<T>(
        &mut self,
        tag: u32,
        handler: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.executor.enter_handler(HandlerId { object: self.id, tag })?;
        self.executor.staging.transfers.handler_tag = Some(tag);
        let result = self.trace_handler(tag, |context| match context.game.is_hot_handler(tag) {
            true => context.restrict_to_hot_rows(handler),
            false => handler(context),
        });
        match &result {
            Ok(_) => self.executor.leave_handler(self.game, None),
            Err(error) => self.leave_failed_handler(error),
        }
        result
    }

    /// Lets an engine handler run the serializers, upgrades or key checks of the game's type with
    /// `tag`. Unless the watchdog already sees a handler, `step` is tracked and quarantined under `tag`.
    pub(super) fn run_type_code<T>(
        &mut self,
        tag: u32,
        step: impl FnOnce(&Game) -> Result<T>,
    ) -> Result<T> {
        if self.executor.process.tracker.get_running_handler().is_some() {
            return step(self.game);
        }
        self.executor.enter_handler(HandlerId { object: self.id, tag })?;
        let result = step(self.game);
        self.executor.leave_handler(self.game, result.as_ref().err());
        result
    }

    fn get_component_tag<C: Component>(&self) -> u32 {
        self.game.check_tag_owner::<C>(C::TAG);
        const { get_row_tag(C::TAG) }
    }

    fn get_blob_key<B: Blob>(&self, key: u64) -> RowKey {
        self.game.check_tag_owner::<B>(B::TAG);
        self.check_row_access(const { get_row_tag(B::TAG) });
        RowKey::new(const { get_row_tag(B::TAG) }, key)
    }

    pub(super) fn pack_id(&self, counter: u64) -> Result<u64> {
        let (executor, shard) = (&*self.executor, self.shard.id);
        let earlier_count = self.shard.count_ids_before(executor.epoch);
        if executor.staging.counters.count_unique_ids() - earlier_count >= MAX_IDS_PER_EPOCH {
            let message =
                format!("shard {shard} has generated {MAX_IDS_PER_EPOCH} ids since the last cut");
            return Err(executor.refuse_call(message));
        }
        let first_epoch = executor.lineage.get_current().first_epoch;
        let serial = get_serial_offset(executor.generation, first_epoch) + counter;
        pack_unique_id(shard, serial).ok_or_else(|| {
            let message = format!("shard {shard} has no ids left: serial {serial} exceeds 50 bits");
            Error::new(Error::LIMIT_EXCEEDED, message)
        })
    }

    /// Returns an id for a call, a timer or a parked message.
    pub(crate) fn generate_internal_id(&mut self) -> u64 {
        self.executor.staging.counters.generate_internal_id(self.shard.id)
    }

    /// Reads a column as this handler sees it: its own writes come first.
    #[inline]
    pub(crate) fn read_word(&self, column: Column) -> Word {
        self.executor.staging.rows.read_word(self.object, column)
    }

    #[inline]
    pub(crate) fn write_word(&mut self, column: Column, word: Word) {
        self.executor.staging.rows.write_word(column, word);
    }

    /// Like [`Self::read_word`], for a row that is in no column.
    pub(crate) fn read_row(&self, key: RowKey) -> Option<&[u8]> {
        self.check_row_access(key.tag);
        self.executor.staging.rows.read_row(self.object, key)
    }

    pub(crate) fn read_next_row(&self, tag: u32, after: Option<u64>) -> Option<(u64, &[u8])> {
        self.check_row_access(tag);
        self.executor.staging.rows.read_next_row(self.object, tag, after)
    }

    /// Lists the rows with `tag`, in key order.
    pub(crate) fn list_rows(&self, tag: u32) -> impl Iterator<Item = (u64, &[u8])> {
        self.list_rows_after(tag, None)
    }

    /// Lists the rows with `tag` and a key above `after`, in key order.
    pub(crate) fn list_rows_after(
        &self,
        tag: u32,
        after: Option<u64>,
    ) -> impl Iterator<Item = (u64, &[u8])> {
        let first = self.read_next_row(tag, after);
        std::iter::successors(first, move |(key, _)| self.read_next_row(tag, Some(*key)))
    }

    /// Decodes one of the engine's own rows, whose bytes only the engine writes.
    pub(crate) fn decode_row<'b, T: Deserialize<'b>>(&'b self, key: RowKey) -> Result<Option<T>> {
        Ok(self.read_row(key).map(codec::decode).transpose()?)
    }

    pub(crate) fn write_row(&mut self, key: RowKey, value: &impl Serialize) {
        let value = Value::encode(value, &mut self.executor.scratch);
        self.executor.staging.rows.write_row(key, value);
    }

    pub(crate) fn remove_row(&mut self, key: RowKey) {
        self.check_row_access(key.tag);
        self.executor.staging.rows.remove_row(self.object, key);
    }
}

/// A tag above [`MAX_TAG`] could wrap around to one of the engine's rows, such as a balance.
const fn get_row_tag(type_tag: u32) -> u32 {
    assert!(type_tag <= MAX_TAG, "the tag of a component or blob is above MAX_TAG");
    tag::FIRST_COMPONENT + type_tag
}
