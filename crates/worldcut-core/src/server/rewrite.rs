//! Writes shards as new bases: for a new world, for `snapshot create --full`, and when the stores
//! have lost their chains.
//!
//! A cut starts the scan of a shard, which is then encoded and uploaded within the bulk budget,
//! while ordinary snapshots go on. A scan copies every object before its first change, so the next
//! shard's starts only afterwards, at a later cut. A base that is left unfinished leads to no epoch,
//! so it can never be loaded.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::archive::{Block, Change, LayerId, LayerWriter, Operation, Tail};
use worldcut_protocol::codec::Slice;
use worldcut_protocol::ids::{Epoch, NodeId, ObjectId, ShardId};
use worldcut_protocol::node::{JobClass, Time};
use worldcut_protocol::placement::{Placement, ReplicaGroup};
use worldcut_protocol::protocol::storage::Written;
use worldcut_protocol::rows::RowKey;

use super::part::OpenPart;
use super::upload::Upload;
use super::{Effects, Event, JobResult, Server};
use crate::world::RowImage;

/// One step collects about this many rows or bytes on the tick thread.
const STEP_ROW_COUNT: usize = 2048;
const STEP_BYTES: usize = 512 << 10;
/// Encoding pauses while a store has this many blocks to acknowledge.
const MAX_BACKLOG: usize = 12;
/// A store that is silent for this long is left to repair itself, if a quorum is not.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// Up to this `snapshot.interval_ms`, each scan waits for a periodic cut. If each requested one, the
/// servers would force hundreds of cuts within seconds.
const MAX_AWAITED_INTERVAL_MS: u64 = 500;

#[derive(Default)]
pub(super) struct Rewrite {
    /// The shards whose scan has yet to start.
    waiting: BTreeSet<ShardId>,
    /// The shards whose scan has started. The first one is being written.
    bases: VecDeque<Base>,
    requested_id: u64,
    pub finished_id: u64,
    /// The stores lack a chain, so snapshots wait for a base.
    is_awaited: bool,
    /// Since when the stores have lacked a chain, with no base in progress.
    chain_loss_time: Option<Time>,
    /// No periodic cut will come soon, because the world is idle or the interval is long.
    are_cuts_rare: bool,
    pub needs_repair_cut: bool,
}

struct Base {
    id: u64,
    layer: LayerId,
    tail: Option<Arc<Tail>>,
    state: EncoderState,
    /// Encoded, and not yet handed to the uploads.
    blocks: Vec<Block>,
    uploads: Option<BTreeMap<NodeId, Upload>>,
}

enum EncoderState {
    Idle(LayerWriter),
    InJob,
    Finished,
}

pub(super) struct EncodedRows {
    base_id: u64,
    state: EncoderState,
    blocks: Vec<Block>,
}

impl Rewrite {
    pub(super) fn needs_cut(&self) -> bool {
        match self.is_awaited {
            true => self.needs_repair_cut,
            false => self.are_cuts_rare && !self.waiting.is_empty(),
        }
    }

    /// Returns the shards whose scans start at this cut: all, if the next cut may be far off.
    fn take_next_shards(&mut self) -> BTreeSet<ShardId> {
        self.needs_repair_cut = false;
        if self.are_cuts_rare || self.is_awaited {
            std::mem::take(&mut self.waiting)
        } else if self.bases.is_empty() {
            self.waiting.pop_first().into_iter().collect()
        } else {
            BTreeSet::new()
        }
    }

    /// Returns the shard whose base is being written.
    pub(super) fn get_current_shard(&self) -> Option<ShardId> {
        self.bases.front().map(|base| base.layer.shard)
    }

    pub(super) fn record_tails(&mut self, epoch: Epoch, tails: &[(ShardId, Arc<Tail>)]) {
        for base in self.bases.iter_mut().filter(|base| base.layer.to == epoch) {
            let tail = tails.iter().find(|(shard, _)| *shard == base.layer.shard);
            base.tail = tail.map(|(_, tail)| tail.clone());
        }
    }

    pub(super) fn handle_encoded_rows(&mut self, rows: EncodedRows) {
        if let Some(base) = self.bases.front_mut().filter(|base| base.id == rows.base_id) {
            base.state = rows.state;
            base.blocks.extend(rows.blocks);
        }
    }

    pub(super) fn handle_written(&mut self, now: Time, store: NodeId, written: &Written) {
        let uploads = self.bases.front_mut().and_then(|base| base.uploads.as_mut());
        if let Some(upload) = uploads.and_then(|uploads| uploads.get_mut(&store)) {
            upload.handle_written(now, written);
        }
    }
}

