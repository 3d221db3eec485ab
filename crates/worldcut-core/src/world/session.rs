//! Player sessions. They are rows of the player's object, so they are saved and migrate with it,
//! and a snapshot itself says which actions had finished, had started, or are lost.

mod action_rows;
mod attachment;
mod commands;
mod continuity;
mod eviction;
mod gateway_checks;
mod inputs;
mod moves;
mod presence;
mod tombstones;
mod wall_clock_terms;

use serde::{Deserialize, Serialize};
use worldcut_protocol::codec::{self, Slice};
use worldcut_protocol::defect::Defect;
use worldcut_protocol::ids::{Generation, NodeId, ShardId};
use worldcut_protocol::lineage::SnapshotRef;
use worldcut_protocol::protocol::session::{
    ConnectionId, DurableEpoch, EventKind, MAX_UNACKNOWLEDGED_ACTIONS, Principal, Refusal,
    RequestKind, ResultKind, Resume, SavedResult, SessionEvent, SessionRequest,
};
use worldcut_protocol::rows::{RowKey, Typed, tag};
use worldcut_protocol::transfers::Cause;

use self::action_rows::ActionRow;
pub(super) use self::action_rows::pack_results;
pub(super) use self::gateway_checks::UnansweredChecks;
pub(super) use self::presence::MissedDetaches;
use super::dispatch::Dispatcher;
use super::{Executor, Invocation};
use crate::api::{
    Context, Error, MAX_RESULT_BYTES, Origin, Progress, Result, Sender, check_json, check_size,
};

/// An object starts no action while the results of all its sessions cost more than this.
const MAX_RESULT_COST: usize = 32 << 20;
/// Actions that are under way at that limit still finish. Their results stop here, except for small
/// ones: at most 32,768 actions are under way, so those add 16 MiB, and the total is 64 MiB.
const MAX_LARGE_RESULT_COST: usize = 48 << 20;
const MAX_SMALL_RESULT_BYTES: usize = 512;
/// A code of this length fits in a small result however it is escaped.
const MAX_SMALL_CODE_BYTES: usize = 64;
/// An action row's key is its session's number, followed by this many bits of its `seq`.
const SEQ_BITS: u32 = 36;

/// The newest connection of an object.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ConnectionRow {
    pub id: ConnectionId,
    /// The generation in which it attached. After a rollback it must attach again.
    pub generation: Generation,
    pub is_open: bool,
    gateway: NodeId,
    principal: Principal,
    session_number: u64,
    /// The number of sessions that the object has ever had.
    session_count: u64,
    /// The newest `created` of any evicted session.
    evicted: ConnectionId,
}

