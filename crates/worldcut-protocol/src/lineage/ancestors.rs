//! Clients of a history that this lineage lacks.
//!
//! Such a history began after the last push to a backup, or in another cluster. Its numbers do not
//! tell where it branched off, so each client carries the ancestors of its history.

use super::{Cause, Continuity, History, HistoryId, Lineage, SnapshotRef};
use crate::ids::Epoch;

/// Bounds the length of a client's `resume`.
pub const MAX_ANCESTOR_COUNT: usize = 16;

impl Lineage {
    /// Lists the last ancestor of history `id` in each earlier history, newest first.
    pub fn list_ancestors(&self, id: HistoryId) -> Vec<SnapshotRef> {
        let ancestry = self.list_ancestry(SnapshotRef { history: id, epoch: Epoch::MAX });
        ancestry.skip(1).take(MAX_ANCESTOR_COUNT).collect()
    }

    /// Compares the current history with an unknown one that has these `ancestors`.
    pub fn check_ancestors(&self, ancestors: &[SnapshotRef]) -> Continuity {
        let known = ancestors.iter().find_map(|it| Some((*it, self.find_history(it.history)?)));
        let Some(((ancestor, history), restore)) = known.zip(self.find_last_restore()) else {
            return Continuity::Unknown;
        };
        let is_later = |it: &History| it.first_epoch > history.first_epoch;
        // Only a restore that the client's history lacks has ended the client's session.
        if !is_later(restore) || self.0.iter().any(|it| is_later(it) && is_guessed(it)) {
            return Continuity::Unknown;
        }
        Continuity::Restored(self.find_surviving_epoch(ancestor, restore).min(ancestor.epoch))
    }

    /// Returns whether history `id` is the current one, or one that it descends from.
    pub fn descends_from(&self, id: HistoryId) -> bool {
        let current = SnapshotRef { history: self.get_current().id, epoch: Epoch::MAX };
        self.list_ancestry(current).any(|last| last.history == id)
    }
}

/// Returns whether a recovery has named `history` after one of its snapshots, for lack of a record.
/// It may then be the client's own history, under another id.
fn is_guessed(history: &History) -> bool {
    history.cause == Cause::ColdStart
        && (history.base.epoch + 1..=history.first_epoch).contains(&history.id.0)
}
