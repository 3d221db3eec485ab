//! Spawns, observes and kills the processes of nodes.
//!
//! A node's process is the holder of its lock file, whoever its parent is. So nodes outlive their
//! supervisor, and a new one can take over at any time.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, Result};
use rustix::process::Signal;
use worldcut_operations::supervisor::{ProcessState, StartOptions};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::topology::Topology;

use crate::cluster::directory::ClusterDirectory;
use crate::cluster::lock::is_exiting;
use crate::cluster::patch_executables::find_prepared_executable;
use crate::cluster::{is_present, remove_if_present};
use crate::runtime::pass_executable_hash;

/// The hidden option that makes a process exit when its standard input closes.
pub(super) const EXIT_ON_EOF_OPTION: &str = "--exit-on-eof";

pub(super) struct Processes {
    directory: ClusterDirectory,
    /// For a node that has no link to an executable.
    default_executable: PathBuf,
    /// Whether nodes inherit this process's standard input and [`EXIT_ON_EOF_OPTION`].
    exits_on_eof: bool,
    children: BTreeMap<NodeId, Child>,
    /// The last holder of each lock, until it has exited. It frees its ports after the lock.
    holders: BTreeMap<NodeId, u32>,
}

impl Processes {
    pub(super) fn new(directory: ClusterDirectory, default_executable: PathBuf) -> Self {
        let exits_on_eof = std::env::args_os().any(|argument| argument == EXIT_ON_EOF_OPTION);
        let (children, holders) = Default::default();
        Self { directory, default_executable, exits_on_eof, children, holders }
    }

    /// Returns the children that have exited since the last call.
    pub(super) fn reap_children(&mut self) -> Vec<(NodeId, ExitStatus)> {
        let mut exited = Vec::new();
        self.children.retain(|node, child| {
            let status = child.try_wait().ok().flatten();
            exited.extend(status.map(|status| (*node, status)));
            status.is_none()
        });
        exited
    }

    /// Returns the pid that [`Self::observe_process`] has last found for `node`.
    pub(super) fn get_pid(&self, node: NodeId) -> Option<u32> {
        self.holders.get(&node).copied()
    }

    /// Returns whether [`Self::reap_children`] will report the exit of the process of `node`.
    pub(super) fn is_child(&self, node: NodeId) -> bool {
        self.children.get(&node).is_some_and(|child| Some(child.id()) == self.get_pid(node))
    }

    pub(super) fn observe_process(&mut self, node: NodeId) -> Result<ProcessState> {
        let lock = self.directory.get_lock(node);
        let holder = lock.get_holder()?.map(|pid| pid.as_raw_pid() as u32);
        self.holders.extend(holder.map(|pid| (node, pid)));
        // If a killed holder has finished exiting since the first query, the second finds none.
        Ok(if self.get_pid(node).is_some_and(is_exiting) {
            ProcessState::Exiting
        } else if holder.is_some() && lock.get_holder()?.is_some()
            || lock.is_held_in_other_namespace()?
        {
            ProcessState::Running
        } else if self.is_child(node) {
            ProcessState::Exiting
        } else if self.children.contains_key(&node) {
            ProcessState::Starting
        } else {
            self.holders.remove(&node);
            ProcessState::Absent
        })
    }

    pub(super) fn kill_node(&mut self, node: NodeId) -> Result<()> {
        self.children.get_mut(&node).map(Child::kill).transpose()?;
        self.directory.get_lock(node).send_signal(Signal::KILL)
    }

    pub(super) fn spawn_node(
        &mut self,
        node: NodeId,
        options: StartOptions,
        topology: &Topology,
    ) -> Result<()> {
        let executable = match options.executable {
            Some(executable) => executable.into(),
            None => self.find_executable(node, topology)?,
        };
        // A full disk must not keep a node from starting.
        self.link_executable(node, &executable).unwrap_or_else(|it| tracing::warn!("{it:#}"));
        let name = node.to_string();
        let mut command = build_command(&self.directory, &executable, &name)?;
        command.args(["node", "run", &name]);
        if let Some(voters) = options.forced_voters {
            let names = Vec::from_iter(voters.iter().map(NodeId::to_string));
            command.arg(format!("--forced-voters={}", names.join(",")));
        }
        if let Some(environment) = options.environment {
            command.env_clear().envs(environment);
        }
        if self.exits_on_eof {
            command.arg(EXIT_ON_EOF_OPTION).stdin(Stdio::inherit());
        }
        self.children.insert(node, spawn_command(&mut command)?);
        Ok(())
    }

