//! Unix sockets between the nodes and routers of one host.
//!
//! They are authenticated like any link, by a TLS handshake, and then carry frames unencrypted.
//! Both ends must run as one user, who could read the other's memory anyway.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recv, recvmsg, sendmsg,
};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, Interest, ReadBuf};
use tokio::net::UnixListener;
use tokio_rustls::TlsStream;

use super::ring::RingPair;
use super::wake_up::WakeUpFiles;

/// The memory of a pair of rings, and the listener's and the dialer's `eventfd`.
const RING_FILE_COUNT: usize = 3;

/// Returns the name, in Linux's abstract namespace, that stands for a TCP address.
fn format_name((host, port): &(String, u16)) -> String {
    format!("\0worldcut-{:x}-{port}", xxhash_rust::xxh3::xxh3_64(host.as_bytes()))
}

pub(super) fn bind_listener(address: &(String, u16)) -> io::Result<UnixListener> {
    UnixListener::bind(format_name(address))
}

/// Returns `None` unless a process of this user listens for `address` on this host.
pub(super) async fn connect_socket(address: &(String, u16)) -> Option<tokio::net::UnixStream> {
    tokio::net::UnixStream::connect(format_name(address)).await.ok().filter(is_same_user)
}

pub(super) fn is_same_user(socket: &tokio::net::UnixStream) -> bool {
    socket.peer_cred().is_ok_and(|peer| peer.uid() == rustix::process::geteuid().as_raw())
}

/// Ends TLS. The dialer's last record and the listener's first plain byte each prove that the
/// other end's TLS reader, which reads ahead, will take no more. If the link `needs_rings` and the
/// system supports them, their files come with that byte.
pub(super) async fn end_encryption(
    stream: TlsStream<tokio::net::UnixStream>,
    needs_rings: bool,
) -> io::Result<(UnixStream, Option<(RingPair, WakeUpFiles)>)> {
    match stream {
        TlsStream::Client(mut stream) => {
            stream.write_u8(0).await?;
            stream.flush().await?;
            let socket = stream.into_inner().0;
            let files = socket.async_io(Interest::READABLE, || receive_files(&socket)).await?;
            let rings = match <[File; RING_FILE_COUNT]>::try_from(files) {
                Ok([file, peer, own]) => Some((RingPair::open(&file)?, WakeUpFiles { own, peer })),
                Err(_) => None,
            };
            Ok((socket.into_std()?, rings))
        }
        TlsStream::Server(mut stream) => {
            stream.read_u8().await?;
            let socket = stream.into_inner().0;
            let create_rings = || Some((RingPair::create().ok()?, WakeUpFiles::create().ok()?));
            let rings = needs_rings.then(create_rings).flatten();
            let files = rings.iter().flat_map(|((_, file), it)| [file, &it.own, &it.peer]);
            let descriptors = Vec::from_iter(files.map(File::as_fd));
            socket.async_io(Interest::WRITABLE, || send_files(&socket, &descriptors)).await?;
            Ok((socket.into_std()?, rings.map(|((rings, _), files)| (rings, files))))
        }
    }
}

fn send_files(socket: impl AsFd, descriptors: &[BorrowedFd]) -> io::Result<usize> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(RING_FILE_COUNT))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    if !descriptors.is_empty() {
        control.push(SendAncillaryMessage::ScmRights(descriptors));
    }
    Ok(sendmsg(socket, &[IoSlice::new(&[0])], &mut control, SendFlags::empty())?)
}

fn receive_files(socket: impl AsFd) -> io::Result<Vec<File>> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(RING_FILE_COUNT))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let received =
        recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::empty())?;
    // A process without a free descriptor would otherwise ignore the ring that its peer writes to.
    if received.bytes == 0 || received.flags.contains(ReturnFlags::CTRUNC) {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let files = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(descriptors) => Some(descriptors.map(File::from).collect()),
        _ => None,
    });
    Ok(files.unwrap_or_default())
}

