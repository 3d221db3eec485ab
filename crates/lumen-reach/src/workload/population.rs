//! Sets of a new world's objects, and the choice of a target among them.

use std::ops::{Range, RangeInclusive};

use num_integer::Integer;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use worldcut::ObjectId;

use super::layout::{pack_id, unpack_id};
use super::zipf::ZipfRanks;
use super::{Kind, Layout, Load};

/// Without a hot set, this many of the most popular objects count as hot.
const HOT_RANK_COUNT: u32 = 10;

/// A set of objects of a new world, indexed from 0 in order of their initial servers.
#[derive(Clone, Debug)]
pub struct Population {
    shards_per_server: u32,
    /// Indexed by server.
    segments: Vec<Segment>,
    popularity: Popularity,
}

/// The members of a population on one server.
#[derive(Clone, Debug)]
struct Segment {
    first_index: u32,
    ordinals: Range<u32>,
    popularity: Popularity,
}

/// A permutation from popularity rank to index, which puts consecutive ranks far apart.
#[derive(Clone, Copy, Debug)]
struct Popularity {
    count: u32,
    stride: u32,
}

impl Popularity {
    fn new(count: u32) -> Self {
        // Multiples of the golden ratio cover a cycle more evenly than those of any other stride.
        let mut strides = (f64::from(count) * 0.618_033_988_75) as u32..;
        Self { count, stride: strides.find(|stride| stride.gcd(&count) == 1).unwrap_or(1) }
    }

    /// Returns a Zipf-distributed index, or `None` if `count` is 0.
    fn choose_index(self, ranks: &ZipfRanks, generator: &mut impl Rng) -> Option<u32> {
        Some(self.get_index(ranks.choose_rank(self.count, generator)?))
    }

    fn get_index(self, rank: u32) -> u32 {
        (u64::from(rank) * u64::from(self.stride) % u64::from(self.count)) as u32
    }

    /// Returns whether `index` is in the most popular tenth.
    fn is_popular(self, index: u32) -> bool {
        let count = i128::from(self.count);
        let inverse = i128::from(self.stride).extended_gcd(&count).x;
        (i128::from(index) * inverse - 1).rem_euclid(count) < count / 10
    }
}

impl Population {
    /// `ordinals` has a range for each server.
    pub(super) fn new(shards_per_server: u32, ordinals: Vec<Range<u32>>) -> Self {
        let mut total = 0;
        let create_segment = |ordinals: Range<u32>| {
            let (first_index, count) = (total, ordinals.len() as u32);
            total += count;
            Segment { first_index, ordinals, popularity: Popularity::new(count) }
        };
        let segments = ordinals.into_iter().map(create_segment).collect();
        Self { shards_per_server, segments, popularity: Popularity::new(total) }
    }

    pub fn get_count(&self) -> u32 {
        self.popularity.count
    }

    /// Returns the member at `index`, which is below [`Self::get_count`].
    pub fn get_object(&self, index: u32) -> ObjectId {
        // Most populations are spread evenly, and the guess spares their search's cache misses.
        let guess = u64::from(index) * self.segments.len() as u64 / u64::from(self.get_count());
        let server = match &self.segments[guess as usize] {
            segment if index.wrapping_sub(segment.first_index) < segment.popularity.count => {
                guess as usize
            }
            _ => self.segments.partition_point(|segment| segment.first_index <= index) - 1,
        };
        let segment = &self.segments[server];
        let ordinal = segment.ordinals.start + index - segment.first_index;
        pack_id(self.shards_per_server, server as u32, ordinal)
    }

    /// Returns the members that are created on `server`.
    pub fn list_server_objects(&self, server: u32) -> impl Iterator<Item = ObjectId> {
        let ordinals = self.segments[server as usize].ordinals.clone();
        ordinals.map(move |ordinal| pack_id(self.shards_per_server, server, ordinal))
    }

    pub fn contains(&self, object: ObjectId) -> bool {
        self.find_member(object).is_some()
    }

    /// Returns whether `object` is in the most popular tenth of the world or of its server.
    pub fn is_popular(&self, object: ObjectId) -> bool {
        self.find_member(object).is_some_and(|(segment, offset)| {
            segment.popularity.is_popular(offset)
                || self.popularity.is_popular(segment.first_index + offset)
        })
    }

