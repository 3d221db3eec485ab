//! Presents the leader's obstacles to the destruction of machines as risks, each with an action.

use std::collections::BTreeSet;

use serde::Serialize;
use worldcut_protocol::departure::Obstacle;
use worldcut_protocol::ids::Epoch;
use worldcut_protocol::names::join_names;

/// What destroying the machines would lose or stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum RiskKind {
    /// The world is not running, so what it needs is unknown.
    State,
    /// No replica of some snapshot would remain.
    Snapshots,
    /// Only one replica of some snapshot would remain, or a server could not write to two.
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

const MOVE_SHARDS: &str = "run `machine drain` for each machine";

/// Returns at most one risk of each kind, worst first.
pub(crate) fn list_destruction_risks(obstacles: &BTreeSet<Obstacle>) -> Vec<Risk> {
    // A snapshot describes its kind of risk best.
    let mut firsts = Vec::from_iter(obstacles.iter().map(|it| (classify_obstacle(it), it)));
    firsts.sort_by_key(|((kind, _), it)| (*kind, !matches!(it, Obstacle::Snapshot { .. })));
    firsts.dedup_by_key(|((kind, _), _)| *kind);
    // Stores copy the transfer log after the snapshots.
    if firsts.iter().any(|((kind, _), _)| *kind == RiskKind::Snapshots) {
        firsts.retain(|((kind, _), it)| {
            *kind != RiskKind::Transfers
                && (*kind != RiskKind::Replicas || matches!(it, Obstacle::Snapshot { .. }))
        });
    }
    let build_risk = |((kind, action), obstacle)| Risk {
        kind,
        cause: describe_cause(obstacle, obstacles),
        action,
    };
    firsts.into_iter().map(build_risk).collect()
}

fn classify_obstacle(obstacle: &Obstacle) -> (RiskKind, &'static str) {
    match obstacle {
        Obstacle::NotRunning | Obstacle::UnverifiedLinks => (RiskKind::State, "see `status`"),
        Obstacle::Snapshot { remaining_count: 0, .. } => (RiskKind::Snapshots, MOVE_REPLICAS),
        Obstacle::Snapshot { .. }
        | Obstacle::WriteQuorum { .. }
        | Obstacle::UnfinishedCopy { .. } => (RiskKind::Replicas, MOVE_REPLICAS),
        Obstacle::BrokenLink { .. } => (RiskKind::Replicas, "repair the network between them"),
        Obstacle::Transfers { .. } => (
            RiskKind::Transfers,
            "start the stores that are down, and wait until `status` no longer warns of the transfer log",
        ),
        Obstacle::Shards { .. } | Obstacle::ColdRows { .. } | Obstacle::LoadingRows { .. } => {
            (RiskKind::Shards, MOVE_SHARDS)
        }
        Obstacle::Vote { .. } | Obstacle::ManagerQuorum { .. } => (
            RiskKind::Managers,
            "run `machine remove` or `machine replace` for the machines with a voter",
        ),
        Obstacle::Gateways => (RiskKind::Gateways, "run `machine add`"),
    }
}

/// Describes `first`, together with the similar ones among `obstacles`.
fn describe_cause(first: &Obstacle, obstacles: &BTreeSet<Obstacle>) -> String {
    match *first {
        Obstacle::Snapshot { remaining_count, .. } => {
            let format_id = |id: Option<Epoch>| id.map_or("the newest".into(), |id| id.to_string());
            let names = obstacles.iter().filter_map(|obstacle| match *obstacle {
                Obstacle::Snapshot { remaining_count: count, id } if count == remaining_count => {
                    Some(format_id(id))
                }
                _ => None,
            });
            let remainder = if remaining_count == 0 { "no replica" } else { "only one replica" };
            format!("{remainder} would remain of these snapshots: {}", join_names(names))
        }
        Obstacle::Transfers { .. } => {
            "fewer than two copies of some transfer records would remain".into()
        }
        Obstacle::Shards { .. } => {
            let servers = obstacles.iter().filter_map(|obstacle| match obstacle {
                Obstacle::Shards { server } => Some(server),
                _ => None,
            });
            format!("the world would roll back, since shards run on {}", join_names(servers))
        }
        _ => first.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn obstacles_of_one_kind_become_one_risk() {
        let obstacles = BTreeSet::from([
            Obstacle::WriteQuorum { group: 0 },
            Obstacle::Snapshot { remaining_count: 1, id: None },
            Obstacle::Snapshot { remaining_count: 1, id: Some(7) },
            Obstacle::Transfers { remaining_count: 1, group: 0 },
            Obstacle::Transfers { remaining_count: 0, group: 1 },
        ]);
        let risks = list_destruction_risks(&obstacles);
        let kinds = Vec::from_iter(risks.iter().map(|risk| risk.kind));
        assert_eq!(serde_json::json!(kinds).to_string(), r#"["replicas","transfers"]"#);
        assert_eq!(
            risks[0].cause,
            "only one replica would remain of these snapshots: the newest, 7"
        );
    }
}
