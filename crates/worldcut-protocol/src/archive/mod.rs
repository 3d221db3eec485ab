//! The archive format, and the client that reads it from stores.
//!
//! A shard's history is a graph whose vertices are epochs and whose edges are *layers*. A layer
//! holds the row changes that lead from one epoch to another; a layer from epoch 0 is a *base*.
//! Epochs are never reused, so any path from 0 to `e` yields the shard as of snapshot `e`.
//! Rollbacks, restores, compaction, full snapshots and repair only add and remove edges.

mod block;
mod change;
mod compression;
mod fetch;
mod image;
mod message_log;
mod pages;
mod sections;
mod selection;
mod tail_parts;

pub use block::{
    Block, BlockContents, BlockError, FORMAT_VERSION, IdCounters, LayerId, LayerWriter, Summary,
    Tail,
};
pub use change::{Change, Operation};
pub use fetch::{Fetch, FetchEvent};
pub use image::{ImageError, ShardImage};
pub use message_log::{MessageLog, Messages};
pub use pages::{Page, PageIndex, PagedWriter};
pub use selection::{ColdSize, HotTags, ObjectSet, RowFilter, RowQuery, Selection};
pub use tail_parts::{TailPart, TailParts, TailScope};
