//! Chooses the layers that compaction merges, and the blocks that it moves.
//!
//! Work is driven by *draining* files: closed logs, and sparse or damaged files. Their deltas are
//! merged where possible, and whatever else is live in them is moved, so that they can be removed.
//! A store that is low on space may get no more logs, so it visits every shard.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use worldcut_protocol::archive::{HotTags, LayerId};
use worldcut_protocol::ids::Epoch;

use super::file::{File, FileKind, FileTable, StoredBlock};
use super::frame::Covers;
use super::index::{Graph, Index, Layer, Paths, Step};
use super::merge::get_paged_tags;
use super::requirements::Requirements;

/// A merged delta is merged again when the merged deltas after it are this many times its size.
/// Cold rows are then rewritten once for each 17-fold growth.
const HEAD_TIER_RATIO: u64 = 16;
/// The same, between two pinned snapshots, where no further delta will arrive.
const PINNED_TIER_RATIO: u64 = 2;
/// The fewest merged deltas that are merged again when the deltas up to a pin leave the log.
const MIN_PINNED_FAN_IN: usize = 4;
/// The same afterwards, when released pins join segments. Pins are released oldest first, so such a
/// segment grows with each release, and a lower value rewrites it repeatedly (`journal/decisions/archive.md`).
const MIN_JOINED_FAN_IN: usize = 32;
/// With little space left, all layers up to a pin are merged once the first is at most this many
/// times the size of the rest. Until then, the release of the pins between them has freed nothing.
const LOW_SPACE_TIER_RATIO: u64 = 4;
/// A nearly full store copies at most this many live bytes to free one. The garbage that this leaves is
/// a quarter of compaction's reserve.
const MAX_RECLAIM_RATIO: u64 = 32;
/// The same for a store that is only low on space.
const LOW_SPACE_RECLAIM_RATIO: u64 = 4;
const MAX_COVER_RANGES: usize = 32;
/// At this multiple of `store.fold_percent` a shard gets its new base whatever the budget.
const OVERDUE_FOLD_FACTOR: u64 = 2;
/// One pass replaces outdated bases of about this size in total. The logs wait for that work.
const CONVERSION_BYTES_PER_PASS: u64 = 256 << 20;

/// Limits the bases that one pass replaces to what the previous pass made necessary.
///
/// Shards that were created together reach `store.fold_percent` together, on every store. Without
/// a limit, the whole world is then rewritten in one pass (`journal/decisions/archive.md`). The budget is
/// spent in shard order, so the packs of a range of shards still become garbage together.
#[derive(Clone)]
pub(super) struct FoldBudget {
    fold_percent: u64,
    /// The merged deltas that were written since the last renewal.
    merged_bytes: u64,
    /// The bytes of old bases that may still be replaced. The last one may exceed it.
    remaining_bytes: u64,
    /// The same for the bases that [`has_outdated_base`] finds.
    conversion_bytes: u64,
    /// The space that the new bases of a plan may still take. They may free nothing.
    pub free_bytes: u64,
    /// A full store can empty a file that has up to this many live bytes.
    pub max_reclaimable_bytes: u64,
}

impl FoldBudget {
    pub(super) fn new(fold_percent: u64) -> Self {
        Self {
            fold_percent,
            merged_bytes: 0,
            remaining_bytes: 0,
            conversion_bytes: 0,
            free_bytes: u64::MAX,
            max_reclaimable_bytes: u64::MAX,
        }
    }

    pub(super) fn add_merged_bytes(&mut self, byte_count: u64) {
        self.merged_bytes += byte_count;
    }

    /// Starts the budget of a pass. What the last one left unspent expires.
    pub(super) fn renew(&mut self) {
        self.remaining_bytes =
            std::mem::take(&mut self.merged_bytes) * 100 / self.fold_percent.max(1);
        self.conversion_bytes = CONVERSION_BYTES_PER_PASS;
    }

