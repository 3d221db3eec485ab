//! Answers [`AdminRequest::StopMachine`] for a node of any role.

use std::sync::OnceLock;
use std::time::Duration;

use anyhow::Result;
use tokio::time::Instant;
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};

use super::Delivery;

/// The time for the reply to leave the process. The tool's own `Stop` normally arrives earlier.
const EXIT_DELAY: Duration = Duration::from_secs(1);

type StopHook = Box<dyn Fn() -> Result<()> + Send + Sync>;

static STOP_HOOK: OnceLock<StopHook> = OnceLock::new();

/// Makes this process call `hook` before it confirms a stop. Only the first call has an effect.
pub(crate) fn set_stop_hook(hook: StopHook) {
    _ = STOP_HOOK.set(hook);
}

#[derive(Default)]
pub(super) struct StopRequests {
    pub(super) replies: Vec<(NodeId, Message)>,
    /// When the node stops, and the tool that has asked for that.
    pending_stop: Option<(Instant, NodeId)>,
}

impl StopRequests {
    /// Returns false unless `message` is a request to stop.
    pub(super) fn handle_request(&mut self, from: NodeId, message: &Message) -> bool {
        let (&Message::AdminRequest { request_id, request: AdminRequest::StopMachine }, Some(hook)) =
            (message, STOP_HOOK.get())
        else {
            return false;
        };
        let reply = match hook() {
            Ok(()) => AdminReply::Done,
            Err(error) => AdminReply::Failed(format!("{error:#}")),
        };
        self.replies.push((from, Message::AdminReply { request_id, reply }));
        self.pending_stop.get_or_insert((Instant::now() + EXIT_DELAY, from));
        true
    }

    /// Returns the [`Message::Stop`] that is due at `now`.
    pub(super) fn take_due_stop(&mut self, now: Instant) -> Option<Delivery> {
        let (_, from) = self.pending_stop.take_if(|(due, _)| *due <= now)?;
        Some(Delivery::Message { from, message: Message::Stop })
    }
}
