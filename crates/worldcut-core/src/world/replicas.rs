//! Read-only copies of the objects in and around a zone.
//!
//! In each *round* a zone copies its own positioned objects, and sends those near a border to the
//! zone across it, or to the shard of each nearby cell of a split zone. Each such set replaces the
//! one before, so a lost set costs only freshness, and nothing here is saved. An object that
//! emigrates stays in the sets of the zone that it left until the next zone's copy appears, so that
//! observers see neither a gap nor a duplicate.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use indexmap::map::Entry;
use serde::{Deserialize, Serialize};

use super::{Object, Shard, Value};
use crate::api::{BORDER_HYSTERESIS, Game, Zone};
use crate::codec;
use crate::ids::{ObjectId, ShardId, Tick};
use crate::rows::{Meta, RowKey, Typed, tag};
use crate::topology::{Area, Position, WorldMap, ZONE_SIZE};

/// Replicas are sorted into horizontal strips of this height, which divides [`ZONE_SIZE`].
const STRIP_HEIGHT: f32 = 10.0;
/// How long a zone shows an emigrant of which no newer copy arrives.
const DEPARTURE_TICKS: Tick = 20;
/// The rounds after which a neighbor's set is dropped, if no other has replaced it.
const EXPIRY_ROUNDS: u64 = 20;

/// What other objects and players can see of an object.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Replica {
    pub id: ObjectId,
    pub position: Position,
    meta: Value,
    /// The rows of the visible components, by type tag and then by key.
    rows: Vec<(u32, u64, Value)>,
}

impl Replica {
    fn new(game: &Game, id: ObjectId, object: &Object, position: Position) -> Self {
        let rows = game.visible_tags.iter().flat_map(|type_tag| {
            let row_tag = tag::FIRST_COMPONENT + type_tag;
            let rows = object.list_rows(RowKey::new(row_tag, 0));
            let rows = rows.take_while(move |(key, _)| key.tag == row_tag);
            rows.map(|(key, value)| (*type_tag, key.key, value.clone()))
        });
        let meta = object.get_row(RowKey::META).expect("an object with a position exists").clone();
        Self { id, position, meta, rows: rows.collect() }
    }

    pub fn get_meta(&self) -> Meta<'_> {
        codec::decode(&self.meta).expect("only the engine writes meta rows")
    }

    fn is_newer_than(&self, other: &Self) -> bool {
        self.get_meta().migration_count > other.get_meta().migration_count
    }

    pub fn get_component(&self, type_tag: u32, key: u64) -> Option<Typed<'_>> {
        let index = self.rows.binary_search_by_key(&(type_tag, key), |row| (row.0, row.1)).ok()?;
        Typed::from_row(type_tag, &self.rows[index].2).ok()
    }

    /// Lists the key and value of each visible row, in order of type tag.
    pub fn list_components(&self) -> impl Iterator<Item = (u64, Typed<'_>)> {
        let rows = self.rows.iter();
        rows.filter_map(|(tag, key, row)| Some((*key, Typed::from_row(*tag, row).ok()?)))
    }
}

/// The replicas that one zone sends to an adjacent one in one round.
#[derive(Serialize, Deserialize)]
pub(crate) struct BorderSet {
    pub to: ShardId,
    from: ShardId,
    tick: Tick,
    replicas: Vec<Replica>,
}

/// A zone's replicas. A rollback, or a move to another server, starts them afresh.
#[derive(Default)]
pub(crate) struct Replicas {
    pub round_count: u64,
    /// The newest set from each neighbor, and the round in which it arrived.
    received: BTreeMap<ShardId, (u64, BorderSet)>,
    /// The neighbors whose last set from this zone was not empty.
    served: Vec<ShardId>,
    /// Recent emigrants, with the tick of their departure, oldest first.
    departed: VecDeque<(Tick, Replica)>,
    /// The newest copy of each object as of the last round, in order of strip and then of `x`.
    current: IndexMap<ObjectId, Replica, FixedState>,
    /// The positions of `current`, packed so that a search touches few cache lines.
    positions: Vec<Position>,
    /// Each strip that has a replica, and its range in `current`.
    strips: Vec<(u32, Range<usize>)>,
}

