//! What servers report and exchange while a shard runs without all of its cold rows.
//!
//! Until the new owner has them all, the stores' disks and the old owner's memory are their only
//! copies. The old owner therefore *retains* its table, and supplies rows that no store can.

use serde::{Deserialize, Serialize};

use crate::archive::HotTags;
use crate::ids::{Epoch, ObjectId, ShardId};
use crate::lineage::SnapshotRef;
use crate::rows::RowKey;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResidencyStatus {
    /// The shards that the server runs or has preloaded, and that have a nonresident object. It is empty
    /// while the server is at `server.max_resident_bytes`, or is a standby, since neither fetches further rows.
    pub partial_shards: Vec<ShardId>,
    /// Each shard that the server retains, and the snapshot at which it stopped running it.
    pub retained_shards: Vec<(ShardId, Epoch)>,
    /// The stores have lost rows of a new world that the server had evicted. Only a new generation,
    /// which creates the world again, can complete the first snapshot.
    pub has_lost_new_rows: bool,
}

/// Measurements of a server. Counters run from the start of its process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResidencyLoad {
    /// The objects of the server's shards whose cold rows are not in memory.
    pub nonresident_count: u64,
    /// For each duration in milliseconds, rounded up, the number of objects for which work has waited
    /// that long.
    pub miss_latencies_ms: Vec<(u32, u64)>,
    /// The handlers of systems that have failed with `not_resident`.
    pub refusal_count: u64,
    /// The length of the current or last period in which the server ran with nonresident objects.
    pub partial_ms: u32,
    /// The game and the settings let a shard run before it is resident.
    pub loads_lazily: bool,
    /// `server.max_resident_bytes`, or 0 if the server cannot evict.
    pub max_resident_bytes: u64,
    /// The objects whose cold rows the server has evicted.
    pub eviction_count: u64,
    /// The rows that may not be evicted have kept the server above `max_resident_bytes` for a while.
    pub exceeds_limit: bool,
}

/// The cold rows of one object, in key order.
pub type ObjectRows = (ObjectId, Vec<(RowKey, bytes::Bytes)>);

/// Server to server, while no store supplies a shard's cold rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RetainedRows {
    /// A server that lacks `shard` at exactly `snapshot` does not answer.
    /// `hot_tags` are those of the sender, whose build can differ after a patch.
    Request { shard: ShardId, snapshot: SnapshotRef, objects: Vec<ObjectId>, hot_tags: HotTags },
    /// Has some of the requested objects, each with all of its cold rows.
    Reply { shard: ShardId, snapshot: SnapshotRef, objects: Vec<ObjectRows> },
}
