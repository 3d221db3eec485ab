//! Drives the state machines of `worldcut-core` with real time, sockets, threads and disks.

mod atomic_file;
mod builds;
pub(crate) mod credentials;
mod disk;
mod driver;
mod escaping;
pub(crate) mod expiry;
mod fatal_report;
mod faults;
mod identity;
mod log_writer;
mod memory;
#[cfg(target_os = "linux")]
mod priority;
mod public_listener;
#[cfg(target_os = "linux")]
pub(crate) mod purges;
pub(crate) mod routing_majority;
#[cfg(target_os = "linux")]
mod stall_monitor;
mod steal;
mod telemetry;
mod thread_monitor;
mod threads;
pub(crate) mod tls;
mod tool;
mod transport;
#[cfg(target_os = "linux")]
pub(crate) mod tuning;
mod watchdog;

pub(crate) use atomic_file::write_durably;
pub(crate) use builds::{format_build, hash_executable, hash_file, pass_executable_hash};
pub use credentials::Credentials;
pub use disk::FileDisk;
pub(crate) use disk::open_file;
#[cfg(not(target_os = "linux"))]
pub(crate) use driver::run_node as run_server;
pub(crate) use driver::set_exit_hook;
pub use driver::{Driver, run_node};
pub(crate) use escaping::{EscapedFields, escape_output, escape_panic_messages};
pub use faults::{FaultHooks, Faults, Partition, SlowNet};
pub(crate) use log_writer::{flush_log, start_log_writer};
pub(crate) use memory::MemoryMeter;
#[cfg(target_os = "linux")]
pub(crate) use priority::run_server;
pub(crate) use public_listener::{ConnectionPermit, PublicListener};
pub(crate) use steal::StealMeter;
pub use threads::block_on;
pub(crate) use threads::{abort_task_on_panic, block_on_with_idle_hook, count_cores};
pub use tool::ToolClient;
pub use transport::{CertificateRejection, Delivery};
pub(crate) use transport::{
    Destination, PublicSockets, RetransmissionMeter, bind_public_listener, register_descriptor,
    set_stop_hook, wait_for_manager_addresses,
};
pub(crate) use watchdog::start_watchdog;