    /// Returns whether the path `steps` becomes a new base now, because its own is outdated.
    fn admit_conversion(&mut self, steps: &[Step]) -> bool {
        let input_bytes = sum_input_bytes(steps);
        let is_admitted =
            self.conversion_bytes > 0 && input_bytes <= self.free_bytes && has_outdated_base(steps);
        if is_admitted {
            self.free_bytes -= input_bytes;
            self.conversion_bytes = self.conversion_bytes.saturating_sub(input_bytes);
        }
        is_admitted
    }

    /// Returns `segment` without its base, if a new base would spend compaction's reserve while other
    /// shards or a fetch keep the file of the old one. Layers up to `last_gap` stay for a repair.
    fn exclude_shared_base<'a, 'b>(
        &mut self,
        segment: &'b [Step<'a>],
        last_gap: Epoch,
    ) -> &'b [Step<'a>] {
        let Some(base) = segment.first().filter(|step| step.from == 0).map(|step| step.layer)
        else {
            return segment;
        };
        let max_live_bytes = base.byte_count.saturating_add(self.max_reclaimable_bytes);
        let is_reclaimable = |block: &Arc<StoredBlock>| {
            Arc::strong_count(block) == 1
                && !block.file.is_damaged()
                && block.file.live_bytes.load(Relaxed) <= max_live_bytes
        };
        if base.key.id.to > last_gap && base.blocks.iter().all(is_reclaimable) {
            return segment;
        }
        let is_admitted = base.byte_count <= self.free_bytes;
        self.free_bytes = self.free_bytes.saturating_sub(base.byte_count);
        &segment[usize::from(!is_admitted)..]
    }

    /// Returns whether `steps` are a base and deltas that become a new base now. Unless `is_head`,
    /// they must be overdue: such a base serves only its pin, which is often the next to be released.
    fn admit_fold(&mut self, steps: &[Step], is_head: bool) -> bool {
        let Some((base, deltas)) = steps.split_first().filter(|(base, _)| base.from == 0) else {
            return false;
        };
        let factor = if is_head && self.remaining_bytes > 0 { 1 } else { OVERDUE_FOLD_FACTOR };
        let percent = self.fold_percent.saturating_mul(factor);
        let input_bytes = sum_input_bytes(steps);
        let is_admitted = base.layer.byte_count.saturating_mul(percent)
            <= 100 * sum_merged_bytes(deltas)
            && base.layer.byte_count <= self.free_bytes;
        if is_admitted {
            self.free_bytes = self.free_bytes.saturating_sub(input_bytes);
            self.remaining_bytes = self.remaining_bytes.saturating_sub(base.layer.byte_count);
        }
        is_admitted
    }
}

/// Returns the hot tags of the newest paged one of `layers`.
fn find_newest_tags<'a>(layers: impl DoubleEndedIterator<Item = &'a Layer>) -> Option<&'a HotTags> {
    layers.rev().find_map(|layer| get_paged_tags(&layer.blocks))
}

/// Returns whether `steps` are deltas after a base from which no server can load only its hot rows:
/// one of an earlier format, or from before a patch that has changed the hot tags.
fn has_outdated_base(steps: &[Step]) -> bool {
    let [base @ Step { from: 0, .. }, deltas @ ..] = steps else { return false };
    let newest_tags = find_newest_tags(deltas.iter().map(|step| step.layer));
    let is_current = |tags: &HotTags| newest_tags.is_none_or(|newest| newest == tags);
    !deltas.is_empty() && !get_paged_tags(&base.layer.blocks).is_some_and(is_current)
}

/// A merge of consecutive layers.
pub(super) struct Merge {
    pub output: LayerId,
    pub covers: Covers,
    /// The blocks of every input, in the order in which they apply.
    pub blocks: Vec<Arc<StoredBlock>>,
    /// The hot tags of the output, if no input lists any.
    pub default_tags: HotTags,
}

#[derive(Default)]
pub(super) struct Plan {
    pub merges: Vec<Merge>,
    pub moves: Vec<Arc<StoredBlock>>,
    pub input_bytes: u64,
}

pub(super) fn is_draining(file: &File, requirements: &Requirements) -> bool {
    let is_old_log =
        file.kind == FileKind::Log && requirements.is_settled(file.max_epoch.load(Relaxed));
    !file.is_open.load(Relaxed) && (is_old_log || file.is_draining.load(Relaxed))
}

