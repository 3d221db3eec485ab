//! Finds out whether the leader's own machine is the reason why every server seems late.
//!
//! The leader sends one probe to a server and back, and another that also visits that server's peer.
//! If the relay adds little, the delay is between the leader and the network.

use std::collections::BTreeMap;
use std::time::Duration;

use worldcut_protocol::ids::NodeId;
use worldcut_protocol::node::{Effects, Time};
use worldcut_protocol::protocol::Lane;
use worldcut_protocol::protocol::probe::{Probe, ProbePath};
use worldcut_protocol::router::Port;
use worldcut_protocol::settings::HEARTBEAT_PERIOD;

use super::lateness::TOLERANCE;
use super::observations::LeaderContext;

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const RELAYED_PATH: ProbePath = ProbePath::Link(Lane::Control);

/// The tests rotate over the servers of this many machines, since each pair costs a connection.
const TARGET_COUNT: usize = 5;

/// A leader whose predecessor still runs tests nothing for this long. The probes also wait for the
/// leader's own thread, so the load that made one leader late would make each successor resign.
const TRANSFER_HOLD: Duration = Duration::from_mins(2);

struct Test {
    start_time: Time,
    /// The probes' [`Probe::server`] and [`Probe::send_time`].
    key: (NodeId, Duration),
    echo_round_trip: Option<Duration>,
}

#[derive(Default)]
pub(super) struct SelfTest {
    /// The previous leader was in contact when this one took over.
    pub is_after_transfer: bool,
    test: Option<Test>,
    test_count: usize,
    next_test_time: Time,
    /// How many tests in a row have found the leader late.
    late_count: usize,
}

impl SelfTest {
    pub(super) fn is_leader_late(&self) -> bool {
        2 * self.late_count > TARGET_COUNT
    }

    /// Starts a test if one is due, while `median_lag` is above the tolerance.
    ///
    /// A takeover makes any leader of a large cluster late, so no test starts until every node has
    /// had its turn to connect.
    pub(super) fn send_probes<E>(
        &mut self,
        now: Time,
        (leader, context): (NodeId, LeaderContext),
        median_lag: Duration,
        effects: &mut Effects<E>,
    ) {
        if median_lag <= TOLERANCE {
            (self.test, self.late_count) = Default::default();
        }
        let topology = &context.placement.topology;
        let is_takeover = context.health.clock < Port::compute_max_turn_delay(topology.nodes.len())
            || self.is_after_transfer && context.health.clock < TRANSFER_HOLD;
        if median_lag <= TOLERANCE || now < self.next_test_time || is_takeover {
            return;
        }
        if self.test.take().is_some() {
            self.late_count = 0;
        }
        (self.next_test_time, self.test_count) = (now + PROBE_TIMEOUT, self.test_count + 1);
        let servers =
            context.placement.members.keys().filter(|it| context.health.is_responsive(**it));
        let mut servers = BTreeMap::from_iter(servers.map(|it| (topology.get_machine(*it), *it)));
        servers.remove(&topology.get_machine(leader));
        let targets = Vec::from_iter(servers.into_values().take(TARGET_COUNT));
        if targets.len() < 2 {
            return;
        }
        let [server, peer] = [0, 1].map(|i| targets[(self.test_count + i) % targets.len()]);
        for path in [ProbePath::Echo, RELAYED_PATH] {
            Probe::new(leader, (server, peer), path, context.health.clock).forward(effects);
        }
        let key = (server, context.health.clock);
        self.test = Some(Test { start_time: now, key, echo_round_trip: None });
    }

    /// Takes a probe that has returned.
    pub(super) fn handle_probe(&mut self, now: Time, probe: &Probe) {
        let key = (probe.server, probe.send_time);
        let Some(test) = self.test.as_mut().filter(|test| test.key == key) else { return };
        let round_trip = now - test.start_time;
        let echo = *test.echo_round_trip.get_or_insert(round_trip);
        if probe.path == RELAYED_PATH {
            let is_late = echo > 2 * (round_trip - echo) + TOLERANCE;
            self.late_count = if is_late { self.late_count + 1 } else { 0 };
            self.next_test_time = test.start_time + HEARTBEAT_PERIOD;
            self.test = None;
        }
    }
}
