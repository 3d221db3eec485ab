//! Reads again the files whose reads failed at the start. Until that succeeds, the store does not
//! know what it has: it reports a `read_error`, keeps the files, and tells no fetch that it
//! lacks a snapshot.
//!
//! Files with invalid bytes are read again too, since a disk can return wrong bytes for a while.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::node::{Effects, JobClass, Time};
use worldcut_protocol::placement::Placement;

use super::catalog_copy::CatalogRead;
use super::file::File;
use super::frame::Entry;
use super::recovery::index_scan;
use super::recovery_file::RecoveryFileRead;
use super::scan::FileScan;
use super::{Event, Store, StoreEvent};

/// The delay between two attempts is the time since the start, within these limits.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(8);
/// How long a store with unread files stays out of a new history, of which they may prove a fork.
/// It also stays fenced for this long if it cannot read its fence.
pub(super) const ADOPTION_DELAY: Duration = Duration::from_secs(30);
/// How long an unread file is kept, even if the store is whole without it.
pub(super) const MIN_UNREAD_FILE_AGE: Duration = Duration::from_mins(10);

pub(super) struct UnreadFile {
    file: Arc<File>,
    /// The offset of the frame from which to read.
    offset: u64,
    /// `None` if every read succeeded, but some returned invalid bytes.
    error: Option<String>,
    /// See [`FileScan::has_corrupt_frame`].
    has_corrupt_frame: bool,
    /// The offsets of the blocks from there on that have been read.
    indexed_offsets: BTreeSet<u64>,
}

impl UnreadFile {
    /// Returns what `scan` left unread, or found to be invalid.
    pub(super) fn from_scan(scan: &FileScan) -> Option<Self> {
        let (file, failure) = (scan.file.clone(), scan.failure.as_ref());
        let offset = failure.map(|it| it.offset).into_iter().chain(scan.invalid_offset).min()?;
        let error = failure.map(|failure| format!("cannot read {}: {}", file.name, failure.error));
        error.iter().for_each(|error| tracing::warn!("{error}"));
        let offsets = scan.synced_blocks.iter().map(|(offset, _)| *offset);
        let offsets = offsets.chain(scan.last_blocks.iter().map(|(offset, _)| *offset));
        let indexed_offsets = offsets.filter(|it| *it > offset).collect();
        Some(Self {
            file,
            offset,
            error,
            has_corrupt_frame: scan.has_corrupt_frame,
            indexed_offsets,
        })
    }

    /// Returns whether this later result only confirms the invalid bytes of `old`.
    fn is_repeat_of(&self, old: &Self) -> bool {
        old.error.is_none()
            && self.offset == old.offset
            && self.has_corrupt_frame <= old.has_corrupt_frame
            && self.indexed_offsets.is_subset(&old.indexed_offsets)
    }
}

/// The outcome of one attempt.
pub(super) struct Attempt {
    /// One for each of [`ReadRetry::files`].
    scans: Vec<io::Result<FileScan>>,
    catalog: Option<CatalogRead>,
    recovery_file: Option<RecoveryFileRead>,
}

pub(super) struct ReadRetry {
    files: Vec<UnreadFile>,
    /// The time of the first heartbeat.
    start_time: Option<Time>,
    /// The last heartbeat was within [`ADOPTION_DELAY`] of `start_time`.
    is_start_recent: bool,
    /// `None` from the start of an attempt until it has been applied.
    next_attempt_time: Option<Time>,
    /// An attempt that waits for the frames that are being written.
    pub finished_attempt: Option<Attempt>,
}

impl ReadRetry {
    pub(super) fn new(files: Vec<UnreadFile>) -> Self {
        Self {
            files,
            start_time: None,
            is_start_recent: true,
            next_attempt_time: Some(Time::ZERO),
            finished_attempt: None,
        }
    }

    pub(super) fn get_error(&self) -> Option<&String> {
        self.files.iter().find_map(|file| file.error.as_ref())
    }

    /// Returns whether garbage collection must allow for blocks that a later attempt reads. Invalid
    /// bytes are usually permanent, so they only briefly delay a store that `may_free_space`.
    pub(super) fn may_add_blocks(&self, may_free_space: bool) -> bool {
        !self.files.is_empty() && (self.is_start_recent || !may_free_space)
    }

    fn get_uptime(&self, now: Time) -> Duration {
        now - self.start_time.unwrap_or(now)
    }

    /// Gives the files up, once the store is whole without them and has tried for long enough.
    pub(super) fn release_files(&mut self, now: Time) {
        if self.next_attempt_time.is_some() {
            let is_recent = self.get_uptime(now) < MIN_UNREAD_FILE_AGE;
            self.files.retain(|file| is_recent && file.error.is_some());
        }
    }
}

