//! Keeps the mirrors of adjacent shards up to date (`journal/decisions/spatial-index.md`).
//!
//! A shard sends each neighbor the objects near that neighbor's area once, and then in each *round*
//! only what has changed. Every update names the version to which it applies. A neighbor that has
//! another one, after a lost packet or a move to another server, requests the full set again.
//! Nothing here is saved.

mod continents;
mod local_map;
mod migrations;
mod packets;
mod receiver;
mod regions;
mod sender;
mod startup;

use std::collections::{BTreeMap, BTreeSet};

use worldcut_protocol::ids::{ObjectId, ShardId, Tick};
use worldcut_protocol::topology::{Position, WorldMap};

use self::continents::CellMirrors;
use self::local_map::LocalMap;
use self::migrations::Departure;
pub(crate) use self::packets::BorderSet;
use self::packets::Version;
use self::receiver::Source;
use self::regions::Region;
use self::sender::Subscriber;
use super::mirrors::MirrorStore;
use super::{Dispatcher, Shard};
use crate::api::MAX_VIEW_RADIUS;

/// How long a zone shows a departed object of which no newer copy arrives.
const DEPARTURE_TICKS: Tick = 20;
/// A game with views runs a shard's first round within this many ticks of its load.
const FIRST_ROUND_TICKS: Tick = 2;
/// A round starts no further full set once it has copied this many objects into them, which takes
/// about a millisecond. After a rollback every set is due at once.
const ROUND_COPY_COUNT: usize = 1024;
/// The most rounds for which a shard waits for the first set of each neighbor.
const STARTUP_ROUNDS: u64 = 10;
/// A neighbor counts as backlogged for this many rounds after its [`packets::Content::Backlog`].
const BACKLOG_ROUNDS: u64 = 3;
/// [`DEPARTURE_TICKS`] and [`STARTUP_ROUNDS`] are this many times as long for a backlogged neighbor, and
/// the latter also for one that answers no probe.
const BACKLOG_FACTOR: u64 = 5;
/// Neighbors that run answer within this many rounds.
const PROMPT_ROUNDS: u64 = 4;

/// A shard's mirrors on one map. A rollback, or a move to another server, starts them afresh.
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
    /// See [`Self::is_awaited`].
    is_awaited: bool,
    /// The server's tick at the last round of that wait.
    startup_round_tick: Option<Tick>,
    /// The round of the first [`packets::Content::ProbeReply`] of each neighbor.
    probe_reply_rounds: BTreeMap<ShardId, u64>,
    /// The radius of the last round that the game has asked for.
    view_radius: Option<f32>,
    sources: BTreeMap<ShardId, Source>,
    /// The round of the last [`packets::Content::Backlog`] of each backlogged neighbor.
    backlogs: BTreeMap<ShardId, u64>,
    /// The first round in which no neighbor counts this shard as backlogged any more.
    backlog_end_round: u64,
    /// The sources whose full set the next round requests, and the version that did not apply.
    missed: BTreeMap<ShardId, Option<Version>>,
    /// Those without regions are former neighbors.
    subscribers: BTreeMap<ShardId, Subscriber>,
    /// The map and the radius for which `subscribers` have their regions, if no split has affected those.
    unsplit_geometry: Option<(WorldMap, f32)>,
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
    /// In the main map's mirrors: those of each continent of which the shard has a cell.
    cells: BTreeMap<ObjectId, CellMirrors>,
}

impl Mirrors {
    /// Returns whether the first round still waits for `expected_migrations`.
    fn awaits_migrations(&self) -> bool {
        !self.expected_migrations.is_empty()
            && self.tick_count + FIRST_ROUND_TICKS <= DEPARTURE_TICKS
    }

    /// Sets the `neighbors` of the following rounds. A former neighbor gets one empty set.
    fn set_neighbors(&mut self, neighbors: BTreeMap<ShardId, Vec<Region>>) {
        self.unsplit_geometry = None;
        let former = self.subscribers.keys().filter(|shard| !neighbors.contains_key(shard));
        let former = Vec::from_iter(former.map(|shard| (*shard, Vec::new())));
        for (shard, regions) in neighbors.into_iter().chain(former) {
            let subscriber = self.subscribers.entry(shard).or_default();
            if subscriber.regions != regions {
                (subscriber.regions, subscriber.version) = (regions, None);
            }
        }
    }

    /// Lists the neighbors of which no set has arrived.
    fn list_unknown_neighbors(&self) -> impl Iterator<Item = ShardId> {
        let neighbors = self.subscribers.iter().filter(|(_, it)| !it.regions.is_empty());
        neighbors.map(|it| *it.0).filter(|it| !self.sources.contains_key(it))
    }

