//! Operators' requests that change the catalog.
//!
//! A request is evaluated against the catalog again and again until it has an answer. Whatever it
//! has done so far is in the catalog, so a repeat, even at a new leader, continues from there.

mod budget;
mod patches;
mod preparation;
mod restart_lease;
mod restores;
mod retention_sync;
mod sanctions;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::departure::Obstacle;
use worldcut_protocol::ids::{Epoch, Generation, NodeId, Role, ShardId};
use worldcut_protocol::node::Effects;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, LeaseAction, SnapshotInfo};
use worldcut_protocol::quarantine::HandlerId;
use worldcut_protocol::split::MAX_CELL_COUNT;
use worldcut_protocol::topology::{MachineIndex, Topology};

use self::budget::EvaluationBudget;
use self::preparation::{Preparation, PreparationSchedule};
use self::restores::RestoreProgress;
use self::retention_sync::RetentionSync;
use super::Event;
use super::branches::check_restore_record;
use super::catalog::{
    Catalog, Change, KeptSnapshot, Operation, RequestKey, RequestStage, RetentionReason,
    SnapshotRequest, edit_placement,
};
use super::histories::LeaderId;
use super::leader::CheckpointSender;
use super::observations::{LeaderContext, Observations};
use super::orders::count_rewrites;
use super::recovery::Recovery;
use super::result_expiry::check_sequence;
use super::retention::{self, Retention};
use super::splitter::{self, Progress};
use super::status::find_blocked_reason;
use super::topology_change::{count_staying_roles, plan_topology_change};

const MAX_WAITING_REQUESTS: usize = 256;
const MAX_PENDING_ORDERS: usize = 64;
const MAX_NAME_BYTES: usize = 256;

/// A request that is not repeated within this time is no longer evaluated.
const REPEAT_TIMEOUT: Duration = Duration::from_secs(10);

/// The failure timeouts for which a drain waits until some store has the space for a replica. The drain
/// then stays in effect, and only its request fails.
const DRAIN_STALL_TIMEOUTS: u32 = 10;

const NOT_STARTED: Step = Step::Wait { finished_steps: 0, total_steps: 1 };

enum Step {
    Reply(AdminReply),
    Propose(Vec<Change>),
    Send(NodeId, Message),
    /// Waits until the snapshot of this epoch is complete, and has it cut early.
    AwaitSnapshot(Epoch),
    Wait {
        finished_steps: u64,
        total_steps: u64,
    },
}

/// The error is the message of [`AdminReply::Failed`].
type StepResult = Result<Step, String>;

struct WaitingRequest {
    key: RequestKey,
    request: AdminRequest,
    /// See [`AdminRequest::Once`].
    sequence: Option<u64>,
    repeat_time: Duration,
    finished_steps: u64,
    total_steps: u64,
    /// It has not been compared with the requests that arrived before it.
    is_new: bool,
    /// A later request asks for the opposite.
    is_superseded: bool,
    restore: RestoreProgress,
    retention_sync: Option<RetentionSync>,
    /// For a full snapshot, the id of the first rewrite that starts after the request's arrival.
    first_rewrite_id: Option<u64>,
    /// For a patch's activation, the snapshot that the standbys load before the pause.
    min_preload: Option<Epoch>,
    /// For a drain, since when the machine has had a replica that no other store takes.
    stall_time: Option<Duration>,
    /// See [`EvaluationBudget`].
    evaluation_number: u64,
}

/// For each zone, the generation and base version of the last order that a request has sent.
type OrderedVersions = BTreeMap<ShardId, (Generation, u64)>;

