//! A client's session: forwards its actions, and turns the server's events into frames.

use std::collections::BTreeSet;
use std::time::Duration;

use worldcut_client::protocol::{
    Action, ActionError, ActionResult, Durable, ErrorCode, GatewayError, GatewayFrame, Hello, Json,
    ResultFrame, SyncFrame,
};
use worldcut_protocol::ids::{Epoch, ShardId};
use worldcut_protocol::lineage::SnapshotRef;
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::session::{
    ConnectionId, DurableEpoch, EventKind, MAX_SESSION_ID_BYTES, MAX_UNACKNOWLEDGED_ACTIONS,
    Refusal, RequestKind, ResultKind, Resume, Revocation, SavedResult, SessionEvent,
    SessionRequest,
};

use super::Identity;
use super::affinity::HintTimer;
use super::cluster_state::ClusterState;
use super::context::Context;
use super::inputs::PendingInput;
use super::resume::{
    Losses, append_suffix, compute_signature, decode_resume, encode_resume, split_suffix,
};
use super::retry::RetryTimer;
use super::subscriptions::Subscriptions;
use super::view_relay::ViewRelay;
use super::window::{Slot, Window};

/// A socket is not read while its connection has more bytes of actions without a result.
pub(super) const MAX_CONNECTION_ACTION_BYTES: usize = 4 << 20;

/// The most bytes of actions without a result for the whole gateway.
pub(super) const MAX_GATEWAY_ACTION_BYTES: usize = 256 << 20;

/// After this many bytes of results, further ones wait until the socket has taken them. A
/// `durable` or a `pong` therefore never queues behind much more than this.
pub(super) const MAX_UNFLUSHED_RESULT_BYTES: usize = 128 << 10;

/// A connection is closed once the answers to its waiting repeats would take this many bytes.
const MAX_REPEATED_BYTES: usize = 16 << 20;

/// An estimate of the size of a `result` frame without its value or error.
const RESULT_OVERHEAD_BYTES: usize = 64;

/// A slow action has no answer until it finishes. After this many timeouts a repeat therefore
/// includes `Attach`, which a reachable server always answers.
const PROBE_TIMEOUT_COUNT: u32 = 2;

/// Added to twice the failure timeout, this is how long a server may leave a connection without
/// an answer. The leader replaces a dead server sooner, so the fault is on this gateway's side.
/// Snapshots that complete meanwhile prove that earlier.
const UNREACHABLE_MARGIN: Duration = Duration::from_secs(3);

/// A server checks each open connection every 5 s. After this long without any event, it may have
/// closed the connection while it could not reach this gateway.
const MAX_EVENT_INTERVAL: Duration = Duration::from_secs(12);

/// After `Departed`, this many repeats go to the destination whatever a server suggests. Until the
/// actor's home has learned of its arrival, every suggestion is older.
pub(super) const DESTINATION_ATTEMPT_COUNT: u8 = 4;

pub(super) struct Session {
    pub identity: Identity,
    name: String,
    /// See [`compute_signature`].
    pub signature: String,
    /// Its `hello` had a `resume` with `signature`.
    pub is_reconnect: bool,
    /// The newest value that the client sent or was sent.
    pub resume: Option<Resume>,
    /// See [`RequestKind::Attach`]. It is `None` if there is a `resume`.
    pub expired_resume: Option<Box<Resume>>,
    pub durable_epoch: DurableEpoch,
    /// Those of the history of `resume` or `expired_resume`.
    pub ancestors: Vec<SnapshotRef>,
    pub losses: Losses,
    /// See [`RequestKind::Attach`].
    moved_from: Option<ConnectionId>,
    /// The client's acknowledgement at the time when `window` became `None`.
    pub ack_seq: u64,
    /// The shard that is expected to hold the actor.
    pub shard: ShardId,
    /// What remains of [`DESTINATION_ATTEMPT_COUNT`].
    pub destination_attempt_count: u8,
    pub is_attach_due: bool,
    /// The actor may be gone, so each repeat includes `Attach` until a server has accepted one.
    pub is_confirming: bool,
    /// Present once `sync` has been sent in the current generation.
    pub window: Option<Window>,
    /// The unacknowledged durable results of the last window, until the next `sync`. Nearly every
    /// player has one, and querying them all would delay the first results after a rollback.
    pub durable_results: Vec<(u64, ActionResult)>,
    /// The bytes of results and of `changes` sent since the last [`super::Input::Flushed`].
    pub unflushed_byte_count: usize,
    /// The repeated actions whose results wait, as new ones do, until the socket is flushed.
    pub repeated_seqs: BTreeSet<u64>,
    /// What the answers to those repeats would take, one by one.
    repeated_byte_count: usize,
    last_event_time: Time,
    pub timer: RetryTimer,
    /// The epoch in which the requests were last repeated.
    repeat_epoch: Epoch,
    /// Present if the client asked for affinity hints.
    pub hint_timer: Option<HintTimer>,
    pub view_relay: ViewRelay,
    pub input: Option<PendingInput>,
    pub subscriptions: Subscriptions,
}

