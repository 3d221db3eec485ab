//! The recent messages of one topic, from which a subscriber catches up after a reconnect.

use std::collections::VecDeque;

use bytes::Bytes;
use worldcut_protocol::ids::Tick;
use worldcut_protocol::protocol::session::feed::{FeedContent, measure_row};

/// A topic drops its oldest messages beyond this size.
const MAX_TOPIC_BYTES: usize = 256 << 10;

pub(super) struct Topic {
    /// Identifies this numbering of the messages. Another owner of the object starts another one.
    stream: u64,
    /// The number of the first of `messages`.
    oldest_seq: u64,
    /// Each message, and the tick in which it was published.
    messages: VecDeque<(Tick, Bytes)>,
    byte_count: usize,
}

impl Topic {
    pub(super) fn new(stream: u64) -> Self {
        Self { stream, oldest_seq: 0, messages: VecDeque::new(), byte_count: 0 }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    pub(super) fn get_next_seq(&self) -> u64 {
        self.oldest_seq + self.messages.len() as u64
    }

    pub(super) fn push_message(&mut self, tick: Tick, json: Bytes) {
        self.byte_count += measure_row(json.len());
        self.messages.push_back((tick, json));
        self.remove_messages_before(0);
    }

    /// Also enforces [`MAX_TOPIC_BYTES`].
    pub(super) fn remove_messages_before(&mut self, min_tick: Tick) {
        while let Some((_, json)) =
            self.messages.pop_front_if(|it| it.0 < min_tick || self.byte_count > MAX_TOPIC_BYTES)
        {
            self.byte_count -= measure_row(json.len());
            self.oldest_seq += 1;
        }
    }

    /// Returns the messages from `first_seq` on that the topic still has.
    pub(super) fn read_messages(&self, first_seq: u64) -> FeedContent {
        let (stream, oldest_seq) = (self.stream, self.oldest_seq);
        let first_seq = first_seq.max(oldest_seq);
        let messages = self.messages.range((first_seq - oldest_seq) as usize..);
        let messages = messages.map(|(_, json)| json.clone()).collect();
        FeedContent::Messages { stream, oldest_seq, first_seq, messages }
    }
}
