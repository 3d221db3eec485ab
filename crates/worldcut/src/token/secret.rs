//! The optional shared secret of HS256 tokens. Every gateway needs it, so every host can sign with it.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};

/// Also the name under which the secret is listed and retired.
pub(crate) const SECRET_FILE: &str = "token.secret";
/// RFC 7518 requires an HS256 key of at least 256 bits.
const MIN_SECRET_BYTES: usize = 32;

/// Returns `None` if the credentials in `directory` have no [`SECRET_FILE`].
pub(super) fn load_secret(directory: &Path) -> Result<Option<Vec<u8>>> {
    let path = directory.join(SECRET_FILE);
    path.try_exists().unwrap_or(true).then(|| read_secret(&path)).transpose()
}

/// Returns the key in the file at `path`, without a byte order mark or surrounding whitespace.
pub(crate) fn read_secret(path: &Path) -> Result<Vec<u8>> {
    let secret = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let secret = secret.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&secret).trim_ascii();
    ensure!(
        secret.len() >= MIN_SECRET_BYTES,
        "{} has fewer than {MIN_SECRET_BYTES} bytes",
        path.display()
    );
    ensure!(
        !secret.starts_with(b"-----BEGIN PUBLIC KEY"),
        "{} is a public key, so anyone could sign HS256 tokens with it",
        path.display()
    );
    Ok(secret.to_vec())
}
