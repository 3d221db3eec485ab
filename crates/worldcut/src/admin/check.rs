//! `snapshot check`: a dry run of one build of a game against a snapshot.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use tokio::task::spawn_blocking;
use worldcut_core::api::Game;
use worldcut_core::compatibility::{Build, CompatibilityReport, TypeRecord};
use worldcut_protocol::codec;
use worldcut_protocol::ids::{ObjectId, ShardId};
use worldcut_protocol::rows::RowKey;

use super::SnapshotReader;

impl SnapshotReader {
    /// Returns what `shard` has recorded about the types of the builds that have run it.
    pub(crate) async fn read_type_record(&self, shard: ShardId) -> Result<TypeRecord> {
        Ok(TypeRecord::from_image(shard, &self.read_zone_object(shard).await?)?)
    }

    /// Checks every stored value as a server that runs `game` would before it starts. Also returns
    /// whether every shard was last run by a build with the same types and handlers.
    pub async fn check_game(&self, game: Arc<Game>) -> Result<(CompatibilityReport, bool)> {
        self.check_game_within(game, u64::MAX).await
    }

    /// Like [`Self::check_game`], but once it has read `max_bytes` of rows, it checks only the zone
    /// object of each further shard. That has the shard's type hash and layouts.
    pub async fn check_game_within(
        &self,
        game: Arc<Game>,
        max_bytes: u64,
    ) -> Result<(CompatibilityReport, bool)> {
        let read_bytes = Arc::new(AtomicU64::new(0));
        let check_shard = |reader: Self, shard: ShardId| {
            let (game, read_bytes) = (game.clone(), read_bytes.clone());
            async move {
                let image = match read_bytes.load(Ordering::Relaxed) < max_bytes {
                    true => reader.read_shard(shard).await?,
                    false => reader.read_zone_object(shard).await?,
                };
                let byte_count = image.rows.values().map(|row| row.len() as u64).sum();
                read_bytes.fetch_add(byte_count, Ordering::Relaxed);
                let check_image = move || {
                    let rows = image.rows.iter().map(|((id, key), row)| (*id, *key, &row[..]));
                    let report =
                        CompatibilityReport::check_shard(&game, rows, &image.tail.in_flight)?;
                    let stored = image.rows.get(&(ObjectId::from_zone(shard), RowKey::BUILD));
                    let stored = stored.map(|row| codec::decode::<Build>(row)).transpose()?;
                    let builds = stored.zip(game.get_build());
                    Ok((report, builds.is_some_and(|(old, new)| old.type_hash == new.type_hash)))
                };
                spawn_blocking(check_image).await?
            }
        };
        let (mut total, mut has_same_types) = (CompatibilityReport::default(), true);
        let add_shard = |(report, is_same): (_, bool)| {
            total.add_report(report);
            has_same_types &= is_same;
            Ok(())
        };
        self.map_shards(check_shard, add_shard).await?;
        Ok((total, has_same_types))
    }
}
