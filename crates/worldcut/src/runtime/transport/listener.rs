//! Accepts connections for a node and for its relay.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

use super::Host;
use super::connection::accept_link;
use super::link::{Endpoint, Input, LinkId};
use super::relay::RelayThread;
use crate::runtime::public_listener::get_descriptor_limit;
use crate::runtime::threads::{Task, get_io_runtime};

/// The most handshakes in progress. One more cancels the oldest, so that connections which send
/// nothing cannot use up the process's descriptors.
const MAX_HANDSHAKE_COUNT: usize = 2048;

/// The pause after `accept` failed, for example for lack of descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

struct Acceptor {
    host: Arc<Host>,
    node_inputs: mpsc::Sender<Input>,
    /// Started by its first connection, so that nodes need not agree on which gateways relay.
    relay: OnceLock<RelayThread>,
}

/// Passes each authenticated connection to `node_inputs` or to the relay.
pub async fn run_listener(
    listener: TcpListener,
    host: Arc<Host>,
    node_inputs: mpsc::Sender<Input>,
) {
    let acceptor = Arc::new(Acceptor { host, node_inputs, relay: OnceLock::new() });
    let max_handshake_count = MAX_HANDSHAKE_COUNT.min(get_descriptor_limit() / 4);
    let mut handshakes = Vec::<Task>::new();
    loop {
        let (socket, address) = match listener.accept().await {
            Ok(connection) => connection,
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
        let acceptor = acceptor.clone();
        handshakes.push(Task::spawn(get_io_runtime(), async move {
            match acceptor.accept_socket(socket).await {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    tracing::warn!("rejected a connection from {address}: {error}");
                }
                Err(error) => tracing::debug!("the handshake with {address} failed: {error}"),
                Ok(()) => {}
            }
        }));
    }
}

impl Acceptor {
    async fn accept_socket(&self, socket: TcpStream) -> io::Result<()> {
        let (hello, stream) = accept_link(socket, &self.host.credentials, self.host.id).await?;
        let inputs = match hello.to {
            Endpoint::Node(_) => &self.node_inputs,
            Endpoint::Relay(_) => {
                &self.relay.get_or_init(|| RelayThread::spawn(self.host.clone())).inputs
            }
        };
        let link = LinkId { peer: hello.from, lane: hello.lane };
        _ = inputs.send(Input::Accepted(link, Box::new(stream))).await;
        Ok(())
    }
}
