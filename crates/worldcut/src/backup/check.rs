//! Finds the chains of a copy, and the segments after it, that a restore could not read.
//!
//! A listing reveals each layer that was deleted or rewritten since the push. Only a download
//! reveals a medium's silent corruption, so chains are also scrubbed.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use object_store::path::Path;
use tokio_util::task::AbortOnDropHandle;
use worldcut_protocol::archive::LayerId;
use worldcut_protocol::ids::{Epoch, ShardId};

use super::manifest::Chain;
use super::objects::{Damage, catch_unreadable};
use super::packs::PackedLayers;
use super::restore::{LayerLocation, decode_layer};
use super::restore_point::{RestorePoint, SegmentObjects};
use super::{Backup, MAX_CONCURRENT_REQUESTS, Manifest, PACKS_PREFIX, SEGMENTS_PREFIX};

/// Checks the chains of one copy in turn, a few at a time, and scrubs none.
pub(super) struct RollingCheck {
    /// Its chains have the ETags that were last found intact.
    copy: Manifest,
    next_index: usize,
}

impl RollingCheck {
    pub(super) fn new(copy: Manifest) -> Self {
        Self { copy, next_index: 0 }
    }

    pub(super) fn get_copy_id(&self) -> Epoch {
        self.copy.snapshot.id
    }

    /// Returns whether the next chains are intact. After the last ones, it also reads the manifest.
    pub(super) async fn check_next(&mut self, backup: &Backup) -> Result<bool> {
        let copy = &self.copy;
        let shards = copy.map.list_shards().skip(self.next_index).take(MAX_CONCURRENT_REQUESTS);
        let checks = shards.map(|shard| backup.check_chain(copy, shard, false));
        let Ok(chains) = catch_unreadable(try_join_all(checks).await)? else { return Ok(false) };
        for chain in chains {
            self.copy.chains[self.next_index] = chain;
            self.next_index += 1;
        }
        self.next_index %= self.copy.chains.len();
        Ok(self.next_index > 0
            || catch_unreadable(backup.read_manifest(self.get_copy_id()).await)?.is_ok())
    }
}

impl Backup {
    /// Returns, for each shard, its chain with the current ETags or a description of its damage.
    /// Every chain whose ETags have changed is downloaded, and so are the others, from a random
    /// shard on, until `scrub_duration` has passed.
    pub(super) async fn check_chains(
        &self,
        manifest: &Manifest,
        scrub_duration: Duration,
    ) -> Result<Vec<Result<Chain, String>>> {
        let mut shards: Vec<_> = manifest.map.list_shards().collect();
        let first_index = rand::random_range(0..shards.len());
        shards.rotate_left(first_index);
        let (manifest, start) = (Arc::new(manifest.clone()), Instant::now());
        let spawn_check = |shard| {
            let (backup, manifest) = (self.clone(), manifest.clone());
            let is_scrubbed = start.elapsed() < scrub_duration;
            AbortOnDropHandle::new(tokio::spawn(async move {
                catch_unreadable(backup.check_chain(&manifest, shard, is_scrubbed).await)
            }))
        };
        let mut results = stream::iter(shards).map(spawn_check).buffered(MAX_CONCURRENT_REQUESTS);
        let mut chains = Vec::new();
        while let Some(result) = results.next().await {
            chains.push(result??);
        }
        chains.rotate_right(first_index);
        Ok(chains)
    }

    async fn check_chain(
        &self,
        manifest: &Manifest,
        shard: ShardId,
        is_scrubbed: bool,
    ) -> Result<Chain> {
        let objects = self.list_objects(&manifest.get_shard_prefix(shard)).await?;
        let objects: HashMap<_, _> = objects.iter().map(|meta| (&meta.location, meta)).collect();
        let mut actual = Chain::default();
        for layer in manifest.list_layers(shard) {
            let path = manifest.get_layer_path(layer);
            let object = objects.get(&path).copied().ok_or(Damage(path))?;
            actual.push_layer(layer, object.size, object.e_tag.as_deref());
        }
        if is_scrubbed || actual != manifest.chains[shard.to_index()] {
            self.read_shard(manifest, shard, |_| Ok(())).await?;
        }
        Ok(actual)
    }