/// Tokio's own stream watches for writability all the time, so every read of the peer would wake
/// this process. This one watches for it only while the socket is full.
#[derive(Debug)]
pub(super) struct LocalStream {
    socket: AsyncFd<UnixStream>,
    full_socket: Option<AsyncFd<UnixStream>>,
}

pub(crate) fn register_descriptor<T: AsRawFd + Into<OwnedFd>>(
    owner: T,
    interest: Interest,
) -> io::Result<AsyncFd<T>> {
    // SAFETY: `owner` owns its descriptor, and no caller replaces it.
    #[expect(unsafe_code, reason = "tokio has no safe way to choose a descriptor's interest")]
    Ok(unsafe { AsyncFd::register_with_interest(owner, interest) }?)
}

impl LocalStream {
    /// Registers `socket` with the current runtime.
    pub(super) fn new(socket: UnixStream) -> io::Result<Self> {
        Ok(Self { socket: register_descriptor(socket, Interest::READABLE)?, full_socket: None })
    }
}

/// Appends to `buffer` without zeroing it first, which would cost as much as the read.
#[expect(unsafe_code, reason = "tokio has no safe way to read into uninitialized memory")]
fn receive_bytes(socket: &UnixStream, buffer: &mut ReadBuf) -> io::Result<()> {
    // SAFETY: `recv` writes only initialized bytes.
    let ((received, _), _) = recv(socket, unsafe { buffer.unfilled_mut() }, RecvFlags::empty())?;
    let byte_count = received.len();
    // SAFETY: `received` is initialized, and is the start of the unfilled part of `buffer`.
    unsafe { buffer.assume_init(byte_count) };
    buffer.advance(byte_count);
    Ok(())
}

impl AsyncRead for LocalStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        loop {
            let mut guard = ready!(self.socket.poll_read_ready(context))?;
            let Ok(result) = guard.try_io(|it| receive_bytes(it.get_ref(), buffer)) else {
                continue;
            };
            result?;
            // A short read has emptied the socket, which saves the call that would find it so.
            if buffer.remaining() > 0 {
                guard.clear_ready();
            }
            return Poll::Ready(Ok(()));
        }
    }
}

impl AsyncWrite for LocalStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        loop {
            if let Some(socket) = &self.full_socket {
                ready!(socket.poll_write_ready(context))?.clear_ready();
                self.full_socket = None;
            }
            match self.socket.get_ref().write(bytes) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    let socket = self.socket.get_ref().try_clone()?;
                    self.full_socket = Some(register_descriptor(socket, Interest::WRITABLE)?);
                }
                result => return Poll::Ready(result),
            }
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(self.socket.get_ref().shutdown(std::net::Shutdown::Write))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_reads_of_a_large_frame_zero_no_part_of_its_buffer() {
        let frame = Vec::from_iter((0..8 << 20).map(|index: u32| (index % 251) as u8));
        let (mut writer, reader) = UnixStream::pair().unwrap();
        rustix::net::sockopt::set_socket_send_buffer_size(&writer, 1 << 20).unwrap();
        reader.set_nonblocking(true).unwrap();
        let (mut stream, sent) = (LocalStream::new(reader).unwrap(), frame.clone());
        let sender = std::thread::spawn(move || writer.write_all(&sent).map(|()| writer));
        let (mut bytes, mut received) = (vec![MaybeUninit::uninit(); frame.len()], Vec::new());
        while received.len() < frame.len() {
            let mut buffer = ReadBuf::uninit(&mut bytes);
            let read = std::future::poll_fn(|cx| Pin::new(&mut stream).poll_read(cx, &mut buffer));
            read.await.unwrap();
            assert_eq!(buffer.initialized().len(), buffer.filled().len());
            received.extend_from_slice(buffer.filled());
        }
        sender.join().unwrap().unwrap();
        assert!(received == frame);
    }
}
