//! Decides from the leader's status whether machines can be destroyed with their disks.

use std::collections::BTreeSet;

use serde::Serialize;
use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::names::join_names;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::admin::{ClusterState, ClusterStatus};
use worldcut_protocol::replicas::{Replicas, Requirement};
use worldcut_protocol::topology::MachineIndex;
use worldcut_protocol::transfers::Copies;

/// What destroying the machines would lose or stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum RiskKind {
    /// The world is not running, so what it needs is unknown.
    State,
    /// No replica of some snapshot would remain.
    Snapshots,
    /// Only one replica of some snapshot would remain.
    Replicas,
    /// Fewer than two copies of some transfer records would remain.
    Transfers,
    Shards,
    Managers,
    Gateways,
}

#[derive(Debug, Serialize)]
pub(crate) struct Risk {
    pub kind: RiskKind,
    pub cause: String,
    pub action: &'static str,
}

const MOVE_REPLICAS: &str =
    "start the stores that are down, and run `machine drain` or `machine remove` for each machine";

/// Lists the reasons not to destroy `machines`, worst first. `retained_ids` are the retained snapshots.
pub(crate) fn list_destruction_risks(
    status: &ClusterStatus,
    retained_ids: &BTreeSet<Epoch>,
    machines: &BTreeSet<MachineIndex>,
) -> Vec<Risk> {
    let replicas = status.get_replicas().filter(|_| status.state == ClusterState::Running);
    let Some(replicas @ Replicas { placement, .. }) = replicas else {
        let cause = "the world is not running, so it may need any node".into();
        return vec![Risk { kind: RiskKind::State, cause, action: "see `status`" }];
    };
    let is_kept =
        |node| !placement.topology.get_machine(node).is_some_and(|it| machines.contains(&it));
    let is_available = |node: &NodeId| {
        is_kept(*node) && status.nodes.get(node).is_some_and(|it| it.is_responsive())
    };
    let mut risks = list_replica_risks(replicas, retained_ids, is_kept, is_available);
    if risks.is_empty() {
        risks.extend(find_transfer_risk(replicas, is_kept, is_available));
    }
    risks.extend(find_shard_risk(placement, is_kept));
    let voter_count = status.voters.iter().filter(|voter| is_available(voter)).count();
    if 2 * voter_count <= status.voters.len() {
        risks.push(Risk {
            kind: RiskKind::Managers,
            cause: format!(
                "{voter_count} of the {} voting managers would remain, which is no quorum",
                status.voters.len()
            ),
            action: "run `machine remove` or `machine replace` for the machines with a voter",
        });
    }
    if !placement.topology.list_nodes(Role::Gateway).any(|gateway| is_available(&gateway)) {
        let cause = "no running gateway would remain".into();
        risks.push(Risk { kind: RiskKind::Gateways, cause, action: "run `machine add`" });
    }
    risks
}

fn list_replica_risks(
    replicas @ Replicas { placement, .. }: Replicas,
    retained_ids: &BTreeSet<Epoch>,
    is_kept: impl Fn(NodeId) -> bool,
    is_available: impl Fn(&NodeId) -> bool,
) -> Vec<Risk> {
    let mut groups = BTreeSet::from_iter(placement.shards.iter().map(|shard| shard.group));
    groups.retain(|group| !placement.groups[*group as usize].list_holders().all(&is_kept));
    let count_remaining = |requirement| {
        let counts = groups
            .iter()
            .map(|group| replicas.list_replicas(*group, requirement).filter(&is_available).count());
        counts.min()
    };
    let retained = retained_ids.intersection(&placement.pinned);
    let retained = retained.map(|id| (id.to_string(), count_remaining(Requirement::Snapshot(*id))));
    let newest = ("the newest".to_owned(), count_remaining(Requirement::Recent));
    let counts = Vec::from_iter(retained.chain([newest]));
    let store_count = placement.topology.list_nodes(Role::Store).filter(|it| is_kept(*it)).count();
    let cases = [(RiskKind::Snapshots, "no replica"), (RiskKind::Replicas, "only one replica")];
    let cases = cases.into_iter().enumerate().take(store_count.max(1));
    Vec::from_iter(cases.filter_map(|(replica_count, (kind, remainder))| {
        let names = counts.iter().filter(|(_, count)| *count == Some(replica_count));
        let names = Vec::from_iter(names.map(|(name, _)| name.as_str())).join(", ");
        let cause = format!("{remainder} would remain of these snapshots: {names}");
        (!names.is_empty()).then_some(Risk { kind, cause, action: MOVE_REPLICAS })
    }))
}

