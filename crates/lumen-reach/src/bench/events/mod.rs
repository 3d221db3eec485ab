//! Runs the workload's events, each at its time.

mod disk;
mod injector;
mod patch;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use tokio::sync::SetOnce;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::admin::Conflict;

use self::injector::{Injector, is_termination};
use super::Plan;
use super::clock::RunClock;
use super::load::{Order, WorkerPool};
use super::operator::Operator;
use super::recording::{ClusterSummary, EventRecord, Impact, Interval, SnapshotId};
use crate::game::actions::{Action, Rewrite};
use crate::workload::{Event, EventKind, Target, Workload};

/// How much older than the fault a `stale_disk` is.
const STALE_DISK_AGE_S: f64 = 5.0;

/// Returns the events that fall within the run.
pub fn list_events(workload: &Workload) -> impl Iterator<Item = (usize, &Event)> {
    workload.events.iter().take_while(|event| event.at_s < workload.duration_s).enumerate()
}

/// Returns the index of the `full_snapshot` that the `restore` with `index` goes back to: the
/// latest earlier one with its label, or with any if it has none. `None` is the initial snapshot.
pub fn find_restored_event(workload: &Workload, index: usize) -> Result<Option<usize>> {
    let EventKind::Restore { label: expected } = &workload.events[index].kind else {
        return Ok(None);
    };
    let found = workload.events[..index].iter().rposition(|event| {
        matches!(&event.kind, EventKind::FullSnapshot { label } if expected.is_none() || label == expected)
    });
    ensure!(
        found.is_some() || expected.is_none(),
        "`restore` has label {:?}, but no earlier `full_snapshot` has",
        expected.as_deref().unwrap_or_default()
    );
    Ok(found)
}

/// Returns the nodes that `target` names in the current topology.
pub async fn resolve_target(plan: &Plan, target: Target) -> Result<Vec<NodeId>> {
    let single = |role, index| Ok(vec![NodeId::new(role, index)]);
    let topology = plan.cluster.get_topology();
    let mut nodes = plan.cluster.list_nodes(None)?;
    match target {
        Target::Server(index) => return single(Role::Server, index),
        Target::Store(index) => return single(Role::Store, index),
        Target::Gateway(index) => return single(Role::Gateway, index),
        Target::Manager(index) => return single(Role::Manager, index),
        Target::Leader => return Ok(vec![plan.admin.get_status().await?.leader]),
        Target::Machine(index) => return plan.cluster.list_nodes(Some(index)),
        Target::Rack(rack) => {
            nodes.retain(|node| topology.machines[&topology.nodes[node].machine].rack == rack);
        }
        Target::All => {}
    }
    Ok(nodes)
}

pub struct EventRunner<'a> {
    plan: &'a Plan,
    clock: RunClock,
    workers: &'a WorkerPool,
    operator: &'a Operator,
    summary: &'a RefCell<ClusterSummary>,
    /// `None` if someone else injects the faults.
    injector: Option<Arc<Mutex<Injector>>>,
    permanently_lost: RefCell<BTreeSet<NodeId>>,
    /// By event index: what each `full_snapshot` took, or `None` if it failed.
    full_snapshots: Vec<SetOnce<Option<SnapshotId>>>,
    /// The managers refuse concurrent changes of the topology.
    topology_lock: tokio::sync::Mutex<()>,
    /// The status names only the latest restore.
    restore_lock: tokio::sync::Mutex<()>,
}

impl<'a> EventRunner<'a> {
    pub fn new(
        plan: &'a Plan,
        clock: RunClock,
        workers: &'a WorkerPool,
        operator: &'a Operator,
        summary: &'a RefCell<ClusterSummary>,
    ) -> Self {
        let injector = Injector::new(plan.cluster.clone(), plan.workload.seed);
        let create_record = |(_, event): (usize, &Event)| EventRecord {
            kind: event.kind.get_name().to_owned(),
            target: event.target.to_string(),
            impact: get_impact(&event.kind),
            nodes: Vec::new(),
            interval: Interval::new(event.at_s, event.at_s),
            is_external: false,
        };
        summary.borrow_mut().events = list_events(&plan.workload).map(create_record).collect();
        Self {
            injector: (!plan.is_attached).then(|| Arc::new(Mutex::new(injector))),
            full_snapshots: list_events(&plan.workload).map(|_| SetOnce::new()).collect(),
            permanently_lost: RefCell::default(),
            topology_lock: Default::default(),
            restore_lock: Default::default(),
            plan,
            clock,
            workers,
            operator,
            summary,
        }
    }

    /// Returns when every event has finished, and every fault with a duration has been undone.
    pub async fn run_events(&self) {
        let run_event = async |(index, event): (usize, &Event)| {
            if let Err(error) = self.run_event(index, event).await {
                let (kind, Event { target, at_s, .. }) = (event.kind.get_name(), event);
                let example = format_args!("{kind} {target} at {at_s} s: {error:#}");
                self.summary.borrow_mut().violations.add_violation("event_failed", example);
                _ = self.full_snapshots[index].set(None);
            }
        };
        join_all(list_events(&self.plan.workload).map(run_event)).await;
    }