    fn start_round(&mut self) {
        self.round_count += 1;
        self.backlogs.retain(|_, round| self.round_count < *round + BACKLOG_ROUNDS);
        if self.round_count == 1 {
            let unknown = Vec::from_iter(self.list_unknown_neighbors());
            self.missed.extend(unknown.into_iter().map(|shard| (shard, None)));
        } else if !self.is_complete {
            let is_complete = self.list_unknown_neighbors().all(|shard| self.is_overdue(shard));
            self.is_complete = is_complete;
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
        self.subscribers.retain(|_, it| !it.regions.is_empty() || it.version.is_none());
    }
}

fn get_wait_factor(backlogs: &BTreeMap<ShardId, u64>, neighbor: ShardId) -> u64 {
    if backlogs.contains_key(&neighbor) { BACKLOG_FACTOR } else { 1 }
}

impl Shard {
    fn open_main_map(&mut self) -> (&mut Mirrors, LocalMap<'_>) {
        (&mut self.mirrors, LocalMap { shard: self.id, table: &self.table, continent: None })
    }

    /// Returns the mirrors of `space`, or for `None` of the main map, and the objects that they report.
    /// Returns `None` for a space of which this shard has no cell.
    fn open_map(&mut self, space: Option<ObjectId>) -> Option<(&mut Mirrors, LocalMap<'_>)> {
        match space {
            None => Some(self.open_main_map()),
            Some(space) => self.open_cell(space).map(|(cell, map)| (&mut cell.mirrors, map)),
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
}

impl Dispatcher<'_> {
    /// Runs one round, for observers that see as far as `radius`.
    pub(crate) fn refresh_mirrors(&mut self, radius: f32) {
        self.executor.process.has_views = true;
        self.run_map_round(radius);
    }

    fn run_map_round(&mut self, radius: f32) {
        let (shard, map) = (&mut *self.shard, self.executor.map);
        if shard.mirrors.awaits_migrations() {
            return;
        }
        let geometry = shard.table.indexes.splits.is_empty().then_some((map, radius));
        if geometry.is_none() || geometry != shard.mirrors.unsplit_geometry {
            shard.mirrors.set_neighbors(shard.list_neighbors(map, radius));
            shard.mirrors.unsplit_geometry = geometry;
        }
        self.run_mirror_round();
    }

    /// Counts a tick that the shard starts, or for which it awaits its mirrors.
    pub(crate) fn count_mirror_tick(&mut self) {
        let was_starting = self.is_first_round_expected();
        self.shard.mirrors.tick_count += u64::from(!self.shard.is_catching_up);
        if was_starting && !self.is_first_round_expected() {
            self.shard.table.indexes.positions.stop_logging();
            let Mirrors { store, departures, .. } = &mut self.shard.mirrors;
            std::mem::take(departures)
                .into_keys()
                .for_each(|id| store.remove_copy(self.shard.id, id));
        }
        self.expire_view_radius();
    }

    /// Runs a round among the cells of split zones if the game runs none, so that a split hides no
    /// object from the others of its zone.
    pub(super) fn refresh_cell_mirrors(&mut self) {
        self.count_mirror_tick();
        let shard = &mut *self.shard;
        let is_due = shard.is_period_due(2, 0) || shard.mirrors.round_count == 0;
        let is_idle = shard.mirrors.round_count == 0 && shard.is_unsplit_zone();
        if self.executor.process.has_views
            || is_idle
            || !is_due
            || shard.read_view_radius().is_some()
            || !shard.admit_round(self.executor.tick)
        {
            return;
        }
        self.run_split_round();
    }

    fn run_split_round(&mut self) {
        let (shard, map) = (&mut *self.shard, self.executor.map);
        let cells = shard.list_own_splits().flat_map(|split| split.list_cells(map));
        let holders = BTreeSet::from_iter(cells.map(|(holder, _)| holder));
        let mut neighbors = shard.list_neighbors(map, MAX_VIEW_RADIUS);
        neighbors.retain(|neighbor, _| holders.contains(neighbor));
        shard.mirrors.set_neighbors(neighbors);
        self.run_mirror_round();
    }

    fn run_mirror_round(&mut self) {
        let (mirrors, map) = self.shard.open_main_map();
        mirrors.drop_outdated_departures(map);
        mirrors.start_round();
        let (epoch, sets) = (self.executor.epoch, &mut self.executor.border_sets);
        self.shard.send_round(self.game, epoch, self.shard.mirrors.get_copy_budget(), sets);
    }

    /// Returns whether the shard has just been loaded, and may yet run its first round.
    fn is_first_round_expected(&self) -> bool {
        let Mirrors { round_count, tick_count, .. } = self.shard.mirrors;
        let has_views = self.executor.process.has_views;
        round_count == 0
            && tick_count <= if has_views { DEPARTURE_TICKS } else { FIRST_ROUND_TICKS }
    }
}
