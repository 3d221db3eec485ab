//! The snapshot rounds of one generation: cut, seal, complete. See [`worldcut_protocol::protocol::control`].
//!
//! A status costs a few lookups for each open snapshot, and only a cut does work for every server.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::defect::{Defect, Defects};
use worldcut_protocol::ids::{Epoch, NodeId, Tick};
use worldcut_protocol::node::Time;
use worldcut_protocol::placement::{Member, Placement};
use worldcut_protocol::protocol::admin::SnapshotInfo;
use worldcut_protocol::protocol::control::{
    BatchTotal, MAX_OPEN_SNAPSHOTS, ServerStatus, StoreReport,
};
use worldcut_protocol::settings::{SnapshotSettings, TICK_PERIOD};

use super::catalog::{Catalog, Change};
use super::cut_slots::CutSlots;
use super::demand::DemandPolicy;
use super::node_table::NodeTable;
use super::open_snapshot::{OpenSnapshot, Ownership};
use super::pacing::{Pacer, find_median};
use super::stored_audits::add_totals;
use super::trace::Tracer;

/// The most snapshots that are open while no server needs a cut. The rest are reserved for those.
pub(super) const USUAL_OPEN_SNAPSHOTS: u64 = MAX_OPEN_SNAPSHOTS - 4;
/// The most that are open while no server has to repair a lost chain. Any other cut can wait for a
/// completion, but then nothing completes before the cut.
const URGENT_OPEN_SNAPSHOTS: u64 = MAX_OPEN_SNAPSHOTS - 2;

/// Cuts are at least the age of the oldest open snapshot, divided by this, apart. Slow rounds so get
/// evenly spaced cuts, and not a burst up to [`USUAL_OPEN_SNAPSHOTS`] and then none.
const CUTS_PER_ROUND: u32 = 5;

/// On several hosts, a cut is announced this long before its time, or [`MAX_SCHEDULED_CUT_COUNT`]
/// intervals if that is less. A host whose packets arrive late then still cuts with the others.
const MAX_CUT_LEAD_TIME: Duration = Duration::from_millis(80);
const MAX_SCHEDULED_CUT_COUNT: u32 = 3;

/// The longest interval while a server reports [`ServerStatus::is_budget_low`].
const LOW_BUDGET_INTERVAL: Duration = Duration::from_millis(250);

/// A result causes no early cut while this many snapshots are open, since it would wait for them.
const ON_DEMAND_OPEN_SNAPSHOTS: u64 = 2;

/// Periodic cuts continue for this long while the targets of a handoff load. A load that takes longer
/// may have failed, and [`super::lost_chains`] acts only once the cuts have stopped.
const MAX_TARGET_LOAD_TIME: Duration = Duration::from_secs(1);

/// Cuts pause after this long without a change. An epoch between two ticks often has none.
const IDLE_DELAY: Duration = TICK_PERIOD.saturating_mul(2);

/// The catalog records the tick of an idle world whenever that has advanced this far.
const IDLE_TICK_STEP: Tick = 20;

