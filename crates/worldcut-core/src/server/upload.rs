//! Writes parts to stores, and tells when a quorum holds them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use worldcut_protocol::archive::Block;
use worldcut_protocol::ids::{Epoch, Generation, NodeId, ShardId};
use worldcut_protocol::lineage::HistoryId;
use worldcut_protocol::node::Time;
use worldcut_protocol::placement::{Placement, ReplicaGroup};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::control::PartReport;
use worldcut_protocol::protocol::storage::{Write, Written};
use worldcut_protocol::timeouts::{MAX_WRITE_TIMEOUT, MIN_WRITE_TIMEOUT};

use super::part::EncodedPart;
use super::{Effects, Server};

/// A write ends with the block that takes it past this size.
const TARGET_WRITE_BYTES: usize = 512 << 10;
/// One row, message or ledger can make a block large. Timeouts allow a store this rate for it.
const MIN_LARGE_WRITE_BYTES_PER_S: f64 = (16 << 20) as f64;
/// The most unacknowledged writes of one upload.
const WINDOW: usize = 32;
/// The window ends with the write that takes it past this size, since a full queue would drop more.
const WINDOW_BYTES: usize = 64 << 20;
/// The most writes that one timeout repeats. A slow disk causes more timeouts than loss does.
const RETRANSMISSION_WINDOW: usize = 6;
/// How long a store with a gap in its chain gets for repair before it is asked again.
const REPAIR_DELAY: Duration = Duration::from_millis(200);
/// A part that is not durable after this long is late.
const LATE_PART_AGE: Duration = Duration::from_secs(1);

/// Sends writes to one store, and repeats them until it has acknowledged each.
pub(super) struct Upload {
    /// The unacknowledged writes. The first `sent_count` have been sent.
    writes: VecDeque<Write>,
    sent_count: usize,
    /// When the store last acknowledged a write, or last had no write outstanding.
    last_progress: Time,
    retransmit_at: Time,
    /// The sum of [`estimate_transfer_time`] over `writes`.
    transfer_time: Duration,
    /// The store has said that a layer does not count as replicated.
    pub has_gap: bool,
}

impl Upload {
    pub(super) fn new(writes: impl IntoIterator<Item = Write>) -> Self {
        let writes = VecDeque::from_iter(writes);
        Self {
            transfer_time: writes.iter().map(estimate_transfer_time).sum(),
            writes,
            sent_count: 0,
            last_progress: Time::ZERO,
            retransmit_at: Time::ZERO,
            has_gap: false,
        }
    }

    pub(super) fn push_write(&mut self, write: Write) {
        self.transfer_time += estimate_transfer_time(&write);
        self.writes.push_back(write);
    }

    pub(super) fn get_backlog(&self) -> usize {
        self.writes.len()
    }

    /// Returns how long an acknowledgement has been overdue.
    pub(super) fn get_stall(&self, now: Time) -> Duration {
        match self.sent_count {
            0 => Duration::ZERO,
            _ => (now - self.last_progress).saturating_sub(self.transfer_time),
        }
    }

    pub(super) fn is_replicated(&self) -> bool {
        self.writes.is_empty() && !self.has_gap
    }

    /// Returns whether `written` acknowledges one of this upload's writes.
    pub(super) fn handle_written(&mut self, now: Time, written: &Written) -> bool {
        let mut sent = self.writes.iter().take(self.sent_count);
        let Some(index) = sent.position(|write| write.write_id == written.write_id) else {
            return false;
        };
        self.transfer_time -= estimate_transfer_time(&self.writes[index]);
        self.writes.remove(index);
        self.sent_count -= 1;
        self.has_gap |= !written.incomplete.is_empty();
        self.record_progress(now);
        true
    }

