//! The in-memory index: for each shard, the graph of the layers on disk.
//!
//! Nearly every lookup and insertion concerns a shard's newest epoch, so graphs are sorted vectors
//! that are searched from the end.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use smallvec::SmallVec;
use worldcut_protocol::archive::LayerId;
use worldcut_protocol::ids::{Epoch, ShardId};
use worldcut_protocol::node::Time;

use super::file::{File, StoredBlock};
use super::frame::{Entry, LayerKey};
use super::void_epochs::VoidEpochs;

/// How many items at each end [`partition_from_end`] tries first.
const END_ITEM_COUNT: usize = 3;

/// Like [`slice::partition_point`], but it tries the end first, and then the start, where the
/// retained snapshots are. A binary search of a log's hundreds of layers misses the cache each time.
fn partition_from_end<T>(items: &[T], is_before: impl Fn(&T) -> bool) -> usize {
    let last_start = items.len().saturating_sub(END_ITEM_COUNT);
    if let Some(offset) = items[last_start..].iter().rposition(&is_before) {
        return last_start + offset + 1;
    }
    let rest = &items[..last_start];
    let first_after = rest.iter().take(END_ITEM_COUNT).position(|item| !is_before(item));
    first_after.unwrap_or_else(|| rest.partition_point(is_before))
}

/// Returns the `items`, which are sorted by epoch, whose epochs are in `range`.
fn slice_by_epoch<T>(
    items: &[T],
    range: RangeInclusive<Epoch>,
    get_epoch: fn(&T) -> Epoch,
) -> &[T] {
    let items = &items[..partition_from_end(items, |item| get_epoch(item) <= *range.end())];
    &items[partition_from_end(items, |item| get_epoch(item) < *range.start())..]
}

/// The best path from epoch 0 to a layer or an epoch, from worst to best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reachability {
    Unreachable,
    /// Each path has a block that is not [verified](StoredBlock::is_verified).
    Unverified,
    Verified,
}

/// A layer whose blocks are all on disk.
pub(super) struct Layer {
    pub key: LayerKey,
    pub blocks: SmallVec<[Arc<StoredBlock>; 1]>,
    pub byte_count: u64,
    /// Of the paths that end with this layer.
    reachability: Reachability,
    /// The layer covers no epochs and is verified, so a path search need not visit its blocks.
    is_plain: bool,
}

fn is_plain(block: &StoredBlock) -> bool {
    block.entry.covers.is_empty() && block.is_verified()
}

impl Layer {
    fn new(key: LayerKey, blocks: SmallVec<[Arc<StoredBlock>; 1]>) -> Self {
        let byte_count = blocks.iter().map(|block| u64::from(block.entry.length)).sum();
        let is_plain = blocks.iter().all(|block| is_plain(block));
        Self { key, blocks, byte_count, reachability: Reachability::Unreachable, is_plain }
    }

    fn is_verified(&self) -> bool {
        self.is_plain || self.blocks.iter().all(|block| block.is_verified())
    }

    fn is_reachable(&self) -> bool {
        self.reachability > Reachability::Unreachable
    }

    fn get_to(&self) -> Epoch {
        self.key.id.to
    }

    pub(super) fn get_covers(&self) -> &[RangeInclusive<Epoch>] {
        if self.is_plain { &[] } else { &self.blocks[self.blocks.len() - 1].entry.covers }
    }

    /// Returns the ranges of epochs to which the layer applies.
    pub(super) fn list_origins(&self) -> impl Iterator<Item = RangeInclusive<Epoch>> {
        let covers = self.get_covers().iter().cloned();
        std::iter::once(self.key.id.from..=self.key.id.from).chain(covers)
    }
}

struct PartialLayer {
    blocks: BTreeMap<u32, Arc<StoredBlock>>,
    /// `None` if the layer was whole, and so has no writer.
    last_insertion: Option<Time>,
    /// Its other blocks may be in a damaged file, so garbage collection keeps it.
    is_protected: bool,
}

