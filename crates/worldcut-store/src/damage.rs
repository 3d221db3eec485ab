//! The store's only record of damage.
//!
//! Any read that fails or returns invalid bytes marks its file as damaged. Such a read may be wrong
//! about the file, and the file may have the last copy of a snapshot. So while a file is marked:
//!
//! - Its blocks from `File::verified_length` on count toward no acknowledgement or status. Fetches
//!   still read them.
//! - A job verifies it, with backoff. That indexes the blocks that have become readable, and clears
//!   the mark if the whole file is intact.
//! - Compaction moves its intact blocks if there is space, and repair replaces the others.
//! - It stays on disk. Only [`Damage::release_files`] ends that, which needs the leader's proof.
//!   The transfer log may then keep a log file for longer, outside the archive.
//!
//! A misread can also look like a torn write, so a file with a torn last frame is marked too. It is
//! no sign of a failing disk: the earlier blocks count and stay in place, and no `read_error` follows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use worldcut_protocol::archive::LayerId;
use worldcut_protocol::ids::{Epoch, ShardId};
use worldcut_protocol::node::{Effects, JobClass, Time};

use super::file::{File, FileKind, ReadError, StoredBlock};
use super::frame::{ReadFault, Record};
use super::index::Index;
use super::requirements::Requirements;
use super::scan::{BadBlocks, FileScan};
use super::{Event, StoreEvent};

/// The delay between two verifications of a file doubles within these limits.
const MIN_VERIFICATION_DELAY: Duration = Duration::from_millis(250);
const MAX_VERIFICATION_DELAY: Duration = Duration::from_secs(2);

struct DamagedFile {
    file: Arc<File>,
    /// The offset from which this process has never read the frames, and why. They may have any layer.
    unread_frames: Option<(u64, ReadFault)>,
    /// The highest epoch in this file and the earlier ones, if the startup scan has found a later file.
    highest_epoch: Option<Epoch>,
    /// The blocks whose last read failed.
    bad_blocks: BadBlocks,
    /// `Time::MAX` while a verification runs that started after the last anomaly.
    next_verification: Time,
    verification_delay: Duration,
    /// The end of the delay after the last verification. A further failed read does not shorten it,
    /// since a block can pass each verification and fail each fetch.
    backoff_end_time: Time,
    /// The last scan has found no fault but [`ReadFault::Torn`], and no read has failed since.
    is_only_torn: bool,
    /// The last verification has found another fault, and has created `FILE.damaged`.
    is_confirmed: bool,
}

/// For each shard that has one, the last pin for which the store must keep its unindexed data.
pub(super) struct NeededPins(pub BTreeMap<ShardId, Epoch>);

impl NeededPins {
    fn may_need_layer(&self, layer: LayerId) -> bool {
        self.0.get(&layer.shard).is_some_and(|pin| layer.to <= *pin)
    }

    fn may_need_file(&self, damaged: &DamagedFile) -> bool {
        damaged.unread_frames.is_some() && !self.0.is_empty()
            || damaged.bad_blocks.values().any(|(entry, _)| self.may_need_layer(entry.key.id))
    }
}

#[derive(Default)]
pub(super) struct Damage {
    /// By file name.
    files: BTreeMap<String, DamagedFile>,
    /// When the running verification started.
    pub verification_start: Option<Time>,
    /// A recent snapshot that the store has had of all its shards since the last anomaly. The damage
    /// then hides no newer snapshot than those that the store reports.
    superseding_epoch: Option<Epoch>,
    /// The blocks that left the index, and the frames that became unreadable, since the start.
    pub corrupt_block_count: u64,
}

impl Damage {
    pub(super) fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    /// Returns whether a file has a fault that no torn write explains.
    pub(super) fn has_read_fault(&self) -> bool {
        self.files.values().any(|damaged| !damaged.is_only_torn)
    }

    fn list_bad_layers(&self) -> impl Iterator<Item = (&File, LayerId, &ReadFault)> {
        self.files.values().flat_map(|damaged| {
            damaged.bad_blocks.values().map(|(entry, fault)| (&*damaged.file, entry.key.id, fault))
        })
    }

    fn list_unread_files(&self) -> impl Iterator<Item = (&File, &ReadFault)> {
        self.files.values().filter_map(|it| Some((&*it.file, &it.unread_frames.as_ref()?.1)))
    }

    /// Returns whether a later verification may add blocks to the index.
    pub(super) fn has_unindexed_data(&self) -> bool {
        self.list_unread_files().next().is_some() || self.list_bad_layers().next().is_some()
    }

