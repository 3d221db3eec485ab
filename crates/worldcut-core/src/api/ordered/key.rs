//! The encoding of index keys, whose bytes sort as the keys do.

use std::cmp::Reverse;
use std::time::SystemTime;

use worldcut_protocol::ids::{Currency, ItemId, ObjectId, UniqueId};

/// What an [`super::OrderedIndex`] sorts by: integers, floats, `bool`, `String`, ids, `Currency`,
/// `SystemTime`, `Option`, [`Reverse`] for a descending order, and tuples of up to five of these.
pub trait IndexKey {
    /// Appends bytes that compare as the keys do, and are never a prefix of another key's. Stored
    /// indexes depend on them. A type of your own can delegate to one of the above.
    fn encode_key(&self, bytes: &mut Vec<u8>);
}

/// The number of significant bytes, and then those bytes.
impl IndexKey for u64 {
    fn encode_key(&self, bytes: &mut Vec<u8>) {
        let significant = &self.to_be_bytes()[self.leading_zeros() as usize / 8..];
        bytes.push(significant.len() as u8);
        bytes.extend_from_slice(significant);
    }
}

/// The bytes, with 0 as `[0, 1]`, and then `[0, 0]`.
impl IndexKey for String {
    fn encode_key(&self, bytes: &mut Vec<u8>) {
        for byte in self.bytes() {
            bytes.push(byte);
            bytes.extend((byte == 0).then_some(1));
        }
        bytes.extend([0, 0]);
    }
}

impl<K: IndexKey> IndexKey for Reverse<K> {
    fn encode_key(&self, bytes: &mut Vec<u8>) {
        let start = bytes.len();
        self.0.encode_key(bytes);
        bytes[start..].iter_mut().for_each(|byte| *byte = !*byte);
    }
}

impl<K: IndexKey> IndexKey for Option<K> {
    fn encode_key(&self, bytes: &mut Vec<u8>) {
        bytes.push(self.is_some().into());
        self.iter().for_each(|key| key.encode_key(bytes));
    }
}

macro_rules! delegate_key {
    ($($($type:ty),+ => |$key:ident| $delegate:expr;)*) => {$($(
        impl IndexKey for $type {
            fn encode_key(&self, bytes: &mut Vec<u8>) {
                let $key = *self;
                $delegate.encode_key(bytes);
            }
        }
    )+)*};
}

delegate_key! {
    bool, u8, u16, u32 => |key| u64::from(key);
    i8, i16, i32 => |key| i64::from(key);
    i64 => |key| key.cast_unsigned() ^ 1 << 63;
    f32 => |key| f64::from(key);
    // The order of `total_cmp`, but with -0 equal to 0.
    f64 => |key| {
        let bits = (key + 0.0).to_bits().cast_signed();
        if bits < 0 { bits ^ i64::MAX } else { bits }
    };
    ObjectId, ItemId, UniqueId, Currency => |key| key.0;
    SystemTime => |key| {
        let unix_time = key.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        (unix_time.as_secs(), unix_time.subsec_nanos())
    };
}

macro_rules! implement_tuple_key {
    ($(($($name:ident $index:tt),+))*) => {$(
        impl<$($name: IndexKey),+> IndexKey for ($($name,)+) {
            fn encode_key(&self, bytes: &mut Vec<u8>) {
                $(self.$index.encode_key(bytes);)+
            }
        }
    )*};
}

implement_tuple_key!((A 0, B 1) (A 0, B 1, C 2) (A 0, B 1, C 2, D 3) (A 0, B 1, C 2, D 3, E 4));

pub(super) fn encode_key(key: &impl IndexKey) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(32);
    key.encode_key(&mut bytes);
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_order<K: IndexKey + Clone>(keys: &[K]) {
        for pair in keys.windows(2) {
            // A following field must not affect the order of two different keys.
            let encode = |index: usize, next: u64| encode_key(&(pair[index].clone(), next));
            assert!(encode(0, u64::MAX) < encode(1, 0), "{:?}", encode(0, 0));
            assert!(encode_key(&Reverse(pair[0].clone())) > encode_key(&Reverse(pair[1].clone())));
        }
    }

    #[test]
    fn encodings_sort_as_their_keys() {
        check_order(&[0, 1, 255, 256, 1 << 40, u64::MAX]);
        check_order(&[i64::MIN, -256, -1, 0, 1, i64::MAX]);
        check_order(&[f32::NEG_INFINITY, -2.5, -1e-9, 0.0, 1e-9, 2.5, f32::INFINITY]);
        check_order(&["", "\0", "\0\0", "\u{1}", "a", "a\0", "ab", "b"].map(String::from));
        check_order(&[None, Some(false), Some(true)]);
    }

    #[test]
    fn encodings_keep_their_stored_form() {
        let key = (300u32, String::from("a"), Reverse(1u8), -0.0f64);
        assert_eq!(encode_key(&key), [2, 1, 44, 97, 0, 0, 254, 254, 8, 128, 0, 0, 0, 0, 0, 0, 0]);
    }
}