impl ConnectionRow {
    /// Addresses an event to the connection, unless a rollback has detached it.
    pub(crate) fn build_event(
        &self,
        executor: &Executor,
        shard: ShardId,
        kind: EventKind,
    ) -> Option<(NodeId, SessionEvent)> {
        let event = SessionEvent { connection: self.id, shard, kind };
        (self.generation == executor.generation).then_some((self.gateway, event))
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct SessionRow {
    #[serde(with = "postcard::fixint::le")]
    id_hash: u64,
    created: ConnectionId,
    generation: Generation,
    /// The newest connection that has sent an action, and so has received its `resume`.
    confirmed: ConnectionId,
    next_seq: u64,
    ack_seq: u64,
}

fn get_action_key(session_number: u64, seq: u64) -> RowKey {
    RowKey::new(tag::ACTION, session_number << SEQ_BITS | seq)
}

/// A request, and the gateway that sent it.
#[derive(Clone, Copy)]
struct Caller {
    gateway: NodeId,
    connection: ConnectionId,
}

impl Dispatcher<'_> {
    /// Serves a gateway's request for an object that is expected to be in this shard. If it starts
    /// an action or an input, this returns the principal of that.
    pub(crate) fn serve_session_request(
        &mut self,
        gateway: NodeId,
        request: &SessionRequest,
    ) -> Option<Principal> {
        if let RequestKind::Keyframe = request.kind {
            self.shard.views.reset_stream(request.actor);
            return None;
        }
        let caller = Caller { gateway, connection: request.connection };
        let Some(slot) = self.shard.table.find_object(request.actor) else {
            if let RequestKind::Detach = request.kind {
                self.record_missed_detach(request.connection);
                return None;
            }
            if self.serve_from_tombstone(caller, request) {
                return None;
            }
            let (shard, kind) = match self.suggest_shard(request.actor) {
                Some(shard) => (shard, EventKind::Moved),
                None => (self.shard.id, EventKind::Refused(Refusal::UnknownActor)),
            };
            let event = SessionEvent { connection: caller.connection, shard, kind };
            self.executor.events.push((gateway, event));
            return None;
        };
        if let RequestKind::Feed(feed) = &request.kind {
            self.serve_feed_request((gateway, request.connection), request.actor, feed);
            return None;
        }
        // The gateway repeats an input that has to wait, or sends a later one.
        if matches!(request.kind, RequestKind::Input { .. })
            && !self.shard.request_residency(request.actor)
        {
            return None;
        }
        let invocation = Invocation::new(slot, Sender::Timer, Origin::Discard);
        let (principal, origin) = self.execute_engine_step(invocation, |context| {
            context.serve_session_request(caller, &request.kind)
        })?;
        let actor = request.actor;
        let cause = match (&request.kind, origin) {
            (&RequestKind::Command { id, .. }, _) => Cause::Command { id },
            (&RequestKind::Action { seq, .. }, Origin::Action { key }) => {
                Cause::Action { actor, principal, session: key >> SEQ_BITS, seq }
            }
            _ => Cause::Input { actor },
        };
        let invocation = Invocation::new(slot, principal.into(), origin);
        let invocation = Invocation { is_new_work: true, cause, ..invocation };
        match &request.kind {
            RequestKind::Action { json, .. } | RequestKind::Command { json, .. } => {
                let game = self.game;
                self.answer_request(invocation, None, |context| {
                    context.check_capacity(context.shard.id)?;
                    game.run_action(context, json)
                });
            }
            RequestKind::Input { number, json, .. } => self.run_input(invocation, *number, json),
            _ => {}
        }
        Some(principal)
    }
}

impl Context<'_> {
    /// Returns the principal and origin of the handler, if the request starts an action or an input.
    fn serve_session_request(
        &mut self,
        caller: Caller,
        request: &RequestKind,
    ) -> Result<Option<(Principal, Origin)>> {
        if let RequestKind::Command { id, earlier_epoch, .. } = *request {
            let origin = self.start_command(caller, id, earlier_epoch)?;
            return Ok(origin.map(|origin| (Principal::Operator, origin)));
        }
        let current = self.load_connection(caller)?;
        // The connections of two sibling histories have no order.
        let refusal = match current {
            Some(current) => self
                .check_order(current, caller.connection, request)?
                .filter(|_| !self.executor.lineage.has_fork_after(current.generation)),
            None => None,
        };
        let is_attach = matches!(request, RequestKind::Attach { .. });
        if let Some(refusal) = refusal
            && !(is_attach && self.executor.process.defects.contains(Defect::AcceptStaleHello))
        {
            self.answer_caller(caller, EventKind::Refused(refusal));
            return Ok(None);
        }
        let generation = self.executor.generation;
        let attached =
            current.filter(|row| (row.id, row.generation) == (caller.connection, generation));
        match (request, attached) {
            (
                &RequestKind::Attach {
                    ref session,
                    ack_seq,
                    durable_epoch,
                    resume,
                    ref expired_resume,
                    ref ancestors,
                    principal,
                    moved_from,
                },
                _,
            ) => {
                let expired_resume = expired_resume.as_deref().copied();
                let hello = Hello {
                    session,
                    ack_seq,
                    durable_epoch,
                    resume,
                    expired_resume,
                    ancestors,
                    principal,
                };
                let answer = self.attach_connection(caller, current, hello)?;
                if let EventKind::Attached { .. } = answer {
                    self.record_move(moved_from);
                }
                self.answer_caller(caller, answer);
            }
            (RequestKind::Action { seq, ack_seq, .. }, Some(connection)) => {
                let origin = self.start_action(caller, connection, *seq, *ack_seq)?;
                return Ok(origin.map(|origin| (connection.principal, origin)));
            }
            (RequestKind::Query { first_seq, count }, Some(connection)) => {
                let count = u64::from(*count).min(MAX_UNACKNOWLEDGED_ACTIONS);
                for seq in *first_seq..first_seq.saturating_add(count).min(1 << SEQ_BITS) {
                    self.repeat_result(caller, connection.session_number, seq)?;
                }
            }
            (&RequestKind::Input { number, is_repeat, .. }, Some(connection)) => {
                let is_new = self.start_input(caller, connection, number, is_repeat);
                return Ok(is_new.then_some((connection.principal, Origin::Discard)));
            }
            (RequestKind::Detach, Some(connection)) => self.close_connection(connection),
            (RequestKind::Keyframe | RequestKind::Command { .. } | RequestKind::Feed(_), _)
            | (_, None) => {}
        }
        Ok(None)
    }

