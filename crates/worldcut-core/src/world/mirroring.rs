//! Keeps the mirrors of adjacent shards up to date (`journal/decisions/spatial-index.md`).
//!
//! A shard sends each neighbor the objects near that neighbor's area once, and then in each *round*
//! only what has changed. Every update names the version to which it applies. A neighbor that has
//! another one, after a lost packet or a move to another server, requests the full set again.
//! Nothing here is saved.
//!
//! An object that migrates stays in the sets of the shard that it left until the next shard's copy
//! appears, so that observers see neither a gap nor a duplicate. If that copy will not come, because
//! the object is destroyed or out of sight, the next shard says so to every shard that could show it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use worldcut_protocol::ids::{Epoch, ObjectId, ShardId, Tick};
use worldcut_protocol::rows::tag;
use worldcut_protocol::topology::{Area, Position, WorldMap, ZONE_SIZE};

use super::Shard;
use super::dispatch::Dispatcher;
use super::grid::measure_separation;
use super::mirrors::{Mirror, MirrorStore, build_key_range};
use super::positions::PositionChange;
use super::prefetch::PREFETCH_COUNT;
use super::table::Table;
use crate::api::{BORDER_HYSTERESIS, Game, MAX_VIEW_RADIUS};

/// How long a zone shows a departed object of which no newer copy arrives.
const DEPARTURE_TICKS: Tick = 20;
/// A game with views runs a shard's first round within this many ticks of its load.
const FIRST_ROUND_TICKS: Tick = 2;
/// A set that is not empty is confirmed this often even if it has not changed.
const HEARTBEAT_ROUNDS: u64 = 4;
/// The rounds after which a neighbor's set is dropped, if nothing has confirmed it.
const EXPIRY_ROUNDS: u64 = 20;
/// A round starts no further full set once it has copied this many objects into them, which takes
/// about a millisecond. After a rollback every set is due at once.
const ROUND_COPY_COUNT: usize = 1024;
/// The most rounds for which a shard waits for the first set of each neighbor.
const STARTUP_ROUNDS: u64 = 10;
/// A neighbor counts as backlogged for this many rounds after its [`Content::Backlog`].
const BACKLOG_ROUNDS: u64 = 3;
/// [`DEPARTURE_TICKS`] and [`STARTUP_ROUNDS`] are this many times as long for a backlogged neighbor.
const BACKLOG_FACTOR: u64 = 5;
/// Neighbors that run answer within this many rounds.
const PROMPT_ROUNDS: u64 = 4;

/// The epoch and round in which a set last changed. A shard's rounds restart only in a later epoch.
type Version = (Epoch, u64);

/// What one shard sends to an adjacent one.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct BorderSet {
    pub to: ShardId,
    pub from: ShardId,
    content: Content,
}

