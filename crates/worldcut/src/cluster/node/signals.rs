//! A node's reaction to the signals that a whole host or control group may get.

use std::io::Read;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use signal_hook::consts::{SIGHUP, SIGTERM};
use worldcut_protocol::topology::MachineIndex;

use crate::cluster::supervisor::SupervisorClient;

/// How much later than a node its supervisor may get the same SIGTERM.
const SIGNAL_DELAY: Duration = Duration::from_millis(500);

/// Makes this process ignore SIGHUP, and outlast SIGTERM for as long as the supervisor of `machine`
/// is draining it. A SIGTERM for this process alone ends it after [`SIGNAL_DELAY`].
pub(super) fn handle_signals(supervisors: SupervisorClient, machine: MachineIndex) -> Result<()> {
    signal_hook::flag::register(SIGHUP, Arc::default())?;
    let (mut reader, writer) = UnixStream::pair()?;
    signal_hook::low_level::pipe::register(SIGTERM, writer)?;
    std::thread::Builder::new().name("signals".into()).spawn(move || {
        reader.read_exact(&mut [0])?;
        loop {
            std::thread::sleep(SIGNAL_DELAY);
            let supervisor = supervisors.connect_to_machine(machine).ok().flatten();
            if !supervisor.is_some_and(|(_, state)| state.is_terminating) {
                return signal_hook::low_level::emulate_default_handler(SIGTERM);
            }
        }
    })?;
    Ok(())
}
