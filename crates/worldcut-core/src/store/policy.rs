//! Chooses the layers that compaction merges, and the blocks that it moves.
//!
//! Work is driven by *draining* files: closed logs, and sparse or damaged files. Their deltas are
//! merged where possible, and whatever else is live in them is moved, so that they can be removed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::file::{File, FileKind, StoredBlock};
use super::frame::{Covers, LayerKey};
use super::index::{Graph, Step};
use super::view::View;
use crate::archive::LayerId;
use crate::ids::Epoch;

/// A merged delta is merged again when the merged deltas after it are this many times its size.
/// Cold rows are then rewritten once for each 17-fold growth.
const HEAD_TIER_RATIO: u64 = 16;
/// The same, between two pinned snapshots, where no further delta will arrive.
const PINNED_TIER_RATIO: u64 = 2;
const MAX_COVER_RANGES: usize = 32;

/// A merge of consecutive layers.
pub(super) struct Merge {
    pub output: LayerId,
    pub covers: Covers,
    /// The blocks of every input, in the order in which they apply.
    pub blocks: Vec<Arc<StoredBlock>>,
}

#[derive(Default)]
pub(super) struct Plan {
    pub merges: Vec<Merge>,
    pub moves: Vec<Arc<StoredBlock>>,
    pub input_bytes: u64,
}

pub(super) fn is_draining(file: &File, view: &View) -> bool {
    let is_old_log = file.kind == FileKind::Log && view.is_settled(file.max_epoch.load(Relaxed));
    !file.is_open.load(Relaxed) && (is_old_log || file.is_sparse() || file.is_damaged.load(Relaxed))
}

pub(super) fn list_draining_blocks<'a>(
    graph: &'a Graph,
    view: &View,
) -> impl Iterator<Item = &'a Arc<StoredBlock>> {
    let blocks = graph.list_layers().flat_map(|layer| &layer.blocks);
    blocks.filter(|block| is_draining(&block.file, view))
}

impl Plan {
    /// Adds the work that empties the draining files of `graph`'s layers.
    pub fn add_shard(&mut self, graph: &Graph, view: &View, merges: Vec<Vec<Step>>) {
        let mut merged_layers = BTreeSet::<LayerKey>::new();
        for steps in merges {
            merged_layers.extend(steps.iter().map(|step| step.layer.key));
            self.input_bytes += steps.iter().map(|step| step.layer.byte_count).sum::<u64>();
            self.merges.push(Merge::new(&steps));
        }
        let blocks = list_draining_blocks(graph, view);
        for block in blocks.filter(|block| !merged_layers.contains(&block.entry.key)) {
            self.input_bytes += u64::from(block.entry.length);
            self.moves.push(block.clone());
        }
    }
}

impl Merge {
    fn new(steps: &[Step]) -> Self {
        let last_id = steps[steps.len() - 1].layer.key.id;
        let output = LayerId { from: steps[0].from, ..last_id };
        // A base has no removals, so it applies to the empty shard only.
        let covers = if output.from == 0 { Covers::new() } else { collect_covers(steps) };
        let blocks = steps.iter().flat_map(|step| &step.layer.blocks).cloned().collect();
        Self { output, covers, blocks }
    }
}

/// Returns the epochs that `steps` pass through.
fn collect_covers(steps: &[Step]) -> Covers {
    let mut covers = Covers::new();
    for step in steps {
        let inner = step.layer.get_covers().iter().filter(|range| *range.end() > step.from);
        let inner = inner.map(|range| (step.from + 1).max(*range.start())..=*range.end());
        for range in std::iter::once(step.from..=step.from).chain(inner) {
            match covers.last_mut() {
                Some(last) if last.end() + 1 == *range.start() => {
                    *last = *last.start()..=*range.end()
                }
                _ => covers.push(range),
            }
        }
    }
    covers.split_off(covers.len().saturating_sub(MAX_COVER_RANGES))
}

/// Returns the runs of steps to merge.
///
/// The paths to the pinned snapshots and to the head form a tree. A *segment* of it has no pinned
/// snapshot or branch in its interior, so merging within a segment keeps the sharing intact.
pub(super) fn select_merges<'a>(
    graph: &'a Graph,
    view: &View,
    fold_percent: u64,
) -> Vec<Vec<Step<'a>>> {
    let paths = graph.find_kept_paths();
    let head = view.find_head(graph);
    let roots: BTreeSet<_> = view.placement.pinned.iter().copied().chain(head).collect();
    let mut child_counts = BTreeMap::<Epoch, u32>::new();
    let mut visited = BTreeSet::new();
    for root in &roots {
        for step in paths.trace_back(*root).take_while(|step| visited.insert(step.get_to())) {
            *child_counts.entry(step.from).or_default() += 1;
        }
    }
    let is_boundary = |epoch| roots.contains(&epoch) || child_counts.get(&epoch) > Some(&1);
    let keep_settled = |mut steps: Vec<Step<'a>>| {
        steps.truncate(steps.partition_point(|step| view.is_settled(step.get_to())));
        steps
    };
    let mut merges = Vec::new();
    for end in visited.into_iter().filter(|epoch| is_boundary(*epoch)) {
        let is_inside = |step: &Step| step.get_to() == end || !is_boundary(step.get_to());
        let mut segment: Vec<_> = paths.trace_back(end).take_while(is_inside).collect();
        segment.reverse();
        let segment = keep_settled(segment);
        let is_head = Some(end) == head;
        // The head gets a base of its own, even across pins, or restores would slow down with age.
        let fold = if is_head { keep_settled(paths.build_path(end)) } else { segment.clone() };
        if should_fold(&fold, fold_percent) {
            merges.push(fold);
        } else {
            let deltas = &segment[segment.partition_point(|step| step.from == 0)..];
            let ratio = if is_head { HEAD_TIER_RATIO } else { PINNED_TIER_RATIO };
            merges.push(deltas[find_merge_start(deltas, ratio)..].to_vec());
        }
    }
    merges.retain(|steps| steps.len() > 1);
    merges
}

fn is_in_log(step: &Step) -> bool {
    step.layer.blocks[0].file.kind == FileKind::Log
}

/// Returns the bytes of the layers that have left the log. Raw deltas repeat hot rows many times,
/// so their size says little about the size of a merge.
fn sum_merged_bytes(steps: &[Step]) -> u64 {
    steps.iter().filter(|step| !is_in_log(step)).map(|step| step.layer.byte_count).sum()
}

/// Returns whether `steps` are a base and merged deltas of at least `fold_percent` of its size.
fn should_fold(steps: &[Step], fold_percent: u64) -> bool {
    steps.split_first().is_some_and(|(base, deltas)| {
        base.from == 0
            && base.layer.byte_count.saturating_mul(fold_percent) <= 100 * sum_merged_bytes(deltas)
    })
}

/// Returns the index of the first delta that is in the log, or is small against those after it.
fn find_merge_start(deltas: &[Step], ratio: u64) -> usize {
    let mut later_bytes = sum_merged_bytes(deltas);
    let is_start = |step: &Step| {
        is_in_log(step) || {
            later_bytes -= step.layer.byte_count;
            step.layer.byte_count * ratio <= later_bytes
        }
    };
    deltas.iter().position(is_start).unwrap_or(deltas.len())
}
