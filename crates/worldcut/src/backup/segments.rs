//! The continuous part of a backup: the changes since its newest copy.
//!
//! A segment leads every shard from one snapshot to a later one. Its name has the id and the
//! fingerprint of both, so a listing shows which segments continue a copy.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use worldcut_protocol::ids::{Epoch, ObjectId};
use worldcut_protocol::lineage::Lineage;
use worldcut_protocol::protocol::admin::SnapshotInfo;

use super::manifest::{FORMAT_VERSION, UnsupportedFormat, encode_with_checksum, has_checksum};
use super::packs::PackedLayers;
use super::{Backup, Manifest, SEGMENTS_PREFIX};

/// A snapshot's id and [fingerprint](super::manifest::compute_fingerprint).
pub(super) type SnapshotKey = (Epoch, String);
/// The snapshots at which a segment starts and ends.
pub(super) type Link = (SnapshotKey, SnapshotKey);

/// It is written after its packs, so it marks a whole segment.
#[derive(Serialize, Deserialize)]
pub(super) struct Segment {
    pub format_version: u32,
    pub snapshot: SnapshotInfo,
    pub config: String,
    pub lineage: Lineage,
    pub quarantined_tags: Vec<u32>,
    #[serde(default)]
    pub banned_actors: BTreeSet<ObjectId>,
    /// The cluster's disks that neither the copy nor an earlier segment lists; see [`super::clones`].
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub new_disk_ids: BTreeSet<u64>,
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

    /// Lists the path and the size of its packs, and of its own object.
    fn list_objects(&self, cluster_id: &str, path: Path, byte_count: usize) -> Vec<(Path, u64)> {
        let mut objects = self.layers.list_packs(cluster_id);
        objects.push((path, byte_count as u64));
        objects
    }
}

impl Manifest {
    pub(super) fn append_segment(&mut self, segment: Segment) {
        self.segments.push(segment.layers);
        (self.snapshot, self.config) = (segment.snapshot, segment.config);
        self.banned_actors = segment.banned_actors;
        self.disk_ids.extend(segment.new_disk_ids);
        (self.lineage, self.quarantined_tags) = (Some(segment.lineage), segment.quarantined_tags);
    }
}

impl Backup {
    /// Returns the path and the size of each of the segment's objects.
    pub(super) async fn write_segment(
        &self,
        cluster_id: &str,
        link: &Link,
        segment: &Segment,
    ) -> Result<Vec<(Path, u64)>> {
        let (path, bytes) = (get_segment_path(cluster_id, link), encode_with_checksum(segment));
        self.write_object(&path, bytes.clone()).await?;
        Ok(segment.list_objects(cluster_id, path, bytes.len()))
    }

    /// Reads a segment of the cluster that wrote `copy`, and lists its objects.
    pub(super) async fn read_segment(
        &self,
        copy: &Manifest,
        link: &Link,
    ) -> Result<(Segment, Vec<(Path, u64)>)> {
        let (path, shard_count) =
            (get_segment_path(&copy.cluster_id, link), copy.map.get_shard_count());
        let decode = |json: bytes::Bytes| Ok((Segment::decode(&json, shard_count)?, json.len()));
        let (segment, byte_count) = self.read_object(&path, decode).await?;
        let segment = segment?;
        let objects = segment.list_objects(&copy.cluster_id, path, byte_count);
        Ok((segment, objects))
    }

    pub(super) async fn list_links(&self, cluster_id: &str) -> Result<Vec<Link>> {
        let keys = self.list_keys(&get_cluster_prefix(cluster_id)).await?;
        Ok(keys.iter().filter_map(parse_segment_name).collect())
    }
}

fn get_cluster_prefix(cluster_id: &str) -> Path {
    format!("{SEGMENTS_PREFIX}/{cluster_id}").into()
}

fn get_segment_path(cluster_id: &str, (from, to): &Link) -> Path {
    get_cluster_prefix(cluster_id).join(format!("{}-{}.{}-{}.json", from.0, to.0, from.1, to.1))
}

fn parse_segment_name(path: &Path) -> Option<Link> {
    let (ids, fingerprints) = path.filename()?.strip_suffix(".json")?.split_once('.')?;
    let (ids, fingerprints) = (ids.split_once('-')?, fingerprints.split_once('-')?);
    let (from, to) = (ids.0.parse().ok()?, ids.1.parse().ok()?);
    (from < to).then(|| ((from, fingerprints.0.into()), (to, fingerprints.1.into())))
}

/// Returns those of `segments` that lead from `start` to snapshot `id`, or else to the highest id
/// that they reach, in order.
pub(super) fn find_route(
    mut segments: Vec<Link>,
    start: &SnapshotKey,
    id: Option<Epoch>,
) -> Vec<Link> {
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

/// Returns the snapshots from which `segments` lead to one that `is_end` accepts.
pub(super) fn collect_sources(
    segments: &[Link],
    is_end: impl Fn(&SnapshotKey) -> bool,
) -> BTreeSet<&SnapshotKey> {
    let mut sources = BTreeSet::new();
    for (from, to) in BTreeSet::from_iter(segments).into_iter().rev() {
        if is_end(to) || sources.contains(to) {
            sources.insert(from);
        }
    }
    sources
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
