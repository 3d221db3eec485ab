//! Colored traffic into and out of the world: batches between servers, and events for gateways.

use std::collections::BTreeMap;

use worldcut_protocol::codec;
use worldcut_protocol::defect::Defect;
use worldcut_protocol::ids::{Epoch, NodeId};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::session::{EventKind, SessionEvents};
use worldcut_protocol::protocol::traffic::{Batch, Payload, Traffic};

use super::inbox::filter_batch;
use super::{Effects, Server};
use crate::world::{BorderSet, Dispatcher, DrainedBatch};

impl Server {
    pub(super) fn handle_traffic(&mut self, from: NodeId, traffic: Traffic, effects: &mut Effects) {
        match self.run.channels.receive(from, traffic) {
            Some(Payload::Batch { color, messages, .. }) => {
                self.receive_batch(color, &messages, effects)
            }
            Some(Payload::Unsaved { color, bytes }) => {
                if !self.config.defects.contains(Defect::SkipMirrorColor) {
                    self.advance_epoch(color, effects);
                }
                let sets = codec::decode::<Vec<_>>(&bytes).expect("only the engine writes mirrors");
                self.accept_border_sets(sets);
            }
            Some(Payload::Acknowledgement | Payload::FlowPressures(_) | Payload::Missing(_))
            | None => {}
        }
    }

    /// The two rules of the cut: a later color forces it, and an earlier color is in flight.
    pub(super) fn receive_batch(&mut self, color: Epoch, batch: &Batch, effects: &mut Effects) {
        if !self.config.defects.contains(Defect::SkipColorCheck) {
            self.advance_epoch(color, effects);
        }
        self.run.cuts.counter.count_received(color);
        if color < self.executor.epoch {
            self.log_late_batch(color, batch);
            if self.run.cuts.has_given_away_shards {
                // Their new owner finds these messages in the snapshot.
                let kept = filter_batch(batch, |shard| self.executor.owns_shard(shard));
                return self.run.inbox.push_batch(&kept);
            }
        }
        self.run.inbox.push_shared_batch(batch);
    }

    /// Sends what handlers have produced.
    pub(super) fn flush_outputs(&mut self, effects: &mut Effects) {
        self.flush_outbox(effects);
        self.flush_border_sets(effects);
        self.flush_topics();
        let (generation, color) = (self.executor.generation, self.executor.epoch);
        let history = self.executor.lineage.get_current().id;
        let has_leader = self.reporter.has_leader;
        self.request_cut_for_results();
        self.executor.events.sort_by_key(|(gateway, _)| *gateway);
        let mut events = self.executor.events.drain(..).peekable();
        while let Some(&(gateway, _)) = events.peek() {
            let same_gateway = std::iter::from_fn(|| events.next_if(|(to, _)| *to == gateway));
            let events = same_gateway.map(|(_, event)| event).collect();
            let events = SessionEvents { history, generation, color, has_leader, events };
            effects.send(gateway, Message::SessionEvents(events));
        }
    }

    /// A topic's messages do not wait for the next tick, as changed rows do.
    fn flush_topics(&mut self) {
        while let Some(id) = self.executor.publishing_shards.pop() {
            if let Some(owned) = self.shards.get_mut(&id) {
                let (game, executor) = (&*self.game, &mut self.executor);
                Dispatcher { game, shard: &mut owned.shard, executor }.send_topic_messages();
            }
        }
    }

    /// Reports the first result of an epoch at once, if the leader then cuts early.
    fn request_cut_for_results(&mut self) {
        let mut events = self.executor.events.iter();
        if self.directive.is_some_and(|(_, directive)| directive.cuts_on_demand)
            && !self.run.cuts.has_new_results
            && events.any(|(_, event)| matches!(event.kind, EventKind::Result { .. }))
        {
            self.run.cuts.has_new_results = true;
            self.reporter.request_status();
        }
    }

    /// Passes mirrors to the adjacent zones, in one packet for each other server.
    fn flush_border_sets(&mut self, effects: &mut Effects) {
        let mut sets_by_server = BTreeMap::<NodeId, Vec<BorderSet>>::new();
        for set in self.executor.border_sets.drain(..) {
            sets_by_server.entry(self.executor.owners[set.to.to_index()]).or_default().push(set);
        }
        self.accept_border_sets(sets_by_server.remove(&self.config.id).unwrap_or_default());
        for (server, sets) in sets_by_server {
            let (color, bytes) = (self.executor.epoch, codec::encode(&sets).into());
            self.run.channels.send_unsaved(server, color, bytes, &mut effects.sends);
        }
    }

    fn accept_border_sets(&mut self, sets: Vec<BorderSet>) {
        for set in sets {
            if let Some(owned) = self.shards.get_mut(&set.to) {
                let reply = set.build_probe_reply().filter(|_| self.executor.owns_shard(set.to));
                self.executor.border_sets.extend(reply);
                owned.shard.mirrors.accept_set(set);
            }
        }
    }

    /// Colors the messages that handlers have sent, and passes them to the inbox or a channel.
    pub(super) fn flush_outbox(&mut self, effects: &mut Effects) {
        let (own_id, color, run) = (self.config.id, self.executor.epoch, &mut self.run);
        run.cuts.has_sent_messages |= !self.executor.outbox.is_empty();
        self.executor.outbox.drain_batches(|server, batch| match (server == own_id, batch) {
            (true, DrainedBatch::Open(bytes)) => run.inbox.push_batch(bytes),
            (true, DrainedBatch::Full(batch)) => run.inbox.push_shared_batch(batch),
            (false, _) => {
                run.cuts.counter.count_sent(server);
                run.channels.send_batch(server, color, batch.to_batch(), &mut effects.sends);
            }
        });
    }
}
