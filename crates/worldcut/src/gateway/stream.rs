//! A client's byte stream, with writes that never wait.

use std::io;
use std::pin::pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use futures_util::FutureExt;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::unconstrained;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;

pub(super) type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// Writes at once while the stream takes everything, and otherwise keeps the rest.
pub(super) struct BufferedStream<S> {
    /// Absent during the handshake.
    pub stream: Option<S>,
    /// Present until the stream has taken and flushed everything.
    backlog: Option<BytesMut>,
}

impl<S> BufferedStream<S> {
    pub(super) fn new() -> Self {
        Self { stream: None, backlog: None }
    }

    pub(super) fn count_unsent_bytes(&self) -> usize {
        self.backlog.as_ref().map_or(0, BytesMut::len)
    }
}

impl<S: AsyncWrite + Unpin> BufferedStream<S> {
    /// Returns whether all `bytes` are sent. If not, [`Self::poll_backlog`] sends the rest or
    /// returns the stream's error.
    pub(super) fn write_bytes(&mut self, mut bytes: &[u8]) -> bool {
        // One task writes to many streams, so its budget in the runtime must not stop it.
        if let (None, Some(stream)) = (&self.backlog, &mut self.stream)
            && let Some(Ok(())) = unconstrained(send_bytes(stream, &mut bytes)).now_or_never()
        {
            return true;
        }
        self.backlog.get_or_insert_default().extend_from_slice(bytes);
        false
    }

    pub(super) fn poll_backlog(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        if let Some(backlog) = &mut self.backlog {
            let stream = self.stream.as_mut().ok_or(io::ErrorKind::NotConnected)?;
            ready!(pin!(send_bytes(stream, backlog)).poll(context))?;
            self.backlog = None;
        }
        Poll::Ready(Ok(()))
    }
}

/// Cancelling the call leaves exactly the unwritten part in `bytes`.
async fn send_bytes(
    stream: &mut (impl AsyncWrite + Unpin),
    bytes: &mut impl Buf,
) -> io::Result<()> {
    // `write_all_buf` would use `writev`, which passes through the file layer before the socket.
    while bytes.has_remaining() {
        match stream.write(bytes.chunk()).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            byte_count => bytes.advance(byte_count),
        }
    }
    stream.flush().await
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64;
    use tokio::io::{AsyncReadExt, BufWriter};

    use super::*;

    #[test]
    fn bytes_arrive_once_and_in_order_however_slowly_they_are_read() {
        for seed in 0..100 {
            let mut rng = Pcg64::seed_from_u64(seed);
            let (writer, mut reader) = tokio::io::duplex(64);
            // Like TLS, this accepts bytes that the socket has not taken.
            let stream = Some(BufWriter::with_capacity(16, writer));
            let mut writer = BufferedStream { stream, backlog: None };
            let (mut expected, mut received, mut is_sent) = (Vec::new(), Vec::new(), true);
            for step in 0..500 {
                if step < 100 {
                    let bytes = vec![step as u8; rng.random_range(1..40)];
                    is_sent = writer.write_bytes(&bytes);
                    expected.extend(bytes);
                }
                let mut limited = (&mut reader).take(rng.random_range(0..48));
                _ = limited.read_buf(&mut received).now_or_never();
                is_sent = is_sent
                    || writer.poll_backlog(&mut Context::from_waker(Waker::noop())).is_ready();
            }
            assert_eq!(received, expected, "seed {seed}");
        }
    }
}
