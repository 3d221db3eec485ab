//! The players: each drives a real [`Session`] over simulated WebSocket connections.
//! If the plan uses features, one more client is the [`Consumer`] of the outboxes.

mod consumer;
mod subscriber;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use worldcut_client::protocol::{ClientFrame, GatewayFrame};
use worldcut_client::{ErrorCode, Event as SessionEvent, GatewayError, Session, SessionOptions};
use worldcut_core::gateway::{Identity, Input, Output, SocketId};
use worldcut_protocol::ids::{Incarnation, NodeId, Role, ShardId};
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::session::Principal;

use self::consumer::Consumer;
pub use self::subscriber::Sightings;
use self::subscriber::Subscriber;
use crate::check::{Checker, Origin, Snapshot, Violation};
use crate::cluster::{Cluster, NodeEvent, ProcessEvent};
use crate::game::{ActionIndex, Operation};
use crate::plan::Plan;
use crate::random::{Random, Stream};
use crate::simulation::Event;

/// A client pings this often, and reconnects if its last ping has no answer. It never reconnects
/// because an action is slow: that would hide a session that the cluster has forgotten.
const PING_PERIOD: Duration = Duration::from_millis(300);
const RECONNECT_DELAY: Duration = Duration::from_millis(30);
const BACKLOG_LENGTH: usize = 20;

pub(crate) enum ClientEvent {
    Connect {
        player: usize,
    },
    Ping(SocketId),
    Output(SocketId, Output),
    /// The oldest input that waits in the socket reaches the gateway.
    Input(SocketId),
}

/// A connection, which delivers in order in each direction.
struct Socket {
    player: usize,
    origin: Origin,
    /// `None` if the gateway was not running when the socket opened.
    incarnation: Option<Incarnation>,
    inputs: VecDeque<Input>,
    /// When the newest input, and the newest output, arrive.
    input_time: Time,
    output_time: Time,
    /// No input arrives before this time.
    stalled_until: Time,
    is_accepted: bool,
    has_answered: bool,
}

struct Player {
    session: Session,
    /// Present if the plan has subscriptions.
    subscriber: Option<Subscriber>,
    /// Present if this client is no player, and so has no part in the history of actions.
    consumer: Option<Consumer>,
    socket: Option<SocketId>,
    /// The history's index of each action that the session has numbered.
    actions: Vec<ActionIndex>,
    preferred_gateway: Option<NodeId>,
    hello_delay: Option<Duration>,
    is_online: bool,
}

pub(crate) struct Clients {
    plan: Arc<Plan>,
    random: Random,
    players: Vec<Player>,
    sockets: Vec<Socket>,
}

impl Clients {
    pub fn new(plan: Arc<Plan>, cluster: &mut Cluster) -> Self {
        let build_player = |player| {
            cluster
                .queue
                .schedule_event(RECONNECT_DELAY, Event::Client(ClientEvent::Connect { player }));
            let (token, session_id) = (String::new(), format!("s{player}"));
            let mut session =
                Session::new(SessionOptions { token, session_id, resubmit_lost: false });
            let is_consumer = player == plan.player_count;
            Player {
                consumer: is_consumer.then(Consumer::default),
                subscriber: (plan.has_subscriptions && !is_consumer)
                    .then(|| Subscriber::new(&plan, player, &mut session)),
                session,
                socket: None,
                actions: Vec::new(),
                preferred_gateway: None,
                hello_delay: None,
                is_online: true,
            }
        };
        let players =
            (0..plan.player_count + usize::from(plan.uses_features)).map(build_player).collect();
        Self { random: Random::new(plan.seed, Stream::Clients), plan, players, sockets: Vec::new() }
    }

    pub fn is_synced(&self, player: usize) -> bool {
        self.players[player].session.is_synced()
    }

    pub fn has_backlog(&self, player: usize) -> bool {
        self.players[player].session.get_unfinished_count() >= BACKLOG_LENGTH
    }

    /// Returns a player that is not synced or has an action without an outcome.
    pub fn find_busy_player(&self) -> Option<usize> {
        let is_idle =
            |session: &Session| session.is_synced() && session.get_unfinished_count() == 0;
        self.players[..self.plan.player_count].iter().position(|player| !is_idle(&player.session))
    }

    pub fn set_gateway(&mut self, player: usize, gateway: NodeId, cluster: &mut Cluster) {
        self.players[player].preferred_gateway = Some(gateway);
        self.abandon_connection(player, Duration::ZERO, cluster);
    }

    /// An offline player keeps its session, and opens no connection.
    pub fn set_online(&mut self, player: usize, is_online: bool, cluster: &mut Cluster) {
        let was_online = std::mem::replace(&mut self.players[player].is_online, is_online);
        if !is_online {
            self.abandon_connection(player, Duration::ZERO, cluster);
        } else if !was_online {
            let event = Event::Client(ClientEvent::Connect { player });
            cluster.queue.schedule_event(cluster.get_time(), event);
        }
    }

