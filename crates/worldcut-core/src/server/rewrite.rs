//! Writes shards as new bases: for a new world, for `snapshot create --full`, and when the leader
//! declares their chains lost.
//!
//! A cut starts the scan of a shard, which is then encoded and uploaded within the bulk budget,
//! while ordinary snapshots go on. A scan copies every object before its first change, so the next
//! shard's starts only afterwards, at a later cut. A base that is left unfinished leads to no epoch,
//! so it can never be loaded.
//!
//! A server that evicts adds the rows that it lacks from the stores ([`super::evicted_rows`]). If a new
//! world exceeds its limit, it starts *early* bases before the first cut, uploads their cold rows, and may
//! then evict those. No handler runs before the first snapshot, so that cut has the same cold rows.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::archive::{Block, BlockError, LayerId, Tail};
use worldcut_protocol::defect::Defect;
use worldcut_protocol::ids::{Epoch, NodeId, ShardId};
use worldcut_protocol::node::{JobClass, Time};
use worldcut_protocol::placement::{Placement, ReplicaGroup};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::bulk::RewrittenShards;
use worldcut_protocol::protocol::control::ChainVerdict;
use worldcut_protocol::protocol::storage::Written;
use worldcut_protocol::rows::RowKey;

use super::base_encoder::{BaseEncoder, EncodedStep};
use super::cold_read::ColdRead;
use super::evicted_rows::{EvictedRows, RowBatch};
use super::part::OpenPart;
use super::rewrite_progress::RewriteProgress;
use super::upload::Upload;
use super::{Effects, Event, JobResult, Server};

/// One step collects about this many rows on the tick thread.
const STEP_ROW_COUNT: usize = 2048;
/// Encoding pauses while a store has this many blocks to acknowledge.
const MAX_BACKLOG: usize = 12;
/// A store that is silent for this long is left to repair itself, if a quorum is not.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// Up to this `snapshot.interval_ms`, each scan waits for a periodic cut. If each requested one, the
/// servers would force hundreds of cuts within seconds.
const MAX_AWAITED_INTERVAL_MS: u64 = 500;
/// The longest time between two polls of a read whose rows wait for the encoder.
const READ_POLL_PERIOD: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Rewrite {
    /// The shards whose scan has yet to start.
    waiting: BTreeSet<ShardId>,
    /// The shards whose scan has started. The first one is being written.
    bases: VecDeque<Base>,
    requested_id: u64,
    pub finished_id: u64,
    /// The progress of the full snapshot `requested_id`.
    progress: RewriteProgress,
    /// The stores lack a chain, so snapshots wait for a base.
    pub is_awaited: bool,
    /// `waiting` has shards, and [`Server::can_scan`] holds for each. Few cuts may remain, so none is
    /// requested before.
    can_start_scans: bool,
    /// The newest complete snapshot, and the groups whose shards were queued because it is lost.
    lost_groups: (Epoch, BTreeSet<u32>),
    /// When to ask for the cut that starts the bases of the lost shards in `waiting`.
    repair_cut_time: Option<Time>,
    /// When a base was last in progress.
    last_base_time: Time,
    /// No periodic cut will come soon, because the world is idle or the interval is long.
    are_cuts_rare: bool,
    pub needs_repair_cut: bool,
    /// The bases whose evicted rows were invalid. Each one moves the next read to another store.
    pub read_error_count: usize,
    /// For each shard, the snapshot of the last such read, and the stores whose rows for it were invalid.
    pub rejected_stores: BTreeMap<ShardId, (Epoch, BTreeSet<NodeId>)>,
    /// The stores that have delayed a base by [`STALL_TIMEOUT`], and have not answered since.
    silent_stores: BTreeSet<NodeId>,
}

