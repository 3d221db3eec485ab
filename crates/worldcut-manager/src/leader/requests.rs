//! Answers a tool's reads, and queues its other requests.

use worldcut_protocol::departure::Obstacle;
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::node::{Effects, Time};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, ClusterState};
use worldcut_protocol::quarantine::HandlerReport;

use super::Leader;
use crate::catalog::Catalog;
use crate::consensus::RaftNode;
use crate::drains::departures::{Departure, Departures, Votes, list_absent_machines};
use crate::retention::{self};
use crate::{Event, reconstruction, status};

impl Leader {
    /// Passes on the requests that a quorum has confirmed, or refuses all while none is in contact.
    pub(super) fn serve_confirmed_requests(
        &mut self,
        now: Time,
        raft_node: &RaftNode,
        effects: &mut Effects<Event>,
    ) {
        if !raft_node.has_quorum_contact(now) {
            for ((tool, request_id), _) in self.unconfirmed_requests.drain_requests() {
                let reply = build_contact_refusal(self.observed.config.id);
                effects.send(tool, Message::AdminReply { request_id, reply });
            }
        }
        while let Some((key, request)) = self.unconfirmed_requests.pop_confirmed(raft_node) {
            match request {
                AdminRequest::GetStatus
                | AdminRequest::GetSummary
                | AdminRequest::ListSnapshots
                | AdminRequest::CheckDeparture { .. } => {
                    self.queries.add_query(key, request);
                }
                request => self.serve_admin_request(now, key, request, raft_node, effects),
            }
        }
    }

    pub(super) fn serve_admin_request(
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
            return Some(build_contact_refusal(self.observed.config.id));
        }
        let (observed, recovery) = (&self.observed, &self.recovery);
        match request {
            AdminRequest::GetStatus | AdminRequest::GetSummary | AdminRequest::ListSnapshots
                if status::is_catalog_unverified(observed, now - self.start_time) =>
            {
                let reason =
                    format!("{} is comparing its catalog with the stores", observed.config.id);
                Some(AdminReply::NotLeader { leader: None, reason })
            }
            AdminRequest::GetStatus => {
                let mut status = status::build_status(now, observed, recovery, raft_node);
                if let Some(context) = observed.get_context(&raft_node.catalog) {
                    status.warnings.extend(self.handoffs.list_warnings(context));
                }
                self.identity.report_foreign_peers(now, &mut status);
                if let Some(context) = observed.get_context(&raft_node.catalog) {
                    status.warnings.extend(self.probations.list_warnings(context));
                }
                Some(AdminReply::Status(Box::new(status)))
            }
            AdminRequest::GetSummary => {
                let summary = status::build_summary(observed, recovery, &raft_node.catalog);
                Some(AdminReply::Summary(Box::new(summary)))
            }
            AdminRequest::PrepareStop { machine } => {
                Some(AdminReply::StopProgress(self.planned_stops.handle_request(
                    machine,
                    &raft_node.catalog,
                    observed.health.clock,
                )))
            }
            AdminRequest::CheckDeparture { machines, kind } => {
                let catalog = &raft_node.catalog;
                let is_running =
                    status::get_state(observed, recovery, catalog) == ClusterState::Running;
                let obstacles =
                    observed.get_context(catalog).filter(|_| is_running).map(|context| {
                        let absent_machines = &list_absent_machines(catalog, kind);
                        let departure = Departure { kind, machines: &machines, absent_machines };
                        Departures::new(context, Votes::new(now, raft_node))
                            .list_obstacles(departure, Some(&mut self.handoffs.links))
                    });
                Some(AdminReply::Obstacles(obstacles.unwrap_or([Obstacle::NotRunning].into())))
            }
            AdminRequest::ListSnapshots => {
                Some(AdminReply::Snapshots(retention::list_snapshots(&raft_node.catalog)))
            }
            AdminRequest::FinishRecovery(choice) if raft_node.catalog.needs_reconstruction => {
                let result = reconstruction::check_choice(
                    observed,
                    &raft_node.catalog,
                    choice,
                    &recovery.audits,
                );
                let has_inventory_timed_out = observed.health.clock
                    > observed.inventory_request_time + observed.health.timeout;
                self.recovery.choice = result.is_ok().then_some(choice);
                if let Some(reason) = result.err().filter(|_| has_inventory_timed_out) {
                    return Some(AdminReply::Failed(reason));
                }
                Some(AdminReply::Pending { finished_steps: 0, total_steps: 1 })
            }
            AdminRequest::FinishRecovery(choice)
                if recovery.awaits_choice(observed, &raft_node.catalog) =>
            {
                self.recovery.choice = Some(choice);
                Some(match choice.accepts_data_loss {
                    true => AdminReply::Pending { finished_steps: 0, total_steps: 1 },
                    false => AdminReply::Failed(
                        "this cold start continues only with `--accept-data-loss`".into(),
                    ),
                })
            }
            request => self.admin.add_request(key, request, observed.health.clock),
        }
    }

    pub(super) fn handle_handler_report(&mut self, report: HandlerReport, catalog: &Catalog) {
        let health = &mut self.observed.health;
        if !self.recovery.quarantine.record_report(report, health, catalog.placement.as_deref()) {
            return;
        }
        self.next_reconciliation_time = Time::ZERO;
        let member = catalog.placement.as_ref().and_then(|it| it.members.get(&report.server));
        if let Some(member) = member.filter(|member| member.incarnation == report.incarnation) {
            health.aborting_members.insert(report.server, *member);
        }
    }
}

fn build_contact_refusal(manager: NodeId) -> AdminReply {
    let reason = format!("{manager} has lost contact with its quorum");
    AdminReply::NotLeader { leader: None, reason }
}
