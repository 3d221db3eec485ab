//! One checker for each promise. They see only what an outside observer could: the messages
//! between nodes, the bytes on disks and the frames that clients receive.

mod adopted_base;
mod catalog;
mod causes;
mod disk_index;
mod disputes;
mod features;
mod history;
mod last_copies;
mod lost_files;
mod patches;
mod recount;
mod replicas;
mod splits;
#[cfg(test)]
mod tests;
mod ticks;
mod transfer_losses;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use adopted_base::AdoptedBase;
pub(crate) use catalog::Catalog;
use causes::CutBlocker;
pub use features::FeatureCounts;
pub(crate) use history::{Origin, check_descent};
pub use recount::{Location, Snapshot};
use worldcut_client::Event as SessionEvent;
use worldcut_protocol::archive::ShardImage;
use worldcut_protocol::ids::{Epoch, Generation, NodeId, ShardId};
use worldcut_protocol::lineage::Cause;
use worldcut_protocol::node::Time;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, ClusterState, ClusterStatus};
use worldcut_protocol::protocol::control::{Directive, MAX_OPEN_SNAPSHOTS};
use worldcut_protocol::protocol::store_status::StoreStatus;
use worldcut_protocol::replicas::Requirement;

use crate::cluster::Cluster;
use crate::game::ActionIndex;
use crate::plan::Plan;

/// What a run can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    /// P1: two machines hold each shard's whole chain durably, from a snapshot's completion for
    /// as long as it is kept.
    Replication,
    /// P1: no store removes the last copy of a block that a kept snapshot needs, whatever faults
    /// have done to the other copies.
    LastCopy,
    /// P1, P6: the managers agree on one history, and restart from its newest snapshot.
    Catalog,
    /// P1: every replica of a snapshot yields the rows that the snapshot had when it completed.
    ReplicaContents,
    /// P2: currencies, items and messages are conserved.
    Conservation,
    /// P2: a snapshot holds each step of an action at most once, and only with its causes.
    ConsistentCut,
    /// P2: a snapshot holds no action that a client sent after it saw a later state.
    ClientCausality,
    /// P3: each object appears exactly once.
    ObjectCount,
    /// P4: no tick gap exceeds 100 ms.
    TickGap,
    /// P5: a durable result is in a complete snapshot, and in every snapshot that follows it.
    DurableResult,
    /// P5: a lost, failed or revoked action has no effect.
    LostAction,
    /// P5: each player's assets equal the sum of the results.
    Balances,
    /// P5: no id that a client saw is used again.
    IdReuse,
    /// P5: the frames of a session do not contradict each other.
    ClientProtocol,
    /// P6: every rollback follows the loss of a server, or a restore.
    RollbackCause,
    /// P6: once the faults are repaired, everything finishes.
    Liveness,
    /// A generation has one set of types, and the activation of a patch undoes no result.
    Patch,
    /// An object's transfer records between two snapshots add up to the difference of its holdings.
    TransferLog,
    /// The engine's own audit refused to complete a snapshot.
    CommitAudit,
    /// A node panicked, or reported that its state is inconsistent.
    NodeInvariant,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{check:?}: {detail}")]
pub struct Violation {
    pub check: Check,
    pub detail: String,
}

impl Check {
    pub(crate) fn fail(self, detail: impl ToString) -> Violation {
        Violation { check: self, detail: detail.to_string() }
    }
}

/// Returns a [`Violation`] of a [`Check`] unless a condition holds.
macro_rules! ensure {
    ($condition:expr, $check:ident, $($detail:tt)*) => {
        if !$condition {
            return Err($crate::check::Check::$check.fail(format!($($detail)*)));
        }
    };
}
pub(crate) use ensure;

