//! The in-memory index: for each shard, the graph of the layers on disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use smallvec::SmallVec;

use super::file::StoredBlock;
use super::frame::{Covers, Entry, LayerKey};
use crate::ids::{Epoch, ShardId};
use crate::node::Time;

/// A layer whose blocks are all on disk.
pub(super) struct Layer {
    pub key: LayerKey,
    pub blocks: SmallVec<[Arc<StoredBlock>; 1]>,
    pub byte_count: u64,
}

impl Layer {
    fn new(key: LayerKey, blocks: SmallVec<[Arc<StoredBlock>; 1]>) -> Self {
        let byte_count = blocks.iter().map(|block| u64::from(block.entry.length)).sum();
        Self { key, blocks, byte_count }
    }

    pub fn get_covers(&self) -> &Covers {
        &self.blocks[self.blocks.len() - 1].entry.covers
    }

    /// Returns the ranges of epochs to which the layer applies.
    fn list_origins(&self) -> impl Iterator<Item = std::ops::RangeInclusive<Epoch>> {
        let covers = self.get_covers().iter().cloned();
        std::iter::once(self.key.id.from..=self.key.id.from).chain(covers)
    }
}

struct PartialLayer {
    blocks: BTreeMap<u32, Arc<StoredBlock>>,
    last_insertion: Time,
}

/// One edge of a path: `layer`, applied to epoch `from`.
#[derive(Clone, Copy)]
pub(super) struct Step<'a> {
    pub from: Epoch,
    pub layer: &'a Layer,
}

impl Step<'_> {
    pub fn get_to(&self) -> Epoch {
        self.layer.key.id.to
    }
}

/// The cheapest path to every epoch that can be reached from some origins.
pub(super) struct Paths<'a>(BTreeMap<Epoch, (u128, Option<Step<'a>>)>);

impl<'a> Paths<'a> {
    /// Returns the steps that lead to `to`, last first. There are none if it is unreachable.
    pub fn trace_back(&self, to: Epoch) -> impl Iterator<Item = Step<'a>> {
        let get_last_step = |epoch| self.0.get(&epoch).and_then(|(_, step)| *step);
        std::iter::successors(get_last_step(to), move |step| get_last_step(step.from))
    }

    /// Returns the steps that lead to `to`, in order.
    pub fn build_path(&self, to: Epoch) -> Vec<Step<'a>> {
        let mut path: Vec<_> = self.trace_back(to).collect();
        path.reverse();
        path
    }
}

/// The layers of one shard.
pub(super) struct Graph {
    /// Ordered by `to`, which is a topological order.
    layers: BTreeMap<(Epoch, LayerKey), Layer>,
    partial_layers: BTreeMap<LayerKey, PartialLayer>,
    /// The epochs with a path from epoch 0.
    reachable: BTreeSet<Epoch>,
    /// The `to` of the last base that a server wrote whole, even if compaction has superseded it.
    last_written_base: Option<Epoch>,
}

impl Graph {
    const EMPTY: Self = Self {
        layers: BTreeMap::new(),
        partial_layers: BTreeMap::new(),
        reachable: BTreeSet::new(),
        last_written_base: None,
    };

    pub fn is_reachable(&self, epoch: Epoch) -> bool {
        epoch == 0 || self.reachable.contains(&epoch)
    }

    /// Returns the reachable epochs up to `limit`, newest first, without epoch 0.
    pub fn list_reachable(&self, limit: Epoch) -> impl Iterator<Item = Epoch> {
        self.reachable.range(..=limit).rev().copied()
    }

    pub fn list_layers(&self) -> impl DoubleEndedIterator<Item = &Layer> {
        self.layers.values()
    }

    /// Returns the highest `to` of any layer, whole or partial.
    pub fn get_max_epoch(&self) -> Epoch {
        let newest_layer = self.list_layers().next_back().map(|layer| &layer.key);
        self.partial_layers.keys().chain(newest_layer).map(|key| key.id.to).max().unwrap_or(0)
    }

    pub fn has_written_base(&self, to: Epoch) -> bool {
        self.last_written_base.is_some_and(|last| last >= to)
    }

    pub fn find_block(&self, entry: &Entry) -> Option<&Arc<StoredBlock>> {
        match self.layers.get(&(entry.key.id.to, entry.key)) {
            Some(layer) => layer.blocks.get(entry.index as usize),
            None => self.partial_layers.get(&entry.key)?.blocks.get(&entry.index),
        }
    }

    /// Adds a block, or replaces the location of one that is already present.
    fn insert_block(&mut self, now: Time, block: Arc<StoredBlock>) {
        let Entry { key, index, is_last, .. } = block.entry;
        if let Some(layer) = self.layers.get_mut(&(key.id.to, key)) {
            if let Some(location) = layer.blocks.get_mut(index as usize) {
                *location = block;
            }
            return;
        }
        if index == 0 && is_last {
            return self.insert_layer(Layer::new(key, [block].into()));
        }
        let empty = PartialLayer { blocks: BTreeMap::new(), last_insertion: now };
        let partial = self.partial_layers.entry(key).or_insert(empty);
        partial.last_insertion = now;
        partial.blocks.insert(index, block);
        let is_whole = partial.blocks.last_key_value().is_some_and(|(index, block)| {
            block.entry.is_last && *index as usize == partial.blocks.len() - 1
        });
        if is_whole && let Some(partial) = self.partial_layers.remove(&key) {
            self.insert_layer(Layer::new(key, partial.blocks.into_values().collect()));
        }
    }

