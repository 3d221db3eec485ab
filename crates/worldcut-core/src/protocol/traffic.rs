//! Messages between servers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ids::{Epoch, Generation};

/// One packet of the exactly-once channel between two servers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Traffic {
    pub generation: Generation,
    /// The later `joined_version` of the two servers. It changes when either one restarts.
    pub channel_id: u64,
    /// The sender has received every batch with a lower sequence number.
    pub acknowledged: u64,
    pub payload: Payload,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Payload {
    Acknowledgement,
    /// Counted messages: encoded envelopes, each with a length prefix.
    Batch {
        sequence: u64,
        color: Epoch,
        is_retransmission: bool,
        messages: Bytes,
    },
    /// Replicas for adjacent zones. They force a cut, but are neither counted, logged nor resent.
    Unsaved {
        color: Epoch,
        bytes: Bytes,
    },
}
