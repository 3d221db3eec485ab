//! The layers of a [segment](super::segments). Many share one object, so that the number of requests
//! follows the changed bytes, and not the number of shards.

use std::collections::BTreeMap;
use std::pin::pin;

use anyhow::Result;
use futures_util::TryStreamExt;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use worldcut_protocol::archive::LayerId;
use worldcut_protocol::ids::{Epoch, ShardId};

use super::restore::LayerLocation;
use super::upload::fetch_layer;
use super::{Backup, MAX_CONCURRENT_REQUESTS, PACKS_PREFIX};
use crate::admin::SnapshotReader;

/// A pack ends with the first layer that takes it to this size.
const PACK_BYTES: usize = 3 << 20;

/// The fewest layers from which an upload concludes that most shards have been rewritten.
const MIN_SAMPLE_COUNT: usize = 4;

/// Locates each shard's layer between two snapshots.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PackedLayers {
    pub from: Epoch,
    pub to: Epoch,
    /// Random, because two uploads between the same snapshots can have different bytes.
    nonce: u64,
    /// Indexed by shard.
    extents: Vec<Extent>,
}

/// The index of a pack, a range of its bytes, and whether the layer there is a base.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Extent(usize, u64, u64, bool);

impl PackedLayers {
    pub(super) fn count_shards(&self) -> usize {
        self.extents.len()
    }

    pub(super) fn get_byte_count(&self) -> u64 {
        self.extents.iter().map(|Extent(_, start, end, _)| end - start).sum()
    }

    /// Lists the path and the size of each pack.
    pub(super) fn list_packs(&self, cluster_id: &str) -> Vec<(Path, u64)> {
        let sizes = BTreeMap::from_iter(self.extents.iter().map(|it| (it.0, it.2)));
        sizes
            .into_iter()
            .map(|(index, size)| (self.get_pack_path(cluster_id, index), size))
            .collect()
    }

    pub(super) fn locate_layer(&self, cluster_id: &str, shard: ShardId) -> LayerLocation {
        let Extent(pack_index, start, end, is_base) = self.extents[shard.to_index()];
        LayerLocation {
            layer: LayerId { shard, from: if is_base { 0 } else { self.from }, to: self.to },
            path: self.get_pack_path(cluster_id, pack_index),
            range: Some(start..end),
        }
    }

    fn get_pack_path(&self, cluster_id: &str, index: usize) -> Path {
        let Self { from, to, nonce, .. } = self;
        format!("{PACKS_PREFIX}/{cluster_id}/{from}-{to}.{nonce:016x}.{index}").into()
    }
}

impl Backup {
    /// Uploads what leads each shard from snapshot `from` to that of `reader`. A shard that the
    /// stores have rewritten in between gets a base. With `stops_at_bases`, it returns `None` as soon as
    /// most layers so far are bases; a prune deletes the packs up to there.
    pub(super) async fn upload_packs(
        &self,
        cluster_id: &str,
        from: Epoch,
        reader: &SnapshotReader,
        stops_at_bases: bool,
    ) -> Result<Option<PackedLayers>> {
        let (to, shard_count) =
            (reader.get_snapshot().id, reader.placement.topology.map.get_shard_count());
        let mut layers = PackedLayers { from, to, nonce: rand::random(), extents: Vec::new() };
        let fetch =
            move |reader, shard| async move { fetch_layer(&reader, shard, vec![from, 0]).await };
        let mut fetched = pin!(reader.stream_shards(fetch)?);
        let (mut pack, mut pack_index, mut uploads) = (Vec::new(), 0, JoinSet::new());
        let mut base_count = 0;
        while let Some((layer, bytes)) = fetched.try_next().await? {
            base_count += usize::from(layer.from == 0);
            let sample_count = (layers.extents.len() + 1).max(MIN_SAMPLE_COUNT.min(shard_count));
            if stops_at_bases && 2 * base_count > sample_count {
                return Ok(None);
            }
            let start = pack.len() as u64;
            pack.extend(bytes);
            layers.extents.push(Extent(pack_index, start, pack.len() as u64, layer.from == 0));
            if pack.len() < PACK_BYTES && layers.extents.len() < shard_count {
                continue;
            }
            if uploads.len() == MAX_CONCURRENT_REQUESTS {
                uploads.join_next().await.transpose()?.transpose()?;
            }
            let (backup, bytes) = (self.clone(), std::mem::take(&mut pack).into());
            let path = layers.get_pack_path(cluster_id, pack_index);
            uploads.spawn(async move { backup.write_object(&path, bytes).await });
            pack_index += 1;
        }
        while let Some(result) = uploads.join_next().await {
            result??;
        }
        Ok(Some(layers))
    }
}
