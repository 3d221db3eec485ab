//! The worldcut client protocol and Rust SDK.

pub mod protocol;
mod session;

pub use protocol::{ActionError, ActionResult, ErrorCode, GatewayError, Json};
pub use session::{ActionId, Event, Outcome, ProtocolError, Session, SessionOptions};
