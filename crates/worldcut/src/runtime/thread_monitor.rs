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
    pub(super) fn for_current_thread() -> io::Result<Self> {
        File::open("/proc/thread-self/stat").map(Self)
    }

    /// Returns field 3 of proc_pid_stat(5), and the sum of fields 14 and 15.
    pub(super) fn read_sample(&self) -> Option<(ThreadState, Duration)> {
        let stat = read_text(&self.0)?;
        let state = match get_stat_field(&stat, 3)? {
            "R" => ThreadState::Runnable,
            "D" => ThreadState::WaitingForDisk,
            _ => ThreadState::Sleeping,
        };
        let ticks = parse_stat_field(&stat, 14)? + parse_stat_field(&stat, 15)?;
        Some((state, Duration::from_secs(ticks) / rustix::param::clock_ticks_per_second() as u32))
    }
}

/// Reads the current contents of a short file in `/proc` with one system call.
pub(super) fn read_text(file: &File) -> Option<String> {
    let mut buffer = [0; 1024];
    let length = file.read_at(&mut buffer, 0).ok()?;
    Some(String::from_utf8_lossy(&buffer[..length]).into_owned())
}

/// `number` is at least 3. Field 2 is the thread's name, which may contain spaces and parentheses.
fn get_stat_field(stat: &str, number: usize) -> Option<&str> {
    stat.rsplit_once(") ")?.1.split(' ').nth(number - 3)
}

fn parse_stat_field(stat: &str, number: usize) -> Option<u64> {
    get_stat_field(stat, number)?.parse().ok()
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
