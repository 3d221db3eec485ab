//! Tells the leader which epochs the store has, and which of them no rollback has abandoned.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use worldcut_protocol::archive::LayerId;
use worldcut_protocol::ids::Epoch;
use worldcut_protocol::inventory::{EpochSet, Fragment, Inventory, StoredHead};
use worldcut_protocol::protocol::control::MAX_OPEN_SNAPSHOTS;

use super::cluster_view::ClusterView;
use super::index::{Graph, Index};
use super::writer::Writer;

const MAX_REMEMBERED_GENERATIONS: usize = 1024;

/// For each generation that this process has followed, its first epoch and its last complete one.
#[derive(Default)]
pub(super) struct Completions(BTreeMap<Epoch, Epoch>);

impl Completions {
    pub(super) fn record_complete(&mut self, first_epoch: Epoch, complete: Epoch) {
        if complete >= first_epoch {
            self.0.insert(first_epoch, complete);
        }
        if self.0.len() > MAX_REMEMBERED_GENERATIONS {
            self.0.pop_first();
        }
    }
}

/// Lists the epochs from which layers of `graph` lead to one of `targets`.
fn list_origins(graph: &Graph, targets: &EpochSet) -> Vec<RangeInclusive<Epoch>> {
    let (mut origins, mut parents) = (Vec::new(), BTreeSet::new());
    for layer in graph.list_layers().rev() {
        let id = layer.key.id;
        if parents.contains(&id.to) || targets.contains(id.to) {
            parents.insert(id.from);
            origins.extend(layer.list_origins());
        }
    }
    origins
}

/// Lists the ancestors of the `complete` snapshots, and those that a later cut proves complete.
fn list_complete_ancestors(graph: &Graph, complete: &EpochSet) -> Vec<RangeInclusive<Epoch>> {
    let newest = graph.list_layers().next_back().map_or(0, |layer| layer.key.id.to);
    let limit = newest.saturating_sub(MAX_OPEN_SNAPSHOTS);
    let ancestors = list_origins(graph, &EpochSet::from_iter([newest])).into_iter();
    let ancestors = ancestors.map(|epochs| *epochs.start()..=limit.min(*epochs.end()));
    ancestors.chain(list_origins(graph, complete)).collect()
}

/// Returns the [`Inventory::fragments`] of one shard.
fn collect_fragments(graph: &Graph) -> Vec<Fragment> {
    let mut fragments = Vec::<Fragment>::new();
    for layer in graph.list_layers().filter(|layer| !graph.is_reachable(layer.key.id.to)) {
        let LayerId { from, to, .. } = layer.key.id;
        match fragments.last_mut() {
            Some(last) if *last.epochs.end() == from && from + 1 == to => {
                last.epochs = *last.epochs.start()..=to;
            }
            _ => fragments
                .push(Fragment { origins: layer.list_origins().collect(), epochs: to..=to }),
        }
    }
    fragments
}

impl ClusterView {
    pub(super) fn build_head(&self, index: &Index, writer: &Writer) -> StoredHead {
        let copy = &self.catalog.copy;
        let placement = copy.placement.as_deref();
        let snapshots =
            copy.pins.snapshots.last().copied().into_iter().chain(placement.map(|it| it.base));
        let has_cut = self.get_directive().is_some_and(|it| it.cut > it.complete);
        let graphs = index.graphs.iter().filter(|_| !has_cut);
        let open_epochs = graphs.filter_map(|(shard, graph)| {
            let epochs = graph.list_reachable(Epoch::MAX);
            let epochs = EpochSet::from_iter(epochs.take_while(|it| *it > self.watermark.complete));
            (epochs != EpochSet::default()).then_some((*shard, epochs))
        });
        StoredHead {
            placement: placement.map(|it| (it.get_id().0, it.generation, it.version)),
            highest_snapshot: snapshots
                .fold(self.recovery_file.get_checkpoint().version.snapshot, Epoch::max),
            open_epochs: open_epochs.collect(),
            is_synced: writer.unconfirmed.is_empty(),
            is_copy: self.is_copy,
            has_started_empty: self.has_started_empty,
        }
    }

    pub(super) fn build_inventory(&self, index: &Index, writer: &Writer) -> Box<Inventory> {
        let (copy, watermark) = (&self.catalog.copy, self.watermark);
        let mut snapshots = copy.pins.snapshots.clone();
        snapshots.extend([watermark.complete, writer.synced_watermark.0.complete]);
        snapshots.extend(copy.placement.as_ref().map(|placement| placement.base));
        let current = copy.placement.iter().filter(|it| it.generation == watermark.generation);

        let known = Vec::from_iter(
            (self.completions.0.iter().map(|(first, last)| *first..=*last))
                .chain(current.map(|placement| placement.first_epoch..=watermark.complete))
                .chain(snapshots.iter().map(|epoch| *epoch..=*epoch)),
        );
        let complete = EpochSet::from_iter(known.clone());
        let graphs = || index.graphs.iter().map(|(shard, graph)| (*shard, graph));
        let ancestors = graphs().flat_map(|(_, graph)| list_complete_ancestors(graph, &complete));
        let epochs = graphs().map(|(shard, it)| (shard, it.list_reachable(Epoch::MAX).collect()));
        let fragments = graphs().map(|(shard, it)| (shard, collect_fragments(it)));
        Box::new(Inventory {
            catalog_copy: copy.clone(),
            epochs: epochs.collect(),
            fragments: fragments.filter(|(_, fragments)| !fragments.is_empty()).collect(),
            complete_epochs: ancestors.chain(known).collect(),
            checkpoint: self.recovery_file.get_checkpoint().clone(),
            is_checkpoint_unread: self.recovery_file.is_unread,
            idle_tick: self.idle_tick,
        })
    }
}
