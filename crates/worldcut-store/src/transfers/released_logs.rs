//! Keeps the damaged log files that the archive has released, while the transfer log has a gap.
//!
//! Such a file may have the only sections of deltas that were not saved before a restart, and its reads
//! may succeed again. `FILE.released` excludes it from the startup scan, so it causes no `read_error`,
//! for which a cold start would wait.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use worldcut_protocol::ids::Epoch;
use worldcut_protocol::node::Time;

use super::progress::Progress;
use crate::file::{File, FileKind, FileTable};
use crate::scan::FileScan;

/// After this time the file's damage counts as permanent.
const MAX_RETENTION: Duration = Duration::from_secs(3600);
/// The delay between two scans of a file is its age divided by this, and at least [`MIN_SCAN_DELAY`].
const SCAN_DELAY_DIVISOR: u32 = 8;
const MIN_SCAN_DELAY: Duration = Duration::from_secs(1);

struct ReleasedLog {
    file: Arc<File>,
    /// The newest complete snapshot at `release_time`. The file has no later complete epoch.
    last_epoch: Epoch,
    release_time: Time,
    scan_time: Time,
}

impl ReleasedLog {
    fn is_needed(&self, now: Time, progress: &Progress) -> bool {
        now < self.release_time + MAX_RETENTION && !progress.has_all_records(self.last_epoch)
    }
}

#[derive(Default)]
pub(super) struct ReleasedLogs {
    logs: Vec<ReleasedLog>,
    pub is_scanning: bool,
}

impl ReleasedLogs {
    /// Takes the damaged logs that nothing else refers to, and drops those that are no longer needed.
    /// If the archive needs space, it drops all.
    pub(super) fn update_files(
        &mut self,
        now: Time,
        complete: Epoch,
        files: &FileTable,
        progress: &Progress,
    ) {
        let space = &files.space;
        if space.is_low() || space.is_nearly_full() || space.exceeds_transfer_quota() {
            return self.logs.clear();
        }
        let released_files = files.list_files().filter(|file| {
            file.kind == FileKind::Log && file.is_damaged() && Arc::strong_count(file) == 1
        });
        // A file that was missing at the start has no length.
        let released_files = released_files.filter(|file| file.length.load(Relaxed) > 0);
        self.logs.extend(released_files.map(|file| ReleasedLog {
            file: file.clone(),
            last_epoch: complete,
            release_time: now,
            scan_time: now,
        }));
        // A file with a third reference would not be removed now, and the next call would take it again.
        self.logs.retain(|log| log.is_needed(now, progress) || Arc::strong_count(&log.file) > 2);
    }

    /// Returns the work of a job that scans one file, if a scan is due and none is running.
    pub(super) fn start_scan(
        &mut self,
        now: Time,
        progress: &Progress,
    ) -> Option<impl FnOnce() -> FileScan + use<>> {
        let logs = self.logs.iter_mut().filter(|log| log.is_needed(now, progress));
        let log = logs.min_by_key(|log| log.scan_time);
        let log = log.filter(|log| now >= log.scan_time && !self.is_scanning)?;
        log.scan_time = now + MIN_SCAN_DELAY.max((now - log.release_time) / SCAN_DELAY_DIVISOR);
        self.is_scanning = true;
        let file = log.file.clone();
        file.set_released();
        Some(move || {
            file.create_release_marker();
            // The page cache would repeat the wrong bytes of an earlier read.
            file.disk.release_cache(&file.name);
            FileScan::read(&file, &BTreeSet::new())
        })
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::disk::{Disk, MemoryDisk};

    use super::*;
    use crate::startup_scan::StartupScan;

    /// Returns a disk with one corrupt log, and the files of a store that has released and scanned it.
    fn release_corrupt_log(logs: &mut ReleasedLogs) -> (Arc<MemoryDisk>, FileTable) {
        let disk = Arc::new(MemoryDisk::new(0));
        disk.append("0000000001.log", &[&[7; 100]]).unwrap();
        let StartupScan { files, damage, .. } = StartupScan::read(disk.clone()).unwrap();
        assert!(damage.has_read_fault());
        drop(damage);
        logs.update_files(Time::ZERO, 1, &files, &Progress::default());
        logs.start_scan(Time::ZERO, &Progress::default()).expect("a scan is due")();
        (disk, files)
    }

    /// Runs the removal of one heartbeat at `now`, and returns the number of files on the disk.
    fn remove_unused_files(now: Time, logs: &mut ReleasedLogs, files: &mut FileTable) -> usize {
        logs.update_files(now, 1, files, &Progress::default());
        assert!(File::remove_all(files.take_unused_files(now)).is_empty());
        files.disk.list_files().unwrap().len()
    }

    #[test]
    fn a_released_log_is_no_damage_after_a_restart_and_expires() {
        let (disk, _) = release_corrupt_log(&mut ReleasedLogs::default());
        let StartupScan { mut files, damage, .. } = StartupScan::read(disk).unwrap();
        assert!(damage.is_empty());
        let logs = &mut ReleasedLogs::default();
        assert_eq!(remove_unused_files(Time::ZERO, logs, &mut files), 2);
        assert_eq!(remove_unused_files(Time::ZERO + MAX_RETENTION / 2, logs, &mut files), 2);
        assert_eq!(remove_unused_files(Time::ZERO + MAX_RETENTION, logs, &mut files), 0);
    }

    #[test]
    fn a_released_log_is_removed_when_space_is_low() {
        let logs = &mut ReleasedLogs::default();
        let (disk, mut files) = release_corrupt_log(logs);
        assert_eq!(remove_unused_files(Time::ZERO, logs, &mut files), 2);
        disk.set_quota(Some(1_000));
        files.space.measure_free_bytes(&*disk);
        assert_eq!(remove_unused_files(Time::ZERO, logs, &mut files), 0);
    }

    #[test]
    fn a_release_marker_without_its_file_hides_no_new_file() {
        let (disk, _) = release_corrupt_log(&mut ReleasedLogs::default());
        disk.remove_file("0000000001.log").unwrap();
        let mut files = StartupScan::read(disk).unwrap().files;
        assert_eq!(remove_unused_files(Time::ZERO, &mut ReleasedLogs::default(), &mut files), 0);
        assert_eq!(files.create_file(FileKind::Log).number, 2);
    }
}
