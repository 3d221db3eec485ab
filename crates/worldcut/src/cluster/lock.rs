//! Lock files that prove which process runs a node or a supervisor.
//!
//! These are POSIX record locks: the kernel releases one when its process dies, and names the
//! holder to anyone who asks. A pid read this way cannot be stale, unlike one from a pid file.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::fs::FlockOperation;
use rustix::io::Errno;
use rustix::process::{Flock, FlockType, Pid, Signal, fcntl_getlk};

pub(super) const POLL_PERIOD: Duration = Duration::from_millis(10);
const DELETION_CHECK_PERIOD: Duration = Duration::from_secs(2);
/// How long a killed process may take to free its memory and exit.
const EXIT_TIMEOUT: Duration = Duration::from_secs(60);

/// The one lock that this process holds. Closing any descriptor of that file would release it.
static HELD_LOCK: OnceLock<(PathBuf, File)> = OnceLock::new();

pub(super) struct ProcessLock(pub PathBuf);

impl ProcessLock {
    /// Takes the lock until this process exits. Returns false if a live process has it.
    pub(super) fn acquire(&self) -> Result<bool> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(&self.0);
        let file = file.with_context(|| self.describe_failure())?;
        loop {
            match rustix::fs::fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive) {
                Ok(()) => break,
                Err(Errno::AGAIN | Errno::ACCESS) if self.is_held()? => return Ok(false),
                Err(Errno::AGAIN | Errno::ACCESS) => std::thread::sleep(POLL_PERIOD),
                Err(error) => return Err(error).with_context(|| self.describe_failure()),
            }
        }
        // The kernel frees a killed holder's ports and data directory just after this lock.
        // The pid is only a hint for that wait, so a damaged or unreadable one is ignored.
        if let Ok(previous_pid) = io::read_to_string(&file).unwrap_or_default().trim().parse() {
            wait_until_released(previous_pid)?;
        }
        // A full disk must not keep the process from starting.
        let _ = file.write_all_at(format!("{:<10}\n", std::process::id()).as_bytes(), 0);
        ensure!(HELD_LOCK.set((self.0.clone(), file)).is_ok(), "this process already has a role");
        std::thread::Builder::new().name("lock".into()).spawn(exit_when_lock_is_deleted)?;
        Ok(true)
    }

    /// Returns the pid of the holder, unless it has been killed and is still exiting.
    pub(super) fn get_pid(&self) -> Result<Option<u32>> {
        let pid = self.get_holder()?.map(|pid| pid.as_raw_pid() as u32);
        match pid {
            // If it has finished exiting since the first query, the second finds no holder.
            Some(pid) if is_exiting(pid) || self.get_holder()?.is_none() => Ok(None),
            pid => Ok(pid),
        }
    }

    pub(super) fn is_held(&self) -> Result<bool> {
        Ok(self.get_pid()?.is_some() || self.is_held_in_other_namespace()?)
    }

    /// Returns whether the holder has no pid here, as when it runs in another container.
    pub(super) fn is_held_in_other_namespace(&self) -> Result<bool> {
        Ok(!self.is_held_by_this_process()
            && self.query_lock()?.is_some_and(|lock| lock.pid.is_none()))
    }

    /// Fails if the holder cannot be signaled.
    pub(super) fn check_namespace(&self) -> Result<()> {
        ensure!(
            !self.is_held_in_other_namespace()?,
            "{} is held by a process in another PID namespace; run this command in its container",
            self.0.display()
        );
        Ok(())
    }

    /// Signals the holder, if there is one.
    pub(super) fn send_signal(&self, signal: Signal) -> Result<()> {
        self.check_namespace()?;
        self.get_holder()?.map_or(Ok(()), |pid| send_signal(pid, signal))
    }

    pub(super) fn is_held_by_this_process(&self) -> bool {
        HELD_LOCK.get().is_some_and(|(path, _)| *path == self.0)
    }

    /// Unlike [`Self::get_pid`], this also returns a holder that is exiting.
    pub(super) fn get_holder(&self) -> Result<Option<Pid>> {
        if self.is_held_by_this_process() {
            return Ok(Some(rustix::process::getpid()));
        }
        Ok(self.query_lock()?.and_then(|lock| lock.pid))
    }

    fn query_lock(&self) -> Result<Option<Flock>> {
        let lock = match File::open(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            file => file.and_then(|file| Ok(fcntl_getlk(file, &FlockType::WriteLock.into())?)),
        };
        lock.with_context(|| self.describe_failure())
    }

    fn describe_failure(&self) -> String {
        format!("cannot use lock file {}", self.0.display())
    }
}