    /// Returns the segment of `object` and its offset in it.
    fn find_member(&self, object: ObjectId) -> Option<(&Segment, u32)> {
        let (server, ordinal) = unpack_id(self.shards_per_server, object)?;
        let segment = self.segments.get(server as usize)?;
        segment.ordinals.contains(&ordinal).then(|| (segment, ordinal - segment.ordinals.start))
    }

    /// Returns any member with equal probability, or `None` if there is none.
    pub fn choose_uniform(&self, generator: &mut impl Rng) -> Option<ObjectId> {
        let count = self.get_count();
        (count > 0).then(|| self.get_object(generator.random_range(0..count)))
    }

    /// Returns a Zipf-distributed member. The popular ones are scattered over the servers.
    pub fn choose_zipf(&self, ranks: &ZipfRanks, generator: &mut impl Rng) -> Option<ObjectId> {
        Some(self.get_object(self.popularity.choose_index(ranks, generator)?))
    }

    /// Returns a Zipf-distributed member among those that are created on `server`.
    pub fn choose_on_server(
        &self,
        server: u32,
        ranks: &ZipfRanks,
        generator: &mut impl Rng,
    ) -> Option<ObjectId> {
        let segment = &self.segments[server as usize];
        let offset = segment.popularity.choose_index(ranks, generator)?;
        Some(pack_id(self.shards_per_server, server, segment.ordinals.start + offset))
    }
}

/// Chooses targets of some kinds as a [`Load`] prescribes. Build one whenever the load changes.
#[derive(Clone, Debug)]
pub struct TargetChoice {
    population: Population,
    hot_set: Population,
    most_popular: Vec<ObjectId>,
    hot_fraction: f64,
    neighbor_fraction: f64,
    ranks: ZipfRanks,
}

impl TargetChoice {
    /// `hot_fraction` is the hot set's `action_fraction` or `message_fraction`.
    pub fn new(
        layout: &Layout,
        kinds: RangeInclusive<Kind>,
        load: &Load,
        hot_fraction: f64,
    ) -> Self {
        let hot_set = layout.get_hot_set(&load.hotspot, kinds.clone());
        let population = layout.get_population(kinds);
        let ranks = 1..=HOT_RANK_COUNT.min(population.get_count());
        let indices = ranks.map(|rank| population.popularity.get_index(rank));
        Self {
            most_popular: indices.map(|index| population.get_object(index)).collect(),
            population,
            hot_fraction: if hot_set.get_count() > 0 { hot_fraction } else { 0.0 },
            hot_set,
            neighbor_fraction: load.neighbor_fraction,
            ranks: ZipfRanks::new(load.zipf_exponent),
        }
    }

    /// Returns whether `object` is in the hot set, or if `load` sends no action there, among the
    /// most popular objects.
    pub fn is_hot(&self, object: ObjectId, load: &Load) -> bool {
        match load.hotspot.action_fraction > 0.0 {
            true => self.hot_set.contains(object),
            false => self.most_popular.contains(&object),
        }
    }

    /// Returns a target for a sender whose server is adjacent to `neighbors`, from
    /// [`Layout::get_neighbors`]. Returns `None` if the world has no object of these kinds.
    pub fn choose_target(&self, neighbors: &[u32], generator: &mut impl Rng) -> Option<ObjectId> {
        if generator.random_bool(self.hot_fraction) {
            return self.hot_set.choose_uniform(generator);
        }
        self.choose_cold_target(neighbors, generator)
    }

    /// Like [`Self::choose_target`], but gives the hot set no preference.
    pub fn choose_cold_target(
        &self,
        neighbors: &[u32],
        generator: &mut impl Rng,
    ) -> Option<ObjectId> {
        if generator.random_bool(self.neighbor_fraction)
            && let Some(server) = neighbors.choose(generator)
            && let Some(target) = self.population.choose_on_server(*server, &self.ranks, generator)
        {
            return Some(target);
        }
        self.population.choose_zipf(&self.ranks, generator)
    }
}
