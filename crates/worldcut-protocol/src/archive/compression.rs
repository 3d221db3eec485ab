//! LZ4 compression of a block's body or of one page.

use bytes::Bytes;
use lz4_flex::block::{
    CompressTable, compress_into_with_table, decompress, get_maximum_output_size, uncompressed_size,
};

use super::Block;
use crate::codec::DecodeError;

/// Smaller inputs are mostly a tail's digests, which LZ4 does not shrink.
const MIN_COMPRESSED_BYTES: usize = 512;
/// One byte of LZ4 extends a match by at most this many bytes.
pub(super) const MAX_LZ4_RATIO: usize = 255;

#[derive(Default)]
pub(super) struct Compressor(Option<Box<CompressTable>>);

impl Compressor {
    /// Appends `input` to `output`, compressed if that is shorter. Returns whether it is compressed.
    pub(super) fn push_bytes(&mut self, input: &[u8], output: &mut Vec<u8>) -> bool {
        let start = output.len();
        if input.len() >= MIN_COMPRESSED_BYTES {
            output.extend((input.len() as u32).to_le_bytes());
            output.resize(start + 4 + get_maximum_output_size(input.len()), 0);
            let table = self.0.get_or_insert_default();
            let length = 4 + compress_into_with_table(input, &mut output[start + 4..], table)
                .expect("`output` has the maximum size");
            if length < input.len() {
                output.truncate(start + length);
                return true;
            }
            output.truncate(start);
        }
        output.extend_from_slice(input);
        false
    }
}

/// The inverse of [`Compressor::push_bytes`].
pub(super) fn decompress_bytes(bytes: Bytes, is_compressed: bool) -> Result<Bytes, DecodeError> {
    if !is_compressed {
        return Ok(bytes);
    }
    let (size, compressed) = uncompressed_size(&bytes).map_err(DecodeError::new::<Block>)?;
    if size > compressed.len().saturating_mul(MAX_LZ4_RATIO) {
        let cause = format!("{} compressed bytes cannot expand to {size}", compressed.len());
        return Err(DecodeError::new::<Block>(cause));
    }
    Ok(decompress(compressed, size).map_err(DecodeError::new::<Block>)?.into())
}

/// Returns the length of the result of [`decompress_bytes`], if `bytes` are valid.
pub(super) fn get_decompressed_size(bytes: &[u8], is_compressed: bool) -> usize {
    let sizes = uncompressed_size(bytes).ok().filter(|_| is_compressed);
    sizes.map_or(bytes.len(), |(size, _)| size)
}
