//! Measures for what share of the time each machine is later than the median one.
//!
//! A server's *lag* is the round trip from a directive to a status, or more while a status is
//! overdue or lost. It depends on no other server, unlike the time to a seal, and a server without
//! shards has one too (`journal/decisions/slow-machines.md`).

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use worldcut_protocol::ids::{Incarnation, NodeId};
use worldcut_protocol::node::Time;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::control::ServerStatus;
use worldcut_protocol::settings::{HEARTBEAT_PERIOD, HEARTBEAT_SLACK, TICK_PERIOD};
use worldcut_protocol::topology::Topology;

use super::health::Health;
use super::node_table::NodeTable;

/// A server is late while its lag exceeds twice the median by this much.
pub(super) const TOLERANCE: Duration = TICK_PERIOD;

const MIN_SAMPLE_PERIOD: Duration = Duration::from_millis(20);
/// A sample visits every server. A large cluster takes fewer, but one in each heartbeat period.
const SAMPLE_PERIOD_PER_SERVER: Duration = Duration::from_micros(40);

/// A status that is missing for this long was lost, and not just overtaken.
const REORDERING_TIME: Duration = Duration::from_millis(30);

/// Lateness counts for this much longer than it shows, since it can take as long to show.
const HEARTBEAT_GAP: Duration = HEARTBEAT_PERIOD.saturating_add(HEARTBEAT_SLACK);

/// A machine is late while its retransmissions exceed twice the median by this percentage.
const RETRANSMISSION_TOLERANCE_PERCENT: u32 = 3;

/// One silence counts for this long at most, so that only repeated ones reach a limit.
const MAX_STALL: Duration = Duration::from_millis(550);

/// The time constant of the moving averages.
const WINDOW: Duration = Duration::from_secs(20);

/// A machine is slow once its late share exceeds twice the median by this much. That takes 1.2 s of
/// a constant delay, or a few stalls.
const SHARE_TOLERANCE: f64 = 0.06;

/// It must also account for this part of the time in which any owner is late. Where lateness moves
/// from machine to machine, emptying one would gain little.
const MIN_CONTRIBUTION: f64 = 1.0 / 3.0;

/// The share of the time in which something was late.
#[derive(Clone, Copy, Default)]
struct LateShare(f64);

impl LateShare {
    fn add_sample(&mut self, is_late: bool, duration: Duration) {
        self.0 += (f64::from(is_late) - self.0) * duration.div_duration_f64(WINDOW);
    }
}

#[derive(Default)]
struct ServerLag {
    /// The incarnation and sequence number of the newest status.
    last_status: Option<(Incarnation, u64)>,
    round_trip: Duration,
    /// The last gap in those numbers that no late status has filled, and when it showed.
    gap: Option<(Range<u64>, Time)>,
    /// On [`Health::clock`].
    late_until: Duration,
    share: LateShare,
}

#[derive(Default)]
pub(super) struct Lateness {
    servers: NodeTable<ServerLag>,
    /// A machine is late while any of its servers is.
    machines: BTreeMap<u32, LateShare>,
    any_owner: LateShare,
    pub median_lag: Duration,
    /// On [`Health::clock`].
    sample_time: Duration,
}

impl Lateness {
    /// `status` has this leader's term.
    pub(super) fn record_status(&mut self, now: Time, server: NodeId, status: &ServerStatus) {
        let lag = self.servers.get_or_insert_default(server);
        match lag.last_status.filter(|(incarnation, _)| *incarnation == status.incarnation) {
            Some((_, sequence)) if status.sequence <= sequence => {
                lag.gap.take_if(|(gap, _)| gap.contains(&status.sequence));
                return;
            }
            Some((_, sequence)) if status.sequence > sequence + 1 => {
                lag.gap = Some((sequence + 1..status.sequence, now));
            }
            _ => {}
        }
        lag.last_status = Some((status.incarnation, status.sequence));
        lag.round_trip = now.saturating_sub(status.echo_time.unwrap_or(now));
    }

    /// Updates the late shares, if a sample is due.
    pub(super) fn take_sample(
        &mut self,
        now: Time,
        leader: NodeId,
        placement: &Placement,
        health: &Health,
        is_owner: impl Fn(NodeId) -> bool,
    ) {
        let period = SAMPLE_PERIOD_PER_SERVER * placement.members.len() as u32;
        if health.clock < self.sample_time + period.clamp(MIN_SAMPLE_PERIOD, HEARTBEAT_PERIOD) {
            return;
        }
        let duration = health.clock - std::mem::replace(&mut self.sample_time, health.clock);
        let duration = duration.min(HEARTBEAT_PERIOD);
        self.servers.retain(|server| placement.topology.nodes.contains_key(&server));
        let lags = Vec::from_iter(self.servers.iter_mut().filter_map(|(server, lag)| {
            let stall = health.get_silence(server).saturating_sub(HEARTBEAT_GAP);
            let has_loss = lag.gap.take_if(|(_, time)| now >= *time + REORDERING_TIME).is_some();
            let machine = placement.topology.get_machine(server)?;
            let sample = (lag.round_trip.max(stall), has_loss, server, machine, lag);
            (stall < MAX_STALL && !health.has_exited(server)).then_some(sample)
        }));
        self.median_lag = find_median(lags.iter().map(|(lag, ..)| *lag), Ord::cmp);
        let lossy_machines = list_lossy_machines(&placement.topology, health);
        // Every lag includes the retransmissions of the leader's machine.
        let leader_machine = placement.topology.get_machine(leader);
        let is_lag_valid = leader_machine.is_none_or(|it| !lossy_machines.contains(&it));
        let mut machines = BTreeMap::<u32, bool>::new();
        let mut is_any_owner_late = false;
        for (lag, has_loss, id, machine, server) in lags {
            let has_lag = is_lag_valid && lag > 2 * self.median_lag + TOLERANCE;
            if has_lag || has_loss || lossy_machines.contains(&machine) {
                server.late_until = health.clock + HEARTBEAT_GAP;
            }
            let is_late = health.clock < server.late_until;
            server.share.add_sample(is_late, duration);
            *machines.entry(machine).or_default() |= is_late;
            is_any_owner_late |= is_late && is_owner(id);
        }
        self.any_owner.add_sample(is_any_owner_late, duration);
        for (machine, is_late) in machines {
            self.machines.entry(machine).or_default().add_sample(is_late, duration);
        }
    }

