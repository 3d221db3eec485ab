//! The certificate with which a gateway serves `wss://`.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;
use worldcut_core::settings::GatewaySettings;

/// Returns `None` if the gateway serves `ws://`.
pub(super) fn load_acceptor(settings: &GatewaySettings) -> Result<Option<TlsAcceptor>> {
    let (chain_path, key_path) = match (&settings.tls_certificate, &settings.tls_key) {
        (Some(chain_path), Some(key_path)) => (chain_path, key_path),
        (None, None) => return Ok(None),
        _ => bail!("gateway.tls_certificate and gateway.tls_key must be set together"),
    };
    let chain = CertificateDer::pem_file_iter(chain_path)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read gateway.tls_certificate {}", chain_path.display()))?;
    let key = PrivateKeyDer::from_pem_file(key_path)
        .with_context(|| format!("cannot read gateway.tls_key {}", key_path.display()))?;
    let config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .context("gateway.tls_key does not belong to gateway.tls_certificate")?;
    Ok(Some(TlsAcceptor::from(Arc::new(config))))
}