/// One edge of a path: `layer`, applied to epoch `from`.
#[derive(Clone, Copy)]
pub(super) struct Step<'a> {
    pub from: Epoch,
    pub layer: &'a Layer,
    /// The position of `layer` in [`Graph::list_layers`].
    pub index: usize,
}

impl Step<'_> {
    pub(super) fn get_to(&self) -> Epoch {
        self.layer.get_to()
    }
}

/// The cheapest way to reach `epoch`. An origin has no last step.
struct Vertex<'a> {
    epoch: Epoch,
    cost: u128,
    last_step: Option<Step<'a>>,
}

/// The cheapest path to every epoch that can be reached from some origins, sorted by epoch.
pub(super) struct Paths<'a>(Vec<Vertex<'a>>);

impl<'a> Paths<'a> {
    fn list_vertices(&self, epochs: RangeInclusive<Epoch>) -> &[Vertex<'a>] {
        slice_by_epoch(&self.0, epochs, |vertex| vertex.epoch)
    }

    fn offer_vertex(&mut self, vertex: Vertex<'a>) {
        let index = partition_from_end(&self.0, |other| other.epoch < vertex.epoch);
        match self.0.get_mut(index).filter(|best| best.epoch == vertex.epoch) {
            Some(best) if vertex.cost < best.cost => *best = vertex,
            Some(_) => {}
            None => self.0.insert(index, vertex),
        }
    }

    /// Returns the steps that lead to `to`, last first. There are none if it is unreachable.
    pub(super) fn trace_back(&self, to: Epoch) -> impl Iterator<Item = Step<'a>> {
        let (mut rest, mut epoch) = (&self.0[..], to);
        std::iter::from_fn(move || {
            rest = &rest[..partition_from_end(rest, |vertex| vertex.epoch <= epoch)];
            let step = rest.last().filter(|vertex| vertex.epoch == epoch)?.last_step?;
            epoch = step.from;
            Some(step)
        })
    }

    /// Returns the steps that lead to `to`, in order.
    pub(super) fn build_path(&self, to: Epoch) -> Vec<Step<'a>> {
        let mut path: Vec<_> = self.trace_back(to).collect();
        path.reverse();
        path
    }
}

/// The layers of one shard.
pub(super) struct Graph {
    /// Sorted by `to`, which is a topological order, and then by key.
    layers: Vec<Layer>,
    /// The size of `layers`. Every status needs it, and a shard has thousands of them.
    layer_bytes: u64,
    partial_layers: BTreeMap<LayerKey, PartialLayer>,
    /// The `to` of the last base that a server wrote whole, even if compaction has superseded it.
    last_written_base: Option<Epoch>,
    /// A placement whose pins are all reachable. Every heartbeat would search for them otherwise.
    pub checked_placement_version: Option<u64>,
}

impl Graph {
    const EMPTY: Self = Self {
        layers: Vec::new(),
        layer_bytes: 0,
        partial_layers: BTreeMap::new(),
        last_written_base: None,
        checked_placement_version: None,
    };

    pub(super) fn is_reachable(&self, epoch: Epoch) -> bool {
        Self::find_reachability(&self.layers, epoch..=epoch) > Reachability::Unreachable
    }

    /// Returns whether a path of verified blocks leads to `epoch`. Only then is the store its replica.
    pub(super) fn is_verified(&self, epoch: Epoch) -> bool {
        Self::find_reachability(&self.layers, epoch..=epoch) == Reachability::Verified
    }

    /// Returns the best reachability of any of `epochs`.
    fn find_reachability(layers: &[Layer], epochs: RangeInclusive<Epoch>) -> Reachability {
        if epochs.contains(&0) {
            return Reachability::Verified;
        }
        let end = partition_from_end(layers, |layer| layer.get_to() <= *epochs.end());
        let mut best = Reachability::Unreachable;
        for layer in layers[..end].iter().rev() {
            if best == Reachability::Verified || layer.get_to() < *epochs.start() {
                break;
            }
            best = best.max(layer.reachability);
        }
        best
    }

