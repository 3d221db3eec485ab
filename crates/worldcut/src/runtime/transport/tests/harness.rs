//! Nodes on real loopback sockets, each on its own thread, that a test controls by hand.

use std::net::TcpListener;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use tokio::sync::oneshot;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::node::{Effects, Node, NodeConfig, Time};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::traffic::{Payload, Traffic};
use worldcut_protocol::settings::{Settings, TransportMode};
use worldcut_protocol::topology::{Machine, Topology, WorldMap};

use crate::runtime::{Credentials, Delivery, Driver, FaultHooks, Faults, Partition, block_on};

/// Only a failing test waits this long.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(30);

const RESEND_PERIOD: Duration = Duration::from_millis(20);

/// The events of a [`ScriptedNode`] are closures that produce its effects.
pub(crate) struct Command(pub Box<ProduceEffects>);

type ProduceEffects = dyn FnOnce(&mut Effects<Command>) + Send;

/// Reports its inputs to the test, and has no behavior of its own.
struct ScriptedNode(mpsc::Sender<Delivery>);

impl Node for ScriptedNode {
    type Event = Command;

    fn handle_message(
        &mut self,
        _: Time,
        from: NodeId,
        message: Message,
        _: &mut Effects<Command>,
    ) {
        _ = self.0.send(Delivery::Message { from, message });
    }

    fn handle_event(&mut self, _: Time, command: Command, effects: &mut Effects<Command>) {
        command.0(effects);
    }

    fn handle_refusal(&mut self, _: Time, peer: NodeId) {
        _ = self.0.send(Delivery::Refusal(peer));
    }

    fn poll(&mut self, _: Time, _: &mut Effects<Command>) -> Time {
        Time::MAX
    }
}

/// Returns a loopback address that no other test uses.
fn allocate_host() -> String {
    static HOST_COUNT: AtomicU8 = AtomicU8::new(2);
    let [low, high, ..] = std::process::id().to_le_bytes();
    format!("127.{high}.{low}.{}", HOST_COUNT.fetch_add(1, Ordering::Relaxed))
}

#[derive(Clone)]
pub(crate) struct TestCluster {
    pub topology: Arc<Topology>,
    pub credentials: Credentials,
    pub settings: Settings,
}

impl TestCluster {
    /// Lays out a server and a gateway on each machine. In relay mode every gateway routes.
    pub(crate) fn new(machine_count: u32, mode: TransportMode) -> Self {
        // With an address of its own, no other test can take a port while its node is stopped.
        let host = allocate_host();
        let machines = (0..machine_count).map(|rack| Machine { host: host.clone(), rack });
        let mut listeners = Vec::new();
        let topology = Topology::new(machines.collect(), WorldMap::new(machine_count, 1), |_| {
            let listener = listeners.push_mut(TcpListener::bind((host.as_str(), 0)).unwrap());
            listener.local_addr().unwrap().port()
        });
        let mut settings = Settings::default();
        (settings.transport.mode, settings.transport.relay_count) = (mode, machine_count);
        settings.transport.relay_control = Some(true);
        Self { topology: Arc::new(topology), credentials: generate_credentials(), settings }
    }

    pub(crate) fn with_separate_hosts(mut self) -> Self {
        let machines = Arc::make_mut(&mut self.topology).machines.values_mut();
        machines.for_each(|machine| machine.host = allocate_host());
        self
    }

    pub(crate) fn get_address(&self, id: NodeId) -> (String, u16) {
        (self.topology.machines[&0].host.clone(), self.topology.nodes[&id].port)
    }

    pub(crate) fn start_nodes<const COUNT: usize>(&self, role: Role) -> [TestNode; COUNT] {
        std::array::from_fn(|index| self.start_node(NodeId::new(role, index as u32)))
    }

