//! The transport for code that is not a state machine, such as a command or an HTTP handler.

use std::collections::VecDeque;
use std::sync::Arc;

use tokio::time::Instant;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::settings::Settings;
use worldcut_protocol::topology::Topology;

use super::transport::{Delivery, Transport};
use super::{Credentials, FaultHooks};

/// Exchanges messages with any node, as a [`Role::Tool`] with a random index.
pub struct ToolClient {
    transport: Transport,
    deliveries: VecDeque<Delivery>,
}

impl ToolClient {
    /// Creates a client whose tasks run in the current tokio runtime. It connects on demand.
    pub fn new(topology: Arc<Topology>, credentials: &Credentials) -> Self {
        let id = NodeId::new(Role::Tool, rand::random());
        let (settings, hooks) = (Settings::default(), FaultHooks::default());
        let transport = Transport::new(id, topology, &settings, credentials, &hooks);
        Self { transport, deliveries: VecDeque::new() }
    }

    /// Queues `message`. It may be lost, so the caller sends it again after a timeout.
    pub fn send(&mut self, to: NodeId, message: Message) {
        self.transport.send_messages(Instant::now(), &mut vec![(to, message)]);
    }

    /// Waits for the next message or refusal. Cancelling the call loses nothing.
    pub async fn receive(&mut self) -> Delivery {
        loop {
            if let Some(delivery) = self.deliveries.pop_front() {
                return delivery;
            }
            self.transport.wait_for_input().await;
            let deliveries = &mut self.deliveries;
            self.transport.receive_all(Instant::now(), |delivery| deliveries.push_back(delivery));
        }
    }

    /// Replaces the addresses at which the client looks for nodes.
    pub fn set_topology(&mut self, topology: Arc<Topology>) {
        self.transport.set_topology(topology);
    }
}
