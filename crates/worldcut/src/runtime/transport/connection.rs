//! Opens connections: TCP, then mutual TLS, then a hello in each direction.

use std::fmt::Debug;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket, TcpStream, UnixStream, lookup_host};
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsStream};
use worldcut_protocol::codec;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::lineage::WorldId;
use worldcut_protocol::protocol::trust::{CertificateInfo, CertificateRole};
use worldcut_protocol::protocol::{Lane, PROTOCOL_VERSION};
use worldcut_protocol::topology::Topology;

use super::access::may_act_as;
use super::link::{Endpoint, LinkId};
use super::local::{LocalStream, end_encryption, is_same_user};
use super::rejection::{CertificateRejection, connect_tls, explain_tls_error};
use super::ring::RingPair;
use super::wake_up::WakeUpFiles;
use crate::runtime::credentials::Credentials;
use crate::runtime::credentials::admin_token::TokenProof;
use crate::runtime::credentials::authority::parse_certificate;

/// Generous, since a manager may have a thousand handshakes queued.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// The kernel resets a connection whose data is unacknowledged for this long. A new connection
/// then resumes sooner after a partition than TCP's exponential backoff would.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_millis(1_500);

/// The idle time after which the kernel checks that the peer's machine still exists. Tunnels and
/// firewalls commonly forget a peer after 30 s, and then delay its next packet.
const KEEPALIVE_PERIOD: Duration = Duration::from_secs(20);

/// Every client of a lost gateway arrives at once. The kernel may apply a lower limit.
const LISTEN_BACKLOG: u32 = 16_384;

pub(super) trait Socket: Debug + AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: Debug + AsyncRead + AsyncWrite + Send + Unpin> Socket for S {}

pub(super) type ActiveStream = Box<dyn Socket>;

/// A connection whose handshake has finished.
pub(super) struct Stream {
    socket: IdleSocket,
    pub peer: Peer,
    pub rings: Option<(RingPair, WakeUpFiles)>,
}

/// What the other end of a connection has proved.
#[derive(Clone)]
pub(super) struct Peer {
    pub certificate: CertificateInfo,
    /// It has an operator's certificate, or a manager's and an admin token.
    pub is_operator: bool,
}

enum IdleSocket {
    /// rustls reads 4 KiB at a time, so the socket has a buffer of its own.
    Tls(Box<TlsStream<BufReader<TcpStream>>>),
    Local(std::os::unix::net::UnixStream),
}

impl Stream {
    async fn from_local(
        stream: TlsStream<UnixStream>,
        peer: Peer,
        needs_rings: bool,
    ) -> io::Result<Self> {
        let (socket, rings) = end_encryption(stream, needs_rings).await?;
        Ok(Self { socket: IdleSocket::Local(socket), peer, rings })
    }

    /// Fails unless the peer's certificate allows it to be `endpoint`.
    pub(super) fn check_claim(self, endpoint: Endpoint, topology: &Topology) -> io::Result<Self> {
        match may_act_as(&self.peer.certificate, endpoint, topology) {
            true => Ok(self),
            false => Err(create_rejection(format!(
                "the certificate of {} is not valid for {endpoint}",
                self.peer.certificate.holder
            ))),
        }
    }

    pub(super) fn clone_tcp_socket(&self) -> Option<OwnedFd> {
        let IdleSocket::Tls(stream) = &self.socket else { return None };
        stream.get_ref().0.get_ref().as_fd().try_clone_to_owned().ok()
    }

    /// Registers the stream with the current runtime instead of the one that performed its
    /// handshake.
    pub(super) fn activate(self, buffer_bytes: usize) -> io::Result<ActiveStream> {
        match self.socket {
            IdleSocket::Local(socket) => Ok(Box::new(LocalStream::new(socket)?)),
            IdleSocket::Tls(mut stream) => {
                let socket = stream.get_mut().0;
                let descriptor = socket.get_ref().as_fd().try_clone_to_owned()?;
                *socket =
                    BufReader::with_capacity(buffer_bytes, TcpStream::from_std(descriptor.into())?);
                Ok(stream)
            }
        }
    }
}

/// The dialer's hello. The listener's is its `NodeId` and its world, or why it refuses.
#[derive(Serialize, Deserialize)]
pub(super) struct Hello {
    pub from: Endpoint,
    pub to: Endpoint,
    pub lane: Lane,
    world: Option<WorldId>,
    token_proof: Option<TokenProof>,
}

pub(super) async fn bind_listener(host: &str, port: u16) -> io::Result<TcpListener> {
    let address = lookup_host((host, port)).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    bind_address(address)
}

