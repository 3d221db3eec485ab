//! The sequence of frames from one zone to one connection.

use worldcut_client::view::{FLAG_BITS, Header, Scope};
use worldcut_protocol::codec::encode_into;
use worldcut_protocol::ids::{Generation, ObjectId};
use worldcut_protocol::protocol::session::ConnectionId;
use worldcut_protocol::topology::Position;

use super::records::{Handle, Records};
use crate::api::Game;
use crate::world::{Circle, Executor};

/// A connection, and the generation in which it has attached to its player. Then the id and the
/// [wrap size](crate::api::Dimensions::get_wrap_size) of the player's space, if it is in one.
pub(super) type Attachment = (ConnectionId, Generation, Option<(ObjectId, Position)>);

#[derive(Default)]
pub(super) struct Stream {
    pub attachment: Attachment,
    /// That of the last frame. Each stream starts at another value, so that no difference is
    /// mistaken for the successor of another stream's frame.
    pub sequence: u32,
    pub own_handle: Handle,
    /// The objects of the next frame, in ascending order.
    pub handles: Vec<Handle>,
    /// `handles` stays valid until something changes in this area. `None` if it is not valid.
    pub area: Option<Circle>,
    /// The last round in which `handles` was chosen from all objects in range.
    pub search_round: u64,
    /// It has missed a frame, so its handles are invalid. Its next search replaces it.
    pub is_suspended: bool,
    /// The `handles` of the last frame. `None` before the keyframe.
    sent_handles: Option<Vec<Handle>>,
}

impl Stream {
    pub(super) fn new(attachment: Attachment, sequence: u32) -> Self {
        Self { attachment, sequence, ..Self::default() }
    }

    /// Appends the next frame to `frame`.
    pub(super) fn encode_frame(
        &mut self,
        game: &Game,
        executor: &Executor,
        records: &mut Records,
        input_number: Option<u64>,
        frame: &mut Vec<u8>,
    ) {
        self.sequence = self.sequence.wrapping_add(1);
        self.build_header(executor).encode_into(input_number, frame);
        let mut previous_handle = 0;
        let mut push_record = |handle: Handle, (flags, body): (u32, &[u8])| {
            let gap = handle - std::mem::replace(&mut previous_handle, handle);
            encode_into(&(gap << FLAG_BITS | flags), frame);
            frame.extend_from_slice(body);
        };
        let sent_handles = self.sent_handles.get_or_insert_default();
        let mut known = sent_handles.iter().copied().peekable();
        for &handle in &self.handles {
            while let Some(removed) = known.next_if(|known| *known < handle) {
                push_record(removed, (0, &[]));
            }
            records.mark_watched(handle);
            if known.next_if_eq(&handle).is_none() {
                push_record(handle, records.encode_entry(game, handle));
            } else if let Some(record) = records.get_difference(handle) {
                push_record(handle, record);
            }
        }
        known.for_each(|removed| push_record(removed, (0, &[])));
        sent_handles.clone_from(&self.handles);
    }

    fn build_header(&self, &Executor { tick, generation, map, .. }: &Executor) -> Header {
        if self.sent_handles.is_some() {
            return Header::Difference { tick };
        }
        let size = self.attachment.2.map_or(map.get_size(), |(_, size)| size);
        let (own_handle, map_size) = (self.own_handle, [size.x, size.y]);
        Header::Keyframe { tick, scope: Scope { generation, own_handle, map_size } }
    }
}
