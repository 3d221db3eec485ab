//! The epochs that one branch has completed and another has abandoned, as the checker has seen them.

use std::ops::Range;

use worldcut_protocol::ids::Epoch;
use worldcut_protocol::lineage::HistoryId;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::transfers::Coverage;

use super::{Catalog, Violation, ensure};

#[derive(Default)]
pub(crate) struct Disputes {
    /// The epochs that each rollback has skipped within its history, on any branch.
    skipped_epochs: Vec<(HistoryId, Range<Epoch>)>,
}

impl Disputes {
    pub fn record_generation(&mut self, placement: &Placement) {
        let history = placement.lineage.get_current();
        let first_epoch = history.first_epoch.max(placement.base + 1);
        self.skipped_epochs.push((history.id, first_epoch..placement.first_epoch));
    }

    /// Fails unless a rollback has skipped each of [`Placement::disputed_epochs`], and a snapshot of
    /// another branch covers it.
    pub fn check_placement(
        &self,
        placement: &Placement,
        catalog: &Catalog,
    ) -> Result<(), Violation> {
        let observed = self.skipped_epochs.iter().filter_map(|(history, skipped)| {
            let completed = catalog.list_all_snapshots(skipped.start).map(|it| it.epoch);
            let last_epoch = completed.filter(|epoch| skipped.contains(epoch)).max()?;
            Some((*history, skipped.start..=last_epoch))
        });
        let shards = Vec::from_iter(placement.topology.map.list_shards());
        let observed = Coverage::from_ranges(observed, shards.into_iter());
        let excess = placement.build_disputed_coverage().subtract(&observed);
        ensure!(excess.is_empty(), TransferLog, "no two branches disagree on disputed {excess:?}");
        Ok(())
    }
}
