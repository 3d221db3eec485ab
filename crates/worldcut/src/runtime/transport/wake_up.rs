//! How the two ends of a [ring](super::ring) wake each other: through one `eventfd` each.
//!
//! A byte on the link's socket would cost a buffer in the kernel, a read, and a task at each end.

use std::fs::File;
use std::io::{self, Write};
use std::task::{Context, Poll};

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::local::register_descriptor;

/// The two `eventfd`s of a link.
pub(super) struct WakeUpFiles {
    pub own: File,
    pub peer: File,
}

impl WakeUpFiles {
    #[cfg(target_os = "linux")]
    pub(super) fn create() -> io::Result<Self> {
        // SAFETY: `eventfd` takes no pointer, and nothing else owns the descriptor that it returns.
        #[expect(unsafe_code, reason = "the standard library has no `eventfd`")]
        let create_file =
            || match unsafe { libc::eventfd(0, libc::EFD_CLOEXEC | libc::EFD_NONBLOCK) } {
                -1 => Err(io::Error::last_os_error()),
                descriptor => Ok(unsafe { std::os::fd::FromRawFd::from_raw_fd(descriptor) }),
            };
        Ok(Self { own: create_file()?, peer: create_file()? })
    }

    #[cfg(not(target_os = "linux"))]
    pub(super) fn create() -> io::Result<Self> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Registers the files with the current runtime.
    pub(super) fn activate(self) -> io::Result<WakeUps> {
        Ok(WakeUps { own: register_descriptor(self.own, Interest::READABLE)?, peer: self.peer })
    }
}

pub(super) struct WakeUps {
    own: AsyncFd<File>,
    peer: File,
}

impl WakeUps {
    /// Never blocks, since the counter would take centuries to overflow.
    pub(super) fn wake_peer(&self) {
        _ = (&self.peer).write(&1_u64.to_ne_bytes());
    }

    /// Is ready once after any number of the peer's wake-ups. The runtime's `epoll` is
    /// edge-triggered, and reports each write, so the counter is never read.
    pub(super) fn poll_wake_up(&self, context: &mut Context) -> Poll<()> {
        self.own.poll_read_ready(context).map(|guard| _ = guard.map(|mut it| it.clear_ready()))
    }
}