struct Base {
    id: u64,
    layer: LayerId,
    tail: Option<Arc<Tail>>,
    state: EncoderState,
    scanned_rows: ScannedRows,
    /// See [`EncodedStep::is_drained`].
    is_drained: bool,
    /// A quorum has the cold rows of this early base, apart from those that the encoder holds.
    is_uploaded: bool,
    evicted_rows: Option<EvictedRows>,
    /// Taken from `evicted_rows`, and not yet passed to the encoder.
    next_batch: Option<RowBatch>,
    /// Encoded, and not yet handed to the uploads.
    blocks: Vec<Block>,
    /// The size of the rows that were encoded, and that the bulk budget has yet to count.
    uncharged_bytes: usize,
    /// The size of all rows that were encoded.
    encoded_bytes: usize,
    uploads: Option<BTreeMap<NodeId, Upload>>,
}

/// The rows that a base takes from its current scan.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ScannedRows {
    All,
    /// The first scan of an early base. The cut may still write the engine's rows.
    Cold,
    /// Its second scan, after the cut.
    Hot,
}

enum EncoderState {
    Idle(Box<BaseEncoder>),
    InJob,
    Finished,
    /// A store has supplied invalid rows.
    Failed(BlockError),
}

pub(super) struct EncodedRows {
    base_id: u64,
    step: Result<EncodedStep, BlockError>,
}

impl Rewrite {
    pub(super) fn needs_cut(&self) -> bool {
        match self.is_awaited {
            true => self.needs_repair_cut,
            false => self.are_cuts_rare && self.can_start_scans,
        }
    }

    /// Returns whether the scan of `shard` has yet to start.
    pub(super) fn is_waiting(&self, shard: ShardId) -> bool {
        self.waiting.contains(&shard)
    }

    /// Returns the shards whose scans start at this cut: all that `can_scan` accepts, if the next
    /// cut may be far off.
    fn take_next_shards(&mut self, can_scan: impl Fn(ShardId) -> bool) -> BTreeSet<ShardId> {
        let max_count = match self.are_cuts_rare || self.is_awaited {
            true => usize::MAX,
            false => usize::from(self.bases.is_empty()),
        };
        let shards = self.waiting.extract_if(.., |shard| can_scan(*shard));
        let shards = shards.take(max_count).collect();
        (self.needs_repair_cut, self.can_start_scans) = (false, false);
        self.repair_cut_time.take_if(|_| self.waiting.is_empty() || !self.is_awaited);
        shards
    }

    /// Ends the verdict on any snapshot other than `complete`.
    fn forget_lost_groups(&mut self, complete: Epoch) {
        if self.lost_groups.0 != complete {
            self.lost_groups = (complete, BTreeSet::new());
            if self.repair_cut_time.take().is_some() && self.finished_id == self.requested_id {
                self.waiting.clear();
            }
        }
    }

    /// Returns the shard whose base is being written.
    pub(super) fn get_current_shard(&self) -> Option<ShardId> {
        self.bases.front().map(|base| base.layer.shard)
    }

    /// Returns the shard and the evicted rows of the base that is being written.
    pub(super) fn get_evicted_rows(&mut self) -> Option<(ShardId, &mut EvictedRows)> {
        let base = self.bases.front_mut()?;
        Some((base.layer.shard, base.evicted_rows.as_mut()?))
    }

    /// Returns the read of those rows.
    pub(super) fn get_read(&mut self) -> Option<&mut ColdRead> {
        Some(&mut self.get_evicted_rows()?.1.read)
    }

    /// Returns the shard whose base waits for rows that no store supplies, and since when.
    pub(super) fn find_unsupplied_base(&self) -> Option<(ShardId, Time)> {
        let base = self.bases.front()?;
        Some((base.layer.shard, base.evicted_rows.as_ref()?.failure_time?))
    }

    /// Returns the epoch of the early base of `shard`, if that no longer needs the table's rows.
    pub(super) fn find_uploaded_epoch(&self, shard: ShardId) -> Option<Epoch> {
        let base = self.bases.iter().find(|base| base.layer.shard == shard && base.is_uploaded)?;
        Some(base.layer.to)
    }

    /// Returns whether the rows of an early base are being encoded or uploaded.
    fn has_busy_base(&self) -> bool {
        self.bases.iter().any(|base| !base.is_uploaded)
    }

    pub(super) fn has_base(&self, shard: ShardId) -> bool {
        self.bases.iter().any(|base| base.layer.shard == shard)
    }

