//! Reads one thread's scheduler state and CPU time from another thread.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ThreadState {
    /// On a core, or waiting for one.
    Runnable,
    WaitingForDisk,
    Sleeping,
}

pub(super) struct ThreadMonitor(File);

impl ThreadMonitor {
    pub fn for_current_thread() -> io::Result<Self> {
        File::open("/proc/thread-self/stat").map(Self)
    }

    /// Returns field 3 of proc_pid_stat(5), and the sum of fields 14 and 15.
    pub fn read_sample(&self) -> Option<(ThreadState, Duration)> {
        let mut buffer = [0; 1024];
        let length = self.0.read_at(&mut buffer, 0).ok()?;
        let text = String::from_utf8_lossy(&buffer[..length]);
        // Field 2 is the thread's name, which may contain spaces and parentheses.
        let mut fields = text.rsplit_once(") ")?.1.split(' ');
        let state = match fields.next()? {
            "R" => ThreadState::Runnable,
            "D" => ThreadState::WaitingForDisk,
            _ => ThreadState::Sleeping,
        };
        let ticks: Option<u64> = fields.skip(10).take(2).map(|it| it.parse::<u64>().ok()).sum();
        Some((state, Duration::from_secs(ticks?) / rustix::param::clock_ticks_per_second() as u32))
    }
}

#[cfg(test)]
mod tests {
    use rustix::time::{ClockId, clock_gettime};

    use super::*;

    #[test]
    fn a_sample_has_the_cpu_time_of_its_own_thread_only() {
        let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        let use_cpu = move || while read_clock() < Duration::from_millis(100) {};
        std::thread::spawn(use_cpu).join().unwrap();
        use_cpu();
        let (state, cpu_time) = ThreadMonitor::for_current_thread().unwrap().read_sample().unwrap();
        assert_eq!(state, ThreadState::Runnable);
        assert!(cpu_time.abs_diff(read_clock()) < Duration::from_millis(50), "{cpu_time:?}");
    }
}
