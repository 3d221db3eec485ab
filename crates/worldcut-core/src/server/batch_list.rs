//! A sequence of messages whose bytes the inbox and the in-flight logs share, so that a cut does not
//! copy a backlog.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::{Buf, Bytes};
use worldcut_protocol::envelope::{list_messages, split_message};

use crate::world::MIN_LARGE_MESSAGE_BYTES;

/// Copying fewer bytes costs less than sharing them.
pub(super) const MIN_SHARED_BYTES: usize = 512;

/// The open batch becomes shared at this size. A clone of the list copies less.
const MAX_OPEN_BYTES: usize = 64 << 10;

#[derive(Clone, Default)]
pub(super) struct BatchList {
    /// Oldest first. None is empty.
    shared: VecDeque<Bytes>,
    shared_byte_count: usize,
    /// The newest messages, in one batch, so that a message costs no allocation.
    open: Vec<u8>,
    /// The bytes of `open` before this offset have been removed.
    start: usize,
}

impl BatchList {
    pub(super) fn get_byte_count(&self) -> usize {
        self.shared_byte_count + self.open.len() - self.start
    }

    /// Returns the oldest messages. It is empty only if the list is.
    pub(super) fn get_first_batch(&self) -> &[u8] {
        self.shared.front().map_or(&self.open[self.start..], |batch| batch)
    }

    /// Returns `range` of [`Self::get_first_batch`]. A short one is copied, so that it does not keep
    /// a large batch in memory.
    pub(super) fn slice_first_batch(&self, range: Range<usize>) -> Bytes {
        match self.shared.front() {
            Some(batch) if range.len() >= MIN_LARGE_MESSAGE_BYTES => batch.slice(range),
            _ => Bytes::copy_from_slice(&self.get_first_batch()[range]),
        }
    }

    pub(super) fn list_messages(&self) -> impl Iterator<Item = &[u8]> {
        let batches = self.shared.iter().map(|batch| &batch[..]);
        batches.chain([&self.open[self.start..]]).flat_map(list_messages)
    }

    #[inline]
    pub(super) fn push_batch(&mut self, batch: &[u8]) {
        self.open.extend_from_slice(batch);
        if self.open.len() >= MAX_OPEN_BYTES {
            self.share_open_batch();
        }
    }

    /// Like [`Self::push_batch`], without a copy unless `batch` is small.
    pub(super) fn push_shared(&mut self, batch: &Bytes) {
        if batch.len() < MIN_SHARED_BYTES {
            return self.push_batch(batch);
        }
        self.share_open_batch();
        self.shared_byte_count += batch.len();
        self.shared.push_back(batch.clone());
    }

    fn share_open_batch(&mut self) {
        if self.start < self.open.len() {
            let open = Bytes::from(std::mem::take(&mut self.open));
            let batch = open.slice(std::mem::take(&mut self.start)..);
            self.shared_byte_count += batch.len();
            self.shared.push_back(batch);
        }
    }

    /// Removes `byte_count` bytes of whole messages from [`Self::get_first_batch`].
    pub(super) fn remove_bytes(&mut self, byte_count: usize) {
        if let Some(batch) = self.shared.front_mut() {
            batch.advance(byte_count);
            self.shared_byte_count -= byte_count;
            self.shared.pop_front_if(|batch| batch.is_empty());
        } else {
            self.start += byte_count;
            if self.start >= self.open.len() / 2 {
                self.open.drain(..std::mem::take(&mut self.start));
            }
        }
    }

    /// Returns the messages that `is_kept` accepts.
    pub(super) fn filter_messages(mut self, is_kept: impl Fn(&[u8]) -> bool) -> Self {
        let mut kept = Self::default();
        self.share_open_batch();
        for mut batch in self.shared {
            while let mut rest @ [_, ..] = &batch[..] {
                let is_accepted = split_message(&mut rest).is_some_and(&is_kept);
                let message = batch.split_to(batch.len() - rest.len());
                if is_accepted {
                    kept.push_shared(&message);
                }
            }
        }
        kept
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64Mcg;
    use worldcut_protocol::envelope::push_message;

    use super::*;

    #[test]
    fn the_list_has_the_messages_of_a_queue_after_any_operations() {
        let (mut list, mut expected) = (BatchList::default(), VecDeque::new());
        let mut random = Pcg64Mcg::seed_from_u64(1);
        for step in 0..2_000_usize {
            let message = vec![step as u8; [1, 100, 1_000, 40_000][random.random_range(0..4)]];
            let mut batch = Vec::new();
            push_message(&mut batch, &message);
            match random.random_range(0..21) {
                0..5 => {
                    list.push_batch(&batch);
                    expected.push_back(message);
                }
                5..10 => {
                    list.push_shared(&batch.into());
                    expected.push_back(message);
                }
                10..20 => {
                    let mut rest = list.get_first_batch();
                    assert_eq!(split_message(&mut rest), expected.pop_front().as_deref());
                    list.remove_bytes(list.get_first_batch().len() - rest.len());
                }
                _ => {
                    list = list.filter_messages(|message| message[0] % 4 != 0);
                    expected.retain(|message| message[0] % 4 != 0);
                }
            }
            assert!(list.list_messages().eq(&expected), "step {step}");
            assert_eq!(list.get_byte_count() == 0, expected.is_empty());
        }
    }
}
