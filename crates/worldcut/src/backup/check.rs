//! Finds the chains of a copy that a restore could not read.
//!
//! A listing reveals each layer that was deleted or rewritten since the push. Only a download
//! reveals a medium's silent corruption, so chains are also scrubbed.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::{StreamExt, stream};
use tokio_util::task::AbortOnDropHandle;
use worldcut_protocol::ids::ShardId;

use super::manifest::Chain;
use super::objects::{Damage, catch_unreadable};
use super::{Backup, MAX_CONCURRENT_REQUESTS, Manifest};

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
