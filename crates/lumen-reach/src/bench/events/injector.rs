//! Injects faults into the nodes of a cluster on this machine.
//!
//! Faults overlap, so each change computes a node's state from all the faults in force: undoing a
//! pause must not wake a node that has also lost power.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;
use worldcut::cluster::{Cluster, Signal};
use worldcut::runtime::{Faults, FileDisk, Partition, SlowNet};
use worldcut_protocol::ids::{NodeId, Role};

use super::disk::{self, DiskCopy};
use crate::workload::{Event, EventKind, Target};

pub struct Injector {
    cluster: Cluster,
    /// The faults in force and their nodes, by event index.
    active: BTreeMap<usize, (Event, Vec<NodeId>)>,
    /// The other side of each partial partition, by event index.
    peers: BTreeMap<usize, Vec<NodeId>>,
    /// The indices of the `slow_cpu` events that are between two runs of their nodes.
    throttled: BTreeSet<usize>,
    copies: BTreeMap<(usize, NodeId), DiskCopy>,
    generator: Pcg64Mcg,
}

impl Injector {
    pub fn new(cluster: Cluster, seed: u64) -> Self {
        let generator = Pcg64Mcg::seed_from_u64(seed);
        Self {
            cluster,
            active: BTreeMap::new(),
            peers: BTreeMap::new(),
            throttled: BTreeSet::new(),
            copies: BTreeMap::new(),
            generator,
        }
    }

    /// Keeps the disks of `nodes` for the `stale_disk` event with `index`.
    pub fn copy_disks(&mut self, index: usize, nodes: &[NodeId]) -> Result<()> {
        for node in list_disk_owners(nodes) {
            let directory = self.cluster.get_directory().join(format!("stale/{index}-{node}"));
            self.cluster.signal_node(node, Signal::STOP)?;
            let copy = DiskCopy::capture(&self.cluster.get_data_directory(node), directory);
            self.update_suspension(node)?;
            self.copies.insert((index, node), copy?);
        }
        Ok(())
    }

    pub fn inject_fault(
        &mut self,
        index: usize,
        event: &Event,
        nodes: &[NodeId],
        peers: Vec<NodeId>,
    ) -> Result<()> {
        self.active.insert(index, (event.clone(), nodes.to_vec()));
        self.peers.insert(index, peers);
        match event.kind {
            EventKind::Kill {} | EventKind::WipeDisk {} | EventKind::StaleDisk {} => {
                self.cluster.kill_nodes(nodes)?;
            }
            // A stopped process keeps its sockets, so its peers get no FIN or RST.
            EventKind::PowerLoss {} | EventKind::Pause {} => {
                nodes.iter().try_for_each(|node| self.update_suspension(*node))?;
            }
            _ => self.update_hooks(nodes)?,
        }
        for node in list_disk_owners(nodes) {
            let directory = self.cluster.get_data_directory(node);
            match (&event.kind, self.copies.remove(&(index, node))) {
                (EventKind::WipeDisk {}, _) => disk::wipe_disk(&directory)?,
                (EventKind::CorruptDisk {}, _) => {
                    disk::corrupt_disk(&directory, &mut self.generator)?
                }
                (_, Some(copy)) => copy.restore(&directory)?,
                _ => {}
            }
        }
        Ok(())
    }

    /// Suspends or resumes the nodes of the `slow_cpu` event with `index`, which is in force.
    pub fn set_throttled(&mut self, index: usize, is_throttled: bool) -> Result<()> {
        match is_throttled {
            true => self.throttled.insert(index),
            false => self.throttled.remove(&index),
        };
        self.active[&index].1.iter().try_for_each(|node| self.update_suspension(*node))
    }

