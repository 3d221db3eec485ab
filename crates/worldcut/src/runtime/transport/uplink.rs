//! A node's choice of relay, and the failover to another.

use tokio::time::Instant;
use worldcut_core::ids::NodeId;
use worldcut_core::settings::HEARTBEAT_PERIOD;
use worldcut_core::topology::{Topology, order_by_rack};

use super::frame::RelayFrame;
use super::link::{LinkId, Links};
use super::relay::MAX_SILENT_PERIOD_COUNT;

/// A node returns to its home relay once that has answered for this many periods in a row.
const FAILBACK_PERIOD_COUNT: u32 = 5;

/// A node connects directly to its peers after this many periods without a frame from any relay.
/// It is long because overload also silences relays, and a full mesh would make that worse.
const MAX_OUTAGE_PERIOD_COUNT: u32 = 100;

/// The timeout of a relay doubles with each failover that brings no answer, up to this many times.
/// Each failover costs handshakes and loses messages, which slows overloaded relays further.
const MAX_BACKOFF_EXPONENT: u32 = 3;

pub struct Uplink {
    /// Every relay, in this node's order of preference. The first is its home.
    relays: Vec<NodeId>,
    current_index: usize,
    /// Whether the node may connect directly to its peers when no relay is left.
    pub allows_mesh: bool,
    /// What the last reply of a current relay said.
    is_relay_congested: bool,
    /// The failovers for silence since a current relay last sent a frame.
    timeout_count: u32,
    /// The periods since the current relay was chosen or last sent a frame.
    silent_period_count: u32,
    /// Like `silent_period_count`, but a failover does not reset it.
    outage_period_count: u32,
    /// The number of relays in a row that refused a connection.
    refusal_count: usize,
    has_home_answered: bool,
    home_answer_count: u32,
    pub next_heartbeat: Instant,
}

/// Sorts `relays` by the preference of `node`. The nodes of one machine share a home, which is
/// their own gateway if it relays. They differ in the rest, to spread the load of a lost relay.
pub fn sort_relays(mut relays: Vec<NodeId>, topology: &Topology, node: NodeId) -> Vec<NodeId> {
    let machine = topology.get_machine(node);
    let machines = order_by_rack(&topology.machines);
    let rank = machines.into_iter().position(|index| Some(index) == machine).unwrap_or(0);
    let relay_count = relays.len();
    if relay_count > 1 {
        relays.rotate_left(rank % relay_count);
        relays[1..].rotate_left(node.index as usize % (relay_count - 1));
    }
    relays
}

impl Uplink {
    /// Attaches to the first of `relays`, which is not empty, at the first heartbeat.
    pub fn new(relays: Vec<NodeId>) -> Self {
        Self {
            relays,
            current_index: 0,
            allows_mesh: true,
            is_relay_congested: false,
            timeout_count: 0,
            silent_period_count: 0,
            outage_period_count: 0,
            refusal_count: 0,
            has_home_answered: false,
            home_answer_count: 0,
            next_heartbeat: Instant::now(),
        }
    }

    pub fn get_relays(&self) -> &[NodeId] {
        &self.relays
    }

    /// Returns the link to the current relay, or `None` if direct connections replace it.
    pub fn get_link(&self) -> Option<LinkId> {
        let link = LinkId::from_relay(self.relays[self.current_index]);
        (self.has_relay() || !self.allows_mesh).then_some(link)
    }

    fn has_relay(&self) -> bool {
        self.refusal_count < self.relays.len() && self.outage_period_count < MAX_OUTAGE_PERIOD_COUNT
    }

    /// Returns whether messages go to a relay that says that it is behind, or to relays that do
    /// not answer. One failover is no congestion.
    pub fn is_congested(&self) -> bool {
        match self.has_relay() {
            true => self.is_relay_congested || self.timeout_count > 1,
            false => !self.allows_mesh,
        }
    }

    pub fn handle_reply(&mut self, relay: NodeId, is_congested: bool) {
        if relay == self.relays[self.current_index] {
            self.is_relay_congested = is_congested;
        }
    }

