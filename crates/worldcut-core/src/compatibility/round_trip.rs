//! Checks that a value reads back from its encoding, before a handler may store or send it.
//!
//! Serde attributes such as `skip_serializing_if`, or `skip` on a variant, make `Serialize` and
//! `Deserialize` disagree, in any nested type and for some values only. The encoding is positional,
//! so the bytes then fail to decode, or decode as another value.
//!
//! A game's deserializer may also convert a value on purpose, as by truncating a list. It then does
//! the same to an encoding that names each field and variant, which tells the two cases apart.

use std::any::type_name;

use serde::Serialize;
use serde::de::value::Error;
use serde::ser::{self, Error as _, Serializer};
use worldcut_protocol::codec;

use crate::api::Stored;

/// `bytes` is the encoding of `value`.
///
/// # Panics
/// If `bytes` do not decode as a value with the fields and variants of `value`, or of what
/// `T`'s deserializer converts it to.
pub(crate) fn assert_round_trip<T: Stored>(value: &T, bytes: &[u8]) {
    let compare_structures = || {
        let expected = Structure::measure(value)?;
        let decoded: T = codec::decode(bytes).map_err(Error::custom)?;
        let actual = Structure::measure(&decoded)?;
        match actual == expected || measure_converted(value) == Some(actual) {
            true => Ok(()),
            false => Err(Error::custom("it decodes with other fields or variants")),
        }
    };
    if let Err(cause) = compare_structures() {
        panic!("a value of {} would not read back as written: {cause}", type_name::<T>());
    }
}

/// Measures `value` after a round trip through an encoding that does not depend on positions.
#[cold]
fn measure_converted<T: Stored>(value: &T) -> Option<Structure> {
    let converted: T = rmp_serde::from_slice(&rmp_serde::to_vec_named(value).ok()?).ok()?;
    Structure::measure(&converted).ok()
}

/// Sees each field, element, key and map value within a value, before its own children.
pub(super) trait ChildVisitor {
    #[inline]
    fn enter_child<T: Serialize + ?Sized>(&mut self, _child: &T) {}

    #[inline]
    fn leave_child(&mut self) {}

    /// Precedes the children of a struct, tuple or variant.
    #[inline]
    fn visit_variant(&mut self, _index: u32) {}

    /// Precedes the children of a sequence or map, which repeat after `period` of them.
    #[inline]
    fn visit_collection(&mut self, _period: usize) {}
}

impl ChildVisitor for () {}

pub(super) fn visit_children(value: &impl Serialize, visitor: impl ChildVisitor) {
    // The children before a failure are still valid.
    _ = value.serialize(&mut Structure { visitor, field_count: 0, variant_index_sum: 0 });
}

/// Sums over a value. They depend neither on the order of a hash map's entries, nor on numbers that
/// a conversion may round.
#[derive(Default, PartialEq)]
struct Structure<V = ()> {
    visitor: V,
    field_count: u64,
    /// A skipped variant raises the index with which each later one is written.
    variant_index_sum: u64,
}

impl Structure {
    fn measure(value: &impl Serialize) -> Result<Self, Error> {
        let mut structure = Self::default();
        value.serialize(&mut structure).map(|()| structure)
    }
}

impl<V: ChildVisitor> Structure<V> {
    #[inline]
    fn add_container(
        &mut self,
        variant_index: u32,
        field_count: usize,
    ) -> Result<&mut Self, Error> {
        self.visitor.visit_variant(variant_index);
        self.variant_index_sum += u64::from(variant_index);
        self.field_count += field_count as u64;
        Ok(self)
    }
}

macro_rules! ignore_primitives {
    ($($method:ident($($type:ty)?)),*) => {$(
        #[inline]
        fn $method(self $(, _: $type)?) -> Result<(), Error> {
            Ok(())
        }
    )*};
}

type Name = &'static str;

impl<V: ChildVisitor> Serializer for &mut Structure<V> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    ignore_primitives! {
        serialize_u8(u8), serialize_u16(u16), serialize_u32(u32), serialize_u64(u64),
        serialize_u128(u128), serialize_i8(i8), serialize_i16(i16), serialize_i32(i32),
        serialize_i64(i64), serialize_i128(i128), serialize_f32(f32), serialize_f64(f64),
        serialize_bool(bool), serialize_char(char), serialize_str(&str), serialize_bytes(&[u8]),
        serialize_none(), serialize_unit(), serialize_unit_struct(Name)
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<(), Error> {
        value.serialize(self)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        _: Name,
        value: &T,
    ) -> Result<(), Error> {
        value.serialize(self)
    }

    #[inline]
    fn serialize_unit_variant(self, _: Name, index: u32, _: Name) -> Result<(), Error> {
        self.add_container(index, 0).map(drop)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: Name,
        index: u32,
        _: Name,
        value: &T,
    ) -> Result<(), Error> {
        value.serialize(self.add_container(index, 1)?)
    }

    #[inline]
    fn serialize_seq(self, _: Option<usize>) -> Result<Self, Error> {
        self.visitor.visit_collection(1);
        Ok(self)
    }

    #[inline]
    fn serialize_map(self, _: Option<usize>) -> Result<Self, Error> {
        self.visitor.visit_collection(2);
        Ok(self)
    }

    #[inline]
    fn serialize_tuple(self, length: usize) -> Result<Self, Error> {
        self.add_container(0, length)
    }

    #[inline]
    fn serialize_tuple_struct(self, _: Name, length: usize) -> Result<Self, Error> {
        self.add_container(0, length)
    }

    #[inline]
    fn serialize_struct(self, _: Name, length: usize) -> Result<Self, Error> {
        self.add_container(0, length)
    }

    #[inline]
    fn serialize_tuple_variant(
        self,
        _: Name,
        index: u32,
        _: Name,
        length: usize,
    ) -> Result<Self, Error> {
        self.add_container(index, length)
    }

    #[inline]
    fn serialize_struct_variant(
        self,
        _: Name,
        index: u32,
        _: Name,
        length: usize,
    ) -> Result<Self, Error> {
        self.add_container(index, length)
    }
}

macro_rules! implement_container {
    ($($trait:ident { $($method:ident($($name:ty)?)),* $(; $skip_field:ident)? })*) => {$(
        impl<V: ChildVisitor> ser::$trait for &mut Structure<V> {
            type Ok = ();
            type Error = Error;

            $(fn $method<T: Serialize + ?Sized>(
                &mut self,
                $(_: $name,)?
                value: &T,
            ) -> Result<(), Error> {
                self.visitor.enter_child(value);
                let result = value.serialize(&mut **self);
                self.visitor.leave_child();
                result
            })*

            $(fn $skip_field(&mut self, name: Name) -> Result<(), Error> {
                Err(Error::custom(format!("`skip_serializing_if` omits the field `{name}`")))
            })?

            #[inline]
            fn end(self) -> Result<(), Error> {
                Ok(())
            }
        }
    )*};
}

implement_container! {
    SerializeSeq { serialize_element() }
    SerializeTuple { serialize_element() }
    SerializeTupleStruct { serialize_field() }
    SerializeTupleVariant { serialize_field() }
    SerializeMap { serialize_key(), serialize_value() }
    SerializeStruct { serialize_field(Name); skip_field }
    SerializeStructVariant { serialize_field(Name); skip_field }
}