impl Session {
    pub(super) fn new(
        identity: Identity,
        hello: Hello,
        cluster: &ClusterState,
    ) -> Result<Self, GatewayError> {
        let shard = identity.actor.get_home();
        if !cluster.has_shard(shard) {
            return Err(build_refusal_error(Refusal::UnknownActor, identity));
        }
        if !(1..=MAX_SESSION_ID_BYTES).contains(&hello.session.len()) {
            let message = format!("`session` must have 1 to {MAX_SESSION_ID_BYTES} bytes");
            return Err(build_malformed_error(message));
        }
        let world = cluster.get_placement().and_then(|placement| placement.world);
        let signature = compute_signature(world, identity.actor, &hello.session);
        let is_reconnect = hello.resume.as_ref().is_some_and(|text| text.ends_with(&signature));
        let is_expired = hello.resume.is_none();
        let field = if is_expired { "expired_resume" } else { "resume" };
        let resume = hello.resume.or(hello.expired_resume).map(|text| {
            split_suffix(&text)
                .and_then(|(text, losses, order)| Some((decode_resume(text)?, (losses, order))))
                .ok_or_else(|| build_malformed_error(format!("`{field}` is not from a `sync`")))
        });
        let (resume, suffix) = resume.transpose()?.unzip();
        let (mut losses, order) = suffix.unwrap_or_default();
        if is_expired {
            losses.end_session();
        }
        let (mut resume, ancestors) = resume.unzip();
        let expired_resume = resume.take_if(|_| is_expired).map(Box::new);
        let order = order.or(resume.map(|resume| resume.connection));
        let hinted_shard = hello.location.map(ShardId).filter(|shard| cluster.has_shard(*shard));
        Ok(Self {
            identity,
            name: hello.session,
            signature,
            is_reconnect,
            resume,
            expired_resume,
            durable_epoch: DurableEpoch {
                epoch: hello.durable_epoch.unwrap_or(0),
                is_exact: hello.durable_epoch.is_some() || hello.ack_seq == 0,
            },
            ancestors: ancestors.unwrap_or_default(),
            losses,
            moved_from: hello.location.and(order),
            ack_seq: hello.ack_seq,
            shard: hinted_shard.unwrap_or(shard),
            destination_attempt_count: 0,
            is_attach_due: false,
            is_confirming: false,
            window: None,
            durable_results: Vec::new(),
            unflushed_byte_count: 0,
            repeated_seqs: BTreeSet::new(),
            repeated_byte_count: 0,
            last_event_time: Time::ZERO,
            timer: RetryTimer::default(),
            repeat_epoch: 0,
            view_relay: ViewRelay::new(hello.binary_views),
            input: None,
            subscriptions: Subscriptions::default(),
            hint_timer: hello.affinity.then(HintTimer::default),
        })
    }

    pub(super) fn build_request(
        &self,
        connection: ConnectionId,
        kind: RequestKind,
    ) -> SessionRequest {
        SessionRequest { shard: self.shard, actor: self.identity.actor, connection, kind }
    }

