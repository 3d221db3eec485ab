//! Lossy delivery of messages between nodes, over TCP with mutual TLS.
//!
//! Each pair of nodes has one [`link`] for each lane, except that a large cluster sends the world
//! lane, and most [`control`] messages, through [`relay`]s.

mod connection;
mod control;
mod detour;
mod dialer;
mod frame;
mod layout;
mod link;
mod listener;
mod outbox;
mod pending;
mod relay;
mod schedule;
#[cfg(test)]
mod tests;
mod uplink;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, RwLock};
use std::time::Duration;

use anyhow::Context;
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::Instant;
use worldcut_core::codec;
use worldcut_core::ids::{NodeId, Role};
use worldcut_core::node::{ForeignPeer, NodeConfig};
use worldcut_core::protocol::{Lane, Message};
use worldcut_core::settings::{HEARTBEAT_SLACK, Settings, TransportSettings};
use worldcut_core::topology::Topology;

use self::control::{ControlPaths, is_relayable};
use self::detour::Detours;
pub(crate) use self::dialer::wait_for_manager_addresses;
use self::frame::{Frames, RelayFrame, append_frame};
pub(crate) use self::layout::find_relay_linger;
use self::link::{Endpoint, Input, LinkId, Links};
use self::schedule::WritePeriods;
use self::uplink::Uplink;
use super::faults::convert_delay;
use super::threads::{Task, count_cores, get_io_runtime, run_on_io_thread};
use super::{Credentials, FaultHooks};

/// The number of queued inputs at which connections are no longer read.
const INPUT_QUEUE_CAPACITY: usize = 256;

/// The most messages that the `slow_net` fault holds back.
const MAX_DELAYED_MESSAGE_COUNT: usize = 1 << 16;

/// What the transport reports to its node.
#[derive(Debug)]
pub enum Delivery {
    Message {
        from: NodeId,
        message: Message,
    },
    /// The node's host refused a connection, so its process is not running.
    Refusal(NodeId),
    /// The node answered a connection with the id of another world.
    ForeignPeer(ForeignPeer),
}

/// What the threads of one node share.
struct Host {
    id: NodeId,
    settings: TransportSettings,
    credentials: Credentials,
    hooks: FaultHooks,
    topology: RwLock<Arc<Topology>>,
    relays: RwLock<Vec<NodeId>>,
}

impl Host {
    fn find_address(&self, node: NodeId) -> Option<(String, u16)> {
        let topology = self.topology.read().unwrap();
        let address = topology.nodes.get(&node)?;
        Some((topology.machines.get(&address.machine)?.host.clone(), address.port))
    }

    fn get_relays(&self) -> Vec<NodeId> {
        self.relays.read().unwrap().clone()
    }

    fn is_partitioned_from(&self, peer: NodeId) -> bool {
        peer != self.id && self.hooks.is_partitioned_from(peer)
    }

    fn get_linger(&self) -> Duration {
        layout::choose_linger(&self.topology.read().unwrap(), &self.settings)
    }

    fn build_write_periods(&self) -> WritePeriods {
        let (linger, topology) = (self.get_linger(), self.topology.read().unwrap());
        match topology.count_hosts() {
            1 => WritePeriods::for_one_host(&topology, self.relays.read().unwrap().len(), linger),
            _ => WritePeriods::for_several_hosts(&topology, self.id, linger, count_cores()),
        }
    }
}

/// A node's end of the network.
pub(super) struct Transport {
    host: Arc<Host>,
    links: Links,
    input_sender: mpsc::Sender<Input>,
    input_receiver: mpsc::Receiver<Input>,
    /// Inputs that have been taken from `input_receiver`.
    inputs: Vec<Input>,
    /// Messages from this node to itself.
    loopback: Vec<Message>,
    /// Messages that the `slow_net` fault holds back, and when each is due.
    delayed: VecDeque<(Instant, NodeId, Message)>,
    /// Present if the world lane is relayed.
    uplink: Option<Uplink>,
    /// Frames for the relay, and the time at which the first was sent.
    relayed_frames: Vec<u8>,
    relayed_since: Instant,
    linger: Duration,
    is_control_relayed: bool,
    detours: Detours,
    control_paths: ControlPaths,
    listener: Option<Task>,
}

