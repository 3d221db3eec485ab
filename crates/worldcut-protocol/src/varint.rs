//! postcard's encoding of unsigned integers, for the loops that handle every message or change.
//!
//! Ids and amounts vary in length, so a loop over their bytes would mispredict its last branch.

use crate::codec;

const CONTINUATION_BITS: u64 = 0x8080_8080_8080_8080;

/// Returns the number of bytes in the encoding of `value`.
#[inline(always)]
pub fn measure_varint(value: u64) -> usize {
    (value | 1).ilog2() as usize / 7 + 1
}

#[inline(always)]
pub(crate) fn push_varint(buffer: &mut Vec<u8>, value: u64) {
    if value < 0x80 { buffer.push(value as u8) } else { push_long_varint(buffer, value) }
}

/// Like [`push_varint`], but up to eight bytes take no branch that depends on their number.
#[inline(always)]
pub(crate) fn push_long_varint(buffer: &mut Vec<u8>, value: u64) {
    if value >> 56 != 0 {
        return push_longest_varint(buffer, value);
    }
    // Each step separates adjacent groups of bits: 56 to 28, 14 and 7.
    let groups = value & 0x0fff_ffff | value >> 28 << 32;
    let groups = groups & 0x0000_3fff_0000_3fff | (groups & 0x0fff_c000_0fff_c000) << 2;
    let groups = groups & 0x007f_007f_007f_007f | (groups & 0x3f80_3f80_3f80_3f80) << 1;
    let (start, length) = (buffer.len(), measure_varint(value));
    buffer.extend_from_slice(&(groups | CONTINUATION_BITS >> 8 >> (64 - 8 * length)).to_le_bytes());
    buffer.truncate(start + length);
}

#[inline(never)]
fn push_longest_varint(buffer: &mut Vec<u8>, value: u64) {
    codec::encode_into(&value, buffer);
}

/// Appends the length of `bytes`, and then `bytes`.
#[inline]
pub(crate) fn push_slice(buffer: &mut Vec<u8>, bytes: &[u8]) {
    push_varint(buffer, bytes.len() as u64);
    buffer.extend_from_slice(bytes);
}

/// Decodes an integer from the start of `bytes`, and advances `bytes` past it.
#[inline(always)]
pub(crate) fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return (shift < u64::BITS - 1 || byte <= 1).then_some(value);
        }
    }
    None
}

/// Like [`take_varint`], but up to eight bytes take no branch that depends on their number.
#[inline(always)]
pub(crate) fn take_long_varint(bytes: &mut &[u8]) -> Option<u64> {
    let word = bytes.first_chunk().map_or(u64::MAX, |chunk| u64::from_le_bytes(*chunk));
    let end_marks = !word & CONTINUATION_BITS;
    if end_marks == 0 {
        return take_varint(bytes);
    }
    *bytes = &bytes[end_marks.trailing_zeros() as usize / 8 + 1..];
    // Each step joins adjacent groups of bits: 7 to 14, 28 and 56.
    let groups = word & (end_marks ^ (end_marks - 1));
    let groups = groups & 0x007f_007f_007f_007f | (groups & 0x7f00_7f00_7f00_7f00) >> 1;
    let groups = groups & 0x0000_3fff_0000_3fff | (groups & 0x3fff_0000_3fff_0000) >> 2;
    Some(groups & 0x0fff_ffff | groups >> 32 << 28)
}

/// The inverse of [`push_slice`].
#[inline(always)]
pub(crate) fn take_slice<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length: usize = take_varint(bytes)?.try_into().ok()?;
    bytes.split_off(..length)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_that_of_postcard_at_every_length() {
        for value in (0..u64::BITS).flat_map(|shift| [1 << shift, u64::MAX >> shift]).chain([0]) {
            let mut bytes = Vec::new();
            push_long_varint(&mut bytes, value);
            assert_eq!((&bytes, measure_varint(value)), (&codec::encode(&value), bytes.len()));
            bytes.extend([0xff; 8]);
            let mut rest = &bytes[..];
            assert_eq!((take_long_varint(&mut rest), rest.len()), (Some(value), 8));
        }
    }
}