    /// Returns the executable that last ran `node`. A new node gets that of a neighbor, preferably
    /// a server that is no standby, because this process may be from before a rolling patch.
    fn find_executable(&self, node: NodeId, topology: &Topology) -> Result<PathBuf> {
        if let Some(executable) = self.read_link(node)? {
            return Ok(executable);
        }
        let mut candidates = Vec::new();
        for (other, _) in
            topology.nodes.iter().filter(|it| Some(it.1.machine) == topology.get_machine(node))
        {
            candidates.extend(self.read_link(*other)?.map(|path| (other.role, path)));
        }
        // Once that patch is active, no server has another executable.
        let prepared = find_prepared_executable(&self.directory);
        let rank = |(role, path): &(Role, PathBuf)| {
            (*role != Role::Server, Some(path) == prepared.as_ref())
        };
        Ok(candidates
            .into_iter()
            .min_by_key(rank)
            .map_or(self.default_executable.clone(), |it| it.1))
    }

    /// Returns `None` if `node` has no link to an executable that this process can see.
    fn read_link(&self, node: NodeId) -> Result<Option<PathBuf>> {
        let link = self.directory.get_executable_link(node);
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

    /// Makes later restarts of `node`, also by another supervisor, use `executable`.
    fn link_executable(&self, node: NodeId, executable: &Path) -> Result<()> {
        let link = self.directory.get_executable_link(node);
        if fs::read_link(&link).is_ok_and(|target| target == executable) {
            return Ok(());
        }
        remove_if_present(&link)?;
        std::os::unix::fs::symlink(executable, &link)
            .with_context(|| format!("cannot create {}", link.display()))
    }
}

/// Returns a command that logs to the file of `name`. It gets its own process group, so that a
/// signal to the terminal's job or to the supervisor's group does not reach it.
pub(super) fn build_command(
    directory: &ClusterDirectory,
    executable: &Path,
    name: &str,
) -> Result<Command> {
    let log_path = directory.get_log_path(name);
    let log = File::options().create(true).append(true).open(&log_path);
    let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
    let mut command = Command::new(executable);
    command.arg("--dir").arg(&**directory).process_group(0);
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    Ok(command)
}

pub(super) fn spawn_command(command: &mut Command) -> Result<Child> {
    pass_executable_hash(command);
    command.spawn().with_context(|| format!("cannot run {}", command.get_program().display()))
}

/// Returns the error of the process `name`, unless it has exited normally or was killed.
pub(super) fn describe_failure(
    directory: &ClusterDirectory,
    name: &str,
    status: ExitStatus,
) -> Option<String> {
    status.code().filter(|code| *code != 0)?;
    let path = directory.get_log_path(name);
    let log = read_log_tail(&path).unwrap_or_default();
    let log = String::from_utf8_lossy(&log);
    let cause = log.lines().rev().find_map(|line| line.strip_prefix("error: ")).unwrap_or("crash");
    Some(format!("{name} failed ({status}): {cause}; see {}", path.display()))
}

/// A log may be very long, or a pipe, and the supervisor must not block on it.
fn read_log_tail(path: &Path) -> Option<Vec<u8>> {
    use std::os::unix::fs::FileExt;

    const MAX_TAIL_BYTES: u64 = 64 << 10;
    let length = path.metadata().ok().filter(|metadata| metadata.is_file())?.len();
    let offset = length.saturating_sub(MAX_TAIL_BYTES);
    let mut tail = vec![0; (length - offset) as usize];
    File::open(path).ok()?.read_exact_at(&mut tail, offset).ok()?;
    Some(tail)
}
