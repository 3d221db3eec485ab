//! Identifies a build by a hash of its executable.
//!
//! An unoptimized executable has hundreds of megabytes, and takes seconds to hash. So a process passes
//! its hash to the processes that it starts (`journal/bugs/commands/slow-start-unoptimized.md`).

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::sync::OnceLock;

use anyhow::{Context, Result};
use xxhash_rust::xxh3::Xxh3Default;

/// The environment variable with a serialized [`FileHash`] of the parent's executable.
const HASH_VARIABLE: &str = "WORLDCUT_EXECUTABLE_HASH";

struct FileHash {
    /// Changes whenever the file is replaced or written.
    file_version: String,
    hash: u64,
}

impl FileHash {
    /// Hashes the file at `path`, unless `inherited` is a serialized hash of that version of it.
    fn compute(path: &Path, inherited: Option<&str>) -> Result<Self> {
        let describe_error = || format!("cannot read {}", path.display());
        let file = File::open(path).with_context(describe_error)?;
        let file_version = get_file_version(&file).with_context(describe_error)?;
        let inherited_hash = inherited
            .and_then(|text| text.strip_prefix(&file_version)?.strip_prefix('=')?.parse().ok());
        let hash = inherited_hash.map_or_else(|| hash_contents(file), Ok);
        Ok(Self { file_version, hash: hash.with_context(describe_error)? })
    }

    fn serialize(&self) -> String {
        format!("{}={}", self.file_version, self.hash)
    }
}

fn get_file_version(file: &File) -> io::Result<String> {
    let metadata = file.metadata()?;
    let (device, inode, length) = (metadata.dev(), metadata.ino(), metadata.len());
    Ok(format!("{device}:{inode}:{length}:{}.{}", metadata.ctime(), metadata.ctime_nsec()))
}

fn hash_contents(file: File) -> io::Result<u64> {
    let mut hasher = Xxh3Default::new();
    io::copy(&mut io::BufReader::with_capacity(1 << 20, file), &mut hasher)?;
    Ok(hasher.digest())
}

fn get_executable_hash() -> Result<&'static FileHash> {
    static HASH: OnceLock<FileHash> = OnceLock::new();
    if let Some(hash) = HASH.get() {
        return Ok(hash);
    }
    let inherited = std::env::var(HASH_VARIABLE).ok();
    let hash = FileHash::compute("/proc/self/exe".as_ref(), inherited.as_deref())
        .or_else(|_| FileHash::compute(&std::env::current_exe()?, inherited.as_deref()))?;
    Ok(HASH.get_or_init(|| hash))
}

/// Returns a hash of this process's executable, even if its file has been replaced.
pub(crate) fn hash_executable() -> Result<u64> {
    Ok(get_executable_hash()?.hash)
}

/// Spares `command` the hashing of its executable, if that is this process's.
pub(crate) fn pass_executable_hash(command: &mut Command) {
    if let Ok(hash) = get_executable_hash() {
        command.env(HASH_VARIABLE, hash.serialize());
    }
}

pub(crate) fn hash_file(path: &Path) -> Result<u64> {
    Ok(FileHash::compute(path, None)?.hash)
}

pub(crate) fn format_build(executable_hash: u64) -> String {
    format!("{executable_hash:016x}")
}

#[cfg(test)]
mod tests {
    use std::fs;

    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn an_inherited_hash_applies_only_to_the_same_version_of_the_same_file() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let [path, other_path] = ["game", "other"].map(|name| directory.path().join(name));
        fs::write(&path, "old")?;
        fs::write(&other_path, "new")?;
        // The value 7 shows that the file was not read.
        let inherited = FileHash { hash: 7, ..FileHash::compute(&path, None)? }.serialize();
        let compute_hash = |path| FileHash::compute(path, Some(&inherited)).map(|it| it.hash);

        assert_eq!(compute_hash(&path)?, 7);
        assert_eq!(compute_hash(&other_path)?, xxh3_64(b"new"));
        assert_eq!(FileHash::compute(&path, Some("malformed"))?.hash, xxh3_64(b"old"));
        fs::write(&path, "longer")?;
        assert_eq!(compute_hash(&path)?, xxh3_64(b"longer"));
        fs::rename(&other_path, &path)?;
        assert_eq!(compute_hash(&path)?, xxh3_64(b"new"));
        Ok(())
    }
}
