//! The bounded queue between the owner of a link and the task that writes to its connection.

use std::sync::Mutex;

use tokio::sync::Notify;
use worldcut_protocol::codec;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::traffic::{Payload, Traffic};

use super::frame::append_frame;

/// The tick thread encodes a batch up to this size. Normally only a migration exceeds it.
const MAX_INLINE_TRAFFIC_BYTES: usize = 2 << 20;

/// Frames that wait to be written.
#[derive(Default)]
pub(super) struct Batch {
    pub frames: Vec<u8>,
    /// Messages that may be large, which the writer may encode on another thread.
    pub messages: Vec<Message>,
    pub message_bytes: usize,
}

impl Batch {
    fn push_frame(&mut self, value: &impl serde::Serialize) {
        append_frame(&mut self.frames, |body| codec::encode_into(value, body));
    }

    fn push_message(&mut self, message: Message) {
        self.message_bytes +=
            postcard::serialized_size(&message).expect("Message supports postcard");
        self.messages.push(message);
    }

    pub(super) fn count_bytes(&self) -> usize {
        self.frames.len() + self.message_bytes
    }
}

/// Drops what is pushed while it holds `capacity_bytes` or more, so one frame always fits.
pub(super) struct Outbox {
    batch: Mutex<Batch>,
    capacity_bytes: usize,
    has_data: Notify,
}

impl Outbox {
    pub(super) fn new(capacity_bytes: usize) -> Self {
        Self { batch: Mutex::default(), capacity_bytes, has_data: Notify::new() }
    }

    /// Queues a frame whose body is the encoding of `value`.
    pub(super) fn push_frame(&self, value: &impl serde::Serialize) {
        self.push(|batch| batch.push_frame(value));
    }

    /// Queues the whole frames in `frames`, and leaves it empty.
    pub(super) fn push_frames(&self, frames: &mut Vec<u8>) {
        self.push(|batch| match batch.frames.is_empty() {
            true => std::mem::swap(&mut batch.frames, frames),
            false => batch.frames.append(frames),
        });
        frames.clear();
    }

    /// Queues `message` without copying its bytes.
    pub(super) fn push_message(&self, message: Message) {
        self.push(|batch| batch.push_message(message));
    }

    /// Encodes `message` at once, unless it has a large batch or follows one. Its frame would
    /// overtake that batch, which the receiver would then report as missing.
    pub(super) fn push_world_message(&self, message: Message) {
        let is_large = matches!(&message,
            Message::Traffic(Traffic { payload: Payload::Batch { messages, .. }, .. })
                if messages.len() > MAX_INLINE_TRAFFIC_BYTES);
        self.push(|batch| match !is_large && batch.messages.is_empty() {
            true => batch.push_frame(&message),
            false => batch.push_message(message),
        });
    }

    fn push(&self, append: impl FnOnce(&mut Batch)) {
        let mut batch = self.batch.lock().unwrap();
        let byte_count = batch.count_bytes();
        if byte_count < self.capacity_bytes {
            append(&mut batch);
        }
        drop(batch);
        if byte_count == 0 {
            self.has_data.notify_one();
        }
    }

    pub(super) async fn wait_for_data(&self) {
        while self.batch.lock().unwrap().count_bytes() == 0 {
            self.has_data.notified().await;
        }
    }

    /// Removes everything. `empty_buffer` becomes the buffer for later frames.
    pub(super) fn take_batch(&self, empty_buffer: Vec<u8>) -> Batch {
        let empty_batch = Batch { frames: empty_buffer, ..Batch::default() };
        std::mem::replace(&mut self.batch.lock().unwrap(), empty_batch)
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::harness::{create_batch, create_large_batch, get_sequence};
    use super::*;

    #[test]
    fn a_full_outbox_drops_frames_until_it_is_emptied() {
        let outbox = Outbox::new(100);
        for _ in 0..5 {
            outbox.push_frame(&[0.0_f64; 7]);
        }
        outbox.push_message(Message::Stop);
        let batch = outbox.take_batch(Vec::new());
        assert_eq!((batch.frames.len(), batch.messages.len()), (120, 0));
        outbox.push_message(Message::Stop);
        assert_eq!(outbox.take_batch(Vec::new()).messages.len(), 1);
    }

    #[test]
    fn a_large_batch_and_its_successors_are_left_for_the_writer_to_encode() {
        let outbox = Outbox::new(32 << 20);
        for message in [create_batch(0, false), create_large_batch(1), create_batch(2, false)] {
            outbox.push_world_message(message);
        }
        let batch = outbox.take_batch(Vec::new());
        assert!((1..100).contains(&batch.frames.len()));
        assert!(batch.messages.iter().filter_map(get_sequence).eq([1, 2]));
    }
}
