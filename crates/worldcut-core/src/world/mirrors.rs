//! Read-only copies of the objects that other shards hold near this one.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use worldcut_protocol::codec;
use worldcut_protocol::ids::{ObjectId, ShardId};
use worldcut_protocol::rows::{Meta, RowKey, tag};
use worldcut_protocol::topology::Position;

use super::grid::{Grid, Located};
use super::id_map::IdMap;
use super::{Object, Value};
use crate::api::{Game, HEIGHT_TAG, find_height_row};

/// A copy that is already outdated may still arrive for this many rounds.
const LATE_COPY_ROUNDS: u8 = 3;

/// What other objects and players can see of an object, beside its position.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Mirror {
    meta: Value,
    /// The rows of the visible components, by type tag and then by key, and then a member's height.
    rows: Box<[(u32, u64, Value)]>,
}

impl Mirror {
    pub(super) fn new(game: &Game, object: &Object) -> Self {
        let rows = list_component_rows(game.visible_tags.iter(), object)
            .map(|(tag, key, row)| (tag, key, row.clone()));
        // The leading 0 is the version that starts every component's row.
        let height = find_height_row(object).map(|(key, height)| {
            (HEIGHT_TAG, key, Value::from_parts(&[&[0], height.bytes.0], &mut Vec::new()))
        });
        let meta = object.get_row(RowKey::META).expect("an object with a position exists").clone();
        Self { meta, rows: rows.chain(height).collect() }
    }

    /// Returns whether [`Self::new`] would return an equal mirror.
    pub(super) fn equals_object(&self, game: &Game, object: &Object) -> bool {
        let rows = list_component_rows(game.visible_tags.iter(), object);
        let copies = self.list_rows().filter(|(type_tag, ..)| *type_tag != HEIGHT_TAG);
        object.get_row(RowKey::META).is_some_and(|meta| meta[..] == self.meta[..])
            && rows.map(|it| (it.0, it.1, &it.2[..])).eq(copies.map(|it| (it.0, it.1, &it.2[..])))
            && find_height_row(object).map(|(_, it)| it.bytes.0) == self.get_height_bytes()
    }

    /// Returns 0 unless the object is in a space with a height.
    pub(super) fn get_height(&self) -> f32 {
        let bytes = self.get_height_bytes().and_then(<[u8]>::first_chunk);
        bytes.map_or(0.0, |bytes| f32::from_le_bytes(*bytes))
    }

