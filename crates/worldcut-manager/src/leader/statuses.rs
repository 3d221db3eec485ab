//! Records the statuses of servers and stores, and checks the catalog against them.

use std::time::Duration;

use worldcut_protocol::defect::Defect;
use worldcut_protocol::ids::{Epoch, Generation, Incarnation, NodeId, Role};
use worldcut_protocol::inventory::Relation;
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::control::{MAX_OPEN_SNAPSHOTS, ServerStatus};
use worldcut_protocol::protocol::store_status::StoreStatus;

use super::Leader;
use crate::catalog::Catalog;
use crate::generations::is_generation_recorded;
use crate::observations::{Observations, Staleness};
use crate::recovery::{self};
use crate::rounds::Rounds;
use crate::status::is_catalog_unverified;

/// After this many failure timeouts with under two other stores, a world needs even a store that it
/// can use only after a recovery. An operator can then finish that with `--accept-data-loss`.
const STORE_LOSS_TIMEOUTS: u32 = 15;

impl Leader {
    pub(super) fn handle_server_status(
        &mut self,
        now: Time,
        server: NodeId,
        status: ServerStatus,
        catalog: &Catalog,
    ) {
        // A server that has not seen this term and history may still follow an earlier leader.
        let history = catalog.placement.as_ref().map(|placement| placement.get_id().0);
        let is_of_other_history = status.history.is_some() && status.history != history;
        if status.term != self.term || is_of_other_history {
            return;
        }
        let first_epoch = catalog.placement.as_ref().map_or(0, |placement| placement.first_epoch);
        let implied_complete = status.epoch.saturating_sub(MAX_OPEN_SNAPSHOTS + 1);
        let implied_complete = if implied_complete < first_epoch { 0 } else { implied_complete };
        let known = (status.generation, implied_complete);
        self.check_staleness(server, status.placement_version, known, catalog);
        self.probations.lateness.record_status(now, server, &status);
        let Observations { health, rounds, .. } = &mut self.observed;
        if health.get_incarnation(server) != Some(status.incarnation) {
            self.next_reconciliation_time =
                self.next_reconciliation_time.min(now + recovery::GATHER_DELAY);
        }
        if let Some((rounds, load)) = rounds.as_mut().zip(status.load.as_ref()) {
            rounds.demand_policy.record_load(server, load);
        }
        if health.record_server(server, status)
            && let Some(rounds) = rounds
            && let Some(Some(member)) = rounds.nodes.get(&server)
            && let Some(status) = health.get_current_status(&rounds.placement, server, member)
        {
            rounds.handle_status(now, server, status);
        }
    }

    /// Compares the catalog with a store: by ancestry, and within one history by numbers.
    pub(super) fn check_store(&mut self, store: NodeId, status: &StoreStatus, catalog: &Catalog) {
        let complete = status.newest_known.1;
        let relation = compare_store(status, catalog);
        if relation == Some(Relation::Covered) && is_ahead_in_unknown_history(status, catalog) {
            self.request_recovery(store, catalog);
        } else if relation != Some(Relation::Diverged) {
            self.check_staleness(store, status.placement_version, status.newest_known, catalog);
            // The watermark reaches the disk later than the placement and the checkpoint do. The
            // saved numbers are comparable in the catalog's history, and in one that continues it.
            let history = catalog.placement.as_ref().map(|placement| placement.get_id().0);
            let is_newer = relation == Some(Relation::Newer);
            let saved =
                status.head.placement.filter(|(saved, ..)| is_newer || Some(*saved) == history);
            let (_, generation, version) = saved.unwrap_or_default();
            self.check_staleness(
                store,
                version,
                (generation, status.head.highest_snapshot),
                catalog,
            );
        } else if !catalog.needs_reconstruction
            && !self.observed.has_found_fork
            && !self.observed.config.defects.contains(Defect::IgnoreFork)
        {
            tracing::error!("{store} has snapshot {complete}, which this history does not know");
            (self.observed.has_found_fork, self.next_reconciliation_time) = (true, Time::ZERO);
            self.observed.inventory_request_time = self.observed.health.clock;
            self.observed.forked_placement =
                status.inventory.as_ref().and_then(|it| it.catalog_copy.placement.clone());
        }
    }

    /// Returns whether `store` needs a recovery that lacks the stores for its proof, and so would block
    /// a world that can run without it. It then counts as down.
    pub(super) fn must_ignore_store(
        &self,
        store: NodeId,
        status: &StoreStatus,
        catalog: &Catalog,
    ) -> bool {
        if !is_ahead_in_unknown_history(status, catalog)
            || compare_store(status, catalog) != Some(Relation::Covered)
            || !self.observed.is_authoritative(catalog)
        {
            return false;
        }
        let health = &self.observed.health;
        let others = self.observed.get_topology().list_nodes(Role::Store).filter(|it| *it != store);
        let (mut unproven_count, mut recent_count) = (usize::from(status.read_error.is_some()), 0);
        for other in others {
            let is_witness =
                health.is_up(other) && health.stores[&other].status.read_error.is_none();
            unproven_count += usize::from(!is_witness);
            recent_count +=
                usize::from(health.get_silence(other) < health.timeout * STORE_LOSS_TIMEOUTS);
        }
        unproven_count > 1 && recent_count > 1 && !self.is_blocked
    }