pub(super) fn count_draining_logs(files: &FileTable, requirements: &Requirements) -> usize {
    let logs = files.list_files().filter(|file| file.kind == FileKind::Log);
    logs.filter(|file| file.has_live_blocks() && is_draining(file, requirements)).count()
}

pub(super) fn list_draining_blocks<'a>(
    layers: impl Iterator<Item = &'a Layer>,
    requirements: &Requirements,
) -> impl Iterator<Item = &'a Arc<StoredBlock>> {
    let blocks = layers.flat_map(|layer| &layer.blocks);
    blocks.filter(|block| is_draining(&block.file, requirements))
}

impl Plan {
    /// Returns a plan that moves all live blocks out of the files with the largest share of garbage.
    ///
    /// A file has blocks of many shards, so plans that go shard by shard can use up the last free
    /// space before they have emptied any. This one always frees more than it writes. It moves
    /// up to `max_bytes`, or one file of up to `free_bytes`.
    pub(super) fn reclaim_files(
        files: &FileTable,
        index: &Index,
        max_bytes: u64,
        free_bytes: u64,
    ) -> Self {
        let get_live_bytes = |file: &File| file.live_bytes.load(Relaxed);
        let ratio =
            if files.space.is_nearly_full() { MAX_RECLAIM_RATIO } else { LOW_SPACE_RECLAIM_RATIO };

        let mut candidates = Vec::from_iter(files.list_files().filter(|file| {
            // An oversized file is emptied only where no holes can free its garbage.
            file.is_closed_and_intact()
                && (file.hole_bytes.load(Relaxed) == 0 || !file.is_oversized())
                && (1..file.get_garbage_bytes() * ratio).contains(&get_live_bytes(file))
        }));
        let blocks = index.list_blocks();
        // A file stays while a fetch or a partial layer has one of its blocks.
        let mut movable_bytes = BTreeMap::from_iter(candidates.iter().map(|file| (file.number, 0)));
        for block in blocks.clone().filter(|block| Arc::strong_count(block) == 1) {
            movable_bytes
                .entry(block.file.number)
                .and_modify(|sum| *sum += u64::from(block.entry.length));
        }
        candidates.retain(|file| movable_bytes[&file.number] == get_live_bytes(file));
        candidates.sort_by_cached_key(|file| {
            100 * get_live_bytes(file) / file.get_garbage_bytes().max(1)
        });
        let mut byte_count = 0;
        candidates.retain(|file| {
            let limit = if byte_count == 0 { free_bytes } else { max_bytes };
            let fits = byte_count + get_live_bytes(file) <= limit;
            byte_count += if fits { get_live_bytes(file) } else { 0 };
            fits
        });
        let names = BTreeSet::from_iter(candidates.iter().map(|file| &file.name));
        let moves =
            Vec::from_iter(blocks.filter(|block| names.contains(&block.file.name)).cloned());
        let input_bytes = moves.iter().map(|block| u64::from(block.entry.length)).sum();
        Self { merges: Vec::new(), moves, input_bytes }
    }

    /// Returns the work that empties the draining files of `graph`'s layers, as far as its inputs fit in
    /// `free_bytes`. A plan that fills the disk loses all its output. So a larger merge, whose output may
    /// still fit, is the only work of its plan.
    pub(super) fn drain_shard(
        graph: &Graph,
        requirements: &Requirements,
        mut merges: Vec<Vec<Step>>,
        free_bytes: u64,
    ) -> Self {
        if merges.iter().map(|steps| sum_input_bytes(steps)).sum::<u64>() > free_bytes {
            merges.sort_by_cached_key(|steps| sum_input_bytes(steps));
        }
        let (mut plan, mut is_merged) = (Self::default(), vec![false; graph.list_layers().len()]);
        for steps in merges {
            let input_bytes = plan.input_bytes + sum_input_bytes(&steps);
            if input_bytes <= free_bytes || plan.merges.is_empty() {
                steps.iter().for_each(|step| is_merged[step.index] = true);
                plan.input_bytes = input_bytes;
                plan.merges.push(Merge::new(&steps, graph));
            }
        }
        let unmerged = graph.list_layers().zip(is_merged).filter(|(_, is_merged)| !is_merged);
        let blocks = list_draining_blocks(unmerged.map(|(layer, _)| layer), requirements);
        let moves = Vec::from_iter(blocks.cloned());
        let moved_bytes: u64 = moves.iter().map(|block| u64::from(block.entry.length)).sum();
        // A part of the moves could take the space that the next merge needs, and empty no file.
        if plan.input_bytes + moved_bytes <= free_bytes {
            (plan.moves, plan.input_bytes) = (moves, plan.input_bytes + moved_bytes);
        }
        plan
    }

