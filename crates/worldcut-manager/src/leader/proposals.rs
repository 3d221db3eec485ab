//! Chooses the next change of the catalog: recovery, requests, maintenance, then completions.

use std::collections::BTreeSet;
use std::time::Duration;

use worldcut_protocol::ids::Role;
use worldcut_protocol::node::{Effects, Time};
use worldcut_protocol::patch::PatchStage;

use super::Leader;
use crate::catalog::{Catalog, Change, record_fork};
use crate::consensus::RaftNode;
use crate::drains::departures::Votes;
use crate::probation::{is_on_slow_machine, list_avoided_nodes};
use crate::retention::{self};
use crate::splitter::{self};
use crate::{Event, builds, orders, patches, topology_change};

/// The time between two reconciliations: the decisions that look at every node.
const MIN_RECONCILIATION_PERIOD: Duration = Duration::from_millis(50);
/// From 1,250 nodes on it grows with them. An exit or a timeout causes a reconciliation at once.
const RECONCILIATION_PERIOD_PER_NODE: Duration = Duration::from_micros(40);
const MAX_RECONCILIATION_PERIOD: Duration = Duration::from_millis(200);

/// How long a leader on a slow machine waits after a transfer of its role has failed.
const RESIGNATION_RETRY_DELAY: Duration = Duration::from_secs(2);

impl Leader {
    /// Completions come last, because at a short interval one is nearly always ready. Only the idle
    /// tick follows them, since it is always due while commits take over a second.
    pub(super) fn propose_next_entry(
        &mut self,
        now: Time,
        raft_node: &mut RaftNode,
        effects: &mut Effects<Event>,
    ) {
        if let Some(context) = self.observed.get_context(&raft_node.catalog) {
            self.patches.follow_stage(context);
        }
        let is_reconciliation_due = now >= self.next_reconciliation_time;
        if is_reconciliation_due {
            self.next_reconciliation_time = now + self.compute_reconciliation_period();
            self.admin.needs_evaluation = true;
            self.admin.budget.refill(self.observed.get_topology());
            self.observed.health.adapt_timeout();
            let node_count = self.observed.get_topology().nodes.len();
            self.observed.health.adapt_direct_path_timeout(node_count);
            self.reconcile_managers(now, raft_node);
            if let Some(context) = self.observed.get_context(&raft_node.catalog) {
                self.recovery.preloads.reconcile(context, effects);
            }
            if !raft_node.can_propose() {
                return;
            }
        } else if raft_node.is_demotion_confirmed() {
            self.reconcile_managers(now, raft_node);
            if !raft_node.can_propose() {
                return;
            }
        }
        let changes = (is_reconciliation_due
            .then(|| self.plan_recovery(now, &raft_node.catalog))
            .flatten())
        .or_else(|| self.plan_activation(&raft_node.catalog))
        .or_else(|| {
            let (observed, catalog) = (&self.observed, &raft_node.catalog);
            self.admin.serve_requests(
                observed,
                catalog,
                &self.recovery,
                &mut self.retention,
                &mut self.checkpoint_sender,
                effects,
            )
        })
        .or_else(|| {
            is_reconciliation_due.then(|| self.plan_maintenance(now, raft_node, effects)).flatten()
        })
        .or_else(|| self.plan_completion(&raft_node.catalog))
        .or_else(|| {
            is_reconciliation_due.then(|| self.plan_idle_tick(&raft_node.catalog)).flatten()
        });
        if let Some(mut changes) = changes {
            self.identity.assign_world(self.observed.config.incarnation, &mut changes);
            let is_placement = |change: &Change| matches!(change, Change::SetPlacement(_));
            self.is_placement_pending = changes.iter().any(is_placement);
            raft_node.propose_changes(&changes);
        }
    }

    fn compute_reconciliation_period(&self) -> Duration {
        (RECONCILIATION_PERIOD_PER_NODE * self.observed.get_topology().nodes.len() as u32)
            .clamp(MIN_RECONCILIATION_PERIOD, MAX_RECONCILIATION_PERIOD)
    }

    fn reconcile_managers(&mut self, now: Time, raft_node: &mut RaftNode) {
        let health = &self.observed.health;
        if !self.has_resigned && health.is_isolated() {
            tracing::warn!("most nodes are silent, so another manager should take over");
            self.has_resigned = true;
            return raft_node.resign(now, "most nodes are silent");
        }
        let is_slow = |manager| is_on_slow_machine(&raft_node.catalog, manager);
        let is_better = |voter| !is_slow(voter) && raft_node.is_in_contact(now, voter);
        // If its own load or a general lack of CPU time makes the leader late, every successor is late too.
        let is_late = self.probations.self_test.is_leader_late()
            && !raft_node.are_elections_frequent(now)
            && !health.is_timeout_extended();
        if now >= self.next_resignation_time
            && (is_slow(self.observed.config.id) || is_late)
            && raft_node.list_voters().into_iter().any(is_better)
        {
            self.next_resignation_time = now + RESIGNATION_RETRY_DELAY;
            let context = self.observed.get_context(&raft_node.catalog);
            raft_node.avoided_nodes = context.map(list_avoided_nodes).unwrap_or_default();
            let reason = match is_late {
                true => "this manager's probes return late",
                false => "this manager's machine is on probation",
            };
            return raft_node.resign(now, reason);
        }
        let managers = self.observed.get_topology().list_nodes(Role::Manager);
        let managers: BTreeSet<_> =
            managers.filter(|manager| !raft_node.catalog.is_departing(*manager)).collect();
        let drained = raft_node.catalog.list_drained_machines();
        if raft_node.update_membership(now, &self.observed, &managers, &drained) {
            self.admin.settled_drains = drained;
        }
    }

