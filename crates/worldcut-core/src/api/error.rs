//! The errors of handlers.

use std::borrow::Cow;
use std::fmt;

use serde::Serialize;
use worldcut_protocol::codec::DecodeError;

/// The result of a handler, or of a call of the game API.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The most bytes of an error's code, and of its message, that reach the caller.
const MAX_TEXT_BYTES: usize = 1 << 10;

/// Why a handler failed. It travels back to the caller, and to the client if an action failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Error {
    /// A stable `snake_case` name for programs to match on.
    pub code: Cow<'static, str>,
    /// An explanation for people.
    pub message: Cow<'static, str>,
}

impl Error {
    /// The object, row or item does not exist.
    pub const NOT_FOUND: &'static str = "not_found";
    /// A pocket holds less of a currency than the handler tried to take.
    pub const INSUFFICIENT_FUNDS: &'static str = "insufficient_funds";
    /// A pocket does not hold the item.
    pub const ITEM_NOT_OWNED: &'static str = "item_not_owned";
    /// The server's queues are full. Nothing happened, so the work can be tried again.
    pub const OVERLOADED: &'static str = "overloaded";
    /// A system's handler needs an object that is still being loaded. Nothing happened, and a later
    /// tick can try again. See [`super::Game::allow_lazy_loading`].
    pub const NOT_RESIDENT: &'static str = "not_resident";
    /// The object's kind has no handler for the message.
    pub const UNSUPPORTED: &'static str = "unsupported";
    /// The sender may not do this.
    pub const FORBIDDEN: &'static str = "forbidden";
    /// The client's action has an unknown kind or an invalid field.
    pub const INVALID_ACTION: &'static str = "invalid_action";
    /// An object, a message, an amount or a key would exceed its limit.
    pub const LIMIT_EXCEEDED: &'static str = "limit_exceeded";
    /// The player has exceeded a limit of [`super::Game::limit_action_rate`].
    pub const RATE_LIMITED: &'static str = "rate_limited";
    /// A stored value cannot be read as the requested type.
    pub const UNREADABLE: &'static str = "unreadable";
    /// The handler has hung or ended a server, or an operator has quarantined it.
    pub const QUARANTINED: &'static str = "quarantined";
    /// The handler panicked or misused the API.
    pub const INTERNAL: &'static str = "internal";
    /// A step has committed its effects, and the engine then refused or undid a later one. The
    /// message has that step's error. Repeating the work repeats those effects.
    pub const INCOMPLETE: &'static str = "incomplete";
    /// The space is closing, and takes no more members.
    pub const SPACE_CLOSED: &'static str = "space_closed";

    /// Creates an error with a `code` for programs and a `message` that names the cause.
    pub fn new(code: impl Into<Cow<'static, str>>, message: impl Into<Cow<'static, str>>) -> Self {
        Self { code: code.into(), message: message.into() }
    }

    /// Returns whether the engine repeats a timer or a first message that fails with this error.
    pub(crate) fn is_temporary(&self) -> bool {
        [Self::OVERLOADED, Self::QUARANTINED].contains(&&*self.code)
    }

    /// Returns the error as it may be sent. Its text can quote input, and cannot be refused.
    pub(crate) fn truncate(&self) -> Self {
        let truncate = |text: &str| text[..text.floor_char_boundary(MAX_TEXT_BYTES)].to_owned();
        Self::new(truncate(&self.code), truncate(&self.message))
    }
}

/// Fails with `limit_exceeded` if `byte_count`, the size of `subject`, is above `limit`.
pub(crate) fn check_size(subject: &str, byte_count: usize, limit: usize) -> Result<()> {
    if byte_count > limit {
        let message = format!("the size of {subject} is {byte_count} bytes, above {limit}");
        return Err(Error::new(Error::LIMIT_EXCEEDED, message));
    }
    Ok(())
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.code, self.message)
    }
}

impl std::error::Error for Error {}

/// A game's own error type. The `?` operator converts it into an [`Error`].
pub trait GameError: fmt::Display {
    /// Returns the value for [`Error::code`].
    fn get_code(&self) -> &'static str;
}

impl<E: GameError> From<E> for Error {
    fn from(error: E) -> Self {
        Self::new(error.get_code(), error.to_string())
    }
}

impl GameError for DecodeError {
    fn get_code(&self) -> &'static str {
        Error::UNREADABLE
    }
}
