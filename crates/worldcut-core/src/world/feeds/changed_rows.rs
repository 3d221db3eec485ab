//! Records which rows of subscribed objects have changed, so that a frame costs only its changes.

use std::collections::{BTreeSet, HashMap};

use foldhash::fast::FixedState;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::rows::RowKey;

#[derive(Default)]
pub(crate) struct ChangedRows {
    /// Has the [bit](get_tag_bit) of each watched row tag, so that other writes need no lookup.
    tag_mask: u64,
    keys_by_object: HashMap<ObjectId, BTreeSet<RowKey>, FixedState>,
}

impl ChangedRows {
    #[inline]
    pub(crate) fn record_write(&mut self, id: ObjectId, key: RowKey) {
        if self.tag_mask & get_tag_bit(key.tag) != 0
            && let Some(keys) = self.keys_by_object.get_mut(&id)
        {
            keys.insert(key);
        }
    }

    pub(super) fn watch_object(&mut self, id: ObjectId, row_tag: u32) {
        self.tag_mask |= get_tag_bit(row_tag);
        self.keys_by_object.entry(id).or_default();
    }

    pub(super) fn remove_object(&mut self, id: ObjectId) {
        self.keys_by_object.remove(&id);
        if self.keys_by_object.is_empty() {
            self.tag_mask = 0;
        }
    }

    /// Returns the keys that were written since the last call. They can include unwatched tags.
    pub(super) fn take_keys(&mut self, id: ObjectId) -> BTreeSet<RowKey> {
        self.keys_by_object.get_mut(&id).map(std::mem::take).unwrap_or_default()
    }
}

#[inline]
fn get_tag_bit(row_tag: u32) -> u64 {
    1 << (row_tag % u64::BITS)
}
