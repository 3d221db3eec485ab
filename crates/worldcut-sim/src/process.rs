//! One running node, with the type of its state machine erased.

use std::any::Any;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use worldcut_protocol::disk::{Disk, MemoryDisk};
use worldcut_protocol::ids::{Generation, NodeId, Role};
use worldcut_protocol::node::{Effects, JobClass, Node, Time};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::control::BatchCounts;
use worldcut_protocol::protocol::telemetry::GameMetric;
use worldcut_protocol::topology::Topology;

use crate::faults::HIDDEN_FILE_PREFIX;

/// A value of some node's [`Node::Event`] type.
pub(crate) type AnyEvent = Box<dyn Any>;
pub(crate) type AnyJob = Box<dyn FnOnce() -> AnyEvent>;
type TransportEffects = (Vec<(Generation, BatchCounts)>, Option<Arc<Topology>>);

/// The object-safe form of [`Node`].
pub(crate) trait Program {
    fn handle_message(&mut self, now: Time, from: NodeId, message: Message);
    fn handle_event(&mut self, now: Time, event: AnyEvent);
    fn handle_refusal(&mut self, now: Time, peer: NodeId);
    /// Moves the effects of this call and of all earlier inputs to `sends` and `jobs`.
    fn poll(
        &mut self,
        now: Time,
        sends: &mut Vec<(NodeId, Message)>,
        jobs: &mut Vec<(JobClass, AnyJob)>,
    ) -> Time;
    /// Takes the batch counts and the topology that polls have produced.
    fn take_transport_effects(&mut self) -> TransportEffects;
    fn set_transport_delay(&mut self, delay: Duration);
    fn list_game_metrics(&self) -> Vec<GameMetric>;
    fn get_node(&mut self) -> &mut dyn Any;
}

struct Driver<N: Node> {
    node: N,
    effects: Effects<N::Event>,
}

pub(crate) fn build_program<N: Node + 'static>(node: N) -> Box<dyn Program> {
    Box::new(Driver { node, effects: Effects::default() })
}

impl<N: Node + 'static> Program for Driver<N> {
    fn handle_message(&mut self, now: Time, from: NodeId, message: Message) {
        self.node.handle_message(now, from, message, &mut self.effects);
    }

    fn handle_event(&mut self, now: Time, event: AnyEvent) {
        let event = event.downcast().expect("the event has the node's event type");
        self.node.handle_event(now, *event, &mut self.effects);
    }

    fn handle_refusal(&mut self, now: Time, peer: NodeId) {
        self.node.handle_refusal(now, peer);
    }

    fn poll(
        &mut self,
        now: Time,
        sends: &mut Vec<(NodeId, Message)>,
        jobs: &mut Vec<(JobClass, AnyJob)>,
    ) -> Time {
        let deadline = self.node.poll(now, &mut self.effects);
        sends.append(&mut self.effects.sends);
        for job in self.effects.jobs.drain(..) {
            jobs.push((job.class, Box::new(move || Box::new((job.work)()))));
        }
        deadline
    }

    fn take_transport_effects(&mut self) -> TransportEffects {
        (std::mem::take(&mut self.effects.batch_counts), self.effects.topology.take())
    }

    fn set_transport_delay(&mut self, delay: Duration) {
        self.node.set_transport_delay(delay);
    }

    fn list_game_metrics(&self) -> Vec<GameMetric> {
        self.node.list_game_metrics()
    }

    fn get_node(&mut self) -> &mut dyn Any {
        &mut self.node
    }
}

/// A file that a node has removed, with the bytes that a power loss would have left of it.
pub(crate) struct RemovedFile {
    pub node: NodeId,
    pub name: String,
    pub bytes: Vec<u8>,
}

/// The files that stores have removed, until the checker takes them.
#[derive(Clone, Default)]
pub(crate) struct RemovalLog(Arc<Mutex<Vec<RemovedFile>>>);

