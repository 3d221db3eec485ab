//! Signatures by an operator's certificate, for requests that arrive without mutual TLS.

use std::time::SystemTime;

use anyhow::{Context, Result, anyhow, ensure};
use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use base64::prelude::{BASE64_STANDARD, Engine};
use rustls::SignatureScheme;
use rustls::crypto::aws_lc_rs::sign::any_supported_type;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use serde::{Deserialize, Serialize};
use worldcut_protocol::protocol::trust::{CertificateInfo, CertificateRole};

use super::Credentials;
use super::authority::parse_certificate;

/// Both fields are in Base64.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CertifiedSignature {
    certificate: String,
    signature: String,
}

/// Signs `message`, which must not start like the signed text of a TLS handshake: with spaces.
pub(super) fn sign_message(identity_pem: &str, message: &str) -> Result<CertifiedSignature> {
    let pem = identity_pem.as_bytes();
    let key = any_supported_type(&PrivateKeyDer::from_pem_slice(pem)?)?;
    let signer = key.choose_scheme(&[SignatureScheme::ED25519]).context("not an Ed25519 key")?;
    Ok(CertifiedSignature {
        certificate: BASE64_STANDARD.encode(CertificateDer::from_pem_slice(pem)?),
        signature: BASE64_STANDARD.encode(signer.sign(message.as_bytes())?),
    })
}

impl Credentials {
    pub(crate) fn sign_message(&self, message: &str) -> Result<CertifiedSignature> {
        sign_message(&self.get_state().files.identity_pem, message)
    }

    /// Returns the certificate that signed `message`, if it is an operator's and is valid at `now`.
    pub(crate) fn verify_operator_signature(
        &self,
        message: &str,
        signed: &CertifiedSignature,
        now: SystemTime,
    ) -> Result<CertificateInfo> {
        let der = CertificateDer::from(BASE64_STANDARD.decode(&signed.certificate)?);
        let now = UnixTime::since_unix_epoch(now.duration_since(SystemTime::UNIX_EPOCH)?);
        self.get_state().verifier.verify_client_cert(&der, &[], now)?;
        let certificate = parse_certificate(&der)?;
        let holder = &certificate.holder;
        ensure!(certificate.role == CertificateRole::Operator, "{holder} is not an operator");
        ensure!(!self.is_revoked(&certificate), "the certificate of {holder} is revoked");
        let (_, parsed) = x509_parser::parse_x509_certificate(&der)?;
        UnparsedPublicKey::new(&ED25519, &parsed.public_key().subject_public_key.data)
            .verify(message.as_bytes(), &BASE64_STANDARD.decode(&signed.signature)?)
            .map_err(|_| anyhow!("the signature is not by the certificate of {holder}"))?;
        Ok(certificate)
    }
}
