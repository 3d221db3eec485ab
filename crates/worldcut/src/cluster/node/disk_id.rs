//! Identifies the files of a store or a manager, so that a backup can detect a clone, and a cold start
//! a data directory that was restored from a copy.

use std::fs::{File, Metadata};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use rustix::fs::{OFlags, renameat};
use worldcut_protocol::codec;
use worldcut_protocol::ids::Epoch;
use xxhash_rust::xxh3::xxh3_64;

use super::NodeProcess;
use crate::runtime::open_file;

const FILE_NAME: &str = "file-id";
const TEMPORARY_FILE_NAME: &str = "file-id.new";

/// The time between two renewals of `file-id` while snapshots complete. The transfer log syncs as often.
const ACTIVE_RENEWAL_PERIOD: Duration = Duration::from_secs(5);
const IDLE_RENEWAL_PERIOD: Duration = Duration::from_secs(60);

impl NodeProcess {
    pub(super) fn compute_disk_id(&self) -> Result<u64> {
        let path = self.cluster.get_data_directory(self.config.id);
        let metadata =
            path.metadata().with_context(|| format!("cannot stat {}", path.display()))?;
        Ok(compute_file_id(&metadata))
    }
}

/// Hashes the inode and the creation time of a file. A reboot can change the number of its device.
fn compute_file_id(metadata: &Metadata) -> u64 {
    let created = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    xxh3_64(&codec::encode(&(metadata.ino(), created)))
}

/// A file that contains its own id, which a copy of it does not. It is accessed through the open data
/// directory, since the path may come to name another.
#[derive(Clone)]
pub(super) struct CopyDetector(Arc<File>);

impl CopyDetector {
    pub(super) fn new(data_directory: File) -> Self {
        Self(Arc::new(data_directory))
    }

    /// Returns false if the file is missing or empty, as after an earlier release, and true if it is
    /// unreadable.
    pub(super) fn is_copy(&self) -> bool {
        let compare_ids = || {
            let (mut file, mut bytes) =
                (open_file(&self.0, FILE_NAME, OFlags::RDONLY)?, Vec::new());
            file.read_to_end(&mut bytes)?;
            let id = compute_file_id(&file.metadata()?);
            io::Result::Ok(!bytes.is_empty() && bytes != id.to_le_bytes())
        };
        compare_ids().unwrap_or_else(|error| error.kind() != ErrorKind::NotFound)
    }

    /// Returns whether [`Self::record_original`] has ever run for this directory, or for its original.
    pub(super) fn has_record(&self) -> bool {
        open_file(&self.0, FILE_NAME, OFlags::RDONLY).is_ok()
    }

    /// Makes the directory count as an original. The file gets a new id, so that an earlier copy is
    /// also detected if it is restored into this file. This blocks.
    pub(super) fn record_original(&self) -> Result<()> {
        let write_id = || {
            let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC;
            let mut file = open_file(&self.0, TEMPORARY_FILE_NAME, flags)?;
            file.write_all(&compute_file_id(&file.metadata()?).to_le_bytes())?;
            file.sync_all()?;
            io::Result::Ok(renameat(&self.0, TEMPORARY_FILE_NAME, &self.0, FILE_NAME)?)
        };
        write_id().with_context(|| format!("cannot write {FILE_NAME} in the data directory"))
    }
}

/// Decides when a store calls [`CopyDetector::record_original`]. A restore into the existing directory is
/// detected if the copy precedes the last call.
#[derive(Default)]
pub(super) struct RenewalSchedule {
    /// Its time, and the newest complete snapshot then.
    last_renewal: Option<(Instant, Epoch)>,
}

impl RenewalSchedule {
    /// Returns whether a renewal is due, and records it if so.
    pub(super) fn start_renewal(&mut self, now: Instant, complete: Epoch) -> bool {
        let is_due = self.last_renewal.is_none_or(|(time, epoch)| {
            now >= time
                + if epoch == complete { IDLE_RENEWAL_PERIOD } else { ACTIVE_RENEWAL_PERIOD }
        });
        if is_due {
            self.last_renewal = Some((now, complete));
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_renewal_follows_each_snapshot_within_five_seconds() {
        let (mut schedule, start_time) = (RenewalSchedule::default(), Instant::now());
        let get_complete = |second: u64| second.min(7) + u64::from(second >= 100);
        let renewals = (0..130).filter(|&second| {
            schedule.start_renewal(start_time + Duration::from_secs(second), get_complete(second))
        });
        assert_eq!(Vec::from_iter(renewals), [0, 5, 10, 70, 100]);
    }

    #[test]
    fn an_earlier_copy_is_detected_although_it_is_restored_into_the_same_inode() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(FILE_NAME);
        let detector = CopyDetector::new(File::open(directory.path()).unwrap());
        detector.record_original().unwrap();
        let copy = fs::read(&path).unwrap();
        detector.record_original().unwrap();
        assert!(!detector.is_copy());
        fs::write(&path, copy).unwrap();
        assert!(detector.is_copy());
    }

    #[test]
    fn a_renewal_does_not_change_a_copy_that_has_taken_the_path() {
        let parent = tempfile::tempdir().unwrap();
        let (path, original_path) = (parent.path().join("data"), parent.path().join("original"));
        let open_detector = || CopyDetector::new(File::open(&path).unwrap());
        fs::create_dir(&path).unwrap();
        let detector = open_detector();
        detector.record_original().unwrap();
        fs::rename(&path, &original_path).unwrap();
        fs::create_dir(&path).unwrap();
        fs::copy(original_path.join(FILE_NAME), path.join(FILE_NAME)).unwrap();
        detector.record_original().unwrap();
        assert!(open_detector().is_copy());
    }
}
