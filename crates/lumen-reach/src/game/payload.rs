//! An object's payload: opaque bytes that stand for a real game's quests, skills and terrain.

use rand::{Rng, RngExt};
use worldcut::{Blob, Context, Result};

/// The size of every row of a payload but the last. A write copies one row and a snapshot compares
/// it, so rows are small; with the engine's header, one fits the allocator's 4 KiB size class.
const CHUNK_BYTES: usize = 4032;

/// Each block is random bytes followed by zeros.
const BLOCK_BYTES: usize = 504;
/// What LZ4 spends to encode a block's zeros and the length of its random bytes.
const BLOCK_OVERHEAD_BYTES: usize = 7;

pub struct Payload;

impl Blob for Payload {
    const TAG: u32 = 41;
}

/// Generates payload bytes that LZ4 compresses by a given ratio.
#[derive(Clone, Copy)]
pub struct PayloadWriter {
    random_bytes_per_block: usize,
}

impl PayloadWriter {
    pub fn new(compression_ratio: f64) -> Self {
        let compressed_bytes = (BLOCK_BYTES as f64 / compression_ratio) as usize;
        let overhead = if compressed_bytes < BLOCK_BYTES { BLOCK_OVERHEAD_BYTES } else { 0 };
        Self { random_bytes_per_block: compressed_bytes.saturating_sub(overhead).max(1) }
    }

    /// Replaces the object's payload with `size` new bytes.
    pub fn replace_payload(self, context: &mut Context, size: usize, generator: &mut impl Rng) {
        let (mut buffer, chunk_count) = ([0; CHUNK_BYTES], size.div_ceil(CHUNK_BYTES));
        for index in chunk_count..measure_payload(context).div_ceil(CHUNK_BYTES) {
            context.remove_blob::<Payload>(index as u64);
        }
        for index in 0..chunk_count {
            let chunk = &mut buffer[..CHUNK_BYTES.min(size - index * CHUNK_BYTES)];
            self.fill_bytes(chunk, generator);
            context.set_blob::<Payload>(index as u64, chunk);
        }
    }

    /// Overwrites `byte_count` bytes at a random offset, or the whole payload if it is smaller.
    pub fn patch_payload(
        self,
        context: &mut Context,
        byte_count: usize,
        generator: &mut impl Rng,
    ) -> Result<()> {
        let size = measure_payload(context);
        let mut start = generator.random_range(0..=size.saturating_sub(byte_count));
        let (end, mut buffer) = (size.min(start + byte_count), [0; CHUNK_BYTES]);
        while start < end {
            let (index, offset) = (start / CHUNK_BYTES, start % CHUNK_BYTES);
            let patch = &mut buffer[..(end - start).min(CHUNK_BYTES - offset)];
            self.fill_bytes(patch, generator);
            context.patch_blob::<Payload>(index as u64, offset, patch)?;
            start += patch.len();
        }
        Ok(())
    }

    fn fill_bytes(self, bytes: &mut [u8], generator: &mut impl Rng) {
        for block in bytes.chunks_mut(BLOCK_BYTES) {
            let random_count = (block.len() * self.random_bytes_per_block).div_ceil(BLOCK_BYTES);
            let (random, zeros) = block.split_at_mut(random_count);
            generator.fill_bytes(random);
            zeros.fill(0);
        }
    }
}

/// Returns the size of the object's payload.
pub fn measure_payload(context: &Context) -> usize {
    (0..).map_while(|index| context.get_blob::<Payload>(index)).map(<[u8]>::len).sum()
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_pcg::Pcg64Mcg;

    use super::*;

    #[test]
    fn lz4_compresses_payloads_by_the_requested_ratio() {
        for expected in [1.0, 1.5, 2.0, 4.0, 8.0] {
            let mut bytes = vec![0; 1 << 20];
            PayloadWriter::new(expected).fill_bytes(&mut bytes, &mut Pcg64Mcg::seed_from_u64(1));
            let ratio = bytes.len() as f64 / lz4_flex::block::compress(&bytes).len() as f64;
            assert!((ratio / expected - 1.0).abs() < 0.05, "{ratio} instead of {expected}");
        }
    }
}
