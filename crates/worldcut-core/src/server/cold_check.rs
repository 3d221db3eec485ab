//! Checks the cold rows that another build has written, without keeping them.
//!
//! A patch's standby and a server that evicts load only the hot rows of such a shard. They then read
//! every object once, and after each further delta those whose cold rows it has changed.
//! A standby keeps those of connected players, whose actions end the pause of an activation.

use std::collections::BTreeSet;

use worldcut_protocol::archive::{MessageLog, ObjectSet};
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::rows::tag;

use crate::api::{Game, Result};
use crate::compatibility::CompatibilityReport;
use crate::world::DecodedBlock;

/// The most objects in one query. Each request for a chunk repeats them.
const MAX_LISTED_OBJECT_COUNT: usize = 2_048;

/// The objects of a shard whose current cold rows this build has not checked.
#[derive(Default)]
pub(super) enum UncheckedRows {
    #[default]
    All,
    Listed(BTreeSet<ObjectId>),
}

impl UncheckedRows {
    /// Returns whether the next fetch must have the changes to cold rows, for [`Self::add_block`].
    pub(super) fn tracks_changes(&self) -> bool {
        matches!(self, Self::Listed(_))
    }

    pub(super) fn add_block(&mut self, block: &DecodedBlock, game: &Game) {
        match self {
            _ if block.starts_base => *self = Self::All,
            Self::All => {}
            Self::Listed(objects) => {
                let changes = block.dropped_changes.iter();
                let changes = changes
                    .filter(|(_, row_tag)| !game.is_opaque_type(row_tag - tag::FIRST_COMPONENT));
                objects.extend(changes.map(|(object, _)| *object));
            }
        }
    }

    pub(super) fn add_objects(&mut self, added: impl Iterator<Item = ObjectId>) {
        if let Self::Listed(objects) = self {
            objects.extend(added);
        }
    }

    /// Returns the objects to read next, if any are left.
    pub(super) fn choose_objects(&self) -> Option<ObjectSet> {
        match self {
            Self::All => Some(ObjectSet::From(ObjectId(0))),
            Self::Listed(objects) if objects.is_empty() => None,
            Self::Listed(objects) => Some(ObjectSet::Listed(
                objects.iter().copied().take(MAX_LISTED_OBJECT_COUNT).collect(),
            )),
        }
    }

    /// Records that the result of [`Self::choose_objects`] has passed the check.
    pub(super) fn remove_objects(&mut self, checked: &ObjectSet) {
        match (&mut *self, checked) {
            (Self::Listed(objects), ObjectSet::Listed(ids)) => {
                ids.iter().for_each(|id| _ = objects.remove(id))
            }
            _ => *self = Self::Listed(BTreeSet::new()),
        }
    }
}

/// Checks blocks of a [`worldcut_protocol::archive::Selection::Rows`] that has every row of its objects.
pub(super) fn check_blocks(game: &Game, blocks: &[DecodedBlock]) -> Result<CompatibilityReport> {
    let rows = blocks.iter().flat_map(DecodedBlock::list_written_rows);
    CompatibilityReport::check_shard(game, rows, &MessageLog::default())
}
