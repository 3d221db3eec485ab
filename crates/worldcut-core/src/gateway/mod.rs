//! The gateway: connects each client to the server that holds its actor, and tells it which
//! results are durable.
//!
//! A socket passes through these steps:
//!
//! 1. **Ticket.** The leader orders the connection among all others and names the current epoch.
//!    The WebSocket handshake ends only after that, so a connection that a client opens after
//!    sending `hello` on another one is the newer of the two, however late that `hello` arrives.
//! 2. **Attach.** After `hello`, and again in each new generation, the actor's server binds the
//!    actor to the connection. Its answer becomes `sync`.
//! 3. **Actions.** Each is repeated until it has a result, and is durable once the leader
//!    announces a complete snapshot of the same generation that reaches the result's epoch.
//!    Results are sent no faster than the socket takes them; see [`Output::Flush`].
//! 4. **Affinity.** If the actor is on another machine, a hint names that machine's gateway.

mod admission;
mod affinity;
mod cluster_state;
mod connection;
mod context;
mod held_results;
mod inputs;
mod notices;
mod outbox;
mod prefetch;
mod rate_meter;
mod resume;
mod retry;
mod session;
mod subscriptions;
#[cfg(test)]
mod tests;
mod tickets;
pub(crate) mod view_relay;
mod window;

use std::collections::BTreeSet;
use std::ops::Range;

use foldhash::fast::FixedState;
use indexmap::{IndexMap, IndexSet};
use worldcut_client::protocol::{
    Action, ClientFrame, ErrorCode, GatewayError, GatewayFrame, Hello, InputFrame,
};
use worldcut_client::subscription::{Subscribe, SubscriptionId};
use worldcut_protocol::ids::{Incarnation, NodeId, ObjectId};
use worldcut_protocol::node::{Effects, Node, NodeConfig, Time};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, Suspension};
use worldcut_protocol::protocol::control::GatewayStatus;
use worldcut_protocol::protocol::session::{
    ConnectionId, EventKind, Principal, RequestKind, SessionEvent, SessionEvents, SessionRequest,
    Ticket,
};
use worldcut_protocol::settings::HEARTBEAT_PERIOD;

use self::admission::Admission;
pub use self::affinity::format_gateway_url;
use self::affinity::{Affinity, MAX_HINTS_PER_HEARTBEAT, MAX_SCANNED_PER_HEARTBEAT};
use self::cluster_state::ClusterState;
use self::connection::Connection;
use self::context::Context;
pub use self::held_results::HeldResults;
use self::outbox::Outbox;
pub use self::rate_meter::RateMeter;
use self::retry::AnswerDelay;
use self::session::{MAX_GATEWAY_ACTION_BYTES, Session, build_malformed_error};
use self::subscriptions::Feeds;
use self::tickets::TicketQueue;
use crate::world::PREFETCH_COUNT;

/// The most results that one poll reports as durable.
const MAX_DURABLE_PER_POLL: usize = 16_384;

/// The most bytes of results that all clients together have not acknowledged.
const MAX_RESULT_BYTES: usize = 512 << 20;
/// Closing a connection with fewer of them would free too little.
const MIN_EVICTED_RESULT_BYTES: usize = 16 << 10;

/// How often a gateway looks for idle connections that their servers may have closed.
const CONFIRMATION_PERIOD: std::time::Duration = std::time::Duration::from_secs(1);

/// The driver's name for a client socket. It is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SocketId(pub u64);

/// What a verified token says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    pub actor: ObjectId,
    pub principal: Principal,
}

/// An input from one client socket.
#[derive(Clone, Debug)]
pub enum Input {
    /// The client has connected. Its handshake waits for [`Output::Accept`].
    Opened,
    /// A `hello` whose token the driver has verified.
    Hello(Identity, Hello),
    Action(Action),
    /// An `input` frame.
    PlayerInput(InputFrame),
    Subscribe(Box<Subscribe>),
    Unsubscribe(SubscriptionId),
    Ping,
    /// The answer to [`Output::Flush`].
    Flushed,
    /// The socket has dropped a [`GatewayFrame::View`], and has space for a keyframe.
    ViewDropped,
    Closed,
}

