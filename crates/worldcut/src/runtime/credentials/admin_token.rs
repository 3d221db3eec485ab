//! The bearer tokens of the HTTP admin API: the cluster's own, of which hosts have a hash, and each
//! issued operator's personal one, which is a signature by that operator's certificate.

use std::path::Path;
use std::time::SystemTime;

use anyhow::Result;
use aws_lc_rs::digest::{SHA256, digest};
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD, Engine};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use worldcut_protocol::codec;
use worldcut_protocol::protocol::trust::{CertificateRole, Trust};
use worldcut_protocol::topology::MachineIndex;

use super::files::{ADMIN_TOKEN_FILE, CredentialFiles, OPERATOR_VERIFIER_FILE, read_optional_file};
use super::signature::{CertifiedSignature, sign_message};
use super::{Credentials, FIRST_OPERATOR, TlsState};
use crate::runtime::write_durably;

/// Starts a cluster's token that only the first operator has, and its verifier. Earlier releases
/// gave the cluster's token to every operator.
pub(super) const UNSHARED_PREFIX: &str = "operator-";
const PERSONAL_PREFIX: &str = "personal-";
const SIGNED_TEXT: &str = "worldcut admin token";

/// What a manager shows to the leader, to act for the bearer of a token.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum TokenProof {
    /// The hash of the cluster's token.
    Hash([u8; 32]),
    Signature(CertifiedSignature),
}

impl Credentials {
    /// Returns credentials with which a manager acts for an operator, if `token` is an admin token.
    pub(crate) fn with_admin_token(&self, token: &str) -> Option<Self> {
        let proof = match token.strip_prefix(PERSONAL_PREFIX) {
            Some(text) => codec::decode(&BASE64_URL_SAFE_NO_PAD.decode(text).ok()?)
                .map(TokenProof::Signature)
                .ok()?,
            None => TokenProof::Hash(hash_token(token)),
        };
        self.is_valid_proof(&proof).then(|| Self { token_proof: Some(proof), ..self.clone() })
    }

    pub(crate) fn is_valid_proof(&self, proof: &TokenProof) -> bool {
        match proof {
            TokenProof::Hash(hash) => {
                let CredentialFiles { token_verifier, trust, .. } = &self.get_state().files;
                token_verifier.as_ref().is_some_and(|verifier| {
                    let expected = verifier.trim_start_matches(UNSHARED_PREFIX);
                    !trust.revoked_admin_tokens.contains(verifier)
                        && expected.as_bytes().ct_eq(hash_again(hash).as_bytes()).into()
                })
            }
            TokenProof::Signature(signed) => {
                self.verify_operator_signature(SIGNED_TEXT, signed, SystemTime::now()).is_ok()
            }
        }
    }

    /// Returns the trust, and in it the verifier of this directory's version of the cluster's token.
    pub(crate) fn get_trust_with_verifier(&self) -> Trust {
        let files = &self.get_state().files;
        Trust { admin_token: files.token_verifier.clone(), ..files.trust.clone() }
    }

    /// Like [`Self::merge_trust`]. If `trust` has a new revocation of an operator who may have this
    /// host's token, it also revokes that token, which the revoking command may not have seen.
    pub(crate) fn merge_received_trust(&self, mut trust: Trust) -> bool {
        let CredentialFiles { token_verifier, trust: known, .. } = &self.get_state().files;
        let is_newly_revoked = |verifier: &&String| {
            trust.revoked_serials.iter().any(|(holder, serial)| {
                known.revoked_serials.get(holder) < Some(serial) && may_have_token(holder, verifier)
            })
        };
        let revoked = token_verifier.as_ref().filter(is_newly_revoked).cloned();
        trust.revoked_admin_tokens.extend(revoked);
        self.merge_trust(&trust)
    }

    /// Returns the verifier of the cluster's token that an issued operator's directory has received.
    pub(crate) fn read_inherited_verifier(&self) -> Result<Option<String>> {
        read_optional_file(&self.shared.directory.join(OPERATOR_VERIFIER_FILE))
    }

