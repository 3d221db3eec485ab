//! Polls the cluster's status, and the processes of the nodes, during a run.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::Result;
use sysinfo::{Pid, ProcessRefreshKind, ProcessStatus, ProcessesToUpdate, System};
use tokio::sync::{oneshot, watch};
use worldcut::admin::AdminClient;
use worldcut::cluster::Cluster;
use worldcut_protocol::ids::{Generation, Incarnation, NodeId};
use worldcut_protocol::protocol::admin::{
    ClusterState, ClusterStatus, OPERATOR_RESTORED, RollbackInfo,
};
use worldcut_protocol::protocol::control::ServerLoad;
use worldcut_protocol::protocol::store_status::StoreStatus;

use super::clock::RunClock;
use super::network::NetworkMeter;
use super::recording::{Interval, Observations, ServerSample, Usage};

const STATUS_PERIOD: Duration = Duration::from_millis(200);
const PROCESS_PERIOD_S: f64 = 0.5;
const SLEEP_STEP: Duration = Duration::from_millis(5);

/// Turns a series of statuses into [`Observations`].
pub struct StatusMonitor {
    pub observations: Observations,
    duration_s: f64,
    /// The newest generation seen.
    generation: watch::Sender<Generation>,
    /// Rollbacks up to this generation precede the run.
    first_generation: Generation,
    servers: HashMap<NodeId, ServerState>,
    stores: HashMap<NodeId, StoreStatus>,
    network: NetworkMeter,
    completed_count: u64,
}

struct ServerState {
    incarnation: Option<Incarnation>,
    load: ServerLoad,
    /// The run's time minus the process's: the lowest difference seen, which has the least delay.
    clock_offset_s: f64,
}

impl StatusMonitor {
    /// `first_generation` is that of the run's initial snapshot.
    pub fn new(first_generation: Generation, duration_s: f64) -> Self {
        Self {
            observations: Observations::default(),
            duration_s,
            generation: watch::Sender::new(first_generation),
            first_generation,
            servers: HashMap::new(),
            stores: HashMap::new(),
            network: NetworkMeter::default(),
            completed_count: u64::MAX,
        }
    }

    pub fn watch_generation(&self) -> watch::Receiver<Generation> {
        self.generation.subscribe()
    }

    pub async fn poll_status(&mut self, admin: &AdminClient, clock: RunClock) -> Infallible {
        loop {
            // Faults leave the managers without a leader at times.
            if let Ok(status) = admin.get_status().await {
                self.add_status(&status, clock.get_time_s());
            }
            tokio::time::sleep(STATUS_PERIOD).await;
        }
    }

    pub fn add_status(&mut self, status: &ClusterStatus, time_s: f64) {
        for rollback in &status.rollbacks {
            if rollback.generation > self.first_generation
                && !self.observations.rollbacks.contains_key(&rollback.generation)
            {
                self.add_rollback(rollback, status, time_s);
            }
        }
        for (node, node_status) in &status.nodes {
            if let Some(load) = &node_status.server {
                let member = status.placement.as_ref().and_then(|it| it.members.get(node));
                self.add_load(*node, member.map(|member| member.incarnation), load, time_s);
            }
        }
        if time_s <= self.duration_s {
            self.add_usage(status, time_s >= 0.0);
        }
    }

    fn add_rollback(&mut self, rollback: &RollbackInfo, status: &ClusterStatus, time_s: f64) {
        let RollbackInfo { generation, base, .. } = *rollback;
        self.observations.rollbacks.insert(generation, (rollback.clone(), time_s));
        self.generation.send_modify(|newest| *newest = generation.max(*newest));
        let mut completed = status.recent_snapshots.iter().map(|snapshot| snapshot.id);
        let is_in_range = completed.clone().next().is_some_and(|oldest| oldest <= base);
        // A later restore lowers `newest_complete_snapshot` to its own base.
        let is_replaced = status.rollbacks.iter().any(|it| {
            it.generation > generation && it.base < base && it.cause.starts_with(OPERATOR_RESTORED)
        });
        if base > status.newest_complete_snapshot && !is_replaced
            || is_in_range && !completed.any(|id| id == base)
        {
            let example =
                format_args!("generation {generation} has base {base}, which never completed");
            self.observations.violations.add_violation("incomplete_base", example);
        }
    }

