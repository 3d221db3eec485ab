//! What an operator does beyond single admin requests. Each follows the command of the same name.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::archive::Block;
use worldcut_protocol::disk::MemoryDisk;
use worldcut_protocol::ids::{Epoch, Generation, NodeId, Role};
use worldcut_protocol::lineage::{Lineage, Restore};
use worldcut_protocol::origin::Origin;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, RecoveryChoice};

use crate::check::{Catalog, Violation};
use crate::cluster::StopMode;
use crate::faults::Fault;
use crate::simulation::Simulation;

/// Longer than any run.
const DOWNTIME: Duration = Duration::from_secs(86_400);
/// After this time, clients have received every frame of the gateways that stopped.
const FRAME_LIFETIME: Duration = Duration::from_millis(200);

/// Every disk of a cluster at one instant.
#[derive(Clone)]
pub struct DiskImages {
    disks: BTreeMap<NodeId, MemoryDisk>,
    catalog: Catalog,
}

impl DiskImages {
    pub fn corrupt_file(&mut self, node: NodeId, name: &str, offset: u64) {
        self.disks[&node].corrupt_byte(name, offset);
    }

    pub fn exchange_disks(&mut self, nodes: [NodeId; 2]) {
        let [first, second] = nodes.map(|node| self.disks[&node].clone());
        self.disks.extend(nodes.into_iter().zip([second, first]));
    }
}

/// The copy of one snapshot.
pub struct Backup {
    snapshot: Epoch,
    lineage: Lineage,
    shards: Arc<Vec<Vec<Block>>>,
    /// The generation and first epoch that the last restore claimed.
    claimed: (Generation, Epoch),
}

