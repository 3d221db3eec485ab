//! Deletes the [segments](super::segments) that later copies have replaced.

use std::time::Duration;

use anyhow::Result;
use object_store::ObjectMeta;
use worldcut_protocol::ids::Epoch;

use super::manifest::parse_layer_epochs;
use super::pending::is_expired;
use super::{Backup, Listing, PACKS_PREFIX, SEGMENTS_PREFIX};

impl Backup {
    /// Keeps the segments of the last `kept_duration` before the newest copy of `listing`, and those
    /// after each cluster's last copy or after `base_id`. Returns the size of the others, which it deletes.
    pub(super) async fn prune_segments(
        &self,
        listing: &Listing,
        kept_duration: Duration,
        base_id: Option<Epoch>,
    ) -> Result<u64> {
        let mut byte_count = 0;
        for prefix in [SEGMENTS_PREFIX, PACKS_PREFIX] {
            for cluster in self.list_prefixes(&prefix.into()).await? {
                let cluster_id = cluster.filename().unwrap_or_default();
                let max_id = find_max_expired_id(listing, cluster_id, kept_duration);
                let max_id = max_id.map(|id| id.min(base_id.unwrap_or(id)));
                let is_unused = |object: &ObjectMeta| {
                    let Some((_, to)) = parse_layer_epochs(&object.location) else { return false };
                    // A cluster without a copy may be taking over.
                    max_id.map_or_else(|| is_expired(object), |max_id| to <= max_id)
                };
                let objects = self.list_objects(&cluster).await?;
                let unused = objects.into_iter().filter(is_unused);
                let (sizes, paths): (Vec<_>, _) = unused.map(|it| (it.size, it.location)).unzip();
                self.delete_objects(paths).await?;
                byte_count += sizes.iter().sum::<u64>();
            }
        }
        Ok(byte_count)
    }
}

/// Returns the last copy of `cluster_id` that is `kept_duration` older than the backup's newest, or
/// else its first copy, since no segment before that can be restored. Returns `None` if the cluster has no copy.
fn find_max_expired_id(
    listing: &Listing,
    cluster_id: &str,
    kept_duration: Duration,
) -> Option<Epoch> {
    let (ids, newest) = (listing.ids_by_cluster.get(cluster_id)?, &listing.copies.last()?.0);
    let snapshots = listing.copies.iter().map(|(snapshot, _)| snapshot);
    // `manager recover` records time 0 for a snapshot that only the stores know.
    let mut own = snapshots.filter(|it| ids.contains(&it.id) && it.unix_time_ms > 0);
    let get_age = |time_ms| Duration::from_millis(newest.unix_time_ms.saturating_sub(time_ms));
    let expired = own.rfind(|it| get_age(it.unix_time_ms) >= kept_duration);
    // A damaged manifest may be repairable.
    let first_id = ids.iter().chain(listing.damaged.iter().map(|(id, _)| id)).min();
    expired.map(|it| it.id).or(first_id.copied())
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::protocol::admin::SnapshotInfo;

    use super::*;

    #[test]
    fn segments_expire_up_to_a_copy_of_their_own_cluster() {
        let build_copy =
            |id| (SnapshotInfo { id, unix_time_ms: id * 1000, ..Default::default() }, 0);
        let listing = Listing {
            copies: [10, 20, 30, 40].map(build_copy).into(),
            ids_by_cluster: [("old".into(), [10].into()), ("new".into(), [20, 30, 40].into())]
                .into(),
            ..Listing::default()
        };
        let find_id =
            |cluster, kept_s| find_max_expired_id(&listing, cluster, Duration::from_secs(kept_s));
        assert_eq!(
            [0, 15, 25].map(|kept_s| find_id("new", kept_s)),
            [Some(40), Some(20), Some(20)]
        );
        assert_eq!([0, 35].map(|kept_s| find_id("old", kept_s)), [Some(10), Some(10)]);
        assert_eq!(find_id("other", 0), None);
    }
}