    /// Returns whether an I/O error, as opposed to a wrong checksum, may hide a layer of `shard`, or
    /// of any shard if that is `None`.
    pub(super) fn has_unreadable_layers(&self, shard: Option<ShardId>) -> bool {
        let layers =
            self.list_bad_layers().filter(|(_, layer, _)| shard.is_none_or(|it| it == layer.shard));
        let frame_faults = self.list_unread_files().map(|(_, fault)| fault);
        let mut faults = frame_faults.chain(layers.map(|(.., fault)| fault));
        faults.any(|fault| matches!(fault, ReadFault::Io(_)))
    }

    /// Describes damage that may hide the newest snapshot that the store has acknowledged. `complete`
    /// is the newest one that it knows to be complete.
    pub(super) fn describe_loss(&self, index: &Index, complete: Epoch) -> Option<String> {
        let is_superseded = |layer: LayerId| {
            let graph = index.get_graph(layer.shard);
            Some(layer.to) <= self.superseding_epoch
                || graph.is_reachable(layer.to)
                || graph.list_reachable(Epoch::MAX).next() >= Some(layer.to.max(complete))
        };
        let files = self.list_unread_files().filter(|(_, fault)| {
            self.superseding_epoch.is_none() || !matches!(fault, ReadFault::Corrupt)
        });
        let layers = self.list_bad_layers().filter(|(_, layer, _)| !is_superseded(*layer));
        let mut faults = files.chain(layers.map(|(file, _, fault)| (file, fault)));
        faults.find_map(|(file, fault)| match fault {
            ReadFault::Torn => None,
            ReadFault::Corrupt => Some(format!("{} is corrupt", file.name)),
            _ => Some(format!("cannot read {}: {fault}", file.name)),
        })
    }

    /// Advances `superseding_epoch`, if every shard that the store holds has a recent snapshot.
    pub(super) fn record_heads(&mut self, requirements: &Requirements, index: &Index) {
        if !self.has_unindexed_data()
            || !requirements.is_confirmed && self.may_hide_open_epoch(requirements, index)
        {
            return;
        }
        let shards = requirements.placement.topology.map.list_shards();
        let mut shards = shards.filter(|shard| requirements.is_holder(*shard));
        let oldest_head = shards.try_fold(requirements.complete, |oldest, shard| {
            Some(oldest.min(requirements.find_head(index.get_graph(shard))?))
        });
        self.superseding_epoch = oldest_head.or(self.superseding_epoch);
    }

    /// Returns whether unread frames may hide an epoch after `requirements.complete`, which a catalog
    /// from old disks would not know to be complete.
    ///
    /// Servers' deltas go to logs in about the order of their epochs. So that is not the case if a later
    /// log has a newer delta than the damaged one, and every open delta has its parent.
    fn may_hide_open_epoch(&self, requirements: &Requirements, index: &Index) -> bool {
        let layers = || index.graphs.values().flat_map(|graph| graph.list_layers());
        let has_logged_after = |epoch| {
            layers().any(|it| it.key.id.to > epoch && it.blocks[0].file.kind == FileKind::Log)
        };
        let mut unread =
            self.files.values().filter(|it| it.unread_frames.is_some() && !it.is_only_torn);
        unread.any(|damaged| {
            damaged.file.kind == FileKind::Log
                && !damaged.highest_epoch.is_some_and(has_logged_after)
                || index.graphs.values().any(|graph| requirements.find_open_gap(graph).is_some())
        })
    }

    /// Marks `file` as damaged, with nothing verified, and schedules its verification.
    fn mark_file(&mut self, file: &Arc<File>, index: &mut Index) -> &mut DamagedFile {
        self.superseding_epoch = None;
        if file.verified_length.swap(0, Relaxed) > 0 && file.has_live_blocks() {
            index.update_verification();
        }
        let damaged = self.files.entry(file.name.clone()).or_insert_with(|| DamagedFile {
            file: file.clone(),
            unread_frames: None,
            highest_epoch: None,
            bad_blocks: BadBlocks::new(),
            next_verification: Time::ZERO,
            verification_delay: Duration::ZERO,
            backoff_end_time: Time::ZERO,
            is_only_torn: false,
            is_confirmed: false,
        });
        if std::mem::take(&mut damaged.is_only_torn) {
            damaged.backoff_end_time = Time::ZERO;
        }
        damaged.next_verification = damaged.backoff_end_time;
        damaged
    }

