//! Lossy delivery of messages between nodes, over TCP with mutual TLS.
//!
//! Each pair of nodes has one [`link`] for each lane, except that a large cluster sends the world
//! lane, and most control messages, through [routers](worldcut_protocol::router).

mod access;
mod connection;
mod dialer;
mod frame;
mod link;
mod listener;
mod local;
mod outbox;
mod public_sockets;
mod read_schedule;
mod rejection;
mod retransmissions;
mod ring;
mod ring_links;
mod router_thread;
mod sent_bytes;
mod stop_requests;
#[cfg(test)]
mod tests;
mod wake_up;

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::net::lookup_host;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;
use worldcut_protocol::codec;
use worldcut_protocol::ids::{Generation, NodeId, Role};
use worldcut_protocol::node::{ForeignPeer, NodeConfig, Time};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::control::BatchCounts;
use worldcut_protocol::protocol::{Lane, Message};
use worldcut_protocol::router::{Authenticator, Port, split_frames};
use worldcut_protocol::settings::Settings;
use worldcut_protocol::topology::Topology;

pub(crate) use self::dialer::wait_for_manager_addresses;
use self::link::{Endpoint, Input, Links};
pub(crate) use self::local::register_descriptor;
pub(crate) use self::public_sockets::PublicSockets;
use self::read_schedule::schedule_read;
pub use self::rejection::CertificateRejection;
pub(crate) use self::retransmissions::RetransmissionMeter;
use self::ring::WakeOn;
pub(crate) use self::sent_bytes::{Destination, read_sent_bytes};
use self::stop_requests::StopRequests;
pub(crate) use self::stop_requests::set_stop_hook;
use super::faults::convert_delay;
use super::routing_majority::Routing;
use super::threads::{Task, count_cores, get_io_runtime, run_on_io_thread};
use super::{Credentials, FaultHooks};

/// The number of queued inputs at which connections are no longer read.
const INPUT_QUEUE_CAPACITY: usize = 256;

/// The most messages that the `slow_net` fault holds back.
const MAX_DELAYED_MESSAGE_COUNT: usize = 1 << 16;

/// What the transport reports to its node.
#[derive(Debug)]
pub enum Delivery {
    /// A message has arrived.
    Message {
        /// The sender.
        from: NodeId,
        /// The decoded message.
        message: Message,
    },
    /// The node's host refused a connection, so its process is not running.
    Refusal(NodeId),
    /// The node answered a connection with the id of another world.
    ForeignPeer(ForeignPeer),
    /// A certificate failed the handshake with the node.
    Rejection(NodeId, CertificateRejection),
}

/// What the threads of one node share.
struct Shared {
    id: NodeId,
    settings: Settings,
    /// Overrides `settings`. Each change also marks `topology` as changed.
    routing: watch::Sender<Routing>,
    credentials: Credentials,
    hooks: FaultHooks,
    topology: watch::Sender<Arc<Topology>>,
    /// The newest that the node has received.
    placement: watch::Sender<Option<Arc<Placement>>>,
}

impl Shared {
    fn build_current_settings(&self) -> Settings {
        let mut settings = self.settings.clone();
        (settings.transport.mode, settings.transport.relay_count) = *self.routing.borrow();
        settings
    }

    fn find_address(&self, node: NodeId) -> Option<(String, u16)> {
        let topology = self.topology.borrow();
        let address = topology.nodes.get(&node)?;
        Some((topology.machines.get(&address.machine)?.host.clone(), address.port))
    }

    fn classify_peer(&self, peer: Endpoint) -> Destination {
        Destination::classify_peer(&self.topology.borrow(), self.id, peer.get_node())
    }

    /// Returns whether to deliver `message`, and shows a new placement to the router.
    fn admit_message(&self, message: &Message) -> bool {
        let is_admitted = self.credentials.identity.admit_message(message);
        if let (true, Message::Placement(new)) = (is_admitted, message)
            && self
                .placement
                .borrow()
                .as_ref()
                .is_none_or(|old| new.is_newer_than(old) != Some(false))
        {
            self.placement.send_replace(Some(new.clone()));
        }
        is_admitted
    }