/// Without its lock file, as after `rm -r` of a running cluster, no command could find or stop
/// this process.
fn exit_when_lock_is_deleted() {
    let (path, file) = HELD_LOCK.wait();
    while !file.metadata().is_ok_and(|metadata| metadata.nlink() == 0) {
        std::thread::sleep(DELETION_CHECK_PERIOD);
    }
    tracing::error!("exiting, because {} was deleted", path.display());
    crate::runtime::flush_log();
    std::process::exit(1);
}

/// Sends `signal` to each holder, and waits until all of them have exited.
pub(super) fn terminate_holders(locks: &[ProcessLock], signal: Signal) -> Result<()> {
    let mut signaled = Vec::new();
    for lock in locks {
        if let Some(pid) = lock.get_holder()? {
            send_signal(pid, signal)?;
            signaled.push((lock, pid));
        }
    }
    let deadline = Instant::now() + EXIT_TIMEOUT;
    for (lock, pid) in signaled {
        while lock.get_holder()? == Some(pid) {
            ensure!(Instant::now() < deadline, "process {pid} did not exit in {EXIT_TIMEOUT:?}");
            // A stopped process handles no signal but SIGKILL until it continues.
            send_signal(pid, Signal::CONT)?;
            std::thread::sleep(POLL_PERIOD);
        }
        wait_until_released(pid.as_raw_pid() as u32)?;
    }
    Ok(())
}

fn send_signal(pid: Pid, signal: Signal) -> Result<()> {
    match rustix::process::kill_process(pid, signal) {
        Ok(()) | Err(Errno::SRCH) => Ok(()),
        Err(error) => Err(error).with_context(|| format!("cannot signal process {pid}")),
    }
}

/// If process `pid` has been killed, waits until it holds no resources.
fn wait_until_released(pid: u32) -> Result<()> {
    let deadline = Instant::now() + EXIT_TIMEOUT;
    while is_exiting(pid) {
        ensure!(Instant::now() < deadline, "killed process {pid} did not exit in {EXIT_TIMEOUT:?}");
        std::thread::sleep(POLL_PERIOD);
    }
    Ok(())
}

/// Returns a function that looks up a field of `/proc/PID/status`. A missing one is empty.
fn read_process_status(pid: u32) -> impl Fn(&str) -> String {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    move |name| status.lines().find_map(|line| line.strip_prefix(name)).unwrap_or("").trim().into()
}

/// Returns whether process `pid` has been sent SIGKILL and is not yet a zombie without threads.
/// It keeps its locks and sockets until the kernel has freed all its memory.
pub(super) fn is_exiting(pid: u32) -> bool {
    let get_field = read_process_status(pid);
    let pending_signals = u64::from_str_radix(&get_field("ShdPnd:"), 16).unwrap_or(0);
    let has_exited = get_field("State:").starts_with('Z') && get_field("Threads:") == "1";
    pending_signals & 1 << (Signal::KILL.as_raw() - 1) != 0 && !has_exited
}

/// Returns whether a signal has stopped process `pid`, and it is a child of `parent_pid`.
pub(super) fn is_stopped_child(pid: u32, parent_pid: u32) -> bool {
    let get_field = read_process_status(pid);
    get_field("State:").starts_with('T') && get_field("PPid:") == parent_pid.to_string()
}