    pub(super) fn poll(&mut self, now: Time, store: NodeId, effects: &mut Effects) -> Time {
        let (mut first, mut end) = (self.sent_count, WINDOW);
        if first == 0 && !self.writes.is_empty() {
            self.record_progress(now);
        } else if first > 0 && now >= self.retransmit_at {
            (first, end) = (0, RETRANSMISSION_WINDOW);
            self.retransmit_at =
                now + self.get_stall(now).min(MAX_WRITE_TIMEOUT) + self.transfer_time;
        }
        for (index, write) in self.writes.iter().enumerate().take(end).skip(first) {
            if self.writes.range(..index).map(count_bytes).sum::<usize>() >= WINDOW_BYTES {
                break;
            }
            // A store evaluates a layer when it gets the last block. If that one overtakes, a delta
            // is only sent again, but a base is encoded again, so its last block waits for the
            // others.
            if index > 0 && write.is_bulk() && write.blocks.iter().any(|block| block.is_last) {
                break;
            }
            effects.send(store, Message::Write(write.clone()));
            self.sent_count = self.sent_count.max(index + 1);
        }
        if self.sent_count == 0 { Time::MAX } else { self.retransmit_at }
    }

    fn record_progress(&mut self, now: Time) {
        self.last_progress = now;
        self.defer_retransmission(now);
    }

    fn defer_retransmission(&mut self, now: Time) {
        self.retransmit_at = now + MIN_WRITE_TIMEOUT + self.transfer_time;
    }
}

fn count_bytes(write: &Write) -> usize {
    write.blocks.iter().map(|block| block.bytes.len()).sum()
}

/// Returns the time that `write` needs beyond that of an ordinary one, which is zero for most.
fn estimate_transfer_time(write: &Write) -> Duration {
    let excess_bytes = count_bytes(write).saturating_sub(4 * TARGET_WRITE_BYTES);
    Duration::from_secs_f64(excess_bytes as f64 / MIN_LARGE_WRITE_BYTES_PER_S)
}

/// The blocks of one part that belong to one replica group.
#[derive(Default)]
struct GroupUpload {
    writes: Vec<Write>,
    uploads: BTreeMap<NodeId, Upload>,
    /// The stores that have reported a gap in any attempt.
    gap_stores: BTreeSet<NodeId>,
}

impl GroupUpload {
    /// Returns whether a quorum has lacked the chain that the part extends, or `None` until a quorum has
    /// answered either way. Gaps take precedence, since a store may lose its disk after it acknowledges.
    fn is_chain_broken(&self, group: &ReplicaGroup) -> Option<bool> {
        let is_replicated =
            |store: &&NodeId| self.uploads.get(store).is_some_and(Upload::is_replicated);
        let has_gap = |store: &&NodeId| self.gap_stores.contains(store) && !is_replicated(store);
        let is_broken = group.stores.iter().filter(has_gap).count() >= group.get_quorum();
        (is_broken || group.stores.iter().filter(is_replicated).count() >= group.get_quorum())
            .then_some(is_broken)
    }

    /// Returns whether a quorum has acknowledged every write, with or without a gap.
    fn is_synced(&self, group: &ReplicaGroup) -> bool {
        let has_synced = |store: &&NodeId| {
            self.gap_stores.contains(store)
                || self.uploads.get(store).is_some_and(|upload| upload.writes.is_empty())
        };
        group.stores.iter().filter(has_synced).count() >= group.get_quorum()
    }
}

struct PartUpload {
    report: PartReport,
    groups: BTreeMap<u32, GroupUpload>,
    /// The number of groups in the placement by which `groups` was built. A split raises it.
    placement_group_count: usize,
    /// The leader's term and the time of the last status that had `report`.
    last_report: Option<(u64, Time)>,
    start_time: Option<Time>,
    /// A poll has found it not durable after [`LATE_PART_AGE`].
    was_late: bool,
}

/// The parts that are not known to be complete.
#[derive(Default)]
pub(super) struct Uploader {
    parts: VecDeque<PartUpload>,
    last_write_id: u64,
    /// A part of the last completion was late, so the next ones are expected to be late too.
    is_behind: bool,
    /// Present until an input changes `parts`.
    last_poll: Option<LastPoll>,
}

/// A server polls dozens of times in a tick, and nearly always the uploads have nothing to do.
struct LastPoll {
    placement_version: u64,
    deadline: Time,
    /// `deadline`, or an earlier time at which a part has become durable or will be late.
    expiry_time: Time,
}

