//! A relay: a thread in a gateway process that aggregates the world lane and heartbeats.
//!
//! Each node but a manager attaches to one relay, and relays form a full mesh. A message travels
//! from its sender to that node's relay, to the receiver's relay, and to the receiver. Relays
//! learn their routes from heartbeats, so they hold no state that matters.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use rand::seq::IteratorRandom;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::task::yield_now;
use tokio::time::{Instant, timeout_at};
use worldcut_core::codec;
use worldcut_core::ids::{NodeId, Role};
use worldcut_core::protocol::Lane;
use worldcut_core::settings::HEARTBEAT_PERIOD;

use super::frame::{Frames, RelayFrame, append_frame};
use super::link::{Endpoint, Input, LinkId, Links};
use super::pending::PendingFrames;
use super::schedule::{WritePeriods, WriteSchedule};
use super::{Host, decode_relay_frame};
use crate::runtime::threads::{Task, block_on};

/// A peer is unreachable after this many heartbeat periods of silence. Periods are counted and
/// not timed, so that a thread that was itself paused blames no one.
pub const MAX_SILENT_PERIOD_COUNT: u32 = 3;

/// The most reads, of about 16 KiB each, that a relay takes in one step.
const INPUT_QUEUE_CAPACITY: usize = 2048;

/// A step handles what arrived during the one before, so steps grow while a relay lacks CPU time.
/// It is congested after two in a row that end this late. A pause lengthens only one.
const MAX_STEP_DELAY: Duration = Duration::from_millis(50);

/// A running relay, which stops when this value is dropped.
pub struct RelayThread {
    pub inputs: mpsc::Sender<Input>,
    _stop: oneshot::Sender<()>,
}

impl RelayThread {
    pub fn spawn(host: Arc<Host>) -> Self {
        let (inputs, input_receiver) = mpsc::channel(INPUT_QUEUE_CAPACITY);
        let (stop, stopped) = oneshot::channel();
        let sender = inputs.clone();
        let run = move || {
            block_on(async {
                let links = Links::new(host.clone(), Endpoint::Relay(host.id), sender);
                let _task =
                    Task::spawn(&Handle::current(), Relay::new(host, links).run(input_receiver));
                _ = stopped.await;
            });
        };
        let thread = std::thread::Builder::new().name("relay".into()).spawn(run);
        thread.expect("the process can create a thread");
        Self { inputs, _stop: stop }
    }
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
    next_heartbeat: Instant,
    pending: PendingFrames,
    periods: WritePeriods,
    schedule: WriteSchedule,
    /// The steps in a row that were late by [`MAX_STEP_DELAY`].
    slow_step_count: u64,
}

impl Relay {
    fn new(host: Arc<Host>, links: Links) -> Self {
        let (routes, neighbors, pending) = Default::default();
        let next_heartbeat = Instant::now();
        Self {
            periods: host.build_write_periods(),
            schedule: WriteSchedule::default(),
            host,
            links,
            routes,
            neighbors,
            has_changed: false,
            next_heartbeat,
            pending,
            slow_step_count: 0,
        }
    }

    /// A busy relay sleeps between its polls instead of waiting in `epoll`, so that no sender pays
    /// for waking it. An idle one starts on its first input.
    async fn run(mut self, mut inputs: mpsc::Receiver<Input>) {
        loop {
            if self.pending.is_empty()
                && let Ok(Some(input)) = timeout_at(self.next_heartbeat, inputs.recv()).await
            {
                self.handle_input(input);
            }
            let start = Instant::now();
            self.read_links(&mut inputs).await;
            self.pending.write_due(
                |peer| self.schedule.try_start_write(start, peer, &self.periods),
                |peer, frames| {
                    self.links.get_outbox(LinkId { peer, lane: Lane::World }).push_frames(frames);
                },
            );
            // This runs the writers.
            yield_now().await;
            std::thread::sleep(self.periods.get_step().saturating_sub(start.elapsed()));
            let is_slow = start.elapsed() >= self.periods.get_step() + MAX_STEP_DELAY;
            self.slow_step_count = if is_slow { self.slow_step_count + 1 } else { 0 };
        }
    }

