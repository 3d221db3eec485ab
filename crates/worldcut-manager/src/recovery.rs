//! Starts generations: the first one, rollbacks, cold starts and restores. Between them it admits
//! and removes the members that own no shards.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use worldcut_protocol::ids::NodeId;
use worldcut_protocol::lineage::Cause;
use worldcut_protocol::node::Effects;
use worldcut_protocol::protocol::admin::{OPERATOR_RESTORED, RecoveryChoice, SnapshotInfo};
use worldcut_protocol::protocol::probe::{Probe, ProbePath};

use super::catalog::{Catalog, Change, edit_placement};
use super::cold_start::ColdStart;
use super::eviction::Evictions;
use super::exits::ExitCheck;
use super::failover::{Preloads, Targets};
use super::generations::{
    MemberPlan, StartError, begin_next_history, build_next_generation, plan_first_generation,
    plan_rollback, start_generation,
};
use super::health::Health;
use super::links::Link;
use super::lost_chains::{LostChains, has_needed_spare};
use super::observations::{LeaderContext, Observations};
use super::quarantine::Quarantine;
use super::store_links::StoreLinks;
use super::stored_audits::StoredAudits;
use super::{ManagerOptions, builds, cold_start, reconstruction};

/// How long a rollback waits for the failure of the other servers of a failed machine.
pub(super) const GATHER_DELAY: Duration = Duration::from_millis(15);
/// The same, while one of them does not answer. The world could not resume without it either.
const MAX_GATHER_DELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Recovery {
    pub evictions: Evictions,
    pub preloads: Preloads,
    pub quarantine: Quarantine,
    pub lost_chains: LostChains,
    pub cold_start: ColdStart,
    pub audits: StoredAudits,
    store_links: StoreLinks,
    /// Present while a new generation is due, whatever the cause and the error.
    exit_check: Option<ExitCheck>,
    /// The probes that the last reconciliation has asked for.
    due_probes: Vec<(Link, ProbePath)>,
    /// The last reconciliation put off a rollback, because more losses may be about to show.
    is_gathering: bool,
    pub start_error: Option<StartError>,
    /// What an operator has chosen for the pending recovery.
    pub choice: Option<RecoveryChoice>,
}

impl Recovery {
    /// Returns whether the current generation is about to end.
    pub(super) fn is_pending(&self) -> bool {
        self.exit_check.is_some()
    }

    /// Returns the time after which a rollback may be due without any further input.
    pub(super) fn get_reconciliation_delay(&self, health: &Health) -> Duration {
        if self.is_gathering {
            return GATHER_DELAY;
        }
        let silences = health.servers.keys().map(|server| health.get_silence(*server));
        let delays = silences.filter_map(|silence| health.timeout.checked_sub(silence));
        delays.min().unwrap_or(Duration::MAX)
    }

    pub(super) fn send_requests<E>(
        &mut self,
        leader: NodeId,
        health: &Health,
        effects: &mut Effects<E>,
    ) {
        for (link, path) in self.due_probes.drain(..) {
            Probe::new(leader, link, path, health.clock).forward(effects);
        }
        self.audits.send_requests(effects);
    }

    /// Takes a probe that has returned, and returns whether a rollback was waiting only for it.
    pub(super) fn handle_probe(&mut self, probe: &Probe, health: &Health) -> bool {
        self.evictions.handle_probe(probe, health);
        self.store_links.handle_probe(probe)
            | self.exit_check.as_mut().is_some_and(|check| check.handle_probe(probe))
    }

