//! The leader's loop: reads status messages, chooses the next proposal, and announces the result.

use std::collections::BTreeSet;
use std::time::Duration;

use super::admin::{self, Admin};
use super::broadcast::Broadcaster;
use super::catalog::{Catalog, Change};
use super::consensus::RaftNode;
use super::groups::GroupMaintenance;
use super::handoff::Handoffs;
use super::health::Health;
use super::histories::{LeaderId, is_generation_recorded};
use super::identity::Identity;
use super::observations::Observations;
use super::probation::{Probations, is_on_slow_machine};
use super::queries::Queries;
use super::recovery::{self, Recovery};
use super::retention::{self, Retention};
use super::rounds::Rounds;
use super::splitter::{self, Splitter};
use super::standbys::Standbys;
use super::tickets::Tickets;
use super::{Event, ManagerOptions, reconstruction, status};
use crate::defect::Defect;
use crate::ids::{Epoch, Generation, NodeId, Role};
use crate::inventory::Relation;
use crate::node::{Effects, NodeConfig, Time};
use crate::protocol::Message;
use crate::protocol::admin::{AdminReply, AdminRequest};
use crate::protocol::control::{Directive, MAX_OPEN_SNAPSHOTS, ServerStatus, StoreStatus};
use crate::protocol::probe::Probe;
use crate::quarantine::HandlerReport;

/// The time between two reviews: the decisions that look at every node.
const REVIEW_PERIOD: Duration = Duration::from_millis(50);

/// How long a leader on a slow machine waits after a transfer of its role has failed.
const RESIGNATION_RETRY_DELAY: Duration = Duration::from_secs(2);

pub struct Leader {
    pub term: u64,
    pub identity: Identity,
    /// `unix_time_ms` is the wall clock at `start_time`.
    options: ManagerOptions,
    start_time: Time,
    observed: Observations,
    /// The log index that `observed.rounds` and `requested_epoch` reflect.
    applied_index: u64,
    requested_epoch: Epoch,
    /// The outstanding proposal is a placement, which may name the next cut as a handoff's last.
    is_placement_pending: bool,
    next_review_time: Time,
    /// This leader has offered its role to a manager that may have better connectivity.
    has_resigned: bool,
    next_resignation_time: Time,
    recovery: Recovery,
    groups: GroupMaintenance,
    handoffs: Handoffs,
    probations: Probations,
    splitter: Splitter,
    standbys: Standbys,
    retention: Retention,
    admin: Admin,
    queries: Queries,
    tickets: Tickets,
    broadcaster: Broadcaster,
}

impl Leader {
    pub fn new(
        now: Time,
        raft_node: &RaftNode,
        config: NodeConfig,
        options: ManagerOptions,
    ) -> Self {
        let mut health = Health::new(now, &config.settings.failure);
        if let (Some(previous), Some(placement)) =
            (raft_node.get_previous_leader(), &raft_node.catalog.placement)
        {
            let topology = &placement.topology;
            let is_colocated =
                |server: &NodeId| topology.get_machine(*server) == topology.get_machine(previous);
            health.inherit_silence(
                topology.list_nodes(Role::Server).filter(is_colocated),
                raft_node.get_silence(now, previous),
            );
        }
        let unix_time_ms = options.unix_time_ms;
        let leader_id = LeaderId {
            incarnation: config.incarnation,
            term: raft_node.get_term(),
            defects: config.defects,
        };
        Self {
            term: raft_node.get_term(),
            identity: Identity::default(),
            options,
            start_time: now,
            observed: Observations {
                config,
                leader_id,
                health,
                rounds: None,
                unix_time_ms,
                staleness: None,
                has_found_fork: false,
                inventory_request_time: Duration::ZERO,
            },
            applied_index: 0,
            requested_epoch: 0,
            is_placement_pending: false,
            next_review_time: now,
            has_resigned: false,
            next_resignation_time: now + RESIGNATION_RETRY_DELAY,
            recovery: Recovery::default(),
            groups: GroupMaintenance::default(),
            handoffs: Handoffs::default(),
            probations: Probations::default(),
            splitter: Splitter::default(),
            standbys: Standbys::default(),
            retention: Retention::default(),
            admin: Admin::default(),
            queries: Queries::default(),
            tickets: Tickets::default(),
            broadcaster: Broadcaster::default(),
        }
    }

