//! Shares a long series of writes among threads.
//!
//! A write takes 10 µs, so one thread needs 50 ms to send a chat line to 5,000 clients.

use std::sync::Mutex;
use std::thread::{Builder, scope};

use worldcut_protocol::ids::Role;
use worldcut_protocol::node::NodeConfig;

use crate::runtime::count_cores;

/// Starting a thread then costs about 2% of its work.
const MIN_WRITES_PER_THREAD: usize = 256;
const MAX_THREAD_COUNT: usize = 4;
/// A thread takes this many writes at a time, so a thread that is preempted delays few of them.
const CHUNK_WRITE_COUNT: usize = 32;

/// Returns how many threads of a gateway may write at once, without taking a tick thread's core.
pub(super) fn count_writer_threads(NodeConfig { id, topology, .. }: &NodeConfig) -> usize {
    let count_nodes = |role| topology.list_host_nodes(*id).filter(|it| it.role == role).count();
    let free_core_count = count_cores().saturating_sub(count_nodes(Role::Server));
    let own_core_count = count_cores() / count_nodes(Role::Gateway).max(1);
    free_core_count.min(own_core_count).clamp(1, MAX_THREAD_COUNT)
}

/// Calls `write` for each of `writes`, on up to `max_thread_count` threads with the calling one.
pub(super) fn run_writes<T: Send>(
    writes: &mut [T],
    max_thread_count: usize,
    write: impl Fn(&mut T) + Sync,
) {
    let thread_count = max_thread_count.min(writes.len() / MIN_WRITES_PER_THREAD);
    if thread_count <= 1 {
        return writes.iter_mut().for_each(write);
    }
    let chunks = Mutex::new(writes.chunks_mut(CHUNK_WRITE_COUNT));
    let run_chunks =
        || std::iter::from_fn(|| chunks.lock().unwrap().next()).flatten().for_each(&write);
    scope(|scope| {
        for _ in 1..thread_count {
            // The other threads do the work of one that cannot start.
            _ = Builder::new().name("writer".into()).spawn_scoped(scope, run_chunks);
        }
        run_chunks();
    });
}
