//! Replaces small files so that a crash leaves the old or the new contents.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};

/// Replaces `path` atomically with a file that only its owner can read.
pub(crate) fn write_durably(path: &Path, text: &str) -> Result<()> {
    let write = || {
        let directory = path.parent().expect("the path names a file in a directory");
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(directory)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
