//! The two classes of rows, and the subsets of a shard that a fetch can request.
//!
//! A shard can run once it has its *hot* rows. All other rows are *cold*. Each request carries its
//! own [`HotTags`], so the tags with which a layer was written affect only the cost of a read.

use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::codec::DecodeError;
use crate::ids::{Epoch, ObjectId};
use crate::rows::{RowKey, tag};

/// The row tags of the components that are hot, in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<u32>")]
pub struct HotTags(Arc<[u32]>);

impl HotTags {
    /// Returns whether the rows of `object` with `row_tag` are hot. The engine's rows, and all rows
    /// of a zone object, always are.
    #[inline]
    pub fn is_hot(&self, object: ObjectId, row_tag: u32) -> bool {
        !(tag::FIRST_COMPONENT..=tag::LAST_COMPONENT).contains(&row_tag)
            || object == ObjectId::from_zone(object.get_home())
            || self.0.binary_search(&row_tag).is_ok()
    }

    /// Returns whether every row that is hot under `other` is hot under `self`.
    pub fn is_superset(&self, other: &Self) -> bool {
        other.0.iter().all(|row_tag| self.0.binary_search(row_tag).is_ok())
    }
}

impl From<Vec<u32>> for HotTags {
    fn from(mut row_tags: Vec<u32>) -> Self {
        row_tags.sort_unstable();
        row_tags.dedup();
        Self(row_tags.into())
    }
}

impl FromIterator<u32> for HotTags {
    fn from_iter<I: IntoIterator<Item = u32>>(row_tags: I) -> Self {
        Vec::from_iter(row_tags).into()
    }
}

/// The size and checksum of an object's cold rows. Its eviction records them, and any rows that replace those
/// must have them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ColdSize {
    row_count: NonZeroU32,
    byte_count: u32,
    checksum: u64,
}

impl ColdSize {
    /// Returns `None` if there is no row. `rows` are in ascending order.
    pub fn from_rows<'a>(rows: impl Iterator<Item = (RowKey, &'a [u8])>) -> Option<Self> {
        let (mut row_count, mut byte_count, mut checksum) = (0, 0, 0);
        for (RowKey { tag, key }, bytes) in rows {
            let header = [checksum, tag.into(), key].map(u64::to_le_bytes);
            checksum = xxh3_64_with_seed(bytes, xxh3_64(header.as_flattened()));
            (row_count, byte_count) = (row_count + 1, byte_count + bytes.len());
        }
        Some(Self {
            row_count: NonZeroU32::new(row_count)?,
            byte_count: byte_count as u32,
            checksum,
        })
    }

    pub fn get_row_count(self) -> usize {
        self.row_count.get() as usize
    }

    pub fn get_byte_count(self) -> usize {
        self.byte_count as usize
    }

    /// Fails if the size of `object` is known to be `expected`, and `rows` have another.
    pub fn check_rows<'a>(
        expected: Option<Self>,
        object: ObjectId,
        rows: impl Iterator<Item = (RowKey, &'a [u8])>,
    ) -> Result<(), DecodeError> {
        let Some(expected) = expected else { return Ok(()) };
        match Self::from_rows(rows) {
            Some(actual) if actual == expected => Ok(()),
            actual => Err(DecodeError::new::<Self>(format!(
                "object {object} was evicted with {expected:?}, but its supplied rows have {actual:?}"
            ))),
        }
    }
}

/// What a [`super::Fetch`] yields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Selection {
    /// Every block of a path of layers.
    #[default]
    All,
    /// The same path, with an empty block in place of each one that has only cold rows. Other blocks
    /// may still have changes to cold rows, which the reader must skip if
    /// [`super::Fetch::omits_cold_rows`] holds.
    Hot(HotTags),
    /// One layer from epoch 0 that has a `Put` for each matching row, in ascending order of object
    /// and key. An object's rows are all in one block.
    Rows(RowQuery),
}

/// Selects rows of a shard as of one snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowQuery {
    pub objects: ObjectSet,
    pub filter: RowFilter,
    /// The store may read any complete snapshot of the same history from `min_epoch` up to the
    /// requested one, so the matching rows must be equal in all of those, or be checked by a [`ColdSize`].
    pub min_epoch: Epoch,
    /// Epochs from which the requested snapshot is known to descend. A store that lacks it reads the
    /// newest of these that it has, since its other epochs may have been abandoned.
    pub ancestor_epochs: Vec<RangeInclusive<Epoch>>,
}

impl RowQuery {
    /// Returns a query without [`Self::ancestor_epochs`].
    pub fn new(objects: ObjectSet, filter: RowFilter, min_epoch: Epoch) -> Self {
        Self { objects, filter, min_epoch, ancestor_epochs: Vec::new() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ObjectSet {
    Listed(Vec<ObjectId>),
    /// Every object with this id or a higher one.
    From(ObjectId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowFilter {
    /// The last block has the snapshot's tail.
    All,
    /// The last block has an empty tail.
    Cold(HotTags),
}

impl RowFilter {
    #[inline]
    pub fn matches(&self, object: ObjectId, row_tag: u32) -> bool {
        match self {
            Self::All => true,
            Self::Cold(hot_tags) => !hot_tags.is_hot(object, row_tag),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_of_the_same_size_with_another_key_or_other_bytes_fail_the_check() {
        let list_rows = |rows: [(u64, &'static [u8]); 2]| {
            rows.into_iter().map(|(key, bytes)| (RowKey::new(tag::FIRST_COMPONENT, key), bytes))
        };
        let size = ColdSize::from_rows(list_rows([(0, b"a"), (1, b"b")]));
        let is_accepted = |rows| ColdSize::check_rows(size, ObjectId(1), list_rows(rows)).is_ok();
        assert!(is_accepted([(0, b"a"), (1, b"b")]));
        assert!(!is_accepted([(0, b"c"), (1, b"b")]));
        assert!(!is_accepted([(0, b"a"), (2, b"b")]));
    }
}
