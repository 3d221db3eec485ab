//! Servers and stores without a world: each follows directives and reports instant success.

use std::collections::BTreeMap;
use std::sync::Arc;

use worldcut_protocol::audit::Audit;
use worldcut_protocol::capacity::RepairPlan;
use worldcut_protocol::ids::{Epoch, Generation, Incarnation, NodeId, Role, ShardId};
use worldcut_protocol::inventory::{CatalogCopy, Checkpoint, Inventory};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::control::ChainVerdict;
use worldcut_protocol::protocol::control::{
    BatchCounts, BatchTotal, Directive, GatewayStatus, PartReport, ServerLoad, ServerStatus,
    ShardLoad,
};
use worldcut_protocol::protocol::store_status::{DeletionProof, ReplicaState, StoreStatus};
use worldcut_protocol::split::SplitOrder;

pub(super) struct FakeNode {
    id: NodeId,
    incarnation: Incarnation,
    sequence: u64,
    pub leader: Option<NodeId>,
    term: u64,
    pub placement: Option<Arc<Placement>>,
    /// The highest values of the current generation's directives.
    pub directive: Directive,
    /// The newest total of each epoch of the current generation.
    pub totals: BTreeMap<Epoch, BatchTotal>,
    pub split_orders: Vec<SplitOrder>,
    pub chain_verdict: Option<Arc<ChainVerdict>>,
    pub deletion_proofs: Vec<DeletionProof>,
    pub repair_plan: RepairPlan,
    checkpoint: Arc<Checkpoint>,
    /// A store keeps this across restarts.
    pub newest_known: (Generation, Epoch),
}

impl FakeNode {
    pub(super) fn new(
        id: NodeId,
        incarnation: Incarnation,
        newest_known: (Generation, Epoch),
    ) -> Self {
        let directive = Directive::default();
        Self {
            split_orders: Vec::new(),
            chain_verdict: None,
            deletion_proofs: Vec::new(),
            repair_plan: RepairPlan::default(),
            checkpoint: Arc::default(),
            id,
            incarnation,
            sequence: 0,
            leader: None,
            term: 0,
            placement: None,
            directive,
            totals: BTreeMap::new(),
            newest_known,
        }
    }

    pub(super) fn handle_message(&mut self, from: NodeId, message: Message) {
        let current =
            self.placement.as_ref().map_or((0, 0), |current| (current.generation, current.version));
        match message {
            Message::Placement(placement) if placement.version > current.1 => {
                if placement.generation != current.0 {
                    self.directive = Directive::default();
                    self.totals.clear();
                }
                self.placement = Some(placement);
            }
            Message::BatchTotal(total) if total.generation == current.0 => {
                self.totals.insert(total.epoch, total);
            }
            Message::Directive(new) if new.term >= self.term => {
                (self.term, self.leader) = (new.term, Some(from));
                self.newest_known = self.newest_known.max((new.generation, new.complete));
                if new.generation == current.0 && new.placement_version <= current.1 {
                    let old = self.directive;
                    self.directive = Directive {
                        is_running: old.is_running || new.is_running,
                        cut: old.cut.max(new.cut),
                        sealed: old.sealed.max(new.sealed),
                        complete: old.complete.max(new.complete),
                        ..new
                    };
                }
            }
            Message::DeletionProof(proof) => self.deletion_proofs.push(*proof),
            Message::RepairPlan(plan) => self.repair_plan = plan,
            Message::ChainVerdict(verdict) => self.chain_verdict = Some(verdict),
            Message::SplitOrder(fenced) => self.split_orders.push(fenced.order),
            Message::Checkpoint(checkpoint)
                if self
                    .placement
                    .as_ref()
                    .is_some_and(|it| it.get_id().0 == checkpoint.version.history)
                    && !self.checkpoint.version.includes(checkpoint.version) =>
            {
                self.checkpoint = checkpoint
            }
            _ => {}
        }
    }

