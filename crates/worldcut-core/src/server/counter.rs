//! Counts batches by color, which tells a server when it has every message of a snapshot.
//!
//! At a cut each server reports how many batches it sent to each peer, and gets back the total that
//! was sent to it. Routers compute that in markers. The leader does where there are no routers, or
//! while markers do not arrive.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, NodeId};
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::control::{BatchCounts, BatchTotal};
use worldcut_protocol::timeouts::MARKER_TIMEOUT;

/// An epoch that this server has cut, and that is not known to be complete.
struct EndedEpoch {
    sent: BatchCounts,
    /// When `sent` went to the router.
    report_time: Option<Time>,
    total: Option<u64>,
    /// The term of the last leader that sent the total.
    answered_term: Option<u64>,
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
    /// Markers have been arriving, so the leader needs only overdue counts.
    pub has_markers: bool,
    /// See [`worldcut_protocol::protocol::control::Directive::min_interval_ms`].
    pub min_interval: Duration,
}

impl BatchCounter {
    /// Returns the newest epoch such that every batch up to its color has arrived here.
    pub(super) fn get_sealed(&self) -> Epoch {
        self.sealed
    }

    /// Returns when this server cut `epoch`, if that is not known to be complete.
    pub(super) fn find_cut_time(&self, epoch: Epoch) -> Option<Time> {
        self.ended.iter().find(|ended| ended.sent.epoch == epoch)?.report_time
    }

    pub(super) fn count_sent(&mut self, to: NodeId) {
        let index = to.index as usize;
        if index >= self.sent_counts.len() {
            self.sent_counts.resize(index + 1, 0);
        }
        self.sent_counts[index] += 1;
    }

    pub(super) fn count_received(&mut self, color: Epoch) {
        *self.received_counts.entry(color).or_default() += 1;
    }

    pub(super) fn end_epoch(&mut self, epoch: Epoch) {
        let sent = BatchCounts::new(epoch, &self.sent_counts);
        self.sent_counts.fill(0);
        self.ended.push_back(EndedEpoch {
            sent,
            report_time: None,
            total: None,
            answered_term: None,
        });
    }

    pub(super) fn has_new_counts(&self) -> bool {
        self.ended.back().is_some_and(|ended| ended.report_time.is_none())
    }

    /// Takes the counts that have not gone to the router.
    pub(super) fn take_new_counts(&mut self, now: Time) -> impl Iterator<Item = BatchCounts> {
        self.ended.iter_mut().filter(|ended| ended.report_time.is_none()).map(move |ended| {
            ended.report_time = Some(now);
            ended.sent.clone()
        })
    }

    pub(super) fn record_total(&mut self, total: BatchTotal) {
        if let Some(ended) = self.ended.iter_mut().find(|ended| ended.sent.epoch == total.epoch) {
            self.has_markers &= ended.total.is_some();
            (ended.total, ended.answered_term) = (Some(total.batch_count), Some(total.term));
        }
    }

    pub(super) fn record_marker(&mut self, epoch: Epoch, batch_count: u64) {
        self.has_markers = true;
        if let Some(ended) = self.ended.iter_mut().find(|ended| ended.sent.epoch == epoch) {
            ended.total = Some(batch_count);
        }
    }

    /// Seals the epochs whose batches have all arrived, in order.
    pub(super) fn seal_epochs(&mut self) {
        let start = self.ended.partition_point(|ended| ended.sent.epoch <= self.sealed);
        for EndedEpoch { sent: BatchCounts { epoch, .. }, total, .. } in self.ended.range(start..) {
            let received_count = self.received_counts.get(epoch).copied().unwrap_or(0);
            if total.is_none_or(|total| received_count < total) {
                return;
            }
            self.received_counts.remove(epoch);
            self.sealed = *epoch;
        }
    }

    /// Lists the counts that the leader of `term` needs and has not answered. It needs them even
    /// if this server has its total, because another may lack its own until `sealed_everywhere`.
    pub(super) fn list_unanswered(
        &self,
        now: Time,
        term: u64,
        sealed_everywhere: Epoch,
    ) -> Vec<BatchCounts> {
        // The global seal arrives with a later cut. In a large cluster that takes longer, and the
        // counts of all its servers would be the leader's largest load.
        let timeout = MARKER_TIMEOUT.max(3 * self.min_interval);
        let is_needed = |ended: &&EndedEpoch| {
            let is_overdue = ended.sent.epoch > sealed_everywhere
                && ended.report_time.is_some_and(|time| now >= time + timeout);
            ended.answered_term != Some(term) && (is_overdue || !self.has_markers)
        };
        self.ended.iter().filter(is_needed).map(|ended| ended.sent.clone()).collect()
    }

    pub(super) fn forget_epochs(&mut self, complete: Epoch) {
        self.ended.retain(|ended| ended.sent.epoch > complete);
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::ids::Role;

    use super::*;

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
        let counts: Vec<_> = counter.list_unanswered(Time::ZERO, 1, 0)[0].list_counts().collect();
        assert_eq!(counts, [(2, 1), (300, 2)]);
        counter.record_total(build_total(1, 0));
        assert_eq!(
            (
                counter.list_unanswered(Time::ZERO, 1, 0).len(),
                counter.list_unanswered(Time::ZERO, 2, 0).len()
            ),
            (0, 1)
        );
        counter.forget_epochs(1);
        assert_eq!(counter.list_unanswered(Time::ZERO, 2, 0), []);
    }

    #[test]
    fn while_markers_arrive_the_leader_gets_only_overdue_counts() {
        let mut counter = BatchCounter::default();
        counter.end_epoch(1);
        assert_eq!(counter.take_new_counts(Time::ZERO).count(), 1);
        counter.record_marker(1, 0);
        let counts = [(Time::ZERO, 0), (MARKER_TIMEOUT, 1), (MARKER_TIMEOUT, 0)]
            .map(|(now, sealed)| counter.list_unanswered(now, 1, sealed).len());
        assert_eq!(counts, [0, 0, 1]);
        counter.end_epoch(2);
        counter.record_total(build_total(2, 0));
        counter.end_epoch(3);
        assert_eq!(counter.list_unanswered(Time::ZERO, 1, 0).last().unwrap().epoch, 3);
    }
}
