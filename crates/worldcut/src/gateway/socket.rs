//! The task of one client socket: its handshake, timeouts, backlog and end.
//!
//! An ordinary frame does not wake it; see [`super::reader`] and [`super::mailbox`].

use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, Read};
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};
use worldcut_client::protocol::{ErrorCode, GatewayError, GatewayFrame};
use worldcut_core::gateway::{Input, SocketId};
use worldcut_protocol::protocol::trust::CertificateInfo;

use super::Shared;
use super::handshake::accept_websocket;
use super::mailbox::Mailbox;
use crate::runtime::ConnectionPermit;
use crate::websocket::{MessageKind, Stream};

/// The time for the ticket and the TLS and WebSocket handshakes together.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// A socket that was silent for one period gets a WebSocket ping.
const PING_PERIOD: Duration = Duration::from_secs(20);
const MAX_UNANSWERED_PINGS: u32 = 2;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// The most bytes that a closing connection discards before other tasks run.
const DISCARD_BYTES: u64 = 256 << 10;

/// Why a connection ends.
enum Closure {
    /// The client is gone, so no error frame is sent.
    Disconnected,
    Error(GatewayError),
}

/// Serves a socket until it closes.
pub(super) async fn serve_socket(
    socket: SocketId,
    stream: TcpStream,
    permit: &ConnectionPermit,
    shared: &Shared,
) {
    let mailbox = &*shared.mailboxes.add_mailbox(socket);
    // The boxes keep the large futures of the short steps out of every idle task.
    let handshake = accept_websocket(socket, stream, permit, mailbox, shared);
    let closure = match Box::pin(permit.run_while_idle(HANDSHAKE_TIMEOUT, handshake)).await {
        Some(Ok(true)) => Connection { socket, shared, permit, mailbox }.run().await,
        _ => Closure::Disconnected,
    };
    match &closure {
        Closure::Disconnected => mailbox.input.borrow_mut().is_disconnected = true,
        Closure::Error(error) => mailbox.set_error(error.clone()),
    }
    _ = shared.inputs.send((socket, Input::Closed)).await;
    if let Closure::Error(error) = closure {
        let (code, mut ending) = (error.code, Box::pin(close_with_error(mailbox, error)));
        let is_final = matches!(code, ErrorCode::Replaced | ErrorCode::Unauthorized)
            && mailbox.input.borrow().is_authenticated;
        if timeout(CLOSE_TIMEOUT, &mut ending).await.is_err() && is_final {
            let byte_count = mailbox.count_unsent_bytes();
            Box::pin(shared.linger_budget.run_ending(byte_count, permit, ending)).await;
        }
    }
    shared.mailboxes.remove_mailbox(socket);
}

struct Connection<'a> {
    socket: SocketId,
    shared: &'a Shared,
    permit: &'a ConnectionPermit,
    mailbox: &'a Mailbox,
}

impl Connection<'_> {
    async fn run(&self) -> Closure {
        // Each branch acts in the same poll on what the earlier ones queued or wrote.
        tokio::select! {
            biased;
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

    async fn enforce_timeouts(&self) -> Closure {
        // `poll_output` registers the task's waker.
        let hello = poll_fn(|_| match &mut *self.mailbox.input.borrow_mut() {
            input if input.is_authenticated => Poll::Ready(input.certificate.take()),
            _ => Poll::Pending,
        });
        let Some(certificate) = Box::pin(self.permit.run_while_idle(HELLO_TIMEOUT, hello)).await
        else {
            // Not an error frame: after a pause of this process, `hello` may merely be unread.
            return Closure::Disconnected;
        };
        match certificate {
            Some(certificate) => Box::pin(self.watch_operator(&certificate)).await,
            None => self.ping_until_silent().await,
        }
    }

    async fn watch_operator(&self, certificate: &CertificateInfo) -> Closure {
        tokio::select! {
            closure = self.ping_until_silent() => closure,
            () = self.shared.credentials.wait_until_revoked(certificate) => {
                let message = format!("the certificate of {} is revoked", certificate.holder);
                Closure::Error(GatewayError::new(ErrorCode::Unauthorized, message))
            }
        }
    }

    async fn ping_until_silent(&self) -> Closure {
        loop {
            self.mailbox.input.borrow_mut().silent_period_count += 1;
            sleep(PING_PERIOD).await;
            let input = self.mailbox.input.borrow();
            match input.silent_period_count {
                0 => {}
                1..=MAX_UNANSWERED_PINGS if input.has_heartbeats => {}
                1..=MAX_UNANSWERED_PINGS => self.mailbox.send_message(MessageKind::Ping, &[]),
                _ => return Closure::Disconnected,
            }
        }
    }

    fn poll_output(&self, context: &mut Context) -> Poll<Closure> {
        if self.mailbox.input.borrow().is_disconnected {
            return Poll::Ready(Closure::Disconnected);
        }
        if let Poll::Ready(error) = self.mailbox.poll_error(context) {
            return Poll::Ready(Closure::Error(error));
        }
        match self.mailbox.poll_backlog(context) {
            Poll::Ready(Err(_)) => Poll::Ready(Closure::Disconnected),
            _ => Poll::Pending,
        }
    }
}

/// Sends the queued frames and `error`, and discards input until the client closes. Closing with unread
/// input would reset the connection, and the client might never see the last output.
async fn close_with_error(mailbox: &Mailbox, error: GatewayError) -> io::Result<()> {
    mailbox.send_message(MessageKind::Text, &GatewayFrame::Error(error).encode());
    mailbox.send_message(MessageKind::Close, &[]);
    poll_fn(|context| mailbox.poll_backlog(context)).await?;
    poll_fn(|context| mailbox.poll_stream(context, Stream::shut_down)).await?;
    let discard_input =
        |stream: &mut Stream| io::copy(&mut stream.take(DISCARD_BYTES), &mut io::sink());
    while poll_fn(|context| mailbox.poll_stream(context, discard_input)).await? == DISCARD_BYTES {
        yield_now().await;
    }
    Ok(())
}
