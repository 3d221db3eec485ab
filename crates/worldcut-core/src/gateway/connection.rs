//! The protocol state of one client connection.

use std::time::Duration;

use bytes::Bytes;
use worldcut_client::protocol::{
    Action, ActionError, ActionResult, AffinityHint, Durable, ErrorCode, GatewayError,
    GatewayFrame, Hello, ResultFrame, SyncFrame,
};

use super::affinity::{Affinity, HintTimer};
use super::cluster_state::ClusterState;
use super::outbox::Outbox;
use super::resume::{decode_resume, encode_resume};
use super::retry::{AnswerDelay, RetryTimer};
use super::tickets::TicketQueue;
use super::view_relay::ViewRelay;
use super::window::{Slot, Window};
use super::{Identity, SocketId};
use crate::ids::{Epoch, ShardId};
use crate::node::Time;
use crate::protocol::session::{
    ConnectionId, EventKind, MAX_SESSION_ID_BYTES, MAX_UNACKNOWLEDGED_ACTIONS, Refusal,
    RequestKind, Resume, SessionEvent, SessionRequest,
};

/// The most bytes of actions without a result, for one connection and for the whole gateway.
const MAX_CONNECTION_ACTION_BYTES: usize = 4 << 20;
const MAX_GATEWAY_ACTION_BYTES: usize = 256 << 20;
/// After this many bytes of results, further ones wait until the socket has taken them. A
/// `durable` or a `pong` therefore never queues behind much more than this.
pub(super) const MAX_UNFLUSHED_RESULT_BYTES: usize = 128 << 10;
/// An estimate of the size of a `result` frame without its value or error.
const RESULT_OVERHEAD_BYTES: usize = 64;
/// A slow action has no answer until it finishes. After this many timeouts a repeat therefore
/// includes `Attach`, which a reachable server always answers.
const PROBE_TIMEOUT_COUNT: u32 = 2;
/// Added to twice the failure timeout, this is how long a server may leave a connection without
/// an answer. The leader replaces a dead server sooner, so the fault is on this gateway's side.
const UNREACHABLE_MARGIN: Duration = Duration::from_secs(3);
/// After `Departed`, this many repeats go to the destination whatever a server suggests. Until the
/// actor's home has learned of its arrival, every suggestion is older.
pub(super) const DESTINATION_ATTEMPT_COUNT: u8 = 4;

/// The parts of the gateway that a connection uses while it handles one input.
pub(super) struct Context<'a> {
    pub now: Time,
    pub socket: SocketId,
    pub cluster: &'a ClusterState,
    pub outbox: &'a mut Outbox,
    pub tickets: &'a mut TicketQueue,
    pub answer_delay: &'a mut AnswerDelay,
}

impl Context<'_> {
    fn send_frame(&mut self, frame: GatewayFrame) {
        self.outbox.send_frame(self.socket, frame);
    }

    fn estimate_answer_delay(&self) -> Duration {
        self.answer_delay.estimate_bound()
    }
}

/// A socket. It is served once it has both a ticket and a `hello`.
#[derive(Default)]
pub(super) struct Connection {
    id: Option<ConnectionId>,
    ticket_count: u32,
    session: Option<Session>,
}

struct Session {
    identity: Identity,
    name: String,
    /// The newest value that the client sent or was sent.
    resume: Option<Resume>,
    /// The client's acknowledgement at the time when `window` became `None`.
    ack_seq: u64,
    /// The shard that is expected to hold the actor.
    shard: ShardId,
    /// What remains of [`DESTINATION_ATTEMPT_COUNT`].
    destination_attempt_count: u8,
    is_attach_due: bool,
    /// Present once `sync` has been sent in the current generation.
    window: Option<Window>,
    /// The unacknowledged durable results of the last window, until the next `sync`. Nearly every
    /// player has one, and querying them all would delay the first results after a rollback.
    durable_results: Vec<(u64, ActionResult)>,
    /// The bytes of results sent since the last [`super::Input::Flushed`].
    unflushed_byte_count: usize,
    timer: RetryTimer,
    /// Present if the client asked for affinity hints.
    hint_timer: Option<HintTimer>,
    view_relay: ViewRelay,
}

impl Connection {
    pub(super) fn get_id(&self) -> Option<ConnectionId> {
        self.id
    }

    /// Returns when [`Connection::handle_deadline`] is due.
    pub(super) fn get_deadline(&self) -> Option<Time> {
        self.session.as_ref()?.timer.get_deadline()
    }

