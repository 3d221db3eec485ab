//! The lease that excludes other restarts, and undrains, while `machine restart` kills nodes.
//!
//! The catalog has the holder, since a restart may kill the leader. A new leader counts the lease's
//! duration from its own start.

use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::admin::{AdminReply, LeaseAction};

use super::{Evaluator, NOT_STARTED, Step, StepResult};
use crate::catalog::{Change, Operation, get_restart_drain_key};

/// Another request may end a lease that has not been renewed for this long.
const LEASE_DURATION: Duration = Duration::from_secs(15);

impl Evaluator<'_> {
    pub(super) fn change_lease(&mut self, store: NodeId, action: LeaseAction) -> StepResult {
        if store.role != Role::Store {
            return Err(format!("{store} is not a store"));
        }
        let holder = self.context.catalog.find_restarting_store();
        match (action, holder == Some(store)) {
            (LeaseAction::Acquire | LeaseAction::Renew, true) => {
                *self.lease_renewal_time = self.context.health.clock;
                Ok(Step::Reply(AdminReply::Done))
            }
            (LeaseAction::Acquire, false) => Ok(match holder {
                Some(holder) => self.expire_lease(holder),
                None => propose_record(store, Operation::RestartDrain),
            }),
            (LeaseAction::Renew, false) => Err(format!(
                "the restart has lost its lease, which another command may end after \
                 {LEASE_DURATION:?} without a renewal"
            )),
            (LeaseAction::Release, true) => Ok(propose_record(store, Operation::Done)),
            (LeaseAction::Release, false) => Ok(Step::Reply(AdminReply::Done)),
        }
    }

    /// Returns the step that precedes an undrain of `server`, if its machine has the lease.
    pub(super) fn wait_for_restart(&self, server: NodeId) -> Option<Step> {
        let holder = self.context.catalog.find_restarting_store()?;
        let topology = &self.context.placement.topology;
        (topology.get_machine(holder) == topology.get_machine(server))
            .then(|| self.expire_lease(holder))
    }

    fn expire_lease(&self, holder: NodeId) -> Step {
        match self.context.health.clock > *self.lease_renewal_time + LEASE_DURATION {
            true => propose_record(holder, Operation::Done),
            false => NOT_STARTED,
        }
    }
}

fn propose_record(store: NodeId, operation: Operation) -> Step {
    Step::Propose(vec![Change::SetOperation(get_restart_drain_key(store), operation)])
}
