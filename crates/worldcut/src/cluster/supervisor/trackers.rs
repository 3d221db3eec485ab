//! Finds the handler and the jobs that were running when a server ended without notice, as by `_exit`, a
//! segmentation fault or the out-of-memory killer.
//!
//! The server keeps its [`HandlerTracker`] in an anonymous file in memory, which its supervisor
//! holds open.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use anyhow::Result;
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::quarantine::{
    HandlerReport, HandlerTracker, TrackerState, decode_tracker_state,
};

const FILE_NAME: &str = "worldcut-tracker";

/// Lets a supervisor read `tracker` after this process has ended.
#[cfg(target_os = "linux")]
pub(crate) fn share_tracker(tracker: &HandlerTracker) -> Result<()> {
    use rustix::mm::{MapFlags, ProtFlags, mmap};

    let file = File::from(rustix::fs::memfd_create(FILE_NAME, rustix::fs::MemfdFlags::CLOEXEC)?);
    let (length, protection) = (size_of::<TrackerState>(), ProtFlags::READ | ProtFlags::WRITE);
    file.set_len(length as u64)?;
    // SAFETY: the mapping is new, page-aligned, zeroed and never removed. Zeros are valid atomics,
    // and the supervisor only reads the file.
    #[expect(unsafe_code, reason = "only a shared mapping is written without a system call")]
    tracker.share_state(unsafe {
        &*mmap(std::ptr::null_mut(), length, protection, MapFlags::SHARED, &file, 0)?.cast()
    });
    // The supervisor finds the file by this descriptor.
    std::mem::forget(file);
    Ok(())
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn share_tracker(_: &HandlerTracker) -> Result<()> {
    Ok(())
}

struct TrackedProcess {
    pid: u32,
    file: File,
    has_exited: bool,
}

/// The process of each running server.
#[derive(Default)]
pub(super) struct Trackers(BTreeMap<NodeId, TrackedProcess>);

impl Trackers {
    pub(super) fn record_status(&mut self, node: NodeId, status: ExitStatus) {
        if let Some(process) = self.0.get_mut(&node) {
            process.has_exited = has_ended_itself(status);
        }
    }

    /// Takes the current `pid` of `server`. Returns a report if its last process ended in game code.
    pub(super) fn update_server(
        &mut self,
        server: NodeId,
        pid: Option<u32>,
    ) -> Option<HandlerReport> {
        if self.0.get(&server).map(|process| process.pid) == pid {
            return None;
        }
        let ended = self.0.remove(&server);
        self.0.extend(pid.and_then(|pid| {
            Some((server, TrackedProcess { pid, file: open_tracker(pid)?, has_exited: false }))
        }));
        let TrackedProcess { pid: ended_pid, file, has_exited } = ended?;
        let mut bytes = TrackerState::<[u8; 8]>::default();
        file.read_exact_at(bytes.as_flattened_mut().as_flattened_mut(), 0).ok()?;
        let state = bytes.map(|record| record.map(u64::from_ne_bytes));
        let (handler, fault) = decode_tracker_state(state, has_exited)?;
        // The leader needs this only to tell processes apart.
        let incarnation = u64::from(server.index) << u32::BITS | u64::from(ended_pid);
        Some(HandlerReport { server, incarnation, handler, fault })
    }
}

/// Returns whether a process has failed by an exit, an abort or a fault of the processor, and not by a kill.
fn has_ended_itself(status: ExitStatus) -> bool {
    let signals = [libc::SIGABRT, libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE];
    status.signal().map_or(!status.success(), |signal| signals.contains(&signal))
}

fn open_tracker(pid: u32) -> Option<File> {
    let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten();
    let target = format!("/memfd:{FILE_NAME} (deleted)");
    let mut paths = descriptors.map(|descriptor| descriptor.path());
    File::open(paths.find(|path| fs::read_link(path).is_ok_and(|link| link == *target))?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_abort_and_a_fault_count_as_exits_and_a_kill_does_not() {
        let (success, failure) = (0, 3 << 8);
        let statuses = [success, failure, libc::SIGABRT, libc::SIGSEGV, libc::SIGKILL];
        let actual = statuses.map(|status| has_ended_itself(ExitStatus::from_raw(status)));
        assert_eq!(actual, [false, true, true, true, false]);
    }
}
