//! The certificates with which the nodes and tools of one cluster authenticate each other.

pub(crate) mod admin_token;
pub(crate) mod authority;
pub(crate) mod files;
pub(crate) mod signature;
#[cfg(test)]
mod tests;
mod token_replacement;
mod trust_file;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::thread::{self, Thread};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::sync::watch;
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::protocol::trust::{CertificateInfo, CertificateRole, TokenKeys, Trust};

use self::admin_token::{TokenProof, renew_token, write_personal_token};
use self::authority::{Authority, DEFAULT_CERTIFICATE_LIFETIME, get_unix_time, parse_certificate};
use self::files::{AUTHORITY_FILE, CredentialFiles, TRUST_FILE};
use self::trust_file::{read_trust_copy, save_trust, write_trust};
use super::identity::WorldIdentity;
use super::write_durably;

/// The DNS name in every certificate. It proves membership; the subject names the holder.
pub(super) const MEMBER_NAME: &str = "member.worldcut.invalid";

/// The holder and role of the certificate beside the authority's key.
pub(crate) const FIRST_OPERATOR: (&str, CertificateRole) = ("operator", CertificateRole::Operator);

const RELOAD_PERIOD: Duration = Duration::from_secs(1);

/// What a process presents and accepts in a handshake: certificates for mutual TLS 1.3, which follow
/// the files of its directory, and the id of its world.
#[derive(Clone)]
pub struct Credentials {
    shared: Arc<Shared>,
    reload_thread: Thread,
    pub(super) token_proof: Option<TokenProof>,
    pub(crate) identity: Arc<WorldIdentity>,
}

struct Shared {
    directory: PathBuf,
    trust_copy_path: Option<PathBuf>,
    current: watch::Sender<Arc<TlsState>>,
    /// Every entry that this process has read or received.
    known_trust: Mutex<Trust>,
    /// The role that each node last reported to this manager.
    reported_roles: Mutex<BTreeMap<NodeId, CertificateRole>>,
    reload_lock: Mutex<()>,
}

/// One version of the files, ready for handshakes.
pub(super) struct TlsState {
    files: CredentialFiles,
    is_saved: bool,
    verifier: Arc<dyn ClientCertVerifier>,
    pub certificate: CertificateInfo,
    pub trust_hash: u64,
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
}

impl Credentials {
    /// Creates a certificate authority and an operator's certificate in `directory`. Fails if it
    /// already has credentials.
    pub fn generate(directory: &Path) -> Result<Self> {
        let (authority, path) = (Authority::generate()?, directory.join(AUTHORITY_FILE));
        ensure!(!path.exists(), "cannot create credentials, because {} exists", path.display());
        std::fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        write_durably(&path, &authority.build_certificate()?)?;
        authority.save(directory)?;
        let lifetime = DEFAULT_CERTIFICATE_LIFETIME;
        authority.issue_certificate(directory, FIRST_OPERATOR, lifetime, &Trust::default())?;
        Self::load(directory)
    }

    /// Reads `directory` now, and again every second until the last clone is dropped.
    pub fn load(directory: &Path) -> Result<Self> {
        Self::load_with_trust_copy(directory, None)
    }

    /// Like [`Self::load`], and also keeps the revocations in the file `trust_copy_path`.
    pub(crate) fn load_with_trust_copy(
        directory: &Path,
        trust_copy_path: Option<PathBuf>,
    ) -> Result<Self> {
        let mut files = CredentialFiles::read(directory)?;
        if let Some(path) = &trust_copy_path {
            files.trust.merge(&read_trust_copy(path, &files.trust)?);
        }
        let state = TlsState::new(files, true)
            .with_context(|| format!("invalid certificate or key in {}", directory.display()))?;
        token_replacement::record_first_verifier(directory, &state);
        let shared = Arc::new(Shared {
            directory: directory.to_owned(),
            trust_copy_path,
            known_trust: Mutex::new(state.files.trust.clone()),
            current: watch::Sender::new(Arc::new(state)),
            reported_roles: Mutex::default(),
            reload_lock: Mutex::default(),
        });
        let weak = Arc::downgrade(&shared);
        let builder = thread::Builder::new().name("credentials".into());
        let reload_thread = builder.spawn(move || reload_periodically(&weak))?.thread().clone();
        Ok(Self { shared, reload_thread, token_proof: None, identity: Arc::default() })
    }

    /// Applies changed files and merged trust before it returns.
    pub(crate) fn reload(&self) -> Result<()> {
        self.shared.reload()
    }

    /// Returns the certificate after any renewal that is due.
    pub(crate) fn get_renewed_certificate(&self) -> CertificateInfo {
        // The reload thread reports a failure.
        if let Ok(true) = self.shared.renew_certificate() {
            _ = self.reload();
        }
        self.get_certificate()
    }

    pub(super) fn get_state(&self) -> Arc<TlsState> {
        self.shared.current.borrow().clone()
    }

    pub(crate) fn get_certificate(&self) -> CertificateInfo {
        self.get_state().certificate.clone()
    }

    pub(crate) fn get_first_authority(&self) -> String {
        self.get_state().files.first_authority.clone()
    }

    pub(crate) fn get_trust(&self) -> Trust {
        self.get_state().files.trust.clone()
    }

    pub(crate) fn get_token_keys(&self) -> TokenKeys {
        self.get_state().files.trust.token_keys.clone()
    }

    /// Saves `public_key` as a key of client tokens, with this directory's holder as an owner.
    pub(crate) fn add_token_key(&self, public_key: &str) -> Result<()> {
        let mut trust = self.get_trust();
        let owners = trust.token_keys.owners.entry(public_key.into()).or_default();
        owners.insert(self.get_certificate().holder);
        self.merge_trust(&trust);
        self.reload()
    }

