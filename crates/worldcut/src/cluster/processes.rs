//! Starts and stops the processes of this machine's nodes.

use std::fmt::Display;
use std::fs::{self, File};
use std::io::{PipeReader, PipeWriter};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use worldcut_core::ids::{NodeId, Role};

use super::lock::{POLL_PERIOD, ProcessLock, terminate_holders};
use super::{Cluster, remove_if_present};

/// How long a new process may take to acquire its lock, with a thousand others starting.
const START_TIMEOUT: Duration = Duration::from_secs(120);

/// The processes that one [`Cluster`] value has started.
#[derive(Default)]
pub(super) struct Children {
    unreaped: Mutex<Vec<(String, Child)>>,
    /// Children read this pipe, whose write end closes when this process exits.
    parent_pipe: OnceLock<(PipeReader, PipeWriter)>,
}

impl Cluster {
    /// Makes the nodes that are started from now on exit when this process exits, however it
    /// does, or when the last clone of this value is dropped.
    pub fn tie_nodes_to_process(&self) -> Result<()> {
        let pipe = std::io::pipe()?;
        self.children.parent_pipe.get_or_init(|| pipe);
        Ok(())
    }

    /// Returns the pid of `node` if it runs on this machine.
    pub fn get_pid(&self, node: NodeId) -> Result<Option<u32>> {
        self.get_lock(node).get_pid()
    }

    /// Returns whether `node` has ever been started from this directory.
    pub fn is_local(&self, node: NodeId) -> bool {
        self.get_lock(node).0.exists()
    }

    /// Starts every node that is not running.
    pub fn start_all(&self) -> Result<()> {
        self.start_nodes(&self.list_nodes(None)?)
    }

    pub fn start_node(&self, node: NodeId) -> Result<()> {
        self.start_nodes(&[node])
    }

    /// Starts those of `nodes` that are not running, and returns when each has a pid.
    pub fn start_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        self.start_nodes_with(nodes, &[])
    }

    pub(super) fn start_nodes_with(&self, nodes: &[NodeId], arguments: &[String]) -> Result<()> {
        self.config.check_misplaced_settings()?;
        self.reap_children();
        let mut started = Vec::new();
        // Servers that find no router connect to each other directly, so gateways start first.
        let mut nodes = nodes.to_vec();
        nodes.sort_by_key(|node| node.role != Role::Gateway);
        for node in nodes {
            self.check_node_exists(node)?;
            let is_running = self.get_lock(node).is_held()?;
            // A full disk must not keep a node from starting.
            if !is_running && let Err(error) = self.link_executable(node) {
                tracing::warn!("{error:#}");
            }
            remove_if_present(&self.get_stop_marker(node))?;
            if !is_running {
                started.push((node.to_string(), self.spawn_node(node, arguments)?));
            }
        }
        self.wait_for_locks(started)
    }

    /// Sends `signal` to `node` if it is running.
    pub fn signal_node(&self, node: NodeId, signal: Signal) -> Result<()> {
        self.get_lock(node).send_signal(signal)
    }

    /// Kills `nodes` and waits until they have exited. A supervisor restarts them.
    pub fn kill_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        let locks: Vec<_> = nodes.iter().map(|node| self.get_lock(node)).collect();
        locks.iter().try_for_each(ProcessLock::check_namespace)?;
        terminate_holders(&locks, Signal::KILL)?;
        self.reap_children();
        Ok(())
    }

    /// Kills those of `nodes` that are local, and keeps a supervisor from restarting them.
    ///
    /// Nodes have no shutdown procedure: all that was reported as durable is already on disk.
    pub fn stop_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        let nodes: Vec<_> = nodes.iter().copied().filter(|node| self.is_local(*node)).collect();
        nodes.iter().try_for_each(|node| self.get_lock(node).check_namespace())?;
        // A full disk must not keep a node from being stopped.
        let marked = nodes.iter().try_for_each(|node| self.mark_stopped(*node));
        self.kill_nodes(&nodes).and(marked)
    }

    /// Stops the supervisors and every local node, without a final snapshot.
    pub fn stop_all(&self) -> Result<()> {
        self.stop_supervisors()?;
        // Managers are listed first, so they die before they can answer a loss with a rollback.
        self.stop_nodes(&self.list_nodes(None)?)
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
        let link = self.get_executable_link(node);
        remove_if_present(&link)?;
        std::os::unix::fs::symlink(&self.executable, &link)
            .with_context(|| format!("cannot create {}", link.display()))
    }

    fn get_executable_link(&self, name: impl Display) -> PathBuf {
        self.directory.join(format!("run/{name}.executable"))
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
        let log_path = self.get_log_path(name);
        let log = File::options().create(true).append(true).open(&log_path);
        let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
        let linked = fs::read_link(self.get_executable_link(name)).ok();
        let executable = linked.as_ref().filter(|path| path.exists()).unwrap_or(&self.executable);
        let mut command = Command::new(executable);
        command.arg("--dir").arg(&self.directory).args(arguments);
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
            while self.get_lock(&name).get_pid()?.is_none() {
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
        let path = self.get_log_path(name);
        let log = fs::read_to_string(&path).unwrap_or_default();
        let cause = log.lines().rev().find_map(|line| line.strip_prefix("error: "));
        format!("{name} failed ({status}): {}; see {}", cause.unwrap_or("crash"), path.display())
    }

    pub(super) fn get_lock(&self, name: impl Display) -> ProcessLock {
        ProcessLock(self.directory.join(format!("run/{name}.lock")))
    }

    pub(super) fn mark_stopped(&self, node: NodeId) -> Result<()> {
        let path = self.get_stop_marker(node);
        fs::write(&path, []).with_context(|| format!("cannot create {}", path.display()))
    }

    /// Returns the file whose presence means that an operator stopped `node`.
    pub(super) fn get_stop_marker(&self, node: impl Display) -> PathBuf {
        self.directory.join(format!("run/{node}.stopped"))
    }

    pub(super) fn list_role(&self, role: Role) -> Vec<NodeId> {
        self.get_topology().list_nodes(role).collect()
    }
}

/// Returns whether a process gave up by itself, as opposed to being stopped or killed.
fn is_failure(status: ExitStatus) -> bool {
    status.code().is_some_and(|code| code != 0)
}
