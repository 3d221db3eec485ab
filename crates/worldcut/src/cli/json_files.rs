//! Reads the JSON files that an operator writes.

use std::collections::HashSet;
use std::path::Path;
use std::{fmt, fs, io};

use serde::de::{Deserialize, Deserializer, Error, MapAccess, SeqAccess, Visitor};
use serde_json::Value;

/// Returns the text of `path` without a byte order mark.
pub(super) fn read_json_text(path: &Path) -> io::Result<String> {
    Ok(fs::read_to_string(path)?.trim_start_matches('\u{feff}').into())
}

/// Fails if an object has a key twice, of which a [`Value`] would keep the last.
pub(super) fn parse_value(json: &str) -> serde_json::Result<Value> {
    serde_json::from_str::<UniqueKeys>(json)?;
    json.parse()
}

/// Any value whose objects repeat no key.
struct UniqueKeys;

impl<'de> Deserialize<'de> for UniqueKeys {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self)
    }
}

macro_rules! accept_scalars {
    ($($method:ident($($type:ty)?)),*) => {
        $(fn $method<E>(self, $(_: $type)?) -> Result<Self, E> {
            Ok(self)
        })*
    };
}

impl<'de> Visitor<'de> for UniqueKeys {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    accept_scalars!(
        visit_unit(),
        visit_bool(bool),
        visit_i64(i64),
        visit_u64(u64),
        visit_f64(f64),
        visit_str(&str)
    );

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self, A::Error> {
        while elements.next_element::<Self>()?.is_some() {}
        Ok(self)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self, A::Error> {
        let mut keys = HashSet::new();
        while let Some((key, Self)) = entries.next_entry::<String, Self>()? {
            if let Some(key) = keys.replace(key) {
                return Err(A::Error::custom(format!("duplicate key {key:?}")));
            }
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_may_repeat_only_in_another_object() {
        assert!(parse_value(r#"{"a": [{"a": null}, {"a": -1.5}], "b": {"a": true}}"#).is_ok());
        let error = parse_value(r#"{"a": [{"b": 1, "\u0062": "2"}]}"#).unwrap_err();
        assert!(error.to_string().contains(r#"duplicate key "b""#), "{error}");
    }

    #[test]
    fn a_float_keeps_its_last_digit() {
        for expected in [0.10870892070179651, 2.2322111021323866e-05] {
            assert_eq!(parse_value(&format!("{expected:?}")).unwrap(), expected);
        }
    }
}
