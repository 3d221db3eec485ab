//! The objects of a new world, computed from the workload alone.
//!
//! World creation, the background simulation and the benchmark each compute the same layout, so
//! none of them has to ask the cluster which objects exist. Its size is O(servers): a server's
//! objects are numbered by *ordinal*, kind by kind, and dealt round-robin to its shards.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::{Range, RangeInclusive};

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use worldcut::{ObjectId, Position, ShardId, WorldMap, ZONE_SIZE};

use super::{Hotspot, Kind, Population, Workload};

/// The first ordinal of each kind on one server, and then the server's object count.
type KindStarts = [u32; Kind::ALL.len() + 1];

/// Tells the id, kind, initial server and initial gold of every object of a new world.
#[derive(Clone, Debug)]
pub struct Layout {
    map: WorldMap,
    seed: u64,
    player_exponent: f64,
    /// Indexed by server.
    kind_starts: Vec<KindStarts>,
    /// Indexed by server: the other servers whose zones share an edge with its zones.
    neighbors: Vec<Vec<u32>>,
}

impl Layout {
    pub fn new(workload: &Workload, map: WorldMap) -> Self {
        Self {
            map,
            seed: workload.seed,
            player_exponent: workload.world.placement_zipf.players,
            kind_starts: apportion_objects(workload, map.get_initial_server_count()),
            neighbors: find_neighbors(map),
        }
    }

    pub fn get_map(&self) -> WorldMap {
        self.map
    }

    /// Returns the objects of `kinds`, such as `Kind::Chest..=Kind::BankAccount`.
    pub fn get_population(&self, kinds: RangeInclusive<Kind>) -> Population {
        let ordinals = self.list_servers().map(|server| self.get_ordinals(server, &kinds));
        Population::new(self.map.get_shards_per_server(), ordinals.collect())
    }

    /// Returns the objects of `hotspot` whose kind is in `kinds`; there may be none.
    pub fn get_hot_set(&self, hotspot: &Hotspot, kinds: RangeInclusive<Kind>) -> Population {
        let hot_kinds =
            hotspot.kind.map_or(Kind::Character..=Kind::BankAccount, |kind| kind..=kind);
        let is_hot = |server: &u32| hotspot.servers.is_empty() || hotspot.servers.contains(server);
        let hot_servers: Vec<u32> = self.list_servers().filter(is_hot).collect();
        let mut ordinals = vec![0..0; self.kind_starts.len()];
        for (rank, server) in (0..).zip(&hot_servers) {
            let Range { start, mut end } = self.get_ordinals(*server, &hot_kinds);
            if hotspot.objects > 0 {
                let share = hotspot.objects.saturating_sub(rank).div_ceil(hot_servers.len() as u32);
                end = end.min(start.saturating_add(share));
            }
            let accepted = self.get_ordinals(*server, &kinds);
            ordinals[*server as usize] = start.max(accepted.start)..end.min(accepted.end);
        }
        Population::new(self.map.get_shards_per_server(), ordinals)
    }

    /// Returns the servers adjacent to initial server `server`; none if it is the only one.
    pub fn get_neighbors(&self, server: u32) -> &[u32] {
        &self.neighbors[server as usize]
    }

    /// Returns the index of the server on which `object` is created.
    pub fn get_initial_server(&self, object: ObjectId) -> u32 {
        self.map.get_initial_server(object.get_home()).index
    }

    /// Returns the kind of `object`, or `None` if world creation does not make it.
    pub fn get_kind(&self, object: ObjectId) -> Option<Kind> {
        let (server, ordinal) = unpack_id(self.map.get_shards_per_server(), object)?;
        let ends = &self.kind_starts.get(server as usize)?[1..];
        ends.iter().position(|end| ordinal < *end).map(|index| Kind::ALL[index])
    }

    /// Returns the objects of `shard` in order of creation.
    pub fn list_shard_objects(&self, shard: ShardId) -> impl Iterator<Item = (ObjectId, Kind)> {
        let objects = (0..).map(move |index| ObjectId::from_genesis(shard, index));
        objects.map_while(|object| Some((object, self.get_kind(object)?)))
    }

    /// Returns the share of `total` for `shard`, in proportion to its server's objects of `kinds`.
    /// The shares of all shards add up to `total`, if there is any such object.
    pub fn compute_shard_share(
        &self,
        total: u32,
        shard: ShardId,
        kinds: RangeInclusive<Kind>,
    ) -> u32 {
        let counts =
            self.list_servers().map(|server| self.get_ordinals(server, &kinds).len() as f64);
        let (shard, shard_count) = (u32::from(shard.0), self.map.get_shards_per_server());
        let server_share =
            apportion(total, &Vec::from_iter(counts)).nth((shard / shard_count) as usize);
        server_share.unwrap_or(0).saturating_sub(shard % shard_count).div_ceil(shard_count)
    }

