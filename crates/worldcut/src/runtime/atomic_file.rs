//! Replaces small files so that a crash leaves the old or the new contents.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

use anyhow::{Context, Result};

/// Atomically replaces the file that `path` names or links to, and keeps its mode. Only the owner
/// can read a new file. Root keeps a file's owner too, and gives a new one to its directory's owner.
pub(crate) fn write_durably(path: &Path, text: &str) -> Result<()> {
    let write = || {
        let (path, existing) = match path.canonicalize() {
            Ok(target) => (target, Some(path.metadata()?)),
            Err(error) if error.kind() == ErrorKind::NotFound => (path.to_owned(), None),
            Err(error) => return Err(error),
        };
        let directory = path.parent().expect("the path names a file in a directory");
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        if let Some(existing) = &existing {
            file.as_file().set_permissions(existing.permissions())?;
        }
        let owner = existing.map_or_else(|| directory.metadata(), Ok)?;
        // Without the capability to change owners, the file belongs to its writer.
        _ = fchown(&file, Some(owner.uid()), Some(owner.gid()));
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        File::open(directory)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::os::unix::fs::{PermissionsExt, chown, symlink};

    use super::*;

    #[test]
    fn a_replacement_keeps_the_link_the_mode_and_the_owner() -> Result<()> {
        let directory = tempfile::tempdir()?;
        // Only root can give the directory to another user.
        _ = chown(&directory, Some(10_000), None);
        let owner = directory.path().metadata()?.uid();
        let [target, link] = ["target", "link"].map(|name| directory.path().join(name));
        let get_access = || target.metadata().map(|it| (it.uid(), it.mode() & 0o777));
        write_durably(&target, "old")?;
        assert_eq!(get_access()?, (owner, 0o600));
        fs::set_permissions(&target, Permissions::from_mode(0o640))?;
        symlink(&target, &link)?;
        write_durably(&link, "new")?;
        assert_eq!((fs::read_to_string(&target)?, get_access()?), ("new".into(), (owner, 0o640)));
        Ok(())
    }
}