impl Server {
    /// Returns whether a running world is being rewritten.
    pub fn is_rewriting(&self) -> bool {
        self.run.is_running && !self.run.rewrite.bases.is_empty()
    }

    /// Queues every shard for a rewrite, once for each nonzero `rewrite_id`.
    pub(super) fn request_rewrite(&mut self, rewrite_id: u64) {
        let rewrite = &mut self.run.rewrite;
        if rewrite_id != 0 && rewrite_id != rewrite.requested_id && self.loaders.is_empty() {
            rewrite.requested_id = rewrite_id;
            rewrite.bases.clear();
            rewrite.waiting = self.shards.keys().copied().collect();
            self.reporter.request_status();
        }
    }

    /// Queues `shard`, which has just been loaded, if a full snapshot is under way.
    pub(super) fn include_in_rewrite(&mut self, shard: ShardId) {
        let rewrite = &mut self.run.rewrite;
        // The scan of a base from before the shard left is gone with the table that it had then.
        rewrite.bases.retain(|base| base.layer.shard != shard);
        let rewrite_id = self.directive.map_or(0, |(_, directive)| directive.rewrite_id);
        if rewrite_id != 0 && rewrite_id == rewrite.requested_id {
            rewrite.waiting.insert(shard);
            rewrite.finished_id = 0;
        }
    }

    /// Queues the shards whose chains the stores have lacked for the failure timeout, as after the
    /// loss of two disks. Memory has every durable action, so a new base repairs that without a
    /// rollback. It only adds a layer, and so is harmless if a store with the chain returns.
    fn request_lost_bases(&mut self, now: Time, placement: &Placement) {
        let rewrite = &mut self.run.rewrite;
        let groups = self.run.uploader.list_broken_groups(placement);
        rewrite.is_awaited = !groups.is_empty();
        let is_stalled = rewrite.is_awaited && rewrite.bases.is_empty();
        rewrite.chain_loss_time = is_stalled.then(|| rewrite.chain_loss_time.unwrap_or(now));
        let stall = now - rewrite.chain_loss_time.unwrap_or(now);
        // Only a few cuts remain while no snapshot completes. The request is delayed, so that the
        // other servers queue their bases too, and one cut starts them all.
        let timeout = self.config.settings.failure.get_timeout();
        if stall > timeout {
            let is_lost =
                |shard: &&ShardId| groups.contains(&placement.shards[shard.to_index()].group);
            let old_count = rewrite.waiting.len();
            rewrite.waiting.extend(self.shards.keys().filter(is_lost));
            if rewrite.waiting.len() > old_count {
                tracing::warn!(
                    "the stores of groups {groups:?} have lost shards: writing new bases"
                );
            }
        }
        rewrite.needs_repair_cut = stall > timeout + timeout / 4 && !rewrite.waiting.is_empty();
    }

    /// At a cut, starts the scans of the next queued shards and of those that have no base yet.
    pub(super) fn start_bases(&mut self, part: &OpenPart) {
        let shards = self.run.rewrite.take_next_shards();
        for cut in part.shards.iter().filter(|cut| cut.parent == 0 || shards.contains(&cut.shard)) {
            let layer = LayerId { shard: cut.shard, from: 0, to: part.epoch };
            let (id, state) = (self.generate_id(), EncoderState::Idle(LayerWriter::new(layer)));
            let base = Base { id, layer, tail: None, state, blocks: Vec::new(), uploads: None };
            self.run.rewrite.bases.push_back(base);
            if let Some(owned) = self.shards.get_mut(&cut.shard) {
                owned.shard.table.start_scan();
            }
        }
    }