    async fn run_event(&self, index: usize, event: &Event) -> Result<()> {
        if event.kind == (EventKind::StaleDisk {}) {
            self.clock.sleep_until(event.at_s - STALE_DISK_AGE_S).await;
            let nodes = match event.target {
                Target::Leader => {
                    self.plan.cluster.get_topology().list_nodes(Role::Manager).collect()
                }
                target => resolve_target(self.plan, target).await?,
            };
            self.call_injector(move |injector| injector.copy_disks(index, &nodes)).await?;
        }
        self.clock.sleep_until(event.at_s).await;
        let mut nodes = resolve_target(self.plan, event.target).await?;
        nodes.retain(|node| !self.permanently_lost.borrow().contains(node));
        let start_s = self.clock.get_time_s();
        self.update_record(index, |record| {
            (record.nodes, record.interval) = (nodes.clone(), Interval::new(start_s, start_s));
        });
        if is_fault(&event.kind) {
            let topology = self.plan.cluster.get_topology();
            if let Some(node) = nodes.iter().find(|node| !topology.nodes.contains_key(node)) {
                bail!("the cluster has no node {node}");
            }
            return self.run_fault(index, event, nodes).await;
        }
        if let EventKind::Patch { binary } = &event.kind {
            return self.run_patch(index, binary.as_deref()).await;
        }
        self.workers.send_order(&Order::Event { index, nodes: nodes.clone() }).await;
        self.run_operation(index, event, &nodes).await?;
        self.update_record(index, |record| record.interval.end_s = self.clock.get_time_s());
        Ok(())
    }

    async fn run_fault(&self, index: usize, event: &Event, nodes: Vec<NodeId>) -> Result<()> {
        let peers = match event.kind {
            EventKind::Partition { peer: Some(peer) } => resolve_target(self.plan, peer).await?,
            _ => Vec::new(),
        };
        let (impact, is_instant) =
            (get_impact(&event.kind), event.kind == EventKind::CorruptDisk {});
        let duration_s = if is_instant { Some(0.0) } else { event.duration_s };
        let is_loss = peers.is_empty() && matches!(impact, Impact::Silences | Impact::Terminates);
        if duration_s.is_none() && is_loss {
            self.permanently_lost.borrow_mut().extend(&nodes);
        }
        let end_s = self.clock.get_time_s() + duration_s.unwrap_or(f64::INFINITY);
        // If the target has most of the voters, the cluster goes on there and loses the others.
        let manager_count = nodes.iter().filter(|node| node.role == Role::Manager).count();
        let is_split = event.kind == EventKind::Partition { peer: None } && manager_count > 1;
        let affected = match is_split {
            true => self.plan.cluster.list_nodes(None)?,
            false => [&nodes[..], &peers].concat(),
        };
        self.update_record(index, |record| {
            (record.nodes, record.interval.end_s) = (affected, end_s);
            record.is_external = self.injector.is_none();
        });
        let (fault, order) = (event.clone(), Order::Event { index, nodes: nodes.clone() });
        self.call_injector(move |injector| injector.inject_fault(index, &fault, &nodes, peers))
            .await?;
        self.workers.send_order(&order).await;
        if let EventKind::SlowCpu { run_ms, period_ms } = event.kind {
            self.throttle_nodes(index, run_ms, period_ms, end_s).await?;
        }
        if end_s.is_finite() && self.injector.is_some() {
            self.clock.sleep_until(end_s.min(self.plan.workload.duration_s)).await;
            self.call_injector(move |injector| injector.undo_fault(index)).await?;
            self.update_record(index, |record| record.interval.end_s = self.clock.get_time_s());
        }
        Ok(())
    }

    /// Suspends the nodes of event `index` for a part of each period, until `end_s` or the end of the
    /// run. They are running afterwards.
    async fn throttle_nodes(
        &self,
        index: usize,
        run_ms: f64,
        period_ms: f64,
        end_s: f64,
    ) -> Result<()> {
        let end_s = end_s.min(self.plan.workload.duration_s);
        while self.clock.get_time_s() < end_s {
            for (is_throttled, duration_ms) in [(true, period_ms - run_ms), (false, run_ms)] {
                self.call_injector(move |it| it.set_throttled(index, is_throttled)).await?;
                self.clock
                    .sleep_until(end_s.min(self.clock.get_time_s() + duration_ms / 1e3))
                    .await;
            }
        }
        Ok(())
    }