    /// Marks action `seq` as started if it is the next one, and returns where its result goes.
    fn start_action(
        &mut self,
        caller: Caller,
        mut connection: ConnectionRow,
        seq: u64,
        ack_seq: u64,
    ) -> Result<Option<Origin>> {
        let number = connection.session_number;
        let session_key = RowKey::new(tag::SESSIONS, number);
        let session: Option<SessionRow> = self.decode_row(session_key)?;
        let mut session = session.expect("the current session is never evicted");
        if seq < session.next_seq {
            self.repeat_result(caller, number, seq)?;
            return Ok(None);
        }
        if seq > session.next_seq {
            self.answer_caller(caller, EventKind::Expected { next_seq: session.next_seq });
            return Ok(None);
        }
        let previous_ack_seq = session.ack_seq;
        self.acknowledge_results(number, &mut session, ack_seq);
        let is_large = self.object.get_result_cost() > MAX_RESULT_COST;
        if is_large {
            // The cost falls only with this step's commit, so the gateway repeats the action.
            let mut others = self.list_sessions()?;
            let has_acknowledged = session.ack_seq > previous_ack_seq;
            others.retain(|(other_number, other)| {
                *other_number != number && !other.is_summary() && !has_acknowledged
            });
            if has_acknowledged || !others.is_empty() {
                self.evict_sessions(&mut connection, &others)?;
                self.write_row(RowKey::CONNECTION, &connection);
                self.write_row(session_key, &session);
                self.answer_caller(caller, EventKind::Expected { next_seq: seq });
                return Ok(None);
            }
        }
        let is_full =
            seq - session.ack_seq > MAX_UNACKNOWLEDGED_ACTIONS || seq >> SEQ_BITS != 0 || is_large;
        let action_key = get_action_key(number, seq);
        if is_full {
            self.answer_caller(caller, EventKind::Refused(Refusal::Overloaded));
        } else {
            // A client pauses at half the limit, and packed results cost too little to show that.
            let count_limit = 2 * MAX_UNACKNOWLEDGED_ACTIONS as usize;
            self.executor.check_budget((seq - session.ack_seq) as usize, count_limit);
            session.next_seq += 1;
            session.confirmed = caller.connection;
            self.write_row(action_key, &ActionRow::Running { start_epoch: self.executor.epoch });
        }
        self.write_row(session_key, &session);
        Ok((!is_full).then_some(Origin::Action { key: action_key.key }))
    }

    /// Records an action's result, and sends it if the action's session is attached.
    pub(crate) fn finish_action(&mut self, key: u64, outcome: Result<Typed, &Error>) -> Result<()> {
        let row_key = RowKey::new(tag::ACTION, key);
        let start_epoch = match self.read_row(row_key).map(codec::decode).transpose()? {
            // The session has been evicted.
            None => return Ok(()),
            Some(ActionRow::Running { start_epoch }) => start_epoch,
            Some(_) => 0,
        };
        let (kind, json) = match outcome.map(|value| self.encode_result(value)) {
            Ok(Ok(json)) => (ResultKind::Value, json),
            // Failing would undo only this step.
            Ok(Err(error)) if self.executor.staging.progress >= Progress::CallerChanged => {
                (ResultKind::ValueError, self.encode_error(&error.truncate()))
            }
            Ok(Err(error)) => return Err(error),
            Err(error) => (ResultKind::Error, self.encode_error(error)),
        };
        self.check_result_budget(key >> SEQ_BITS, json.len());
        let epoch = self.executor.epoch;
        let epoch_count = epoch - start_epoch;
        self.write_row(
            row_key,
            &ActionRow::Result { epoch, epoch_count, kind, json: Slice(&json) },
        );
        let connection: Option<ConnectionRow> = self.decode_row(RowKey::CONNECTION)?;
        if let Some(connection) = connection.filter(|row| row.session_number == key >> SEQ_BITS) {
            let result = SavedResult { start_epoch, epoch, kind, json: json.into() };
            let seq = key % (1 << SEQ_BITS);
            self.notify_connection(&connection, EventKind::Result { seq, result });
        }
        Ok(())
    }

