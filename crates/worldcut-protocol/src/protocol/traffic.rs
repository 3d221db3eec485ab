//! Messages between servers.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ids::{Epoch, Generation, ObjectId, ShardId};
use crate::small_bytes::SmallBytes;

/// Encoded envelopes, each with a length prefix. In a large cluster most batches have one or two,
/// and those need no allocation.
pub type Batch = SmallBytes<54>;

/// One packet of the exactly-once channel between two servers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Traffic {
    pub generation: Generation,
    /// The later `joined_version` of the two servers. It changes when either one restarts.
    pub channel_id: u64,
    /// The sender has received every batch with a lower sequence number.
    pub acknowledged: u64,
    /// How full the sender's inbox is.
    pub pressure: Pressure,
    /// The share of the sender's recent time that handlers have taken. New spaces avoid busy servers.
    pub busy_percent: u8,
    pub payload: Payload,
}

/// Work that shares one queue, and one share of a server's time, while it is expensive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Flow {
    Object(ObjectId),
    /// The work in one shard for one of the game's types, by its tag.
    Type(ShardId, u32),
}

/// How full or slow a queue is. Handlers check their own server's and their destination's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pressure {
    #[default]
    Normal,
    /// Timers, tick handlers and systems cannot send.
    Elevated,
    /// Neither can actions.
    High,
    /// No handler can send. Replies, returned assets and forwarding still go out.
    Full,
}

impl Pressure {
    /// A delay never means [`Self::Full`], so work that is under way finishes.
    pub fn from_delay(delay: Duration) -> Self {
        match delay.as_millis() {
            ..=150 => Self::Normal,
            151..=600 => Self::Elevated,
            601.. => Self::High,
        }
    }

    pub fn from_usage(usage: usize, limit: usize) -> Self {
        match (usage > limit, usage / 3 > limit) {
            (false, _) => Self::Normal,
            (true, false) => Self::High,
            (true, true) => Self::Full,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Payload {
    Acknowledgement,
    /// Counted messages.
    Batch {
        sequence: u64,
        color: Epoch,
        is_retransmission: bool,
        messages: Batch,
    },
    /// Mirrors for adjacent zones. They force a cut, but are neither counted, logged nor resent.
    Unsaved {
        color: Epoch,
        bytes: Bytes,
    },
    /// An acknowledgement that also lists the flows whose messages wait long at the sender.
    FlowPressures(Vec<(Flow, Pressure)>),
    /// An acknowledgement that also lists the batches that later ones have overtaken.
    Missing(Vec<u64>),
}
