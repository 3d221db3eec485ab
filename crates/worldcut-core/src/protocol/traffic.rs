//! Messages between servers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ids::{Epoch, Generation};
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
    pub payload: Payload,
}

/// How full a server's queues are. Handlers obey their own server's and their destination's.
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
    pub(crate) fn from_usage(usage: usize, limit: usize) -> Self {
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
    /// Replicas for adjacent zones. They force a cut, but are neither counted, logged nor resent.
    Unsaved {
        color: Epoch,
        bytes: Bytes,
    },
}
