//! A shard's rows, rebuilt from stored blocks with no game code.

use std::collections::BTreeMap;

use super::{Block, BlockError, Change, HotTags, Operation, Tail, TailParts};
use crate::codec::{self, DecodeError};
use crate::ids::{ObjectId, ShardId};
use crate::rows::{Body, Envelope, Location, RowKey};

/// One shard as of the last layer that was applied.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ShardImage {
    pub rows: BTreeMap<(ObjectId, RowKey), Vec<u8>>,
    pub tail: Tail,
    /// Empty between two layers.
    pub tail_parts: TailParts,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ImageError {
    #[error(transparent)]
    Block(#[from] BlockError),
    #[error("a patch of row {key:?} of object {object} has no row or exceeds the row's length")]
    InvalidPatch { object: ObjectId, key: RowKey },
}

impl ShardImage {
    /// Applies the next block of a path, in the order in which a [`super::Fetch`] yields them.
    pub fn apply_block(&mut self, block: &Block) -> Result<(), ImageError> {
        self.apply_selected_changes(block, |_| true)
    }

    /// Like [`Self::apply_block`], for a [`super::Selection::Hot`].
    pub fn apply_hot_changes(&mut self, block: &Block, tags: &HotTags) -> Result<(), ImageError> {
        self.apply_selected_changes(block, |change| tags.is_hot(change.object, change.key.tag))
    }

    fn apply_selected_changes(
        &mut self,
        block: &Block,
        is_selected: impl Fn(&Change) -> bool,
    ) -> Result<(), ImageError> {
        let contents = block.open()?;
        for change in contents.list_changes() {
            let change = change.map_err(BlockError::from)?;
            if is_selected(&change) {
                self.apply_change(&change)?;
            }
        }
        if let Some(part) = contents.tail.and_then(|it| self.tail_parts.add_part(it, block.is_last))
        {
            part.apply_to(&mut self.tail);
        }
        Ok(())
    }

    pub fn apply_change(&mut self, change: &Change) -> Result<(), ImageError> {
        let Change { object, key, operation } = *change;
        match operation {
            Operation::Put(value) => drop(self.rows.insert((object, key), value.0.to_vec())),
            Operation::Remove => drop(self.rows.remove(&(object, key))),
            Operation::Patch { offset, bytes } => {
                let row = self.rows.get_mut(&(object, key));
                let target = row.and_then(|row| row.get_mut(offset..)?.get_mut(..bytes.0.len()));
                target.ok_or(ImageError::InvalidPatch { object, key })?.copy_from_slice(bytes.0);
            }
        }
        Ok(())
    }

    /// In the home of an absent `object`, returns the shard at which it last reported its arrival.
    /// That report may still be in flight.
    pub fn find_location(&self, object: ObjectId) -> Result<Option<ShardId>, DecodeError> {
        let row = self.rows.get(&(object, RowKey::LOCATION));
        let Some(mut last) = row.map(|row| codec::decode::<Location>(row)).transpose()? else {
            return Ok(None);
        };
        for message in &self.tail.in_flight {
            if let Envelope { to, body: Body::Arrival { shard, migration_count }, .. } =
                codec::decode(message)?
                && to == object
                && migration_count > last.migration_count
            {
                last = Location { shard, migration_count };
            }
        }
        Ok(Some(last.shard))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_arrival_in_flight_overrides_the_recorded_location() {
        let (id, mut home) = (ObjectId(7), ShardImage::default());
        assert_eq!(home.find_location(id).unwrap(), None);
        let row = codec::encode(&Location { shard: ShardId(1), migration_count: 2 });
        home.rows.insert((id, RowKey::LOCATION), row);
        for (to, shard, migration_count, expected) in
            [(id, 2, 1, 1), (ObjectId(8), 3, 9, 1), (id, 4, 4, 4), (id, 5, 3, 4)]
        {
            let (attached, body) =
                (Default::default(), Body::Arrival { shard: ShardId(shard), migration_count });
            let envelope = Envelope {
                shard: ShardId(0),
                to,
                forwarded_migration_count: None,
                trace: Default::default(),
                attached,
                body,
            };
            home.tail.in_flight.push_message(&codec::encode(&envelope));
            assert_eq!(home.find_location(id).unwrap(), Some(ShardId(expected)));
        }
    }
}
