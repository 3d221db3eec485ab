//! Reads a copied snapshot, to verify it or to start a new cluster from it.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use object_store::path::Path;
use worldcut_core::archive::{Block, LayerId, ShardImage};
use worldcut_core::codec;
use worldcut_core::ids::{Epoch, Generation, MAX_GENERATION, ShardId};
use worldcut_core::lineage::Restore;
use worldcut_core::origin::Origin;

use super::lineages::collect_histories;
use super::objects::{catch_damage, get_json_path};
use super::{
    Backup, DISPLACED_PREFIX, MAX_CONCURRENT_REQUESTS, Manifest, ORIGINS_PREFIX, SNAPSHOTS_PREFIX,
};
use crate::admin::{Recount, SnapshotReader, Verification};

/// The lost cluster went on after its last push, so a restore skips numbers that it may have used.
/// The skip is random, because another copy of the backup may be restored too. An id has 20 bits
/// for its generation, which leaves room for about 340 restores.
const SKIPPED_GENERATIONS: Range<Generation> = 1_024..5_120;
/// At least nine years of snapshots at the default interval. The epoch also sets the id counters.
const SKIPPED_EPOCHS: Range<Epoch> = 1 << 32..1 << 40;

impl Backup {
    /// Passes the blocks of `shard` to `apply`, one layer at a time.
    pub(crate) async fn read_shard(
        &self,
        manifest: &Manifest,
        shard: ShardId,
        mut apply: impl FnMut(&[Block]) -> Result<()>,
    ) -> Result<()> {
        for layer in manifest.list_layers(shard) {
            let path = manifest.get_layer_path(layer);
            let blocks = self.read_layer(layer, &path).await?;
            apply(&blocks).with_context(|| format!("cannot load {path} from the backup"))?;
        }
        Ok(())
    }

    /// Downloads the blocks of `layer`, and verifies their checksums.
    pub(super) async fn read_layer(&self, layer: LayerId, path: &Path) -> Result<Vec<Block>> {
        let decode = |bytes: bytes::Bytes| {
            let blocks: Vec<Block> = codec::decode(&bytes)?;
            ensure!(is_whole_path(&blocks, layer), "its blocks do not form {layer:?}");
            blocks.iter().try_for_each(Block::verify)?;
            Ok(blocks)
        };
        self.read_object(path, decode).await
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

    /// Reserves generations and epochs for a cluster that starts from `restored`. They are above
    /// those of every copied snapshot, and of every cluster that was restored from this backup.
    pub(crate) async fn claim_origin(&self, restored: &Manifest) -> Result<Origin> {
        let ids = self.list_numbers(SNAPSHOTS_PREFIX).await?;
        let newest = self.find_last_intact_manifest(&ids).await?;
        let newest = newest.context("the backup has no intact manifest")?;
        // The name of a damaged object still gives a lower bound.
        let (mut generation, mut epoch) = (newest.snapshot.generation, ids[ids.len() - 1]);
        epoch = self.list_numbers(DISPLACED_PREFIX).await?.into_iter().fold(epoch, Epoch::max);
        for number in self.list_numbers(ORIGINS_PREFIX).await?.into_iter().rev() {
            generation = generation.max(number.try_into()?);
            if let Some(claimed) = self.find_origin(number).await? {
                epoch = epoch.max(claimed.restore.first_epoch);
                break;
            }
        }
        let generation = generation + rand::random_range(SKIPPED_GENERATIONS);
        ensure!(
            generation + SKIPPED_GENERATIONS.start <= MAX_GENERATION,
            "the backup's restores have used up the {MAX_GENERATION} generations that an id can name"
        );
        let first_epoch = epoch + rand::random_range(SKIPPED_EPOCHS);
        let restore = Restore { snapshot: restored.snapshot.id, generation, first_epoch };
        let origin = Origin {
            restore,
            earlier_lineage: collect_histories(&newest, restored),
            earlier_restores: newest.restores,
            quarantined_tags: newest.quarantined_tags,
        };
        let path = get_json_path(ORIGINS_PREFIX, generation.into());
        let is_created = self.create_object(&path, serde_json::to_vec(&origin)?.into()).await?;
        ensure!(is_created, "a concurrent restore has claimed generation {generation}; try again");
        Ok(origin)
    }

    /// Returns the claim of `generation`, unless it is missing or damaged.
    pub(super) async fn find_origin(&self, generation: u64) -> Result<Option<Origin>> {
        let path = get_json_path(ORIGINS_PREFIX, generation);
        let result = self.read_object(&path, |json| Ok(serde_json::from_slice(&json)?)).await;
        Ok(catch_damage(result)?.ok())
    }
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
