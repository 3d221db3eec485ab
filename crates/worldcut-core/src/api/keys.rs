//! Objects that a request addresses by kind and key, and creates on first use.

use worldcut_protocol::codec;
use worldcut_protocol::ids::{ObjectId, ShardId};
use worldcut_protocol::rows::{KeyRow, RowKey};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::handlers::TickHandler;
use super::{Context, Error, Game, Result, ZONE_KIND, check_size};
use crate::world::Value;

/// The most bytes in the key of an [`ObjectKey`].
pub const MAX_KEY_BYTES: usize = 256;

/// Names the one object of a kind that has a key. Keys are compared byte by byte.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectKey {
    kind: &'static str,
    key: String,
    pub(super) creates_object: bool,
}

impl ObjectKey {
    /// A request to this address creates the object if there is none. `kind` must be registered with
    /// [`Game::add_keyed_kind`].
    pub fn new(kind: &'static str, key: impl Into<String>) -> Self {
        Self { kind, key: key.into(), creates_object: true }
    }

    /// A request to this address fails with `not_found` if there is no such object.
    pub fn existing(kind: &'static str, key: impl Into<String>) -> Self {
        Self { creates_object: false, ..Self::new(kind, key) }
    }

    pub(crate) fn to_row(&self) -> KeyRow<'_> {
        KeyRow { kind: self.kind, key: &self.key }
    }

    /// Returns the shard that creates the object. Stored worlds depend on this function.
    pub(crate) fn compute_home(&self, shard_count: usize) -> ShardId {
        let hash = xxh3_64_with_seed(self.key.as_bytes(), xxh3_64(self.kind.as_bytes()));
        ShardId((hash % shard_count as u64) as u16)
    }
}

/// The destination of a request. An [`ObjectId`] and an [`ObjectKey`] both convert to it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Address {
    /// The object with this id.
    Id(ObjectId),
    /// The object with this key.
    Key(ObjectKey),
}

impl From<ObjectId> for Address {
    fn from(id: ObjectId) -> Self {
        Self::Id(id)
    }
}

impl From<ObjectKey> for Address {
    fn from(key: ObjectKey) -> Self {
        Self::Key(key)
    }
}

impl Game {
    /// Lets requests address objects of `kind` by an [`ObjectKey`].
    ///
    /// The first request for a key creates the object, and runs `initialize` and then its own handler,
    /// as one step. If either returns an error, the object is not created.
    ///
    /// # Panics
    /// If `kind` is registered twice, or is [`ZONE_KIND`].
    pub fn add_keyed_kind(
        &mut self,
        kind: &'static str,
        initialize: impl Fn(&mut Context) -> Result<()> + Send + Sync + 'static,
    ) {
        assert!(kind != ZONE_KIND, "the kind {kind} is the engine's");
        let is_new = self.key_initializers.insert(kind, Box::new(initialize)).is_none();
        assert!(is_new, "the keyed kind {kind} is registered twice");
    }

    pub(crate) fn get_key_initializer(&self, kind: &str) -> Result<&TickHandler> {
        self.key_initializers.get(kind).ok_or_else(|| {
            let message =
                format!("call `game.add_keyed_kind({kind:?}, ..)` before using that kind's keys");
            Error::new(Error::UNSUPPORTED, message)
        })
    }
}

impl Context<'_> {
    /// Returns this object's key, if a request to an [`ObjectKey`] has created it.
    pub fn get_key(&self) -> Option<&str> {
        let row = codec::decode::<KeyRow>(self.read_row(RowKey::OBJECT_KEY)?);
        Some(row.expect("only the engine writes key rows").key)
    }

    /// Returns the shard that resolves `key`, or the reason why no request may use it.
    pub(super) fn locate_key(&self, key: &ObjectKey) -> Result<ShardId> {
        self.game.get_key_initializer(key.kind)?;
        check_size("an object's key", key.key.len(), MAX_KEY_BYTES)?;
        Ok(key.compute_home(self.executor.owners.len()))
    }

    /// Stages an empty object with `key`.
    pub(crate) fn stage_keyed_object(&mut self, key: KeyRow) -> Result<ObjectId> {
        let id = self.allocate_object_id(key.kind)?;
        self.stage_object(id, key.kind);
        let row = Value::encode(&key, &mut self.executor.scratch);
        self.executor.staging.new_objects.push((id, RowKey::OBJECT_KEY, row));
        Ok(id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_keeps_its_home_shard() {
        let homes = ["", "Ada"].map(|key| ObjectKey::new("guild", key).compute_home(4_000).0);
        assert_eq!(homes, [3481, 69]);
    }
}