    fn plan_recovery(&mut self, now: Time, catalog: &Catalog) -> Option<Vec<Change>> {
        if self.observed.has_found_fork {
            return Some(record_fork(self.observed.forked_placement.clone()));
        }
        if self.observed.needs_recovery {
            return Some(vec![Change::StartReconstruction]);
        }
        if self.observed.staleness.is_some() {
            return None;
        }
        let context = self.observed.get_context(catalog).filter(|_| !catalog.needs_reconstruction);
        if let Some(changes) = context.and_then(|it| self.planned_stops.plan_marks(it)) {
            self.next_reconciliation_time = now;
            return Some(changes);
        }
        if let Some(changes) = context.and_then(|it| self.patches.plan_reversal(it)) {
            return Some(changes);
        }
        let changes = self.recovery.plan_changes(&self.observed, catalog, &self.options);
        // The command repeats its choice while it runs. One that has ended must decide nothing.
        self.recovery.choice = None;
        let delay = self.recovery.get_reconciliation_delay(&self.observed.health);
        self.next_reconciliation_time = now + delay.min(self.compute_reconciliation_period());
        changes
    }

    /// Players wait for this step, so it does not wait for a reconciliation.
    fn plan_activation(&self, catalog: &Catalog) -> Option<Vec<Change>> {
        let is_allowed = self.observed.is_authoritative(catalog) && !self.recovery.is_pending();
        self.patches.plan_activation(self.observed.get_context(catalog).filter(|_| is_allowed)?)
    }

    fn plan_maintenance(
        &mut self,
        now: Time,
        raft_node: &RaftNode,
        effects: &mut Effects<Event>,
    ) -> Option<Vec<Change>> {
        let context = self.observed.get_context(&raft_node.catalog)?;
        if !self.observed.is_authoritative(context.catalog) || context.health.stores.is_empty() {
            return None;
        }
        self.recovery.lost_chains.send_verdict(context, effects);
        let is_steady = context.rounds.is_fenced()
            && !self.recovery.is_pending()
            && !context.placement.is_paused();
        if is_steady {
            let orders = self.splitter.plan_orders(context).into_iter();
            effects.sends.extend(orders.map(|order| splitter::address_order(context, order)));
        }
        let (votes, links) = (|| Votes::new(now, raft_node), &mut self.handoffs.links);
        if let Some(changes) =
            self.planned_stops.plan_releases(context, is_steady, votes, links, effects)
        {
            return Some(changes);
        }
        let splitting = &self.splitter.affected_servers;
        self.handoffs.links.reconcile(context);
        let is_activating = is_steady
            && self.admin.is_activation_waiting()
            && self.handoffs.links.get_failed_links().is_empty()
            && patches::may_suspend_moves(context);
        let may_move = is_steady && !is_activating;
        self.groups
            .plan_changes(context, &mut self.handoffs.links, effects)
            .or_else(|| builds::record_programs(context))
            .or_else(|| is_steady.then(|| self.patches.plan_maintenance(context)).flatten())
            .or_else(|| is_activating.then(|| patches::cancel_moves(context.placement)).flatten())
            .or_else(|| {
                // The evacuation follows this entry without a wait for the next reconciliation.
                let changes = may_move.then(|| self.probations.plan_changes(context)).flatten();
                changes.inspect(|_| self.next_reconciliation_time = now)
            })
            .or_else(|| may_move.then(|| self.handoffs.plan_changes(context, splitting)).flatten())
            .or_else(|| is_steady.then(|| orders::finish_rewrite(context)).flatten())
            .or_else(|| orders::fail_refused_rewrite(context))
            .or_else(|| {
                topology_change::finish_topology_change(context, &raft_node.list_members(), effects)
            })
            .or_else(|| {
                let allocator = self.options.node_allocator.as_deref().filter(|_| is_steady)?;
                self.standbys
                    .plan_changes(context, allocator, |peer| raft_node.is_in_contact(now, peer))
            })
            .or_else(|| self.retention.plan_changes(context))
            .or_else(|| self.result_expiry.plan_changes(context))
    }

    fn plan_idle_tick(&self, catalog: &Catalog) -> Option<Vec<Change>> {
        let is_allowed =
            self.observed.is_authoritative(catalog) && !self.observed.health.stores.is_empty();
        self.observed.rounds.as_ref().filter(|_| is_allowed)?.plan_idle_tick(catalog)
    }

    fn plan_completion(&mut self, catalog: &Catalog) -> Option<Vec<Change>> {
        // The standbys of a patch are checking the newest snapshot, which will be their base.
        let stage = catalog.placement.as_ref().and_then(|placement| placement.get_patch_stage());
        let is_allowed = self.observed.is_authoritative(catalog)
            && !self.admin.are_completions_paused
            && stage != Some(PatchStage::Checking);
        let mut info = self.observed.rounds.as_mut().filter(|_| is_allowed)?.take_audited()?;
        info.unix_time_ms = self.observed.unix_time_ms;
        let context = self.observed.get_context(catalog)?;
        let mut changes = vec![Change::Complete(info.clone())];
        changes.extend(context.rounds.plan_id_count(catalog));
        changes.extend(retention::retain_if_due(context, &info));
        changes.extend(builds::close_type_lock(context));
        changes.extend(self.patches.plan_check(context.placement, info.id));
        changes.extend(orders::fulfill_orders(catalog, &info));
        Some(changes)
    }
}
