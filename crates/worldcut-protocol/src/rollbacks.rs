//! Tells the generations that may have undone an action from those that have not.

use crate::patch::PATCH_ACTIVATED;
use crate::protocol::admin::{ClusterStatus, RollbackInfo};

/// The cause of the first generation after a shutdown whose final snapshot has every action.
pub const RESUMED_AFTER_SHUTDOWN: &str = "cold start: the world was saved and shut down";

impl ClusterStatus {
    /// Lists those of [`Self::rollbacks`] that may have undone an action, oldest first.
    pub fn list_lossy_rollbacks(&self) -> impl DoubleEndedIterator<Item = &RollbackInfo> {
        let lossless_causes = [PATCH_ACTIVATED, RESUMED_AFTER_SHUTDOWN];
        self.rollbacks.iter().filter(move |it| !lossless_causes.contains(&it.cause.as_str()))
    }
}