impl Input {
    /// Converts any frame but `hello`, whose token the driver has to verify.
    pub fn from_frame(frame: ClientFrame) -> Result<Self, Box<Hello>> {
        Ok(match frame {
            ClientFrame::Hello(hello) => return Err(Box::new(hello)),
            ClientFrame::Action(action) => Self::Action(action),
            ClientFrame::Input(input) => Self::PlayerInput(input),
            ClientFrame::Subscribe(frame) => Self::Subscribe(frame),
            ClientFrame::Unsubscribe { id } => Self::Unsubscribe(id),
            ClientFrame::Ping => Self::Ping,
        })
    }
}

/// An instruction for one client socket.
#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    /// Finish the WebSocket handshake.
    Accept,
    /// Send the frame. After [`GatewayFrame::Error`], close: the gateway has forgotten the socket.
    Frame(GatewayFrame),
    /// Answer with [`Input::Flushed`] once the socket has taken every earlier frame.
    Flush,
    /// Stop reading the socket, or continue. The inputs that were already read are still handled.
    SetReadingPaused(bool),
}

/// The state machine of a gateway. After each [`Node::poll`], the driver also takes
/// [`Gateway::drain_outputs`].
pub struct Gateway {
    incarnation: Incarnation,
    cluster: ClusterState,
    tickets: TicketQueue,
    connections: IndexMap<SocketId, Connection, FixedState>,
    sockets_by_connection: IndexMap<ConnectionId, SocketId, FixedState>,
    /// The connections that may have requests to send.
    dirty: IndexSet<SocketId, FixedState>,
    unanswered_pings: BTreeSet<SocketId>,
    /// Each connection's [`Connection::get_deadline`].
    deadlines: BTreeSet<(Time, SocketId)>,
    answer_delay: AnswerDelay,
    outbox: Outbox,
    feeds: Feeds,
    /// The connections that may have an input to repeat.
    input_sockets: IndexSet<SocketId, FixedState>,
    /// The sum of [`Connection::get_result_bytes`].
    result_byte_count: usize,
    next_heartbeat: Time,
    next_confirmation: Time,
    /// See [`Message::SuspendClients`].
    suspension: Range<Time>,
    /// The index in `connections` at which the last search for due affinity hints ended.
    hint_cursor: usize,
    affinity: Affinity,
    admission: Admission,
    /// The driver sets it. See [`GatewayStatus::retransmission_percent`].
    pub retransmission_percent: u32,
    /// The driver sets it. See [`GatewayStatus::steal_percent`].
    pub steal_percent: u32,
    pub long_steal_percent: u32,
    /// The driver sets it. See [`GatewayStatus::available_memory_bytes`].
    pub available_memory_bytes: Option<u64>,
}

impl Gateway {
    pub fn new(config: NodeConfig) -> Self {
        Self {
            incarnation: config.incarnation,
            tickets: TicketQueue::new(config.incarnation),
            feeds: Feeds::new(config.incarnation),
            hint_cursor: 0,
            retransmission_percent: 0,
            steal_percent: 0,
            long_steal_percent: 0,
            available_memory_bytes: None,
            affinity: Affinity::new(&config),
            admission: Admission::new(config.settings.gateway.max_players, config.incarnation),
            cluster: ClusterState::new(config),
            connections: IndexMap::default(),
            sockets_by_connection: IndexMap::default(),
            dirty: IndexSet::default(),
            unanswered_pings: BTreeSet::new(),
            deadlines: BTreeSet::new(),
            answer_delay: AnswerDelay::default(),
            outbox: Outbox::default(),
            input_sockets: IndexSet::default(),
            result_byte_count: 0,
            next_heartbeat: Time::ZERO,
            next_confirmation: Time::ZERO,
            suspension: Time::ZERO..Time::ZERO,
        }
    }

