//! The operator's certificate for a public port: a gateway's `wss://` or a manager's `https://`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;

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
    let chain =
        CertificateDer::pem_file_iter(chain_path).and_then(Iterator::collect).with_context(
            || format!("cannot read {section}.tls_certificate {}", chain_path.display()),
        )?;
    let key = PrivateKeyDer::from_pem_file(key_path)
        .with_context(|| format!("cannot read {section}.tls_key {}", key_path.display()))?;
    let config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .with_context(|| {
            format!("{section}.tls_key does not belong to {section}.tls_certificate")
        })?;
    Ok(Some(TlsAcceptor::from(Arc::new(config))))
}
