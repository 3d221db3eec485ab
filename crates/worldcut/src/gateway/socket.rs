//! The task of one client socket: frame limits, token verification and timeouts.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::future::poll_fn;
use std::task::{Context, Poll};
use std::time::Duration;

use anyhow::Result;
use futures_util::{SinkExt, StreamExt};
use tokio::net::TcpStream;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_tungstenite::tungstenite::{self, Message};
use worldcut_client::protocol::{ClientFrame, ErrorCode, GatewayError, GatewayFrame};
use worldcut_core::gateway::{Input, SocketId};
use worldcut_protocol::protocol::session::{BURST_FRAME_COUNT, count_frame_units};
use worldcut_protocol::protocol::trust::CertificateInfo;

use super::Shared;
use super::handshake::{WebSocket, accept_websocket, close_stream};
use super::mailbox::Mailbox;
use crate::runtime::ConnectionPermit;

/// The time for the ticket and the TLS and WebSocket handshakes together.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// A socket that was silent for one period gets a WebSocket ping.
const PING_PERIOD: Duration = Duration::from_secs(20);
const MAX_UNANSWERED_PINGS: u32 = 2;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// Why a connection ends.
enum Closure {
    /// The client is gone, so no error frame is sent.
    Disconnected,
    Error(GatewayError),
}

impl Closure {
    fn from_code(code: ErrorCode, message: impl std::fmt::Display) -> Self {
        Self::Error(GatewayError::new(code, message))
    }
}

impl From<tungstenite::Error> for Closure {
    fn from(error: tungstenite::Error) -> Self {
        use tungstenite::error::{Error, ProtocolError};
        match error {
            Error::Protocol(
                ProtocolError::ResetWithoutClosingHandshake | ProtocolError::SendAfterClosing,
            ) => Self::Disconnected,
            Error::Capacity(_) | Error::Protocol(_) | Error::Utf8(_) => {
                Self::from_code(ErrorCode::Malformed, error)
            }
            _ => Self::Disconnected,
        }
    }
}

/// Serves a socket until it closes.
pub(super) async fn serve_socket(
    socket: SocketId,
    stream: TcpStream,
    permit: &ConnectionPermit,
    shared: &Shared,
) {
    let mailbox = shared.mailboxes.add_mailbox(socket);
    // The boxes keep the large futures of the short steps out of every idle task.
    let handshake = accept_websocket(socket, stream, permit, &mailbox, shared);
    let handshake = Box::pin(permit.run_while_idle(HANDSHAKE_TIMEOUT, handshake));
    let mut ending = None;
    if let Some(Ok(Some(websocket))) = handshake.await {
        let connection = Connection {
            socket,
            shared,
            permit,
            mailbox: &mailbox,
            websocket: RefCell::new(websocket),
            authentication: SetOnce::new(),
            silent_period_count: Cell::new(0),
            has_heartbeats: Cell::new(false),
        };
        if let Closure::Error(error) = connection.run().await {
            ending = Some((error.code, Box::pin(connection.close_with_error(error))));
        }
    }
    shared.mailboxes.remove_mailbox(socket);
    _ = shared.inputs.send((socket, Input::Closed)).await;
    if let Some((code, mut ending)) = ending
        && timeout(CLOSE_TIMEOUT, &mut ending).await.is_err()
        && code == ErrorCode::Replaced
    {
        let byte_count = mailbox.count_unsent_bytes();
        Box::pin(shared.linger_budget.run_ending(byte_count, permit, ending)).await;
    }
}

struct Connection<'a> {
    socket: SocketId,
    shared: &'a Shared,
    permit: &'a ConnectionPermit,
    mailbox: &'a Mailbox,
    websocket: RefCell<WebSocket<'a>>,
    /// Set by a `hello` with a valid token, to the certificate that signed an operator's token.
    authentication: SetOnce<Option<Box<CertificateInfo>>>,
    /// The ping periods that have begun since the last frame from the client.
    silent_period_count: Cell<u32>,
    /// The `heartbeats` of the client's `hello`.
    has_heartbeats: Cell<bool>,
}