    pub fn handle_message(
        &mut self,
        now: Time,
        from: NodeId,
        message: Message,
        raft_node: &mut RaftNode,
        effects: &mut Effects<Event>,
    ) {
        self.follow_catalog(raft_node);
        let catalog = &raft_node.catalog;
        let is_known = self.observed.get_topology().nodes.contains_key(&from);
        let version = match (from.role, message) {
            (Role::Server, Message::ServerStatus(status)) if is_known => {
                let version = status.placement_version;
                self.handle_server_status(now, from, *status, catalog);
                version
            }
            (Role::Store, Message::StoreStatus(status)) if is_known => {
                let version = status.placement_version;
                self.check_store(from, &status, catalog);
                self.observed.health.record_store(from, *status);
                self.check_generation_record(catalog);
                version
            }
            (Role::Store, Message::StoreReport(report)) => {
                if let Some(rounds) = &mut self.observed.rounds {
                    rounds.handle_store_report(now, from, &report, self.observed.config.defects);
                }
                return;
            }
            (Role::Gateway, Message::GatewayStatus(status)) if is_known => {
                self.observed.health.record_gateway(from, status);
                status.placement_version
            }
            (Role::Gateway, Message::TicketRequest { request_id, count }) => {
                return self.tickets.add_request(from, request_id, count);
            }
            (_, Message::Probe(probe)) => return self.handle_probe(now, *probe, effects),
            (_, Message::AdminRequest { request_id, request }) => {
                let key = (from, request_id);
                if let AdminRequest::ReportHandler(report) = request {
                    self.handle_handler_report(report, catalog);
                }
                return match request {
                    AdminRequest::GetStatus | AdminRequest::ListSnapshots => {
                        self.queries.add_query(key, request);
                    }
                    request => self.serve_admin_request(now, key, request, raft_node, effects),
                };
            }
            _ => return,
        };
        if let Some(rounds) = &self.observed.rounds
            && version < rounds.placement.version
            && self.observed.is_authoritative(catalog)
        {
            self.broadcaster.resend_placement(now, from, &rounds.placement, effects);
        }
    }

    fn handle_server_status(
        &mut self,
        now: Time,
        server: NodeId,
        status: ServerStatus,
        catalog: &Catalog,
    ) {
        // A server that has not seen this term may still follow an earlier leader.
        if status.term != self.term {
            return;
        }
        let first_epoch = catalog.placement.as_ref().map_or(0, |placement| placement.first_epoch);
        let implied_complete = status.epoch.saturating_sub(MAX_OPEN_SNAPSHOTS + 1);
        let implied_complete = if implied_complete < first_epoch { 0 } else { implied_complete };
        let known = (status.generation, implied_complete);
        self.check_staleness(server, status.placement_version, known, catalog);
        self.probations.lateness.record_status(now, server, &status);
        let Observations { health, rounds, .. } = &mut self.observed;
        if health.get_incarnation(server) != Some(status.incarnation) {
            self.next_review_time = self.next_review_time.min(now + recovery::GATHER_DELAY);
        }
        if health.record_server(server, status)
            && let Some(rounds) = rounds
            && let Some(status) = health.get_member_status(&rounds.placement, server)
        {
            rounds.handle_status(now, server, status);
        }
    }

    /// Lets the generation run once the stores have recorded it.
    fn check_generation_record(&mut self, catalog: &Catalog) {
        let context = self.observed.get_context(catalog).filter(|it| !it.rounds.is_running);
        if context.is_some_and(is_generation_recorded) {
            self.observed.rounds.iter_mut().for_each(Rounds::set_recorded);
        }
    }