    fn deliver_packet(
        &self,
        port: &mut Port,
        now: Time,
        router: Endpoint,
        frames: &[u8],
        deliver: &mut impl FnMut(Delivery),
    ) {
        let result = port.handle_packet(now, frames, |from, message| {
            if !self.is_partitioned_from(from) {
                deliver(Delivery::Message { from, message });
            }
        });
        if let Err(error) = result {
            tracing::error!("dropping frames from {router}: {error}");
        }
    }

    fn is_partitioned_from(&self, peer: NodeId) -> bool {
        peer != self.id && self.hooks.is_partitioned_from(peer)
    }
}

/// A node's end of the network.
pub(super) struct Transport {
    shared: Arc<Shared>,
    links: Links,
    input_sender: mpsc::Sender<Input>,
    input_receiver: mpsc::Receiver<Input>,
    /// Inputs that have been taken from `input_receiver`.
    inputs: Vec<Input>,
    /// Messages from this node to itself.
    loopback: Vec<Message>,
    /// Messages that the `slow_net` fault holds back, and when each is due.
    delayed: VecDeque<(Instant, NodeId, Message)>,
    /// Present if the cluster has routers. Its times count from `start`.
    port: Option<Port>,
    start: Instant,
    /// When a ring last had frames, and whether one has frames that will cause no wake-up.
    last_ring_input: Time,
    has_ring_input: bool,
    listener: Option<Task>,
    stop_requests: StopRequests,
}

impl Transport {
    /// Creates a transport that runs in the current runtime, except for heavy work.
    pub(super) fn new(
        id: NodeId,
        topology: Arc<Topology>,
        settings: &Settings,
        credentials: &Credentials,
        hooks: &FaultHooks,
    ) -> Self {
        let shared = Arc::new(Shared {
            id,
            settings: settings.clone(),
            routing: watch::Sender::new((settings.transport.mode, settings.transport.relay_count)),
            credentials: credentials.clone(),
            hooks: hooks.clone(),
            topology: watch::Sender::new(topology.clone()),
            placement: watch::Sender::default(),
        });
        let (input_sender, input_receiver) = mpsc::channel(INPUT_QUEUE_CAPACITY);
        Self {
            links: Links::new(shared.clone(), Endpoint::Node(id), input_sender.clone()),
            shared,
            input_sender,
            input_receiver,
            inputs: Vec::new(),
            loopback: Vec::new(),
            delayed: VecDeque::new(),
            port: Port::new(id, count_cores(), &topology, settings, create_authenticator()),
            start: Instant::now(),
            last_ring_input: Time::ZERO,
            has_ring_input: false,
            listener: None,
            stop_requests: StopRequests::default(),
        }
    }

    /// Accepts connections at the node's port, on `listen_host` or else on its host in the topology.
    pub(super) async fn listen(&mut self, listen_host: Option<IpAddr>) -> anyhow::Result<()> {
        let id = self.shared.id;
        let (host, port) =
            self.shared.find_address(id).with_context(|| format!("{id} is not in the topology"))?;
        let host = listen_host.map_or(host, |address| address.to_string());
        let context = format!("{id} cannot listen on {host}:{port}");
        let bind = async move { connection::bind_listener(&host, port).await };
        let listener = run_on_io_thread(bind).await.context(context)?;
        let future =
            listener::run_listener(listener, self.shared.clone(), self.input_sender.clone());
        self.listener = Some(Task::spawn(get_io_runtime(), future));
        Ok(())
    }

    pub(super) fn set_topology(&mut self, topology: Arc<Topology>) {
        if topology != *self.shared.topology.borrow() {
            self.rebuild_routes(topology);
        }
    }

    pub(super) fn count_nodes(&self) -> usize {
        self.shared.topology.borrow().nodes.len()
    }

    pub(super) fn set_routing(&mut self, routing: Routing) {
        self.shared.routing.send_replace(routing);
        let topology = self.shared.topology.borrow().clone();
        self.rebuild_routes(topology);
    }

    fn rebuild_routes(&mut self, topology: Arc<Topology>) {
        self.flush_port(false);
        let (id, settings) = (self.shared.id, self.shared.build_current_settings());
        let port = Port::new(id, count_cores(), &topology, &settings, create_authenticator());
        self.has_ring_input &= port.is_some();
        if let (Some(previous), Some(port)) =
            (std::mem::replace(&mut self.port, port), &mut self.port)
        {
            port.inherit_peers(previous);
        }
        self.shared.topology.send_replace(topology);
    }

