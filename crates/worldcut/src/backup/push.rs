//! Copies retained snapshots from the stores to a backup.

use anyhow::{Context, Result, ensure};
use object_store::ObjectStoreExt;
use serde::Serialize;
use worldcut_core::archive::LayerId;
use worldcut_core::codec;
use worldcut_core::ids::{Epoch, ShardId};
use worldcut_core::origin::Origin;

use super::manifest::{Chain, FORMAT_VERSION, get_layer_path};
use super::{Backup, Manifest, ORIGINS_PREFIX, SNAPSHOTS_PREFIX};
use crate::admin::{AdminClient, SnapshotReader};
use crate::cluster::Cluster;

#[derive(Debug, Default, Serialize)]
pub struct PushReport {
    /// The snapshots that this push copied.
    pub snapshots: Vec<Epoch>,
    pub uploaded_bytes: u64,
}

impl Backup {
    /// Copies each retained snapshot that is newer than the backup's newest, oldest first.
    pub async fn push_snapshots(
        &self,
        cluster: &Cluster,
        admin: &AdminClient,
    ) -> Result<PushReport> {
        let cluster_id = cluster.read_id()?;
        let mut previous = self.find_newest_manifest().await?;
        let mut last_id = previous.as_ref().map_or(0, |manifest| manifest.snapshot.id);
        if previous.take_if(|manifest| manifest.cluster_id != cluster_id).is_some() {
            ensure!(
                self.is_successor(cluster.read_origin()?, last_id).await?,
                "the backup's newest snapshot, {last_id}, is another cluster's; use another location"
            );
        }
        let mut chains = previous.map_or_else(Vec::new, |manifest| manifest.chains);
        let mut report = PushReport::default();
        let end_id = admin.get_status().await?.newest_complete_snapshot;
        // Snapshots expire during a long push, so each one is chosen from a new list.
        while let Some(snapshot) = (admin.list_snapshots().await?.into_iter())
            .find(|snapshot| snapshot.is_retained && snapshot.id > last_id && snapshot.id <= end_id)
        {
            last_id = snapshot.id;
            let reader = admin.open_snapshot(Some(last_id)).await?;
            chains = self.push_layers(&reader, &cluster_id, &chains, &mut report).await?;
            let manifest = Manifest {
                format_version: FORMAT_VERSION,
                cluster_id: cluster_id.clone(),
                snapshot,
                map: cluster.get_topology().map,
                config: cluster.get_config().to_toml(),
                restores: Vec::new(),
                lineage: Some(reader.placement.lineage.clone()),
                chains: chains.clone(),
            };
            self.create_json(SNAPSHOTS_PREFIX, last_id, &manifest).await?;
            report.snapshots.push(last_id);
        }
        Ok(report)
    }

    /// Returns whether a cluster with `origin` was restored from this backup after snapshot `id`.
    async fn is_successor(&self, origin: Option<Origin>, id: Epoch) -> Result<bool> {
        let Some(origin) = origin.filter(|origin| origin.restore.first_epoch > id) else {
            return Ok(false);
        };
        let generation = origin.restore.generation.into();
        Ok(self.list_numbers(ORIGINS_PREFIX).await?.contains(&generation)
            && self.read_json::<Origin>(ORIGINS_PREFIX, generation).await? == origin)
    }

    /// Extends or replaces each shard's chain, so that it ends at the snapshot of `reader`.
    async fn push_layers(
        &self,
        reader: &SnapshotReader,
        cluster_id: &str,
        previous: &[Chain],
        report: &mut PushReport,
    ) -> Result<Vec<Chain>> {
        let push_shard = |reader, shard: ShardId| {
            let chain = previous.get(shard.to_index()).cloned().unwrap_or_default();
            self.clone().push_layer(reader, cluster_id.to_owned(), shard, chain)
        };
        let mut chains = Vec::new();
        let add_chain = |(chain, uploaded_bytes): (_, u64)| {
            chains.push(chain);
            report.uploaded_bytes += uploaded_bytes;
            Ok(())
        };
        reader.map_shards(push_shard, add_chain).await?;
        Ok(chains)
    }

    /// Returns the new chain, and the bytes uploaded: none if an interrupted push had the layer.
    async fn push_layer(
        self,
        reader: SnapshotReader,
        cluster_id: String,
        shard: ShardId,
        mut chain: Chain,
    ) -> Result<(Chain, u64)> {
        let (origins, to) = (chain.list_origins(), reader.get_snapshot().id);
        for layer in origins.iter().map(|from| LayerId { shard, from: *from, to }) {
            match self.store.head(&get_layer_path(&cluster_id, layer)).await {
                Ok(existing) => {
                    chain.push_layer(layer, existing.size);
                    return Ok((chain, 0));
                }
                Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(error).context("cannot read the backup"),
            }
        }
        let blocks = reader.read_blocks(shard, origins).await?;
        let layer = LayerId { to, ..blocks.first().context("a store sent no block")?.layer };
        let (path, bytes) = (get_layer_path(&cluster_id, layer), codec::encode(&blocks));
        drop(blocks);
        let byte_count = bytes.len() as u64;
        let result = self.store.put(&path, bytes.into()).await;
        result.with_context(|| format!("cannot write {path} to the backup"))?;
        chain.push_layer(layer, byte_count);
        Ok((chain, byte_count))
    }
}