    fn add_load(
        &mut self,
        server: NodeId,
        incarnation: Option<Incarnation>,
        load: &ServerLoad,
        time_s: f64,
    ) {
        let get_tick_time_s = |load: &ServerLoad| load.tick_time_us as f64 / 1e6;
        let mut clock_offset_s = time_s - get_tick_time_s(load);
        if let Some(state) = self.servers.get(&server).filter(|it| it.incarnation == incarnation) {
            if load.tick_count == state.load.tick_count {
                return;
            }
            let offset_s = clock_offset_s.min(state.clock_offset_s);
            let [start_s, end_s] = [&state.load, load].map(|it| get_tick_time_s(it) + offset_s);
            let interval = Interval::new(start_s, end_s);
            if let Some(sample) = subtract_loads(server, interval, &state.load, load) {
                clock_offset_s = offset_s;
                self.observations.residency.add_load(&state.load.residency, &load.residency);
                if (0.0..self.duration_s).contains(&start_s.midpoint(end_s)) {
                    self.observations.server_samples.push(sample);
                }
            }
        }
        let state = ServerState { incarnation, load: load.clone(), clock_offset_s };
        self.servers.insert(server, state);
    }

    fn add_usage(&mut self, status: &ClusterStatus, is_measured: bool) {
        let usage = &mut self.observations.usage;
        let previous_count = std::mem::replace(&mut self.completed_count, status.completed_count);
        let sent_bytes = self.network.take_increase(status);
        if is_measured {
            usage.network_bytes_per_s.add_bytes(sent_bytes, self.duration_s);
            usage.snapshots_completed += status.completed_count.saturating_sub(previous_count);
        }
        let (mut live_bytes, mut archive_bytes) = (0, 0);
        for (node, node_status) in status.nodes.iter().filter(|(_, node)| node.is_up) {
            let shards = node_status.server.iter().flat_map(|load| &load.shards);
            live_bytes += shards.map(|shard| shard.live_bytes).sum::<u64>();
            let Some(store) = &node_status.store else { continue };
            archive_bytes += store.disk_bytes;
            if let Some(previous) = self.stores.insert(*node, store.clone()).filter(|_| is_measured)
            {
                let is_same = previous.incarnation == store.incarnation;
                let get_rate = |get_bytes: fn(&StoreStatus) -> u64| {
                    let earlier_bytes = if is_same { get_bytes(&previous) } else { 0 };
                    get_bytes(store).saturating_sub(earlier_bytes) as f64 / self.duration_s
                };
                usage.archive_write_bytes_per_s += get_rate(|store| store.written_bytes);
                usage.archive_repair_bytes_per_s += get_rate(|store| store.repaired_bytes);
            }
        }
        // A status from the middle of a recovery lacks nodes and shards.
        if status.state == ClusterState::Running && live_bytes > 0 {
            (usage.live_bytes, usage.archive_bytes) = (live_bytes, archive_bytes);
        }
    }
}

/// Returns `None` if a counter decreased, which means that the loads are of different processes.
fn subtract_loads(
    server: NodeId,
    interval: Interval,
    earlier: &ServerLoad,
    later: &ServerLoad,
) -> Option<ServerSample> {
    let subtract =
        |get_count: fn(&ServerLoad) -> u64| get_count(later).checked_sub(get_count(earlier));
    subtract(|load| load.tick_time_us)?;
    let mut gaps: BTreeMap<u32, u64> = later.tick_gaps_ms.iter().copied().collect();
    for (gap_ms, earlier_count) in &earlier.tick_gaps_ms {
        let count = gaps.get_mut(gap_ms)?;
        *count = count.checked_sub(*earlier_count)?;
    }
    Some(ServerSample {
        server,
        interval,
        tick_count: subtract(|load| load.tick_count)?,
        tick_gaps_ms: gaps.into_iter().filter(|(_, count)| *count > 0).collect(),
        long_tick_gaps: (later.long_tick_gaps.iter().copied())
            .filter(|gap| !earlier.long_tick_gaps.contains(gap))
            .collect(),
        cross_server_message_count: subtract(|load| load.cross_server_message_count)?,
        migration_count: subtract(|load| load.migration_count)?,
        changed_bytes: subtract(|load| load.changed_bytes)?,
    })
}

