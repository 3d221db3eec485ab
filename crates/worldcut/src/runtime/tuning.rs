//! Adapts a node's process to the number of nodes on its host (`journal/transport.md`).

use std::io;

use worldcut_core::ids::{NodeId, Role};
use worldcut_core::topology::Topology;

use super::threads::count_cores;

/// About what transparent huge pages add to a process's memory. They save 9% of its CPU time.
const HUGE_PAGE_OVERHEAD_BYTES: u64 = 64 << 20;

/// Above this many nodes per core, servers get a lower priority, which lengthens tick gaps.
const MAX_NODES_PER_CORE: usize = 4;

const CROWDED_SERVER_NICE_VALUE: i32 = 4;

/// Returns whether the host of `id` has a core left if each of its servers occupies one.
pub(super) fn has_spare_core(id: NodeId, topology: &Topology) -> bool {
    list_host_nodes(id, topology).filter(|node| node.role == Role::Server).count() < count_cores()
}

fn list_host_nodes(id: NodeId, topology: &Topology) -> impl Iterator<Item = NodeId> {
    let get_host = |node| Some(&topology.machines.get(&topology.get_machine(node)?)?.host);
    topology.nodes.keys().copied().filter(move |node| get_host(*node) == get_host(id))
}

/// Call this before the process starts threads, which inherit the priority.
pub(crate) fn tune_process(id: NodeId, topology: &Topology) -> io::Result<()> {
    let node_count = list_host_nodes(id, topology).count();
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
