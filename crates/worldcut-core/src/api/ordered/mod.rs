//! Ordered indexes on an object's component rows (`journal/decisions/ordered-indexes.md`).
//!
//! An index is a B+ tree with counts, whose nodes are rows of the same object. It is therefore staged,
//! undone, saved and migrated with the component, and only a patch or a repair makes it rebuild.
//! A leaf entry is the encoded index key, followed by the row's key in 8 big-endian bytes.

mod builds;
mod check;
mod key;
mod node;
mod reader;
mod tree;

use std::any::type_name;

use serde::{Deserialize, Serialize};
use worldcut_protocol::codec;
use worldcut_protocol::rows::{RowKey, Typed, tag};

pub(crate) use self::builds::IndexBuilds;
pub(crate) use self::check::IndexCheck;
pub use self::key::IndexKey;
pub use self::reader::{IndexReader, IndexRows};
use self::tree::{Stale, Tree, TreeWriter};
use super::{Component, Context, Game, Key, MAX_TAG, Result, Stored, TypedExt, check_size};

/// The most bytes in the encoding of an index key. A number takes up to 9, and a string its length plus 2.
pub const MAX_INDEX_KEY_BYTES: usize = 240;

/// An order of the rows that one object has of a component. Implement it on a marker type, register
/// that with [`Game::add_index`], and read it with [`Context::get_index`].
pub trait OrderedIndex: 'static {
    /// Identifies the index in the archive. It shares its range with [`Stored::TAG`].
    const TAG: u32;
    /// Increment it whenever [`Self::get_key`] changes, or the patch is refused. The index is then rebuilt, as it is after a
    /// new version of the component.
    const VERSION: u16 = 0;
    /// The component whose rows are ordered.
    type Component: Component;
    /// What they are ordered by. Rows with equal keys are ordered by their row keys.
    type Key: IndexKey;

    /// Returns the key of a row, or `None` to omit that row. It must depend only on its arguments.
    fn get_key(row_key: RowKeyOf<Self>, value: &Self::Component) -> Option<Self::Key>;
}

type LeafEntry = Vec<u8>;
type RowKeyOf<I> = <<I as OrderedIndex>::Component as Component>::Key;

/// An [`OrderedIndex`] without its types.
#[derive(Clone, Copy)]
pub(super) struct IndexType {
    pub(super) tag: u32,
    component_tag: u32,
    /// Those of the index and of the component.
    versions: [u16; 2],
    /// Returns the leaf entry of a component's row with the given key.
    encode_entry: fn(u64, &[u8]) -> Result<Option<LeafEntry>>,
}

/// The row with key 0. It is absent while the object has no row of the component, or has had none
/// written or read through the index since the patch that added it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Header {
    versions: [u16; 2],
    state: State,
    tree: Tree,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum State {
    Ready,
    /// The nodes are outdated, and are being removed.
    Clearing,
    /// The tree has exactly the component's rows with a key up to this one.
    Building(Option<u64>),
}

impl IndexType {
    fn new<I: OrderedIndex>() -> Self {
        Self {
            tag: I::TAG,
            component_tag: I::Component::TAG,
            versions: [I::VERSION, I::Component::VERSION],
            encode_entry: |key, row| {
                encode_entry::<I>(key, &Typed::from_row(I::Component::TAG, row)?.decode()?)
            },
        }
    }

    fn get_row_tag(&self) -> u32 {
        tag::FIRST_COMPONENT + self.tag
    }

    fn get_component_row_tag(&self) -> u32 {
        tag::FIRST_COMPONENT + self.component_tag
    }

    fn decode_header(&self, row: &[u8]) -> Header {
        codec::decode::<(u8, Header)>(row)
            .map_or(self.create_header(State::Clearing), |(_, header)| header)
    }

    fn create_header(&self, state: State) -> Header {
        Header { versions: self.versions, state, tree: Tree::default() }
    }
}

fn encode_entry<I: OrderedIndex>(row_key: u64, value: &I::Component) -> Result<Option<Vec<u8>>> {
    let Some(key) = I::get_key(Key::from_u64(row_key), value) else { return Ok(None) };
    let mut entry = key::encode_key(&key);
    if entry.len() > MAX_INDEX_KEY_BYTES {
        check_size(&format!("a key of {}", type_name::<I>()), entry.len(), MAX_INDEX_KEY_BYTES)?;
    }
    entry.extend(row_key.to_be_bytes());
    Ok(Some(entry))
}