    pub fn submit_action(
        &mut self,
        player: usize,
        operation: Operation,
        cluster: &mut Cluster,
        checker: &mut Checker,
    ) -> ActionIndex {
        let index = checker.history.add_action(player);
        tracing::debug!(player, index, ?operation, "submitting an action");
        self.players[player].actions.push(index);
        self.players[player].session.submit_action(operation.encode_action(index));
        self.send_actions(player, cluster, checker);
        index
    }

    /// Does nothing unless the plan has subscriptions. The input migrates the player to `shard`.
    pub fn send_player_input(
        &mut self,
        player: usize,
        shard: Option<ShardId>,
        cluster: &mut Cluster,
        checker: &mut Checker,
    ) {
        if let Player { session, subscriber: Some(subscriber), .. } = &mut self.players[player] {
            subscriber.send_input(session, shard);
            self.send_actions(player, cluster, checker);
        }
    }

    pub fn get_sightings(&self, player: usize) -> &Sightings {
        &self.players[player].subscriber.as_ref().expect("the plan has subscriptions").sightings
    }

    /// Describes a subscription or an input that differs from `snapshot`, which is at rest, or an event
    /// that the consumer has yet to acknowledge.
    pub fn find_outdated_subscriber(&self, snapshot: &Snapshot) -> Option<String> {
        if let Some(id) = snapshot.features.events.keys().next() {
            return Some(format!("snapshot {} still has event {id}", snapshot.epoch));
        }
        self.players.iter().find_map(|player| player.subscriber.as_ref()?.find_difference(snapshot))
    }

    /// Reconnects, and stalls what is in transit on the old connection for `delay`.
    pub fn abandon_connection(&mut self, player: usize, delay: Duration, cluster: &mut Cluster) {
        let Some(id) = self.players[player].socket.take() else { return };
        self.players[player].session.handle_disconnect();
        self.sockets[id.0 as usize].stalled_until = cluster.get_time() + delay;
        self.send_input(id, Input::Closed, cluster);
        let connect_time = cluster.get_time() + self.random.draw_duration(RECONNECT_DELAY);
        cluster.queue.schedule_event(connect_time, Event::Client(ClientEvent::Connect { player }));
    }

    pub fn delay_next_hello(&mut self, player: usize, delay: Duration, cluster: &mut Cluster) {
        self.players[player].hello_delay = Some(delay);
        self.abandon_connection(player, Duration::ZERO, cluster);
    }

    pub fn close_connections(&mut self, gateway: NodeId, cluster: &mut Cluster) {
        for player in 0..self.players.len() {
            let socket = self.players[player].socket.map(|id| &self.sockets[id.0 as usize]);
            if socket.is_some_and(|socket| socket.origin.gateway == gateway) {
                self.abandon_connection(player, Duration::ZERO, cluster);
            }
        }
    }

    /// Passes a gateway's output to its socket.
    pub fn send_output(&mut self, id: SocketId, output: Output, cluster: &mut Cluster) {
        let delay = self.plan.network.latency.draw_delay(&mut self.random);
        let socket = &mut self.sockets[id.0 as usize];
        socket.output_time = socket.output_time.max(cluster.get_time() + delay);
        let event = Event::Client(ClientEvent::Output(id, output));
        cluster.queue.schedule_event(socket.output_time, event);
    }

    pub fn handle_event(
        &mut self,
        event: ClientEvent,
        cluster: &mut Cluster,
        checker: &mut Checker,
    ) -> Result<(), Violation> {
        match event {
            ClientEvent::Connect { player } => self.connect(player, cluster, checker),
            ClientEvent::Input(id) => self.deliver_input(id, cluster),
            ClientEvent::Ping(id) if self.is_current(id) => self.send_ping(id, cluster),
            ClientEvent::Output(id, Output::Flush) => self.send_input(id, Input::Flushed, cluster),
            // No simulated client has megabytes of actions without a result.
            ClientEvent::Output(_, Output::SetReadingPaused(_)) => {}
            ClientEvent::Output(id, output) if self.is_current(id) => {
                return self.handle_output(id, output, cluster, checker);
            }
            ClientEvent::Ping(_) | ClientEvent::Output(..) => {}
        }
        Ok(())
    }

    fn is_current(&self, id: SocketId) -> bool {
        self.players[self.sockets[id.0 as usize].player].socket == Some(id)
    }

    fn connect(&mut self, player: usize, cluster: &mut Cluster, checker: &Checker) {
        if !self.players[player].is_online || self.players[player].socket.is_some() {
            return;
        }
        let gateways: Vec<_> = cluster.topology.list_nodes(Role::Gateway).collect();
        let gateway = self.players[player].preferred_gateway.take();
        let gateway = gateway.unwrap_or_else(|| self.random.choose_one(&gateways));
        let id = SocketId(self.sockets.len() as u64);
        self.sockets.push(Socket {
            player,
            origin: checker.history.open_connection(gateway),
            incarnation: cluster.get_incarnation(gateway),
            inputs: VecDeque::new(),
            input_time: Time::ZERO,
            output_time: Time::ZERO,
            stalled_until: Time::ZERO,
            is_accepted: false,
            has_answered: false,
        });
        self.players[player].socket = Some(id);
        self.send_input(id, Input::Opened, cluster);
        let timeout = if cluster.get_incarnation(gateway).is_some() { 3 } else { 1 } * PING_PERIOD;
        cluster
            .queue
            .schedule_event(cluster.get_time() + timeout, Event::Client(ClientEvent::Ping(id)));
    }

