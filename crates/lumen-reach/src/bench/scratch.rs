//! A directory that is removed, with any cluster in it, however the benchmark ends.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use worldcut::cluster::Cluster;

/// Unlike `/tmp`, it is on a disk, so that `fsync` costs what it does in production.
const DISK_TEMPORARY_DIRECTORY: &str = "/var/tmp";

/// A child process does the removal when its standard input closes, so SIGKILL cannot prevent it.
pub struct ScratchDirectory {
    path: PathBuf,
    cleaner: Child,
}

impl ScratchDirectory {
    /// Takes `path`, which must be missing or empty, or else a new temporary directory.
    /// With `keeps_files`, only the cluster's processes are removed.
    pub fn create(path: Option<&Path>, keeps_files: bool) -> Result<Self> {
        let path = match path {
            Some(path) => path.to_owned(),
            None => tempfile::TempDir::with_prefix_in("worldcut-bench-", DISK_TEMPORARY_DIRECTORY)?
                .keep(),
        };
        fs::create_dir_all(&path).with_context(|| format!("cannot create {}", path.display()))?;
        ensure!(
            fs::read_dir(&path)?.next().is_none(),
            "{} is not empty; `bench` removes its directory, and `bench --attach` drives a cluster",
            path.display()
        );
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("--dir").arg(&path).arg("bench-cleaner").args(keeps_files.then_some("--keep"));
        let cleaner =
            command.stdin(Stdio::piped()).stdout(Stdio::null()).process_group(0).spawn()?;
        Ok(Self { path, cleaner })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }
}

impl Drop for ScratchDirectory {
    fn drop(&mut self) {
        // `wait` closes the cleaner's standard input first. The cleaner reports its own errors.
        _ = self.cleaner.wait();
    }
}

/// The cleaner process.
pub fn clean_at_end_of_input(path: &Path, keeps_files: bool) -> Result<()> {
    std::io::copy(&mut std::io::stdin(), &mut std::io::sink())?;
    if Cluster::exists(path) {
        Cluster::open(path)?.stop_all()?;
    }
    if keeps_files {
        return Ok(());
    }
    fs::remove_dir_all(path).with_context(|| format!("cannot remove {}", path.display()))
}
