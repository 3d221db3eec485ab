//! Messages to and from stores.

use serde::{Deserialize, Serialize};

use crate::archive::{Block, LayerId};
use crate::ids::{Epoch, Generation, ShardId};

/// Asks a store to make blocks durable. A store ignores an older generation.
///
/// A server uses a [`LayerId`] for one sequence of blocks only, so a repeated block is identical.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    pub generation: Generation,
    pub write_id: u64,
    /// Either deltas of several shards, or blocks of one base.
    pub blocks: Vec<Block>,
}

impl Write {
    /// Returns whether the blocks belong to a base, which ordinary snapshots do not wait for.
    pub fn is_bulk(&self) -> bool {
        self.blocks.first().is_some_and(|block| block.layer.from == 0)
    }
}

/// Answers each [`Write`], repeats included, once all its blocks have been synced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Written {
    pub generation: Generation,
    pub write_id: u64,
    /// The layers whose last block was in the write, and that do not count as replicated: a block
    /// is missing, or the store has no durable path from epoch 0 to the layer's `to`.
    pub incomplete: Vec<LayerId>,
}

/// Asks for the layers that lead `shard` from snapshot `from` to snapshot `to`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchRequest {
    pub fetch_id: u64,
    pub shard: ShardId,
    pub from: Epoch,
    pub to: Epoch,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchReply {
    pub fetch_id: u64,
}
