//! Keeps a migrating object in sight exactly once.
//!
//! The object stays in the sets of the shard that it has left until the next shard's copy appears. If
//! that copy will not come, because the object is destroyed or out of sight, the next shard says so to
//! every shard that could show it.

use worldcut_protocol::ids::{ObjectId, ShardId, Tick};
use worldcut_protocol::topology::Position;

use super::packets::{BorderSet, Content};
use super::regions::is_in_regions;
use super::sender::{Subscriber, describe_addition};
use super::{BACKLOG_FACTOR, DEPARTURE_TICKS, Mirrors, get_wait_factor};
use crate::world::mirrors::{Mirror, build_key_range};
use crate::world::positions::PositionChange;
use crate::world::{Dispatcher, Shard};

pub(super) struct Departure {
    target: ShardId,
    tick: Tick,
    position: Position,
    pub(super) mirror: Mirror,
}

impl Dispatcher<'_> {
    /// Keeps showing an object that is about to migrate to `target`.
    pub(in crate::world) fn record_departure(&mut self, id: ObjectId, target: ShardId) {
        self.limit_migration_records();
        let is_starting = self.is_first_round_expected();
        let (tick, shard) = (self.shard.mirrors.tick_count, &mut *self.shard);
        let has_rounds = self.executor.process.has_views && shard.mirrors.round_count > 0;
        if (has_rounds || is_starting || shard.mirrors.subscribers.contains_key(&target))
            && let Some(position) = shard.table.get_position(id)
            && let Some(object) = shard.table.get_object(id)
        {
            let mirror = Mirror::new(self.game, object);
            shard.mirrors.store.put_copy(shard.id, id, position, mirror.clone());
            shard.mirrors.departures.insert(id, Departure { target, tick, position, mirror });
        }
    }

    pub(in crate::world) fn record_incoming_migration(&mut self, id: ObjectId, source: ShardId) {
        self.limit_migration_records();
        self.shard.mirrors.expected_migrations.remove(&id);
        if let Some(object) = self.shard.table.get_object(id)
            && let Some((meta, position)) = object.get_meta().zip(object.get_position())
        {
            self.shard.mirrors.unreported_arrivals.push((id, meta.migration_count, position));
            let arrival = (self.shard.mirrors.tick_count, meta.migration_count);
            self.shard.mirrors.incoming_migrations.insert((id, source), arrival);
        }
    }

    /// Rounds may have stopped, so they cannot be what bounds the records of migrations.
    fn limit_migration_records(&mut self) {
        let Mirrors { tick_count, departure_check_tick, .. } = self.shard.mirrors;
        if tick_count >= departure_check_tick + DEPARTURE_TICKS {
            self.shard.drop_outdated_departures();
            self.shard.mirrors.unreported_arrivals.clear();
        }
    }
}

impl Mirrors {
    /// Returns a packet for each shard from which the destroyed object `id` has recently arrived.
    pub(in crate::world) fn report_destruction(
        &mut self,
        from: ShardId,
        id: ObjectId,
    ) -> impl Iterator<Item = BorderSet> {
        if self.store.get_source(id).is_some()
            || self.incoming_migrations.range(build_key_range(id)).next().is_some()
        {
            self.store.hide_older_copies(id, u64::MAX);
        }
        let keys = build_key_range(id);
        self.incoming_migrations
            .extract_if(keys, |_, _| true)
            .map(move |it| build_departure_end(from, it))
    }

    /// Returns `own_changes`, between the removal of the last round's departed objects and the addition of
    /// the current ones.
    pub(super) fn add_departures(
        &mut self,
        mut own_changes: Vec<PositionChange>,
    ) -> Vec<PositionChange> {
        let removals = self.reported_departures.drain(..).map(|(id, position)| PositionChange {
            id,
            before: Some(position),
            after: None,
            has_new_rows: false,
        });
        own_changes.splice(..0, removals);
        let departures = self.departures.iter();
        self.reported_departures.extend(departures.map(|(id, departed)| (*id, departed.position)));
        own_changes.extend(self.reported_departures.iter().copied().map(describe_addition));
        own_changes
    }
}

impl Shard {
    /// Appends a [`Content::EndDeparture`] to `sets` for each shard that may show an old copy of a recent
    /// arrival, and cannot see where that is now.
    pub(super) fn report_unseen_arrivals(&mut self, sets: &mut Vec<BorderSet>) {
        let Mirrors { store, incoming_migrations, unreported_arrivals, subscribers, .. } =
            &mut self.mirrors;
        let is_in_sight = |subscriber: &Subscriber, id, migration_count| {
            let position = self.table.get_position(id).or_else(|| {
                let (position, copy) = store.get_mirror(id)?;
                (copy.get_meta().migration_count >= migration_count).then_some(position)
            });
            position.is_some_and(|position| is_in_regions(&subscriber.regions, position))
        };
        // The source would remove its copy from these shards, but forgets it in a move to another server.
        for (id, migration_count, position) in unreported_arrivals.drain(..) {
            for (&to, subscriber) in &*subscribers {
                if is_in_regions(&subscriber.regions, position)
                    && !is_in_sight(subscriber, id, migration_count)
                {
                    let content = Content::EndDeparture { id, migration_count };
                    sets.push(BorderSet { to, from: self.id, content });
                }
            }
        }
        let unseen =
            incoming_migrations.extract_if(.., |&(id, source), &mut (_, migration_count)| {
                !subscribers.get(&source).is_some_and(|it| is_in_sight(it, id, migration_count))
            });
        sets.extend(unseen.map(|arrival| build_departure_end(self.id, arrival)));
    }

    /// Forgets the departed objects that have expired or returned, or that a neighbor now reports to all its own.
    pub(super) fn drop_outdated_departures(&mut self) {
        let tick = self.mirrors.tick_count;
        // The record of an incoming migration must last as long as its source keeps the departure.
        let is_backlogged = self.mirrors.round_count < self.mirrors.backlog_end_round;
        let arrival_ticks = DEPARTURE_TICKS * if is_backlogged { BACKLOG_FACTOR } else { 1 };
        let Mirrors {
            store, backlogs, departures, incoming_migrations, departure_check_tick, ..
        } = &mut self.mirrors;
        *departure_check_tick = tick;
        incoming_migrations.retain(|_, (arrival_tick, _)| tick < *arrival_tick + arrival_ticks);
        store.prune_migration_counts();
        departures.retain(|id, departure| {
            let newest = store.get_mirror(*id);
            let has_newer_copy =
                newest.is_some_and(|(_, newest)| newest.is_newer_than(&departure.mirror));
            let holder =
                store.get_source(*id).filter(|_| has_newer_copy).unwrap_or(departure.target);
            let is_outdated = tick
                >= departure.tick + DEPARTURE_TICKS * get_wait_factor(backlogs, holder)
                // A newer copy has arrived, and has been removed since.
                || newest.is_none()
                || has_newer_copy && !backlogs.contains_key(&holder)
                || self.table.find_object(*id).is_some();
            if is_outdated {
                store.remove_copy(self.id, *id);
            }
            !is_outdated
        });
    }
}

/// Returns the packet for an entry of the [`Mirrors::incoming_migrations`] of shard `from`.
fn build_departure_end(
    from: ShardId,
    ((id, to), (_, migration_count)): ((ObjectId, ShardId), (Tick, u64)),
) -> BorderSet {
    BorderSet { to, from, content: Content::EndDeparture { id, migration_count } }
}
