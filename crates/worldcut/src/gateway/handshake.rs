//! The HTTP request that starts each client socket: a WebSocket upgrade, or a health check.
//!
//! Every request gets a response, because a proxy counts a silent close as a failed gateway.

use std::cell::Cell;
use std::convert::Infallible;
use std::future::poll_fn;
use std::net::IpAddr;
use std::time::Duration;

use anyhow::Result;
use hyper::header::{CONNECTION, CONTENT_TYPE, HeaderValue, SEC_WEBSOCKET_VERSION};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use tokio_util::either::Either;
use worldcut_client::tcp::shorten_retransmission_timeout;
use worldcut_core::gateway::{Input, SocketId};

use super::Shared;
use super::mailbox::Mailbox;
use crate::runtime::ConnectionPermit;
use crate::websocket::{MessageReader, Stream};

/// For the admission and the ticket together: longer than an election, and shorter than the timeout of the whole handshake.
const TICKET_TIMEOUT: Duration = Duration::from_secs(8);
const MAX_REQUEST_BYTES: usize = 64 << 10;

/// Answers one request. Returns whether the response was an upgrade, which gives `mailbox` its stream.
pub(super) async fn accept_websocket(
    socket: SocketId,
    tcp: TcpStream,
    permit: &ConnectionPermit,
    mailbox: &Mailbox,
    shared: &Shared,
) -> Result<bool> {
    shorten_retransmission_timeout(&tcp);
    let is_peer_allowed = shared.tls.is_some()
        || shared.settings.allow_plain_ws
        || is_private_peer(tcp.peer_addr()?.ip(), tcp.local_addr()?.ip());
    let stream = match &shared.tls {
        Some(acceptor) => Either::Right(acceptor.accept(tcp).await?),
        None => Either::Left(tcp),
    };
    let handshake = &Handshake { socket, permit, mailbox, shared, is_peer_allowed };
    let is_upgraded = &Cell::new(false);
    let service = service_fn(|request| {
        Box::pin(async move {
            let response = handshake.answer_request(&request).await;
            is_upgraded.set(response.status() == StatusCode::SWITCHING_PROTOCOLS);
            Ok::<_, Infallible>(response)
        })
    });
    let mut connection = http1::Builder::new()
        .max_buf_size(MAX_REQUEST_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    // hyper answers a request that it cannot parse, and then returns an error.
    let result = poll_fn(|context| connection.poll_without_shutdown(context)).await;
    let http1::Parts { io, read_buf, .. } = connection.into_parts();
    let stream = io.into_inner();
    if result.is_err() || !is_upgraded.get() {
        return close_stream(stream).await.map(|()| false);
    }
    let mut stream = match stream {
        Either::Left(tcp) => Stream::new(tcp, None)?,
        Either::Right(stream) => {
            let (tcp, tls) = stream.into_inner();
            Stream::new(tcp, Some(tls.into()))?
        }
    };
    shared.registry.add_stream(socket.0, &mut stream)?;
    mailbox.input.borrow_mut().messages = MessageReader::new(read_buf.to_vec());
    mailbox.set_stream(stream);
    Ok(true)
}

/// Discards input until the client closes: closing with unread input would reset the connection,
/// and the client might never see the last output.
async fn close_stream(mut stream: impl AsyncRead + AsyncWrite + Unpin) -> Result<()> {
    stream.shutdown().await?;
    tokio::io::copy(&mut stream, &mut tokio::io::sink()).await?;
    Ok(())
}

struct Handshake<'a> {
    socket: SocketId,
    permit: &'a ConnectionPermit,
    mailbox: &'a Mailbox,
    shared: &'a Shared,
    /// Whether the peer may send a token on this connection.
    is_peer_allowed: bool,
}

impl Handshake<'_> {
    async fn answer_request<B>(&self, request: &Request<B>) -> Response<String> {
        match (create_response_with_body(request, String::new), request.uri().path()) {
            (Ok(upgrade), _) if self.is_peer_allowed => self.wait_for_ticket(upgrade).await,
            (Ok(_), _) => build_response(
                StatusCode::FORBIDDEN,
                "plain ws:// is served to loopback and private addresses only; set \
                 gateway.tls_certificate and gateway.tls_key, or gateway.allow_plain_ws",
            ),
            (Err(_), "/readyz") if !self.shared.is_ready.get() => build_response(
                StatusCode::SERVICE_UNAVAILABLE,
                "the world is not running, or this gateway cannot reach the archive manager",
            ),
            (Err(_), "/readyz") if !self.permit.can_be_admitted() => build_capacity_response(),
            (Err(_), "/healthz" | "/readyz") => build_response(StatusCode::OK, "ok"),
            (Err(error), _) => {
                let text = format!("a worldcut gateway expects a WebSocket handshake. {error}");
                let mut response = build_response(StatusCode::BAD_REQUEST, &text);
                response.headers_mut().insert(SEC_WEBSOCKET_VERSION, HeaderValue::from(13));
                response
            }
        }
    }

    /// Returns `upgrade` once the leader has ordered this connection among all others.
    async fn wait_for_ticket(&self, upgrade: Response<String>) -> Response<String> {
        let _busy_guard = self.permit.mark_busy();
        let deadline = Instant::now() + TICKET_TIMEOUT;
        if timeout_at(deadline, self.permit.request_admission()).await != Ok(true) {
            return build_capacity_response();
        }
        _ = self.shared.inputs.send((self.socket, Input::Opened)).await;
        let ticket = poll_fn(|context| self.mailbox.poll_accepted(context));
        match timeout_at(deadline, ticket).await {
            Ok(()) => upgrade,
            Err(_) => build_response(
                StatusCode::SERVICE_UNAVAILABLE,
                "this gateway cannot reach the archive manager",
            ),
        }
    }
}

fn build_capacity_response() -> Response<String> {
    let text = "this gateway has reached gateway.max_connections, or its limit on open files";
    build_response(StatusCode::SERVICE_UNAVAILABLE, text)
}

fn build_response(status: StatusCode, text: &str) -> Response<String> {
    let builder = Response::builder().status(status).header(CONNECTION, "close");
    builder.header(CONTENT_TYPE, "text/plain").body(format!("{text}\n")).expect("valid headers")
}

/// Returns whether `peer` is this host, or has an address that the internet does not route.
fn is_private_peer(peer: IpAddr, local: IpAddr) -> bool {
    let is_private = match peer.to_canonical() {
        // The shared address space of RFC 6598, which overlay networks use.
        IpAddr::V4(peer) if matches!(peer.octets(), [100, 64..128, ..]) => true,
        IpAddr::V4(peer) => peer.is_loopback() || peer.is_private() || peer.is_link_local(),
        IpAddr::V6(peer) => {
            peer.is_loopback() || peer.is_unique_local() || peer.is_unicast_link_local()
        }
    };
    is_private || peer == local
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_this_host_and_unrouted_addresses_are_private() {
        let local = "203.0.113.1".parse().unwrap();
        let private_peers = "203.0.113.1 127.0.0.2 10.1.2.3 172.31.0.1 192.168.0.1 100.64.0.1 \
                             100.127.0.1 ::1 fd00::1 fe80::1 ::ffff:10.0.0.1";
        let public_peers =
            "203.0.113.2 172.32.0.1 100.63.0.1 100.128.0.1 2001:db8::1 ::ffff:203.0.113.2";
        for (peers, expected) in [(private_peers, true), (public_peers, false)] {
            for peer in peers.split_whitespace() {
                assert_eq!(is_private_peer(peer.parse().unwrap(), local), expected, "{peer}");
            }
        }
    }
}
