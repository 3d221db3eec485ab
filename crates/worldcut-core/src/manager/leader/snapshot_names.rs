//! Gives the stores the names and times of the snapshots that only an operator removes, so that
//! `manager recover` finds them after the loss of every catalog.

use std::sync::Arc;
use std::time::Duration;

use crate::ids::Role;
use crate::manager::Event;
use crate::manager::catalog::Hold;
use crate::manager::observations::LeaderContext;
use crate::node::{Effects, Time};
use crate::protocol::Message;
use crate::protocol::admin::SnapshotInfo;
use crate::settings::HEARTBEAT_PERIOD;

/// The time between two repeats grows by this for each snapshot, which bounds their bytes.
const REPEAT_DELAY_PER_SNAPSHOT: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct SnapshotNames {
    snapshots: Arc<Vec<SnapshotInfo>>,
    /// The last placement version and time at which the catalog was compared with `snapshots`.
    placement_version: u64,
    next_review_time: Time,
    next_repeat_time: Time,
    repeat_count: usize,
}

impl SnapshotNames {
    /// Sends a change to every store, and repeats the list to one store at a time.
    pub(super) fn poll(&mut self, now: Time, context: LeaderContext, effects: &mut Effects<Event>) {
        let LeaderContext { catalog, placement, health, .. } = context;
        if now < self.next_review_time && self.placement_version == placement.version {
            return;
        }
        (self.placement_version, self.next_review_time) =
            (placement.version, now + HEARTBEAT_PERIOD);
        let manual = catalog.kept.values().filter(|kept| kept.hold == Hold::Manual);
        let snapshots = manual.map(|kept| &kept.info);
        let stores = placement.topology.list_nodes(Role::Store).filter(|it| health.is_up(*it));
        let mut recipients = Vec::from_iter(stores);
        if !self.snapshots.iter().eq(snapshots.clone()) {
            self.snapshots = Arc::new(snapshots.cloned().collect());
        } else if self.snapshots.is_empty() || recipients.is_empty() || now < self.next_repeat_time
        {
            return;
        } else {
            self.next_repeat_time = now + REPEAT_DELAY_PER_SNAPSHOT * self.snapshots.len() as u32;
            self.repeat_count += 1;
            recipients = vec![recipients[self.repeat_count % recipients.len()]];
        }
        for store in recipients {
            effects.send(store, Message::RetainedSnapshots(self.snapshots.clone()));
        }
    }
}
