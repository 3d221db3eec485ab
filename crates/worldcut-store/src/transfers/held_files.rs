//! Keeps each archive file until synced segments cover the transfer sections in it.
//!
//! A section that is neither in memory nor saved is read from its file again. Only a lack of disk space
//! ends a hold sooner, and readers then get the gap as expired.
//!
//! A damaged file that the archive no longer needs gets the marker `FILE.released`. That excludes it from
//! the startup scan, so it causes no `read_error`, for which a cold start would wait.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use worldcut_protocol::ids::Epoch;
use worldcut_protocol::node::Time;
use worldcut_protocol::transfers::Coverage;

use crate::file::{File, FileKind, FileTable};
use crate::scan::FileScan;
use crate::space::Space;

/// How long a store that lacks space waits for a save before it evicts a file.
const EVICTION_DELAY: Duration = Duration::from_millis(500);
/// The delay between two scans of an unreadable file is the age of its fault divided by this, within
/// the two limits.
const SCAN_DELAY_DIVISOR: u32 = 8;
const MIN_SCAN_DELAY: Duration = Duration::from_secs(1);
const MAX_SCAN_DELAY: Duration = Duration::from_secs(300);

/// The result of a job that has read the frame directories of a held file.
pub(crate) struct HeldFileScan {
    pub scan: FileScan,
    /// The file has no damage, or is no longer on the disk.
    is_exhaustive: bool,
}

/// The part of a file that could not be read.
struct UnreadablePart {
    /// It has no later epoch.
    last_epoch: Epoch,
    /// The complete epochs that it may have, and that the log lacks. `None` until they are computed.
    missing: Option<Coverage>,
}

struct HeldFile {
    file: Arc<File>,
    /// The file has no unsaved section before this epoch.
    first_epoch: Epoch,
    /// Some of its sections were not copied for lack of memory.
    is_deferred: bool,
    unreadable_part: Option<UnreadablePart>,
    /// When a read first failed, and the time of the next scan.
    retry_times: Option<(Time, Time)>,
    eviction_time: Option<Time>,
}

impl HeldFile {
    /// The other reference is that of the file table.
    fn is_only_holder(&self) -> bool {
        Arc::strong_count(&self.file) == 2
    }

    fn get_last_epoch(&self) -> Epoch {
        let unreadable_epoch = self.unreadable_part.as_ref().map_or(0, |part| part.last_epoch);
        self.file.max_epoch.load(Relaxed).max(unreadable_epoch)
    }

    fn get_missing(&self) -> Option<&Coverage> {
        self.unreadable_part
            .as_ref()
            .and_then(|part| part.missing.as_ref())
            .filter(|it| !it.is_empty())
    }

    fn needs_release_marker(&self) -> bool {
        self.is_only_holder() && self.file.is_damaged() && !self.file.is_released.load(Relaxed)
    }
}

impl Drop for HeldFile {
    fn drop(&mut self) {
        self.file.has_unsaved_transfers.store(false, Relaxed);
    }
}

#[derive(Default)]
pub(super) struct HeldFiles {
    /// By file number.
    files: BTreeMap<u64, HeldFile>,
    /// The number of the file that a job scans, and whether that was deferred.
    running_scan: Option<(u64, bool)>,
    /// The argument of the last [`Self::release_saved_files`].
    saved_epoch: Epoch,
}

impl HeldFiles {
    /// Holds the files of which the startup scan may have missed sections. Their epochs are unknown until
    /// [`Self::set_startup_epochs`].
    pub(super) fn new(files: &FileTable) -> Self {
        let mut held_files = Self::default();
        for file in files.list_files() {
            let is_damaged_log = file.kind == FileKind::Log && file.is_damaged();
            // A file that is missing has no length.
            if (is_damaged_log || file.is_released.load(Relaxed)) && file.length.load(Relaxed) > 0 {
                held_files.add_unreadable_part(file, 1..=Epoch::MAX);
            }
        }
        held_files
    }

    /// Limits the unknown epochs of the files that were damaged at the start to `epochs`.
    pub(super) fn set_startup_epochs(&mut self, epochs: RangeInclusive<Epoch>) {
        for held in self.files.values_mut() {
            if let Some(part) =
                held.unreadable_part.as_mut().filter(|it| it.last_epoch == Epoch::MAX)
            {
                (held.first_epoch, part.last_epoch) = epochs.clone().into_inner();
            }
        }
    }

