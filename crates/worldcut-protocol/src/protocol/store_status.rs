//! What a store reports to the leader, and the leader's answers that concern only stores.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::capacity::{GroupUsage, is_low_on_space};
use crate::ids::{Epoch, Generation, Incarnation, NodeId};
use crate::inventory::{CheckpointVersion, Inventory, StoredHead};
use crate::lineage::HistoryId;
use crate::node::Time;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoreStatus {
    pub incarnation: Incarnation,
    pub placement_version: u64,
    /// The highest `(generation, complete)` that the store has seen, even before a restart.
    /// If the catalog is behind it, the managers have lost state and the cluster blocks.
    pub newest_known: (Generation, Epoch),
    /// The generation of the placement on the store's disk.
    pub synced_generation: Option<(HistoryId, Generation)>,
    /// The highest snapshot that the placement on the store's disk pins, or 0.
    pub highest_synced_pin: Epoch,
    /// The version of the last recovery record that this process has synced.
    pub synced_checkpoint_version: CheckpointVersion,
    pub head: StoredHead,
    /// Present unless the directive is of the store's history.
    pub inventory: Option<Box<Inventory>>,
    /// By index, each group that lists the store as a member or as retiring.
    pub replicas: BTreeMap<u32, ReplicaState>,
    /// The oldest complete snapshot that the leader has announced to the store within
    /// [`crate::timeouts::MAX_REPLICA_LAG`], and since the groups last changed.
    pub recent_epoch: Epoch,
    /// The `term` and `send_time` of the store's newest directive.
    pub directive_echo: (u64, Time),
    pub deletion_request: Option<DeletionRequest>,
    pub disk_bytes: u64,
    /// By group index, for every group of which the store has a layer.
    pub group_usage: BTreeMap<u32, GroupUsage>,
    /// The free space of the store's file system, as of its last write or removal.
    pub free_bytes: Option<u64>,
    /// The bytes written since the process started, compaction and repair included.
    pub written_bytes: u64,
    /// The bytes of blocks fetched from other stores since the process started.
    pub repaired_bytes: u64,
    pub corrupt_block_count: u64,
    pub transfer_log: TransferLogStatus,
    /// The last write of the log took over `MAX_REPLICA_LAG`, so the store cannot be whole in a busy world.
    pub has_slow_disk: bool,
    /// The peers that do not answer, and from which the store needs the newest snapshot.
    pub unreachable_stores: Vec<NodeId>,
    /// The last full snapshot whose bases the store has kept refusing for lack of space, or 0.
    pub refused_rewrite_id: u64,
    /// Why the disk is failing: writes or reads fail, or a job hangs.
    pub disk_error: Option<String>,
    /// Why `newest_known` and `inventory` may omit what the store has acknowledged: it has unread or
    /// corrupt files. Its status then proves nothing about what does not exist.
    pub read_error: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferLogStatus {
    /// They count toward [`StoreStatus::free_bytes`], and not toward [`StoreStatus::disk_bytes`].
    pub disk_bytes: u64,
    /// Records have expired for lack of disk space, and the space has not returned since.
    pub lacks_space: bool,
    /// The segments that have failed a read or a checksum, and that no other store has replaced yet.
    pub damaged_segment_count: u32,
    /// The first few unreadable files that may have records which the log lacks. A follower waits for them.
    pub unreadable_files: Vec<String>,
    /// By group index, the last epoch of which the log has the records of some shard, even if the store
    /// has left the group.
    pub last_epochs: BTreeMap<u32, Epoch>,
    /// From the first to the last epoch of the store's groups for which repair has found no source.
    pub unavailable_epochs: Option<RangeInclusive<Epoch>>,
    /// The log is not open yet or has deltas to extract, so `last_epochs` may be too low.
    pub is_extracting: bool,
    /// The last save has failed, so the store fetches no records.
    pub has_failed: bool,
    /// The bytes of records fetched from other stores since the process started.
    pub repaired_bytes: u64,
}

impl StoreStatus {
    /// Returns whether the archive fills over two thirds of the space that it could have.
    pub fn is_low_on_space(&self) -> bool {
        self.free_bytes.is_some_and(|free_bytes| is_low_on_space(free_bytes, self.disk_bytes))
    }

    /// Returns whether the store could take `byte_count` more bytes without being low on space.
    pub fn has_space_for(&self, byte_count: u64) -> bool {
        let archive_bytes = self.disk_bytes.saturating_add(byte_count);
        self.free_bytes
            .is_none_or(|free| !is_low_on_space(free.saturating_sub(byte_count), archive_bytes))
    }
}

/// What a store holds of one replica group, under placement [`StoreStatus::placement_version`].
/// A block in a damaged file counts as missing. [`crate::replicas`] evaluates these reports.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaState {
    /// The minimum, over the group's shards, of the newest snapshot that the store has among the
    /// generation's base and its complete snapshots. `None` if it has none of them for some shard.
    pub newest_epoch: Option<Epoch>,
    /// The pinned snapshots that the store lacks for some shard.
    pub missing_pins: BTreeSet<Epoch>,
    /// Present once repair has found no source for any of `missing_pins`: the holders that did not
    /// answer, and so may have the last copy. It is empty if every holder answered that it has none.
    pub silent_sources: Option<BTreeSet<NodeId>>,
    /// The store keeps damaged or unread data, so a later read may yield more than it reports.
    pub has_unverified_data: bool,
    pub transfers: TransferReplicaState,
}