    pub(crate) fn start_node(&self, id: NodeId) -> TestNode {
        let Self { topology, credentials, settings } = self.clone();
        let config =
            NodeConfig { id, incarnation: 1, topology, settings, defects: Default::default() };
        let hooks = FaultHooks::new(Faults::default());
        let (delivery_sender, deliveries) = mpsc::channel();
        let (ready_sender, ready) = mpsc::channel();
        let (stop, stopped) = oneshot::channel::<()>();
        let node_hooks = hooks.clone();
        let run = async move {
            let deadline = Instant::now() + TIMEOUT;
            // The listener of an earlier run closes on another thread.
            let driver = loop {
                let node = ScriptedNode(delivery_sender.clone());
                match Driver::bind(node, &config, &credentials, &node_hooks).await {
                    Ok(driver) => break driver,
                    Err(error) => assert!(Instant::now() < deadline, "{error:#}"),
                }
                tokio::time::sleep(RESEND_PERIOD).await;
            };
            ready_sender.send(driver.get_event_sender()).unwrap();
            tokio::select! {
                () = driver.run(|_| {}) => {}
                _ = stopped => {}
            }
        };
        let thread = std::thread::spawn(|| block_on(run));
        let commands = ready.recv().unwrap();
        TestNode { id, hooks, deliveries, commands, thread, _stop: stop }
    }
}

pub(crate) fn generate_credentials() -> Credentials {
    Credentials::generate(tempfile::tempdir().unwrap().path()).unwrap()
}

/// A running node, which stops when it is dropped.
pub(crate) struct TestNode {
    pub id: NodeId,
    pub hooks: FaultHooks,
    pub deliveries: mpsc::Receiver<Delivery>,
    pub thread: JoinHandle<()>,
    commands: tokio::sync::mpsc::Sender<Command>,
    _stop: oneshot::Sender<()>,
}

impl TestNode {
    pub(crate) fn run_command(&self, command: impl FnOnce(&mut Effects<Command>) + Send + 'static) {
        assert!(self.commands.blocking_send(Command(Box::new(command))).is_ok());
    }

    pub(crate) fn send(&self, to: NodeId, message: Message) {
        self.run_command(move |effects| effects.send(to, message));
    }

    pub(crate) fn set_partition(&self, peers: &[NodeId]) {
        let partition = Some(Partition::Nodes(peers.iter().copied().collect()));
        self.hooks.set_faults(Faults { partition, ..Faults::default() });
    }

    /// Returns the next message, skipping refusals.
    pub(crate) fn receive_message(&self) -> (NodeId, Message) {
        loop {
            match self.deliveries.recv_timeout(TIMEOUT).expect("a message arrives") {
                Delivery::Message { from, message } => return (from, message),
                Delivery::Refusal(_) | Delivery::ForeignPeer(_) | Delivery::Rejection(..) => {}
            }
        }
    }

    /// Sends a new batch repeatedly, and returns whether it reached `to` within `timeout`.
    pub(crate) fn try_reach(
        &self,
        to: &TestNode,
        is_retransmission: bool,
        timeout: Duration,
    ) -> bool {
        let (expected, deadline) = (rand::random(), Instant::now() + timeout);
        while Instant::now() < deadline {
            self.send(to.id, create_batch(expected, is_retransmission));
            while let Ok(delivery) = to.deliveries.recv_timeout(RESEND_PERIOD) {
                if let Delivery::Message { from, message } = delivery
                    && (from, get_sequence(&message)) == (self.id, Some(expected))
                {
                    return true;
                }
            }
        }
        false
    }

    /// Checks both directions, with messages that never get a direct copy.
    #[track_caller]
    pub(crate) fn assert_connected(&self, peer: &TestNode) {
        for (from, to) in [(self, peer), (peer, self)] {
            assert!(from.try_reach(to, false, TIMEOUT), "{} cannot reach {}", from.id, to.id);
        }
    }
}

pub(crate) fn create_batch(sequence: u64, is_retransmission: bool) -> Message {
    let payload = Payload::Batch { sequence, color: 1, is_retransmission, messages: [][..].into() };
    Message::Traffic(Traffic {
        generation: 1,
        channel_id: 1,
        acknowledged: 0,
        pressure: Default::default(),
        busy_percent: 0,
        payload,
    })
}

/// Returns a batch of 3 MiB.
pub(crate) fn create_large_batch(sequence: u64) -> Message {
    let mut message = create_batch(sequence, false);
    if let Message::Traffic(Traffic { payload: Payload::Batch { messages, .. }, .. }) = &mut message
    {
        *messages = vec![1; 3 << 20][..].into();
    }
    message
}

pub(crate) fn get_sequence(message: &Message) -> Option<u64> {
    match message {
        Message::Traffic(Traffic { payload: Payload::Batch { sequence, .. }, .. }) => {
            Some(*sequence)
        }
        _ => None,
    }
}
