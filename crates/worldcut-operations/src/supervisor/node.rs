//! The desired and the observed state of one node's process.

use std::time::Duration;

use worldcut_protocol::ids::NodeId;
use worldcut_protocol::node::Time;
use worldcut_protocol::topology::MachineIndex;

use super::{Action, CHECK_PERIOD, MAX_RESTART_DELAY, StartOptions};

/// What a driver observes of a node's process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ProcessState {
    #[default]
    Absent,
    /// It has been spawned, and does not hold the node's lock yet.
    Starting,
    Running,
    /// It has been killed, and may still hold ports and files.
    Exiting,
}

#[derive(Default)]
pub(super) struct SupervisedNode {
    /// `None` if the node has never been in the supervisor's topology.
    pub machine: Option<MachineIndex>,
    /// `None` from a request until the next observation, so that no request acts on an old state.
    pub process: Option<ProcessState>,
    /// It must not be restarted.
    pub is_stopped: bool,
    /// The current process must end. `pending_start` waits for that.
    pub must_exit: bool,
    pub pending_start: Option<StartOptions>,
    pub failure: Option<String>,
    /// The time of the last restart, and the minimum delay until the next one.
    backoff: Option<(Time, Duration)>,
}

impl SupervisedNode {
    pub(super) fn request_start(&mut self, options: StartOptions) {
        (self.is_stopped, self.pending_start) = (false, Some(options));
        (self.process, self.failure, self.backoff) = (None, None, None);
    }

    pub(super) fn request_stop(&mut self) {
        (self.is_stopped, self.must_exit) = (true, true);
        (self.process, self.failure, self.pending_start) = (None, None, None);
    }

    pub(super) fn is_absent(&self) -> bool {
        self.process == Some(ProcessState::Absent)
    }

    /// Returns whether a start or a kill is in progress.
    pub(super) fn is_changing(&self) -> bool {
        self.must_exit
            || self.pending_start.is_some()
            || self.process == Some(ProcessState::Starting)
    }

    /// Returns the next step towards the desired state of this node, which is `id`.
    pub(super) fn reconcile_process(
        &mut self,
        now: Time,
        id: NodeId,
        may_restart: bool,
    ) -> Option<Action> {
        match self.process? {
            ProcessState::Starting | ProcessState::Running if self.must_exit => {
                self.process = Some(ProcessState::Exiting);
                Some(Action::Kill(id))
            }
            ProcessState::Running => {
                self.pending_start = None;
                None
            }
            ProcessState::Starting | ProcessState::Exiting => None,
            ProcessState::Absent => {
                self.must_exit = false;
                let options = match self.pending_start.take() {
                    // An earlier failure is not one of the requested process.
                    Some(options) => {
                        self.failure = None;
                        options
                    }
                    None if may_restart && !self.is_stopped && self.advance_backoff(now) => {
                        tracing::warn!(node = %id, "restarting node");
                        StartOptions::default()
                    }
                    None => return None,
                };
                self.process = Some(ProcessState::Starting);
                Some(Action::Spawn(id, options))
            }
        }
    }

    /// Returns whether a restart is due at `now`, and if so doubles the delay of the next one.
    fn advance_backoff(&mut self, now: Time) -> bool {
        let delay = match self.backoff {
            Some((restart_time, delay)) if now < restart_time + delay => return false,
            Some((restart_time, delay)) if now < restart_time + 2 * MAX_RESTART_DELAY => delay * 2,
            _ => CHECK_PERIOD,
        };
        self.backoff = Some((now, delay.min(MAX_RESTART_DELAY)));
        true
    }
}
