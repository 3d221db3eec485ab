//! A handshake that failed because of a certificate, so the peer runs but its state is unknown.

use std::io;

use rustls::CertificateError;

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

pub(super) fn explain_tls_error(error: io::Error) -> io::Error {
    if error.kind() != io::ErrorKind::InvalidData {
        return error;
    }
    let cause = error.get_ref().and_then(|error| error.downcast_ref());
    let is_directory_outdated =
        matches!(cause, Some(rustls::Error::InvalidCertificate(CertificateError::UnknownIssuer)));
    let reason = format!("the peer is not a member of this cluster ({error})");
    CertificateRejection { reason, is_directory_outdated }.into()
}
