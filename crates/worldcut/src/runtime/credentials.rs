//! The certificates with which the nodes and tools of one cluster authenticate each other.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use super::identity::WorldIdentity;

/// The name in the certificate. It proves membership; the handshake names the node.
pub(super) const MEMBER_NAME: &str = "member.worldcut.invalid";

pub(crate) const AUTHORITY_FILE: &str = "ca.pem";
const CERTIFICATE_FILE: &str = "member.pem";
const KEY_FILE: &str = "member.key";

/// What a process presents in a handshake: the mutual TLS 1.3 certificate that all members of a
/// cluster share, and the id of its world. Copies of one cluster directory differ only in the id.
#[derive(Clone)]
pub struct Credentials {
    pub(super) client: Arc<ClientConfig>,
    pub(super) server: Arc<ServerConfig>,
    pub(crate) identity: Arc<WorldIdentity>,
}

impl Credentials {
    /// Creates a certificate authority and a member certificate in `directory`. The key of the
    /// authority is discarded. Fails if `directory` already has credentials.
    pub fn generate(directory: &Path) -> Result<Self> {
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.distinguished_name.push(DnType::CommonName, "worldcut cluster authority");
        let authority_key = KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
        let authority = CertifiedIssuer::self_signed(parameters, authority_key)?;
        let key = KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
        let certificate =
            CertificateParams::new([MEMBER_NAME.to_owned()])?.signed_by(&key, &authority)?;

        fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        for (name, pem) in [
            (AUTHORITY_FILE, authority.pem()),
            (CERTIFICATE_FILE, certificate.pem()),
            (KEY_FILE, key.serialize_pem()),
        ] {
            let path = directory.join(name);
            let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path);
            file.and_then(|mut file| file.write_all(pem.as_bytes()).and_then(|()| file.sync_all()))
                .with_context(|| format!("cannot create {}", path.display()))?;
        }
        Self::load(directory)
    }

    /// Reads the files that [`Credentials::generate`] wrote.
    pub fn load(directory: &Path) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(read_pem(&directory.join(AUTHORITY_FILE))?)?;
        let roots = Arc::new(roots);
        let chain: Vec<CertificateDer> = vec![read_pem(&directory.join(CERTIFICATE_FILE))?];
        let key: PrivateKeyDer = read_pem(&directory.join(KEY_FILE))?;
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![aws_lc_rs::kx_group::X25519],
            ..aws_lc_rs::default_provider()
        });

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        client.resumption = rustls::client::Resumption::disabled();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(chain, key)?;
        server.send_tls13_tickets = 0;
        Ok(Self { client: Arc::new(client), server: Arc::new(server), identity: Arc::default() })
    }
}

fn read_pem<T: PemObject>(path: &Path) -> Result<T> {
    T::from_pem_file(path).with_context(|| format!("cannot read credentials {}", path.display()))
}
