//! Keeps a store from filling its file system.
//!
//! Freeing space takes space: the managers must commit the release of a snapshot, and compaction
//! must copy what is still live. So as free space shrinks, its users stop in this order:
//!
//! 1. The transfer log shrinks to its share ([`Space::get_target_transfer_bytes`]).
//! 2. Retention removes periodic snapshots ([`is_low_on_space`]).
//! 3. Copies from other stores stop, one [`CopyClass`] after the other, and so do full snapshots.
//! 4. The store refuses deltas, and reports a disk error.
//! 5. Compaction stops, which leaves [`SHARED_RESERVE_BYTES`].
//!
//! Before a write that a snapshot waits for stops, the log also yields its share, but only the bytes that
//! let the write proceed ([`Space::get_transfer_quota`]).

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

pub(super) use worldcut_protocol::capacity::SHARED_RESERVE_BYTES;
use worldcut_protocol::capacity::{
    COMPACTION_RESERVE_DIVISOR, CopyClass, MAX_COMPACTION_RESERVE_BYTES, compute_capacity_bytes,
    compute_min_transfer_bytes, is_low_on_space,
};
use worldcut_protocol::disk::Disk;

use super::file::FileKind;

/// A file takes at most compaction's reserve on a full disk, divided by this.
const FILES_PER_RESERVE: u64 = 8;
const MIN_FILE_BYTES: u64 = 4 << 10;
const UNLIMITED: u64 = u64::MAX;
/// The transfer log leaves its quota divided by this free, so that it expires before a delta is refused.
const TRANSFER_MARGIN_DIVISOR: u64 = 8;

/// What the transfer log may do with the disk.
#[derive(Clone, Copy)]
pub(super) struct TransferQuota {
    /// Above this size it takes bytes that the archive needs now.
    pub max_bytes: u64,
    /// It is false while the store refuses deltas, and would do so without the log too.
    pub can_append: bool,
}

/// Shared by a store's files. Measuring may block, so the jobs that write and remove files do it.
pub(super) struct Space {
    free_bytes: AtomicU64,
    archive_bytes: AtomicU64,
    /// The size of the transfer log.
    transfer_bytes: AtomicU64,
    /// The most free bytes that a refused write has needed since [`Self::clear_demand`], and that the
    /// expiry of the transfer log can provide.
    demanded_bytes: AtomicU64,
    /// The calls of [`Self::expire_measurement`] since `free_bytes` was measured.
    measurement_age: AtomicU64,
}

fn compute_compaction_reserve(archive_bytes: u64) -> u64 {
    (archive_bytes / COMPACTION_RESERVE_DIVISOR).min(MAX_COMPACTION_RESERVE_BYTES)
}

impl Default for Space {
    fn default() -> Self {
        Self {
            free_bytes: UNLIMITED.into(),
            archive_bytes: 0.into(),
            transfer_bytes: 0.into(),
            demanded_bytes: 0.into(),
            measurement_age: 1.into(),
        }
    }
}

impl Space {
    /// Returns the result of the last measurement.
    pub(super) fn get_free_bytes(&self) -> Option<u64> {
        Some(self.free_bytes.load(Relaxed)).filter(|free_bytes| *free_bytes != UNLIMITED)
    }

    pub(super) fn measure_free_bytes(&self, disk: &dyn Disk) -> u64 {
        let free_bytes = disk.measure_free_bytes().unwrap_or(UNLIMITED);
        self.free_bytes.store(free_bytes, Relaxed);
        self.measurement_age.store(0, Relaxed);
        free_bytes
    }

    /// Returns whether nothing was measured since the last call. That is true once for each
    /// measurement, so no jobs accumulate on a disk that hangs.
    pub(super) fn expire_measurement(&self) -> bool {
        self.measurement_age.fetch_add(1, Relaxed) == 1
    }

    /// Returns whether a copy of `class` may add `byte_count` bytes.
    pub(super) fn admits_copy(&self, class: CopyClass, byte_count: u64) -> bool {
        let free_bytes = self.free_bytes.load(Relaxed);
        free_bytes >= self.compute_copy_bytes(class, free_bytes, byte_count)
    }

    /// Returns the free bytes that a copy of `byte_count` bytes needs, on a disk with `free_bytes`.
    fn compute_copy_bytes(&self, class: CopyClass, free_bytes: u64, byte_count: u64) -> u64 {
        let capacity = compute_capacity_bytes(free_bytes, self.archive_bytes.load(Relaxed));
        SHARED_RESERVE_BYTES + (capacity - class.get_max_archive_bytes(capacity)) + byte_count
    }

