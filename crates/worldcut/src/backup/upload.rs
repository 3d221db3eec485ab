//! Copies the layers of one snapshot from the stores.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use object_store::ObjectStoreExt;
use worldcut_protocol::archive::LayerId;
use worldcut_protocol::codec;
use worldcut_protocol::ids::{Epoch, ShardId};

use super::manifest::Chain;
use super::objects::catch_unreadable;
use super::restore::{LayerLocation, is_whole_path};
use super::{Backup, Manifest};
use crate::admin::SnapshotReader;

impl Backup {
    /// Extends or replaces the chain of each shard of `reader`, so that it ends at the snapshot of
    /// `manifest`. Returns the bytes uploaded.
    pub(super) async fn upload_layers(
        &self,
        reader: &SnapshotReader,
        manifest: &mut Manifest,
    ) -> Result<u64> {
        let (draft, mut total_bytes) = (Arc::new(manifest.clone()), 0);
        let upload_shard = |reader, shard: ShardId| {
            let (backup, draft) = (self.clone(), draft.clone());
            async move {
                let mut chain = draft.chains[shard.to_index()].clone();
                let byte_count = backup.upload_layer(&reader, &draft, shard, &mut chain).await?;
                Ok((shard, chain, byte_count))
            }
        };
        let set_chain = |(shard, chain, byte_count): (ShardId, _, u64)| {
            manifest.chains[shard.to_index()] = chain;
            total_bytes += byte_count;
            Ok(())
        };
        reader.map_shards(upload_shard, set_chain).await?;
        Ok(total_bytes)
    }

    /// Adds a layer to `chain`. Returns the bytes uploaded: none if another push has left it intact.
    async fn upload_layer(
        &self,
        reader: &SnapshotReader,
        draft: &Manifest,
        shard: ShardId,
        chain: &mut Chain,
    ) -> Result<u64> {
        let parent_id = draft.get_parent_id().filter(|_| chain.is_extensible());
        let (origins, to): (Vec<Epoch>, _) =
            (parent_id.into_iter().chain([0]).collect(), draft.snapshot.id);
        for layer in origins.iter().map(|from| LayerId { shard, from: *from, to }) {
            let path = draft.get_layer_path(layer);
            let existing = match self.store.head(&path).await {
                Err(object_store::Error::NotFound { .. }) => continue,
                // An unreadable file is written again.
                Err(_) if self.directory.is_some() => continue,
                result => result.with_context(|| format!("cannot read {path} from the backup"))?,
            };
            let location = LayerLocation { layer, path, range: None };
            if catch_unreadable(self.read_layer(&location).await)?.is_ok() {
                chain.push_layer(layer, existing.size, existing.e_tag.as_deref());
                return Ok(0);
            }
        }
        let (layer, bytes) = fetch_layer(reader, shard, origins).await?;
        let byte_count = bytes.len() as u64;
        let e_tag = self.write_object(&draft.get_layer_path(layer), bytes.into()).await?;
        chain.push_layer(layer, byte_count, e_tag.as_deref());
        Ok(byte_count)
    }
}

/// Returns the encoded blocks that lead `shard` from one of `origins` to the snapshot of `reader`.
pub(super) async fn fetch_layer(
    reader: &SnapshotReader,
    shard: ShardId,
    origins: Vec<Epoch>,
) -> Result<(LayerId, Vec<u8>)> {
    let blocks = reader.read_blocks(shard, origins).await?;
    let first = blocks.first().with_context(|| format!("no block of shard {shard} arrived"))?;
    let layer = LayerId { to: reader.get_snapshot().id, ..first.layer };
    ensure!(is_whole_path(&blocks, layer), "a store's blocks do not form {layer:?}");
    Ok((layer, codec::encode(&blocks)))
}
