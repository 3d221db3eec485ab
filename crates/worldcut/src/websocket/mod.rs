//! Non-blocking WebSocket I/O for a thread with thousands of sockets: a gateway, or a load generator.
//!
//! A frame is small and its socket's state is rarely in the cache. So one loop serves all sockets with
//! one buffer, and a socket has no buffer unless a frame is incomplete or unsent. Handshakes use the
//! ordinary libraries. `journal/decisions/gateway-cost.md` has the measurements.

mod buffered;
mod frames;
mod poller;
mod stream;

pub use self::buffered::BufferedStream;
pub use self::frames::{MessageKind, MessageReader, append_frame};
pub use self::poller::{Poller, Registry};
pub use self::stream::Stream;
