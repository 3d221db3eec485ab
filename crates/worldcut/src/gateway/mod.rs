//! Runs a gateway: its state machine, and one task for each client socket, all on one thread.

mod mailbox;
mod pacer;
mod socket;

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::spawn_local;
use tokio_rustls::TlsAcceptor;
use worldcut_core::gateway::{Gateway, Input, SocketId};
use worldcut_core::node::NodeConfig;
use worldcut_core::settings::GatewaySettings;

use self::mailbox::Mailboxes;
use self::pacer::Pacer;
use crate::runtime::tls::load_acceptor;
use crate::runtime::{
    Credentials, Driver, FaultHooks, bind_public_listener, block_on_with_idle_hook,
};
use crate::token::TokenKey;

/// The pause after `accept` failed, for example for lack of descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// What the socket tasks share.
struct Shared {
    settings: GatewaySettings,
    token_key: TokenKey,
    hooks: FaultHooks,
    tls: Option<TlsAcceptor>,
    inputs: mpsc::Sender<(SocketId, Input)>,
    mailboxes: Mailboxes,
}

/// Runs a gateway on the calling thread until a tool stops it.
pub fn run_gateway(
    config: &NodeConfig,
    credentials: &Credentials,
    hooks: &FaultHooks,
    token_key: TokenKey,
) -> Result<()> {
    let pacer = Arc::new(Pacer::new(config));
    let idle_pacer = Arc::clone(&pacer);
    let on_idle = move || idle_pacer.wait_for_next_pass();
    block_on_with_idle_hook(on_idle, async {
        let settings = config.settings.gateway.clone();
        let tls = load_acceptor("gateway", &settings.tls_certificate, &settings.tls_key)?;
        let listener = bind_public_listener(config).await?;
        let driver = Driver::bind(Gateway::new(config.clone()), config, credentials, hooks).await?;
        let shared = Rc::new(Shared {
            settings,
            token_key,
            hooks: hooks.clone(),
            tls,
            inputs: driver.get_event_sender(),
            mailboxes: Mailboxes::default(),
        });
        spawn_local(accept_sockets(listener, Rc::clone(&shared)));
        let deliver_outputs = move |gateway: &mut Gateway| {
            pacer.set_connection_count(gateway.get_connection_count());
            for (socket, output) in gateway.drain_outputs() {
                shared.mailboxes.deliver_output(socket, output);
            }
        };
        Ok(spawn_local(driver.run(deliver_outputs)).await?)
    })
}

async fn accept_sockets(listener: TcpListener, shared: Rc<Shared>) {
    let permits = Arc::new(Semaphore::new(shared.settings.max_connections as usize));
    for socket in (0..).map(SocketId) {
        let permit = Arc::clone(&permits).acquire_owned().await;
        match listener.accept().await {
            Ok((stream, _)) => {
                let shared = Rc::clone(&shared);
                spawn_local(async move {
                    socket::serve_socket(socket, stream, &shared).await;
                    drop(permit);
                });
            }
            Err(error) => {
                tracing::error!("cannot accept a client: {error}");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}
