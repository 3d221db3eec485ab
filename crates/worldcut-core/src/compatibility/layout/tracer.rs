//! A deserializer that leads a `Deserialize` implementation along a path to one nested value,
//! records what it requests there, and fails. So nested types need no derive of the engine's.

use std::any::type_name;
use std::cell::Cell;
use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::LazyLock;

use serde::de::value::{BorrowedStrDeserializer, Error, U32Deserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Deserializer, Error as _, Visitor};
use worldcut_protocol::codec;

use super::{Format, Samples};

/// A tuple's element is reached only past the values before it. Each of those is decoded from one
/// repeated byte, or else from one of [`SAMPLE_TEXTS`]: 0 suits most types, 1 a `NonZero`, and 16 a
/// UUID. The caller's samples come last.
const MAX_SAMPLE_BYTE: u8 = 32;
/// For the types that are parsed from a string.
const SAMPLE_TEXTS: [&str; 9] = [
    "a",
    "player",
    "1",
    "1.0.0",
    "127.0.0.1",
    "player@example.com",
    "https://example.com/",
    "2020-01-01",
    "2020-01-01T00:00:00Z",
];
/// This also bounds the depth of a recursive sample.
const SAMPLE_LENGTH: usize = 1024;

static SAMPLES: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let patterns = (0..=MAX_SAMPLE_BYTE).map(|byte| vec![byte]);
    let patterns = patterns.chain(SAMPLE_TEXTS.map(codec::encode));
    patterns.map(|pattern| pattern.into_iter().cycle().take(SAMPLE_LENGTH).collect()).collect()
});

thread_local!(static IS_TRACING: Cell<bool> = const { Cell::new(false) });

/// Returns whether this thread is offering a sample to a game's type, so that a panic is expected.
pub fn is_tracing_layout() -> bool {
    IS_TRACING.get()
}

/// What the value at a path requests.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Request {
    pub format: Format,
    /// Identifies the value's type in this build. `None` for a variant's fields, which have no type.
    pub visitor_name: Option<&'static str>,
}

/// The state of the attempts at one type. A step of a path is identified by the number after it.
#[derive(Default)]
pub(super) struct Search<'de> {
    /// Those of `extra_samples` with which a value has been reached.
    pub used_samples: Samples,
    path: Vec<usize>,
    request: Option<Request>,
    /// They follow [`SAMPLES`].
    extra_samples: Vec<&'de [u8]>,
    /// The steps whose struct has a handwritten visitor that does not accept fields by name.
    positional_steps: BTreeSet<usize>,
    /// The index in [`SAMPLES`], by the element's path. The default is 0.
    sample_indices: BTreeMap<Vec<usize>, usize>,
    /// The choice to change if this attempt fails now.
    last_choice: Option<Choice>,
}

enum Choice {
    FieldName { step: usize },
    Sample { element_path: Vec<usize> },
}

impl<'de> Search<'de> {
    pub(super) fn new(samples: &'de Samples) -> Self {
        Self { extra_samples: samples.iter().map(Vec::as_slice).collect(), ..Self::default() }
    }

    /// `path` has the position of a field, variant or element for each level of `T`.
    pub(super) fn trace_path<T: DeserializeOwned>(&mut self, path: &[usize]) -> Request {
        self.path = path.to_vec();
        self.positional_steps.clear();
        let accepted_indices = self.sample_indices.clone();
        loop {
            let tracer = Tracer { path, search: self, is_variant: false };
            // A game's conversion may panic on a sample.
            IS_TRACING.set(true);
            _ = catch_unwind(AssertUnwindSafe(|| T::deserialize(tracer)));
            IS_TRACING.set(false);
            if let Some(request) = self.request.take() {
                let indices = self.sample_indices.values();
                let indices = indices.filter_map(|index| index.checked_sub(SAMPLES.len()));
                self.used_samples.extend(indices.map(|index| self.extra_samples[index].to_vec()));
                return request;
            }
            if !self.change_last_choice() {
                self.sample_indices = accepted_indices;
                return Request { format: Format::Unknown, visitor_name: None };
            }
        }
    }

    /// Returns false if it has no alternative.
    fn change_last_choice(&mut self) -> bool {
        match self.last_choice.take() {
            Some(Choice::FieldName { step }) => self.positional_steps.insert(step),
            Some(Choice::Sample { element_path }) => {
                let index = self.sample_indices.entry(element_path).or_default();
                *index += 1;
                *index < SAMPLES.len() + self.extra_samples.len()
            }
            None => false,
        }
    }
}

fn end_attempt<T>() -> Result<T, Error> {
    Err(Error::custom("the layout tracer supplies no value"))
}

fn copy_names(names: &[&str]) -> Vec<String> {
    names.iter().map(|name| name.to_string()).collect()
}

struct Tracer<'a, 'de> {
    path: &'a [usize],
    search: &'a mut Search<'de>,
    is_variant: bool,
}