    /// Compares the catalog with a store: by ancestry, and within one history by numbers.
    fn check_store(&mut self, store: NodeId, status: &StoreStatus, catalog: &Catalog) {
        let complete = status.newest_known.1;
        let relation = status.inventory.as_ref().zip(catalog.placement.as_ref()).map(
            |(inventory, placement)| inventory.catalog_copy.compare(complete, &placement.lineage),
        );
        if relation != Some(Relation::Diverged) {
            self.check_staleness(store, status.placement_version, status.newest_known, catalog);
        } else if !catalog.is_recovered
            && !self.observed.has_found_fork
            && !self.observed.config.defects.contains(Defect::IgnoreFork)
        {
            tracing::error!("{store} has snapshot {complete}, which this history does not know");
            (self.observed.has_found_fork, self.next_review_time) = (true, Time::ZERO);
            self.observed.inventory_request_time = self.observed.health.clock;
        }
    }

    /// Compares the catalog with a placement version, generation and snapshot that `node` has seen.
    fn check_staleness(
        &mut self,
        node: NodeId,
        version: u64,
        (generation, complete): (Generation, Epoch),
        catalog: &Catalog,
    ) {
        let known =
            (catalog.get_placement_version(), catalog.get_generation(), catalog.highest_epoch);
        // The lineage accounts for the snapshots of earlier histories, which a recovery may not count.
        let history = catalog.placement.as_ref().map(|it| it.lineage.get_current());
        let is_own = history.is_none_or(|history| complete >= history.first_epoch);
        let is_ahead = version > known.0 || generation > known.1 || is_own && complete > known.2;
        if is_ahead && self.observed.is_authoritative(catalog) {
            let reason = format!(
                "{node} knows placement {version}, generation {generation} and snapshot \
                 {complete}, but the catalog ends at placement {}, generation {} and snapshot {}; \
                 start a manager that has the newer catalog, or run `manager recover`",
                known.0, known.1, known.2
            );
            tracing::warn!("{reason}");
            self.observed.staleness = Some((reason, self.observed.health.clock));
        }
    }

    fn handle_handler_report(&mut self, report: HandlerReport, catalog: &Catalog) {
        let health = &mut self.observed.health;
        if !self.recovery.quarantine.record_report(report, health) {
            return;
        }
        self.next_review_time = Time::ZERO;
        let member = catalog.placement.as_ref().and_then(|it| it.members.get(&report.server));
        if let Some(member) = member.filter(|member| member.incarnation == report.incarnation) {
            health.aborting_members.insert(report.server, *member);
        }
    }

    fn handle_probe(&mut self, now: Time, probe: Probe, effects: &mut Effects<Event>) {
        if !probe.has_returned() {
            return probe.forward(effects);
        }
        self.probations.self_test.handle_probe(now, &probe);
        if self.recovery.handle_probe(&probe, &self.observed.health) {
            self.next_review_time = Time::ZERO;
        }
    }

    pub fn handle_refusal(&mut self, peer: NodeId) {
        let is_known = self.observed.get_topology().nodes.contains_key(&peer);
        if is_known && self.observed.health.record_refusal(peer) && peer.role == Role::Server {
            // The heartbeat provokes a refusal from every other server that exited with this one.
            self.broadcaster.schedule_immediate_heartbeat();
            self.next_review_time = Time::ZERO;
        }
    }

    fn serve_admin_request(
        &mut self,
        now: Time,
        key @ (tool, request_id): (NodeId, u64),
        request: AdminRequest,
        raft_node: &RaftNode,
        effects: &mut Effects<Event>,
    ) {
        if let Some(reply) = self.answer_admin_request(now, key, request, raft_node) {
            effects.send(tool, Message::AdminReply { request_id, reply });
        }
    }