    /// Returns the reachable epochs up to `limit`, newest first, without epoch 0.
    pub(super) fn list_reachable(&self, limit: Epoch) -> impl Iterator<Item = Epoch> {
        let end = partition_from_end(&self.layers, |layer| layer.get_to() <= limit);
        let groups = self.layers[..end].chunk_by(|left, right| left.get_to() == right.get_to());
        let groups = groups.rev().filter(|layers| layers.iter().any(Layer::is_reachable));
        groups.map(|layers| layers[0].get_to())
    }

    pub(super) fn list_layers(&self) -> std::slice::Iter<'_, Layer> {
        self.layers.iter()
    }

    /// Returns the index of the layer with `key`, or else the index at which it belongs.
    fn search_layer(&self, key: LayerKey) -> Result<usize, usize> {
        let index = partition_from_end(&self.layers, |l| (l.get_to(), l.key) < (key.id.to, key));
        if self.layers.get(index).is_some_and(|l| l.key == key) { Ok(index) } else { Err(index) }
    }

    /// Returns the size of all layers, including partial ones.
    pub(super) fn count_bytes(&self) -> u64 {
        let blocks = self.partial_layers.values().flat_map(|partial| partial.blocks.values());
        let partial_bytes: u64 = blocks.map(|block| u64::from(block.entry.length)).sum();
        partial_bytes + self.layer_bytes
    }

    pub(super) fn has_written_base(&self, to: Epoch) -> bool {
        self.last_written_base.is_some_and(|last| last >= to)
    }

    /// Returns the bytes that a base at `min_epoch` or later still lacks, if it has the size of the last one.
    pub(super) fn estimate_unwritten_base_bytes(&self, min_epoch: Epoch) -> u64 {
        let last_base = self.layers.iter().rfind(|layer| layer.key.id.from == 0);
        let last_base = last_base.filter(|_| !self.has_written_base(min_epoch));
        let partial_bytes = self.count_bytes() - self.layer_bytes;
        last_base.map_or(0, |base| base.byte_count.saturating_sub(partial_bytes))
    }

    pub(super) fn find_block(&self, entry: &Entry) -> Option<&Arc<StoredBlock>> {
        match self.search_layer(entry.key) {
            Ok(index) => self.layers[index].blocks.get(entry.index as usize),
            Err(_) => self.partial_layers.get(&entry.key)?.blocks.get(&entry.index),
        }
    }

    /// Adds a block, or replaces the location of one that is already present.
    fn insert_block(&mut self, now: Time, block: Arc<StoredBlock>) {
        let Entry { key, index, is_last, .. } = block.entry;
        let position = match self.search_layer(key) {
            Err(position) => position,
            Ok(position) => {
                let layer = &mut self.layers[position];
                if let Some(location) = layer.blocks.get_mut(index as usize) {
                    layer.is_plain &= is_plain(&block);
                    let was_verified = std::mem::replace(location, block).is_verified();
                    if was_verified != location.is_verified() {
                        self.update_reachability(position);
                    }
                }
                return;
            }
        };
        if index == 0 && is_last {
            return self.insert_layer(position, Layer::new(key, [block].into()));
        }
        let empty =
            PartialLayer { blocks: BTreeMap::new(), last_insertion: None, is_protected: false };
        let partial = self.partial_layers.entry(key).or_insert(empty);
        partial.last_insertion = Some(now);
        partial.blocks.insert(index, block);
        let is_whole = partial.blocks.last_key_value().is_some_and(|(index, block)| {
            block.entry.is_last && *index as usize == partial.blocks.len() - 1
        });
        if is_whole && let Some(partial) = self.partial_layers.remove(&key) {
            self.insert_layer(position, Layer::new(key, partial.blocks.into_values().collect()));
        }
    }

    fn insert_layer(&mut self, position: usize, layer: Layer) {
        let key = layer.key;
        if key.id.from == 0 && key.variant == LayerKey::SERVER_VARIANT {
            self.last_written_base = self.last_written_base.max(Some(key.id.to));
        }
        self.layer_bytes += layer.byte_count;
        self.layers.insert(position, layer);
        self.update_reachability(position);
    }

    /// Recomputes `reachability` for the layers from index `start` on.
    fn update_reachability(&mut self, start: usize) {
        for index in start..self.layers.len() {
            let (earlier, layer) = (&self.layers[..index], &self.layers[index]);
            let origins = layer.list_origins().map(|from| Self::find_reachability(earlier, from));
            self.layers[index].reachability = match origins.max() {
                Some(Reachability::Verified) if !layer.is_verified() => Reachability::Unverified,
                best => best.unwrap_or(Reachability::Unreachable),
            };
        }
    }

    /// Removes the layers that fail `is_kept`, which gets each layer once, in order.
    pub(super) fn retain_layers(&mut self, is_kept: impl FnMut(&Layer) -> bool) {
        let layer_count = self.layers.len();
        self.layers.retain(is_kept);
        if self.layers.len() < layer_count {
            self.layer_bytes = self.layers.iter().map(|layer| layer.byte_count).sum();
            self.checked_placement_version = None;
            self.update_reachability(0);
        }
    }

    /// Removes the unprotected partial layers that fail `is_kept`, which gets their last insertion time.
    pub(super) fn retain_partial_layers(
        &mut self,
        mut is_kept: impl FnMut(LayerKey, Option<Time>) -> bool,
    ) {
        self.partial_layers.retain(|key, it| it.is_protected || is_kept(*key, it.last_insertion));
    }

    /// Removes the block of `entry`. The rest of its layer stays, as a protected partial layer.
    pub(super) fn remove_block(&mut self, entry: &Entry) {
        let key = entry.key;
        self.last_written_base.take_if(|to| key.id.from == 0 && *to == key.id.to);
        if let Ok(position) = self.search_layer(key) {
            let blocks = (0..).zip(self.layers[position].blocks.iter().cloned()).collect();
            let partial = PartialLayer { blocks, last_insertion: None, is_protected: true };
            self.partial_layers.insert(key, partial);
            self.retain_layers(|layer| layer.key != key);
        }
        if let Some(partial) = self.partial_layers.get_mut(&key) {
            partial.blocks.remove(&entry.index);
            partial.is_protected = true;
        }
    }

    /// Finds the paths from any of `origins` whose layers have the lowest total cost.
    pub(super) fn find_paths(
        &self,
        origins: &[Epoch],
        get_cost: impl Fn(&Layer) -> u128,
    ) -> Paths<'_> {
        let mut paths = Paths(Vec::with_capacity(self.layers.len() + origins.len()));
        for epoch in origins.iter().copied() {
            paths.offer_vertex(Vertex { epoch, cost: 0, last_step: None });
        }
        for (index, layer) in self.layers.iter().enumerate() {
            let sources = layer.list_origins().flat_map(|epochs| paths.list_vertices(epochs));
            if let Some((cost, from)) = sources.map(|source| (source.cost, source.epoch)).min() {
                let (cost, last_step) = (cost + get_cost(layer), Some(Step { from, layer, index }));
                paths.offer_vertex(Vertex { epoch: layer.get_to(), cost, last_step });
            }
        }
        paths
    }

    /// Finds the paths from epoch 0 that the store keeps: those with the fewest layers, then the
    /// fewest bytes. A merged layer thus always displaces its inputs, even if it is larger.
    /// An unverified layer displaces none.
    pub(super) fn find_kept_paths(&self) -> Paths<'_> {
        self.find_paths(&[0], |layer| {
            u128::from(!layer.is_verified()) << 96 | 1 << 64 | u128::from(layer.byte_count)
        })
    }
}

