//! Finds the indexes whose `get_key` a patch has changed without a new version.

use std::panic::{AssertUnwindSafe, catch_unwind};

use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::rows::RowKey;

use super::node::{is_leaf, list_entries};
use super::{IndexType, State};
use crate::api::Game;

/// Takes the component and blob rows of whole objects, one object after another.
#[derive(Default)]
pub(crate) struct IndexCheck<'a> {
    /// The current object, and its rows in key order.
    object: Option<ObjectId>,
    rows: Vec<(RowKey, &'a [u8])>,
    /// The object, the tag and the version of each outdated index.
    outdated: Vec<(ObjectId, u32, u16)>,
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

    pub(crate) fn list_outdated_indexes(mut self, game: &Game) -> Vec<(ObjectId, u32, u16)> {
        self.check_object(game);
        self.outdated
    }

    fn check_object(&mut self, game: &Game) {
        for index in game.indexes.values().flatten() {
            if !catch_unwind(AssertUnwindSafe(|| self.is_current(index))).unwrap_or(false) {
                self.outdated
                    .extend(self.object.map(|object| (object, index.tag, index.versions[0])));
            }
        }
        self.rows.clear();
    }

    /// Returns whether the leaves have exactly the entries of `index`, or will be rebuilt anyway.
    fn is_current(&self, index: &IndexType) -> bool {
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
        let rows = self
            .get_rows(index.get_component_row_tag())
            .iter()
            .filter(|(key, _)| Some(key.key) <= last_key);
        let mut expected =
            Vec::from_iter(rows.filter_map(|(key, row)| (index.encode_entry)(key.key, row).ok()?));
        stored.sort_unstable();
        expected.sort_unstable();
        expected == stored
    }

    fn get_rows(&self, row_tag: u32) -> &[(RowKey, &'a [u8])] {
        let find_start = |row_tag| self.rows.partition_point(|(key, _)| key.tag < row_tag);
        &self.rows[find_start(row_tag)..find_start(row_tag + 1)]
    }
}
