//! A *feed* is one gateway's subscription to some rows or to a topic of one object. All clients of
//! that gateway who subscribe to the same thing share it.
//!
//! Its requests and events travel like those of a connection, so they carry colors and follow the
//! object through migrations. Neither side saves anything.

use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::ConnectionId;
use crate::ids::ObjectId;

/// The most bytes in the rows of one feed, as [`measure_row`] counts them.
pub const MAX_FEED_BYTES: usize = 1 << 20;

/// The most bytes in the name of a subscription.
pub const MAX_NAME_BYTES: usize = 64;

/// Returns the size of a row or a message whose JSON has `json_byte_count` bytes, with its key.
pub fn measure_row(json_byte_count: usize) -> usize {
    json_byte_count + 24
}

impl ConnectionId {
    /// Returns the id under which a gateway sends the requests of a feed. No leader has term 0.
    pub fn from_feed(feed_id: u64) -> Self {
        Self { term: 0, counter: feed_id }
    }

    /// The inverse of [`Self::from_feed`].
    pub fn to_feed(self) -> Option<u64> {
        (self.term == 0).then_some(self.counter)
    }
}

/// Starts, renews or closes a feed. It is answered by a [`FeedFrame`], or by `Moved` if the shard does not
/// have the object or has dropped the feed. A feed that is not renewed expires.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FeedRequest {
    /// The name under which the game has registered the rows or the topic.
    pub name: String,
    pub keys: RangeInclusive<u64>,
    /// Incremented when the gateway needs another keyframe. A repeat keeps it, so that a late answer
    /// still applies, and a server that has sent the keyframe treats the repeat as a renewal.
    pub attempt: u64,
    pub needs_keyframe: bool,
    /// The gateway wants no further frame of this or an earlier attempt, and no answer.
    pub is_closing: bool,
    /// The subscriber whose share of the server's time the keyframe takes.
    pub requester: ObjectId,
    /// The actors of the subscribers. It is empty after [`Audience::Everyone`].
    pub subscribers: Vec<ObjectId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FeedFrame {
    /// See [`FeedRequest::attempt`].
    pub attempt: u64,
    /// A frame that is no keyframe applies only to the one whose `sequence` is one less. Each
    /// keyframe has a random one.
    pub sequence: u64,
    pub is_keyframe: bool,
    /// The result of the game's rule in the step that encoded `content`.
    pub audience: Audience,
    pub content: FeedContent,
}

/// Who may see the state of a feed after a frame.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Audience {
    /// The rule has allowed it without reading the subscriber's id.
    Everyone,
    /// The rule's results for [`FeedRequest::subscribers`], each in ascending order. A later
    /// subscriber is in neither list, and waits for another frame.
    Listed { allowed: Vec<ObjectId>, denied: Vec<ObjectId> },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FeedContent {
    /// Each key, and the JSON of its row unless that was removed.
    Rows(Vec<(u64, Option<Bytes>)>),
    /// The topic's messages from `first_seq` on. The server has dropped those below `oldest_seq`.
    Messages { stream: u64, oldest_seq: u64, first_seq: u64, messages: Vec<Bytes> },
    /// No listed subscriber is allowed. The server has dropped the feed.
    Withheld,
    /// The feed has ended for every subscriber. At its object's destruction, `sequence` continues that
    /// of the last frame.
    Error { code: String, message: String },
}
