//! Finds out when the reader of standard output has received what a command has written.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileTypeExt;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::net::{AddressFamily, sockopt};
use tokio::io::Interest;
use tokio::net::unix::pipe;

const POLL_PERIOD: Duration = Duration::from_millis(5);

/// Fails if [`wait_until_delivered`] cannot tell what the reader of `output` has read.
pub(super) fn check_delivery_is_known(output: &File) -> Result<()> {
    if output.metadata()?.file_type().is_socket() {
        let family = rustix::net::getsockname(output)?.address_family();
        ensure!(
            family == AddressFamily::UNIX && count_unread_socket_bytes(output).is_ok(),
            "standard output is a socket that does not show what its peer has read; \
             use a pipe, or --print-cursor"
        );
    }
    Ok(())
}

/// Waits until what was written to `output` is durable in its file, or has been read from its pipe or socket.
pub(super) async fn wait_until_delivered(output: &File) -> Result<()> {
    let file_type = output.metadata()?.file_type();
    if file_type.is_file() {
        return output.sync_data().context("cannot sync standard output");
    }
    if file_type.is_fifo() {
        // It only reports the reader's exit, so the descriptor may stay blocking.
        let pipe = pipe::Sender::from_file_unchecked(output.try_clone()?)?;
        let mut is_closed = false;
        while rustix::io::ioctl_fionread(output)? > 0 {
            ensure!(!is_closed, io::Error::from(ErrorKind::BrokenPipe));
            is_closed =
                tokio::time::timeout(POLL_PERIOD, pipe.ready(Interest::ERROR)).await.is_ok();
        }
    }
    if file_type.is_socket() {
        while count_unread_socket_bytes(output)? > 0 {
            tokio::time::sleep(POLL_PERIOD).await;
        }
        // A peer that closes its end sets this error before it discards its unread bytes.
        ensure!(sockopt::socket_error(output)?.is_ok(), io::Error::from(ErrorKind::BrokenPipe));
    }
    Ok(())
}

/// Returns the size of the buffers of the Unix `socket` that its peer has not read to their end.
#[cfg(target_os = "linux")]
fn count_unread_socket_bytes(socket: &File) -> io::Result<i32> {
    use rustix::ioctl::{Getter, Opcode, ioctl};
    // SAFETY: `SIOCOUTQ`, which equals `TIOCOUTQ`, writes one `int`.
    #[expect(unsafe_code, reason = "rustix has no `SIOCOUTQ`")]
    Ok(unsafe { ioctl(socket, Getter::<{ libc::TIOCOUTQ as Opcode }, libc::c_int>::new()) }?)
}

#[cfg(not(target_os = "linux"))]
fn count_unread_socket_bytes(_socket: &File) -> io::Result<i32> {
    Err(ErrorKind::Unsupported.into())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::OwnedFd;
    use std::os::unix::net::UnixStream;

    use super::*;

    #[tokio::test]
    async fn bytes_in_a_socket_are_delivered_only_if_its_peer_reads_all() {
        for reads_last_byte in [true, false] {
            let (output, mut peer) = UnixStream::pair().unwrap();
            let mut output = File::from(OwnedFd::from(output));
            check_delivery_is_known(&output).unwrap();
            output.write_all(b"ab").unwrap();
            peer.read_exact(&mut [0]).unwrap();
            let delivery = tokio::time::timeout(4 * POLL_PERIOD, wait_until_delivered(&output));
            assert!(delivery.await.is_err(), "one byte is unread");
            peer.read_exact(&mut [0][..usize::from(reads_last_byte)]).unwrap();
            drop(peer);
            assert_eq!(wait_until_delivered(&output).await.is_ok(), reads_last_byte);
        }
    }

    #[test]
    fn a_network_socket_is_refused() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let output = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        assert!(check_delivery_is_known(&File::from(OwnedFd::from(output))).is_err());
    }
}
