//! The epochs whose transfer records the faults may have destroyed on every store.
//!
//! Each shard is judged by the stores that have held it. The losses of one excuse nothing. After another's, a
//! lost disk excuses only the epochs that no remaining member of the shard's group has reported as copied, so
//! a gap also shows a false report.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use worldcut_protocol::ids::{Epoch, NodeId, Role, ShardId};
use worldcut_protocol::lineage::HistoryId;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::store_status::StoreStatus;
use worldcut_protocol::transfers::{Coverage, Span};

use super::catalog::Catalog;

#[derive(Default)]
pub(crate) struct TransferLosses {
    /// By store and group, the epoch up to which the store has last reported its copy as whole.
    copied_epochs: BTreeMap<NodeId, BTreeMap<u32, Epoch>>,
    /// Each store's last `corrupt_block_count`, and whether it had a `read_error`.
    damage: BTreeMap<NodeId, (u64, bool)>,
    /// The stores that have reported damage.
    damaged_stores: BTreeSet<NodeId>,
    /// The stores whose damage may be permanent. Read errors and misreads alone lose no record.
    lossy_stores: BTreeSet<NodeId>,
    affected_stores: BTreeSet<NodeId>,
    /// The stores that have ever held each shard, up to the placement of `placement_id`.
    holders: BTreeMap<ShardId, BTreeSet<NodeId>>,
    placement_id: (HistoryId, u64),
    excused_epochs: Vec<(ShardId, RangeInclusive<Epoch>)>,
}

impl TransferLosses {
    pub fn record_status(&mut self, store: NodeId, status: &StoreStatus, catalog: &Catalog) {
        catalog.get_placement().inspect(|placement| self.record_holders(placement));
        let damage = (status.corrupt_block_count, status.read_error.is_some());
        let (old_count, had_error) = self.damage.insert(store, damage).unwrap_or_default();
        if damage.0 > old_count || damage.1 && !had_error {
            self.damaged_stores.insert(store);
            if self.lossy_stores.contains(&store) {
                self.record_loss(store, catalog);
            }
        }
        let states = status.replicas.iter().filter(|it| it.1.transfers.answered_sources.is_none());
        self.copied_epochs
            .insert(store, states.map(|(group, it)| (*group, it.transfers.epoch)).collect());
    }

    fn record_holders(&mut self, placement: &Placement) {
        if std::mem::replace(&mut self.placement_id, placement.get_id()) != placement.get_id() {
            for shard in placement.topology.map.list_shards() {
                let holders = placement.get_group(shard).list_holders();
                self.holders.entry(shard).or_default().extend(holders);
            }
        }
    }

    /// Records a fault that alters a file of `node`, or that takes the space in which it keeps a damaged one.
    pub fn record_lossy_fault(&mut self, node: NodeId, catalog: &Catalog) {
        self.lossy_stores.insert(node);
        if self.damaged_stores.contains(&node) {
            self.record_loss(node, catalog);
        }
    }

    /// Records that `node` has lost its disk, or an archive file with records that it may not have saved.
    pub fn record_loss(&mut self, node: NodeId, catalog: &Catalog) {
        let Some(placement) = catalog.get_placement().filter(|_| node.role == Role::Store) else {
            return;
        };
        self.record_holders(placement);
        self.copied_epochs.remove(&node);
        self.affected_stores.insert(node);
        let find_copied_epoch = |group: u32| {
            self.copied_epochs.values().filter_map(|it| it.get(&group).copied()).max().unwrap_or(0)
        };
        for (shard, holders) in self.holders.iter().filter(|(_, holders)| holders.contains(&node)) {
            if holders.intersection(&self.affected_stores).count() > 1 {
                let copied_epoch = find_copied_epoch(placement.shards[shard.to_index()].group);
                self.excused_epochs.push((*shard, copied_epoch + 1..=catalog.get_newest_cut()));
            }
        }
    }

    /// Returns the epoch up to which expiry explains a gap of `shard`. `expired_epochs` are the stores' own.
    /// A second holder must have expired that epoch too, or have had a loss.
    fn find_expired_epoch(
        &self,
        shard: ShardId,
        expired_epochs: &BTreeMap<NodeId, Epoch>,
    ) -> Epoch {
        let holders = self.holders.get(&shard).into_iter().flatten();
        let get_epoch = |store: &NodeId| expired_epochs.get(store).copied().unwrap_or(0);
        let has_second_loss = |store: &&NodeId| {
            holders.clone().filter(|other| other != store).any(|other| {
                self.affected_stores.contains(other) || get_epoch(other) >= get_epoch(store)
            })
        };
        holders.clone().filter(has_second_loss).map(get_epoch).max().unwrap_or(0)
    }

    pub fn list_unexcused_gaps(
        &self,
        gaps: Coverage,
        expired_epochs: &BTreeMap<NodeId, Epoch>,
    ) -> Coverage {
        let excused = gaps.list_spans().flat_map(|gap| {
            let losses = self.excused_epochs.iter().filter(move |(shard, _)| *shard == gap.shard);
            let expiry = 0..=self.find_expired_epoch(gap.shard, expired_epochs);
            let ranges = losses.map(|(_, epochs)| epochs.clone()).chain([expiry]);
            ranges.map(move |epochs| Span { first: *epochs.start(), last: *epochs.end(), ..gap })
        });
        gaps.subtract(&excused.collect())
    }
}