    /// Records that frames arrived from `relay`.
    pub fn handle_frames(&mut self, relay: NodeId) {
        // A relay that answers late is better than one that has yet to answer.
        if self.outage_period_count > MAX_SILENT_PERIOD_COUNT
            && let Some(index) = self.relays.iter().position(|candidate| *candidate == relay)
        {
            self.current_index = index;
        }
        if relay == self.relays[self.current_index] {
            (self.silent_period_count, self.outage_period_count, self.refusal_count) = (0, 0, 0);
            self.timeout_count = 0;
        }
        self.has_home_answered |= relay == self.relays[0];
    }

    pub fn handle_refusal(&mut self, relay: NodeId, links: &mut Links) {
        if relay == self.relays[self.current_index] {
            self.refusal_count += 1;
            self.fail_over();
            // Once all relays have refused, heartbeats pace the search.
            if self.refusal_count < self.relays.len() {
                self.send_frame(self.current_index, &RelayFrame::Attach, links);
            }
        }
    }

    pub fn send_heartbeat(&mut self, now: Instant, links: &mut Links) {
        self.next_heartbeat = now + HEARTBEAT_PERIOD;
        self.count_period();
        self.send_frame(self.current_index, &RelayFrame::Attach, links);
        if self.current_index != 0 {
            self.send_frame(0, &RelayFrame::Probe, links);
        }
    }

    fn count_period(&mut self) {
        self.home_answer_count = match std::mem::take(&mut self.has_home_answered) {
            true => self.home_answer_count.saturating_add(1),
            false => 0,
        };
        let exponent = match self.is_relay_congested {
            true => MAX_BACKOFF_EXPONENT,
            false => self.timeout_count.min(MAX_BACKOFF_EXPONENT),
        };
        if self.silent_period_count >= MAX_SILENT_PERIOD_COUNT << exponent {
            (self.refusal_count, self.timeout_count) = (0, self.timeout_count.saturating_add(1));
            self.fail_over();
        } else if self.home_answer_count >= FAILBACK_PERIOD_COUNT {
            self.current_index = 0;
        }
        self.silent_period_count += 1;
        self.outage_period_count = self.outage_period_count.saturating_add(1);
    }

    fn fail_over(&mut self) {
        tracing::debug!("the relay of {} does not answer", self.relays[self.current_index]);
        self.current_index = (self.current_index + 1) % self.relays.len();
        (self.silent_period_count, self.home_answer_count) = (0, 0);
    }

    fn send_frame(&self, relay_index: usize, frame: &RelayFrame, links: &mut Links) {
        links.get_outbox(LinkId::from_relay(self.relays[relay_index])).push_frame(frame);
    }
}

#[cfg(test)]
mod tests {
    use worldcut_core::ids::Role;

    use super::*;

    fn build_uplink(allows_mesh: bool) -> Uplink {
        let relays = (0..11).map(|index| NodeId::new(Role::Gateway, index));
        Uplink { allows_mesh, ..Uplink::new(relays.collect()) }
    }

    /// Returns those of 50 silent periods in which `uplink` changes its relay.
    fn list_failover_periods(uplink: &mut Uplink) -> Vec<u32> {
        Vec::from_iter((0..50).filter(|_| {
            let index = uplink.current_index;
            uplink.count_period();
            uplink.current_index != index
        }))
    }

    #[test]
    fn failovers_back_off_until_a_relay_answers() {
        let mut uplink = build_uplink(true);
        for _ in 0..2 {
            assert!(!uplink.is_congested());
            assert_eq!(list_failover_periods(&mut uplink), [3, 9, 21, 45]);
            assert!(uplink.is_congested());
            uplink.handle_frames(uplink.relays[0]);
        }
    }

    #[test]
    fn a_congested_relay_gets_the_longest_timeout() {
        let mut uplink = build_uplink(true);
        uplink.handle_reply(uplink.relays[0], true);
        assert!(uplink.is_congested());
        assert_eq!(list_failover_periods(&mut uplink), [24, 48]);
    }

    #[test]
    fn a_cluster_that_is_too_large_for_a_mesh_keeps_trying_its_relays() {
        for allows_mesh in [true, false] {
            let mut uplink = build_uplink(allows_mesh);
            (0..MAX_OUTAGE_PERIOD_COUNT).for_each(|_| uplink.count_period());
            assert_eq!(uplink.get_link().is_none(), allows_mesh);
            assert_eq!(uplink.is_congested(), !allows_mesh);
        }
    }
}