/// Every shard's graph.
#[derive(Default)]
pub(super) struct Index {
    pub graphs: BTreeMap<ShardId, Graph>,
    void_epochs: Vec<VoidEpochs>,
}

impl Index {
    pub(super) fn get_graph(&self, shard: ShardId) -> &Graph {
        static EMPTY: Graph = Graph::EMPTY;
        self.graphs.get(&shard).unwrap_or(&EMPTY)
    }

    pub(super) fn find_block(&self, entry: &Entry) -> Option<&Arc<StoredBlock>> {
        self.get_graph(entry.key.id.shard).find_block(entry)
    }

    /// Lists the blocks of all layers but the partial ones.
    pub(super) fn list_blocks(&self) -> impl Iterator<Item = &Arc<StoredBlock>> + Clone {
        self.graphs.values().flat_map(Graph::list_layers).flat_map(|layer| &layer.blocks)
    }

    /// Like [`Self::list_blocks`], with those of the partial layers.
    pub(super) fn list_all_blocks(&self) -> impl Iterator<Item = &Arc<StoredBlock>> {
        let partial = self.graphs.values().flat_map(|graph| graph.partial_layers.values());
        self.list_blocks().chain(partial.flat_map(|layer| layer.blocks.values()))
    }

    /// Returns whether the index locates the block of `entry` at `offset` of `file`.
    pub(super) fn has_block_at(&self, file: &Arc<File>, offset: u64, entry: &Entry) -> bool {
        self.find_block(entry).is_some_and(|it| Arc::ptr_eq(&it.file, file) && it.offset == offset)
    }

