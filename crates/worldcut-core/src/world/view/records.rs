//! Encodes each watched object once in a round, for all its observers.

use std::cmp::Ordering;
use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use foldhash::fast::FixedState;
use slab::Slab;
use worldcut_client::view::{FLAG_EDITED, FLAG_ENTERED, FLAG_MOVED, RowEdit};
use worldcut_protocol::codec::encode_into;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::rows::Typed;
use worldcut_protocol::topology::Position;

use crate::api::{Game, TypedExt, find_height_row, find_space_row};
use crate::world::grid::BucketSet;
use crate::world::mirrors::list_component_rows;
use crate::world::prefetch::prefetch_value;
use crate::world::{Shard, Value};

/// Names an object in the frames of one zone. It is reused after a round in which no player saw it.
pub(super) type Handle = u32;

/// An object's own player can see more of it than others do, and then has a record of its own.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct RecordKey {
    id: ObjectId,
    /// A shard can briefly have mirrors of one object on two maps.
    space: Option<ObjectId>,
    has_owner_rows: bool,
}

#[derive(Default)]
pub(super) struct Records {
    handles: HashMap<RecordKey, Handle, FixedState>,
    objects: Slab<WatchedObject>,
    /// The bodies of this round's records.
    buffer: Vec<u8>,
}

/// An object as of the last round in which it was refreshed.
struct WatchedObject {
    key: RecordKey,
    kind: Box<str>,
    position_bits: [u32; 2],
    /// In order of type tag and key.
    rows: VecDeque<Row>,
    /// For observers that saw the object in the previous round. `None` until it is refreshed.
    difference: Option<Record>,
    /// For the others. `None` until one needs it.
    entry: Option<Record>,
    /// Whether a view of this round has the object.
    is_watched: bool,
}

#[derive(Clone)]
struct Record {
    flags: u32,
    body: Range<usize>,
}

struct Row {
    tag: u32,
    key: u64,
    version: u16,
    bytes: Value,
    json: String,
}

impl Row {
    /// Returns `None` for a component that this build cannot read, or does not show.
    fn encode(game: &Game, key: u64, value: Typed) -> Option<Self> {
        game.view_names.get_name(value.tag)?;
        let json = String::from_utf8(game.convert_for_client(value)?).ok()?;
        let (tag, version, bytes) = (value.tag, value.version, Value::from(value.bytes.0));
        Some(Self { tag, key, version, bytes, json })
    }

    fn has_value(&self, value: Typed) -> bool {
        self.version == value.version && self.bytes[..] == *value.bytes.0
    }

    fn build_insertion<'a>(&'a self, game: &'a Game, index: usize) -> RowEdit<'a> {
        let name = game.view_names.get_name(self.tag).expect("`Row::encode` has found it");
        RowEdit::Insert { index, name, key: self.key, json: &self.json }
    }
}

impl Records {
    /// Requests every record in the order of memory. A round visits them all, in another order.
    pub(super) fn prefetch_records(&self) {
        self.handles.keys().for_each(prefetch_value);
        self.objects.iter().for_each(|(_, object)| prefetch_value(object));
    }

    /// Refreshes an object that a search of `shard` has found in `space`. Its rows are read again only if it
    /// was or is in one of the `edited_buckets`.
    pub(super) fn refresh_visible_object(
        &mut self,
        game: &Game,
        shard: &Shard,
        (space, id): (Option<ObjectId>, ObjectId),
        position: Position,
        edited_buckets: &BucketSet,
    ) -> Handle {
        let key = RecordKey { id, space, has_owner_rows: false };
        let is_edited = |position| edited_buckets.contains_point(position);
        self.refresh_object(game, key, shard, position, is_edited, || {
            shard
                .get_visible(space, id)
                .into_iter()
                .flat_map(|visible| visible.list_components(game))
        })
    }

    /// Refreshes an object of `shard` as its own player sees it.
    pub(super) fn refresh_own_object(
        &mut self,
        game: &Game,
        shard: &Shard,
        id: ObjectId,
        position: Position,
    ) -> Handle {
        let space = shard.table.indexes.spaces.get_space(id);
        let has_owner_rows = !game.owner_only_tags.is_empty() || space.is_some();
        let key = RecordKey { id, space, has_owner_rows };
        let is_edited = |_| true;
        self.refresh_object(game, key, shard, position, is_edited, || {
            let object = shard.table.get_object(id).expect("a player has a connection row");
            let rows = list_component_rows(game.visible_tags.union(&game.owner_only_tags), object);
            let rows =
                rows.filter_map(|(tag, key, row)| Some((key, Typed::from_row(tag, row).ok()?)));
            rows.chain(find_height_row(object)).chain(find_space_row(object))
        })
    }

