//! The leader's loop: reads status messages, chooses the next proposal, and announces the result.

mod checkpoint_sender;
mod proposals;
mod requests;
mod statuses;

use std::collections::BTreeMap;
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::node::{Effects, NodeConfig, Time};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, ClusterState};
use worldcut_protocol::protocol::control::Directive;
use worldcut_protocol::protocol::probe::Probe;

pub(super) use self::checkpoint_sender::CheckpointSender;
use super::admin::Admin;
use super::broadcast::Broadcaster;
use super::catalog::RequestKey;
use super::confirmations::ConfirmationQueue;
use super::consensus::RaftNode;
use super::deletion_proofs::DeletionProofs;
use super::groups::GroupMaintenance;
use super::handoff::Handoffs;
use super::health::Health;
use super::histories::LeaderId;
use super::identity::Identity;
use super::logins::Logins;
use super::observations::{LeaderContext, Observations};
use super::patches::Patches;
use super::planned_stops::PlannedStops;
use super::planner::list_stored_sizes;
use super::planner::shards::ShardSizes;
use super::probation::Probations;
use super::queries::Queries;
use super::recovery::Recovery;
use super::result_expiry::ResultExpiry;
use super::retention::Retention;
use super::rounds::Rounds;
use super::snapshot_age::SnapshotAge;
use super::splitter::Splitter;
use super::standbys::Standbys;
use super::tickets::Tickets;
use super::{Event, ManagerOptions, builds, orders};

/// Computing the state visits every server.
const STATE_PERIOD: Duration = Duration::from_millis(250);

pub(super) struct Leader {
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
    next_reconciliation_time: Time,
    /// See [`Directive::is_blocked`]. It is computed again at `next_state_time`.
    is_blocked: bool,
    next_state_time: Time,
    /// This leader has offered its role to a manager that may have better connectivity.
    has_resigned: bool,
    next_resignation_time: Time,
    /// The stores that ignore this leader, since they have seen the term of a forced one, and the
    /// value of [`Health::clock`] at which each last said so.
    superseded_stores: BTreeMap<NodeId, Duration>,
    recovery: Recovery,
    groups: GroupMaintenance,
    deletion_proofs: DeletionProofs,
    handoffs: Handoffs,
    patches: Patches,
    planned_stops: PlannedStops,
    probations: Probations,
    splitter: Splitter,
    standbys: Standbys,
    retention: Retention,
    result_expiry: ResultExpiry,
    checkpoint_sender: CheckpointSender,
    admin: Admin,
    unconfirmed_requests: ConfirmationQueue<(RequestKey, AdminRequest)>,
    queries: Queries,
    tickets: Tickets,
    logins: Logins,
    broadcaster: Broadcaster,
}