    pub fn undo_fault(&mut self, index: usize) -> Result<()> {
        let (event, mut nodes) = self.active.remove(&index).expect("the fault is in force");
        if event.kind == (EventKind::PowerLoss {}) {
            self.cluster.kill_nodes(&nodes)?;
            for node in list_disk_owners(&nodes) {
                FileDisk::discard_unsynced(&self.cluster.get_data_directory(node))?;
            }
        }
        self.update_hooks(&nodes)?;
        if is_termination(&event.kind) {
            nodes.retain(|node| !self.list_faults(*node).any(|(it, _)| is_termination(&it.kind)));
            self.cluster.start_nodes(&nodes)?;
        }
        nodes.iter().try_for_each(|node| self.update_suspension(*node))
    }

    fn list_faults(&self, node: NodeId) -> impl Iterator<Item = &(Event, Vec<NodeId>)> {
        self.active.values().filter(move |(_, nodes)| nodes.contains(&node))
    }

    fn update_suspension(&self, node: NodeId) -> Result<()> {
        let mut faults = self.active.iter().filter(|(_, (_, nodes))| nodes.contains(&node));
        let is_suspended = faults.any(|(index, (event, _))| {
            matches!(event.kind, EventKind::PowerLoss {} | EventKind::Pause {})
                || self.throttled.contains(index)
        });
        self.cluster.signal_node(node, if is_suspended { Signal::STOP } else { Signal::CONT })
    }

    fn update_hooks(&self, nodes: &[NodeId]) -> Result<()> {
        for &node in nodes {
            let path = self.cluster.get_faults_path(node);
            self.combine_faults(node)?.write_file(&path, self.cluster.get_pid(node)?)?;
        }
        Ok(())
    }

    fn combine_faults(&self, node: NodeId) -> Result<Faults> {
        let mut faults = Faults::default();
        for (index, (event, nodes)) in self.active.iter().filter(|it| it.1.1.contains(&node)) {
            match event.kind {
                EventKind::Partition { peer: Some(_) } => {
                    let partition = faults.partition.get_or_insert(Partition::Nodes([].into()));
                    if let Partition::Nodes(others) = partition {
                        others.extend(&self.peers[index]);
                    }
                }
                // The nodes of one machine or rack still reach each other.
                EventKind::Partition { peer: None } => {
                    let is_group = matches!(event.target, Target::Machine(_) | Target::Rack(_));
                    let mut others = BTreeSet::from_iter(self.cluster.list_nodes(None)?);
                    others.retain(|other| !nodes.contains(other));
                    let is_alone = !is_group || faults.partition.is_some();
                    faults.partition =
                        Some(if is_alone { Partition::All } else { Partition::Nodes(others) });
                }
                EventKind::SlowNet { delay_ms, loss_fraction, world_only, to_machine } => {
                    let slow_net =
                        SlowNet { is_world_only: true, to_machine, ..SlowNet::default() };
                    let slow_net = faults.slow_net.get_or_insert(slow_net);
                    slow_net.is_world_only &= world_only;
                    slow_net.to_machine.take_if(|machine| Some(*machine) != to_machine);
                    slow_net.delay_ms += delay_ms;
                    slow_net.loss_fraction += (1.0 - slow_net.loss_fraction) * loss_fraction;
                }
                EventKind::SlowDisk { delay_ms } => faults.slow_disk_ms += delay_ms,
                EventKind::FillDisk {} => faults.fill_disk = true,
                EventKind::ClockStep { offset_ms } => faults.clock_offset_ms += offset_ms as i64,
                _ => {}
            }
        }
        Ok(faults)
    }
}

/// Returns whether a fault of `kind` ends its nodes' processes.
pub fn is_termination(kind: &EventKind) -> bool {
    use EventKind::{Kill, PowerLoss, StaleDisk, WipeDisk};
    matches!(kind, Kill {} | PowerLoss {} | WipeDisk {} | StaleDisk {})
}

fn list_disk_owners(nodes: &[NodeId]) -> impl Iterator<Item = NodeId> {
    nodes.iter().copied().filter(|node| matches!(node.role, Role::Store | Role::Manager))
}