impl Replicas {
    pub fn accept_set(&mut self, set: BorderSet) {
        if self.received.get(&set.from).is_none_or(|(_, known)| known.tick <= set.tick) {
            self.received.insert(set.from, (self.round_count, set));
        }
    }

    pub fn get_replica(&self, id: ObjectId) -> Option<&Replica> {
        self.current.get(&id)
    }

    pub fn get_count(&self) -> usize {
        self.current.len()
    }

    /// An index is valid until the next round.
    pub fn find_index(&self, id: ObjectId) -> Option<usize> {
        self.current.get_index_of(&id)
    }

    pub fn get_by_index(&self, index: usize) -> &Replica {
        &self.current[index]
    }

    /// Lists the distance and index of each replica within `radius` of `center`.
    pub fn find_nearby(
        &self,
        map: WorldMap,
        center: Position,
        radius: f32,
    ) -> impl Iterator<Item = (f32, usize)> {
        let size = map.get_size();
        let strips = list_strips(center.y, radius, size.y).filter_map(|strip| {
            let index = self.strips.binary_search_by_key(&strip, |(strip, _)| *strip).ok()?;
            Some(&self.strips[index].1)
        });
        let candidates = strips.flat_map(move |strip| {
            let positions = &self.positions[strip.clone()];
            list_intervals(center.x, radius, size.x).flat_map(move |(min_x, max_x)| {
                let start = positions.partition_point(|position| position.x < min_x);
                let end = positions.partition_point(|position| position.x <= max_x);
                positions[start..end].iter().zip(strip.start + start..)
            })
        });
        candidates
            .map(move |(position, index)| (map.measure_distance(center, *position), index))
            .filter(move |(distance, _)| *distance <= radius)
    }

    /// Forgets what has expired, and the emigrants that a neighbor now reports.
    fn drop_outdated(&mut self, tick: Tick) {
        self.received.retain(|_, (round, _)| self.round_count - *round < EXPIRY_ROUNDS);
        self.departed.retain(|(departure, departed)| {
            let reported = self.current.get(&departed.id);
            tick < departure + DEPARTURE_TICKS
                && !reported.is_some_and(|replica| replica.is_newer_than(departed))
        });
    }

    /// Makes `current` the newest copy of each object in `own` and in the neighbors' sets.
    fn rebuild_current(&mut self, own: Vec<Replica>) {
        let received = self.received.values().flat_map(|(_, set)| &set.replicas).cloned();
        self.current.clear();
        for replica in own.into_iter().chain(received) {
            match self.current.entry(replica.id) {
                Entry::Occupied(known) if !replica.is_newer_than(known.get()) => {}
                entry => drop(entry.insert_entry(replica)),
            }
        }
        // A coordinate is not negative, so the bits of its absolute value sort as it does.
        self.current.sort_by_cached_key(|_, Replica { position, .. }| {
            (get_strip(*position), position.x.abs().to_bits())
        });
        self.positions.clear();
        self.positions.extend(self.current.values().map(|replica| replica.position));
        self.strips.clear();
        for strip in self.positions.chunk_by(|a, b| get_strip(*a) == get_strip(*b)) {
            let start = self.strips.last().map_or(0, |(_, range)| range.end);
            self.strips.push((get_strip(strip[0]), start..start + strip.len()));
        }
    }
}

fn get_strip(position: Position) -> u32 {
    (position.y / STRIP_HEIGHT) as u32
}

/// Lists each strip within `radius` of `y` once, on a map that wraps at `height`.
fn list_strips(y: f32, radius: f32, height: f32) -> impl Iterator<Item = u32> {
    let count = (height / STRIP_HEIGHT) as i32;
    let [first, last] = [y - radius, y + radius].map(|y| (y / STRIP_HEIGHT).floor() as i32);
    (first..=last).take(count as usize).map(move |index| index.rem_euclid(count) as u32)
}

/// Lists disjoint intervals that cover `radius` around `x`, on a map that wraps at `width`.
fn list_intervals(x: f32, radius: f32, width: f32) -> impl Iterator<Item = (f32, f32)> {
    let (min, max) =
        if 2.0 * radius < width - 1.0 { (x - radius, x + radius) } else { (0.0, width) };
    let left = (min < 0.0).then_some((min + width, width));
    let right = (max >= width && min > 0.0).then_some((0.0, max - width));
    [(min, max)].into_iter().chain(left.or(right))
}

