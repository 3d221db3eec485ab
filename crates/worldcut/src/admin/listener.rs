//! Serves a manager's HTTP routes so that the admin token never has to cross a network in clear.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::extract::connect_info::Connected;
use axum::extract::{ConnectInfo, Request};
use axum::http::StatusCode;
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::serve::{IncomingStream, Listener};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use worldcut_core::settings::ManagerSettings;

use super::http::ApiError;
use crate::runtime::tls::load_acceptor;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_HANDSHAKE_COUNT: usize = 256;

/// They need no token, and load balancers call them from other hosts.
const PUBLIC_PATHS: [&str; 2] = ["/healthz", "/readyz"];

/// Returns the future that serves `router`, with TLS if `settings` name a certificate.
pub(crate) fn build_server(
    listener: TcpListener,
    router: Router,
    settings: &ManagerSettings,
) -> Result<BoxFuture<'static, io::Result<()>>> {
    Ok(match load_acceptor("manager", &settings.tls_certificate, &settings.tls_key)? {
        Some(acceptor) => {
            let listener = TlsListener { listener, acceptor, handshakes: JoinSet::new() };
            axum::serve(listener, router).into_future().boxed()
        }
        None if settings.allow_plain_http => axum::serve(listener, router).into_future().boxed(),
        None => {
            let router = router.layer(middleware::from_fn(refuse_other_hosts));
            let service = router.into_make_service_with_connect_info::<Peer>();
            axum::serve(listener, service).into_future().boxed()
        }
    })
}

#[derive(Clone, Copy)]
struct Peer {
    is_on_this_host: bool,
}

impl Connected<IncomingStream<'_, TcpListener>> for Peer {
    fn connect_info(stream: IncomingStream<'_, TcpListener>) -> Self {
        let address = stream.remote_addr().ip();
        let is_own_address = stream.io().local_addr().is_ok_and(|local| local.ip() == address);
        Self { is_on_this_host: is_own_address || address.is_loopback() }
    }
}

/// The dashboard's files are refused too, so that no browser is asked for the token.
async fn refuse_other_hosts(peer: ConnectInfo<Peer>, request: Request, next: Next) -> Response {
    if peer.is_on_this_host || PUBLIC_PATHS.contains(&request.uri().path()) {
        return next.run(request).await;
    }
    let error = "plain HTTP is served to this host only; use an SSH tunnel, or set \
                 manager.tls_certificate and manager.tls_key, or manager.allow_plain_http";
    ApiError::new(StatusCode::FORBIDDEN, error).into_response()
}

/// Runs handshakes concurrently, so that a stalled client delays no other.
struct TlsListener {
    listener: TcpListener,
    acceptor: TlsAcceptor,
    handshakes: JoinSet<Option<(TlsStream<TcpStream>, SocketAddr)>>,
}

impl Listener for TlsListener {
    type Io = TlsStream<TcpStream>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, Self::Addr) {
        loop {
            let has_room = self.handshakes.len() < MAX_HANDSHAKE_COUNT;
            tokio::select! {
                (socket, address) = Listener::accept(&mut self.listener), if has_room => {
                    let handshake =
                        tokio::time::timeout(HANDSHAKE_TIMEOUT, self.acceptor.accept(socket));
                    self.handshakes.spawn(async move { Some((handshake.await.ok()?.ok()?, address)) });
                }
                Some(result) = self.handshakes.join_next() => {
                    if let Ok(Some(connection)) = result {
                        return connection;
                    }
                }
            }
        }
    }

    fn local_addr(&self) -> io::Result<Self::Addr> {
        self.listener.local_addr()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use axum::Extension;
    use rustls::{ClientConfig, RootCertStore};
    use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
    use tokio_rustls::TlsConnector;

    use super::*;

    async fn get_status_code(
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        path: &str,
    ) -> String {
        let request = format!("GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).await.unwrap();
        String::from_utf8_lossy(&status_line[9..]).into_owned()
    }

    #[tokio::test]
    async fn other_hosts_get_only_the_health_checks_over_plain_http() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let router = Router::new().fallback(async || "ok");
        let router = router.layer(middleware::from_fn(refuse_other_hosts));
        let router = router.layer(Extension(ConnectInfo(Peer { is_on_this_host: false })));
        tokio::spawn(axum::serve(listener, router).into_future());
        for (path, expected) in [("/healthz", "200"), ("/", "403"), ("/metrics", "403")] {
            let socket = TcpStream::connect(address).await.unwrap();
            assert_eq!(get_status_code(socket, path).await, expected, "{path}");
        }
    }

    #[tokio::test]
    async fn a_certificate_enables_tls_and_a_stalled_handshake_blocks_no_other() {
        let directory = tempfile::tempdir().unwrap();
        let certified = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        let [certificate, key] = ["chain.pem", "key.pem"].map(|name| directory.path().join(name));
        std::fs::write(&certificate, certified.cert.pem()).unwrap();
        std::fs::write(&key, certified.signing_key.serialize_pem()).unwrap();
        let (tls_certificate, tls_key) = (Some(certificate), Some(key));
        let settings = ManagerSettings { tls_certificate, tls_key, ..Default::default() };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let router = Router::new().fallback(async || "ok");
        tokio::spawn(build_server(listener, router, &settings).unwrap());

        let _stalled = TcpStream::connect(address).await.unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(certified.cert.der().clone()).unwrap();
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let config =
            ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let config = config.unwrap().with_root_certificates(roots).with_no_client_auth();
        let socket = TcpStream::connect(address).await.unwrap();
        let connector = TlsConnector::from(Arc::new(config));
        let stream = connector.connect("localhost".try_into().unwrap(), socket).await.unwrap();
        assert_eq!(get_status_code(stream, "/metrics").await, "200");
    }
}