    fn insert_file(&mut self, file: &Arc<File>, epoch: Epoch) -> &mut HeldFile {
        file.has_unsaved_transfers.store(true, Relaxed);
        let held = self.files.entry(file.number).or_insert_with(|| HeldFile {
            file: file.clone(),
            first_epoch: epoch,
            is_deferred: false,
            unreadable_part: None,
            retry_times: None,
            eviction_time: None,
        });
        held.first_epoch = held.first_epoch.min(epoch);
        held
    }

    /// Holds `file`, which has a section of `epoch`. Unless that `is_copied` or queued, a scan reads it.
    pub(super) fn add_section(&mut self, file: &Arc<File>, epoch: Epoch, is_copied: bool) {
        self.insert_file(file, epoch).is_deferred |= !is_copied;
    }

    /// Holds `file`, of which a part cannot be read that may have sections of `epochs`.
    pub(super) fn add_unreadable_part(&mut self, file: &Arc<File>, epochs: RangeInclusive<Epoch>) {
        let held = self.insert_file(file, *epochs.start());
        let part =
            held.unreadable_part.get_or_insert(UnreadablePart { last_epoch: 0, missing: None });
        part.last_epoch = part.last_epoch.max(*epochs.end());
    }

    fn is_deferred(&self, held: &HeldFile) -> bool {
        held.is_deferred
            || self.running_scan == Some((held.file.number, true))
            || held.unreadable_part.as_ref().is_some_and(|part| part.missing.is_none())
    }

    /// Returns the lowest epoch that a deferred section may have, or [`Epoch::MAX`].
    pub(super) fn find_first_deferred_epoch(&self) -> Epoch {
        let deferred = self.files.values().filter(|held| self.is_deferred(held));
        deferred.map(|held| held.first_epoch).min().unwrap_or(Epoch::MAX)
    }

    /// Returns an epoch up to which no file has an unsaved section, unless one has arrived late.
    pub(super) fn find_saved_epoch(&self) -> Epoch {
        let epochs = self.files.values().map(|held| held.first_epoch.saturating_sub(1));
        epochs.fold(self.saved_epoch, Epoch::min)
    }

    /// Lists the epochs of which a later scan may supply pieces.
    pub(super) fn list_unread_epochs(&self) -> Vec<RangeInclusive<Epoch>> {
        let unread = self.files.values();
        let unread = unread.filter(|held| self.is_deferred(held) || held.unreadable_part.is_some());
        unread.map(|held| held.first_epoch..=held.get_last_epoch()).collect()
    }

    /// Returns what the log lacks, and the unreadable parts may have. With `needs_scan`, it omits the
    /// files that no scan has examined yet.
    pub(super) fn list_missing(&self, needs_scan: bool) -> Coverage {
        let files = self.files.values().filter(|held| !needs_scan || held.retry_times.is_some());
        Coverage::from_union(files.filter_map(HeldFile::get_missing))
    }

    /// Lists the names of the files whose unreadable parts may have what the log lacks.
    pub(super) fn list_unreadable_names(&self) -> impl Iterator<Item = String> {
        let files = self.files.values().filter(|held| held.get_missing().is_some());
        files.map(|held| held.file.name.clone())
    }

    /// `find_missing` returns what the log lacks of some epochs.
    pub(super) fn update_missing(
        &mut self,
        find_missing: impl Fn(RangeInclusive<Epoch>) -> Coverage,
    ) {
        for held in self.files.values_mut() {
            if let Some(part) = &mut held.unreadable_part {
                part.missing = Some(find_missing(held.first_epoch..=part.last_epoch));
            }
        }
    }

    /// Must follow [`Self::update_missing`], while the log has no unsaved entry. Each section that was
    /// copied up to `saved_epoch` is then saved or abandoned, except for pieces of the `partial_epochs`.
    pub(super) fn release_saved_files(
        &mut self,
        saved_epoch: Epoch,
        partial_epochs: &BTreeSet<Epoch>,
    ) {
        self.saved_epoch = saved_epoch;
        let scanned_number = self.running_scan.map(|(number, _)| number);
        self.files.retain(|number, held| {
            // An idle world may never reach `last_epoch`.
            let has_ended = held.is_only_holder() || held.get_last_epoch() <= saved_epoch;
            if has_ended && held.get_missing().is_none() {
                held.unreadable_part = None;
            }
            if held.is_deferred || held.unreadable_part.is_some() || scanned_number == Some(*number)
            {
                return true;
            }
            let partial_epoch = partial_epochs.range(held.first_epoch..).next();
            held.first_epoch = partial_epoch.map_or(Epoch::MAX, |it| *it).min(saved_epoch + 1);
            held.first_epoch <= held.get_last_epoch()
        });
    }

