//! The files of a `credentials/` directory.

use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result};
use aws_lc_rs::digest::{SHA256, digest};
use base64::prelude::{BASE64_STANDARD, Engine};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use worldcut_core::protocol::trust::Trust;

use super::authority::parse_certificate;
use super::trust_file::{read_trust, read_trust_copy};
use crate::runtime::write_durably;

/// The first authority's certificate. It never changes, so it also identifies the cluster.
pub(crate) const AUTHORITY_FILE: &str = "ca.pem";
pub(crate) const ADMIN_TOKEN_FILE: &str = "admin-token";
pub(super) const AUTHORITY_KEY_FILE: &str = "authority.key";
/// A certificate and its key, in one file so that they are replaced together.
pub(super) const IDENTITY_FILE: &str = "identity.pem";
/// What a directory of an earlier release has instead of [`IDENTITY_FILE`].
pub(crate) const SHARED_IDENTITY_FILES: [&str; 2] = ["member.pem", "member.key"];
pub(super) const TRUST_FILE: &str = "trust.json";
/// A second [`TRUST_FILE`] in the cluster directory, which outlasts a replacement of `credentials/`.
pub(crate) const TRUST_COPY_FILE: &str = "trust-copy.json";
/// The [`TRUST_FILE`] that `install-directory` replaced on a host without a [`TRUST_COPY_FILE`].
const PREVIOUS_TRUST_FILE: &str = "trust-previous.json";
/// What a machine has instead of [`ADMIN_TOKEN_FILE`].
const TOKEN_VERIFIER_FILE: &str = "admin-token.verifier";

/// The hash of the admin token. A manager that was sent the token shows this to the leader.
pub(crate) type TokenProof = [u8; 32];

#[derive(Clone, PartialEq)]
pub(super) struct CredentialFiles {
    pub identity_pem: String,
    pub trust: Trust,
    /// The hash of the [`TokenProof`].
    pub token_verifier: Option<String>,
}

impl CredentialFiles {
    pub(super) fn read(directory: &Path) -> Result<Self> {
        let read_optional = |name| read_optional_file(&directory.join(name));
        let read = |name| {
            read_optional(name)?.with_context(|| format!("{} has no {name}", directory.display()))
        };
        let identity_pem = match read_optional(IDENTITY_FILE)? {
            Some(pem) => pem,
            None => Result::<Vec<_>>::from_iter(SHARED_IDENTITY_FILES.map(read))
                .map(|parts| parts.join("\n"))
                .or_else(|_| read(IDENTITY_FILE))?,
        };
        let mut trust = read_trust(&directory.join(TRUST_FILE))?;
        let first_pem = read(AUTHORITY_FILE)?;
        let first = CertificateDer::from_pem_slice(first_pem.as_bytes())
            .with_context(|| format!("invalid {}", directory.join(AUTHORITY_FILE).display()))?;
        trust.authorities.entry(parse_certificate(&first)?.authority).or_insert(first_pem);
        // `install-directory` does not validate this file, and a renewal must repair a damaged one.
        if let Ok(previous) = read_trust_copy(&directory.join(PREVIOUS_TRUST_FILE), &trust) {
            trust.merge(&previous);
        }
        let token_verifier = match read_optional(TOKEN_VERIFIER_FILE)? {
            None => read_optional(ADMIN_TOKEN_FILE)?.map(|token| hash_proof(&hash_token(&token))),
            verifier => verifier,
        };
        Ok(Self { identity_pem, trust, token_verifier })
    }

    pub(super) fn write_token_verifier(&self, directory: &Path) -> Result<()> {
        let verifier = self.token_verifier.as_deref().unwrap_or_default();
        write_durably(&directory.join(TOKEN_VERIFIER_FILE), verifier)
    }
}

/// Like [`read_text_file`], but also returns `None` if the file is blank.
pub(crate) fn read_optional_file(path: &Path) -> Result<Option<String>> {
    Ok(read_text_file(path)?.filter(|text| !text.is_empty()))
}

/// Returns the text without what editors add: a byte order mark, carriage returns and surrounding
/// white space. Returns `None` if the file is absent.
pub(super) fn read_text_file(path: &Path) -> Result<Option<String>> {
    let text = match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.with_context(|| format!("cannot read credentials {}", path.display()))?,
    };
    Ok(Some(text.trim_start_matches('\u{feff}').trim().replace('\r', "")))
}

pub(super) fn hash_token(token: &str) -> TokenProof {
    digest(&SHA256, token.as_bytes()).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

pub(super) fn hash_proof(proof: &TokenProof) -> String {
    BASE64_STANDARD.encode(digest(&SHA256, proof))
}
