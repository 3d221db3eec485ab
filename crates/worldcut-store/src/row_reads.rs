//! Answers a [`RowQuery`]: the rows of some objects as of one snapshot, with all deltas applied.
//!
//! Paged layers are read by page. The deltas that are still in the log have no index, so a [`View`]
//! collapses them once, and a server's further queries for cold rows reuse it. The view of a later
//! snapshot shares the [`Segment`]s of the last one, so it reads little more than the deltas between them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use worldcut_protocol::archive::{
    Block, Change, LayerId, ObjectSet, PageIndex, RowFilter, RowQuery, Tail,
};
use worldcut_protocol::ids::{ObjectId, ShardId};
use worldcut_protocol::lineage::{Lineage, SnapshotRef};
use worldcut_protocol::node::Time;

use super::file::StoredBlock;
use super::index::Graph;
use super::merge::{ALL_OBJECTS, MergeError, MergeInputs, overlaps, read_tail};
use super::prefetch::Prefetch;

/// A cached view keeps its files from their removal, so it expires even if it is in use.
const VIEW_LIFETIME: Duration = Duration::from_secs(20);
/// Each heartbeat drops the oldest views while their collapsed rows exceed this size.
const MAX_CACHE_BYTES: u64 = 256 << 20;
/// A chunk of listed objects ends at this count, or with the object that takes it past this size.
const LISTED_OBJECTS_PER_CHUNK: usize = 32;
const LISTED_BYTES_PER_CHUNK: u64 = 2 << 20;
/// A stream of rows that compress well has a chunk for each this many bytes after decompression.
const DECODED_BYTES_PER_CHUNK: u64 = 8 << 20;
/// A page that is not the last of its layer has at least this size after decompression.
const MIN_PAGE_BYTES: u64 = 32 << 10;

/// Consecutive layers of a view.
struct Segment {
    blocks: Vec<Arc<StoredBlock>>,
    /// The stored size of the blocks that must be collapsed.
    unpaged_bytes: u64,
    inputs: OnceLock<MergeInputs>,
    /// Held by the job that reads `inputs`.
    read_lock: Mutex<()>,
}

fn sum_unpaged_bytes(blocks: &[Arc<StoredBlock>]) -> u64 {
    let unpaged = blocks.iter().filter(|block| block.entry.pages.is_none());
    unpaged.map(|block| u64::from(block.entry.length)).sum()
}

/// Divides `blocks` into the first of `old_segments` and a new one. Each is larger than the next, so there
/// are few, and a delta is collapsed again only when its segment at least doubles.
fn divide_path(blocks: &[Arc<StoredBlock>], old_segments: &[Arc<Segment>]) -> Vec<Arc<Segment>> {
    let (mut segments, mut start) = (Vec::new(), 0);
    for segment in old_segments {
        let Some(same_blocks) = blocks[start..].get(..segment.blocks.len()) else { break };
        if !same_blocks.iter().zip(&segment.blocks).all(|(left, right)| Arc::ptr_eq(left, right)) {
            break;
        }
        start += same_blocks.len();
        segments.push(segment.clone());
    }
    if start < blocks.len() {
        let mut unpaged_bytes = sum_unpaged_bytes(&blocks[start..]);
        while let Some(last) = segments.pop_if(|last| last.unpaged_bytes <= unpaged_bytes) {
            (start, unpaged_bytes) =
                (start - last.blocks.len(), unpaged_bytes + last.unpaged_bytes);
        }
        let (blocks, (inputs, read_lock)) = (blocks[start..].to_vec(), Default::default());
        segments.push(Arc::new(Segment { blocks, unpaged_bytes, inputs, read_lock }));
    }
    segments
}

/// The rows of one shard as of `snapshot` that are in `ranges` and match `filter`.
pub(super) struct View {
    snapshot: SnapshotRef,
    ranges: Vec<RangeInclusive<ObjectId>>,
    filter: RowFilter,
    /// The blocks of a path from epoch 0.
    blocks: Vec<Arc<StoredBlock>>,
    segments: Vec<Arc<Segment>>,
    inputs: OnceLock<MergeInputs>,
}

impl View {
    /// `old_segments` are those of a view with the same `ranges` and `filter`.
    fn new(
        graph: &Graph,
        snapshot: SnapshotRef,
        ranges: Vec<RangeInclusive<ObjectId>>,
        filter: RowFilter,
        old_segments: &[Arc<Segment>],
    ) -> Option<Arc<Self>> {
        let path = graph.find_paths(&[0], |it| it.byte_count.into()).build_path(snapshot.epoch);
        let blocks = Vec::from_iter(path.iter().flat_map(|step| &step.layer.blocks).cloned());
        let (segments, inputs) = (divide_path(&blocks, old_segments), OnceLock::new());
        (!blocks.is_empty())
            .then(|| Arc::new(Self { snapshot, ranges, filter, blocks, segments, inputs }))
    }

