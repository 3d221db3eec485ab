//! Tells the leader which deltas are durable here, so that a snapshot need not wait for the servers
//! to learn it and pass it on.
//!
//! A server needs an acknowledgement only if its snapshot does not complete this way. So that is
//! deferred, and usually dropped.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use worldcut_protocol::archive::LayerId;
use worldcut_protocol::ids::{Epoch, NodeId, ShardId};
use worldcut_protocol::node::{Effects, Time};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::control::{MAX_OPEN_SNAPSHOTS, StoreReport};
use worldcut_protocol::protocol::storage::Written;

use super::StoreEvent;
use super::requirements::Requirements;

pub(super) struct DeferredAcknowledgement {
    pub due_time: Time,
    pub epoch: Epoch,
    pub server: NodeId,
    pub written: Written,
}

#[derive(Default)]
pub(super) struct Reports {
    /// The placement from which `group_shards` was built.
    placement: Option<Arc<Placement>>,
    group_shards: BTreeMap<u32, Vec<ShardId>>,
    /// Each epoch and group of which a delta has been synced, and whether the leader was told.
    groups: BTreeMap<(Epoch, u32), bool>,
    pub acknowledgements: VecDeque<DeferredAcknowledgement>,
}

impl Reports {
    /// Adds the `layers` of one sync. Returns a report if the leader has something to learn.
    pub(super) fn build_report(
        &mut self,
        layers: impl Iterator<Item = LayerId>,
        requirements: &Requirements,
        is_reachable: impl Fn(ShardId, Epoch) -> bool,
    ) -> Option<StoreReport> {
        let placement = &requirements.placement;
        let find_group = |shard: ShardId| Some(placement.shards.get(shard.to_index())?.group);
        if !self.placement.replace(placement.clone()).is_some_and(|it| Arc::ptr_eq(&it, placement))
        {
            self.group_shards.clear();
            self.groups.values_mut().for_each(|is_reported| *is_reported = false);
            for shard in &requirements.assigned_shards {
                self.group_shards.entry(find_group(*shard)?).or_default().push(*shard);
            }
        }
        for key in layers.filter_map(|layer| Some((layer.to, find_group(layer.shard)?))) {
            self.groups.entry(key).or_default();
        }
        let newest = self.groups.last_key_value()?.0.0;
        let complete = requirements.complete.max(newest.saturating_sub(MAX_OPEN_SNAPSHOTS));
        let mut has_new_entries = false;
        self.groups.retain(|(epoch, group), is_reported| {
            let shards = self.group_shards.get(group).filter(|_| *epoch > complete);
            let Some(shards) = shards else { return false };
            if !*is_reported && shards.iter().all(|shard| is_reachable(*shard, *epoch)) {
                (*is_reported, has_new_entries) = (true, true);
            }
            true
        });
        let synced = self.groups.iter().filter(|(_, is_reported)| **is_reported);
        let synced = synced.map(|(key, _)| *key);
        has_new_entries
            .then(|| StoreReport { placement: placement.get_id(), synced: synced.collect() })
    }

    /// Sends the due acknowledgements of epochs above `complete`. Returns the time of the next one.
    pub(super) fn poll(
        &mut self,
        now: Time,
        complete: Epoch,
        effects: &mut Effects<StoreEvent>,
    ) -> Time {
        let is_settled =
            |it: &mut DeferredAcknowledgement| it.epoch <= complete || it.due_time <= now;
        while let Some(settled) = self.acknowledgements.pop_front_if(is_settled) {
            if settled.epoch > complete {
                effects.send(settled.server, Message::Written(settled.written));
            }
        }
        self.acknowledgements.front().map_or(Time::MAX, |next| next.due_time)
    }
}
