//! A handshake that failed because of a certificate, so the peer runs but its state is unknown.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustls::client::ResolvesClientCert;
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, ClientConfig, SignatureScheme};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{TlsConnector, TlsStream};

use crate::runtime::credentials::{Credentials, MEMBER_NAME};

/// Why a peer and this process do not accept each other's certificates.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{reason}")]
pub struct CertificateRejection {
    pub(crate) reason: String,
    /// This directory's certificate is revoked, or it lacks the authority of the peer's.
    pub(crate) is_directory_outdated: bool,
}

impl From<CertificateRejection> for io::Error {
    fn from(rejection: CertificateRejection) -> Self {
        Self::new(io::ErrorKind::InvalidData, rejection)
    }
}

/// Records whether a listener's certificate request names this cluster's first authority. Every
/// member's does, even after a rotation. The request is unauthenticated, and so grants nothing.
#[derive(Debug)]
struct MembershipRecorder {
    resolver: Arc<dyn ResolvesClientCert>,
    first_authority: String,
    is_member: AtomicBool,
}

impl ResolvesClientCert for MembershipRecorder {
    fn resolve(
        &self,
        subjects: &[&[u8]],
        schemes: &[SignatureScheme],
    ) -> Option<Arc<CertifiedKey>> {
        let has_name = |der: &&[u8]| String::from_utf8_lossy(der).contains(&self.first_authority);
        self.is_member.store(subjects.iter().any(has_name), Ordering::Relaxed);
        self.resolver.resolve(subjects, schemes)
    }

    fn has_certs(&self) -> bool {
        self.resolver.has_certs()
    }
}

/// Performs a client's TLS handshake. Its error distinguishes a missed rotation from another cluster.
pub(super) async fn connect_tls<S: AsyncRead + AsyncWrite + Unpin>(
    socket: S,
    credentials: &Credentials,
) -> io::Result<TlsStream<S>> {
    let mut config = ClientConfig::clone(&credentials.get_state().client);
    let recorder = Arc::new(MembershipRecorder {
        resolver: config.client_auth_cert_resolver,
        first_authority: credentials.get_first_authority(),
        is_member: AtomicBool::new(false),
    });
    config.client_auth_cert_resolver = recorder.clone();
    let name = MEMBER_NAME.try_into().expect("MEMBER_NAME is a DNS name");
    let stream = TlsConnector::from(Arc::new(config)).connect(name, socket).await;
    stream.map(TlsStream::from).map_err(|error| {
        let cause = error.get_ref().and_then(|error| error.downcast_ref());
        if cause == Some(&rustls::Error::InvalidCertificate(CertificateError::UnknownIssuer))
            && recorder.is_member.load(Ordering::Relaxed)
        {
            return build_rejection(&error, true);
        }
        explain_tls_error(error)
    })
}

pub(super) fn explain_tls_error(error: io::Error) -> io::Error {
    if error.kind() == io::ErrorKind::InvalidData { build_rejection(&error, false) } else { error }
}

fn build_rejection(error: &io::Error, is_directory_outdated: bool) -> io::Error {
    let reason = format!("the peer is not a member of this cluster ({error})");
    CertificateRejection { reason, is_directory_outdated }.into()
}
