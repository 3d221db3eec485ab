//! A file with a cluster's authorities, token keys and revocations. Entries are only ever added to it.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use worldcut_protocol::protocol::trust::{TokenKeys, Trust};

use super::files::read_text_file;
use crate::runtime::write_durably;

/// The holder of the lock may be a paused process.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const LOCK_POLL_PERIOD: Duration = Duration::from_millis(10);

/// Returns no entries if the file is absent. A blank file is damaged, and so an error.
pub(super) fn read_trust(path: &Path) -> Result<Trust> {
    let trust = read_text_file(path)?.map(|text| serde_json::from_str(&text)).transpose();
    let trust = trust.with_context(|| {
        format!("invalid {}; replace it by an intact copy of the revocations", path.display())
    })?;
    Ok(trust.unwrap_or_default())
}

/// Like [`read_trust`], but ignores a file of another cluster than that of `own`.
pub(super) fn read_trust_copy(path: &Path, own: &Trust) -> Result<Trust> {
    let copy = read_trust(path)?;
    let is_own = copy.authorities.keys().any(|name| own.authorities.contains_key(name));
    Ok(if is_own { copy } else { Trust::default() })
}

/// Adds the entries of `trust` to the file. Every process of a directory may do so at once.
pub(super) fn save_trust(path: &Path, trust: &Trust) -> Result<()> {
    // The first authority has a file of its own.
    let is_initial = trust.authorities.len() == 1
        && trust.revoked_serials.is_empty()
        && trust.revoked_admin_tokens.is_empty()
        && trust.token_keys == TokenKeys::default();
    if is_initial || !read_trust_copy(path, trust)?.merge(trust) {
        return Ok(());
    }
    let _lock = lock_directory(path.parent().expect("the path names a file in a directory"))?;
    let mut stored = read_trust_copy(path, trust)?;
    if stored.merge(trust) { write_trust(path, &stored) } else { Ok(()) }
}

pub(super) fn write_trust(path: &Path, trust: &Trust) -> Result<()> {
    write_durably(path, &serde_json::to_string_pretty(trust)?)
}

fn lock_directory(directory: &Path) -> Result<File> {
    let describe = || format!("cannot lock {}", directory.display());
    let (file, start) = (File::open(directory).with_context(describe)?, Instant::now());
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if start.elapsed() < LOCK_TIMEOUT => {
                thread::sleep(LOCK_POLL_PERIOD);
            }
            // NFS locks no directories. A running process then repairs a lost update.
            Ok(()) | Err(TryLockError::Error(_)) => return Ok(file),
            Err(error) => return Err(error).with_context(describe),
        }
    }
}