    /// Replaces the inherited verifier if none of the managers' `replies` has it, so that a renewal
    /// does not reinstall a replaced token. A directory without any verifier also inherits one.
    pub(crate) fn update_inherited_verifier(&self, replies: &[Trust]) -> Result<()> {
        // The previous reload may have replaced this directory's revoked token by a personal one.
        self.reload()?;
        let CredentialFiles { token_verifier, trust, .. } = &self.get_state().files;
        let (revoked, valid): (Vec<_>, Vec<_>) = replies
            .iter()
            .filter_map(|it| it.admin_token.as_ref())
            .partition(|it| trust.revoked_admin_tokens.contains(*it));
        let verifiers = if valid.is_empty() { revoked } else { valid };
        let is_outdated = match self.read_inherited_verifier()? {
            Some(inherited) => !verifiers.contains(&&inherited),
            None => token_verifier.is_none(),
        };
        if is_outdated && let Some(current) = verifiers.first() {
            write_durably(&self.shared.directory.join(OPERATOR_VERIFIER_FILE), current)?;
            self.reload()?;
        }
        Ok(())
    }
}

pub(crate) fn generate_cluster_token() -> String {
    format!("{UNSHARED_PREFIX}{:032x}", rand::random::<u128>())
}

pub(crate) fn is_machine_name(holder: &str) -> bool {
    holder.strip_prefix("machine-").is_some_and(|index| index.parse::<MachineIndex>().is_ok())
}

/// Returns whether `holder` is an operator who may have the cluster's token that has `verifier`.
pub(crate) fn may_have_token(holder: &str, verifier: &str) -> bool {
    !is_machine_name(holder)
        && (holder == FIRST_OPERATOR.0 || !verifier.starts_with(UNSHARED_PREFIX))
}

/// Returns what a host stores of `token`, or `None` if that is a personal one.
pub(super) fn compute_verifier(token: &str, is_first_operator: bool) -> Option<String> {
    let is_unshared = is_first_operator && token.starts_with(UNSHARED_PREFIX);
    let prefix = if is_unshared { UNSHARED_PREFIX } else { "" };
    (!token.starts_with(PERSONAL_PREFIX))
        .then(|| prefix.to_owned() + &hash_again(&hash_token(token)))
}

/// Writes the personal token of the certificate in `files`, unless `directory` has it.
pub(super) fn write_personal_token(directory: &Path, files: &CredentialFiles) -> Result<()> {
    let signed = codec::encode(&sign_message(&files.identity_pem, SIGNED_TEXT)?);
    let token = PERSONAL_PREFIX.to_owned() + &BASE64_URL_SAFE_NO_PAD.encode(signed);
    let path = directory.join(ADMIN_TOKEN_FILE);
    match read_optional_file(&path)?.as_ref() == Some(&token) {
        true => Ok(()),
        false => write_durably(&path, &token),
    }
}

/// Replaces a valid operator's token if it is revoked, or signed by an earlier certificate.
pub(super) fn renew_token(directory: &Path, state: &TlsState) -> Result<()> {
    let TlsState { certificate, files, .. } = state;
    if certificate.role != CertificateRole::Operator || files.trust.is_revoked(certificate) {
        return Ok(());
    }
    let is_first_operator = certificate.holder == FIRST_OPERATOR.0;
    let is_replaceable = |token: String| {
        let verifier = compute_verifier(&token, is_first_operator);
        verifier.is_none_or(|it| files.trust.revoked_admin_tokens.contains(&it))
    };
    if read_optional_file(&directory.join(ADMIN_TOKEN_FILE))?.is_some_and(is_replaceable) {
        write_personal_token(directory, files)?;
    }
    Ok(())
}

fn hash_token(token: &str) -> [u8; 32] {
    digest(&SHA256, token.as_bytes()).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

fn hash_again(hash: &[u8; 32]) -> String {
    BASE64_STANDARD.encode(digest(&SHA256, hash))
}