    pub(super) fn add_plan(&mut self, other: Self) {
        self.merges.extend(other.merges);
        self.moves.extend(other.moves);
        self.input_bytes += other.input_bytes;
    }
}

impl Merge {
    fn new(steps: &[Step], graph: &Graph) -> Self {
        let last_id = steps[steps.len() - 1].layer.key.id;
        let output = LayerId { from: steps[0].from, ..last_id };
        // A base has no removals, so it applies to the empty shard only.
        let covers = if output.from == 0 { Covers::new() } else { collect_covers(steps) };
        let blocks = steps.iter().flat_map(|step| &step.layer.blocks).cloned().collect();
        let default_tags = find_newest_tags(graph.list_layers()).cloned().unwrap_or_default();
        Self { output, covers, blocks, default_tags }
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
    requirements: &Requirements,
    budget: &mut FoldBudget,
    free_bytes: u64,
) -> Vec<Vec<Step<'a>>> {
    let paths = graph.find_kept_paths();
    let head = requirements.find_newest(graph);
    let last_gap = head.map_or(0, |head| requirements.find_last_gap(graph, head));
    let roots = requirements.placement.pinned.iter().copied().chain(head);
    let boundaries = find_boundaries(graph, &paths, roots);
    let is_boundary = |epoch| boundaries.contains(&epoch);
    let keep_settled = |mut steps: Vec<Step<'a>>| {
        steps.truncate(steps.partition_point(|step| requirements.is_settled(step.get_to())));
        steps
    };
    let mut merges = Vec::<Vec<Step>>::new();
    for end in boundaries.iter().copied() {
        let is_inside = |step: &Step| step.get_to() == end || !is_boundary(step.get_to());
        let mut segment: Vec<_> = paths.trace_back(end).take_while(is_inside).collect();
        segment.reverse();
        let segment = keep_settled(segment);
        let is_head = Some(end) == head;
        if requirements.is_low_on_space
            && let steps = budget.exclude_shared_base(&segment, last_gap)
            && may_free_space(steps)
        {
            // There may not be the space for the output of a second merge.
            return vec![find_fitting_run(steps, free_bytes).to_vec()];
        }
        // The head gets a base of its own, even across pins, or restores would slow down with age.
        // That frees nothing while a pin keeps the old base, so it waits while space is low.
        let is_own_base = is_head && !requirements.is_low_on_space;
        let fold = if is_own_base { keep_settled(paths.build_path(end)) } else { segment.clone() };
        if sum_input_bytes(&fold) <= free_bytes
            && (budget.admit_fold(&fold, is_head) || is_own_base && budget.admit_conversion(&fold))
        {
            // A pin that is not settled yet has a merge up to the same epoch. The base displaces it.
            let get_end = |steps: &[Step]| steps.last().map(Step::get_to);
            merges.retain(|steps| get_end(steps) != get_end(&fold));
            merges.push(fold);
        } else {
            let deltas = &segment[segment.partition_point(|step| step.from == 0)..];
            let start = match is_head {
                true => find_merge_start(deltas, HEAD_TIER_RATIO),
                false => find_pinned_merge_start(deltas),
            };
            merges.push(find_fitting_run(&deltas[start..], free_bytes).to_vec());
        }
    }
    merges.retain(|steps| steps.len() > 1);
    merges
}

