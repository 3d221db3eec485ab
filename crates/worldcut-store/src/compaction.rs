//! Runs one compaction plan at a time, and writes the output for all its shards to one file.

use std::collections::BTreeMap;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use worldcut_protocol::archive::Block;
use worldcut_protocol::bulk::{Budget, Work};
use worldcut_protocol::defect::Defects;
use worldcut_protocol::ids::ShardId;
use worldcut_protocol::node::{Effects, JobClass, Time};
use worldcut_protocol::settings::StoreSettings;

use super::file::{File, FileKind, FileTable, ReadError, StoredBlock};
use super::frame::{self, BULK_FRAME_BYTES, Record, Watermark, WriteError};
use super::index::Index;
use super::merge::{MergeError, merge_layers};
use super::policy::{
    FoldBudget, Merge, Plan, count_draining_logs, is_draining, list_draining_blocks, select_merges,
};
use super::prefetch::Prefetch;
use super::requirements::Requirements;
use super::{Event, StoreEvent};

/// A plan takes no further shard once its inputs have this size. Each output file then holds a
/// narrow range of shards, so that a pass that writes new bases frees old files as it goes.
const MAX_PLAN_BYTES: u64 = 8 << 20;
/// A plan's inputs leave the free bytes divided by this unused, for the output's frames and page tables.
const FREE_MARGIN_DIVISOR: u64 = 8;
/// The most passes over the shards in the lifetime of one log file. A pass visits every layer.
const PASSES_PER_SEGMENT: u32 = 20;
/// The delay before a shard with an invalid change is merged again.
const INVALID_SHARD_DELAY: Duration = Duration::from_secs(60);

pub(super) struct Compactor {
    pass_delay: Duration,
    fold_budget: FoldBudget,
    running_plan: Option<RunningPlan>,
    next_start: Time,
    pause_end: Time,
    /// Where the next plan continues, if the last one reached its size limit.
    next_shard: Option<ShardId>,
    /// For each shard whose merge failed, the time of the next attempt.
    invalid_shards: BTreeMap<ShardId, Time>,
}

struct RunningPlan {
    file: Arc<File>,
    /// The length of `file`, and when it was first seen to have it.
    length: u64,
    progress_time: Time,
}

/// The outcome of a plan. A merge that fails leaves its inputs in place.
#[derive(Default)]
pub(super) struct Outcome {
    pub blocks: Vec<Arc<StoredBlock>>,
    pub read_errors: Vec<ReadError>,
    pub write_error: Option<WriteError>,
    invalid_shards: Vec<ShardId>,
    /// The size of the merged deltas among `blocks`.
    merged_bytes: u64,
}

impl Compactor {
    pub(super) fn new(settings: &StoreSettings) -> Self {
        let pass_delay = Duration::from_millis(settings.segment_age_ms) / PASSES_PER_SEGMENT;
        Self {
            pass_delay,
            fold_budget: FoldBudget::new(settings.fold_percent),
            running_plan: None,
            next_start: Time::ZERO,
            pause_end: Time::ZERO,
            next_shard: None,
            invalid_shards: BTreeMap::new(),
        }
    }

    /// Starts no plan before `time`, unless compaction falls behind the log.
    pub(super) fn pause_until(&mut self, time: Time) {
        self.pause_end = self.pause_end.max(time);
    }

    /// Ends any pause, and the delay between two passes.
    pub(super) fn resume_plans(&mut self) {
        (self.next_start, self.pause_end) = (Time::ZERO, Time::ZERO);
    }

    /// Returns for how long the running plan has written nothing.
    pub(super) fn measure_stall(&mut self, now: Time) -> Option<Duration> {
        let plan = self.running_plan.as_mut()?;
        let length = plan.file.length.load(Relaxed);
        if length != plan.length {
            (plan.length, plan.progress_time) = (length, now);
        }
        Some(now - plan.progress_time)
    }

    /// Returns whether a file is draining or space is low, and `budget` admits a plan.
    pub(super) fn admit_plan(
        &self,
        now: Time,
        requirements: &Requirements,
        files: &mut FileTable,
        budget: &mut Budget,
    ) -> bool {
        if self.running_plan.is_some() || now < self.next_start {
            return false;
        }
        files.mark_sparse_files();
        (requirements.is_low_on_space
            || files.list_files().any(|file| is_draining(file, requirements)))
            && (now >= self.pause_end || count_draining_logs(files, requirements) > 1)
            && now >= budget.request_step(now, Work::Compaction)
    }

    /// Starts a plan, unless it would be empty. Merged layers get the key `variant`.
    pub(super) fn start_plan(
        &mut self,
        now: Time,
        index: &mut Index,
        requirements: &Requirements,
        files: &mut FileTable,
        variant: u64,
        effects: &mut Effects<StoreEvent>,
    ) {
        if self.next_shard.is_none() && count_draining_logs(files, requirements) > 0 {
            self.fold_budget.renew();
        }
        self.invalid_shards.retain(|_, retry_time| now < *retry_time);
        // A plan frees nothing until all its output is written.
        let free_bytes = files.space.get_compaction_bytes();
        let max_bytes = (free_bytes / 2).min(files.space.get_max_file_bytes());
        self.fold_budget.free_bytes = files.space.get_unreserved_bytes();
        self.fold_budget.max_reclaimable_bytes = files.space.get_max_reclaimable_bytes();
        let plan = (files
            .space
            .is_low()
            .then(|| Plan::reclaim_files(files, index, max_bytes, free_bytes)))
        .filter(|plan| plan.input_bytes > 0)
        .unwrap_or_else(|| self.build_plan(now, index, requirements, max_bytes, free_bytes));
        if plan.input_bytes == 0 {
            self.next_start = now + self.pass_delay;
            return;
        }
        files.space.request_compaction(plan.input_bytes);
        let file = files.create_file(FileKind::Pack);
        self.running_plan = Some(RunningPlan { file: file.clone(), length: 0, progress_time: now });
        let writer = PackWriter {
            file,
            watermark: requirements.get_watermark(),
            variant,
            records: Vec::new(),
            record_bytes: 0,
            outcome: Outcome::default(),
        };
        effects.spawn(JobClass::Background, || StoreEvent(Event::Compacted(writer.run_plan(plan))));
    }

