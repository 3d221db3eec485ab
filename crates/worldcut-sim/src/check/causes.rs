//! P6: no rollback without a cause.
//!
//! The causes are an operator, a server that stopped, and pauses or outages of servers that add up
//! to half the failure timeout. A cause lasts until the cluster has proved that it recovered, by
//! completing a snapshot that it cut a whole timeout after the last repair. Until then each fault
//! explains one rollback for each server that it affects, and a noisy network one more. Rollbacks for a
//! rewrite do not count toward that limit, nor do those before the world's first snapshot.
//!
//! The loss of two disks of one replica group lasts as long, and explains only a rollback for a rewrite. A
//! group whose stores stop until they are replaced explains one such rollback, and only if no cut was possible.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, Generation, NodeId, Role};
use worldcut_protocol::lineage::Cause;
use worldcut_protocol::node::Time;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::admin::{RollbackInfo, SHARDS_NEED_REWRITE};
use worldcut_protocol::protocol::control::Directive;
use worldcut_protocol::settings::FailureSettings;

use super::{Violation, ensure};
use crate::faults::Fault;
use crate::plan::Plan;

pub(crate) struct Causes {
    timeout: Duration,
    /// Only the default timeout is long enough to tolerate random loss and delay.
    is_network_a_cause: bool,
    /// For how long servers have been out of reach since the cluster last recovered.
    outage_duration: Duration,
    /// The servers that faults have affected in that time, once for each fault.
    affected_server_count: usize,
    /// The generations that those faults or the network have explained.
    recent_generations: BTreeSet<Generation>,
    /// For each generation that was ever among them, what they were at its start, and their limit.
    rollback_limits: BTreeMap<Generation, (BTreeSet<Generation>, usize)>,
    repair_time: Time,
    /// The snapshot whose completion proves the recovery.
    proving_epoch: Option<Epoch>,
    /// By the index of a replica group, its stores that were wiped since the cluster last recovered.
    wiped_stores: BTreeMap<usize, BTreeSet<NodeId>>,
    /// The newest cut when every store of a group stopped, until a later snapshot is complete.
    stopped_group_cut: Option<Epoch>,
    /// The same for a group whose stores all had read faults.
    unreadable_group_cut: Option<Epoch>,
    unused_restore_count: u32,
    unused_activation_count: u32,
    /// The snapshots that a `RestoreSnapshotOnce` request has named. Each explains one restore.
    restore_once_ids: BTreeSet<Epoch>,
    is_recovery_expected: bool,
    /// When a store last reported that it is ahead in a history that the catalog lacks. The leader may
    /// then start a recovery by itself, unless the cluster has since proved that it needs none.
    store_ahead_time: Option<Time>,
    /// An operator has agreed to lose durable actions.
    has_choice: bool,
    unexplained: BTreeSet<Generation>,
    /// The generations that started while some group had two `wiped_stores`, or that a stopped
    /// group explains.
    rewrite_generations: BTreeSet<Generation>,
}

/// What keeps the leader from announcing a cut.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CutBlocker {
    /// A handoff is at its last cut.
    Handoff,
    OpenSnapshotLimit,
}

/// Returns whether some group of `placement` has all its stores among `stores`.
fn covers_group(stores: &[NodeId], placement: &Placement) -> bool {
    placement.groups.iter().any(|group| group.stores.iter().all(|store| stores.contains(store)))
}

impl Causes {
    pub(super) fn new(plan: &Plan) -> Self {
        let is_noisy =
            plan.network.loss_probability > 0.0 || plan.network.latency.outlier_probability > 0.0;
        let has_short_timeout =
            plan.settings.failure.timeout_ms < FailureSettings::default().timeout_ms;
        Self {
            timeout: plan.get_failure_timeout(),
            is_network_a_cause: is_noisy && has_short_timeout,
            outage_duration: Duration::ZERO,
            affected_server_count: 0,
            recent_generations: BTreeSet::new(),
            rollback_limits: BTreeMap::new(),
            repair_time: Time::ZERO,
            proving_epoch: None,
            wiped_stores: BTreeMap::new(),
            stopped_group_cut: None,
            unreadable_group_cut: None,
            unused_restore_count: 0,
            unused_activation_count: 0,
            restore_once_ids: BTreeSet::new(),
            is_recovery_expected: false,
            store_ahead_time: None,
            has_choice: false,
            unexplained: BTreeSet::new(),
            rewrite_generations: BTreeSet::new(),
        }
    }

    pub fn record_fault(&mut self, fault: &Fault, duration: Duration, end_time: Time) {
        let count_servers =
            |nodes: &[NodeId]| nodes.iter().filter(|node| node.role == Role::Server).count();
        let (server_count, duration) = match fault {
            Fault::Stop(nodes, _) | Fault::Destroy(nodes) => (count_servers(nodes), self.timeout),
            Fault::Pause(nodes) | Fault::Isolate { nodes, .. } => (count_servers(nodes), duration),
            Fault::Outage(it) => {
                (count_servers(&it.senders).max(count_servers(&it.receivers)), duration)
            }
            _ => (0, duration),
        };
        if server_count > 0 {
            self.affected_server_count += server_count;
            self.outage_duration += duration;
        }
        (self.repair_time, self.proving_epoch) = (self.repair_time.max(end_time), None);
    }

    /// Counts `node` in its groups of `placement`, since a later placement may have replaced it.
    pub fn record_wiped_disk(&mut self, node: NodeId, placement: &Placement) {
        for (index, group) in placement.groups.iter().enumerate() {
            if group.list_holders().any(|store| store == node) {
                self.wiped_stores.entry(index).or_default().insert(node);
            }
        }
    }

