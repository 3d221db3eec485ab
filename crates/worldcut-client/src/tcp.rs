//! TCP options for connections that carry few, small packets.

mod stream;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::client::{IntoClientRequest, uri_mode};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::stream::Mode;
use tokio_tungstenite::{Connector, MaybeTlsStream, WebSocketStream};

pub use self::stream::GatewayStream;

/// No later packet reveals the loss of a single one, so it waits for this timeout. The kernel's
/// default is 200 ms.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(30);

/// Linux's number of the option, which `libc` and `socket2` do not have.
const TCP_RTO_MIN_US: i32 = 45;

/// A connection to a gateway, with or without TLS.
pub type WebSocket = WebSocketStream<MaybeTlsStream<GatewayStream>>;

/// Opens a WebSocket to the gateway at `url`, with a short retransmission timeout.
pub async fn connect_websocket(
    url: &str,
    read_buffer_bytes: usize,
    connector: Option<Connector>,
) -> io::Result<WebSocket> {
    // A view has no limit on its bytes, and travels as one frame.
    let config = WebSocketConfig::default().max_frame_size(None).max_message_size(None);
    let config = config.read_buffer_size(read_buffer_bytes);
    let connector = match connector {
        None if url.starts_with("wss:") => Some(build_default_connector()?),
        connector => connector,
    };
    let request = url.into_client_request().map_err(io::Error::other)?;
    let uri = request.uri();
    let port = uri.port_u16().unwrap_or(match uri_mode(uri).map_err(io::Error::other)? {
        Mode::Plain => 80,
        Mode::Tls => 443,
    });
    let stream = TcpStream::connect(format!("{}:{port}", uri.host().unwrap_or_default())).await?;
    stream.set_nodelay(true)?;
    shorten_retransmission_timeout(&stream);
    let start_handshake = tokio_tungstenite::client_async_tls_with_config;
    let handshake = start_handshake(request, GatewayStream(stream), Some(config), connector);
    Ok(handshake.await.map_err(io::Error::other)?.0)
}

/// Trusts the system's authorities. Left to choose a provider, rustls panics if the program has two.
fn build_default_connector() -> io::Result<Connector> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    let provider = CryptoProvider::get_default().cloned();
    let provider = provider.unwrap_or_else(|| Arc::new(aws_lc_rs::default_provider()));
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let config =
        builder.map_err(io::Error::other)?.with_root_certificates(roots).with_no_client_auth();
    Ok(Connector::Rustls(Arc::new(config)))
}

/// Has an effect only on Linux 6.15 and later.
pub fn shorten_retransmission_timeout(socket: &TcpStream) {
    set_duration_option(socket, TCP_RTO_MIN_US, MIN_RETRANSMISSION_TIMEOUT);
}

#[cfg(target_os = "linux")]
fn set_duration_option(socket: &TcpStream, option: i32, duration: Duration) {
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(socket);
    let microseconds = duration.as_micros() as libc::c_int;
    let value = std::ptr::from_ref(&microseconds).cast();
    let length = size_of_val(&microseconds) as libc::socklen_t;
    // SAFETY: `socket` keeps the descriptor open, and `value` points to `length` readable bytes.
    #[expect(unsafe_code, reason = "socket2 does not have these options")]
    let _result = unsafe { libc::setsockopt(descriptor, libc::IPPROTO_TCP, option, value, length) };
}

#[cfg(not(target_os = "linux"))]
fn set_duration_option(_: &TcpStream, _: i32, _: Duration) {}