impl Transport {
    /// Creates a transport that runs in the current runtime, except for heavy work.
    pub fn new(
        id: NodeId,
        topology: Arc<Topology>,
        settings: &Settings,
        credentials: &Credentials,
        hooks: &FaultHooks,
    ) -> Self {
        let host = Arc::new(Host {
            id,
            settings: settings.transport.clone(),
            credentials: credentials.clone(),
            hooks: hooks.clone(),
            topology: RwLock::new(topology.clone()),
            relays: RwLock::default(),
        });
        let (input_sender, input_receiver) = mpsc::channel(INPUT_QUEUE_CAPACITY);
        let mut transport = Self {
            links: Links::new(host.clone(), Endpoint::Node(id), input_sender.clone()),
            linger: host.get_linger(),
            is_control_relayed: layout::is_control_relayed(&topology, &host.settings),
            host,
            input_sender,
            input_receiver,
            inputs: Vec::new(),
            loopback: Vec::new(),
            delayed: VecDeque::new(),
            uplink: None,
            relayed_frames: Vec::new(),
            relayed_since: Instant::now(),
            detours: Detours::new(topology.map.get_initial_server_count()),
            control_paths: ControlPaths::new(settings.failure.get_timeout()),
            listener: None,
        };
        transport.set_topology(topology);
        transport
    }

    /// Accepts connections at the node's address in the topology.
    pub async fn listen(&mut self) -> anyhow::Result<()> {
        let id = self.host.id;
        let (host, port) =
            self.host.find_address(id).with_context(|| format!("{id} is not in the topology"))?;
        let context = format!("{id} cannot listen on {host}:{port}");
        let bind = async move { connection::bind_listener(&host, port).await };
        let listener = run_on_io_thread(bind).await.context(context)?;
        let future = listener::run_listener(listener, self.host.clone(), self.input_sender.clone());
        self.listener = Some(Task::spawn(get_io_runtime(), future));
        Ok(())
    }

    pub fn set_topology(&mut self, topology: Arc<Topology>) {
        if matches!(self.host.id.role, Role::Server | Role::Gateway | Role::Store) {
            let relays = layout::list_relays(&topology, &self.host.settings);
            let relays = uplink::sort_relays(relays, &topology, self.host.id);
            if relays != self.uplink.as_ref().map_or(&[][..], Uplink::get_relays) {
                self.uplink = (!relays.is_empty()).then(|| Uplink::new(relays.clone()));
            }
            if let Some(uplink) = &mut self.uplink {
                uplink.allows_mesh = layout::allows_mesh(&topology);
            }
            *self.host.relays.write().unwrap() = relays;
        }
        *self.host.topology.write().unwrap() = topology;
    }

    /// Queues `message`. Its link writes it once the caller yields to the runtime, and a relayed
    /// one after [`Transport::flush_relayed`].
    pub fn send(&mut self, now: Instant, to: NodeId, message: Message) {
        if to == self.host.id {
            return self.loopback.push(message);
        }
        let fault = self.host.hooks.read_faults(|faults| faults.slow_net);
        match fault.filter(|fault| !fault.is_world_only || message.get_lane() == Lane::World) {
            None => self.route_message(now, to, message),
            Some(fault) if rand::random::<f64>() < fault.loss_fraction => {}
            Some(_) if self.delayed.len() == MAX_DELAYED_MESSAGE_COUNT => {}
            Some(fault) => {
                self.delayed.push_back((now + convert_delay(fault.delay_ms), to, message))
            }
        }
    }

    fn route_message(&mut self, now: Instant, to: NodeId, message: Message) {
        if self.host.is_partitioned_from(to) {
            return;
        }
        if message.get_lane() == Lane::World && self.get_relay_link().is_some() {
            self.queue_relayed(now, to, &message);
            if !self.detours.record_send(now, to, &message) {
                return;
            }
        } else if self.is_control_relayed
            && is_relayable(&message)
            && self.relay_control_message(now, to, &message)
        {
            return;
        }
        self.links.send_message(to, message);
    }