pub(super) struct Rounds {
    pub placement: Arc<Placement>,
    /// The first version of `placement` with its replica groups, and the first with its handoff's last epoch.
    groups_version: u64,
    last_epoch_version: u64,
    /// An index of `placement`: each node of its topology, with its membership.
    pub nodes: NodeTable<Option<Member>>,
    /// The servers that own shards up to the handoff's last epoch, and after it.
    owners: [Arc<Ownership>; 2],
    /// `cut`, `sealed` and `complete` start at the epoch before the generation's first.
    pub cut: Epoch,
    pub sealed: Epoch,
    complete: Epoch,
    pub tick: Tick,
    pub is_running: bool,
    /// Cuts are paused, and the last one has been audited.
    pub is_idle: bool,
    /// Nothing has changed for [`IDLE_DELAY`], so only a change or a request causes a cut.
    is_paused: bool,
    /// The time of the newest cut that is known to follow a change.
    last_change_time: Option<Time>,
    /// For each server, whether its last status had no [`ServerStatus::unchanged_since`]. It is true
    /// for a first member of the generation that has sent none.
    is_changing: NodeTable<bool>,
    /// The highest epoch that is known to have a change.
    last_changed_epoch: Epoch,
    /// For each idle server, a tick up to which snapshot `complete` has all its changes.
    idle_ticks: BTreeMap<NodeId, Tick>,
    is_halted: bool,
    /// See [`super::histories::is_generation_recorded`].
    pub is_recorded: bool,
    /// No earlier leader has announced a cut above `cut`. After a takeover this holds only once
    /// this leader has cut: its predecessor's last announcement may have reached gateways alone.
    pub is_cut_known: bool,
    /// The time of `cut`, which may be in the future.
    pub last_cut_time: Option<Time>,
    has_several_hosts: bool,
    pub pacer: Pacer,
    cut_slots: CutSlots,
    pub demand_policy: DemandPolicy,
    /// While cuts are made on demand, the shortest time between one and the cut before it.
    pub demand_interval: Option<Duration>,
    /// See [`ServerStatus::has_new_results`].
    has_new_results: bool,
    pub tracer: Tracer,
    needs_cut: bool,
    needs_repair_cut: bool,
    is_budget_low: bool,
    has_changes: bool,
    /// The members that may still follow an earlier leader.
    unfenced: BTreeSet<NodeId>,
    /// The owners and targets that do not know the handoff's last epoch.
    unnotified: BTreeSet<NodeId>,
    /// The owners that have not reported their shards as loaded since this leader took over the
    /// generation. No cut precedes those reports.
    unloaded: BTreeSet<NodeId>,
    /// The same for the targets of a handoff, since its last cut, and the time of that cut.
    loading_targets: BTreeSet<NodeId>,
    handoff_cut_time: Time,
    /// The servers that report [`ServerStatus::has_large_backlog`]. Every open snapshot would store
    /// its own copy of their messages or rows, so only an urgent cut adds a second one.
    backlogged: BTreeSet<NodeId>,
    open: BTreeMap<Epoch, OpenSnapshot>,
    /// The servers that are due the total of an epoch, and that total.
    due_totals: Vec<(NodeId, Epoch, u64)>,
    /// The newest audited snapshot that has not been proposed.
    audited: Option<SnapshotInfo>,
    /// The newest snapshot that has been audited, whether or not it has been proposed.
    audited_epoch: Epoch,
    /// The highest [`worldcut_protocol::audit::Audit::max_id_count`] of an audited snapshot.
    max_id_count: u64,
    /// The first violation of this generation. Nothing completes after it.
    pub fault: Option<String>,
}

impl Rounds {
    /// `is_inherited` says that an earlier leader started the generation.
    pub(super) fn new(placement: Arc<Placement>, catalog: &Catalog, is_inherited: bool) -> Self {
        let start = catalog.newest.id.max(placement.first_epoch - 1);
        let members = placement.members.keys().copied();
        let mut rounds = Self {
            placement: placement.clone(),
            groups_version: placement.version,
            last_epoch_version: placement.version,
            nodes: NodeTable::default(),
            owners: Default::default(),
            cut: start,
            sealed: start,
            complete: start,
            tick: 0,
            is_running: start >= placement.first_epoch,
            is_idle: false,
            is_paused: false,
            last_change_time: None,
            is_changing: members.clone().map(|server| (server, true)).collect(),
            last_changed_epoch: placement.first_epoch,
            idle_ticks: BTreeMap::new(),
            is_halted: catalog.get_halting_fault().is_some(),
            is_recorded: false,
            is_cut_known: !is_inherited,
            last_cut_time: None,
            has_several_hosts: false,
            pacer: Pacer::default(),
            cut_slots: CutSlots::default(),
            demand_policy: DemandPolicy::default(),
            demand_interval: None,
            has_new_results: false,
            tracer: Tracer::default(),
            needs_cut: false,
            needs_repair_cut: false,
            is_budget_low: false,
            has_changes: false,
            unfenced: members.filter(|_| is_inherited).collect(),
            unnotified: BTreeSet::new(),
            unloaded: BTreeSet::new(),
            loading_targets: BTreeSet::new(),
            handoff_cut_time: Time::ZERO,
            backlogged: BTreeSet::new(),
            open: BTreeMap::new(),
            due_totals: Vec::new(),
            audited: None,
            audited_epoch: start,
            max_id_count: 0,
            fault: None,
        };
        rounds.set_placement(placement);
        rounds.unloaded = rounds.get_owners(start + 1).clone();
        rounds
    }