    pub(super) fn pop_request(&mut self) -> Option<RequestKind> {
        if !std::mem::take(&mut self.is_attach_due) {
            return self.window.as_mut()?.pop_request();
        }
        Some(RequestKind::Attach {
            session: self.name.clone(),
            ack_seq: self.window.as_ref().map_or(self.ack_seq, Window::get_ack_seq),
            durable_epoch: self.durable_epoch,
            resume: self.resume,
            expired_resume: self.expired_resume.clone(),
            ancestors: self.ancestors.clone(),
            principal: self.identity.principal,
            moved_from: self.moved_from,
        })
    }

    /// Returns whether a frame that names `generation` follows the last `sync`. The client sends any
    /// other input or subscription again after its next `sync`.
    pub(super) fn is_synced_in(&self, generation: u32, context: &Context) -> bool {
        self.window.is_some() && generation == context.cluster.get_generation()
    }

    /// Returns whether an idle connection has to attach again to learn that its server still has it.
    pub(super) fn is_unconfirmed(&self, now: Time) -> bool {
        self.window.is_some()
            && self.timer.get_deadline().is_none()
            && now > self.last_event_time + MAX_EVENT_INTERVAL
    }

    pub(super) fn start_confirmation(&mut self) {
        (self.is_attach_due, self.is_confirming) = (true, true);
    }

    pub(super) fn repeat_requests(&mut self, context: &Context) -> Result<(), GatewayError> {
        if self.timer.postpone(context.now, context.estimate_answer_delay()) {
            return Ok(());
        }
        let cluster = context.cluster;
        self.timer.expire();
        if self.timer.get_timeout_count() > 0 {
            self.window.as_mut().map(Window::raise_limit);
        }
        self.destination_attempt_count = self.destination_attempt_count.saturating_sub(1);
        if cluster.is_leader_silent() {
            self.timer.reset_timeout_count();
        }
        let silent_duration = self.timer.get_silent_duration();
        let repeat_epoch = std::mem::replace(&mut self.repeat_epoch, cluster.get_color());
        // The last repeat must have included an `Attach`.
        let is_link_broken = self.timer.get_timeout_count() > PROBE_TIMEOUT_COUNT
            && silent_duration > cluster.get_failure_timeout()
            && cluster.is_link_broken(context.now, self.shard, repeat_epoch);
        if is_link_broken || silent_duration > compute_unreachable_timeout(cluster) {
            let message = "this gateway cannot reach the actor's server; use another one";
            return Err(GatewayError::new(ErrorCode::Overloaded, message));
        }
        self.is_attach_due = self.window.is_none()
            || self.is_confirming
            || self.timer.get_timeout_count() >= PROBE_TIMEOUT_COUNT;
        self.window.as_mut().map(Window::rewind);
        Ok(())
    }

    pub(super) fn handle_action(
        &mut self,
        action: Action,
        context: &mut Context,
    ) -> Result<(), GatewayError> {
        let Action { generation, seq, ack_seq, action } = action;
        // The `sync` that is on its way tells the client that a dropped action is lost.
        let Some(window) = &mut self.window else { return Ok(()) };
        let current_generation = context.cluster.get_generation();
        if generation < current_generation {
            return Ok(());
        }
        let next_seq = window.get_next_seq();
        if generation > current_generation || seq == 0 || seq > next_seq {
            return Err(build_malformed_error(format!(
                "expected generation {current_generation} and seq {next_seq}, \
                 found generation {generation} and seq {seq}"
            )));
        }
        window.acknowledge(ack_seq);
        if seq < next_seq {
            return self.queue_repeat(seq, context);
        }
        let json = action.into_bytes();
        check_capacity(window)?;
        context.outbox.action_byte_count += json.len();
        window.push_action(context.now, json);
        Ok(())
    }

