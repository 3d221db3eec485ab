//! Questions to single nodes, which need no leader.

use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};

use super::AdminClient;
use super::connection::Incoming;

const POLL_TIMEOUT: Duration = Duration::from_millis(500);

impl AdminClient {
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