    /// Returns `None` if the answer waits for the next `poll`.
    fn answer_admin_request(
        &mut self,
        now: Time,
        key: (NodeId, u64),
        request: AdminRequest,
        raft_node: &RaftNode,
    ) -> Option<AdminReply> {
        if !raft_node.has_quorum_contact(now) {
            let reason = format!("{} has lost contact with its quorum", self.observed.config.id);
            return Some(AdminReply::NotLeader { leader: None, reason });
        }
        let (observed, recovery) = (&self.observed, &self.recovery);
        match request {
            AdminRequest::GetStatus | AdminRequest::ListSnapshots
                if status::is_catalog_unverified(observed, now - self.start_time) =>
            {
                let reason =
                    format!("{} is comparing its catalog with the stores", observed.config.id);
                Some(AdminReply::NotLeader { leader: None, reason })
            }
            AdminRequest::GetStatus => {
                let mut status = status::build_status(now, observed, recovery, raft_node);
                self.identity.report_foreign_peers(now, &mut status);
                if let Some(context) = observed.get_context(&raft_node.catalog) {
                    status.warnings.extend(self.probations.list_warnings(context));
                }
                Some(AdminReply::Status(Box::new(status)))
            }
            AdminRequest::ListSnapshots => {
                Some(AdminReply::Snapshots(retention::list_snapshots(&raft_node.catalog)))
            }
            AdminRequest::FinishRecovery(choice) if raft_node.catalog.is_recovered => {
                let branches = reconstruction::collect_branches(observed, &raft_node.catalog);
                let has_inventory_timed_out = observed.health.clock
                    > observed.inventory_request_time + observed.health.timeout;
                match branches.find_chosen(choice.history) {
                    Err(reason) if has_inventory_timed_out => {
                        return Some(AdminReply::Failed(reason));
                    }
                    Err(_) => {}
                    Ok(_) => self.recovery.choice = Some(choice),
                }
                Some(AdminReply::Pending { finished_steps: 0, total_steps: 1 })
            }
            request => self.admin.add_request(key, request, observed.health.clock),
        }
    }

    /// Brings the rounds up to date with the entries that were applied since the last call.
    fn follow_catalog(&mut self, raft_node: &RaftNode) {
        if raft_node.applied_index == self.applied_index {
            return;
        }
        let is_takeover = self.applied_index == 0;
        self.applied_index = raft_node.applied_index;
        self.admin.needs_evaluation = true;
        let catalog = &raft_node.catalog;
        if catalog.is_recovered {
            (self.observed.has_found_fork, self.observed.staleness) = (false, None);
        }
        self.requested_epoch = admin::get_requested_epoch(catalog);
        let Some(placement) = &catalog.placement else { return };
        match &mut self.observed.rounds {
            Some(rounds) if rounds.placement.version == placement.version => {}
            Some(rounds) if rounds.placement.generation == placement.generation => {
                rounds.set_placement(placement.clone());
                self.observed.health.forget_removed_nodes(&placement.topology);
            }
            rounds => {
                let mut tracer = rounds.take().map(|rounds| rounds.tracer).unwrap_or_default();
                tracer.forget_uncommitted();
                rounds.insert(Rounds::new(placement.clone(), catalog, is_takeover)).tracer = tracer;
            }
        }
        if let Some(rounds) = &mut self.observed.rounds {
            rounds.set_complete(catalog.newest.id);
        }
    }

