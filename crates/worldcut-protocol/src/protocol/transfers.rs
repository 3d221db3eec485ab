//! Reads of a store's transfer log. A store keeps no state between two requests.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ids::Epoch;
use crate::placement::Placement;
use crate::transfers::{Batch, Coverage, Key};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TransferRequest {
    pub reader_id: u64,
    /// Increases with each new request of a reader. A repeat has the same.
    pub sequence: u64,
    /// A complete snapshot. The store first extracts what it has up to that, unless that takes long.
    pub min_epoch: Epoch,
    pub query: Query,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    /// The entries that match `filter`.
    Key { filter: KeyFilter, start: LogPosition },
    /// All entries of these epochs.
    Epochs(Coverage),
    /// The store's newest complete snapshot, and its placement unless that has this version.
    Head { placement_version: u64 },
}

/// Selects the entries that have `key`, and whose time or epoch is at least the given one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeyFilter {
    pub key: Key,
    pub min_unix_time_ms: u64,
    /// From this epoch on, an entry's time does not matter.
    pub first_required_epoch: Epoch,
}

impl KeyFilter {
    /// Selects all entries that have `key`.
    pub fn new(key: Key) -> Self {
        Self { key, min_unix_time_ms: 0, first_required_epoch: Epoch::MAX }
    }

    pub fn is_in_period(self, unix_time_ms: u64, epoch: Epoch) -> bool {
        unix_time_ms >= self.min_unix_time_ms || epoch >= self.first_required_epoch
    }
}

/// An offset in one of a store's log files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub segment_number: u64,
    pub offset: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TransferReply {
    pub reader_id: u64,
    pub sequence: u64,
    pub body: TransferReplyBody,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TransferReplyBody {
    Entries(Excerpt),
    /// `complete` belongs to the placement of `placement_version`.
    Head {
        placement_version: u64,
        placement: Option<Arc<Placement>>,
        complete: Epoch,
    },
    /// Answers a [`Query::Key`] that is already queued or running, or for which the queue is full.
    InProgress,
}

/// The start of the result of a [`Query::Key`] or a [`Query::Epochs`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Excerpt {
    /// Its coverage has the epochs for which this reply, with the earlier ones, has every match.
    pub batch: Batch,
    /// The store may have more. A [`Query::Key`] continues at this position.
    pub next: Option<LogPosition>,
    /// The store has removed records up to this epoch, and does not repair gaps up to it.
    pub expired_epoch: Epoch,
    /// The part of that which is due to age, and therefore applies to every store.
    pub aged_epoch: Epoch,
    /// The store has yet to extract the records from this epoch on, so a gap there proves nothing.
    pub pending_epoch: Option<Epoch>,
    /// The store may have these epochs in files that it cannot read now.
    pub unreadable: Coverage,
}
