//! The state that all of a gateway's connections share.

use std::time::Duration;

use worldcut_client::protocol::GatewayFrame;
use worldcut_protocol::node::Time;

use super::SocketId;
use super::cluster_state::ClusterState;
use super::outbox::Outbox;
use super::retry::AnswerDelay;
use super::tickets::TicketQueue;

/// The parts of the gateway that a connection uses while it handles one input.
pub(super) struct Context<'a> {
    pub now: Time,
    pub socket: SocketId,
    pub cluster: &'a ClusterState,
    pub outbox: &'a mut Outbox,
    pub tickets: &'a mut TicketQueue,
    pub answer_delay: &'a mut AnswerDelay,
}

impl Context<'_> {
    pub(super) fn send_frame(&mut self, frame: GatewayFrame) {
        self.outbox.send_frame(self.socket, frame);
    }

    pub(super) fn estimate_answer_delay(&self) -> Duration {
        self.answer_delay.estimate_bound()
    }
}
