//! The operator's tool: repeats each admin request until it has a final reply.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};
use worldcut_protocol::protocol::transfers::TransferReply;
use worldcut_protocol::topology::Topology;

use crate::cluster::Cluster;
use crate::simulation::Event;

pub(crate) const OPERATOR: NodeId = NodeId::new(Role::Tool, 0);
const RETRY_PERIOD: Duration = Duration::from_millis(100);

pub type RequestId = u64;

#[derive(Default)]
pub(crate) struct Operator {
    pub pending: BTreeMap<RequestId, AdminRequest>,
    pub replies: BTreeMap<RequestId, AdminReply>,
    /// The answers to [`Self::poll_nodes`].
    pub poll_replies: BTreeMap<NodeId, AdminReply>,
    /// The answers to each request id of [`Self::start_node_query`].
    pub node_replies: BTreeMap<RequestId, BTreeMap<NodeId, AdminReply>>,
    pub transfer_replies: Vec<(NodeId, TransferReply)>,
    last_request_id: RequestId,
    /// The id of the requests of [`Self::poll_nodes`].
    poll_id: RequestId,
}

impl Operator {
    pub fn start_request(&mut self, request: AdminRequest, cluster: &mut Cluster) -> RequestId {
        if let AdminRequest::SetTopology { topology, .. } = &request {
            let mut union = Topology::clone(&cluster.topology);
            union.machines.extend(topology.machines.clone());
            union.nodes.extend(topology.nodes.clone());
            cluster.set_topology(Arc::new(union));
        }
        self.last_request_id += 1;
        let request_id = self.last_request_id;
        self.pending.insert(request_id, request);
        self.repeat_request(request_id, cluster);
        request_id
    }

    pub fn repeat_request(&mut self, request_id: RequestId, cluster: &mut Cluster) {
        let Some(request) = self.pending.get(&request_id) else { return };
        for manager in cluster.topology.clone().list_nodes(Role::Manager) {
            let message = Message::AdminRequest { request_id, request: request.clone() };
            cluster.send_message(OPERATOR, manager, message);
        }
        let retry_time = cluster.get_time() + RETRY_PERIOD;
        cluster.queue.schedule_event(retry_time, Event::AdminRetry(request_id));
    }

    /// Returns the id for a request that several nodes answer.
    pub fn start_node_query(&mut self) -> RequestId {
        self.last_request_id += 1;
        self.node_replies.insert(self.last_request_id, BTreeMap::new());
        self.last_request_id
    }

    pub fn cancel_requests(&mut self) {
        self.pending.clear();
    }

    /// Forgets the answers to the last poll, and ignores those that are in transit.
    pub fn start_poll(&mut self) {
        self.last_request_id += 1;
        self.poll_id = self.last_request_id;
        self.poll_replies.clear();
    }

    pub fn poll_nodes(&self, nodes: &[NodeId], cluster: &mut Cluster) {
        for node in nodes.iter().filter(|node| !self.poll_replies.contains_key(node)) {
            let (request_id, request) = (self.poll_id, AdminRequest::GetStatus);
            cluster.send_message(OPERATOR, *node, Message::AdminRequest { request_id, request });
        }
    }

    /// An operator does not give up on a topology change, because it has started the new nodes.
    pub fn handle_message(&mut self, from: NodeId, message: Message, cluster: &mut Cluster) {
        let (request_id, reply) = match message {
            Message::AdminReply { request_id, reply } => (request_id, reply),
            Message::TransferReply(reply) => return self.transfer_replies.push((from, *reply)),
            _ => return,
        };
        if let Some(replies) = self.node_replies.get_mut(&request_id) {
            return drop(replies.insert(from, reply));
        }
        match (self.pending.get(&request_id), &reply) {
            _ if request_id == self.poll_id => return drop(self.poll_replies.insert(from, reply)),
            (None, _) | (_, AdminReply::NotLeader { .. } | AdminReply::Pending { .. }) => return,
            (Some(AdminRequest::SetTopology { topology, .. }), AdminReply::Done) => {
                cluster.set_topology(Arc::clone(topology));
            }
            (Some(AdminRequest::SetTopology { .. }), _) => return,
            _ => {}
        }
        tracing::info!(request_id, ?reply, "an admin request has finished");
        self.pending.remove(&request_id);
        self.replies.insert(request_id, reply);
    }
}