pub(crate) struct Checker {
    plan: Arc<Plan>,
    pub catalog: catalog::Catalog,
    pub causes: causes::Causes,
    pub disputes: disputes::Disputes,
    pub history: history::History,
    patches: patches::Patches,
    pub replicas: replicas::Replicas,
    pub ticks: ticks::Ticks,
    pub server_epochs: BTreeMap<NodeId, Epoch>,
    /// The stores whose last status had corrupt blocks, and every one of their groups as whole.
    repaired_stores: BTreeSet<NodeId>,
    /// The stores whose last status had every one of their groups as whole.
    whole_stores: BTreeSet<NodeId>,
    flipped_bit_counts: BTreeMap<NodeId, u32>,
    /// [`StoreStatus::highest_synced_pin`] of each store's last status.
    highest_synced_pins: BTreeMap<NodeId, Epoch>,
    pub lost_files: lost_files::LostFiles,
    pub transfer_losses: transfer_losses::TransferLosses,
    /// The snapshots that have had a quorum, on any branch.
    completed_epochs: BTreeSet<Epoch>,
    /// The outbox events that the consumer has received.
    pushed_events: BTreeSet<worldcut_protocol::ids::UniqueId>,
    /// The operator's last choice for a recovery had `--accept-data-loss`.
    is_data_loss_accepted: bool,
    adopted_base: Option<AdoptedBase>,
    /// Each shard as of the snapshot that was read last, so that the next costs only its delta.
    images: Vec<(Epoch, ShardImage)>,
}

impl Checker {
    pub fn new(plan: Arc<Plan>) -> Self {
        Self {
            catalog: Default::default(),
            causes: causes::Causes::new(&plan),
            disputes: Default::default(),
            history: history::History::new(plan.player_count),
            patches: Default::default(),
            replicas: Default::default(),
            ticks: Default::default(),
            server_epochs: BTreeMap::new(),
            repaired_stores: BTreeSet::new(),
            whole_stores: BTreeSet::new(),
            flipped_bit_counts: BTreeMap::new(),
            highest_synced_pins: BTreeMap::new(),
            lost_files: Default::default(),
            transfer_losses: Default::default(),
            completed_epochs: BTreeSet::new(),
            pushed_events: BTreeSet::new(),
            is_data_loss_accepted: false,
            adopted_base: None,
            images: vec![Default::default(); plan.get_map().get_shard_count()],
            plan,
        }
    }

    pub fn record_request(&mut self, request: &AdminRequest) {
        match request {
            AdminRequest::Once { request, .. } => self.record_request(request),
            AdminRequest::RestoreSnapshot { .. } => self.causes.record_restore(),
            AdminRequest::RestoreSnapshotOnce { id } => self.causes.record_restore_once(*id),
            AdminRequest::ActivatePatch { .. } => self.causes.record_activation(),
            AdminRequest::Sanction { .. } => self.history.has_sanctions = true,
            AdminRequest::FinishRecovery(choice) => {
                self.is_data_loss_accepted = choice.accepts_data_loss;
                self.causes.record_choice();
            }
            _ => {}
        }
    }

    /// Expects the cluster, which is off, to start again from `branch`.
    pub fn switch_branch(&mut self, branch: Catalog) {
        self.catalog.switch_branch(branch);
        self.history.record_fork();
        // An origin is a restore, and an old log may have one that had not been announced.
        self.causes.record_restore();
        self.ticks = Default::default();
    }