#[derive(Default)]
pub(super) struct Admin {
    /// In order of arrival.
    waiting: Vec<WaitingRequest>,
    pub budget: EvaluationBudget,
    preparation_schedule: PreparationSchedule,
    ordered_versions: OrderedVersions,
    lease_renewal_times: BTreeMap<MachineIndex, Duration>,
    /// Something has changed since the waiting requests were evaluated.
    pub needs_evaluation: bool,
    /// The highest epoch for whose snapshot a request without an order has waited.
    pub awaited_epoch: Epoch,
    /// A restore waits for the stores to confirm the newest snapshot, so no other may complete.
    pub are_completions_paused: bool,
    /// The machines that were drained when the managers' votes last needed no change.
    pub settled_drains: BTreeSet<MachineIndex>,
}

impl Admin {
    /// Returns the progress of a repeated request. A new one is answered by `serve_requests`.
    pub(super) fn add_request(
        &mut self,
        key: RequestKey,
        request: AdminRequest,
        clock: Duration,
    ) -> Option<AdminReply> {
        if let Some(waiting) = self.waiting.iter_mut().find(|waiting| waiting.key == key) {
            waiting.repeat_time = clock;
            let WaitingRequest { finished_steps, total_steps, .. } = *waiting;
            return Some(AdminReply::Pending { finished_steps, total_steps });
        }
        if self.waiting.len() == MAX_WAITING_REQUESTS {
            return Some(AdminReply::Pending { finished_steps: 0, total_steps: 1 });
        }
        let (sequence, request) = match request {
            AdminRequest::Once { request, .. } if !request.must_run_once() => {
                return Some(AdminReply::Failed(format!("{request:?} is not valid in `Once`")));
            }
            AdminRequest::Once { sequence, request } => (Some(sequence), *request),
            request => (None, request),
        };
        self.waiting.push(WaitingRequest {
            key,
            request,
            sequence,
            repeat_time: clock,
            finished_steps: 0,
            total_steps: 1,
            is_new: true,
            is_superseded: false,
            restore: RestoreProgress::default(),
            retention_sync: None,
            first_rewrite_id: None,
            min_preload: None,
            stall_time: None,
            evaluation_number: 0,
        });
        self.needs_evaluation = true;
        None
    }

    pub(super) fn is_activation_waiting(&self) -> bool {
        self.waiting.iter().any(|it| matches!(it.request, AdminRequest::ActivatePatch { .. }))
    }

    /// Marks the requests that a new one reverses. The repeat of a recorded request reverses none.
    fn mark_superseded(&mut self, catalog: &Catalog) {
        for index in 0..self.waiting.len() {
            let (earlier, [later, ..]) = self.waiting.split_at_mut(index) else { return };
            if std::mem::take(&mut later.is_new) && catalog.find_operation(later.key).is_none() {
                for waiting in earlier {
                    waiting.is_superseded |= are_opposite(&waiting.request, &later.request);
                }
            }
        }
    }

