//! Colored traffic into and out of the world: batches between servers, and events for gateways.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::inbox::filter_batch;
use super::{Effects, Server};
use crate::api::Zone;
use crate::codec;
use crate::defect::Defect;
use crate::ids::{Epoch, NodeId, ObjectId, ShardId};
use crate::protocol::Message;
use crate::protocol::session::SessionEvents;
use crate::protocol::traffic::{Payload, Traffic};
use crate::world::{BorderSet, PREFETCH_COUNT, prefetch_objects};
use crate::world::{peek_destination, push_message, split_message};

/// One step applies at most this many messages, or stops once it has passed this many bytes.
const STEP_MESSAGE_COUNT: u32 = 512;
const STEP_MESSAGE_BYTES: usize = 1 << 20;

impl Server {
    pub(super) fn handle_traffic(&mut self, from: NodeId, traffic: Traffic, effects: &mut Effects) {
        match self.run.channels.receive(from, traffic) {
            Some(Payload::Batch { color, messages, .. }) => {
                self.receive_batch(color, &messages, effects)
            }
            Some(Payload::Unsaved { color, bytes }) => {
                if !self.config.defects.contains(Defect::SkipReplicaColor) {
                    self.advance_epoch(color, effects);
                }
                let sets =
                    codec::decode::<Vec<_>>(&bytes).expect("only the engine writes replicas");
                self.accept_border_sets(sets);
            }
            Some(Payload::Acknowledgement) | None => {}
        }
    }

    /// The two rules of the cut: a later color forces it, and an earlier color is in flight.
    fn receive_batch(&mut self, color: Epoch, batch: &[u8], effects: &mut Effects) {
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
        self.run.inbox.push_batch(batch);
    }

    /// Applies one step's worth of messages from the inbox, and returns their number.
    pub(super) fn apply_messages(&mut self) -> u32 {
        let queued = self.run.inbox.get_messages();
        let (mut rest, mut held, mut message_count) = (queued, Vec::new(), 0);
        while !rest.is_empty()
            && message_count < STEP_MESSAGE_COUNT
            && queued.len() - rest.len() < STEP_MESSAGE_BYTES
        {
            let group: SmallVec<[_; PREFETCH_COUNT]> =
                std::iter::from_fn(|| split_message(&mut rest))
                    .take(PREFETCH_COUNT)
                    .map(|message| (peek_destination(message), message))
                    .collect();
            self.prefetch_destinations(group.iter().map(|(destination, _)| *destination));
            for ((shard, _), message) in group {
                message_count += 1;
                let Some(owned) = self.shards.get_mut(&shard) else {
                    push_message(&mut held, message);
                    continue;
                };
                owned.usage.handler_count += 1;
                let (game, executor) = (&*self.game, &mut self.executor);
                Zone { game, shard: &mut owned.shard, executor }.apply_message(message);
            }
        }
        self.run.inbox.remove_messages(message_count as usize, queued.len() - rest.len(), &held);
        message_count
    }

    fn prefetch_destinations(&self, destinations: impl Iterator<Item = (ShardId, ObjectId)>) {
        let tables: SmallVec<[_; PREFETCH_COUNT]> = destinations
            .filter_map(|(shard, id)| Some((&self.shards.get(&shard)?.shard.table, id)))
            .collect();
        prefetch_objects(tables.iter().filter_map(|(table, id)| table.get_object(*id)));
    }

    /// Sends what handlers have produced.
    pub(super) fn flush_outputs(&mut self, effects: &mut Effects) {
        self.flush_mail(effects);
        self.flush_border_sets(effects);
        let (generation, color) = (self.executor.generation, self.executor.epoch);
        self.executor.events.sort_by_key(|(gateway, _)| *gateway);
        let mut events = self.executor.events.drain(..).peekable();
        while let Some(&(gateway, _)) = events.peek() {
            let same_gateway = std::iter::from_fn(|| events.next_if(|(to, _)| *to == gateway));
            let events = same_gateway.map(|(_, event)| event).collect();
            effects
                .send(gateway, Message::SessionEvents(SessionEvents { generation, color, events }));
        }
    }

    /// Passes replicas to the adjacent zones, in one packet for each other server.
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
                owned.shard.replicas.accept_set(set);
            }
        }
    }

    /// Colors the messages that handlers have sent, and passes them to the inbox or a channel.
    pub(super) fn flush_mail(&mut self, effects: &mut Effects) {
        let (own_id, color, run) = (self.config.id, self.executor.epoch, &mut self.run);
        run.cuts.has_sent_messages |= !self.executor.mail.is_empty();
        self.executor.mail.drain_batches(|server, batch| match server == own_id {
            true => run.inbox.push_batch(batch),
            false => {
                run.cuts.counter.count_sent(server);
                run.channels.send_batch(server, color, batch.into(), &mut effects.sends);
            }
        });
    }
}