impl Connection<'_> {
    async fn run(&self) -> Closure {
        // Each branch acts in the same poll on what the earlier ones queued or wrote.
        tokio::select! {
            biased;
            Err(closure) = self.read_frames() => closure,
            closure = self.enforce_timeouts() => closure,
            closure = poll_fn(|context| self.poll_output(context)) => closure,
            never = self.report_flushes() => match never {},
        }
    }

    async fn report_flushes(&self) -> Infallible {
        loop {
            poll_fn(|context| self.mailbox.poll_flushed(context)).await;
            _ = Box::pin(self.shared.inputs.send((self.socket, Input::Flushed))).await;
        }
    }

    /// A client that exceeds the rate limit is read more slowly, and TCP makes it wait.
    async fn read_frames(&self) -> Result<Infallible, Closure> {
        let frame_period = Duration::from_secs(1) / self.shared.settings.max_frames_per_s.get();
        loop {
            let (burst_start, mut frame_count) = (Instant::now(), 0);
            while frame_count < BURST_FRAME_COUNT {
                let next = poll_fn(|context| self.websocket.borrow_mut().poll_next_unpin(context));
                let message = next.await.ok_or(Closure::Disconnected)??;
                self.silent_period_count.set(0);
                frame_count += count_frame_units(message.len());
                if let Some(input) = self.decode_message(message)? {
                    _ = self.shared.inputs.send((self.socket, input)).await;
                }
            }
            sleep_until(burst_start + frame_period * frame_count).await;
        }
    }

    fn decode_message(&self, message: Message) -> Result<Option<Input>, Closure> {
        let frame = match message {
            Message::Text(text) => ClientFrame::decode(&text)
                .map_err(|error| Closure::from_code(ErrorCode::Malformed, error))?,
            Message::Binary(_) => {
                return Err(Closure::from_code(ErrorCode::Malformed, "frames must be JSON text"));
            }
            _ => return Ok(None),
        };
        Ok(Some(match Input::from_frame(frame) {
            Err(hello) => {
                let Shared { token_key, hooks, credentials, .. } = self.shared;
                let now = hooks.get_wall_time();
                let client = token_key.authenticate_client(&hello.token, now, credentials);
                let (identity, certificate) = client.map_err(|error| {
                    Closure::from_code(ErrorCode::Unauthorized, format!("{error:#}"))
                })?;
                _ = self.authentication.set(certificate.map(Box::new));
                self.mailbox.set_fragments_accepted(hello.view_fragments);
                self.has_heartbeats.set(hello.heartbeats);
                Input::Hello(identity, *hello)
            }
            _ if !self.authentication.initialized() => {
                let message = "the first frame must be `hello`";
                return Err(Closure::from_code(ErrorCode::Unauthorized, message));
            }
            Ok(input) => input,
        }))
    }

    async fn enforce_timeouts(&self) -> Closure {
        let hello = Box::pin(self.permit.run_while_idle(HELLO_TIMEOUT, self.authentication.wait()));
        let Some(certificate) = hello.await else {
            // Not an error frame: after a pause of this process, `hello` may merely be unread.
            return Closure::Disconnected;
        };
        match certificate {
            Some(certificate) => Box::pin(self.watch_operator(certificate)).await,
            None => self.ping_until_silent().await,
        }
    }

    async fn watch_operator(&self, certificate: &CertificateInfo) -> Closure {
        tokio::select! {
            closure = self.ping_until_silent() => closure,
            () = self.shared.credentials.wait_until_revoked(certificate) => {
                let message = format!("the certificate of {} is revoked", certificate.holder);
                Closure::from_code(ErrorCode::Unauthorized, message)
            }
        }
    }

    async fn ping_until_silent(&self) -> Closure {
        loop {
            self.silent_period_count.update(|count| count + 1);
            sleep(PING_PERIOD).await;
            match self.silent_period_count.get() {
                0 => {}
                1..=MAX_UNANSWERED_PINGS if self.has_heartbeats.get() => {}
                1..=MAX_UNANSWERED_PINGS => self.mailbox.send_ping(),
                _ => return Closure::Disconnected,
            }
        }
    }

    fn poll_output(&self, context: &mut Context) -> Poll<Closure> {
        if let Poll::Ready(error) = self.mailbox.poll_error(context) {
            return Poll::Ready(Closure::Error(error));
        }
        match self.mailbox.poll_backlog(context) {
            Poll::Ready(Err(_)) => Poll::Ready(Closure::Disconnected),
            _ => Poll::Pending,
        }
    }

    /// Sends the queued frames, and then `error`.
    async fn close_with_error(self, error: GatewayError) -> Result<()> {
        let mut websocket = self.websocket.into_inner();
        websocket.feed(Message::Text(GatewayFrame::Error(error).encode().try_into()?)).await?;
        websocket.close(None).await?;
        close_stream(websocket.into_inner()).await
    }
}
