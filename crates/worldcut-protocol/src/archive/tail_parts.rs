//! Divides a tail among several blocks, so that no block grows with the messages in flight.
//!
//! A tail in a block that is not its layer's last has only messages. They precede those of the next.

use super::{Block, LayerWriter, MessageLog, Tail};

/// A part ends with the message that takes it past this size.
const TARGET_PART_BYTES: usize = 1 << 20;

impl Tail {
    /// Calls `visit` with each part, and with whether it is the last.
    pub(super) fn visit_parts(&self, mut visit: impl FnMut(&Self, bool)) {
        if self.in_flight.get_byte_count() <= TARGET_PART_BYTES {
            return visit(self, true);
        }
        let mut part = Self::default();
        for message in &self.in_flight {
            part.in_flight.push_message(message);
            if part.in_flight.get_byte_count() > TARGET_PART_BYTES {
                visit(&std::mem::take(&mut part), false);
            }
        }
        visit(&Self { summary: self.summary.clone(), held: self.held.clone(), ..part }, true);
    }
}

impl LayerWriter {
    /// Appends the layer's remaining blocks to `blocks`.
    pub fn finish_in_parts(&mut self, tail: &Tail, blocks: &mut Vec<Block>) {
        tail.visit_parts(|part, is_last| match is_last {
            true => blocks.push(self.finish(part)),
            false => blocks.push(self.build_block(&[], Some(part), false)),
        });
    }
}

/// Joins the parts of each tail.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TailParts(MessageLog);

impl TailParts {
    /// Takes the tail of the next block that has one. Returns the whole tail if that block `is_last`.
    pub fn add_part(&mut self, part: Tail, is_last: bool) -> Option<Tail> {
        if is_last && self.0.get_byte_count() == 0 {
            return Some(part);
        }
        part.in_flight.iter().for_each(|message| self.0.push_message(message));
        is_last.then(|| Tail { in_flight: std::mem::take(&mut self.0), ..part })
    }
}
