//! The frames of subscriptions. Ids and keys are decimal strings, since they have 64 bits.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{ActionError, Json};

/// The client's own number for one of its subscriptions.
pub type SubscriptionId = u32;

/// Starts a subscription, which lasts until the next `sync`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscribe {
    /// The generation of the last `sync`. A frame of another one is dropped.
    pub generation: u32,
    /// It replaces any subscription with this id.
    pub id: SubscriptionId,
    /// `balances`, `items`, or a name that the game has registered.
    pub name: String,
    /// The object's id, unless it is the client's own actor.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub object: Option<String>,
    /// The lowest key of the rows, unless it is 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_key: Option<String>,
    /// The highest key of the rows, unless there is no limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_key: Option<String>,
    /// To continue a topic, the last [`ChangesFrame::stream`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stream: Option<String>,
    /// With `stream`, the number of the first message that the client lacks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_seq: Option<u64>,
}

/// Has rows, messages or an error of one subscription.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ChangesFrame {
    /// That of the [`Subscribe`].
    pub id: SubscriptionId,
    /// `rows` replaces all earlier rows.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub keyframe: bool,
    /// An object with the value of each new or changed row, by its key.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rows: Option<Arc<Json>>,
    /// The keys of the rows that are gone.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub removed: Vec<String>,
    /// Identifies the numbering of a topic's messages.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stream: Option<String>,
    /// The number of the first of `messages`, or of the next message if there are none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub seq: Option<u64>,
    /// A topic's messages, with consecutive numbers.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub messages: Vec<Arc<Json>>,
    /// Why the subscription has ended.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<ActionError>,
}
