//! Revokes the cluster's earlier admin token once an operator has written a new one.
//!
//! Only the directory in which that happened knows which of two tokens is the newer.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use worldcut_protocol::protocol::trust::{CertificateRole, Trust};

use super::admin_token::{UNSHARED_PREFIX, compute_verifier};
use super::files::{ADMIN_TOKEN_FILE, REPLACED_VERIFIERS_FILE, read_optional_file};
use super::{Credentials, TlsState};
use crate::runtime::write_durably;

/// The verifier that an operator's directory had at its first use, or at its last replacement.
const KNOWN_VERIFIER_FILE: &str = "known-token.verifier";

/// Does nothing if `directory` has that record, or is read-only.
pub(super) fn record_first_verifier(directory: &Path, state: &TlsState) {
    let path = directory.join(KNOWN_VERIFIER_FILE);
    if state.certificate.role == CertificateRole::Operator
        && path.try_exists().is_ok_and(|exists| !exists)
        && let Some(verifier) = &state.files.token_verifier
    {
        _ = write_durably(&path, verifier);
    }
}

impl Credentials {
    /// If this directory has a new token, revokes its previous one and those in the managers' `replies`.
    pub(crate) fn revoke_replaced_tokens(&self, replies: &[Trust]) -> Result<()> {
        let read_file = |name| read_optional_file(&self.shared.directory.join(name));
        let current = read_file(ADMIN_TOKEN_FILE)?.and_then(|it| compute_verifier(&it, false));
        let (Some(current), Some(known)) = (current, read_file(KNOWN_VERIFIER_FILE)?) else {
            return Ok(());
        };
        let is_current = |verifier: &String| verifier.ends_with(&current);
        let revoked = &self.get_state().files.trust.revoked_admin_tokens;
        if is_current(&known) || revoked.iter().any(is_current) {
            return Ok(());
        }
        let earlier = replies.iter().filter_map(|it| it.admin_token.as_ref()).chain([&known]);
        let mut text = read_file(REPLACED_VERIFIERS_FILE)?.unwrap_or_default();
        for verifier in BTreeSet::from_iter(earlier.filter(|it| !is_current(it))) {
            let hash = verifier.trim_start_matches(UNSHARED_PREFIX);
            text += &format!("\n{hash}\n{UNSHARED_PREFIX}{hash}");
        }
        write_durably(&self.shared.directory.join(REPLACED_VERIFIERS_FILE), &text)?;
        write_durably(&self.shared.directory.join(KNOWN_VERIFIER_FILE), &current)?;
        self.reload()
    }
}
