//! Orders a notice of revoked actions after the outcomes that the game has read, and applies it to
//! those that the game reads later.

use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::watch;

use crate::Outcome;
use crate::readers::Readers;

/// Until it is dropped, the game gets no durable outcome that followed its notice. The game would
/// take that for one which the notice revokes.
pub(crate) type OutcomeGuard = watch::Sender<()>;

#[derive(Default)]
struct State {
    /// The snapshot of each restore so far, or `None` for a lost history.
    notices: Vec<Option<u64>>,
    /// The receiver of each notice's [`OutcomeGuard`].
    guards: Vec<watch::Receiver<()>>,
    readers: Readers,
}

#[derive(Clone, Default)]
pub(crate) struct Revocations(Arc<Mutex<State>>);

impl Revocations {
    /// Returns once the notice may be passed to the game.
    pub(crate) async fn add_notice(&self, restored: Option<u64>) -> OutcomeGuard {
        let guard = OutcomeGuard::new(());
        let wait = {
            let mut state = self.lock_state();
            state.notices.push(restored);
            state.guards.push(guard.subscribe());
            state.readers.start_wait(restored)
        };
        if let Some(wait) = wait {
            wait.await;
        }
        guard
    }

    /// Waits until the guards of the first `notice_count` notices have been dropped.
    pub(crate) async fn wait_for_notices(&self, notice_count: usize) {
        let guards = self.lock_state().guards[..notice_count].to_vec();
        for mut guard in guards {
            _ = guard.changed().await;
        }
    }

    pub(crate) fn count_notices(&self) -> usize {
        self.lock_state().notices.len()
    }

    /// Returns what has become of an `outcome` that followed the first `notice_count` notices.
    /// Only the newest notice can revoke it, since a later restore may undo an earlier one.
    pub(crate) fn revise_outcome(&self, outcome: &Outcome, notice_count: usize) -> Outcome {
        let State { notices, readers, .. } = &mut *self.lock_state();
        let notices = &notices[notice_count..];
        let result = match outcome {
            Outcome::Durable(result) => result,
            // The first of `notices` has revoked it.
            Outcome::Revoked if notices.len() > 1 => return Outcome::Unknown,
            _ => return outcome.clone(),
        };
        let kept_count = notices.iter().take_while(|it| Some(result.epoch) <= **it).count();
        match notices[kept_count..] {
            [] => {
                readers.add_reader(result.epoch);
                outcome.clone()
            }
            [Some(restored)] if result.start_epoch > restored => Outcome::Revoked,
            _ => Outcome::Unknown,
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder of the lock panics")
    }
}