impl Uploader {
    /// Creates an uploader whose write ids differ from those of a run with another `run_id`.
    pub(super) fn new(run_id: u64) -> Self {
        Self { last_write_id: run_id.rotate_left(40), ..Self::default() }
    }

    pub(super) fn build_write(
        &mut self,
        (history, generation): (HistoryId, Generation),
        blocks: Vec<Block>,
    ) -> Write {
        self.last_write_id = self.last_write_id.wrapping_add(1);
        Write { history, generation, write_id: self.last_write_id, blocks }
    }

    fn build_group_uploads(
        &mut self,
        blocks: Vec<Block>,
        placement: &Placement,
    ) -> BTreeMap<u32, GroupUpload> {
        let mut groups = BTreeMap::<u32, GroupUpload>::new();
        for block in blocks {
            let group = placement.shards[block.layer.shard.to_index()].group;
            let writes = &mut groups.entry(group).or_default().writes;
            match writes.last_mut().filter(|write| count_bytes(write) < TARGET_WRITE_BYTES) {
                Some(write) => write.blocks.push(block),
                None => writes.push(self.build_write(
                    (placement.lineage.get_current().id, placement.generation),
                    vec![block],
                )),
            }
        }
        groups
    }

    /// Writes again each part of which a split has moved a shard to another group. That group's
    /// members may change, and only they count toward its quorum.
    fn follow_group_splits(&mut self, placement: &Placement) {
        let group_count = placement.groups.len();
        for index in 0..self.parts.len() {
            let part = &mut self.parts[index];
            if std::mem::replace(&mut part.placement_group_count, group_count) == group_count {
                continue;
            }
            let blocks = part.groups.iter().flat_map(|(group, upload)| {
                upload.writes.iter().flat_map(|it| &it.blocks).map(move |block| (*group, block))
            });
            let get_group = |block: &Block| placement.shards[block.layer.shard.to_index()].group;
            if blocks.clone().any(|(group, block)| get_group(block) != group) {
                let blocks = blocks.map(|(_, block)| block.clone()).collect();
                self.parts[index].groups = self.build_group_uploads(blocks, placement);
            }
        }
    }

    pub(super) fn add_part(&mut self, part: EncodedPart, placement: &Placement) {
        let groups = self.build_group_uploads(part.blocks, placement);
        if !groups.is_empty() {
            self.last_poll = None;
            self.parts.push_back(PartUpload {
                report: part.report,
                groups,
                placement_group_count: placement.groups.len(),
                last_report: None,
                start_time: None,
                was_late: false,
            });
        }
    }

    /// Returns whether no poll has started the upload of the newest part.
    pub(super) fn has_new_part(&self) -> bool {
        self.parts.back().is_some_and(|part| part.start_time.is_none())
    }

    pub(super) fn handle_written(&mut self, now: Time, store: NodeId, written: &Written) {
        self.last_poll = None;
        let groups = self.parts.iter_mut().flat_map(|part| part.groups.values_mut());
        let mut uploads = groups.filter_map(|group| group.uploads.get_mut(&store));
        if uploads.any(|upload| upload.handle_written(now, written))
            && written.incomplete.is_empty()
        {
            // The remaining uploads were queued behind that write, so they are not overdue. A write
            // with a gap is repeated and answered without end, and must not defer them.
            uploads.for_each(|upload| upload.defer_retransmission(now));
        }
    }

    /// Drops the parts up to `complete`. A store that still lacks one gets it from its peers.
    pub(super) fn forget_parts(&mut self, complete: Epoch) {
        self.last_poll = None;
        let completed = self.parts.iter().filter(|part| part.report.epoch <= complete);
        self.is_behind = completed.map(|part| part.was_late).max().unwrap_or(self.is_behind);
        self.parts.retain(|part| part.report.epoch > complete);
    }