/// Measures the nodes that run on this machine, from the end of the warm-up to `duration_s`.
#[derive(Default)]
pub struct ProcessMeter {
    cpu_ms_by_pid: HashMap<Pid, u64>,
    cpu_ms_by_role: BTreeMap<&'static str, u64>,
    elapsed_s: f64,
    peak_rss_bytes: u64,
}

impl ProcessMeter {
    pub async fn measure_nodes(
        cluster: &Cluster,
        clock: RunClock,
        duration_s: f64,
    ) -> Result<Self> {
        let (mut meter, mut system) = (Self::default(), System::new()?);
        clock.sleep_until(0.0).await;
        let start_s = clock.get_time_s();
        meter.add_sample(cluster, &mut system)?;
        meter.cpu_ms_by_role.clear();
        while clock.get_time_s() < duration_s {
            clock.sleep_until(duration_s.min(clock.get_time_s() + PROCESS_PERIOD_S)).await;
            meter.elapsed_s = clock.get_time_s() - start_s;
            meter.add_sample(cluster, &mut system)?;
        }
        Ok(meter)
    }

    fn add_sample(&mut self, cluster: &Cluster, system: &mut System) -> Result<()> {
        let mut rss_bytes = 0;
        for node in cluster.list_nodes(None)? {
            let Some(pid) = cluster.get_pid(node)?.map(Pid::from_u32) else { continue };
            let fields = ProcessRefreshKind::nothing().without_tasks().with_cpu().with_memory();
            system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), true, fields);
            let Some(process) = system.process(pid) else { continue };
            let cpu_ms = process.accumulated_cpu_time();
            let earlier_ms = self.cpu_ms_by_pid.insert(pid, cpu_ms).unwrap_or(0);
            let role_ms = self.cpu_ms_by_role.entry(node.role.get_name()).or_default();
            *role_ms += cpu_ms.saturating_sub(earlier_ms);
            // A stopped process stands for a machine without power.
            if process.status() != ProcessStatus::Stop {
                rss_bytes += process.memory();
            }
        }
        self.peak_rss_bytes = self.peak_rss_bytes.max(rss_bytes);
        Ok(())
    }

    pub fn write_usage(&self, usage: &mut Usage) {
        let roles = self.cpu_ms_by_role.iter();
        let roles =
            roles.map(|(role, cpu_ms)| (role.to_string(), *cpu_ms as f64 / 1e3 / self.elapsed_s));
        usage.cpu_cores_by_role = roles.collect();
        usage.cpu_cores = usage.cpu_cores_by_role.values().sum();
        usage.rss_bytes = self.peak_rss_bytes;
    }
}

