//! P1: which layers each store would still have after a power loss, read from its disk.

use std::collections::{BTreeMap, BTreeSet};

use worldcut_protocol::archive::{Block, ShardImage};
use worldcut_protocol::disk::MemoryDisk;
use worldcut_protocol::ids::{Epoch, NodeId, Role, ShardId};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::topology::Topology;

use super::disk_index::{Corruption, DiskIndex, Vertex};
use super::recount::compute_digest;
use super::{Check, Snapshot, Violation, ensure};
use crate::cluster::Cluster;

#[derive(Default)]
pub(crate) struct Replicas {
    disks: BTreeMap<NodeId, DiskIndex>,
    /// Everything that a store with a flipped bit has written. It may acknowledge a layer before it
    /// finds the damage, and discard that layer before the snapshot completes.
    corrupted_disks: BTreeMap<NodeId, DiskIndex>,
    /// What stores held on disks that were then taken from them.
    lost_disks: Vec<(NodeId, DiskIndex)>,
    /// The length of `lost_disks` when each vertex last had every replica. Those disks no longer count for it.
    repaired_disk_counts: BTreeMap<Vertex, usize>,
    /// The vertices that have had every replica since the last flipped bit. `corrupted_disks` do not count for them.
    uncorrupted_vertices: BTreeSet<Vertex>,
}

impl Replicas {
    /// The snapshots that are on `disk` count toward a quorum until their repair, and no later one does.
    pub fn record_disk_loss(&mut self, node: NodeId, disk: &MemoryDisk) {
        if node.role == Role::Store {
            self.disks.remove(&node);
            let mut index = self.corrupted_disks.remove(&node).unwrap_or_default();
            index.add_frames(disk, Corruption::Undone);
            self.lost_disks.push((node, index));
        }
    }

    /// Counts what `store` had on an earlier `disk`, because the cluster has gone back to that time.
    pub fn add_old_disk(&mut self, store: NodeId, disk: &MemoryDisk) {
        let mut index = DiskIndex::default();
        index.add_frames(disk, Corruption::Undone);
        self.lost_disks.push((store, index));
    }

    pub fn record_corruption(&mut self, node: NodeId, disk: &MemoryDisk) {
        self.disks.remove(&node);
        self.uncorrupted_vertices.clear();
        self.track_corrupt_disk(node, disk);
    }

    /// Must precede each acknowledgement of `store`.
    pub(super) fn track_corrupt_disk(&mut self, store: NodeId, disk: &MemoryDisk) {
        if store.role == Role::Store && disk.has_corruption() {
            self.corrupted_disks.entry(store).or_default();
        }
        if let Some(index) = self.corrupted_disks.get_mut(&store) {
            index.add_frames(disk, Corruption::Undone);
        }
    }

    /// Like [`Self::track_corrupt_disk`], for a status, which acknowledges only its `whole_groups`.
    pub(super) fn track_whole_groups(
        &mut self,
        store: NodeId,
        disk: &MemoryDisk,
        whole_groups: &[u32],
        placement: &Placement,
    ) {
        if let Some(index) = self.corrupted_disks.get_mut(&store) {
            let shards = placement.topology.map.list_shards().zip(&placement.shards);
            let shards = shards.filter(|(_, it)| whole_groups.contains(&it.group));
            index.add_shard_blocks(disk, &shards.map(|(shard, _)| shard).collect());
        }
    }

    /// Returns whether `store` has removed a file since its disk was last read.
    pub(super) fn has_removed_file(&self, store: NodeId, cluster: &Cluster) -> bool {
        self.disks.get(&store).is_some_and(|index| index.has_lost_file(cluster.get_disk(store)))
    }

    pub(super) fn read_disks(&mut self, cluster: &Cluster) {
        for store in cluster.topology.list_nodes(Role::Store) {
            let index = self.disks.entry(store).or_default();
            index.read_disk(cluster.get_disk(store));
        }
    }

    /// Returns the index of each store's disk, as of the last [`Self::read_disks`].
    pub(super) fn get_disks(&mut self) -> &mut BTreeMap<NodeId, DiskIndex> {
        &mut self.disks
    }

    /// Fails unless the present bytes of one store's disk yield the snapshot's rows of `shard`.
    pub(super) fn check_copy(
        &self,
        shard: ShardId,
        snapshot: &Snapshot,
        cluster: &Cluster,
    ) -> Result<(), Violation> {
        for store in self.disks.keys() {
            let mut index = DiskIndex::default();
            index.read_disk(cluster.get_disk(*store));
            if has_rows(&index, shard, snapshot)? {
                return Ok(());
            }
        }
        let detail = format!("snapshot {} is kept, but shard {shard} has no copy", snapshot.epoch);
        Err(Check::Replication.fail(detail))
    }

    /// Stops counting the copies of `vertex` that faults have destroyed so far, if all `members` have it
    /// as of the last [`Self::read_disks`].
    pub(super) fn record_repair(&mut self, vertex: Vertex, members: &[NodeId]) {
        if members.iter().all(|it| self.disks.get_mut(it).is_some_and(|it| it.has_chain(vertex))) {
            self.repaired_disk_counts.insert(vertex, self.lost_disks.len());
            self.uncorrupted_vertices.insert(vertex);
        }
    }

