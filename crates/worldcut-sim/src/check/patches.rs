//! A generation runs one set of types, and the activation of a patch undoes nothing.

use std::collections::BTreeMap;

use worldcut_protocol::ids::{Epoch, Generation, NodeId};
use worldcut_protocol::lineage::HistoryId;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::control::ServerStatus;
use worldcut_protocol::protocol::session::{EventKind, SessionEvents};

use super::{Violation, ensure};

#[derive(Default)]
pub(crate) struct Patches {
    /// The type hash of the members of each generation.
    type_hashes: BTreeMap<(Option<HistoryId>, Generation), u64>,
    /// The newest epoch of a result that a server has sent in each generation.
    result_epochs: BTreeMap<(HistoryId, Generation), Epoch>,
}

impl Patches {
    pub(super) fn check_status(
        &mut self,
        server: NodeId,
        status: &ServerStatus,
    ) -> Result<(), Violation> {
        let Some(hash) = status.type_hash.filter(|_| status.is_loaded && status.generation > 0)
        else {
            return Ok(());
        };
        let generation = status.generation;
        let first = *self.type_hashes.entry((status.history, generation)).or_insert(hash);
        ensure!(first == hash, Patch, "{server} has other types than generation {generation}");
        Ok(())
    }

    /// `placement` is the newest one, which may follow the generation of `batch`.
    pub(super) fn check_events(
        &mut self,
        batch: &SessionEvents,
        placement: Option<&Placement>,
    ) -> Result<(), Violation> {
        let newest = self.result_epochs.entry((batch.history, batch.generation)).or_default();
        for event in &batch.events {
            if let EventKind::Result { result, .. } = &event.kind {
                *newest = result.epoch.max(*newest);
            }
        }
        placement.map_or(Ok(()), |placement| self.check_placement(placement))
    }

    pub(super) fn check_placement(&self, placement: &Placement) -> Result<(), Violation> {
        let Placement { generation, lossless_generation, base, .. } = *placement;
        let previous = (placement.get_id().0, generation.saturating_sub(1));
        let epoch = self.result_epochs.get(&previous).copied().unwrap_or(0);
        ensure!(
            lossless_generation != generation || epoch <= base,
            Patch,
            "generation {generation} starts from snapshot {base}, and so undoes a result of epoch {epoch}"
        );
        Ok(())
    }
}
