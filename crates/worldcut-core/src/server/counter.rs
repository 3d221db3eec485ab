//! Counts batches by color, which tells a server when it has every message of a snapshot.
//!
//! At a cut each server reports how many batches it sent to each peer, and the leader answers with
//! the total that was sent to it. That exchange runs while the last batches are still on their way.

use std::collections::{BTreeMap, VecDeque};

use crate::ids::{Epoch, NodeId};
use crate::protocol::control::{BatchCounts, BatchTotal};

/// An epoch that this server has cut, and that is not known to be complete.
struct EndedEpoch {
    sent: BatchCounts,
    total: Option<BatchTotal>,
}

#[derive(Default)]
pub(super) struct BatchCounter {
    /// The batches sent in the current epoch, indexed by server.
    sent_counts: Vec<u32>,
    /// The batches that have arrived, for each color above `sealed`.
    received_counts: BTreeMap<Epoch, u64>,
    /// Oldest first.
    ended: VecDeque<EndedEpoch>,
    sealed: Epoch,
}

impl BatchCounter {
    /// Returns the newest epoch such that every batch up to its color has arrived here.
    pub fn get_sealed(&self) -> Epoch {
        self.sealed
    }

    pub fn count_sent(&mut self, to: NodeId) {
        let index = to.index as usize;
        if index >= self.sent_counts.len() {
            self.sent_counts.resize(index + 1, 0);
        }
        self.sent_counts[index] += 1;
    }

    pub fn count_received(&mut self, color: Epoch) {
        *self.received_counts.entry(color).or_default() += 1;
    }

    pub fn end_epoch(&mut self, epoch: Epoch) {
        let sent = BatchCounts::new(epoch, &self.sent_counts);
        self.sent_counts.fill(0);
        self.ended.push_back(EndedEpoch { sent, total: None });
    }

    pub fn record_total(&mut self, total: BatchTotal) {
        if let Some(ended) = self.ended.iter_mut().find(|ended| ended.sent.epoch == total.epoch) {
            ended.total = Some(total);
        }
    }

    /// Seals the epochs whose batches have all arrived, in order.
    pub fn seal_epochs(&mut self) {
        let start = self.ended.partition_point(|ended| ended.sent.epoch <= self.sealed);
        for total in self.ended.range(start..).map_while(|ended| ended.total) {
            if self.received_counts.get(&total.epoch).copied().unwrap_or(0) < total.batch_count {
                return;
            }
            self.received_counts.remove(&total.epoch);
            self.sealed = total.epoch;
        }
    }

    /// Lists the counts that the leader of `term` has not answered. A new leader needs them even
    /// if its predecessor answered, because another server may have missed its own total.
    pub fn list_unanswered(&self, term: u64) -> Vec<BatchCounts> {
        let is_unanswered = |ended: &&EndedEpoch| ended.total.is_none_or(|it| it.term != term);
        self.ended.iter().filter(is_unanswered).map(|ended| ended.sent.clone()).collect()
    }

    pub fn forget_epochs(&mut self, complete: Epoch) {
        self.ended.retain(|ended| ended.sent.epoch > complete);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::Role;

    fn build_total(epoch: Epoch, batch_count: u64) -> BatchTotal {
        BatchTotal { term: 1, epoch, batch_count, ..BatchTotal::default() }
    }

    #[test]
    fn an_epoch_is_sealed_after_its_last_batch_and_after_the_epoch_before() {
        let mut counter = BatchCounter::default();
        counter.count_received(1);
        for (epoch, batch_count) in [(1, 2), (2, 0)] {
            counter.end_epoch(epoch);
            counter.record_total(build_total(epoch, batch_count));
        }
        counter.count_received(3);
        counter.seal_epochs();
        assert_eq!(counter.get_sealed(), 0);
        counter.count_received(1);
        counter.seal_epochs();
        assert_eq!(counter.get_sealed(), 2);
    }

    #[test]
    fn counts_are_reported_again_to_a_new_leader_until_their_snapshot_is_complete() {
        let mut counter = BatchCounter::default();
        [300, 2, 300].map(|index| NodeId::new(Role::Server, index)).into_iter().for_each(|to| {
            counter.count_sent(to);
        });
        counter.end_epoch(1);
        let counts: Vec<_> = counter.list_unanswered(1)[0].list_counts().collect();
        assert_eq!(counts, [(2, 1), (300, 2)]);
        counter.record_total(build_total(1, 0));
        assert_eq!((counter.list_unanswered(1).len(), counter.list_unanswered(2).len()), (0, 1));
        counter.forget_epochs(1);
        assert_eq!(counter.list_unanswered(2), []);
    }
}