    async fn read_links(&mut self, inputs: &mut mpsc::Receiver<Input>) {
        // This polls the sockets and runs the readers.
        yield_now().await;
        while let Ok(input) = inputs.try_recv() {
            self.handle_input(input);
        }
        if self.next_heartbeat <= Instant::now() {
            self.next_heartbeat = Instant::now() + HEARTBEAT_PERIOD;
            self.count_period();
        }
        if std::mem::take(&mut self.has_changed) {
            self.send_advertisements();
        }
    }

    fn handle_input(&mut self, input: Input) {
        match input {
            Input::Frames(peer, frames) => self.handle_frames(peer, &frames),
            Input::Accepted(link, stream) => self.links.add_stream(link, stream),
            Input::Closed(link) => self.links.remove_link(link),
            Input::Refusal(_) | Input::ForeignPeer(_) | Input::Messages(..) => {}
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
        self.periods = self.host.build_write_periods();
    }

    fn handle_frames(&mut self, peer: Endpoint, frames: &Frames) {
        let sender = peer.get_node();
        let is_from_node = matches!(peer, Endpoint::Node(_));
        for body in frames.list_bodies() {
            let Some((frame, message)) = decode_relay_frame(peer, body) else { continue };
            match frame {
                RelayFrame::Data { from, to, is_rerouted } => {
                    if sender.role == Role::Manager {
                        // A snapshot waits for the last receiver of each of the leader's messages.
                        self.schedule.expedite_write(Endpoint::Node(to));
                    }
                    match self.find_next_hop(to, is_from_node) {
                        Some(Endpoint::Relay(_)) if is_rerouted => {}
                        Some(next @ Endpoint::Relay(_)) if !is_from_node => {
                            let frame = RelayFrame::Data { from, to, is_rerouted: true };
                            self.send_frame(next, &frame, message);
                        }
                        Some(next) => self.queue_frame(next, |frame| frame.extend_from_slice(body)),
                        None => {}
                    }
                }
                RelayFrame::Multicast { from, to } => {
                    for to in to {
                        let Some(next) = self.find_next_hop(to, true) else { continue };
                        self.send_frame(
                            next,
                            &RelayFrame::Data { from, to, is_rerouted: false },
                            message,
                        );
                    }
                }
                RelayFrame::Attach => {
                    let old_route =
                        self.routes.insert(sender, Route::Attached { silent_period_count: 0 });
                    self.has_changed |= !old_route.is_some_and(Route::is_advertised);
                    self.send_reply(peer);
                }
                RelayFrame::Probe => self.send_reply(peer),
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
                RelayFrame::Reply { .. } => {}
            }
        }
    }

    /// If the receiver's relay is unknown or unreachable, the first relay tries a third one.
    fn find_next_hop(&self, to: NodeId, is_first_relay: bool) -> Option<Endpoint> {
        let relay = match self.routes.get(&to) {
            _ if to.role == Role::Manager => return Some(Endpoint::Node(to)),
            Some(Route::Attached { .. }) => return Some(Endpoint::Node(to)),
            Some(Route::Relay(relay)) => Some(relay),
            None => None,
        };
        let is_reachable = |relay| self.neighbors.get(relay).is_some_and(|peer| peer.is_receiving);
        let mut third_relay = None;
        if is_first_relay && !relay.is_some_and(is_reachable) {
            let candidates = self.neighbors.keys().filter(|relay| is_reachable(relay));
            third_relay = candidates.choose(&mut rand::rng());
        }
        third_relay.or(relay).copied().map(Endpoint::Relay)
    }

    fn send_reply(&mut self, peer: Endpoint) {
        self.send_frame(peer, &RelayFrame::Reply { is_congested: self.slow_step_count >= 2 }, &[]);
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
        self.queue_frame(peer, |body| {
            codec::encode_into(frame, body);
            body.extend_from_slice(message);
        });
    }

    fn queue_frame(&mut self, peer: Endpoint, write_body: impl FnOnce(&mut Vec<u8>)) {
        append_frame(self.pending.get_buffer(peer), write_body);
    }
}

impl Route {
    fn is_advertised(self) -> bool {
        matches!(self, Self::Attached { silent_period_count } if silent_period_count <= MAX_SILENT_PERIOD_COUNT)
    }
}