    pub fn get_connection_count(&self) -> u32 {
        self.connections.len() as u32
    }

    /// Returns whether the world is running and this gateway is in contact with its leader.
    pub fn is_ready(&self) -> bool {
        self.cluster.is_ready() && !self.cluster.is_blocked && !self.cluster.is_leader_silent()
    }

    /// Takes the instructions for client sockets, in order.
    pub fn drain_outputs(&mut self) -> impl Iterator<Item = (SocketId, Output)> + '_ {
        self.outbox.drain_outputs()
    }

    /// Runs `update` on a connection if it still exists, keeps the indices consistent with it, and
    /// closes it if `update` fails.
    fn update_connection(
        &mut self,
        now: Time,
        socket: SocketId,
        update: impl FnOnce(&mut Connection, &mut Context) -> Result<(), GatewayError>,
    ) {
        let Some(connection) = self.connections.get_mut(&socket) else { return };
        let (cluster, outbox, tickets) = (&self.cluster, &mut self.outbox, &mut self.tickets);
        let (old_id, old_deadline) = (connection.get_id(), connection.get_deadline());
        let old_result_bytes = connection.get_result_bytes();
        let was_full = connection.is_full();
        let answer_delay = &mut self.answer_delay;
        let mut context = Context { now, socket, cluster, outbox, tickets, answer_delay };
        let result = update(connection, &mut context);
        let (id, deadline) = (connection.get_id(), connection.get_deadline());
        if id != old_id {
            old_id.map(|id| self.sockets_by_connection.swap_remove(&id));
            self.sockets_by_connection.extend(id.map(|id| (id, socket)));
        }
        if deadline != old_deadline {
            old_deadline.map(|deadline| self.deadlines.remove(&(deadline, socket)));
            self.deadlines.extend(deadline.map(|deadline| (deadline, socket)));
        }
        let result_bytes = connection.get_result_bytes();
        self.result_byte_count = self.result_byte_count + result_bytes - old_result_bytes;
        if old_result_bytes == 0 || result_bytes < old_result_bytes {
            connection.unacknowledged_since = now;
        }
        if connection.is_full() != was_full {
            self.outbox.set_reading_paused(socket, !was_full);
        }
        if connection.has_unsent_requests() {
            self.dirty.insert(socket);
        }
        if let Err(error) = result {
            self.outbox.send_frame(socket, GatewayFrame::Error(error));
            self.remove_connection(socket);
        }
    }

    fn update_all_connections(
        &mut self,
        now: Time,
        update: impl Fn(&mut Connection, &mut Context) -> Result<(), GatewayError>,
    ) {
        for socket in self.connections.keys().copied().collect::<Vec<_>>() {
            self.update_connection(now, socket, &update);
        }
    }

    /// Closes the connections with the most bytes of actions. Those of a client that reads no
    /// results stay here, and must not keep the other clients from acting.
    fn limit_action_bytes(&mut self, now: Time) {
        while self.outbox.action_byte_count > MAX_GATEWAY_ACTION_BYTES
            && let Some((&socket, _)) =
                self.connections.iter().max_by_key(|(_, connection)| connection.get_action_bytes())
        {
            let message = format!(
                "the gateway has {MAX_GATEWAY_ACTION_BYTES} bytes of actions without results"
            );
            let error = GatewayError::new(ErrorCode::Overloaded, message);
            self.update_connection(now, socket, |_, _| Err(error));
        }
    }

    /// Closes the connections that have acknowledged no result for longest. The servers keep those
    /// results, and the `hello` of a reconnect acknowledges the durable ones, which are most:
    /// see [`Outbox::count_new_results`].
    fn limit_result_bytes(&mut self, now: Time) {
        while self.result_byte_count > MAX_RESULT_BYTES
            && let Some((&socket, _)) = (self.connections.iter())
                .filter(|(_, it)| it.get_result_bytes() >= MIN_EVICTED_RESULT_BYTES)
                .min_by_key(|(_, it)| it.unacknowledged_since)
        {
            let message =
                format!("the gateway has {MAX_RESULT_BYTES} bytes of unacknowledged results");
            let error = GatewayError::new(ErrorCode::Overloaded, message);
            self.update_connection(now, socket, |_, _| Err(error));
        }
    }

    fn remove_connection(&mut self, socket: SocketId) {
        self.unanswered_pings.remove(&socket);
        let Some(connection) = self.connections.swap_remove(&socket) else { return };
        connection.get_id().map(|id| self.sockets_by_connection.swap_remove(&id));
        connection.get_deadline().map(|deadline| self.deadlines.remove(&(deadline, socket)));
        self.tickets.remove_socket(socket);
        self.result_byte_count -= connection.get_result_bytes();
        if connection.get_player().is_some() {
            self.admission.remove_player(socket);
        }
        if let Some(session) = &connection.session {
            self.feeds.remove_socket(socket, &session.subscriptions);
        }
        connection.close(socket, &mut self.outbox);
    }

    /// Applies `update` to the cluster, and attaches every connection again when a new generation
    /// starts or becomes ready.
    fn update_cluster_state(&mut self, now: Time, update: impl FnOnce(&mut ClusterState)) {
        let (old_generation, was_ready) = (self.cluster.get_generation(), self.cluster.is_ready());
        let old_history = self.cluster.get_history();
        update(&mut self.cluster);
        if old_history.is_some()
            && old_history != self.cluster.get_history()
            && self.cluster.get_generation() <= old_generation
        {
            // On one socket, only the generation tells a client's old actions from its new ones.
            let message = "the world has continued from another snapshot; connect again";
            let error = GatewayError::new(ErrorCode::Overloaded, message);
            self.update_all_connections(now, |_, _| Err(error.clone()));
        } else if self.cluster.get_generation() != old_generation
            || self.cluster.is_ready() != was_ready
        {
            self.feeds.clear();
            self.update_all_connections(now, |connection, context| {
                connection.restart(context);
                Ok(())
            });
        }
    }

    fn handle_hello(&mut self, now: Time, socket: SocketId, identity: Identity, hello: Hello) {
        let capacity = self.affinity.check_capacity(&hello, self.get_connection_count());
        let admission = self.admission.check_identity(identity).and(capacity);
        let Some(connection) = self.connections.get(&socket) else { return };
        // `remove_connection` counts the player out again, even if this `hello` closes the socket.
        let session = match (admission, &connection.session) {
            (_, Some(_)) => Err(build_malformed_error("a connection sends `hello` only once")),
            (admission, None) => {
                admission.and_then(|()| Session::new(identity, hello, &self.cluster))
            }
        };
        let needs_grant = session.as_ref().is_ok_and(|session| {
            identity.principal == Principal::Player
                && self.admission.add_player(now, socket, session.is_reconnect)
        });
        self.update_connection(now, socket, |connection, context| {
            connection.needs_grant = needs_grant;
            connection.start_session(session?, context)
        });
    }

    fn handle_tickets(&mut self, now: Time, request_id: u64, first: Ticket) {
        if !self.cluster.is_current_ticket(&first) {
            return;
        }
        // The leader sends what is missing in answer to the next status.
        if !self.admission.can_use_ticket(&first) {
            return self.tickets.hold_reply(request_id, first);
        }
        self.update_cluster_state(now, |cluster| {
            cluster.observe_epoch(first.generation, first.epoch)
        });
        self.affinity.mean_connection_count = first.mean_connection_count;
        for (socket, id) in self.tickets.assign_ids(request_id, first.connection) {
            self.update_connection(now, socket, |connection, context| {
                connection.handle_ticket(id, context)
            });
        }
    }

    fn handle_session_events(&mut self, now: Time, from: NodeId, batch: SessionEvents) {
        let current = (self.cluster.get_history(), self.cluster.get_generation());
        if (Some(batch.history), batch.generation) != current {
            return;
        }
        self.cluster.observe_epoch(batch.generation, batch.color);
        self.cluster.record_events(now, from);
        self.feeds.record_events(from);
        self.cluster.is_leader_active = batch.has_leader && self.cluster.has_leader_timed_out();
        let old_result_bytes = self.result_byte_count;
        let mut events = batch.events.into_iter();
        for index in 0.. {
            if index % PREFETCH_COUNT == 0 {
                let find_socket =
                    |it: &SessionEvent| self.sockets_by_connection.get(&it.connection).copied();
                self.prefetch_connections(
                    events.as_slice().iter().take(PREFETCH_COUNT).filter_map(find_socket),
                );
            }
            let Some(event) = events.next() else { break };
            if let EventKind::CheckConnection { .. } = event.kind {
                self.outbox.answer_check(from);
            }
            if let Some(feed_id) = event.connection.to_feed() {
                self.handle_feed_event(now, feed_id, event);
            } else if let Some(&socket) = self.sockets_by_connection.get(&event.connection) {
                self.update_connection(now, socket, |connection, context| {
                    connection.handle_session_event(event, context)
                });
            } else if let EventKind::Update { actor, .. }
            | EventKind::View { actor, .. }
            | EventKind::CheckConnection { actor } = event.kind
            {
                // The first `Detach` was lost, or the connection ended with an earlier process.
                let (shard, connection, kind) =
                    (event.shard, event.connection, RequestKind::Detach);
                self.outbox.send_request(SessionRequest { shard, actor, connection, kind });
            }
        }
        let new_result_bytes = self.result_byte_count.saturating_sub(old_result_bytes);
        self.outbox.count_new_results(from, self.cluster.get_color(), new_result_bytes);
        self.limit_result_bytes(now);
    }

    fn send_status(&mut self, effects: &mut Effects<(SocketId, Input)>) {
        let status = GatewayStatus {
            incarnation: self.incarnation,
            generation: self.cluster.get_generation(),
            placement_version: self.cluster.get_placement_version(),
            connection_count: self.get_connection_count(),
            retransmission_percent: self.retransmission_percent,
            steal_percent: self.steal_percent,
            long_steal_percent: self.long_steal_percent,
            available_memory_bytes: self.available_memory_bytes,
            durable_latencies: self.outbox.durable_latencies,
            players: self.admission.report_counts(&self.cluster),
            ban_version: self.admission.bans.version,
            trust_hash: self.admission.trust_hash,
            has_leader_timed_out: self.cluster.has_leader_timed_out(),
        };
        self.cluster.send_to_leader(Message::GatewayStatus(status), effects);
    }

    fn send_heartbeat(&mut self, now: Time, effects: &mut Effects<(SocketId, Input)>) {
        let due_time = std::mem::replace(&mut self.next_heartbeat, now + HEARTBEAT_PERIOD);
        // The leader has counted this gateway as lost, so no ban or revocation has waited for it.
        if !due_time.is_zero()
            && now + HEARTBEAT_PERIOD > due_time + self.cluster.get_failure_timeout()
        {
            let message = "this gateway was paused for over the failure timeout; connect again";
            let error = GatewayError::new(ErrorCode::Overloaded, message);
            self.update_all_connections(now, |_, _| Err(error.clone()));
        }
        self.cluster.count_heartbeat();
        self.send_status(effects);
        if self.cluster.has_leader_timed_out() {
            let message = "this gateway cannot reach the archive manager; use another one";
            let error = GatewayError::new(ErrorCode::Overloaded, message);
            // An operator may have been revoked meanwhile, so it needs a new ticket in any case.
            let is_cut_off = self.cluster.is_cut_off_from_leader();
            self.update_all_connections(now, |connection, _| {
                if is_cut_off || connection.is_operator() { Err(error.clone()) } else { Ok(()) }
            });
        }
    }

    fn confirm_attachments(&mut self, now: Time) {
        if now < self.next_confirmation {
            return;
        }
        self.next_confirmation = now + CONFIRMATION_PERIOD;
        for (socket, connection) in &mut self.connections {
            self.dirty.extend(connection.confirm_attachment(now).then_some(*socket));
        }
    }

    fn expire_inputs(&mut self, now: Time) {
        self.input_sockets.retain(|socket| {
            let session = self.connections.get_mut(socket).and_then(|it| it.session.as_mut());
            let Some(session) = session else { return false };
            self.dirty.extend(session.expire_input(now).then_some(*socket));
            session.input.is_some()
        });
    }

    fn send_affinity_hints(&mut self, now: Time) {
        let (connection_count, mut hint_count) = (self.connections.len(), 0);
        for _ in 0..connection_count.min(MAX_SCANNED_PER_HEARTBEAT) {
            self.hint_cursor = (self.hint_cursor + 1) % connection_count;
            let entry = self.connections.get_index_mut(self.hint_cursor);
            let (&socket, connection) = entry.expect("hint_cursor is below connection_count");
            if let Some(hint) = connection.poll_hint(now, &self.cluster, &self.affinity) {
                self.outbox.send_frame(socket, GatewayFrame::Affinity(hint));
                hint_count += 1;
            }
            if hint_count == MAX_HINTS_PER_HEARTBEAT {
                return;
            }
        }
    }

    /// Without a leader nothing becomes durable, so pings wait for one. The client's own timeout
    /// then outlasts an election, and moves it off a gateway that is partitioned.
    fn answer_pings(&mut self) {
        if !self.cluster.is_leader_silent() {
            for socket in std::mem::take(&mut self.unanswered_pings) {
                self.outbox.send_frame(socket, GatewayFrame::Pong);
            }
        }
    }

    /// Returns whether durable results remain for the next poll.
    fn send_durable_notices(&mut self, now: Time) -> bool {
        let (durable_epoch, mut result_count) = (self.cluster.get_durable_epoch(), 0);
        for index in 0.. {
            if index % PREFETCH_COUNT == 0 {
                self.prefetch_connections(self.outbox.list_durable_sockets(durable_epoch));
            }
            let Some((socket, durable)) = self.outbox.pop_durable(durable_epoch) else { break };
            result_count += durable.seqs.len();
            self.update_connection(now, socket, |connection, context| {
                connection.send_durable(durable, context);
                Ok(())
            });
            if result_count >= MAX_DURABLE_PER_POLL {
                return true;
            }
        }
        false
    }

    fn send_requests(&mut self, now: Time, effects: &mut Effects<(SocketId, Input)>) {
        while let Some(&(deadline, socket)) = self.deadlines.first()
            && deadline <= now
        {
            self.update_connection(now, socket, Connection::handle_deadline);
        }
        for socket in std::mem::take(&mut self.dirty) {
            self.update_connection(now, socket, |connection, context| {
                connection.send_requests(context);
                Ok(())
            });
        }
        self.send_feed_requests(now);
        self.outbox.flush_requests(&self.cluster, self.admission.get_ban_revision(), effects);
    }
}