    /// Returns the time of the next call.
    pub fn poll(
        &mut self,
        now: Time,
        raft_node: &mut RaftNode,
        effects: &mut Effects<Event>,
    ) -> Time {
        let has_quorum_contact = raft_node.has_quorum_contact(now);
        self.observed.health.advance_clock(now, has_quorum_contact);
        self.observed.unix_time_ms =
            self.options.unix_time_ms + (now - self.start_time).as_millis() as u64;
        self.follow_catalog(raft_node);
        if let Some(rounds) = &mut self.observed.rounds {
            let totals = rounds.drain_totals(self.term);
            effects
                .sends
                .extend(totals.map(|(server, total)| (server, Message::BatchTotal(total))));
            let (complete, id) = (raft_node.catalog.newest.id, self.observed.config.id);
            rounds.tracer.poll(now, complete, id, &rounds.placement.topology);
        }
        if let Some(context) = self.observed.get_context(&raft_node.catalog) {
            self.probations.measure_lateness(now, self.observed.config.id, context, effects);
        }
        let mut deadline = Time::MAX;
        if raft_node.can_propose() && has_quorum_contact {
            self.is_placement_pending = false;
            self.propose_next_entry(now, raft_node, effects);
            let Observations { config, health, .. } = &self.observed;
            self.recovery.send_probes(config.id, health, effects);
            deadline = self.next_review_time.max(now + Duration::from_millis(1));
        }
        let node_count = self.observed.get_topology().nodes.len();
        if let Some((key, request)) = self.queries.pop_query(now, node_count) {
            self.serve_admin_request(now, key, request, raft_node, effects);
        }
        deadline = deadline.min(self.queries.get_deadline());
        let is_authoritative = self.observed.is_authoritative(&raft_node.catalog);
        if is_authoritative && !self.is_placement_pending {
            deadline = deadline.min(self.cut_if_due(now));
        }
        let rounds = self.observed.rounds.as_ref().filter(|_| is_authoritative);
        self.tickets.serve_requests(
            self.observed.leader_id,
            rounds,
            &self.observed.health,
            raft_node,
            effects,
        );
        let directive = build_directive(now, self.term, rounds, &raft_node.catalog);
        let placement = rounds.map(|rounds| &rounds.placement);
        if let Some(placement) = placement {
            let health = &self.observed.health;
            let is_silent = |node: NodeId| match node.role {
                Role::Manager => !raft_node.is_in_contact(now, node),
                _ => health.get_silence(node) > health.timeout,
            };
            self.broadcaster.send_to_silent_node(now, placement, is_silent, effects);
        }
        deadline.min(self.broadcaster.poll(now, directive, placement, &self.observed, effects))
    }

    /// Returns when the next cut is due.
    fn cut_if_due(&mut self, now: Time) -> Time {
        let Some(rounds) = &mut self.observed.rounds else { return Time::MAX };
        let interval = Duration::from_millis(self.observed.config.settings.snapshot.interval_ms);
        let awaited_epoch = self.admin.awaited_epoch.max(self.groups.awaited_epoch);
        match rounds.get_next_cut_time(interval, self.requested_epoch.max(awaited_epoch)) {
            Some(time) if time <= now => {
                rounds.announce_cut(now);
                rounds.get_next_cut_time(interval, 0)
            }
            time => time,
        }
        .unwrap_or(Time::MAX)
    }

    /// Completions come last, because at a short interval one is nearly always ready.
    fn propose_next_entry(
        &mut self,
        now: Time,
        raft_node: &mut RaftNode,
        effects: &mut Effects<Event>,
    ) {
        let is_review_due = now >= self.next_review_time;
        if is_review_due {
            self.next_review_time = now + REVIEW_PERIOD;
            self.admin.needs_evaluation = true;
            self.observed.health.adapt_timeout();
            self.review_managers(now, raft_node);
            if let Some(context) = self.observed.get_context(&raft_node.catalog) {
                self.recovery.preloads.review(context, effects);
            }
            if !raft_node.can_propose() {
                return;
            }
        }
        let changes = (is_review_due
            .then(|| self.plan_recovery(now, &raft_node.catalog))
            .flatten())
        .or_else(|| {
            let (observed, catalog) = (&self.observed, &raft_node.catalog);
            self.admin.serve_requests(
                observed,
                catalog,
                &self.recovery,
                &mut self.retention,
                effects,
            )
        })
        .or_else(|| is_review_due.then(|| self.plan_maintenance(now, raft_node, effects)).flatten())
        .or_else(|| self.plan_completion(&raft_node.catalog));
        if let Some(mut changes) = changes {
            self.identity.assign_world(self.observed.config.incarnation, &mut changes);
            let is_placement = |change: &Change| matches!(change, Change::SetPlacement(_));
            self.is_placement_pending = changes.iter().any(is_placement);
            raft_node.propose_changes(&changes);
        }
    }