    /// Answers the requests that have finished, and returns the first proposal that one needs.
    pub(super) fn serve_requests(
        &mut self,
        observed: &Observations,
        catalog: &Catalog,
        recovery: &Recovery,
        retention: &mut Retention,
        checkpoint_sender: &mut CheckpointSender,
        effects: &mut Effects<Event>,
    ) -> Option<Vec<Change>> {
        self.are_completions_paused &= !self.waiting.is_empty();
        if !std::mem::take(&mut self.needs_evaluation) || self.waiting.is_empty() {
            return None;
        }
        self.mark_superseded(catalog);
        let blocked_reason = find_blocked_reason(observed, recovery, catalog);
        // Until a store has reported, the catalog may be stale without the leader knowing.
        let is_checked = observed.is_authoritative(catalog) && !observed.health.stores.is_empty();
        let context = observed.get_context(catalog).filter(|_| is_checked);
        let mut evaluator = context.map(|context| Evaluator {
            context,
            leader_id: observed.leader_id,
            recovery,
            retention,
            checkpoint_sender,
            blocked_reason: &blocked_reason,
            settled_drains: &self.settled_drains,
            claimed_zones: BTreeSet::new(),
            are_completions_paused: false,
            is_restore_saving: false,
            preparation: None,
            preparation_schedule: &mut self.preparation_schedule,
            ordered_versions: &mut self.ordered_versions,
            lease_renewal_times: &mut self.lease_renewal_times,
        });
        let deferred = self.budget.list_deferred(&mut self.waiting, catalog);
        let mut proposal = None;
        self.waiting.retain_mut(|waiting| {
            let (tool, request_id) = waiting.key;
            let is_repeated = observed.health.clock < waiting.repeat_time + REPEAT_TIMEOUT;
            if deferred.contains(&waiting.key) {
                return is_repeated;
            }
            let step = match &mut evaluator {
                Some(evaluator) => evaluator.evaluate_request(waiting),
                None => check_unblocked(&blocked_reason).map(|()| NOT_STARTED),
            };
            match step.unwrap_or_else(|message| Step::Reply(AdminReply::Failed(message))) {
                Step::Reply(reply) => {
                    effects.send(tool, Message::AdminReply { request_id, reply });
                    return false;
                }
                Step::Propose(changes) => drop(proposal.get_or_insert(changes)),
                Step::Send(server, message) => effects.send(server, message),
                Step::AwaitSnapshot(epoch) => self.awaited_epoch = self.awaited_epoch.max(epoch),
                Step::Wait { finished_steps, total_steps } => {
                    (waiting.finished_steps, waiting.total_steps) = (finished_steps, total_steps);
                }
            }
            is_repeated
        });
        let proposal = proposal.or_else(|| {
            let evaluator = evaluator.as_mut()?;
            evaluator.preparation.take()?.into_changes(evaluator.preparation_schedule)
        });
        self.budget.remaining_count += usize::from(proposal.is_some());
        self.are_completions_paused = evaluator.is_some_and(|it| it.are_completions_paused);
        proposal
    }
}

/// Requests for one zone need no such rule, since they take turns. An undrain that waits for a
/// restart's lease outlasts that restart's drains.
fn are_opposite(first: &AdminRequest, second: &AdminRequest) -> bool {
    use AdminRequest::{DrainForRestart, DrainServer, UndrainServer};
    match (first, second) {
        (DrainServer { server } | DrainForRestart { server }, UndrainServer { server: other })
        | (UndrainServer { server }, DrainServer { server: other }) => server == other,
        _ => false,
    }
}

fn check_unblocked(blocked_reason: &Option<String>) -> Result<(), String> {
    blocked_reason
        .as_ref()
        .map_or(Ok(()), |reason| Err(format!("the cluster is blocked: {reason}")))
}

struct Evaluator<'a> {
    context: LeaderContext<'a>,
    leader_id: LeaderId,
    recovery: &'a Recovery,
    retention: &'a mut Retention,
    checkpoint_sender: &'a mut CheckpointSender,
    blocked_reason: &'a Option<String>,
    settled_drains: &'a BTreeSet<MachineIndex>,
    /// The zones of the requests evaluated so far. Two for one zone could undo each other forever.
    claimed_zones: BTreeSet<ShardId>,
    /// See [`Admin::are_completions_paused`].
    are_completions_paused: bool,
    /// An earlier request to restore waits for a snapshot that no operator has retained.
    is_restore_saving: bool,
    /// The requests to prepare a patch that have been evaluated so far.
    preparation: Option<Preparation<'a>>,
    preparation_schedule: &'a mut PreparationSchedule,
    ordered_versions: &'a mut OrderedVersions,
    lease_renewal_times: &'a mut BTreeMap<MachineIndex, Duration>,
}