    /// Like [`Self::admits_copy`]. The transfer log expires after the refusal of a [`CopyClass::Quorum`].
    pub(super) fn request_copy(&self, class: CopyClass, byte_count: u64) -> bool {
        let available_bytes = self.get_available_bytes().unwrap_or(UNLIMITED);
        let is_admitted = self.admits_copy(class, byte_count);
        if !is_admitted && class == CopyClass::Quorum {
            self.record_demand(self.compute_copy_bytes(class, available_bytes, byte_count));
        }
        is_admitted
    }

    /// Returns whether a base may add `byte_count` bytes. After a refusal the transfer log expires, if the
    /// rest of the full snapshot would then fit.
    pub(super) fn request_base(
        &self,
        byte_count: u64,
        estimate_remaining_bytes: impl FnOnce() -> u64,
    ) -> bool {
        let is_admitted = byte_count <= self.get_unreserved_bytes();
        if !is_admitted && self.fits_after_expiry(estimate_remaining_bytes()) {
            self.record_demand(self.get_reserved_bytes(0) + byte_count);
        }
        is_admitted
    }

    /// Returns the bytes that a plan of compaction may write. While only compaction can let deltas resume,
    /// that includes enough of the transfer log to empty one file.
    pub(super) fn get_compaction_bytes(&self) -> u64 {
        let min_bytes = match self.get_available_bytes().filter(|_| !self.can_take_deltas()) {
            Some(bytes) => bytes.min(SHARED_RESERVE_BYTES + self.get_max_reclaimable_bytes()),
            None => 0,
        };
        self.free_bytes.load(Relaxed).max(min_bytes).saturating_sub(SHARED_RESERVE_BYTES)
    }

    /// Expires the transfer log for a plan of `byte_count` bytes that is within
    /// [`Self::get_compaction_bytes`], and exceeds the free bytes.
    pub(super) fn request_compaction(&self, byte_count: u64) {
        let needed_bytes = SHARED_RESERVE_BYTES + byte_count;
        if byte_count <= self.get_compaction_bytes() && needed_bytes > self.free_bytes.load(Relaxed)
        {
            self.record_demand(needed_bytes);
        }
    }

    fn record_demand(&self, needed_bytes: u64) {
        if Some(needed_bytes) <= self.get_available_bytes() {
            self.demanded_bytes.fetch_max(needed_bytes, Relaxed);
        }
    }

    pub(super) fn clear_demand(&self) {
        self.demanded_bytes.store(0, Relaxed);
    }

    pub(super) fn set_archive_bytes(&self, archive_bytes: u64) {
        self.archive_bytes.store(archive_bytes, Relaxed);
    }

    /// Returns the free bytes and those of the transfer log, which expires if the archive needs them.
    pub(super) fn get_available_bytes(&self) -> Option<u64> {
        self.get_free_bytes().map(|it| it.saturating_add(self.transfer_bytes.load(Relaxed)))
    }

    pub(super) fn set_transfer_bytes(&self, transfer_bytes: u64) {
        self.transfer_bytes.store(transfer_bytes, Relaxed);
    }

    pub(super) fn get_transfer_bytes(&self) -> u64 {
        self.transfer_bytes.load(Relaxed)
    }

    /// In the long term the transfer log takes at most half of the available bytes, and leaves a quarter of
    /// the capacity free, which is more than any [`CopyClass`] needs. A small log is exempt from both limits.
    pub(super) fn get_target_transfer_bytes(&self) -> u64 {
        let Some(available_bytes) = self.get_available_bytes() else { return UNLIMITED };
        let capacity = compute_capacity_bytes(available_bytes, self.archive_bytes.load(Relaxed));
        let unreserved_bytes = available_bytes.saturating_sub(SHARED_RESERVE_BYTES);
        let max_bytes = (unreserved_bytes / 2).min(unreserved_bytes.saturating_sub(capacity / 4));
        max_bytes.max(compute_min_transfer_bytes(capacity))
    }

    pub(super) fn exceeds_transfer_target(&self) -> bool {
        self.transfer_bytes.load(Relaxed) > self.get_target_transfer_bytes()
    }

    /// Returns whether deltas fit, if necessary after the expiry of the transfer log.
    fn can_take_deltas(&self) -> bool {
        let needed_bytes = SHARED_RESERVE_BYTES + self.get_compaction_reserve();
        self.get_available_bytes().is_none_or(|available_bytes| available_bytes >= needed_bytes)
    }

