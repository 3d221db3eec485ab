//! The files of a `credentials/` directory.

use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use worldcut_protocol::protocol::trust::{CertificateRole, Trust};

use super::FIRST_OPERATOR;
use super::admin_token::compute_verifier;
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
pub(crate) const TRUST_FILE: &str = "trust.json";
/// A second [`TRUST_FILE`] in the cluster directory, which outlasts a replacement of `credentials/`.
pub(crate) const TRUST_COPY_FILE: &str = "trust-copy.json";
/// The [`TRUST_FILE`] that `install-directory` replaced on a host without a [`TRUST_COPY_FILE`].
const PREVIOUS_TRUST_FILE: &str = "trust-previous.json";
/// What a machine has instead of [`ADMIN_TOKEN_FILE`].
const TOKEN_VERIFIER_FILE: &str = "admin-token.verifier";
/// The same beside a personal token, so that the directory can issue machines' directories.
pub(super) const OPERATOR_VERIFIER_FILE: &str = "cluster-token.verifier";
/// The verifiers of the tokens that an operator has replaced in this directory, one per line.
pub(super) const REPLACED_VERIFIERS_FILE: &str = "replaced-verifiers";

#[derive(Clone, PartialEq)]
pub(super) struct CredentialFiles {
    pub identity_pem: String,
    pub trust: Trust,
    /// The name of the authority in [`AUTHORITY_FILE`].
    pub first_authority: String,
    /// The double hash of the cluster's admin token.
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
        let first_authority = parse_certificate(&first)?.authority;
        ensure!(
            trust.authorities.is_empty() || trust.authorities.contains_key(&first_authority),
            "{} belongs to another cluster than {AUTHORITY_FILE}, since it lacks {first_authority}",
            directory.join(TRUST_FILE).display()
        );
        trust.authorities.entry(first_authority.clone()).or_insert(first_pem);
        // `install-directory` does not validate this file, and a renewal must repair a damaged one.
        if let Ok(previous) = read_trust_copy(&directory.join(PREVIOUS_TRUST_FILE), &trust) {
            trust.merge(&previous);
        }
        let replaced = read_optional(REPLACED_VERIFIERS_FILE)?.unwrap_or_default();
        trust.revoked_admin_tokens.extend(replaced.split_whitespace().map(String::from));
        let certificate = CertificateDer::from_pem_slice(identity_pem.as_bytes()).ok();
        let certificate = certificate.and_then(|der| parse_certificate(&der).ok());
        let is_first_operator = certificate.is_some_and(|it| it.holder == FIRST_OPERATOR.0);
        let token_verifier = read_optional(TOKEN_VERIFIER_FILE)?
            .or(read_optional(ADMIN_TOKEN_FILE)?
                .and_then(|token| compute_verifier(&token, is_first_operator)))
            .or(read_optional(OPERATOR_VERIFIER_FILE)?);
        Ok(Self { identity_pem, trust, first_authority, token_verifier })
    }

    pub(super) fn write_token_verifier(
        &self,
        directory: &Path,
        role: CertificateRole,
    ) -> Result<()> {
        let name = match role {
            CertificateRole::Operator => OPERATOR_VERIFIER_FILE,
            _ => TOKEN_VERIFIER_FILE,
        };
        write_durably(&directory.join(name), self.token_verifier.as_deref().unwrap_or_default())
    }
}

/// Like [`read_text_file`], but also returns `None` if the file is blank.
pub(crate) fn read_optional_file(path: &Path) -> Result<Option<String>> {
    Ok(read_text_file(path)?.filter(|text| !text.is_empty()))
}

/// Returns the text without what editors add: byte order marks, carriage returns and surrounding
/// white space. Returns `None` if the file is absent.
pub(super) fn read_text_file(path: &Path) -> Result<Option<String>> {
    let text = match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.with_context(|| format!("cannot read credentials {}", path.display()))?,
    };
    Ok(Some(text.replace(['\u{feff}', '\r'], "").trim().into()))
}