    /// Adopts another placement of the same generation.
    pub(super) fn set_placement(&mut self, placement: Arc<Placement>) {
        self.owners = [0, Epoch::MAX].map(|epoch| Arc::new(Ownership::new(&placement, epoch)));
        self.open.values_mut().for_each(|it| it.forget_split_groups(&self.owners[0]));
        self.unfenced.retain(|server| placement.members.contains_key(server));
        self.backlogged.retain(|server| placement.members.contains_key(server));
        self.pacer.retain_servers(|server| placement.members.contains_key(server));
        let nodes = placement.topology.nodes.keys();
        self.nodes = nodes.map(|node| (*node, placement.members.get(node).copied())).collect();
        self.has_several_hosts = placement.topology.count_hosts() > 1;
        let previous = std::mem::replace(&mut self.placement, placement);
        if !previous.has_same_groups(&self.placement) {
            self.groups_version = self.placement.version;
        }
        self.idle_ticks.clear();
        if previous.version != self.placement.version && previous.handoff == self.placement.handoff
        {
            return;
        }
        self.last_epoch_version = self.placement.version;
        let members = self.placement.members.keys().copied();
        self.unnotified = members
            .filter(|it| self.get_last_epoch().is_some() && self.is_essential(*it))
            .collect();
        if self.get_last_epoch().is_none() {
            self.loading_targets.clear();
        }
    }

    /// Adopts the newest complete snapshot, which supersedes the open ones before it.
    pub(super) fn set_complete(&mut self, epoch: Epoch) {
        if epoch > self.complete {
            self.complete = epoch;
            self.sealed = self.sealed.max(epoch);
            self.is_running = true;
            self.open = self.open.split_off(&(epoch + 1));
        }
    }

    fn get_last_epoch(&self) -> Option<Epoch> {
        self.placement.handoff.as_ref().and_then(|handoff| handoff.last_epoch)
    }

    pub(super) fn get_owners(&self, epoch: Epoch) -> &BTreeSet<NodeId> {
        &self.get_ownership(epoch).owners
    }

    fn get_ownership(&self, epoch: Epoch) -> &Arc<Ownership> {
        &self.owners[usize::from(self.get_last_epoch().is_some_and(|last| epoch > last))]
    }

    /// Returns whether the loss of `server` needs a rollback.
    pub(super) fn is_essential(&self, server: NodeId) -> bool {
        self.owners.iter().any(|ownership| ownership.is_owner(server))
    }

    pub(super) fn is_fenced(&self) -> bool {
        self.unfenced.is_empty()
    }

    /// `status` has this leader's term, and is the newest of a member in this generation.
    pub(super) fn handle_status(&mut self, now: Time, server: NodeId, status: &ServerStatus) {
        if status.epoch > self.complete + MAX_OPEN_SNAPSHOTS + 1 {
            return;
        }
        while self.cut + 1 < status.epoch {
            self.open_snapshot(now);
            self.is_running |= self.placement.base != 0;
        }
        self.unfenced.remove(&server);
        match status.has_large_backlog {
            true => self.backlogged.insert(server),
            false => self.backlogged.remove(&server),
        };
        self.is_changing.insert(server, status.unchanged_since.is_none());
        self.last_changed_epoch = self.last_changed_epoch.max(status.unchanged_since.unwrap_or(0));
        match status.unchanged_since.is_some_and(|epoch| epoch <= self.complete) {
            true => self.idle_ticks.insert(server, status.finished_tick),
            false => self.idle_ticks.remove(&server),
        };
        self.pacer.record_host_interval(server, status.host_interval);
        self.cut_slots.record_tick_end(now, status.aligned_tick_end);
        if status.placement_version >= self.last_epoch_version {
            self.unnotified.remove(&server);
        }
        self.tick = self.tick.max(status.tick);
        if let Some(fault) = &status.fault {
            self.fault.get_or_insert_with(|| format!("{server} reported: {fault}"));
        }
        if status.is_loaded && self.get_last_epoch().is_none_or(|last| status.epoch > last) {
            self.loading_targets.remove(&server);
        }
        if status.epoch == self.cut + 1 {
            self.handle_current_status(server, status);
        }
        for counts in &status.batch_counts {
            let Some(snapshot) = self.open.get_mut(&counts.epoch) else { continue };
            let totals = snapshot.record_counts(server, counts).into_iter();
            self.due_totals.extend(totals.map(|(receiver, total)| (receiver, counts.epoch, total)));
        }
        self.record_seal(server, status.sealed);
        for part in &status.parts {
            if self.open.get_mut(&part.epoch).is_some_and(|it| it.record_part(now, server, part)) {
                self.audit_snapshot(part.epoch);
            }
        }
    }