    /// The log yields only bytes that let a write proceed: the next delta, or a write that has been refused.
    /// If another program has taken even those, the log's expiry would gain nothing.
    pub(super) fn get_transfer_quota(&self) -> TransferQuota {
        let available_bytes = self.get_available_bytes().unwrap_or(UNLIMITED);
        let reserve = self.get_compaction_reserve();
        let demands = [SHARED_RESERVE_BYTES + reserve, self.demanded_bytes.load(Relaxed)];
        let spare_bytes = demands.iter().filter(|needed_bytes| **needed_bytes > 0);
        let spare_bytes = spare_bytes.filter_map(|it| available_bytes.checked_sub(*it)).min();
        // Optional writes stop at `get_reserved_bytes`, so they never take this margin.
        let subtract_margin = |it: u64| it - (it / TRANSFER_MARGIN_DIVISOR).min(reserve / 2);
        let max_bytes = spare_bytes.map_or(UNLIMITED, subtract_margin);
        TransferQuota { max_bytes, can_append: self.can_take_deltas() }
    }

    pub(super) fn exceeds_transfer_quota(&self) -> bool {
        self.transfer_bytes.load(Relaxed) > self.get_transfer_quota().max_bytes
    }

    /// Returns whether the transfer log may hold archive files of `byte_count` bytes. They count toward the
    /// archive, so above the log's minimum share they must not come close to making space low.
    pub(super) fn admits_held_files(&self, byte_count: u64) -> bool {
        let available_bytes = self.get_available_bytes().unwrap_or(UNLIMITED);
        let capacity = compute_capacity_bytes(available_bytes, self.archive_bytes.load(Relaxed));
        byte_count <= compute_min_transfer_bytes(capacity) || self.has_surplus(byte_count)
    }

    pub(super) fn is_low(&self) -> bool {
        is_low_on_space(
            self.get_available_bytes().unwrap_or(UNLIMITED),
            self.archive_bytes.load(Relaxed),
        )
    }

    /// Returns whether `byte_count` more bytes would neither make space low nor stop any copy.
    pub(super) fn has_surplus(&self, byte_count: u64) -> bool {
        let free_bytes = self.free_bytes.load(Relaxed).saturating_sub(byte_count);
        !is_low_on_space(free_bytes, self.archive_bytes.load(Relaxed) + byte_count)
            && self.admits_copy(CopyClass::Redundancy, byte_count)
    }

    /// Returns whether the writes that a full store has missed could fill it again at once.
    pub(super) fn is_nearly_full(&self) -> bool {
        self.get_unreserved_bytes() == 0
    }

    /// Returns whether the store would not be nearly full with `byte_count` more bytes and no transfer log.
    pub(super) fn fits_after_expiry(&self, byte_count: u64) -> bool {
        let needed_bytes = self.get_reserved_bytes(byte_count) + byte_count;
        self.get_available_bytes().is_none_or(|available_bytes| available_bytes > needed_bytes)
    }

    /// Returns the free bytes that a new base may take. It frees nothing while a pin needs the old
    /// one, so it leaves half of compaction's reserve for new layers.
    pub(super) fn get_unreserved_bytes(&self) -> u64 {
        self.free_bytes.load(Relaxed).saturating_sub(self.get_reserved_bytes(0))
    }

    /// Returns the bytes that stay free once optional writes have added `added_bytes` to the archive.
    fn get_reserved_bytes(&self, added_bytes: u64) -> u64 {
        let archive_bytes = self.archive_bytes.load(Relaxed) + added_bytes;
        SHARED_RESERVE_BYTES + compute_compaction_reserve(archive_bytes) * 3 / 2
    }

    /// Returns the size at which a file is closed. A full store gains space only by emptying a whole
    /// file, and compaction's reserve must take what is live in it.
    pub(super) fn get_max_file_bytes(&self) -> u64 {
        let capacity =
            self.free_bytes.load(Relaxed).saturating_add(self.archive_bytes.load(Relaxed));
        let reserve =
            capacity.saturating_sub(SHARED_RESERVE_BYTES) / (COMPACTION_RESERVE_DIVISOR + 1);
        (reserve.min(MAX_COMPACTION_RESERVE_BYTES) / FILES_PER_RESERVE).max(MIN_FILE_BYTES)
    }

    /// Returns the live bytes of a file that a full store can always empty.
    pub(super) fn get_max_reclaimable_bytes(&self) -> u64 {
        2 * self.get_max_file_bytes()
    }

    fn get_compaction_reserve(&self) -> u64 {
        compute_compaction_reserve(self.archive_bytes.load(Relaxed))
    }