impl<'a, 'de> Tracer<'a, 'de> {
    /// Returns the next step. At the end of the path, it records the request of visitor `V`.
    fn take_step<V>(self, format: Format) -> Result<Step<'a, 'de>, Error> {
        let Self { path, search, is_variant } = self;
        let Some((&target, path)) = path.split_first() else {
            let visitor_name = (!is_variant).then(type_name::<V>);
            search.request.get_or_insert(Request { format, visitor_name });
            return end_attempt();
        };
        search.last_choice = None;
        Ok(Step { path, search, target, position: 0, field_name: None })
    }
}

macro_rules! trace_primitives {
    ($($method:ident: $name:literal),*) => {$(
        fn $method<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
            self.take_step::<()>(Format::Primitive($name.into()))?;
            end_attempt()
        }
    )*};
}

impl<'de> Deserializer<'de> for Tracer<'_, 'de> {
    type Error = Error;

    trace_primitives! {
        deserialize_u8: "u8", deserialize_u16: "u16", deserialize_u32: "u32",
        deserialize_u64: "u64", deserialize_u128: "u128",
        deserialize_i8: "i8", deserialize_i16: "i16", deserialize_i32: "i32",
        deserialize_i64: "i64", deserialize_i128: "i128",
        deserialize_f32: "f32", deserialize_f64: "f64",
        deserialize_bool: "bool", deserialize_char: "char", deserialize_unit: "()",
        deserialize_str: "String", deserialize_string: "String",
        deserialize_bytes: "bytes", deserialize_byte_buf: "bytes",
        deserialize_any: "any", deserialize_ignored_any: "any", deserialize_identifier: "any"
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self.take_step::<V>(Format::Option)?.enter_target())
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.take_step::<V>(Format::Sequence)?)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.take_step::<V>(Format::Map)?)
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.take_step::<V>(Format::Tuple(length))?)
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let step = self.take_step::<V>(Format::Struct(copy_names(fields)))?;
        if step.search.positional_steps.contains(&step.path.len()) {
            return visitor.visit_seq(step);
        }
        // By its name, a field is reached without samples of the others.
        step.search.last_choice = Some(Choice::FieldName { step: step.path.len() });
        visitor.visit_map(Step { field_name: Some(fields[step.target]), ..step })
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_enum(self.take_step::<V>(Format::Enum(copy_names(variants)))?)
    }
}

/// Leads a container's visitor to its child at position `target`.
struct Step<'a, 'de> {
    /// The path from that child.
    path: &'a [usize],
    search: &'a mut Search<'de>,
    target: usize,
    /// The position of the next child.
    position: usize,
    field_name: Option<&'static str>,
}

impl<'de> Step<'_, 'de> {
    fn enter_target(&mut self) -> Tracer<'_, 'de> {
        Tracer { path: self.path, search: self.search, is_variant: false }
    }

    fn enter_variant(&mut self) -> Tracer<'_, 'de> {
        Tracer { is_variant: true, ..self.enter_target() }
    }

    fn visit_child<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        let (step, position) = (self.path.len(), self.position);
        self.position += 1;
        match position.cmp(&self.target) {
            Ordering::Less => {
                let parent_path = &self.search.path[..self.search.path.len() - step - 1];
                let element_path = [parent_path, &[position]].concat();
                let index = self.search.sample_indices.get(&element_path).copied().unwrap_or(0);
                self.search.last_choice = Some(Choice::Sample { element_path });
                let sample = match SAMPLES.get(index) {
                    Some(sample) => &sample[..],
                    None => self.search.extra_samples[index - SAMPLES.len()],
                };
                let mut decoder = postcard::Deserializer::from_bytes(sample);
                seed.deserialize(&mut decoder).or_else(|_| end_attempt())
            }
            Ordering::Equal => seed.deserialize(self.enter_target()),
            Ordering::Greater => end_attempt(),
        }
    }
}

impl<'de> de::SeqAccess<'de> for Step<'_, 'de> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.visit_child(seed).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Step<'_, 'de> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(name) = self.field_name.take() else { return self.visit_child(seed).map(Some) };
        self.position = self.target;
        seed.deserialize(BorrowedStrDeserializer::new(name)).map(Some)
    }

    /// A visitor that takes whole entries, as the standard maps do, needs no sample of the key.
    fn next_entry_seed<K: DeserializeSeed<'de>, V: DeserializeSeed<'de>>(
        &mut self,
        key: K,
        value: V,
    ) -> Result<Option<(K::Value, V::Value)>, Error> {
        if self.field_name.is_none() && (self.position, self.target) == (0, 1) {
            self.position = self.target;
            return self.visit_child(value).and_then(|_| end_attempt());
        }
        let key = self.next_key_seed(key)?;
        key.map(|key| Ok((key, self.next_value_seed(value)?))).transpose()
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.visit_child(seed)
    }
}

impl<'de> de::EnumAccess<'de> for Step<'_, 'de> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.target as u32))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Step<'_, 'de> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.newtype_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.enter_target())
    }

    fn tuple_variant<V: Visitor<'de>>(
        mut self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.enter_variant().deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        mut self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.enter_variant().deserialize_struct("", fields, visitor)
    }
}
