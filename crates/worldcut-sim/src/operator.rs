//! The operator's tool: repeats each admin request until it has a final reply.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use worldcut_core::ids::{NodeId, Role};
use worldcut_core::protocol::Message;
use worldcut_core::protocol::admin::{AdminReply, AdminRequest};
use worldcut_core::topology::Topology;

use crate::cluster::Cluster;
use crate::simulation::Event;

const OPERATOR: NodeId = NodeId::new(Role::Tool, 0);
const RETRY_PERIOD: Duration = Duration::from_millis(100);

pub type RequestId = u64;

#[derive(Default)]
pub(crate) struct Operator {
    pub pending: BTreeMap<RequestId, AdminRequest>,
    pub replies: BTreeMap<RequestId, AdminReply>,
}

impl Operator {
    pub fn start_request(&mut self, request: AdminRequest, cluster: &mut Cluster) -> RequestId {
        if let AdminRequest::SetTopology { topology, .. } = &request {
            let mut union = Topology::clone(&cluster.topology);
            union.machines.extend(topology.machines.clone());
            union.nodes.extend(topology.nodes.clone());
            cluster.set_topology(Arc::new(union));
        }
        let request_id = (self.pending.len() + self.replies.len()) as u64 + 1;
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

    /// An operator does not give up on a topology change, because it has started the new nodes.
    pub fn handle_message(&mut self, message: Message, cluster: &mut Cluster) {
        let Message::AdminReply { request_id, reply } = message else { return };
        match (self.pending.get(&request_id), &reply) {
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
