//! The epochs whose transfer records the faults may have destroyed on every store.
//!
//! The losses of one store excuse nothing. After another store's, a lost disk excuses only the epochs that
//! no remaining member has reported as copied, so a gap also shows a false report.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::protocol::store_status::StoreStatus;
use worldcut_protocol::transfers::Coverage;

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
    excused_epochs: Vec<RangeInclusive<Epoch>>,
}

impl TransferLosses {
    pub fn record_status(&mut self, store: NodeId, status: &StoreStatus, catalog: &Catalog) {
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
        self.copied_epochs.remove(&node);
        self.affected_stores.insert(node);
        let find_copied_epoch = |group: u32| {
            self.copied_epochs.values().filter_map(|it| it.get(&group).copied()).max().unwrap_or(0)
        };
        let copied_epoch = placement.shards.iter().map(|it| find_copied_epoch(it.group)).min();
        if self.affected_stores.len() > 1 {
            self.excused_epochs.push(copied_epoch.unwrap_or(0) + 1..=catalog.get_newest_cut());
        }
    }

    pub fn list_unexcused_gaps(&self, gaps: Coverage) -> Coverage {
        let excused = Vec::from_iter(self.excused_epochs.iter().map(|it| gaps.clip(it.clone())));
        gaps.subtract(&Coverage::from_union(&excused))
    }
}
