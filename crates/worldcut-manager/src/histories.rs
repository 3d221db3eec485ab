//! Begins histories. See [`worldcut_protocol::lineage`].

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use worldcut_protocol::codec;
use worldcut_protocol::defect::{Defect, Defects};
use worldcut_protocol::ids::Incarnation;
use worldcut_protocol::lineage::{Cause, History, HistoryId, Lineage};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::session::ConnectionId;
use xxhash_rust::xxh3::xxh3_64;

use super::catalog::Catalog;

/// With these, 2^55 Raft terms add under 2^30 to a connection's term, and a leader has 2^38 ids.
const MAX_PLAIN_TERM_COUNT: u64 = 1 << 28;
const COUNTER_TERM_BITS: u32 = 26;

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

    /// Returns the id that precedes this leader's connection ids. Raft terms start again when the
    /// catalog is lost, but a history skips more epochs than its ancestors' connections had terms, so
    /// this exceeds the id of every saved connection.
    pub(super) fn get_first_connection(self, lineage: &Lineage) -> ConnectionId {
        if self.defects.contains(Defect::ReuseConnectionTerms) {
            return ConnectionId { term: self.term, counter: 0 };
        }
        let history = lineage.get_current();
        let term_count = self.term.saturating_sub(history.first_term);
        if term_count < MAX_PLAIN_TERM_COUNT {
            return ConnectionId { term: history.first_epoch + term_count, counter: 0 };
        }
        // A forced leader that stopped before its recovery has left its wall-clock term to this
        // history. The low bits of that term move to the top of the counter, which keeps the order.
        ConnectionId {
            term: history.first_epoch + MAX_PLAIN_TERM_COUNT + (term_count >> COUNTER_TERM_BITS),
            counter: term_count << (u64::BITS - COUNTER_TERM_BITS),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_connections_of_a_history_precede_those_of_the_next_despite_a_wall_clock_term() {
        const WALL_CLOCK_TERM: u64 = 7 << 50;
        let (incarnation, defects) = (0, Defects::default());
        let terms = [2, 3, WALL_CLOCK_TERM - 1, WALL_CLOCK_TERM, WALL_CLOCK_TERM + 1];
        let leaders = terms.map(|term| LeaderId { incarnation, term, defects });
        let ids = leaders.map(|leader| leader.get_first_connection(&Lineage::default()));
        assert!(ids.is_sorted_by(|earlier, later| earlier < later), "{ids:?}");
        let min_skipped_epoch_count = 1 << 30;
        assert!(ids.iter().all(|id| id.term < min_skipped_epoch_count), "{ids:?}");
    }
}
