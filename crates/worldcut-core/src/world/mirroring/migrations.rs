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
use super::{BACKLOG_FACTOR, DEPARTURE_TICKS, LocalMap, Mirrors, get_wait_factor};
use crate::world::Dispatcher;
use crate::world::mirrors::{Mirror, build_key_range};
use crate::world::positions::PositionChange;

pub(super) struct Departure {
    target: ShardId,
    tick: Tick,
    position: Position,
    pub(super) mirror: Mirror,
}

impl Dispatcher<'_> {
    /// Keeps showing an object that is about to migrate to `target`.
    pub(in crate::world) fn record_departure(&mut self, id: ObjectId, target: ShardId) {
        let (is_starting, space) =
            (self.is_first_round_expected(), self.shard.table.indexes.spaces.get_space(id));
        let Some((mirrors, map)) = self.shard.open_map(space) else { return };
        mirrors.limit_migration_records(map);
        let has_rounds =
            space.is_some() || self.executor.process.has_views && mirrors.round_count > 0;
        if (has_rounds || is_starting || mirrors.subscribers.contains_key(&target))
            && let Some(position) = map.get_position(id)
            && let Some(object) = map.table.get_object(id)
        {
            let (mirror, tick) = (Mirror::new(self.game, object), mirrors.tick_count);
            mirrors.store.put_copy(map.shard, id, position, mirror.clone());
            mirrors.departures.insert(id, Departure { target, tick, position, mirror });
        }
    }

    pub(in crate::world) fn record_incoming_migration(&mut self, id: ObjectId, source: ShardId) {
        self.shard.mirrors.expected_migrations.remove(&id);
        let space = self.shard.table.indexes.spaces.get_space(id);
        let Some((mirrors, map)) = self.shard.open_map(space) else { return };
        mirrors.limit_migration_records(map);
        if let Some(object) = map.table.get_object(id)
            && let Some((meta, position)) = object.get_meta().zip(map.get_position(id))
        {
            mirrors.unreported_arrivals.push((id, meta.migration_count, position));
            let arrival = (mirrors.tick_count, meta.migration_count);
            mirrors.incoming_migrations.insert((id, source), arrival);
        }
    }

    /// Tells each shard from which `id` has recently arrived that it is destroyed. It was in `space`, or
    /// else on the main map.
    pub(in crate::world) fn report_destruction(&mut self, id: ObjectId, space: Option<ObjectId>) {
        for space in std::iter::once(None).chain(space.map(Some)) {
            let Some((mirrors, map)) = self.shard.open_map(space) else { continue };
            if mirrors.store.get_source(id).is_some()
                || mirrors.incoming_migrations.range(build_key_range(id)).next().is_some()
            {
                mirrors.store.hide_older_copies(id, u64::MAX);
            }
            let arrivals = mirrors.incoming_migrations.extract_if(build_key_range(id), |_, _| true);
            self.executor.border_sets.extend(arrivals.map(|it| build_departure_end(map, it)));
        }
    }
}

impl Mirrors {
    /// Rounds may have stopped, so they cannot be what bounds the records of migrations.
    fn limit_migration_records(&mut self, map: LocalMap) {
        if self.tick_count >= self.departure_check_tick + DEPARTURE_TICKS {
            self.drop_outdated_departures(map);
            self.unreported_arrivals.clear();
        }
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

    /// Appends a [`Content::EndDeparture`] to `sets` for each shard that may show an old copy of a recent
    /// arrival, and cannot see where that is now.
    pub(super) fn report_unseen_arrivals(&mut self, map: LocalMap, sets: &mut Vec<BorderSet>) {
        let Mirrors { store, incoming_migrations, unreported_arrivals, subscribers, .. } = self;
        let is_in_sight = |subscriber: &Subscriber, id, migration_count| {
            let position = map.get_position(id).or_else(|| {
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
                    sets.push(map.build_packet(to, content));
                }
            }
        }
        let unseen =
            incoming_migrations.extract_if(.., |&(id, source), &mut (_, migration_count)| {
                !subscribers.get(&source).is_some_and(|it| is_in_sight(it, id, migration_count))
            });
        sets.extend(unseen.map(|arrival| build_departure_end(map, arrival)));
    }

    /// Forgets the departed objects that have expired or returned, or that a neighbor now reports to all its own.
    pub(super) fn drop_outdated_departures(&mut self, map: LocalMap) {
        let tick = self.tick_count;
        // The record of an incoming migration must last as long as its source keeps the departure.
        let is_backlogged = self.round_count < self.backlog_end_round;
        let arrival_ticks = DEPARTURE_TICKS * if is_backlogged { BACKLOG_FACTOR } else { 1 };
        let Mirrors {
            store, backlogs, departures, incoming_migrations, departure_check_tick, ..
        } = self;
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
                || map.table.find_object(*id).is_some();
            if is_outdated {
                store.remove_copy(map.shard, *id);
            }
            !is_outdated
        });
    }
}

/// Returns the packet for an entry of the [`Mirrors::incoming_migrations`] of `map`.
fn build_departure_end(
    map: LocalMap,
    ((id, to), (_, migration_count)): ((ObjectId, ShardId), (Tick, u64)),
) -> BorderSet {
    map.build_packet(to, Content::EndDeparture { id, migration_count })
}
