//! Chooses the objects of each player's view.

use std::panic::{AssertUnwindSafe, catch_unwind};

use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::topology::{Position, WorldMap};

use crate::api::{Candidate, Game, Observer, ViewPolicy};
use crate::world::{Circle, Shard, SpaceReader};

/// A search starts at this multiple of the radius that filled the previous frame. In an even crowd
/// that is nearly always enough, and finds under twice as many objects as a frame has.
const SEARCH_RADIUS_RATIO: f32 = 1.3;
const MIN_SEARCH_RADIUS: f32 = 1.0;

/// What the searches of one round may cost, in candidates whose distance is ranked
/// (`journal/decisions/view-budget.md`).
const ROUND_BUDGET: usize = 1 << 21;
/// The cost of one call of the view policy, in the same unit.
const POLICY_COST: usize = 16;
/// A panic of the policy hides its candidate. Unwinding is slow, so this many hide the observer's rest.
const MAX_POLICY_PANICS: usize = 4;
/// Each search ranks this many candidates for each object of a frame at no cost, so that an even crowd
/// of any size stays within the budget.
const FREE_CANDIDATE_RATIO: usize = 4;

/// A rank has these fields, from the highest: the inverted priority, the bits of the squared
/// distance, which is not negative and so sorts as they do, and an index in [`Search::found`].
const INDEX_BITS: u32 = 25;
const PRIORITY_SHIFT: u32 = u64::BITS - u8::BITS;

/// The arguments of [`crate::api::Zone::refresh_views`].
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Limits {
    pub radius: f32,
    pub max_object_count: usize,
}

/// Searches for one player after another.
pub(super) struct Search<'a> {
    game: &'a Game,
    shard: &'a Shard,
    map: WorldMap,
    radius: f32,
    max_other_count: usize,
    /// In a crowd, searching all of `radius` for each player would take quadratic time.
    pub first_radius: f32,
    found: Vec<(ObjectId, Position)>,
    ranks: Vec<u64>,
    /// The part of [`ROUND_BUDGET`] that is used.
    cost: usize,
}

impl<'a> Search<'a> {
    pub(super) fn new(
        game: &'a Game,
        shard: &'a Shard,
        map: WorldMap,
        limits: Limits,
        first_radius: f32,
    ) -> Self {
        let (radius, max_other_count) = (limits.radius, limits.max_object_count.saturating_sub(1));
        let (found, ranks) = (Vec::new(), Vec::new());
        let first_radius = first_radius.max(MIN_SEARCH_RADIUS).min(radius);
        Self { game, shard, map, radius, max_other_count, first_radius, found, ranks, cost: 0 }
    }

    /// Chooses the other objects that `player` sees from `center`. Returns the area outside which
    /// no change can affect the choice, if there is one.
    pub(super) fn choose_objects(
        &mut self,
        player: ObjectId,
        center: Position,
        space: Option<SpaceReader>,
    ) -> Option<Circle> {
        if let Some(space) = space {
            self.choose_members(player, space, None);
            return None;
        }
        let Some(policy) = &self.game.view_policy else {
            return Some(Circle::new(self.map, center, self.choose_nearest(player, center)));
        };
        self.rank_by_distance(player, center, self.radius);
        self.cost += POLICY_COST * self.found.len().saturating_sub(self.max_other_count);
        self.apply_policy(policy, player, center, None);
        self.truncate_ranks();
        None
    }

    /// Like [`Self::choose_objects`], among `candidates` only. It uses no budget.
    pub(super) fn choose_among(
        &mut self,
        player: ObjectId,
        center: Position,
        space: Option<SpaceReader>,
        mut candidates: impl Iterator<Item = ObjectId>,
    ) {
        if let Some(space) = space {
            return self.choose_members(player, space, Some(&mut candidates));
        }
        let circle = Circle::new(self.map, center, self.radius);
        let candidates =
            candidates.filter_map(|id| Some((id, self.shard.get_visible_position(id)?)));
        self.found.clear();
        self.found.extend(candidates.filter(|(_, position)| circle.contains_point(*position)));
        self.rank_found(circle);
        if let Some(policy) = &self.game.view_policy {
            self.apply_policy(policy, player, center, None);
        }
        self.truncate_ranks();
    }