    fn insert_layer(&mut self, layer: Layer) {
        let key = layer.key;
        if key.id.from == 0 && key.variant == LayerKey::SERVER_VARIANT {
            self.last_written_base = self.last_written_base.max(Some(key.id.to));
        }
        self.layers.insert((key.id.to, key), layer);
        Self::extend_reachable(&mut self.reachable, self.layers.range((key.id.to, key)..));
    }

    /// Adds the epochs that `layers` reach. If the first one reaches none, nothing has changed.
    fn extend_reachable<'a>(
        reachable: &mut BTreeSet<Epoch>,
        layers: impl Iterator<Item = (&'a (Epoch, LayerKey), &'a Layer)>,
    ) {
        for (index, ((to, key), layer)) in layers.enumerate() {
            let has_origin = key.id.from == 0
                || layer.list_origins().any(|origins| reachable.range(origins).next().is_some());
            let is_new = has_origin && reachable.insert(*to);
            if index == 0 && !is_new {
                return;
            }
        }
    }

    /// Removes the layers that fail `is_kept`.
    pub fn retain_layers(&mut self, mut is_kept: impl FnMut(&Layer) -> bool) {
        let layer_count = self.layers.len();
        self.layers.retain(|_, layer| is_kept(layer));
        if self.layers.len() < layer_count {
            let paths = self.find_paths(&[0], |_| 1);
            self.reachable = paths.0.into_keys().filter(|epoch| *epoch != 0).collect();
        }
    }

    /// Removes the partial layers that fail `is_kept`, which gets the time of their last block.
    pub fn retain_partial_layers(&mut self, mut is_kept: impl FnMut(LayerKey, Time) -> bool) {
        self.partial_layers.retain(|key, partial| is_kept(*key, partial.last_insertion));
    }

    /// Removes a layer that has a bad block, and returns its blocks.
    pub fn remove_damaged_layer(&mut self, key: LayerKey) -> Vec<Arc<StoredBlock>> {
        self.last_written_base.take_if(|to| key.id.from == 0 && *to == key.id.to);
        let blocks = match self.partial_layers.remove(&key) {
            Some(partial) => partial.blocks.into_values().collect(),
            None => self.layers.get(&(key.id.to, key)).map_or(Vec::new(), |l| l.blocks.to_vec()),
        };
        self.retain_layers(|layer| layer.key != key);
        blocks
    }

    /// Finds the paths from any of `origins` whose layers have the lowest total cost.
    pub fn find_paths(&self, origins: &[Epoch], get_cost: impl Fn(&Layer) -> u128) -> Paths<'_> {
        let mut best: BTreeMap<_, _> = origins.iter().map(|epoch| (*epoch, (0, None))).collect();
        for layer in self.layers.values() {
            let to = layer.key.id.to;
            let candidates = layer.list_origins().flat_map(|origins| best.range(origins));
            let Some((cost, from)) = candidates.map(|(from, (cost, _))| (*cost, *from)).min()
            else {
                continue;
            };
            let cost = cost + get_cost(layer);
            if best.get(&to).is_none_or(|(best_cost, _)| cost < *best_cost) {
                best.insert(to, (cost, Some(Step { from, layer })));
            }
        }
        Paths(best)
    }

    /// Finds the paths from epoch 0 that the store keeps: those with the fewest layers, then the
    /// fewest bytes. A merged layer thus always displaces its inputs, even if it is larger.
    /// A layer that may not be durable displaces none.
    pub fn find_kept_paths(&self) -> Paths<'_> {
        self.find_paths(&[0], |layer| {
            let is_unconfirmed = layer.blocks.iter().any(|block| !block.is_confirmed());
            u128::from(is_unconfirmed) << 96 | 1 << 64 | u128::from(layer.byte_count)
        })
    }
}

/// Every shard's graph.
#[derive(Default)]
pub(super) struct Index {
    pub graphs: BTreeMap<ShardId, Graph>,
}

impl Index {
    pub fn get_graph(&self, shard: ShardId) -> &Graph {
        static EMPTY: Graph = Graph::EMPTY;
        self.graphs.get(&shard).unwrap_or(&EMPTY)
    }

    pub fn find_block(&self, entry: &Entry) -> Option<&Arc<StoredBlock>> {
        self.get_graph(entry.key.id.shard).find_block(entry)
    }

    pub fn insert_blocks(&mut self, now: Time, blocks: Vec<Arc<StoredBlock>>) {
        for block in blocks {
            let graph = self.graphs.entry(block.entry.key.id.shard).or_insert(Graph::EMPTY);
            graph.insert_block(now, block);
        }
    }
}
