//! Tells a new directory which values of `token.secret` were replaced before it was issued, so that
//! `deploy/install-directory` refuses them there too.

use std::fs;
use std::path::Path;

use anyhow::Result;
use aws_lc_rs::digest::{SHA256, digest};

use super::write_durably;
use crate::runtime::credentials::files::read_optional_file;
use crate::token::SECRET_FILE;

/// In an operator's `credentials/`: the hash of each secret that it, or its issuer, has issued.
const ISSUED_FILE: &str = "issued-secrets";
/// In a machine's `credentials/`: the hash of each replaced secret.
const REPLACED_FILE: &str = "replaced-secrets";

/// Records in `source` the secret that it has copied to `target`, and gives `target` the earlier ones.
pub(super) fn record_issued_secret(source: &Path, target: &Path, is_operator: bool) -> Result<()> {
    let current = hash_secret(fs::read(target.join(SECRET_FILE))?);
    let issued = read_optional_file(&source.join(ISSUED_FILE))?.unwrap_or_default();
    let replaced = String::from_iter(
        issued.lines().filter(|hash| *hash != current).flat_map(|hash| [hash, "\n"]),
    );
    let issued = format!("{replaced}{current}\n");
    write_durably(&source.join(ISSUED_FILE), &issued)?;
    match is_operator {
        true => write_durably(&target.join(ISSUED_FILE), &issued),
        false if replaced.is_empty() => Ok(()),
        false => write_durably(&target.join(REPLACED_FILE), &replaced),
    }
}

/// Matches the installer's function of this name.
fn hash_secret(mut secret: Vec<u8>) -> String {
    secret.retain(|byte| !byte.is_ascii_whitespace() && !"\u{feff}".as_bytes().contains(byte));
    digest(&SHA256, &secret).as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}
