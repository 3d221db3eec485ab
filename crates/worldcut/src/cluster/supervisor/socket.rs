//! The Unix sockets of a supervisor, which carry one JSON value on each line.
//!
//! One is in Linux's abstract namespace, so it needs no disk space. The other is a file in `run/`,
//! for commands that share the directory but not the network namespace.

use std::fs::File;
use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use worldcut_operations::supervisor::{REQUEST_TIMEOUT, Reply, Request, SupervisorState};

use crate::cluster::lock::ProcessLock;

/// A supervisor fails a request after [`REQUEST_TIMEOUT`], so only one that hangs exceeds this.
const REPLY_TIMEOUT: Duration = REQUEST_TIMEOUT.saturating_add(Duration::from_secs(10));

/// The inode of the lock file is the same in every mount namespace, and its holder keeps it in use.
#[cfg(target_os = "linux")]
fn get_abstract_address(lock: &ProcessLock) -> io::Result<SocketAddr> {
    use std::os::linux::net::SocketAddrExt;

    let metadata = lock.0.metadata()?;
    let name = format!("worldcut-supervisor-{}-{}", metadata.dev(), metadata.ino());
    SocketAddr::from_abstract_name(name)
}

#[cfg(not(target_os = "linux"))]
fn get_abstract_address(_: &ProcessLock) -> io::Result<SocketAddr> {
    Err(ErrorKind::Unsupported.into())
}

/// Calls `operation` with a path of the socket file that fits in the 108 bytes of an address.
fn use_socket_file<T>(
    lock: &ProcessLock,
    operation: impl FnOnce(&Path) -> io::Result<T>,
) -> io::Result<T> {
    let path = lock.0.with_extension("socket");
    match (path.parent(), path.file_name()) {
        (Some(directory), Some(name)) if cfg!(target_os = "linux") => {
            let directory = File::open(directory)?;
            operation(&Path::new(&format!("/proc/self/fd/{}", directory.as_raw_fd())).join(name))
        }
        _ => operation(&path),
    }
}

/// Binds the sockets of the holder of `lock`. Fails only if none can be bound.
pub(super) fn bind_listeners(lock: &ProcessLock, needs_file: bool) -> Result<Vec<UnixListener>> {
    let first = get_abstract_address(lock).and_then(|address| UnixListener::bind_addr(&address));
    let second = (needs_file || first.is_err()).then(|| {
        use_socket_file(lock, |path| {
            _ = std::fs::remove_file(path);
            UnixListener::bind(path)
        })
    });
    match (first, second) {
        (Err(_), Some(Err(error))) => {
            Err(error).with_context(|| format!("cannot bind the socket of {}", lock.0.display()))
        }
        (first, second) => Ok([first].into_iter().chain(second).flatten().collect()),
    }
}

/// One end of a connection to a supervisor.
pub(crate) struct Connection(BufReader<UnixStream>);

impl Connection {
    /// Returns `None` if no process listens for `lock`. Any user can bind an abstract address, so
    /// this also ignores a listener that does not run as the lock's owner, this user or root.
    pub(super) fn open(lock: &ProcessLock) -> Result<Option<Self>> {
        let owner = lock.0.metadata()?.uid();
        let connect_abstract = || UnixStream::connect_addr(&get_abstract_address(lock)?);
        let connect_file = || use_socket_file(lock, |path| UnixStream::connect(path));
        for connect in [&connect_abstract as &dyn Fn() -> _, &connect_file] {
            if let Ok(connection) = connect().map(Self::new)
                && connection.get_peer_uid().is_ok_and(|uid| uid == owner || is_trusted(uid))
            {
                connection.0.get_ref().set_read_timeout(Some(REPLY_TIMEOUT))?;
                return Ok(Some(connection));
            }
        }
        Ok(None)
    }

    pub(super) fn new(stream: UnixStream) -> Self {
        Self(BufReader::new(stream))
    }

