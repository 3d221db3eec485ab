//! The lease that excludes other restarts, and undrains, while `machine restart` kills nodes.
//!
//! The catalog has the holder, since a restart may kill the leader. A new leader counts the lease's
//! duration from its own start.

use std::time::Duration;

use worldcut_protocol::ids::NodeId;
use worldcut_protocol::protocol::admin::{AdminReply, LeaseAction};
use worldcut_protocol::topology::MachineIndex;

use super::{Evaluator, NOT_STARTED, Step, StepResult};
use crate::catalog::Change;

/// Another request may end a lease that has not been renewed for this long.
const LEASE_DURATION: Duration = Duration::from_secs(15);

impl Evaluator<'_> {
    pub(super) fn change_lease(
        &mut self,
        machine: MachineIndex,
        action: LeaseAction,
    ) -> StepResult {
        let holder = self.context.catalog.restart_lease;
        match (action, holder == Some(machine)) {
            (LeaseAction::Acquire | LeaseAction::Renew, true) => {
                *self.lease_renewal_time = self.context.health.clock;
                Ok(Step::Reply(AdminReply::Done))
            }
            (LeaseAction::Acquire, false) => Ok(match holder {
                Some(_) => self.expire_lease(),
                None => propose_lease(Some(machine)),
            }),
            (LeaseAction::Renew, false) => Err(format!(
                "the restart has lost its lease, which another command may end after \
                 {LEASE_DURATION:?} without a renewal"
            )),
            (LeaseAction::Release, true) => Ok(propose_lease(None)),
            (LeaseAction::Release, false) => Ok(Step::Reply(AdminReply::Done)),
        }
    }

    /// Returns the step that precedes an undrain of `server`, if its machine has the lease.
    pub(super) fn wait_for_restart(&self, server: NodeId) -> Option<Step> {
        let holder = self.context.catalog.restart_lease?;
        let topology = &self.context.placement.topology;
        (topology.get_machine(server) == Some(holder)).then(|| self.expire_lease())
    }

    pub(super) fn expire_lease(&self) -> Step {
        match self.context.health.clock > *self.lease_renewal_time + LEASE_DURATION {
            true => propose_lease(None),
            false => NOT_STARTED,
        }
    }
}

fn propose_lease(machine: Option<MachineIndex>) -> Step {
    Step::Propose(vec![Change::SetRestartLease(machine)])
}
