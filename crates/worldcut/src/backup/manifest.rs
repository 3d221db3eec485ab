//! The description of one copied snapshot.

use object_store::path::Path;
use serde::{Deserialize, Serialize};
use worldcut_core::archive::LayerId;
use worldcut_core::ids::{Epoch, ShardId};
use worldcut_core::lineage::{Lineage, Restore};
use worldcut_core::protocol::admin::SnapshotInfo;
use worldcut_core::topology::WorldMap;

use super::LAYERS_PREFIX;

pub(super) const FORMAT_VERSION: u32 = 1;
/// Bounds the requests with which a restore reads one shard.
const MAX_CHAIN_LENGTH: usize = 288;

#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    pub(super) format_version: u32,
    /// Identifies the cluster that wrote the layers.
    pub(super) cluster_id: String,
    pub snapshot: SnapshotInfo,
    pub map: WorldMap,
    /// The cluster's `worldcut.toml`.
    pub config: String,
    /// Every history up to the time of the push. Format 1 has `restores` in its place.
    #[serde(default)]
    pub(super) lineage: Option<Lineage>,
    pub(super) restores: Vec<Restore>,
    /// Indexed by shard.
    pub(super) chains: Vec<Chain>,
}

/// The layers that lead one shard from epoch 0 to the snapshot.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Chain {
    /// The epoch at which each layer ends.
    epochs: Vec<Epoch>,
    base_bytes: u64,
    delta_bytes: u64,
}

impl Chain {
    /// Returns the epochs from which the next layer may start. A chain ends when its deltas
    /// outweigh its base, so a restore reads about twice the world at most.
    pub fn list_origins(&self) -> Vec<Epoch> {
        let is_open = self.epochs.len() < MAX_CHAIN_LENGTH && self.delta_bytes < self.base_bytes;
        self.epochs.last().copied().filter(|_| is_open).into_iter().chain([0]).collect()
    }

    pub fn push_layer(&mut self, layer: LayerId, byte_count: u64) {
        match layer.from {
            0 => *self = Self { base_bytes: byte_count, ..Self::default() },
            _ => self.delta_bytes += byte_count,
        }
        self.epochs.push(layer.to);
    }
}

impl Manifest {
    /// Returns the bytes that a restore reads.
    pub fn get_byte_count(&self) -> u64 {
        self.chains.iter().map(|chain| chain.base_bytes + chain.delta_bytes).sum()
    }

    /// Lists the layers of `shard` in the order in which they apply.
    pub(super) fn list_layers(&self, shard: ShardId) -> impl Iterator<Item = LayerId> {
        let epochs = self.chains.get(shard.to_index()).into_iter().flat_map(|chain| &chain.epochs);
        epochs.scan(0, move |from, to| {
            Some(LayerId { shard, from: std::mem::replace(from, *to), to: *to })
        })
    }
}

pub(super) fn get_layer_path(cluster_id: &str, LayerId { shard, from, to }: LayerId) -> Path {
    format!("{LAYERS_PREFIX}/{cluster_id}/{shard}/{from}-{to}").into()
}

/// Returns the `to` epoch of a result of [`get_layer_path`].
pub(super) fn parse_last_epoch(path: &Path) -> Option<Epoch> {
    path.filename()?.split_once('-')?.1.parse().ok()
}