    /// Checks a message at the moment that a node sends it.
    pub fn check_send(
        &mut self,
        from: NodeId,
        message: &Message,
        cluster: &Cluster,
    ) -> Result<(), Violation> {
        match message {
            Message::Directive(directive) => {
                self.catalog.record_cut(directive.scheduled_cut);
                self.causes.observe_directive(
                    directive,
                    self.catalog.get_newest_cut(),
                    cluster.get_time(),
                );
                if directive.complete > self.catalog.get_newest_epoch()
                    && !self.precedes_first_placement(directive)
                {
                    self.check_snapshot(directive.complete, cluster)?;
                }
                let Directive { is_running, complete, .. } = *directive;
                ensure!(
                    !is_running || complete == 0 || self.completed_epochs.contains(&complete),
                    Replication,
                    "handlers may run on epoch {complete}, which has never had a quorum"
                );
                if is_running {
                    self.catalog.record_running_base(complete);
                }
            }
            Message::Placement(placement) => self.check_placement(placement, cluster)?,
            Message::AdminReply { reply, .. } => match reply {
                AdminReply::Snapshot(snapshot) => self.check_snapshot(snapshot.id, cluster)?,
                AdminReply::Status(status) => {
                    self.causes.check_rollbacks(&status.rollbacks)?;
                    self.record_unannounced_snapshots(status, cluster);
                }
                _ => {}
            },
            Message::Checkpoint(checkpoint) => {
                self.catalog.check_complete_epochs(
                    from,
                    &worldcut_manager::list_complete_epochs(checkpoint),
                )?;
            }
            Message::StoreStatus(status) => {
                if let Some(inventory) = &status.inventory {
                    self.catalog.check_complete_epochs(from, &inventory.complete_epochs)?;
                }
                self.record_store_status(from, status, cluster.get_time());
                // A cold start takes this as the acknowledgement of the open epochs.
                if status.head.is_synced && !status.head.open_epochs.is_empty() {
                    self.replicas.track_corrupt_disk(from, cluster.get_disk(from));
                }
                if let Some(placement) = self.catalog.get_placement() {
                    let disk = cluster.get_disk(from);
                    let groups = status.list_in_sync_groups(placement);
                    self.replicas.track_whole_groups(from, disk, &groups, placement);
                }
                if self.replicas.has_removed_file(from, cluster) {
                    self.check_kept_snapshots(cluster)?;
                }
            }
            Message::Written(_) | Message::StoreReport(_) => {
                self.replicas.track_corrupt_disk(from, cluster.get_disk(from))
            }
            Message::SessionEvents(batch) if self.plan.build.is_some() => {
                self.patches.check_events(batch, self.catalog.get_placement().map(|it| &**it))?;
            }
            Message::ServerStatus(status) => {
                self.patches.check_status(from, status)?;
                self.server_epochs.insert(from, status.epoch);
                if let Some(fault) = &status.fault {
                    return Err(Check::NodeInvariant.fail(format!("{from} reported: {fault}")));
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns whether `directive` names the base of a history whose placement no node has been sent
    /// yet. Only that placement says whether the base is complete or adopted, so it is checked then.
    fn precedes_first_placement(&self, directive: &Directive) -> bool {
        self.catalog.get_placement().is_some_and(|known| {
            directive.scheduled_cut == 0
                && directive.generation > known.generation
                && known.lineage.find_history(directive.history).is_none()
        })
    }

    /// Fails unless the disks have every pin. A scenario calls it before it replaces disks, so that
    /// [`Self::record_destroyed_pins`] excuses no earlier loss.
    pub fn check_pins(&mut self, cluster: &Cluster) -> Result<(), Violation> {
        self.replicas.read_disks(cluster);
        for pin in self.catalog.get_placement().iter().flat_map(|it| &it.pinned) {
            let mut shards =
                self.replicas.list_lost_shards(*pin, self.catalog.is_recovered_cut(*pin), cluster);
            let destroyed = self.catalog.destroyed_pins.get(pin);
            shards.retain(|shard| destroyed.is_none_or(|it| !it.contains(shard)));
            ensure!(shards.is_empty(), Replication, "no store has shards {shards:?} of pin {pin}");
        }
        Ok(())
    }

    /// Records which shards of the current branch's pins were only on the disks that have just been
    /// replaced. The pins that `next_branch` knows must be on its own disks.
    pub fn record_destroyed_pins(&mut self, next_branch: &Catalog, cluster: &Cluster) {
        self.replicas.read_disks(cluster);
        let pins = self.catalog.get_placement().map(|it| it.pinned.clone()).unwrap_or_default();
        for pin in pins.into_iter().filter(|pin| !next_branch.is_known(*pin)) {
            let shards = self.replicas.list_lost_shards(pin, true, cluster);
            self.catalog.destroyed_pins.extend((!shards.is_empty()).then_some((pin, shards)));
        }
    }

    fn check_placement(
        &mut self,
        placement: &Arc<Placement>,
        cluster: &Cluster,
    ) -> Result<(), Violation> {
        let recovery = self.catalog.find_new_recovery(placement);
        let is_recovery = recovery.is_some();
        if let Some(history) = recovery {
            if history.cause == Cause::Fork {
                self.history.record_fork();
                if self.is_data_loss_accepted
                    && !self.catalog.list_kept_epochs().contains(&history.base.epoch)
                {
                    self.adopted_base = Some(AdoptedBase::new(history.base.epoch));
                }
            }
            self.check_recovered_cut(history.base.epoch, history.cause, cluster)?;
            self.catalog.add_recovery(placement, history)?;
            self.ticks = Default::default();
        }
        if !self.catalog.check_version(placement)? {
            return Ok(());
        }
        tracing::info!(?placement, "new placement");
        self.patches.check_placement(placement)?;
        let base = placement.base;
        let is_destroyed = self.catalog.destroyed_pins.contains_key(&base);
        ensure!(
            !is_destroyed,
            Replication,
            "the world continues snapshot {base}, which is destroyed"
        );
        let pins = self.catalog.list_pins(placement);
        for &epoch in pins.iter().chain([&placement.base]) {
            if epoch <= placement.base && !is_recovery {
                self.check_snapshot(epoch, cluster)?;
            }
        }
        let cut_blocker = self.find_cut_blocker();
        if self.catalog.add_placement(placement)? {
            self.causes.record_generation(placement)?;
            self.disputes.record_generation(placement);
            self.history.record_generation(placement);
            if let Some(cause) = cut_blocker {
                self.causes.record_blocked_cut(placement.generation, cause);
            }
        }
        pins.iter().try_for_each(|epoch| match is_recovery {
            true => self.check_recovered_cut(*epoch, Cause::Fork, cluster),
            false => self.check_snapshot(*epoch, cluster),
        })
    }

    fn find_cut_blocker(&self) -> Option<CutBlocker> {
        let (placement, cut) = (self.catalog.get_placement()?, self.catalog.get_newest_cut());
        let complete = self.catalog.get_newest_epoch().max(placement.first_epoch - 1);
        let last_epoch = placement.handoff.as_ref().and_then(|handoff| handoff.last_epoch);
        if last_epoch.is_some_and(|last| cut >= last) {
            return Some(CutBlocker::Handoff);
        }
        (cut >= complete + MAX_OPEN_SNAPSHOTS).then_some(CutBlocker::OpenSnapshotLimit)
    }

    /// Checks a snapshot that a manager has declared complete, unless that was done before.
    fn check_snapshot(&mut self, epoch: Epoch, cluster: &Cluster) -> Result<(), Violation> {
        if epoch == 0 || self.catalog.is_known(epoch) {
            return Ok(());
        }
        let (generation, parent) = self.catalog.find_lineage(epoch)?;
        self.replicas.read_disks(cluster);
        for shard in self.plan.get_map().list_shards() {
            self.replicas.check_quorum(shard, epoch, &cluster.topology)?;
        }
        let snapshot = self.read_snapshot(epoch, generation, false)?;
        self.completed_epochs.insert(epoch);
        tracing::info!(epoch, generation, snapshot.in_flight_count, "a snapshot is complete");
        self.history.check_snapshot(&snapshot, self.catalog.get_snapshot(parent))?;
        self.catalog.add_snapshot(snapshot)
    }

    /// A leader that finds a fork, or stops before a recovery, announces nothing more, but its last
    /// proposals may still commit. Only a status then shows that those snapshots are complete.
    fn record_unannounced_snapshots(&mut self, status: &ClusterStatus, cluster: &Cluster) {
        let is_blocked = matches!(status.state, ClusterState::Blocked { .. });
        for snapshot in &status.recent_snapshots {
            let epoch = snapshot.id;
            let is_unannounced = is_blocked && epoch == status.newest_complete_snapshot
                || snapshot.unix_time_ms != 0 && self.catalog.is_recovered_cut(epoch);
            if is_unannounced && !self.completed_epochs.contains(&epoch) {
                self.replicas.read_disks(cluster);
                let (mut shards, topology) = (self.plan.get_map().list_shards(), &cluster.topology);
                if shards.all(|it| self.replicas.check_quorum(it, epoch, topology).is_ok()) {
                    self.completed_epochs.insert(epoch);
                }
            }
        }
    }

    /// Checks an epoch that a recovery has adopted. It may have only one copy, so no action may be
    /// reported as durable because of it. After a fork, it may be of any branch.
    fn check_recovered_cut(
        &mut self,
        epoch: Epoch,
        cause: Cause,
        cluster: &Cluster,
    ) -> Result<(), Violation> {
        if self.catalog.is_known(epoch) {
            return Ok(());
        }
        let (generation, parent) = self.catalog.find_lineage(epoch)?;
        self.replicas.read_disks(cluster);
        // A recovery may keep a snapshot that completed on another branch, and is now in pieces.
        let may_join = self.completed_epochs.contains(&epoch);
        let snapshot = self.read_snapshot(epoch, generation, may_join)?;
        let parent = self.catalog.get_snapshot(parent).filter(|_| cause != Cause::Fork);
        history::check_descent(&snapshot, parent)?;
        self.catalog.add_recovered_cut(snapshot);
        Ok(())
    }

    fn read_snapshot(
        &mut self,
        epoch: Epoch,
        generation: Generation,
        may_join: bool,
    ) -> Result<Snapshot, Violation> {
        for (shard, (image_epoch, image)) in (0..).map(ShardId).zip(&mut self.images) {
            self.replicas.advance_image(shard, image, *image_epoch, epoch, may_join)?;
            *image_epoch = epoch;
        }
        let images = self.images.iter().map(|(_, image)| image);
        let snapshot = recount::recount_snapshot(&self.plan, epoch, generation, images)?;
        let is_same =
            self.catalog.get_snapshot(epoch).is_none_or(|it| it.digests == snapshot.digests);
        ensure!(is_same, Catalog, "epoch {epoch} names two different snapshots");
        Ok(snapshot)
    }

    /// Repair would hide a copy that a store has wrongly removed, so this cannot wait for the end.
    fn check_kept_snapshots(&mut self, cluster: &Cluster) -> Result<(), Violation> {
        self.replicas.read_disks(cluster);
        let mut epochs = self.catalog.list_kept_epochs().into_iter();
        epochs.try_for_each(|epoch| self.check_kept_snapshot(epoch, cluster))
    }

    fn check_kept_snapshot(&mut self, epoch: Epoch, cluster: &Cluster) -> Result<(), Violation> {
        if !self.catalog.is_recovered_cut(epoch) {
            for shard in self.plan.get_map().list_shards() {
                match self.adopted_base.as_ref().is_some_and(|it| it.needs_repair(shard, epoch)) {
                    true => {
                        let snapshot =
                            self.catalog.get_snapshot(epoch).expect("a base has been read");
                        self.replicas.check_copy(shard, snapshot, cluster)?
                    }
                    false => {
                        self.replicas.check_quorum(shard, epoch, &cluster.topology)?;
                        self.track_repair(shard, epoch, cluster);
                    }
                }
            }
        }
        Ok(())
    }

    /// A damaged or incomplete store does not count, since its disk may have layers that it has discarded.
    fn track_repair(&mut self, shard: ShardId, epoch: Epoch, cluster: &Cluster) {
        let Some(placement) = self.catalog.get_placement() else { return };
        let members = &placement.get_group(shard).stores;
        let is_whole = |store: &NodeId| {
            self.whole_stores.contains(store)
                && cluster.topology.nodes.contains_key(store)
                && !self.is_damaged(*store, cluster)
        };
        if members.len() >= 2 && members.iter().all(is_whole) {
            self.replicas.record_repair((shard, epoch), members);
        }
    }

    pub fn check_client_event(
        &mut self,
        player: usize,
        gateway: NodeId,
        actions: &[ActionIndex],
        event: SessionEvent,
    ) -> Result<(), Violation> {
        self.history.check_event(player, gateway, actions, event, &self.catalog)
    }

    fn record_store_status(&mut self, store: NodeId, status: &StoreStatus, now: Time) {
        self.transfer_losses.record_status(store, status, &self.catalog);
        self.highest_synced_pins.insert(store, status.highest_synced_pin);
        // The leader starts a recovery by itself for a store that alone knows of an earlier one,
        // if the store's numbers keep it from following the current placement.
        let own = status.inventory.as_ref().and_then(|it| it.catalog_copy.get_lineage());
        if own.zip(self.catalog.get_placement()).is_some_and(|(own, placement)| {
            placement.lineage.find_history(own.get_current().id).is_none()
                && (status.placement_version >= placement.version
                    || status.newest_known.0 > placement.generation)
        }) {
            self.causes.record_store_ahead(now);
        }
        if let (Some(base), Some(placement)) =
            (&mut self.adopted_base, self.catalog.get_placement())
        {
            base.record_status(store, status, placement);
        }
        let requirement = Requirement::AllSince(status.recent_epoch);
        let is_repaired = self.catalog.get_placement().is_none_or(|placement| {
            let mut groups =
                (0..).zip(&placement.groups).filter(|(_, it)| it.stores.contains(&store));
            groups.all(|(index, _)| status.has_replica(placement, index, requirement))
        });
        if is_repaired && !status.replicas.is_empty() {
            self.catalog.record_held_pins(store);
            self.whole_stores.insert(store);
        } else {
            self.whole_stores.remove(&store);
        }
        match status.corrupt_block_count > 0 && is_repaired {
            true => self.repaired_stores.insert(store),
            false => self.repaired_stores.remove(&store),
        };
    }

    pub fn has_synced_pin(&self, store: NodeId, id: Epoch) -> bool {
        self.highest_synced_pins.get(&store).is_some_and(|pin| *pin >= id)
    }

    /// Returns whether `store` has no flipped bit, or has repaired its only one. Its disk alone
    /// does not show that: an intact path there may consist of layers that it has discarded.
    pub fn has_repaired_corruption(&self, store: NodeId, cluster: &Cluster) -> bool {
        !cluster.get_disk(store).has_corruption()
            || self.flipped_bit_counts.get(&store) == Some(&1)
                && self.repaired_stores.contains(&store)
    }

    /// Returns whether a fault has flipped a bit of `store`, or removed a file that it has yet to repair.
    pub fn is_damaged(&self, store: NodeId, cluster: &Cluster) -> bool {
        cluster.get_disk(store).has_corruption()
            || self.lost_files.find_unrepaired_file(store, cluster).is_some()
    }

    pub fn record_corruption(&mut self, node: NodeId, cluster: &Cluster) {
        *self.flipped_bit_counts.entry(node).or_default() += 1;
        self.replicas.record_corruption(node, cluster.get_disk(node));
    }

    /// Describes a store that lacks an intact copy of the newest snapshot or of a pinned one.
    pub fn find_missing_replica(&mut self, cluster: &Cluster) -> Option<String> {
        let (placement, epochs) = (self.catalog.get_placement()?, self.catalog.list_kept_epochs());
        let remaining_shards = self.catalog.list_remaining_shards();
        self.replicas.find_missing_replica(placement, &epochs, &remaining_shards, cluster)
    }

    /// Checks what holds only when everything has finished.
    pub fn check_final_state(&self, cluster: &Cluster) -> Result<(), Violation> {
        let placement = self.catalog.get_placement().expect("the world was created");
        let epochs = self.catalog.list_kept_epochs();
        let snapshots: Vec<_> =
            epochs.iter().filter_map(|e| self.catalog.get_snapshot(*e)).collect();
        for snapshot in &snapshots {
            self.replicas.check_contents(placement, snapshot, cluster)?;
        }
        self.check_event_delivery(placement)?;
        self.history.check_balances(&self.plan, snapshots.last().expect("the world was created"))
    }
}