    /// Evicts the files whose space the archive needs. Returns whether a save would free space, and the
    /// last epoch of the evicted files, or 0.
    pub(super) fn yield_space(&mut self, now: Time, space: &Space) -> (bool, Epoch) {
        let is_nearly_full = space.is_nearly_full();
        // Only holes free the garbage of an oversized file.
        let occupies_space =
            |held: &HeldFile| held.is_only_holder() || is_nearly_full && held.file.is_oversized();
        let files = Vec::from_iter(self.files.values_mut().filter(|held| occupies_space(held)));
        let mut held_bytes: u64 = files.iter().map(|held| held.file.length.load(Relaxed)).sum();
        let (mut needs_save, mut evicted_numbers) = (false, Vec::new());
        for held in files {
            let lacks_space = is_nearly_full || !space.admits_held_files(held_bytes);
            held_bytes -= held.file.length.load(Relaxed).min(held_bytes);
            needs_save |= (lacks_space || space.is_low()) && held.unreadable_part.is_none();
            held.eviction_time =
                held.eviction_time.or(Some(now + EVICTION_DELAY)).filter(|_| lacks_space);
            if held.eviction_time.is_some_and(|time| now >= time) {
                evicted_numbers.push(held.file.number);
            }
        }
        let evicted = evicted_numbers.iter().filter_map(|number| self.files.remove(number));
        let last_epochs = evicted.map(|held| {
            let file = &held.file.name;
            tracing::warn!(file, "evicting unsaved transfer records for lack of disk space");
            held.get_last_epoch()
        });
        (needs_save, last_epochs.max().unwrap_or(0))
    }

    /// Returns the work of a job that scans one file, if a scan is due and none is running. Without
    /// `can_extract`, only a release marker is a reason.
    pub(super) fn start_scan(
        &mut self,
        now: Time,
        can_extract: bool,
    ) -> Option<impl FnOnce() -> HeldFileScan + use<>> {
        let is_due = |held: &&mut HeldFile| {
            let is_retry_due =
                held.get_missing().is_some() && held.retry_times.is_none_or(|it| now >= it.1);
            can_extract && (held.is_deferred || is_retry_due) || held.needs_release_marker()
        };
        let held =
            self.files.values_mut().take_while(|_| self.running_scan.is_none()).find(is_due)?;
        let needs_marker = held.needs_release_marker();
        if needs_marker {
            held.file.set_released();
        }
        if held.unreadable_part.is_some() {
            let fault_time = held.retry_times.map_or(now, |it| it.0);
            let delay = (now - fault_time) / SCAN_DELAY_DIVISOR;
            held.retry_times =
                Some((fault_time, now + delay.clamp(MIN_SCAN_DELAY, MAX_SCAN_DELAY)));
        }
        self.running_scan = Some((held.file.number, std::mem::take(&mut held.is_deferred)));
        let file = held.file.clone();
        Some(move || {
            if needs_marker {
                file.create_release_marker();
            }
            // The page cache would repeat the wrong bytes of an earlier read.
            file.disk.release_cache(&file.name);
            let scan = FileScan::read(&file, &BTreeSet::new());
            let is_exhaustive = scan.find_damage().is_none()
                || file.disk.list_files().is_ok_and(|all| all.iter().all(|it| it.0 != file.name));
            HeldFileScan { scan, is_exhaustive }
        })
    }