    pub(super) fn handle_store_report(
        &mut self,
        now: Time,
        store: NodeId,
        report: &StoreReport,
        defects: Defects,
    ) {
        let placement = self.placement.clone();
        // Each step of a handoff is a placement, and would otherwise void the reports that are under way.
        let (history, version) = report.placement;
        if history != placement.get_id().0
            || !(self.groups_version..=placement.version).contains(&version)
        {
            return;
        }
        for (epoch, index) in report.synced.iter().map(|(epoch, index)| (*epoch, *index as usize)) {
            let (Some(snapshot), Some(group)) =
                (self.open.get_mut(&epoch), placement.groups.get(index))
            else {
                continue;
            };
            let quorum =
                if defects.contains(Defect::SkipReportQuorum) { 1 } else { group.get_quorum() };
            if snapshot.record_replica(now, store, index, (&group.stores, quorum)) {
                self.audit_snapshot(epoch);
            }
        }
    }

    fn handle_current_status(&mut self, server: NodeId, status: &ServerStatus) {
        self.needs_cut |= status.needs_cut;
        self.needs_repair_cut |= status.needs_repair_cut;
        self.is_budget_low |= status.is_budget_low;
        self.has_changes |= status.has_changes;
        self.has_new_results |= status.has_new_results;
        if status.is_loaded {
            self.unloaded.remove(&server);
            self.start_if_ready(&server);
        }
    }

    pub(super) fn set_recorded(&mut self) {
        self.is_recorded = true;
        self.start_if_ready(&"the stores");
    }

    fn start_if_ready(&mut self, reporter: &dyn Display) {
        let may_run = self.placement.base != 0 && self.is_recorded && !self.is_halted;
        if may_run && self.unloaded.is_empty() && !std::mem::replace(&mut self.is_running, true) {
            let generation = self.placement.generation;
            tracing::info!("generation {generation} runs, after waiting last for {reporter}");
        }
    }

    /// Takes the totals that the leader of `term` has to send, with their receivers.
    pub(super) fn drain_totals(&mut self, term: u64) -> impl Iterator<Item = (NodeId, BatchTotal)> {
        let (generation, sealed) = (self.placement.generation, self.sealed);
        self.due_totals.drain(..).map(move |(server, epoch, batch_count)| {
            (server, BatchTotal { term, generation, epoch, batch_count, sealed })
        })
    }

    fn record_seal(&mut self, server: NodeId, sealed: Epoch) {
        for (epoch, snapshot) in self.open.range_mut(..=sealed) {
            if snapshot.record_seal(server) && *epoch == self.sealed + 1 {
                self.sealed = *epoch;
            }
        }
    }

    fn report_fault(&mut self, epoch: Epoch, violation: String) {
        self.fault.get_or_insert_with(|| format!("snapshot {epoch}: {violation}"));
    }

    /// Every part of the open snapshot `epoch` is durable, and has been reported.
    fn audit_snapshot(&mut self, epoch: Epoch) {
        let snapshot = &self.open[&epoch];
        let timelines = snapshot.list_timelines();
        self.pacer.record_round_trip(
            snapshot.cut_time,
            find_median(timelines.iter().map(|[(_, cut), ..]| *cut)),
        );
        let seal_times = timelines.iter().map(|[_, (_, seal), _]| *seal);
        self.cut_slots.record_seal_time(seal_times.max().unwrap_or_default());
        self.tracer.record_parts(epoch, snapshot.cut_time, timelines);
        let audit = &snapshot.audit;
        if let Err(violation) = audit.check(self.placement.shards.len()) {
            return self.report_fault(epoch, violation);
        }
        if self.audited_epoch > epoch {
            return;
        }
        self.audited_epoch = epoch;
        self.max_id_count = self.max_id_count.max(audit.max_id_count);
        let change_time = self.last_change_time.get_or_insert(snapshot.cut_time);
        if snapshot.change_count > 0 || audit.in_flight.count > 0 {
            *change_time = snapshot.cut_time.max(*change_time);
            self.last_changed_epoch = self.last_changed_epoch.max(epoch);
        }
        self.is_paused = snapshot.cut_time >= *change_time + IDLE_DELAY;
        self.is_idle = self.is_paused && epoch == self.cut;
        self.audited = Some(add_totals(snapshot.info.clone(), audit));
    }