impl Store {
    fn has_unread_files(&self) -> bool {
        self.read_retry.get_error().is_some() || self.catalog.is_unread()
    }

    /// Returns whether the store should first read its files, which may show that `placement` lacks
    /// a complete snapshot.
    pub(super) fn must_read_before_adopting(&self, now: Time, placement: &Placement) -> bool {
        self.has_unread_files()
            && self.catalog.get_history() != Some(placement.lineage.get_current().id)
            && self.read_retry.get_uptime(now) < ADOPTION_DELAY
    }

    pub(super) fn start_read_retry(&mut self, now: Time, effects: &mut Effects<StoreEvent>) {
        self.read_retry.start_time.get_or_insert(now);
        self.read_retry.is_start_recent = self.read_retry.get_uptime(now) < ADOPTION_DELAY;
        // The leader sends the names again, and a running recovery its directive.
        self.recovery_file.is_unread &= self.read_retry.is_start_recent;
        if self.read_retry.files.is_empty()
            && self.catalog.prepare_read().is_none()
            && !self.recovery_file.is_unread
            || self.read_retry.next_attempt_time.take_if(|time| now >= *time).is_none()
        {
            return;
        }
        let files = self.read_retry.files.iter().map(|it| (it.file.clone(), it.offset));
        let (files, read_catalog) = (Vec::from_iter(files), self.catalog.prepare_read());
        let read_recovery_file = self.recovery_file.prepare_read();
        effects.spawn(JobClass::Urgent, move || {
            let scans = files.iter().map(|(file, offset)| FileScan::read(file, *offset)).collect();
            let catalog = read_catalog.map(|read| read());
            let recovery_file = read_recovery_file.map(|read| read());
            StoreEvent(Event::ReadRetried(Attempt { scans, catalog, recovery_file }))
        });
    }

    /// Indexes what an attempt has read. That waits until no frame is being written, whose
    /// acknowledgements would count the unconfirmed blocks.
    pub(super) fn apply_read_retry(&mut self, now: Time) {
        let is_writing = self.log.is_writing() || self.bulk.is_writing();
        let Some(attempt) = self.read_retry.finished_attempt.take_if(|_| !is_writing) else {
            return;
        };
        let delay = self.read_retry.get_uptime(now).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        self.read_retry.next_attempt_time = Some(now + delay);
        for (old, scan) in std::mem::take(&mut self.read_retry.files).into_iter().zip(attempt.scans)
        {
            match scan {
                Ok(scan) => self.add_late_scan(now, old, scan),
                Err(error) => {
                    self.read_retry
                        .files
                        .push(UnreadFile { error: Some(error.to_string()), ..old });
                }
            }
        }
        // A repair may have cleared the name, and must not be undone.
        if let name @ Some(_) = &mut self.scrubber.scanned_damage.corrupt_file_name {
            let corrupt_file = self.read_retry.files.iter().find(|file| file.has_corrupt_frame);
            *name = corrupt_file.map(|it| it.file.name.clone());
        }
        // Every block that had failed its checksum has now passed it.
        if self.read_retry.files.is_empty() {
            self.scrubber.scanned_damage.corrupt_layers.clear();
        }
        if let Some(read) = attempt.catalog {
            self.catalog.handle_read(read);
        }
        if let Some(read) = attempt.recovery_file {
            self.recovery_file.handle_read(read);
        }
        (self.is_status_due, self.is_repair_due) = (true, true);
    }

    fn add_late_scan(&mut self, now: Time, old: UnreadFile, mut scan: FileScan) {
        if let Some(mut new) = UnreadFile::from_scan(&scan) {
            if new.is_repeat_of(&old) {
                return self.read_retry.files.push(old);
            }
            new.indexed_offsets.extend(old.indexed_offsets.range(new.offset..));
            self.read_retry.files.push(new);
        }
        self.scrubber.scanned_damage.add_scan(&scan);
        // A watermark is only comparable within the history in which it was written.
        if let Some(watermark) = scan.watermark.filter(|_| !self.catalog.has_changed_history) {
            self.watermark = self.watermark.max(watermark);
            self.generation = self.generation.max(watermark.generation);
            if watermark > self.synced_watermark.0 {
                self.synced_watermark = (watermark, Some(scan.file.clone()));
            }
        }
        let is_new = |offset: &u64, entry: &Entry| {
            !old.indexed_offsets.contains(offset) && self.index.find_block(entry).is_none()
        };
        scan.synced_blocks.retain(|(offset, entry)| is_new(offset, entry));
        scan.last_blocks.retain(|(offset, record)| is_new(offset, &record.entry));
        let (records, _) = index_scan(scan, now, &mut self.index);
        if !records.is_empty() {
            self.unconfirmed.extend(records.iter().cloned());
            self.log.prepend_records(records);
        }
    }
}