    /// The caller must queue the blocks that the scan has found.
    pub(super) fn finish_scan(&mut self, HeldFileScan { scan, is_exhaustive }: &HeldFileScan) {
        let was_deferred = self.running_scan.take().is_some_and(|(_, was_deferred)| was_deferred);
        let Some(held) = self.files.get_mut(&scan.file.number) else { return };
        if *is_exhaustive {
            held.unreadable_part = None;
        } else if was_deferred {
            let epochs = held.first_epoch..=held.get_last_epoch();
            self.add_unreadable_part(&scan.file, epochs);
        } else if held.get_missing().is_some() {
            let file = &scan.file.name;
            tracing::warn!(file, "cannot read a file that may have missing transfer records");
        }
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::disk::{Disk, MemoryDisk};
    use worldcut_protocol::ids::ShardId;
    use worldcut_protocol::lineage::HistoryId;

    use super::*;
    use crate::startup_scan::StartupScan;

    const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

    /// Holds the damaged `files`, which may have epochs 1 to 5, and of which the log has none.
    fn hold_damaged_files(files: &FileTable) -> HeldFiles {
        let mut held_files = HeldFiles::new(files);
        held_files.set_startup_epochs(1..=5);
        held_files.update_missing(|epochs| {
            Coverage::from_ranges([(HistoryId(1), epochs)], [ShardId(0)].into_iter())
        });
        held_files
    }

    /// Returns a disk with one corrupt log, and the files of a store that has released and scanned it.
    fn release_corrupt_log() -> (Arc<MemoryDisk>, FileTable, HeldFiles) {
        let disk = Arc::new(MemoryDisk::new(0));
        disk.append("0000000001.log", &[&[7; 100]]).unwrap();
        let StartupScan { files, damage, .. } = StartupScan::read(disk.clone()).unwrap();
        assert!(damage.has_read_fault());
        drop(damage);
        let mut held_files = hold_damaged_files(&files);
        let scan = held_files.start_scan(Time::ZERO, true).expect("a scan is due")();
        held_files.finish_scan(&scan);
        (disk, files, held_files)
    }

    /// Runs a save and the removal of one heartbeat at `now`. Returns the number of files on the disk, and
    /// the evicted epoch.
    fn remove_unused_files(
        now: Time,
        held_files: &mut HeldFiles,
        files: &mut FileTable,
    ) -> (usize, Epoch) {
        held_files.release_saved_files(9, &BTreeSet::new());
        let (_, evicted_epoch) = held_files.yield_space(now, &files.space);
        assert!(File::remove_all(files.take_unused_files(now)).is_empty());
        (files.disk.list_files().unwrap().len(), evicted_epoch)
    }

    #[test]
    fn a_released_log_is_no_damage_after_a_restart_and_stays_until_the_log_has_its_epochs() {
        let (disk, ..) = release_corrupt_log();
        let StartupScan { mut files, damage, .. } = StartupScan::read(disk).unwrap();
        assert!(damage.is_empty());
        let held_files = &mut hold_damaged_files(&files);
        assert_eq!(remove_unused_files(Time::ZERO, held_files, &mut files), (2, 0));
        assert_eq!(remove_unused_files(YEAR, held_files, &mut files), (2, 0));
        held_files.update_missing(|_| Coverage::default());
        assert_eq!(remove_unused_files(YEAR, held_files, &mut files), (0, 0));
    }

    #[test]
    fn a_released_log_stays_when_space_is_low_and_is_evicted_when_the_disk_is_full() {
        let (disk, mut files, mut held_files) = release_corrupt_log();
        files.space.set_archive_bytes(100 << 20);
        for (quota_bytes, expected) in [(45 << 20, (2, 0)), (1_000, (0, 5))] {
            disk.set_quota(Some(quota_bytes));
            files.space.measure_free_bytes(&*disk);
            assert!(files.space.is_low());
            assert_eq!(remove_unused_files(Time::ZERO, &mut held_files, &mut files), (2, 0));
            assert_eq!(remove_unused_files(YEAR, &mut held_files, &mut files), expected);
        }
    }

    #[test]
    fn a_file_that_an_operator_has_removed_leaves_no_epoch_in_doubt() {
        let (disk, _files, mut held_files) = release_corrupt_log();
        assert!(!held_files.list_missing(true).is_empty());
        disk.remove_file("0000000001.log").unwrap();
        let scan = held_files.start_scan(YEAR, true).expect("a scan is due")();
        held_files.finish_scan(&scan);
        assert!(held_files.list_missing(false).is_empty());
    }

    #[test]
    fn a_release_marker_without_its_file_hides_no_new_file() {
        let (disk, ..) = release_corrupt_log();
        disk.remove_file("0000000001.log").unwrap();
        let mut files = StartupScan::read(disk).unwrap().files;
        let held_files = &mut HeldFiles::new(&files);
        assert_eq!(remove_unused_files(Time::ZERO, held_files, &mut files), (0, 0));
        assert_eq!(files.create_file(FileKind::Log).number, 2);
    }
}
