//! What a message says about its origin. This module is part of the archive format.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize};

use super::RecordId;
use crate::ids::ObjectId;
use crate::protocol::session::Principal;

/// What started a chain of handlers. Every message, reply and continuation inherits it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The engine itself, or a message that an earlier release sent.
    #[default]
    Engine,
    /// World creation.
    Genesis,
    /// A system or a tick handler.
    Tick,
    Timer,
    /// Action `seq` of the session of `actor` that has the number `session`, counted from 1.
    Action {
        actor: ObjectId,
        principal: Principal,
        session: u64,
        seq: u64,
    },
    Input {
        actor: ObjectId,
    },
    /// The single action of an operator's command.
    Command {
        id: u64,
    },
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Engine => formatter.write_str("engine"),
            Self::Genesis => formatter.write_str("genesis"),
            Self::Tick => formatter.write_str("tick"),
            Self::Timer => formatter.write_str("timer"),
            Self::Action { actor, principal, session, seq } => {
                match principal {
                    Principal::Player => {}
                    Principal::Service(service) => write!(formatter, "service {service} ")?,
                    Principal::Operator => formatter.write_str("operator ")?,
                }
                write!(formatter, "action {actor}/{session}/{seq}")
            }
            Self::Input { actor } => write!(formatter, "input {actor}"),
            Self::Command { id } => write!(formatter, "operator command {id:x}"),
        }
    }
}

/// The kind of message that carries a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Carrier {
    Request,
    Reply,
    Credit,
    /// An error reply, or the credit that returns what a handler has left attached.
    Refund,
}

/// What the receiver of assets needs for its record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    /// The id of the sender's record.
    pub id: RecordId,
    pub sender: ObjectId,
    /// The [tag](crate::quarantine::HandlerId::tag) of the sender's handler.
    pub handler_tag: Option<u32>,
    pub carrier: Carrier,
    /// Both records have only the items.
    pub omits_currency: bool,
}

/// The last field of an [`Envelope`](crate::rows::Envelope).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trace {
    /// The envelope ends before this field, as all do up to format 5.
    #[default]
    Absent,
    /// The message has only currency, and neither side records it.
    Excluded(Cause),
    /// The sender has no record of the message.
    Cause(Cause),
    Transfer(Cause, Transfer),
}

impl Trace {
    /// The encoding of `Excluded(Cause::Tick)`.
    pub const EXCLUDED_IN_TICK: [u8; 2] = [1, 2];

    pub fn is_absent(&self) -> bool {
        matches!(self, Self::Absent)
    }

    pub fn get_cause(&self) -> Cause {
        match *self {
            Self::Absent => Cause::Engine,
            Self::Excluded(cause) | Self::Cause(cause) | Self::Transfer(cause, _) => cause,
        }
    }

    /// Decodes a trace from the rest of an envelope. The positional encoding reports the end of its
    /// input only as an error, and the envelope's length is covered by a checksum.
    pub(crate) fn deserialize_rest<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Self, D::Error> {
        Ok(Self::deserialize(deserializer).unwrap_or_default())
    }
}
