//! One running node, with the type of its state machine erased.

use std::any::Any;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use worldcut_protocol::disk::{Disk, MemoryDisk};
use worldcut_protocol::ids::{Generation, NodeId};
use worldcut_protocol::node::{Effects, JobClass, Node, Time};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::control::BatchCounts;
use worldcut_protocol::topology::Topology;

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

    fn get_node(&mut self) -> &mut dyn Any {
        &mut self.node
    }
}

/// A process's handle to its disk. A job runs in one step, so a crash in the middle of a job is
/// modelled by running it while every write after the first few fails with no effect.
pub(crate) struct InterruptibleDisk {
    disk: Arc<MemoryDisk>,
    remaining_write_count: AtomicI64,
    /// Whether there has been a read, and a write, since [`Self::take_accesses`].
    accesses: [AtomicBool; 2],
    appended_bytes: AtomicU64,
}

impl InterruptibleDisk {
    pub fn new(disk: Arc<MemoryDisk>) -> Self {
        Self {
            disk,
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
        self.disk.list_files()
    }

    fn append(&self, name: &str, slices: &[&[u8]]) -> io::Result<()> {
        let byte_count = slices.iter().map(|slice| slice.len() as u64).sum();
        self.appended_bytes.fetch_add(byte_count, Ordering::Relaxed);
        self.start_write()?.append(name, slices)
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
        self.start_write()?.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.start_write()?.remove_file(name)
    }
}
