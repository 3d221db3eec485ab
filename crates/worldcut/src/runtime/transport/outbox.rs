//! The bounded queue between the owner of a link and the task that writes to its connection.

use std::sync::Mutex;

use tokio::sync::Notify;
use worldcut_core::codec;
use worldcut_core::protocol::Message;

use super::frame::append_frame;

/// Frames that wait to be written.
#[derive(Default)]
pub(super) struct Batch {
    pub frames: Vec<u8>,
    /// Messages that may be large, which the writer may encode on another thread.
    pub messages: Vec<Message>,
    pub message_bytes: usize,
}

impl Batch {
    fn count_bytes(&self) -> usize {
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
        self.push(|batch| append_frame(&mut batch.frames, |body| codec::encode_into(value, body)));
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
        let byte_count = postcard::serialized_size(&message).expect("Message supports postcard");
        self.push(|batch| {
            batch.messages.push(message);
            batch.message_bytes += byte_count;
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
}
