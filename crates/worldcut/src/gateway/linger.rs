//! Keeps the socket of a replaced or kicked client open until that has read its error.
//!
//! A client that misses the error reconnects, and plays again unless a newer login is connected.

use std::time::Duration;

use tokio::sync::Semaphore;

use crate::runtime::ConnectionPermit;

const LINGER_TIMEOUT: Duration = Duration::from_secs(600);
/// Limits the unsent bytes of all lingering sockets.
const MAX_TOTAL_BYTES: usize = 32 << 20;
/// A socket counts as at least this many bytes, which limits the number of kernel buffers too.
const MIN_SOCKET_BYTES: usize = 128 << 10;

pub(super) struct LingerBudget(Semaphore);

impl LingerBudget {
    pub(super) fn new() -> Self {
        Self(Semaphore::new(MAX_TOTAL_BYTES))
    }

    /// Runs `ending` if the budget has space for `unsent_byte_count`, until [`LINGER_TIMEOUT`] or
    /// until a new connection needs `permit`.
    pub(super) async fn run_ending(
        &self,
        unsent_byte_count: usize,
        permit: &ConnectionPermit,
        ending: impl Future,
    ) {
        if let Ok(byte_count) = u32::try_from(unsent_byte_count.max(MIN_SOCKET_BYTES))
            && let Ok(_reservation) = self.0.try_acquire_many(byte_count)
        {
            permit.run_while_idle(LINGER_TIMEOUT, ending).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures_util::FutureExt;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::runtime::PublicListener;

    #[tokio::test]
    async fn a_socket_lingers_only_while_the_budget_has_space() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (_stream, permit) = PublicListener::new(listener, 1).accept_connection().await;
        let budget = LingerBudget::new();
        let start_ending = |byte_count| budget.run_ending(byte_count, &permit, pending::<()>());

        let mut first = Box::pin(start_ending(MAX_TOTAL_BYTES - 1));
        assert!(first.as_mut().now_or_never().is_none());
        assert!(start_ending(0).now_or_never().is_some());
        drop(first);
        assert!(start_ending(0).now_or_never().is_none());
    }
}
