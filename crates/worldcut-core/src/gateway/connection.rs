//! One client connection: waits for its ticket and its `hello`, and then drives its session.

use worldcut_client::protocol::{
    Action, AffinityHint, Durable, ErrorCode, GatewayError, GatewayFrame,
};
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::session::{
    ConnectionId, Principal, RequestKind, Resume, SessionEvent,
};

use super::affinity::Affinity;
use super::cluster_state::ClusterState;
use super::context::Context;
use super::inputs::PendingInput;
use super::outbox::Outbox;
use super::session::{MAX_CONNECTION_ACTION_BYTES, Session, build_malformed_error};
use super::window::Window;
use super::{Identity, SocketId};

/// A socket. It is served once it has both a ticket and a `hello`.
#[derive(Default)]
pub(super) struct Connection {
    id: Option<ConnectionId>,
    ticket_count: u32,
    pub session: Option<Session>,
    /// The session is a login that sends no request until the leader has granted it.
    pub needs_grant: bool,
    /// The bytes of results in the last window that a rollback has dropped. Its durable ones remain.
    dropped_result_bytes: usize,
    /// Since when it has held results, and its client has acknowledged none.
    pub unacknowledged_since: Time,
}

impl Connection {
    pub(super) fn get_id(&self) -> Option<ConnectionId> {
        self.id
    }

    /// Returns its actor, if it has sent a `hello` with a player's token.
    pub(super) fn get_player(&self) -> Option<ObjectId> {
        let Identity { actor, principal } = self.session.as_ref()?.identity;
        (principal == Principal::Player).then_some(actor)
    }

    pub(super) fn is_operator(&self) -> bool {
        self.session.as_ref().is_some_and(|it| it.identity.principal == Principal::Operator)
    }

    /// Returns the bytes of its actions without a result.
    pub(super) fn get_action_bytes(&self) -> usize {
        let window = self.session.as_ref().and_then(|session| session.window.as_ref());
        window.map_or(0, Window::get_byte_count)
    }

    /// Returns whether its further frames must wait for results.
    pub(super) fn is_full(&self) -> bool {
        self.get_action_bytes() > MAX_CONNECTION_ACTION_BYTES
    }

    /// Returns the bytes of the results that its client has not acknowledged.
    pub(super) fn get_result_bytes(&self) -> usize {
        let window = self.session.as_ref().and_then(|session| session.window.as_ref());
        window.map_or(self.dropped_result_bytes, |window| window.result_byte_count)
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

    pub(super) fn start_session(
        &mut self,
        session: Session,
        context: &mut Context,
    ) -> Result<(), GatewayError> {
        self.session = Some(session);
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
        self.get_session()?.handle_action(action, context)
    }

    /// Returns the session, for a frame that must follow `hello`.
    pub(super) fn get_session(&mut self) -> Result<&mut Session, GatewayError> {
        self.session
            .as_mut()
            .ok_or_else(|| build_malformed_error("the first frame must be `hello`"))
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

    /// Returns whether it has made an `Attach` due; see [`Session::is_unconfirmed`].
    pub(super) fn confirm_attachment(&mut self, now: Time) -> bool {
        let session = self.session.as_mut().filter(|session| session.is_unconfirmed(now));
        session.map(Session::start_confirmation).is_some()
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
            self.dropped_result_bytes = window.result_byte_count;
            context.outbox.release_window(context.socket, &window);
            session.durable_results = window.into_durable_results();
        }
        session.view_relay.require_keyframe();
        (session.timer, session.destination_attempt_count) = Default::default();
        (session.input, session.subscriptions) = Default::default();
        session.is_attach_due = self.id.is_some() && context.cluster.is_ready();
    }

    pub(super) fn send_durable(&mut self, durable: Durable, context: &mut Context) {
        if let Some(Session { window: Some(window), durable_epoch, .. }) = &mut self.session {
            durable_epoch.epoch = durable_epoch.epoch.max(durable.snapshot);
            for arrival_time in durable.seqs.iter().filter_map(|seq| window.set_durable(*seq)) {
                context.outbox.durable_latencies.record_latency(context.now - arrival_time);
            }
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
        self.session.as_ref().filter(|_| !self.needs_grant).is_some_and(|session| {
            session.is_attach_due
                || session.input.as_ref().is_some_and(PendingInput::is_due)
                || session.window.as_ref().is_some_and(Window::has_unsent_requests)
        })
    }

    pub(super) fn send_requests(&mut self, context: &mut Context) {
        let (Some(id), Some(session)) = (self.id, &mut self.session) else { return };
        while let Some(kind) = session.pop_request() {
            context.outbox.send_request(session.build_request(id, kind));
            session.timer.start(context.now, context.estimate_answer_delay());
        }
        if let Some(kind) = session.pop_input(context.now) {
            context.outbox.send_request(session.build_request(id, kind));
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
