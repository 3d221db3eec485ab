//! Answers the stores' requests to delete data that may be a last copy. See [`DeletionProof`].

use std::collections::{BTreeMap, BTreeSet};

use worldcut_protocol::ids::{Epoch, Generation, Incarnation, NodeId};
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::store_status::{DeletionProof, DeletionRequest};
use worldcut_protocol::replicas::StoreStatuses;

use super::observations::LeaderContext;

struct PendingRequest {
    request: DeletionRequest,
    incarnation: Incarnation,
    /// On the leader's clock. A status that echoes a later directive was built after the request.
    arrival_time: Time,
    /// The generation at `arrival_time`, and the highest epoch that a server had cut in it.
    cut: (Generation, Epoch),
}

#[derive(Default)]
pub(super) struct DeletionProofs {
    pending_requests: BTreeMap<NodeId, PendingRequest>,
}

impl DeletionProofs {
    /// Must follow each status of `store`. Returns the proof for a request that has been pending for the
    /// failure timeout, in which the other stores have reported again.
    pub(super) fn handle_status(
        &mut self,
        now: Time,
        store: NodeId,
        context: LeaderContext,
    ) -> Option<DeletionProof> {
        let status = &context.health.stores[&store].status;
        // Until every server follows this leader, `rounds.cut` may omit an earlier leader's cuts.
        let Some(request) = status.deletion_request.as_ref().filter(|_| context.rounds.is_fenced())
        else {
            self.pending_requests.remove(&store);
            return None;
        };
        let pending = self.pending_requests.get(&store);
        if pending.is_some_and(|it| now < it.arrival_time + context.health.timeout) {
            return None;
        }
        let next = PendingRequest {
            request: request.clone(),
            incarnation: status.incarnation,
            arrival_time: now,
            cut: (context.placement.generation, context.rounds.cut),
        };
        self.pending_requests.insert(store, next)?.build_proof(context)
    }
}

impl PendingRequest {
    fn build_proof(self, context: LeaderContext) -> Option<DeletionProof> {
        let LeaderContext { placement, catalog, health, .. } = context;
        let (generation, cut) = self.cut;
        if generation != placement.generation {
            return None;
        }
        // An open snapshot may be waiting for the very space that the deletion frees.
        let epoch = cut.min(catalog.newest.id);
        let has_reported_since = |store: &NodeId| {
            let (term, send_time) = health.stores[store].status.directive_echo;
            term == context.leader_id.term && send_time > self.arrival_time
        };
        let find_last_unproven_pin = |index: u32| {
            let group = placement.groups.get(index as usize)?;
            let mut pins = Vec::from_iter(group.list_holders().filter_map(|store| {
                let status = health.get_store_status(store).filter(|_| has_reported_since(&store));
                status?.find_last_missing_pin(placement, index, epoch)
            }));
            pins.sort_unstable();
            Some((index, *pins.get(group.get_quorum() - 1)?))
        };
        let pins = self.request.groups.iter().copied().filter_map(find_last_unproven_pin);
        let mut last_unproven_pins = BTreeMap::from_iter(pins);
        let proven = last_unproven_pins.extract_if(.., |_, pin| *pin == 0);
        let groups = BTreeSet::from_iter(proven.map(|(index, _)| index));
        (!groups.is_empty() || !last_unproven_pins.is_empty()).then(|| DeletionProof {
            incarnation: self.incarnation,
            request_time: self.request.time,
            placement: placement.get_id(),
            epoch,
            has_open_epochs: cut > epoch && cut >= placement.first_epoch,
            groups,
            last_unproven_pins,
        })
    }
}
