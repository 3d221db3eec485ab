//! Measures how much more memory the processes of this host can use.

use std::time::{Duration, Instant};

use sysinfo::System;

const SAMPLE_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct MemoryMeter {
    sample: Option<(Instant, Option<u64>)>,
}

impl MemoryMeter {
    /// Returns the available bytes of the host or its container, or `None` if they are unknown.
    pub(crate) fn measure_available_bytes(&mut self) -> Option<u64> {
        self.sample.take_if(|(time, _)| time.elapsed() >= SAMPLE_PERIOD);
        self.sample.get_or_insert_with(|| (Instant::now(), read_available_bytes())).1
    }
}

fn read_available_bytes() -> Option<u64> {
    let mut system = System::new().ok()?;
    system.refresh_memory();
    // A control group's own figure for free memory counts the page cache as used.
    let limit =
        system.cgroup_limits().map_or(u64::MAX, |it| it.total_memory.saturating_sub(it.rss));
    (system.total_memory() > 0).then(|| system.available_memory().min(limit))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn the_available_memory_is_known() {
        assert!(MemoryMeter::default().measure_available_bytes() > Some(0));
    }
}
