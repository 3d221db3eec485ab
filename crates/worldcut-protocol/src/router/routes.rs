//! Measures a router's links, and chooses the next hop toward each other router.
//!
//! Every detour stays on the links of the grid. If routers dialed whoever they had no route to, a
//! host that started late or paused would get a handshake from every other one.

use std::time::Duration;

use foldhash::HashMap;

use super::frame::Pong;
use super::grid::{Grid, RouterIndex};
use super::{MAX_SILENT_PERIOD_COUNT, cost};
use crate::ids::{Epoch, NodeId, Role};
use crate::node::Time;
use crate::placement::Placement;
use crate::protocol::marker::ServerSet;
use crate::settings::HEARTBEAT_PERIOD;

/// The preferred route spreads the load evenly, so it stays until another is this much faster.
const SWITCH_FACTOR: u32 = 2;
/// It must also gain this many lingers, since pings and pongs wait for them. Markers do not flush the
/// batches on another route, so one needless switch among all pairs of hosts delays every snapshot.
const SWITCH_LINGER_COUNT: u32 = 2;

#[derive(Clone, Default)]
struct Link {
    is_neighbor: bool,
    /// No server of the peer owns a shard, so no snapshot has to wait for it.
    is_vacant: bool,
    /// The periods since the last pong. Only neighbors are pinged.
    silent_period_count: u32,
    /// The peer's [`Pong::has_recent_stall`].
    has_recent_stall: bool,
    /// The highest recent round trip.
    round_trip: Duration,
    /// The lowest value that `round_trip` has had.
    min_round_trip: Option<Duration>,
    /// The peer's round trips to its own neighbors, by gateway index, once it has answered.
    onward_round_trips_us: Option<HashMap<u32, u32>>,
    /// The peer's [`Pong::unreachable`].
    onward_unreachable: Vec<u32>,
    /// The next hop toward the peer for a frame that has crossed no link, and one link.
    next_hops: [Option<RouterIndex>; 2],
}

impl Link {
    /// Returns `None` if the link is down.
    fn get_round_trip(&self) -> Option<Duration> {
        let wait = HEARTBEAT_PERIOD * self.silent_period_count.saturating_sub(1);
        let is_live = self.is_neighbor && self.silent_period_count <= MAX_SILENT_PERIOD_COUNT;
        is_live.then_some(self.round_trip.max(wait))
    }
}

pub(super) struct Routes {
    own_index: RouterIndex,
    linger: Duration,
    /// Indexed by router.
    links: Vec<Link>,
    /// See [`Pong::unreachable`].
    pub unreachable: Vec<u32>,
}

impl Routes {
    pub(super) fn new(grid: &Grid, own_index: RouterIndex, linger: Duration) -> Self {
        let links = vec![Link::default(); grid.list_routers().len()];
        let mut routes = Self { own_index, linger, links, unreachable: Vec::new() };
        grid.list_neighbors(own_index).for_each(|it| routes.links[it].is_neighbor = true);
        routes.choose_next_hops(grid);
        routes
    }

    /// A host without shards may have lost them for being slow. Between two retransmissions a lossy
    /// one has the best round trips of all, so it forwards only what has no other route.
    pub(super) fn set_placement(&mut self, grid: &Grid, placement: &Placement) {
        self.links.iter_mut().for_each(|link| link.is_vacant = true);
        for index in ServerSet::from_owners(placement, Epoch::MAX).list_indices() {
            if let Some(home) = grid.find_home(NodeId::new(Role::Server, index)) {
                self.links[home].is_vacant = false;
            }
        }
        self.choose_next_hops(grid);
    }

    /// Returns the next router toward `target` for a frame that has crossed `hop_count` links, or
    /// `None` if this router should connect to the receiving node itself.
    #[inline]
    pub(super) fn find_next_hop(&self, target: RouterIndex, hop_count: u8) -> Option<RouterIndex> {
        let link = &self.links[target];
        match hop_count {
            0 | 1 => link.next_hops[usize::from(hop_count)],
            2 => link.get_round_trip().map(|_| target),
            _ => None,
        }
    }

