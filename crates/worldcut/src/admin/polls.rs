//! Questions to single nodes, which need no leader.

use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};

use super::AdminClient;
use super::connection::Incoming;

const POLL_TIMEOUT: Duration = Duration::from_millis(500);

impl AdminClient {
    /// Returns a manager that leads or follows a leader, and that leader.
    pub(crate) async fn find_reported_leader(&self) -> Option<(NodeId, NodeId)> {
        let managers = Vec::from_iter(self.connection.get_topology().list_nodes(Role::Manager));
        self.poll_nodes(&managers).await.into_iter().find_map(|(manager, reply)| match reply {
            AdminReply::NotLeader { leader, .. } => Some((manager, leader?)),
            _ => Some((manager, manager)),
        })
    }

    /// Asks `nodes` for their status once, and returns the replies that arrive soon.
    pub(crate) async fn poll_nodes(&self, nodes: &[NodeId]) -> Vec<(NodeId, AdminReply)> {
        let (mut mailbox, mut replies) = (self.connection.open_mailbox(), Vec::new());
        for node in nodes {
            let (request_id, request) = (mailbox.id, AdminRequest::GetStatus);
            self.connection.send(*node, Message::AdminRequest { request_id, request });
        }
        let deadline = Instant::now() + POLL_TIMEOUT;
        while replies.len() < nodes.len()
            && let Ok(incoming) = timeout_at(deadline, mailbox.receive()).await
        {
            if let Incoming::Admin(node, reply) = incoming {
                replies.push((node, reply));
            }
        }
        replies
    }
}