#[derive(Clone, Serialize, Deserialize)]
enum Content {
    /// Turns version `base` of the set, or an empty set if that is `None`, into `version`,
    /// which has no object if `is_empty`. See [`Mirrors::has_moved`] for `keeps_copies`.
    Update {
        base: Option<Version>,
        version: Version,
        is_empty: bool,
        keeps_copies: bool,
        delta: Delta,
    },
    /// `id` has arrived in the sender with `migration_count`, and the receiver will get no copy of it from
    /// there. Every copy with a lower count is outdated.
    EndDeparture { id: ObjectId, migration_count: u64 },
    /// Asks for the full set. `missed` is the version of an update that did not apply.
    Request { missed: Option<Version> },
    /// The sender's round has reached [`ROUND_COPY_COUNT`], so some of its neighbors lack its current set.
    Backlog,
    /// The changes of the round `version`, for a receiver that is due a full set. That set may be postponed,
    /// or keep the old copies, so the receiver applies them to whatever copies it has.
    Interim { version: Version, delta: Delta },
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Delta {
    operations: Vec<(ObjectId, Operation)>,
    /// One for each [`Operation::Put`].
    mirrors: Vec<Mirror>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Operation {
    Put(Position),
    Move(Position),
    Remove,
}

/// A shard's mirrors. A rollback, or a move to another server, starts them afresh.
#[derive(Default)]
pub(crate) struct Mirrors {
    pub(super) store: MirrorStore,
    pub(crate) round_count: u64,
    /// The ticks that have started since the shard was loaded, without those of a catch-up. Unlike the
    /// server's tick it never jumps, so the other ticks of this struct are values of it.
    tick_count: u64,
    /// Each neighbor's first set has arrived, or is overdue. Until then a view could have a gap.
    pub(crate) is_complete: bool,
    /// The shard has come from another server, without its `departures`. Its neighbors therefore keep
    /// their old copies until it [is complete](Self::is_complete), when the new holders have reported them.
    pub has_moved: bool,
    /// The objects whose migration to this shard was in flight at its load, and is not yet applied.
    /// No source shows them any more, so the first round waits for them.
    pub expected_migrations: BTreeSet<ObjectId>,
    sources: BTreeMap<ShardId, Source>,
    /// The round of the last [`Content::Backlog`] of each backlogged neighbor.
    backlogs: BTreeMap<ShardId, u64>,
    /// The first round in which no neighbor counts this shard as backlogged any more.
    backlog_end_round: u64,
    /// The sources whose full set the next round requests, and the version that did not apply.
    missed: BTreeMap<ShardId, Option<Version>>,
    subscribers: BTreeMap<ShardId, Subscriber>,
    /// The objects of recent outgoing migrations. `store` has them too, with this shard as their source.
    departures: BTreeMap<ObjectId, Departure>,
    /// The tick and migration count of each recent arrival, by its object and its source, which may
    /// still show that object.
    incoming_migrations: BTreeMap<(ObjectId, ShardId), (Tick, u64)>,
    /// The id, migration count and position of each arrival since the last round.
    unreported_arrivals: Vec<(ObjectId, u64, Position)>,
    /// The tick in which `departures` were last checked for expiry.
    departure_check_tick: Tick,
    /// The departed objects that the last round reported.
    reported_departures: Vec<(ObjectId, Position)>,
}

/// The set that a neighbor has sent.
struct Source {
    version: Version,
    /// The newest round whose changes were applied without advancing `version`.
    interim_version: Version,
    /// `None` for an empty set, which gets no heartbeats.
    expiry_round: Option<u64>,
}

/// The set that a neighbor has been sent.
#[derive(Default)]
struct Subscriber {
    regions: Vec<Region>,
    /// `None` while the full set is due.
    version: Option<Version>,
    full_version: Version,
    /// The size of the set. It is valid only with a `version`.
    object_count: usize,
    /// That of the last delta, which the next one is likely to have too.
    operation_count: usize,
}

struct Departure {
    target: ShardId,
    tick: Tick,
    position: Position,
    mirror: Mirror,
}

/// A rectangle on a map that wraps.
#[derive(PartialEq)]
struct Region {
    center: Position,
    half_size: Position,
    map_size: Position,
}

impl Region {
    fn new(map: WorldMap, area: Area, margin: f32) -> Self {
        let center = area.get_center();
        let half_size =
            Position { x: area.max.x - center.x + margin, y: area.max.y - center.y + margin };
        Self { center, half_size, map_size: map.get_size() }
    }

    #[inline]
    fn contains(&self, Position { x, y }: Position) -> bool {
        (measure_separation(x, self.center.x, self.map_size.x) <= self.half_size.x)
            & (measure_separation(y, self.center.y, self.map_size.y) <= self.half_size.y)
    }
}

#[inline]
fn is_in_regions(regions: &[Region], position: Position) -> bool {
    regions.iter().any(|region| region.contains(position))
}

impl Subscriber {
    /// Returns the part of `changes` that concerns this subscriber's regions, without its mirrors.
    fn build_delta(&mut self, changes: impl Iterator<Item = PositionChange>) -> Delta {
        let is_near = |at: &Position| is_in_regions(&self.regions, *at);
        let mut delta = Delta::default();
        delta.operations.reserve(self.operation_count + self.operation_count / 8);
        for PositionChange { id, before, after, has_new_rows } in changes {
            let operation = match (before.filter(is_near), after.filter(is_near)) {
                (None, None) => continue,
                (Some(_), None) => {
                    self.object_count = self.object_count.saturating_sub(1);
                    Operation::Remove
                }
                (Some(before), Some(after)) if !has_new_rows && before == after => continue,
                (Some(_), Some(after)) if !has_new_rows => Operation::Move(after),
                (before, Some(after)) => {
                    self.object_count += usize::from(before.is_none());
                    Operation::Put(after)
                }
            };
            delta.operations.push((id, operation));
        }
        self.operation_count = delta.operations.len();
        delta
    }
}

impl Delta {
    fn add_mirrors(&mut self, table: &Table, copy_object: impl Fn(ObjectId) -> Mirror) {
        let puts =
            self.operations.iter().filter(|(_, operation)| matches!(operation, Operation::Put(_)));
        let ids = Vec::from_iter(puts.map(|(id, _)| *id));
        for ids in ids.chunks(PREFETCH_COUNT) {
            let objects = table.get_objects().prefetch_entries(ids.iter().copied());
            objects.for_each(|object| object.prefetch_outer_rows());
            self.mirrors.extend(ids.iter().map(|id| copy_object(*id)));
        }
    }
}

#[cfg(test)]
impl BorderSet {
    pub(crate) fn count_operations(&self) -> usize {
        let Content::Update { delta, .. } = &self.content else { return 0 };
        delta.operations.len()
    }
}

impl Mirrors {
    /// Takes a neighbor's packet. Packets can be lost, repeated and reordered.
    pub(crate) fn accept_set(&mut self, BorderSet { to, from, content }: BorderSet) {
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

    /// Returns a packet for each shard from which the destroyed object `id` has recently arrived.
    pub(super) fn report_destruction(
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

    /// Starts a round in which the shard has `neighbors`.
    fn update_neighbors(&mut self, neighbors: BTreeMap<ShardId, Vec<Region>>) {
        self.round_count += 1;
        self.backlogs.retain(|_, round| self.round_count < *round + BACKLOG_ROUNDS);
        let mut unknown = neighbors.keys().filter(|shard| !self.sources.contains_key(shard));
        if self.round_count == 1 {
            self.missed.extend(unknown.map(|shard| (*shard, None)));
        } else if !self.is_complete {
            self.is_complete = unknown.all(|shard| {
                self.round_count > STARTUP_ROUNDS * get_wait_factor(&self.backlogs, *shard)
            });
        }
        if self.is_complete && self.backlogs.is_empty() && std::mem::take(&mut self.has_moved) {
            self.subscribers.values_mut().for_each(|subscriber| subscriber.version = None);
        }
        let is_expired = |_: &ShardId, source: &mut Source| {
            source.expiry_round.is_some_and(|round| round <= self.round_count)
        };
        for (shard, _) in self.sources.extract_if(.., is_expired) {
            self.store.remove_source(shard);
        }
        // A former neighbor gets one empty set.
        let former = self.subscribers.keys().filter(|shard| !neighbors.contains_key(shard));
        let former = Vec::from_iter(former.map(|shard| (*shard, Vec::new())));
        for (shard, regions) in neighbors.into_iter().chain(former) {
            let subscriber = self.subscribers.entry(shard).or_default();
            if subscriber.regions != regions {
                (subscriber.regions, subscriber.version) = (regions, None);
            } else if regions.is_empty() && subscriber.version.is_some() {
                self.subscribers.remove(&shard);
            }
        }
    }

    /// Returns `own_changes`, between the removal of the last round's departed objects and the addition of
    /// the current ones.
    fn add_departures(&mut self, mut own_changes: Vec<PositionChange>) -> Vec<PositionChange> {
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

fn list_visible_row_tags(game: &Game) -> impl Iterator<Item = u32> {
    game.visible_tags.iter().map(|type_tag| tag::FIRST_COMPONENT + type_tag)
}

fn get_wait_factor(backlogs: &BTreeMap<ShardId, u64>, neighbor: ShardId) -> u64 {
    if backlogs.contains_key(&neighbor) { BACKLOG_FACTOR } else { 1 }
}

/// Returns the packet for an entry of the [`Mirrors::incoming_migrations`] of shard `from`.
fn build_departure_end(
    from: ShardId,
    ((id, to), (_, migration_count)): ((ObjectId, ShardId), (Tick, u64)),
) -> BorderSet {
    BorderSet { to, from, content: Content::EndDeparture { id, migration_count } }
}

fn describe_addition((id, position): (ObjectId, Position)) -> PositionChange {
    PositionChange { id, before: None, after: Some(position), has_new_rows: false }
}

/// Lists `zone` and those that share an edge or a corner with it. On a small map they repeat.
fn list_surrounding_zones(map: WorldMap, zone: ShardId) -> impl Iterator<Item = ShardId> {
    let (center, steps) = (map.get_zone_center(zone), [-ZONE_SIZE, 0.0, ZONE_SIZE]);
    let points = steps.map(|x| steps.map(|y| Position { x: center.x + x, y: center.y + y }));
    points.into_iter().flatten().map(move |point| map.find_shard(point))
}

impl Shard {
    /// Sets [`Mirrors::has_moved`], and logs the changes for the [`Content::Interim`] of the first round.
    pub(crate) fn mark_moved(&mut self, game: &Game) {
        self.mirrors.has_moved = true;
        if self.mirrors.round_count == 0 {
            self.table.indexes.positions.take_changes(list_visible_row_tags(game));
        }
    }

    /// Appends the changes since the last round to `sets`, for a shard that leaves this server after `epoch`.
    pub(crate) fn send_last_changes(
        &mut self,
        game: &Game,
        epoch: Epoch,
        sets: &mut Vec<BorderSet>,
    ) {
        if self.mirrors.round_count > 0 {
            self.drop_outdated_departures();
            self.mirrors.round_count += 1;
            self.send_round(game, epoch, 0, sets);
        }
    }

    /// Appends the packets of the current round to `sets`. It starts no full set after it has copied
    /// `max_copy_count` objects into others.
    fn send_round(
        &mut self,
        game: &Game,
        epoch: Epoch,
        max_copy_count: usize,
        sets: &mut Vec<BorderSet>,
    ) {
        self.report_unseen_arrivals(sets);
        let (from, table, mirrors) = (self.id, &mut self.table, &mut self.mirrors);
        let mut send = |to, content| sets.push(BorderSet { to, from, content });
        for (to, missed) in std::mem::take(&mut mirrors.missed) {
            send(to, Content::Request { missed });
        }
        let own_changes = table.indexes.positions.take_changes(list_visible_row_tags(game));
        if own_changes.is_none() {
            mirrors.subscribers.values_mut().for_each(|subscriber| subscriber.version = None);
        }
        let changes = mirrors.add_departures(own_changes.unwrap_or_default());
        let copy_object = |id| match mirrors.departures.get(&id) {
            Some(departure) => departure.mirror.clone(),
            None => Mirror::new(game, table.get_object(id).expect("it has a position")),
        };
        let (new_version, mut copy_count) = ((epoch, mirrors.round_count), 0);
        let is_heartbeat_due = mirrors.round_count.is_multiple_of(HEARTBEAT_ROUNDS);
        for (&to, subscriber) in &mut mirrors.subscribers {
            let base = subscriber.version;
            let mut delta = subscriber.build_delta(changes.iter().copied());
            delta.add_mirrors(table, copy_object);
            if base.is_none() {
                if !delta.operations.is_empty() {
                    send(to, Content::Interim { version: new_version, delta });
                }
                if copy_count >= max_copy_count {
                    continue;
                }
                (subscriber.object_count, subscriber.full_version) = (0, new_version);
                let departed = mirrors.reported_departures.iter().copied();
                let objects = table.indexes.positions.list_positions().chain(departed);
                delta = subscriber.build_delta(objects.map(describe_addition));
                delta.add_mirrors(table, copy_object);
                copy_count += delta.mirrors.len();
            }
            let version = base.filter(|_| delta.operations.is_empty()).unwrap_or(new_version);
            subscriber.version = Some(version);
            let keeps_copies = mirrors.has_moved;
            let is_empty = subscriber.object_count == 0 && !keeps_copies;
            if version == new_version || is_heartbeat_due && !is_empty {
                send(to, Content::Update { base, version, is_empty, keeps_copies, delta });
            }
        }
        if mirrors.subscribers.values().any(|subscriber| subscriber.version.is_none()) {
            mirrors.backlog_end_round = mirrors.round_count + BACKLOG_ROUNDS;
            mirrors.subscribers.keys().for_each(|&to| send(to, Content::Backlog));
        }
    }

    /// Returns whether players wait for their first views, and a round of the next ticks may send them.
    pub(crate) fn are_views_starting(&self, server_tick: Tick) -> bool {
        let Mirrors { round_count, tick_count, is_complete, .. } = self.mirrors;
        let has_rounds = match round_count {
            0 => (1..=2).contains(&tick_count),
            _ => round_count < PROMPT_ROUNDS && server_tick < self.last_round_tick + 2,
        };
        has_rounds && !is_complete && !self.table.indexes.connections.is_empty()
    }

    /// Returns the regions that each adjacent shard's objects can see, if they see as far as
    /// `radius`.
    fn list_neighbors(&self, map: WorldMap, radius: f32) -> BTreeMap<ShardId, Vec<Region>> {
        let own_zones = self.list_own_splits().map(|split| split.zone).chain([self.id]);
        let zones = own_zones.flat_map(|zone| list_surrounding_zones(map, zone));
        let mut neighbors = BTreeMap::<_, Vec<_>>::new();
        for zone in BTreeSet::from_iter(zones) {
            let split = self.table.indexes.splits.get(&zone);
            let cells = split.into_iter().flat_map(|split| split.list_cells(map));
            // A zone's own shard sees all of it even if it is split, for the objects without a
            // position.
            let areas = cells.filter(|(shard, _)| *shard != zone);
            let areas = areas.chain([(zone, map.get_zone_area(zone))]);
            for (shard, area) in areas.filter(|(shard, _)| *shard != self.id) {
                let region = Region::new(map, area, BORDER_HYSTERESIS + radius);
                neighbors.entry(shard).or_default().push(region);
            }
        }
        neighbors
    }

    /// Appends a [`Content::EndDeparture`] to `sets` for each shard that may show an old copy of a recent
    /// arrival, and cannot see where that is now.
    fn report_unseen_arrivals(&mut self, sets: &mut Vec<BorderSet>) {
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
    fn drop_outdated_departures(&mut self) {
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

impl Dispatcher<'_> {
    /// Runs one round, for observers that see as far as `radius`.
    pub(crate) fn refresh_mirrors(&mut self, radius: f32) {
        self.executor.process.has_views = true;
        let Mirrors { expected_migrations, tick_count, .. } = &self.shard.mirrors;
        if expected_migrations.is_empty() || tick_count + FIRST_ROUND_TICKS > DEPARTURE_TICKS {
            self.run_mirror_round(self.shard.list_neighbors(self.executor.map, radius));
        }
    }

    /// Runs a round among the cells of split zones if the game runs none, so that a split hides no
    /// object from the others of its zone.
    pub(super) fn refresh_cell_mirrors(&mut self) {
        let was_starting = self.is_first_round_expected();
        self.shard.mirrors.tick_count += u64::from(!self.shard.is_catching_up);
        if was_starting && !self.is_first_round_expected() {
            self.shard.table.indexes.positions.stop_logging();
            let Mirrors { store, departures, .. } = &mut self.shard.mirrors;
            std::mem::take(departures)
                .into_keys()
                .for_each(|id| store.remove_copy(self.shard.id, id));
        }
        let shard = &mut *self.shard;
        let is_due = shard.is_period_due(2, 0) || shard.mirrors.round_count == 0;
        let is_idle = shard.mirrors.round_count == 0 && shard.is_unsplit_zone();
        if self.executor.process.has_views
            || is_idle
            || !is_due
            || !shard.admit_round(self.executor.tick)
        {
            return;
        }
        let map = self.executor.map;
        let cells = shard.list_own_splits().flat_map(|split| split.list_cells(map));
        let holders = BTreeSet::from_iter(cells.map(|(holder, _)| holder));
        let mut neighbors = shard.list_neighbors(map, MAX_VIEW_RADIUS);
        neighbors.retain(|neighbor, _| holders.contains(neighbor));
        self.run_mirror_round(neighbors);
    }

    fn run_mirror_round(&mut self, neighbors: BTreeMap<ShardId, Vec<Region>>) {
        self.shard.drop_outdated_departures();
        self.shard.mirrors.update_neighbors(neighbors);
        let (epoch, sets) = (self.executor.epoch, &mut self.executor.border_sets);
        self.shard.send_round(self.game, epoch, ROUND_COPY_COUNT, sets);
    }

    /// Returns whether the shard has just been loaded, and may yet run its first round.
    fn is_first_round_expected(&self) -> bool {
        let Mirrors { round_count, tick_count, .. } = self.shard.mirrors;
        let has_views = self.executor.process.has_views;
        round_count == 0
            && tick_count <= if has_views { DEPARTURE_TICKS } else { FIRST_ROUND_TICKS }
    }

    /// Rounds may have stopped, so they cannot be what bounds the records of migrations.
    fn limit_migration_records(&mut self) {
        let Mirrors { tick_count, departure_check_tick, .. } = self.shard.mirrors;
        if tick_count >= departure_check_tick + DEPARTURE_TICKS {
            self.shard.drop_outdated_departures();
            self.shard.mirrors.unreported_arrivals.clear();
        }
    }

    pub(super) fn record_incoming_migration(&mut self, id: ObjectId, source: ShardId) {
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

    /// Keeps showing an object that is about to migrate to `target`.
    pub(super) fn record_departure(&mut self, id: ObjectId, target: ShardId) {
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
}