    /// Returns whether nothing is known to have changed since the newest complete snapshot.
    pub(super) fn is_fully_saved(&self) -> bool {
        self.is_idle && !self.has_changes && self.complete >= self.cut
    }

    /// Returns a complete snapshot after which nothing is known to have changed, if the world is idle.
    /// The servers remember their last changes, so the result outlasts a change of the leader.
    pub(super) fn find_unchanged_since(&self) -> Option<Epoch> {
        let is_reported = self.placement.handoff.is_none()
            && self.last_changed_epoch <= self.complete
            && self.get_owners(Epoch::MAX).iter().all(|it| self.is_changing.get(it) != Some(&true));
        (is_reported.then_some(self.last_changed_epoch))
            .or(self.is_fully_saved().then_some(self.complete))
    }

    /// Returns when the cut of the next snapshot was due, and the servers for which that snapshot waits.
    pub(super) fn find_awaited_servers(
        &self,
        interval: Duration,
    ) -> Option<(Time, BTreeSet<NodeId>)> {
        if let Some(oldest) = self.open.values().next() {
            return Some((oldest.cut_time, oldest.list_awaited_owners()));
        }
        let servers = &(&self.unloaded | &self.loading_targets) | &self.unnotified;
        let due_time = self.last_cut_time?.saturating_add(interval);
        (self.has_changes && !servers.is_empty()).then_some((due_time, servers))
    }

    /// Returns the snapshot to commit as complete, if there is one.
    pub(super) fn take_audited(&mut self) -> Option<SnapshotInfo> {
        self.audited.take().filter(|info| info.id > self.complete && self.fault.is_none())
    }

    /// Returns the change that makes [`Catalog::id_count`] cover the audited snapshots, if needed.
    pub(super) fn plan_id_count(&self, catalog: &Catalog) -> Option<Change> {
        catalog.plan_id_count(self.max_id_count)
    }

    /// Returns the change that saves the time of a world that takes no snapshots, if one is due.
    pub(super) fn plan_idle_tick(&self, catalog: &Catalog) -> Option<Vec<Change>> {
        let owners = self.get_owners(Epoch::MAX).iter();
        let tick = *owners.map(|server| self.idle_ticks.get(server)).min()??;
        let is_due = self.placement.handoff.is_none()
            && self.fault.is_none()
            && catalog.newest.id >= self.placement.first_epoch
            && tick >= catalog.idle_tick.max(catalog.newest.tick) + IDLE_TICK_STEP;
        is_due.then(|| vec![Change::SetIdleTick(tick)])
    }

    pub(super) fn update_demand_interval(&mut self, settings: &SnapshotSettings) {
        let size = (self.get_owners(self.cut + 1), self.placement.shards.len());
        let min_interval = self.pacer.get_min_interval();
        self.demand_interval = self.demand_policy.compute_interval(settings, size, min_interval);
    }

