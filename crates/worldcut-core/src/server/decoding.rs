//! Decodes the blocks of one fetch in parallel jobs, and returns them in their order.
//!
//! Most of a load is decompression and the first touch of fresh memory. One thread cannot do that
//! for a large shard within the failure timeout (`journal/decisions/restore.md`).

use std::collections::BTreeMap;

use worldcut_protocol::archive::{BlockError, FetchEvent};

use crate::world::DecodedBlock;

/// A [`FetchEvent`] whose blocks are decoded.
pub(super) enum LoadStep {
    Blocks(Result<Vec<DecodedBlock>, BlockError>),
    Restart,
    Done,
}

/// The result of a job of [`DecodeQueue::push_event`].
pub(super) struct DecodedStep {
    sequence: u64,
    step: LoadStep,
}

#[derive(Default)]
pub(super) struct DecodeQueue {
    /// By sequence number. A step is `None` while a job has it.
    steps: BTreeMap<u64, Option<LoadStep>>,
    last_sequence: u64,
}

impl DecodeQueue {
    pub(super) fn get_step_count(&self) -> usize {
        self.steps.len()
    }

    /// Appends `event`, and returns the job that it needs, if any.
    pub(super) fn push_event(
        &mut self,
        event: FetchEvent,
    ) -> Option<impl FnOnce() -> DecodedStep + use<>> {
        self.last_sequence += 1;
        let sequence = self.last_sequence;
        let (step, blocks) = match event {
            FetchEvent::Blocks(blocks) => (None, Some(blocks)),
            FetchEvent::Restart => (Some(LoadStep::Restart), None),
            FetchEvent::Done => (Some(LoadStep::Done), None),
        };
        self.steps.insert(sequence, step);
        blocks.map(|blocks| {
            move || {
                let step = LoadStep::Blocks(blocks.iter().map(DecodedBlock::decode).collect());
                DecodedStep { sequence, step }
            }
        })
    }

    pub(super) fn handle_decoded(&mut self, DecodedStep { sequence, step }: DecodedStep) {
        self.steps.insert(sequence, Some(step));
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

    #[test]
    fn steps_keep_their_order_when_jobs_finish_in_another() {
        let mut queue = DecodeQueue::default();
        let [base_job, delta_job] = [0, 1].map(|from| {
            let mut writer = LayerWriter::new(LayerId { shard: ShardId(0), from, to: from + 1 });
            queue.push_event(FetchEvent::Blocks(vec![writer.finish(&Tail::default())])).unwrap()
        });
        assert!(queue.push_event(FetchEvent::Done).is_none());
        queue.handle_decoded(delta_job());
        assert!(queue.pop_step().is_none());
        queue.handle_decoded(base_job());
        for expected in [true, false] {
            let Some(LoadStep::Blocks(Ok(blocks))) = queue.pop_step() else { panic!("no blocks") };
            assert_eq!(blocks[0].starts_base, expected);
        }
        assert!(matches!(queue.pop_step(), Some(LoadStep::Done)));
    }
}