    pub(super) fn record_tails(&mut self, epoch: Epoch, tails: &[(ShardId, Arc<Tail>)]) {
        for base in self.bases.iter_mut().filter(|base| base.layer.to == epoch) {
            let tail = tails.iter().find(|(shard, _)| *shard == base.layer.shard);
            base.tail = tail.map(|(_, tail)| tail.clone());
        }
    }

    pub(super) fn handle_encoded_rows(&mut self, rows: EncodedRows) {
        if let Some(base) = self.bases.front_mut().filter(|base| base.id == rows.base_id) {
            let step = match rows.step {
                Ok(step) => step,
                Err(error) => return base.state = EncoderState::Failed(error),
            };
            base.state = step.encoder.map_or(EncoderState::Finished, EncoderState::Idle);
            base.is_drained = step.is_drained;
            base.blocks.extend(step.blocks);
            base.uncharged_bytes += step.byte_count;
            base.encoded_bytes += step.byte_count;
        }
    }

    pub(super) fn handle_written(&mut self, now: Time, store: NodeId, written: &Written) {
        self.silent_stores.remove(&store);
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
            rewrite.progress = RewriteProgress::default();
            rewrite.bases.clear();
            rewrite.waiting = self.shards.keys().copied().collect();
            self.reporter.request_status();
        } else if rewrite_id == 0 && rewrite.finished_id != rewrite.requested_id {
            self.cancel_rewrite();
        }
    }

    /// Drops the bases of a full snapshot that has failed, unless a new world or a lost chain needs any.
    fn cancel_rewrite(&mut self) {
        let rewrite = &mut self.run.rewrite;
        if rewrite.is_awaited || !rewrite.lost_groups.1.is_empty() || self.executor.complete == 0 {
            return;
        }
        rewrite.requested_id = rewrite.finished_id;
        rewrite.waiting.clear();
        for base in rewrite.bases.drain(..) {
            if let Some(owned) = self.shards.get_mut(&base.layer.shard) {
                owned.shard.table.cancel_scan();
            }
        }
    }

    /// Returns the id of the full snapshot that is under way, once this server has queued its shards.
    fn get_active_rewrite_id(&self) -> Option<u64> {
        let (_, directive) = self.directive?;
        Some(directive.rewrite_id).filter(|id| *id != 0 && *id == self.run.rewrite.requested_id)
    }

    /// Queues `shard`, which has just been loaded, if a full snapshot still needs its base.
    pub(super) fn include_in_rewrite(&mut self, shard: ShardId) {
        let is_active = self.get_active_rewrite_id().is_some();
        let rewrite = &mut self.run.rewrite;
        // The scan of a base from before the shard left is gone with the table that it had then.
        rewrite.bases.retain(|base| base.layer.shard != shard);
        if is_active && !rewrite.progress.rewritten_shards.contains(&shard) {
            rewrite.waiting.insert(shard);
            rewrite.finished_id = 0;
        }
    }

    /// Skips the shards that a previous owner has rewritten, unless a lost chain may need their bases.
    pub(super) fn handle_rewritten_shards(&mut self, notice: &RewrittenShards) {
        if notice.generation != self.executor.generation
            || Some(notice.rewrite_id) != self.get_active_rewrite_id()
        {
            return;
        }
        let rewrite = &mut self.run.rewrite;
        for shard in &notice.shards {
            if rewrite.progress.rewritten_shards.insert(*shard) && rewrite.lost_groups.1.is_empty()
            {
                rewrite.waiting.remove(shard);
            }
        }
    }

    /// Tells the next owners of rewritten shards. Ticks cause calls often enough, so it needs no timer.
    fn announce_rewritten_shards(
        &mut self,
        now: Time,
        rewrite_id: u64,
        placement: &Placement,
        effects: &mut Effects,
    ) {
        let mut notices = self.run.rewrite.progress.take_due_notices(now, placement);
        notices.remove(&self.config.id);
        for (server, shards) in notices {
            let notice = RewrittenShards { generation: placement.generation, rewrite_id, shards };
            effects.send(server, Message::RewrittenShards(notice));
        }
    }

    /// Queues the shards of the lost groups, and cancels the bases of those that a returned store supplies.
    /// Memory has every durable action, so a new base replaces a lost chain without a rollback.
    pub(super) fn handle_chain_verdict(&mut self, now: Time, verdict: &ChainVerdict) {
        let Some(placement) = self.get_placement() else { return };
        if (verdict.generation, verdict.complete) != (placement.generation, self.executor.complete)
        {
            return;
        }
        let rewrite = &mut self.run.rewrite;
        rewrite.forget_lost_groups(verdict.complete);
        let get_group = |shard: &ShardId| placement.shards[shard.to_index()].group;
        let queued_groups = &mut rewrite.lost_groups.1;
        // A new world and a full snapshot need their bases in any case.
        if verdict.complete != 0 && rewrite.finished_id == rewrite.requested_id {
            for group in verdict.repairing_groups.iter().filter(|it| queued_groups.remove(it)) {
                rewrite.waiting.retain(|shard| get_group(shard) != *group);
                rewrite.bases.retain(|base| {
                    let is_cancelled = get_group(&base.layer.shard) == *group;
                    if let Some(owned) =
                        self.shards.get_mut(&base.layer.shard).filter(|_| is_cancelled)
                    {
                        owned.shard.table.cancel_scan();
                    }
                    !is_cancelled
                });
            }
        }
        // A group is rewritten again only if its stores still report a gap well after its bases.
        let timeout = self.config.settings.failure.get_timeout();
        let mut failed_groups = self.run.uploader.list_broken_groups(&placement);
        failed_groups
            .retain(|_| rewrite.bases.is_empty() && now > rewrite.last_base_time + timeout);
        let is_first_attempt = |group| verdict.complete != 0 && !queued_groups.contains(group);
        let groups = verdict
            .lost_groups
            .iter()
            .filter(|it| is_first_attempt(*it) || failed_groups.contains(it));
        let groups = BTreeSet::from_iter(groups);
        // A table has one scan, which a second base would restart.
        let shards = Vec::from_iter(
            self.shards
                .keys()
                .filter(|it| groups.contains(&get_group(it)) && !rewrite.has_base(**it)),
        );
        if !shards.is_empty() && rewrite.repair_cut_time.is_none() {
            tracing::warn!("the stores of groups {groups:?} have lost shards: writing new bases");
            // Only a few cuts remain while no snapshot completes. The delay lets the other servers
            // queue their bases too, so that one cut starts them all.
            rewrite.repair_cut_time = Some(now + timeout / 4);
        }
        rewrite.lost_groups.1.extend(shards.iter().copied().map(get_group));
        rewrite.waiting.extend(shards);
    }

    /// At a cut, starts the scans of the next queued shards and of those that have no base yet.
    pub(super) fn start_bases(&mut self, part: &OpenPart) {
        // No snapshot completes before a handoff's last one, so a later base could replace no lost chain.
        let last_epoch = self.placement.as_ref().and_then(|it| it.handoff.as_ref()?.last_epoch);
        if last_epoch.is_some_and(|last| self.executor.complete < last && last < part.epoch) {
            return;
        }
        let mut ready_shards = self.run.rewrite.waiting.clone();
        let ignores_residency = self.config.defects.contains(Defect::RewriteNonresident);
        ready_shards.retain(|shard| ignores_residency || self.can_scan(*shard));
        let shards = self.run.rewrite.take_next_shards(|shard| ready_shards.contains(&shard));
        for cut in &part.shards {
            let is_new = cut.parent == 0
                && !self.run.rewrite.has_base(cut.shard)
                && self.can_scan(cut.shard);
            if is_new || shards.contains(&cut.shard) {
                let mut base = self.start_base(cut.shard, part.epoch);
                if !ignores_residency {
                    base.evicted_rows = self.create_evicted_rows(cut.shard);
                }
                self.run.rewrite.bases.push_back(base);
            }
        }
    }

    fn start_base(&mut self, shard: ShardId, epoch: Epoch) -> Base {
        if let Some(owned) = self.shards.get_mut(&shard) {
            owned.shard.table.start_scan();
        }
        let layer = LayerId { shard, from: 0, to: epoch };
        Base {
            id: self.generate_id(),
            layer,
            tail: None,
            state: EncoderState::Idle(BaseEncoder::new(layer, self.game.get_hot_tags())),
            scanned_rows: ScannedRows::All,
            is_drained: false,
            is_uploaded: false,
            evicted_rows: None,
            next_batch: None,
            blocks: Vec::new(),
            uncharged_bytes: 0,
            encoded_bytes: 0,
            uploads: None,
        }
    }

    /// A scan yields only the rows in memory. While the others are being streamed it waits for them, since
    /// the stream can also take them from a retained copy.
    fn can_scan(&self, shard: ShardId) -> bool {
        self.shards.get(&shard).is_none_or(|owned| owned.shard.residency.is_complete())
            || self.run.evictor.is_full && self.executor.complete != 0
    }

    /// Returns the next shard for an early base, if a new world has filled this server before its first cut.
    fn choose_early_shard(&self) -> Option<ShardId> {
        if self.executor.complete != 0 || !self.is_above_limit() {
            return None;
        }
        let shards = self.shards.iter().filter(|(_, owned)| owned.get_last_epoch() == 0);
        let rewrite = &self.run.rewrite;
        shards.map(|(id, _)| *id).find(|id| !rewrite.has_base(*id) && !rewrite.is_waiting(*id))
    }

    /// Returns whether an early base is due or under way.
    pub(super) fn needs_early_base(&self) -> bool {
        self.run.rewrite.has_busy_base() || self.choose_early_shard().is_some()
    }

    fn start_early_base(&mut self) {
        if let Some(shard) = self.choose_early_shard().filter(|_| !self.run.rewrite.has_busy_base())
        {
            let base = Base {
                scanned_rows: ScannedRows::Cold,
                ..self.start_base(shard, self.executor.epoch)
            };
            self.run.rewrite.bases.push_front(base);
        }
    }

    /// See [`worldcut_protocol::protocol::residency::ResidencyStatus::has_lost_new_rows`].
    pub(super) fn has_lost_new_rows(&self) -> bool {
        self.executor.complete == 0
            && self.run.rewrite.waiting.iter().any(|shard| !self.can_scan(*shard))
    }

    pub(super) fn poll_rewrite(
        &mut self,
        now: Time,
        placement: &Placement,
        effects: &mut Effects,
    ) -> Time {
        self.start_early_base();
        self.start_base_fallback(now, placement, effects);
        if let Some(rewrite_id) = self.get_active_rewrite_id() {
            self.run.rewrite.progress.start_clock(now);
            self.announce_rewritten_shards(now, rewrite_id, placement, effects);
        }
        let can_scan_all = self.run.rewrite.waiting.iter().all(|shard| self.can_scan(*shard));
        let rewrite = &mut self.run.rewrite;
        rewrite.forget_lost_groups(self.executor.complete);
        rewrite.is_awaited = !rewrite.lost_groups.1.is_empty()
            || !self.run.uploader.list_broken_groups(placement).is_empty();
        rewrite.repair_cut_time.take_if(|_| rewrite.waiting.is_empty());
        rewrite.can_start_scans = !rewrite.waiting.is_empty() && can_scan_all;
        rewrite.needs_repair_cut =
            rewrite.can_start_scans && rewrite.repair_cut_time.is_some_and(|time| now >= time);
        rewrite.are_cuts_rare = !self.run.is_running
            || self.directive.is_some_and(|(_, directive)| directive.is_idle)
            || self.config.settings.snapshot.interval_ms > MAX_AWAITED_INTERVAL_MS;
        let Some(base) = rewrite.bases.front_mut() else {
            if rewrite.waiting.is_empty() {
                rewrite.silent_stores.clear();
            }
            if rewrite.waiting.is_empty() && rewrite.finished_id != rewrite.requested_id {
                rewrite.finished_id = rewrite.requested_id;
                self.reporter.request_status();
            }
            return Time::MAX;
        };
        rewrite.last_base_time = now;
        let encoded_bytes = std::mem::take(&mut base.uncharged_bytes);
        if self.run.is_running && !rewrite.is_awaited {
            self.run.grants.bucket.charge_bytes(encoded_bytes as u64);
        }
        let (shard, group) = (base.layer.shard, placement.get_group(base.layer.shard));
        let uploads = base.uploads.get_or_insert_with(|| {
            group.stores.iter().map(|store| (*store, Upload::new([]))).collect()
        });
        // A whole base lets snapshots complete without the deltas up to its epoch, and only those have
        // the transfer records.
        let must_wait = base.blocks.last().is_some_and(|block| block.is_last)
            && !self.run.uploader.has_synced_deltas(shard, base.layer.to, placement);
        for block in base.blocks.drain(..base.blocks.len() - usize::from(must_wait)) {
            let generation = (placement.lineage.get_current().id, placement.generation);
            let write = self.run.uploader.build_write(generation, vec![block]);
            uploads.values_mut().for_each(|upload| upload.push_write(write.clone()));
        }
        drop_failed_uploads(uploads, group, now, &mut rewrite.silent_stores);
        let deadlines = uploads.iter_mut().map(|(store, upload)| upload.poll(now, *store, effects));
        let mut deadline = deadlines.min().unwrap_or(Time::MAX);
        let backlog = uploads.values().map(Upload::get_backlog).max().unwrap_or(0);

        let mut has_failed = uploads.len() < group.get_quorum();
        if let Some(rows) = base.evicted_rows.as_mut().filter(|it| it.get_next_object().is_some()) {
            let read_deadline = rows.poll_read(now, group, rewrite.is_awaited, effects);
            // Compaction may have removed the snapshot. The next attempt reads a newer one.
            has_failed |=
                rows.failure_time.is_some() && rows.read.snapshot < self.executor.complete;
            if base.is_drained && base.next_batch.is_none() {
                match rows.take_batch() {
                    Ok(batch) => base.next_batch = batch,
                    Err(error) => base.state = EncoderState::Failed(error),
                }
            }
            // Decoded rows wait for the encoder, whose job causes the next poll.
            deadline = deadline.min(if read_deadline > now {
                read_deadline
            } else {
                now + READ_POLL_PERIOD
            });
        }
        if let EncoderState::Failed(error) = &base.state {
            tracing::error!(%shard, %error, "cannot read evicted rows from the archive");
            (has_failed, rewrite.read_error_count) = (true, rewrite.read_error_count + 1);
            if let Some(EvictedRows { read, .. }) = &base.evicted_rows {
                let (snapshot, stores) = rewrite.rejected_stores.entry(shard).or_default();
                if std::mem::replace(snapshot, read.snapshot) != read.snapshot {
                    stores.clear();
                }
                stores.extend(read.fetch.get_source());
            }
        }
        let is_finished =
            matches!(base.state, EncoderState::Finished) && backlog == 0 && !must_wait;
        if has_failed || is_finished || !self.executor.owns_shard(shard) {
            if let Some(rows) = rewrite.bases.pop_front().and_then(|base| base.evicted_rows) {
                rows.read.fetch.cancel(&mut effects.sends);
            }
            if let Some(owned) = self.shards.get_mut(&shard).filter(|_| !rewrite.has_base(shard)) {
                owned.shard.table.cancel_scan();
            }
            if rewrite.bases.is_empty() {
                self.run.uploader.forget_gaps();
            }
            if has_failed {
                rewrite.waiting.insert(shard);
                self.reporter.request_status();
            } else if is_finished {
                rewrite.progress.rewritten_shards.insert(shard);
            }
            return now;
        }
        if base.scanned_rows == ScannedRows::Cold && base.is_drained {
            if backlog == 0 && !std::mem::replace(&mut base.is_uploaded, true) {
                return now;
            }
            let Some(owned) = self.shards.get_mut(&shard).filter(|_| base.tail.is_some()) else {
                return deadline;
            };
            owned.shard.table.start_scan();
            (base.scanned_rows, base.is_drained) = (ScannedRows::Hot, false);
        }
        if backlog >= MAX_BACKLOG {
            return deadline;
        }
        deadline.min(self.encode_next_rows(now, effects))
    }

    /// Passes the next rows of the first base's scan to a job. After the last ones, each job encodes a step.
    fn encode_next_rows(&mut self, now: Time, effects: &mut Effects) -> Time {
        let rewrite = &mut self.run.rewrite;
        let queued_shards =
            rewrite.bases.iter().map(|base| &base.layer.shard).chain(&rewrite.waiting);
        let queued_shards = queued_shards.filter_map(|shard| self.shards.get(shard));
        let queued_count = queued_shards.clone().count();
        let queued_bytes: usize = queued_shards.map(|it| it.shard.table.get_byte_count()).sum();
        let Some(base) = rewrite.bases.front_mut() else { return Time::MAX };
        let incomplete_object = base.evicted_rows.as_ref().and_then(EvictedRows::get_next_object);
        let has_work = match base.is_drained {
            false => base.tail.is_some() || base.scanned_rows == ScannedRows::Cold,
            true => base.next_batch.is_some() || base.tail.is_some() && incomplete_object.is_none(),
        };
        if !has_work || !matches!(base.state, EncoderState::Idle(_)) {
            return Time::MAX;
        }
        // A world that is not running yet has no ticks or snapshots to protect.
        let is_paced = self.run.is_running && !rewrite.is_awaited;
        if is_paced {
            let remaining_bytes = queued_bytes.saturating_sub(base.encoded_bytes);
            let required_rate =
                rewrite.progress.update_required_rate(now, remaining_bytes, queued_count);
            let max_mib_per_s = self.config.settings.snapshot.rewrite_mib_per_s;
            let start_time = self.run.grants.request_step(now, required_rate, max_mib_per_s);
            if now < start_time {
                return start_time;
            }
        }
        let (EncoderState::Idle(mut encoder), Some(owned)) = (
            std::mem::replace(&mut base.state, EncoderState::InJob),
            self.shards.get_mut(&base.layer.shard),
        ) else {
            return Time::MAX;
        };

        let (mut rows, mut is_scanned) = (Vec::new(), true);
        while let Some(images) = owned.shard.table.continue_scan(64) {
            rows.extend(images);
            if rows.len() >= STEP_ROW_COUNT {
                is_scanned = false;
                break;
            }
        }
        if is_paced {
            self.run.grants.bucket.charge_bytes((rows.len() * size_of::<RowKey>()) as u64);
        }
        let (base_id, tail, batch) = (base.id, base.tail.clone(), base.next_batch.take());
        let (scanned_rows, hot_tags) = (base.scanned_rows, self.game.get_hot_tags());
        let tail = tail.filter(|_| scanned_rows != ScannedRows::Cold);
        base.is_drained = false;
        effects.spawn(JobClass::Background, move || {
            if scanned_rows != ScannedRows::All {
                rows.retain(|(id, key, _)| {
                    hot_tags.is_hot(*id, key.tag) == (scanned_rows == ScannedRows::Hot)
                });
            }
            encoder.add_rows(rows);
            let step = batch.map_or(Ok(Vec::new()), |list_rows| list_rows()).map(|evicted_rows| {
                encoder.add_rows(evicted_rows);
                match is_scanned {
                    true => encoder.encode_step(incomplete_object, tail.as_deref()),
                    false => EncodedStep { encoder: Some(encoder), ..EncodedStep::default() },
                }
            });
            Event(JobResult::BaseEncoded(EncodedRows { base_id, step }))
        });
        Time::MAX
    }
}

/// Stops writing to stores that left the group or lost a block, and to those that only delay it.
fn drop_failed_uploads(
    uploads: &mut BTreeMap<NodeId, Upload>,
    group: &ReplicaGroup,
    now: Time,
    silent_stores: &mut BTreeSet<NodeId>,
) {
    uploads.retain(|store, upload| group.stores.contains(store) && !upload.has_gap);
    let waiting = uploads.values().filter(|upload| upload.get_backlog() == 0);
    if waiting.count() >= group.get_quorum() {
        let stalled = uploads.iter().filter(|(_, upload)| upload.get_stall(now) >= STALL_TIMEOUT);
        silent_stores.extend(stalled.map(|(store, _)| *store));
        uploads.retain(|store, upload| upload.get_backlog() == 0 || !silent_stores.contains(store));
    }
}