    /// Returns the size of the parts that are not durable if one of them is late or the last complete
    /// one was, and else 0. Otherwise each completion would be followed by a second of unlimited cuts.
    pub(super) fn sum_late_bytes(&self, now: Time) -> u64 {
        let parts = self.parts.iter().filter(|part| !part.report.is_durable);
        let start_time = parts.clone().next().and_then(|part| part.start_time);
        let is_late = self.is_behind || start_time.is_some_and(|time| now > time + LATE_PART_AGE);
        parts.filter(|_| is_late).map(|part| part.report.byte_count).sum()
    }

    /// Lists the stores that have acknowledged nothing for `timeout`, of a part that is not durable.
    pub(super) fn list_unreachable(&self, now: Time, timeout: Duration) -> Vec<NodeId> {
        let part = self.parts.iter().find(|part| !part.report.is_durable);
        let groups = part.into_iter().flat_map(|part| part.groups.values());
        let uploads = groups.flat_map(|group| &group.uploads);
        uploads
            .filter(|(_, upload)| upload.get_stall(now) > timeout)
            .map(|(store, _)| *store)
            .collect()
    }

    /// Lists the groups whose newest answers report a gap, for the parts after the last durable one.
    pub(super) fn list_broken_groups(&self, placement: &Placement) -> BTreeSet<u32> {
        let parts = self.parts.iter().rev().take_while(|part| !part.report.is_durable);
        let is_broken = |index: &u32| {
            let group = &placement.groups[*index as usize];
            parts.clone().find_map(|part| part.groups.get(index)?.is_chain_broken(group))
                == Some(true)
        };
        let groups = parts.clone().flat_map(|part| &part.groups);
        let groups = groups.filter(|(_, upload)| !upload.gap_stores.is_empty());
        let mut indices = BTreeSet::from_iter(groups.map(|(index, _)| *index));
        indices.retain(is_broken);
        indices
    }

    /// Returns whether each delta of `shard` up to `epoch` is complete, or on the disks of a quorum.
    pub(super) fn has_synced_deltas(
        &self,
        shard: ShardId,
        epoch: Epoch,
        placement: &Placement,
    ) -> bool {
        let (index, group) = (placement.shards[shard.to_index()].group, placement.get_group(shard));
        self.parts.iter().filter(|part| part.report.epoch <= epoch).all(|part| {
            part.placement_group_count == placement.groups.len()
                && part.groups.get(&index).is_none_or(|upload| upload.is_synced(group))
        })
    }

    /// Forgets the gaps that stores have reported, which a finished base may have closed.
    pub(super) fn forget_gaps(&mut self) {
        self.last_poll = None;
        let groups = self.parts.iter_mut().flat_map(|part| part.groups.values_mut());
        for group in groups {
            group.gap_stores.clear();
            group.uploads.retain(|_, upload| !upload.has_gap);
        }
    }

    /// Takes the reports that have not gone to the leader of `term` within `period`.
    pub(super) fn take_due_reports(
        &mut self,
        now: Time,
        term: u64,
        period: Duration,
    ) -> Vec<PartReport> {
        let is_due = |part: &&mut PartUpload| {
            part.last_report.is_none_or(|last| last.0 != term || now >= last.1 + period)
        };
        Vec::from_iter(self.parts.iter_mut().filter(is_due).map(|part| {
            part.last_report = Some((term, now));
            part.report.clone()
        }))
    }
}

