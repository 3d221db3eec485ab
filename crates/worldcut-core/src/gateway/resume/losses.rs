//! The `sync` frames that may have reported a started action as lost.
//!
//! "Lost" holds only on the branch of the world that sent the `sync`. Old disks, the choice in a fork
//! or a backup can continue another branch, which has no record of that report. Each client therefore
//! carries the record in its `resume`; see `journal/decisions/revived-actions.md`.

use std::fmt;

use worldcut_protocol::ids::Epoch;
use worldcut_protocol::lineage::{HistoryId, Lineage, SnapshotRef};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::session::Resume;

/// Bounds the length of a `resume`. A list of this length may lack older records.
const MAX_LOSS_COUNT: usize = 8;

/// A client's first `sync` in a new generation. Within one generation, a lost action has never started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Loss {
    /// The history in which the client had sent the lost actions.
    history: HistoryId,
    /// None of them had started by the end of this epoch. It is 0 if the client missed a generation.
    kept_epoch: Epoch,
    /// The `seq` of the first one, or 0 if the client has begun another session since.
    first_seq: u64,
    /// The first epoch of the new generation. No descendant of it has any of them.
    successor: SnapshotRef,
}

/// A client's newest [`Loss`] records, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Losses(Vec<Loss>);

impl Losses {
    /// Records a `sync` with `resume` and `next_seq`, whose predecessor had `previous`. `placement` is
    /// of its generation.
    pub(crate) fn record_sync(
        &mut self,
        previous: Resume,
        resume: Resume,
        next_seq: u64,
        placement: &Placement,
    ) {
        let history = previous.get_history(&placement.lineage);
        let current_history = placement.lineage.get_current().id;
        if (history, previous.generation) == (current_history, placement.generation) {
            return;
        }
        let is_next_generation = previous.generation + 1 == placement.generation;
        let kept_epoch = if is_next_generation { placement.base } else { 0 };
        self.add_loss(history, kept_epoch, next_seq, placement);
        // The rollback has undone the session's creation, so the old branch has it in another row.
        let get_creation = |it: Resume| (it.created, it.created_generation);
        if get_creation(previous) != get_creation(resume) {
            self.end_session();
        }
    }

    /// Records a `sync` with `restored` in the generation of `placement`. It reports no action as lost, but
    /// the older records were checked for it, and cannot be checked again without their session.
    pub(crate) fn record_restore(&mut self, placement: Option<&Placement>) {
        self.end_session();
        if let Some(placement) = placement.filter(|_| !self.0.is_empty()) {
            self.add_loss(placement.lineage.get_current().id, Epoch::MAX, 0, placement);
        }
    }

    fn add_loss(
        &mut self,
        history: HistoryId,
        kept_epoch: Epoch,
        first_seq: u64,
        placement: &Placement,
    ) {
        if self.0.len() == MAX_LOSS_COUNT {
            self.0.remove(0);
        }
        let current_history = placement.lineage.get_current().id;
        let successor = SnapshotRef { history: current_history, epoch: placement.first_epoch };
        self.0.push(Loss { history, kept_epoch, first_seq, successor });
    }

    /// Forgets the sequence numbers, which the client's next session uses again.
    pub(crate) fn end_session(&mut self) {
        self.0.iter_mut().for_each(|loss| loss.first_seq = 0);
    }

    /// Returns whether the world may have an action that the holder of `resume` was told is lost.
    /// `next_seq` is that of the resumed session in this world, if it is known.
    pub(crate) fn may_be_revived(
        &self,
        resume: Resume,
        next_seq: Option<u64>,
        lineage: &Lineage,
    ) -> bool {
        if is_ordered_by_lineage(resume, lineage) {
            return false;
        }
        let head = SnapshotRef { history: lineage.get_current().id, epoch: Epoch::MAX };
        for loss in self.0.iter().rev() {
            // The older records were checked before the `sync` of this one was sent.
            if lineage.is_ancestor(loss.successor, head) {
                return false;
            }
            let epoch = loss.kept_epoch.saturating_add(1);
            if lineage.is_ancestor(SnapshotRef { history: loss.history, epoch }, head)
                && next_seq.is_none_or(|next_seq| next_seq > loss.first_seq)
            {
                return true;
            }
        }
        self.0.len() == MAX_LOSS_COUNT
    }