impl Leader {
    pub(super) fn new(
        now: Time,
        raft_node: &RaftNode,
        config: NodeConfig,
        options: ManagerOptions,
    ) -> Self {
        let mut health = Health::new(now, &config.settings.failure);
        let has_limit = config.settings.server.max_resident_bytes != 0;
        health.shard_sizes =
            ShardSizes::from_stored(list_stored_sizes(&raft_node.catalog), has_limit);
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
        let mut probations = Probations::default();
        probations.self_test.is_after_transfer = (raft_node.get_previous_leader())
            .is_some_and(|previous| raft_node.is_in_contact(now, previous));
        let (unix_time_ms, mut snapshot_age) = (options.unix_time_ms, SnapshotAge::default());
        snapshot_age.observe_newest(now, unix_time_ms, &raft_node.catalog.newest);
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
                snapshot_age,
                staleness: None,
                has_found_fork: false,
                forked_placement: None,
                needs_recovery: false,
                recovery_cause: None,
                inventory_request_time: Duration::ZERO,
                trust_hash: 0,
            },
            applied_index: 0,
            requested_epoch: 0,
            is_placement_pending: false,
            next_reconciliation_time: now,
            is_blocked: false,
            next_state_time: now,
            has_resigned: false,
            next_resignation_time: now,
            superseded_stores: BTreeMap::new(),
            recovery: Recovery::default(),
            groups: GroupMaintenance::default(),
            deletion_proofs: DeletionProofs::default(),
            handoffs: Handoffs::default(),
            patches: Patches::default(),
            planned_stops: PlannedStops::default(),
            probations,
            splitter: Splitter::default(),
            standbys: Standbys::default(),
            retention: Retention::default(),
            result_expiry: ResultExpiry::default(),
            checkpoint_sender: CheckpointSender::default(),
            admin: Admin::default(),
            unconfirmed_requests: ConfirmationQueue::default(),
            queries: Queries::default(),
            tickets: Tickets::default(),
            logins: Logins::default(),
            broadcaster: Broadcaster::default(),
        }
    }

    pub(super) fn handle_message(
        &mut self,
        now: Time,
        from: NodeId,
        message: Message,
        raft_node: &mut RaftNode,
        effects: &mut Effects<Event>,
    ) {
        self.follow_catalog(raft_node);
        let catalog = &raft_node.catalog;
        let is_known = self.observed.is_in_topology(from);
        let version = match (from.role, message) {
            (Role::Server, Message::ServerStatus(status)) if is_known => {
                let version = status.placement_version;
                self.handle_server_status(now, from, *status, catalog);
                version
            }
            (Role::Store, Message::StoreStatus(status)) if is_known => {
                let version = status.placement_version;
                self.expire_superseded(from, status.incarnation);
                if self.must_ignore_store(from, &status, catalog) {
                    return;
                }
                self.check_store(from, &status, catalog);
                let (term, send_time) = status.directive_echo;
                let round_trip =
                    now.saturating_sub(if term == self.term { send_time } else { now });
                self.observed.health.record_store(from, *status, round_trip);
                self.check_generation_record(catalog);
                if let Some(context) = self.observed.get_context(catalog)
                    && self.observed.is_authoritative(catalog)
                    && let Some(proof) = self.deletion_proofs.handle_status(now, from, context)
                {
                    effects.send(from, Message::DeletionProof(Box::new(proof)));
                }
                version
            }
            (Role::Store, Message::Superseded { term }) if is_known && term >= self.term => {
                return self.record_superseded(from);
            }
            (Role::Store, Message::StoreReport(report)) => {
                if let Some(rounds) = &mut self.observed.rounds {
                    rounds.handle_store_report(now, from, &report, self.observed.config.defects);
                }
                return;
            }
            (Role::Store, Message::ShardAudit(reply)) if is_known => {
                if self.recovery.audits.handle_reply(*reply) {
                    self.next_reconciliation_time = Time::ZERO;
                }
                return;
            }
            (Role::Gateway, Message::GatewayStatus(status)) if is_known => {
                self.observed.health.record_gateway(from, status);
                let serving =
                    self.observed.health.list_serving_gateways(self.observed.get_topology());
                let live = serving.map(|(gateway, _)| gateway);
                if let Some(grant) = self.logins.handle_status(self.term, from, &status, live) {
                    effects.send(from, Message::LoginGrant(grant));
                }
                if status.ban_version != catalog.bans.version
                    && self.observed.is_authoritative(catalog)
                {
                    let position = (self.term, self.applied_index);
                    self.tickets.send_bans(now, from, position, &catalog.bans, effects);
                }
                status.placement_version
            }
            (Role::Gateway, Message::TicketRequest { request_id, count }) => {
                return self.tickets.add_request(from, request_id, count, raft_node);
            }
            (Role::Gateway, Message::AdminReply { reply: AdminReply::Suspended(it), .. }) => {
                return self.planned_stops.record_suspension(from, it);
            }
            (_, Message::Probe(probe)) => return self.handle_probe(now, *probe, effects),
            (_, Message::AdminRequest { request_id, request }) => {
                let key = (from, request_id);
                if let AdminRequest::ReportHandler(report) = request {
                    self.handle_handler_report(report, catalog);
                }
                return self.unconfirmed_requests.add_request((key, request), raft_node);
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

    fn handle_probe(&mut self, now: Time, probe: Probe, effects: &mut Effects<Event>) {
        if !probe.has_returned() {
            return probe.forward(effects);
        }
        self.probations.self_test.handle_probe(now, &probe);
        let is_awaited = self.handoffs.links.handle_probe(&probe);
        if self.recovery.handle_probe(&probe, &self.observed.health) || is_awaited {
            self.next_reconciliation_time = Time::ZERO;
        }
    }

    pub(super) fn set_trust_hash(&mut self, hash: u64) {
        self.observed.trust_hash = hash;
    }

    pub(super) fn handle_refusal(&mut self, peer: NodeId) {
        let is_known = self.observed.is_in_topology(peer);
        if is_known && self.observed.health.record_refusal(peer) && peer.role == Role::Server {
            // The heartbeat provokes a refusal from every other server that exited with this one.
            self.broadcaster.schedule_immediate_heartbeat();
            self.next_reconciliation_time = Time::ZERO;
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
        if catalog.needs_reconstruction {
            (self.observed.has_found_fork, self.observed.staleness) = (false, None);
            self.observed.needs_recovery = false;
        }
        self.requested_epoch = orders::get_requested_epoch(catalog);
        let Some(placement) = &catalog.placement else { return };
        if catalog.needs_reconstruction && placement.topology != *self.observed.get_topology() {
            self.observed.inventory_request_time = self.observed.health.clock;
        }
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
    pub(super) fn poll(
        &mut self,
        now: Time,
        raft_node: &mut RaftNode,
        effects: &mut Effects<Event>,
    ) -> Time {
        self.queries.measure_answer(now);
        let has_quorum_contact = raft_node.has_quorum_contact(now);
        self.observed.health.advance_clock(now, has_quorum_contact);
        let unix_time_ms = self.options.read_wall_clock(now - self.start_time);
        self.observed.unix_time_ms = unix_time_ms;
        self.observed.snapshot_age.observe_newest(now, unix_time_ms, &raft_node.catalog.newest);
        self.follow_catalog(raft_node);
        self.observed.health.refused_programs =
            builds::list_refused_programs(&raft_node.catalog, &self.observed.health);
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
        self.serve_confirmed_requests(now, raft_node, effects);
        if raft_node.catalog.needs_reconstruction && self.has_recovery_contact() {
            raft_node.extend_recovery(now);
        }
        let mut deadline = Time::MAX;
        if raft_node.can_propose() && has_quorum_contact {
            self.is_placement_pending = false;
            self.propose_next_entry(now, raft_node, effects);
            let Observations { config, health, .. } = &self.observed;
            self.recovery.send_requests(config.id, health, effects);
            for (link, path) in self.handoffs.links.due_probes.drain(..) {
                Probe::new(config.id, link, path, health.clock).forward(effects);
            }
            deadline = self.next_reconciliation_time.max(now + Duration::from_millis(1));
        }
        let node_count = self.observed.get_topology().nodes.len();
        if let Some((key, request)) = self.queries.pop_query(now, node_count) {
            self.serve_admin_request(now, key, request, raft_node, effects);
            deadline = deadline.min(now + Duration::from_micros(1));
        }
        for (tool, request_id) in self.queries.take_due_notices(now) {
            let reply = AdminReply::Pending { finished_steps: 0, total_steps: 1 };
            effects.send(tool, Message::AdminReply { request_id, reply });
        }
        deadline = deadline.min(self.queries.get_deadline());
        raft_node.stale_term = self.observed.staleness.as_ref().map(|_| self.term);
        raft_node.outdated_term = self.has_lost_entries(now).then_some(self.term);
        let is_authoritative = self.observed.is_authoritative(&raft_node.catalog);
        if is_authoritative && !self.is_placement_pending {
            deadline = deadline.min(self.cut_if_due(now));
        }
        let rounds = self.observed.rounds.as_ref().filter(|_| is_authoritative);
        let ticket_rounds = rounds.filter(|_| !self.planned_stops.must_refuse_clients());
        self.tickets.serve_requests(&self.observed, ticket_rounds, raft_node);
        deadline = deadline.min(self.tickets.send_due_tickets(now, effects));
        let context = self.observed.get_context(&raft_node.catalog).filter(|_| is_authoritative);
        let directive = build_directive(now, self.term, context, &self.recovery);
        if now >= self.next_state_time {
            let state =
                super::status::get_state(&self.observed, &self.recovery, &raft_node.catalog);
            self.is_blocked = matches!(state, ClusterState::Blocked { .. });
            self.next_state_time = now + STATE_PERIOD;
        }
        let enforced_bans = context
            .map(|it| self.tickets.update_enforced_bans(it, (self.term, raft_node.applied_index)));
        let directive = Directive { is_blocked: self.is_blocked, enforced_bans, ..directive };
        let placement = rounds.map(|rounds| &rounds.placement);
        if let Some(placement) = placement {
            let health = &self.observed.health;
            let is_silent = |node: NodeId| match node.role {
                Role::Manager => !raft_node.is_in_contact(now, node),
                _ => health.get_silence(node) > health.timeout,
            };
            self.broadcaster.send_to_silent_node(now, placement, is_silent, effects);
        }
        deadline =
            deadline.min(self.broadcaster.poll(now, directive, placement, &self.observed, effects));
        // A store ignores a checkpoint that arrives before the placement of its history.
        if let Some(context) = self.observed.get_context(&raft_node.catalog)
            && is_authoritative
        {
            self.checkpoint_sender.poll(now, context, effects);
        }
        deadline
    }

    /// Returns when the next announcement is due.
    fn cut_if_due(&mut self, now: Time) -> Time {
        let Some(rounds) = &mut self.observed.rounds else { return Time::MAX };
        let interval = Duration::from_millis(self.observed.config.settings.snapshot.interval_ms);
        rounds.update_demand_interval(&self.observed.config.settings.snapshot);
        let awaited_epoch = self.admin.awaited_epoch.max(self.planned_stops.get_awaited_epoch());
        let awaited_epoch = awaited_epoch.max(self.patches.final_epoch.unwrap_or(0));
        let lead_time = rounds.get_lead_time(interval);
        match rounds.get_next_cut_time(interval, self.requested_epoch.max(awaited_epoch)) {
            Some(time) if time <= now + lead_time => {
                rounds.announce_cut(time.max(now));
                rounds.get_next_cut_time(interval, 0)
            }
            time => time,
        }
        // Each cut needs a directive of its own.
        .map_or(Time::MAX, |time| {
            time.saturating_sub(lead_time).max(now + Duration::from_micros(1))
        })
    }
}

/// See [`Directive::is_evacuating`]. Each poll calls this, so it scans the members only during a
/// planned stop.
fn is_evacuating(LeaderContext { catalog, placement, rounds, .. }: LeaderContext) -> bool {
    let on_probation = catalog.probations.keys().filter(|it| catalog.is_on_probation(**it));
    let members = placement.members.keys().take_while(|_| !catalog.planned_stops.is_empty());
    let mut servers = on_probation.chain(members.filter(|it| catalog.is_stopping(**it)));
    servers.any(|server| rounds.is_essential(*server) && placement.members.contains_key(server))
}

/// Without `context`, the directive only tells nodes where to send their status.
fn build_directive(
    send_time: Time,
    term: u64,
    context: Option<LeaderContext>,
    recovery: &Recovery,
) -> Directive {
    let Some(context @ LeaderContext { catalog, placement, rounds, .. }) = context else {
        return Directive { term, send_time, ..Directive::default() };
    };
    let if_announced = |epoch| if epoch >= placement.first_epoch { epoch } else { 0 };
    Directive {
        term,
        history: placement.lineage.get_current().id,
        generation: placement.generation,
        placement_version: placement.version,
        is_running: context.is_running(),
        is_idle: rounds.is_idle,
        cuts_on_demand: rounds.demand_interval.is_some(),
        is_blocked: false,
        cut: if_announced(rounds.find_due_cut(send_time)),
        scheduled_cut: if_announced(rounds.cut),
        scheduled_time: rounds.last_cut_time.unwrap_or_default(),
        sealed: if_announced(rounds.sealed),
        complete: catalog.newest.id,
        is_confirmed: rounds.is_cut_known,
        candidate: recovery.cold_start.candidate.unwrap_or(0),
        tick: rounds.tick,
        idle_tick: catalog.idle_tick,
        min_interval_ms: rounds.pacer.get_min_interval().as_millis() as u32,
        rewrite_id: catalog.get_rewrite_id().unwrap_or(0),
        is_evacuating: is_evacuating(context),
        has_no_clients: context.health.has_no_clients(),
        enforced_bans: None,
        job_isolation_tick: (recovery.quarantine.interruptions)
            .get_isolation_tick(context.health.clock, rounds.tick),
        send_time,
    }
}
