//! The frames that wait in a relay.

use std::collections::VecDeque;

use foldhash::HashMap;

use super::link::Endpoint;

#[derive(Default)]
pub struct PendingFrames {
    frames: HashMap<Endpoint, Vec<u8>>,
    /// The peers that have frames, longest waiting first.
    peers: VecDeque<Endpoint>,
}

impl PendingFrames {
    pub fn is_empty(&self) -> bool {
        self.peers.is_empty()
    }

    /// Returns the buffer to which the caller appends frames for `peer`.
    pub fn get_buffer(&mut self, peer: Endpoint) -> &mut Vec<u8> {
        let frames = self.frames.entry(peer).or_default();
        if frames.is_empty() {
            self.peers.push_back(peer);
        }
        frames
    }

    /// Passes the frames of each peer that `is_due` selects to `write`, which must empty the buffer.
    pub fn write_due(
        &mut self,
        mut is_due: impl FnMut(Endpoint) -> bool,
        mut write: impl FnMut(Endpoint, &mut Vec<u8>),
    ) {
        self.peers.retain(|peer| {
            let is_due = is_due(*peer);
            if is_due {
                write(*peer, self.frames.get_mut(peer).expect("a listed peer has a buffer"));
            }
            !is_due
        });
    }
}
