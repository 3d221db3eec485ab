//! Slows a store's background work while its log is slow, because both use one disk and snapshots
//! wait only for the log. It also yields to a recovery, which needs the disk and the processors.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::file::{FileKind, FileTable};
use crate::node::Time;
use crate::settings::StoreSettings;

/// A log frame that takes this long delays the next snapshot, at the default interval.
const SLOW_FRAME_DURATION: Duration = Duration::from_millis(100);
/// How long the log counts as congested after a slow frame.
const CONGESTION_DURATION: Duration = Duration::from_secs(2);
/// How long a recovery counts as going on after its last sign. Clients resubmit in this time.
pub(super) const RECOVERY_DURATION: Duration = Duration::from_secs(2);
/// Compaction and scrubbing may start a step this often during a recovery or a congestion.
const MAX_DEFERRAL: Duration = Duration::from_secs(1);
/// Compaction may write at this rate, however congested the log is. A step takes all of a shard's
/// backlog, so deferred steps grow, and a limit on their number alone does not limit their bytes.
const CONGESTED_BYTES_PER_S: f64 = (4 << 20) as f64;
/// The longest pause between two bulk frames. It is below the writers' retransmission timeout.
const MAX_BULK_PAUSE: Duration = Duration::from_millis(100);
/// The logs may exceed the size of the other files by this many times `store.segment_bytes`.
const EXTRA_SEGMENT_COUNT: u64 = 8;

pub(super) struct Throttle {
    extra_log_bytes: u64,
    congested_until: Time,
    recovering_until: Time,
    next_step: Time,
    /// When the last compaction step would have ended at [`CONGESTED_BYTES_PER_S`].
    next_congested_step: Time,
}

impl Throttle {
    pub fn new(settings: &StoreSettings) -> Self {
        let extra_log_bytes = settings.segment_bytes.saturating_mul(EXTRA_SEGMENT_COUNT);
        Self {
            extra_log_bytes,
            congested_until: Time::ZERO,
            recovering_until: Time::ZERO,
            next_step: Time::ZERO,
            next_congested_step: Time::ZERO,
        }
    }

    /// Records that a log frame took `duration` to write and sync.
    pub fn record_log_frame(&mut self, now: Time, duration: Duration) {
        if duration >= SLOW_FRAME_DURATION {
            self.congested_until = now + CONGESTION_DURATION;
        }
    }

    fn is_congested(&self, now: Time) -> bool {
        now < self.congested_until
    }

    /// Growing the page cache can take longer than the sync (`journal/archive.md`). Otherwise the
    /// log stays cached, for compaction and above all for a recovery.
    pub fn should_release_log_cache(&self, now: Time) -> bool {
        self.is_congested(now) && now >= self.recovering_until
    }

    /// Records that a compaction step has ended, and wrote `byte_count` bytes.
    pub fn record_step(&mut self, now: Time, byte_count: u64) {
        let seconds = byte_count as f64 / CONGESTED_BYTES_PER_S;
        self.next_congested_step = now + Duration::from_secs_f64(seconds);
    }

    /// Defers the next step because a generation has started or a server is loading a shard. Steps
    /// still start at the rate for a congested log, however long that goes on.
    pub fn record_recovery(&mut self, now: Time) {
        if now >= self.recovering_until {
            self.next_step = now + RECOVERY_DURATION;
        }
        self.recovering_until = now + RECOVERY_DURATION;
    }

    /// Returns the pause after a bulk frame that took `duration`. While the log is congested, this
    /// leaves bases and repairs at least half their speed.
    pub fn get_bulk_pause(&self, now: Time, duration: Duration) -> Duration {
        if self.is_congested(now) { duration.min(MAX_BULK_PAUSE) } else { Duration::ZERO }
    }

    /// Returns whether compaction and scrubbing may start a step now. They always may once the logs
    /// are larger than the rest of the archive, so deferring them about doubles disk use at most.
    pub fn admit_step(&mut self, now: Time, files: &FileTable) -> bool {
        let exceeds_rate = self.is_congested(now) && now < self.next_congested_step;
        let is_admitted = now >= self.congested_until.max(self.recovering_until)
            || (now >= self.next_step && !exceeds_rate)
            || self.has_excess_logs(files);
        if is_admitted {
            self.next_step = now + MAX_DEFERRAL;
        }
        is_admitted
    }

