//! Records, as layers and the log's files store them. This module is part of both formats.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Carrier, Cause, Coverage};
use crate::codec::{self, DecodeError};
use crate::ids::{Currency, Epoch, Generation, ItemId, ObjectId, ShardId};
use crate::lineage::HistoryId;

/// Names a record by its position. The ids of one shard sort in the order of their handlers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordId {
    pub epoch: Epoch,
    pub shard: ShardId,
    pub index: u32,
}

impl fmt::Display for RecordId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}-{}", self.epoch, self.shard, self.index)
    }
}

/// How assets have entered or left an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Movement {
    /// `receiver` is `None` for a request to a key, which has not been looked up yet.
    Send {
        transfer: RecordId,
        receiver: Option<ObjectId>,
        carrier: Carrier,
    },
    /// `source` has the transfer and its sender, unless that has no record of it.
    Receive {
        source: Option<(RecordId, ObjectId)>,
        carrier: Carrier,
    },
    Mint {
        reason: u16,
    },
    Destroy {
        reason: u16,
    },
}

impl Movement {
    /// Returns 1 if the object gains the assets, and -1 if it loses them.
    pub fn get_sign(self) -> i128 {
        match self {
            Self::Receive { .. } | Self::Mint { .. } => 1,
            Self::Send { .. } | Self::Destroy { .. } => -1,
        }
    }

    pub fn get_counterparty(self) -> Option<ObjectId> {
        match self {
            Self::Send { receiver, .. } => receiver,
            Self::Receive { source, .. } => source.map(|(_, sender)| sender),
            Self::Mint { .. } | Self::Destroy { .. } => None,
        }
    }

    /// Returns the id that the sender's and the receiver's record share.
    pub fn get_transfer_id(self) -> Option<RecordId> {
        match self {
            Self::Send { transfer, .. } => Some(transfer),
            Self::Receive { source, .. } => source.map(|(transfer, _)| transfer),
            Self::Mint { .. } | Self::Destroy { .. } => None,
        }
    }
}

/// One change to the sum of an object's pockets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record<'a> {
    pub object: ObjectId,
    pub movement: Movement,
    pub unix_time_ms: u64,
    /// The name of the handler that has sent, minted or destroyed the assets. It may be empty.
    pub handler: &'a str,
    pub cause: Cause,
    /// The operator and ticket of a repair, or the key of a request. It is usually empty.
    pub note: &'a str,
    /// A currency may occur more than once.
    pub amounts: SmallVec<[(Currency, u64); 2]>,
    pub items: SmallVec<[ItemId; 4]>,
}

/// What the log is indexed by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Key {
    Object(ObjectId),
    Item(ItemId),
}

impl Record<'_> {
    pub fn list_keys(&self) -> impl Iterator<Item = Key> {
        self.items.iter().copied().map(Key::Item).chain([Key::Object(self.object)])
    }
}

/// Starts the transfer section of a delta. The epoch's records follow it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SectionHeader {
    /// The generation that has run the epoch.
    pub generation: Generation,
    /// The delta follows the shard's first base. It also has the records of that base's epoch, and
    /// there are no earlier ones.
    pub is_first: bool,
}

/// A record of a complete epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry<'a> {
    pub history: HistoryId,
    pub id: RecordId,
    #[serde(borrow)]
    pub record: Record<'a>,
}

impl<'a> Entry<'a> {
    /// Decodes concatenated entries, each with its encoding. It stops after the first error.
    pub fn decode_all(
        mut bytes: &'a [u8],
    ) -> impl Iterator<Item = Result<(Self, &'a [u8]), DecodeError>> {
        std::iter::from_fn(move || {
            let start = Some(std::mem::take(&mut bytes)).filter(|start| !start.is_empty())?;
            let mut rest = start;
            Some(codec::decode_next(&mut rest).map(|entry| {
                bytes = rest;
                (entry, &start[..start.len() - rest.len()])
            }))
        })
    }
}

/// The entries that `coverage` has, or those of them that match a query.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub coverage: Coverage,
    /// Encoded [`Entry`]s.
    pub entries: Bytes,
}

impl Batch {
    /// Returns the part of this batch that is within `coverage`.
    pub fn restrict(&self, coverage: &Coverage) -> Result<Self, DecodeError> {
        let coverage = self.coverage.intersect(coverage);
        if coverage == self.coverage {
            return Ok(self.clone());
        }
        let mut entries = Vec::new();
        for entry in Entry::decode_all(&self.entries).take_while(|_| !coverage.is_empty()) {
            let (Entry { history, id, .. }, bytes) = entry?;
            if coverage.contains(history, id.shard, id.epoch) {
                entries.extend_from_slice(bytes);
            }
        }
        Ok(Self { coverage, entries: entries.into() })
    }
}