    /// Returns the gold with which world creation makes `object`, or 0 if it does not.
    pub fn get_initial_gold(&self, object: ObjectId) -> u64 {
        match self.get_kind(object) {
            Some(Kind::Character) => self.create_generator(object).random_range(5_000..10_000),
            // Enough that hours of simulation messages do not empty an unpopular object.
            Some(_) => 1_000_000,
            None => 0,
        }
    }

    /// Returns a random number generator that depends only on the seed and `object`.
    pub fn create_generator(&self, object: ObjectId) -> Pcg64Mcg {
        Pcg64Mcg::seed_from_u64(self.seed.rotate_right(16) ^ object.0)
    }

    /// Lists every character in order of login. Each prefix is spread over the servers as
    /// `placement_zipf.players` says, for as long as every server has characters left.
    pub fn list_players(&self) -> impl Iterator<Item = ObjectId> {
        // Sainte-Laguë apportionment. The bits of positive floats sort as the floats do.
        let create_entry = |server: u32, ordinal: u32| {
            let quotient = (f64::from(ordinal) + 0.5) / get_weight(server, self.player_exponent);
            let exists = ordinal < self.kind_starts[server as usize][1];
            exists.then_some(Reverse((quotient.to_bits(), server, ordinal)))
        };
        let mut queue: BinaryHeap<_> =
            self.list_servers().filter_map(|server| create_entry(server, 0)).collect();
        std::iter::from_fn(move || {
            let Reverse((_, server, ordinal)) = queue.pop()?;
            queue.extend(create_entry(server, ordinal + 1));
            Some(pack_id(self.map.get_shards_per_server(), server, ordinal))
        })
    }

    fn list_servers(&self) -> Range<u32> {
        0..self.map.get_initial_server_count()
    }

    fn get_ordinals(&self, server: u32, kinds: &RangeInclusive<Kind>) -> Range<u32> {
        let starts = &self.kind_starts[server as usize];
        starts[*kinds.start() as usize]..starts[*kinds.end() as usize + 1]
    }
}

/// Returns the id of the object with `ordinal` on `server`.
pub(super) fn pack_id(shards_per_server: u32, server: u32, ordinal: u32) -> ObjectId {
    let shard = server * shards_per_server + ordinal % shards_per_server;
    ObjectId::from_genesis(ShardId(shard as u16), ordinal / shards_per_server)
}

/// The inverse of [`pack_id`]. Returns `None` for an id that it cannot return.
pub(super) fn unpack_id(shards_per_server: u32, object: ObjectId) -> Option<(u32, u32)> {
    let shard = u32::from(object.get_home().0);
    let index = u64::from(object.get_genesis_index()?);
    let ordinal = index * u64::from(shards_per_server) + u64::from(shard % shards_per_server);
    Some((shard / shards_per_server, ordinal.try_into().ok()?))
}

pub(super) fn count_characters(workload: &Workload) -> u64 {
    let kind_starts = apportion_objects(workload, workload.cluster.servers);
    kind_starts.iter().map(|starts| u64::from(starts[1])).sum()
}

fn get_weight(server: u32, exponent: f64) -> f64 {
    f64::from(server + 1).powf(-exponent)
}

/// Divides `total` in proportion to `weights`. The shares add up to `total` exactly.
fn apportion(total: u32, weights: &[f64]) -> impl Iterator<Item = u32> {
    let weight_sum: f64 = weights.iter().sum();
    weights.iter().scan((0.0, 0), move |(partial_sum, assigned), weight| {
        *partial_sum += weight;
        let end = (*partial_sum / weight_sum * f64::from(total)).round() as u32;
        Some(end - std::mem::replace(assigned, end))
    })
}

fn apportion_objects(workload: &Workload, server_count: u32) -> Vec<KindStarts> {
    let world = &workload.world;
    let kind_weights = Kind::ALL.map(|kind| world.kind_mix.get(&kind).copied().unwrap_or(0.0));
    let server_weights: Vec<f64> =
        (0..server_count).map(|server| get_weight(server, world.placement_zipf.objects)).collect();
    let mut kind_starts = vec![KindStarts::default(); server_count as usize];
    for (kind, total) in apportion(world.objects as u32, &kind_weights).enumerate() {
        for (starts, count) in kind_starts.iter_mut().zip(apportion(total, &server_weights)) {
            starts[kind + 1] = starts[kind] + count;
        }
    }
    kind_starts
}

fn find_neighbors(map: WorldMap) -> Vec<Vec<u32>> {
    let mut neighbors = vec![Vec::new(); map.get_initial_server_count() as usize];
    for shard in map.list_shards() {
        let (server, origin) = (map.get_initial_server(shard).index, map.get_zone_origin(shard));
        for (x, y) in [(ZONE_SIZE, 0.0), (-ZONE_SIZE, 0.0), (0.0, ZONE_SIZE), (0.0, -ZONE_SIZE)] {
            let adjacent = map.find_shard(Position { x: origin.x + x, y: origin.y + y });
            let other = map.get_initial_server(adjacent).index;
            if other != server && !neighbors[server as usize].contains(&other) {
                neighbors[server as usize].push(other);
            }
        }
    }
    neighbors
}
