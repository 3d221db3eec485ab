//! Fault hooks, with which a benchmark or a test makes one machine act like a failing cluster.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, RwLock};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use anyhow::Context;
use rustix::process::{Pid, Signal};
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{SignalKind, signal};
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::topology::Topology;

use super::threads::get_io_runtime;

/// Tells a node to read its fault file. A process that has no handler yet ignores this signal.
const RELOAD_SIGNAL: Signal = Signal::URG;
const HUNG_READ_POLL_PERIOD: Duration = Duration::from_millis(10);

/// The faults of one node. The default has none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// The peers from which the node is cut off.
    pub partition: Option<Partition>,
    /// The delay and loss of what the node sends.
    pub slow_net: Option<SlowNet>,
    /// The time added to each `fsync`.
    pub slow_disk_ms: f64,
    /// Whether appends fail with `ENOSPC`.
    pub fill_disk: bool,
    /// Whether reads of files fail with `EIO`.
    pub fail_reads: bool,
    /// Whether reads of files block until this is cleared.
    pub hang_reads: bool,
    /// The time added to the wall clock.
    pub clock_offset_ms: i64,
}

/// The peers whose messages and refusals a node silently drops, in both directions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Partition {
    /// Every peer.
    All,
    /// Only these peers.
    Nodes(BTreeSet<NodeId>),
}

/// Delays or drops each whole message that a node sends. TCP does not repair this loss.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SlowNet {
    /// The delay of each message.
    pub delay_ms: f64,
    /// The share of messages that are dropped, from 0 to 1.
    pub loss_fraction: f64,
    /// Spares every lane but the world lane.
    pub is_world_only: bool,
    /// Spares what goes to any other machine.
    pub to_machine: Option<u32>,
}

impl SlowNet {
    pub(super) fn affects_receiver(&self, node: NodeId, topology: &Topology) -> bool {
        self.to_machine.is_none() || self.to_machine == topology.get_machine(node)
    }
}

impl Faults {
    /// Replaces the fault file at `path`, and makes the node with `pid` read it.
    pub fn write_file(&self, path: &Path, pid: Option<u32>) -> io::Result<()> {
        let temporary_path = path.with_added_extension("tmp");
        fs::write(&temporary_path, serde_json::to_vec(self)?)?;
        fs::rename(temporary_path, path)?;
        let Some(pid) = pid.and_then(|pid| Pid::from_raw(pid.try_into().ok()?)) else {
            return Ok(());
        };
        match rustix::process::kill_process(pid, RELOAD_SIGNAL) {
            // A node that has exited reads the file when it starts again.
            Ok(()) | Err(rustix::io::Errno::SRCH) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    fn read_file(path: &Path) -> anyhow::Result<Self> {
        match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            result => result.and_then(|json| Ok(serde_json::from_slice(&json)?)),
        }
        .with_context(|| format!("cannot read fault file {}", path.display()))
    }
}

/// A node's current [`Faults`]. The default is disabled, and nothing can enable it.
#[derive(Clone, Debug, Default)]
pub struct FaultHooks(Option<Arc<SharedFaults>>);

#[derive(Debug, Default)]
struct SharedFaults {
    faults: RwLock<Faults>,
    /// Every message checks the faults, so a node that has none must not take the lock.
    has_faults: AtomicBool,
    /// The fields of `faults` whose effect has been logged since they were set.
    effective_hooks: Mutex<BTreeSet<&'static str>>,
}

impl FaultHooks {
    /// Returns enabled hooks, which [`FaultHooks::set_faults`] controls.
    pub fn new(faults: Faults) -> Self {
        let hooks = Self(Some(Arc::default()));
        hooks.set_faults(faults);
        hooks
    }

    /// Returns enabled hooks that follow [`Faults::write_file`]. A missing file has no faults.
    pub fn watch_file(path: impl Into<PathBuf>) -> anyhow::Result<Self> {
        let path = path.into();
        let _guard = get_io_runtime().enter();
        let mut signals = signal(SignalKind::from_raw(RELOAD_SIGNAL.as_raw()))?;
        let hooks = Self::new(Faults::read_file(&path)?);
        let watched_hooks = hooks.clone();
        tokio::spawn(async move {
            while signals.recv().await.is_some() {
                match Faults::read_file(&path) {
                    Ok(faults) => watched_hooks.set_faults(faults),
                    Err(error) => tracing::error!("{error:#}"),
                }
            }
        });
        Ok(hooks)
    }

