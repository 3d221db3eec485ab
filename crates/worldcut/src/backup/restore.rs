//! Reads a copied snapshot, to verify it or to start a new cluster from it.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use object_store::ObjectStoreExt;
use worldcut_core::archive::{Block, LayerId, ShardImage};
use worldcut_core::codec;
use worldcut_core::ids::{Epoch, Generation, MAX_GENERATION, ShardId};
use worldcut_core::lineage::Restore;
use worldcut_core::origin::Origin;

use super::manifest::get_layer_path;
use super::{Backup, MAX_CONCURRENT_REQUESTS, Manifest, ORIGINS_PREFIX};
use crate::admin::{Recount, Verification};

/// The lost cluster went on after its last push, so a restore skips numbers that it may have used.
/// The skip is random, because another copy of the backup may be restored too. An id has 20 bits
/// for its generation, which leaves room for about 340 restores.
const SKIPPED_GENERATIONS: Range<Generation> = 1_024..5_120;
/// At least nine years of snapshots at the default interval. The epoch also sets the id counters.
const SKIPPED_EPOCHS: Range<Epoch> = 1 << 32..1 << 40;

impl Backup {
    /// Passes the blocks of `shard` to `apply`, one layer at a time.
    pub async fn read_shard(
        &self,
        manifest: &Manifest,
        shard: ShardId,
        mut apply: impl FnMut(&[Block]) -> Result<()>,
    ) -> Result<()> {
        let last_epoch = manifest.list_layers(shard).last().map(|layer| layer.to);
        let id = manifest.snapshot.id;
        ensure!(last_epoch == Some(id), "the manifest of snapshot {id} lacks shard {shard}");
        for layer in manifest.list_layers(shard) {
            let path = get_layer_path(&manifest.cluster_id, layer);
            let read_layer = async {
                let bytes = self.store.get(&path).await?.bytes().await?;
                let blocks: Vec<Block> = codec::decode(&bytes)?;
                ensure!(is_whole_path(&blocks, layer), "its blocks do not form {layer:?}");
                apply(&blocks)
            };
            read_layer.await.with_context(|| format!("cannot read {path} from the backup"))?;
        }
        Ok(())
    }

    /// Downloads a snapshot, and recounts it as `snapshot verify` does.
    pub async fn verify_snapshot(
        &self,
        manifest: &Manifest,
        progress: ProgressBar,
    ) -> Result<Verification> {
        let recount_shard = async |shard| {
            let (mut image, mut recount) = (ShardImage::default(), Recount::default());
            let apply =
                |blocks: &[Block]| Ok(blocks.iter().try_for_each(|b| image.apply_block(b))?);
            self.read_shard(manifest, shard, apply).await?;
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

    /// Reserves generations and epochs for a cluster that starts from `snapshot`. They are above
    /// those of every copied snapshot, and of every cluster that was restored from this backup.
    pub async fn claim_origin(&self, snapshot: Epoch) -> Result<Origin> {
        let newest = self.find_manifest(None).await?;
        let (mut generation, mut epoch) = (newest.snapshot.generation, newest.snapshot.id);
        if let Some(number) = self.list_numbers(ORIGINS_PREFIX).await?.pop() {
            let claimed = self.read_json::<Origin>(ORIGINS_PREFIX, number).await?.restore;
            (generation, epoch) =
                (generation.max(claimed.generation), epoch.max(claimed.first_epoch));
        }
        let generation = generation + rand::random_range(SKIPPED_GENERATIONS);
        ensure!(
            generation + SKIPPED_GENERATIONS.start <= MAX_GENERATION,
            "the backup's restores have used up the {MAX_GENERATION} generations that an id can name"
        );
        let first_epoch = epoch + rand::random_range(SKIPPED_EPOCHS);
        let restore = Restore { snapshot, generation, first_epoch };
        let origin =
            Origin { restore, earlier_lineage: newest.lineage, earlier_restores: newest.restores };
        self.create_json(ORIGINS_PREFIX, generation.into(), &origin).await?;
        Ok(origin)
    }
}

/// Returns whether `blocks` are whole layers that lead from `expected.from` to `expected.to`. Each
/// block's checksum covers the fields that are compared here.
fn is_whole_path(blocks: &[Block], expected: LayerId) -> bool {
    let end = blocks.iter().try_fold((expected.from, 0), |(epoch, index), block| {
        let Block { layer, is_last, .. } = *block;
        let is_next = (layer.shard, layer.from, block.index) == (expected.shard, epoch, index);
        is_next.then_some(if is_last { (layer.to, 0) } else { (epoch, index + 1) })
    });
    end == Some((expected.to, 0))
}
