//! Lists and syncs a backup that is a directory.
//!
//! `object_store` omits an entry from a listing if its `stat` fails, and does not sync a deletion.
//! Here only `NotFound` means that an entry is absent, and only while the root is still there.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path as FilePath, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use object_store::ObjectMeta;
use object_store::path::Path;
use tokio::task::spawn_blocking;

/// The root of a backup. Every key is a path relative to it.
#[derive(Clone, PartialEq)]
pub(super) struct Directory {
    pub path: PathBuf,
    /// The device and the inode that `path` had when it was opened.
    identity: (u64, u64),
}

impl Directory {
    pub(super) fn open(path: PathBuf) -> Result<Self> {
        let metadata = fs::metadata(&path).with_context(|| describe_unmounted(&path))?;
        Ok(Self { path, identity: (metadata.dev(), metadata.ino()) })
    }

    /// Fails if the path no longer leads to the directory that was opened.
    pub(super) fn check_root(&self) -> Result<()> {
        ensure!(Self::open(self.path.clone())? == *self, describe_unmounted(&self.path));
        Ok(())
    }

    /// Returns the keys that are one level below `prefix`, without a `stat` of any.
    pub(super) async fn list_keys(&self, prefix: &Path) -> Result<Vec<Path>> {
        let (path, directory) = (self.resolve_key(prefix), self.clone());
        let list_names = move || {
            let names = read_names(&path)?;
            directory.check_root().map(|()| names)
        };
        let names = spawn_blocking(list_names).await??;
        Ok(names.into_iter().map(|name| prefix.clone().join(name)).collect())
    }

    /// Returns the files and the subdirectories that are one level below `prefix`, from `min_name` on.
    pub(super) async fn list_entries(
        &self,
        prefix: &Path,
        min_name: Option<&str>,
    ) -> Result<(Vec<ObjectMeta>, Vec<Path>)> {
        let (mut keys, directory) = (self.list_keys(prefix).await?, self.clone());
        keys.retain(|key| key.filename() >= min_name);
        let read_entries = move || {
            let (mut objects, mut prefixes) = (Vec::new(), Vec::new());
            for key in keys {
                let path = directory.resolve_key(&key);
                let metadata = ignore_not_found(fs::metadata(&path));
                match metadata.with_context(|| format!("cannot stat {}", path.display()))? {
                    Some(metadata) if metadata.is_dir() => prefixes.push(key),
                    Some(metadata) => objects.push(describe_file(key, &metadata)?),
                    None => {}
                }
            }
            Ok((objects, prefixes))
        };
        spawn_blocking(read_entries).await?
    }

    /// Makes the deletions of the keys below `prefix` durable.
    pub(super) async fn sync_prefix(&self, prefix: &Path) -> Result<()> {
        let path = self.resolve_key(prefix);
        let sync = move || {
            ignore_not_found(File::open(&path).and_then(|directory| directory.sync_all()))
                .with_context(|| format!("cannot sync {}", path.display()))
        };
        spawn_blocking(sync).await?.map(drop)
    }

    fn resolve_key(&self, key: &Path) -> PathBuf {
        self.path.join(key.as_ref())
    }
}

pub(super) fn describe_unmounted(path: &FilePath) -> String {
    format!("{} no longer leads to the backup; check that it is mounted", path.display())
}

fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Omits [staging files](super::staging), and names that are not UTF-8, which no key has.
fn read_names(path: &FilePath) -> Result<Vec<String>> {
    let list_names = || -> io::Result<Vec<_>> {
        let entries = ignore_not_found(fs::read_dir(path))?.into_iter().flatten();
        entries.map(|entry| Ok(entry?.file_name())).collect()
    };
    let names = list_names().with_context(|| format!("cannot list {}", path.display()))?;
    let names = names.into_iter().filter_map(|name| name.into_string().ok());
    Ok(names.filter(|name| !name.contains('#')).collect())
}

/// The ETag equals the one that `object_store` returns for a write of the file.
fn describe_file(location: Path, metadata: &Metadata) -> Result<ObjectMeta> {
    let (modified, size) = (metadata.modified()?, metadata.len());
    let modified_us = modified.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros();
    let e_tag = Some(format!("\"{:x}-{modified_us:x}-{size:x}\"", metadata.ino()));
    Ok(ObjectMeta { location, last_modified: modified.into(), size, e_tag, version: None })
}