    /// Takes the findings of a file's startup scan, whose blocks are not in `index` yet.
    pub(super) fn add_startup_scan(&mut self, scan: &mut FileScan, index: &mut Index) {
        for damaged in self.files.values_mut().filter(|it| it.highest_epoch.is_none()) {
            let layers = index.graphs.values().filter_map(|graph| graph.list_layers().next_back());
            damaged.highest_epoch = Some(layers.map(|it| it.key.id.to).max().unwrap_or(0));
        }
        let has_damage = scan.find_damage().is_some() || scan.file.is_damaged();
        if scan.is_intact() && !has_damage {
            return;
        }
        let damaged = self.mark_file(&scan.file, index);
        if has_damage {
            log_damage(&scan.file, scan.find_damage());
        } else {
            tracing::info!(file = scan.file.name, "a file ends with a torn frame");
            damaged.is_only_torn = true;
            scan.file.verified_length.store(scan.end, Relaxed);
        }
        damaged.unread_frames = scan.frame_fault.take().map(|fault| (scan.end, fault));
        damaged.bad_blocks = std::mem::take(&mut scan.bad_blocks);
    }

    /// Marks a file in which scrubbing has met `fault`. Its verification finds the bad blocks.
    pub(super) fn handle_fault(&mut self, file: &Arc<File>, fault: &ReadFault, index: &mut Index) {
        if self.files.get(&file.name).is_none_or(|damaged| damaged.is_only_torn) {
            log_damage(file, Some(fault));
            self.mark_file(file, index);
        }
    }

    /// Takes a bad block out of `index`, so that fetches find another path and repair replaces it.
    pub(super) fn handle_read_error(&mut self, error: ReadError, index: &mut Index) {
        let StoredBlock { file, offset, entry } = &*error.block;
        self.handle_fault(file, &error.fault, index);
        if index.remove_bad_block(file, *offset, entry) {
            self.corrupt_block_count += 1;
            self.mark_file(file, index).bad_blocks.insert(*offset, (entry.clone(), error.fault));
        }
    }

    /// Starts the verification that has been due for longest, unless one is running.
    pub(super) fn start_verification(&mut self, now: Time, effects: &mut Effects<StoreEvent>) {
        if self.verification_start.is_some() {
            return;
        }
        let due_files = self
            .files
            .values_mut()
            .filter(|it| now >= it.next_verification && !it.file.is_open.load(Relaxed));
        let Some(damaged) = due_files.min_by_key(|it| it.next_verification) else { return };
        (self.verification_start, damaged.next_verification) = (Some(now), Time::MAX);
        let (file, was_only_torn, was_confirmed) =
            (damaged.file.clone(), damaged.is_only_torn, damaged.is_confirmed);
        let bad_offsets = BTreeSet::from_iter(damaged.bad_blocks.keys().copied());
        effects.spawn(JobClass::Urgent, move || {
            // The page cache would repeat the wrong bytes of an earlier read.
            file.disk.release_cache(&file.name);
            let scan = FileScan::read(&file, &bad_offsets);
            let has_damage = scan.find_damage().is_some();
            let is_marker_current = if has_damage { was_confirmed } else { was_only_torn };
            if !is_marker_current {
                file.set_damage_marker(has_damage);
            }
            StoreEvent(Event::Verified(scan))
        });
    }

    /// Applies a verification to `index`. Returns the result of [`FileScan::index_blocks`].
    pub(super) fn finish_verification(
        &mut self,
        now: Time,
        mut scan: FileScan,
        index: &mut Index,
    ) -> (Vec<Record>, Vec<Arc<StoredBlock>>) {
        self.verification_start = None;
        let file = scan.file.clone();
        let damaged = self.files.get_mut(&file.name);
        let Some(damaged) = damaged.filter(|it| it.next_verification == Time::MAX) else {
            return Default::default();
        };
        // The index has had every other block, so it lacks one only after garbage collection. An
        // indexed copy makes a block redundant only if it is verified: an intact file needs no proof.
        let unread_offset = damaged.unread_frames.as_ref().map_or(u64::MAX, |(offset, _)| *offset);
        scan.retain_blocks(|offset, entry| {
            (offset >= unread_offset || damaged.bad_blocks.contains_key(&offset))
                && !index.find_block(entry).is_some_and(|copy| copy.is_verified())
                && !index.has_block_at(&file, offset, entry)
        });
        let old_length = file.verified_length.load(Relaxed);
        if scan.is_intact() {
            tracing::info!(file = file.name, "a file has passed its verification");
            self.files.remove(&file.name);
            file.verified_length.store(File::INTACT, Relaxed);
        } else {
            let loss_count = damaged.record_findings(now, &mut scan, index);
            self.corrupt_block_count += loss_count;
            self.superseding_epoch.take_if(|_| loss_count > 0);
            if !damaged.is_only_torn {
                self.drain_if_space_allows(&file);
            }
        }
        let has_new_blocks = scan.has_blocks();
        let unconfirmed = scan.index_blocks(now, index);
        if has_new_blocks || file.verified_length.load(Relaxed) != old_length {
            index.update_verification();
        }
        if has_new_blocks || !self.has_unindexed_data() {
            index.protect_partial_layers(self.has_unindexed_data());
        }
        unconfirmed
    }