    fn get_height_bytes(&self) -> Option<&[u8]> {
        self.rows.last().filter(|row| row.0 == HEIGHT_TAG).map(|row| &row.2[1..])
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

/// The copy of an object that can be read.
struct NewestCopy {
    /// `None` only while the copy is being removed.
    position: Option<Position>,
    index_in_bucket: u32,
    source: ShardId,
    /// A move does not read it, so it is kept out of the dense array.
    mirror: Box<Mirror>,
}

impl Located for NewestCopy {
    #[inline]
    fn get_position(&self) -> Option<Position> {
        self.position
    }

    #[inline]
    fn get_index_in_bucket(&self) -> usize {
        self.index_in_bucket as usize
    }

    fn set_index_in_bucket(&mut self, index: usize) {
        self.index_in_bucket = index as u32;
    }
}

/// The mirrors that a shard has, by their source. While an object migrates it has several
/// sources, and only the copy with the highest migration count can be read.
#[derive(Default)]
pub(crate) struct MirrorStore {
    newest: IdMap<NewestCopy>,
    pub(super) grid: Grid,
    superseded: BTreeMap<(ObjectId, ShardId), (Position, Mirror)>,
    /// For an object whose newest copy is gone: the migration count below which its copies stay
    /// superseded, and the number of rounds for which the entry lasts even without such a copy.
    min_migration_counts: BTreeMap<ObjectId, (u64, u8)>,
}

/// Returns the keys of `id` in a map by object and shard.
pub(super) fn build_key_range(id: ObjectId) -> RangeInclusive<(ObjectId, ShardId)> {
    (id, ShardId(0))..=(id, ShardId(u16::MAX))
}

impl MirrorStore {
    pub(super) fn get_mirror(&self, id: ObjectId) -> Option<(Position, &Mirror)> {
        let newest = self.newest.get(id)?;
        Some((newest.position?, &newest.mirror))
    }

    pub(super) fn get_source(&self, id: ObjectId) -> Option<ShardId> {
        self.newest.get(id).map(|newest| newest.source)
    }

    /// Prefetches what [`Self::move_copy`] touches for a chunk of `ids`.
    #[inline]
    pub(super) fn prefetch_copies(&self, ids: impl Iterator<Item = ObjectId> + Clone) {
        self.grid.prefetch_objects(self.newest.prefetch_entries(ids));
    }

    /// Adds or replaces the copy from `source`.
    pub(super) fn put_copy(
        &mut self,
        source: ShardId,
        id: ObjectId,
        position: Position,
        copy: Mirror,
    ) {
        if self.is_outdated(id, &copy) {
            return drop(self.superseded.insert((id, source), (position, copy)));
        }
        if let Some(index) = self.newest.find_index(id) {
            let known_source = self.newest[index].source;
            if known_source != source && self.newest[index].mirror.is_newer_than(&copy) {
                return drop(self.superseded.insert((id, source), (position, copy)));
            }
            let old = self.remove_newest(index);
            if known_source != source {
                self.superseded.remove(&(id, source));
                self.superseded.insert((id, known_source), old);
            }
        } else if self.min_migration_counts.contains_key(&id) {
            self.superseded.remove(&(id, source));
        }
        self.insert_newest(source, id, position, copy);
    }

    /// Moves the copy from `source`, which must exist.
    #[inline]
    pub(super) fn move_copy(&mut self, source: ShardId, id: ObjectId, position: Position) {
        if let Some(index) = self.find_newest(source, id) {
            let before = self.newest[index].position.replace(position);
            self.grid.update_object(&mut self.newest, index, before);
        } else {
            self.superseded.entry((id, source)).and_modify(|copy| copy.0 = position);
        }
    }

    pub(super) fn remove_copy(&mut self, source: ShardId, id: ObjectId) {
        let Some(index) = self.find_newest(source, id) else {
            return drop(self.superseded.remove(&(id, source)));
        };
        let (_, removed) = self.remove_newest(index);
        let others = self.superseded.range(build_key_range(id));
        let next = others.max_by_key(|(_, (_, copy))| copy.get_meta().migration_count);
        let Some((&key, (_, next))) = next else { return };
        if removed.is_newer_than(next) {
            self.min_migration_counts.insert(id, (removed.get_meta().migration_count, 0));
        } else {
            let (position, copy) = self.superseded.remove(&key).expect("it was just found");
            self.insert_newest(key.1, id, position, copy);
        }
    }

    /// Hides the copies of `id` with a count below `migration_count`, until their sources remove them.
    pub(super) fn hide_older_copies(&mut self, id: ObjectId, migration_count: u64) {
        let entry = self.min_migration_counts.entry(id).or_default();
        *entry = (entry.0.max(migration_count), LATE_COPY_ROUNDS);
        if let Some(index) = self.newest.find_index(id)
            && self.is_outdated(id, &self.newest[index].mirror)
        {
            let source = self.newest[index].source;
            let copy = self.remove_newest(index);
            self.superseded.insert((id, source), copy);
        }
    }

    /// Call this between deltas, since one delta removes a departed object's copy and adds it again.
    pub(super) fn prune_migration_counts(&mut self) {
        self.min_migration_counts.retain(|id, (_, round_count)| {
            *round_count = round_count.saturating_sub(1);
            *round_count > 0 || self.superseded.range(build_key_range(*id)).next().is_some()
        });
    }

    fn is_outdated(&self, id: ObjectId, copy: &Mirror) -> bool {
        let min_count = self.min_migration_counts.get(&id);
        min_count.is_some_and(|(min_count, _)| copy.get_meta().migration_count < *min_count)
    }

    /// Removes every copy from `source`, in time proportional to the number of all copies.
    pub(super) fn remove_source(&mut self, source: ShardId) {
        self.superseded.retain(|(_, other), _| *other != source);
        let copies = self.newest.iter().filter(|(_, newest)| newest.source == source);
        for id in Vec::from_iter(copies.map(|(id, _)| id)) {
            self.remove_copy(source, id);
        }
    }

    /// Returns the index of the newest copy of `id`, if that is from `source`.
    #[inline]
    fn find_newest(&self, source: ShardId, id: ObjectId) -> Option<usize> {
        self.newest.find_index(id).filter(|index| self.newest[*index].source == source)
    }

    fn insert_newest(&mut self, source: ShardId, id: ObjectId, position: Position, copy: Mirror) {
        let newest = NewestCopy {
            position: Some(position),
            index_in_bucket: 0,
            source,
            mirror: copy.into(),
        };
        let index = self.newest.push_entry(id, newest);
        self.grid.update_object(&mut self.newest, index, None);
    }

    fn remove_newest(&mut self, index: usize) -> (Position, Mirror) {
        let before = self.newest[index].position.take();
        self.grid.update_object(&mut self.newest, index, before);
        (before.expect("each copy has a position"), *self.newest.swap_remove(index).mirror)
    }
}
