//! Bounds the connections on a port that anyone can reach, so that they never take the descriptors
//! that the node needs for its links and files, and idle ones never keep a new client out.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};

use super::PublicSockets;

/// Half of a process's descriptors, up to this many, are reserved for its links and files.
const MAX_RESERVED_DESCRIPTOR_COUNT: usize = 8_192;
/// The most connections beyond a listener's limit. They take at most an eighth of the reserve.
const MAX_OVERFLOW_COUNT: usize = 256;
/// A connection has this long to leave the idle state before a new one can displace it.
const EVICTION_DELAY: Duration = Duration::from_millis(500);
/// The pause after `accept` failed.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct PublicListener {
    sockets: PublicSockets,
    pool: Arc<Pool>,
    overflow_pool: Arc<Pool>,
}

/// A limit on connections, within which a new one displaces an idle one.
struct Pool {
    permits: Arc<Semaphore>,
    /// Has a permit while a new connection waits. The semaphore is fair, so the connection that
    /// has been idle the longest gets it, and closes.
    evictions: Semaphore,
    /// The connections within [`ConnectionPermit::run_while_idle`], including the busy ones.
    idle_count: AtomicUsize,
    /// Held by the new connection for which `evictions` has a permit.
    eviction_lock: tokio::sync::Mutex<()>,
}

/// Withdraws the permit of [`Pool::evictions`] when it is dropped.
struct EvictionRequest<'a>(&'a Semaphore);

impl Drop for EvictionRequest<'_> {
    fn drop(&mut self) {
        self.0.forget_permits(1);
    }
}

impl Pool {
    fn new(max_connection_count: usize) -> Arc<Self> {
        Arc::new(Self {
            permits: Arc::new(Semaphore::new(max_connection_count)),
            evictions: Semaphore::new(0),
            idle_count: AtomicUsize::new(0),
            eviction_lock: Default::default(),
        })
    }

    /// Returns whether it has neither a free permit nor an idle connection.
    fn is_full(&self) -> bool {
        self.permits.available_permits() == 0 && self.idle_count.load(Ordering::Relaxed) == 0
    }

    /// At the limit, this closes an idle connection, or else waits until any one closes.
    async fn acquire_permit(self: &Arc<Self>) -> (Arc<Self>, OwnedSemaphorePermit) {
        let _guard = self.eviction_lock.lock().await;
        let _request = EvictionRequest(&self.evictions);
        if self.permits.available_permits() == 0 {
            self.evictions.add_permits(1);
        }
        let permit = Arc::clone(&self.permits).acquire_owned().await;
        (Arc::clone(self), permit.expect("the semaphore is never closed"))
    }
}

/// Counts one connection against its listener's limit or overflow, until it is dropped.
pub(crate) struct ConnectionPermit {
    /// The permit, and the pool that issued it.
    current: Mutex<(Arc<Pool>, OwnedSemaphorePermit)>,
    /// [`PublicListener::pool`].
    main_pool: Arc<Pool>,
    /// Set while a [`BusyGuard`] exists.
    is_busy: AtomicBool,
    /// Set while an [`IdleGuard`] exists.
    is_idle: AtomicBool,
}

/// Counts a connection in the `idle_count` of its current pool until it is dropped.
struct IdleGuard<'a>(&'a ConnectionPermit);

impl<'a> IdleGuard<'a> {
    fn new(permit: &'a ConnectionPermit) -> Self {
        permit.is_idle.store(true, Ordering::Relaxed);
        permit.get_pool().idle_count.fetch_add(1, Ordering::Relaxed);
        Self(permit)
    }
}

impl Drop for IdleGuard<'_> {
    fn drop(&mut self) {
        self.0.is_idle.store(false, Ordering::Relaxed);
        self.0.get_pool().idle_count.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Exempts a connection from eviction until it is dropped.
pub(crate) struct BusyGuard<'a>(&'a AtomicBool);

impl Drop for BusyGuard<'_> {
    fn drop(&mut self) {
        self.0.store(false, Ordering::Relaxed);
    }
}

impl PublicListener {
    pub(crate) fn new(sockets: impl Into<PublicSockets>, max_connection_count: usize) -> Self {
        let limit = get_descriptor_limit();
        let reserved_count = (limit / 2).min(MAX_RESERVED_DESCRIPTOR_COUNT);
        let available_count = limit - reserved_count;
        if available_count < max_connection_count {
            tracing::warn!(
                "RLIMIT_NOFILE is {limit}, which allows {available_count} client connections \
                 instead of {max_connection_count}"
            );
        }
        let pool = Pool::new(max_connection_count.min(available_count));
        Self {
            sockets: sockets.into(),
            pool,
            overflow_pool: Pool::new((reserved_count / 8).clamp(1, MAX_OVERFLOW_COUNT)),
        }
    }

    /// At the limit, this closes an idle connection, or else waits until any one closes.
    pub(crate) async fn accept_connection(&self) -> (TcpStream, ConnectionPermit) {
        let stream = self.accept_stream().await;
        (stream, self.issue_permit(&self.pool).await)
    }

    /// At the limit, this accepts a few more connections, so that their requests get a response. A
    /// connection that stays open needs [`ConnectionPermit::request_admission`].
    pub(crate) async fn accept_connection_or_overflow(&self) -> (TcpStream, ConnectionPermit) {
        let stream = self.accept_stream().await;
        let is_at_limit = self.pool.permits.available_permits() == 0
            || self.pool.eviction_lock.try_lock().is_err();
        (
            stream,
            self.issue_permit(if is_at_limit { &self.overflow_pool } else { &self.pool }).await,
        )
    }