    pub(super) fn plan_changes(
        &mut self,
        observed: &Observations,
        catalog: &Catalog,
        options: &ManagerOptions,
    ) -> Option<Vec<Change>> {
        let health = &observed.health;
        (self.is_gathering, self.cold_start.candidate) = (false, None);

        let plan = match observed.get_context(catalog) {
            _ if catalog.needs_reconstruction => {
                reconstruction::plan_generation(observed, catalog, self.choice, &mut self.audits)
            }
            _ if catalog.highest_epoch == 0 && !options.may_create_world => Err(StartError::Blocked(
                "the catalog has no snapshot although the world exists; restore a manager's data \
                 directory, or run `manager recover`"
                    .into(),
            )),
            None => plan_first_generation(observed, options.origin.as_ref()),
            Some(context) => {
                self.start_error = None;
                let changes = self.quarantine.plan_changes(context);
                if !changes.is_empty() {
                    return Some(changes);
                }
                self.due_probes.extend(self.evictions.reconcile(context));
                let member_plan = self.plan_members(context, false);
                let lost = member_plan.lost.keys().chain(&self.preloads.suspects).copied();
                let lost = lost.filter(|server| context.rounds.is_essential(*server)).collect();
                let probes = self.store_links.reconcile(context, &lost, &self.preloads.targets);
                self.due_probes.extend(probes);
                let fault = self.find_fault(context);
                let repair = self.lost_chains.reconcile(context);
                let has_other_cause = fault.is_some() || repair.is_some();
                if !has_other_cause
                    && !member_plan.lost.keys().any(|lost| context.rounds.is_essential(*lost))
                {
                    self.exit_check = None;
                    return update_members(context, &member_plan).map(|change| vec![change]);
                }
                // After a timeout, the machine's other exits have had the time to show.
                let has_timed_out = |server: &NodeId| health.get_silence(*server) > health.timeout;
                self.is_gathering = match !has_other_cause && member_plan.lost.keys().all(has_timed_out) {
                    true => is_another_timeout_near(context, &member_plan),
                    false => self.gather_exits(context),
                };
                self.is_gathering |= self.store_links.is_awaited;
                if self.is_gathering {
                    return None;
                }
                let member_plan = self.plan_members(context, true);
                self.plan_next_generation(context, &member_plan, fault, repair)
            }
        };
        self.start_error = plan.as_ref().err().cloned();
        let check = self.exit_check.take().unwrap_or_else(|| ExitCheck::new(health.clock));
        self.exit_check = plan.is_err().then_some(check);
        plan.ok()
    }

    fn plan_next_generation(
        &mut self,
        context: LeaderContext,
        member_plan: &MemberPlan,
        fault: Option<String>,
        repair: Option<String>,
    ) -> Result<Vec<Change>, StartError> {
        let accepts_data_loss = self.choice.is_some_and(|choice| choice.accepts_data_loss);
        let Self { cold_start, audits, .. } = self;
        if let Some(changes) =
            cold_start.plan_completion(context, member_plan, audits, accepts_data_loss)?
        {
            return Ok(changes);
        }
        let (preloaded, links) = (&self.preloads.targets, mem::take(&mut self.store_links));
        plan_rollback(context, member_plan, preloaded, &links.avoided, fault, repair)
            .inspect_err(|_| self.store_links = links)
    }

    /// Returns whether a [`RecoveryChoice`] may be needed to start the next generation.
    pub(super) fn awaits_choice(&self, observed: &Observations, catalog: &Catalog) -> bool {
        let context = observed
            .get_context(catalog)
            .filter(|_| self.start_error.is_some() && observed.staleness.is_none());
        catalog.needs_reconstruction
            || context.is_some() && self.cold_start.candidate.is_some()
            || context.is_some_and(|it| !cold_start::list_required_stores(it).is_empty())
    }

    /// Returns whether the rollback that is due should wait for more losses to show.
    fn gather_exits(&mut self, context: LeaderContext) -> bool {
        let check = self.exit_check.get_or_insert_with(|| ExitCheck::new(context.health.clock));
        let delay = context.health.clock - check.start_time;
        if !(GATHER_DELAY..MAX_GATHER_DELAY).contains(&delay) {
            return delay < GATHER_DELAY;
        }
        self.due_probes.extend(check.reconcile(context));
        !check.awaited.is_empty()
    }

    /// Returns the changes that start a generation from the older snapshot `base`.
    pub(super) fn plan_restore(
        &self,
        context: LeaderContext,
        base: &SnapshotInfo,
    ) -> Result<Vec<Change>, StartError> {
        let type_hash = self.evictions.choose_type_hash(context);
        let member_plan = self.plan_members_with_types(context, true, type_hash);
        let mut placement =
            build_next_generation(context, &member_plan, &Targets::new(), &BTreeSet::new())?;
        placement.base = base.id;
        begin_next_history(context, &mut placement, Cause::Restore);
        let cause = format!("{OPERATOR_RESTORED} {}", base.id);
        let mut changes =
            start_generation(context.catalog, context.unix_time_ms, placement, &member_plan, cause);
        changes.extend([Change::SetBase(base.clone()), Change::SetFault(None)]);
        changes.push(builds::open_type_lock(context, None));
        Ok(changes)
    }