/// Clients reconnect after `Overloaded`, and so return once the world does.
fn build_shutdown_error() -> GatewayError {
    GatewayError::new(ErrorCode::Overloaded, "the world is shutting down")
}

impl Node for Gateway {
    type Event = (SocketId, Input);

    fn handle_message(
        &mut self,
        now: Time,
        from: NodeId,
        message: Message,
        effects: &mut Effects<Self::Event>,
    ) {
        match message {
            Message::Directive(directive) => {
                self.update_cluster_state(now, |cluster| cluster.apply_directive(from, directive));
            }
            Message::SuspendClients { request_id, duration } => {
                let start_time =
                    if now < self.suspension.end { self.suspension.start } else { now };
                self.suspension = start_time..now.saturating_add(duration);
                self.update_all_connections(now, |_, _| Err(build_shutdown_error()));
                let reply =
                    AdminReply::Suspended(Suspension { incarnation: self.incarnation, start_time });
                effects.send(from, Message::AdminReply { request_id, reply });
            }
            Message::Placement(placement) => {
                self.update_cluster_state(now, |cluster| {
                    cluster.apply_placement(placement, effects)
                });
                if let Some(topology) = &effects.topology {
                    self.affinity.set_topology(topology);
                }
            }
            Message::Tickets { request_id, first } => self.handle_tickets(now, request_id, first),
            Message::LoginGrant(grant) => self.handle_login_grant(now, grant),
            Message::Bans { position, list } => self.handle_bans(now, position, list),
            Message::SessionEvents(batch) => self.handle_session_events(now, from, batch),
            _ => tracing::debug!(%from, "ignored a message that is not for a gateway"),
        }
    }

