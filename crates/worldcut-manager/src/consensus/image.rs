//! A Raft node's whole state in memory, and its encoding in the log file.
//!
//! The file is a sequence of checksummed records: a format version, an [`Image`], and then one
//! [`Append`] for each write. A damaged record ends the file. What remains is an older state of
//! the Raft node, which the restart rule tolerates.

use std::collections::BTreeSet;
use std::io;

use protobuf::Message as _;
use raft::prelude::{
    ConfChange, ConfChangeType, ConfState, Entry, EntryType, HardState, RaftState, Snapshot,
};
use raft::{GetEntriesContext, StorageError};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use worldcut_protocol::codec::{DecodeError, tagged};
use worldcut_protocol::disk::{Disk, RecordFile, decode_record};
use worldcut_protocol::ids::NodeId;

use super::{to_node_id, to_raft_id};
use crate::catalog::Catalog;
use crate::migration::{Format1Placement, convert_catalog, convert_changes};

/// From version 5 on, the [`Catalog`] and its changes have the [`tagged`] encoding.
const FILE: RecordFile =
    RecordFile { name: "catalog.log", temporary_name: "catalog.new", version: 5 };

/// The term and index of a log's last entry. The greater position is the more complete log.
pub(super) type LogPosition = (u64, u64);

/// The position of a log to which no leader has appended.
pub(super) const INITIAL_POSITION: LogPosition = (1, 1);

/// One of the Raft library's protobuf types, as a byte string within a serde type.
#[derive(Clone, Debug)]
pub(crate) struct Protobuf<T>(pub T);

impl<T: protobuf::Message> Serialize for Protobuf<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0.write_to_bytes().map_err(serde::ser::Error::custom)?)
    }
}

impl<'de, T: protobuf::Message> Deserialize<'de> for Protobuf<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        T::parse_from_bytes(bytes).map(Self).map_err(serde::de::Error::custom)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Image {
    pub hard_state: Protobuf<HardState>,
    /// An encoded [`Catalog`], and the membership at its index.
    pub checkpoint: Protobuf<Snapshot>,
    /// The entries after `checkpoint`.
    pub entries: Vec<Protobuf<Entry>>,
}

/// A change to an [`Image`]. `entries` replace those from the same index on.
#[derive(Serialize, Deserialize)]
pub(crate) struct Append {
    pub hard_state: Protobuf<HardState>,
    pub entries: Vec<Protobuf<Entry>>,
}

pub(super) fn build_checkpoint(
    catalog: &Catalog,
    position: LogPosition,
    members: ConfState,
) -> Snapshot {
    let mut checkpoint = Snapshot::default();
    checkpoint.set_data(tagged::encode(catalog).into());
    let metadata = checkpoint.mut_metadata();
    (metadata.term, metadata.index) = position;
    metadata.set_conf_state(members);
    checkpoint
}

/// Returns the membership change that `entry` holds, if any.
pub(super) fn parse_membership_change(entry: &Entry) -> Option<ConfChange> {
    (entry.get_entry_type() == EntryType::EntryConfChange)
        .then(|| ConfChange::parse_from_bytes(&entry.data).expect("the leader encoded it"))
}

impl Image {
    /// Returns the image of a new cluster, in which the first `managers` vote.
    pub(crate) fn new(managers: impl Iterator<Item = NodeId>, voter_count: usize) -> Self {
        let mut voters: Vec<u64> = managers.map(to_raft_id).collect();
        let learners = voters.split_off(voter_count.min(voters.len()));
        let members = ConfState::from((voters, learners));
        Self::from_checkpoint(build_checkpoint(&Catalog::default(), INITIAL_POSITION, members))
    }

    pub(crate) fn from_checkpoint(checkpoint: Snapshot) -> Self {
        let metadata = checkpoint.get_metadata();
        let hard_state =
            HardState { term: metadata.term, commit: metadata.index, ..HardState::default() };
        Self {
            hard_state: Protobuf(hard_state),
            checkpoint: Protobuf(checkpoint),
            entries: Vec::new(),
        }
    }

    pub(crate) fn get_checkpoint_index(&self) -> u64 {
        self.checkpoint.0.get_metadata().index
    }

    pub(crate) fn get_position(&self) -> LogPosition {
        let metadata = self.checkpoint.0.get_metadata();
        let last = self.entries.last();
        last.map_or((metadata.term, metadata.index), |entry| (entry.0.term, entry.0.index))
    }

    pub(crate) fn decode_catalog(&self) -> Catalog {
        tagged::decode(&self.checkpoint.0.data).expect("the format version and checksum match")
    }

