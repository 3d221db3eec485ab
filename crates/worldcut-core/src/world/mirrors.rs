//! Read-only copies of the objects that other shards hold near this one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::grid::{BucketSet, Circle, Grid};
use super::prefetch::Depth;
use super::{Object, Value};
use crate::api::Game;
use crate::codec;
use crate::ids::{ObjectId, ShardId};
use crate::rows::{Meta, RowKey, tag};
use crate::topology::Position;

/// What other objects and players can see of an object, beside its position.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Mirror {
    meta: Value,
    /// The rows of the visible components, by type tag and then by key.
    rows: Box<[(u32, u64, Value)]>,
}

impl Mirror {
    pub(super) fn new(game: &Game, object: &Object) -> Self {
        let rows = list_component_rows(game.visible_tags.iter(), object)
            .map(|(tag, key, row)| (tag, key, row.clone()));
        let meta = object.get_row(RowKey::META).expect("an object with a position exists").clone();
        Self { meta, rows: rows.collect() }
    }

    pub(super) fn get_meta(&self) -> Meta<'_> {
        codec::decode(&self.meta).expect("only the engine writes meta rows")
    }

    pub(super) fn is_newer_than(&self, other: &Self) -> bool {
        self.get_meta().migration_count > other.get_meta().migration_count
    }

    pub(super) fn get_row(&self, type_tag: u32, key: u64) -> Option<&Value> {
        let index = self.rows.binary_search_by_key(&(type_tag, key), |row| (row.0, row.1)).ok()?;
        Some(&self.rows[index].2)
    }

    pub(super) fn list_rows(&self) -> impl Iterator<Item = (u32, u64, &Value)> {
        self.rows.iter().map(|(type_tag, key, row)| (*type_tag, *key, row))
    }
}

/// Lists the type tag, key and bytes of each row of the components `type_tags`, in that order.
pub(super) fn list_component_rows<'a>(
    type_tags: impl Iterator<Item = &'a u32>,
    object: &'a Object,
) -> impl Iterator<Item = (u32, u64, &'a Value)> {
    type_tags.flat_map(|type_tag| {
        let row_tag = tag::FIRST_COMPONENT + type_tag;
        let rows = object.list_rows(RowKey::new(row_tag, 0));
        let rows = rows.take_while(move |(key, _)| key.tag == row_tag);
        rows.map(|(key, value)| (*type_tag, key.key, value))
    })
}

/// The mirrors that a shard has, by their source. While an object migrates it has several
/// sources, and only the copy with the highest migration count can be read.
#[derive(Default)]
pub(crate) struct MirrorStore {
    newest: Grid<(ShardId, Mirror)>,
    superseded: BTreeMap<(ObjectId, ShardId), (Position, Mirror)>,
}

impl MirrorStore {
    pub fn get_mirror(&self, id: ObjectId) -> Option<(Position, &Mirror)> {
        self.newest.get_entry(id).map(|(position, (_, mirror))| (position, mirror))
    }

    #[inline]
    pub fn find_nearby(&self, circle: Circle) -> impl Iterator<Item = (ObjectId, Position)> {
        self.newest.find_nearby(circle)
    }

    pub fn take_changed_buckets(&mut self) -> BucketSet {
        self.newest.take_changed_buckets()
    }

    #[inline(always)]
    pub fn prefetch_mirror(&self, id: ObjectId, depth: Depth) {
        self.newest.prefetch_entry(id, depth);
    }

    /// Adds or replaces the copy from `source`.
    pub fn put_copy(&mut self, source: ShardId, id: ObjectId, position: Position, copy: Mirror) {
        if let Some((_, (known_source, known))) = self.newest.get_entry(id) {
            if *known_source != source && known.is_newer_than(&copy) {
                return drop(self.superseded.insert((id, source), (position, copy)));
            }
            let (old_position, (old_source, old)) =
                self.newest.remove_entry(id).expect("it exists");
            if old_source != source {
                self.superseded.remove(&(id, source));
                self.superseded.insert((id, old_source), (old_position, old));
            }
        }
        self.newest.insert_entry(id, position, (source, copy));
    }

    /// Moves the copy from `source`, which must exist.
    pub fn move_copy(&mut self, source: ShardId, id: ObjectId, position: Position) {
        // Nearly every copy is the newest, so that case takes a single lookup.
        if let Some((old_position, (newest_source, _))) = self.newest.move_entry(id, position)
            && *newest_source != source
        {
            self.newest.move_entry(id, old_position);
            self.superseded.entry((id, source)).and_modify(|copy| copy.0 = position);
        }
    }

    pub fn remove_copy(&mut self, source: ShardId, id: ObjectId) {
        if self.newest.get_entry(id).is_none_or(|(_, (known_source, _))| *known_source != source) {
            return drop(self.superseded.remove(&(id, source)));
        }
        self.newest.remove_entry(id);
        let others = self.superseded.range((id, ShardId(0))..=(id, ShardId(u16::MAX)));
        let next = others.max_by_key(|(_, (_, copy))| copy.get_meta().migration_count);
        if let Some((&key, _)) = next {
            let (position, copy) = self.superseded.remove(&key).expect("it was just found");
            self.newest.insert_entry(id, position, (key.1, copy));
        }
    }

    /// Removes every copy from `source`, in time proportional to the number of all copies.
    pub fn remove_source(&mut self, source: ShardId) {
        self.superseded.retain(|(_, other), _| *other != source);
        let entries = self.newest.list_entries().filter(|(.., (other, _))| *other == source);
        for id in Vec::from_iter(entries.map(|(id, ..)| id)) {
            self.remove_copy(source, id);
        }
    }
}