    fn build_plan(
        &mut self,
        now: Time,
        index: &mut Index,
        requirements: &Requirements,
        max_bytes: u64,
        free_bytes: u64,
    ) -> Plan {
        let max_bytes = max_bytes.clamp(1, MAX_PLAN_BYTES);
        let free_bytes = free_bytes - free_bytes / FREE_MARGIN_DIVISOR;
        let mut plan = Plan::default();
        for (shard, graph) in index.graphs.range_mut(self.next_shard.take().unwrap_or_default()..) {
            if plan.input_bytes >= max_bytes {
                self.next_shard = Some(*shard);
                break;
            }
            if requirements.is_low_on_space
                || list_draining_blocks(graph.list_layers(), requirements).next().is_some()
            {
                // The inputs of an earlier plan must not be mistaken for live blocks.
                requirements.collect_garbage(now, graph);
                let mut budget = self.fold_budget.clone();
                let merges = match self.invalid_shards.contains_key(shard) {
                    true => Vec::new(),
                    false => select_merges(graph, requirements, &mut budget, free_bytes),
                };
                let shard_plan = Plan::drain_shard(graph, requirements, merges, free_bytes);
                if plan.input_bytes > 0 && plan.input_bytes + shard_plan.input_bytes > free_bytes {
                    self.next_shard = Some(*shard);
                    break;
                }
                plan.add_plan(shard_plan);
                self.fold_budget = budget;
            }
        }
        plan
    }

    pub(super) fn handle_outcome(&mut self, now: Time, outcome: &Outcome) {
        self.running_plan = None;
        self.fold_budget.add_merged_bytes(outcome.merged_bytes);
        if self.next_shard.is_none() || outcome.write_error.is_some() {
            self.next_start = now + self.pass_delay;
        }
        for shard in &outcome.invalid_shards {
            self.invalid_shards.insert(*shard, now + INVALID_SHARD_DELAY);
        }
    }
}

struct PackWriter {
    file: Arc<File>,
    watermark: Watermark,
    variant: u64,
    /// The next frame.
    records: Vec<Record>,
    record_bytes: usize,
    outcome: Outcome,
}

impl PackWriter {
    fn run_plan(mut self, plan: Plan) -> Outcome {
        match self.write_plan(plan) {
            Ok(()) => frame::write_trailer(&self.file),
            Err(error) => {
                // Keeping partial output would hold space on a disk that may be full.
                self.outcome.blocks.clear();
                self.outcome.write_error = Some(error);
            }
        }
        self.file.is_open.store(false, Relaxed);
        self.outcome
    }

    fn write_plan(&mut self, plan: Plan) -> Result<(), WriteError> {
        let inputs = plan.merges.iter().flat_map(|merge| &merge.blocks);
        let prefetch = Prefetch::read_ranges(inputs.chain(&plan.moves));
        for merge in plan.merges {
            match self.write_merge(&merge, &prefetch) {
                Ok(()) => {}
                Err(MergeError::Write(error)) => return Err(error),
                Err(MergeError::Read(error)) => self.outcome.read_errors.push(error),
                Err(MergeError::Invalid(error)) => {
                    tracing::error!(layer = ?merge.output, %error, "cannot merge layers");
                    self.outcome.invalid_shards.push(merge.output.shard);
                }
            }
        }
        for stored in plan.moves {
            match prefetch.read_block(&stored) {
                Ok(Block { bytes, .. }) => {
                    self.push_record(Record { entry: stored.entry.clone(), bytes })?
                }
                Err(error) => self.outcome.read_errors.push(error),
            }
        }
        self.flush_frame()
    }

    fn write_merge(&mut self, merge: &Merge, prefetch: &Prefetch) -> Result<(), MergeError> {
        merge_layers(&merge.blocks, merge.output, &merge.default_tags, prefetch, |block| {
            if merge.output.from != 0 {
                self.outcome.merged_bytes += block.bytes.len() as u64;
            }
            let mut record = Record::new(block, self.variant);
            if record.entry.is_last {
                record.entry.covers.clone_from(&merge.covers);
            }
            self.push_record(record)
        })
    }

    fn push_record(&mut self, record: Record) -> Result<(), WriteError> {
        if self.record_bytes >= BULK_FRAME_BYTES {
            self.flush_frame()?;
        }
        self.record_bytes += record.bytes.len();
        self.records.push(record);
        Ok(())
    }

    fn flush_frame(&mut self) -> Result<(), WriteError> {
        self.record_bytes = 0;
        let records = std::mem::take(&mut self.records);
        let blocks = frame::write_frame(&self.file, self.watermark, records, Defects::default())?;
        self.outcome.blocks.extend(blocks);
        Ok(())
    }
}
