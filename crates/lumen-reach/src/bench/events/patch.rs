//! Runs the `patch` commands of another build.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tokio::process::Command;

/// Writes the release for event `index` into `directory`. Each has a program hash of its own.
pub(super) fn copy_executable(directory: &Path, index: usize) -> Result<PathBuf> {
    let path = directory.join(format!("patch-{index}"));
    crate::game::release::write_release(&path, index as u64 + 1)?;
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
