//! Finds the indexes whose `get_key` a patch has changed without a new version, and those that
//! cannot be built from the stored rows.

use std::panic::catch_unwind;

use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::rows::RowKey;

use super::node::{is_leaf, list_entries};
use super::{IndexType, LeafEntry, State};
use crate::api::{Error, Game};

/// Takes the component and blob rows of whole objects, one object after another.
#[derive(Default)]
pub(crate) struct IndexCheck<'a> {
    /// The current object, and its rows in key order.
    object: Option<ObjectId>,
    rows: Vec<(RowKey, &'a [u8])>,
    failures: Vec<IndexFailure>,
}

pub(crate) struct IndexFailure {
    pub object: ObjectId,
    /// The tag and the version of the index.
    pub index: (u32, u16),
    /// Why a row has no key, or `None` if the stored entries are outdated.
    pub build_error: Option<String>,
}

impl<'a> IndexCheck<'a> {
    pub(crate) fn add_row(&mut self, game: &Game, object: ObjectId, key: RowKey, row: &'a [u8]) {
        if game.indexes.is_empty() {
            return;
        }
        if self.object != Some(object) {
            self.check_object(game);
            self.object = Some(object);
        }
        self.rows.push((key, row));
    }

    pub(crate) fn list_failures(mut self, game: &Game) -> Vec<IndexFailure> {
        self.check_object(game);
        self.failures
    }

    fn check_object(&mut self, game: &Game) {
        let Some(object) = self.object else { return };
        for index in game.indexes.values().flatten() {
            let build_error = match self.encode_entries(index) {
                Ok(entries)
                    if catch_unwind(|| self.is_current(index, &entries)).unwrap_or(false) =>
                {
                    continue;
                }
                result => result.err(),
            };
            let index = (index.tag, index.versions[0]);
            self.failures.push(IndexFailure { object, index, build_error });
        }
        self.rows.clear();
    }

    /// Returns the row key and the leaf entry of each row that belongs in `index`.
    fn encode_entries(&self, index: &IndexType) -> Result<Vec<(u64, LeafEntry)>, String> {
        let mut entries = Vec::new();
        for &(RowKey { key, .. }, row) in self.get_rows(index.get_component_row_tag()) {
            match catch_unwind(|| (index.encode_entry)(key, row)) {
                Ok(Ok(entry)) => entries.extend(entry.map(|entry| (key, entry))),
                // The check of the component's values reports it.
                Ok(Err(error)) if error.code == Error::UNREADABLE => {}
                Ok(Err(error)) => return Err(format!("row {key}: {}", error.message)),
                Err(_) => return Err(format!("row {key}: `get_key` panicked")),
            }
        }
        Ok(entries)
    }

    /// Returns whether the leaves have exactly the `entries` of `index`, or will be rebuilt anyway.
    fn is_current(&self, index: &IndexType, entries: &[(u64, LeafEntry)]) -> bool {
        let Some(((RowKey { key: 0, .. }, header), nodes)) =
            self.get_rows(index.get_row_tag()).split_first()
        else {
            return true;
        };
        let header = index.decode_header(header);
        let last_key = match header.state {
            _ if header.versions != index.versions => return true,
            State::Clearing => return true,
            State::Ready => Some(u64::MAX),
            State::Building(last_key) => last_key,
        };
        let leaves = nodes.iter().filter(|(_, node)| is_leaf(node));
        let mut stored = Vec::from_iter(
            leaves.flat_map(|(_, leaf)| list_entries(leaf)).map(|entry| entry.bytes),
        );
        let covered = entries.iter().filter(|(key, _)| Some(*key) <= last_key);
        let mut expected = Vec::from_iter(covered.map(|(_, entry)| &entry[..]));
        stored.sort_unstable();
        expected.sort_unstable();
        expected == stored
    }

    fn get_rows(&self, row_tag: u32) -> &[(RowKey, &'a [u8])] {
        let find_start = |row_tag| self.rows.partition_point(|(key, _)| key.tag < row_tag);
        &self.rows[find_start(row_tag)..find_start(row_tag + 1)]
    }
}
