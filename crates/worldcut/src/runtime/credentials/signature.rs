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
    let (certificate, key) = parse_identity(identity_pem)?;
    let key = any_supported_type(&key)?;
    let signer = key.choose_scheme(&[SignatureScheme::ED25519]).context("not an Ed25519 key")?;
    let signature = BASE64_STANDARD.encode(signer.sign(message.as_bytes())?);
    Ok(CertifiedSignature { certificate, signature })
}

fn parse_identity(pem: &str) -> Result<(String, PrivateKeyDer<'static>)> {
    let certificate = BASE64_STANDARD.encode(CertificateDer::from_pem_slice(pem.as_bytes())?);
    Ok((certificate, PrivateKeyDer::from_pem_slice(pem.as_bytes())?))
}

impl Credentials {
    #[cfg(test)]
    pub(crate) fn sign_message(&self, message: &str) -> Result<CertifiedSignature> {
        sign_message(&self.get_state().files.identity_pem, message)
    }

    /// Returns this directory's certificate in Base64, and its private key.
    pub(crate) fn get_certified_key(&self) -> Result<(String, PrivateKeyDer<'static>)> {
        parse_identity(&self.get_state().files.identity_pem)
    }

    /// Returns the certificate that signed `message`, if it is an operator's and is valid at `now`.
    pub(crate) fn verify_operator_signature(
        &self,
        message: &str,
        signed: &CertifiedSignature,
        now: SystemTime,
    ) -> Result<CertificateInfo> {
        let (certificate, public_key) =
            self.verify_operator_certificate(&signed.certificate, now)?;
        let holder = &certificate.holder;
        UnparsedPublicKey::new(&ED25519, public_key)
            .verify(message.as_bytes(), &BASE64_STANDARD.decode(&signed.signature)?)
            .map_err(|_| anyhow!("the signature is not by the certificate of {holder}"))?;
        Ok(certificate)
    }

    /// Returns the fields and the public key of the certificate in the Base64 text `encoded`, if it
    /// is an operator's and is valid at `now`.
    pub(crate) fn verify_operator_certificate(
        &self,
        encoded: &str,
        now: SystemTime,
    ) -> Result<(CertificateInfo, Vec<u8>)> {
        let der = CertificateDer::from(BASE64_STANDARD.decode(encoded)?);
        let now = UnixTime::since_unix_epoch(now.duration_since(SystemTime::UNIX_EPOCH)?);
        self.get_state().verifier.verify_client_cert(&der, &[], now)?;
        let certificate = parse_certificate(&der)?;
        let holder = &certificate.holder;
        ensure!(certificate.role == CertificateRole::Operator, "{holder} is not an operator");
        ensure!(!self.is_revoked(&certificate), "the certificate of {holder} is revoked");
        let (_, parsed) = x509_parser::parse_x509_certificate(&der)?;
        Ok((certificate, parsed.public_key().subject_public_key.data.to_vec()))
    }
}