impl<'a> Evaluator<'a> {
    fn evaluate_request(&mut self, waiting: &mut WaitingRequest) -> StepResult {
        let (key, catalog) = (waiting.key, self.context.catalog);
        let operation = catalog.find_operation(key);
        match (operation, waiting.sequence) {
            (Some(Operation::Applied | Operation::Saving { .. }), _) | (None, None) => {}
            (Some(operation), _) => return self.report_operation(waiting, operation),
            (None, Some(sequence)) => check_sequence(catalog, sequence)?,
        }
        let record = |operation| Step::Propose(vec![Change::SetOperation(key, operation)]);
        let superseded = || Operation::Failed("a later command has asked for the opposite".into());
        if waiting.is_superseded {
            return Ok(record(superseded()));
        }
        // These requests describe a state. Without a record, a repeat would undo a later command.
        let is_drain = matches!(
            waiting.request,
            AdminRequest::DrainServer { .. }
                | AdminRequest::DrainForRestart { .. }
                | AdminRequest::UndrainServer { .. }
                | AdminRequest::UndrainAfterRestart { .. }
        );
        let is_split = matches!(
            waiting.request,
            AdminRequest::SplitZone { .. } | AdminRequest::MergeZone { .. }
        );
        let changes_drain =
            |it: &Change| matches!(it, Change::SetDrained { .. } | Change::DrainForRestart(_));
        Ok(match self.plan_request(waiting)? {
            Step::Propose(mut changes) if is_drain && changes.iter().any(changes_drain) => {
                changes.push(Change::SetOperation(key, Operation::Applied));
                if operation.is_none() { Step::Propose(changes) } else { record(superseded()) }
            }
            Step::Reply(AdminReply::Done) if is_split => record(Operation::Done),
            step => step,
        })
    }

