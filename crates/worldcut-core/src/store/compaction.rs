//! Schedules compaction plans, one at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use super::file::FileTable;
use super::index::Index;
use super::pack::{Outcome, PackWriter};
use super::policy::{
    FoldBudget, Plan, count_draining_logs, is_draining, list_draining_blocks, select_merges,
};
use super::view::View;
use super::{Event, StoreEvent};
use crate::ids::ShardId;
use crate::node::{Effects, JobClass, Time};
use crate::settings::StoreSettings;

/// A plan takes no further shard once its inputs have this size. Each output file then holds a
/// narrow range of shards, so that a pass that writes new bases frees old files as it goes.
const MAX_PLAN_BYTES: u64 = 8 << 20;
/// The pause after a plan, as a multiple of its duration. It thus grows when the host is busy.
const PAUSE_FACTOR: u32 = 3;
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// The most passes over the shards in the lifetime of one log file. A pass visits every layer.
const PASSES_PER_SEGMENT: u32 = 20;
/// The delay before a shard with an invalid change is merged again.
const INVALID_SHARD_DELAY: Duration = Duration::from_secs(60);

pub(super) struct Compactor {
    pass_delay: Duration,
    fold_budget: FoldBudget,
    /// When the running plan started.
    start_time: Option<Time>,
    next_start: Time,
    pause_end: Time,
    /// Where the next plan continues, if the last one reached its size limit.
    next_shard: Option<ShardId>,
    /// For each shard whose merge failed, the time of the next attempt.
    invalid_shards: BTreeMap<ShardId, Time>,
}

impl Compactor {
    pub fn new(settings: &StoreSettings) -> Self {
        let pass_delay = Duration::from_millis(settings.segment_age_ms) / PASSES_PER_SEGMENT;
        Self {
            pass_delay,
            fold_budget: FoldBudget::new(settings.fold_percent),
            start_time: None,
            next_start: Time::ZERO,
            pause_end: Time::ZERO,
            next_shard: None,
            invalid_shards: BTreeMap::new(),
        }
    }

    /// Starts no plan before `time`, unless compaction falls behind the log.
    pub fn pause_until(&mut self, time: Time) {
        self.pause_end = self.pause_end.max(time);
    }

    /// Starts a plan if a file is draining. Merged layers get the key `variant`.
    pub fn poll(
        &mut self,
        now: Time,
        index: &mut Index,
        view: &View,
        files: &mut FileTable,
        variant: u64,
        effects: &mut Effects<StoreEvent>,
    ) {
        let has_work = || files.list_files().any(|file| is_draining(file, view));
        if self.start_time.is_some() || now < self.next_start || !has_work() {
            return;
        }
        let log_count = count_draining_logs(files, view);
        let is_behind = log_count > 1;
        if now < self.pause_end && !is_behind {
            return;
        }
        if self.next_shard.is_none() && log_count > 0 {
            self.fold_budget.renew();
        }
        self.invalid_shards.retain(|_, retry_time| now < *retry_time);
        let plan = self.build_plan(now, index, view);
        if plan.input_bytes == 0 {
            self.next_start = now + self.pass_delay;
            return;
        }
        self.start_time = Some(now);
        let writer = PackWriter::new(&plan, files, view.get_watermark(), variant);
        effects.spawn(JobClass::Background, || StoreEvent(Event::Compacted(writer.run_plan(plan))));
    }

    fn build_plan(&mut self, now: Time, index: &mut Index, view: &View) -> Plan {
        let mut plan = Plan::default();
        for (shard, graph) in index.graphs.range_mut(self.next_shard.take().unwrap_or_default()..) {
            if plan.input_bytes >= MAX_PLAN_BYTES {
                self.next_shard = Some(*shard);
                break;
            }
            if list_draining_blocks(graph.list_layers(), view).next().is_some() {
                // The inputs of an earlier plan must not be mistaken for live blocks.
                view.collect_garbage(now, graph);
                let merges = match self.invalid_shards.contains_key(shard) {
                    true => Vec::new(),
                    false => select_merges(graph, view, &mut self.fold_budget),
                };
                plan.add_shard(graph, view, merges);
            }
        }
        plan
    }

    pub fn handle_outcome(&mut self, now: Time, outcome: &Outcome) {
        let duration = now - self.start_time.take().unwrap_or(now);
        self.pause_until(now + (duration * PAUSE_FACTOR).min(MAX_PAUSE));
        self.fold_budget.add_merged_bytes(outcome.merged_bytes);
        if self.next_shard.is_none() || outcome.write_error.is_some() {
            self.next_start = now + self.pass_delay;
        }
        for shard in &outcome.invalid_shards {
            self.invalid_shards.insert(*shard, now + INVALID_SHARD_DELAY);
        }
    }
}
