//! Bounds the connections on a port that anyone can reach, so that they never take the descriptors
//! that the node needs for its links and files, and idle ones never keep a new client out.

use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};

/// Half of a process's descriptors, up to this many, are reserved for its links and files.
const MAX_RESERVED_DESCRIPTOR_COUNT: usize = 8_192;
/// A connection has this long to leave the idle state before a new one can displace it.
const EVICTION_DELAY: Duration = Duration::from_millis(500);
/// The pause after `accept` failed.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct PublicListener {
    listener: TcpListener,
    permits: Arc<Semaphore>,
    /// Has a permit while a new connection waits. The semaphore is fair, so the connection that
    /// has been idle the longest gets it, and closes.
    evictions: Arc<Semaphore>,
}

/// Counts one connection against its listener's limit, until it is dropped.
pub(crate) struct ConnectionPermit {
    _permit: OwnedSemaphorePermit,
    evictions: Arc<Semaphore>,
}

impl PublicListener {
    pub(crate) fn new(listener: TcpListener, max_connection_count: usize) -> Self {
        let limit = get_descriptor_limit();
        let available_count = limit - (limit / 2).min(MAX_RESERVED_DESCRIPTOR_COUNT);
        if available_count < max_connection_count {
            tracing::warn!(
                "RLIMIT_NOFILE is {limit}, which allows {available_count} client connections \
                 instead of {max_connection_count}"
            );
        }
        let permits = Arc::new(Semaphore::new(max_connection_count.min(available_count)));
        Self { listener, permits, evictions: Arc::new(Semaphore::new(0)) }
    }

    /// At the limit, this closes an idle connection, or else waits until any one closes.
    pub(crate) async fn accept_connection(&self) -> (TcpStream, ConnectionPermit) {
        let stream = loop {
            match self.listener.accept().await {
                Ok((stream, _)) => break stream,
                Err(error) => tracing::error!("cannot accept a client: {error}"),
            }
            sleep(ACCEPT_RETRY_DELAY).await;
        };
        _ = stream.set_nodelay(true);
        if self.permits.available_permits() == 0 {
            self.evictions.add_permits(1);
        }
        let permit = Arc::clone(&self.permits).acquire_owned().await;
        self.evictions.forget_permits(1);
        let _permit = permit.expect("the semaphore is never closed");
        (stream, ConnectionPermit { _permit, evictions: Arc::clone(&self.evictions) })
    }
}

impl ConnectionPermit {
    /// Runs `future`, during which the connection counts as idle. Returns `None` if the connection
    /// must close: after `idle_timeout`, or because a new one needs its permit.
    pub(crate) async fn run_while_idle<T>(
        &self,
        idle_timeout: Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        let wait_for_eviction = async {
            sleep(EVICTION_DELAY).await;
            self.evictions.acquire().await.expect("the semaphore is never closed").forget();
        };
        tokio::select! {
            biased;
            result = timeout(idle_timeout, future) => result.ok(),
            () = wait_for_eviction => None,
        }
    }
}

pub(super) fn get_descriptor_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    #[tokio::test]
    async fn a_new_connection_displaces_one_idle_connection_and_no_busy_one() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let listener = PublicListener::new(listener, 3);
        let open_connection = async || {
            let _client = TcpStream::connect(address).await.unwrap();
            listener.accept_connection().await.1
        };
        let _busy = open_connection().await;
        let idle_tasks = [open_connection().await, open_connection().await].map(|permit| {
            tokio::spawn(async move { permit.run_while_idle(Duration::MAX, pending::<()>()).await })
        });
        let count_evicted = || idle_tasks.iter().filter(|task| task.is_finished()).count();

        let _second_busy = open_connection().await;
        assert_eq!(count_evicted(), 1);
        let _third_busy = open_connection().await;
        assert_eq!(count_evicted(), 2);
        assert!(timeout(EVICTION_DELAY * 2, open_connection()).await.is_err());
    }
}