    /// `busy_fractions` is indexed by shard.
    pub(super) fn build_status(&mut self, busy_fractions: &[f32]) -> Message {
        let incarnation = self.incarnation;
        let placement_version = self.placement.as_ref().map_or(0, |placement| placement.version);
        match self.id.role {
            Role::Server => {
                Message::ServerStatus(Box::new(self.build_server_status(busy_fractions)))
            }
            Role::Store => {
                let groups =
                    self.placement.iter().flat_map(|placement| (0..).zip(&placement.groups));
                let held =
                    groups.filter(|(_, group)| group.list_holders().any(|store| store == self.id));
                let replica =
                    ReplicaState { newest_epoch: Some(self.newest_known.1), ..Default::default() };
                Message::StoreStatus(Box::new(StoreStatus {
                    incarnation,
                    placement_version,
                    newest_known: self.newest_known,
                    synced_generation: (self.placement.as_ref())
                        .map(|it| (it.lineage.get_current().id, it.generation)),
                    highest_synced_pin: (self.placement.as_ref())
                        .and_then(|it| it.pinned.last().copied())
                        .unwrap_or(0),
                    synced_checkpoint_version: self.checkpoint.version,
                    inventory: Some(Box::new(Inventory {
                        catalog_copy: CatalogCopy {
                            pins: self
                                .placement
                                .as_deref()
                                .map(Placement::get_pins)
                                .unwrap_or_default(),
                            placement: self.placement.clone(),
                        },
                        checkpoint: self.checkpoint.clone(),
                        ..Inventory::default()
                    })),
                    replicas: held.map(|(index, _)| (index, replica.clone())).collect(),
                    recent_epoch: self.newest_known.1,
                    directive_echo: (self.directive.term, self.directive.send_time),
                    ..StoreStatus::default()
                }))
            }
            _ => Message::GatewayStatus(GatewayStatus {
                retransmission_percent: 0,
                incarnation,
                placement_version,
                ..Default::default()
            }),
        }
    }

    fn build_server_status(&mut self, busy_fractions: &[f32]) -> ServerStatus {
        self.sequence += 1;
        let Self { incarnation, sequence, term, directive, .. } = *self;
        let status = ServerStatus { incarnation, sequence, term, ..ServerStatus::default() };
        let Some(placement) = &self.placement else { return status };
        let status = ServerStatus {
            generation: placement.generation,
            placement_version: placement.version,
            ..status
        };
        if placement.members.get(&self.id).is_none_or(|member| member.incarnation != incarnation) {
            return status;
        }
        let list_shards = |epoch| -> Vec<ShardId> {
            let shards = placement.topology.map.list_shards();
            shards.filter(|shard| placement.get_owner(*shard, epoch) == self.id).collect()
        };
        let build_part = |epoch| {
            let audit = Audit { shard_count: list_shards(epoch).len(), ..Audit::default() };
            PartReport {
                epoch,
                audit,
                change_count: 1,
                byte_count: 1,
                is_durable: true,
                ..PartReport::default()
            }
        };
        let epoch = placement.first_epoch.max(directive.scheduled_cut + 1);
        let loads = list_shards(epoch).into_iter().map(|shard| ShardLoad {
            shard,
            busy_fraction: busy_fractions[shard.to_index()],
            ..ShardLoad::default()
        });
        let last_epoch = placement.handoff.as_ref().and_then(|handoff| handoff.last_epoch);
        let awaits_layers =
            last_epoch.is_some_and(|last| epoch > last && directive.complete < last);
        let open_epochs = placement.first_epoch.max(directive.complete + 1)..epoch;
        let open_epochs = open_epochs.filter(|epoch| !list_shards(*epoch).is_empty());
        let is_unanswered = |epoch: &Epoch| self.totals.get(epoch).is_none_or(|it| it.term != term);
        let unanswered = open_epochs.clone().filter(is_unanswered);
        let sealed = open_epochs.take_while(|epoch| self.totals.contains_key(epoch));
        let parts: Vec<_> = sealed.map(build_part).collect();
        ServerStatus {
            epoch,
            is_loaded: !awaits_layers,
            is_preloaded: placement.handoff.is_some(),
            has_changes: true,
            batch_counts: unanswered.map(|epoch| BatchCounts::new(epoch, &[])).collect(),
            sealed: parts.last().map_or(directive.complete, |part| part.epoch),
            parts,
            finished_rewrite_id: directive.rewrite_id,
            load: Some(ServerLoad { shards: loads.collect(), ..ServerLoad::default() }),
            ..status
        }
    }
}
