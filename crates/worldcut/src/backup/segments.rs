//! The continuous part of a backup: the changes since its newest copy.
//!
//! A segment leads every shard from one snapshot to a later one. Its name has the id and the
//! fingerprint of both, so a listing shows which segments continue a copy. Only those that continue
//! the newest copy count, so the rules that decide who may push also decide whose segments count.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use worldcut_protocol::ids::Epoch;
use worldcut_protocol::lineage::Lineage;
use worldcut_protocol::protocol::admin::SnapshotInfo;

use super::manifest::{FORMAT_VERSION, UnsupportedFormat, encode_with_checksum, has_checksum};
use super::packs::PackedLayers;
use super::{Backup, MAX_CONCURRENT_REQUESTS, Manifest, SEGMENTS_PREFIX};

/// A snapshot's id and [fingerprint](super::manifest::compute_fingerprint).
pub(super) type SnapshotKey = (Epoch, String);

/// It is written after its packs, so it marks a whole segment.
#[derive(Serialize, Deserialize)]
pub(super) struct Segment {
    pub format_version: u32,
    pub snapshot: SnapshotInfo,
    pub config: String,
    pub lineage: Lineage,
    pub quarantined_tags: Vec<u32>,
    #[serde(default)]
    pub banned_actors: std::collections::BTreeSet<worldcut_protocol::ids::ObjectId>,
    pub layers: PackedLayers,
}

impl Segment {
    /// The outer error is damage.
    fn decode(json: &[u8], shard_count: usize) -> Result<Result<Self, UnsupportedFormat>> {
        ensure!(has_checksum(json), "it fails its checksum");
        let format: UnsupportedFormat = serde_json::from_slice(json)?;
        if format.format_version != FORMAT_VERSION {
            return Ok(Err(format));
        }
        let segment: Self = serde_json::from_slice(json)?;
        let actual = segment.layers.count_shards();
        ensure!(actual == shard_count, "it has {actual} layers for {shard_count} shards");
        Ok(Ok(segment))
    }
}

impl Backup {
    pub(super) async fn write_segment(
        &self,
        cluster_id: &str,
        (from, to): (&SnapshotKey, &SnapshotKey),
        segment: &Segment,
    ) -> Result<u64> {
        let bytes = encode_with_checksum(segment);
        let byte_count = bytes.len() as u64;
        self.write_object(&get_segment_path(cluster_id, from, to), bytes).await?;
        Ok(byte_count)
    }

    /// Returns `copy` with the segments that lead it to snapshot `id`, or as far as any do. Returns
    /// `copy` unchanged if none leads to `id`.
    pub(super) async fn append_segments(
        &self,
        mut copy: Manifest,
        id: Option<Epoch>,
    ) -> Result<Manifest> {
        let Some(start) = copy.layer_ends.last() else { return Ok(copy) };
        let keys = self.list_keys(&get_cluster_prefix(&copy.cluster_id)).await?;
        let route = find_route(keys.iter().filter_map(parse_segment_name).collect(), start, id);
        let paths = route.iter().map(|(from, to)| get_segment_path(&copy.cluster_id, from, to));
        let shard_count = copy.map.get_shard_count();
        let read_segment = |path: Path| async move {
            let decode = |json: bytes::Bytes| Segment::decode(&json, shard_count);
            anyhow::Ok(self.read_object(&path, decode).await??)
        };
        let reads = stream::iter(Vec::from_iter(paths)).map(read_segment);
        let mut segments = reads.buffered(MAX_CONCURRENT_REQUESTS).boxed();
        while let Some(segment) = segments.try_next().await? {
            copy.segments.push(segment.layers);
            (copy.snapshot, copy.config) = (segment.snapshot, segment.config);
            copy.banned_actors = segment.banned_actors;
            (copy.lineage, copy.quarantined_tags) =
                (Some(segment.lineage), segment.quarantined_tags);
        }
        Ok(copy)
    }
}

fn get_cluster_prefix(cluster_id: &str) -> Path {
    format!("{SEGMENTS_PREFIX}/{cluster_id}").into()
}

fn get_segment_path(cluster_id: &str, from: &SnapshotKey, to: &SnapshotKey) -> Path {
    get_cluster_prefix(cluster_id).join(format!("{}-{}.{}-{}.json", from.0, to.0, from.1, to.1))
}

fn parse_segment_name(path: &Path) -> Option<(SnapshotKey, SnapshotKey)> {
    let (ids, fingerprints) = path.filename()?.strip_suffix(".json")?.split_once('.')?;
    let (ids, fingerprints) = (ids.split_once('-')?, fingerprints.split_once('-')?);
    let (from, to) = (ids.0.parse().ok()?, ids.1.parse().ok()?);
    (from < to).then(|| ((from, fingerprints.0.into()), (to, fingerprints.1.into())))
}

/// Returns those of `segments` that lead from `start` to snapshot `id`, or else to the highest id
/// that they reach, in order.
fn find_route(
    mut segments: Vec<(SnapshotKey, SnapshotKey)>,
    start: &SnapshotKey,
    id: Option<Epoch>,
) -> Vec<(SnapshotKey, SnapshotKey)> {
    segments.sort_unstable();
    let mut predecessors = BTreeMap::new();
    for (from, to) in segments {
        if from == *start || predecessors.contains_key(&from) {
            predecessors.entry(to).or_insert(from);
        }
    }
    let end = predecessors.keys().rfind(|key| id.is_none_or(|id| key.0 == id));
    let ends = std::iter::successors(end, |to| Some(&predecessors[*to]).filter(|it| *it != start));
    let mut route: Vec<_> = ends.map(|to| (predecessors[to].clone(), to.clone())).collect();
    route.reverse();
    route
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_route_ends(names: &[&str], id: Option<Epoch>) -> Vec<Epoch> {
        let parse = |name| parse_segment_name(&Path::from(format!("segments/c/{name}.json")));
        let route = find_route(names.iter().filter_map(parse).collect(), &(5, "a".into()), id);
        route.into_iter().map(|(_, to)| to.0).collect()
    }

    #[test]
    fn a_route_ends_at_the_highest_snapshot_that_continues_the_copy() {
        let names = ["3-5.a-a", "5-9.a-a", "9-12.a-a", "5-20.a-a", "20-100.a-a", "4-200.a-a"];
        assert_eq!(list_route_ends(&names, None), [20, 100]);
        assert_eq!(list_route_ends(&names, Some(12)), [9, 12]);
        assert!(list_route_ends(&names, Some(200)).is_empty());
    }

    #[test]
    fn a_segment_of_another_snapshot_with_the_same_id_continues_nothing() {
        assert_eq!(list_route_ends(&["5-7.b-a", "5-6.a-a", "6-8.b-a", "6-6.a-a"], None), [6]);
    }
}