    fn send_ping(&mut self, id: SocketId, cluster: &mut Cluster) {
        let socket = &mut self.sockets[id.0 as usize];
        if !std::mem::take(&mut socket.has_answered) || !socket.is_accepted {
            let (player, delay) = (socket.player, self.random.draw_duration(PING_PERIOD));
            return self.abandon_connection(player, delay, cluster);
        }
        self.send_input(id, Input::Ping, cluster);
        let ping_time = cluster.get_time() + PING_PERIOD;
        cluster.queue.schedule_event(ping_time, Event::Client(ClientEvent::Ping(id)));
    }

    fn send_input(&mut self, id: SocketId, input: Input, cluster: &mut Cluster) {
        let delay = self.plan.network.latency.draw_delay(&mut self.random);
        let socket = &mut self.sockets[id.0 as usize];
        socket.inputs.push_back(input);
        socket.input_time = socket.input_time.max(cluster.get_time() + delay);
        cluster.queue.schedule_event(socket.input_time, Event::Client(ClientEvent::Input(id)));
    }

    fn deliver_input(&mut self, id: SocketId, cluster: &mut Cluster) {
        let (socket, now) = (&mut self.sockets[id.0 as usize], cluster.get_time());
        if now < socket.stalled_until {
            let retry_time = socket.stalled_until + self.random.draw_duration(PING_PERIOD);
            return cluster.queue.schedule_event(retry_time, Event::Client(ClientEvent::Input(id)));
        }
        let input = socket.inputs.pop_front().expect("each input has one event");
        if let Some(incarnation) = socket.incarnation {
            let event = NodeEvent::Process(incarnation, ProcessEvent::Local(Box::new((id, input))));
            cluster.queue.schedule_event(now, Event::Node(socket.origin.gateway, event));
        }
    }

    fn send_frame(&mut self, player: usize, frame: ClientFrame, cluster: &mut Cluster) {
        let id = self.players[player].socket.expect("a session sends only while it is connected");
        let identity = match self.players[player].consumer {
            Some(_) => Consumer::get_identity(),
            None => Identity { actor: self.plan.get_player(player), principal: Principal::Player },
        };
        let input = Input::from_frame(frame).unwrap_or_else(|hello| Input::Hello(identity, *hello));
        self.send_input(id, input, cluster);
    }

    fn send_actions(&mut self, index: usize, cluster: &mut Cluster, checker: &mut Checker) {
        while let player = &mut self.players[index]
            && let Some(id) = player.socket
            && let Some(frame) = player.session.poll_frame()
        {
            if let (ClientFrame::Action(frame), None) = (&frame, &player.consumer) {
                let origin = self.sockets[id.0 as usize].origin;
                checker
                    .history
                    .record_send(crate::game::decode_action_index(&frame.action), origin);
            }
            self.send_frame(index, frame, cluster);
        }
    }

    fn handle_output(
        &mut self,
        id: SocketId,
        output: Output,
        cluster: &mut Cluster,
        checker: &mut Checker,
    ) -> Result<(), Violation> {
        let socket = &mut self.sockets[id.0 as usize];
        (socket.is_accepted, socket.has_answered) = (true, true);
        let (index, gateway) = (socket.player, socket.origin.gateway);
        let player = &mut self.players[index];
        tracing::debug!(player = index, socket = id.0, ?output, "received from {gateway}");
        let Output::Frame(frame) = output else {
            let (hello, delay) = (player.session.start_connection(), player.hello_delay.take());
            self.send_frame(index, hello, cluster);
            delay.inspect(|delay| self.abandon_connection(index, *delay, cluster));
            return Ok(());
        };
        let mut is_closed = matches!(frame, GatewayFrame::Error(_));
        let mut has_new_session = false;
        if let Err(error) = player.session.handle_frame(frame) {
            checker.history.check_protocol_error(index, &error)?;
            (is_closed, has_new_session) = (true, true);
        }
        while let Some(event) = player.session.poll_event() {
            has_new_session |= matches!(
                event,
                SessionEvent::Synced { restored: Some(_), .. }
                    | SessionEvent::Error(GatewayError { code: ErrorCode::SessionExpired, .. })
            );
            match &mut player.consumer {
                Some(consumer) => consumer.handle_event(event, &mut player.session, checker)?,
                None => checker.check_client_event(index, gateway, &player.actions, event)?,
            }
        }
        if let Some(subscriber) = &mut player.subscriber {
            for action in subscriber.read_changes()? {
                checker.history.record_observation(index, gateway, action);
            }
            // A new session drops the last input, which must have run in the end.
            if has_new_session {
                subscriber.send_input(&mut player.session, None);
            }
        }
        match is_closed {
            true => self.abandon_connection(index, Duration::ZERO, cluster),
            false => self.send_actions(index, cluster, checker),
        }
        Ok(())
    }
}