/// Returns the `roots`, and the epochs at which the paths to them branch.
fn find_boundaries(
    graph: &Graph,
    paths: &Paths,
    roots: impl Iterator<Item = Epoch>,
) -> BTreeSet<Epoch> {
    let mut boundaries = BTreeSet::new();
    let mut is_visited = vec![false; graph.list_layers().len()];
    for root in roots {
        boundaries.insert(root);
        let mut steps = paths.trace_back(root);
        let shared_step = steps.find(|step| std::mem::replace(&mut is_visited[step.index], true));
        boundaries.extend(shared_step.map(|step| step.get_to()));
    }
    boundaries
}

/// Returns the longest run of `steps` with at most `free_bytes`. If no two steps fit, it returns
/// all, whose output may still be small enough.
fn find_fitting_run<'a, 'b>(steps: &'b [Step<'a>], free_bytes: u64) -> &'b [Step<'a>] {
    let (mut longest, mut start, mut byte_count) = (&steps[..0], 0, 0);
    for (index, step) in steps.iter().enumerate() {
        byte_count += step.layer.byte_count;
        while byte_count > free_bytes {
            byte_count -= steps[start].layer.byte_count;
            start += 1;
        }
        if index + 1 - start > longest.len() {
            longest = &steps[start..=index];
        }
    }
    if longest.len() > 1 { longest } else { steps }
}

fn may_free_space(segment: &[Step]) -> bool {
    segment.split_first().is_some_and(|(first, rest)| {
        first.layer.byte_count <= sum_merged_bytes(rest) * LOW_SPACE_TIER_RATIO
    })
}

fn is_in_log(step: &Step) -> bool {
    step.layer.blocks[0].file.kind == FileKind::Log
}

fn sum_input_bytes(steps: &[Step]) -> u64 {
    steps.iter().map(|step| step.layer.byte_count).sum()
}

