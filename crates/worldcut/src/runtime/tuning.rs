//! Adapts a node's process to a host that runs very many nodes (`journal/transport.md`).

use std::io;

use worldcut_core::ids::{NodeId, Role};
use worldcut_core::topology::Topology;

use super::threads::count_cores;

/// About what transparent huge pages add to a process's memory. They save 9% of its CPU time.
const HUGE_PAGE_OVERHEAD_BYTES: u64 = 64 << 20;

/// Above this many nodes per core, servers get a lower priority, which lengthens tick gaps.
const MAX_NODES_PER_CORE: usize = 16;

const CROWDED_SERVER_NICE_VALUE: i32 = 10;

/// Call this before the process starts threads, which inherit the priority.
pub(crate) fn tune_process(id: NodeId, topology: &Topology) -> io::Result<()> {
    let get_host = |node| Some(&topology.machines.get(&topology.get_machine(node)?)?.host);
    let node_count = topology.nodes.keys().filter(|node| get_host(**node) == get_host(id)).count();

    let system = rustix::system::sysinfo();
    let memory_bytes = system.totalram as u64 * u64::from(system.mem_unit);
    if node_count as u64 * HUGE_PAGE_OVERHEAD_BYTES > memory_bytes / 4 {
        rustix::thread::disable_transparent_huge_pages(true)?;
    }
    // A manager or a relay does work for many servers, so with an equal share of a busy host it
    // would be the first to fall behind.
    if id.role == Role::Server && node_count > MAX_NODES_PER_CORE * count_cores() {
        rustix::process::nice(CROWDED_SERVER_NICE_VALUE)?;
    }
    Ok(())
}
