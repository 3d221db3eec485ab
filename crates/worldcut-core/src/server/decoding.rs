//! Decodes the blocks of one fetch in parallel jobs, and returns them in their order.
//!
//! Most of a load is decompression and the first touch of fresh memory. One thread cannot do that
//! for a large shard within the failure timeout (`journal/decisions/restore.md`).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use worldcut_protocol::archive::{Block, BlockError, FetchEvent, HotTags};
use worldcut_protocol::ids::{Epoch, ObjectId};

use crate::world::DecodedBlock;

/// A job ends with the block that takes it past this size after decompression. A fetch limits only the
/// compressed size, which can be 255 times smaller.
const TARGET_JOB_BYTES: usize = 8 << 20;

/// A [`FetchEvent`] whose blocks are decoded.
pub(super) enum LoadStep {
    Blocks(Result<Vec<DecodedBlock>, BlockError>),
    Restart,
    Done,
}

/// The result of a job of [`DecodeQueue::start_jobs`].
pub(super) struct DecodedStep {
    sequence: u64,
    step: LoadStep,
}

pub(super) struct DecodeQueue {
    /// The snapshot to which the fetch leads. Only its messages are decoded.
    goal: Epoch,
    /// Those of a fetch with [`worldcut_protocol::archive::Selection::Hot`].
    hot_tags: Option<HotTags>,
    /// The objects whose changes to cold rows are never dropped.
    pub kept_objects: Arc<BTreeSet<ObjectId>>,
    /// Whether the current stream's changes to cold rows are dropped. `None` before its first block.
    drops_cold_rows: Option<bool>,
    /// The blocks of the last event that no job has taken yet.
    pending_blocks: VecDeque<Block>,
    /// By sequence number. A step is `None` while a job has it.
    steps: BTreeMap<u64, Option<LoadStep>>,
    last_sequence: u64,
}

impl DecodeQueue {
    pub(super) fn new(goal: Epoch, hot_tags: Option<HotTags>) -> Self {
        let (kept_objects, pending_blocks, steps) = Default::default();
        Self {
            goal,
            hot_tags,
            kept_objects,
            drops_cold_rows: None,
            pending_blocks,
            steps,
            last_sequence: 0,
        }
    }

    /// Appends the events of `take_event` until there are `max_step_count` steps, and returns the jobs
    /// that those need. `omits_cold_rows` is that of the fetch.
    pub(super) fn start_jobs(
        &mut self,
        max_step_count: usize,
        omits_cold_rows: bool,
        take_event: &mut dyn FnMut() -> Option<FetchEvent>,
    ) -> Vec<impl FnOnce() -> DecodedStep + use<>> {
        let mut jobs = Vec::new();
        while self.steps.len() < max_step_count {
            if !self.pending_blocks.is_empty() {
                jobs.push(self.start_job());
                continue;
            }
            match take_event() {
                Some(FetchEvent::Blocks(blocks)) => {
                    // Deltas alone extend a table that has no cold rows, whatever they have.
                    let has_base = blocks.first().is_some_and(|block| block.layer.from == 0);
                    self.drops_cold_rows.get_or_insert(omits_cold_rows || !has_base);
                    self.pending_blocks = blocks.into();
                }
                Some(FetchEvent::Restart) => {
                    self.drops_cold_rows = None;
                    self.push_step(Some(LoadStep::Restart));
                }
                Some(FetchEvent::Done) => self.push_step(Some(LoadStep::Done)),
                None => break,
            }
        }
        jobs
    }

    fn push_step(&mut self, step: Option<LoadStep>) {
        self.last_sequence += 1;
        self.steps.insert(self.last_sequence, step);
    }

