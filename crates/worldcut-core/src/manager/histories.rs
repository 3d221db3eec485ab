//! Begins histories. See [`crate::lineage`].

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use xxhash_rust::xxh3::xxh3_64;

use super::catalog::Catalog;
use crate::codec;
use crate::defect::{Defect, Defects};
use crate::ids::Incarnation;
use crate::lineage::{Cause, History, HistoryId, Lineage};
use crate::placement::Placement;

/// The leader that begins a history. No other leader, in any copy of the world, equals it.
#[derive(Clone, Copy)]
pub(super) struct LeaderId {
    pub incarnation: Incarnation,
    pub term: u64,
    pub defects: Defects,
}

impl LeaderId {
    /// Returns a generator that is seeded differently for each leader and `placement_version`.
    pub(super) fn create_rng(self, placement_version: u64) -> Pcg64Mcg {
        let seed = xxh3_64(&codec::encode(&(self.incarnation, self.term, placement_version)));
        Pcg64Mcg::seed_from_u64(seed)
    }

    /// Makes `placement`, which starts a generation, the first of a new history.
    pub(super) fn begin_history(self, placement: &mut Placement, catalog: &Catalog, cause: Cause) {
        if cause.is_revoking() {
            // The id counters go back by at most this much, and the first epoch is added to them.
            placement.first_epoch += catalog.id_count;
        }
        let rng = &mut self.create_rng(placement.version);
        placement.first_epoch = cause.draw_first_epoch(placement.first_epoch, rng);
        placement.lineage.add_history(History {
            id: HistoryId(rng.random()),
            cause,
            base: placement.lineage.locate(placement.base),
            first_generation: placement.generation,
            first_epoch: placement.first_epoch,
            first_term: self.term,
            end: None,
        });
    }

    /// Returns the term of this leader's connection ids. Raft terms start again when the catalog is
    /// lost, but a history skips more epochs than its ancestors had terms, so this exceeds the term
    /// of every saved connection.
    pub(super) fn get_connection_term(self, lineage: &Lineage) -> u64 {
        if self.defects.contains(Defect::ReuseConnectionTerms) {
            return self.term;
        }
        let history = lineage.get_current();
        history.first_epoch + self.term.saturating_sub(history.first_term)
    }
}
