//! Maintains the placement's list of [quarantined](crate::quarantine) handlers.

use std::collections::BTreeSet;

use super::catalog::{Change, edit_placement};
use super::leader::View;
use crate::quarantine::HandlerId;

#[derive(Default)]
pub struct Quarantine {
    /// The handlers that have been fatal under this leader, which then releases none. Until a
    /// snapshot completes, each rollback makes the build look new again.
    pub reported: BTreeSet<HandlerId>,
}

impl Quarantine {
    /// Adds a handler that a server reports as fatal, or releases them all once every owner has a
    /// new build. The same build would only run a fatal timer again.
    pub fn plan_change(&mut self, view: View) -> Option<Change> {
        let View { placement, health, .. } = view;
        self.reported.extend(health.servers.values().filter_map(|it| it.status.fatal_handler));
        if let Some(&handler) = self.reported.difference(&placement.quarantined).next() {
            tracing::error!("quarantining {handler}, which hung or aborted a server");
            return Some(edit_placement(placement, |next| _ = next.quarantined.insert(handler)));
        }
        let is_released = !placement.quarantined.is_empty()
            && self.reported.is_empty()
            && placement.shards.iter().all(|shard| {
                let status = health.get_member_status(placement, shard.server);
                status.is_some_and(|status| status.has_new_build)
            });
        is_released.then(|| edit_placement(placement, |next| next.quarantined.clear()))
    }
}
