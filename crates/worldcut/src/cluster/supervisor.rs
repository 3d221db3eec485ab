//! The process that starts and stops the nodes of a machine, or of all simulated machines.
//!
//! [`worldcut_operations::supervisor`] makes its decisions. `driver` runs them against `processes`,
//! `socket` carries the requests, and `client` is the side of commands and nodes.

mod client;
mod driver;
mod processes;
mod socket;
mod trackers;

use rustix::process::Signal;
use worldcut_protocol::topology::MachineIndex;

pub(crate) use self::client::SupervisorClient;
pub(crate) use self::driver::SupervisorHandle;
pub(super) use self::socket::Connection;
pub(super) use self::trackers::share_tracker;

/// Asks a supervisor to exit and leave its nodes running.
pub(crate) const RELEASE_SIGNAL: Signal = Signal::USR1;

/// Returns the name of the lock and the log of the supervisor of `machine`, or of the shared one.
pub(super) fn get_supervisor_name(machine: Option<MachineIndex>) -> String {
    machine.map_or("supervisor".into(), |machine| format!("supervisor-machine-{machine}"))
}
