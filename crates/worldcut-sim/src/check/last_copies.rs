//! P1: the last copy of a kept snapshot stays.
//!
//! [`Check::Replication`] counts the copies that faults have destroyed as present, until their repair.
//! This check counts only the bytes that exist, so it also holds when no redundancy is left.
//!
//! [`Check::Replication`]: super::Check::Replication

use worldcut_protocol::disk::MemoryDisk;
use worldcut_protocol::ids::NodeId;

use super::disk_index::{DiskIndex, Vertex};
use super::{Checker, Violation, ensure};
use crate::cluster::Cluster;
use crate::process::RemovedFile;

impl Checker {
    /// Fails if all disks together lack a shard of a kept snapshot, and would have it with the files
    /// that stores have removed since the last call.
    pub fn check_removals(&mut self, cluster: &Cluster) -> Result<(), Violation> {
        let files = std::mem::take(&mut *cluster.removal_log.lock_files());
        if files.is_empty() {
            return Ok(());
        }
        let mut missing = self.list_kept_vertices();
        self.replicas.read_disks(cluster);
        let disks = self.replicas.get_disks();
        disks.retain(|store, _| cluster.topology.nodes.contains_key(store));
        missing.retain(|vertex| !disks.values_mut().any(|index| index.has_chain(*vertex)));
        if missing.is_empty() {
            return Ok(());
        }
        let mut joined = DiskIndex::join_disks(disks.values());
        missing.retain(|vertex| !joined.has_chain(*vertex));
        for (index, RemovedFile { node, name, bytes }) in (0..).zip(files) {
            joined.read_frames(u64::MAX - index, bytes.into());
            for &(shard, epoch) in &missing {
                ensure!(
                    !joined.has_chain((shard, epoch)),
                    LastCopy,
                    "{node} removed {name}, without which shard {shard} of snapshot {epoch} is lost"
                );
            }
        }
        Ok(())
    }

    /// Returns whether, with `new_disk` in place of the disk of `store`, the members of each replica
    /// group still have every kept snapshot together, and one of them each epoch that may complete.
    pub fn is_loss_repairable(
        &mut self,
        store: NodeId,
        new_disk: &MemoryDisk,
        cluster: &Cluster,
    ) -> bool {
        let kept = self.list_kept_vertices();
        let Some(placement) = self.catalog.get_placement() else { return false };
        self.replicas.read_disks(cluster);
        let disks = self.replicas.get_disks();
        let mut new_index = DiskIndex::default();
        new_index.read_disk(new_disk);
        let mut old_index = disks.insert(store, new_index).unwrap_or_default();
        let is_member = |store: &NodeId, shard| placement.get_group(shard).stores.contains(store);
        let mut open = old_index.list_vertices();
        open.retain(|it| it.1 > self.catalog.get_newest_epoch() && old_index.has_chain(*it));
        let is_repairable = open.into_iter().all(|vertex| {
            disks.iter_mut().any(|(it, index)| is_member(it, vertex.0) && index.has_chain(vertex))
        }) && kept.into_iter().all(|vertex| {
            let members = disks.iter().filter(|(it, _)| is_member(it, vertex.0));
            DiskIndex::join_whole_layers(members.map(|(_, index)| index)).has_chain(vertex)
        });
        disks.insert(store, old_index);
        is_repairable
    }

    pub fn has_every_kept_snapshot(&self, store: NodeId, cluster: &Cluster) -> bool {
        let mut index = DiskIndex::default();
        index.read_disk(cluster.get_disk(store));
        self.list_kept_vertices().into_iter().all(|vertex| index.has_chain(vertex))
    }

    fn list_kept_vertices(&self) -> Vec<Vertex> {
        let (map, epochs) = (self.plan.get_map(), self.catalog.list_kept_epochs());
        map.list_shards().flat_map(|shard| epochs.iter().map(move |it| (shard, *it))).collect()
    }
}