/// What a member has of its group's transfer log, which no snapshot waits for.
/// [`crate::transfers::Copies`] evaluates these reports.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferReplicaState {
    /// The store's disk has the records up to this epoch, except for expired and unavailable ones.
    pub epoch: Epoch,
    /// `epoch` trails by more than the repair of a missed delta takes, or is not known yet.
    pub is_copying: bool,
    /// Present if repair has found no source for some records: the stores that have answered so.
    pub answered_sources: Option<BTreeSet<NodeId>>,
}

impl ReplicaState {
    /// Adds a pin that one shard lacks. `silent_sources` is `None` while repair may still supply it.
    pub fn add_missing_pin(&mut self, pin: Epoch, silent_sources: Option<&[NodeId]>) {
        match silent_sources.filter(|_| self.is_repair_finished()) {
            Some(sources) => self.silent_sources.get_or_insert_default().extend(sources),
            None => self.silent_sources = None,
        }
        self.missing_pins.insert(pin);
    }

    /// Returns whether the store has every pinned snapshot that it can get.
    pub fn is_repair_finished(&self) -> bool {
        self.missing_pins.is_empty() || self.silent_sources.is_some()
    }
}

/// Asks the leader for a [`DeletionProof`]. A store repeats it for as long as it has data to delete.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletionRequest {
    /// On the store's clock, and not later than the status that carries the request.
    pub time: Time,
    pub groups: BTreeSet<u32>,
}

/// Says that for each of `groups`, a quorum of stores had every pin of `placement` and a complete
/// snapshot not older than `epoch`, at some time after the store's `request_time`.
///
/// The store may delete only data that none of its statuses has counted since `request_time`. So among
/// stores that delete concurrently, the last one to request has witnesses whose data no proof covers.
/// That holds however long a proof is delayed, and whichever leaders issue them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletionProof {
    /// The incarnation of the store that sent the request.
    pub incarnation: Incarnation,
    /// See [`DeletionRequest::time`].
    pub request_time: Time,
    /// See [`crate::placement::Placement::get_id`].
    pub placement: (HistoryId, u64),
    pub epoch: Epoch,
    /// An epoch after `epoch` that the store acknowledged before `request_time` may still complete. The
    /// store then keeps those layers, and every file whose epochs it does not know.
    pub has_open_epochs: bool,
    pub groups: BTreeSet<u32>,
    /// The other groups of the request for which that held except for some pins, with the last such pin.
    /// No layer that ends after it is part of those snapshots.
    pub last_unproven_pins: BTreeMap<u32, Epoch>,
}