impl RemovalLog {
    pub fn lock_files(&self) -> MutexGuard<'_, Vec<RemovedFile>> {
        self.0.lock().expect("nothing panics with this lock")
    }
}

/// A process's handle to its disk. A job runs in one step, so a crash in the middle of a job is
/// modelled by running it while every write after the first few fails with no effect.
pub(crate) struct InterruptibleDisk {
    node: NodeId,
    disk: Arc<MemoryDisk>,
    removal_log: RemovalLog,
    remaining_write_count: AtomicI64,
    /// Whether there has been a read, and a write, since [`Self::take_accesses`].
    accesses: [AtomicBool; 2],
    appended_bytes: AtomicU64,
}

impl InterruptibleDisk {
    pub fn new(node: NodeId, disk: Arc<MemoryDisk>, removal_log: RemovalLog) -> Self {
        Self {
            node,
            disk,
            removal_log,
            remaining_write_count: AtomicI64::new(i64::MAX),
            accesses: Default::default(),
            appended_bytes: AtomicU64::new(0),
        }
    }

    /// Returns the number of bytes appended since the last call.
    pub fn take_appended_bytes(&self) -> u64 {
        self.appended_bytes.swap(0, Ordering::Relaxed)
    }

    /// Returns whether there has been a read, and a write, since the last call.
    pub fn take_accesses(&self) -> [bool; 2] {
        self.accesses.each_ref().map(|access| access.swap(false, Ordering::Relaxed))
    }

    pub fn interrupt_after(&self, write_count: u64) {
        self.remaining_write_count.store(write_count as i64, Ordering::Relaxed);
    }

    /// Must precede each operation that unlinks the file `name`.
    fn log_removal(&self, name: &str) {
        if self.node.role == Role::Store
            && let Some(inode) = self.disk.find_inode_number(name)
            && self.disk.list_durable_files().contains_key(&inode)
        {
            tracing::debug!(node = %self.node, name, "removing a file");
            let (name, bytes) = (name.into(), self.disk.read_durable_bytes(inode, 0));
            self.removal_log.lock_files().push(RemovedFile { node: self.node, name, bytes });
        }
    }

    fn start_write(&self) -> io::Result<&MemoryDisk> {
        self.accesses[1].store(true, Ordering::Relaxed);
        match self.remaining_write_count.fetch_sub(1, Ordering::Relaxed) > 0 {
            true => Ok(&self.disk),
            false => Err(io::Error::other("the process has stopped")),
        }
    }
}

impl Disk for InterruptibleDisk {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        let mut files = self.disk.list_files()?;
        files.retain(|(name, _)| !name.starts_with(HIDDEN_FILE_PREFIX));
        Ok(files)
    }

    fn measure_free_bytes(&self) -> Option<u64> {
        self.disk.measure_free_bytes()
    }

    fn append(&self, name: &str, slices: &[&[u8]]) -> io::Result<()> {
        let byte_count = slices.iter().map(|slice| slice.len() as u64).sum();
        self.appended_bytes.fetch_add(byte_count, Ordering::Relaxed);
        self.start_write()?.append(name, slices)
    }

    fn overwrite(&self, name: &str, offset: u64, slices: &[&[u8]]) -> io::Result<()> {
        let byte_count = slices.iter().map(|slice| slice.len() as u64).sum();
        self.appended_bytes.fetch_add(byte_count, Ordering::Relaxed);
        self.start_write()?.overwrite(name, offset, slices)
    }

    fn recycle_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let disk = self.start_write()?;
        self.log_removal(old_name);
        disk.recycle_file(old_name, new_name)
    }

    fn read_at(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.accesses[0].store(true, Ordering::Relaxed);
        self.disk.read_at(name, offset, length)
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        self.start_write()?.sync_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.start_write()?.sync_directory()
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let disk = self.start_write()?;
        self.log_removal(new_name);
        disk.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let disk = self.start_write()?;
        self.log_removal(name);
        disk.remove_file(name)
    }
}