    /// Returns the handle of `key`. The first call in a round encodes what has changed, for which
    /// `list_rows` returns the rows in order of type tag and key.
    fn refresh_object<'a, R: Iterator<Item = (u64, Typed<'a>)>>(
        &mut self,
        game: &Game,
        key: RecordKey,
        shard: &Shard,
        Position { x, y }: Position,
        is_edited: impl Fn(Position) -> bool,
        list_rows: impl FnOnce() -> R,
    ) -> Handle {
        let mut is_new = false;
        let handle = *self.handles.entry(key).or_insert_with(|| {
            is_new = true;
            self.objects.insert(WatchedObject {
                key,
                kind: shard.get_visible(key.space, key.id).map_or("", |it| it.get_kind()).into(),
                position_bits: [0; 2],
                rows: VecDeque::new(),
                difference: None,
                entry: None,
                is_watched: false,
            }) as Handle
        });
        let (object, buffer) = (&mut self.objects[handle as usize], &mut self.buffer);
        if object.difference.is_none() {
            let (start, bits, mut flags) = (buffer.len(), [x, y].map(f32::to_bits), 0);
            let points = [object.position_bits.map(f32::from_bits), [x, y]];
            let may_have_new_rows =
                is_new || points.iter().any(|&[x, y]| is_edited(Position { x, y }));
            if bits != object.position_bits {
                encode_move(std::mem::replace(&mut object.position_bits, bits), bits, buffer);
                flags |= FLAG_MOVED;
            }
            if may_have_new_rows && update_rows(game, &mut object.rows, list_rows(), buffer) {
                flags |= FLAG_EDITED;
            }
            object.difference = Some(Record { flags, body: start..buffer.len() });
        }
        handle
    }

    /// Returns the flags and the body of an object's changes in this round, if it has any.
    pub(super) fn get_difference(&self, handle: Handle) -> Option<(u32, &[u8])> {
        let Record { flags, body } = self.objects[handle as usize].difference.clone()?;
        (flags != 0).then(|| (flags, &self.buffer[body]))
    }

    /// Returns the flags and the body of the record that adds an object to a view.
    pub(super) fn encode_entry(&mut self, game: &Game, handle: Handle) -> (u32, &[u8]) {
        let (object, buffer) = (&mut self.objects[handle as usize], &mut self.buffer);
        let record = object.entry.get_or_insert_with(|| {
            let (start, mut flags) = (buffer.len(), FLAG_ENTERED | FLAG_MOVED);
            encode_into(&(object.key.id.0, &object.kind), buffer);
            encode_move([0; 2], object.position_bits, buffer);
            if !object.rows.is_empty() {
                encode_into(&object.rows.len(), buffer);
                for (index, row) in object.rows.iter().enumerate() {
                    encode_into(&row.build_insertion(game, index), buffer);
                }
                flags |= FLAG_EDITED;
            }
            Record { flags, body: start..buffer.len() }
        });
        (record.flags, &buffer[record.body.clone()])
    }

    pub(super) fn get_id(&self, handle: Handle) -> ObjectId {
        self.objects[handle as usize].key.id
    }

    pub(super) fn mark_watched(&mut self, handle: Handle) {
        self.objects[handle as usize].is_watched = true;
    }

    /// Forgets the objects that are in no view.
    pub(super) fn finish_round(&mut self) {
        self.buffer.clear();
        self.objects.retain(|_, object| {
            (object.difference, object.entry) = (None, None);
            let is_watched = std::mem::take(&mut object.is_watched);
            if !is_watched {
                self.handles.remove(&object.key);
            }
            is_watched
        });
    }
}

fn encode_move(old_bits: [u32; 2], new_bits: [u32; 2], buffer: &mut Vec<u8>) {
    let differences = [0, 1].map(|axis| new_bits[axis].wrapping_sub(old_bits[axis]) as i32);
    encode_into(&differences, buffer);
}

/// Makes `rows` equal to `current`. If that takes edits, appends them and returns true.
fn update_rows<'a>(
    game: &Game,
    rows: &mut VecDeque<Row>,
    current: impl Iterator<Item = (u64, Typed<'a>)>,
    buffer: &mut Vec<u8>,
) -> bool {
    let (mut edits, mut edit_count) = (Vec::new(), 0usize);
    let mut push_edit = |edit: RowEdit| {
        encode_into(&edit, &mut edits);
        edit_count += 1;
    };
    // Each old row leaves at the front, and the `index` finished ones are at the back.
    let (mut current, mut index) = (current.peekable(), 0);
    loop {
        let order = match (rows.front().filter(|_| index < rows.len()), current.peek()) {
            (Some(row), Some((key, value))) => (row.tag, row.key).cmp(&(value.tag, *key)),
            (Some(_), None) => Ordering::Less,
            (None, Some(_)) => Ordering::Greater,
            (None, None) => break,
        };
        let value = current.next_if(|_| order.is_ge());
        if order.is_eq() && value.is_some_and(|(_, value)| rows[0].has_value(value)) {
            rows.rotate_left(1);
            index += 1;
            continue;
        }
        match value.and_then(|(key, value)| Row::encode(game, key, value)) {
            Some(row) if order.is_eq() => {
                push_edit(RowEdit::Replace { index, json: &row.json });
                rows[0] = row;
                rows.rotate_left(1);
                index += 1;
            }
            Some(row) => {
                push_edit(row.build_insertion(game, index));
                rows.push_back(row);
                index += 1;
            }
            None if order.is_le() => {
                push_edit(RowEdit::Remove { index });
                rows.pop_front();
            }
            None => {}
        }
    }
    if edit_count > 0 {
        encode_into(&edit_count, buffer);
        buffer.append(&mut edits);
    }
    edit_count > 0
}