    pub(super) fn handle_ticket(
        &mut self,
        id: ConnectionId,
        context: &mut Context,
    ) -> Result<(), GatewayError> {
        if self.ticket_count == 0 {
            context.outbox.accept_socket(context.socket);
        }
        self.id = Some(id);
        self.ticket_count += 1;
        self.check_ticket(context)
    }

    pub(super) fn handle_hello(
        &mut self,
        identity: Identity,
        hello: Hello,
        context: &mut Context,
    ) -> Result<(), GatewayError> {
        if self.session.is_some() {
            return Err(build_malformed_error("a connection sends `hello` only once"));
        }
        self.session = Some(Session::new(identity, hello, context.cluster)?);
        self.check_ticket(context)
    }

    /// Starts attaching if the ticket is newer than the connection that the client resumes from.
    /// An older ticket, as when the socket was opened ahead of time, is replaced once.
    fn check_ticket(&mut self, context: &mut Context) -> Result<(), GatewayError> {
        let (Some(id), Some(session)) = (self.id, &mut self.session) else { return Ok(()) };
        // The connections of two sibling histories have no order. The server decides by ancestry.
        let is_from_sibling = |resume: Resume| {
            let histories = resume.history.zip(context.cluster.get_history());
            self.ticket_count > 1 && histories.is_some_and(|(resumed, current)| resumed != current)
        };
        if session.resume.is_none_or(|resume| resume.connection < id || is_from_sibling(resume)) {
            session.is_attach_due = context.cluster.is_ready();
            return Ok(());
        }
        self.id = None;
        if self.ticket_count > 1 {
            let message = "`resume` is newer than this gateway's leader; use another gateway";
            return Err(GatewayError::new(ErrorCode::Overloaded, message));
        }
        context.tickets.add_socket(context.socket);
        Ok(())
    }

    pub(super) fn handle_action(
        &mut self,
        action: Action,
        context: &mut Context,
    ) -> Result<(), GatewayError> {
        match &mut self.session {
            Some(session) => session.handle_action(action, context),
            None => Err(build_malformed_error("the first frame must be `hello`")),
        }
    }

    pub(super) fn handle_session_event(
        &mut self,
        event: SessionEvent,
        context: &mut Context,
    ) -> Result<(), GatewayError> {
        self.session.as_mut().map_or(Ok(()), |session| session.handle_event(event, context))
    }

    pub(super) fn handle_flush(&mut self, context: &mut Context) {
        if let Some(session) = &mut self.session {
            session.unflushed_byte_count = 0;
            session.send_results(context);
        }
    }

    pub(super) fn require_keyframe(&mut self) {
        if let Some(session) = &mut self.session {
            session.view_relay.require_keyframe();
        }
    }

    pub(super) fn handle_deadline(&mut self, context: &mut Context) -> Result<(), GatewayError> {
        self.session.as_mut().map_or(Ok(()), |session| session.repeat_requests(context))
    }

    /// Drops what belongs to the previous generation, and attaches once the new one is ready.
    pub(super) fn restart(&mut self, context: &mut Context) {
        let Some(session) = &mut self.session else { return };
        if let Some(window) = session.window.take() {
            session.ack_seq = window.get_ack_seq();
            context.outbox.release_window(context.socket, &window);
            session.durable_results = window.into_durable_results();
        }
        session.view_relay.require_keyframe();
        (session.timer, session.destination_attempt_count) = Default::default();
        session.is_attach_due = self.id.is_some() && context.cluster.is_ready();
    }

    pub(super) fn send_durable(&mut self, durable: Durable, context: &mut Context) {
        if let Some(Session { window: Some(window), .. }) = &mut self.session {
            durable.seqs.iter().for_each(|seq| window.set_durable(*seq));
            context.send_frame(GatewayFrame::Durable(durable));
        }
    }

    pub(super) fn poll_hint(
        &mut self,
        now: Time,
        cluster: &ClusterState,
        affinity: &Affinity,
    ) -> Option<AffinityHint> {
        let session = self.session.as_mut().filter(|session| session.window.is_some())?;
        let (timer, server) = (session.hint_timer.as_mut()?, cluster.find_server(session.shard)?);
        Some(AffinityHint {
            url: affinity.poll_hint(now, timer, server)?,
            location: session.shard.0,
        })
    }

    pub(super) fn has_unsent_requests(&self) -> bool {
        self.session.as_ref().is_some_and(|session| {
            session.is_attach_due
                || session.window.as_ref().is_some_and(Window::has_unsent_requests)
        })
    }

    pub(super) fn send_requests(&mut self, context: &mut Context) {
        let (Some(id), Some(session)) = (self.id, &mut self.session) else { return };
        while let Some(kind) = session.pop_request() {
            context.outbox.send_request(session.build_request(id, kind));
            session.timer.start(context.now, context.estimate_answer_delay());
        }
    }