impl Simulation {
    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.cluster.topology.nodes.keys().copied().collect()
    }

    /// The nodes stay off until [`Self::power_on`]. The operator's commands are interrupted.
    pub fn power_off(&mut self, nodes: &[NodeId]) {
        self.operator.cancel_requests();
        self.inject_fault(Fault::Stop(nodes.into(), StopMode::PowerLoss), Duration::ZERO);
        let start_time = self.get_time() + DOWNTIME;
        for &node in nodes {
            self.cluster.stop_node(node, StopMode::PowerLoss, start_time);
            self.cluster.reset_connections(node);
        }
    }

    /// As [`Self::power_off`], for stores that stay off until they are replaced. A group that loses
    /// every store so needs a rewrite.
    pub fn power_off_until_replaced(&mut self, stores: &[NodeId]) {
        self.power_off(stores);
        let placement = self.checker.catalog.get_placement().expect("the world exists");
        let newest_cut = self.checker.catalog.get_newest_cut();
        self.checker.causes.record_stopped_groups(stores, placement, newest_cut);
    }

    /// Starts nodes that are off, after `delay`.
    pub fn power_on(&mut self, nodes: &[NodeId], delay: Duration) {
        // A busy thread's last writes have a send time after the power loss.
        nodes.iter().for_each(|node| self.cluster.reset_connections(*node));
        self.inject_fault(Fault::Stop(nodes.into(), StopMode::PowerLoss), delay);
    }

    pub fn copy_disks(&self) -> DiskImages {
        let disks = self.list_nodes().into_iter().map(|node| (node, self.cluster.copy_disk(node)));
        DiskImages { disks: disks.collect(), catalog: self.checker.catalog.clone() }
    }

    /// Gives nodes that are off their disks in `images`, or empty ones.
    pub fn replace_disks(&mut self, nodes: &[NodeId], images: Option<&DiskImages>) {
        for &node in nodes {
            let disk = images.and_then(|images| images.disks.get(&node)).cloned();
            self.checker.replicas.record_disk_loss(node, self.cluster.get_disk(node));
            self.checker.transfer_losses.record_loss(node, &self.checker.catalog);
            self.cluster.replace_disk(node, disk.unwrap_or_else(|| MemoryDisk::new(0)));
        }
    }

    /// Cuts the power, and starts every node but `late_stores` with its disk in `images`. No running
    /// node can tell that the world had gone on, so its history forks.
    pub fn start_from_stale_disks(
        &mut self,
        images: &DiskImages,
        late_stores: &[NodeId],
    ) -> Result<(), Violation> {
        let mut nodes = self.list_nodes();
        self.power_off(&nodes);
        self.run_for(FRAME_LIFETIME)?;
        nodes.retain(|node| !late_stores.contains(node));
        self.checker.check_pins(&self.cluster)?;
        self.replace_disks(&nodes, Some(images));
        for store in late_stores {
            self.checker.replicas.add_old_disk(*store, &images.disks[store]);
        }
        self.checker.record_destroyed_pins(&images.catalog, &self.cluster);
        self.checker.switch_branch(images.catalog.clone());
        self.power_on(&nodes, Duration::ZERO);
        Ok(())
    }

    /// As [`Self::start_from_stale_disks`], but `survivors` keep running in the abandoned history.
    pub fn start_others_from_stale_disks(
        &mut self,
        images: &DiskImages,
        survivors: &[NodeId],
    ) -> Result<(), Violation> {
        let mut nodes = self.list_nodes();
        nodes.retain(|node| !survivors.contains(node));
        self.power_off(&nodes);
        self.run_for(FRAME_LIFETIME)?;
        self.replace_disks(&nodes, Some(images));
        self.checker.switch_branch(images.catalog.clone());
        self.power_on(&nodes, Duration::ZERO);
        Ok(())
    }

    /// Forces a quorum of `survivors` without asking the stores, and stops the other managers.
    pub fn force_quorum(&mut self, survivors: &[NodeId]) {
        self.power_off(&Vec::from_iter(self.cluster.topology.list_nodes(Role::Manager)));
        self.start_forced_managers(survivors);
    }

    /// Starts `survivors` as `manager recover` does, and leaves the other managers as they are.
    pub fn start_forced_managers(&mut self, survivors: &[NodeId]) {
        let voters = BTreeSet::from_iter(survivors.iter().copied());
        self.cluster.forced_voters = survivors.iter().map(|it| (*it, voters.clone())).collect();
        self.checker.causes.record_recovery();
        self.power_on(survivors, Duration::ZERO);
    }

    /// The inner error is the leader's refusal.
    pub fn finish_recovery(
        &mut self,
        choice: RecoveryChoice,
    ) -> Result<Result<(), String>, Violation> {
        let request = self.send_admin_request(AdminRequest::FinishRecovery(choice));
        Ok(match self.wait_for_reply(request)? {
            AdminReply::Failed(reason) => Err(reason),
            _ => Ok(()),
        })
    }

    /// Copies the newest snapshot, as `backup push` does.
    pub fn push_backup(&mut self) -> Result<Backup, Violation> {
        let newest = self.get_newest_snapshot();
        let (snapshot, generation) = (newest.epoch, newest.generation);
        let shards = self.checker.replicas.read_snapshot(snapshot, &self.cluster)?;
        let lineage = self.get_placement().lineage.clone();
        Ok(Backup { snapshot, lineage, shards: Arc::new(shards), claimed: (generation, snapshot) })
    }

    /// Replaces the cluster by an empty one that starts from `backup`. The clients stay.
    pub fn restore_backup(&mut self, backup: &mut Backup) -> Result<(), Violation> {
        self.start_backup_restore(backup, &[])?;
        self.run_until("the backup is restored", |it| it.checker.catalog.get_newest_epoch() > 0)
    }

    /// Starts [`Self::restore_backup`]. The directories of `nodes_without_origin` do not name the backup.
    pub fn start_backup_restore(
        &mut self,
        backup: &mut Backup,
        nodes_without_origin: &[NodeId],
    ) -> Result<(), Violation> {
        self.cluster.nodes_without_origin = nodes_without_origin.into();
        let nodes = self.list_nodes();
        self.power_off(&nodes);
        self.run_for(FRAME_LIFETIME)?;
        self.replace_disks(&nodes, None);
        let generation = backup.claimed.0 + self.random.draw_between(1_024, 5_120) as Generation;
        let first_epoch = backup.claimed.1 + self.random.draw_between(1 << 32, 1 << 40);
        backup.claimed = (generation, first_epoch);
        let origin = Origin {
            restore: Restore { snapshot: backup.snapshot, generation, first_epoch },
            earlier_lineage: Some(backup.lineage.clone()),
            earlier_restores: Vec::new(),
            quarantined_tags: Vec::new(),
            banned_actors: Default::default(),
        };
        let shards = Arc::clone(&backup.shards);
        self.cluster.origin =
            Some((origin, Arc::new(move |shard, apply| apply(&shards[shard.to_index()]))));
        self.cluster.may_create_world = true;
        self.checker.switch_branch(Catalog::from_origin(backup.snapshot));
        self.power_on(&nodes, Duration::ZERO);
        Ok(())
    }
}
