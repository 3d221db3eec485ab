//! Faults, and their effect on a simulation.

mod files;
mod generator;
mod machine_losses;

use std::time::Duration;

pub(crate) use files::{HIDDEN_FILE_PREFIX, restore_hidden_files};
pub(crate) use generator::FaultGenerator;
pub use generator::FaultKind;
use worldcut_protocol::disk::MemoryDisk;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::admin::AdminRequest;

use crate::cluster::StopMode;
use crate::network::{Congestion, Outage};
use crate::simulation::{Event, Simulation};

/// Something that goes wrong, or that an operator does at a bad time.
#[derive(Clone, Debug)]
pub enum Fault {
    Outage(Outage),
    Congestion(Congestion),
    /// Cuts the nodes off from all others. With `drops_incoming` alone they still send, and with
    /// `drops_outgoing` alone they still receive.
    Isolate {
        nodes: Vec<NodeId>,
        drops_incoming: bool,
        drops_outgoing: bool,
        is_buffered: bool,
    },
    /// Loses every message in transit to or from the node.
    ResetConnections(NodeId),
    Pause(Vec<NodeId>),
    Stop(Vec<NodeId>, StopMode),
    /// The nodes lose power and their disks, and never come back.
    Destroy(Vec<NodeId>),
    /// The node loses power, and comes back with an empty disk.
    WipeDisk(NodeId),
    /// The node loses power, and comes back with the disk of its last [`Fault::BackUpDisks`].
    RevertDisk(NodeId),
    BackUpDisks,
    /// Flips one bit while the node runs.
    CorruptDisk(NodeId),
    /// The store loses power, and one of its sync markers, counted from the newest, loses its last
    /// `byte_count` bytes. If it has fewer, it is removed.
    TruncateSyncMarker {
        node: NodeId,
        index: usize,
        byte_count: u64,
    },
    /// The store loses power and one archive file, counted from the newest, but not its sync marker.
    RemoveArchiveFile {
        node: NodeId,
        index: usize,
    },
    /// The stores lose power together. Each then loses its file as in [`Fault::RemoveArchiveFile`],
    /// unless the replicas of a shard would together lack a part of a required snapshot.
    RemoveRedundantFiles(Vec<(NodeId, usize)>),
    /// Like [`Fault::RemoveArchiveFile`], but the store starts at once. When the fault ends, an
    /// operator puts the file back and restarts the store.
    HideArchiveFile {
        node: NodeId,
        index: usize,
    },
    /// Another program takes all but `free_bytes` of the file system.
    FillDisk {
        node: NodeId,
        free_bytes: u64,
    },
    /// Reads from `offset` on return a flipped bit in the files whose names end with `suffix`.
    MisreadDisk {
        node: NodeId,
        suffix: String,
        offset: u64,
    },
    /// Each write and sync fails with this probability.
    FailDisk(NodeId, f64),
    /// Reads from `offset` on fail in the files whose names end with `suffix`. With `restarts`, the
    /// node crashes and starts at once, so that the reads of its start fail.
    FailReads {
        node: NodeId,
        suffix: &'static str,
        offset: u64,
        restarts: bool,
    },
    /// Reads do not return, and with `includes_writes` neither does anything else.
    HangDisk {
        node: NodeId,
        includes_writes: bool,
    },
    SlowJobs(NodeId),
    /// The client opens a new connection. What it had sent on the old one, such as its `hello`,
    /// arrives after the fault's duration.
    Reconnect {
        player: usize,
    },
    /// The client opens a connection, sends `hello`, and reconnects as above.
    DelayHello {
        player: usize,
    },
    Admin(AdminRequest),
}

impl Simulation {
    /// Ends the newest log of `store`, which is off, as a power loss during an append can: in a
    /// sector of zeros. Returns the index of its marker for [`Fault::TruncateSyncMarker`].
    pub fn tear_newest_log(&mut self, store: NodeId) -> usize {
        files::tear_newest_log(self.cluster.get_disk(store))
    }

