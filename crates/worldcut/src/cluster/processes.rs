//! Spawns and reaps the child processes of a cluster directory.

use std::fs::{self, File};
use std::io::{ErrorKind, PipeReader, PipeWriter};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use worldcut_protocol::ids::NodeId;

use super::directory::ClusterDirectory;
use super::lock::POLL_PERIOD;
use super::{is_present, remove_if_present};

/// How long a new process may take to acquire its lock, with a thousand others starting.
const START_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Default)]
struct Children {
    unreaped: Mutex<Vec<(String, Child)>>,
    /// Children read this pipe, whose write end closes when this process exits.
    parent_pipe: OnceLock<(PipeReader, PipeWriter)>,
}

/// The processes that one [`super::Cluster`] and its clones have started.
#[derive(Clone)]
pub(crate) struct Processes {
    directory: ClusterDirectory,
    pub(super) executable: PathBuf,
    children: Arc<Children>,
}

impl Processes {
    pub(super) fn new(directory: ClusterDirectory) -> Result<Self> {
        Ok(Self { directory, executable: std::env::current_exe()?, children: Arc::default() })
    }

    pub(super) fn tie_to_this_process(&self) -> Result<()> {
        let pipe = std::io::pipe()?;
        self.children.parent_pipe.get_or_init(|| pipe);
        Ok(())
    }

    /// Fails if a process that this value started has exited with an error of its own.
    pub(crate) fn check_children(&self) -> Result<()> {
        let mut exited = self.reap_children().into_iter();
        match exited.find(|(_, status)| is_failure(*status)) {
            Some((name, status)) => bail!(self.describe_exit(&name, status)),
            None => Ok(()),
        }
    }

    pub(super) fn reap_children(&self) -> Vec<(String, ExitStatus)> {
        let mut exited = Vec::new();
        self.children.unreaped.lock().unwrap().retain_mut(|(name, child)| {
            let status = child.try_wait().ok().flatten();
            exited.extend(status.map(|status| (name.clone(), status)));
            status.is_none()
        });
        exited
    }

    /// Makes every later start of `node`, also by a supervisor, use this value's executable.
    pub(super) fn link_executable(&self, node: NodeId) -> Result<()> {
        self.create_link(node, &self.executable)
    }

    /// Gives a new `node` the executable of the first of `neighbors` that has one. This process may
    /// be a supervisor from before a rolling patch.
    pub(super) fn inherit_executable(&self, node: NodeId, neighbors: &[NodeId]) -> Result<()> {
        if self.find_linked_executable(&node.to_string())?.is_none() {
            for neighbor in neighbors {
                if let Some(executable) = self.find_linked_executable(&neighbor.to_string())? {
                    return self.create_link(node, &executable);
                }
            }
        }
        Ok(())
    }

    /// Returns `None` if the process `name` has no link to an executable that this one can see.
    fn find_linked_executable(&self, name: &str) -> Result<Option<PathBuf>> {
        let link = self.directory.get_executable_link(name);
        let is_usable = match link.try_exists() {
            // The executable may be in a directory of another user, as after `sudo worldcut up`.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => false,
            _ => is_present(&link)?,
        };
        match is_usable.then(|| fs::read_link(&link)).transpose() {
            // A copy of the directory may have replaced the link by a file.
            Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(None),
            linked => linked.with_context(|| format!("cannot read {}", link.display())),
        }
    }

    fn create_link(&self, node: NodeId, executable: &Path) -> Result<()> {
        let link = self.directory.get_executable_link(node);
        remove_if_present(&link)?;
        std::os::unix::fs::symlink(executable, &link)
            .with_context(|| format!("cannot create {}", link.display()))
    }

    pub(super) fn spawn_node(&self, node: NodeId, arguments: &[String]) -> Result<Child> {
        let name = node.to_string();
        self.spawn_process(
            &name,
            &[&["node".into(), "run".into(), name.clone()], arguments].concat(),
        )
    }

    /// Runs a hidden subcommand that logs to the file of `name` and outlives the terminal's job.
    pub(super) fn spawn_process(&self, name: &str, arguments: &[String]) -> Result<Child> {
        let log_path = self.directory.get_log_path(name);
        let log = File::options().create(true).append(true).open(&log_path);
        let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
        let linked = self.find_linked_executable(name)?;
        let executable = linked.as_ref().unwrap_or(&self.executable);
        let mut command = Command::new(executable);
        command.arg("--dir").arg(&*self.directory).args(arguments);
        command.stdout(log.try_clone()?).stderr(log).process_group(0);
        match self.children.parent_pipe.get() {
            Some((reader, _)) => command.arg("--exit-on-eof").stdin(reader.try_clone()?),
            None => command.stdin(Stdio::null()),
        };
        command.spawn().with_context(|| format!("cannot run {}", executable.display()))
    }

    /// Waits until the lock of each name has a holder, which may be a concurrently started process.
    pub(super) fn wait_for_locks(&self, mut started: Vec<(String, Child)>) -> Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        let result = started.iter_mut().try_for_each(|(name, child)| {
            while self.directory.get_lock(&name).get_pid()?.is_none() {
                if let Some(status) = child.try_wait()? {
                    ensure!(!is_failure(status), self.describe_exit(name, status));
                    break;
                }
                ensure!(Instant::now() < deadline, "{name} did not start in {START_TIMEOUT:?}");
                std::thread::sleep(POLL_PERIOD);
            }
            Ok(())
        });
        self.children.unreaped.lock().unwrap().extend(started);
        result
    }

    fn describe_exit(&self, name: &str, status: ExitStatus) -> String {
        let path = self.directory.get_log_path(name);
        let log = fs::read(&path).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let cause = log.lines().rev().find_map(|line| line.strip_prefix("error: "));
        format!("{name} failed ({status}): {}; see {}", cause.unwrap_or("crash"), path.display())
    }
}

/// Returns whether a process gave up by itself, as opposed to being stopped or killed.
fn is_failure(status: ExitStatus) -> bool {
    status.code().is_some_and(|code| code != 0)
}