    fn queue_relayed(&mut self, now: Instant, to: NodeId, message: &Message) {
        if self.relayed_frames.is_empty() {
            self.relayed_since = now;
        }
        let frame = (RelayFrame::Data { from: self.host.id, to, is_rerouted: false }, message);
        append_frame(&mut self.relayed_frames, |body| codec::encode_into(&frame, body));
    }

    fn get_relay_link(&self) -> Option<LinkId> {
        self.uplink.as_ref()?.get_link()
    }

    pub fn is_congested(&self) -> bool {
        self.uplink.as_ref().is_some_and(Uplink::is_congested)
    }

    /// Passes the relayed messages to their link. A busy node's messages wait for a part of the
    /// linger, so that a short tick costs one packet and no timer.
    pub fn flush_relayed(&mut self, is_busy: bool) {
        if self.relayed_frames.is_empty()
            || is_busy && self.relayed_since.elapsed() < self.linger / 3
        {
            return;
        }
        match self.get_relay_link() {
            Some(link) => self.links.get_outbox(link).push_frames(&mut self.relayed_frames),
            None => self.relayed_frames.clear(),
        }
    }

    /// Sends `message` through a relay if there is one, and returns whether that is enough.
    fn relay_control_message(&mut self, now: Instant, to: NodeId, message: &Message) -> bool {
        if self.get_relay_link().is_some() {
            self.queue_relayed(now, to, message);
        } else if self.host.id.role == Role::Manager
            && let Some(relay) = self.control_paths.find_relay(now, to)
        {
            let header = RelayFrame::Data { from: self.host.id, to, is_rerouted: false };
            self.links.get_outbox(LinkId::from_relay(relay)).push_frame(&(header, message));
        } else {
            return false;
        }
        !self.control_paths.needs_direct_copy(now, to)
    }

    /// Takes the placements that relays can deliver out of `sends`, and sends each relay one copy.
    /// A placement grows with the cluster, so a copy for each node would grow with its square.
    pub fn multicast_placements(&mut self, now: Instant, sends: &mut Vec<(NodeId, Message)>) {
        if self.host.id.role != Role::Manager
            || self.host.hooks.read_faults(|faults| faults.slow_net.is_some())
        {
            return;
        }
        let mut multicasts = BTreeMap::new();
        sends.retain(|(to, message)| {
            let Message::Placement(placement) = message else { return true };
            let Some(relay) = self.control_paths.find_relay(now, *to) else { return true };
            if self.control_paths.needs_direct_copy(now, *to) || self.host.is_partitioned_from(*to)
            {
                return true;
            }
            let multicast = multicasts.entry((placement.version, relay));
            multicast.or_insert_with(|| (message.clone(), Vec::new())).1.push(*to);
            false
        });
        for ((_, relay), (message, to)) in multicasts {
            let header = RelayFrame::Multicast { from: self.host.id, to };
            self.links.get_outbox(LinkId::from_relay(relay)).push_frame(&(header, message));
        }
    }

    /// Returns `deadline`, or the earlier time at which [`Transport::receive_all`] has work.
    pub fn limit_deadline(&self, deadline: Option<Instant>) -> Option<Instant> {
        let heartbeat = self.uplink.as_ref().map(|uplink| uplink.next_heartbeat + HEARTBEAT_SLACK);
        let delayed = self.delayed.front().map(|(due, ..)| *due);
        [deadline, heartbeat, delayed].into_iter().flatten().min()
    }

    /// Waits until [`Transport::receive_all`] has input. Cancelling the call loses nothing.
    pub async fn wait_for_input(&mut self) {
        if self.loopback.is_empty() {
            self.input_receiver.recv_many(&mut self.inputs, INPUT_QUEUE_CAPACITY).await;
        } else {
            tokio::task::yield_now().await;
        }
    }