    /// Lets compaction move the blocks out of `file`. That frees nothing before the leader's proof, so
    /// only one small file at a time may use compaction's reserve.
    fn drain_if_space_allows(&self, file: &File) {
        let files = self.files.values().map(|damaged| &damaged.file);
        let draining_files = files.filter(|file| file.is_draining.load(Relaxed));
        let pending_bytes = Vec::from_iter(draining_files.map(|it| it.live_bytes.load(Relaxed)));
        let byte_count = file.live_bytes.load(Relaxed) + pending_bytes.iter().sum::<u64>();
        if byte_count <= file.space.get_unreserved_bytes()
            || pending_bytes.is_empty() && !file.is_oversized()
        {
            file.is_draining.store(true, Relaxed);
        }
    }

    pub(super) fn has_unneeded_file(&self, pins: &NeededPins) -> bool {
        self.files.values().any(|damaged| !pins.may_need_file(damaged))
    }

    /// Gives up the unindexed data that `pins` do not need: torn frames, and the files that have no live
    /// block. The caller must have the leader's proof for all other snapshots of every group.
    pub(super) fn release_files(&mut self, index: &mut Index, pins: &NeededPins) {
        index.release_partial_layers(|layer| pins.may_need_layer(layer));
        let torn = self.files.extract_if(.., |_, it| it.is_only_torn && !pins.may_need_file(it));
        for (_, damaged) in torn {
            damaged.file.verified_length.store(File::INTACT, Relaxed);
            index.update_verification();
        }
        self.files.retain(|_, it| {
            it.file.has_live_blocks() || it.file.is_open.load(Relaxed) || pins.may_need_file(it)
        });
    }
}

impl DamagedFile {
    /// Takes the findings of a failed verification. Returns how many blocks and frames it has lost.
    fn record_findings(&mut self, now: Time, scan: &mut FileScan, index: &mut Index) -> u64 {
        self.is_only_torn = scan.find_damage().is_none();
        let has_new_frame_fault = scan.frame_fault.is_some()
            && self.unread_frames.is_none()
            && !(self.is_only_torn || self.is_confirmed);
        self.is_confirmed = !self.is_only_torn;
        let (mut loss_count, mut verified_length) = (u64::from(has_new_frame_fault), scan.end);
        for (offset, (entry, _)) in &scan.bad_blocks {
            // A block leaves the index at its second failure in a row. On a disk with intermittent
            // errors, repair would otherwise copy most of the file.
            if self.bad_blocks.contains_key(offset) {
                loss_count += u64::from(index.remove_bad_block(&self.file, *offset, entry));
            } else if index.has_block_at(&self.file, *offset, entry) {
                verified_length = verified_length.min(*offset);
            }
        }
        self.file.verified_length.store(verified_length, Relaxed);
        self.bad_blocks.retain(|offset, _| *offset >= scan.end);
        self.bad_blocks.append(&mut scan.bad_blocks);
        let unread_offset = self.unread_frames.as_ref().map(|(offset, _)| scan.end.max(*offset));
        self.unread_frames = unread_offset.zip(scan.frame_fault.take());
        self.verification_delay =
            (self.verification_delay * 2).clamp(MIN_VERIFICATION_DELAY, MAX_VERIFICATION_DELAY);
        self.backoff_end_time = now + self.verification_delay;
        self.next_verification = self.backoff_end_time;
        loss_count
    }
}

/// There is no `fault` if only the marker of an earlier process says that the file is damaged.
fn log_damage(file: &File, fault: Option<&ReadFault>) {
    tracing::warn!(file = file.name, fault = fault.map(ReadFault::to_string), "a file is damaged");
}