/// Lists `zone` and those that share an edge or a corner with it. On a small map they repeat.
fn list_surrounding_zones(map: WorldMap, zone: ShardId) -> impl Iterator<Item = ShardId> {
    let (center, steps) = (map.get_zone_center(zone), [-ZONE_SIZE, 0.0, ZONE_SIZE]);
    let points = steps.map(|x| steps.map(|y| Position { x: center.x + x, y: center.y + y }));
    points.into_iter().flatten().map(move |point| map.find_shard(point))
}

/// Lists the areas from which an object of `shard` may be visible, by the other shard that has them.
fn list_neighbors(map: WorldMap, shard: &Shard) -> Vec<(ShardId, Area)> {
    let own_zones = shard.list_own_splits().map(|split| split.zone).chain([shard.id]);
    let zones = own_zones.flat_map(|zone| list_surrounding_zones(map, zone));
    let mut neighbors = Vec::new();
    for zone in BTreeSet::from_iter(zones) {
        // A zone's own shard sees all of it even if it is split, for the objects without a position.
        neighbors.push((zone, map.get_zone_area(zone)));
        let split = shard.table.indexes.splits.get(&zone);
        neighbors.extend(split.into_iter().flat_map(|split| split.list_cells(map)));
    }
    neighbors.retain(|(neighbor, _)| *neighbor != shard.id);
    neighbors.sort_by_key(|(neighbor, _)| *neighbor);
    neighbors
}

impl Zone<'_> {
    /// Runs one round, for observers that see as far as `radius`.
    pub(crate) fn refresh_replicas(&mut self, radius: f32) {
        let (map, tick, from) = (self.executor.map, self.executor.tick, self.shard.id);
        let neighbors = list_neighbors(map, self.shard);
        let (table, replicas) = (&self.shard.table, &mut self.shard.replicas);
        replicas.round_count += 1;
        replicas.drop_outdated(tick);
        replicas.departed.retain(|(_, replica)| table.find_object(replica.id).is_none());
        let present = table.indexes.positions.iter().filter_map(|(id, position)| {
            Some(Replica::new(self.game, *id, table.get_object(*id)?, *position))
        });
        let departed = replicas.departed.iter().map(|(_, replica)| replica.clone());
        let own: Vec<_> = present.chain(departed).collect();

        let mut outdated = std::mem::take(&mut replicas.served);
        for areas in neighbors.chunk_by(|(first, _), (second, _)| first == second) {
            let is_visible = |replica: &&Replica| {
                let margin = BORDER_HYSTERESIS + radius;
                areas.iter().any(|(_, area)| map.is_near_area(replica.position, *area, margin))
            };
            let (to, set) = (areas[0].0, Vec::from_iter(own.iter().filter(is_visible).cloned()));
            if !set.is_empty() {
                outdated.retain(|shard| *shard != to);
                replicas.served.push(to);
                self.executor.border_sets.push(BorderSet { to, from, tick, replicas: set });
            }
        }
        let empty =
            outdated.into_iter().map(|to| BorderSet { to, from, tick, replicas: Vec::new() });
        self.executor.border_sets.extend(empty);
        replicas.rebuild_current(own);
    }

    /// Keeps showing an object that is about to emigrate.
    pub(super) fn record_departure(&mut self, id: ObjectId) {
        let (table, replicas) = (&self.shard.table, &mut self.shard.replicas);
        if replicas.round_count > 0
            && let (Some(position), Some(object)) =
                (table.indexes.positions.get(&id), table.get_object(id))
        {
            // Rounds may have stopped, so they cannot be what bounds this list.
            let tick = self.executor.tick;
            let is_expired = |entry: &mut (Tick, Replica)| tick >= entry.0 + DEPARTURE_TICKS;
            while replicas.departed.pop_front_if(is_expired).is_some() {}
            replicas.departed.push_back((tick, Replica::new(self.game, id, object, *position)));
        }
    }
}