    /// Separates `text` into a prefix, and the records that [`fmt::Display`] has appended to it.
    pub(crate) fn split_text(text: &str) -> Option<(&str, Self)> {
        let mut fields = text.splitn(1 + MAX_LOSS_COUNT, '_');
        Some((fields.next()?, Self(fields.map(decode_loss).collect::<Option<_>>()?)))
    }
}

/// Returns whether one catalog has ordered the generation of `resume` and all snapshots of `lineage`.
/// None of those is then of an epoch that the client's branch has abandoned.
fn is_ordered_by_lineage(resume: Resume, lineage: &Lineage) -> bool {
    let id = resume.get_history(lineage);
    let end = lineage.find_history(id).and_then(|history| history.end);
    !lineage.has_fork_after(0)
        && (id == lineage.get_current().id
            || end.is_some_and(|(last_generation, _)| resume.generation <= last_generation))
}

impl fmt::Display for Losses {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|Loss { history, kept_epoch, first_seq, successor }| {
            write!(formatter, "_{history}.{kept_epoch:x}.{first_seq:x}")?;
            write!(formatter, ".{}.{:x}", successor.history, successor.epoch)
        })
    }
}

fn decode_loss(text: &str) -> Option<Loss> {
    let numbers = text.splitn(5, '.').map(|number| u64::from_str_radix(number, 16).ok());
    let [history, kept_epoch, first_seq, successor_history, epoch] =
        numbers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
    let successor = SnapshotRef { history: HistoryId(successor_history), epoch };
    Some(Loss { history: HistoryId(history), kept_epoch, first_seq, successor })
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::ids::Generation;
    use worldcut_protocol::lineage::{Cause, History};
    use worldcut_protocol::protocol::session::ConnectionId;

    use super::*;

    const FIRST: HistoryId = HistoryId(1);

    /// Generation 2 began in epoch 30 from snapshot 10, and lost the actions from 5 on.
    const ROLLBACK: Loss = Loss {
        history: FIRST,
        kept_epoch: 10,
        first_seq: 5,
        successor: SnapshotRef { history: FIRST, epoch: 30 },
    };

    fn build_resume(generation: Generation) -> Resume {
        let created = ConnectionId::default();
        let history = Some(FIRST);
        Resume { created, created_generation: None, connection: created, generation, history }
    }

    /// Returns a lineage in which the first history has `end`, and `cause` continues snapshot `base`.
    fn build_lineage(end: Option<(Generation, Epoch)>, cause: Cause, base: Epoch) -> Lineage {
        let mut lineage = Lineage::new(FIRST);
        lineage.set_end(FIRST, end);
        lineage.add_history(History {
            id: HistoryId(2),
            cause,
            base: lineage.locate(base),
            first_generation: 20,
            first_epoch: 1_000,
            first_term: 1,
            end: None,
        });
        lineage
    }

    #[test]
    fn only_an_abandoned_epoch_with_more_actions_of_the_session_revives_one() {
        let mut losses = Losses(vec![ROLLBACK]);
        let check = |losses: &Losses, end, next_seq| {
            let lineage = build_lineage(Some(end), Cause::ColdStart, end.1);
            losses.may_be_revived(build_resume(3), next_seq, &lineage)
        };
        assert!(check(&losses, (1, 11), Some(6)));
        assert!(check(&losses, (1, 11), None));
        assert!(!check(&losses, (1, 11), Some(5)));
        assert!(!check(&losses, (1, 10), None));
        assert!(!check(&losses, (2, 30), Some(6)));
        losses.end_session();
        assert!(check(&losses, (1, 11), Some(1)));
    }

    #[test]
    fn a_full_list_is_inconclusive_only_if_the_lineage_lacks_the_generation_of_the_client() {
        let losses = Losses(vec![ROLLBACK; MAX_LOSS_COUNT]);
        let check = |end, cause| {
            losses.may_be_revived(build_resume(12), Some(1), &build_lineage(end, cause, 5))
        };
        assert!(!check(Some((12, 900)), Cause::Restore));
        assert!(check(Some((1, 5)), Cause::ColdStart));
        assert!(check(None, Cause::Fork));
    }

    #[test]
    fn records_survive_their_text_form() {
        for count in [0, 1, MAX_LOSS_COUNT] {
            let losses = Losses(vec![ROLLBACK; count]);
            assert_eq!(Losses::split_text(&format!("2.7{losses}")), Some(("2.7", losses)));
        }
        let too_many = Losses(vec![ROLLBACK; MAX_LOSS_COUNT + 1]);
        assert_eq!(Losses::split_text(&format!("2.7{too_many}")), None);
    }
}
