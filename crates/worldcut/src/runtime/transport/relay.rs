//! A relay: a thread in a gateway process that aggregates the world lane.
//!
//! Each server and gateway attaches to one relay, and relays form a full mesh. A message travels
//! from its sender to that node's relay, to the receiver's relay, and to the receiver. Relays
//! learn their routes from heartbeats, so they hold no state that matters.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use rand::seq::IteratorRandom;
use tokio::runtime::Builder;
use tokio::sync::{mpsc, oneshot};
use tokio::time::MissedTickBehavior;
use worldcut_core::ids::{NodeId, Role};
use worldcut_core::protocol::Lane;
use worldcut_core::settings::{HEARTBEAT_PERIOD, TransportMode, TransportSettings};
use worldcut_core::topology::{Topology, order_by_rack};

use super::frame::{Frames, RelayFrame};
use super::link::{Endpoint, INPUT_QUEUE_CAPACITY, Input, LinkId, Links};
use super::{Host, decode_relay_frame};
use crate::runtime::threads::Task;

/// A peer is unreachable after this many heartbeat periods of silence. Periods are counted and
/// not timed, so that a thread that was itself paused blames no one.
pub const MAX_SILENT_PERIOD_COUNT: u32 = 3;

/// In `auto` mode, a cluster with at most this many servers uses direct connections.
const MAX_DIRECT_SERVER_COUNT: usize = 24;

/// Returns the gateways that relay, spread over the racks, or none if nodes connect directly.
pub fn list_relays(topology: &Topology, settings: &TransportSettings) -> Vec<NodeId> {
    let gateways = topology.list_nodes(Role::Gateway);
    let gateways: HashMap<_, _> = gateways.map(|id| (topology.nodes[&id].machine, id)).collect();
    let server_count = topology.list_nodes(Role::Server).count();
    let relay_count = match (settings.mode, settings.relay_count) {
        (TransportMode::Direct, _) => 0,
        (TransportMode::Auto, _) if server_count <= MAX_DIRECT_SERVER_COUNT => 0,
        (_, 0) => (server_count + gateways.len()).isqrt().max(2),
        (_, relay_count) => relay_count as usize,
    };
    let machines = order_by_rack(&topology.machines).into_iter();
    machines.filter_map(|machine| gateways.get(&machine).copied()).take(relay_count).collect()
}

/// A running relay, which stops when this value is dropped.
pub struct RelayThread {
    pub inputs: mpsc::Sender<Input>,
    _stop: oneshot::Sender<()>,
}

impl RelayThread {
    pub fn spawn(host: Arc<Host>) -> Self {
        let (inputs, input_receiver) = mpsc::channel(INPUT_QUEUE_CAPACITY);
        let (stop, stopped) = oneshot::channel();
        let runtime = build_lingering_runtime(Duration::from_micros(host.settings.linger_us));
        let sender = inputs.clone();
        let run = move || {
            runtime.block_on(async {
                let links = Links::new(host.clone(), Endpoint::Relay(host.id), sender);
                let _task =
                    Task::spawn(runtime.handle(), Relay::new(host, links).run(input_receiver));
                _ = stopped.await;
            });
        };
        let thread = std::thread::Builder::new().name("relay".into()).spawn(run);
        thread.expect("the process can create a thread");
        Self { inputs, _stop: stop }
    }
}

/// Returns a runtime that polls its sockets at most once per `linger`. Each pass then reads all
/// links before it writes any, and senders do not pay for waking the thread. An idle relay waits
/// in `epoll`, so it forwards at once.
fn build_lingering_runtime(linger: Duration) -> tokio::runtime::Runtime {
    let pass_start = Arc::new(Mutex::new(Instant::now()));
    let last_pass_start = pass_start.clone();
    let runtime = Builder::new_current_thread()
        .enable_all()
        .event_interval(4096)
        .on_thread_unpark(move || *pass_start.lock().unwrap() = Instant::now())
        .on_thread_park(move || {
            let elapsed = last_pass_start.lock().unwrap().elapsed();
            std::thread::sleep(linger.saturating_sub(elapsed));
        })
        .build();
    runtime.expect("the process can create a runtime")
}

#[derive(Clone, Copy)]
enum Route {
    /// The node is attached to this relay. The route outlasts a pause of the node, unless
    /// another relay claims it.
    Attached {
        silent_period_count: u32,
    },
    Relay(NodeId),
}

/// What the last advertisement of another relay showed.
struct Neighbor {
    silent_period_count: u32,
    is_receiving: bool,
}

struct Relay {
    host: Arc<Host>,
    links: Links,
    routes: HashMap<NodeId, Route>,
    /// The relays whose advertisements arrive.
    neighbors: HashMap<NodeId, Neighbor>,
    /// Whether other relays should learn of a change before the next heartbeat.
    has_changed: bool,
}