    /// Applies `fault` now, and repairs it after `duration`.
    pub fn inject_fault(&mut self, fault: Fault, duration: Duration) {
        tracing::info!(?fault, ?duration, "injecting a fault");
        let end_time = self.get_time() + duration;
        self.repair_time = self.repair_time.max(end_time);
        self.statistics.fault_count += 1;
        self.checker.causes.record_fault(&fault, duration, end_time);
        if let Fault::CorruptDisk(node) | Fault::FillDisk { node, .. } = fault {
            self.checker.transfer_losses.record_lossy_fault(node, &self.checker.catalog);
        }
        match fault {
            Fault::Outage(outage) => self.cluster.network.start_outage(outage, end_time),
            Fault::Congestion(it) => self.cluster.network.start_congestion(it, end_time),
            Fault::Isolate { nodes, drops_incoming, drops_outgoing, is_buffered } => {
                let others = self.cluster.topology.nodes.keys().copied();
                let others = others.filter(|node| !nodes.contains(node)).collect();
                let (senders, receivers) =
                    if drops_outgoing { (nodes, others) } else { (others, nodes) };
                let is_two_way = drops_incoming && drops_outgoing;
                let outage = Outage { senders, receivers, is_two_way, lane: None, is_buffered };
                self.cluster.network.start_outage(outage, end_time);
            }
            Fault::ResetConnections(node) => self.cluster.reset_connections(node),
            Fault::Pause(nodes) => {
                for node in nodes {
                    self.cluster.pause_node(node, end_time);
                    self.checker.ticks.record_interruption(node);
                }
            }
            Fault::Stop(nodes, mode) => {
                nodes.into_iter().for_each(|node| self.stop_node(node, mode, duration));
            }
            Fault::Destroy(nodes) => {
                for node in nodes {
                    self.replace_disk(node, None, Duration::ZERO);
                    self.cluster.stop_node(node, StopMode::PowerLoss, Duration::MAX);
                }
            }
            Fault::WipeDisk(node) => {
                self.record_missing_data(node);
                self.replace_disk(node, None, duration);
            }
            Fault::RevertDisk(node) => {
                self.replace_disk(node, self.backups.get(&node).cloned(), duration);
            }
            Fault::BackUpDisks => {
                for &node in self.cluster.topology.nodes.keys() {
                    self.backups.insert(node, self.cluster.copy_disk(node));
                }
            }
            Fault::CorruptDisk(node) => {
                let byte = self.cluster.get_disk(node).corrupt_random_byte();
                tracing::info!(?byte, "flipped a bit");
                self.checker.record_corruption(node, &self.cluster);
            }
            Fault::TruncateSyncMarker { node, index, byte_count } => {
                self.stop_node(node, StopMode::PowerLoss, duration);
                files::truncate_marker(self.cluster.get_disk(node), index, byte_count);
            }
            Fault::RemoveArchiveFile { node, index } => {
                let disk = self.cluster.copy_disk(node);
                if let Some(name) = files::remove_marked_file(&disk, index) {
                    self.checker.lost_files.add_file(node, name);
                }
                self.replace_disk(node, Some(disk), duration);
            }
            Fault::RemoveRedundantFiles(files) => self.remove_redundant_files(&files, duration),
            Fault::HideArchiveFile { node, index } => {
                self.stop_node(node, StopMode::PowerLoss, Duration::ZERO);
                self.record_missing_data(node);
                files::hide_marked_file(self.cluster.get_disk(node), index);
                self.schedule_storage_repair(node, FaultKind::HiddenFile, end_time);
            }
            Fault::FillDisk { node, free_bytes } => {
                self.cluster.get_disk(node).set_quota(Some(self.get_used_bytes(node) + free_bytes));
                self.schedule_storage_repair(node, FaultKind::FullDisk, end_time);
            }
            Fault::MisreadDisk { node, suffix, offset } => {
                self.cluster.get_disk(node).set_misread_bytes(&suffix, offset..u64::MAX);
                self.schedule_storage_repair(node, FaultKind::Misreads, end_time);
            }
            Fault::FailDisk(node, probability) => {
                self.cluster.get_disk(node).set_error_probability(probability);
                self.cluster.queue.schedule_event(end_time, Event::RepairDisk(node));
            }
            Fault::FailReads { node, suffix, offset, restarts } => {
                if restarts {
                    self.stop_node(node, StopMode::Crash, Duration::ZERO);
                }
                self.cluster.get_disk(node).set_unreadable(suffix, offset..u64::MAX);
                self.schedule_storage_repair(node, FaultKind::ReadErrors, end_time);
            }
            Fault::HangDisk { node, includes_writes } => {
                self.cluster.hang_disk(node, includes_writes, end_time);
            }
            Fault::SlowJobs(node) => self.cluster.slow_jobs(node, end_time),
            Fault::Reconnect { player } => {
                self.clients.abandon_connection(player, duration, &mut self.cluster);
            }
            Fault::DelayHello { player } => {
                self.clients.delay_next_hello(player, duration, &mut self.cluster);
            }
            Fault::Admin(request) => drop(self.send_admin_request(request)),
        }
        self.record_unreadable_groups();
    }