impl Game {
    /// Registers an index and its component. Every object that has rows of the component keeps it.
    ///
    /// # Panics
    /// If `I` is registered twice.
    pub fn add_index<I: OrderedIndex>(&mut self) {
        const { assert!(I::TAG <= MAX_TAG, "the tag of an index is above MAX_TAG") };
        self.add_component::<I::Component>();
        self.add_raw_type::<I>(I::TAG);
        let indexes = self.indexes.entry(I::Component::TAG).or_default();
        assert!(
            indexes.iter().all(|it| it.tag != I::TAG),
            "{} is registered twice",
            type_name::<I>()
        );
        indexes.push(IndexType::new::<I>());
    }

    /// Returns whether the rows with the type tag `tag` are the nodes of an index.
    #[doc(hidden)]
    pub fn is_index(&self, tag: u32) -> bool {
        self.indexes.values().flatten().any(|index| index.tag == tag)
    }
}

impl Context<'_> {
    /// Accounts for a row of the component with `type_tag` that is about to become `new_row`.
    #[inline]
    pub(super) fn update_indexes(&mut self, type_tag: u32, key: u64, new_row: Option<&[u8]>) {
        let Some(indexes) = self.game.indexes.get(&type_tag) else { return };
        // A game may catch the panic, so it precedes every write.
        let encode_new_entry = |index: &IndexType| {
            (index.encode_entry)(key, new_row?).unwrap_or_else(|error| panic!("{}", error.message))
        };
        let new_entries = Vec::from_iter(indexes.iter().map(encode_new_entry));
        for (index, new_entry) in indexes.iter().zip(new_entries) {
            self.update_index(index, key, new_entry, new_row.is_none());
        }
    }

    /// Makes the indexes rebuild whose component or own rows have `type_tag`, and were replaced.
    pub(super) fn invalidate_indexes(&mut self, type_tag: u32) {
        for index in self.game.indexes.values().flatten() {
            if [index.tag, index.component_tag].contains(&type_tag) {
                self.write_header(index, index.create_header(State::Clearing));
            }
        }
    }

    fn update_index(
        &mut self,
        index: &IndexType,
        key: u64,
        entry: Option<Vec<u8>>,
        is_removal: bool,
    ) {
        let (stored, component_tag) = (self.read_header(index), index.get_component_row_tag());
        let mut header = match stored {
            Some(header) if header.versions == index.versions => header,
            // The other version would miss this write if a later patch returned to it.
            Some(_) => index.create_header(State::Clearing),
            None if self.read_next_row(component_tag, None).is_some() => return,
            None => index.create_header(State::Ready),
        };
        let is_covered = match header.state {
            State::Ready => true,
            State::Clearing => false,
            State::Building(last_key) => Some(key) <= last_key,
        };
        if is_covered && self.replace_entry(index, &mut header.tree, key, entry).is_err() {
            header = index.create_header(State::Clearing);
        }
        if is_removal
            && (header.state, header.tree.root) == (State::Ready, None)
            && self.list_rows(component_tag).all(|(other, _)| other == key)
        {
            self.remove_row(RowKey::new(index.get_row_tag(), 0));
        } else if stored != Some(header) {
            self.write_header(index, header);
        }
    }

    /// Replaces the entry of the component's row `key`, which has its old value.
    fn replace_entry(
        &mut self,
        index: &IndexType,
        tree: &mut Tree,
        key: u64,
        new_entry: Option<Vec<u8>>,
    ) -> Result<(), Stale> {
        let old_row = self.read_row(RowKey::new(index.get_component_row_tag(), key));
        let old_entry = old_row.map_or(Ok(None), |row| (index.encode_entry)(key, row));
        let old_entry = old_entry.map_err(|_| Stale)?;
        if old_entry == new_entry {
            return Ok(());
        }
        let mut writer = TreeWriter { context: self, row_tag: index.get_row_tag(), tree };
        old_entry.iter().try_for_each(|entry| writer.remove_entry(entry))?;
        new_entry.iter().try_for_each(|entry| writer.insert_entry(entry))
    }

    fn read_header(&self, index: &IndexType) -> Option<Header> {
        self.read_row(RowKey::new(index.get_row_tag(), 0)).map(|row| index.decode_header(row))
    }

    fn write_header(&mut self, index: &IndexType, header: Header) {
        // The leading 0 is the version that starts every component's row.
        self.write_row(RowKey::new(index.get_row_tag(), 0), &(0u8, header));
    }
}