/// Sleeps in short steps until `duration_s`, on a thread of its own, and returns the longest delay.
pub async fn measure_scheduling_delay_ms(clock: RunClock, duration_s: f64) -> Result<f64> {
    clock.sleep_until(0.0).await;
    let (sender, receiver) = oneshot::channel();
    std::thread::spawn(move || {
        let mut max_delay = Duration::ZERO;
        while clock.get_time_s() < duration_s {
            let start = Instant::now();
            std::thread::sleep(SLEEP_STEP);
            max_delay = max_delay.max(start.elapsed().saturating_sub(SLEEP_STEP));
        }
        sender.send(max_delay.as_secs_f64() * 1e3)
    });
    Ok(receiver.await?)
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::ids::Role;
    use worldcut_protocol::protocol::admin::{NodeStatus, SnapshotInfo};

    use super::*;

    /// Returns a status in which snapshots 7 and 9 have completed.
    fn create_status() -> ClusterStatus {
        ClusterStatus {
            save_stall: None,
            certificates: Default::default(),
            state: ClusterState::Running,
            leader: NodeId::new(Role::Manager, 0),
            voters: Vec::new(),
            placement: None,
            newest_complete_snapshot: 9,
            milliseconds_since_snapshot: 0,
            completed_count: 2,
            is_catalog_stale: false,
            is_recovery_pending: false,
            removal_obstacle: None,
            snapshot_interval_ms: 0,
            expected_voter_count: 3,
            is_idle: false,
            unchanged_since: None,
            backup_age_ms: None,
            zone_loss: None,
            recent_snapshots: [7, 9].map(|id| SnapshotInfo { id, ..Default::default() }).into(),
            trace: Default::default(),
            rollbacks: Vec::new(),
            nodes: BTreeMap::new(),
            foreign_peers: Vec::new(),
            handlers: Vec::new(),
            game_metrics: Vec::new(),
            split_zones: Vec::new(),
            warnings: Vec::new(),
        }
    }

    #[test]
    fn the_base_of_a_rollback_must_have_completed() {
        for (base, is_complete) in [(7, true), (8, false), (9, true), (10, false)] {
            let (cause, lost_servers) = Default::default();
            let rollback =
                RollbackInfo { generation: 2, base, unix_time_ms: 0, cause, lost_servers };
            let mut monitor = StatusMonitor::new(1, 10.0);
            monitor
                .add_status(&ClusterStatus { rollbacks: vec![rollback], ..create_status() }, 1.0);
            assert_eq!(monitor.observations.violations.list_rules().is_empty(), is_complete);
        }
    }

    #[test]
    fn a_later_restore_does_not_make_a_base_incomplete() {
        for (bases, cause, is_complete) in [
            ([9, 7], OPERATOR_RESTORED, true),
            ([9, 7], "server-0 exited", false),
            ([8, 7], OPERATOR_RESTORED, false),
            ([10, 7], OPERATOR_RESTORED, false),
            ([7, 9], OPERATOR_RESTORED, false),
        ] {
            let rollbacks = (2..).zip(bases).map(|(generation, base)| {
                let (cause, lost_servers) = (cause.into(), Default::default());
                RollbackInfo { generation, base, unix_time_ms: 0, cause, lost_servers }
            });
            let rollbacks = rollbacks.collect();
            let status =
                ClusterStatus { rollbacks, newest_complete_snapshot: 7, ..create_status() };
            let mut monitor = StatusMonitor::new(1, 10.0);
            monitor.add_status(&status, 1.0);
            let rules = monitor.observations.violations.list_rules();
            assert_eq!(rules.is_empty(), is_complete, "bases {bases:?}");
        }
    }

    #[test]
    fn samples_leave_out_the_warm_up_and_do_not_span_a_restart() {
        let mut monitor = StatusMonitor::new(1, 10.0);
        for (time_s, tick_count, long_gap_count) in
            [(-2.0, 20, 0), (-1.0, 40, 1), (0.0, 60, 1), (1.5, 80, 2), (3.0, 20, 0), (4.0, 40, 0)]
        {
            let tick_gaps_ms = vec![(50, tick_count - long_gap_count), (120, long_gap_count)];
            let tick_time_us = tick_count * 50_000;
            let load = ServerLoad { tick_count, tick_time_us, tick_gaps_ms, ..Default::default() };
            let node = NodeStatus { server: Some(load), ..Default::default() };
            let nodes = [(NodeId::new(Role::Server, 0), node)].into();
            monitor.add_status(&ClusterStatus { nodes, ..create_status() }, time_s);
        }
        let samples = monitor.observations.server_samples.into_iter();
        let samples: Vec<_> = samples.map(|it| (it.interval.end_s, it.tick_gaps_ms)).collect();
        assert_eq!(samples, [(1.0, vec![(50, 19), (120, 1)]), (4.0, vec![(50, 20)])]);
    }
}
