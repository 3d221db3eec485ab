//! `snapshot check`: a dry run of one build of a game against a snapshot.

use std::sync::Arc;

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
        let check_shard = |reader: Self, shard: ShardId| {
            let game = game.clone();
            async move {
                let image = reader.read_shard(shard).await?;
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