    /// Answers a repeated action once the socket has space, unless its client has stopped reading.
    fn queue_repeat(&mut self, seq: u64, context: &mut Context) -> Result<(), GatewayError> {
        let slot = self.window.as_ref().and_then(|window| window.get_slot(seq));
        let Some(Slot::Provisional(result) | Slot::Durable(result)) = slot else { return Ok(()) };
        if self.repeated_seqs.is_empty() {
            self.repeated_byte_count = 0;
        }
        self.repeated_byte_count += estimate_frame_bytes(result);
        if self.repeated_byte_count > MAX_REPEATED_BYTES {
            let message =
                format!("the client has left {MAX_REPEATED_BYTES} bytes of results unread");
            return Err(GatewayError::new(ErrorCode::Overloaded, message));
        }
        self.repeated_seqs.insert(seq);
        self.send_results(context);
        Ok(())
    }

    pub(super) fn handle_event(
        &mut self,
        event: SessionEvent,
        context: &mut Context,
    ) -> Result<(), GatewayError> {
        self.last_event_time = context.now;
        let is_new_shard = self.update_shard(&event);
        self.is_confirming &= !matches!(event.kind, EventKind::Attached { .. });
        match event.kind {
            // An action has destroyed the actor. The error is final, so `durable` must precede it.
            EventKind::Refused(Refusal::UnknownActor | Refusal::Destroyed { .. })
                if self.window.as_ref().is_some_and(Window::has_unconfirmed_results) =>
            {
                self.timer.redirect(context.now, false);
            }
            EventKind::Refused(Refusal::Destroyed { next_seq })
                if (self.window.as_ref().and_then(Window::get_oldest_unanswered))
                    .is_some_and(|seq| seq < next_seq) =>
            {
                self.timer.redirect(context.now, false);
            }
            EventKind::Refused(refusal) if self.window.is_none() => {
                self.send_last_notice(refusal, event.connection, context)?;
                return Err(build_refusal_error(refusal, self.identity));
            }
            EventKind::Refused(refusal) => return Err(build_refusal_error(refusal, self.identity)),
            EventKind::Destroyed => self.start_confirmation(),
            EventKind::Departed => {
                self.window.as_mut().map(Window::halve_limit);
                self.timer.redirect(context.now, is_new_shard);
            }
            EventKind::Moved if self.destination_attempt_count == 0 => {
                self.window.as_mut().map(Window::reset_limit);
                self.timer.redirect(context.now, is_new_shard);
            }
            EventKind::Moved | EventKind::Expected { .. } => {
                self.timer.redirect(context.now, is_new_shard)
            }
            EventKind::Attached { .. } if self.window.is_some() => self.timer.reset_timeout_count(),
            // A directive of another history has dropped the window. A second `sync` in one
            // generation could be from an old answer, and would report later actions as lost.
            EventKind::Attached { resume, .. }
                if self.resume.is_some_and(|last| is_same_attachment(last, resume)) => {}
            EventKind::Attached { next_seq, ack_seq, resume, restored } => {
                let old_next_seq = restored.map_or(Some(next_seq), |it| it.first_seq);
                self.check_losses(old_next_seq, context.cluster)?;
                let expired_resume = self.expired_resume.take().map(|it| *it);
                let restored = restored.or(self.find_revocation(expired_resume, context.cluster)?);
                self.send_sync(next_seq, ack_seq, resume, restored, context);
            }
            EventKind::Result { seq, result } => {
                self.handle_result(seq, decode_result(&result), context)
            }
            EventKind::Update { json, .. } if self.window.is_some() => {
                context.send_frame(GatewayFrame::Update(json));
            }
            EventKind::View { sequence, frame, .. } if self.window.is_some() => {
                match self.view_relay.relay_frame(sequence, frame) {
                    Some(frame) => context.send_frame(frame),
                    // Each further difference repeats the request, so it needs no timer.
                    None => {
                        let request = self.build_request(event.connection, RequestKind::Keyframe);
                        context.outbox.send_request(request);
                    }
                }
            }
            EventKind::InputApplied { number } => _ = self.input.take_if(|it| it.number <= number),
            // A server sends it when the actor arrives, which may have missed the last input.
            EventKind::CheckConnection { .. } => {
                _ = self.input.as_mut().map(PendingInput::make_due)
            }
            EventKind::Update { .. } | EventKind::View { .. } | EventKind::Feed(_) => {}
        }
        Ok(())
    }

