//! Finds one object in a snapshot, usually by asking for it in one or two shards.

use anyhow::{Result, ensure};
use futures_util::StreamExt;
use worldcut_protocol::ids::{ObjectId, ShardId};

use super::{ObjectRecord, SnapshotReader};

/// An id whose home shard does not exist.
#[derive(Debug, thiserror::Error)]
#[error("{0} is not an id of this world")]
pub(super) struct ForeignId(ObjectId);

impl SnapshotReader {
    /// Returns the object with its payload, or `None` if it does not exist in this snapshot.
    pub async fn find_object(&self, id: ObjectId) -> Result<Option<ObjectRecord>> {
        let home = id.get_home();
        ensure!(home.to_index() < self.placement.shards.len(), ForeignId(id));
        let location = match self.search_shard(home, id).await? {
            (None, Some(location)) => location,
            (found, _) => return Ok(found),
        };
        if location != home
            && let (found @ Some(_), _) = self.search_shard(location, id).await?
        {
            return Ok(found);
        }
        // The object was migrating at the cut, and only its target's in-flight log has it. The newest
        // snapshot usually names that target.
        let newest = self.admin.open_snapshot(None).await?;
        if let (_, Some(target)) = newest.search_shard(home, id).await?
            && ![home, location].contains(&target)
            && let (found @ Some(_), _) = self.search_shard(target, id).await?
        {
            return Ok(found);
        }
        let search = |reader: Self, shard| async move { reader.search_shard(shard, id).await };
        let mut results = std::pin::pin!(self.stream_shards(search)?);
        while let Some(result) = results.next().await {
            if let (found @ Some(_), _) = result? {
                return Ok(found);
            }
        }
        Ok(None)
    }

    /// Returns the object if `shard` holds it, and its location if `shard` is its home.
    async fn search_shard(
        &self,
        shard: ShardId,
        id: ObjectId,
    ) -> Result<(Option<ObjectRecord>, Option<ShardId>)> {
        let image = self.read_objects(shard, &[id]).await?;
        let mut found = None;
        self.visit_objects(shard, &image, |record| {
            found = found.take().or(Some(record).filter(|record| record.id == id));
        })?;
        Ok((found, image.find_location(id)?))
    }
}