    /// Returns whether an operator's choice, or half of the stores or servers, reach this leader.
    pub(super) fn has_recovery_contact(&self) -> bool {
        let (health, topology) = (&self.observed.health, self.observed.get_topology());
        let has_contact = |role: Role| {
            let nodes = topology.list_nodes(role);
            let responsive = nodes.filter(|node| health.is_responsive(*node));
            2 * responsive.count() >= topology.list_nodes(role).count()
        };
        self.recovery.choice.is_some() || has_contact(Role::Store) || has_contact(Role::Server)
    }

    /// Returns whether the catalog is behind a node, although this leader still has its quorum.
    pub(super) fn has_lost_entries(&self, now: Time) -> bool {
        self.observed.staleness.as_ref().is_some_and(|(reason, _)| *reason != Staleness::Superseded)
            && !is_catalog_unverified(&self.observed, now - self.start_time)
    }

    /// Records that `store` follows a forced leader, or one from before the managers were reverted.
    pub(super) fn record_superseded(&mut self, store: NodeId) {
        self.superseded_stores.insert(store, self.observed.health.clock);
        self.check_superseded_stores();
    }

    /// Forgets that `store` followed a forced leader, if it has restarted or no longer says so. Its
    /// status alone proves nothing, since the forced leader may have been this manager.
    pub(super) fn expire_superseded(&mut self, store: NodeId, incarnation: Incarnation) {
        let health = &self.observed.health;
        let is_expired = |time: &Duration| {
            health.get_incarnation(store) != Some(incarnation)
                || health.clock > *time + health.timeout
        };
        if self.superseded_stores.get(&store).is_some_and(is_expired) {
            self.superseded_stores.remove(&store);
            self.check_superseded_stores();
        }
    }

    /// While most stores follow a forced leader, this one counts as stale, so that `manager recover`
    /// may replace it if the forced one is lost.
    fn check_superseded_stores(&mut self) {
        let (stores, observed) = (&self.superseded_stores, &mut self.observed);
        if !stores.is_empty()
            && 2 * stores.len() > observed.get_topology().list_nodes(Role::Store).count()
        {
            let staleness = || (Staleness::Superseded, observed.health.clock);
            observed.staleness.get_or_insert_with(staleness);
        } else {
            observed.staleness.take_if(|(reason, _)| *reason == Staleness::Superseded);
        }
    }

    /// A store follows no generation below its own, so the world needs one above that of `store`.
    fn request_recovery(&mut self, store: NodeId, catalog: &Catalog) {
        if self.observed.is_authoritative(catalog) {
            let cause = format!("{store} has a later generation of a history that saved nothing");
            (self.observed.needs_recovery, self.observed.recovery_cause) = (true, Some(cause));
            self.observed.inventory_request_time = self.observed.health.clock;
            self.next_reconciliation_time = Time::ZERO;
        }
    }

    /// Compares the catalog with a placement version, generation and snapshot that `node` has seen.
    fn check_staleness(
        &mut self,
        node: NodeId,
        version: u64,
        (generation, complete): (Generation, Epoch),
        catalog: &Catalog,
    ) {
        let known =
            (catalog.get_placement_version(), catalog.get_generation(), catalog.highest_epoch);
        // The lineage accounts for the snapshots of earlier histories, which a recovery may not
        // count.
        let history = catalog.placement.as_ref().map(|it| it.lineage.get_current());
        let is_own = history.is_none_or(|history| complete >= history.first_epoch);
        let is_ahead = version > known.0 || generation > known.1 || is_own && complete > known.2;
        if is_ahead && self.observed.is_authoritative(catalog) {
            let reason = format!(
                "{node} knows placement {version}, generation {generation} and snapshot \
                 {complete}, but the catalog ends at placement {}, generation {} and snapshot {}; \
                 start a manager that has the newer catalog, or run `manager recover`",
                known.0, known.1, known.2
            );
            tracing::warn!("{reason}");
            self.observed.staleness =
                Some((Staleness::LostEntries(reason), self.observed.health.clock));
        }
    }

    /// Lets the generation run once the stores have recorded it.
    pub(super) fn check_generation_record(&mut self, catalog: &Catalog) {
        let context = self.observed.get_context(catalog).filter(|it| !it.rounds.is_running);
        if context.is_some_and(is_generation_recorded) {
            self.observed.rounds.iter_mut().for_each(Rounds::set_recorded);
        }
    }
}

/// Returns `None` if `status` has no inventory, or `catalog` no placement.
fn compare_store(status: &StoreStatus, catalog: &Catalog) -> Option<Relation> {
    let (inventory, placement) = (status.inventory.as_ref()?, catalog.placement.as_ref()?);
    Some(inventory.catalog_copy.compare(status.newest_known.1, &placement.lineage))
}

/// Returns whether a store's history is not in the catalog's lineage, and its numbers keep it from
/// following the catalog's placement.
fn is_ahead_in_unknown_history(status: &StoreStatus, catalog: &Catalog) -> bool {
    let lineage = status.inventory.as_ref().and_then(|it| it.catalog_copy.get_lineage());
    lineage.zip(catalog.placement.as_ref()).is_some_and(|(lineage, placement)| {
        placement.lineage.find_history(lineage.get_current().id).is_none()
            && (status.placement_version >= placement.version
                || status.newest_known.0 > placement.generation)
    })
}
