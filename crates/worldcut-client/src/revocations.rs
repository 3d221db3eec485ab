//! Applies a notice of revoked actions to the durable outcomes that the game reads after it.

use std::sync::{Arc, Mutex, MutexGuard};

use crate::Outcome;

/// The snapshot of each restore so far, or `None` for a lost history.
#[derive(Clone, Default)]
pub(crate) struct Revocations(Arc<Mutex<Vec<Option<u64>>>>);

impl Revocations {
    pub(crate) fn add_notice(&self, restored: Option<u64>) {
        self.lock_notices().push(restored);
    }

    pub(crate) fn count_notices(&self) -> usize {
        self.lock_notices().len()
    }

    /// Returns what has become of an `outcome` that followed the first `notice_count` notices.
    pub(crate) fn revise_outcome(&self, outcome: &Outcome, notice_count: usize) -> Outcome {
        let Outcome::Durable(result) = outcome else { return outcome.clone() };
        match self.lock_notices()[notice_count..].iter().min() {
            Some(&Some(restored)) if result.start_epoch > restored => Outcome::Revoked,
            Some(&restored) if Some(result.epoch) > restored => Outcome::Unknown,
            _ => outcome.clone(),
        }
    }

    fn lock_notices(&self) -> MutexGuard<'_, Vec<Option<u64>>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}
