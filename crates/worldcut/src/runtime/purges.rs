//! Decides when mimalloc returns free memory to the operating system
//! (`journal/decisions/round-latency.md`).
//!
//! By default it does so every 4 s, and the node's thread then faults the same pages in again. In a
//! virtual machine each such fault takes milliseconds, and a round waits for the slowest node. So a
//! thread of its own purges instead: soon after the process has grown or freed much, and then less and
//! less often. With another global allocator this has no effect.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

const SAMPLE_PERIOD: Duration = Duration::from_secs(2);
/// The time between two purges doubles from the first of these to the second.
const MIN_DELAY: Duration = Duration::from_secs(2);
const MAX_DELAY: Duration = Duration::from_secs(1_024);
/// Growth up to this much since the last purge is the working set, which a purge would only refault.
const MAX_STEADY_GROWTH_BYTES: u64 = 64 << 20;

static HAS_FREED_MUCH: AtomicBool = AtomicBool::new(false);

/// Makes the next purge come soon.
pub(super) fn record_large_free() {
    HAS_FREED_MUCH.store(true, Relaxed);
}

/// Replaces mimalloc's own purges, unless the operator has configured those.
pub(crate) fn start_purge_thread() -> io::Result<()> {
    if std::env::var_os("MIMALLOC_PURGE_DELAY").is_some() || read_resident_bytes().is_none() {
        return Ok(());
    }
    // A negative delay would turn forced purges off too.
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, MAX_DELAY.as_millis() as _);
    let run = || {
        let mut schedule = PurgeSchedule::default();
        loop {
            std::thread::sleep(SAMPLE_PERIOD);
            let resident_bytes = read_resident_bytes().unwrap_or(u64::MAX);
            if schedule.advance_period(resident_bytes, HAS_FREED_MUCH.swap(false, Relaxed)) {
                mimalloc::collect(true);
                schedule.purged_resident_bytes = read_resident_bytes().unwrap_or(0);
            }
        }
    };
    std::thread::Builder::new().name("purge".into()).spawn(run).map(drop)
}

fn read_resident_bytes() -> Option<u64> {
    let text = std::fs::read_to_string("/proc/self/statm").ok()?;
    let page_count: u64 = text.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * rustix::param::page_size() as u64)
}

#[derive(Default)]
struct PurgeSchedule {
    /// The time since the last purge, and that at which the next one is due.
    elapsed: Duration,
    delay: Duration,
    /// The resident size right after the last purge.
    purged_resident_bytes: u64,
}

impl PurgeSchedule {
    /// Returns whether a purge is due, one [`SAMPLE_PERIOD`] after the last call.
    fn advance_period(&mut self, resident_bytes: u64, has_freed_much: bool) -> bool {
        if has_freed_much || resident_bytes > self.purged_resident_bytes + MAX_STEADY_GROWTH_BYTES {
            self.delay = Duration::ZERO;
        }
        self.elapsed += SAMPLE_PERIOD;
        let is_due = self.elapsed >= self.delay;
        if is_due {
            self.elapsed = Duration::ZERO;
            self.delay = (2 * self.delay).clamp(MIN_DELAY, MAX_DELAY);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn purges_become_rare_until_the_process_grows_or_frees_much() {
        let mut schedule = PurgeSchedule::default();
        let purge_times_s = Vec::from_iter((2..=140).step_by(2).filter(|time_s| {
            let resident_bytes = if *time_s == 100 { 200 << 20 } else { 60 << 20 };
            schedule.advance_period(resident_bytes, *time_s == 130)
        }));
        assert_eq!(purge_times_s, [2, 4, 8, 16, 32, 64, 100, 102, 106, 114, 130, 132, 136]);
    }
}
