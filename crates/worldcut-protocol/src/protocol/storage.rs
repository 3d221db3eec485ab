//! Messages to and from stores.

use bytes::BytesMut;
use serde::{Deserialize, Deserializer, Serialize};

use crate::archive::{Block, LayerId, Selection};
use crate::ids::{Epoch, Generation, ShardId};
use crate::lineage::HistoryId;

/// Asks a store to make blocks durable. A store ignores an older generation.
///
/// A server uses a [`LayerId`] for one sequence of blocks only, so a repeated block is identical.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    /// The history of `generation`.
    pub history: HistoryId,
    pub generation: Generation,
    pub write_id: u64,
    /// Either deltas of several shards, or blocks of one base.
    #[serde(deserialize_with = "deserialize_blocks")]
    pub blocks: Vec<Block>,
}

/// Decodes blocks whose bytes share one allocation. A part has a small block for each shard, and
/// the store frees them on another thread.
fn deserialize_blocks<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Block>, D::Error> {
    let blocks = Vec::<(LayerId, u32, bool, &[u8])>::deserialize(deserializer)?;
    let mut buffer = BytesMut::with_capacity(blocks.iter().map(|(.., bytes)| bytes.len()).sum());
    blocks.iter().for_each(|(.., bytes)| buffer.extend_from_slice(bytes));
    let mut buffer = buffer.freeze();
    let build_block = |(layer, index, is_last, bytes): (_, _, _, &[u8])| Block {
        layer,
        index,
        is_last,
        bytes: buffer.split_to(bytes.len()),
    };
    Ok(blocks.into_iter().map(build_block).collect())
}

impl Write {
    /// Returns whether the blocks belong to a base, which ordinary snapshots do not wait for.
    pub fn is_bulk(&self) -> bool {
        self.blocks.first().is_some_and(|block| block.layer.from == 0)
    }
}

/// Answers a [`Write`] once all its blocks have been synced. A small delta that the store has
/// reported to the leader gets it only if its snapshot is slow to complete, or if it is repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Written {
    pub generation: Generation,
    pub write_id: u64,
    /// The layers whose last block was in the write, and that do not count as replicated: a block
    /// is missing, or the store has no durable path from epoch 0 to the layer's `to`.
    pub incomplete: Vec<LayerId>,
}

/// The most chunks that one [`FetchRequest`] names, and that a store reads at once for one fetch.
pub const MAX_FETCH_WINDOW: u32 = 16;

/// Asks for a path that leads `shard` from one of `origins` to snapshot `to`.
///
/// On the first request the store chooses the path and divides it into numbered chunks: a
/// *stream*. It keeps the stream's files for as long as requests keep arriving.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchRequest {
    pub fetch_id: u64,
    /// Increases with each request of a fetch.
    pub sequence: u64,
    pub shard: ShardId,
    pub origins: Vec<Epoch>,
    pub to: Epoch,
    /// The history of snapshot `to`. A sibling history may have a snapshot of the same number.
    pub history: HistoryId,
    pub selection: Selection,
    /// See [`crate::archive::Fetch::set_urgent`].
    pub is_urgent: bool,
    /// The chunks to send; `None` closes the stream and has no reply.
    pub chunks: Option<Vec<u32>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchReply {
    pub fetch_id: u64,
    pub body: FetchReplyBody,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FetchReplyBody {
    /// Answers request `sequence` at once. Every chunk requested so far is either `pending` or was
    /// sent before this reply, so a client detects a lost chunk without a timeout.
    Open {
        sequence: u64,
        stream_id: u64,
        chunk_count: u32,
        omits_cold_rows: bool,
        pending: Vec<u32>,
    },
    /// Answers request `sequence`: the store has no intact path. `nearest` is the highest epoch before
    /// the requested one to which it has a path, if that is above the origins.
    Unavailable { sequence: u64, nearest: Option<Epoch> },
    /// Consecutive blocks, about 1 MiB of them.
    Chunk { stream_id: u64, index: u32, blocks: Vec<Block> },
}