    /// Chooses for a member of `space`: among `candidates`, or else by a search that uses budget.
    fn choose_members(
        &mut self,
        player: ObjectId,
        space: SpaceReader,
        candidates: Option<&mut dyn Iterator<Item = ObjectId>>,
    ) {
        let center = space.get_point(player).expect("an observer has a position");
        let radius = space.dimensions.view_radius;
        self.found.clear();
        self.ranks.clear();
        let mut add_member = |id, position, squared_distance: f32| {
            if id != player && squared_distance <= radius * radius {
                let rank = u64::from(squared_distance.to_bits()) << INDEX_BITS;
                self.ranks.push(rank | self.found.len() as u64);
                self.found.push((id, position));
            }
        };
        if let Some(candidates) = candidates {
            for (id, point) in candidates.filter_map(|id| Some((id, space.get_point(id)?))) {
                add_member(id, point.position, center.measure_squared_distance(point));
            }
        } else {
            space.visit_nearby(center, radius, add_member);
            let unit_cost = if self.game.view_policy.is_some() { POLICY_COST } else { 1 };
            self.cost += unit_cost * self.found.len().saturating_sub(self.max_other_count);
        }
        if let Some(policy) = &self.game.view_policy {
            self.apply_policy(policy, player, center.position, Some(space.id));
        }
        self.truncate_ranks();
    }

    pub(super) fn has_budget(&self) -> bool {
        self.cost < ROUND_BUDGET
    }

    /// Lists the result of [`Search::choose_objects`], in no particular order.
    pub(super) fn list_chosen(&self) -> impl Iterator<Item = (ObjectId, Position)> {
        self.ranks.iter().map(|rank| self.found[get_index(*rank)])
    }

    /// Returns the radius that holds the chosen objects and no others.
    fn choose_nearest(&mut self, player: ObjectId, center: Position) -> f32 {
        let mut radius = self.first_radius;
        self.rank_by_distance(player, center, radius);
        while self.ranks.len() < self.max_other_count && radius < self.radius {
            radius = self.radius.min(radius * 2.0);
            self.rank_by_distance(player, center, radius);
        }
        self.truncate_ranks();
        let farthest = self.ranks.iter().max().filter(|_| self.ranks.len() == self.max_other_count);
        let needed = farthest.map_or(radius, |rank| get_distance(*rank));
        self.first_radius = (needed * SEARCH_RADIUS_RATIO).max(MIN_SEARCH_RADIUS).min(self.radius);
        needed
    }

    fn rank_by_distance(&mut self, player: ObjectId, center: Position, radius: f32) {
        let circle = Circle::new(self.map, center, radius);
        self.found.clear();
        self.shard.collect_nearby(circle, &mut self.found);
        self.found.retain(|(id, _)| *id != player);
        let free_count = self.max_other_count.saturating_mul(FREE_CANDIDATE_RATIO);
        self.cost += self.found.len().saturating_sub(free_count);
        self.rank_found(circle);
    }

    fn rank_found(&mut self, circle: Circle) {
        self.ranks.clear();
        self.ranks.extend(self.found.iter().zip(0..1 << INDEX_BITS).map(
            |((_, position), index)| {
                u64::from(circle.measure_squared_distance(*position).to_bits()) << INDEX_BITS
                    | index
            },
        ));
    }

    fn apply_policy(
        &mut self,
        policy: &ViewPolicy,
        player: ObjectId,
        center: Position,
        space: Option<ObjectId>,
    ) {
        let (game, shard) = (self.game, self.shard);
        let object = shard.table.get_object(player).expect("a player has a connection row");
        let observer = Observer { id: player, position: center, object };
        let mut panic_count = 0;
        self.ranks.retain_mut(|rank| {
            if panic_count >= MAX_POLICY_PANICS {
                return false;
            }
            let ((id, position), distance) = (self.found[get_index(*rank)], get_distance(*rank));
            let candidate = Candidate { id, position, distance, game, shard, space };
            let priority = catch_unwind(AssertUnwindSafe(|| policy(&observer, &candidate)));
            let priority = priority.inspect_err(|_| panic_count += 1).ok().flatten();
            priority.map(|priority| *rank |= u64::from(!priority) << PRIORITY_SHIFT).is_some()
        });
    }

    fn truncate_ranks(&mut self) {
        if self.ranks.len() > self.max_other_count {
            self.ranks.select_nth_unstable(self.max_other_count);
            self.ranks.truncate(self.max_other_count);
        }
    }
}

fn get_index(rank: u64) -> usize {
    (rank % (1 << INDEX_BITS)) as usize
}

/// `rank` must not have a priority yet.
fn get_distance(rank: u64) -> f32 {
    f32::from_bits((rank >> INDEX_BITS) as u32).sqrt()
}
