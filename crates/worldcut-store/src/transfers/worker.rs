//! The part of the transfer log that moves into its one job that writes.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use worldcut_protocol::disk::Disk;
use worldcut_protocol::ids::Epoch;
use worldcut_protocol::node::Time;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::settings::RetentionSettings;
use worldcut_protocol::transfers::Batch;

use super::MAX_PENDING_BYTES;
use super::extraction::{Completions, Piece, extract_entries};
use super::files::{Contents, Limits, LogFiles, compute_max_age_ms};
use crate::file::StoredBlock;
use crate::space::{Space, TransferQuota};

/// While saves fail and this much is unsaved, further sections stay in their files.
const MAX_UNSAVED_BYTES: usize = MAX_PENDING_BYTES / 2;
/// [`LogFiles::saved_marker`] is written at one in this many saves.
const SAVES_PER_MARKER: u64 = 12;

/// The input of one job.
pub(super) struct Task {
    pub now: Time,
    pub placement: Arc<Placement>,
    pub complete: Epoch,
    pub completions: Completions,
    pub pieces: Vec<Piece>,
    /// Deltas whose sections were not copied when they arrived.
    pub stored_blocks: Vec<Arc<StoredBlock>>,
    pub repaired_batches: Vec<Batch>,
    /// Without it the entries stay in memory, where queries find them too.
    pub must_save: bool,
    /// The log has been above [`Space::get_target_transfer_bytes`] for so long that it must shrink.
    pub must_shrink: bool,
    /// No gap above the floor is left that another store can fill.
    pub can_refill: bool,
    /// The epochs of which a later task may have further pieces.
    pub unread_epochs: Vec<RangeInclusive<Epoch>>,
    /// Unsaved sections up to this epoch were given up for lack of space.
    pub evicted_epoch: Epoch,
    /// See [`LogFiles::saved_marker`].
    pub saved_epoch: Epoch,
    /// See [`LogFiles::may_hide_gap`].
    pub may_hide_gap: bool,
}

/// The result of one job.
#[derive(Default)]
pub(super) struct TaskResult {
    /// `None` if the directory cannot be listed.
    pub contents: Option<Contents>,
    /// The [`Task::stored_blocks`] that were skipped for lack of memory.
    pub deferred_blocks: Vec<Arc<StoredBlock>>,
    /// Those whose read has failed.
    pub unreadable_blocks: Vec<Arc<StoredBlock>>,
}

pub(super) struct Worker {
    disk: Arc<dyn Disk>,
    space: Arc<Space>,
    settings: RetentionSettings,
    /// `None` until the directory has been listed.
    files: Option<LogFiles>,
    /// Those of open epochs, and of deltas whose other pieces are in an unread file.
    pieces: Vec<Piece>,
    /// The epochs of the latter.
    pub partial_epochs: BTreeSet<Epoch>,
    /// The epoch of [`LogFiles::saved_marker`] when the directory was listed.
    pub initial_saved_epoch: Epoch,
    save_count: u64,
    /// The last save has failed.
    pub has_failed: bool,
}

impl Worker {
    pub(super) fn new(disk: Arc<dyn Disk>, space: Arc<Space>, settings: RetentionSettings) -> Self {
        Self {
            disk,
            space,
            settings,
            files: None,
            pieces: Vec::new(),
            partial_epochs: BTreeSet::new(),
            initial_saved_epoch: 0,
            save_count: 0,
            has_failed: false,
        }
    }

    /// Returns the lowest epoch of which a piece waits for its completion.
    pub(super) fn find_first_open_epoch(&self) -> Option<Epoch> {
        let epochs = self.pieces.iter().map(|piece| piece.layer.to);
        epochs.filter(|epoch| !self.partial_epochs.contains(epoch)).min()
    }

    /// Returns whether the worker has no memory for further sections until a save succeeds.
    pub(super) fn is_full(&self) -> bool {
        let Some(files) = &self.files else { return !self.pieces.is_empty() };
        let unsaved_bytes: usize = files.contents.unsaved.iter().map(|it| it.entries.len()).sum();
        self.has_failed && unsaved_bytes > MAX_UNSAVED_BYTES
    }