    pub(super) fn check_quorum(
        &mut self,
        shard: ShardId,
        epoch: Epoch,
        topology: &Topology,
    ) -> Result<(), Violation> {
        let repaired_count = self.repaired_disk_counts.get(&(shard, epoch)).copied().unwrap_or(0);
        let lost_disks = self.lost_disks[repaired_count..].iter_mut();
        let lost_disks = lost_disks.map(|(store, index)| (&*store, index));
        let may_be_corrupt = !self.uncorrupted_vertices.contains(&(shard, epoch));
        let corrupted_disks = self.corrupted_disks.iter_mut().filter(|_| may_be_corrupt);
        let mut machines = BTreeSet::new();
        for (store, index) in self.disks.iter_mut().chain(corrupted_disks).chain(lost_disks) {
            if machines.len() < 2 && index.has_chain((shard, epoch)) {
                machines.extend(topology.get_machine(*store));
            }
        }
        ensure!(
            machines.len() >= 2,
            Replication,
            "snapshot {epoch} is complete, but shard {shard} is durable only on machines {machines:?}"
        );
        Ok(())
    }

    /// Brings `image` from `image_epoch` to `epoch`, with the stored bytes of any one replica, or
    /// of several if `may_join`.
    pub(super) fn advance_image(
        &self,
        shard: ShardId,
        image: &mut ShardImage,
        image_epoch: Epoch,
        epoch: Epoch,
        may_join: bool,
    ) -> Result<(), Violation> {
        for index in self.disks.values().chain(self.corrupted_disks.values()) {
            if index.advance_image(image, image_epoch, (shard, epoch))? {
                return Ok(());
            }
        }
        if may_join
            && DiskIndex::join_disks(self.disks.values()).advance_image(image, 0, (shard, epoch))?
        {
            return Ok(());
        }
        Err(Check::Replication.fail(format!("no store has shard {shard} of snapshot {epoch}")))
    }

    /// Returns the blocks of each shard of snapshot `epoch`.
    pub fn read_snapshot(
        &mut self,
        epoch: Epoch,
        cluster: &Cluster,
    ) -> Result<Vec<Vec<Block>>, Violation> {
        self.read_disks(cluster);
        let read_shard = |shard| self.disks.values().find_map(|it| it.read_chain((shard, epoch)));
        let shards: Option<_> = cluster.topology.map.list_shards().map(read_shard).collect();
        shards.ok_or_else(|| Check::Replication.fail(format!("snapshot {epoch} lacks a shard")))
    }

    /// Lists the shards of snapshot `epoch` that each disk lacks, or if `may_join`, that the disks
    /// together lack, as of the last [`Self::read_disks`].
    pub(super) fn list_lost_shards(
        &mut self,
        epoch: Epoch,
        may_join: bool,
        cluster: &Cluster,
    ) -> BTreeSet<ShardId> {
        let mut shards = BTreeSet::from_iter(cluster.topology.map.list_shards());
        let mut joined = may_join.then(|| DiskIndex::join_disks(self.disks.values()));
        for index in self.disks.values_mut().chain(&mut joined) {
            shards.retain(|shard| !index.has_chain((*shard, epoch)));
        }
        shards
    }

    /// Describes a store that lacks an intact copy of one of `epochs`, or of `other_vertices`.
    pub(super) fn find_missing_replica(
        &mut self,
        placement: &Placement,
        epochs: &BTreeSet<Epoch>,
        other_vertices: &[Vertex],
        cluster: &Cluster,
    ) -> Option<String> {
        self.read_disks(cluster);
        for (shard, store) in list_replicas(placement, cluster) {
            let index = self.disks.entry(store).or_default();
            let others = other_vertices.iter().filter(|it| it.0 == shard).map(|(_, epoch)| epoch);
            if let Some(epoch) =
                epochs.iter().chain(others).find(|epoch| !index.has_chain((shard, **epoch)))
            {
                return Some(format!("{store} lacks shard {shard} of snapshot {epoch}"));
            }
        }
        None
    }

    /// Checks that compaction and repair have kept the rows of `snapshot` on every replica.
    pub(super) fn check_contents(
        &self,
        placement: &Placement,
        snapshot @ Snapshot { epoch, .. }: &Snapshot,
        cluster: &Cluster,
    ) -> Result<(), Violation> {
        for (shard, store) in list_replicas(placement, cluster) {
            ensure!(
                has_rows(&self.disks[&store], shard, snapshot)?,
                ReplicaContents,
                "shard {shard} of snapshot {epoch} has changed on {store}"
            );
        }
        Ok(())
    }
}

fn has_rows(index: &DiskIndex, shard: ShardId, snapshot: &Snapshot) -> Result<bool, Violation> {
    let mut image = ShardImage::default();
    Ok(index.advance_image(&mut image, 0, (shard, snapshot.epoch))?
        && compute_digest(&image) == snapshot.digests[shard.to_index()])
}

/// Lists each shard with each store of its group. A store that is lost for good is left out if
/// its group has every store, so that no other can take over.
fn list_replicas(placement: &Placement, cluster: &Cluster) -> Vec<(ShardId, NodeId)> {
    let store_count = placement.topology.list_nodes(Role::Store).count();
    let mut replicas = Vec::new();
    for shard in placement.topology.map.list_shards() {
        let stores = &placement.get_group(shard).stores;
        let is_needed = |store: &&NodeId| stores.len() < store_count || !cluster.is_lost(**store);
        replicas.extend(stores.iter().filter(is_needed).map(|store| (shard, *store)));
    }
    replicas
}