    /// Lists the slow machines, the latest first. There are none if most are about as late.
    pub(super) fn list_slow_machines(&self) -> Vec<u32> {
        let limit = self.compute_limit();
        let mut slow = Vec::from_iter(self.machines.iter().filter(|(_, share)| share.0 > limit));
        slow.sort_by(|(_, a), (_, b)| b.0.total_cmp(&a.0));
        slow.into_iter().map(|(machine, _)| *machine).collect()
    }

    /// Lists the servers that make `machine` slow: all, unless most of them are far less late.
    pub(super) fn list_slow_servers(&self, machine: u32, placement: &Placement) -> Vec<NodeId> {
        let mut servers = Vec::from_iter(self.servers.keys().copied());
        servers.retain(|server| placement.topology.get_machine(*server) == Some(machine));
        let get_share = |server: &NodeId| self.servers.get(server).map_or(0.0, |it| it.share.0);
        let highest = servers.iter().map(get_share).fold(0.0, f64::max);
        let late =
            Vec::from_iter(servers.iter().copied().filter(|it| get_share(it) >= highest / 8.0));
        if 2 * late.len() > servers.len() { servers } else { late }
    }

    /// Lowers the share of `machine` to the limit, so that only further lateness makes it slow.
    pub(super) fn clamp_share(&mut self, machine: u32) {
        self.machines.insert(machine, LateShare(self.compute_limit()));
    }

    fn compute_limit(&self) -> f64 {
        let median = find_median(self.machines.values().map(|share| share.0), f64::total_cmp);
        (2.0 * median + SHARE_TOLERANCE).max(self.any_owner.0 * MIN_CONTRIBUTION)
    }

    /// `time` is on [`Health::clock`].
    pub(super) fn was_late_after(&self, server: NodeId, time: Duration) -> bool {
        self.servers.get(&server).is_some_and(|lag| lag.late_until > time)
    }

    /// Returns whether `server` has rarely been late in the last seconds.
    pub(super) fn is_on_time(&self, server: NodeId) -> bool {
        self.servers.get(&server).is_none_or(|lag| lag.share.0 < SHARE_TOLERANCE)
    }
}

/// Lists the machines whose gateways report far more retransmissions than the median one.
fn list_lossy_machines(topology: &Topology, health: &Health) -> Vec<u32> {
    let statuses = health.gateways.iter().filter(|(gateway, _)| health.is_up(**gateway));
    let percents = statuses.map(|(gateway, status)| (*gateway, status.retransmission_percent));
    let median = find_median(percents.clone().map(|(_, percent)| percent), Ord::cmp);
    let lossy = percents.filter(|(_, it)| *it > 2 * median + RETRANSMISSION_TOLERANCE_PERCENT);
    lossy.filter_map(|(gateway, _)| topology.get_machine(gateway)).collect()
}

/// Returns the lower median.
pub(super) fn find_median<T: Copy + Default>(
    values: impl Iterator<Item = T>,
    compare: impl FnMut(&T, &T) -> std::cmp::Ordering,
) -> T {
    let mut values = Vec::from_iter(values);
    let Some(last_index) = values.len().checked_sub(1) else { return T::default() };
    *values.select_nth_unstable_by(last_index / 2, compare).1
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use worldcut_protocol::ids::Role;
    use worldcut_protocol::protocol::control::GatewayStatus;
    use worldcut_protocol::settings::Settings;
    use worldcut_protocol::topology::{Machine, WorldMap};

    use super::*;
    use crate::build_initial_placement;

    /// Returns the slow machines after 2 s of timely statuses with these retransmissions.
    fn find_slow_machines(percents: [u32; 3]) -> Vec<u32> {
        let machines = vec![Machine { host: String::new(), rack: 0 }; 3];
        let topology = Arc::new(Topology::new(machines, WorldMap::new(3, 1), |_| 0));
        let settings = Settings::default();
        let placement = build_initial_placement(&topology, &settings);
        let mut health = Health::new(Time::ZERO, &settings.failure);
        let mut lateness = Lateness::default();
        for sequence in 1..=40 {
            let now = TICK_PERIOD * sequence;
            health.advance_clock(now, true);
            for (index, retransmission_percent) in (0..).zip(percents) {
                let status = GatewayStatus { retransmission_percent, ..Default::default() };
                health.record_gateway(NodeId::new(Role::Gateway, index), status);
                let status = ServerStatus { sequence: sequence.into(), ..Default::default() };
                lateness.record_status(now, NodeId::new(Role::Server, index), &status);
                health.record_server(NodeId::new(Role::Server, index), status);
            }
            lateness.take_sample(now, NodeId::new(Role::Manager, 0), &placement, &health, |_| true);
        }
        lateness.list_slow_machines()
    }

    #[test]
    fn retransmissions_make_a_machine_slow_unless_most_machines_have_them() {
        assert_eq!(find_slow_machines([1, 15, 0]), [1]);
        assert!(find_slow_machines([0, 3, 0]).is_empty());
        assert!(find_slow_machines([9, 15, 0]).is_empty());
    }
}