    #[cfg(target_os = "linux")]
    fn get_peer_uid(&self) -> io::Result<u32> {
        let mut peer = libc::ucred { pid: 0, uid: u32::MAX, gid: u32::MAX };
        let (socket, mut length) = (self.0.get_ref().as_raw_fd(), size_of_val(&peer) as u32);
        // SAFETY: the kernel writes at most `length` bytes to `peer`, for which any bytes are valid.
        #[expect(
            unsafe_code,
            reason = "rustix rejects the pid 0 of a peer in another PID namespace"
        )]
        let result = unsafe {
            libc::getsockopt(
                socket,
                libc::SOL_SOCKET,
                libc::SO_PEERCRED,
                (&raw mut peer).cast(),
                &mut length,
            )
        };
        if result == 0 { Ok(peer.uid) } else { Err(io::Error::last_os_error()) }
    }

    /// Only the socket file exists here, and its mode admits no other user.
    #[cfg(not(target_os = "linux"))]
    fn get_peer_uid(&self) -> io::Result<u32> {
        Ok(rustix::process::geteuid().as_raw())
    }

    pub(super) fn is_same_user(&self) -> bool {
        self.get_peer_uid().is_ok_and(|uid| uid == rustix::process::geteuid().as_raw())
    }

    /// Fails unless the client may run programs as this process's user.
    pub(super) fn check_client(&self) -> Result<()> {
        let (uid, own_uid) = (self.get_peer_uid()?, rustix::process::geteuid().as_raw());
        ensure!(is_trusted(uid), "the supervisor runs as user {own_uid}, and refuses user {uid}");
        Ok(())
    }

    pub(super) fn write_value(&mut self, value: &impl Serialize) -> io::Result<()> {
        let mut line = serde_json::to_vec(value)?;
        line.push(b'\n');
        self.0.get_mut().write_all(&line)
    }

    /// Returns `None` if the peer has closed the connection.
    pub(super) fn read_value<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        let mut line = String::new();
        self.0.read_line(&mut line)?;
        Ok(line.ends_with('\n').then(|| serde_json::from_str(&line)).transpose()?)
    }

    /// Returns `None` if the supervisor exits before it answers.
    pub(crate) fn get_state(&mut self) -> Result<Option<SupervisorState>> {
        match self.send_request(&Request::GetState)? {
            Some(Reply::State(state)) => Ok(Some(state)),
            Some(reply) => bail!("unexpected reply from the supervisor: {reply:?}"),
            None => Ok(None),
        }
    }

    /// Returns `None` if the supervisor exits before it answers. [`Reply::Failed`] is an error.
    pub(crate) fn send_request(&mut self, request: &Request) -> Result<Option<Reply>> {
        match self.write_value(request).and_then(|()| self.read_value()) {
            Ok(Some(Reply::Failed(message))) => bail!(message),
            Ok(reply) => Ok(reply),
            Err(error) => match error.kind() {
                ErrorKind::BrokenPipe | ErrorKind::ConnectionReset => Ok(None),
                ErrorKind::WouldBlock => {
                    bail!("the supervisor did not answer in {REPLY_TIMEOUT:?}")
                }
                _ => Err(error).context("cannot exchange messages with the supervisor"),
            },
        }
    }
}

/// The supervisor's end of a connection whose client waits for a reply.
///
/// Dropping it without a reply shuts the socket down. Closing this descriptor would not end the
/// client's wait, because the thread that reads its requests has another.
pub(super) struct Responder(Option<Connection>);

impl Responder {
    pub(super) fn new(stream: UnixStream) -> Self {
        Self(Some(Connection::new(stream)))
    }

    /// Ignores an error, since the client may have exited.
    pub(super) fn send_reply(mut self, reply: &Reply) {
        _ = self.0.take_if(|connection| connection.write_value(reply).is_ok());
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        if let Some(connection) = &self.0 {
            _ = connection.0.get_ref().shutdown(Shutdown::Both);
        }
    }
}

fn is_trusted(uid: u32) -> bool {
    [0, rustix::process::geteuid().as_raw()].contains(&uid)
}