    /// Queues the messages of `sends`, and leaves it empty. A link writes once the caller yields to
    /// the runtime, and the one to a router only after [`Transport::flush_port`].
    pub(super) fn send_messages(&mut self, now: Instant, sends: &mut Vec<(NodeId, Message)>) {
        if let Some(fault) = self.shared.hooks.read_faults(|faults| faults.slow_net) {
            let is_affected = |(to, message): &mut (NodeId, Message)| {
                *to != self.shared.id
                    && fault.affects_receiver(*to, &self.shared.topology.borrow())
                    && (!fault.is_world_only || message.get_lane() == Lane::World)
            };
            for (to, message) in sends.extract_if(.., is_affected) {
                self.shared.hooks.record_effect("slow_net", true);
                let is_lost = rand::random::<f64>() < fault.loss_fraction;
                if !is_lost && self.delayed.len() < MAX_DELAYED_MESSAGE_COUNT {
                    self.delayed.push_back((now + convert_delay(fault.delay_ms), to, message));
                }
            }
        }
        while let Some((_, to, message)) = self.delayed.pop_front_if(|(due, ..)| *due <= now) {
            sends.push((to, message));
        }
        if self.shared.hooks.read_faults(|faults| faults.partition.is_some()) {
            sends.retain(|(to, _)| !self.shared.is_partitioned_from(*to));
        }
        if let Some(port) = &mut self.port {
            port.route_messages(now - self.start, sends);
        }
        for (to, message) in sends.drain(..) {
            match to == self.shared.id {
                true => self.loopback.push(message),
                false => self.links.send_message(to, message),
            }
        }
    }

    pub(super) fn send_counts(&mut self, counts: &(Generation, BatchCounts)) {
        if let Some(port) = &mut self.port {
            port.send_counts(self.start.elapsed(), counts);
        }
    }

    /// Passes the routed messages that are due to their link, and returns when the transport next
    /// needs a call of this and of [`Transport::send_messages`].
    pub(super) fn flush_port(&mut self, is_busy: bool) -> Option<Instant> {
        let write = |router, frames: &mut Vec<u8>| {
            self.links.send_frames(Endpoint::Router(router), frames, false);
        };
        let time = self.port.as_mut().map(|port| port.poll(self.start.elapsed(), is_busy, write));
        let delayed = self.delayed.front().map(|(due, ..)| *due);
        time.map(|time| self.start + time).into_iter().chain(delayed).min()
    }

    pub(super) fn get_queue_delay(&self) -> Duration {
        self.port.as_ref().map_or(Duration::ZERO, Port::get_queue_delay)
    }

    /// Call this before [`Transport::wait_for_input`], with the `deadline` of that wait. Returns the
    /// deadline to use instead, at which frames may have arrived without a wake-up.
    pub(super) fn prepare_wait(&mut self, deadline: Option<Instant>) -> Option<Instant> {
        let (Some(port), Some(deadline)) = (&self.port, deadline) else { return deadline };
        let period = port.periods.get_local_period(self.shared.id.role);
        let (now, deadline) = (self.start.elapsed(), deadline - self.start);
        let read_time = schedule_read(now, deadline, self.last_ring_input, period);
        let wake_on = if read_time.is_some() { WakeOn::UrgentWrite } else { WakeOn::AnyWrite };
        self.has_ring_input = self.links.request_wake_up(wake_on);
        Some(self.start + read_time.unwrap_or(deadline))
    }

    /// Waits until [`Transport::receive_all`] has input. Cancelling the call loses nothing.
    pub(super) async fn wait_for_input(&mut self) {
        if self.loopback.is_empty() && !self.has_ring_input {
            tokio::select! {
                biased;
                _ = self.input_receiver.recv_many(&mut self.inputs, INPUT_QUEUE_CAPACITY) => {}
                () = self.links.wait_for_wake_up() => {}
            }
        } else {
            tokio::task::yield_now().await;
        }
    }

