//! Binary view frames, and the view that a receiver builds from them.
//!
//! A keyframe replaces the view, and a difference changes it. Both are a [`Header`] followed by
//! one record for each object that changed. All values are in postcard's encoding, which
//! `docs/protocol.md` spells out for other languages.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A record starts with the difference between its object's handle and that of the previous
/// record, above this many flag bits. A record without flags removes the object.
pub const FLAG_BITS: u32 = 3;
/// The id and kind follow. The object starts at (0, 0), without components.
pub const FLAG_ENTERED: u32 = 1;
/// For `x` and `y`, the wrapping difference between the new and the old bits follows, as an `i32`.
pub const FLAG_MOVED: u32 = 2;
/// A list of [`RowEdit`] follows.
pub const FLAG_EDITED: u32 = 4;

/// The start of a view frame.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Header {
    /// The frame replaces the whole view.
    Keyframe {
        /// The tick at which the frame was built.
        tick: u64,
        /// What holds for this frame and the differences that follow it.
        scope: Scope,
    },
    /// The frame changes the previous view.
    Difference {
        /// The tick at which the frame was built.
        tick: u64,
    },
}

/// Added to the first byte of a [`Header`] that the number of the player's last input follows.
const INPUT_TYPE_FLAG: u8 = 4;

impl Header {
    /// Appends the header to `frame`, with the number of the last input that the view accounts for.
    pub fn encode_into(&self, input_number: Option<u64>, frame: &mut Vec<u8>) {
        let start = frame.len();
        append_value(self, frame);
        if let Some(number) = input_number {
            frame[start] |= INPUT_TYPE_FLAG;
            append_value(&number, frame);
        }
    }
}

fn append_value(value: &impl Serialize, frame: &mut Vec<u8>) {
    postcard::to_extend(value, frame).expect("a Vec takes every write");
}

/// The values that are constant from one keyframe to the next.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Scope {
    /// The generation in which the view was built.
    pub generation: u32,
    /// The handle of the observer's own object.
    pub own_handle: u32,
    /// The width and height at which the map wraps.
    pub map_size: [f32; 2],
}

/// A change to an object's list of component rows. `index` counts after the earlier edits.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum RowEdit<'a> {
    /// Removes a row.
    Remove {
        /// The row's index in the list.
        index: usize,
    },
    /// Replaces a row's value.
    Replace {
        /// The row's index in the list.
        index: usize,
        /// The row's new value.
        json: &'a str,
    },
    /// Inserts a row.
    Insert {
        /// The row's index in the list.
        index: usize,
        /// The name of the row's component.
        name: &'a str,
        /// The row's key within its component.
        key: u64,
        /// The row's new value.
        json: &'a str,
    },
}

/// The first byte of a message that has a part of a view frame, with more parts to follow.
pub const FRAGMENT_TYPE: u8 = 2;
/// The first byte of the message that has the last part.
pub const LAST_FRAGMENT_TYPE: u8 = 3;

/// Joins the parts of a large view frame. Other frames between them show that the gateway runs.
#[derive(Debug, Default)]
pub struct Fragments(Vec<u8>);

impl Fragments {
    /// Returns the frame that `message` is or completes.
    pub fn add_message(&mut self, message: Bytes) -> Option<Bytes> {
        let [message_type @ (FRAGMENT_TYPE | LAST_FRAGMENT_TYPE), part @ ..] = &message[..] else {
            return Some(message);
        };
        self.0.extend_from_slice(part);
        (*message_type == LAST_FRAGMENT_TYPE).then(|| std::mem::take(&mut self.0).into())
    }
}

/// Returns whether `frame` starts with a [`Header`] or is a fragment, as no JSON text does.
pub fn is_view_frame(frame: &[u8]) -> bool {
    matches!(frame.first(), Some(0..=5))
}

/// Returns whether `frame` is a view frame that needs no earlier one.
pub fn is_keyframe(frame: &[u8]) -> bool {
    matches!(frame.first(), Some(&(0 | INPUT_TYPE_FLAG)))
}

/// Why a view frame cannot be applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ViewError {
    /// The frame cannot be decoded.
    #[error("a view frame has an invalid value {remaining_bytes} bytes before its end")]
    InvalidValue {
        /// The distance of the invalid value from the frame's end.
        remaining_bytes: usize,
    },
    /// A difference arrived before any keyframe.
    #[error("a view difference has no preceding keyframe")]
    MissingKeyframe,
    /// The frame changes an object that is not in the view.
    #[error("a view frame changes handle {handle}, which is not in the view")]
    UnknownHandle {
        /// The object's handle.
        handle: u32,
    },
    /// The frame edits a row that the object does not have.
    #[error("a view frame edits row {index} of an object with {row_count} rows")]
    UnknownRow {
        /// The index of the edit.
        index: usize,
        /// The number of rows that the object has.
        row_count: usize,
    },
}

