#![expect(dead_code, reason = "the types are only traced")]

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::IpAddr;
use std::num::NonZeroU8;
use std::ops::Range;
use std::time::Duration;

use serde::Deserialize;
use serde::de::{DeserializeOwned, SeqAccess, Visitor};
use worldcut_protocol::codec;

use super::Layout;

fn find_conflict<Old: DeserializeOwned, New: DeserializeOwned>() -> Option<String> {
    Layout::trace_type::<New>().find_conflict(&Layout::trace_type::<Old>(), false)
}

/// Compares two definitions of a type `T`.
macro_rules! compare_definitions {
    ($old:item $new:item) => {{
        let old = { #[derive(Deserialize)] $old Layout::trace_type::<T>() };
        let new = { #[derive(Deserialize)] $new Layout::trace_type::<T>() };
        new.find_conflict(&old, false)
    }};
}

/// Asserts that changing `N` in `$type` from `u32` to `i32` is found at `$path`.
macro_rules! assert_found_at {
    ($type:ty, $path:literal) => {{
        type Outer<N> = $type;
        let expected = concat!("`", $path, "` was u32 and is now i32");
        assert_eq!(find_conflict::<Outer<u32>, Outer<i32>>().as_deref(), Some(expected));
        assert_eq!(find_conflict::<Outer<u32>, Outer<u32>>(), None);
    }};
}

#[derive(Deserialize)]
enum Tree<N> {
    Branch(Box<Tree<N>>, Box<Tree<N>>, N),
    Leaf { weight: u8 },
}

#[test]
fn a_changed_primitive_is_found_in_every_container() {
    assert_found_at!(N, "self");
    assert_found_at!(Vec<Option<N>>, "self.element.Some");
    assert_found_at!(BTreeMap<N, u8>, "self.key");
    assert_found_at!(HashMap<String, [N; 3]>, "self.value.0");
    assert_found_at!((Range<u32>, Range<N>), "self.1.start");
    assert_found_at!(Result<u8, Result<u8, N>>, "self.Err.Err");
    assert_found_at!(Tree<N>, "self.Branch.2");
}

#[test]
fn variants_with_equal_field_names_are_traced_separately() {
    #[derive(Deserialize)]
    enum Effect<A, B> {
        Heal { amount: u32 },
        Damage { amount: A },
        Move(u8, u32),
        Jump(u8, B),
    }
    assert_found_at!(Effect<N, u8>, "self.Damage.amount");
    assert_found_at!(Effect<u8, N>, "self.Jump.1");
}

#[test]
fn a_change_is_found_after_a_value_that_validates_itself() {
    #[derive(Deserialize)]
    #[serde(try_from = "String")]
    struct Email;

    impl TryFrom<String> for Email {
        type Error = &'static str;

        fn try_from(text: String) -> Result<Self, Self::Error> {
            text.contains('@').then_some(Self).ok_or("no @")
        }
    }

    #[derive(Deserialize)]
    struct Account<N> {
        email: Email,
        level: N,
    }
    assert_found_at!(Account<N>, "self.level");
    assert_found_at!((NonZeroU8, Tree<u8>, IpAddr, Duration, char, N), "self.5");
    assert_found_at!((N, Email, u8), "self.0");
    assert_found_at!((Email, N), "self.1");
}

/// Accepts none of the tracer's samples.
#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[serde(try_from = "String")]
struct CouponCode;

impl TryFrom<String> for CouponCode {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.starts_with("COUPON-").then_some(Self).ok_or("no prefix")
    }
}

#[test]
fn a_change_is_found_in_the_values_of_a_map_whose_keys_reject_every_sample() {
    assert_found_at!(BTreeMap<CouponCode, N>, "self.value");
    assert_found_at!(HashMap<CouponCode, Vec<N>>, "self.value.element");
}

#[test]
fn a_handwritten_struct_visitor_is_traced_by_position() {
    struct Pair<N>(Option<u8>, Option<N>);

    impl<'de, N: Deserialize<'de>> Visitor<'de> for Pair<N> {
        type Value = Self;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            formatter.write_str("a pair")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Self, A::Error> {
            Ok(Self(fields.next_element()?, fields.next_element()?))
        }
    }

    impl<'de, N: Deserialize<'de>> Deserialize<'de> for Pair<N> {
        fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
            deserializer.deserialize_struct("Pair", &["first", "second"], Self(None, None))
        }
    }
    assert_found_at!(Pair<N>, "self.second");
}

#[test]
fn reordered_or_replaced_fields_and_variants_conflict() {
    let conflict = compare_definitions!(
        struct T {
            a: u8,
            b: u8,
        }
        struct T {
            b: u8,
            a: u8,
        }
    );
    assert_eq!(conflict.unwrap(), "`self` was struct { a, b } and is now struct { b, a }");
    assert!(
        compare_definitions!(
            struct T {
                gold: u8,
            }
            struct T {
                gems: u8,
            }
        )
        .is_some()
    );
    assert!(
        compare_definitions!(
            enum T {
                A,
                B,
            }
            enum T {
                B,
                A,
            }
        )
        .is_some()
    );
    assert!(
        compare_definitions!(
            enum T {
                A,
                C,
            }
            enum T {
                A,
                B,
                C,
            }
        )
        .is_some()
    );
    assert!(find_conflict::<Option<u8>, Vec<u8>>().is_some());
}

#[test]
fn changes_that_keep_the_meaning_of_stored_bytes_do_not_conflict() {
    #[derive(Deserialize)]
    struct Level(u32);

    assert_eq!(find_conflict::<Vec<u32>, VecDeque<Box<Level>>>(), None);
    assert_eq!(
        compare_definitions!(
            enum T {
                A,
            }
            enum T {
                A,
                B(u8),
            }
        ),
        None
    );
    let renamed = compare_definitions!(
        struct T {
            a: u8,
        }
        struct T {
            #[serde(rename = "a")]
            b: u8,
        }
    );
    assert_eq!(renamed, None);
}

#[test]
fn the_stored_encoding_is_stable() {
    let expected = b"\x05\x07\x02\x06Branch\x04Leaf\x02\x01\x04\x05\x03\x03\0\0\x02\x02\x01\x03\
        \x01\x02u8\0\x06\x01\x06weight\x01\x03";
    assert_eq!(codec::encode(&Layout::trace_type::<Tree<Option<u8>>>()), expected);
}
