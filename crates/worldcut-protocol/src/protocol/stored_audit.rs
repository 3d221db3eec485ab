//! The audit of an epoch whose servers are gone, from the layers that they wrote.

use serde::{Deserialize, Serialize};

use crate::audit::Audit;
use crate::ids::{Epoch, ShardId, Tick};

/// Asks for a [`ShardAudit`] of each of `shards` of which the store has a layer that ends at `epoch`.
/// A store ignores it while it serves another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuditRequest {
    /// Identifies the history of `epoch` to the leader.
    pub request_id: u64,
    pub epoch: Epoch,
    pub shards: Vec<ShardId>,
}

/// One shard's side of each conservation law, as its server would have reported it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardAudit {
    pub request_id: u64,
    pub shard: ShardId,
    pub tick: Tick,
    /// An error if the layer has a valid checksum and cannot be decoded.
    pub audit: Result<Audit, String>,
}
