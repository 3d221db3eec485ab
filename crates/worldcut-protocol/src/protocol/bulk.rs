//! Messages about a machine's budget for bulk work (the `bulk` module).

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ids::{Generation, ShardId};

/// A delay that bulk work can lengthen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Signal {
    /// From when a tick is due until it starts.
    Tick,
    /// The tick thread's wait for a core during one tick period. It grows as soon as bulk work takes
    /// more than idle CPU time, while ticks still start on time.
    RunQueue,
    /// A message's wait in the transport's queues.
    Link,
    /// The write and sync of a log frame.
    Log,
    /// From a cut until its snapshot is complete. It includes the queues of the network itself.
    Snapshot,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BulkReport {
    /// The means since the last report. Only the store of the server's machine gets them.
    pub delays: BTreeMap<Signal, Duration>,
    /// The server is writing a base, and asks for a [`BulkGrant`].
    pub is_rewriting: bool,
    /// This store's last grant has delayed that base.
    pub is_limited: bool,
}

/// The rate of a server's rewrite that fits the budget of the sender's machine.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BulkGrant {
    pub bytes_per_s: f64,
}

/// A quorum has the bases of `shards` for the full snapshot `rewrite_id`, so their next owner skips them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RewrittenShards {
    pub generation: Generation,
    pub rewrite_id: u64,
    pub shards: Vec<ShardId>,
}