    /// Returns the part of the round trip to the neighbor `router` that distance does not explain.
    pub(super) fn get_queue_delay(&self, router: RouterIndex) -> Duration {
        let Link { round_trip, min_round_trip, .. } = self.links[router];
        round_trip - min_round_trip.unwrap_or(round_trip)
    }

    /// Returns a neighbor that answers. `seed` spreads the choices.
    pub(super) fn find_live_neighbor(&self, grid: &Grid, seed: u32) -> Option<RouterIndex> {
        let neighbors = grid.list_neighbors(self.own_index);
        let live = neighbors.filter(|router| self.links[*router].get_round_trip().is_some());
        live.min_by_key(|router| (router + seed as usize) % self.links.len())
    }

    /// Starts a heartbeat period, and returns the routers to ping. Periods are counted and not
    /// timed, so that a router that was itself paused suspects no peer.
    pub(super) fn start_period(&mut self, grid: &Grid) -> Vec<RouterIndex> {
        let neighbors = Vec::from_iter(grid.list_neighbors(self.own_index));
        for router in &neighbors {
            let count = &mut self.links[*router].silent_period_count;
            *count = count.saturating_add(1);
        }
        self.choose_next_hops(grid);
        neighbors
    }

    pub(super) fn handle_pong(&mut self, now: Time, router: RouterIndex, pong: Pong) {
        let link = &mut self.links[router];
        link.silent_period_count = 0;
        link.round_trip = now.saturating_sub(pong.ping_time).max(link.round_trip * 3 / 4);
        let min_round_trip = link.min_round_trip.unwrap_or(Duration::MAX);
        link.min_round_trip = Some(min_round_trip.min(link.round_trip));
        link.onward_round_trips_us = Some(pong.round_trips_us.into_iter().collect());
        link.onward_unreachable = pong.unreachable;
        link.has_recent_stall = pong.has_recent_stall;
    }

    /// Returns whether there is a neighbor, and every one answers and has had no recent stall.
    pub(super) fn are_neighbors_healthy(&self) -> bool {
        let mut links = self.links.iter().filter(|link| link.is_neighbor).peekable();
        links.peek().is_some()
            && links.all(|link| link.get_round_trip().is_some() && !link.has_recent_stall)
    }

    pub(super) fn handle_refusal(&mut self, grid: &Grid, router: RouterIndex) {
        if self.links[router].get_round_trip().is_some() {
            self.links[router].silent_period_count = MAX_SILENT_PERIOD_COUNT + 1;
            self.choose_next_hops(grid);
        }
    }

    pub(super) fn list_round_trips_us(&self, grid: &Grid) -> Vec<(u32, u32)> {
        let measure = |router: RouterIndex| {
            let round_trip = self.links[router].get_round_trip()?;
            Some((grid.list_routers()[router].index, round_trip.as_micros() as u32))
        };
        grid.list_neighbors(self.own_index).filter_map(measure).collect()
    }

    /// Returns the round trip to `target` through `forwarder`, if both links work.
    fn measure_route(
        &self,
        grid: &Grid,
        forwarder: RouterIndex,
        target: RouterIndex,
    ) -> Option<Duration> {
        let link = &self.links[forwarder];
        let round_trip = link.get_round_trip()?;
        let onward_us = match &link.onward_round_trips_us {
            Some(round_trips) => *round_trips.get(&grid.list_routers()[target].index)?,
            None => 0,
        };
        Some(round_trip + Duration::from_micros(onward_us.into()))
    }

    /// Returns a neighbor that reaches a neighbor of `target`.
    fn find_detour(&self, grid: &Grid, target: RouterIndex) -> Option<RouterIndex> {
        let mut live = grid.list_neighbors(self.own_index).filter(|it| self.is_live(*it));
        live.find(|&neighbor| {
            let crossings =
                [grid.find_crossing(neighbor, target), grid.find_crossing(target, neighbor)];
            crossings.into_iter().flatten().any(|crossing| {
                !self.links[crossing].is_neighbor
                    && self.measure_route(grid, neighbor, crossing).is_some()
            })
        })
    }

