//! The leader's inputs to its decisions. Every module that plans a change reads them.

use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::defect::Defect;
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::node::NodeConfig;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::replicas::Replicas;
use worldcut_protocol::settings::Settings;
use worldcut_protocol::topology::Topology;

use super::catalog::Catalog;
use super::health::Health;
use super::histories::LeaderId;
use super::rounds::Rounds;
use super::snapshot_age::SnapshotAge;

/// Everything that a decision within a generation depends on.
#[derive(Clone, Copy)]
pub(super) struct LeaderContext<'a> {
    pub catalog: &'a Catalog,
    pub placement: &'a Placement,
    pub rounds: &'a Rounds,
    pub health: &'a Health,
    pub settings: &'a Settings,
    pub unix_time_ms: u64,
    /// The age of the newest snapshot at `unix_time_ms`, which no step of the wall clock changes.
    pub snapshot_age_ms: u64,
    pub leader: NodeId,
    pub leader_id: LeaderId,
}

impl<'a> LeaderContext<'a> {
    pub(super) fn get_replicas(&self) -> Replicas<'a> {
        Replicas { placement: self.placement, statuses: self.health }
    }

    /// Returns whether servers may run handlers. A base that a catalog reconstruction has adopted or
    /// retained may never have been complete, so the generation first completes a snapshot of it
    /// without any change.
    pub(super) fn is_running(&self) -> bool {
        let base = &self.catalog.newest;
        let lacks_completion_record = base.id != 0 && base.unix_time_ms == 0;
        let may_be_open = self.placement.lineage.is_recovered(base.id) || lacks_completion_record;
        self.rounds.is_running
            && (!may_be_open || self.leader_id.defects.contains(Defect::ConfirmRecoveredSnapshot))
    }

    /// Returns whether `server` owns a shard, is about to, or retains one for its new owner.
    pub(super) fn is_in_use(&self, server: NodeId) -> bool {
        self.rounds.is_essential(server)
            || self.placement.list_moves().any(|(_, target)| target == server)
            || super::residency::has_retained_copies(*self, server)
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Staleness {
    /// With a description of what a node knows and the catalog lacks.
    #[error("{0}")]
    LostEntries(String),
    #[error(
        "most stores follow the leader that a `manager recover` has forced, or one with a newer \
         catalog; if that has stopped, run `manager recover` again, or restart the stores, servers \
         and gateways"
    )]
    Superseded,
}

/// What the leader knows beside the catalog.
pub(super) struct Observations {
    pub config: NodeConfig,
    pub leader_id: LeaderId,
    pub health: Health,
    /// `None` until the first generation starts.
    pub rounds: Option<Rounds>,
    pub unix_time_ms: u64,
    pub snapshot_age: SnapshotAge,
    /// Why the catalog cannot be the newest one, and when that showed. Either this leader has been
    /// replaced or the managers have lost entries; in both cases it decides nothing more.
    pub staleness: Option<(Staleness, Duration)>,
    /// A store has proved a fork, and the catalog has not recorded that yet.
    pub has_found_fork: bool,
    /// That store's placement, unless it has lost it.
    pub forked_placement: Option<Arc<Placement>>,
    /// A store has a higher generation of a history that saved nothing, and the catalog has not
    /// recorded yet that the next one must start from the stores.
    pub needs_recovery: bool,
    /// Why this leader has started a recovery without an operator.
    pub recovery_cause: Option<String>,
    /// Since this value of [`Health::clock`], stores have been asked for their inventories.
    pub inventory_request_time: Duration,
    /// See [`worldcut_protocol::node::Node::set_trust_hash`].
    pub trust_hash: u64,
}

impl Observations {
    pub(super) fn get_context<'a>(&'a self, catalog: &'a Catalog) -> Option<LeaderContext<'a>> {
        let rounds = self.rounds.as_ref()?;
        Some(LeaderContext {
            catalog,
            placement: &rounds.placement,
            rounds,
            health: &self.health,
            settings: &self.config.settings,
            unix_time_ms: self.unix_time_ms,
            snapshot_age_ms: self.snapshot_age.get_observed_age_ms(catalog.newest.id),
            leader: self.config.id,
            leader_id: self.leader_id,
        })
    }

    pub(super) fn get_topology(&self) -> &Arc<Topology> {
        self.rounds.as_ref().map_or(&self.config.topology, |rounds| &rounds.placement.topology)
    }

    pub(super) fn is_in_topology(&self, node: NodeId) -> bool {
        match &self.rounds {
            Some(rounds) => rounds.nodes.contains_key(&node),
            None => self.config.topology.nodes.contains_key(&node),
        }
    }

    /// Returns the number of managers that should vote.
    pub(super) fn get_voter_count(&self) -> usize {
        self.config.settings.manager.get_voter_count(self.get_topology().count_manager_machines())
    }

    /// Returns whether the leader may act on `catalog` as the newest one.
    pub(super) fn is_authoritative(&self, catalog: &Catalog) -> bool {
        self.staleness.is_none()
            && !self.has_found_fork
            && !self.needs_recovery
            && !catalog.needs_reconstruction
    }
}