    pub(super) fn close(self, socket: SocketId, outbox: &mut Outbox) {
        let (Some(id), Some(session)) = (self.id, self.session) else { return };
        outbox.send_request(session.build_request(id, RequestKind::Detach));
        if let Some(window) = &session.window {
            outbox.release_window(socket, window);
        }
    }
}

impl Session {
    fn new(identity: Identity, hello: Hello, cluster: &ClusterState) -> Result<Self, GatewayError> {
        let shard = identity.actor.get_home();
        if !cluster.has_shard(shard) {
            return Err(build_refusal_error(Refusal::UnknownActor, identity));
        }
        if !(1..=MAX_SESSION_ID_BYTES).contains(&hello.session.len()) {
            let message = format!("`session` must have 1 to {MAX_SESSION_ID_BYTES} bytes");
            return Err(build_malformed_error(message));
        }
        let resume = hello.resume.map(|text| {
            decode_resume(&text)
                .ok_or_else(|| build_malformed_error("`resume` is not from a `sync`"))
        });
        let hinted_shard = hello.location.map(ShardId).filter(|shard| cluster.has_shard(*shard));
        Ok(Self {
            identity,
            name: hello.session,
            resume: resume.transpose()?,
            ack_seq: hello.ack_seq,
            shard: hinted_shard.unwrap_or(shard),
            destination_attempt_count: 0,
            is_attach_due: false,
            window: None,
            durable_results: Vec::new(),
            unflushed_byte_count: 0,
            timer: RetryTimer::default(),
            view_relay: ViewRelay::new(hello.binary_views),
            hint_timer: hello.affinity.then(HintTimer::default),
        })
    }

    fn build_request(&self, connection: ConnectionId, kind: RequestKind) -> SessionRequest {
        SessionRequest { shard: self.shard, actor: self.identity.actor, connection, kind }
    }

    fn pop_request(&mut self) -> Option<RequestKind> {
        if !std::mem::take(&mut self.is_attach_due) {
            return self.window.as_mut()?.pop_request();
        }
        Some(RequestKind::Attach {
            session: self.name.clone(),
            ack_seq: self.window.as_ref().map_or(self.ack_seq, Window::get_ack_seq),
            resume: self.resume,
            principal: self.identity.principal,
        })
    }

    fn repeat_requests(&mut self, context: &Context) -> Result<(), GatewayError> {
        if self.timer.postpone(context.now, context.estimate_answer_delay()) {
            return Ok(());
        }
        let cluster = context.cluster;
        self.timer.expire();
        self.destination_attempt_count = self.destination_attempt_count.saturating_sub(1);
        if cluster.is_leader_silent() {
            self.timer.reset_timeout_count();
        }
        if self.timer.get_silent_duration() > cluster.get_failure_timeout() * 2 + UNREACHABLE_MARGIN
        {
            let message = "this gateway cannot reach the actor's server; use another one";
            return Err(GatewayError::new(ErrorCode::Overloaded, message));
        }
        self.is_attach_due =
            self.window.is_none() || self.timer.get_timeout_count() >= PROBE_TIMEOUT_COUNT;
        self.window.as_mut().map(Window::rewind);
        Ok(())
    }

