//! The extensible encoding of metadata: MessagePack with field and variant names, compressed by LZ4.
//!
//! Stored values remain readable after a variant is added, or a field with `#[serde(default)]`, and
//! after a field is removed. A renamed field or variant needs `#[serde(alias = "old_name")]`.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::DecodeError;

/// # Panics
/// If the `Serialize` implementation of `T` fails.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let bytes = rmp_serde::to_vec_named(value).expect("the type supports MessagePack");
    lz4_flex::block::compress_prepend_size(&bytes)
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    let bytes = lz4_flex::block::decompress_size_prepended(bytes).map_err(DecodeError::new::<T>)?;
    rmp_serde::from_slice(&bytes).map_err(DecodeError::new::<T>)
}

/// For `#[serde(with = "tagged")]`, which embeds a field in postcard as a byte string.
pub fn serialize<S: Serializer>(value: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(&encode(value))
}

/// See [`serialize`].
pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    decode(<&[u8]>::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

/// For `#[serde(with = "tagged::positional")]`, which embeds a field of a tagged message as postcard.
/// That encodes about 15 times as fast, and suits large values that are never stored.
pub mod positional {
    use serde::de::DeserializeOwned;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::codec;

    pub fn serialize<S: Serializer>(
        value: &impl Serialize,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&codec::encode(value))
    }

    pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        codec::decode(<&[u8]>::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_readable_after_fields_and_variants_are_added_and_removed() {
        #[derive(Serialize)]
        enum Old {
            Kept { removed: bool, kept: u32 },
        }
        #[derive(Debug, PartialEq, Deserialize)]
        enum New {
            Added,
            Kept {
                #[serde(default)]
                added: u64,
                kept: u32,
            },
        }
        let bytes = encode(&Old::Kept { removed: true, kept: 7 });
        assert_eq!(decode(&bytes), Ok(New::Kept { added: 0, kept: 7 }));
    }
}
