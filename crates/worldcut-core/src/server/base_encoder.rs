//! Encodes the rows of a scan, which arrive in no order, as a paged base.
//!
//! Pages are sorted by object, so encoding starts only when the scan has ended. Until then the encoder
//! holds each row's key and a reference to its value.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use worldcut_protocol::archive::{Block, Change, HotTags, LayerId, Operation, PagedWriter, Tail};
use worldcut_protocol::codec::Slice;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::rows::RowKey;

use crate::world::RowImage;

/// One step encodes about this many bytes.
const STEP_BYTES: usize = 512 << 10;
/// What a row counts for in a step, besides its value.
const ROW_OVERHEAD_BYTES: usize = size_of::<(ObjectId, RowKey)>();

pub(super) struct BaseEncoder {
    writer: PagedWriter,
    /// The rows of each step of the scan, in descending order.
    runs: Vec<Vec<RowImage>>,
    /// The lowest row of each run that has any, with the run's index.
    heads: BinaryHeap<Reverse<(ObjectId, RowKey, usize)>>,
}

/// The result of [`BaseEncoder::encode_step`].
#[derive(Default)]
pub(super) struct EncodedStep {
    /// `None` after the last block.
    pub encoder: Option<Box<BaseEncoder>>,
    pub blocks: Vec<Block>,
    /// The size of the encoded rows.
    pub byte_count: usize,
    /// The encoder has no row left that the step was allowed to encode.
    pub is_drained: bool,
}

impl BaseEncoder {
    pub(super) fn new(layer: LayerId, hot_tags: HotTags) -> Box<Self> {
        let writer = PagedWriter::new(layer, hot_tags);
        Box::new(Self { writer, runs: Vec::new(), heads: BinaryHeap::new() })
    }

    pub(super) fn add_rows(&mut self, mut rows: Vec<RowImage>) {
        rows.sort_unstable_by_key(|(object, key, _)| Reverse((*object, *key)));
        if let Some((object, key, _)) = rows.last() {
            self.heads.push(Reverse((*object, *key, self.runs.len())));
            self.runs.push(rows);
        }
    }

    /// Encodes the lowest remaining rows, but none from `incomplete_object` on, whose rows have not all
    /// been added. After the last row it encodes `tail`, if that is known.
    pub(super) fn encode_step(
        mut self: Box<Self>,
        incomplete_object: Option<ObjectId>,
        tail: Option<&Tail>,
    ) -> EncodedStep {
        let mut step = EncodedStep::default();
        let is_complete = |object: ObjectId| incomplete_object.is_none_or(|it| object < it);
        while step.byte_count < STEP_BYTES
            && let Some(mut head) = self.heads.peek_mut().filter(|head| is_complete(head.0.0))
        {
            let run_index = head.0.2;
            let run = &mut self.runs[run_index];
            let (object, key, value) = run.pop().expect("a run with a head has a row");
            let operation = Operation::Put(Slice(&value));
            step.blocks.extend(self.writer.push_change(&Change { object, key, operation }));
            step.byte_count += ROW_OVERHEAD_BYTES + value.len();
            match run.last() {
                Some((object, key, _)) => head.0 = (*object, *key, run_index),
                None => {
                    *run = Vec::new();
                    PeekMut::pop(head);
                }
            }
        }
        step.is_drained = self.heads.peek().is_none_or(|head| !is_complete(head.0.0));
        let Some(tail) = tail.filter(|_| step.is_drained && incomplete_object.is_none()) else {
            return EncodedStep { encoder: Some(self), ..step };
        };
        self.writer.finish(tail, &mut step.blocks);
        step
    }
}