    /// Records the first pack of `point` that is missing, or has the wrong size. The packs of the
    /// segments that `is_scrubbed` accepts are also downloaded.
    pub(super) async fn check_packs(
        &self,
        point: &mut RestorePoint,
        is_scrubbed: impl Fn(&PackedLayers) -> bool,
    ) -> Result<()> {
        if point.damage.is_some() {
            return Ok(());
        }
        let manifest = &point.manifest;
        let lost =
            self.find_lost_object(&manifest.cluster_id, point.base_id, &point.objects).await?;
        let mut damage = None;
        for layers in &manifest.segments {
            let result = match &lost {
                Some((id, path)) if *id == layers.to => Err(Damage(path.clone()).into()),
                _ if is_scrubbed(layers) => self.scrub_packs(manifest, layers).await,
                _ => Ok(()),
            };
            if let Err(cause) = catch_unreadable(result)? {
                damage = Some((layers.from, cause));
                break;
            }
        }
        if let Some((last_intact_id, cause)) = damage {
            point.record_damage(last_intact_id, &cause);
        }
        Ok(())
    }

    /// Returns the first of `objects` that is missing or has another size, and the snapshot at which
    /// its segment ends. The segments continue snapshot `base_id`.
    pub(super) async fn find_lost_object(
        &self,
        cluster_id: &str,
        base_id: Epoch,
        objects: &SegmentObjects,
    ) -> Result<Option<(Epoch, Path)>> {
        let Some(last_id) = objects.keys().last().filter(|id| **id > base_id) else {
            return Ok(None);
        };
        // Names sort by their first id while the number of its digits stays the same.
        let min_name = Some(base_id.to_string()).filter(|it| it.len() == last_id.to_string().len());
        let mut sizes = HashMap::new();
        for prefix in [SEGMENTS_PREFIX, PACKS_PREFIX] {
            let prefix = format!("{prefix}/{cluster_id}").into();
            let listed = self.list_objects_after(&prefix, min_name.as_deref()).await?;
            sizes.extend(listed.into_iter().map(|object| (object.location, object.size)));
        }
        Ok(objects.range(base_id + 1..).find_map(|(id, objects)| {
            let (path, _) = objects.iter().find(|(path, size)| sizes.get(path) != Some(size))?;
            Some((*id, path.clone()))
        }))
    }

    /// Downloads each pack of one segment of `manifest` in one request, and verifies its layers.
    async fn scrub_packs(&self, manifest: &Manifest, layers: &PackedLayers) -> Result<()> {
        let mut packs = HashMap::<_, Vec<_>>::new();
        for shard in manifest.map.list_shards() {
            let LayerLocation { layer, path, range } =
                layers.locate_layer(&manifest.cluster_id, shard);
            packs.entry(path).or_default().extend(range.map(|range| (layer, range)));
        }
        let spawn_scrub = |(path, extents): (Path, Vec<(LayerId, Range<u64>)>)| {
            let verify = |pack: Bytes| {
                extents.into_iter().try_for_each(|(layer, range)| {
                    let bytes = pack.get(range.start as usize..range.end as usize);
                    decode_layer(bytes.context("it is truncated")?, layer).map(drop)
                })
            };
            let backup = self.clone();
            AbortOnDropHandle::new(tokio::spawn(
                async move { backup.read_object(&path, verify).await },
            ))
        };
        let mut results =
            stream::iter(packs).map(spawn_scrub).buffered(MAX_CONCURRENT_REQUESTS).boxed();
        while let Some(result) = results.next().await {
            result??;
        }
        Ok(())
    }
}

/// Summarizes the damage in a result of [`Backup::check_chains`], if it has any.
pub(super) fn describe_damage(
    manifest: &Manifest,
    chains: &[Result<Chain, String>],
) -> Option<String> {
    let mut errors = chains.iter().filter_map(|chain| chain.as_ref().err());
    let (first, count, id) = (errors.next()?, 1 + errors.count(), manifest.snapshot.id);
    Some(format!("the copy of snapshot {id} has {count} unreadable shard(s): {first}"))
}