pub(super) fn bind_address(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Performs the dialer's half of the handshake. An error of kind `InvalidData` means that the
/// peer is of another cluster or version. For another world, the error wraps a `ForeignPeer`.
async fn send_hello<S: Socket>(
    socket: S,
    credentials: &Credentials,
    from: Endpoint,
    link: LinkId,
) -> io::Result<(Peer, TlsStream<S>)> {
    let mut stream = connect_tls(socket, credentials).await?;
    let world = credentials.identity.get_world();
    let certificate = check_certificate(&stream, credentials)
        .map_err(|reason| CertificateRejection { reason, is_directory_outdated: false })?;
    let token_proof =
        credentials.token_proof.clone().filter(|_| certificate.role >= CertificateRole::Manager);
    let hello = Hello { from, to: link.peer, lane: link.lane, world, token_proof };
    write_hello(&mut stream, &hello).await?;
    let reply: Result<_, String> = read_hello(&mut stream).await?;
    let (peer, peer_world) =
        reply.map_err(|reason| CertificateRejection { reason, is_directory_outdated: true })?;
    check_node(link.peer.get_node(), peer)?;
    credentials.identity.check_hello(peer, peer_world).await?;
    Ok((Peer { is_operator: certificate.role == CertificateRole::Operator, certificate }, stream))
}

/// Returns the certificate that TLS has verified, or why it is refused.
fn check_certificate<S>(
    stream: &TlsStream<S>,
    credentials: &Credentials,
) -> Result<CertificateInfo, String> {
    // An intermediate of a retired authority could have the name of a current one.
    let Some([der]) = stream.get_ref().1.peer_certificates() else {
        return Err("expected a chain of one certificate".into());
    };
    let certificate = parse_certificate(der).map_err(|_| "the certificate is malformed")?;
    match credentials.is_revoked(&certificate) {
        true => Err(format!("the certificate of {} is revoked", certificate.holder)),
        false => Ok(certificate),
    }
}

/// Performs the listener's half of the handshake.
async fn receive_hello<S: Socket>(
    socket: S,
    credentials: &Credentials,
    node: NodeId,
) -> io::Result<(Hello, Peer, TlsStream<S>)> {
    let stream = TlsAcceptor::from(credentials.get_state().server.clone()).accept(socket).await;
    let mut stream = TlsStream::from(stream.map_err(explain_tls_error)?);
    let certificate = check_certificate(&stream, credentials);
    let reply = certificate.as_ref().map(|_| (node, credentials.identity.get_world()));
    write_hello(&mut stream, &reply).await?;
    let hello: Hello = read_hello(&mut stream).await?;
    let certificate = certificate.map_err(create_rejection)?;
    check_node(hello.to.get_node(), node)?;
    let peer = hello.from.get_node();
    credentials.identity.check_hello(peer, hello.world).await?;
    let has_token = hello.token_proof.as_ref().is_some_and(|it| credentials.is_valid_proof(it));
    let required_role =
        if has_token { CertificateRole::Manager } else { CertificateRole::Operator };
    Ok((hello, Peer { is_operator: certificate.role >= required_role, certificate }, stream))
}

pub(super) async fn connect_link(
    socket: TcpStream,
    credentials: &Credentials,
    from: Endpoint,
    link: LinkId,
) -> io::Result<Stream> {
    let handshake = send_hello(configure_socket(socket)?, credentials, from, link);
    let (peer, stream) = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    Ok(Stream { socket: IdleSocket::Tls(Box::new(stream)), peer, rings: None })
}

pub(super) async fn connect_local_link(
    socket: UnixStream,
    credentials: &Credentials,
    from: Endpoint,
    link: LinkId,
) -> io::Result<Stream> {
    let handshake = async {
        let (peer, stream) = send_hello(socket, credentials, from, link).await?;
        Stream::from_local(stream, peer, false).await
    };
    timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

pub(super) async fn accept_link(
    socket: TcpStream,
    credentials: &Credentials,
    node: NodeId,
) -> io::Result<(Hello, Stream)> {
    let handshake = receive_hello(configure_socket(socket)?, credentials, node);
    let (hello, peer, stream) = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    Ok((hello, Stream { socket: IdleSocket::Tls(Box::new(stream)), peer, rings: None }))
}

pub(super) async fn accept_local_link(
    socket: UnixStream,
    credentials: &Credentials,
    node: NodeId,
) -> io::Result<(Hello, Stream)> {
    if !is_same_user(&socket) {
        return Err(create_rejection("the peer is a process of another user".into()));
    }
    let handshake = async {
        let (hello, peer, stream) = receive_hello(socket, credentials, node).await?;
        let needs_rings =
            matches!(hello.to, Endpoint::Router(_)) && hello.from.get_node().role != Role::Tool;
        Ok((hello, Stream::from_local(stream, peer, needs_rings).await?))
    };
    timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

fn create_rejection(reason: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}

/// Every read bypasses the one-byte buffer, so [`Stream::activate`] can replace it without data loss.
fn configure_socket(socket: TcpStream) -> io::Result<BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    let options = SockRef::from(&socket);
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_PERIOD);
    options.set_tcp_keepalive(&keepalive.with_interval(ACKNOWLEDGEMENT_TIMEOUT))?;
    #[cfg(target_os = "linux")]
    options.set_tcp_user_timeout(Some(ACKNOWLEDGEMENT_TIMEOUT))?;
    worldcut_client::tcp::shorten_retransmission_timeout(&socket);
    Ok(BufReader::with_capacity(1, socket))
}

/// Writes the protocol version, and then `value`, whose encoding may depend on the version.
async fn write_hello(stream: &mut impl Socket, value: &impl Serialize) -> io::Result<()> {
    let value = codec::encode(value);
    let length = u16::try_from(value.len()).map_err(io::Error::other)?;
    let bytes = [&PROTOCOL_VERSION.to_be_bytes()[..], &length.to_be_bytes(), &value].concat();
    stream.write_all(&bytes).await?;
    stream.flush().await
}

async fn read_hello<T: DeserializeOwned>(stream: &mut impl Socket) -> io::Result<T> {
    let version = stream.read_u32().await.map_err(explain_tls_error)?;
    if version != PROTOCOL_VERSION {
        return Err(create_rejection(format!(
            "the peer has protocol version {version}, but this node has {PROTOCOL_VERSION}"
        )));
    }
    let mut value = vec![0; stream.read_u16().await?.into()];
    stream.read_exact(&mut value).await?;
    codec::decode(&value).map_err(|error| create_rejection(error.to_string()))
}

fn check_node(expected: NodeId, actual: NodeId) -> io::Result<()> {
    match expected == actual {
        true => Ok(()),
        false => Err(create_rejection(format!("{actual} listens at the address of {expected}"))),
    }
}