    fn find_fault(&self, context: LeaderContext) -> Option<String> {
        let fault =
            context.rounds.fault.clone().or_else(|| self.evictions.find_lost_messages(context));
        fault.filter(|_| context.catalog.get_halting_fault().is_none())
    }

    /// With `is_rolling_back`, the servers that are about to time out count as lost too.
    fn plan_members(&self, context: LeaderContext, is_rolling_back: bool) -> MemberPlan {
        let fixed = context.catalog.get_fixed_type_hash();
        let type_hash = fixed.or_else(|| self.evictions.choose_type_hash(context));
        self.plan_members_with_types(context, is_rolling_back, type_hash)
    }

    fn plan_members_with_types(
        &self,
        context: LeaderContext,
        is_rolling_back: bool,
        type_hash: Option<u64>,
    ) -> MemberPlan {
        let LeaderContext { placement, health, .. } = context;
        let (mut survivors, mut lost) = (BTreeMap::new(), BTreeMap::new());
        let is_departing =
            |server| context.catalog.is_departing(server) && !has_needed_spare(context, server);
        for (server, member) in &placement.members {
            let is_failing = is_rolling_back && health.is_failing(*server);
            let is_removable = is_departing(*server) && !context.is_in_use(*server);
            let cause = (health.describe_loss(*server, member))
                .or_else(|| self.evictions.get_cause(*server, health).map(str::to_string))
                .or_else(|| builds::describe_mismatch(*server, type_hash, health))
                .or_else(|| is_failing.then(|| format!("{server} was silent")))
                .or_else(|| is_removable.then(|| format!("{server} was removed")));
            match cause {
                Some(cause) => drop(lost.insert(*server, cause)),
                None => drop(survivors.insert(*server, *member)),
            }
        }
        let joining = health.servers.iter().filter(|(server, record)| {
            let (server, status) = (**server, &record.status);
            let member = placement.members.get(&server);
            // A former member must have seen a placement without itself, and so stopped its shards.
            let is_empty = member.is_none_or(|member| member.incarnation != status.incarnation)
                && [0, placement.version].contains(&status.placement_version);
            is_empty
                && health.is_up(server)
                && !health.is_nearly_lost(server)
                && !is_departing(server)
                && !placement.is_standby(server)
                && builds::describe_mismatch(server, type_hash, health).is_none()
                && self.evictions.is_admissible(server, is_rolling_back, context)
        });
        MemberPlan { survivors, joining: joining.map(|(server, _)| *server).collect(), lost }
    }
}

/// Returns whether a survivor fell silent within half a timeout of the first lost server, as the
/// machines of one rack may. The world cannot resume without it, and one rollback should cover both.
fn is_another_timeout_near(context: LeaderContext, member_plan: &MemberPlan) -> bool {
    let LeaderContext { health, rounds, .. } = context;
    let get_silence = |it: &NodeId| rounds.is_essential(*it).then(|| health.get_silence(*it));
    let max_silence = member_plan.lost.keys().filter_map(get_silence).max().unwrap_or_default();
    let survivors = member_plan.survivors.keys().filter(|server| !health.is_failing(**server));
    survivors.filter_map(get_silence).any(|silence| silence + health.timeout / 2 > max_silence)
}

/// Changes the membership without a rollback. No essential server is in `member_plan.lost`.
fn update_members(context: LeaderContext, member_plan: &MemberPlan) -> Option<Change> {
    if member_plan.lost.is_empty() && member_plan.joining.is_empty() {
        return None;
    }
    member_plan.lost.values().for_each(|cause| tracing::info!("removing an empty member: {cause}"));
    member_plan.joining.iter().for_each(|server| tracing::info!("admitting {server}"));
    Some(edit_placement(context.placement, |next| {
        next.members = member_plan.list_members(context.health, next.version);
        next.retain_moves(|_, target| !member_plan.lost.contains_key(&target));
    }))
}
