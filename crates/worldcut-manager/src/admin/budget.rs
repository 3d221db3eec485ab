//! Bounds the evaluations of the requests that every machine may send at once, each of which visits all
//! shards and nodes. They take turns, and only a large cluster reaches the bound.

use std::collections::BTreeSet;

use worldcut_protocol::protocol::admin::{AdminRequest, LeaseAction};
use worldcut_protocol::topology::Topology;

use super::WaitingRequest;
use crate::catalog::{Catalog, RequestKey};

/// The shards and nodes that those evaluations may visit between two reconciliations.
const MAX_VISIT_COUNT: usize = 1 << 17;

#[derive(Default)]
pub(crate) struct EvaluationBudget {
    /// Each proposal adds one, since its commit limits the rate.
    pub(super) remaining_count: usize,
    /// The [`WaitingRequest::evaluation_number`] of the last evaluated request.
    last_number: u64,
}

impl EvaluationBudget {
    pub(crate) fn refill(&mut self, topology: &Topology) {
        let visit_count = topology.map.get_shard_count() + topology.nodes.len();
        self.remaining_count = MAX_VISIT_COUNT.div_ceil(visit_count);
    }

    /// Spends the budget on the costly `requests` that have waited longest, and lists the others.
    pub(super) fn list_deferred(
        &mut self,
        requests: &mut [WaitingRequest],
        catalog: &Catalog,
    ) -> BTreeSet<RequestKey> {
        let mut costly = Vec::from_iter(requests.iter_mut().filter(|it| is_costly(it, catalog)));
        costly.sort_by_key(|waiting| waiting.evaluation_number);
        let deferred = costly.split_off(self.remaining_count.min(costly.len()));
        self.remaining_count -= costly.len();
        for waiting in costly {
            self.last_number += 1;
            waiting.evaluation_number = self.last_number;
        }
        deferred.into_iter().map(|waiting| waiting.key).collect()
    }
}

fn is_costly(waiting: &WaitingRequest, catalog: &Catalog) -> bool {
    match waiting.request {
        AdminRequest::DrainServer { .. }
        | AdminRequest::DrainForRestart { .. }
        | AdminRequest::RestartLease { action: LeaseAction::Acquire, .. } => true,
        AdminRequest::SetTopology { .. } => catalog.find_operation(waiting.key).is_none(),
        _ => false,
    }
}