    /// Returns when the next cut is due, or `None` while it depends on a status or a commit.
    /// `requested_epoch` is the highest epoch that an admin request waits for.
    pub(super) fn get_next_cut_time(
        &self,
        interval: Duration,
        requested_epoch: Epoch,
    ) -> Option<Time> {
        let is_urgent = self.needs_cut || !self.is_cut_known;
        let max_open_count = match is_urgent {
            true if self.needs_repair_cut => MAX_OPEN_SNAPSHOTS,
            true => URGENT_OPEN_SNAPSHOTS,
            false if self.backlogged.is_empty() => USUAL_OPEN_SNAPSHOTS,
            false => 1,
        };
        let is_handoff = self.get_last_epoch() == Some(self.cut + 1);
        let is_handoff_due = self.get_last_epoch().is_some_and(|last| last > self.cut);
        // A new world is cut before it runs: once for its bases, and then as its servers ask.
        let is_creation = self.placement.base == 0 && (self.last_cut_time.is_none() || is_urgent);
        let is_possible = (self.is_running || is_creation && !self.is_halted)
            && self.fault.is_none()
            && self.is_fenced()
            && self.unloaded.is_empty()
            && self.cut - self.complete < max_open_count
            && (!is_handoff || self.unnotified.is_empty())
            && (!is_urgent || self.loading_targets.is_empty());
        if !is_possible {
            return None;
        }
        let interval =
            if self.is_budget_low { interval.min(LOW_BUDGET_INTERVAL) } else { interval };
        let is_demanded =
            self.has_new_results && self.cut - self.complete < ON_DEMAND_OPEN_SNAPSHOTS;
        let interval = self.demand_interval.filter(|_| is_demanded).unwrap_or(interval);
        let interval = if is_handoff_due { interval.min(TICK_PERIOD) } else { interval };
        let is_requested = requested_epoch > self.cut && self.loading_targets.is_empty();
        let time = match self.last_cut_time {
            _ if is_urgent || is_requested => Some(Time::ZERO),
            None => Some(Time::ZERO),
            Some(_) if self.is_paused && !self.has_changes && !is_handoff_due => None,
            Some(time) => {
                let oldest_time = self.open.values().next().map_or(time, |oldest| oldest.cut_time);
                let age = time.saturating_sub(oldest_time + self.get_lead_time(interval));
                let spacing = age / CUTS_PER_ROUND;
                let interval = interval.max(spacing).max(self.pacer.get_min_interval());
                let slot = self.cut_slots.find_next_slot(time, interval);
                Some(slot.unwrap_or(time.saturating_add(interval)))
            }
        };
        let max_time = self.handoff_cut_time + MAX_TARGET_LOAD_TIME;
        time.filter(|time| self.loading_targets.is_empty() || *time <= max_time)
    }

    /// Returns the last epoch for a handoff. Its cut waits until every owner has confirmed it, which takes
    /// about half a round, so the cuts of that time precede it.
    pub(super) fn choose_last_epoch(&self) -> Epoch {
        self.cut + 1 + (self.cut - self.complete) / 2
    }

    /// Returns how long before its time a cut is announced.
    pub(super) fn get_lead_time(&self, interval: Duration) -> Duration {
        let interval = interval.max(self.pacer.get_min_interval());
        match self.has_several_hosts && self.demand_interval.is_none() {
            true => MAX_CUT_LEAD_TIME.min(interval.saturating_mul(MAX_SCHEDULED_CUT_COUNT)),
            false => Duration::ZERO,
        }
    }

    /// Returns the newest cut whose time has come.
    pub(super) fn find_due_cut(&self, now: Time) -> Epoch {
        self.cut - self.open.values().rev().take_while(|it| it.cut_time > now).count() as u64
    }

    /// Announces a cut at `time`, or with the last one if that is later.
    pub(super) fn announce_cut(&mut self, time: Time) {
        let time = time.max(self.last_cut_time.unwrap_or(time));
        self.open_snapshot(time);
        self.is_cut_known = true;
        self.last_cut_time = Some(time);
    }

    fn open_snapshot(&mut self, now: Time) {
        self.cut += 1;
        if let Some(handoff) = &self.placement.handoff
            && handoff.last_epoch == Some(self.cut)
        {
            self.loading_targets = handoff.targets.values().copied().collect();
            self.handoff_cut_time = now;
        }
        if self.has_changes {
            (self.is_paused, self.last_change_time) = (false, Some(now));
        }
        (self.needs_cut, self.has_changes, self.is_idle) = (false, false, false);
        (self.needs_repair_cut, self.is_budget_low, self.has_new_results) = (false, false, false);
        let (id, generation, tick) = (self.cut, self.placement.generation, self.tick);
        let info = SnapshotInfo { id, generation, tick, ..SnapshotInfo::default() };
        self.open.insert(id, OpenSnapshot::new(now, self.get_ownership(id).clone(), info));
    }
}
