//! The ordered stream of outcomes, and the rule by which a notice revises an outcome.

use std::collections::VecDeque;

use crate::{ActionId, Outcome};

/// An action's first outcome, or a revision of it. An action's newest event is its current outcome.
///
/// [`Outcome::Durable`] can be followed by [`Outcome::Revoked`] or [`Outcome::Unknown`], and
/// [`Outcome::Revoked`] by [`Outcome::Unknown`]. Only a lost history revises [`Outcome::Lost`], to
/// [`Outcome::Unknown`], which is final.
#[derive(Clone, Debug, PartialEq)]
#[non_exhaustive]
pub struct OutcomeEvent {
    /// The action.
    pub action_id: ActionId,
    /// Its outcome from now on.
    pub outcome: Outcome,
    /// The snapshot to which the world has gone back, if that caused this event.
    pub restored: Option<u64>,
}

/// A report that earlier outcomes may no longer hold.
#[derive(Clone, Copy)]
pub(crate) enum Notice {
    Restored(u64),
    HistoryLost,
}

/// The part of an [`Outcome`] that decides how a [`Notice`] revises it.
#[derive(Clone, Copy)]
pub(crate) enum RevisableOutcome {
    Durable { start_epoch: u64, epoch: u64 },
    Revoked,
    Lost,
}

impl RevisableOutcome {
    /// Returns `None` if no notice revises `outcome`.
    pub(crate) fn new(outcome: &Outcome) -> Option<Self> {
        match outcome {
            Outcome::Durable(result) => {
                Some(Self::Durable { start_epoch: result.start_epoch, epoch: result.epoch })
            }
            Outcome::Revoked => Some(Self::Revoked),
            Outcome::Lost => Some(Self::Lost),
            Outcome::Unknown => None,
        }
    }

    /// Returns the outcome after `notice`, or `None` if it is unchanged.
    pub(crate) fn apply_notice(self, notice: Notice) -> Option<Outcome> {
        match (self, notice) {
            (Self::Lost, Notice::Restored(_)) => None,
            (Self::Durable { epoch, .. }, Notice::Restored(snapshot)) if epoch <= snapshot => None,
            (Self::Durable { start_epoch, .. }, Notice::Restored(snapshot))
                if start_epoch > snapshot =>
            {
                Some(Outcome::Revoked)
            }
            // This includes a revoked action, since a later restore may undo an earlier one.
            _ => Some(Outcome::Unknown),
        }
    }
}

/// Turns a session's first outcomes and notices into [`OutcomeEvent`]s.
#[derive(Default)]
pub(crate) struct OutcomeLog {
    /// In the order of the actions' first outcomes.
    revisable: Vec<(ActionId, RevisableOutcome)>,
    events: VecDeque<OutcomeEvent>,
}

impl OutcomeLog {
    pub(crate) fn add_event(&mut self, event: OutcomeEvent) {
        let revisable = RevisableOutcome::new(&event.outcome);
        self.revisable.extend(revisable.map(|outcome| (event.action_id, outcome)));
        self.events.push_back(event);
    }

    pub(crate) fn add_notice(&mut self, notice: Notice) {
        let restored = match notice {
            Notice::Restored(snapshot) => Some(snapshot),
            Notice::HistoryLost => None,
        };
        for (action_id, previous) in std::mem::take(&mut self.revisable) {
            match previous.apply_notice(notice) {
                Some(outcome) => self.add_event(OutcomeEvent { action_id, outcome, restored }),
                None => self.revisable.push((action_id, previous)),
            }
        }
    }

    pub(crate) fn forget_outcomes_before(&mut self, action_id: ActionId) {
        self.revisable.retain(|(id, _)| *id >= action_id);
    }

    pub(crate) fn pop_event(&mut self) -> Option<OutcomeEvent> {
        self.events.pop_front()
    }
}