    /// Returns whether no job will wait in [`Self::load_inputs`].
    pub(super) fn is_loaded(&self) -> bool {
        self.inputs.get().is_some()
    }

    /// Collapses the unpaged layers, unless that has been done. This blocks.
    pub(super) fn load_inputs(&self) -> Result<&MergeInputs, MergeError> {
        if let Some(inputs) = self.inputs.get() {
            return Ok(inputs);
        }
        let parts = self.segments.iter().map(|segment| self.load_segment(segment));
        let parts = parts.collect::<Result<Vec<_>, _>>()?;
        Ok(self.inputs.get_or_init(|| MergeInputs::join_parts(&parts)))
    }

    fn load_segment<'a>(&self, segment: &'a Segment) -> Result<&'a MergeInputs, MergeError> {
        let _guard = segment.read_lock.lock();
        if let Some(inputs) = segment.inputs.get() {
            return Ok(inputs);
        }
        let prefetch = Prefetch::read_ranges(segment.blocks.iter());
        let inputs = MergeInputs::read(&segment.blocks, &prefetch, |object, tag| {
            self.filter.matches(object, tag) && overlaps(&self.ranges, object, object)
        })?;
        Ok(segment.inputs.get_or_init(|| inputs))
    }

    fn sum_collapsed_bytes(&self, range: &RangeInclusive<ObjectId>) -> u64 {
        let parts = self.segments.iter().filter_map(|segment| segment.inputs.get());
        parts.map(|inputs| inputs.sum_collapsed_bytes(range)).sum()
    }

    /// Divides `ranges`, of one object each, into those of each chunk. There is at least one.
    fn divide_listed_objects(
        &self,
        ranges: Vec<RangeInclusive<ObjectId>>,
    ) -> Vec<Vec<RangeInclusive<ObjectId>>> {
        if ranges.len() <= 1 {
            return vec![ranges];
        }
        let unread = self.segments.iter().filter(|segment| segment.inputs.get().is_none());
        let unread_share = unread.map(|it| it.unpaged_bytes).sum::<u64>() / ranges.len() as u64;
        let mut sizes =
            Vec::from_iter(ranges.iter().map(|it| unread_share + self.sum_collapsed_bytes(it)));
        let indexes = self.blocks.iter().filter_map(|block| block.entry.pages.as_deref());
        for page_index in indexes.filter(|index| self.is_read(index)) {
            let pages = &page_index.pages;
            let Some((first, last)) = pages.first().zip(pages.last()) else { continue };
            if !overlaps(&ranges, first.first_object, last.last_object) {
                continue;
            }
            // A page ends as soon as it is full, so only its last object can be large.
            for (page, size) in page_index.list_size_estimates() {
                if let Ok(index) = ranges.binary_search_by_key(&page.last_object, |it| *it.start())
                {
                    sizes[index] += MIN_PAGE_BYTES.max(size);
                }
            }
        }
        let (mut chunks, mut byte_count) = (Vec::<Vec<_>>::new(), 0);
        for (range, size) in ranges.into_iter().zip(sizes) {
            match chunks.last_mut().filter(|chunk| {
                chunk.len() < LISTED_OBJECTS_PER_CHUNK && byte_count < LISTED_BYTES_PER_CHUNK
            }) {
                Some(chunk) => chunk.push(range),
                None => {
                    chunks.push(vec![range]);
                    byte_count = 0;
                }
            }
            byte_count += size;
        }
        chunks
    }

    /// Returns whether the block of `index` may have a row that matches the filter.
    fn is_read(&self, index: &PageIndex) -> bool {
        match &self.filter {
            RowFilter::All => true,
            RowFilter::Cold(hot_tags) => index.is_cold || !hot_tags.is_superset(&index.hot_tags),
        }
    }

    /// Lists the blocks that may hold matching rows from object `first` on.
    fn list_blocks_from(&self, first: ObjectId) -> impl Iterator<Item = &Arc<StoredBlock>> {
        let is_needed = move |index: &PageIndex| {
            self.is_read(index) && index.pages.last().is_some_and(|it| it.last_object >= first)
        };
        self.blocks.iter().filter(move |it| it.entry.pages.as_deref().is_none_or(is_needed))
    }

    /// Returns about how many stored bytes hold the matching rows from object `first` on.
    fn estimate_bytes(&self, first: ObjectId) -> u64 {
        self.list_blocks_from(first).map(|block| u64::from(block.entry.length)).sum()
    }

    /// Returns the number of chunks that the pages of those rows need after decompression.
    fn count_decoded_chunks(&self, first: ObjectId) -> u64 {
        let indexes = self.list_blocks_from(first).filter_map(|it| it.entry.pages.as_deref());
        let sizes = indexes.flat_map(PageIndex::list_size_estimates).map(|(_, size)| size);
        // No chunk ends within a page.
        sizes.map(|size| size.min(DECODED_BYTES_PER_CHUNK)).sum::<u64>() / DECODED_BYTES_PER_CHUNK
    }
}