/// A store keeps the records of a group that it has left, so this also concerns stores without a replica.
fn find_transfer_risk(
    replicas @ Replicas { placement, .. }: Replicas,
    is_kept: impl Fn(NodeId) -> bool,
    is_available: impl Fn(&NodeId) -> bool,
) -> Option<Risk> {
    let copies = Copies::new(replicas);
    let stores = placement.topology.list_nodes(Role::Store);
    let (kept, destroyed): (Vec<_>, Vec<_>) = stores.partition(|store| is_kept(*store));
    // Such a store has not said which records it has.
    let is_opening = |store: &NodeId| {
        let status = replicas.statuses.get_store_status(*store).map(|status| &status.transfer_log);
        status.is_some_and(|status| status.is_extracting && status.last_epochs.is_empty())
    };
    let lacks_copies = |(index, sources): &(u32, &[NodeId])| {
        let members =
            placement.groups[*index as usize].stores.iter().copied().filter(&is_available);
        sources.iter().any(|store| !is_kept(*store))
            && members.filter(|it| copies.has_copy(*it, *index, 0)).count() < kept.len().min(2)
    };
    (destroyed.iter().any(is_opening) || copies.list_sources().any(|it| lacks_copies(&it))).then(
        || Risk {
            kind: RiskKind::Transfers,
            cause: "fewer than two copies of some transfer records would remain".into(),
            action: "wait until `status` no longer warns of the transfer log",
        },
    )
}

fn find_shard_risk(placement: &Placement, is_kept: impl Fn(NodeId) -> bool) -> Option<Risk> {
    let targets = placement.handoff.iter().flat_map(|handoff| handoff.targets.values().copied());
    let servers = placement.shards.iter().map(|shard| shard.server).chain(targets);
    let servers = BTreeSet::from_iter(servers.filter(|server| !is_kept(*server)));
    (!servers.is_empty()).then(|| Risk {
        kind: RiskKind::Shards,
        cause: format!("the world would roll back, since shards run on {}", join_names(servers)),
        action: "run `machine drain` for each machine",
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use worldcut_protocol::placement::{ReplicaGroup, ShardPlacement};
    use worldcut_protocol::protocol::admin::NodeStatus;
    use worldcut_protocol::protocol::store_status::{ReplicaState, StoreStatus};
    use worldcut_protocol::topology::{Machine, Topology, WorldMap};

    use super::*;

    /// Returns a placement on three machines, with one replica group and every shard on the first machine.
    fn build_placement() -> Placement {
        let machines = (0..3).map(|rack| Machine { host: format!("host-{rack}"), rack }).collect();
        let topology = Arc::new(Topology::new(machines, WorldMap::new(3, 1), |_| 0));
        let shard = ShardPlacement { server: NodeId::new(Role::Server, 0), group: 0 };
        let stores = topology.list_nodes(Role::Store).collect();
        Placement {
            groups: vec![ReplicaGroup { stores, retiring: Vec::new() }],
            shards: topology.map.list_shards().map(|_| shard).collect(),
            topology,
            version: 1,
            generation: 1,
            lossless_generation: 0,
            generation_ends: Vec::new(),
            base: 0,
            first_epoch: 1,
            world: None,
            lineage: Default::default(),
            members: Default::default(),
            patch: None,
            handoff: None,
            later_handoffs: Vec::new(),
            pinned: BTreeSet::new(),
            quarantined: BTreeSet::new(),
        }
    }

    /// Returns the status of a healthy cluster, except that the `copying_store` lacks transfer records.
    fn build_status(copying_store: Option<NodeId>) -> ClusterStatus {
        let placement = build_placement();
        let build_store_status = |store| {
            let mut state = ReplicaState { newest_epoch: Some(9), ..Default::default() };
            state.transfers.is_copying = Some(store) == copying_store;
            let mut status = StoreStatus { replicas: [(0, state)].into(), ..Default::default() };
            status.transfer_log.last_epochs.insert(0, 9);
            status
        };
        let nodes = placement.topology.nodes.keys().map(|&id| {
            let store = (id.role == Role::Store).then(|| build_store_status(id));
            (id, NodeStatus { is_up: true, store, ..Default::default() })
        });
        ClusterStatus {
            state: ClusterState::Running,
            nodes: nodes.collect(),
            leader: NodeId::new(Role::Manager, 0),
            voters: placement.topology.list_nodes(Role::Manager).collect(),
            expected_voter_count: 3,
            placement: Some(Arc::new(placement)),
            newest_complete_snapshot: 9,
            completed_count: 9,
            milliseconds_since_snapshot: 0,
            snapshot_interval_ms: 0,
            is_idle: false,
            is_catalog_stale: false,
            is_recovery_pending: false,
            save_stall: None,
            unchanged_since: None,
            backup_age_ms: None,
            zone_loss: None,
            removal_obstacle: None,
            trace: Default::default(),
            certificates: Default::default(),
            recent_snapshots: Vec::new(),
            rollbacks: Vec::new(),
            foreign_peers: Vec::new(),
            split_zones: Vec::new(),
            handlers: Vec::new(),
            game_metrics: Vec::new(),
            warnings: Vec::new(),
        }
    }

    #[test]
    fn the_transfers_risk_is_reported_while_a_remaining_store_is_copying_the_log() {
        let list_risk_kinds = |copying_index: Option<u32>| {
            let status = build_status(copying_index.map(|index| NodeId::new(Role::Store, index)));
            let risks = list_destruction_risks(&status, &BTreeSet::new(), &[2].into());
            serde_json::json!(Vec::from_iter(risks.iter().map(|risk| risk.kind))).to_string()
        };
        assert_eq!(list_risk_kinds(None), "[]");
        assert_eq!(list_risk_kinds(Some(1)), r#"["transfers"]"#);
        assert_eq!(list_risk_kinds(Some(2)), "[]");
    }
}
