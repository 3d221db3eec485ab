//! The task of one client socket: handshakes, frame limits, token verification and timeouts.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::future::poll_fn;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use anyhow::Result;
use futures_util::{SinkExt, StreamExt};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{self, Message};
use tokio_tungstenite::{WebSocketStream, accept_async_with_config};
use worldcut_client::protocol::{ClientFrame, ErrorCode, GatewayError, GatewayFrame};
use worldcut_core::gateway::{Input, SocketId};

use super::Shared;
use super::mailbox::{MAX_SOCKET_BYTES, Mailbox, encode_frame};

/// The time for the ticket and the TLS and WebSocket handshakes together.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// A socket that was silent for one period gets a WebSocket ping.
const PING_PERIOD: Duration = Duration::from_secs(20);
const MAX_UNANSWERED_PINGS: u32 = 2;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// The library's default of 128 KiB would take 5 GB for 40,000 sockets.
const READ_BUFFER_BYTES: usize = 2 << 10;
const WRITE_BUFFER_BYTES: usize = 16 << 10;
/// The frames that a socket may send before it waits for the rate limit.
const BURST_FRAME_COUNT: usize = 256;

trait Stream: AsyncRead + AsyncWrite + Unpin {}
impl<S: AsyncRead + AsyncWrite + Unpin> Stream for S {}

type WebSocket = WebSocketStream<Box<dyn Stream>>;

/// Why a connection ends.
enum Closure {
    /// The client is gone, so there is nobody to tell.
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
pub(super) async fn serve_socket(socket: SocketId, stream: TcpStream, shared: &Shared) {
    let mailbox = shared.mailboxes.add_mailbox(socket);
    _ = shared.inputs.send((socket, Input::Opened)).await;
    // The boxes keep the large futures of these two short steps out of every idle task.
    let handshake = Box::pin(accept_websocket(stream, &mailbox, shared));
    let mut ending = None;
    if let Ok(Ok(websocket)) = timeout(HANDSHAKE_TIMEOUT, handshake).await {
        let connection = Connection {
            socket,
            shared,
            mailbox: &mailbox,
            websocket: RefCell::new(websocket),
            is_authenticated: Cell::new(false),
            silent_period_count: Cell::new(0),
        };
        if let Closure::Error(error) = connection.run().await {
            ending = Some(Box::pin(connection.close_with_error(error)));
        }
    }
    shared.mailboxes.remove_mailbox(socket);
    _ = shared.inputs.send((socket, Input::Closed)).await;
    if let Some(ending) = ending {
        _ = timeout(CLOSE_TIMEOUT, ending).await;
    }
}

async fn accept_websocket(tcp: TcpStream, mailbox: &Mailbox, shared: &Shared) -> Result<WebSocket> {
    tcp.set_nodelay(true)?;
    let stream: Box<dyn Stream> = match &shared.tls {
        Some(acceptor) => Box::new(acceptor.accept(tcp).await?),
        None => Box::new(tcp),
    };
    poll_fn(|context| mailbox.poll_accepted(context)).await;
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .write_buffer_size(WRITE_BUFFER_BYTES)
        .max_write_buffer_size(MAX_SOCKET_BYTES)
        .max_frame_size(Some(shared.settings.max_frame_bytes))
        .max_message_size(Some(shared.settings.max_frame_bytes));
    Ok(accept_async_with_config(stream, Some(config)).await?)
}

struct Connection<'a> {
    socket: SocketId,
    shared: &'a Shared,
    mailbox: &'a Mailbox,
    /// The reader and the writer each borrow it for one poll at a time.
    websocket: RefCell<WebSocket>,
    is_authenticated: Cell<bool>,
    /// The ping periods that have begun since the last frame from the client.
    silent_period_count: Cell<u32>,
}

impl Connection<'_> {
    async fn run(&self) -> Closure {
        // The writer comes last, to send what the others queued in the same poll.
        tokio::select! {
            biased;
            Err(closure) = self.read_frames() => closure,
            closure = self.enforce_timeouts() => closure,
            closure = poll_fn(|context| self.poll_output(context)) => closure,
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
                frame_count += message.len().div_ceil(1 << 10).max(1);
                if let Some(input) = self.decode_message(message)? {
                    _ = self.shared.inputs.send((self.socket, input)).await;
                }
            }
            sleep_until(burst_start + frame_period * frame_count as u32).await;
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
        Ok(Some(match frame {
            ClientFrame::Hello(hello) => {
                let Shared { token_key, hooks, .. } = self.shared;
                let identity = token_key.verify_token(&hello.token, hooks.get_wall_time());
                let identity = identity.map_err(|error| {
                    Closure::from_code(ErrorCode::Unauthorized, format!("{error:#}"))
                })?;
                self.is_authenticated.set(true);
                Input::Hello(identity, hello)
            }
            _ if !self.is_authenticated.get() => {
                let message = "the first frame must be `hello`";
                return Err(Closure::from_code(ErrorCode::Unauthorized, message));
            }
            ClientFrame::Action(action) => Input::Action(action),
            ClientFrame::Ping => Input::Ping,
        }))
    }

    async fn enforce_timeouts(&self) -> Closure {
        sleep(HELLO_TIMEOUT).await;
        if !self.is_authenticated.get() {
            // Not an error frame: after a pause of this process, `hello` may merely be unread.
            return Closure::Disconnected;
        }
        loop {
            self.silent_period_count.update(|count| count + 1);
            sleep(PING_PERIOD).await;
            match self.silent_period_count.get() {
                0 => {}
                1..=MAX_UNANSWERED_PINGS => {
                    self.mailbox.push_message(Message::Ping(Default::default()))
                }
                _ => return Closure::Disconnected,
            }
        }
    }

    fn poll_output(&self, context: &mut Context) -> Poll<Closure> {
        if let Poll::Ready(error) = self.mailbox.poll_error(context) {
            return Poll::Ready(Closure::Error(error));
        }
        match self.poll_send_messages(context) {
            Poll::Ready(Err(error)) => Poll::Ready(error.into()),
            _ => Poll::Pending,
        }
    }

    /// Writes the whole mailbox, in one system call if it fits the write buffer.
    fn poll_send_messages(&self, context: &mut Context) -> Poll<tungstenite::Result<()>> {
        let mut websocket = self.websocket.borrow_mut();
        loop {
            ready!(websocket.poll_ready_unpin(context))?;
            match self.mailbox.pop_message() {
                Some(message) => websocket.start_send_unpin(message)?,
                None => return websocket.poll_flush_unpin(context),
            }
        }
    }

    /// Sends the queued frames and the error, and discards input until the client closes: closing
    /// with unread input would reset the connection, and the client might never see the error.
    async fn close_with_error(self, error: GatewayError) -> Result<()> {
        poll_fn(|context| self.poll_send_messages(context)).await?;
        let mut websocket = self.websocket.into_inner();
        websocket.feed(encode_frame(&GatewayFrame::Error(error))).await?;
        websocket.close(None).await?;
        let mut stream = websocket.into_inner();
        stream.shutdown().await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await?;
        Ok(())
    }
}
