//! What all connections of a gateway share: pending outputs, and the memory budget.

use std::collections::{BTreeMap, BTreeSet};

use worldcut_client::protocol::{Durable, GatewayFrame};
use worldcut_protocol::ids::{Epoch, NodeId};
use worldcut_protocol::node::Effects;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::bans::BanRevision;
use worldcut_protocol::protocol::latency::LatencyHistogram;
use worldcut_protocol::protocol::session::{RequestKind, SessionRequest, SessionRequests};

use super::cluster_state::ClusterState;
use super::window::Window;
use super::{MAX_RESULT_BYTES, Output, SocketId};
use crate::world::Executor;

/// A batch ends with the request that takes it past this size.
const TARGET_BATCH_BYTES: usize = 128 << 10;
/// An estimate of the encoded size of a request without its action.
const REQUEST_OVERHEAD_BYTES: usize = 32;

#[derive(Default)]
pub(super) struct Outbox {
    outputs: Vec<(SocketId, Output)>,
    requests: Vec<SessionRequest>,
    /// The servers that get a batch even if there is no request for them.
    checking_servers: BTreeSet<NodeId>,
    /// The epoch, socket and `seq` of each provisional result of the current generation.
    provisional: BTreeSet<(Epoch, SocketId, u64)>,
    /// The sum of [`Window::get_byte_count`] over all connections.
    pub action_byte_count: usize,
    /// The newest color, and the bytes of the results that have arrived in it.
    new_result_bytes: (Epoch, usize),
    /// See [`worldcut_protocol::protocol::control::GatewayStatus::durable_latencies`].
    pub durable_latencies: LatencyHistogram,
}

impl Outbox {
    pub(super) fn accept_socket(&mut self, socket: SocketId) {
        self.outputs.push((socket, Output::Accept));
    }

    pub(super) fn flush_socket(&mut self, socket: SocketId) {
        self.outputs.push((socket, Output::Flush));
    }

    pub(super) fn set_reading_paused(&mut self, socket: SocketId, is_paused: bool) {
        self.outputs.push((socket, Output::SetReadingPaused(is_paused)));
    }

    pub(super) fn send_frame(&mut self, socket: SocketId, frame: GatewayFrame) {
        self.outputs.push((socket, Output::Frame(frame)));
    }

    pub(super) fn drain_outputs(&mut self) -> impl Iterator<Item = (SocketId, Output)> + '_ {
        self.outputs.drain(..)
    }

    pub(super) fn add_provisional(&mut self, epoch: Epoch, socket: SocketId, seq: u64) {
        self.provisional.insert((epoch, socket, seq));
    }

    /// Forgets the actions and provisional results of a window that is being dropped.
    pub(super) fn release_window(&mut self, socket: SocketId, window: &Window) {
        self.action_byte_count -= window.get_byte_count();
        for (epoch, seq) in window.list_provisional() {
            self.provisional.remove(&(epoch, socket, seq));
        }
    }

    /// Lists the socket of each result up to `durable_epoch`, in the order of [`Self::pop_durable`].
    pub(super) fn list_durable_sockets(
        &self,
        durable_epoch: Epoch,
    ) -> impl Iterator<Item = SocketId> {
        self.provisional.iter().take_while(move |key| key.0 <= durable_epoch).map(|key| key.1)
    }

    /// Takes one socket's results of one epoch up to `durable_epoch`.
    pub(super) fn pop_durable(&mut self, durable_epoch: Epoch) -> Option<(SocketId, Durable)> {
        let &(epoch, socket, _) = self.provisional.first().filter(|key| key.0 <= durable_epoch)?;
        let keys = self.provisional.extract_if(..=(epoch, socket, u64::MAX), |_| true);
        Some((socket, Durable { snapshot: epoch, seqs: keys.map(|(_, _, seq)| seq).collect() }))
    }

    pub(super) fn send_request(&mut self, request: SessionRequest) {
        self.requests.push(request);
    }

    /// Shows `server` that this gateway still runs.
    pub(super) fn answer_check(&mut self, server: NodeId) {
        self.checking_servers.insert(server);
    }

    /// A client can acknowledge only durable results, so many others make `server` ask for a cut.
    pub(super) fn count_new_results(&mut self, server: NodeId, color: Epoch, byte_count: usize) {
        self.new_result_bytes = (color, self.get_new_result_bytes(color) + byte_count);
        if byte_count > 0 && self.is_budget_low(color) {
            self.checking_servers.insert(server);
        }
    }

    fn get_new_result_bytes(&self, color: Epoch) -> usize {
        let (counted_color, byte_count) = self.new_result_bytes;
        if counted_color == color { byte_count } else { 0 }
    }

    fn is_budget_low(&self, color: Epoch) -> bool {
        Executor::is_budget_low(self.get_new_result_bytes(color), MAX_RESULT_BYTES)
    }

    /// Sends the requests in one batch per server, or in several if they are large.
    pub(super) fn flush_requests<E>(
        &mut self,
        cluster: &ClusterState,
        bans: BanRevision,
        effects: &mut Effects<E>,
    ) {
        let is_budget_low = self.is_budget_low(cluster.get_color());
        let mut send_batch = |server, requests| {
            let (generation, color) = (cluster.get_generation(), cluster.get_color());
            let history = cluster.get_history().unwrap_or_default();
            let batch = SessionRequests {
                history,
                generation,
                color,
                is_budget_low,
                bans: Some(bans),
                requests,
            };
            effects.send(server, Message::SessionRequests(batch));
        };
        let mut batches = BTreeMap::<NodeId, (Vec<SessionRequest>, usize)>::new();
        let checking_servers = std::mem::take(&mut self.checking_servers);
        batches.extend(checking_servers.into_iter().map(|server| (server, Default::default())));
        for request in self.requests.drain(..) {
            let Some(server) = cluster.find_server(request.shard) else { continue };
            let (requests, byte_count) = batches.entry(server).or_default();
            if *byte_count >= TARGET_BATCH_BYTES {
                send_batch(server, std::mem::take(requests));
                *byte_count = 0;
            }
            *byte_count += match &request.kind {
                RequestKind::Action { json, .. } | RequestKind::Input { json, .. } => {
                    REQUEST_OVERHEAD_BYTES + json.len()
                }
                RequestKind::Feed(it) => REQUEST_OVERHEAD_BYTES + size_of_val(&it.subscribers[..]),
                _ => REQUEST_OVERHEAD_BYTES,
            };
            requests.push(request);
        }
        for (server, (requests, _)) in batches {
            send_batch(server, requests);
        }
    }
}
