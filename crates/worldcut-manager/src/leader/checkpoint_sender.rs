//! Sends each [`Checkpoint`] to every store, until the store reports it as synced.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::ids::NodeId;
use worldcut_protocol::inventory::{Checkpoint, CheckpointVersion};
use worldcut_protocol::node::{Effects, Time};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::settings::HEARTBEAT_PERIOD;

use crate::Event;
use crate::observations::LeaderContext;

const RESEND_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct CheckpointSender {
    checkpoint: Arc<Checkpoint>,
    /// When each store was last sent `checkpoint`.
    send_times: BTreeMap<NodeId, Time>,
    next_poll_time: Time,
}

impl CheckpointSender {
    /// Returns the version of a checkpoint that has every change so far. The next `poll` sends it.
    pub(crate) fn update_checkpoint(&mut self, context: LeaderContext) -> CheckpointVersion {
        let [old, new] = [self.checkpoint.version, context.catalog.get_version()];
        if (old.generation, old.revision) != (new.generation, new.revision) {
            *self =
                Self { checkpoint: context.catalog.build_checkpoint().into(), ..Self::default() };
        }
        self.checkpoint.version
    }

    pub(super) fn poll(&mut self, now: Time, context: LeaderContext, effects: &mut Effects<Event>) {
        let version = self.update_checkpoint(context);
        if now < self.next_poll_time {
            return;
        }
        self.next_poll_time = now + HEARTBEAT_PERIOD;
        for (&store, record) in context.health.stores.iter() {
            if context.health.is_up(store)
                && !record.status.synced_checkpoint_version.includes(version)
                && self.send_times.get(&store).is_none_or(|time| now >= *time + RESEND_DELAY)
            {
                effects.send(store, Message::Checkpoint(self.checkpoint.clone()));
                // A store with an inventory may be in another history, and then ignores it.
                if record.status.inventory.is_none() {
                    self.send_times.insert(store, now);
                }
            }
        }
    }
}
