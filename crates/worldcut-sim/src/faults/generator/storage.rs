//! Draws the faults of [`FaultKind::STORAGE`].
//!
//! Replicas share their hardware model, their kernel and their fill level, so these faults are
//! correlated: several kinds strike several stores at once, and outlast restarts and timeouts.

use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role};

use super::{FaultGenerator, FaultKind};
use crate::check::Checker;
use crate::cluster::{Cluster, StopMode};
use crate::faults::{Fault, files};

/// The kinds that change no stored byte. Any combination of them is within the fault model.
const TRANSIENT_KINDS: [FaultKind; 5] = [
    FaultKind::ReadErrors,
    FaultKind::HungDisk,
    FaultKind::HiddenFile,
    FaultKind::Misreads,
    FaultKind::FullDisk,
];

/// The ends of the names of the files that a read fault affects. The empty one matches all.
const FILE_SUFFIXES: [&str; 8] = ["", "", ".log", ".bulk", ".pack", ".pack", "pins", "recovery"];

/// The free space that a store leaves to other programs. Its thresholds are just above it.
const RESERVED_BYTES: u64 = 4 << 20;

/// Upper limits in seconds, with their weights, for faults that outlast the engine's timeouts.
const LONG_DURATION_LIMITS: [(u64, u32); 3] = [(20, 25), (80, 74), (1_000, 1)];

impl FaultGenerator {
    pub(super) fn draw_storage_faults(
        &mut self,
        kind: FaultKind,
        target: NodeId,
        cluster: &Cluster,
        checker: &mut Checker,
    ) -> Vec<(Fault, Duration)> {
        if TRANSIENT_KINDS.contains(&kind) {
            let node = self.choose_disk(target, &cluster.topology);
            let nodes = self.widen_to_replicas(node, cluster, checker);
            let mut kinds = TRANSIENT_KINDS.to_vec();
            kinds.retain(|other| {
                let is_enabled =
                    self.plan.fault_weights.iter().any(|it| it.0 == *other && it.1 > 0);
                *other == kind || is_enabled && self.random.draw_bool(0.4)
            });
            // The load of a disaster continues until every fault is repaired.
            let duration = match !self.is_transient_only && self.random.draw_bool(0.05) {
                true => self.draw_long_duration(),
                false => self.draw_short_duration(),
            };
            return self.draw_transient_faults(&kinds, &nodes, duration, cluster);
        }
        let store = self.choose_node(&cluster.topology, Role::Store);
        let stores = self.widen_to_replicas(store, cluster, checker);
        let faults = match kind {
            FaultKind::FileLoss => Vec::from_iter(self.draw_file_loss(stores, cluster, checker)),
            _ => self.draw_marker_losses(stores, cluster),
        };
        faults.into_iter().map(|fault| (fault, self.draw_short_duration())).collect()
    }

    /// Returns a long outage of every store, with any combination of the transient kinds.
    pub fn draw_storage_outage(&mut self, cluster: &Cluster) -> Vec<(Fault, Duration)> {
        let mut kinds = TRANSIENT_KINDS.to_vec();
        // The other kinds are rarer, because a read that fails or hangs masks these two.
        let is_common = |it: &_| matches!(it, FaultKind::Misreads | FaultKind::FullDisk);
        kinds.retain(|kind| self.random.draw_bool(if is_common(kind) { 0.7 } else { 0.25 }));
        let stores = Vec::from_iter(cluster.topology.list_nodes(Role::Store));
        let duration = self.draw_long_duration();
        self.draw_transient_faults(&kinds, &stores, duration, cluster)
    }

    fn draw_long_duration(&mut self) -> Duration {
        let limit_s = self.random.choose_weighted(&LONG_DURATION_LIMITS).unwrap_or(0);
        Duration::from_millis(self.random.draw_between(limit_s * 500, limit_s * 1_000))
    }

    /// Returns `node` alone, the stores of one replica group, or every store.
    fn widen_to_replicas(
        &mut self,
        node: NodeId,
        cluster: &Cluster,
        checker: &Checker,
    ) -> Vec<NodeId> {
        match (self.random.draw_index(4), checker.catalog.get_placement()) {
            (0, Some(placement)) => {
                let shard = self.random.choose_one(&placement.shards);
                placement.groups[shard.group as usize].stores.clone()
            }
            (1, _) => cluster.topology.list_nodes(Role::Store).collect(),
            _ => vec![node],
        }
    }