    /// Passes everything that has arrived to `deliver`, and sends what is due.
    pub(super) fn receive_all(&mut self, now: Instant, mut deliver: impl FnMut(Delivery)) {
        for message in self.loopback.drain(..) {
            deliver(Delivery::Message { from: self.shared.id, message });
        }
        let mut inputs = std::mem::take(&mut self.inputs);
        let queued_count = self.input_receiver.len();
        inputs.extend((0..queued_count).map_while(|_| self.input_receiver.try_recv().ok()));
        let mut stop_requests = std::mem::take(&mut self.stop_requests);
        stop_requests.take_due_stop(now).into_iter().for_each(&mut deliver);
        let shared = self.shared.clone();
        let mut deliver = |delivery| match &delivery {
            // The port has handled it.
            Delivery::Message { message: Message::KeyShare(_) | Message::CopyRequest, .. } => {}
            Delivery::Message { from, message }
                if !access::may_send(from.role, message) || !shared.admit_message(message) => {}
            Delivery::Message { from, message } if stop_requests.handle_request(*from, message) => {
            }
            _ => deliver(delivery),
        };
        for input in inputs.drain(..) {
            self.handle_input(now - self.start, input, &mut deliver);
        }
        self.inputs = inputs;
        self.links.poll_rings(|router, frames| {
            self.last_ring_input = now - self.start;
            if let Some(port) = &mut self.port {
                shared.deliver_packet(port, self.last_ring_input, router, frames, &mut deliver);
            }
        });
        for (tool, reply) in stop_requests.replies.drain(..) {
            self.links.send_message(tool, reply);
        }
        self.stop_requests = stop_requests;
    }

    fn handle_input(&mut self, now: Time, input: Input, deliver: &mut impl FnMut(Delivery)) {
        match input {
            Input::Frames(Endpoint::Node(from), frames) => {
                for message in split_frames(&frames).filter_map(|body| decode_message(from, body)) {
                    if let Some(port) = &mut self.port {
                        port.observe_direct_message(now, from, &message);
                    }
                    deliver(Delivery::Message { from, message });
                }
            }
            Input::Frames(router @ Endpoint::Router(_), frames) => {
                let Some(port) = &mut self.port else { return };
                self.shared.deliver_packet(port, now, router, &frames, deliver);
            }
            Input::Messages(from, messages) => {
                for message in messages {
                    deliver(Delivery::Message { from, message });
                }
            }
            Input::Refusal(Endpoint::Node(peer)) => deliver(Delivery::Refusal(peer)),
            Input::Refusal(Endpoint::Router(router)) => {
                if let Some(port) = &mut self.port {
                    port.handle_refusal(now, router);
                }
            }
            Input::ForeignPeer(peer) => deliver(Delivery::ForeignPeer(peer)),
            Input::Rejection(peer, rejection) => deliver(Delivery::Rejection(peer, rejection)),
            Input::Accepted(link, stream) => self.links.add_stream(link, stream),
            Input::Rings(peer, stream) => self.links.add_rings(peer, stream),
            Input::Closed(link) => self.links.remove_link(link),
        }
    }
}

fn create_authenticator() -> Authenticator {
    // `rand::random` is a cryptographic generator that the operating system seeds.
    Authenticator::new(rand::random())
}

fn decode_message(from: NodeId, body: &[u8]) -> Option<Message> {
    let message = codec::decode(body);
    message.inspect_err(|error| tracing::error!("dropping a frame from {from}: {error}")).ok()
}

/// Opens a gateway's WebSocket port or a manager's HTTP port.
pub(crate) async fn bind_public_listener(config: &NodeConfig) -> anyhow::Result<PublicSockets> {
    let (id, topology) = (config.id, &config.topology);
    let address =
        topology.nodes.get(&id).with_context(|| format!("{id} is not in the topology"))?;
    let port = address.public_port.with_context(|| format!("{id} has no public_port"))?;
    let Settings { gateway, manager, transport, .. } = &config.settings;
    let own_host = if id.role == Role::Gateway { gateway.listen_host } else { manager.listen_host };
    let listen_host = own_host.or(transport.listen_host).map(|address| address.to_string());
    let host = listen_host.as_ref().unwrap_or(&topology.machines[&address.machine].host);
    let addresses = lookup_host((host.as_str(), port)).await;
    addresses
        .and_then(PublicSockets::bind)
        .with_context(|| format!("{id} cannot listen for clients on {host}:{port}"))
}
