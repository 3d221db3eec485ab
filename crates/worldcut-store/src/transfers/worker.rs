//! The part of the transfer log that moves into its one job that writes.

use std::sync::Arc;

use worldcut_protocol::disk::Disk;
use worldcut_protocol::ids::Epoch;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::settings::RetentionSettings;
use worldcut_protocol::transfers::Batch;

use super::extraction::{Completions, Piece, extract_entries};
use super::files::{Contents, DAY_MS, Limits, LogFiles};
use crate::file::StoredBlock;
use crate::space::{Space, TransferQuota};

/// An unreadable delta keeps its file for this many jobs, which run about once a second.
const MAX_READ_ATTEMPT_COUNT: u32 = 60;

/// The input of one job.
pub(super) struct Task {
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
}

pub(super) struct Worker {
    disk: Arc<dyn Disk>,
    space: Arc<Space>,
    settings: RetentionSettings,
    /// `None` until the directory has been listed.
    files: Option<LogFiles>,
    /// Those of open epochs.
    pieces: Vec<Piece>,
    /// Deltas that could not be read and that no peer has supplied yet, with the number of attempts.
    unread_blocks: Vec<(Arc<StoredBlock>, u32)>,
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
            unread_blocks: Vec::new(),
            has_failed: false,
        }
    }

    /// Returns the lowest epoch of which a piece waits for its completion.
    pub(super) fn find_first_open_epoch(&self) -> Option<Epoch> {
        self.pieces.iter().map(|piece| piece.layer.to).min()
    }

    /// Returns the log's new contents, or `None` if the directory cannot be listed.
    pub(super) fn run_task(&mut self, mut task: Task) -> Option<Contents> {
        if self.files.is_none() {
            self.files = LogFiles::open(self.disk.clone()).ok();
        }
        let (files, lineage) = (self.files.as_mut()?, &task.placement.lineage);
        if files.contents.expired_epoch > task.complete.max(task.placement.first_epoch) {
            // The marker is from a history that a recovery has given up.
            files.limit_expiry(lineage.get_current().first_epoch - 1);
        }
        self.unread_blocks.extend(task.stored_blocks.into_iter().map(|block| (block, 0)));
        self.unread_blocks.retain_mut(|(block, attempt_count)| {
            let (layer, Contents { coverage, floor_epoch, .. }) =
                (block.entry.key.id, &files.contents);
            let history = lineage.locate(layer.to).history;
            if layer.to <= *floor_epoch || coverage.contains(history, layer.shard, layer.to) {
                return false;
            }
            // The archive finds damage by itself, and offers the file's blocks again once they are verified.
            let result = block.read().map(|it| self.pieces.extend(Piece::from_block(history, &it)));
            *attempt_count += 1;
            result.is_err()
                && !block.file.is_damaged()
                && *attempt_count < MAX_READ_ATTEMPT_COUNT
                && !self.space.is_nearly_full()
        });
        self.pieces.append(&mut task.pieces);
        let head = (&*task.placement, task.complete);
        let batches = extract_entries(&mut self.pieces, head, &mut task.completions);
        batches.iter().chain(&task.repaired_batches).for_each(|batch| files.add_batch(batch));
        if task.must_save {
            self.space.set_transfer_bytes(files.get_disk_bytes());
            self.space.measure_free_bytes(&*self.disk);
            let TransferQuota { mut max_bytes, can_append } = self.space.get_transfer_quota();
            self.space.clear_demand();
            if task.must_shrink && can_append {
                max_bytes = max_bytes.min(self.space.get_target_transfer_bytes());
            }
            max_bytes = max_bytes.min(self.settings.max_transfer_bytes);
            // In both cases the archive's files are no longer held, so a crash can leave a gap.
            if !can_append {
                files.mark_lack_of_space(task.complete);
            } else if max_bytes == 0 {
                files.evict_epochs(task.complete, max_bytes);
            }
            let max_age_ms = self.settings.transfer_days.saturating_mul(DAY_MS);
            let result = files.save(Limits { max_bytes, max_age_ms, can_append });
            if let (Err(error), false) = (&result, self.has_failed) {
                tracing::warn!(%error, "cannot write the transfer log");
            }
            self.has_failed = result.is_err();
            self.space.set_transfer_bytes(files.get_disk_bytes());
            self.space.measure_free_bytes(&*self.disk);
        }
        if task.can_refill && !self.has_failed {
            let quota_bytes = self.space.get_transfer_quota().max_bytes;
            let target_bytes = self.space.get_target_transfer_bytes().min(quota_bytes);
            files.start_refill(task.complete, target_bytes.min(self.settings.max_transfer_bytes));
        }
        Some(files.contents.clone())
    }
}
