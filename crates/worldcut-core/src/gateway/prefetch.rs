//! Hides the cache misses of a batch of inputs.
//!
//! A gateway's system calls evict a connection's state between any two of its frames. Reaching it is a
//! chain of dependent loads, so each link of the chain is requested for a whole chunk at once.

use smallvec::SmallVec;

use super::{Gateway, SocketId};
use crate::world::{PREFETCH_COUNT, prefetch_value};

impl Gateway {
    /// Requests the state of the first [`PREFETCH_COUNT`] of `sockets`.
    pub(super) fn prefetch_connections(&self, sockets: impl Iterator<Item = SocketId>) {
        let connections =
            sockets.take(PREFETCH_COUNT).filter_map(|socket| self.connections.get(&socket));
        let connections: SmallVec<[_; PREFETCH_COUNT]> =
            connections.inspect(|connection| prefetch_value(*connection)).collect();
        let windows = connections.iter().filter_map(|it| it.session.as_ref()?.window.as_ref());
        windows.for_each(|window| window.prefetch_slots());
    }
}
