//! Runs a gateway: its state machine, one reader of all client sockets, and a task for the rare events
//! of each socket. They share one thread, and only long series of writes use others.

mod handshake;
mod linger;
mod mailbox;
mod pacer;
mod parallel;
mod reader;
mod socket;

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::sync::mpsc;
use tokio::task::spawn_local;
use tokio_rustls::TlsAcceptor;
use worldcut_core::gateway::{Gateway, HeldResults, Input, SocketId};
use worldcut_protocol::node::NodeConfig;
use worldcut_protocol::settings::GatewaySettings;

use self::linger::LingerBudget;
use self::mailbox::Mailboxes;
use self::pacer::Pacer;
use self::parallel::count_writer_threads;
use self::reader::Reader;
use crate::runtime::tls::load_acceptor;
use crate::runtime::{
    Credentials, Driver, FaultHooks, MemoryMeter, PublicListener, RetransmissionMeter, StealMeter,
    abort_task_on_panic, bind_public_listener, block_on_with_idle_hook,
};
use crate::token::Keyring;
use crate::websocket::{Poller, Registry};

/// What the reader and the socket tasks share.
struct Shared {
    settings: GatewaySettings,
    keyring: Keyring,
    credentials: Credentials,
    hooks: FaultHooks,
    tls: Option<TlsAcceptor>,
    inputs: mpsc::Sender<(SocketId, Input)>,
    mailboxes: Mailboxes,
    registry: Registry,
    linger_budget: LingerBudget,
    /// See [`Gateway::is_ready`].
    is_ready: Cell<bool>,
}

/// Runs a gateway on the calling thread until a tool stops it.
pub(crate) fn run_gateway(
    config: &NodeConfig,
    credentials: &Credentials,
    hooks: &FaultHooks,
    keyring: Keyring,
) -> Result<()> {
    let pacer = Arc::new(Pacer::new(config));
    let idle_pacer = Arc::clone(&pacer);
    let on_idle = move || idle_pacer.wait_for_next_pass();
    block_on_with_idle_hook(on_idle, async {
        let settings = config.settings.gateway.clone();
        let tls = load_acceptor("gateway", &settings.tls_certificate, &settings.tls_key)?;
        let listener = bind_public_listener(config).await?;
        let listener = PublicListener::new(listener, settings.max_connections as usize);
        let driver = Driver::bind(Gateway::new(config.clone()), config, credentials, hooks).await?;
        let (poller, registry) = Poller::new()?;
        let shared = Rc::new(Shared {
            settings,
            keyring,
            credentials: credentials.clone(),
            hooks: hooks.clone(),
            tls,
            inputs: driver.get_event_sender(),
            mailboxes: Mailboxes::new(count_writer_threads(config)),
            registry,
            linger_budget: LingerBudget::new(),
            is_ready: Cell::new(false),
        });
        spawn_local(abort_task_on_panic(Reader::new(Rc::clone(&shared)).run(poller)));
        spawn_local(accept_sockets(listener, Rc::clone(&shared)));
        let mut retransmissions = RetransmissionMeter::default();
        let mut steal = StealMeter::default();
        let mut memory = MemoryMeter::default();
        let start = Instant::now();
        let mut held_results = HeldResults::new(Duration::ZERO, &shared.settings);
        let mut outputs = Vec::new();
        let deliver_outputs = move |gateway: &mut Gateway| {
            gateway.retransmission_percent = retransmissions.measure_percent();
            [gateway.steal_percent, gateway.long_steal_percent] = steal.measure_percents();
            gateway.available_memory_bytes = memory.measure_available_bytes();
            shared.is_ready.set(gateway.is_ready());
            shared.mailboxes.set_ready(gateway.is_ready());
            outputs.extend(gateway.drain_outputs());
            let (now, connection_count) = (start.elapsed(), gateway.get_connection_count());
            pacer.update_period(now, connection_count, outputs.len());
            held_results.exchange_outputs(now, connection_count, &mut outputs);
            shared.mailboxes.deliver_outputs(&mut outputs, |socket| {
                // If the queue is full, the next view repeats the input.
                _ = shared.inputs.try_send((socket, Input::ViewDropped));
            });
            outputs.clear();
        };
        Ok(spawn_local(driver.run(deliver_outputs)).await?)
    })
}

async fn accept_sockets(listener: PublicListener, shared: Rc<Shared>) {
    for socket in (0..).map(SocketId) {
        let (stream, permit) = listener.accept_connection_or_overflow().await;
        let shared = Rc::clone(&shared);
        spawn_local(async move { socket::serve_socket(socket, stream, &permit, &shared).await });
    }
}