    /// Starts to apply and save `trust`, without blocking. Returns whether both are already done.
    pub(crate) fn merge_trust(&self, trust: &Trust) -> bool {
        if self.shared.known_trust.lock().unwrap().merge(trust) {
            self.reload_thread.unpark();
        }
        self.has_trust(trust) && self.get_state().is_saved
    }

    /// Returns whether every entry of `trust` is in effect, saved or not.
    pub(super) fn has_trust(&self, trust: &Trust) -> bool {
        !self.get_trust().merge(trust)
    }

    pub(super) fn is_revoked(&self, certificate: &CertificateInfo) -> bool {
        self.get_state().files.trust.is_revoked(certificate)
    }

    pub(crate) async fn wait_until_revoked(&self, certificate: &CertificateInfo) {
        let mut receiver = self.shared.current.subscribe();
        _ = receiver.wait_for(|state| state.files.trust.is_revoked(certificate)).await;
    }

    /// Adds to `directory`, which has a new certificate with `role`, the files with which its holder
    /// checks peers, and an operator's admin token.
    pub(crate) fn complete_directory(&self, directory: &Path, role: CertificateRole) -> Result<()> {
        let files = &self.get_state().files;
        files.write_token_verifier(directory, role)?;
        write_trust(&directory.join(TRUST_FILE), &files.trust)?;
        if role == CertificateRole::Operator {
            write_personal_token(directory, &CredentialFiles::read(directory)?)?;
        }
        Ok(())
    }

    pub(super) fn record_role(&self, node: NodeId, role: CertificateRole) {
        self.shared.reported_roles.lock().unwrap().insert(node, role);
    }

    pub(crate) fn get_reported_role(&self, node: NodeId) -> Option<CertificateRole> {
        self.shared.reported_roles.lock().unwrap().get(&node).copied()
    }
}

/// A failure leaves the previous certificate in use, since the files may be in the middle of a copy.
fn reload_periodically(shared: &Weak<Shared>) {
    let mut previous_error = None;
    while let Some(shared) = shared.upgrade() {
        let result = shared.renew_certificate().and(shared.reload());
        drop(shared);
        let error = result.err().map(|error| format!("{error:#}"));
        if let Some(error) = error.as_ref().filter(|_| error != previous_error) {
            tracing::warn!("cannot update the credentials: {error}");
        }
        previous_error = error;
        thread::park_timeout(RELOAD_PERIOD);
    }
}

impl Shared {
    fn reload(&self) -> Result<()> {
        let _guard = self.reload_lock.lock().unwrap();
        let old = self.current.borrow().clone();
        let read = CredentialFiles::read(&self.directory);
        let copy = self.trust_copy_path.as_ref().map(|it| read_trust_copy(it, &old.files.trust));
        // A revocation takes effect despite an unreadable file or a full disk.
        let trust = {
            let mut known_trust = self.known_trust.lock().unwrap();
            for stored in read.iter().map(|files| &files.trust).chain(copy.iter().flatten()) {
                known_trust.merge(stored);
            }
            known_trust.clone()
        };
        let mut saved = self.trust_copy_path.iter().try_for_each(|path| save_trust(path, &trust));
        if read.is_ok() {
            saved = saved.and(save_trust(&self.directory.join(TRUST_FILE), &trust));
        }
        let is_saved = read.is_ok() && saved.is_ok();
        let apply_files = |files| -> Result<()> {
            let files = CredentialFiles { trust: trust.clone(), ..files };
            if files != old.files || is_saved != old.is_saved {
                self.current.send_replace(Arc::new(TlsState::new(files, is_saved)?));
            }
            Ok(())
        };
        let applied = read.and_then(apply_files);
        if applied.is_err() {
            apply_files(old.files.clone())?;
        }
        applied.and(saved)?;
        let state = self.current.borrow().clone();
        renew_token(&self.directory, &state)
    }

    /// Renews a certificate past half of its lifetime, if the key that signed it is beside it.
    /// Returns whether it did.
    fn renew_certificate(&self) -> Result<bool> {
        let state = self.current.borrow().clone();
        let (old, trust) = (&state.certificate, &state.files.trust);
        let lifetime = DEFAULT_CERTIFICATE_LIFETIME;
        if old.expiry_unix_time_s < (get_unix_time() + lifetime / 2).as_secs()
            && !trust.is_revoked(old)
            && let Some(authority) = Authority::load(&self.directory)?
            && authority.get_name() == old.authority
        {
            authority.issue_certificate(
                &self.directory,
                (&old.holder, old.role),
                lifetime,
                trust,
            )?;
            return Ok(true);
        }
        Ok(false)
    }
}

impl TlsState {
    fn new(files: CredentialFiles, is_saved: bool) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        let authorities = files.trust.authorities.values();
        roots.add_parsable_certificates(
            authorities.flat_map(|pem| CertificateDer::from_pem_slice(pem.as_bytes())),
        );
        let roots = Arc::new(roots);
        let chain = vec![CertificateDer::from_pem_slice(files.identity_pem.as_bytes())?];
        let key = PrivateKeyDer::from_pem_slice(files.identity_pem.as_bytes())?;
        let certificate = parse_certificate(&chain[0])?;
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
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(chain, key)?;
        server.send_tls13_tickets = 0;
        let (client, server) = (Arc::new(client), Arc::new(server));
        let trust_hash = files.trust.compute_hash();
        Ok(Self { files, is_saved, verifier, certificate, trust_hash, client, server })
    }
}
