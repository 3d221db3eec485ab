//! Adapts a node's process to the number of nodes on its host (`journal/decisions/transport.md`).

use std::io;
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::topology::Topology;

use super::threads::{count_cores, reserve_tick_cores};

/// About what transparent huge pages add to a process's memory. They save 9% of its CPU time.
const HUGE_PAGE_OVERHEAD_BYTES: u64 = 64 << 20;

/// Above this many nodes per core, servers get a lower priority, which lengthens tick gaps.
const MAX_NODES_PER_CORE: usize = 4;

const CROWDED_SERVER_NICE_VALUE: i32 = 4;

/// The leader of 1,000 servers needs a third of a core. At nice 0 it gets about a fifteenth of a
/// saturated one, and misses its Raft heartbeats (`journal/decisions/overload.md`). In a cluster of
/// several hosts, a failover or a patch can saturate any of them.
const CROWDED_MANAGER_NICE_VALUE: i32 = -15;

/// On a saturated host, a server's turn comes after a time that is proportional to its slice.
const CROWDED_SERVER_SLICE: Duration = Duration::from_millis(1);

/// The time slice of gateways, routers, stores and managers. A thread that wakes with a shorter slice
/// than the running one's preempts it, and gets no more processor time for that. So a message does
/// not wait for a tick at each hop (`journal/decisions/real-machines.md`). Linux ignores it before 6.12.
const FORWARDING_SLICE: Duration = Duration::from_micros(500);

/// Added to the nice value of the threads that run background jobs.
const BACKGROUND_NICE_INCREMENT: i32 = 10;

/// Turns huge pages off for new faults while a server rewrites its state. Its memory grows then,
/// and in a virtual machine one such fault can stop the tick thread for 35 ms
/// (`journal/decisions/real-machines.md`).
pub(super) struct HugePageSwitch {
    is_host_setting_off: bool,
    is_rewriting: bool,
}

impl HugePageSwitch {
    /// Call this after [`tune_process`]. Where `prctl` lacks the option, as in gVisor, the switch
    /// does nothing.
    pub(super) fn new() -> Self {
        let is_disabled = rustix::thread::transparent_huge_pages_are_disabled();
        Self { is_host_setting_off: is_disabled.unwrap_or(true), is_rewriting: false }
    }

    pub(super) fn set_rewriting(&mut self, is_rewriting: bool) {
        if std::mem::replace(&mut self.is_rewriting, is_rewriting) != is_rewriting
            && !self.is_host_setting_off
            && let Err(error) = rustix::thread::disable_transparent_huge_pages(is_rewriting)
        {
            tracing::warn!(%error, is_rewriting, "cannot switch transparent huge pages");
        }
    }
}

/// Call this before the process starts threads, which inherit the priority.
pub(crate) fn tune_process(id: NodeId, topology: &Topology) -> io::Result<()> {
    let node_count = topology.list_host_nodes(id).count();
    let system = rustix::system::sysinfo();
    let memory_bytes = system.totalram as u64 * u64::from(system.mem_unit);
    if node_count as u64 * HUGE_PAGE_OVERHEAD_BYTES > memory_bytes / 4
        && let Err(error) = rustix::thread::disable_transparent_huge_pages(true)
    {
        tracing::info!(%error, node_count, "cannot disable transparent huge pages");
    }
    if id.role == Role::Server {
        let host_nodes = topology.list_host_nodes(id);
        reserve_tick_cores(host_nodes.filter(|node| node.role == Role::Server).count());
    }
    // A manager or a router does work for many servers, so with an equal share of a busy host it
    // would be the first to fall behind.
    let is_crowded = node_count > MAX_NODES_PER_CORE * count_cores();
    if id.role == Role::Server && is_crowded {
        rustix::process::nice(CROWDED_SERVER_NICE_VALUE)?;
        set_fair_policy(libc::SCHED_OTHER, CROWDED_SERVER_SLICE);
    }
    if id.role == Role::Manager
        && (is_crowded || topology.count_hosts() > 1)
        && let Err(error) = rustix::process::nice(CROWDED_MANAGER_NICE_VALUE)
    {
        tracing::info!(%error, "the manager keeps its priority; see RLIMIT_NICE");
    }
    if id.role != Role::Server && !is_crowded {
        set_fair_policy(libc::SCHED_OTHER, FORWARDING_SLICE);
    }
    Ok(())
}

/// Lowers the calling thread's share of a busy core, and keeps it from preempting others when it
/// wakes. `SCHED_IDLE` would yield more, but a saturated host would starve the thread, and with it
/// any that waits for a lock that it holds (`journal/decisions/real-machines.md`).
pub(super) fn demote_thread() {
    // On Linux the nice value belongs to the calling thread, not to its process.
    _ = rustix::process::nice(BACKGROUND_NICE_INCREMENT);
    set_fair_policy(libc::SCHED_BATCH, Duration::ZERO);
}

/// Sets the calling thread's `policy` and `slice`, for which zero selects the default. Both are
/// only hints, so a refusal is no error.
fn set_fair_policy(policy: libc::c_int, slice: Duration) {
    let Ok(nice_value) = rustix::process::getpriority_process(None) else { return };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: 0,
        sched_nice: nice_value,
        sched_priority: 0,
        sched_runtime: slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel reads `attributes.size` bytes of `attributes`.
    #[expect(unsafe_code, reason = "rustix has no `sched_setattr`")]
    let result = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &attributes, 0) };
    if result != 0 {
        tracing::debug!(policy, ?slice, error = %io::Error::last_os_error(), "sched_setattr failed");
    }
}
