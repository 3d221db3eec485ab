//! Moves players to the gateways that affinity hints name, in the same steps as the SDKs.

use std::time::Instant;

use anyhow::Result;
use worldcut_client::protocol::{AffinityHint, GatewayFrame};

use super::{PlayerGroup, PlayerSlot};
use crate::bench::load::link::{Delivery, Link, LinkEvent};

pub enum Move {
    /// The handshake of `target` is under way, and the player's link is still in use.
    Connecting { target: Link, hint: AffinityHint },
    /// The player's link is the new one, whose `hello` has no answer yet. `deferred` has what
    /// `source` has delivered since.
    Attaching { source: Link, deferred: Vec<Delivery> },
}

impl PlayerGroup {
    /// A repeated hint replaces a handshake that has not finished.
    pub(super) fn follow_hint(&mut self, index: usize, hint: AffinityHint) {
        let target = self.gateways.open_hinted_link(index, &hint);
        self.slots[index].pending_move =
            target.map(|target| Box::new(Move::Connecting { target, hint }));
    }

    /// Returns `delivery`, unless the player's pending move consumes it.
    pub(super) fn advance_move(
        &mut self,
        delivery: Delivery,
        now: Instant,
    ) -> Result<Option<Delivery>> {
        let index = delivery.player_index;
        let PlayerSlot { player, link, pending_move, .. } = &mut self.slots[index];
        let (Some(link), Some(step)) = (link, pending_move.take()) else {
            return Ok(Some(delivery));
        };
        match *step {
            Move::Connecting { mut target, hint } if target.id == delivery.link_id => {
                if let LinkEvent::Opened = delivery.event {
                    target.send_frame(&player.start_move(&hint));
                    let (source, deferred) = (std::mem::replace(link, target), Vec::new());
                    *pending_move = Some(Box::new(Move::Attaching { source, deferred }));
                }
            }
            Move::Attaching { source, mut deferred } if source.id == delivery.link_id => {
                deferred.push(delivery);
                *pending_move = Some(Box::new(Move::Attaching { source, deferred }));
            }
            Move::Attaching { source, deferred } if link.id == delivery.link_id => {
                if !is_refusal(&delivery.event) {
                    self.recorder.record_gateway_move();
                    return Ok(Some(delivery));
                }
                *link = source;
                player.cancel_move();
                deferred.into_iter().try_for_each(|it| self.handle_delivery(it, now))?;
                self.send_frames(index);
            }
            _ => {
                *pending_move = Some(step);
                return Ok(Some(delivery));
            }
        }
        Ok(None)
    }
}

fn is_refusal(event: &LinkEvent) -> bool {
    let LinkEvent::Frame(text) = event else { return false };
    matches!(GatewayFrame::decode(text.clone()), Ok(Some(frame)) if frame.refuses_move())
}