    /// Replaces the faults, if the hooks are enabled.
    pub fn set_faults(&self, faults: Faults) {
        if let Some(shared) = &self.0 {
            let mut current = shared.faults.write().unwrap();
            shared.has_faults.store(faults != Faults::default(), Ordering::Relaxed);
            *current = faults;
            shared.effective_hooks.lock().unwrap().clear();
        }
    }

    /// Returns the wall clock, with [`Faults::clock_offset_ms`] added.
    pub fn get_wall_time(&self) -> SystemTime {
        let offset_ms = self.read_faults(|faults| faults.clock_offset_ms);
        self.record_effect("clock_offset_ms", offset_ms != 0);
        let offset = Duration::from_millis(offset_ms.unsigned_abs());
        if offset_ms < 0 { SystemTime::now() - offset } else { SystemTime::now() + offset }
    }

    pub(super) fn is_enabled(&self) -> bool {
        self.0.is_some()
    }

    pub(super) fn is_partitioned_from(&self, peer: NodeId) -> bool {
        let is_partitioned = self.read_faults(|faults| match &faults.partition {
            None => false,
            Some(Partition::All) => true,
            Some(Partition::Nodes(nodes)) => nodes.contains(&peer),
        });
        self.record_effect("partition", is_partitioned)
    }

    /// Returns `has_effect`, and logs the first effect of the field `hook` of the current faults.
    /// Tests require that line, since a fault that reaches no code would let them pass.
    pub(super) fn record_effect(&self, hook: &'static str, has_effect: bool) -> bool {
        let shared = self.0.as_ref().filter(|_| has_effect);
        if shared.is_some_and(|shared| shared.effective_hooks.lock().unwrap().insert(hook)) {
            tracing::info!("the fault hook {hook} has taken effect");
        }
        has_effect
    }

    /// Fails if a write to a file has to.
    pub(super) fn inject_write_fault(&self) -> io::Result<()> {
        match self.record_effect("fill_disk", self.read_faults(|faults| faults.fill_disk)) {
            true => Err(rustix::io::Errno::NOSPC.into()),
            false => Ok(()),
        }
    }

    /// Blocks or fails, if a read of a file has to.
    pub(super) fn inject_read_fault(&self) -> io::Result<()> {
        while self.record_effect("hang_reads", self.read_faults(|faults| faults.hang_reads)) {
            std::thread::sleep(HUNG_READ_POLL_PERIOD);
        }
        match self.record_effect("fail_reads", self.read_faults(|faults| faults.fail_reads)) {
            true => Err(rustix::io::Errno::IO.into()),
            false => Ok(()),
        }
    }

    pub(super) fn read_faults<T: Default>(&self, read: impl FnOnce(&Faults) -> T) -> T {
        let shared = self.0.as_ref().filter(|shared| shared.has_faults.load(Ordering::Relaxed));
        shared.map(|shared| read(&shared.faults.read().unwrap())).unwrap_or_default()
    }
}

/// Converts a delay from a fault file, in which a negative or infinite value counts as zero.
pub(super) fn convert_delay(delay_ms: f64) -> Duration {
    Duration::try_from_secs_f64(delay_ms / 1e3).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hooks_follow_their_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("faults.json");
        let hooks = FaultHooks::watch_file(&path).unwrap();
        let peer = "server-1".parse().unwrap();
        assert!(!hooks.is_partitioned_from(peer));
        let partition = Some(Partition::Nodes([peer].into()));
        let faults = Faults { partition, ..Faults::default() };
        faults.write_file(&path, Some(std::process::id())).unwrap();
        assert!((0..3_000).any(|_| {
            std::thread::sleep(Duration::from_millis(10));
            hooks.is_partitioned_from(peer)
        }));
    }

    #[test]
    fn disabled_hooks_ignore_faults() {
        let hooks = FaultHooks::default();
        hooks.set_faults(Faults { fill_disk: true, ..Faults::default() });
        assert!(!hooks.read_faults(|faults| faults.fill_disk));
    }
}
