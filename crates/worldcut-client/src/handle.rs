//! The current state of one action.

use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::{mpsc, watch};

use crate::outcomes::{Notice, RevisableOutcome};
use crate::worker::Command;
use crate::{ActionId, ActionResult, Outcome};

pub(crate) enum Progress {
    Pending,
    Provisional(ActionResult),
    /// `outcome` accounts for the first `notice_count` of the session's [`Notices`].
    Finished {
        outcome: Outcome,
        notice_count: usize,
    },
}

/// Every notice of a session. The worker keeps no finished action, so its handle applies these.
#[derive(Clone, Default)]
pub(crate) struct Notices(Arc<Mutex<Vec<Notice>>>);

impl Notices {
    pub(crate) fn lock_list(&self) -> MutexGuard<'_, Vec<Notice>> {
        self.0.lock().expect("no holder of the lock panics")
    }

    fn revise_outcome(&self, first: &Outcome, notice_count: usize) -> Outcome {
        self.lock_list().iter().skip(notice_count).fold(first.clone(), |outcome, notice| {
            RevisableOutcome::new(&outcome)
                .and_then(|it| it.apply_notice(*notice))
                .unwrap_or(outcome)
        })
    }
}

/// Reports the current state of one action. Dropping it does not cancel the action.
///
/// A restore can revoke an outcome as soon as it has been returned, so a game that keeps a record
/// of outcomes writes it from [`crate::OutcomeStream`].
pub struct ActionHandle {
    pub(crate) id: ActionId,
    pub(crate) progress: watch::Receiver<Progress>,
    pub(crate) notices: Notices,
    /// Keeps the worker running.
    pub(crate) _commands: mpsc::UnboundedSender<Command>,
}

impl ActionHandle {
    /// Returns the [`crate::OutcomeEvent::action_id`] of the action's events.
    pub fn get_id(&self) -> ActionId {
        self.id
    }

    /// Waits for a result, which a rollback can still undo or change. Returns `None` if the
    /// action has an outcome other than [`Outcome::Durable`].
    pub async fn wait_for_result(&mut self) -> Option<ActionResult> {
        let progress = self.progress.wait_for(|progress| !matches!(progress, Progress::Pending));
        match &*progress.await.ok()? {
            Progress::Provisional(result) => Some(result.clone()),
            Progress::Finished { outcome, notice_count } => {
                match self.notices.revise_outcome(outcome, *notice_count) {
                    Outcome::Durable(result) => Some(result),
                    _ => None,
                }
            }
            Progress::Pending => None,
        }
    }

    /// Waits until the action has an outcome, and returns its current one.
    pub async fn wait_for_outcome(&mut self) -> Outcome {
        let progress =
            self.progress.wait_for(|progress| matches!(progress, Progress::Finished { .. }));
        match progress.await.as_deref() {
            Ok(Progress::Finished { outcome, notice_count }) => {
                self.notices.revise_outcome(outcome, *notice_count)
            }
            _ => Outcome::Unknown,
        }
    }
}
