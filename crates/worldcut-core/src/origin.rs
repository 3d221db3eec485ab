//! A world that continues another cluster's snapshot, instead of being created by the game.
//!
//! Its first generation is like any new world's: servers obtain their shards without the stores,
//! write them as bases, and take no action until that snapshot has passed the audit.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::archive::Block;
use crate::ids::ShardId;
use crate::placement::Restore;

/// Where a cluster's history starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The snapshot, and a generation and an epoch above all that earlier clusters used. The epoch
    /// is also added to the Raft term in connection ids, which the snapshot's rows contain.
    pub restore: Restore,
    /// Those of the earlier clusters, which a returning client may have missed too.
    pub earlier_restores: Vec<Restore>,
}

/// Passes the blocks of one shard of the origin's snapshot to a callback, in order. It may block.
pub type OriginReader = Arc<
    dyn Fn(ShardId, &mut dyn FnMut(&[Block]) -> Result<(), String>) -> Result<(), String>
        + Send
        + Sync,
>;
