//! Passes a server's view frames to one client, and detects the loss of one.

use bytes::Bytes;
use worldcut_client::protocol::GatewayFrame;
use worldcut_client::view::{View, is_keyframe};

pub(crate) struct ViewRelay {
    /// The `sequence` of the difference that applies to the last forwarded frame.
    expected_sequence: Option<u32>,
    /// The view of a client that reads only JSON. Other clients apply the frames themselves.
    json_view: Option<Box<View>>,
}

impl ViewRelay {
    pub(crate) fn new(is_binary: bool) -> Self {
        Self { expected_sequence: None, json_view: (!is_binary).then(Box::default) }
    }

    /// Forwards nothing more until a keyframe arrives.
    pub(crate) fn require_keyframe(&mut self) {
        self.expected_sequence = None;
    }

    /// Returns the frame for the client, or `None` if the server must send a keyframe.
    pub(crate) fn relay_frame(&mut self, sequence: u32, frame: Bytes) -> Option<GatewayFrame> {
        if !is_keyframe(&frame) && self.expected_sequence != Some(sequence) {
            return None;
        }
        self.expected_sequence = Some(sequence.wrapping_add(1));
        match &mut self.json_view {
            Some(view) => view.convert_to_update(&frame).ok().map(GatewayFrame::Update),
            None => Some(GatewayFrame::View(frame)),
        }
    }
}