impl Relay {
    fn new(host: Arc<Host>, links: Links) -> Self {
        let (routes, neighbors) = Default::default();
        Self { host, links, routes, neighbors, has_changed: false }
    }

    async fn run(mut self, mut receiver: mpsc::Receiver<Input>) {
        let mut heartbeats = tokio::time::interval(HEARTBEAT_PERIOD);
        heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut inputs = Vec::new();
        loop {
            tokio::select! {
                biased;
                _ = heartbeats.tick() => self.count_period(),
                _ = receiver.recv_many(&mut inputs, INPUT_QUEUE_CAPACITY) => {}
            }
            for input in inputs.drain(..) {
                match input {
                    Input::Frames(peer, frames) => self.handle_frames(peer, &frames),
                    Input::Accepted(link, stream) => self.links.add_stream(link, stream),
                    Input::Closed(link) => self.links.remove_link(link),
                    Input::Refusal(_) | Input::Messages(..) => {}
                }
            }
            if std::mem::take(&mut self.has_changed) {
                self.send_advertisements();
            }
        }
    }

    fn count_period(&mut self) {
        for route in self.routes.values_mut() {
            if let Route::Attached { silent_period_count } = route {
                *silent_period_count = silent_period_count.saturating_add(1);
            }
        }
        self.neighbors.retain(|_, neighbor| {
            neighbor.silent_period_count += 1;
            neighbor.silent_period_count <= MAX_SILENT_PERIOD_COUNT
        });
        self.has_changed = true;
    }

    fn handle_frames(&mut self, peer: Endpoint, frames: &Frames) {
        let sender = peer.get_node();
        for (frame, message) in
            frames.list_bodies().filter_map(|body| decode_relay_frame(peer, body))
        {
            match frame {
                RelayFrame::Data { from, to, hop_count } => {
                    if let Some(next) = self.find_next_hop(to, hop_count) {
                        let hop_count = hop_count.saturating_add(1);
                        self.send_frame(next, &RelayFrame::Data { from, to, hop_count }, message);
                    }
                }
                RelayFrame::Attach => {
                    let old_route =
                        self.routes.insert(sender, Route::Attached { silent_period_count: 0 });
                    self.has_changed |= !old_route.is_some_and(Route::is_advertised);
                    self.send_frame(peer, &RelayFrame::Reply, &[]);
                }
                RelayFrame::Probe => self.send_frame(peer, &RelayFrame::Reply, &[]),
                RelayFrame::Advertisement { attached, is_receiving } => {
                    let neighbor = Neighbor { silent_period_count: 0, is_receiving };
                    self.has_changed |= self.neighbors.insert(sender, neighbor).is_none();
                    for node in attached {
                        let route = self.routes.entry(node).or_insert(Route::Relay(sender));
                        if !route.is_advertised() {
                            *route = Route::Relay(sender);
                        }
                    }
                }
                RelayFrame::Reply => {}
            }
        }
    }

    /// If the receiver's relay is unknown or unreachable, the first relay tries a third one.
    fn find_next_hop(&self, to: NodeId, hop_count: u8) -> Option<Endpoint> {
        let relay = match self.routes.get(&to) {
            Some(Route::Attached { .. }) => return Some(Endpoint::Node(to)),
            Some(Route::Relay(relay)) if hop_count < 2 => Some(relay),
            _ => None,
        };
        let is_reachable = |relay| self.neighbors.get(relay).is_some_and(|peer| peer.is_receiving);
        let mut third_relay = None;
        if hop_count == 0 && !relay.is_some_and(is_reachable) {
            let candidates = self.neighbors.keys().filter(|relay| is_reachable(relay));
            third_relay = candidates.choose(&mut rand::rng());
        }
        third_relay.or(relay).copied().map(Endpoint::Relay)
    }

    fn send_advertisements(&mut self) {
        let attached = self.routes.iter().filter(|(_, route)| route.is_advertised());
        let attached: Vec<_> = attached.map(|(node, _)| *node).collect();
        let relays = self.host.get_relays();
        // A neighbor that is not in `relays` has another version of the topology.
        let others = self.neighbors.keys().filter(|relay| !relays.contains(relay));
        let addressees: Vec<_> = relays.iter().chain(others).copied().collect();
        for relay in addressees {
            if relay != self.host.id {
                let is_receiving = self.neighbors.contains_key(&relay);
                let frame = RelayFrame::Advertisement { attached: attached.clone(), is_receiving };
                self.send_frame(Endpoint::Relay(relay), &frame, &[]);
            }
        }
    }

    fn send_frame(&mut self, peer: Endpoint, frame: &RelayFrame, message: &[u8]) {
        self.links.get_outbox(LinkId { peer, lane: Lane::World }).push_frame(frame, message);
    }
}

impl Route {
    fn is_advertised(self) -> bool {
        matches!(self, Self::Attached { silent_period_count } if silent_period_count <= MAX_SILENT_PERIOD_COUNT)
    }
}