/// The newest view of each shard's cold rows, with its expiry time.
#[derive(Default)]
pub(super) struct ViewCache(BTreeMap<ShardId, (Time, Arc<View>)>);

impl ViewCache {
    /// Returns a view that answers `query` for snapshot `to`, or `None` if `graph` has no equivalent one.
    pub(super) fn open_view(
        &mut self,
        now: Time,
        (shard, graph): (ShardId, &Graph),
        (to, lineage): (SnapshotRef, &Lineage),
        query: &RowQuery,
    ) -> Option<Arc<View>> {
        if query.filter == RowFilter::All {
            return View::new(graph, to, list_ranges(&query.objects), RowFilter::All, &[]);
        }
        let cached =
            self.0.get(&shard).map(|(_, view)| view).filter(|it| it.filter == query.filter);
        if let Some(view) = cached
            && is_equivalent(view.snapshot, (to, lineage), query)
        {
            return Some(view.clone());
        }
        let snapshot = find_snapshot(graph, (to, lineage), query)?;
        let segments = cached.map_or(&[][..], |view| &view.segments);
        let view = View::new(graph, snapshot, vec![ALL_OBJECTS], query.filter.clone(), segments)?;
        self.0.insert(shard, (now + VIEW_LIFETIME, view.clone()));
        Some(view)
    }

    /// Drops the view of `shard`, so that the next query finds a path without a bad block.
    pub(super) fn remove_view(&mut self, shard: ShardId) {
        self.0.remove(&shard);
    }

    pub(super) fn expire_views(&mut self, now: Time) {
        self.0.retain(|_, (expiry_time, _)| now < *expiry_time);
        let mut views = Vec::from_iter(self.0.iter().map(|(shard, (expiry_time, view))| {
            (Reverse(*expiry_time), *shard, view.sum_collapsed_bytes(&ALL_OBJECTS))
        }));
        views.sort_unstable();
        let mut byte_count = 0;
        for (_, shard, view_bytes) in views {
            // The newest view stays, or each miss would collapse a large log again.
            if byte_count > 0 && byte_count + view_bytes > MAX_CACHE_BYTES {
                self.0.remove(&shard);
            } else {
                byte_count += view_bytes;
            }
        }
    }
}

/// Returns the newest snapshot in `graph` that has the same rows for `query` as snapshot `to`.
fn find_snapshot(
    graph: &Graph,
    (to, lineage): (SnapshotRef, &Lineage),
    query: &RowQuery,
) -> Option<SnapshotRef> {
    if graph.is_reachable(to.epoch) {
        return Some(to);
    }
    let epochs = graph.list_reachable(to.epoch).take_while(|epoch| *epoch >= query.min_epoch);
    epochs.map(|epoch| lineage.locate(epoch)).find(|it| is_equivalent(*it, (to, lineage), query))
}

/// Returns whether `snapshot` has the same rows for `query` as `to`. The lineage does not show the epochs
/// that a rollback has abandoned, and a cold start from old disks can complete one of those.
fn is_equivalent(
    snapshot: SnapshotRef,
    (to, lineage): (SnapshotRef, &Lineage),
    query: &RowQuery,
) -> bool {
    snapshot == to
        || (query.min_epoch..to.epoch).contains(&snapshot.epoch)
            && query.ancestor_epochs.iter().any(|epochs| epochs.contains(&snapshot.epoch))
            && lineage.is_ancestor(snapshot, to)
}

/// Returns `objects` as disjoint ranges in ascending order.
fn list_ranges(objects: &ObjectSet) -> Vec<RangeInclusive<ObjectId>> {
    match objects {
        ObjectSet::From(first) => vec![*first..=*ALL_OBJECTS.end()],
        ObjectSet::Listed(ids) => {
            let mut ids = ids.clone();
            ids.sort_unstable();
            ids.dedup();
            ids.into_iter().map(|id| id..=id).collect()
        }
    }
}