    pub(super) fn poll_rewrite(
        &mut self,
        now: Time,
        placement: &Placement,
        effects: &mut Effects,
    ) -> Time {
        self.request_lost_bases(now, placement);
        let rewrite = &mut self.run.rewrite;
        rewrite.are_cuts_rare = !self.run.is_running
            || self.directive.is_some_and(|(_, directive)| directive.is_idle)
            || self.config.settings.snapshot.interval_ms > MAX_AWAITED_INTERVAL_MS;
        let Some(base) = rewrite.bases.front_mut() else {
            if rewrite.waiting.is_empty() && rewrite.finished_id != rewrite.requested_id {
                rewrite.finished_id = rewrite.requested_id;
                self.reporter.request_status();
            }
            return Time::MAX;
        };
        let (shard, group) = (base.layer.shard, placement.get_group(base.layer.shard));
        let uploads = base.uploads.get_or_insert_with(|| {
            group.stores.iter().map(|store| (*store, Upload::new([]))).collect()
        });
        for block in base.blocks.drain(..) {
            let generation = (placement.lineage.get_current().id, placement.generation);
            let write = self.run.uploader.build_write(generation, vec![block]);
            uploads.values_mut().for_each(|upload| upload.push_write(write.clone()));
        }
        drop_failed_uploads(uploads, group, now);
        let deadlines = uploads.iter_mut().map(|(store, upload)| upload.poll(now, *store, effects));
        let deadline = deadlines.min().unwrap_or(Time::MAX);
        let backlog = uploads.values().map(Upload::get_backlog).max().unwrap_or(0);

        let has_failed = uploads.len() < group.get_quorum();
        let is_finished = matches!(base.state, EncoderState::Finished) && backlog == 0;
        if has_failed || is_finished || !self.executor.owns_shard(shard) {
            rewrite.bases.pop_front();
            if has_failed {
                rewrite.waiting.insert(shard);
                self.reporter.request_status();
            }
            return now;
        }
        if backlog >= MAX_BACKLOG {
            return deadline;
        }
        deadline.min(self.encode_next_rows(now, effects))
    }

    /// Passes the next rows of the first base to a job, or else its tail.
    fn encode_next_rows(&mut self, now: Time, effects: &mut Effects) -> Time {
        let rewrite = &mut self.run.rewrite;
        let Some(base) = rewrite.bases.front_mut() else { return Time::MAX };
        let (EncoderState::Idle(_), Some(tail)) = (&base.state, base.tail.clone()) else {
            return Time::MAX;
        };
        // A world that is not running yet has no ticks or snapshots to protect.
        let is_paced = self.run.is_running && !rewrite.is_awaited;
        if is_paced {
            let sizes = self.shards.values().map(|owned| owned.shard.table.get_byte_count());
            let max_mib_per_s = self.config.settings.snapshot.rewrite_mib_per_s;
            let start_time = self.run.grants.request_step(now, sizes.sum(), max_mib_per_s);
            if now < start_time {
                return start_time;
            }
        }
        let (EncoderState::Idle(writer), Some(owned)) = (
            std::mem::replace(&mut base.state, EncoderState::InJob),
            self.shards.get_mut(&base.layer.shard),
        ) else {
            return Time::MAX;
        };

        let (mut rows, mut byte_count, mut tail) = (Vec::new(), 0, Some(tail));
        while let Some(images) = owned.shard.table.continue_scan(64) {
            byte_count += images
                .iter()
                .map(|(_, _, value)| size_of::<(ObjectId, RowKey)>() + value.len())
                .sum::<usize>();
            rows.extend(images);
            if rows.len() >= STEP_ROW_COUNT || byte_count >= STEP_BYTES {
                tail = None;
                break;
            }
        }
        if is_paced {
            self.run.grants.bucket.charge_bytes(byte_count as u64);
        }
        let base_id = base.id;
        effects.spawn(JobClass::Background, move || {
            Event(JobResult::BaseEncoded(encode_rows(base_id, writer, &rows, tail.as_deref())))
        });
        Time::MAX
    }
}

/// Stops writing to stores that left the group or lost a block, and to those that only delay it.
fn drop_failed_uploads(uploads: &mut BTreeMap<NodeId, Upload>, group: &ReplicaGroup, now: Time) {
    uploads.retain(|store, upload| group.stores.contains(store) && !upload.has_gap);
    let waiting = uploads.values().filter(|upload| upload.get_backlog() == 0);
    if waiting.count() >= group.get_quorum() {
        uploads.retain(|_, upload| upload.get_stall(now) < STALL_TIMEOUT);
    }
}

fn encode_rows(
    base_id: u64,
    mut writer: LayerWriter,
    rows: &[RowImage],
    tail: Option<&Tail>,
) -> EncodedRows {
    let mut blocks = Vec::new();
    for (object, key, value) in rows {
        let operation = Operation::Put(Slice(value));
        blocks.extend(writer.push_change(&Change { object: *object, key: *key, operation }));
    }
    let state = match tail {
        None => EncoderState::Idle(writer),
        Some(tail) => {
            writer.finish_in_parts(tail, &mut blocks);
            EncoderState::Finished
        }
    };
    EncodedRows { base_id, state, blocks }
}
