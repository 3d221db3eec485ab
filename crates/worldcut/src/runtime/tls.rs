//! The operator's certificate for a public port: a gateway's `wss://` or a manager's `https://`.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, ServerConfig, SignatureScheme};
use tokio_rustls::TlsAcceptor;

/// Returns the sections of type `T`, of which there is at least one. A byte order mark would hide
/// the section after it, also in the middle of concatenated files.
pub(super) fn read_pem_sections<T: PemObject>(path: &Path) -> Result<Vec<T>> {
    let text = String::from_utf8_lossy(&std::fs::read(path)?).replace('\u{feff}', "");
    let sections = T::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>()?;
    ensure!(!sections.is_empty(), "the file has no PEM section of that type");
    Ok(sections)
}

/// Loads the settings `tls_certificate` and `tls_key` of `section`, unless both are absent.
pub(crate) fn load_acceptor(
    section: &str,
    certificate: &Option<PathBuf>,
    key: &Option<PathBuf>,
) -> Result<Option<TlsAcceptor>> {
    let (chain_path, key_path) = match (certificate, key) {
        (Some(chain_path), Some(key_path)) => (chain_path, key_path),
        (None, None) => return Ok(None),
        _ => bail!("{section}.tls_certificate and {section}.tls_key must be set together"),
    };
    let chain = read_pem_sections::<CertificateDer>(chain_path).with_context(|| {
        format!("cannot read {section}.tls_certificate {}", chain_path.display())
    })?;
    let key = read_pem_sections::<PrivateKeyDer>(key_path)
        .with_context(|| format!("cannot read {section}.tls_key {}", key_path.display()))?
        .remove(0);
    let config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .with_context(|| {
            format!("{section}.tls_key does not belong to {section}.tls_certificate")
        })?;
    Ok(Some(TlsAcceptor::from(Arc::new(config))))
}

/// Returns a configuration that accepts the first certificate of `chain_path` under any name, and
/// any other that the system trusts. Commands reach a gateway at its host's address, which a
/// certificate for the game's public name does not cover.
pub(crate) fn load_client_config(chain_path: &Path) -> Result<Arc<ClientConfig>> {
    let pinned = read_pem_sections::<CertificateDer>(chain_path)
        .with_context(|| format!("cannot read the certificate {}", chain_path.display()))?
        .remove(0);
    let mut roots = RootCertStore::empty();
    // The verifier needs one root, even on a host that has none.
    roots.add(pinned.clone())?;
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    let provider = Arc::new(aws_lc_rs::default_provider());
    let standard = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone());
    let verifier = PinningVerifier { pinned, standard: standard.build()? };
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    let builder = builder.dangerous().with_custom_certificate_verifier(Arc::new(verifier));
    Ok(Arc::new(builder.with_no_client_auth()))
}

/// The handshake's signature still proves that the peer has the key of `pinned`.
#[derive(Debug)]
struct PinningVerifier {
    pinned: CertificateDer<'static>,
    standard: Arc<WebPkiServerVerifier>,
}

impl ServerCertVerifier for PinningVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if *certificate == self.pinned {
            return Ok(ServerCertVerified::assertion());
        }
        self.standard.verify_server_cert(certificate, intermediates, name, ocsp_response, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.standard.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.standard.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.standard.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_byte_order_mark_is_ignored_and_a_file_without_a_certificate_is_named() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let generated = rcgen::generate_simple_self_signed(["localhost".to_owned()])?;
        let [chain, key] = ["chain.pem", "key.pem"].map(|name| directory.path().join(name));
        std::fs::write(&chain, format!("\u{feff}{}", generated.cert.pem()))?;
        std::fs::write(&key, format!("\u{feff}{}", generated.signing_key.serialize_pem()))?;
        load_client_config(&chain)?;
        let key = Some(key);
        assert!(load_acceptor("gateway", &Some(chain), &key)?.is_some());
        let error = load_acceptor("gateway", &key, &key).err().unwrap();
        assert!(error.to_string().contains("cannot read gateway.tls_certificate"), "{error}");
        Ok(())
    }
}