    /// Takes the fields of [`EventKind::Attached`].
    fn send_sync(
        &mut self,
        next_seq: u64,
        ack_seq: u64,
        resume: Resume,
        restored: Option<Revocation>,
        context: &mut Context,
    ) {
        if restored.is_some() {
            self.durable_epoch = DurableEpoch { epoch: 0, is_exact: true };
            self.losses.record_restore(context.cluster.get_placement());
        } else if let Some((previous, placement)) = self.resume.zip(context.cluster.get_placement())
        {
            self.losses.record_sync(previous, resume, next_seq, placement);
        }
        // After a restore, the client's acknowledgement is about a void session.
        let client_ack_seq = if restored.is_some() { 0 } else { self.ack_seq };
        let ack_seq = ack_seq.max(client_ack_seq).min(next_seq - 1);
        self.window = Some(Window::new(ack_seq, next_seq));
        self.repeated_seqs.clear();
        (self.resume, self.is_attach_due) = (Some(resume), false);
        self.ancestors = context.cluster.list_ancestors();
        self.timer.record_progress(context.now, context.answer_delay);
        self.timer = RetryTimer::default();
        context.send_frame(GatewayFrame::Sync(SyncFrame {
            generation: context.cluster.get_generation(),
            next_seq,
            actor: self.identity.actor.to_string(),
            resume: append_suffix(
                &encode_resume(resume, &self.ancestors),
                &self.losses,
                self.moved_from,
                &self.signature,
            ),
            restored: restored.map(|it| it.snapshot),
            revoked_seq: restored.and_then(|it| it.first_seq),
            lossless: context.cluster.is_generation_lossless(),
        }));
        let results = std::mem::take(&mut self.durable_results);
        for (seq, result) in results.into_iter().filter(|_| restored.is_none()) {
            self.handle_result(seq, result, context);
        }
    }

    /// Returns whether `event` changes the shard for later requests.
    fn update_shard(&mut self, event: &SessionEvent) -> bool {
        self.destination_attempt_count = match event.kind {
            EventKind::Moved if self.destination_attempt_count > 0 => return false,
            // The check at an arrival can precede the source's answers to earlier requests.
            EventKind::CheckConnection { .. } if event.shard == self.shard => return false,
            EventKind::Departed => DESTINATION_ATTEMPT_COUNT,
            _ => 0,
        };
        std::mem::replace(&mut self.shard, event.shard) != event.shard
    }

    /// A result that precedes `sync` is dropped here, and queried after it.
    fn handle_result(&mut self, seq: u64, result: ActionResult, context: &mut Context) {
        let Some(window) = &mut self.window else { return };
        let is_oldest = window.get_oldest_unanswered() == Some(seq);
        let Some(replaced) = window.set_result(seq, result) else { return };
        context.outbox.action_byte_count -= replaced.get_byte_count();
        // Later results must not postpone the repeat of an earlier one that was lost.
        if is_oldest {
            self.timer.record_progress(context.now, context.answer_delay);
            match window.get_oldest_unanswered() {
                Some(_) => self.timer.start(context.now, context.estimate_answer_delay()),
                None => self.timer = RetryTimer::default(),
            }
        }
        self.send_results(context);
    }

    pub(super) fn send_results(&mut self, context: &mut Context) {
        let Some(window) = &mut self.window else { return };
        while self.unflushed_byte_count < MAX_UNFLUSHED_RESULT_BYTES {
            if let Some(frame) = window.pop_unsent_result() {
                self.unflushed_byte_count += estimate_frame_bytes(&frame.result);
                context.outbox.add_provisional(frame.result.epoch, context.socket, frame.seq);
                context.send_frame(GatewayFrame::Result(frame));
            } else if let Some(seq) = self.repeated_seqs.pop_first() {
                self.unflushed_byte_count += repeat_result(window, seq, context);
            } else {
                return;
            }
            if self.unflushed_byte_count >= MAX_UNFLUSHED_RESULT_BYTES {
                context.outbox.flush_socket(context.socket);
            }
        }
    }
}

