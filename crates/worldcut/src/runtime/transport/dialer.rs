//! Opens TCP connections to hosts by name, so that slow or failing DNS prevents no link.
//!
//! Only the first connection to a host waits for a lookup, and that wait is not part of the connect
//! timeout. Later ones use the last known addresses, and refresh them in the background.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, join_all};
use tokio::net::{TcpStream, lookup_host};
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
        let mut addresses = self.find_addresses(host).await;
        addresses.iter_mut().for_each(|address| address.set_port(port));
        let mut connect = pin!(TcpStream::connect(&addresses[..]));
        match timeout(connect_timeout, &mut connect).await {
            Ok(result) => result,
            // A thread that was descheduled for the timeout may not have polled the socket yet.
            Err(_) => timeout(SOCKET_POLL_DELAY, connect).await?,
        }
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