    /// Removes the block of `entry` if [`Self::has_block_at`] holds, and returns whether it did.
    pub(super) fn remove_bad_block(
        &mut self,
        file: &Arc<File>,
        offset: u64,
        entry: &Entry,
    ) -> bool {
        let is_indexed = self.has_block_at(file, offset, entry);
        if let Some(graph) = self.graphs.get_mut(&entry.key.id.shard).filter(|_| is_indexed) {
            tracing::warn!(file = file.name, layer = ?entry.key.id, "a layer has a bad block");
            graph.remove_block(entry);
            // The block is no garbage, and is counted again if it returns.
            file.block_bytes.fetch_sub(entry.length.into(), Relaxed);
        }
        is_indexed
    }

    /// Must follow each change of the `verified_length` of a file that has live blocks.
    pub(super) fn update_verification(&mut self) {
        for graph in self.graphs.values_mut() {
            for layer in &mut graph.layers {
                layer.is_plain = layer.blocks.iter().all(|block| is_plain(block));
            }
            graph.update_reachability(0);
        }
    }

    /// Sets whether garbage collection must keep the partial layers that exist now.
    pub(super) fn protect_partial_layers(&mut self, is_protected: bool) {
        let layers = self.graphs.values_mut().flat_map(|graph| graph.partial_layers.values_mut());
        layers.for_each(|layer| layer.is_protected = is_protected);
    }

    /// Lets garbage collection drop the partial layers that fail `is_needed`.
    pub(super) fn release_partial_layers(&mut self, is_needed: impl Fn(LayerId) -> bool) {
        let layers = self.graphs.values_mut().flat_map(|graph| &mut graph.partial_layers);
        layers.for_each(|(key, layer)| layer.is_protected &= is_needed(key.id));
    }

    /// Removes the layers that `void` contains, and ignores later insertions of their blocks.
    pub(super) fn add_void_epochs(&mut self, void: VoidEpochs) {
        for graph in self.graphs.values_mut() {
            graph.retain_layers(|it| !it.blocks.iter().any(|it| void.contains_layer(&it.entry)));
            graph.partial_layers.retain(|_, partial| {
                !partial.blocks.values().any(|block| void.contains_layer(&block.entry))
            });
            graph.last_written_base.take_if(|epoch| void.epochs.contains(epoch));
        }
        self.void_epochs.push(void);
    }

    pub(super) fn is_void(&self, file: &File, entry: &Entry) -> bool {
        let mut voids = self.void_epochs.iter();
        voids.any(|void| file.number <= void.last_file_number && void.contains_layer(entry))
    }

    pub(super) fn insert_blocks(&mut self, now: Time, mut blocks: Vec<Arc<StoredBlock>>) {
        blocks.retain(|block| !self.is_void(&block.file, &block.entry));
        for block in blocks {
            let graph = self.graphs.entry(block.entry.key.id.shard).or_insert(Graph::EMPTY);
            graph.insert_block(now, block);
        }
    }
}
