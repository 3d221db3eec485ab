//! Turns each new placement into a difference on its way through the routers, and back.
//!
//! A node that lacks the previous placement drops the difference. Its status then makes the leader
//! repeat the placement, and a repeat goes whole.

use std::sync::Arc;

use crate::ids::{NodeId, Role};
use crate::placement::Placement;
use crate::protocol::Message;
use crate::protocol::difference::PlacementDifference;

#[derive(Default)]
pub(super) struct Placements {
    last_sent: Option<Arc<Placement>>,
    last_received: Option<Arc<Placement>>,
}

impl Placements {
    /// Returns a smaller message to send in place of `message`, if there is one.
    pub(super) fn compress_message(&mut self, message: &Message) -> Option<Message> {
        let Message::Placement(new) = message else { return None };
        let old = self.last_sent.replace(new.clone()).filter(|old| old.version < new.version)?;
        Some(Message::PlacementDifference(Box::new(PlacementDifference::between(&old, new)?)))
    }

    /// Returns the message that its sender's state machine sent, if that can be rebuilt.
    pub(super) fn expand_message(&mut self, from: NodeId, mut message: Message) -> Option<Message> {
        if let Message::PlacementDifference(difference) = message {
            let placement = difference.apply_to(self.last_received.as_ref()?)?;
            message = Message::Placement(Arc::new(placement));
        }
        self.record_message(from, &message);
        Some(message)
    }

    /// Another node's placement would become part of the leader's next one, so only a manager's counts.
    pub(super) fn record_message(&mut self, from: NodeId, message: &Message) {
        if let (Role::Manager, Message::Placement(placement)) = (from.role, message) {
            self.last_received = Some(placement.clone());
        }
    }
}
