//! The decisions that operate a cluster. Like the roles, they use no clock, socket, thread or file,
//! so the command line and the simulator run the same code.
//!
//! [`supervisor`] is an explicit state machine. The procedures are sequences of steps, so each is an
//! `async` function whose every effect goes through an [`Environment`]. They need no runtime.

mod environment;
mod machine_stop;
pub mod membership;
pub mod patch;
pub mod restart;
pub mod shutdown;
pub mod supervisor;
pub mod termination;

pub use environment::Environment;
use worldcut_protocol::topology::MachineIndex;

/// Returns the name of `machine`, such as `machine-3`.
pub fn format_machine(machine: MachineIndex) -> String {
    format!("machine-{machine}")
}
