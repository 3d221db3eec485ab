//! Serves a manager's HTTP routes so that the admin token never has to cross a network in clear.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::extract::{ConnectInfo, Request};
use axum::http::StatusCode;
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use futures_util::FutureExt;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;
use worldcut_protocol::settings::ManagerSettings;

use super::http::ApiError;
use crate::runtime::tls::load_acceptor;
use crate::runtime::{ConnectionPermit, PublicListener, PublicSockets};

const MAX_CONNECTION_COUNT: usize = 1_024;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The time for a client to read a response, and to send the head of its next request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);

/// They need no token, and load balancers call them from other hosts.
const PUBLIC_PATHS: [&str; 2] = ["/healthz", "/readyz"];

/// Returns the future that serves `router`, with TLS if `settings` name a certificate.
pub(crate) fn build_server(
    listener: PublicSockets,
    mut router: Router,
    settings: &ManagerSettings,
) -> Result<impl Future<Output = Infallible> + use<>> {
    let acceptor = load_acceptor("manager", &settings.tls_certificate, &settings.tls_key)?;
    if acceptor.is_none() && !settings.allow_plain_http {
        router = router.layer(middleware::from_fn(refuse_other_hosts));
    }
    let listener = PublicListener::new(listener, MAX_CONNECTION_COUNT);
    Ok(async move {
        loop {
            let (socket, permit) = listener.accept_connection().await;
            tokio::spawn(serve_socket(socket, permit, acceptor.clone(), router.clone()));
        }
    })
}

async fn serve_socket(
    socket: TcpStream,
    permit: ConnectionPermit,
    acceptor: Option<TlsAcceptor>,
    router: Router,
) {
    let peer = Peer::from_socket(&socket);
    let Some(acceptor) = acceptor else {
        return serve_requests(socket, peer, &permit, router).await;
    };
    let handshake = permit.run_while_idle(HANDSHAKE_TIMEOUT, acceptor.accept(socket));
    if let Some(Ok(stream)) = handshake.await {
        serve_requests(stream, peer, &permit, router).await;
    }
}

/// Serves one connection, which is idle whenever no handler is running.
async fn serve_requests(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    peer: Peer,
    permit: &ConnectionPermit,
    router: Router,
) {
    let (busy_sender, mut is_busy) = watch::channel(false);
    let router = TowerToHyperService::new(router);
    let service = service_fn(|mut request| {
        request.extensions_mut().insert(ConnectInfo(peer));
        busy_sender.send_replace(true);
        router.call(request).inspect(|_| _ = busy_sender.send_replace(false))
    });
    let wait_for_idle_limit = async {
        while permit.run_while_idle(IDLE_TIMEOUT, is_busy.changed()).await.is_some() {
            _ = is_busy.wait_for(|is_busy| !is_busy).await;
        }
    };
    let connection = http1::Builder::new().serve_connection(TokioIo::new(stream), service);
    tokio::select! {
        biased;
        _ = connection => {}
        () = wait_for_idle_limit => {}
    }
}

#[derive(Clone, Copy)]
struct Peer {
    is_on_this_host: bool,
}

impl Peer {
    fn from_socket(socket: &TcpStream) -> Self {
        let is_on_this_host = match (socket.peer_addr(), socket.local_addr()) {
            (Ok(peer), Ok(local)) => peer.ip() == local.ip() || peer.ip().is_loopback(),
            _ => false,
        };
        Self { is_on_this_host }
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use axum::Extension;
    use rustls::{ClientConfig, RootCertStore};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio_rustls::TlsConnector;

    use tokio::net::TcpListener;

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
        tokio::spawn(build_server(listener.into(), router, &settings).unwrap());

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