    async fn run_operation(&self, index: usize, event: &Event, nodes: &[NodeId]) -> Result<()> {
        let Plan { cluster, admin, .. } = self.plan;
        let servers = nodes.iter().filter(|node| node.role == Role::Server);
        match event.kind {
            EventKind::Disconnect { over_s, .. } => {
                self.clock
                    .sleep_until(self.plan.workload.duration_s.min(event.at_s + over_s))
                    .await;
            }
            EventKind::Rewrite { fraction, over_s, size_factor } => {
                let servers: Vec<_> = servers.map(|server| server.index).collect();
                ensure!(!servers.is_empty(), "the target has no server");
                let rewrite = Rewrite { fraction, over_s, size_factor, servers };
                self.operator.run_action(&Action::Rewrite(rewrite)).await?;
            }
            EventKind::FullSnapshot { .. } => self.take_full_snapshot(index).await?,
            EventKind::Restore { .. } => self.restore_snapshot(index).await?,
            EventKind::AddServer {} => {
                let _guard = self.topology_lock.lock().await;
                let topology = cluster.get_topology();
                let machine = match (event.target, nodes.first()) {
                    (Target::Server(index), _) => {
                        Some(self.plan.config.get_shape().get_server_machine(index))
                    }
                    (_, node) => node.and_then(|node| topology.get_machine(*node)),
                };
                cluster
                    .get_membership()
                    .add_server(admin, machine.context("the target has no machine")?)
                    .await?;
            }
            EventKind::Drain {} => {
                let drains = join_all(servers.map(|server| admin.drain_server(*server))).await;
                drains.into_iter().collect::<Result<()>>()?;
            }
            _ => unreachable!("{:?} is a fault", event.kind),
        }
        Ok(())
    }

    /// The event's interval is the activation, so the preparation suspends no check.
    async fn run_patch(&self, index: usize, binary: Option<&Path>) -> Result<()> {
        let _guard = self.topology_lock.lock().await;
        let directory = self.plan.cluster.get_directory();
        let binary = match binary {
            Some(binary) => binary.to_owned(),
            None => {
                let directory = directory.to_owned();
                tokio::task::spawn_blocking(move || patch::copy_executable(&directory, index))
                    .await??
            }
        };
        patch::run_command(&binary, directory, "prepare").await?;
        let start_s = self.clock.get_time_s();
        self.update_record(index, |record| {
            (record.impact, record.interval) = (Impact::Patches, Interval::new(start_s, start_s));
        });
        patch::run_command(&binary, directory, "activate").await?;
        self.update_record(index, |record| record.interval.end_s = self.clock.get_time_s());
        self.plan.cluster.set_executable(binary);
        Ok(())
    }

    /// A rollback may abandon it; whether that had a cause is checked separately. It is then taken
    /// again only if a `restore` needs it.
    async fn take_full_snapshot(&self, index: usize) -> Result<()> {
        let workload = &self.plan.workload;
        let is_restored = list_events(workload)
            .any(|(other, _)| find_restored_event(workload, other).ok() == Some(Some(index)));
        let snapshot = loop {
            match self.plan.retain_snapshot(&format!("event-{index}"), true).await {
                Err(error) if !error.is::<Conflict>() => {
                    return Err(error);
                }
                Err(_) if is_restored => {}
                result => break result.ok(),
            }
        };
        self.summary.borrow_mut().snapshots.under_load.extend(snapshot);
        Ok(self.full_snapshots[index].set(snapshot)?)
    }

    async fn restore_snapshot(&self, index: usize) -> Result<()> {
        let snapshot = match find_restored_event(&self.plan.workload, index)? {
            Some(index) => {
                self.full_snapshots[index].wait().await.context("its snapshot failed")?
            }
            None => self.summary.borrow().snapshots.initial,
        };
        let _guard = self.restore_lock.lock().await;
        self.plan.admin.restore_snapshot(snapshot.epoch).await?;
        let placement = self.plan.admin.get_status().await?.placement;
        let restore = placement
            .and_then(|it| it.lineage.find_last_restore().copied())
            .context("the status has no restore")?;
        self.summary.borrow_mut().snapshots.restores.insert(restore.first_generation, snapshot);
        Ok(())
    }

    fn update_record(&self, index: usize, update: impl FnOnce(&mut EventRecord)) {
        update(&mut self.summary.borrow_mut().events[index]);
    }

    /// Calls the injector, if there is one, on a thread that may block.
    async fn call_injector(
        &self,
        call: impl FnOnce(&mut Injector) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let Some(injector) = self.injector.clone() else { return Ok(()) };
        tokio::task::spawn_blocking(move || call(&mut injector.lock().unwrap())).await?
    }
}

/// Returns whether `kind` acts on nodes from outside, and not through the cluster's own interfaces.
fn is_fault(kind: &EventKind) -> bool {
    use EventKind::{AddServer, Disconnect, Drain, FullSnapshot, Patch, Restore, Rewrite};
    !matches!(
        kind,
        Disconnect { .. }
            | Rewrite { .. }
            | FullSnapshot { .. }
            | Restore { .. }
            | AddServer {}
            | Drain {}
            | Patch { .. }
    )
}

fn get_impact(kind: &EventKind) -> Impact {
    use EventKind::{Disconnect, FillDisk, Partition, Pause, Restore, SlowCpu, SlowDisk, SlowNet};
    match kind {
        _ if is_termination(kind) => Impact::Terminates,
        Pause {} | Partition { .. } => Impact::Silences,
        FillDisk {} | SlowDisk { .. } | SlowNet { .. } | Disconnect { .. } => Impact::Degrades,
        SlowCpu { .. } => Impact::Throttles,
        Restore { .. } => Impact::Restores,
        _ => Impact::None,
    }
}