    /// Returns a neighbor that has reported a route to `target`, so that three links lead there.
    fn find_reported_detour(&self, grid: &Grid, target: RouterIndex) -> Option<RouterIndex> {
        let gateway_index = grid.list_routers()[target].index;
        let neighbors = grid.list_neighbors(self.own_index).filter(|neighbor| {
            let link = &self.links[*neighbor];
            self.is_live(*neighbor)
                && link.onward_round_trips_us.is_some()
                && link.onward_unreachable.binary_search(&gateway_index).is_err()
        });
        neighbors.min_by_key(|it| (self.links[*it].is_vacant, (it + target) % self.links.len()))
    }

    /// Returns the first of three links to `target` that pass only hosts with shards. Any two vacant hosts
    /// are the only forwarders of some pair, whose batches every snapshot would wait for.
    fn find_occupied_detour(&self, grid: &Grid, target: RouterIndex) -> Option<RouterIndex> {
        let gateway_index = grid.list_routers()[target].index;
        let neighbors = grid.list_neighbors(self.own_index).filter(|&neighbor| {
            let (link, forwarders) =
                (&self.links[neighbor], grid.list_forwarders(neighbor, target));
            let is_usable = |forwarder: RouterIndex| {
                !self.links[forwarder].is_vacant
                    && self.measure_route(grid, neighbor, forwarder).is_some()
            };
            !link.is_vacant
                && !grid.are_neighbors(neighbor, target)
                && link.onward_unreachable.binary_search(&gateway_index).is_err()
                && forwarders.into_iter().any(is_usable)
        });
        neighbors.min_by_key(|neighbor| (neighbor + target) % self.links.len())
    }

    fn is_live(&self, router: RouterIndex) -> bool {
        self.links[router].get_round_trip().is_some()
    }

    fn choose_next_hops(&mut self, grid: &Grid) {
        let may_bypass_grid = cost::is_bypass_affordable(self.links.len());
        self.unreachable.clear();
        for target in (0..self.links.len()).filter(|target| *target != self.own_index) {
            let is_avoided = |router: RouterIndex| router != target && self.links[router].is_vacant;
            let mut forwarders = grid.list_forwarders(self.own_index, target);
            forwarders.sort_by_key(|router| is_avoided(*router));
            let direct = self.links[target].get_round_trip().map(|delay| (target, delay));
            let measure = |it: &RouterIndex| Some((*it, self.measure_route(grid, *it, target)?));
            let routes =
                direct.into_iter().chain(forwarders.iter().filter_map(measure)).enumerate();
            let weigh = |rank, delay| {
                if rank == 0 {
                    delay
                } else {
                    delay * SWITCH_FACTOR + self.linger * SWITCH_LINGER_COUNT
                }
            };
            let best = routes
                .min_by_key(|(rank, (router, delay))| (is_avoided(*router), weigh(*rank, *delay)));
            let mut first_hop = best.map(|(_, (router, _))| router);
            let mut detour = None;
            if first_hop.is_none() {
                self.unreachable.push(grid.list_routers()[target].index);
                detour = self.find_reported_detour(grid, target);
            } else if first_hop.is_some_and(is_avoided) && !self.links[target].is_neighbor {
                detour = self.find_occupied_detour(grid, target);
            }
            if !self.links[target].is_neighbor {
                // If the target has exited, a forwarder still reaches the target's nodes.
                first_hop = first_hop
                    .or_else(|| forwarders.iter().copied().find(|it| self.is_live(*it)))
                    .or_else(|| self.find_detour(grid, target))
                    .or(forwarders.first().copied().filter(|_| !may_bypass_grid));
            }
            self.links[target].next_hops =
                [detour.or(first_hop), direct.map(|_| target).or(first_hop)];
        }
        self.unreachable.sort_unstable();
    }
}
