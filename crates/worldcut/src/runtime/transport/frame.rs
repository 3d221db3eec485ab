//! The bytes on a connection: frames, each a little-endian `u32` length and then a body.
//!
//! Between two nodes the body is a `Message`. [`worldcut_protocol::router`] has its own.

use std::io;

use bytes::BytesMut;
use tokio::io::{AsyncRead, AsyncReadExt};

/// The largest body of a frame. The last block of a layer can hold a backlog of messages.
pub(super) const MAX_BODY_BYTES: usize = 1 << 30;

const PREFIX_BYTES: usize = size_of::<u32>();

/// Appends a frame with the body that `write_body` appends, unless that is too large.
pub(super) fn append_frame(buffer: &mut Vec<u8>, write_body: impl FnOnce(&mut Vec<u8>)) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; PREFIX_BYTES]);
    write_body(buffer);
    let length = buffer.len() - start - PREFIX_BYTES;
    if length > MAX_BODY_BYTES {
        tracing::error!("dropping a message of {length} bytes: the limit is {MAX_BODY_BYTES}");
        return buffer.truncate(start);
    }
    buffer[start..][..PREFIX_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
}

/// Consecutive whole frames.
pub(super) type Frames = BytesMut;

/// Splits a byte stream at frame boundaries.
pub(super) struct FrameReader<R> {
    stream: R,
    buffer: BytesMut,
    /// The smallest allocation for `buffer`. Many small frames share one.
    allocation_bytes: usize,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub(super) fn new(stream: R, allocation_bytes: usize) -> Self {
        Self { stream, buffer: BytesMut::new(), allocation_bytes }
    }

    /// Waits for at least one whole frame, and returns all that have arrived.
    pub(super) async fn read_frames(&mut self) -> io::Result<Frames> {
        loop {
            let (whole_bytes, missing_bytes) = scan_frames(&self.buffer)?;
            if whole_bytes > 0 {
                let frames = self.buffer.split_to(whole_bytes);
                if whole_bytes > 4 * self.allocation_bytes {
                    // Otherwise each connection would retain a buffer for its largest frame.
                    self.buffer = BytesMut::from(&self.buffer[..]);
                }
                return Ok(frames);
            }
            if self.buffer.capacity() - self.buffer.len() < missing_bytes {
                self.buffer.reserve(missing_bytes.max(self.allocation_bytes));
            }
            if self.stream.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
    }
}

/// Returns the length of the whole frames in `bytes`, and how much at least the next one lacks.
fn scan_frames(bytes: &[u8]) -> io::Result<(usize, usize)> {
    let mut whole_bytes = 0;
    while let Some((prefix, rest)) = bytes[whole_bytes..].split_first_chunk() {
        let length = u32::from_le_bytes(*prefix) as usize;
        if length > MAX_BODY_BYTES {
            let message = format!("a frame has {length} bytes, but the limit is {MAX_BODY_BYTES}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        if length > rest.len() {
            return Ok((whole_bytes, length - rest.len()));
        }
        whole_bytes += PREFIX_BYTES + length;
    }
    Ok((whole_bytes, PREFIX_BYTES))
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64;
    use tokio::io::AsyncWriteExt;
    use worldcut_protocol::codec;
    use worldcut_protocol::protocol::Message;
    use worldcut_protocol::router::split_frames;

    use super::*;

    /// Returns the bodies in `bytes`, which arrive `chunk_bytes` at a time, and the final error.
    async fn read_bodies(bytes: Vec<u8>, chunk_bytes: usize) -> (Vec<Vec<u8>>, io::ErrorKind) {
        let (mut writer, reader) = tokio::io::duplex(chunk_bytes);
        tokio::spawn(async move { writer.write_all(&bytes).await });
        let (mut reader, mut bodies) = (FrameReader::new(reader, 16), Vec::new());
        loop {
            match reader.read_frames().await {
                Ok(frames) => bodies.extend(split_frames(&frames).map(Vec::from)),
                Err(error) => return (bodies, error.kind()),
            }
        }
    }

    fn generate_frames(rng: &mut Pcg64) -> (Vec<Vec<u8>>, Vec<u8>) {
        let mut generate_body =
            |_| (0..rng.random_range(0..200)).map(|_| rng.random_range(0..20)).collect();
        let bodies: Vec<Vec<u8>> = (0..20).map(&mut generate_body).collect();
        let mut bytes = Vec::new();
        for body in &bodies {
            append_frame(&mut bytes, |buffer| buffer.extend(body));
        }
        (bodies, bytes)
    }

    #[tokio::test]
    async fn frames_survive_any_split_of_the_stream() {
        for seed in 0..200 {
            let mut rng = Pcg64::seed_from_u64(seed);
            let (expected, bytes) = generate_frames(&mut rng);
            let (bodies, _) = read_bodies(bytes, rng.random_range(1..500)).await;
            assert_eq!(bodies, expected, "seed {seed}");
        }
    }

    #[tokio::test]
    async fn corrupt_streams_end_in_an_error_and_yield_only_their_own_bytes() {
        let mut oversized_count = 0;
        for seed in 0..2_000 {
            let mut rng = Pcg64::seed_from_u64(seed);
            let (_, mut bytes) = generate_frames(&mut rng);
            for _ in 0..8 {
                let index = rng.random_range(0..bytes.len());
                bytes[index] = rng.random();
            }
            let (bodies, error) = read_bodies(bytes.clone(), rng.random_range(1..500)).await;
            oversized_count += usize::from(error == io::ErrorKind::InvalidData);
            let mut parsed = Vec::new();
            for body in bodies {
                append_frame(&mut parsed, |buffer| buffer.extend(&body));
                // Either outcome is valid, but a panic is not.
                _ = codec::decode::<Message>(&body);
            }
            assert!(bytes.starts_with(&parsed), "seed {seed}");
        }
        assert!(oversized_count > 0);
    }
}
