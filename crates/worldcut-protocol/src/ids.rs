//! Identifiers of objects, items, shards and nodes.
//!
//! The id of an object or an item is a 50-bit *serial* followed by its shard. The serial is the sum
//! of `get_serial_offset` and a saved counter of the shard. A rollback or a restore lowers the
//! counter, and raises the offset by more, so a shard's serials only increase.

use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::protocol::control::MAX_OPEN_SNAPSHOTS;

/// The interval between two cuts. Snapshot `e` is the world at the end of epoch `e`.
/// Epoch 0 is the empty world. An epoch number is never reused.
pub type Epoch = u64;

/// Incremented by each rollback; fences everything sent before it. The first generation is 1.
pub type Generation = u32;

/// World time in ticks. It is saved, and comparable between servers.
pub type Tick = u64;

/// Identifies one run of a node's process. It is random, so it has no order.
pub type Incarnation = u64;

const SHARD_BITS: u32 = 14;

/// The number of serials of one shard.
pub const SERIAL_COUNT: u64 = 1 << (u64::BITS - SHARD_BITS);

/// How many serials each generation skips.
pub const GENERATION_STRIDE: u64 = 1 << 30;

/// What is added to the serial of an item or a [`UniqueId`]. Objects have a counter of their own, so
/// without it most items would have the id of an object. They still can once a shard has created this
/// many more objects than other ids, or the reverse.
pub const ITEM_SERIAL_OFFSET: u64 = GENERATION_STRIDE / 2;

/// The most ids that a shard generates in one epoch. A rollback loses the open snapshots and the
/// current epoch, and so fewer ids than [`GENERATION_STRIDE`].
pub const MAX_IDS_PER_EPOCH: u64 = GENERATION_STRIDE / (MAX_OPEN_SNAPSHOTS + 2);

/// The highest generation in which ids can be generated.
pub const MAX_GENERATION: Generation = (SERIAL_COUNT / GENERATION_STRIDE - 1) as Generation;

/// The largest number of shards in a world.
pub const MAX_SHARD_COUNT: usize = 1 << SHARD_BITS;

/// A group of objects: the unit of storage, failover and balancing. Each shard holds one zone.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ShardId(pub u16);

impl ShardId {
    /// Returns the id as an index into per-shard tables.
    pub fn to_index(self) -> usize {
        usize::from(self.0)
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Returns `None` if `serial` does not fit.
pub fn pack_unique_id(shard: ShardId, serial: u64) -> Option<u64> {
    (serial < SERIAL_COUNT).then(|| serial << SHARD_BITS | u64::from(shard.0))
}

/// Returns the serial of counter 0 in `generation`, whose history began at `first_epoch`. That
/// epoch is random, which separates the ids of two histories that cannot know of each other.
pub fn get_serial_offset(generation: Generation, first_epoch: Epoch) -> u64 {
    u64::from(generation) * GENERATION_STRIDE + (first_epoch - 1)
}

/// Serializes a `u64` id as its text in human-readable formats, and as a number in others.
macro_rules! impl_id_serde {
    ($name:ident) => {
        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                match serializer.is_human_readable() {
                    true => serializer.collect_str(self),
                    false => serializer.serialize_u64(self.0),
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
                } else {
                    u64::deserialize(deserializer).map(Self)
                }
            }
        }
    };
}
pub(crate) use impl_id_serde;

/// Declares a `u64` id that is a decimal string in JSON, whose numbers are not exact to 64 bits.
macro_rules! define_unique_id {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl FromStr for $name {
            type Err = String;

            fn from_str(text: &str) -> Result<Self, String> {
                text.parse().map(Self).map_err(|_| format!("{text:?} is not a decimal 64-bit id"))
            }
        }

        impl_id_serde!($name);
    };
}

define_unique_id! {
    /// Identifies an object for all time. It names the object's home: the shard of its birth.
    ObjectId
}
define_unique_id! {
    /// Identifies a unique item for all time.
    ItemId
}
define_unique_id! {
    /// An id for the game's own use, such as a trade offer. It is never reused, even if a
    /// rollback undoes the handler that generated it.
    UniqueId
}

impl ObjectId {
    /// Returns the shard that keeps this object's directory entry.
    pub fn get_home(self) -> ShardId {
        ShardId((self.0 % MAX_SHARD_COUNT as u64) as u16)
    }

    /// Returns the id of the engine's own object in `shard`, of kind `zone`. It never migrates.
    /// It holds the zone's components and the shard's unclaimed assets.
    pub fn from_zone(shard: ShardId) -> Self {
        Self(u64::from(shard.0))
    }

    /// Returns the id of the object that world creation made at `index` (from 0) in `shard`.
    pub fn from_genesis(shard: ShardId, index: u32) -> Self {
        Self((u64::from(index) + 1) << SHARD_BITS | u64::from(shard.0))
    }

    /// See the module's documentation.
    pub fn get_serial(self) -> u64 {
        self.0 >> SHARD_BITS
    }

    /// The inverse of [`Self::from_genesis`]. Returns `None` for a zone or a later object.
    pub fn get_genesis_index(self) -> Option<u32> {
        let serial = self.get_serial();
        (serial < GENERATION_STRIDE).then(|| (serial as u32).checked_sub(1))?
    }
}

/// A fungible asset, such as gold or a stackable good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Currency(pub u16);

impl Currency {
    /// The currency that exports and the dashboard report as gold.
    pub const GOLD: Self = Self(0);
}

/// What a node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Manager,
    Server,
    Store,
    Gateway,
    /// A command-line process. It has no listener, so replies use the connection that it opened.
    Tool,
}

impl Role {
    /// Returns the role's name, as used in node names.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Manager => "manager",
            Self::Server => "server",
            Self::Store => "store",
            Self::Gateway => "gateway",
            Self::Tool => "tool",
        }
    }
}

/// Names a node, as in `server-3`.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeId {
    pub role: Role,
    pub index: u32,
}

impl NodeId {
    pub const fn new(role: Role, index: u32) -> Self {
        Self { role, index }
    }
}

/// By role and then by index, in one comparison: a search of a `BTreeMap` makes dozens.
impl Ord for NodeId {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let pack_id = |id: &Self| (id.role as u64) << u32::BITS | u64::from(id.index);
        pack_id(self).cmp(&pack_id(other))
    }
}

impl PartialOrd for NodeId {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.role.get_name(), self.index)
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for NodeId {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let parse = || {
            let (prefix, index) = name.split_once('-')?;
            let roles = [Role::Manager, Role::Server, Role::Store, Role::Gateway, Role::Tool];
            let role =
                roles.into_iter().find(|role| prefix.eq_ignore_ascii_case(role.get_name()))?;
            Some(Self::new(role, index.parse().ok()?))
        };
        parse().ok_or_else(|| format!("{name:?} is not a node name such as server-3"))
    }
}
