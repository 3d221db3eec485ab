//! Damages a node's data directory.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

const CORRUPT_BYTE_COUNT: usize = 8;

/// A data directory as it was at one time. A store overwrites and recycles its logs, so those are
/// copied. A hard link and a length preserve each other file, however large.
pub struct DiskCopy {
    directory: PathBuf,
    files: Vec<(PathBuf, u64)>,
}

impl DiskCopy {
    /// Copies `data_directory`, whose node is suspended, into the new `directory`.
    pub fn capture(data_directory: &Path, directory: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(&directory)?;
        let mut files = Vec::new();
        for (path, length) in list_files(data_directory)? {
            let link = directory.join(path.file_name().expect("a directory entry has a name"));
            let result = match has_extension(&path, "log") || has_extension(&path, "spare") {
                true => fs::copy(path, &link).map(drop),
                false => fs::hard_link(path, &link),
            };
            if ignore_missing(result)?.is_some() {
                files.push((link, length));
            }
        }
        Ok(Self { directory, files })
    }

    /// Replaces `data_directory`, whose node is not running.
    pub fn restore(self, data_directory: &Path) -> io::Result<()> {
        wipe_disk(data_directory)?;
        for (path, length) in self.files {
            let file = File::options().write(true).open(path)?;
            file.set_len(length.min(file.metadata()?.len()))?;
        }
        fs::rename(self.directory, data_directory)
    }
}

pub fn wipe_disk(data_directory: &Path) -> io::Result<()> {
    ignore_missing(fs::remove_dir_all(data_directory)).map(drop)
}

/// Inverts a few stored bytes, each chosen uniformly among all. A store's spare logs hold no data.
pub fn corrupt_disk(data_directory: &Path, generator: &mut impl Rng) -> io::Result<()> {
    let mut files = list_files(data_directory)?;
    files.retain(|(path, _)| !has_extension(path, "spare"));
    for _ in 0..CORRUPT_BYTE_COUNT {
        let Ok((path, length)) = files.choose_weighted(generator, |(_, length)| *length) else {
            break;
        };
        if let Some(file) = ignore_missing(File::options().read(true).write(true).open(path))? {
            let (mut byte, offset) = ([0], generator.random_range(0..*length));
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[!byte[0]], offset)?;
        }
    }
    Ok(())
}

fn has_extension(path: &Path, extension: &str) -> bool {
    path.extension().is_some_and(|actual| actual == extension)
}

fn list_files(directory: &Path) -> io::Result<Vec<(PathBuf, u64)>> {
    let mut files = Vec::new();
    for entry in ignore_missing(fs::read_dir(directory))?.into_iter().flatten() {
        let entry = entry?;
        files.extend(ignore_missing(entry.metadata())?.map(|file| (entry.path(), file.len())));
    }
    Ok(files)
}

/// A running node removes files at any time, and a wiped one has no directory.
fn ignore_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_copy_undoes_appends_removals_and_creations() {
        let root = tempfile::tempdir().unwrap();
        let data = root.path().join("data");
        fs::create_dir(&data).unwrap();
        fs::write(data.join("appended"), "old").unwrap();
        fs::write(data.join("removed"), "kept").unwrap();
        let copy = DiskCopy::capture(&data, root.path().join("copy")).unwrap();
        File::options()
            .append(true)
            .open(data.join("appended"))
            .unwrap()
            .write_all(b"new")
            .unwrap();
        fs::remove_file(data.join("removed")).unwrap();
        fs::write(data.join("created"), "new").unwrap();
        copy.restore(&data).unwrap();
        let read_file = |name| fs::read_to_string(data.join(name)).ok();
        let contents = ["appended", "removed", "created"].map(read_file);
        assert_eq!(contents, [Some("old".into()), Some("kept".into()), None]);
    }

    #[test]
    fn a_copy_undoes_the_overwrites_of_a_prewritten_log() {
        let root = tempfile::tempdir().unwrap();
        let (data, path) = (root.path().join("data"), root.path().join("data/1.log"));
        fs::create_dir(&data).unwrap();
        fs::write(&path, "old filler").unwrap();
        let copy = DiskCopy::capture(&data, root.path().join("copy")).unwrap();
        File::options().write(true).open(&path).unwrap().write_all_at(b"frame", 4).unwrap();
        copy.restore(&data).unwrap();
        assert_eq!(fs::read_to_string(path).unwrap(), "old filler");
    }

    #[test]
    fn corruption_inverts_bytes_and_keeps_lengths() {
        let data = tempfile::tempdir().unwrap();
        fs::write(data.path().join("empty"), []).unwrap();
        fs::write(data.path().join("log"), [0; 4096]).unwrap();
        fs::write(data.path().join("2.log.spare"), vec![0; 1 << 20]).unwrap();
        corrupt_disk(data.path(), &mut rand_pcg::Pcg64Mcg::seed_from_u64(1)).unwrap();
        let bytes = fs::read(data.path().join("log")).unwrap();
        assert_eq!(bytes.len(), 4096);
        assert_eq!(bytes.iter().filter(|byte| **byte == 0xff).count(), CORRUPT_BYTE_COUNT);
    }
}