    fn record_unreadable_groups(&mut self) {
        let faults = self.storage_repair_times.iter().filter(|((_, kind), end_time)| {
            matches!(kind, FaultKind::ReadErrors | FaultKind::Misreads)
                && self.get_time() < **end_time
        });
        let stores = Vec::from_iter(faults.map(|((store, _), _)| *store));
        if let Some(placement) = self.checker.catalog.get_placement() {
            let newest_cut = self.checker.catalog.get_newest_cut();
            self.checker.causes.record_unreadable_groups(&stores, placement, newest_cut);
        }
    }

    fn record_missing_data(&mut self, node: NodeId) {
        if let Some(placement) = self.checker.catalog.get_placement() {
            self.checker.causes.record_wiped_disk(node, placement);
        }
    }

    fn remove_redundant_files(&mut self, files: &[(NodeId, usize)], duration: Duration) {
        files.iter().for_each(|(node, _)| self.stop_node(*node, StopMode::PowerLoss, duration));
        // The checker would count the blocks of a file whose removal the power loss has interrupted.
        let has_removal = (self.cluster.topology.list_nodes(Role::Store))
            .any(|store| files::has_temporary_file(self.cluster.get_disk(store)));
        for &(node, index) in files.iter().filter(|_| !has_removal) {
            let disk = self.cluster.copy_disk(node);
            if let Some(name) = files::remove_marked_file(&disk, index)
                && self.checker.is_loss_repairable(node, &disk, &self.cluster)
            {
                tracing::info!(%node, name, "removed a file");
                self.checker.lost_files.add_file(node, name);
                self.record_missing_data(node);
                self.replace_disk(node, Some(disk), duration);
            }
        }
    }

    fn schedule_storage_repair(&mut self, node: NodeId, kind: FaultKind, end_time: Time) {
        let repair_time = self.storage_repair_times.entry((node, kind)).or_default();
        *repair_time = end_time.max(*repair_time);
        self.cluster.queue.schedule_event(end_time, Event::RepairStorage(node, kind));
    }

    /// Ends the faults of `kind` on `node`, unless one of them lasts longer.
    pub(crate) fn repair_storage(&mut self, node: NodeId, kind: FaultKind) {
        let disk = self.cluster.get_disk(node);
        match kind {
            _ if self.get_time() < self.storage_repair_times[&(node, kind)] => {}
            FaultKind::ReadErrors => disk.set_unreadable("", 0..0),
            FaultKind::Misreads => disk.set_misread_bytes("", 0..0),
            FaultKind::FullDisk => disk.set_quota(None),
            FaultKind::HiddenFile => self.restore_files(node),
            _ => unreachable!("a fault of kind {kind:?} needs no repair"),
        }
    }

    fn restore_files(&mut self, node: NodeId) {
        let has_hidden_file = !files::list_hidden_files(self.cluster.get_disk(node)).is_empty();
        if has_hidden_file && self.cluster.get_incarnation(node).is_some() {
            self.stop_node(node, StopMode::Crash, Duration::ZERO);
        }
        restore_hidden_files(self.cluster.get_disk(node));
    }

    pub(crate) fn stop_node(&mut self, node: NodeId, mode: StopMode, duration: Duration) {
        let start_time = self.get_time() + duration;
        self.cluster.stop_node(node, mode, start_time);
        self.checker.ticks.record_interruption(node);
        if node.role == Role::Gateway && mode == StopMode::Crash {
            self.clients.close_connections(node, &mut self.cluster);
        }
    }

    fn replace_disk(&mut self, node: NodeId, backup: Option<MemoryDisk>, duration: Duration) {
        self.checker.replicas.record_disk_loss(node, self.cluster.get_disk(node));
        self.checker.transfer_losses.record_loss(node, &self.checker.catalog);
        self.stop_node(node, StopMode::PowerLoss, duration);
        let disk = backup.unwrap_or_else(|| MemoryDisk::new(self.plan.seed));
        self.cluster.replace_disk(node, disk);
    }
}