enum ChunkPlan {
    /// The objects of each chunk.
    Listed(Vec<Vec<RangeInclusive<ObjectId>>>),
    /// The first object of the query, and the first of each chunk that has any.
    From(ObjectId, OnceLock<Vec<ObjectId>>),
}

/// The answer to one query, in chunks of one block each.
pub(super) struct RowStream {
    pub view: Arc<View>,
    layer: LayerId,
    plan: ChunkPlan,
    pub chunk_count: u32,
    /// About how many stored bytes the read of one chunk takes.
    pub chunk_bytes: u64,
    target_chunk_bytes: u64,
}

impl RowStream {
    pub(super) fn new(
        view: Arc<View>,
        layer: LayerId,
        objects: &ObjectSet,
        target_chunk_bytes: u64,
    ) -> Self {
        let (plan, chunk_count, chunk_bytes) = match *objects {
            ObjectSet::Listed(_) => {
                let ranges = view.divide_listed_objects(list_ranges(objects));
                let chunk_count = ranges.len() as u64;
                let chunk_bytes = (view.estimate_bytes(ObjectId(0)) / chunk_count).min(1 << 20);
                (ChunkPlan::Listed(ranges), chunk_count, chunk_bytes)
            }
            ObjectSet::From(first) => {
                let byte_count = view.estimate_bytes(first);
                let min_count = view.count_decoded_chunks(first).max(1);
                let chunk_count = byte_count.div_ceil(target_chunk_bytes).max(min_count);
                (ChunkPlan::From(first, OnceLock::new()), chunk_count, byte_count / chunk_count)
            }
        };
        Self { view, layer, plan, chunk_count: chunk_count as u32, chunk_bytes, target_chunk_bytes }
    }

    /// Divides the objects from `first` on into at most `chunk_count` ranges of similar sizes, and
    /// returns the first object of each.
    fn divide_objects(&self, first: ObjectId, inputs: &MergeInputs) -> Vec<ObjectId> {
        // Either limit of a chunk has the same weight, so a chunk exceeds neither more than twofold.
        let scale_decoded_size = |size: u64| {
            size.min(DECODED_BYTES_PER_CHUNK) * self.target_chunk_bytes / DECODED_BYTES_PER_CHUNK
        };
        let mut sizes = inputs.list_sizes(|index| self.view.is_read(index), scale_decoded_size);
        sizes.retain(|(object, _)| *object > first);
        sizes.sort_unstable();
        let total_bytes: usize = sizes.iter().map(|(_, size)| size).sum();
        let chunk_bytes = total_bytes / self.chunk_count as usize + 1;
        let (mut starts, mut byte_count) = (vec![first], 0);
        for (object, size) in sizes {
            if byte_count >= starts.len() * chunk_bytes && Some(&object) > starts.last() {
                starts.push(object);
            }
            byte_count += size;
        }
        starts
    }

    fn list_chunk_ranges(
        &self,
        index: usize,
        inputs: &MergeInputs,
    ) -> Vec<RangeInclusive<ObjectId>> {
        match &self.plan {
            ChunkPlan::Listed(chunks) => chunks[index].clone(),
            ChunkPlan::From(first, starts) => {
                let starts = starts.get_or_init(|| self.divide_objects(*first, inputs));
                let last = starts.get(index + 1).map_or(u64::MAX, |next| next.0 - 1);
                Vec::from_iter(starts.get(index).map(|start| *start..=ObjectId(last)))
            }
        }
    }

    /// Builds the block of the chunk at `index`. This blocks.
    pub(super) fn read_chunk(&self, index: u32) -> Result<Block, MergeError> {
        let (view, mut changes) = (&*self.view, Vec::new());
        let inputs = view.load_inputs()?;
        inputs.merge_rows(
            &self.list_chunk_ranges(index as usize, inputs),
            |page_index| view.is_read(page_index),
            |object, tag| view.filter.matches(object, tag),
            |change: &Change| {
                change.encode_into(&mut changes);
                Ok(())
            },
        )?;
        let tail = match view.filter {
            _ if index + 1 < self.chunk_count => None,
            RowFilter::All => Some(read_tail(&view.blocks, &Prefetch::default())?.fields),
            RowFilter::Cold(_) => Some(Tail::default()),
        };
        Ok(Block::from_changes(self.layer, index, changes, tail.as_ref()))
    }
}