    fn review_managers(&mut self, now: Time, raft_node: &mut RaftNode) {
        let health = &self.observed.health;
        if !self.has_resigned && health.is_isolated() {
            tracing::warn!("most nodes are silent, so another manager should take over");
            self.has_resigned = true;
            return raft_node.resign(now);
        }
        let is_slow = |manager| is_on_slow_machine(&raft_node.catalog, manager);
        let is_better = |voter| !is_slow(voter) && raft_node.is_in_contact(now, voter);
        if now >= self.next_resignation_time
            && is_slow(self.observed.config.id)
            && raft_node.list_voters().into_iter().any(is_better)
        {
            self.next_resignation_time = now + RESIGNATION_RETRY_DELAY;
            return raft_node.resign(now);
        }
        let managers = self.observed.get_topology().list_nodes(Role::Manager);
        let managers: BTreeSet<_> =
            managers.filter(|manager| !raft_node.catalog.is_departing(*manager)).collect();
        raft_node.update_membership(now, health, &managers, self.observed.get_voter_count());
    }

    fn plan_recovery(&mut self, now: Time, catalog: &Catalog) -> Option<Vec<Change>> {
        if self.observed.has_found_fork {
            return Some(vec![Change::RecordFork]);
        }
        if self.observed.staleness.is_some() {
            return None;
        }
        let changes = self.recovery.plan_changes(&self.observed, catalog, &self.options);
        if self.recovery.is_gathering {
            self.next_review_time = now + recovery::GATHER_DELAY;
        }
        changes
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
        let is_steady = context.rounds.is_fenced() && !self.recovery.is_pending();
        if is_steady {
            let orders = self.splitter.plan_orders(context).into_iter();
            effects.sends.extend(orders.map(|order| splitter::address_order(context, order)));
        }
        let splitting = &self.splitter.affected_servers;
        self.groups
            .plan_changes(context)
            .or_else(|| is_steady.then(|| self.probations.plan_changes(context)).flatten())
            .or_else(|| is_steady.then(|| self.handoffs.plan_changes(context, splitting)).flatten())
            .or_else(|| is_steady.then(|| admin::finish_rewrite(context)).flatten())
            .or_else(|| admin::finish_topology_change(context, &raft_node.list_members()))
            .or_else(|| {
                let allocator = self.options.node_allocator.as_deref().filter(|_| is_steady)?;
                self.standbys
                    .plan_changes(context, allocator, |peer| raft_node.is_in_contact(now, peer))
            })
            .or_else(|| self.retention.plan_changes(context))
    }

    fn plan_completion(&mut self, catalog: &Catalog) -> Option<Vec<Change>> {
        let is_authoritative = self.observed.is_authoritative(catalog);
        let mut info =
            self.observed.rounds.as_mut().filter(|_| is_authoritative)?.take_audited()?;
        info.unix_time_ms = self.observed.unix_time_ms;
        let context = self.observed.get_context(catalog)?;
        let mut changes = vec![Change::Complete(info.clone())];
        changes.extend(context.rounds.plan_id_count(catalog));
        changes.extend(retention::retain_if_due(context, &info));
        changes.extend(admin::fulfill_orders(catalog, &info));
        Some(changes)
    }
}

/// Without `rounds`, the directive only tells nodes where to send their status.
fn build_directive(
    send_time: Time,
    term: u64,
    rounds: Option<&Rounds>,
    catalog: &Catalog,
) -> Directive {
    let Some(rounds) = rounds else { return Directive { term, send_time, ..Directive::default() } };
    let placement = &rounds.placement;
    let if_announced = |epoch| if epoch >= placement.first_epoch { epoch } else { 0 };
    Directive {
        term,
        history: placement.lineage.get_current().id,
        generation: placement.generation,
        placement_version: placement.version,
        is_running: rounds.is_running,
        is_idle: rounds.is_idle,
        cut: if_announced(rounds.cut),
        sealed: if_announced(rounds.sealed),
        complete: catalog.newest.id,
        tick: rounds.tick,
        min_interval_ms: rounds.pacer.get_min_interval().as_millis() as u32,
        rewrite_id: catalog.get_rewrite_id().unwrap_or(0),
        is_evacuating: (catalog.probations.keys())
            .any(|server| catalog.is_on_probation(*server) && rounds.is_essential(*server)),
        send_time,
    }
}
