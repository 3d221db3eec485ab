//! A byte stream with writes that never wait.

use std::io::{self, Write};

use bytes::{Buf, BytesMut};

/// Writes at once while the stream takes everything, and otherwise keeps the rest.
pub struct BufferedStream<S> {
    /// Absent during the handshake.
    pub stream: Option<S>,
    /// Present until the stream has taken and flushed everything.
    backlog: Option<Box<BytesMut>>,
}

impl<S> BufferedStream<S> {
    /// Creates one without a backlog.
    pub fn new(stream: Option<S>) -> Self {
        Self { stream, backlog: None }
    }

    /// Returns the bytes that the stream has not taken.
    pub fn count_unsent_bytes(&self) -> usize {
        self.backlog.as_ref().map_or(0, |backlog| backlog.len())
    }

    /// Returns whether [`Self::send_backlog`] has work.
    pub fn has_backlog(&self) -> bool {
        self.backlog.is_some()
    }
}

impl<S: Write> BufferedStream<S> {
    /// If that leaves a backlog, [`Self::send_backlog`] sends it or returns the stream's error.
    pub fn write_bytes(&mut self, mut bytes: &[u8]) {
        let stream = self.stream.as_mut().filter(|_| self.backlog.is_none());
        if stream.is_none_or(|stream| send_bytes(stream, &mut bytes).is_err()) {
            self.backlog.get_or_insert_default().extend_from_slice(bytes);
        }
    }

    /// Fails with [`io::ErrorKind::WouldBlock`] if bytes remain.
    pub fn send_backlog(&mut self) -> io::Result<()> {
        if let Some(backlog) = &mut self.backlog {
            send_bytes(self.stream.as_mut().ok_or(io::ErrorKind::NotConnected)?, backlog)?;
            self.backlog = None;
        }
        Ok(())
    }
}

/// An error leaves exactly the unwritten part in `bytes`.
fn send_bytes(stream: &mut impl Write, bytes: &mut impl Buf) -> io::Result<()> {
    while bytes.has_remaining() {
        match stream.write(bytes.chunk())? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            byte_count => bytes.advance(byte_count),
        }
    }
    stream.flush()
}

#[cfg(test)]
mod tests {
    use std::io::BufWriter;

    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64;

    use super::*;

    #[derive(Default)]
    struct SlowSocket {
        received: Vec<u8>,
        free_byte_count: usize,
    }

    impl Write for SlowSocket {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            let byte_count = bytes.len().min(self.free_byte_count);
            self.free_byte_count -= byte_count;
            self.received.extend(&bytes[..byte_count]);
            if byte_count == 0 { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(byte_count) }
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn bytes_arrive_once_and_in_order_however_slowly_they_are_read() {
        for seed in 0..100 {
            let mut rng = Pcg64::seed_from_u64(seed);
            // Like TLS, this accepts bytes that the socket has not taken.
            let stream = BufWriter::with_capacity(16, SlowSocket::default());
            let (mut writer, mut expected) = (BufferedStream::new(Some(stream)), Vec::new());
            for step in 0..500 {
                if step < 100 {
                    let bytes = vec![step as u8; rng.random_range(1..40)];
                    writer.write_bytes(&bytes);
                    expected.extend(bytes);
                }
                writer.stream.as_mut().unwrap().get_mut().free_byte_count = rng.random_range(0..48);
                assert_eq!(writer.send_backlog().is_err(), writer.has_backlog());
            }
            assert_eq!(writer.stream.unwrap().get_ref().received, expected, "seed {seed}");
        }
    }
}