/// What one player sees.
#[derive(Debug, Default)]
pub struct View {
    scope: Option<Scope>,
    tick: u64,
    input_number: Option<u64>,
    /// In order of handle.
    objects: Vec<Object>,
}

#[derive(Debug)]
struct Object {
    handle: u32,
    position: [f32; 2],
    /// Whether [`Details::json`] is current.
    is_encoded: bool,
    /// The current frame has removed it.
    is_removed: bool,
    /// Boxed, so that a move touches one cache line.
    details: Box<Details>,
}

#[derive(Debug, Default)]
struct Details {
    id: u64,
    kind: String,
    rows: VecDeque<Row>,
    /// The encoded `components` field. An edit clears it.
    components_json: Vec<u8>,
    json: Vec<u8>,
}

#[derive(Debug)]
struct Row {
    name: String,
    key: u64,
    json: String,
}

impl View {
    /// Applies a keyframe, or the difference that follows the last frame. After an error, only a
    /// keyframe succeeds.
    pub fn apply_frame(&mut self, mut frame: &[u8]) -> Result<(), ViewError> {
        let previous_scope = self.scope.take();
        let type_error = ViewError::InvalidValue { remaining_bytes: frame.len() };
        let (frame_type, tick): (u8, u64) = read_value(&mut frame)?;
        let scope = match frame_type & !INPUT_TYPE_FLAG {
            0 => {
                self.objects.clear();
                read_value(&mut frame)?
            }
            1 => previous_scope.ok_or(ViewError::MissingKeyframe)?,
            _ => return Err(type_error),
        };
        let has_input = frame_type & INPUT_TYPE_FLAG != 0;
        self.input_number = has_input.then(|| read_value(&mut frame)).transpose()?;
        let (mut handle, sorted_count, mut has_removals) = (0u32, self.objects.len(), false);
        while !frame.is_empty() {
            let prefix: u32 = read_value(&mut frame)?;
            let error = ViewError::InvalidValue { remaining_bytes: frame.len() };
            handle = handle.checked_add(prefix >> FLAG_BITS).ok_or(error)?;
            let flags = prefix % (1 << FLAG_BITS);
            self.apply_record(handle, flags, sorted_count, &mut frame)?;
            has_removals |= flags == 0;
        }
        if self.objects.len() > sorted_count {
            self.objects.sort_by_key(|object| object.handle);
        }
        if has_removals {
            self.objects.retain(|object| !object.is_removed);
        }
        (self.tick, self.scope) = (tick, Some(scope));
        Ok(())
    }

    /// Returns the number of the player's last input that had run when the last frame was built.
    pub fn get_input_number(&self) -> Option<u64> {
        self.input_number
    }

    /// The objects that enter in this frame follow the first `sorted_count`, and removed ones stay.
    fn apply_record(
        &mut self,
        handle: u32,
        flags: u32,
        sorted_count: usize,
        frame: &mut &[u8],
    ) -> Result<(), ViewError> {
        let mut found = match self.objects.last() {
            Some(last) if last.handle == handle => Some(self.objects.len() - 1),
            _ => self.objects[..sorted_count].binary_search_by_key(&handle, |it| it.handle).ok(),
        };
        if flags & FLAG_ENTERED != 0 {
            let (id, kind) = read_value(frame)?;
            let details = Box::new(Details { id, kind, ..Details::default() });
            let object = Object {
                handle,
                position: [0.0; 2],
                is_encoded: false,
                is_removed: false,
                details,
            };
            match found {
                Some(index) => self.objects[index] = object,
                None => self.objects.push(object),
            }
            found = found.or(Some(self.objects.len() - 1));
        }
        let object = found.map(|index| &mut self.objects[index]).filter(|it| !it.is_removed);
        let object = object.ok_or(ViewError::UnknownHandle { handle })?;
        object.is_encoded = false;
        if flags & FLAG_MOVED != 0 {
            for coordinate in &mut object.position {
                let bits = coordinate.to_bits().wrapping_add_signed(read_value(frame)?);
                *coordinate = f32::from_bits(bits);
            }
        }
        if flags & FLAG_EDITED != 0 {
            object.details.apply_edits(frame)?;
        }
        object.is_removed = flags == 0;
        Ok(())
    }