impl Server {
    pub(super) fn poll_uploads(
        &mut self,
        now: Time,
        placement: &Placement,
        effects: &mut Effects,
    ) -> Time {
        if let Some(last) = &self.run.uploader.last_poll
            && last.placement_version == placement.version
            && now < last.expiry_time
        {
            return last.deadline;
        }
        self.run.uploader.follow_group_splits(placement);
        let (mut deadline, mut expiry_time) = (Time::MAX, Time::MAX);
        // A delta that overtakes its parent is a gap, so a part waits until older ones are sent.
        // It also waits for the acknowledgement of a large write, which a full queue would drop.
        let mut blocked_replicas = BTreeSet::new();
        for part in &mut self.run.uploader.parts {
            let start_time = *part.start_time.get_or_insert(now);
            part.was_late |= !part.report.is_durable && now > start_time + LATE_PART_AGE;
            if !part.was_late && !part.report.is_durable {
                expiry_time = expiry_time.min(start_time + LATE_PART_AGE);
            }
            let mut is_durable = true;
            for (index, GroupUpload { writes, uploads, gap_stores }) in &mut part.groups {
                let group = &placement.groups[*index as usize];
                let mut replica_count = 0;
                for store in &group.stores {
                    let upload =
                        uploads.entry(*store).or_insert_with(|| Upload::new(writes.clone()));
                    if upload.has_gap && upload.writes.is_empty() && !part.report.is_durable {
                        gap_stores.insert(*store);
                        match upload.last_progress + REPAIR_DELAY {
                            retry_at if retry_at > now => deadline = deadline.min(retry_at),
                            _ => *upload = Upload::new(writes.clone()),
                        }
                    }
                    if upload.sent_count > 0 || !blocked_replicas.contains(&(*index, *store)) {
                        deadline = deadline.min(upload.poll(now, *store, effects));
                    }
                    if upload.sent_count < upload.writes.len() || !upload.transfer_time.is_zero() {
                        blocked_replicas.insert((*index, *store));
                    }
                    replica_count += usize::from(upload.is_replicated());
                }
                is_durable &= replica_count >= group.get_quorum();
            }
            if is_durable && !part.report.is_durable {
                (part.report.is_durable, part.last_report) = (true, None);
                self.reporter.request_status();
                // `deadline` may be that of a retry, which a durable part does not need.
                expiry_time = now;
            }
        }
        let (placement_version, expiry_time) = (placement.version, deadline.min(expiry_time));
        self.run.uploader.last_poll = Some(LastPoll { placement_version, deadline, expiry_time });
        deadline
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use worldcut_protocol::archive::LayerId;
    use worldcut_protocol::ids::Role;

    use super::*;

    /// Returns an upload of one layer, with one block in each write.
    fn build_upload(from: Epoch, block_count: u32) -> Upload {
        let layer = LayerId { shard: ShardId(0), from, to: 9 };
        let mut uploader = Uploader::new(0);
        Upload::new((0..block_count).map(|index| {
            let is_last = index + 1 == block_count;
            uploader.build_write(
                (HistoryId(0), 1),
                vec![Block { layer, index, is_last, bytes: Bytes::new() }],
            )
        }))
    }

    fn count_sends(upload: &mut Upload, now: Time) -> usize {
        let mut effects = Effects::default();
        upload.poll(now, NodeId::new(Role::Store, 0), &mut effects);
        effects.sends.len()
    }

    #[test]
    fn only_a_base_holds_back_its_last_block() {
        assert_eq!(count_sends(&mut build_upload(8, 3), Time::ZERO), 3);
        assert_eq!(count_sends(&mut build_upload(0, 3), Time::ZERO), 2);
    }

    #[test]
    fn a_large_write_gets_time_in_proportion_to_its_size() {
        let mut write = build_upload(8, 1).writes.remove(0).unwrap();
        write.blocks[0].bytes = vec![0; 66 << 20].into();
        let mut upload = Upload::new([write]);
        let send_counts = [0, 4, 5].map(|s| count_sends(&mut upload, Time::from_secs(s)));
        assert_eq!(send_counts, [1, 0, 1]);
        assert_eq!(upload.get_stall(Time::from_secs(5)), Duration::from_secs(1));
    }

    #[test]
    fn large_writes_wait_for_room_in_the_window() {
        let mut write = build_upload(8, 1).writes.remove(0).unwrap();
        write.blocks[0].bytes = vec![0; WINDOW_BYTES / 4].into();
        assert_eq!(count_sends(&mut Upload::new(vec![write; WINDOW]), Time::ZERO), 4);
    }

    #[test]
    fn a_timeout_repeats_only_the_oldest_writes() {
        let mut upload = build_upload(8, 100);
        assert_eq!(count_sends(&mut upload, Time::ZERO), WINDOW);
        let now = Time::ZERO + MIN_WRITE_TIMEOUT;
        assert_eq!(count_sends(&mut upload, now), RETRANSMISSION_WINDOW);
        assert_eq!(count_sends(&mut upload, now), 0);
    }
}
