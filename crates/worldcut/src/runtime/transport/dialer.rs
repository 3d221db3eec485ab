//! Opens TCP connections to hosts by name, so that slow or failing DNS prevents no link.
//!
//! Only the first connection to a host waits for a lookup, and that wait is not part of the connect
//! timeout. Later ones use the last known addresses, and refresh them in the background.
//!
//! A path may drop large packets without an ICMP error (an MTU black hole), and Linux does not probe
//! for that by default. Connections then time out although new ones open. After that symptom, the
//! connections to the host announce a small segment size, which limits both directions.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, join_all};
use socket2::SockRef;
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use worldcut_protocol::ids::Role;
use worldcut_protocol::topology::Topology;

use crate::runtime::threads::get_io_runtime;

/// A timer of any length expires only after the runtime has polled its sockets.
const SOCKET_POLL_DELAY: Duration = Duration::from_millis(2);

/// The shortest time between two lookups of one host.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(100);

/// A segment of this size fits in 1,280 bytes, the smallest MTU of IPv6, with room for a tunnel.
const SMALL_SEGMENT_BYTES: u32 = 1_024;

/// After a connection has timed out, new ones to its host use small segments for this long.
const SMALL_SEGMENT_DURATION: Duration = Duration::from_secs(60);

/// The dialer that uses the system's resolver. For an IP address, that does no I/O.
pub(super) static SYSTEM_DIALER: LazyLock<Dialer> = LazyLock::new(|| {
    Dialer::new(|host| async move { Ok(lookup_host((host, 0)).await?.collect()) }.boxed())
});

type Lookup = BoxFuture<'static, io::Result<Vec<SocketAddr>>>;

pub(super) struct Dialer {
    resolve_host: Box<dyn Fn(String) -> Lookup + Send + Sync>,
    hosts: Mutex<HashMap<String, HostEntry>>,
}

#[derive(Default)]
struct HostEntry {
    /// `None` until the first lookup ends. A failed lookup leaves known addresses unchanged.
    addresses: watch::Sender<Option<Vec<SocketAddr>>>,
    lookup_task: Option<JoinHandle<()>>,
    /// When an open connection last timed out, unless a new one has failed to open since.
    stall_time: Option<Instant>,
}

impl Dialer {
    fn new(resolve_host: impl Fn(String) -> Lookup + Send + Sync + 'static) -> Self {
        Self { resolve_host: Box::new(resolve_host), hosts: Mutex::default() }
    }

    pub(super) async fn connect_socket(
        &self,
        (host, port): (String, u16),
        connect_timeout: Duration,
    ) -> io::Result<TcpStream> {
        let mut addresses = self.find_addresses(host.clone()).await;
        addresses.iter_mut().for_each(|address| address.set_port(port));
        let stall_time = self.hosts.lock().unwrap()[&host].stall_time;
        let has_stalled = stall_time.is_some_and(|time| time.elapsed() < SMALL_SEGMENT_DURATION);
        let segment_bytes = has_stalled.then_some(SMALL_SEGMENT_BYTES);
        let mut connect = pin!(connect_addresses(&addresses, segment_bytes));
        let result = match timeout(connect_timeout, &mut connect).await {
            Ok(result) => result,
            // A thread that was descheduled for the timeout may not have polled the socket yet.
            Err(_) => timeout(SOCKET_POLL_DELAY, connect).await.unwrap_or_else(|it| Err(it.into())),
        };
        if result.is_err() {
            // Small packets fail too, so a partition or an exit explains the stall.
            self.hosts.lock().unwrap().entry(host).or_default().stall_time = None;
        }
        result
    }

    /// Records that the data of an open connection to `host` was not acknowledged in time.
    pub(super) fn record_stall(&self, host: String) {
        self.hosts.lock().unwrap().entry(host).or_default().stall_time = Some(Instant::now());
    }

    /// Returns no addresses if every lookup of `host` has failed.
    async fn find_addresses(&self, host: String) -> Vec<SocketAddr> {
        let mut receiver = self.refresh_addresses(host);
        _ = receiver.wait_for(Option::is_some).await;
        receiver.borrow().clone().unwrap_or_default()
    }

    /// Starts a lookup of `host`, unless one is running or has just ended.
    fn refresh_addresses(&self, host: String) -> watch::Receiver<Option<Vec<SocketAddr>>> {
        let mut hosts = self.hosts.lock().unwrap();
        let entry = hosts.entry(host.clone()).or_default();
        if entry.lookup_task.as_ref().is_none_or(JoinHandle::is_finished) {
            let (lookup, sender) = ((self.resolve_host)(host), entry.addresses.clone());
            entry.lookup_task = Some(get_io_runtime().spawn(async move {
                match lookup.await {
                    Ok(addresses) => _ = sender.send_replace(Some(addresses)),
                    Err(_) => sender.send_modify(|addresses| _ = addresses.get_or_insert_default()),
                }
                sleep(LOOKUP_INTERVAL).await;
            }));
        }
        entry.addresses.subscribe()
    }
}

