//! The description of one copied snapshot.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use bytes::Bytes;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use worldcut_protocol::archive::LayerId;
use worldcut_protocol::codec;
use worldcut_protocol::ids::{Epoch, Generation, ShardId};
use worldcut_protocol::lineage::{Lineage, Restore, SnapshotRef, WorldId};
use worldcut_protocol::protocol::admin::SnapshotInfo;
use worldcut_protocol::topology::WorldMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::LAYERS_PREFIX;
use super::packs::PackedLayers;

pub(super) const FORMAT_VERSION: u32 = 2;
/// Bounds the requests with which a restore reads a small shard.
const MAX_CHAIN_LENGTH: usize = 288;
/// A large shard's chain may have one layer for each of this many bytes of its base. Copying a shard
/// that hardly changes then costs that much for each copy on average, whatever its size.
const BASE_BYTES_PER_LAYER: u64 = 256 << 10;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub(super) format_version: u32,
    /// Identifies the cluster that wrote the layers.
    pub(super) cluster_id: String,
    /// `None` in format 1.
    pub(super) world: Option<WorldId>,
    pub snapshot: SnapshotInfo,
    pub map: WorldMap,
    /// The cluster's `worldcut.toml`.
    pub config: String,
    /// Every history up to the time of the push. Format 1 has `restores` instead.
    pub(super) lineage: Option<Lineage>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) restores: Vec<Restore>,
    /// The tags of the handlers that an operator had quarantined, as of the last push for which
    /// this was the newest copy.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) quarantined_tags: Vec<u32>,
    /// The banned players, as of that push too.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(super) banned_actors: BTreeSet<worldcut_protocol::ids::ObjectId>,
    /// The nodes' [ids](worldcut_protocol::protocol::telemetry::Telemetry::disk_id), as of that push too.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(super) disk_ids: BTreeSet<u64>,
    /// The id and the [fingerprint](compute_fingerprint) of each snapshot at which a layer of the
    /// longest chain ends, in ascending order. Every chain's layers end at a suffix of them.
    #[serde(default)]
    pub(super) layer_ends: Vec<(Epoch, String)>,
    /// Indexed by shard.
    pub(super) chains: Vec<Chain>,
    /// The layers of the [segments](super::segments) that lead from the chains to `snapshot`. A
    /// manifest in a backup has none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) segments: Vec<PackedLayers>,
}

/// The layers that lead one shard from epoch 0 to the snapshot.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Chain {
    layer_count: usize,
    base_bytes: u64,
    delta_bytes: u64,
    /// A hash of the layers' ETags, from when each was last known to be intact.
    e_tag_digest: u64,
    /// Only in format 1: the epoch at which each layer ends.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    epochs: Vec<Epoch>,
}

#[derive(Debug, Deserialize, thiserror::Error)]
#[error("the backup has format {format_version}; this build reads 1 to {FORMAT_VERSION}")]
pub(super) struct UnsupportedFormat {
    pub format_version: u32,
}

impl Chain {
    pub(super) fn is_empty(&self) -> bool {
        self.layer_count == 0
    }

    /// A chain ends when its deltas outweigh its base, so a restore reads about twice the world at
    /// most.
    pub(super) fn is_extensible(&self) -> bool {
        let max_length = MAX_CHAIN_LENGTH.max((self.base_bytes / BASE_BYTES_PER_LAYER) as usize);
        self.layer_count < max_length && self.delta_bytes < self.base_bytes
    }

    pub(super) fn push_layer(&mut self, layer: LayerId, byte_count: u64, e_tag: Option<&str>) {
        match layer.from {
            0 => *self = Self { base_bytes: byte_count, ..Self::default() },
            _ => self.delta_bytes += byte_count,
        }
        self.layer_count += 1;
        let e_tag = e_tag.unwrap_or_default().trim_matches('"');
        self.e_tag_digest = xxh3_64_with_seed(e_tag.as_bytes(), self.e_tag_digest);
    }
}

impl Manifest {
    pub(super) fn encode(&self) -> Bytes {
        encode_with_checksum(self)
    }

    /// Decodes the manifest of snapshot `id`. The outer error is damage.
    pub(super) fn decode(id: Epoch, json: &[u8]) -> Result<Result<Self, UnsupportedFormat>> {
        let has_checksum = has_checksum(json);
        if has_checksum {
            let format: UnsupportedFormat = serde_json::from_slice(json)?;
            if format.format_version != FORMAT_VERSION {
                return Ok(Err(format));
            }
        }
        let manifest: Self = serde_json::from_slice(json)?;
        let (version, actual_id) = (manifest.format_version, manifest.snapshot.id);
        ensure!(
            has_checksum || (version == 1 && manifest.layer_ends.is_empty()),
            "it has backup format {version} and fails its checksum"
        );
        ensure!(actual_id == id, "it describes snapshot {actual_id}");
        let (actual, expected) = (manifest.chains.len(), manifest.map.get_shard_count().max(1));
        ensure!(actual == expected, "it has {actual} chains for {expected} shards");
        for shard in manifest.map.list_shards() {
            let end = manifest.list_layers(shard).last().map(|layer| layer.to);
            ensure!(end == Some(id), "the chain of shard {shard} does not end at snapshot {id}");
        }
        Ok(Ok(manifest))
    }