    fn plan_request(&mut self, waiting: &mut WaitingRequest) -> StepResult {
        let (key, catalog) = (waiting.key, self.context.catalog);
        match &waiting.request {
            AdminRequest::GetSequence => {
                Ok(Step::Reply(AdminReply::Sequence(catalog.next_operation_sequence)))
            }
            AdminRequest::Once { .. } => unreachable!("`add_request` unwraps it"),
            AdminRequest::CreateSnapshot { is_full, is_retained, name } => {
                let retention = (*is_retained || name.is_some()).then_some(RetentionReason::Manual);
                let next_rewrite_id = catalog.last_rewrite_id + 1;
                let first_rewrite_id =
                    is_full.then(|| *waiting.first_rewrite_id.get_or_insert(next_rewrite_id));
                self.create_snapshot(key, first_rewrite_id, retention, name)
            }
            AdminRequest::DeleteSnapshot { id } => self.delete_snapshot(key, *id),
            AdminRequest::PinSnapshot { id } => self.pin_snapshot(*id),
            &AdminRequest::RestoreSnapshot { id } => self.restore_snapshot(waiting, id),
            &AdminRequest::RestoreSnapshotOnce { id } => {
                self.follow_earlier_restore(waiting, id).unwrap_or_else(|| {
                    check_restore_record(&self.context.placement.lineage, id)?;
                    self.restore_snapshot(waiting, id)
                })
            }
            &AdminRequest::AwaitRestore { id } => {
                self.follow_earlier_restore(waiting, id).unwrap_or_else(|| {
                    Err(format!(
                        "snapshot {id} has not been restored, and that needs an operator's \
                         certificate; run `snapshot restore {id}` in an operator's directory"
                    ))
                })
            }
            &AdminRequest::DrainServer { server } => {
                let step = self.drain_server(server, false)?;
                if matches!(step, Step::Wait { .. }) {
                    self.check_drain_progress(server, &mut waiting.stall_time)?;
                }
                Ok(step)
            }
            AdminRequest::DrainForRestart { server } => self.drain_server(*server, true),
            &AdminRequest::UndrainAfterRestart { server } => {
                match catalog.restart_drains.contains(&server) {
                    true => self.undrain_server(server),
                    false => Ok(Step::Reply(AdminReply::Done)),
                }
            }
            &AdminRequest::UndrainServer { server } => {
                self.wait_for_restart(server).map_or_else(|| self.undrain_server(server), Ok)
            }
            AdminRequest::RestartLease { action: LeaseAction::Acquire, .. }
                if self.context.placement.patch.is_some() =>
            {
                Err("a patch is in progress; run `patch activate` or `patch abort` first".into())
            }
            &AdminRequest::RestartLease { machine, action } => self.change_lease(machine, action),
            AdminRequest::SplitZone { cell_count, .. }
                if !(2..=MAX_CELL_COUNT).contains(cell_count) =>
            {
                Err(format!("a split has 2 to {MAX_CELL_COUNT} cells, not {cell_count}"))
            }
            AdminRequest::SplitZone { zone, cell_count } => self.divide_zone(*zone, *cell_count),
            AdminRequest::MergeZone { zone } => self.divide_zone(*zone, 1),
            AdminRequest::SetTopology { expected, topology } => {
                plan_topology_change(self.context, key, expected, topology).map(Step::Propose)
            }
            AdminRequest::PreparePatch { program_hash, machine, ports } => {
                self.prepare_patch(key, *program_hash, *machine, ports)
            }
            &AdminRequest::ActivatePatch { program_hash } => {
                self.activate_patch(key, program_hash, &mut waiting.min_preload)
            }
            &AdminRequest::AbortPatch { program_hash } => self.abort_patch(key, program_hash),
            &AdminRequest::Sanction { actor, sanction } => {
                self.propose_sanction(key, actor, sanction)
            }
            &AdminRequest::AllowTypeChange { suspension_ms } => Ok(Step::Propose(vec![
                super::builds::open_type_lock(self.context, suspension_ms),
                Change::SetOperation(key, Operation::Done),
            ])),
            &AdminRequest::AllowProgram { program_hash, executable_hash } => {
                self.allow_program(key, [program_hash, executable_hash])
            }
            AdminRequest::ListBans => {
                Ok(Step::Reply(AdminReply::Bans(catalog.bans.banned_actors.clone())))
            }
            AdminRequest::ListRemovedNodes => {
                let removed = catalog.collect_removed(&self.context.placement.topology);
                Ok(Step::Reply(AdminReply::RemovedNodes(Arc::new(removed))))
            }
            AdminRequest::RecordBackup { id, unix_time_ms } => {
                Ok(self.record_backup(key, *id, *unix_time_ms))
            }
            AdminRequest::SetQuarantine { tag, is_quarantined } => {
                Ok(self.set_quarantine(key, *tag, *is_quarantined))
            }
            AdminRequest::ReportHandler(report) => self.await_quarantine(report.handler),
            // The catalog is authoritative again, so the recovery has finished.
            AdminRequest::FinishRecovery(_) => Ok(Step::Reply(AdminReply::Done)),
            AdminRequest::StopMachine => Err("only a node's process can stop its machine".into()),
            AdminRequest::PrepareStop { .. }
            | AdminRequest::CheckDeparture { .. }
            | AdminRequest::GetStatus
            | AdminRequest::GetSummary
            | AdminRequest::GetTopology
            | AdminRequest::ListSnapshots => {
                unreachable!("the leader answers reads on arrival")
            }
        }
    }

    fn report_operation(
        &mut self,
        waiting: &mut WaitingRequest,
        operation: &Operation,
    ) -> StepResult {
        match operation {
            Operation::Created(info) => self.report_creation(waiting, info),
            Operation::Done
                if matches!(
                    waiting.request,
                    AdminRequest::DeleteSnapshot { .. } | AdminRequest::AllowTypeChange { .. }
                ) =>
            {
                Ok(self.report_after_optional_sync(waiting))
            }
            Operation::Done if matches!(waiting.request, AdminRequest::Sanction { .. }) => {
                self.report_sanction(waiting)
            }
            Operation::Applied | Operation::Done => Ok(Step::Reply(AdminReply::Done)),
            Operation::Saving { .. } => unreachable!("`evaluate_request` continues the restore"),
            Operation::Conflict(conflict) => {
                Ok(Step::Reply(AdminReply::Conflict(conflict.clone())))
            }
            Operation::Failed(message) => Err(message.clone()),
            Operation::Removal(removed) => self.report_removal(removed),
            Operation::Pending(order) => {
                let (finished_steps, owner_count) = match order.stage {
                    RequestStage::Rewriting { rewrite_id } => {
                        count_rewrites(self.context, rewrite_id)
                    }
                    RequestStage::Cutting { .. } => (0, 0),
                };
                Ok(Step::Wait { finished_steps, total_steps: owner_count + 1 })
            }
        }
    }