/// Connects to the first of `addresses` that accepts, or returns the error of the last.
async fn connect_addresses(
    addresses: &[SocketAddr],
    segment_bytes: Option<u32>,
) -> io::Result<TcpStream> {
    let connect_address = async |address: SocketAddr| {
        let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        segment_bytes
            .map_or(Ok(()), |byte_count| SockRef::from(&socket).set_tcp_mss(byte_count))?;
        socket.connect(address).await
    };
    let mut last_error = io::Error::new(io::ErrorKind::InvalidInput, "the host has no address");
    for address in addresses {
        match connect_address(*address).await {
            Ok(stream) => return Ok(stream),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

/// Waits for the first lookup of each manager's host, so that a request's timeout excludes it.
pub(crate) async fn wait_for_manager_addresses(topology: &Topology) {
    let managers = topology.list_nodes(Role::Manager);
    let machines =
        managers.filter_map(|node| topology.machines.get(&topology.nodes[&node].machine));
    join_all(machines.map(|machine| SYSTEM_DIALER.find_addresses(machine.host.clone()))).await;
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use tokio::net::TcpListener;

    use super::*;

    const CONNECT_TIMEOUT: Duration = Duration::from_millis(250);

    /// Returns a dialer whose resolver gives these answers in turn, and then none.
    fn build_dialer(lookups: Vec<Lookup>) -> Dialer {
        let lookups = Mutex::new(lookups.into_iter());
        Dialer::new(move |_| lookups.lock().unwrap().next().unwrap_or_else(|| pending().boxed()))
    }

    fn build_lookup(ip_address: [u8; 4], delay: Duration) -> Lookup {
        sleep(delay).map(move |()| Ok(vec![(ip_address, 0).into()])).boxed()
    }

    fn build_failed_lookup() -> Lookup {
        ready(Err(io::ErrorKind::TimedOut.into())).boxed()
    }

    async fn can_connect(dialer: &Dialer, listener: &TcpListener) -> bool {
        let address = ("peer.test".to_owned(), listener.local_addr().unwrap().port());
        dialer.connect_socket(address, CONNECT_TIMEOUT).await.is_ok()
    }

    #[tokio::test]
    async fn connections_share_a_lookup_that_outlasts_the_connect_timeout() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let dialer = build_dialer(vec![build_lookup([127, 0, 0, 1], CONNECT_TIMEOUT * 5)]);
        let results =
            tokio::join!(can_connect(&dialer, &listener), can_connect(&dialer, &listener));
        assert_eq!(results, (true, true));
    }

    #[tokio::test]
    async fn after_a_stall_both_ends_use_small_segments_unless_the_host_was_unreachable() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let dialer = build_dialer(vec![build_lookup([127, 0, 0, 1], Duration::ZERO)]);
        let connect_port =
            |port| dialer.connect_socket(("peer.test".into(), port), CONNECT_TIMEOUT);
        let are_segments_small = async || {
            let stream = connect_port(listener.local_addr().unwrap().port()).await.unwrap();
            [stream, listener.accept().await.unwrap().0]
                .map(|end| SockRef::from(&end).tcp_mss().unwrap() <= SMALL_SEGMENT_BYTES)
        };
        assert_eq!(are_segments_small().await, [false; 2]);
        dialer.record_stall("peer.test".into());
        assert_eq!(are_segments_small().await, [true; 2]);
        let closed_socket = TcpSocket::new_v4().unwrap();
        closed_socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        connect_port(closed_socket.local_addr().unwrap().port()).await.unwrap_err();
        assert_eq!(are_segments_small().await, [false; 2]);
    }

    #[tokio::test]
    async fn a_changed_address_is_found_and_then_survives_a_resolver_outage() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let dialer = build_dialer(vec![
            build_failed_lookup(),
            build_lookup([127, 0, 0, 2], Duration::ZERO),
            build_lookup([127, 0, 0, 1], Duration::ZERO),
            build_failed_lookup(),
        ]);
        let redial = async {
            while !can_connect(&dialer, &listener).await {
                sleep(LOOKUP_INTERVAL / 2).await;
            }
        };
        timeout(Duration::from_secs(60), redial).await.unwrap();
        for _ in 0..3 {
            sleep(LOOKUP_INTERVAL * 2).await;
            assert!(can_connect(&dialer, &listener).await);
        }
    }
}