    /// A snapshot frees only the results of a session whose client is there to acknowledge them.
    fn check_result_budget(&mut self, session_number: u64, new_cost: usize) {
        if self.executor.low_budget_epoch != Some(self.executor.epoch)
            && Executor::is_budget_low(self.object.get_result_cost() + new_cost, MAX_RESULT_COST)
        {
            let keys = get_action_key(session_number, 0)..get_action_key(session_number + 1, 0);
            let cost = self.object.sum_result_costs(keys) + new_cost;
            self.executor.check_budget(cost, MAX_RESULT_COST);
        }
    }

    fn encode_result(&mut self, value: Typed) -> Result<Vec<u8>> {
        let game = self.game;
        let convert = |cx: &mut Self| cx.call_game(value.tag, |_| game.convert_to_json(value));
        let json = self.catch_panic(convert)?;
        check_size("a result's JSON", json.len(), MAX_RESULT_BYTES)?;
        check_json(&json)?;
        self.check_result_space(&json).map(|()| json)
    }

    fn encode_error(&self, error: &Error) -> Vec<u8> {
        let encode = |error: &Error| serde_json::to_vec(error).expect("an error has only strings");
        let json = encode(error);
        let code = &error.code[..error.code.floor_char_boundary(MAX_SMALL_CODE_BYTES)];
        match self.check_result_space(&json) {
            Ok(()) => json,
            Err(_) => encode(&Error::new(code.to_owned(), "too many results are unacknowledged")),
        }
    }

    fn check_result_space(&self, json: &[u8]) -> Result<()> {
        if json.len() <= MAX_SMALL_RESULT_BYTES {
            return Ok(());
        }
        let cost = self.object.get_result_cost() + json.len();
        check_size("the unacknowledged results", cost, MAX_LARGE_RESULT_COST)
    }

    fn repeat_result(&mut self, caller: Caller, number: u64, seq: u64) -> Result<()> {
        if let Some(result) = self.read_result(get_action_key(number, seq))? {
            self.answer_caller(caller, EventKind::Result { seq, result });
        }
        Ok(())
    }

    /// Includes the summaries of evicted sessions.
    fn list_sessions(&self) -> Result<Vec<(u64, SessionRow)>> {
        let rows = self.list_rows(tag::SESSIONS).filter(|(key, _)| *key != RowKey::CONNECTION.key);
        rows.map(|(number, row)| Ok((number, codec::decode(row)?))).collect()
    }

    fn acknowledge_results(&mut self, number: u64, session: &mut SessionRow, ack_seq: u64) {
        let ack_seq = ack_seq.clamp(session.ack_seq, session.next_seq - 1);
        self.remove_results(number, session.ack_seq + 1..ack_seq + 1);
        session.ack_seq = ack_seq;
    }

    fn remove_results(&mut self, number: u64, seqs: std::ops::Range<u64>) {
        seqs.for_each(|seq| self.remove_row(get_action_key(number, seq)));
    }

    fn answer_caller(&mut self, caller: Caller, kind: EventKind) {
        let event = SessionEvent { connection: caller.connection, shard: self.shard.id, kind };
        self.executor.staging.events.push((caller.gateway, event));
    }

    fn notify_connection(&mut self, connection: &ConnectionRow, kind: EventKind) {
        let event = connection.build_event(self.executor, self.shard.id, kind);
        self.executor.staging.events.extend(event);
    }
}

/// The fields of [`RequestKind::Attach`].
struct Hello<'a> {
    session: &'a str,
    ack_seq: u64,
    durable_epoch: DurableEpoch,
    resume: Option<Resume>,
    expired_resume: Option<Resume>,
    ancestors: &'a [SnapshotRef],
    principal: Principal,
}
