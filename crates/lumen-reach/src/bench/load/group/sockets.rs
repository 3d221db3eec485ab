//! Turns the events of the players' sockets into deliveries.

use std::time::Instant;

use anyhow::Result;

use super::moves::Move;
use super::{PlayerGroup, PlayerSlot};
use crate::bench::load::link::{Delivery, Handshake, Link, LinkEvent};

impl PlayerSlot {
    /// Lists the player's link, and the other one of a pending move.
    fn list_links(&mut self) -> impl Iterator<Item = &mut Link> {
        let other = self.pending_move.as_deref_mut().map(|step| match step {
            Move::Connecting { target: link, .. } | Move::Attaching { source: link, .. } => link,
        });
        self.link.iter_mut().chain(other)
    }
}

impl PlayerGroup {
    pub fn has_handshakes(&self) -> bool {
        self.gateways.has_handshakes()
    }

    pub fn finish_handshake(&mut self, handshake: Handshake, now: Instant) -> Result<()> {
        let Handshake { player_index, link_id, gateway_index, stream } = handshake;
        let slot = &mut self.slots[player_index];
        if slot.link.as_ref().is_some_and(|link| link.id == link_id) {
            slot.gateway_order.advance_past(gateway_index);
        }
        let mut links = slot.list_links();
        let Some(link) = links.find(|link| link.id == link_id) else { return Ok(()) };
        link.gateway_index = Some(gateway_index);
        let event = match stream {
            Some(mut stream) => {
                self.gateways.registry.add_stream(player_index as u64, &mut stream)?;
                link.socket.set_stream(stream);
                LinkEvent::Opened
            }
            None => LinkEvent::Closed,
        };
        drop(links);
        self.handle_delivery(Delivery { player_index, link_id, event }, now)
    }

    /// Serves the links of a player for which the poller has had an event.
    pub fn read_links(
        &mut self,
        (player_index, may_have_closed): (usize, bool),
        buffer: &mut [u8],
        deliveries: &mut Vec<Delivery>,
    ) {
        for Link { id, socket, .. } in self.slots[player_index].list_links() {
            socket.exchange_frames(may_have_closed, buffer, |frame| {
                let event = frame.map_or(LinkEvent::Closed, LinkEvent::Frame);
                deliveries.push(Delivery { player_index, link_id: *id, event });
            });
        }
    }
}