    fn start_job(&mut self) -> impl FnOnce() -> DecodedStep + use<> {
        let (mut blocks, mut byte_count) = (Vec::new(), 0);
        while byte_count < TARGET_JOB_BYTES
            && let Some(block) = self.pending_blocks.pop_front()
        {
            byte_count += block.get_decoded_size();
            blocks.push(block);
        }
        self.push_step(None);
        let (sequence, goal) = (self.last_sequence, self.goal);
        let hot_tags = self.hot_tags.clone().filter(|_| self.drops_cold_rows == Some(true));
        let kept_objects = self.kept_objects.clone();
        move || {
            let decode = |block: &Block| {
                DecodedBlock::decode_filtered(
                    block,
                    block.layer.to == goal,
                    hot_tags.as_ref(),
                    &kept_objects,
                )
            };
            DecodedStep { sequence, step: LoadStep::Blocks(blocks.iter().map(decode).collect()) }
        }
    }

    pub(super) fn handle_decoded(&mut self, DecodedStep { sequence, step }: DecodedStep) {
        self.steps.insert(sequence, Some(step));
    }

    /// Returns whether [`Self::pop_step`] would return a step.
    pub(super) fn has_step(&self) -> bool {
        self.steps.first_key_value().is_some_and(|(_, step)| step.is_some())
    }

    /// Returns the oldest step, unless a job still has it.
    pub(super) fn pop_step(&mut self) -> Option<LoadStep> {
        self.steps.first_entry().filter(|entry| entry.get().is_some())?.remove()
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::archive::{LayerId, LayerWriter, Tail};
    use worldcut_protocol::ids::ShardId;

    use super::*;
    use crate::world::Shard;

    #[test]
    fn steps_keep_their_order_when_jobs_finish_in_another() {
        let [base, delta] = [0, 1].map(|from| {
            let mut writer = LayerWriter::new(LayerId { shard: ShardId(0), from, to: from + 1 });
            FetchEvent::Blocks(vec![writer.finish(&Tail::default())])
        });
        let (mut queue, mut events) =
            (DecodeQueue::new(2, None), [base, delta, FetchEvent::Done].into_iter());
        let mut jobs = queue.start_jobs(3, false, &mut || events.next());
        let [delta_job, base_job] = [(); 2].map(|()| jobs.pop().unwrap());
        assert!(jobs.is_empty());
        queue.handle_decoded(delta_job());
        assert!(queue.pop_step().is_none());
        queue.handle_decoded(base_job());
        for expected in [true, false] {
            let Some(LoadStep::Blocks(Ok(blocks))) = queue.pop_step() else { panic!("no blocks") };
            assert_eq!(blocks[0].starts_base, expected);
        }
        assert!(matches!(queue.pop_step(), Some(LoadStep::Done)));
    }

    #[test]
    fn a_chunk_of_compressible_backlogs_takes_several_jobs_and_yields_only_the_last_tail() {
        const GOAL: Epoch = 40;
        let tail =
            Tail { in_flight: std::iter::repeat_n([7; 1_000], 1_000).collect(), ..Tail::default() };
        let blocks = (0..GOAL).map(|from| {
            LayerWriter::new(LayerId { shard: ShardId(0), from, to: from + 1 }).finish(&tail)
        });
        let (mut queue, mut event) =
            (DecodeQueue::new(GOAL, None), Some(FetchEvent::Blocks(blocks.collect())));
        let (mut shard, mut block_counts, mut tails) =
            (Shard::new(ShardId(0)), Vec::new(), Vec::new());
        while let Some(job) = queue.start_jobs(1, false, &mut || event.take()).pop() {
            queue.handle_decoded(job());
            let Some(LoadStep::Blocks(Ok(blocks))) = queue.pop_step() else { panic!("no blocks") };
            block_counts.push(blocks.len());
            tails.extend(blocks.into_iter().filter_map(|block| shard.apply_block(block)));
        }
        assert_eq!(block_counts, [9, 9, 9, 9, 4]);
        tails.retain(|it| it.fields.in_flight.get_byte_count() > 0);
        assert!(tails == [tail.into()], "{} tails were decoded", tails.len());
    }
}