    /// Records whether a group of `placement` has all its stores among `stopped_stores`.
    pub fn record_stopped_groups(
        &mut self,
        stopped_stores: &[NodeId],
        placement: &Placement,
        newest_cut: Epoch,
    ) {
        if covers_group(stopped_stores, placement) {
            self.stopped_group_cut = Some(newest_cut);
        }
    }

    /// Records whether a group of `placement` has all its stores among `unreadable_stores`.
    pub fn record_unreadable_groups(
        &mut self,
        unreadable_stores: &[NodeId],
        placement: &Placement,
        newest_cut: Epoch,
    ) {
        if covers_group(unreadable_stores, placement) {
            self.unreadable_group_cut = Some(newest_cut);
        }
    }

    /// Records why the leader could not announce a cut when it started `generation`. Read faults
    /// explain a rollback only at a handoff's last cut.
    pub(super) fn record_blocked_cut(&mut self, generation: Generation, cause: CutBlocker) {
        let is_handoff = cause == CutBlocker::Handoff;
        if self.unexplained.contains(&generation)
            && (self.stopped_group_cut.take().is_some()
                | self.unreadable_group_cut.take_if(|_| is_handoff).is_some())
        {
            self.rewrite_generations.insert(generation);
        }
    }

    pub fn record_restore(&mut self) {
        self.unused_restore_count += 1;
    }

    pub fn record_activation(&mut self) {
        self.unused_activation_count += 1;
    }

    pub fn record_restore_once(&mut self, id: Epoch) {
        if self.restore_once_ids.insert(id) {
            self.record_restore();
        }
    }

    pub fn record_choice(&mut self) {
        self.has_choice = true;
    }

    pub fn record_recovery(&mut self) {
        self.is_recovery_expected = true;
    }

    pub(super) fn record_store_ahead(&mut self, now: Time) {
        self.store_ahead_time = Some(now);
    }

    /// `newest_cut` is the highest that any leader has announced. A new one may not know it yet.
    pub(super) fn observe_directive(
        &mut self,
        directive: &Directive,
        newest_cut: Epoch,
        now: Time,
    ) {
        self.stopped_group_cut.take_if(|cut| directive.complete > *cut);
        self.unreadable_group_cut.take_if(|cut| directive.complete > *cut);
        if now > self.repair_time + self.timeout
            && directive.cut > 0
            && directive.complete >= *self.proving_epoch.get_or_insert(newest_cut + 1)
        {
            (self.outage_duration, self.affected_server_count) = (Duration::ZERO, 0);
            self.recent_generations.clear();
            self.wiped_stores.clear();
            self.store_ahead_time.take_if(|time| now > *time + self.timeout);
        }
    }

    pub(super) fn record_generation(&mut self, placement: &Placement) -> Result<(), Violation> {
        let generation = placement.generation;
        let history = placement.lineage.get_current();
        let cause = (history.first_generation == generation).then_some(history.cause);
        if matches!(cause, Some(Cause::Recovery | Cause::Fork)) {
            let is_recovery = std::mem::take(&mut self.is_recovery_expected)
                | self.store_ahead_time.take().is_some();
            let is_expected = std::mem::take(&mut self.has_choice)
                || is_recovery && cause == Some(Cause::Recovery);
            ensure!(is_expected, RollbackCause, "no operator asked for generation {generation}");
        } else if cause == Some(Cause::Restore) {
            let has_request = self.unused_restore_count > 0;
            ensure!(has_request, RollbackCause, "generation {generation} repeats a restore");
            self.unused_restore_count -= 1;
        } else if placement.lossless_generation == generation {
            let has_request = self.unused_activation_count > 0;
            ensure!(has_request, RollbackCause, "no operator activated generation {generation}");
            self.unused_activation_count -= 1;
        } else if generation > 1
            && self.outage_duration < self.timeout / 2
            && !self.is_network_a_cause
        {
            self.unexplained.insert(generation);
            if self.wiped_stores.values().any(|stores| stores.len() >= 2) {
                self.rewrite_generations.insert(generation);
            }
        } else if placement.base > 0 && generation > 1 {
            self.recent_generations.insert(generation);
            let limit = self.affected_server_count + usize::from(self.is_network_a_cause);
            self.rollback_limits.insert(generation, (self.recent_generations.clone(), limit));
        }
        Ok(())
    }

    /// The verdict waits for a status, so that it can quote the reason that the manager gave.
    pub(super) fn check_rollbacks(&self, rollbacks: &[RollbackInfo]) -> Result<(), Violation> {
        for RollbackInfo { generation, cause, .. } in rollbacks {
            // The manager's audit, which includes the message counts, names the snapshot first.
            ensure!(
                !cause.starts_with("snapshot "),
                CommitAudit,
                "generation {generation}: {cause}"
            );
            let is_explained = !self.unexplained.contains(generation)
                || cause.starts_with(SHARDS_NEED_REWRITE)
                    && self.rewrite_generations.contains(generation);
            ensure!(
                is_explained,
                RollbackCause,
                "no fault explains generation {generation}: {cause}"
            );
            let Some((recent, limit)) = self.rollback_limits.get(generation) else { continue };
            let is_counted = |it: &&RollbackInfo| {
                recent.contains(&it.generation) && !it.cause.starts_with(SHARDS_NEED_REWRITE)
            };
            let count = rollbacks.iter().filter(is_counted).count();
            ensure!(
                count <= *limit,
                RollbackCause,
                "generation {generation} is rollback {count} of faults that explain {limit}: {cause}"
            );
        }
        Ok(())
    }
}