    /// Returns the bytes that a restore reads.
    pub(crate) fn get_byte_count(&self) -> u64 {
        let chain_sizes = self.chains.iter().map(|chain| chain.base_bytes + chain.delta_bytes);
        chain_sizes.chain(self.segments.iter().map(PackedLayers::get_byte_count)).sum()
    }

    /// Names the snapshot across histories. Format 1 does not, so `fallback` locates it.
    pub(super) fn locate_snapshot(&self, fallback: &Lineage) -> SnapshotRef {
        self.lineage.as_ref().unwrap_or(fallback).locate(self.snapshot.id)
    }

    /// Returns whether a world that has `lineage` descends from the snapshot.
    pub(super) fn is_ancestor_of_world(&self, lineage: &Lineage) -> bool {
        let world = SnapshotRef { history: lineage.get_current().id, epoch: Epoch::MAX };
        lineage.is_ancestor(self.locate_snapshot(lineage), world)
    }

    /// Returns the snapshot's generation. `manager recover` records 0 for a snapshot that only the
    /// stores know. The first generation of the history that pushed it is then an upper bound.
    pub(super) fn get_max_generation(&self) -> Generation {
        match (self.snapshot.generation, &self.lineage) {
            (0, Some(lineage)) => lineage.get_current().first_generation,
            (generation, _) => generation,
        }
    }

    /// Returns the snapshot at which the last deltas start.
    pub(super) fn get_parent_id(&self) -> Option<Epoch> {
        self.layer_ends.iter().nth_back(1).map(|(id, _)| *id)
    }

    /// Removes the `layer_ends` that no chain reaches.
    pub(super) fn trim_layer_ends(&mut self) {
        let max_length = self.chains.iter().map(|chain| chain.layer_count).max().unwrap_or(0);
        self.layer_ends.drain(..self.layer_ends.len() - max_length);
    }

    /// Lists the layers of `shard` in the order in which they apply.
    pub(super) fn list_layers(&self, shard: ShardId) -> impl Iterator<Item = LayerId> {
        let chain = &self.chains[shard.to_index()];
        let ends = &self.layer_ends[self.layer_ends.len().saturating_sub(chain.layer_count)..];
        chain.epochs.iter().chain(ends.iter().map(|(id, _)| id)).scan(0, move |from, to| {
            Some(LayerId { shard, from: std::mem::replace(from, *to), to: *to })
        })
    }

    pub(super) fn get_shard_prefix(&self, shard: ShardId) -> Path {
        format!("{LAYERS_PREFIX}/{}/{shard}", self.cluster_id).into()
    }

    pub(super) fn get_layer_path(&self, LayerId { shard, from, to }: LayerId) -> Path {
        let name = match self.layer_ends.binary_search_by_key(&to, |(id, _)| *id) {
            Ok(index) => format!("{from}-{to}.{}", self.layer_ends[index].1),
            // Format 1 has no fingerprints.
            Err(_) => format!("{from}-{to}"),
        };
        self.get_shard_prefix(shard).join(name)
    }
}

/// Returns a JSON object whose first field is a checksum of the bytes after it.
pub(super) fn encode_with_checksum(value: &impl Serialize) -> Bytes {
    let json = serde_json::to_vec(value).expect("manifests and segments are valid JSON");
    [format_header(&json[1..]).as_bytes(), &json[1..]].concat().into()
}

pub(super) fn has_checksum(json: &[u8]) -> bool {
    json.split_at_checked(format_header(&[]).len())
        .is_some_and(|(header, fields)| header == format_header(fields).as_bytes())
}

fn format_header(fields: &[u8]) -> String {
    format!(r#"{{"checksum":"{:016x}","#, xxh3_64(fields))
}

/// Distinguishes snapshots that have the same id. The leader's record of the completion does so
/// even if the histories have the same id, as after a running virtual machine was cloned.
pub(super) fn compute_fingerprint(snapshot: SnapshotRef, info: &SnapshotInfo) -> String {
    let record = (snapshot, info.generation, info.unix_time_ms, info.tick, info.byte_count);
    format!("{:016x}", xxh3_64(&codec::encode(&record)))
}

/// Returns the `from` and `to` epochs of a result of [`Manifest::get_layer_path`].
pub(super) fn parse_layer_epochs(path: &Path) -> Option<(Epoch, Epoch)> {
    let (from, to) = path.filename()?.split('.').next()?.split_once('-')?;
    Some((from.parse().ok()?, to.parse().ok()?))
}