    /// Applies `frame`, and returns the whole view as an `update` frame: the observer, and then the
    /// other objects by distance and id.
    pub fn convert_to_update(&mut self, frame: &[u8]) -> Result<Bytes, ViewError> {
        self.apply_frame(frame)?;
        let Scope { generation, own_handle, map_size } = self.scope.expect("apply_frame sets it");
        let own = self.objects.iter().find(|object| object.handle == own_handle);
        let center = own.map_or([0.0; 2], |own| own.position);
        let mut ranked = Vec::from_iter(self.objects.iter_mut().map(|object| {
            // The bits of a number that is not negative sort as it does.
            let distance = measure_squared_distance(center, object.position, map_size).to_bits();
            ((object.handle != own_handle, distance, object.details.id), object.encode_json())
        }));
        ranked.sort_unstable_by_key(|(rank, _)| *rank);

        let tick = self.tick;
        let input = self.input_number.map(|it| format!(r#""input":{it},"#)).unwrap_or_default();
        let mut update = format!(
            r#"{{"type":"update","generation":{generation},"tick":{tick},{input}"objects":["#
        )
        .into_bytes();
        update.reserve_exact(ranked.iter().map(|(_, json)| json.len() + 1).sum::<usize>() + 2);
        for (_, json) in ranked {
            update.extend_from_slice(json);
            update.push(b',');
        }
        close_list(&mut update, b"]}");
        Ok(update.into())
    }
}

impl Object {
    fn encode_json(&mut self) -> &[u8] {
        let Details { id, kind, rows, components_json, json } = &mut *self.details;
        if !std::mem::replace(&mut self.is_encoded, true) {
            if components_json.is_empty() && !rows.is_empty() {
                encode_components(rows, components_json);
            }
            json.clear();
            append_json(json, r#"{"id":""#, id);
            append_json(json, r#"","kind":"#, kind);
            append_json(json, r#","x":"#, &self.position[0]);
            append_json(json, r#","y":"#, &self.position[1]);
            json.extend_from_slice(components_json);
            json.push(b'}');
        }
        json
    }
}

impl Details {
    /// Rotates each edited row to the front, so that edits in order of index take linear time.
    fn apply_edits(&mut self, frame: &mut &[u8]) -> Result<(), ViewError> {
        self.components_json.clear();
        let (rows, mut front_index) = (&mut self.rows, 0);
        for _ in 0..read_value::<usize>(frame)? {
            let (edit, row_count) = (read_value(frame)?, rows.len());
            let (RowEdit::Remove { index }
            | RowEdit::Replace { index, .. }
            | RowEdit::Insert { index, .. }) = edit;
            if index >= row_count + usize::from(matches!(edit, RowEdit::Insert { .. })) {
                return Err(ViewError::UnknownRow { index, row_count });
            }
            match index.checked_sub(front_index) {
                Some(distance) => rows.rotate_left(distance),
                None => rows.rotate_right(front_index - index),
            }
            front_index = index;
            match edit {
                RowEdit::Remove { .. } => drop(rows.pop_front()),
                RowEdit::Replace { json, .. } => json.clone_into(&mut rows[0].json),
                RowEdit::Insert { name, key, json, .. } => {
                    rows.push_front(Row { name: name.into(), key, json: json.into() });
                }
            }
        }
        rows.rotate_right(front_index);
        Ok(())
    }
}

/// Appends the `components` field: by the name of the type, and then by key.
fn encode_components(rows: &VecDeque<Row>, json: &mut Vec<u8>) {
    let mut components = BTreeMap::<_, BTreeMap<_, _>>::new();
    for row in rows {
        components.entry(&row.name).or_default().insert(row.key, &row.json);
    }
    json.extend_from_slice(br#","components":{"#);
    for (name, values) in components {
        append_json(json, "", name);
        json.extend_from_slice(b":{");
        for (key, value) in values {
            append_json(json, "\"", &key);
            json.extend_from_slice(b"\":");
            json.extend_from_slice(value.as_bytes());
            json.push(b',');
        }
        close_list(json, b"},");
    }
    close_list(json, b"}");
}

fn append_json(json: &mut Vec<u8>, prefix: &str, value: &impl Serialize) {
    json.extend_from_slice(prefix.as_bytes());
    serde_json::to_writer(json, value).expect("a number or a string is valid JSON");
}

/// Replaces the comma after the last element, if there is one, with `suffix`.
fn close_list(json: &mut Vec<u8>, suffix: &[u8]) {
    json.pop_if(|byte| *byte == b',');
    json.extend_from_slice(suffix);
}

/// Uses `f64`, so that every language computes the same order.
fn measure_squared_distance(from: [f32; 2], to: [f32; 2], map_size: [f32; 2]) -> f64 {
    let [x, y] = [0, 1].map(|axis| {
        let offset = (f64::from(to[axis]) - f64::from(from[axis])).abs();
        offset.min(f64::from(map_size[axis]) - offset)
    });
    x * x + y * y
}

fn read_value<'a, T: Deserialize<'a>>(frame: &mut &'a [u8]) -> Result<T, ViewError> {
    let (value, rest) = postcard::take_from_bytes(frame)
        .map_err(|_| ViewError::InvalidValue { remaining_bytes: frame.len() })?;
    *frame = rest;
    Ok(value)
}