    /// Passes everything that has arrived to `deliver`, and sends what is due.
    pub fn receive_all(&mut self, now: Instant, mut deliver: impl FnMut(Delivery)) {
        for message in self.loopback.drain(..) {
            deliver(Delivery::Message { from: self.host.id, message });
        }
        let mut inputs = std::mem::take(&mut self.inputs);
        let queued_count = self.input_receiver.len();
        inputs.extend((0..queued_count).map_while(|_| self.input_receiver.try_recv().ok()));
        let identity = self.host.credentials.identity.clone();
        let mut deliver = |delivery| match &delivery {
            Delivery::Message { message, .. } if !identity.admit_message(message) => {}
            _ => deliver(delivery),
        };
        for input in inputs.drain(..) {
            self.handle_input(now, input, &mut deliver);
        }
        self.inputs = inputs;

        if let Some(uplink) = self.uplink.as_mut().filter(|uplink| uplink.next_heartbeat <= now) {
            uplink.send_heartbeat(now, &mut self.links);
            self.detours.remove_expired(now);
        }
        while let Some((_, to, message)) = self.delayed.pop_front_if(|(due, ..)| *due <= now) {
            self.route_message(now, to, message);
        }
    }

    fn handle_input(&mut self, now: Instant, input: Input, deliver: &mut impl FnMut(Delivery)) {
        match input {
            Input::Frames(Endpoint::Node(from), frames) => {
                for message in frames.list_bodies().filter_map(|body| decode_message(from, body)) {
                    if self.uplink.is_some() {
                        self.detours.record_direct_arrival(now, from, &message);
                    }
                    if is_relayable(&message) {
                        self.control_paths.record_direct_arrival(now, from);
                    }
                    deliver(Delivery::Message { from, message });
                }
            }
            Input::Frames(Endpoint::Relay(relay), frames) => {
                self.handle_relay_frames(now, relay, &frames, deliver);
            }
            Input::Messages(from, messages) => {
                for message in messages {
                    deliver(Delivery::Message { from, message });
                }
            }
            Input::Refusal(Endpoint::Node(peer)) => deliver(Delivery::Refusal(peer)),
            Input::Refusal(Endpoint::Relay(relay)) => {
                if let Some(uplink) = &mut self.uplink {
                    uplink.handle_refusal(relay, &mut self.links);
                }
            }
            Input::ForeignPeer(peer) => deliver(Delivery::ForeignPeer(peer)),
            Input::Accepted(link, stream) => self.links.add_stream(link, stream),
            Input::Closed(link) => self.links.remove_link(link),
        }
    }

    fn handle_relay_frames(
        &mut self,
        now: Instant,
        relay: NodeId,
        frames: &Frames,
        deliver: &mut impl FnMut(Delivery),
    ) {
        if let Some(uplink) = &mut self.uplink {
            uplink.handle_frames(relay);
        }
        for body in frames.list_bodies() {
            let Some((frame, message)) = decode_relay_frame(Endpoint::Relay(relay), body) else {
                continue;
            };
            if let (RelayFrame::Reply { is_congested }, Some(uplink)) = (&frame, &mut self.uplink) {
                uplink.handle_reply(relay, *is_congested);
            } else if let RelayFrame::Data { from, .. } = frame
                && !self.host.is_partitioned_from(from)
                && let Some(message) = decode_message(from, message)
            {
                self.detours.record_relayed_arrival(from, &message);
                if is_relayable(&message) {
                    self.control_paths.record_relayed_arrival(now, from, relay);
                }
                deliver(Delivery::Message { from, message });
            }
        }
    }
}

fn decode_message(from: NodeId, body: &[u8]) -> Option<Message> {
    let message = codec::decode(body);
    message.inspect_err(|error| tracing::error!("dropping a frame from {from}: {error}")).ok()
}

/// Returns the start of the frame, and the rest of `body`.
fn decode_relay_frame(from: Endpoint, mut body: &[u8]) -> Option<(RelayFrame, &[u8])> {
    let frame = codec::decode_next(&mut body);
    let frame = frame.inspect_err(|error| tracing::error!("dropping a frame from {from}: {error}"));
    Some((frame.ok()?, body))
}

/// Opens a gateway's WebSocket port or a manager's HTTP port.
pub(crate) async fn bind_public_listener(config: &NodeConfig) -> anyhow::Result<TcpListener> {
    let (id, topology) = (config.id, &config.topology);
    let address =
        topology.nodes.get(&id).with_context(|| format!("{id} is not in the topology"))?;
    let port = address.public_port.with_context(|| format!("{id} has no public_port"))?;
    let host = &topology.machines[&address.machine].host;
    let listener = connection::bind_listener(host, port).await;
    listener.with_context(|| format!("{id} cannot listen for clients on {host}:{port}"))
}