/// See [`UNREACHABLE_MARGIN`].
pub(super) fn compute_unreachable_timeout(cluster: &ClusterState) -> Duration {
    cluster.get_failure_timeout() * 2 + UNREACHABLE_MARGIN
}

fn is_same_attachment(first: Resume, second: Resume) -> bool {
    (first.connection, first.generation, first.history)
        == (second.connection, second.generation, second.history)
}

pub(super) fn estimate_frame_bytes(result: &ActionResult) -> usize {
    match &result.value {
        Ok(value) => RESULT_OVERHEAD_BYTES + value.as_str().len(),
        Err(error) => RESULT_OVERHEAD_BYTES + error.code.len() + error.message.len(),
    }
}

/// Answers a repeated action with what the client was told before, and returns the size of that.
fn repeat_result(window: &Window, seq: u64, context: &mut Context) -> usize {
    let slot = window.get_slot(seq);
    let Some(Slot::Provisional(result) | Slot::Durable(result)) = slot else { return 0 };
    context.send_frame(GatewayFrame::Result(ResultFrame { seq, result: result.clone() }));
    if let Some(Slot::Durable(_)) = slot {
        let durable = Durable { snapshot: result.epoch, seqs: vec![seq] };
        context.send_frame(GatewayFrame::Durable(durable));
    }
    estimate_frame_bytes(result)
}

fn check_capacity(window: &Window) -> Result<(), GatewayError> {
    if window.get_next_seq() - window.get_ack_seq() > MAX_UNACKNOWLEDGED_ACTIONS {
        return Err(GatewayError::new(ErrorCode::Overloaded, describe_unacknowledged_limit()));
    }
    Ok(())
}

fn decode_result(
    &SavedResult { start_epoch, epoch, kind, ref json }: &SavedResult,
) -> ActionResult {
    let decode_error = || serde_json::from_slice::<ActionError>(json);
    let decoded = match kind {
        ResultKind::Value => serde_json::from_slice(json).map(|value| (Ok(value), None)),
        ResultKind::Error => decode_error().map(|error| (Err(error), None)),
        ResultKind::ValueError => {
            decode_error().map(|it| (Ok(Json::default()), Some(Box::new(it))))
        }
    };
    // Formats 1 and 2 can have a value that `check_json` refuses.
    let (value, value_error) = decoded.unwrap_or_else(|error| {
        let error = ActionError { code: "internal".into(), message: error.to_string() };
        (Ok(Json::default()), Some(Box::new(error)))
    });
    ActionResult { start_epoch, epoch, value, value_error }
}

fn describe_unacknowledged_limit() -> String {
    format!("the session has {MAX_UNACKNOWLEDGED_ACTIONS} actions above its `ack_seq`")
}

pub(super) fn build_malformed_error(message: impl std::fmt::Display) -> GatewayError {
    GatewayError::new(ErrorCode::Malformed, message)
}

pub(super) fn build_refusal_error(
    refusal: Refusal,
    Identity { actor, .. }: Identity,
) -> GatewayError {
    let (code, message) = match refusal {
        Refusal::UnknownActor | Refusal::Destroyed { .. } => {
            (ErrorCode::Unauthorized, format!("actor {actor} does not exist"))
        }
        Refusal::Replaced | Refusal::LaterLogin { .. } => {
            (ErrorCode::Replaced, format!("actor {actor} has a newer connection"))
        }
        Refusal::SessionExpired => (
            ErrorCode::SessionExpired,
            "the session was evicted; the outcomes of actions above `ack_seq` are unknown".into(),
        ),
        Refusal::HistoryLost => (
            ErrorCode::SessionExpired,
            "the world has no record of this session's history; the outcomes of its actions, \
             durable and lost ones included, are unknown"
                .into(),
        ),
        Refusal::Reconnect => (ErrorCode::Overloaded, "the session needs a new connection".into()),
        Refusal::Overloaded => (ErrorCode::Overloaded, describe_unacknowledged_limit()),
    };
    GatewayError {
        history_lost: refusal == Refusal::HistoryLost,
        ..GatewayError::new(code, message)
    }
}