    fn handle_action(&mut self, action: Action, context: &mut Context) -> Result<(), GatewayError> {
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
            repeat_result(window, seq, context);
            return Ok(());
        }
        let json = action.into_bytes();
        check_capacity(window, json.len(), context.outbox)?;
        context.outbox.action_byte_count += json.len();
        window.push_action(json);
        Ok(())
    }

    fn handle_event(
        &mut self,
        event: SessionEvent,
        context: &mut Context,
    ) -> Result<(), GatewayError> {
        let is_new_shard = self.update_shard(&event);
        match event.kind {
            EventKind::Refused(refusal) => return Err(build_refusal_error(refusal, self.identity)),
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
            EventKind::Attached { next_seq, ack_seq, resume, restored } => {
                // After a restore, the client's acknowledgement is about a void session.
                let client_ack_seq = if restored.is_some() { 0 } else { self.ack_seq };
                let ack_seq = ack_seq.max(client_ack_seq).min(next_seq - 1);
                self.window = Some(Window::new(ack_seq, next_seq));
                (self.resume, self.is_attach_due) = (Some(resume), false);
                self.timer.record_progress(context.now, context.answer_delay);
                self.timer = RetryTimer::default();
                context.send_frame(GatewayFrame::Sync(SyncFrame {
                    generation: context.cluster.get_generation(),
                    next_seq,
                    actor: self.identity.actor.to_string(),
                    resume: encode_resume(resume),
                    restored,
                }));
                let results = std::mem::take(&mut self.durable_results);
                for (seq, result) in results.into_iter().filter(|_| restored.is_none()) {
                    self.handle_result(seq, result, context);
                }
            }
            EventKind::Result { seq, epoch, is_ok, json } => {
                self.handle_result(seq, decode_result(epoch, is_ok, &json), context);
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
            EventKind::Update { .. }
            | EventKind::View { .. }
            | EventKind::CheckConnection { .. } => {}
        }
        Ok(())
    }

    /// Returns whether `event` changes the shard for later requests.
    fn update_shard(&mut self, event: &SessionEvent) -> bool {
        self.destination_attempt_count = match event.kind {
            EventKind::Moved if self.destination_attempt_count > 0 => return false,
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

    fn send_results(&mut self, context: &mut Context) {
        while self.unflushed_byte_count < MAX_UNFLUSHED_RESULT_BYTES
            && let Some(frame) = self.window.as_mut().and_then(Window::pop_unsent_result)
        {
            self.unflushed_byte_count += estimate_frame_bytes(&frame.result);
            context.outbox.add_provisional(frame.result.epoch, context.socket, frame.seq);
            context.send_frame(GatewayFrame::Result(frame));
            if self.unflushed_byte_count >= MAX_UNFLUSHED_RESULT_BYTES {
                context.outbox.flush_socket(context.socket);
            }
        }
    }
}

fn estimate_frame_bytes(result: &ActionResult) -> usize {
    match &result.value {
        Ok(value) => RESULT_OVERHEAD_BYTES + value.as_str().len(),
        Err(error) => RESULT_OVERHEAD_BYTES + error.code.len() + error.message.len(),
    }
}

/// Answers a repeated action with what the client was told before, if anything.
fn repeat_result(window: &Window, seq: u64, context: &mut Context) {
    let slot = window.get_slot(seq);
    if let Some(Slot::Provisional(result) | Slot::Durable(result)) = slot {
        context.send_frame(GatewayFrame::Result(ResultFrame { seq, result: result.clone() }));
    }
    if let Some(Slot::Durable(result)) = slot {
        let durable = Durable { snapshot: result.epoch, seqs: vec![seq] };
        context.send_frame(GatewayFrame::Durable(durable));
    }
}

fn check_capacity(window: &Window, byte_count: usize, outbox: &Outbox) -> Result<(), GatewayError> {
    let message = if window.get_next_seq() - window.get_ack_seq() > MAX_UNACKNOWLEDGED_ACTIONS {
        describe_unacknowledged_limit()
    } else if window.get_byte_count() + byte_count > MAX_CONNECTION_ACTION_BYTES {
        format!("the connection has {MAX_CONNECTION_ACTION_BYTES} bytes of actions without results")
    } else if outbox.action_byte_count + byte_count > MAX_GATEWAY_ACTION_BYTES {
        format!("the gateway has {MAX_GATEWAY_ACTION_BYTES} bytes of actions without results")
    } else {
        return Ok(());
    };
    Err(GatewayError::new(ErrorCode::Overloaded, message))
}

fn decode_result(epoch: Epoch, is_ok: bool, json: &Bytes) -> ActionResult {
    let value = match is_ok {
        true => serde_json::from_slice(json).map(Ok),
        false => serde_json::from_slice::<ActionError>(json).map(Err),
    };
    ActionResult { epoch, value: value.expect("a server encodes each result as valid JSON") }
}

fn describe_unacknowledged_limit() -> String {
    format!("the session has {MAX_UNACKNOWLEDGED_ACTIONS} actions above its `ack_seq`")
}

fn build_malformed_error(message: impl std::fmt::Display) -> GatewayError {
    GatewayError::new(ErrorCode::Malformed, message)
}

fn build_refusal_error(refusal: Refusal, Identity { actor, .. }: Identity) -> GatewayError {
    let (code, message) = match refusal {
        Refusal::UnknownActor => (ErrorCode::Unauthorized, format!("actor {actor} does not exist")),
        Refusal::Replaced => (ErrorCode::Replaced, format!("actor {actor} has a newer connection")),
        Refusal::SessionExpired => (
            ErrorCode::SessionExpired,
            "the session was evicted; the outcomes of actions above `ack_seq` are unknown".into(),
        ),
        Refusal::Overloaded => (ErrorCode::Overloaded, describe_unacknowledged_limit()),
    };
    GatewayError { code, message }
}