    /// Fails if appending `byte_count` bytes to a file of `kind` would use reserved space.
    pub(super) fn check_append(
        &self,
        disk: &dyn Disk,
        kind: FileKind,
        byte_count: u64,
    ) -> io::Result<()> {
        // A frame may take a quarter of compaction's reserve, so an empty one that probes the disk
        // gets the same result as any but the largest.
        let reserve = self.get_compaction_reserve();
        let needed_bytes = SHARED_RESERVE_BYTES
            + match kind {
                FileKind::Pack => byte_count,
                _ => reserve + byte_count.saturating_sub(reserve / 4),
            };
        let free_bytes = self.measure_free_bytes(disk);
        if free_bytes < needed_bytes {
            if kind != FileKind::Pack {
                self.record_demand(needed_bytes);
            }
            let message = format!(
                "No space left on device: {free_bytes} bytes are free, and a write needs {needed_bytes}"
            );
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        if free_bytes != UNLIMITED {
            self.free_bytes.store(free_bytes.saturating_sub(byte_count), Relaxed);
            self.archive_bytes.fetch_add(byte_count, Relaxed);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::disk::MemoryDisk;

    use super::*;

    const MIB: u64 = 1 << 20;
    const RESERVE_BYTES: u64 = 1_000 * MIB;
    const LOG_BYTES: u64 = 400 * MIB;

    /// Returns the space of a store that has `free_bytes` beyond [`SHARED_RESERVE_BYTES`].
    fn build_space(free_bytes: u64) -> (Space, MemoryDisk) {
        let (space, disk) = (Space::default(), MemoryDisk::new(1));
        disk.set_capacity(SHARED_RESERVE_BYTES + free_bytes);
        space.set_archive_bytes(RESERVE_BYTES * COMPACTION_RESERVE_DIVISOR);
        space.set_transfer_bytes(LOG_BYTES);
        space.measure_free_bytes(&disk);
        (space, disk)
    }

    /// Returns the bytes that the log loses, even after a long time.
    fn compute_expired_bytes(space: &Space) -> u64 {
        let max_bytes = space.get_transfer_quota().max_bytes.min(space.get_target_transfer_bytes());
        LOG_BYTES.saturating_sub(max_bytes)
    }

    #[test]
    fn the_transfer_log_yields_what_a_delta_lacks_and_an_eighth_of_the_rest() {
        let (space, disk) = build_space(RESERVE_BYTES - 80 * MIB);
        assert!(space.check_append(&disk, FileKind::Log, MIB).is_err());
        assert_eq!(compute_expired_bytes(&space), (80 + 40) * MIB);
    }

    #[test]
    fn the_transfer_log_yields_nothing_to_a_delta_that_would_not_fit() {
        for free_bytes in [0, RESERVE_BYTES - LOG_BYTES - 1] {
            let (space, disk) = build_space(free_bytes);
            assert!(space.check_append(&disk, FileKind::Log, MIB).is_err());
            assert_eq!(compute_expired_bytes(&space), 0, "{free_bytes} free bytes");
        }
    }

    #[test]
    fn the_transfer_log_yields_only_to_copies_that_restore_a_quorum() {
        let classes = [
            (CopyClass::Quorum, 1_300),
            (CopyClass::Evacuation, 1_500),
            (CopyClass::Redundancy, 1_900),
        ];
        for (class, free_mib) in classes {
            let (space, _) = build_space(free_mib * MIB);
            assert!(!space.request_copy(class, MIB));
            let expired_bytes = compute_expired_bytes(&space);
            assert_eq!(expired_bytes > 0, class == CopyClass::Quorum, "{class:?}");
            assert!(expired_bytes < LOG_BYTES / 2);
        }
    }

    #[test]
    fn the_transfer_log_yields_only_to_a_full_snapshot_that_would_fit() {
        for (remaining_mib, expected_expiry) in [(200, true), (300, false)] {
            let (space, _) = build_space(1_400 * MIB);
            assert!(!space.request_base(MIB, || remaining_mib * MIB));
            assert_eq!(compute_expired_bytes(&space) > 0, expected_expiry, "{remaining_mib} MiB");
        }
    }

    #[test]
    fn the_transfer_log_yields_to_compaction_only_while_deltas_wait_for_it() {
        let (space, disk) = build_space(1_100 * MIB);
        space.request_compaction(1_200 * MIB);
        assert!(space.check_append(&disk, FileKind::Pack, 1_200 * MIB).is_err());
        assert_eq!(compute_expired_bytes(&space), 0);

        let (space, _) = build_space(0);
        space.request_compaction(LOG_BYTES + 1);
        assert_eq!(compute_expired_bytes(&space), 0);
        space.request_compaction(80 * MIB);
        assert_eq!(compute_expired_bytes(&space), (80 + 40) * MIB);
    }
}
