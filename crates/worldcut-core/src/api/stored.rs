//! The traits of the game's stored types. Rows and in-flight messages outlive a game patch, so
//! each value is saved with the tag and version of its type.

use std::any::type_name;

use serde::Serialize;
use serde::de::DeserializeOwned;
use worldcut_protocol::codec::{self, Slice};
use worldcut_protocol::ids::{ItemId, ObjectId, UniqueId};
use worldcut_protocol::rows::{Typed, tag};

use super::{Error, Game, Result};
use crate::compatibility::assert_round_trip;

/// The highest tag that a game's type may have. The engine's own types have higher ones.
pub const MAX_TAG: u32 = tag::LAST_COMPONENT - tag::FIRST_COMPONENT;

/// A type that can be saved in the world.
///
/// The encoding is positional: any change to the fields needs a new `VERSION`, and serde
/// attributes that omit or flatten fields are not supported.
pub trait Stored: Serialize + DeserializeOwned + 'static {
    /// Identifies the type in the archive for all time. It is at most [`MAX_TAG`].
    const TAG: u32;
    /// The version of the type's layout, which is stored with each value.
    const VERSION: u16 = 0;

    /// Converts a value that an earlier `version` of the type wrote. It runs on each read; use
    /// [`decode_stored`] to decode `bytes` as the old definition.
    fn upgrade_from(version: u16, _bytes: &[u8]) -> Result<Self> {
        let message = format!("{} cannot be upgraded from version {version}", type_name::<Self>());
        Err(Error::new(Error::UNREADABLE, message))
    }
}

/// Decodes the bytes that [`Stored::upgrade_from`] receives.
pub fn decode_stored<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    Ok(codec::decode(bytes)?)
}

/// Removes the module path from the result of [`type_name`].
pub(crate) fn shorten_type_name(path: &str) -> &str {
    path.rsplit("::").next().unwrap_or(path)
}

/// Data on an object, with one row for each key.
pub trait Component: Stored {
    /// What tells apart the rows of one object: `()` for a component with one row.
    type Key: Key;
    /// Whether nearby objects and players can read it.
    const VISIBLE: bool = false;
    /// Whether it is in the view of its own object's player, and of no other.
    const OWNER_ONLY: bool = false;
}

/// Names rows of raw bytes, which can be read without a copy and overwritten in part.
///
/// As with a component, a tag above [`MAX_TAG`] does not compile. This one would name a balance:
///
/// ```compile_fail,E0080
/// use worldcut_core::api::{Blob, ShardId};
///
/// struct Gold;
///
/// impl Blob for Gold {
///     const TAG: u32 = u32::MAX - 14;
/// }
///
/// worldcut_core::testing::TestWorld::new(|_| {}).create_object(ShardId(0), "player", |cx| {
///     cx.set_blob::<Gold>(0, &[100]);
///     Ok(())
/// });
/// ```
pub trait Blob: 'static {
    /// Shares its range with [`Stored::TAG`].
    const TAG: u32;
}

/// An action, a request, a timer's message or a continuation.
pub trait Message: Stored {
    /// What the message's handler replies with.
    type Reply: Stored;
}

/// The key of a component's row. Rows are ordered by the `u64` form.
pub trait Key: Copy + 'static {
    /// Identifies one of the engine's key types in the archive.
    #[doc(hidden)]
    const STORED_NAME: Option<&'static str> = None;

    /// Returns the key as it is stored.
    fn to_u64(self) -> u64;
    /// Reverses [`Self::to_u64`].
    fn from_u64(key: u64) -> Self;
}

macro_rules! implement_key {
    ($($type:ty: $to_u64:expr, $from_u64:expr;)*) => {$(
        impl Key for $type {
            const STORED_NAME: Option<&'static str> = Some(stringify!($type));

            fn to_u64(self) -> u64 {
                ($to_u64)(self)
            }

            fn from_u64(key: u64) -> Self {
                ($from_u64)(key)
            }
        }
    )*};
}

implement_key! {
    (): |()| 0, |_| ();
    u32: u64::from, |key| key as u32;
    u64: |key| key, |key| key;
    ObjectId: |id: ObjectId| id.0, ObjectId;
    ItemId: |id: ItemId| id.0, ItemId;
    UniqueId: |id: UniqueId| id.0, UniqueId;
}

macro_rules! implement_stored {
    ($($type:ty = $number:literal),*) => {
        $(impl Stored for $type {
            const TAG: u32 = MAX_TAG + $number;
        })*

        pub(super) fn register_primitives(game: &mut Game) {
            $(game.add_type::<$type>();)*
        }
    };
}

implement_stored!(
    () = 1,
    bool = 2,
    u32 = 3,
    u64 = 4,
    i64 = 5,
    String = 6,
    ObjectId = 7,
    ItemId = 8,
    UniqueId = 9
);

/// Converts between a [`Typed`] value and the game's types.
pub(crate) trait TypedExt<'a>: Sized {
    /// Encodes `value` into `buffer`, replacing its contents. Panics unless it would read back.
    fn encode<T: Stored>(value: &T, buffer: &'a mut Vec<u8>) -> Self;

    /// Decodes the value, and upgrades it if it has an earlier version.
    fn decode<T: Stored>(&self) -> Result<T>;

    /// Splits a component's row, which is its version followed by its encoding.
    fn from_row(tag: u32, row: &'a [u8]) -> Result<Self>;
}

impl<'a> TypedExt<'a> for Typed<'a> {
    fn encode<T: Stored>(value: &T, buffer: &'a mut Vec<u8>) -> Self {
        buffer.clear();
        codec::encode_into(value, buffer);
        if T::TAG <= MAX_TAG {
            assert_round_trip(value, buffer);
        }
        Self { tag: T::TAG, version: T::VERSION, bytes: Slice(buffer) }
    }

    fn decode<T: Stored>(&self) -> Result<T> {
        if self.tag != T::TAG || self.version > T::VERSION {
            let Self { tag, version, .. } = self;
            let name = type_name::<T>();
            let message = format!("a value with tag {tag} and version {version} is not a {name}");
            return Err(Error::new(Error::UNREADABLE, message));
        }
        match self.version == T::VERSION {
            true => decode_stored(self.bytes.0),
            false => T::upgrade_from(self.version, self.bytes.0),
        }
    }

    fn from_row(tag: u32, mut row: &'a [u8]) -> Result<Self> {
        let version = codec::decode_next(&mut row)?;
        Ok(Self { tag, version, bytes: Slice(row) })
    }
}
