//! Maintains the placement's list of [quarantined](crate::quarantine) handlers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::catalog::{Change, edit_placement};
use super::health::Health;
use super::leader::View;
use crate::ids::Incarnation;
use crate::quarantine::{HandlerId, HandlerReport, Verdict};

/// A server repeats its report of a stall well within this many failure timeouts.
const STALL_EXPIRY_FACTOR: u32 = 2;

#[derive(Default)]
pub struct Quarantine {
    /// The handlers that have been fatal under this leader, which then releases none. Until a
    /// snapshot completes, each rollback makes the build look new again.
    pub fatal_handlers: BTreeSet<HandlerId>,
    /// The last report of each handler that has stalled a server.
    stalls: BTreeMap<HandlerId, Stall>,
}

struct Stall {
    incarnation: Incarnation,
    timeout_count: u32,
    expiry: Duration,
}

impl Quarantine {
    /// Records `report`, and returns whether its handler is now known to be fatal.
    pub fn record_report(&mut self, report: HandlerReport, health: &Health) -> bool {
        let HandlerReport { handler, incarnation, .. } = report;
        self.stalls.retain(|_, stall| health.clock < stall.expiry);
        let is_fatal = match report.verdict {
            Verdict::Fatal => true,
            Verdict::Stalled { .. } if health.is_timeout_extended() => false,
            // When a handler blocks a shard's heir, the last owner has reported a second timeout.
            Verdict::Stalled { timeout_count } => {
                let expiry = health.clock + health.timeout * STALL_EXPIRY_FACTOR;
                let last =
                    self.stalls.insert(handler, Stall { incarnation, timeout_count, expiry });
                last.is_some_and(|last| {
                    last.incarnation != incarnation && last.timeout_count.max(timeout_count) > 1
                })
            }
        };
        self.fatal_handlers.extend(is_fatal.then_some(handler));
        self.fatal_handlers.contains(&handler)
    }

    /// Adds a handler that a server reports as fatal, or releases them all once every owner has a
    /// new build. The same build would only run a fatal timer again.
    pub fn plan_change(&mut self, view: View) -> Option<Change> {
        let View { placement, health, .. } = view;
        self.fatal_handlers
            .extend(health.servers.values().filter_map(|it| it.status.fatal_handler));
        if let Some(&handler) = self.fatal_handlers.difference(&placement.quarantined).next() {
            tracing::error!("quarantining {handler}, which hung or aborted a server");
            return Some(edit_placement(placement, |next| _ = next.quarantined.insert(handler)));
        }
        let is_released = !placement.quarantined.is_empty()
            && self.fatal_handlers.is_empty()
            && placement.shards.iter().all(|shard| {
                let status = health.get_member_status(placement, shard.server);
                status.is_some_and(|status| status.has_new_build)
            });
        is_released.then(|| edit_placement(placement, |next| next.quarantined.clear()))
    }
}
