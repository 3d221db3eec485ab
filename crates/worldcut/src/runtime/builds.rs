//! Identifies a build by a hash of its executable.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::OnceLock;

use anyhow::{Context, Result};
use xxhash_rust::xxh3::Xxh3Default;

/// Returns a hash of this process's executable, even if its file has been replaced.
pub(crate) fn hash_executable() -> Result<u64> {
    static HASH: OnceLock<u64> = OnceLock::new();
    if let Some(hash) = HASH.get() {
        return Ok(*hash);
    }
    let hash =
        hash_file("/proc/self/exe".as_ref()).or_else(|_| hash_file(&std::env::current_exe()?))?;
    Ok(*HASH.get_or_init(|| hash))
}

pub(crate) fn hash_file(path: &Path) -> Result<u64> {
    let mut hasher = Xxh3Default::new();
    let copied = File::open(path)
        .and_then(|file| io::copy(&mut io::BufReader::with_capacity(1 << 20, file), &mut hasher));
    copied.map(|_| hasher.digest()).with_context(|| format!("cannot read {}", path.display()))
}

pub(crate) fn format_build(executable_hash: u64) -> String {
    format!("{executable_hash:016x}")
}
