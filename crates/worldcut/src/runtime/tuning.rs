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

/// Turns huge pages off for new faults while a server rewrites its state. Its memory grows then,
/// and in a virtual machine one such fault can stop the tick thread for 35 ms
/// (`journal/real-machines.md`).
pub(super) struct HugePageSwitch {
    is_host_setting_off: bool,
    is_rewriting: bool,
}

impl HugePageSwitch {
    /// Call this after [`tune_process`]. Where `prctl` lacks the option, as in gVisor, the switch
    /// does nothing.
    pub fn new() -> Self {
        let is_disabled = rustix::thread::transparent_huge_pages_are_disabled();
        Self { is_host_setting_off: is_disabled.unwrap_or(true), is_rewriting: false }
    }

    pub fn set_rewriting(&mut self, is_rewriting: bool) {
        if std::mem::replace(&mut self.is_rewriting, is_rewriting) != is_rewriting
            && !self.is_host_setting_off
            && let Err(error) = rustix::thread::disable_transparent_huge_pages(is_rewriting)
        {
            tracing::warn!(%error, is_rewriting, "cannot switch transparent huge pages");
        }
    }
}

/// Returns the servers on the host of `id` for each of its cores.
pub(super) fn count_servers_per_core(id: NodeId, topology: &Topology) -> f32 {
    let servers = topology.list_host_nodes(id).filter(|node| node.role == Role::Server);
    servers.count() as f32 / count_cores() as f32
}

/// Call this before the process starts threads, which inherit the priority.
pub(crate) fn tune_process(id: NodeId, topology: &Topology) -> io::Result<()> {
    let node_count = topology.list_host_nodes(id).count();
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