    fn handle_event(&mut self, now: Time, event: Self::Event, _: &mut Effects<Self::Event>) {
        let (socket, input) = event;
        match input {
            Input::Opened => {
                self.connections.insert(socket, Connection::default());
                self.tickets.add_socket(socket);
            }
            Input::Hello(..) if now < self.suspension.end => {
                self.update_connection(now, socket, |_, _| Err(build_shutdown_error()));
            }
            Input::Hello(identity, hello) => self.handle_hello(now, socket, identity, hello),
            Input::Action(action) => {
                self.update_connection(now, socket, |connection, context| {
                    connection.handle_action(action, context)
                });
                self.limit_action_bytes(now);
            }
            Input::Ping => _ = self.unanswered_pings.insert(socket),
            Input::PlayerInput(input) => {
                self.input_sockets.insert(socket);
                self.update_connection(now, socket, |connection, context| {
                    connection.get_session()?.handle_input(input, context)
                });
            }
            Input::Subscribe(frame) => self.add_subscription(now, socket, *frame),
            Input::Unsubscribe(id) => self.remove_subscription((socket, id)),
            Input::Flushed => {
                self.update_connection(now, socket, |connection, context| {
                    connection.handle_flush(context);
                    Ok(())
                });
                self.resume_subscriptions(socket);
            }
            Input::ViewDropped => {
                self.connections.entry(socket).and_modify(Connection::require_keyframe);
            }
            Input::Closed => self.remove_connection(socket),
        }
    }

    fn set_trust_hash(&mut self, hash: u64) {
        self.admission.trust_hash = hash;
    }

    fn poll(&mut self, now: Time, effects: &mut Effects<Self::Event>) -> Time {
        if now >= self.next_heartbeat {
            self.send_heartbeat(now, effects);
            self.send_affinity_hints(now);
            self.expire_inputs(now);
        } else if self.admission.is_request_due() {
            self.send_status(effects);
        }
        self.confirm_attachments(now);
        if let Some((request_id, first)) = self.tickets.held_reply.take() {
            self.handle_tickets(now, request_id, first);
        }
        if let Some(request) = self.tickets.poll_request(now) {
            self.cluster.send_to_leader(request, effects);
        }
        self.send_requests(now, effects);
        self.answer_pings();
        if self.send_durable_notices(now) {
            return now;
        }
        let retry_deadline = self.deadlines.first().map(|(deadline, _)| *deadline);
        let deadlines = retry_deadline.into_iter().chain(self.tickets.get_deadline());
        deadlines.chain(self.feeds.get_deadline()).fold(self.next_heartbeat, Time::min)
    }
}
