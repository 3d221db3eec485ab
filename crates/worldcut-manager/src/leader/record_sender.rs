//! Gives the stores the [`RecoveryRecord`], so that `manager recover` finds it after the loss of every catalog.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::ids::{Incarnation, NodeId, Role};
use worldcut_protocol::inventory::{RecordVersion, RecoveryRecord};
use worldcut_protocol::node::{Effects, Time};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::settings::HEARTBEAT_PERIOD;

use crate::Event;
use crate::catalog::RetentionReason;
use crate::completions::list_completions;
use crate::observations::LeaderContext;

/// The time between two repeats grows by this for each snapshot, which bounds their bytes.
const REPEAT_DELAY_PER_SNAPSHOT: Duration = Duration::from_millis(10);
/// A store that has not reported the record as synced gets it again after this time.
const RESEND_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct RecordSender {
    record: Arc<RecoveryRecord>,
    /// The stores that were sent `record` while they followed its history, and when.
    recipients: BTreeMap<NodeId, (Incarnation, Time)>,
    /// The last placement version and time at which the catalog was compared with `record`.
    placement_version: u64,
    next_reconciliation_time: Time,
    next_repeat_time: Time,
    repeat_count: usize,
}

fn build_record(context: LeaderContext, version: RecordVersion) -> RecoveryRecord {
    let LeaderContext { catalog, placement, .. } = context;
    let recorded =
        catalog.kept.values().filter(|kept| kept.retention != RetentionReason::Automatic);
    let drained = catalog.drained.iter().filter(|it| !catalog.restart_drains.contains(it));
    let removed = catalog.collect_removed(&placement.topology);
    let stores = placement.topology.list_nodes(Role::Store);
    let departing = stores.filter(|store| catalog.is_departing(*store));
    RecoveryRecord {
        history: placement.lineage.get_current().id,
        version,
        snapshots: recorded.map(|kept| kept.info.clone()).collect(),
        drained: drained.copied().collect(),
        departing_stores: departing.chain(removed.list_nodes(Role::Store)).collect(),
        completions: list_completions(catalog),
    }
}

impl RecordSender {
    /// Returns the version of the record of `context`. The next `poll` sends it if it has changed.
    pub(crate) fn update_record(&mut self, context: LeaderContext) -> RecordVersion {
        let LeaderContext { catalog, leader_id, .. } = context;
        let mut record = build_record(context, self.record.version);
        if record != *self.record || record.version.sequence == 0 {
            let sequence = record.version.sequence + 1;
            record.version =
                RecordVersion { catalog: catalog.get_version(), term: leader_id.term, sequence };
            (self.record, self.next_reconciliation_time) = (Arc::new(record), Time::ZERO);
            self.recipients.clear();
        }
        self.record.version
    }

    /// Sends a change to every store, and repeats the record to one store at a time.
    pub(super) fn poll(&mut self, now: Time, context: LeaderContext, effects: &mut Effects<Event>) {
        let LeaderContext { placement, health, .. } = context;
        if now < self.next_reconciliation_time && self.placement_version == placement.version {
            return;
        }
        self.update_record(context);
        (self.placement_version, self.next_reconciliation_time) =
            (placement.version, now + HEARTBEAT_PERIOD);
        let stores = placement.topology.list_nodes(Role::Store).filter(|it| health.is_up(*it));
        let stores = Vec::from_iter(stores);
        if !stores.is_empty() && now >= self.next_repeat_time {
            let delay = REPEAT_DELAY_PER_SNAPSHOT * self.record.snapshots.len() as u32;
            (self.next_repeat_time, self.repeat_count) = (now + delay, self.repeat_count + 1);
            self.recipients.remove(&stores[self.repeat_count % stores.len()]);
        }
        for store in stores {
            let status = &health.stores[&store].status;
            let is_synced = status.synced_record_version >= self.record.version;
            if self.recipients.get(&store).is_some_and(|&(incarnation, send_time)| {
                incarnation == status.incarnation && (is_synced || now < send_time + RESEND_DELAY)
            }) {
                continue;
            }
            effects.send(store, Message::RecoveryRecord(self.record.clone()));
            // A store ignores the record of another history than its own.
            if status.inventory.is_none() {
                self.recipients.insert(store, (status.incarnation, now));
            }
        }
    }
}