    fn report_removal(&self, removed: &Topology) -> StepResult {
        let LeaderContext { catalog, placement, .. } = self.context;
        let mut nodes = removed.nodes.keys();
        match nodes.find(|node| placement.topology.nodes.contains_key(node)) {
            None => Ok(Step::Reply(AdminReply::Done)),
            Some(node) if catalog.is_departing(*node) => {
                let (finished_steps, total_steps) = count_staying_roles(self.context);
                Ok(self.wait_for_copies(finished_steps, total_steps))
            }
            Some(node) => Err(format!("the removal of {node} was canceled; try again")),
        }
    }

    /// Adds steps for the copy of the transfer log, which can outlast a command's timeout for one step.
    fn wait_for_copies(&self, finished_steps: u64, total_steps: u64) -> Step {
        let copy_steps = super::transfer_copies::count_copy_steps(self.context);
        Step::Wait {
            finished_steps: finished_steps + copy_steps,
            total_steps: total_steps + copy_steps,
        }
    }

    fn find_snapshot(&self, id: Epoch) -> Result<&'a SnapshotInfo, String> {
        let snapshot = self.context.catalog.find_snapshot(id);
        snapshot
            .ok_or_else(|| format!("snapshot {id} is neither retained nor the newest complete one"))
    }

    /// A full snapshot has a `first_rewrite_id`. Those that have waited for one rewrite share the next.
    fn create_snapshot(
        &self,
        key: RequestKey,
        first_rewrite_id: Option<u64>,
        retention: Option<RetentionReason>,
        name: &Option<String>,
    ) -> StepResult {
        let LeaderContext { catalog, placement, rounds, .. } = self.context;
        if name.as_ref().is_some_and(|name| !(1..=MAX_NAME_BYTES).contains(&name.len())) {
            return Err(format!("a snapshot's name must have 1 to {MAX_NAME_BYTES} bytes"));
        }
        check_unblocked(self.blocked_reason)?;
        let (is_full, current_id) = (first_rewrite_id.is_some(), catalog.get_rewrite_id());
        let can_rewrite = rounds.is_running
            && placement.handoff.is_none()
            && !placement.is_paused()
            && (current_id.is_none() || current_id >= first_rewrite_id);
        if !rounds.is_cut_known
            || self.recovery.is_pending()
            || is_full && !can_rewrite
            || retention.is_some() && self.is_restore_saving
            || catalog.list_snapshot_requests().count() >= MAX_PENDING_ORDERS
        {
            return Ok(NOT_STARTED);
        }
        let stage = match is_full {
            true => RequestStage::Rewriting {
                rewrite_id: current_id.unwrap_or(catalog.last_rewrite_id + 1),
            },
            false => RequestStage::Cutting { first_epoch: rounds.cut + 1 },
        };
        let order = SnapshotRequest { stage, retention, name: name.clone(), is_full };
        Ok(Step::Propose(vec![Change::SetOperation(key, Operation::Pending(order))]))
    }

    fn delete_snapshot(&self, key: RequestKey, id: Epoch) -> StepResult {
        let info = self.context.catalog.find_snapshot(id).filter(|info| info.is_retained);
        let info = info.ok_or_else(|| format!("snapshot {id} is not retained"))?;
        Ok(Step::Propose(vec![
            retention::stop_retaining(info),
            Change::SetOperation(key, Operation::Done),
        ]))
    }

    /// A copy that has an idle world's last change is current, however old its snapshot is.
    fn record_backup(&self, key: RequestKey, id: Epoch, snapshot_time_ms: u64) -> Step {
        let LeaderContext { catalog, rounds, unix_time_ms: now_ms, .. } = self.context;
        // A new leader learns from the servers whether the world is idle.
        if !rounds.is_fenced() && self.blocked_reason.is_none() {
            return NOT_STARTED;
        }
        let is_current = |first_id| (first_id..=catalog.newest.id).contains(&id);
        let time_ms = match rounds.find_unchanged_since().is_some_and(is_current) {
            true => now_ms,
            // After a backward step of the wall clock, both stored times may be in the future.
            false => {
                let newest_time_ms = now_ms.saturating_sub(self.context.snapshot_age_ms);
                let previous_ms = catalog.backup_unix_time_ms.filter(|time_ms| *time_ms <= now_ms);
                snapshot_time_ms.min(newest_time_ms).max(previous_ms.unwrap_or(0))
            }
        };
        Step::Propose(vec![
            Change::RecordBackup(time_ms),
            Change::SetOperation(key, Operation::Done),
        ])
    }

    fn pin_snapshot(&mut self, id: Option<Epoch>) -> StepResult {
        let LeaderContext { catalog, rounds, health, .. } = self.context;
        if catalog.newest.id == 0 {
            return Err("no snapshot is complete yet".into());
        }
        let start_lease =
            if id.is_some() { Retention::renew_lease } else { Retention::offer_lease };
        let id = id.unwrap_or(catalog.newest.id);
        let info = match self.find_snapshot(id) {
            Ok(info) => {
                start_lease(self.retention, id, health.clock);
                if !catalog.kept.contains_key(&id) {
                    let kept =
                        KeptSnapshot { info: info.clone(), retention: RetentionReason::Reading };
                    return Ok(Step::Propose(vec![Change::Keep(kept)]));
                }
                info
            }
            Err(error) => retention::find_just_superseded(self.context, id).ok_or(error)?,
        };
        let (owners, placement) = (catalog.get_owners(id).to_vec(), rounds.placement.clone());
        Ok(Step::Reply(AdminReply::Pinned { snapshot: info.clone(), owners, placement }))
    }

    /// `Recovery` proposes the quarantine, so that it precedes any rollback.
    fn await_quarantine(&self, handler: HandlerId) -> StepResult {
        if self.context.placement.quarantined.contains(&handler) {
            Ok(Step::Reply(AdminReply::Done))
        } else if self.recovery.quarantine.fatal_handlers.contains(&handler) {
            Ok(NOT_STARTED)
        } else {
            Err(format!("{handler} stalls no other server"))
        }
    }

    fn set_quarantine(&self, key: RequestKey, tag: u32, is_quarantined: bool) -> Step {
        let handler = HandlerId { object: HandlerId::ALL_OBJECTS_BY_OPERATOR, tag };
        let change = edit_placement(self.context.placement, |next| match is_quarantined {
            true => _ = next.quarantined.insert(handler),
            false => next.quarantined.retain(|other| other.tag != tag),
        });
        // A repeat of the request must not release a handler that has been fatal again.
        Step::Propose(vec![change, Change::SetOperation(key, Operation::Done)])
    }

    /// A machine without a server is drained under the name of its gateway.
    fn check_server(&self, server: NodeId) -> Result<(), String> {
        let LeaderContext { catalog, placement, .. } = self.context;
        let topology = &placement.topology;
        let is_valid = topology.get_machine(server).is_some_and(|machine| {
            let has_server = || {
                topology
                    .list_nodes(Role::Server)
                    .any(|it| topology.get_machine(it) == Some(machine))
            };
            server.role == Role::Server
                || server.role == Role::Gateway
                    && (catalog.drained.contains(&server) || !has_server())
        });
        if is_valid { Ok(()) } else { Err(format!("{server} is not a server of this cluster")) }
    }

    fn drain_server(&self, server: NodeId, is_for_restart: bool) -> StepResult {
        let LeaderContext { catalog, placement, .. } = self.context;
        self.check_server(server)?;
        if !placement.members.keys().any(|other| *other != server && catalog.is_assignable(*other))
        {
            return Err(format!("cannot drain {server}: no other server can take its shards"));
        }
        if !catalog.drained.contains(&server)
            || (!is_for_restart && catalog.restart_drains.contains(&server))
        {
            return Ok(Step::Propose(vec![match is_for_restart {
                true => Change::DrainForRestart(server),
                false => Change::SetDrained { server, is_drained: true },
            }]));
        }
        let shards = placement.shards.iter();
        let moved_count = shards.filter(|shard| shard.server != server).count();
        let machine = placement.topology.get_machine(server);
        let machine = machine.filter(|it| catalog.list_drained_machines().contains(it));
        let obstacles = machine.map(|it| super::drains::list_drain_obstacles(self.context, it));
        let obstacles = obstacles.unwrap_or_default();
        let copying_groups =
            obstacles.iter().filter(|it| matches!(it, Obstacle::UnfinishedCopy { .. }));
        let finished_steps = (moved_count + placement.groups.len() - copying_groups.count()) as u64;
        let total_steps = (placement.shards.len() + placement.groups.len()) as u64;
        let is_vote_moving = machine.is_some_and(|it| !self.settled_drains.contains(&it));
        Ok(match self.context.is_in_use(server) || !obstacles.is_empty() || is_vote_moving {
            true => self.wait_for_copies(finished_steps, total_steps),
            false => Step::Reply(AdminReply::Done),
        })
    }

    /// Fails once no store has taken some replica of the machine of `server` for [`DRAIN_STALL_TIMEOUTS`].
    fn check_drain_progress(
        &self,
        server: NodeId,
        stall_time: &mut Option<Duration>,
    ) -> Result<(), String> {
        let LeaderContext { placement, health, .. } = self.context;
        let machine = placement.topology.get_machine(server);
        let mut stores = super::drains::list_unreplaced_stores(self.context).into_iter();
        let store = stores.find(|store| placement.topology.get_machine(*store) == machine);
        *stall_time = store.and(stall_time.or(Some(health.clock)));
        match store.zip(*stall_time) {
            Some((store, time)) if health.clock > time + health.timeout * DRAIN_STALL_TIMEOUTS => {
                Err(format!(
                    "no other store can take the replicas of {store}; its machine stays drained, but \
                     keep its disk. Add a machine or disk space and repeat the drain, or undrain it"
                ))
            }
            _ => Ok(()),
        }
    }

    fn undrain_server(&self, server: NodeId) -> StepResult {
        self.check_server(server)?;
        let catalog = self.context.catalog;
        let is_spare = || super::probation::list_spare_servers(self.context).contains(&server);
        Ok(
            match catalog.drained.contains(&server) || catalog.is_on_probation(server) || is_spare()
            {
                true => Step::Propose(vec![Change::SetDrained { server, is_drained: false }]),
                false => Step::Reply(AdminReply::Done),
            },
        )
    }

    fn divide_zone(&mut self, zone: ShardId, cell_count: usize) -> StepResult {
        check_unblocked(self.blocked_reason)?;
        if !self.claimed_zones.insert(zone) {
            return Ok(NOT_STARTED);
        }
        let generation = self.context.placement.generation;
        let ordered = self.ordered_versions.get(&zone).filter(|(other, _)| *other == generation);
        let ordered_version = ordered.map(|(_, version)| *version);
        Ok(match splitter::plan_request(self.context, zone, cell_count, ordered_version)? {
            Progress::Waiting => NOT_STARTED,
            Progress::Order(order) => {
                self.ordered_versions.insert(zone, (generation, order.base_version));
                let (server, message) = splitter::address_order(self.context, order);
                Step::Send(server, message)
            }
            Progress::Finished(epoch) if epoch > self.context.catalog.newest.id => {
                Step::AwaitSnapshot(epoch)
            }
            Progress::Finished(_) => Step::Reply(AdminReply::Done),
        })
    }
}
