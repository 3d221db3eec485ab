//! Applies the packets of a shard's neighbors to its mirrors.

use worldcut_protocol::ids::ShardId;

use super::Mirrors;
use super::packets::{BorderSet, Content, Delta, Operation, Version};
use crate::world::PREFETCH_COUNT;

/// The rounds after which a neighbor's set is dropped, if nothing has confirmed it.
const EXPIRY_ROUNDS: u64 = 20;

/// The set that a neighbor has sent.
pub(super) struct Source {
    version: Version,
    /// The newest round whose changes were applied without advancing `version`.
    interim_version: Version,
    /// `None` for an empty set, which gets no heartbeats.
    pub(super) expiry_round: Option<u64>,
}

impl Mirrors {
    /// Takes a neighbor's packet. Packets can be lost, repeated and reordered.
    pub(crate) fn accept_set(&mut self, BorderSet { to, from, continent, content }: BorderSet) {
        let mirrors = match continent {
            None => Some(self),
            Some(continent) => self.cells.get_mut(&continent).map(|cell| &mut cell.mirrors),
        };
        // A cell without mirrors has had no round yet, and its first one requests every set.
        if let Some(mirrors) = mirrors {
            mirrors.accept_content(from, to, content);
        }
    }

    fn accept_content(&mut self, from: ShardId, to: ShardId, content: Content) {
        match content {
            Content::Update { base, version, is_empty, keeps_copies, delta } => {
                let source = self.sources.get(&from);
                let known = source.map(|source| source.version);
                // A delta must not overwrite the later changes that were applied ahead of it.
                let is_overtaken =
                    source.is_some_and(|source| source.interim_version > source.version);
                if known > Some(version) || known == Some(version) && is_overtaken {
                    return;
                } else if known < Some(version) {
                    if base.is_some() && (base != known || is_overtaken) {
                        self.missed.insert(from, Some(version));
                        return self.apply_interim_delta(from, version, delta);
                    } else if base != known && !keeps_copies {
                        self.store.remove_source(from);
                    }
                    self.apply_delta(from, delta);
                }
                let expiry_round = (!is_empty).then_some(self.round_count + EXPIRY_ROUNDS);
                self.sources
                    .insert(from, Source { version, interim_version: version, expiry_round });
            }
            Content::EndDeparture { id, migration_count } => {
                if let Some(departure) = self.departures.get(&id)
                    && departure.mirror.get_meta().migration_count < migration_count
                {
                    self.departures.remove(&id);
                    self.store.remove_copy(to, id);
                }
                self.store.hide_older_copies(id, migration_count);
            }
            Content::Backlog => {
                self.backlogs.insert(from, self.round_count);
                if let Some(Source { expiry_round: Some(round), .. }) = self.sources.get_mut(&from)
                {
                    *round = self.round_count + EXPIRY_ROUNDS;
                }
            }
            Content::Interim { version, delta } => self.apply_interim_delta(from, version, delta),
            Content::Probe => self.accept_content(from, to, Content::Request { missed: None }),
            Content::ProbeReply => {
                _ = self.probe_reply_rounds.entry(from).or_insert(self.round_count)
            }
            Content::Request { missed } => {
                // A full set after `missed` may still be on its way.
                if let Some(subscriber) = self.subscribers.get_mut(&from)
                    && missed.is_none_or(|missed| missed >= subscriber.full_version)
                {
                    subscriber.version = None;
                }
            }
        }
    }

    /// Keeps the copies from `from` current until its next full set, which alone makes them exact again.
    fn apply_interim_delta(&mut self, from: ShardId, version: Version, delta: Delta) {
        if let Some(source) = self.sources.get_mut(&from).filter(|it| it.interim_version < version)
        {
            source.interim_version = version;
            source.expiry_round.get_or_insert(self.round_count + EXPIRY_ROUNDS);
            self.apply_delta(from, delta);
        }
    }

    fn apply_delta(&mut self, source: ShardId, Delta { operations, mirrors }: Delta) {
        let mut mirrors = mirrors.into_iter();
        for (index, &(id, operation)) in operations.iter().enumerate() {
            if index.is_multiple_of(PREFETCH_COUNT) {
                self.store.prefetch_copies(operations[index..].iter().map(|(id, _)| *id));
            }
            match operation {
                Operation::Put(position) => {
                    let mirror = mirrors.next().expect("each `Put` has a mirror");
                    self.store.put_copy(source, id, position, mirror);
                }
                Operation::Move(position) => self.store.move_copy(source, id, position),
                Operation::Remove => self.store.remove_copy(source, id),
            }
        }
    }
}