    async fn issue_permit(&self, pool: &Arc<Pool>) -> ConnectionPermit {
        ConnectionPermit {
            current: Mutex::new(pool.acquire_permit().await),
            main_pool: Arc::clone(&self.pool),
            is_busy: AtomicBool::new(false),
            is_idle: AtomicBool::new(false),
        }
    }

    async fn accept_stream(&self) -> TcpStream {
        let stream = loop {
            match self.sockets.accept_stream().await {
                Ok(stream) => break stream,
                Err(error) => tracing::error!("cannot accept a client: {error}"),
            }
            sleep(ACCEPT_RETRY_DELAY).await;
        };
        _ = stream.set_nodelay(true);
        stream
    }
}

impl ConnectionPermit {
    fn get_pool(&self) -> Arc<Pool> {
        Arc::clone(&self.current.lock().unwrap().0)
    }

    fn is_admitted(&self) -> bool {
        Arc::ptr_eq(&self.get_pool(), &self.main_pool)
    }

    /// Returns whether the connection is within the listener's limit, or could displace an idle one.
    pub(crate) fn can_be_admitted(&self) -> bool {
        self.is_admitted() || !self.main_pool.is_full()
    }

    /// Counts the connection against the listener's limit. It waits for as long as an idle connection
    /// remains to be displaced, and returns false once none does.
    pub(crate) async fn request_admission(&self) -> bool {
        let mut acquisition = pin!(self.main_pool.acquire_permit());
        while !self.is_admitted() && !self.main_pool.is_full() {
            let Ok(permit) = timeout(EVICTION_DELAY, &mut acquisition).await else { continue };
            let (old_pool, _) = std::mem::replace(&mut *self.current.lock().unwrap(), permit);
            if self.is_idle.load(Ordering::Relaxed) {
                old_pool.idle_count.fetch_sub(1, Ordering::Relaxed);
                self.main_pool.idle_count.fetch_add(1, Ordering::Relaxed);
            }
        }
        self.is_admitted()
    }

    /// Marks a bounded wait within [`Self::run_while_idle`] in which the client waits for the node.
    pub(crate) fn mark_busy(&self) -> BusyGuard<'_> {
        self.is_busy.store(true, Ordering::Relaxed);
        BusyGuard(&self.is_busy)
    }

    /// Runs `future`, during which the connection counts as idle unless it is
    /// [busy](Self::mark_busy). Returns `None` if the connection must close: after `idle_timeout`,
    /// or because a new one needs its permit.
    pub(crate) async fn run_while_idle<T>(
        &self,
        idle_timeout: Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        let _idle_guard = IdleGuard::new(self);
        let wait_for_eviction = async {
            loop {
                let pool = self.get_pool();
                sleep(EVICTION_DELAY).await;
                let eviction =
                    pool.evictions.acquire().await.expect("the semaphore is never closed");
                // After an admission, closing would free no permit of the earlier pool.
                let is_same_pool = Arc::ptr_eq(&pool, &self.get_pool());
                if is_same_pool && !self.is_busy.load(Ordering::Relaxed) {
                    return eviction.forget();
                }
            }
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

    use tokio::net::TcpListener;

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

    #[tokio::test]
    async fn a_connection_that_waits_for_the_node_is_not_displaced() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let listener = PublicListener::new(listener, 2);
        let open_connection = async || {
            let _client = TcpStream::connect(address).await.unwrap();
            listener.accept_connection().await.1
        };
        let [busy_task, idle_task] =
            [(open_connection().await, true), (open_connection().await, false)].map(
                |(permit, is_busy)| {
                    tokio::spawn(async move {
                        let wait = async {
                            let _guard = is_busy.then(|| permit.mark_busy());
                            pending::<()>().await;
                        };
                        permit.run_while_idle(Duration::MAX, wait).await
                    })
                },
            );
        let _new_permit = open_connection().await;
        assert!(idle_task.is_finished());
        assert!(timeout(EVICTION_DELAY * 2, open_connection()).await.is_err());
        assert!(!busy_task.is_finished());
    }

    #[tokio::test]
    async fn an_overflow_connection_is_admitted_only_in_place_of_an_idle_or_closed_one() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let listener = PublicListener::new(listener, 1);
        let open_connection = async || {
            let _client = TcpStream::connect(address).await.unwrap();
            listener.accept_connection_or_overflow().await.1
        };
        let mut idle_tasks = Vec::new();
        for _ in 0..=MAX_OVERFLOW_COUNT {
            let permit = open_connection().await;
            idle_tasks.push(tokio::spawn(async move {
                permit.run_while_idle(Duration::MAX, pending::<()>()).await
            }));
        }
        let (first, second) = (open_connection().await, open_connection().await);
        assert!(!idle_tasks[0].is_finished());
        assert!(first.request_admission().await && idle_tasks[0].is_finished());
        assert!(!second.can_be_admitted() && !second.request_admission().await);
        drop(first);
        assert!(second.request_admission().await);
    }

    #[tokio::test]
    async fn a_connection_waits_for_one_that_has_been_admitted_and_is_still_busy() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let listener = PublicListener::new(listener, 1);
        let open_connection = async || {
            let _client = TcpStream::connect(address).await.unwrap();
            listener.accept_connection_or_overflow().await.1
        };
        let (first, second) = (open_connection().await, open_connection().await);
        let third = open_connection().await;
        drop(first);
        let (sender, admission) = tokio::sync::oneshot::channel();
        tokio::spawn(async move {
            let wait_for_ticket = async {
                let _guard = second.mark_busy();
                sender.send(second.request_admission().await).unwrap();
                sleep(3 * EVICTION_DELAY).await;
            };
            second.run_while_idle(Duration::MAX, wait_for_ticket).await;
            second.run_while_idle(Duration::MAX, pending::<()>()).await;
        });
        assert!(admission.await.unwrap());
        assert!(third.request_admission().await);
    }
}
