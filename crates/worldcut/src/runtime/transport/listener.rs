//! Accepts connections for a node and for its router.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::future::OptionFuture;
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use tokio::sync::mpsc;

use super::connection::{accept_link, accept_local_link};
use super::link::{Endpoint, Input, LinkId};
use super::router_thread::RouterThread;
use super::{Shared, local};
use crate::runtime::public_listener::get_descriptor_limit;
use crate::runtime::threads::{Task, get_io_runtime};

/// The most handshakes in progress. One more cancels the oldest, so that connections which send
/// nothing cannot use up the process's descriptors.
const MAX_HANDSHAKE_COUNT: usize = 2048;

/// The pause after `accept` failed, for example for lack of descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

struct Acceptor {
    shared: Arc<Shared>,
    node_inputs: mpsc::Sender<Input>,
    /// Started by its first connection, so that nodes need not agree on which gateways route.
    router: OnceLock<RouterThread>,
}

/// Passes each authenticated connection to `node_inputs` or to the router.
pub(super) async fn run_listener(
    listener: TcpListener,
    shared: Arc<Shared>,
    node_inputs: mpsc::Sender<Input>,
) {
    // Without a Unix socket, as on other systems than Linux, local nodes use TCP.
    let address = shared.find_address(shared.id);
    let local_listener = address.and_then(|address| local::bind_listener(&address).ok());
    let acceptor = Arc::new(Acceptor { shared, node_inputs, router: OnceLock::new() });
    let mut handshakes = Vec::<Task>::new();
    let max_handshake_count = MAX_HANDSHAKE_COUNT.min(get_descriptor_limit() / 4);
    loop {
        let accept_local = OptionFuture::from(local_listener.as_ref().map(UnixListener::accept));
        let accepted = tokio::select! {
            result = listener.accept() => result.map(|(socket, address)| Socket::Tcp(socket, address)),
            Some(result) = accept_local => result.map(|(socket, _)| Socket::Local(socket)),
        };
        let socket = match accepted {
            Ok(socket) => socket,
            Err(error) => {
                tracing::error!("cannot accept a connection: {error}");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        handshakes.retain(|task| !task.is_finished());
        if handshakes.len() == max_handshake_count {
            handshakes.remove(0);
        }
        handshakes.push(Task::spawn(get_io_runtime(), acceptor.clone().accept_socket(socket)));
    }
}

enum Socket {
    Tcp(TcpStream, SocketAddr),
    Local(UnixStream),
}

impl Acceptor {
    async fn accept_socket(self: Arc<Self>, socket: Socket) {
        let Shared { id, credentials, .. } = &*self.shared;
        let (result, source) = match socket {
            Socket::Tcp(socket, address) => {
                (accept_link(socket, credentials, *id).await, address.to_string())
            }
            Socket::Local(socket) => {
                (accept_local_link(socket, credentials, *id).await, "this host".into())
            }
        };
        let result = result.and_then(|(hello, stream)| {
            Ok((stream.check_claim(hello.from, &self.shared.topology.borrow())?, hello))
        });
        let (stream, hello) = match result {
            Ok(accepted) => accepted,
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                return tracing::warn!("rejected a connection from {source}: {error}");
            }
            Err(error) => return tracing::debug!("the handshake with {source} failed: {error}"),
        };
        let inputs = match hello.to {
            Endpoint::Node(_) => &self.node_inputs,
            Endpoint::Router(_) => {
                &self.router.get_or_init(|| RouterThread::spawn(self.shared.clone())).inputs
            }
        };
        let link = LinkId { peer: hello.from, lane: hello.lane };
        _ = inputs.send(Input::Accepted(link, stream)).await;
    }
}