    fn has_excess_logs(&self, files: &FileTable) -> bool {
        let logs = files.list_files().filter(|file| file.kind == FileKind::Log);
        let log_bytes: u64 = logs.map(|file| file.length.load(Relaxed)).sum();
        let other_bytes = files.get_disk_bytes().saturating_sub(log_bytes);
        log_bytes.saturating_sub(other_bytes) > self.extra_log_bytes
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::disk::MemoryDisk;

    const SEGMENT_BYTES: u64 = 100;

    fn build_congested_throttle() -> (Throttle, FileTable) {
        let settings = StoreSettings { segment_bytes: SEGMENT_BYTES, ..StoreSettings::default() };
        let mut throttle = Throttle::new(&settings);
        let files = FileTable::new(Arc::new(MemoryDisk::new(0)));
        throttle.record_log_frame(Time::ZERO, SLOW_FRAME_DURATION);
        assert!(throttle.admit_step(Time::ZERO, &files));
        (throttle, files)
    }

    #[test]
    fn congestion_defers_steps_without_starving_them() {
        let (mut throttle, files) = build_congested_throttle();
        assert!(!throttle.admit_step(Time::ZERO + MAX_DEFERRAL / 2, &files));
        assert!(throttle.admit_step(Time::ZERO + MAX_DEFERRAL, &files));
        assert!(!throttle.admit_step(Time::ZERO + MAX_DEFERRAL, &files));
        assert_eq!(throttle.get_bulk_pause(Time::ZERO, Duration::MAX), MAX_BULK_PAUSE);
    }

    #[test]
    fn congestion_limits_the_bytes_of_large_steps_until_it_ends() {
        let (mut throttle, files) = build_congested_throttle();
        let step_bytes = 5 * CONGESTED_BYTES_PER_S as u64;
        let admitted = (1..15).filter(|seconds| {
            let now = Time::from_secs(*seconds);
            if *seconds <= 11 {
                throttle.record_log_frame(now, SLOW_FRAME_DURATION);
            }
            let is_admitted = throttle.admit_step(now, &files);
            if is_admitted {
                throttle.record_step(now, step_bytes);
            }
            is_admitted
        });
        assert_eq!(admitted.collect::<Vec<_>>(), [1, 6, 11, 13, 14]);
    }

    #[test]
    fn an_endless_recovery_defers_steps_without_starving_them() {
        let mut throttle = Throttle::new(&StoreSettings::default());
        let files = FileTable::new(Arc::new(MemoryDisk::new(0)));
        let admitted = (0..10).map(|step| MAX_DEFERRAL / 2 * step).filter(|now| {
            throttle.record_recovery(*now);
            throttle.admit_step(*now, &files)
        });
        let expected = [0, 1, 2].map(|step| RECOVERY_DURATION + MAX_DEFERRAL * step);
        assert_eq!(admitted.collect::<Vec<_>>(), expected);
    }

    #[test]
    fn congestion_ends_when_frames_are_fast() {
        let (mut throttle, files) = build_congested_throttle();
        let now = Time::ZERO + CONGESTION_DURATION;
        throttle.record_log_frame(now, SLOW_FRAME_DURATION / 2);
        assert!(throttle.admit_step(now, &files) && throttle.admit_step(now, &files));
        assert_eq!(throttle.get_bulk_pause(now, Duration::MAX), Duration::ZERO);
    }

    #[test]
    fn logs_beyond_the_limit_end_the_deferral() {
        let (mut throttle, mut files) = build_congested_throttle();
        files.create_file(FileKind::Pack).length.store(5_000, Relaxed);
        let log = files.create_file(FileKind::Log);
        log.length.store(5_000 + EXTRA_SEGMENT_COUNT * SEGMENT_BYTES, Relaxed);
        assert!(!throttle.admit_step(Time::ZERO, &files));
        log.length.fetch_add(1, Relaxed);
        assert!(throttle.admit_step(Time::ZERO, &files));
    }
}
