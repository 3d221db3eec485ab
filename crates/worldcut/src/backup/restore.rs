//! Reads a copied snapshot, to verify it or to start a new cluster from it.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use object_store::path::Path;
use worldcut_protocol::archive::{Block, LayerId, ShardImage};
use worldcut_protocol::codec;
use worldcut_protocol::ids::ShardId;

use super::{Backup, MAX_CONCURRENT_REQUESTS, Manifest};
use crate::admin::{Recount, SnapshotReader, Verification};

/// The object that has the blocks of `layer`, in `range` if it is a pack.
pub(super) struct LayerLocation {
    pub layer: LayerId,
    pub path: Path,
    pub range: Option<Range<u64>>,
}

impl Backup {
    /// Passes the blocks of `shard` to `apply`, one layer at a time.
    pub(crate) async fn read_shard(
        &self,
        manifest: &Manifest,
        shard: ShardId,
        mut apply: impl FnMut(&[Block]) -> Result<()>,
    ) -> Result<()> {
        let locate_layer =
            |layer| LayerLocation { layer, path: manifest.get_layer_path(layer), range: None };
        let packed =
            manifest.segments.iter().map(|it| it.locate_layer(&manifest.cluster_id, shard));
        let locations: Vec<_> =
            manifest.list_layers(shard).map(locate_layer).chain(packed).collect();
        let base_index = locations.iter().rposition(|it| it.layer.from == 0).unwrap_or(0);
        let read_layer = |location: LayerLocation| async move {
            self.read_layer(&location).await.map(|blocks| (blocks, location.path))
        };
        let reads = stream::iter(locations).skip(base_index).map(read_layer);
        let mut layers = reads.buffered(MAX_CONCURRENT_REQUESTS).boxed();
        while let Some((blocks, path)) = layers.try_next().await? {
            apply(&blocks).with_context(|| format!("cannot load {path} from the backup"))?;
        }
        Ok(())
    }

    /// Downloads the blocks of a layer, and verifies their checksums.
    pub(super) async fn read_layer(&self, location: &LayerLocation) -> Result<Vec<Block>> {
        let decode = |bytes: bytes::Bytes| decode_layer(&bytes, location.layer);
        self.read_range(&location.path, location.range.clone(), decode).await
    }

    /// Downloads a snapshot, and recounts it as `snapshot verify` does. Fails if a shard differs
    /// from that of `original`.
    pub(crate) async fn verify_snapshot(
        &self,
        manifest: &Manifest,
        original: Option<&SnapshotReader>,
        progress: ProgressBar,
    ) -> Result<Verification> {
        let map = original.map_or(manifest.map, |it| it.placement.topology.map);
        ensure!(
            map == manifest.map,
            "the backup has {:?}, but the cluster has {map:?}",
            manifest.map
        );
        let recount_shard = async |shard| {
            let (mut image, mut recount) = (ShardImage::default(), Recount::default());
            let apply =
                |blocks: &[Block]| Ok(blocks.iter().try_for_each(|b| image.apply_block(b))?);
            self.read_shard(manifest, shard, apply).await?;
            if let Some(original) = original {
                let (id, is_equal) =
                    (manifest.snapshot.id, original.read_shard(shard).await? == image);
                ensure!(is_equal, "shard {shard} of snapshot {id} differs from the cluster's");
            }
            recount.intact_replica_count = 1;
            recount.add_image(shard, &image).map(|()| recount)
        };
        let shard_count = manifest.map.get_shard_count();
        progress.set_length(shard_count as u64);
        let shards = stream::iter(manifest.map.list_shards());
        let mut recounts = shards.map(recount_shard).buffered(MAX_CONCURRENT_REQUESTS);
        let mut total = Recount::default();
        while let Some(recount) = recounts.try_next().await? {
            total.add_recount(recount);
            progress.inc(1);
        }
        Ok(total.build_verification(manifest.snapshot.id, shard_count))
    }
}

/// Decodes the blocks of `layer`, and verifies their checksums.
pub(super) fn decode_layer(bytes: &[u8], layer: LayerId) -> Result<Vec<Block>> {
    let blocks: Vec<Block> = codec::decode(bytes)?;
    ensure!(is_whole_path(&blocks, layer), "its blocks do not form {layer:?}");
    blocks.iter().try_for_each(Block::verify)?;
    Ok(blocks)
}

/// Returns whether `blocks` are whole layers that lead from `expected.from` to `expected.to`. Each
/// block's checksum covers the fields that are compared here.
pub(super) fn is_whole_path(blocks: &[Block], expected: LayerId) -> bool {
    let end = blocks.iter().try_fold((expected.from, 0), |(epoch, index), block| {
        let Block { layer, is_last, .. } = *block;
        let is_next = (layer.shard, layer.from, block.index) == (expected.shard, epoch, index);
        is_next.then_some(if is_last { (layer.to, 0) } else { (epoch, index + 1) })
    });
    end == Some((expected.to, 0))
}