    /// Adds the pieces of the `task.stored_blocks` that the log lacks. It stops only between two files, so
    /// that a repeated scan of the remaining ones makes progress.
    fn read_stored_blocks(&mut self, task: &mut Task) -> TaskResult {
        let (mut blocks, mut result) =
            (std::mem::take(&mut task.stored_blocks), TaskResult::default());
        let Some(Contents { coverage, floor_epoch, .. }) =
            self.files.as_ref().map(|it| &it.contents)
        else {
            return TaskResult { deferred_blocks: blocks, ..result };
        };
        let locate_history = |epoch| task.placement.lineage.locate(epoch).history;
        blocks.retain(|block| {
            let layer = block.entry.key.id;
            layer.to > *floor_epoch
                && !coverage.contains(locate_history(layer.to), layer.shard, layer.to)
        });
        blocks.sort_by_key(|block| (block.file.number, block.offset));
        let mut free_bytes = if self.is_full() { 0 } else { MAX_PENDING_BYTES };
        for file_blocks in blocks.chunk_by(|left, right| left.file.number == right.file.number) {
            if free_bytes == 0 {
                result.deferred_blocks.extend_from_slice(file_blocks);
                continue;
            }
            for stored_block in file_blocks {
                // The archive finds damage by itself.
                let Ok(block) = stored_block.read() else {
                    result.unreadable_blocks.push(stored_block.clone());
                    continue;
                };
                if let Some(piece) = Piece::from_block(locate_history(block.layer.to), &block) {
                    free_bytes = free_bytes.saturating_sub(size_of::<Piece>() + piece.bytes.len());
                    self.pieces.push(piece);
                }
            }
        }
        let unread = result.deferred_blocks.iter().chain(&result.unreadable_blocks);
        let epochs = BTreeSet::from_iter(unread.map(|block| block.entry.key.id.to));
        task.unread_epochs
            .extend(epochs.first().zip(epochs.last()).map(|(first, last)| *first..=*last));
        result
    }

    pub(super) fn run_task(&mut self, mut task: Task) -> TaskResult {
        if self.files.is_none() {
            self.files = LogFiles::open(self.disk.clone()).ok();
            self.initial_saved_epoch = self.files.as_ref().map_or(0, |it| it.saved_marker.epoch);
        }
        self.pieces.append(&mut task.pieces);
        if let Some(files) = &mut self.files
            && files.contents.expired_epoch > task.complete.max(task.placement.first_epoch)
        {
            // The marker is from a history that a recovery has given up.
            files.limit_expiry(task.placement.lineage.get_current().first_epoch - 1);
        }
        let result = self.read_stored_blocks(&mut task);
        let Some(files) = &mut self.files else { return result };
        let head = (&*task.placement, task.complete);
        let (batches, mut partial) = extract_entries(&mut self.pieces, head, &mut task.completions);
        batches.iter().chain(&task.repaired_batches).for_each(|batch| files.add_batch(batch));
        partial.retain(|Piece { history, layer, .. }| {
            task.unread_epochs.iter().any(|epochs| epochs.contains(&layer.to))
                && !files.contents.coverage.contains(*history, layer.shard, layer.to)
        });
        self.partial_epochs = partial.iter().map(|piece| piece.layer.to).collect();
        self.pieces.append(&mut partial);
        files.mark_lack_of_space(task.evicted_epoch.min(task.complete));
        files.may_hide_gap = task.may_hide_gap;
        if task.must_save {
            self.space.set_transfer_bytes(files.get_disk_bytes());
            self.space.measure_free_bytes(&*self.disk);
            let TransferQuota { mut max_bytes, can_append } = self.space.get_transfer_quota();
            self.space.clear_demand();
            if task.must_shrink && can_append {
                max_bytes = max_bytes.min(self.space.get_target_transfer_bytes());
            }
            max_bytes = max_bytes.min(self.settings.max_transfer_bytes);
            // In both cases the archive's files may be evicted, so a crash can leave a gap.
            if !can_append {
                files.mark_lack_of_space(task.complete);
            } else if max_bytes == 0 {
                files.evict_epochs(task.complete, max_bytes);
            }
            let day_count = self.settings.transfer_days;
            let max_age_ms = compute_max_age_ms(day_count);
            let max_aged_epoch = files.uptime.advance_time(task.now, task.complete, day_count);
            let result = files.save(Limits { max_bytes, max_age_ms, max_aged_epoch, can_append });
            if let (Err(error), false) = (&result, self.has_failed) {
                tracing::warn!(%error, "cannot write the transfer log");
            }
            self.has_failed = result.is_err();
            if task.saved_epoch > 0 && !self.has_failed && !files.contents.segments.is_empty() {
                if self.save_count.is_multiple_of(SAVES_PER_MARKER) {
                    files.saved_marker.epoch = task.saved_epoch;
                    files.saved_marker.save(&*self.disk);
                }
                self.save_count += 1;
            }
            self.space.set_transfer_bytes(files.get_disk_bytes());
            self.space.measure_free_bytes(&*self.disk);
        }
        if task.can_refill && !self.has_failed {
            let quota_bytes = self.space.get_transfer_quota().max_bytes;
            let target_bytes = self.space.get_target_transfer_bytes().min(quota_bytes);
            files.start_refill(task.complete, target_bytes.min(self.settings.max_transfer_bytes));
        }
        TaskResult { contents: Some(files.contents.clone()), ..result }
    }
}
