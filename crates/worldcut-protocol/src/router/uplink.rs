//! A node's choice of router, and the failover to another.

use super::MAX_SILENT_PERIOD_COUNT;
use super::grid::Grid;
use crate::ids::NodeId;

/// A node returns to its own router once that has answered for this many periods in a row.
const FAILBACK_PERIOD_COUNT: u32 = 5;

/// No router is left after this many periods without a frame from any. It is long because overload
/// also silences routers, and a full mesh would make that worse.
const MAX_OUTAGE_PERIOD_COUNT: u32 = 100;

pub(super) struct Uplink {
    /// Every router, in this node's order of preference. The first is its own.
    routers: Vec<NodeId>,
    current_index: usize,
    /// The periods since a current router last sent a frame.
    silent_period_count: u32,
    /// The value of `silent_period_count` at which the node tries the next router.
    failover_period_count: u32,
    /// The number of routers in a row that refused a connection.
    refusal_count: usize,
    has_home_answered: bool,
    home_answer_count: u32,
    /// The periods since the node's own router last answered.
    home_silent_period_count: u32,
    /// A peer has connected directly during this silence, so its router has no route to this node.
    is_bypassed: bool,
}

impl Uplink {
    pub(super) fn new(grid: &Grid, node: NodeId) -> Self {
        let (home, mut routers) = (grid.find_home(node).unwrap_or(0), grid.list_routers().to_vec());
        routers.rotate_left(home);
        // The nodes of a lost router spread over the others, and first over its neighbors.
        let offset = (node.index as usize).checked_rem(routers.len() - 1).unwrap_or(0);
        routers[1..].rotate_left(offset);
        routers
            .sort_by_cached_key(|it| grid.find_router(*it).map(|it| !grid.are_neighbors(home, it)));
        Self {
            routers,
            current_index: 0,
            silent_period_count: 0,
            failover_period_count: MAX_SILENT_PERIOD_COUNT,
            refusal_count: 0,
            has_home_answered: false,
            home_answer_count: 0,
            home_silent_period_count: 0,
            is_bypassed: false,
        }
    }

    pub(super) fn get_home(&self) -> NodeId {
        self.routers[0]
    }

    pub(super) fn get_router(&self) -> NodeId {
        self.routers[self.current_index]
    }

    pub(super) fn has_router(&self) -> bool {
        self.refusal_count < self.routers.len()
            && self.silent_period_count < MAX_OUTAGE_PERIOD_COUNT
            && !self.is_bypassed
    }

    pub(super) fn is_home_silent(&self) -> bool {
        self.home_silent_period_count > MAX_SILENT_PERIOD_COUNT
    }

    /// Records that a message which routers should carry has come over a direct connection.
    pub(super) fn handle_bypass(&mut self) {
        self.is_bypassed |= self.is_searching();
    }

    /// Returns whether a failover has not ended the silence.
    pub(super) fn is_searching(&self) -> bool {
        self.silent_period_count > 3 * MAX_SILENT_PERIOD_COUNT
    }

    /// Records that `router` has answered a ping.
    pub(super) fn handle_pong(&mut self, router: NodeId) {
        // A router that answers late is better than one that has yet to answer.
        if self.silent_period_count > MAX_SILENT_PERIOD_COUNT
            && let Some(index) = self.routers.iter().position(|candidate| *candidate == router)
        {
            self.current_index = index;
        }
        if router == self.get_router() {
            (self.silent_period_count, self.refusal_count, self.is_bypassed) = (0, 0, false);
            self.failover_period_count = MAX_SILENT_PERIOD_COUNT;
        }
        if router == self.get_home() {
            (self.has_home_answered, self.home_silent_period_count) = (true, 0);
        }
    }

    /// Returns whether there is another router to try at once.
    pub(super) fn handle_refusal(&mut self, router: NodeId) -> bool {
        let is_current = router == self.get_router();
        if is_current {
            self.refusal_count += 1;
            self.fail_over();
        }
        is_current && self.refusal_count < self.routers.len()
    }

    pub(super) fn start_period(&mut self) {
        self.home_answer_count = match std::mem::take(&mut self.has_home_answered) {
            true => self.home_answer_count.saturating_add(1),
            false => 0,
        };
        if self.silent_period_count >= self.failover_period_count {
            self.refusal_count = 0;
            self.fail_over();
        } else if self.home_answer_count >= FAILBACK_PERIOD_COUNT {
            self.current_index = 0;
        }
        self.silent_period_count = self.silent_period_count.saturating_add(1);
        self.home_silent_period_count = self.home_silent_period_count.saturating_add(1);
    }

    /// Each failover costs a handshake and loses messages, which slows overloaded routers further.
    /// So a router gets as long to answer as the silence has lasted.
    fn fail_over(&mut self) {
        tracing::debug!("the router of {} does not answer", self.get_router());
        self.current_index = (self.current_index + 1) % self.routers.len();
        self.home_answer_count = 0;
        let count = self.silent_period_count;
        let timeout = count.clamp(MAX_SILENT_PERIOD_COUNT, 8 * MAX_SILENT_PERIOD_COUNT);
        self.failover_period_count = count.saturating_add(timeout);
    }
}
