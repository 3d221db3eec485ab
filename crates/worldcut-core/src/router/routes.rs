//! Measures a router's links, and chooses the next hop toward each other router.

use std::time::Duration;

use foldhash::HashMap;

use super::MAX_SILENT_PERIOD_COUNT;
use super::frame::Pong;
use super::grid::{Grid, RouterIndex};
use crate::node::Time;
use crate::settings::HEARTBEAT_PERIOD;

/// The preferred route spreads the load evenly, so it stays until another is this much faster.
const SWITCH_FACTOR: u32 = 2;

#[derive(Clone, Default)]
struct Link {
    /// The periods since the last pong. A link that is not being probed is presumed to work.
    silent_period_count: u32,
    /// The highest recent round trip.
    round_trip: Duration,
    /// The peer's round trips to its own neighbors, by gateway index, once it has answered.
    onward_round_trips_us: Option<HashMap<u32, u32>>,
    is_probed: bool,
    /// The first hop toward the peer, or `None` if its nodes must be reached without routers.
    first_hop: Option<RouterIndex>,
}

impl Link {
    /// Returns `None` if the link is down.
    fn get_round_trip(&self) -> Option<Duration> {
        let wait = HEARTBEAT_PERIOD * self.silent_period_count.saturating_sub(1);
        (self.silent_period_count <= MAX_SILENT_PERIOD_COUNT).then_some(self.round_trip.max(wait))
    }
}

pub(super) struct Routes {
    own_index: RouterIndex,
    /// Indexed by router.
    links: Vec<Link>,
}

impl Routes {
    pub fn new(grid: &Grid, own_index: RouterIndex) -> Self {
        let mut routes =
            Self { own_index, links: vec![Link::default(); grid.list_routers().len()] };
        routes.choose_first_hops(grid);
        routes
    }

    /// Returns the next router toward `target` for a frame that has crossed `hop_count` links, or
    /// `None` if this router should connect to the receiving node itself.
    #[inline]
    pub fn find_next_hop(&self, target: RouterIndex, hop_count: u8) -> Option<RouterIndex> {
        let link = &self.links[target];
        match hop_count {
            0 => link.first_hop,
            1 => (link.silent_period_count <= MAX_SILENT_PERIOD_COUNT).then_some(target),
            _ => None,
        }
    }

    /// Returns a neighbor that answers. `seed` spreads the choices.
    pub fn find_live_neighbor(&self, grid: &Grid, seed: u32) -> Option<RouterIndex> {
        let neighbors = grid.list_neighbors(self.own_index);
        let live = neighbors.filter(|router| self.links[*router].get_round_trip().is_some());
        live.min_by_key(|router| (router + seed as usize) % self.links.len())
    }

    /// Starts a heartbeat period, and returns the routers to ping. Periods are counted and not
    /// timed, so that a router that was itself paused blames no one.
    pub fn start_period(&mut self, grid: &Grid) -> Vec<RouterIndex> {
        for link in &mut self.links {
            let count = link.silent_period_count.saturating_add(1);
            link.silent_period_count = if link.is_probed { count } else { 0 };
        }
        self.choose_first_hops(grid);
        (0..self.links.len()).filter(|router| self.links[*router].is_probed).collect()
    }

    pub fn handle_pong(&mut self, now: Time, router: RouterIndex, pong: Pong) {
        let link = &mut self.links[router];
        link.silent_period_count = 0;
        link.round_trip = now.saturating_sub(pong.ping_time).max(link.round_trip * 3 / 4);
        link.onward_round_trips_us = Some(pong.round_trips_us.into_iter().collect());
    }

    pub fn handle_refusal(&mut self, grid: &Grid, router: RouterIndex) {
        if self.links[router].get_round_trip().is_some() {
            self.links[router].silent_period_count = MAX_SILENT_PERIOD_COUNT + 1;
            self.choose_first_hops(grid);
        }
    }

    pub fn list_round_trips_us(&self, grid: &Grid) -> Vec<(u32, u32)> {
        let measure = |router: RouterIndex| {
            let round_trip = self.links[router].get_round_trip()?;
            Some((grid.list_routers()[router].index, round_trip.as_micros() as u32))
        };
        grid.list_neighbors(self.own_index).filter_map(measure).collect()
    }

    fn choose_first_hops(&mut self, grid: &Grid) {
        for target in (0..self.links.len()).filter(|target| *target != self.own_index) {
            let is_neighbor = grid.are_neighbors(self.own_index, target);
            let forwarders = grid.list_forwarders(self.own_index, target);
            let direct = self.links[target].get_round_trip().map(|delay| (target, delay));
            let measure = |forwarder: &RouterIndex| {
                let link = &self.links[*forwarder];
                let onward_us = match &link.onward_round_trips_us {
                    Some(round_trips) => *round_trips.get(&grid.list_routers()[target].index)?,
                    None => 0,
                };
                Some((*forwarder, link.get_round_trip()? + Duration::from_micros(onward_us.into())))
            };
            let routes = direct.filter(|_| is_neighbor).into_iter();
            let routes = routes.chain(forwarders.iter().filter_map(measure)).enumerate();
            let weigh = |rank, delay| if rank == 0 { delay } else { delay * SWITCH_FACTOR };
            let best = routes.min_by_key(|(rank, (_, delay))| weigh(*rank, *delay)).map(|it| it.1);
            // A forwarder that cannot reach the target still reaches the target's nodes.
            let is_live = |router: &RouterIndex| self.links[*router].get_round_trip().is_some();
            let last_resort = forwarders.iter().copied().find(is_live);
            let link = &mut self.links[target];
            link.first_hop = best.or(direct).map(|(router, _)| router).or(last_resort);
            link.is_probed = is_neighbor || best.is_none();
        }
    }
}
