//! When a relay writes to each peer.
//!
//! The relay polls in short steps, and each peer has a period of its own. Only the most expensive
//! kind of write waits for the linger, so a message waits once on its way, and not in both relays.

use std::time::Duration;

use foldhash::HashMap;
use tokio::time::Instant;
use worldcut_core::ids::{NodeId, Role};
use worldcut_core::topology::Topology;

use super::link::Endpoint;

/// The shortest time between two polls of a busy relay, on several hosts.
const MIN_STEP: Duration = Duration::from_micros(1_250);

/// How often a relay may poll, for each core. On a small host each poll preempts a tick.
const MAX_CORE_POLLS_PER_S: u32 = 200;

/// How often a relay may wake the servers of its host, for each core. That takes about 5% of it.
const MAX_CORE_WAKE_UPS_PER_S: u32 = 800;

/// A snapshot waits for the leader twice, so it gets this many writes per linger.
const MANAGER_WRITES_PER_LINGER: u32 = 3;

/// On one host, a shorter period between relays would cost them more than it saves the servers.
const MIN_HOST_RELAY_PERIOD: Duration = Duration::from_millis(4);

/// The shortest time between two writes to each peer.
pub struct WritePeriods {
    step: Duration,
    relay: Duration,
    manager: Duration,
    /// The periods of the other nodes on the relay's host. The rest wait for `linger`.
    local_nodes: HashMap<NodeId, Duration>,
    linger: Duration,
}

impl WritePeriods {
    /// A packet that leaves the host costs far more than one that stays
    /// (`journal/real-machines.md`). `relay` is the gateway whose host has `core_count` cores.
    pub fn for_several_hosts(
        topology: &Topology,
        relay: NodeId,
        linger: Duration,
        core_count: usize,
    ) -> Self {
        let servers = topology.list_host_nodes(relay).filter(|node| node.role == Role::Server);
        let wake_ups_per_s = MAX_CORE_WAKE_UPS_PER_S * core_count as u32;
        let server_period = Duration::from_secs(servers.count() as u64) / wake_ups_per_s;
        let step = Duration::from_secs(1) / (MAX_CORE_POLLS_PER_S * core_count as u32);
        let get_period = |node: NodeId| match node.role {
            Role::Server => (node, server_period.min(linger)),
            _ => (node, Duration::ZERO),
        };
        Self {
            step: step.max(MIN_STEP).min(linger),
            relay: linger,
            manager: linger / MANAGER_WRITES_PER_LINGER,
            local_nodes: topology.list_host_nodes(relay).map(get_period).collect(),
            linger,
        }
    }

    /// A write to a server wakes it, with cold caches, and costs several times as much as one to a
    /// relay or a gateway, which polls anyway. So the writes between relays are about as many as
    /// those to servers (`journal/transport.md`).
    pub fn for_one_host(topology: &Topology, relay_count: usize, linger: Duration) -> Self {
        let link_count = (relay_count * relay_count.saturating_sub(1)) as u32;
        let server_count = topology.list_nodes(Role::Server).count().max(1) as u32;
        let period = (linger * link_count / server_count).max(MIN_HOST_RELAY_PERIOD).min(linger);
        Self {
            step: period / 2,
            relay: period,
            manager: Duration::ZERO,
            local_nodes: topology.list_nodes(Role::Gateway).map(|node| (node, period)).collect(),
            linger,
        }
    }

    pub fn get_step(&self) -> Duration {
        self.step
    }

    fn get_period(&self, peer: Endpoint) -> Duration {
        match peer {
            Endpoint::Relay(_) => self.relay,
            Endpoint::Node(node) if node.role == Role::Manager => self.manager,
            Endpoint::Node(node) => self.local_nodes.get(&node).copied().unwrap_or(self.linger),
        }
    }
}

/// The earliest time of the next write to each peer.
#[derive(Default)]
pub struct WriteSchedule {
    due_times: HashMap<Endpoint, Instant>,
}