    /// Returns the voters at the checkpoint and after each later change. Any of these sets may be
    /// the one in force. Those before a change that the log shows to be settled are left out.
    pub(crate) fn list_voter_sets(&self) -> Vec<BTreeSet<NodeId>> {
        let members = self.checkpoint.0.get_metadata().get_conf_state();
        let mut voters: BTreeSet<_> = members.voters.iter().copied().map(to_node_id).collect();
        let mut sets = vec![voters.clone()];
        for Protobuf(entry) in &self.entries {
            let Some(change) = parse_membership_change(entry) else {
                if !entry.data.is_empty() && entry.index <= self.hard_state.0.commit {
                    sets.drain(..sets.len() - 1);
                }
                continue;
            };
            match change.get_change_type() {
                ConfChangeType::AddNode => voters.insert(to_node_id(change.node_id)),
                _ => voters.remove(&to_node_id(change.node_id)),
            };
            sets.push(voters.clone());
        }
        sets
    }

    pub(crate) fn apply_append(&mut self, append: Append) {
        if let Some(first) = append.entries.first() {
            self.entries.truncate(self.get_offset(first.0.index));
        }
        self.entries.extend(append.entries);
        self.hard_state = append.hard_state;
    }

    /// Replaces the entries that `checkpoint` covers.
    pub(crate) fn compact_to(&mut self, checkpoint: Snapshot) {
        self.entries.drain(..self.get_offset(checkpoint.get_metadata().index + 1));
        self.checkpoint = Protobuf(checkpoint);
    }

    fn get_offset(&self, index: u64) -> usize {
        (index - self.get_checkpoint_index() - 1) as usize
    }

    /// Returns the contents of a log file that holds this image.
    pub(crate) fn encode_file(&self) -> Vec<u8> {
        FILE.encode(self)
    }

    /// Reads the log file up to its first damaged record.
    pub(crate) fn read_file(disk: &dyn Disk) -> io::Result<Option<Self>> {
        let name_file =
            |kind, error| io::Error::new(kind, format!("cannot read {}: {error}", FILE.name));
        let contents = FILE.read(disk).map_err(|error| name_file(error.kind(), error))?;
        let Some((version, records)) = contents else { return Ok(None) };
        Self::decode_records(version, &records)
            .map_err(|it| name_file(io::ErrorKind::InvalidData, it))
    }

    fn decode_records(version: u32, mut records: &[u8]) -> io::Result<Option<Self>> {
        let rest = &mut records;
        let Some(mut image) = decode_record::<Self>(rest)? else { return Ok(None) };
        while let Some(append) = decode_record(rest)? {
            image.apply_append(append);
        }
        if !rest.is_empty() {
            tracing::warn!("ignoring {} torn or damaged bytes that end {}", rest.len(), FILE.name);
        }
        let result = match version {
            1 => image.convert_positional::<Format1Placement>(),
            2..=4 => image.convert_positional::<worldcut_protocol::migration::Placement>(),
            _ => Ok(()),
        };
        result.map(|()| Some(image)).map_err(io::Error::other)
    }

    /// `P` is the type of the format's placements.
    fn convert_positional<P: Serialize + DeserializeOwned>(&mut self) -> Result<(), DecodeError> {
        self.checkpoint.0.data = convert_catalog::<P>(&self.checkpoint.0.data)?.into();
        for Protobuf(entry) in &mut self.entries {
            if entry.get_entry_type() == EntryType::EntryNormal && !entry.data.is_empty() {
                entry.data = convert_changes::<P>(&entry.data)?.into();
            }
        }
        Ok(())
    }
}

/// Makes `bytes` durable at the end of the log file.
pub(super) fn append_to_file(disk: &dyn Disk, bytes: &[u8]) -> io::Result<()> {
    disk.append(FILE.name, &[bytes])?;
    disk.sync_file(FILE.name)
}

/// Atomically makes `bytes` the durable contents of the log file.
pub(super) fn replace_file(disk: &dyn Disk, bytes: &[u8]) -> io::Result<()> {
    FILE.replace(disk, bytes)
}

impl raft::Storage for Image {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let members = self.checkpoint.0.get_metadata().get_conf_state();
        Ok(RaftState::new(self.hard_state.0.clone(), members.clone()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.get_checkpoint_index() {
            return Err(StorageError::Compacted.into());
        }
        let range = &self.entries[self.get_offset(low)..self.get_offset(high)];
        let mut entries = range.iter().map(|entry| entry.0.clone()).collect();
        raft::util::limit_size(&mut entries, max_size.into());
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let metadata = self.checkpoint.0.get_metadata();
        if index <= metadata.index {
            let term = (index == metadata.index).then_some(metadata.term);
            return term.ok_or(StorageError::Compacted.into());
        }
        let entry = self.entries.get(self.get_offset(index));
        entry.map(|entry| entry.0.term).ok_or(StorageError::Unavailable.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.get_checkpoint_index() + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.get_position().1)
    }

    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        Ok(self.checkpoint.0.clone())
    }
}
