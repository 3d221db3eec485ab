//! Maintains the placement's list of [quarantined](crate::quarantine) handlers.

use super::catalog::{Change, edit_placement};
use super::leader::View;

#[derive(Default)]
pub struct Quarantine {
    /// A handler has been fatal under this leader. Until a snapshot completes, each rollback makes
    /// the build look new again, and releasing the handler each time would repeat the failure.
    has_seen_failure: bool,
}

impl Quarantine {
    /// Adds a handler that a restarted server reports as fatal, or releases them all once every
    /// owner has a new build. The same build would only run a fatal timer again.
    pub fn plan_change(&mut self, view: View) -> Option<Change> {
        let View { placement, health, .. } = view;
        let statuses = || health.servers.values().map(|record| &record.status);
        for handler in statuses().filter_map(|status| status.fatal_handler) {
            self.has_seen_failure = true;
            if !placement.quarantined.contains(&handler) {
                tracing::error!("quarantining {handler}, which hung or aborted a server");
                return Some(edit_placement(placement, |next| {
                    _ = next.quarantined.insert(handler)
                }));
            }
        }
        let is_released = !placement.quarantined.is_empty()
            && !self.has_seen_failure
            && placement.shards.iter().all(|shard| {
                let status = health.get_member_status(placement, shard.server);
                status.is_some_and(|status| status.has_new_build)
            });
        is_released.then(|| edit_placement(placement, |next| next.quarantined.clear()))
    }
}