/// Returns the bytes of the layers that have left the log. Raw deltas repeat hot rows many times,
/// so their size says little about the size of a merge.
fn sum_merged_bytes(steps: &[Step]) -> u64 {
    steps.iter().filter(|step| !is_in_log(step)).map(|step| step.layer.byte_count).sum()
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

/// Like [`find_merge_start`], for `deltas` that end at a pin. Too few merged ones stay as they are.
fn find_pinned_merge_start(deltas: &[Step]) -> usize {
    let (log_start, min_fan_in) = match deltas.iter().position(is_in_log) {
        Some(index) => (index, MIN_PINNED_FAN_IN),
        None => (deltas.len(), MIN_JOINED_FAN_IN),
    };
    let start = find_merge_start(deltas, PINNED_TIER_RATIO);
    if log_start - start >= min_fan_in { start } else { log_start }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::disk::MemoryDisk;
    use worldcut_protocol::ids::ShardId;
    use worldcut_protocol::node::Time;

    use super::*;
    use crate::frame::{Entry, LayerKey};

    const BASE_BYTES: u32 = 1_000;

    /// Returns the only block of the layer that follows epoch `from`.
    fn build_block(file: &Arc<File>, from: Epoch, length: u32) -> Arc<StoredBlock> {
        let key = LayerKey { id: LayerId { shard: ShardId(0), from, to: from + 1 }, variant: 1 };
        let entry =
            Entry { key, index: 0, is_last: true, length, covers: Covers::new(), pages: None };
        StoredBlock::new(file, 0, entry)
    }

    /// Returns an index of one chain from epoch 0, with the file kind and length of each layer.
    fn build_chain(layers: &[(FileKind, u32)]) -> Index {
        let mut files = FileTable::new(Arc::new(MemoryDisk::new(0)));
        let blocks = (0..)
            .zip(layers)
            .map(|(from, &(kind, length))| build_block(&files.create_file(kind), from, length));
        let mut index = Index::default();
        index.insert_blocks(Time::ZERO, blocks.collect());
        index
    }

    /// Returns how many of ten shards, each a base and a merged delta of `delta_bytes`, may fold.
    fn count_folds(budget: &mut FoldBudget, delta_bytes: u32, is_head: bool) -> usize {
        let index = build_chain(&[(FileKind::Pack, BASE_BYTES), (FileKind::Pack, delta_bytes)]);
        let steps = index.get_graph(ShardId(0)).find_kept_paths().build_path(2);
        (0..10).filter(|_| budget.admit_fold(&steps, is_head)).count()
    }

    /// Returns how many of `merged_count` equal deltas before a pin are merged again.
    fn count_remerged_deltas(merged_count: usize, logged_count: usize) -> usize {
        let mut layers = vec![(FileKind::Pack, 10); 1 + merged_count];
        layers.resize(layers.len() + logged_count, (FileKind::Log, 10));
        let index = build_chain(&layers);
        let steps = index.get_graph(ShardId(0)).find_kept_paths().build_path(layers.len() as u64);
        merged_count - find_pinned_merge_start(&steps[1..])
    }

    #[test]
    fn a_file_is_not_reclaimed_while_a_fetch_has_one_of_its_blocks() {
        let mut files = FileTable::new(Arc::new(MemoryDisk::new(0)));
        let file = files.create_file(FileKind::Pack);
        file.is_open.store(false, Relaxed);
        let [live, garbage] = [0, 1].map(|from| build_block(&file, from, BASE_BYTES));
        drop(garbage);
        let mut index = Index::default();
        index.insert_blocks(Time::ZERO, vec![live.clone()]);
        let count_moves = || Plan::reclaim_files(&files, &index, u64::MAX, u64::MAX).moves.len();
        assert_eq!(count_moves(), 0);
        drop(live);
        assert_eq!(count_moves(), 1);
    }

    #[test]
    fn a_base_is_merged_into_the_reserve_only_if_its_file_can_then_be_emptied() {
        let index = build_chain(&[(FileKind::Pack, BASE_BYTES); 3]);
        let steps = index.get_graph(ShardId(0)).find_kept_paths().build_path(3);
        let is_base_merged = |free_bytes, last_gap| {
            let mut budget =
                FoldBudget { free_bytes, max_reclaimable_bytes: 500, ..FoldBudget::new(100) };
            budget.exclude_shared_base(&steps, last_gap)[0].from == 0
        };
        assert!(is_base_merged(0, 0));
        assert!(!is_base_merged(0, 2), "the repair of a pin keeps the base");
        let fetched_block = steps[0].layer.blocks[0].clone();
        assert!(!is_base_merged(0, 0), "a fetch keeps the base");
        drop(fetched_block);
        let _other_block = build_block(&steps[0].layer.blocks[0].file, 0, 501);
        assert!(!is_base_merged(0, 0), "another shard keeps the file");
        assert!(is_base_merged(BASE_BYTES.into(), 0));
    }

    #[test]
    fn deltas_before_a_pin_are_merged_again_only_with_enough_fan_in() {
        for (fan_in, logged_count) in [(MIN_PINNED_FAN_IN, 50), (MIN_JOINED_FAN_IN, 0)] {
            assert_eq!(count_remerged_deltas(fan_in - 1, logged_count), 0);
            assert_eq!(count_remerged_deltas(fan_in, logged_count), fan_in);
        }
    }

    #[test]
    fn a_pass_replaces_as_many_base_bytes_as_the_previous_one_merged() {
        let mut budget = FoldBudget::new(100);
        budget.add_merged_bytes(2_500);
        budget.renew();
        assert_eq!(count_folds(&mut budget, BASE_BYTES - 1, true), 0);
        assert_eq!(count_folds(&mut budget, BASE_BYTES, false), 0);
        assert_eq!(count_folds(&mut budget, BASE_BYTES, true), 3);
    }

    #[test]
    fn an_unspent_budget_expires_and_an_overdue_fold_needs_none() {
        let mut budget = FoldBudget::new(100);
        budget.add_merged_bytes(2_500);
        budget.renew();
        budget.renew();
        assert_eq!(count_folds(&mut budget, 2 * BASE_BYTES - 1, true), 0);
        assert_eq!(count_folds(&mut budget, 2 * BASE_BYTES, true), 10);
        assert_eq!(count_folds(&mut budget, 2 * BASE_BYTES, false), 10);
    }
}