impl WriteSchedule {
    /// Makes `peer` due in the next step.
    pub fn expedite_write(&mut self, peer: Endpoint) {
        self.due_times.remove(&peer);
    }

    /// Returns whether `peer` is due in the step that starts at `now`, and if so starts its next
    /// period. A step of lateness is made up, so that rounding to steps does not lengthen periods.
    pub fn try_start_write(
        &mut self,
        now: Instant,
        peer: Endpoint,
        periods: &WritePeriods,
    ) -> bool {
        let (due, step) = (self.due_times.entry(peer).or_insert(now), periods.get_step());
        let is_due = *due <= now + step / 2;
        if is_due {
            *due = (*due).max(now - step) + periods.get_period(peer);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use worldcut_core::topology::{Machine, WorldMap};

    use super::*;

    const LINGER: Duration = Duration::from_micros(7_500);
    const STEP_COUNT: u32 = 60;

    /// Returns the periods of `gateway-0`, on the first of two hosts with 4 cores.
    fn build_periods(server_count: u32) -> WritePeriods {
        let machines = (0..2).map(|rack| Machine { host: format!("host-{rack}"), rack });
        let topology = Topology::new(machines.collect(), WorldMap::new(server_count, 1), |_| 0);
        WritePeriods::for_several_hosts(&topology, NodeId::new(Role::Gateway, 0), LINGER, 4)
    }

    /// Counts the writes to a `peer` that has frames in each of [`STEP_COUNT`] steps.
    fn count_writes(periods: &WritePeriods, peer: Endpoint) -> usize {
        let (mut schedule, start) = (WriteSchedule::default(), Instant::now());
        let times = (0..STEP_COUNT).map(|index| start + periods.get_step() * index);
        times.filter(|now| schedule.try_start_write(*now, peer, periods)).count()
    }

    fn build_node(role: Role, index: u32) -> Endpoint {
        Endpoint::Node(NodeId::new(role, index))
    }

    #[test]
    fn only_peers_on_other_hosts_wait_for_the_linger() {
        let peers = [
            Endpoint::Relay(NodeId::new(Role::Gateway, 1)),
            build_node(Role::Server, 1),
            build_node(Role::Manager, 1),
            build_node(Role::Server, 0),
            build_node(Role::Gateway, 0),
        ];
        assert_eq!(peers.map(|peer| count_writes(&build_periods(16), peer)), [10, 10, 30, 30, 60]);
    }

    #[test]
    fn the_servers_of_a_crowded_host_wait_for_the_linger_too() {
        assert_eq!(count_writes(&build_periods(250), build_node(Role::Server, 0)), 10);
    }

    #[test]
    fn on_one_host_only_servers_wait_for_the_linger() {
        let machines = (0..32).map(|rack| Machine { host: "localhost".into(), rack });
        let topology = Topology::new(machines.collect(), WorldMap::new(250, 1), |_| 0);
        let periods = WritePeriods::for_one_host(&topology, 8, Duration::from_millis(12));
        let peers = [
            build_node(Role::Server, 0),
            Endpoint::Relay(NodeId::new(Role::Gateway, 1)),
            build_node(Role::Gateway, 0),
            build_node(Role::Manager, 1),
        ];
        assert_eq!(peers.map(|peer| count_writes(&periods, peer)), [10, 30, 30, 60]);
    }

    #[test]
    fn an_expedited_write_starts_a_new_period() {
        let (periods, peer) = (build_periods(16), build_node(Role::Server, 1));
        let (mut schedule, start) = (WriteSchedule::default(), Instant::now());
        assert!(schedule.try_start_write(start, peer, &periods));
        schedule.expedite_write(peer);
        assert!(schedule.try_start_write(start + LINGER / 2, peer, &periods));
        assert!(!schedule.try_start_write(start + LINGER, peer, &periods));
    }
}