    /// Gives all `nodes` the same fault of each of `kinds`. They, or the whole cluster, may restart as
    /// the faults begin.
    fn draw_transient_faults(
        &mut self,
        kinds: &[FaultKind],
        nodes: &[NodeId],
        duration: Duration,
        cluster: &Cluster,
    ) -> Vec<(Fault, Duration)> {
        let faults = kinds.iter().flat_map(|kind| self.draw_symptoms(*kind, nodes, cluster));
        let mut faults = Vec::from_iter(faults.map(|fault| (fault, duration)));
        let restarted = match self.random.draw_index(3) {
            0 => return faults,
            1 => nodes.to_vec(),
            _ => cluster.topology.nodes.keys().copied().collect(),
        };
        let mode = self.random.choose_one(&[StopMode::Crash, StopMode::PowerLoss]);
        faults.push((Fault::Stop(restarted, mode), self.draw_short_duration()));
        faults
    }

    /// Returns one fault of `kind` for each of `nodes` to which it applies.
    fn draw_symptoms(
        &mut self,
        kind: FaultKind,
        nodes: &[NodeId],
        cluster: &Cluster,
    ) -> Vec<Fault> {
        let suffix = self.random.choose_one(&FILE_SUFFIXES);
        let offset = self.random.choose_one(&[0, 0, 100, 1_000, 10_000]);
        let (index, includes_writes) = (self.random.draw_index(4), self.random.draw_bool(0.5));
        let is_single_file = self.random.draw_bool(0.6);
        let free_percent = self.random.choose_one(&[None, Some(0), Some(15), Some(40), Some(100)]);
        let build_fault = |&node: &NodeId| match kind {
            FaultKind::ReadErrors => {
                Some(Fault::FailReads { node, suffix, offset, restarts: false })
            }
            FaultKind::HungDisk => Some(Fault::HangDisk { node, includes_writes }),
            FaultKind::FullDisk => {
                let used_bytes = cluster.get_disk(node).get_used_bytes();
                let free_bytes =
                    free_percent.map_or(0, |it| RESERVED_BYTES + used_bytes * it / 100);
                Some(Fault::FillDisk { node, free_bytes })
            }
            // A manager replaces a log that it misreads, so that is a disk loss.
            _ if node.role != Role::Store => None,
            FaultKind::Misreads => {
                let name = files::find_marked_file(cluster.get_disk(node), index);
                let suffix = name.filter(|_| is_single_file).unwrap_or(suffix.into());
                Some(Fault::MisreadDisk { node, suffix, offset })
            }
            _ => Some(Fault::HideArchiveFile { node, index }),
        };
        nodes.iter().filter_map(build_fault).collect()
    }

    fn draw_file_loss(
        &mut self,
        stores: Vec<NodeId>,
        cluster: &Cluster,
        checker: &mut Checker,
    ) -> Option<Fault> {
        if self.is_transient_only {
            return None;
        }
        if stores.len() == 1 || self.has_unrepaired_damage(cluster, checker) {
            let node = self.choose_disk_to_damage(stores[0], cluster, checker)?;
            return Some(Fault::RemoveArchiveFile { node, index: self.random.draw_index(4) });
        }
        let files = stores.iter().map(|store| (*store, self.random.draw_index(4))).collect();
        self.damaged_stores = (stores, checker.catalog.get_newest_cut());
        Some(Fault::RemoveRedundantFiles(files))
    }

    fn draw_marker_losses(&mut self, mut stores: Vec<NodeId>, cluster: &Cluster) -> Vec<Fault> {
        // Only its marker keeps a store from reusing the name of a hidden file.
        stores.retain(|store| files::list_hidden_files(cluster.get_disk(*store)).is_empty());
        let index = self.random.draw_index(4);
        let byte_count = self.random.choose_one(&[1, 2, 10, u64::MAX]);
        let faults = stores.into_iter();
        faults.map(|node| Fault::TruncateSyncMarker { node, index, byte_count }).collect()
    }
}
