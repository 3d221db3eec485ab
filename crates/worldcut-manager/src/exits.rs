//! Finds out whether a server has exited alone or with its machine, so that one rollback covers all.
//!
//! A process closes its sockets only after it has freed its memory, so the refusals of one machine
//! can be 100 ms apart. A status that arrives meanwhile may have been sent before the kill. Only the
//! answer to a new probe shows that a server still runs.

use std::collections::BTreeSet;
use std::time::Duration;

use worldcut_protocol::ids::NodeId;
use worldcut_protocol::protocol::probe::{Probe, ProbePath};

use super::links::Link;
use super::observations::LeaderContext;

/// The probes of one rollback that is due.
pub(super) struct ExitCheck {
    pub start_time: Duration,
    next_send_time: Duration,
    answered: BTreeSet<NodeId>,
    /// The result of the last reconciliation, less the answers since.
    pub awaited: BTreeSet<NodeId>,
}

impl ExitCheck {
    pub(super) fn new(start_time: Duration) -> Self {
        Self {
            start_time,
            next_send_time: start_time,
            answered: BTreeSet::new(),
            awaited: BTreeSet::new(),
        }
    }

    /// Sets `awaited` to the members that seem alive on a machine on which another has exited.
    /// Returns the probes to send.
    pub(super) fn reconcile(
        &mut self,
        LeaderContext { placement, health, .. }: LeaderContext,
    ) -> Vec<(Link, ProbePath)> {
        let members = placement.members.keys().copied();
        let (exited, others): (Vec<_>, Vec<_>) = members.partition(|it| health.has_exited(*it));
        let get_machine = |server: &NodeId| placement.topology.get_machine(*server);
        let machines = BTreeSet::from_iter(exited.iter().map(get_machine));
        self.awaited = BTreeSet::from_iter(others.into_iter().filter(|server| {
            machines.contains(&get_machine(server))
                && !health.is_nearly_lost(*server)
                && !self.answered.contains(server)
        }));
        if health.clock < self.next_send_time || self.awaited.is_empty() {
            return Vec::new();
        }
        self.next_send_time = health.clock + health.get_probe_period();
        self.awaited.iter().map(|server| ((*server, *server), ProbePath::Echo)).collect()
    }

    /// Returns whether `probe` is the last answer that was awaited.
    pub(super) fn handle_probe(&mut self, probe: &Probe) -> bool {
        if probe.path != ProbePath::Echo || probe.send_time < self.start_time {
            return false;
        }
        self.answered.insert(probe.server);
        self.awaited.remove(&probe.server) && self.awaited.is_empty()
    }
}
