//! Runs the `patch` commands of another build.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tokio::process::Command;

/// Copies this executable into `directory`, with a suffix that gives event `index` a program hash of
/// its own.
pub(super) fn copy_executable(directory: &Path, index: usize) -> Result<PathBuf> {
    let path = directory.join(format!("patch-{index}"));
    std::fs::copy(std::env::current_exe()?, &path)?;
    std::fs::File::options().append(true).open(&path)?.write_all(&index.to_le_bytes())?;
    Ok(path)
}

/// Runs `patch SUBCOMMAND` of `binary` for the cluster in `directory`.
pub(super) async fn run_command(binary: &Path, directory: &Path, subcommand: &str) -> Result<()> {
    let mut command = Command::new(binary);
    command.arg("--dir").arg(directory).args(["patch", subcommand]).kill_on_drop(true);
    let output =
        command.output().await.with_context(|| format!("cannot run {}", binary.display()))?;
    let error = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`patch {subcommand}` failed: {}", error.trim());
    Ok(())
}
